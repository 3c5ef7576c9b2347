//! Threads that are never detached.
//!
//! Dropping a [`JoinHandle`] calls `pthread_detach`. In glibc 2.36 that races with the thread's exit, and can free
//! a descriptor that a newer thread already uses, which crashes the process.

use std::io;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

/// Joins its thread if that has finished, and returns whether it did.
type TryJoin = Box<dyn FnMut() -> bool + Send>;

/// The threads whose handles were dropped.
static UNJOINED_THREADS: Mutex<Vec<TryJoin>> = Mutex::new(Vec::new());

/// Like [`JoinHandle`]. If it is dropped, the thread continues, and a later [`spawn_thread`] joins it.
#[derive(Debug)]
pub struct ThreadHandle<T: Send + 'static>(Option<JoinHandle<T>>);

/// Starts a thread. No other function of the workspace may, except for scoped threads and in tests.
pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<ThreadHandle<T>> {
    // A join drops the thread's result, which may own a handle, so the lock is not held.
    let mut threads = std::mem::take(&mut *UNJOINED_THREADS.lock());
    threads.retain_mut(|try_join| !try_join());
    UNJOINED_THREADS.lock().append(&mut threads);
    let handle = thread::Builder::new().name(name.to_owned()).spawn(body)?;
    Ok(ThreadHandle(Some(handle)))
}

impl<T: Send + 'static> ThreadHandle<T> {
    pub fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(JoinHandle::is_finished)
    }

    pub fn join(mut self) -> thread::Result<T> {
        self.0.take().expect("only the drop takes it too").join()
    }
}

impl<T: Send + 'static> Drop for ThreadHandle<T> {
    fn drop(&mut self) {
        let mut handle = self.0.take();
        if handle.is_some() {
            UNJOINED_THREADS.lock().push(Box::new(move || {
                let finished = handle.take_if(|handle| handle.is_finished());
                finished.map(JoinHandle::join).is_some()
            }));
        }
    }
}
