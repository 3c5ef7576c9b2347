//! `vatrena member confirm-log`: continues a stopped node's log from an agreed block.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_node::{
    config::NodeDirectory,
    get_unix_time_ms,
    log_confirmation::{AgreedBlock, LogEnd},
};

use crate::{node_user::switch_to_node_user, output::print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a stopped node
    #[arg(long)]
    dir: PathBuf,
    /// The block that the members have agreed on, as printed while every node was stopped. Without it, the command only prints where the log ends
    #[arg(long, value_name = "HASH@TIME")]
    block_hash: Option<AgreedBlock>,
    /// Delete the known changes that the agreed block precedes, since the members abandon their chain
    #[arg(long, requires = "block_hash")]
    discard_changes: bool,
}

pub fn confirm_log(arguments: Arguments) -> Result<()> {
    let directory = NodeDirectory(arguments.dir);
    // Without batches, the next call fails before it opens a store.
    if directory.get_batches_directory().try_exists()? {
        switch_to_node_user(&directory, &directory.get_data_directory())?;
    }
    let log_end = LogEnd::read_directory(&directory)?;
    // A copy of a directory may have no key.
    if log_end.is_voter().is_ok_and(|is_voter| !is_voter) {
        print_line(
            "no validator fetches from this node; if only it has the agreed block, copy its data/ to a \
             validator (\"A fork\" in docs/monitoring.md, step 4)",
        )?;
    }
    if let Some(agreed) = arguments.block_hash {
        let height = log_end.confirm_block(agreed, arguments.discard_changes)?;
        return print_line(format_args!(
            "the log continues after block {height}, hash {}",
            agreed.hash
        ));
    }
    let stopped_at_ms = Some(get_unix_time_ms());
    let append_time = |hash| AgreedBlock {
        hash,
        stopped_at_ms,
    };
    let [first, last] = [0, log_end.blocks.len() - 1].map(|index| &log_end.blocks[index].header);
    if first != last {
        print_line(format_args!(
            "the transactions are stored up to block {}; if no node has the later ones, the log can \
             end with block {}, hash {}",
            log_end.assembled_height,
            first.height,
            append_time(first.get_hash())
        ))?;
    }
    print_line(format_args!(
        "the log ends with block {}, hash {}",
        last.height,
        append_time(last.get_hash())
    ))
}
