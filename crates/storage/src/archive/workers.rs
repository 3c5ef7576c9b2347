//! Bounds the wait for a system call in an archive.
//!
//! On a network file system such a call may never return. It therefore runs on a worker thread, which holds no
//! lock. A worker lives as long as its store, unless a call exceeds the timeout.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use vatrena_runtime::{ThreadHandle, spawn_thread};

use crate::disk::DiskPath;

static TIMEOUT: OnceLock<Duration> = OnceLock::new();
/// The workers that have exceeded the timeout, each with its archive directory.
static OVERDUE_CALLS: Mutex<Vec<(PathBuf, ThreadHandle<()>)>> = Mutex::new(Vec::new());

/// Makes an archive unavailable to this process from the time that a call on it has taken `timeout`, until that
/// call returns. Without this, calls have no timeout. Only the first `timeout` applies.
pub fn set_archive_timeout(timeout: Duration) {
    TIMEOUT.get_or_init(|| timeout);
}

fn get_timeout(path: &DiskPath) -> Option<Duration> {
    let timeout = TIMEOUT.get().copied();
    timeout.filter(|_| path.get_disk().allows_threads())
}

#[derive(Debug)]
struct Worker {
    jobs: Sender<Box<dyn FnOnce() + Send>>,
    thread: ThreadHandle<()>,
}

impl Worker {
    fn start_thread() -> io::Result<Self> {
        let (jobs, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let thread = spawn_thread("archive-io", move || receiver.iter().for_each(|job| job()))?;
        Ok(Self { jobs, thread })
    }
}

/// The workers of one store. It has none until it accesses an archive.
#[derive(Debug, Default)]
pub(crate) struct ArchiveWorkers {
    idle_workers: Mutex<Vec<Worker>>,
    closer: Mutex<Option<Worker>>,
}

impl ArchiveWorkers {
    /// Returns the result of `call`, which accesses the archived file at `path`, or [`ErrorKind::TimedOut`].
    pub(crate) fn call_with_timeout<T: Send + 'static>(
        &self,
        path: &DiskPath,
        call: impl FnOnce(&DiskPath) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(timeout) = get_timeout(path) else {
            return call(path);
        };
        let directory = path.get_parent().to_path_buf();
        let create_error =
            || io::Error::new(ErrorKind::TimedOut, format!("no answer for {timeout:?}"));
        let mut overdue_calls = OVERDUE_CALLS.lock();
        overdue_calls.retain(|(_, thread)| !thread.is_finished());
        if overdue_calls.iter().any(|(other, _)| *other == directory) {
            return Err(create_error());
        }
        drop(overdue_calls);
        let idle_worker = self.idle_workers.lock().pop();
        let worker = idle_worker.map_or_else(Worker::start_thread, Ok)?;
        let ((sender, receiver), path) = (mpsc::sync_channel(1), path.clone());
        _ = worker
            .jobs
            .send(Box::new(move || _ = sender.send(call(&path))));
        let Ok(result) = receiver.recv_timeout(timeout) else {
            OVERDUE_CALLS.lock().push((directory, worker.thread));
            return Err(create_error());
        };
        self.idle_workers.lock().push(worker);
        result
    }

    /// Drops `file`, which was opened at `path`, without waiting for the archive.
    pub(super) fn close_file(&self, path: &DiskPath, file: impl Send + 'static) {
        if get_timeout(path).is_none() {
            return;
        }
        let mut closer = self.closer.lock();
        match closer.take().map_or_else(Worker::start_thread, Ok) {
            Ok(worker) => {
                _ = closer
                    .insert(worker)
                    .jobs
                    .send(Box::new(move || drop(file)))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot spawn a thread to close an archived file, so it stays open");
                std::mem::forget(file);
            }
        }
    }
}
