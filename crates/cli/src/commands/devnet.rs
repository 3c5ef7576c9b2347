//! `vatrena devnet`: a network on loopback, for development.

use std::path::PathBuf;

use anyhow::{Context, Result};
use vatrena_node::signals::StopSignals;
use vatrena_types::{Day, MAX_VALIDATORS};

use crate::local_activation::{activate_latest_version, find_last_business_date};
use crate::local_gateways::start_gateways;
use crate::local_network::{LocalNetwork, NetworkOptions};
use crate::output::{Exit, print_diagnostic, print_line, warn_on_error};
use crate::supervisor::Supervisor;

#[derive(clap::Args)]
pub struct Arguments {
    /// The network's directory, which is created or reopened
    #[arg(long)]
    dir: PathBuf,
    /// The number of validators [default for a new network: 4]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=MAX_VALIDATORS as i64))]
    validators: Option<u16>,
    /// The first port; each validator takes four [default for a new network: 7400]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Δ, the bound on the delay of a control message [default for a new network: 50]
    #[arg(long, value_name = "MILLISECONDS")]
    delta_ms: Option<u64>,
    /// Forget ids after this many days, and refuse older payments [default for a new network: never]
    #[arg(long, value_name = "DAYS")]
    id_retention_days: Option<u16>,
    /// Also run a gateway for each member, on two further ports each, and write DIR/gateways.json
    #[arg(long)]
    gateways: bool,
    /// Create the network with the protocol version of the previous release, and activate no later one
    #[arg(long)]
    previous_protocol: bool,
}

/// The activation of this release's protocol version.
struct Activation {
    /// The last date of a payment under protocol version 1.
    last_business_date: Option<Day>,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let mut signals = StopSignals::install_handlers()?;
    let options = NetworkOptions {
        validator_count: arguments.validators.map(usize::from),
        base_port: arguments.base_port,
        delta_ms: arguments.delta_ms,
        id_retention_days: arguments.id_retention_days,
        has_previous_protocol: arguments.previous_protocol,
    };
    let network = LocalNetwork::open_directory(&arguments.dir, options)?;
    let last_business_date = (!network.genesis.get_rules().has_payment_ids())
        .then(|| find_last_business_date(&network))
        .flatten();
    let activation = (!arguments.previous_protocol).then_some(Activation { last_business_date });
    let mut supervisor = Supervisor::start_validators(&network)?;
    let mut gateways = arguments.gateways.then(Supervisor::default);
    let result = tokio::select! {
        result = supervise_network(&network, &mut supervisor, gateways.as_mut(), activation) => result,
        () = signals.wait_for_signal() => Ok(Exit::Success),
    };
    gateways.unwrap_or_default().stop_services().await;
    supervisor.stop_services().await;
    result
}

/// Runs until start-up fails or every validator has exited. One validator's exit is only reported.
async fn supervise_network(
    network: &LocalNetwork,
    supervisor: &mut Supervisor,
    gateways: Option<&mut Supervisor>,
    activation: Option<Activation>,
) -> Result<Exit> {
    let client = supervisor.wait_until_ready(network).await?;
    if let Some(Activation { last_business_date }) = activation {
        match activate_latest_version(&client, network, last_business_date).await {
            Ok(true) => drop(supervisor.wait_until_ready(network).await?),
            Ok(false) => {}
            Err(error) => print_diagnostic(format_args!("warning: {error:#}")),
        }
    }
    let mut no_gateways = Supervisor::default();
    let gateways = match gateways {
        Some(gateways) => {
            for endpoint in start_gateways(network, &client, gateways).await? {
                warn_on_error(print_line(format_args!(
                    "gateway of {} ({}): {}",
                    endpoint.member, endpoint.bic, endpoint.url
                )));
            }
            gateways
        }
        None => &mut no_gateways,
    };
    drop(client);
    warn_on_error(print_line(format_args!(
        "ready: {} validators are finalizing blocks; try\n  \
         vatrena pay --config {} --from alice --to bob --amount 12.50",
        network.genesis.validators.len(),
        network.get_client_config_path().display(),
    )));
    loop {
        let description = tokio::select! {
            description = supervisor.wait_for_exit() => description.context("every validator has exited")?,
            Some(description) = gateways.wait_for_exit() => description,
        };
        print_diagnostic(description);
    }
}
