//! `vatrena follower`: sets up a non-voting node.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use vatrena_node::config::{NodeConfig, NodeDirectory, Upstream, read_genesis};
use vatrena_node::setup::{PortBlock, write_node_directory};
use vatrena_types::{Genesis, SecretKey};

use crate::link_rate::LinkRate;
use crate::local_network::DEFAULT_BASE_PORT;
use crate::output::{Exit, UsageError, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate a follower's key and configuration
    Init(InitArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The directory to create
    #[arg(long)]
    dir: PathBuf,
    /// The genesis file; if it pins an accounts.csv, that file must be beside it
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A node to read from: a validator's name, or KEY@HOST:PORT with a follower's bulk port
    #[arg(long, value_name = "NODE", required = true)]
    upstream: Vec<String>,
    /// The local address on which clients and further followers connect
    #[arg(long, value_name = "ADDRESS", default_value_t = Ipv4Addr::LOCALHOST.into())]
    listen: IpAddr,
    /// The first of four consecutive ports: unused, bulk, API and operator
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    #[command(flatten)]
    link_rate: LinkRate,
}

pub fn run_command(Command::Init(arguments): Command) -> Result<Exit> {
    let genesis = read_genesis(&arguments.genesis)?;
    let upstreams = arguments
        .upstream
        .iter()
        .map(|text| parse_upstream(text, &genesis));
    let upstreams: Vec<_> = upstreams.collect::<Result<_, _>>()?;
    let is_loopback = upstreams.iter().all(|upstream| {
        (upstream.bulk_address.parse()).is_ok_and(|address: SocketAddr| address.ip().is_loopback())
    });
    let bulk_mbit_s = arguments.link_rate.get_mbit_s(is_loopback)?;
    let config = NodeConfig {
        upstreams,
        ..PortBlock::select_block(arguments.base_port, 0)?
            .create_config(arguments.listen, bulk_mbit_s)
    };
    let accounts_path = genesis
        .accounts_sha256
        .map(|_| arguments.genesis.with_file_name("accounts.csv"));
    if let Some(path) = &accounts_path {
        ensure!(
            path.is_file(),
            "the genesis file pins {}, which does not exist",
            path.display()
        );
    }
    let key = SecretKey::generate();
    write_node_directory(
        &NodeDirectory(arguments.dir),
        &genesis,
        accounts_path.as_deref(),
        &config,
        &key,
    )?;
    let public_key = key.get_public_key();
    print_line(format_args!("follower key {public_key}"))?;
    print_line("add it to `followers` in the node.toml of each upstream, and restart that node")?;
    Ok(Exit::Success)
}

fn parse_upstream(text: &str, genesis: &Genesis) -> Result<Upstream, UsageError> {
    let parse_text = || -> Result<Upstream> {
        if let Some((key, address)) = text.split_once('@') {
            let has_port = address
                .rsplit_once(':')
                .is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(has_port, "expected HOST:PORT after the @");
            return Ok(Upstream {
                key: key.parse()?,
                bulk_address: address.to_owned(),
            });
        }
        let validator = genesis
            .validators
            .iter()
            .find(|validator| validator.name.to_string() == text);
        let validator = validator.context("expected a validator's name or KEY@HOST:PORT")?;
        Ok(Upstream {
            key: validator.key,
            bulk_address: validator.bulk_address.clone(),
        })
    };
    parse_text().map_err(|error| UsageError(format!("invalid upstream {text:?}: {error:#}")))
}
