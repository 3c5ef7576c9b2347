//! `vatrena node`: runs a validator or a follower.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_node::operator::logging::{LogFormat, install_logger};
use vatrena_node::run_service;

use crate::output::Exit;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory, with node.toml, node.key and genesis.toml
    #[arg(long)]
    dir: PathBuf,
    /// The format of the log on standard error; RUST_LOG sets its level
    #[arg(long, default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
    /// Run although the data is in memory, as on tmpfs; only for tests
    #[arg(long)]
    allow_volatile_data: bool,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let format = match arguments.log_format.as_str() {
        "json" => LogFormat::Json,
        _ => LogFormat::Text,
    };
    let _flush_guard = install_logger(format)?;
    run_service(&arguments.dir, arguments.allow_volatile_data)?;
    Ok(Exit::Success)
}
