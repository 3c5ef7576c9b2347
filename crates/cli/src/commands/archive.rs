//! `vatrena archive`: moves a node's sealed batch segments to another file system.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::HumanBytes;
use vatrena_node::config::NodeDirectory;
use vatrena_storage::{DirectoryLock, archive_segment, list_sealed_segments};

use crate::output::{Exit, create_progress_bar, print_diagnostic, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory; the node may be running
    #[arg(long)]
    dir: PathBuf,
    /// This node's archive directory, which must stay mounted
    #[arg(long, value_name = "DIRECTORY")]
    to: PathBuf,
    /// The number of newest sealed segments that stay on the node's disk
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    keep: usize,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let node_directory = NodeDirectory(arguments.dir);
    let batches_directory = node_directory.get_batches_directory();
    let source_device = get_device(&batches_directory)?;
    // The node does not use this lock; it excludes a second run of this command.
    let _lock = DirectoryLock::acquire_exclusive(&batches_directory.join("archive.lock"))
        .context("cannot exclude another run of `vatrena archive`")?;
    let segments = list_sealed_segments(&batches_directory, arguments.keep)?;
    let progress = create_progress_bar(segments.len() as u64, "segments");
    for segment in progress.wrap_iter(segments.iter()) {
        archive_segment(segment, &arguments.to)?;
    }
    if !segments.is_empty() && get_device(&arguments.to)? == source_device {
        print_diagnostic(
            "warning: the archive is on the node's own file system, so no space was freed",
        );
    }
    print_line(format_args!(
        "archived {} segments ({}) to {}",
        segments.len(),
        HumanBytes(segments.iter().map(|segment| segment.size_bytes).sum()),
        arguments.to.display()
    ))?;
    Ok(Exit::Success)
}

fn get_device(directory: &Path) -> Result<u64> {
    let metadata = directory.metadata();
    Ok(metadata
        .with_context(|| format!("cannot read {}", directory.display()))?
        .dev())
}
