//! `vatrena store` and `vatrena restore`: the commands on a node's object store.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::HumanBytes;
use vatrena_node::config::NodeDirectory;
use vatrena_node::store::{confirm_disk, initialize_store, restore_node};

use crate::output::{Exit, print_diagnostic, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give the store in node.toml its identity; a directory must be mounted
    Init {
        /// The node's directory; the node may be running
        #[arg(long)]
        dir: PathBuf,
    },
    /// Let a running validator start although its store is down; this forks the chain if data/ is an old copy
    ConfirmDisk {
        /// The node's directory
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

pub fn run_command(command: Command) -> Result<Exit> {
    print_line(match command {
        Command::Init { dir } => match initialize_store(&NodeDirectory(dir))? {
            true => "initialized the store",
            false => "the store is already initialized",
        },
        Command::ConfirmDisk { dir } => {
            confirm_disk(&NodeDirectory(dir))?;
            "confirmed the disk until the node restarts"
        }
    })?;
    Ok(Exit::Success)
}

pub fn run_restore(arguments: RestoreArguments) -> Result<Exit> {
    vatrena_node::host::restrict_new_files();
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
