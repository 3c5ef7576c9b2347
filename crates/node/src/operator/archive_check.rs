//! Checks that archived segments can be found.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatrena_runtime::spawn_thread;
use vatrena_storage::{ArchiveMonitor, SEGMENT_DIRECTORY, StorageError, list_unavailable_archives};

use super::finding::Party;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(300);
/// A full check lists every segment, so the next one waits this many times its duration.
const INTERVAL_MULTIPLE: u32 = 100;
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// An older result does not show that the archives are available.
const MAX_RESULT_AGE: Duration = Duration::from_secs(10);

type StoreResult = Result<Vec<(PathBuf, std::io::Error)>, StorageError>;

#[derive(Default)]
struct CheckState {
    failures: Vec<Party>,
    running_since: Option<Instant>,
    finished_at: Option<Instant>,
}

/// Owns two threads that end after this is dropped. Nothing joins them, since a call on a
/// network file system can block for ever.
pub(super) struct ArchiveCheck {
    full_check: Arc<Mutex<CheckState>>,
    /// Runs every [`MIN_CHECK_INTERVAL`], however long the log is.
    newest_segment_check: Arc<Mutex<CheckState>>,
}

impl ArchiveCheck {
    pub fn start_thread(store_directories: [PathBuf; 3]) -> std::io::Result<Self> {
        let mut next_numbers = [0; 3];
        let mut monitors = (store_directories.each_ref()).map(|path| ArchiveMonitor::new(path));
        Ok(Self {
            full_check: spawn_check(
                store_directories.clone(),
                MAX_CHECK_INTERVAL,
                move |index, directory| {
                    list_unavailable_archives(directory, &mut next_numbers[index])
                },
            )?,
            newest_segment_check: spawn_check(
                store_directories,
                MIN_CHECK_INTERVAL,
                move |index, _| monitors[index].list_failures(),
            )?,
        })
    }

    /// Returns false until the first check has finished, and while an archive does not answer.
    pub fn has_recent_result(&self) -> bool {
        let finished_at = self.newest_segment_check.lock().finished_at;
        finished_at.is_some_and(|time| time.elapsed() <= MAX_RESULT_AGE)
    }

    pub fn list_failures(&self) -> Vec<Party> {
        let checks = [&self.newest_segment_check, &self.full_check];
        let mut failures = checks.map(|state| state.lock().list_failures()).concat();
        failures.sort_by(|left, right| left.name.cmp(&right.name));
        failures.dedup_by(|left, right| left.name == right.name);
        failures
    }
}

impl CheckState {
    fn list_failures(&self) -> Vec<Party> {
        match self.running_since.map(|since| since.elapsed()) {
            Some(duration) if duration > CHECK_TIMEOUT => vec![Party {
                name: "the archive's file system".to_owned(),
                detail: format!("no answer for {} s", duration.as_secs()),
            }],
            _ => self.failures.clone(),
        }
    }
}

/// Periodically calls `check_store` with the index and the directory of each store.
fn spawn_check(
    store_directories: [PathBuf; 3],
    max_interval: Duration,
    mut check_store: impl FnMut(usize, &Path) -> StoreResult + Send + 'static,
) -> std::io::Result<Arc<Mutex<CheckState>>> {
    let state = Arc::<Mutex<CheckState>>::default();
    let weak_state = Arc::downgrade(&state);
    let run_checks = move || {
        while let Some(state) = weak_state.upgrade() {
            let started_at = Instant::now();
            state.lock().running_since = Some(started_at);
            let describe_failure = |path: &Path, detail: &str| Party {
                name: path.display().to_string(),
                detail: detail.to_owned(),
            };
            let list_failures = |(index, directory)| match check_store(index, directory) {
                Ok(paths) => paths
                    .iter()
                    .map(|(path, error)| describe_failure(path, &error.to_string()))
                    .collect(),
                Err(error) => vec![describe_failure(directory, &error.to_string())],
            };
            // The store of results is created later in start-up.
            let failures = (store_directories.iter().map(PathBuf::as_path).enumerate())
                .filter(|(_, directory)| directory.join(SEGMENT_DIRECTORY).exists())
                .flat_map(list_failures)
                .collect();
            *state.lock() = CheckState {
                failures,
                running_since: None,
                finished_at: Some(Instant::now()),
            };
            let interval = INTERVAL_MULTIPLE * started_at.elapsed();
            std::thread::sleep(interval.clamp(MIN_CHECK_INTERVAL, max_interval));
        }
    };
    spawn_thread("archive-check", run_checks)?;
    Ok(state)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    /// Creates three stores. The third has one archived segment, a FIFO, whose `open` blocks until it has a writer.
    fn create_stores(root: &Path) -> [PathBuf; 3] {
        let directories = ["0", "1", "2"].map(|name| root.join(name));
        for directory in &directories {
            fs::create_dir_all(directory.join(SEGMENT_DIRECTORY)).unwrap();
        }
        mkfifoat(CWD, root.join("fifo"), Mode::RWXU).unwrap();
        symlink(root.join("fifo"), get_segment_path(&directories[2], 0)).unwrap();
        directories
    }

    fn get_segment_path(directory: &Path, number: u32) -> PathBuf {
        directory
            .join(SEGMENT_DIRECTORY)
            .join(format!("{number:010}.segment"))
    }

    fn wait_for_failure(check: &ArchiveCheck, archive: &Path) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !(check.list_failures().iter()).any(|failure| Path::new(&failure.name) == archive) {
            assert!(
                Instant::now() < deadline,
                "{} is not reported",
                archive.display()
            );
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn lost_archive_is_reported_soon_after_a_slow_check() {
        let root = tempfile::tempdir().unwrap();
        let directories = create_stores(root.path());
        let [old_archive, new_archive] = ["old", "new"].map(|name| root.path().join(name));
        fs::create_dir(&old_archive).unwrap();
        fs::write(old_archive.join("segment"), [0]).unwrap();
        symlink(
            old_archive.join("segment"),
            get_segment_path(&directories[0], 0),
        )
        .unwrap();
        let local_path = get_segment_path(&directories[1], 7);
        fs::write(&local_path, [0]).unwrap();
        let check = ArchiveCheck::start_thread(directories).unwrap();
        // This is the latency of the first check, and no wait for a condition.
        std::thread::sleep(Duration::from_secs(2));
        assert!(!check.has_recent_result());
        let _writer = fs::File::create(root.path().join("fifo")).unwrap();
        wait_for_failure(&check, root.path());

        fs::remove_dir_all(&old_archive).unwrap();
        wait_for_failure(&check, &old_archive);
        fs::remove_file(&local_path).unwrap();
        symlink(new_archive.join("segment"), local_path).unwrap();
        wait_for_failure(&check, &new_archive);
        assert!(check.has_recent_result());
    }
}
