//! `vatrena demo`: starts a temporary network, makes a payment and verifies it, and then makes an
//! instant payment between two banks.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use vatrena_gateway::hub_client::{
    ExamplePayment, GatewayEndpoint, HubClient, find_element_text, format_answer,
};
use vatrena_node::setup::PortBlock;
use vatrena_node::signals::StopSignals;

use super::{balance, pay, verify};
use crate::local_gateways::{GATEWAY_PORT_COUNT, start_gateways};
use crate::local_network::{LocalNetwork, NetworkOptions};
use crate::output::{Exit, print_line};
use crate::session::ConnectionArguments;
use crate::supervisor::Supervisor;
use crate::transact::TransactionArguments;

const VALIDATOR_COUNT: u16 = 4;
/// Below the ephemeral range, so that no outgoing connection takes a port after it was probed.
const PORT_RANGE: std::ops::Range<u16> = 24_000..32_000;
const MAX_PORT_ATTEMPTS: usize = 100;

pub async fn run_command() -> Result<Exit> {
    let mut signals = StopSignals::install_handlers()?;
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    print_line(format_args!(
        "Starting {VALIDATOR_COUNT} validators on loopback..."
    ))?;
    let options = NetworkOptions {
        id_retention_days: None,
        has_previous_protocol: false,
        validator_count: Some(VALIDATOR_COUNT.into()),
        base_port: Some(find_free_ports()?),
        delta_ms: None,
    };
    let network = LocalNetwork::open_directory(directory.path(), options)?;
    let mut supervisor = Supervisor::start_validators(&network)?;
    let mut gateways = Supervisor::default();
    let show_payment = async {
        let client = supervisor.wait_until_ready(&network).await?;
        make_payment(&network).await?;
        print_line("\nStarting each bank's ISO 20022 gateway...")?;
        let endpoints = start_gateways(&network, &client, &mut gateways).await?;
        make_instant_payment([&endpoints[0], &endpoints[1]], directory.path()).await?;
        print_line("\nTo keep a network running: vatrena devnet --dir devnet --gateways")
    };
    let result = tokio::select! {
        result = show_payment => result.map(|()| Exit::Success),
        () = signals.wait_for_signal() => Ok(Exit::Error),
    };
    gateways.stop_services().await;
    supervisor.stop_services().await;
    result
}

fn find_free_ports() -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    std::iter::repeat_with(|| rand::random_range(PORT_RANGE))
        .take(MAX_PORT_ATTEMPTS)
        .find(|&base| {
            (base..base + VALIDATOR_COUNT * (PortBlock::PORT_COUNT + GATEWAY_PORT_COUNT))
                .all(is_free)
        })
        .with_context(|| format!("found no free ports in {PORT_RANGE:?}"))
}

async fn make_payment(network: &LocalNetwork) -> Result<()> {
    let config = network.get_client_config_path();
    let create_connection = || ConnectionArguments {
        config: config.clone(),
        timeout: None,
    };
    let receipt_path = config.with_file_name("payment.receipt");
    let (alice, bob) = ("alice".parse()?, "bob".parse()?);

    print_line(
        "\n$ vatrena pay --from alice --to bob --amount 12.50 --sequence 1 --receipt payment.receipt",
    )?;
    let exit = pay::run_command(pay::Arguments {
        date: Default::default(),
        from: alice,
        to: bob,
        amount: "12.50".to_owned(),
        currency: None,
        remittance: String::new(),
        details: pay::DetailArguments::default(),
        transaction: TransactionArguments {
            connection: create_connection(),
            sequence: Some(1),
            deadline: None,
            receipt: Some(receipt_path.clone()),
            json: false,
            omits_new_key: false,
        },
    });
    ensure!(exit.await? == Exit::Success, "the payment did not settle");

    print_line("\n$ vatrena verify --genesis genesis.toml payment.receipt")?;
    print_line(verify::verify_receipt_file(
        &network.genesis,
        &receipt_path,
    )?)?;

    for account in [alice, bob] {
        print_line(format_args!("\n$ vatrena balance {account}"))?;
        let arguments = balance::Arguments {
            account,
            connection: create_connection(),
            json: false,
        };
        balance::run_command(arguments).await?;
    }
    Ok(())
}

/// Acts as the payment hubs of both banks.
async fn make_instant_payment(
    [debtor, creditor]: [&GatewayEndpoint; 2],
    directory: &Path,
) -> Result<()> {
    let debtor_hub = HubClient::open_connection(debtor, directory).await?;
    let creditor_hub = HubClient::open_connection(creditor, directory).await?;
    let cursor = creditor_hub
        .get_messages("cursor=latest")
        .await?
        .next_cursor;
    let payment = ExamplePayment {
        transaction_id: "TX-1",
        debtor_bic: &debtor.bic,
        creditor_bic: &creditor.bic,
        amount: "25.00",
        is_instant: true,
    };
    let started_at = Instant::now();
    let print_step = |endpoint: &GatewayEndpoint, text: &str| {
        print_line(format_args!(
            "{:>5} ms  {}  {text}",
            started_at.elapsed().as_millis(),
            endpoint.bic
        ))
    };
    let print_status = |endpoint, report: &str| {
        let status = find_element_text(report, "TxSts").unwrap_or_default();
        print_step(endpoint, &format!("gets pacs.002: {status}"))?;
        ensure!(
            status == "ACSC",
            "the instant payment did not settle: {report}"
        );
        Ok(())
    };
    let send_payment = async {
        print_step(
            debtor,
            &format!(
                "POST pacs.008: instant payment TX-1 of {} EUR to {}",
                payment.amount, creditor.bic
            ),
        )?;
        print_status(
            debtor,
            &debtor_hub.post_message(payment.format_message()).await?,
        )
    };
    let answer_payment = async {
        let page = creditor_hub
            .get_messages(&format!("cursor={cursor}&wait_s=30"))
            .await?;
        let message = page.messages.first().context("no message has arrived")?;
        let [id, name, remittance] = ["TxId", "Nm", "Ustrd"]
            .map(|name| find_element_text(&message.xml, name).unwrap_or_default());
        print_step(
            creditor,
            &format!(
                "GET  {}: {id} from {name}, for {remittance:?}",
                message.message_type
            ),
        )?;
        print_step(creditor, "POST pacs.002: ACCP")?;
        print_status(
            creditor,
            &creditor_hub
                .post_message(format_answer(id, &debtor.bic, None))
                .await?,
        )
    };
    tokio::try_join!(send_payment, answer_payment).map(drop)
}
