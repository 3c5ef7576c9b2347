//! `vatrena audit`: replays and verifies the whole log of a stopped node.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use vatrena_execution::audit::audit_log;
use vatrena_node::config::{NodeDirectory, read_genesis};
use vatrena_node::epochs::apply_stored_changes;

use crate::output::{Exit, create_progress_bar, print_diagnostic, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The genesis file to trust; the node's own copy is not used
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The directory of a stopped node
    #[arg(value_name = "NODE_DIRECTORY")]
    directory: PathBuf,
    /// The number of threads that verify signatures [default: one per core]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let mut genesis = read_genesis(&arguments.genesis)?;
    let thread_count = arguments
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)?;
    let directory = NodeDirectory(arguments.directory);
    apply_stored_changes(&directory, &mut genesis)?;
    let progress_bar = create_progress_bar(0, "blocks");
    let summary = audit_log(
        &genesis,
        &directory,
        vatrena_node::store::open_sealed_log(&directory)?.as_ref(),
        thread_count,
        move |summary| {
            progress_bar.set_length(u64::from(summary.finalized_height));
            progress_bar.set_position(u64::from(summary.height));
        },
    )
    .with_context(|| format!("audit of {} failed", directory.0.display()))?;

    if summary.height < summary.finalized_height {
        print_diagnostic(format_args!(
            "note: the node stopped before it had the bodies of blocks {} to {}; only their headers are verified",
            summary.height + 1,
            summary.finalized_height,
        ));
    }
    if summary.forged_count > 0 {
        print_diagnostic(format_args!(
            "note: faulty validators have ordered {} transactions with invalid signatures, which had no effect",
            summary.forged_count,
        ));
    }
    if arguments.json {
        print_line(serde_json::to_string(&summary)?)?;
    } else {
        print_line(format_args!(
            "audit passed: {} blocks, {} transactions ({} settled), {} accounts\n\
             certificates: {} commit, {} result, {} state\n\
             block hash {}\nstate root {}",
            summary.height,
            summary.transaction_count,
            summary.settled_count,
            summary.account_count,
            summary.commit_certificate_count,
            summary.result_certificate_count,
            summary.state_certificate_count,
            summary.block_hash,
            summary.state_root,
        ))?;
    }
    Ok(Exit::Success)
}
