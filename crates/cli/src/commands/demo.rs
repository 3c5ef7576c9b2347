//! `vatrena demo`: starts a temporary network, makes a payment and verifies it.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, ensure};
use vatrena_node::setup::PortBlock;
use vatrena_node::signals::StopSignals;

use super::{balance, pay, verify};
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
        validator_count: Some(VALIDATOR_COUNT.into()),
        base_port: Some(find_free_ports()?),
        delta_ms: None,
    };
    let network = LocalNetwork::open_directory(directory.path(), options)?;
    let mut supervisor = Supervisor::start_validators(&network)?;
    let show_payment = async {
        supervisor.wait_until_ready(&network).await?;
        make_payment(&network).await
    };
    let result = tokio::select! {
        result = show_payment => result.map(|()| Exit::Success),
        () = signals.wait_for_signal() => Ok(Exit::Error),
    };
    supervisor.stop_validators().await;
    result
}

fn find_free_ports() -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    std::iter::repeat_with(|| rand::random_range(PORT_RANGE))
        .take(MAX_PORT_ATTEMPTS)
        .find(|&base| (base..base + VALIDATOR_COUNT * PortBlock::PORT_COUNT).all(is_free))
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
    print_line("\nTo keep a network running: vatrena devnet --validators 4 --dir devnet")
}
