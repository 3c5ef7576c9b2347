//! The syncs and writes that this process has started and that have not returned, so that a hung volume can be reported.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Oldest first. It has at most one entry per thread.
static OPEN_SYNCS: Mutex<Vec<(PathBuf, Instant)>> = Mutex::new(Vec::new());

/// Lists `path` as being synced or written while `sync_file` runs.
pub(crate) fn track_sync<T>(path: &Path, sync_file: impl FnOnce() -> T) -> T {
    let entry = (path.to_owned(), Instant::now());
    OPEN_SYNCS.lock().push(entry.clone());
    let result = sync_file();
    let mut entries = OPEN_SYNCS.lock();
    if let Some(index) = entries.iter().position(|other| *other == entry) {
        entries.remove(index);
    }
    result
}

/// Returns the path and the age of the oldest open sync or write of a segment or a directory below `directory`.
pub fn find_oldest_sync(directory: &Path) -> Option<(PathBuf, Duration)> {
    let entries = OPEN_SYNCS.lock();
    let (path, started_at) = entries
        .iter()
        .find(|(path, _)| path.starts_with(directory))?;
    Some((path.clone(), started_at.elapsed()))
}
