//! Keeps a host's disk bounded in a long run: checks the blocks that a validator has moved to its object store, and
//! then deletes them, since no host can store such a log.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use vatrena_node::store::{StoreConfig, open_sealed_log};
use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_storage::NodeDirectory;
use vatrena_types::{Committee, Height};

use super::HostState;
use super::logs::LogScanner;

/// Relative to the node's directory.
const STORE_DIRECTORY: &str = "store";
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Checking must not delay the validator.
const NICE_VALUE: i32 = 19;

/// Returns a directory store whose objects the node never samples, since it would replace a deleted one.
pub fn create_store_config() -> StoreConfig {
    StoreConfig {
        location: STORE_DIRECTORY.to_owned(),
        verify_interval_s: StoreConfig::MAX_INTERVAL_S,
        ..StoreConfig::default()
    }
}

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
            pool.install(move || check_until_stopped(&directory, scanner, &stop_receiver))
                .with_context(|| format!("cannot check the store of validator {validator}"))
        })?;
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    /// Returns the scanner, which has read every deleted block.
    pub fn stop_archiver(self) -> Result<LogScanner> {
        drop(self.stop_sender);
        (self.thread.join()).unwrap_or_else(|_| Err(anyhow!("the archiver panicked")))
    }
}

fn check_until_stopped(
    directory: &NodeDirectory,
    mut scanner: LogScanner,
    stop_receiver: &Receiver<()>,
) -> Result<LogScanner> {
    loop {
        let is_last_check =
            stop_receiver.recv_timeout(CHECK_INTERVAL) != Err(RecvTimeoutError::Timeout);
        if let Some(sealed_log) = open_sealed_log(directory)? {
            let checked_height = sealed_log.get_sealed_height();
            scanner.scan_sealed_log(sealed_log)?;
            delete_segments(directory, checked_height)?;
        }
        if is_last_check {
            return Ok(scanner);
        }
    }
}

/// Deletes the objects `log/N/FIRST-LAST-DIGEST.segment` that end by `checked_height`.
fn delete_segments(directory: &NodeDirectory, checked_height: Height) -> Result<()> {
    for group in directory.0.join(STORE_DIRECTORY).join("log").read_dir()? {
        for entry in group?.path().read_dir()? {
            let path = entry?.path();
            let parse_last_height = || {
                let stem = path.file_name()?.to_str()?.strip_suffix(".segment")?;
                stem.split('-').nth(1)?.parse::<Height>().ok()
            };
            if parse_last_height().is_some_and(|height| height <= checked_height) {
                std::fs::remove_file(path)?;
            }
        }
    }
    Ok(())
}
