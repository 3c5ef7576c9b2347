//! Checks that the node's archives are available.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use vatrena_runtime::spawn_thread;
use vatrena_storage::{FinalizedLog, SEGMENT_DIRECTORY, SegmentMonitor, SegmentReport};

use super::finding::Party;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An older result does not show that the archives are available.
const MAX_RESULT_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
struct CheckResult {
    failures: BTreeMap<PathBuf, String>,
    finished_at: Option<Instant>,
}

/// Owns a thread that ends after this is dropped. A stop does not wait for it, since a check may block.
pub(super) struct ArchiveCheck(Arc<Mutex<CheckResult>>);

impl ArchiveCheck {
    pub fn start_thread(store_directories: [PathBuf; 3], log: &FinalizedLog) -> Result<Self> {
        let mut monitors = [
            Some(log.get_batch_reader().create_monitor()),
            Some(log.get_block_store().create_monitor()),
            None,
        ];
        let result = Arc::<Mutex<CheckResult>>::default();
        let weak_result = Arc::downgrade(&result);
        spawn_thread("archive-check", move || {
            while let Some(result) = weak_result.upgrade() {
                let mut failures = BTreeMap::new();
                for (monitor, directory) in monitors.iter_mut().zip(&store_directories) {
                    match check_store(monitor, directory) {
                        Ok(report) => failures.extend(report.unavailable_archives),
                        Err(error) => _ = failures.insert(directory.clone(), error.to_string()),
                    }
                }
                let finished_at = Some(Instant::now());
                *result.lock() = CheckResult {
                    failures,
                    finished_at,
                };
                std::thread::sleep(CHECK_INTERVAL);
            }
        })?;
        Ok(Self(result))
    }

    /// Returns false until the first check has finished, and while an archive does not answer.
    pub fn has_recent_result(&self) -> bool {
        let finished_at = self.0.lock().finished_at;
        finished_at.is_some_and(|time| time.elapsed() <= MAX_RESULT_AGE)
    }

    pub fn list_failures(&self) -> Vec<Party> {
        let describe_failure = |(path, detail): (&PathBuf, &String)| Party {
            name: path.display().to_string(),
            detail: detail.clone(),
        };
        self.0
            .lock()
            .failures
            .iter()
            .map(describe_failure)
            .collect()
    }
}

fn check_store(monitor: &mut Option<SegmentMonitor>, directory: &Path) -> Result<SegmentReport> {
    let monitor = match monitor {
        Some(monitor) => monitor,
        // The store of results is created only after a state transfer.
        None if !directory.join(SEGMENT_DIRECTORY).exists() => return Ok(SegmentReport::default()),
        None => monitor.insert(SegmentMonitor::open(directory)?),
    };
    Ok(monitor.check_segments()?)
}
