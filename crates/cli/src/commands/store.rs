//! `vatrena store init` and `vatrena restore`: the commands on a node's object store.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::HumanBytes;
use vatrena_node::config::NodeDirectory;
use vatrena_node::store::{initialize_store, restore_node};

use crate::output::{Exit, print_diagnostic, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give the store in node.toml its identity; a directory must be mounted
    Init {
        /// The node's directory; the node may be running
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A directory with the node's node.toml, genesis file and keys, and without data
    #[arg(long)]
    dir: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(Command::Init { dir }: Command) -> Result<Exit> {
    print_line(match initialize_store(&NodeDirectory(dir))? {
        true => "initialized the store",
        false => "the store is already initialized",
    })?;
    Ok(Exit::Success)
}

pub fn run_restore(arguments: RestoreArguments) -> Result<Exit> {
    let summary = restore_node(&NodeDirectory(arguments.dir))?;
    for warning in &summary.warnings {
        print_diagnostic(format_args!("warning: {warning}"));
    }
    if arguments.json {
        print_line(serde_json::to_string(&summary)?)?;
    } else {
        print_line(format_args!(
            "restored the log up to block {}, and the state at block {} ({})\nstart the node; it fetches the later blocks from its peers",
            summary.sealed_height,
            summary.snapshot_height,
            HumanBytes(summary.downloaded_bytes)
        ))?;
    }
    Ok(Exit::Success)
}
