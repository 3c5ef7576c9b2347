//! `vatrena archive`: moves a node's sealed segments of batches, headers and results to another file system.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_storage::{
    Archive, ArchivePlan, DirectoryLock, SealedSegment, create_directory, plan_archive,
};

use crate::node_user::switch_to_node_user;
use crate::output::{Exit, create_progress_bar, print_diagnostic, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's directory; the node may be running
    #[arg(long)]
    dir: PathBuf,
    /// The archive directory; while it is not mounted, the node serves only the rest of the log
    #[arg(long, value_name = "DIRECTORY")]
    to: PathBuf,
    /// The number of newest sealed segments of each kind that stay on the node's disk
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    keep: usize,
    /// Declare that the directory is mounted, and make it an archive; leave this out of scheduled runs
    #[arg(long)]
    init: bool,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let node_directory = NodeDirectory(arguments.dir);
    let batches_directory = node_directory.get_batches_directory();
    let source_device = get_device(&batches_directory)?;
    let config = NodeConfig::read_file(&node_directory.get_config_path());
    ensure!(
        !config.is_ok_and(|config| config.store.is_some()),
        "the node has a [store], to which it moves its log by itself"
    );
    // The node locks only the directories below this one. Locking it needs no space on a full disk.
    let _lock = DirectoryLock::acquire_exclusive(&node_directory.get_data_directory())
        .context("cannot exclude another run of `vatrena archive`")?;
    // Root creates this directory if it is absent.
    let owned_directory = if arguments.init {
        &arguments.to
    } else {
        &batches_directory
    };
    let user_id = switch_to_node_user(&node_directory, owned_directory)?;
    let describe_requirement = || {
        let path = arguments.to.display();
        format!("cannot archive to {path} as user {user_id}, who owns the node's data")
    };
    let archive = open_archive(&node_directory, &arguments.to, arguments.init)
        .with_context(describe_requirement)?;
    let ArchivePlan {
        segments,
        required_count,
    } = plan_archive(&node_directory, arguments.keep)?;
    let progress = create_progress_bar(segments.len() as u64, "segments");
    let failures = archive.move_readable_segments(progress.wrap_iter(segments.iter()));
    // A run that has failed may have moved some segments too.
    let backup_result = archive.back_up_manifest();
    let failures = failures.with_context(describe_requirement)?;
    backup_result.with_context(describe_requirement)?;
    let is_archived = |segment: &&SealedSegment| {
        failures
            .iter()
            .all(|(failed, _)| failed.path != segment.path)
    };
    let segments: Vec<_> = segments.iter().filter(is_archived).collect();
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
    if required_count > 0 {
        print_line(format_args!(
            "kept {required_count} more segments, which a restart would read; a later run archives them"
        ))?;
    }
    (failures.iter()).for_each(|(_, error)| print_diagnostic(error));
    ensure!(
        failures.is_empty(),
        "{} unreadable segments stay on the node's disk; if its peers have the log, move those files \
         away, and the node's scan fetches their records again",
        failures.len()
    );
    Ok(Exit::Success)
}

fn open_archive(node: &NodeDirectory, directory: &Path, is_new: bool) -> Result<Archive> {
    if is_new {
        create_directory(directory)?;
        return Ok(Archive::initialize(
            node.get_data_directory(),
            directory.canonicalize()?,
        )?);
    }
    let directory = directory
        .canonicalize()
        .or_else(|_| std::path::absolute(directory))?;
    Ok(Archive::open(node.get_data_directory(), directory)?)
}

fn get_device(directory: &Path) -> Result<u64> {
    let metadata = directory.metadata();
    Ok(metadata
        .with_context(|| format!("cannot read {}", directory.display()))?
        .dev())
}
