//! Bounds the wait for a system call on an archived segment.
//!
//! On a network file system such a call may never return. It therefore runs on a thread of its own, which
//! holds no lock and which nothing joins.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use vatrena_runtime::{ThreadHandle, spawn_thread};

static TIMEOUT: OnceLock<Duration> = OnceLock::new();
/// The threads that have exceeded the timeout, each with its archive directory.
static OVERDUE_CALLS: Mutex<Vec<(PathBuf, ThreadHandle<()>)>> = Mutex::new(Vec::new());

/// Makes an archive unavailable to this process from the time that a call on it has taken `timeout`, until that
/// call returns. Without this, calls have no timeout. Only the first `timeout` applies.
pub fn set_archive_timeout(timeout: Duration) {
    TIMEOUT.get_or_init(|| timeout);
}

/// Returns the result of `call`, which accesses the file at `path`. Fails with [`ErrorKind::TimedOut`] if that is
/// a link into an archive that does not answer.
pub(crate) fn call_with_timeout<T: Send + 'static>(
    path: &Path,
    call: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (Some(&timeout), Ok(mut directory)) = (TIMEOUT.get(), path.read_link()) else {
        return Ok(call());
    };
    directory.pop();
    let create_error = || io::Error::new(ErrorKind::TimedOut, format!("no answer for {timeout:?}"));
    let mut overdue_calls = OVERDUE_CALLS.lock();
    overdue_calls.retain(|(_, thread)| !thread.is_finished());
    if overdue_calls.iter().any(|(other, _)| *other == directory) {
        return Err(create_error());
    }
    drop(overdue_calls);
    let (sender, receiver) = mpsc::sync_channel(1);
    let thread = spawn_thread("archive-call", move || _ = sender.send(call()))?;
    let Ok(result) = receiver.recv_timeout(timeout) else {
        OVERDUE_CALLS.lock().push((directory, thread));
        return Err(create_error());
    };
    // Dropping the handle would call `pthread_detach`, which races with the thread's exit in glibc.
    _ = thread.join();
    Ok(result)
}
