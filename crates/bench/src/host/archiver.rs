//! Keeps a validator's disk bounded in a long run: checks its log while it runs, and archives what was checked.
//!
//! No host can store such a log, so each verified copy is then deleted. To the node, its archive is not mounted.

use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_storage::{NodeDirectory, SealedSegment, archive_segment, plan_archive};
use vatrena_types::Committee;

use super::HostState;
use super::logs::LogScanner;

const ARCHIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Checking must not delay the validator.
const NICE_VALUE: i32 = 19;

pub struct ArchiverHandle {
    stop_sender: Sender<()>,
    thread: ThreadHandle<Result<LogScanner>>,
}

impl ArchiverHandle {
    pub fn spawn_archiver(
        host: &Arc<HostState>,
        validator: usize,
        committee: &Committee,
        is_replayed: bool,
    ) -> Result<Self> {
        let (stop_sender, stop_receiver) = channel();
        let scanner = LogScanner::new(host, validator, committee, is_replayed);
        let directory = host.directory.get_node_directory(validator);
        let pool = (rayon::ThreadPoolBuilder::new().num_threads(2))
            .thread_name(|_| "archiver".to_owned())
            .start_handler(|_| _ = rustix::process::setpriority_process(None, NICE_VALUE))
            .build()?;
        let thread = spawn_thread("archiver", move || {
            pool.install(move || archive_until_stopped(&directory, scanner, &stop_receiver))
                .with_context(|| format!("cannot archive the log of validator {validator}"))
        })?;
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    /// Returns the scanner, which has read every archived block.
    pub fn stop_archiver(self) -> Result<LogScanner> {
        drop(self.stop_sender);
        (self.thread.join()).unwrap_or_else(|_| Err(anyhow!("the archiver panicked")))
    }
}

fn archive_until_stopped(
    directory: &NodeDirectory,
    mut scanner: LogScanner,
    stop_receiver: &Receiver<()>,
) -> Result<LogScanner> {
    while stop_receiver.recv_timeout(ARCHIVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        // It exists once the validator has opened its stores.
        if !directory.get_results_directory().exists() {
            continue;
        }
        // The plan comes first, so that the scan covers its segments.
        let plan = plan_archive(directory, 1)?;
        scanner.scan_running_node(directory)?;
        for segment in &plan.segments {
            archive_and_discard(directory, segment)?;
        }
    }
    Ok(scanner)
}

fn archive_and_discard(directory: &NodeDirectory, segment: &SealedSegment) -> Result<()> {
    archive_segment(segment, &directory.0.join("archive"))?;
    let copy_path = segment.path.read_link()?;
    let file_name = copy_path.file_name().context("the copy has no file name")?;
    // A file that is missing from a mounted archive would be fetched from peers again.
    let link_path = directory.0.join("archive-link");
    let absent_directory = std::path::absolute(directory.0.join("unmounted-archive"))?;
    symlink(absent_directory.join(file_name), &link_path)?;
    std::fs::rename(link_path, &segment.path)?;
    Ok(std::fs::remove_file(copy_path)?)
}
