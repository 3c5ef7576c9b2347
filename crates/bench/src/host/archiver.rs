//! Keeps a validator's disk bounded in a long run: checks its log while it runs, and archives what was checked.
//!
//! No host can store such a log, so each verified copy is then deleted. To the node, its archive is not mounted.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_storage::{Archive, NodeDirectory, SealedSegment, plan_archive};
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
        if !plan.segments.is_empty() {
            archive_and_discard(directory, &plan.segments)?;
        }
    }
    Ok(scanner)
}

/// A file that is missing from a mounted archive would be fetched from peers again. So each call has an archive of
/// its own, which then disappears whole.
fn archive_and_discard(directory: &NodeDirectory, segments: &[SealedSegment]) -> Result<()> {
    let path = std::path::absolute(
        directory
            .0
            .join(format!("archive-{}", vatrena_runtime::get_unix_time_ms())),
    )?;
    let archive = Archive::initialize(directory.get_data_directory(), &path)?;
    for segment in segments {
        archive.move_segment(segment)?;
    }
    let discarded_path = path.with_extension("discarded");
    std::fs::rename(&path, &discarded_path)?;
    Ok(std::fs::remove_dir_all(discarded_path)?)
}
