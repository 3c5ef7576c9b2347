//! The threads that share the work on a large state. No result depends on their number.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Fewer elements take less time than waking the threads.
const MIN_PARALLEL_LENGTH: usize = 65_536;

/// Starts its threads at the first use, so a small network has none. The default works on the caller's thread.
#[derive(Debug, Default)]
pub struct Workers {
    thread_count: usize,
    pool: OnceLock<ThreadPool>,
}

impl Workers {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            pool: OnceLock::new(),
        }
    }

    fn select_pool(&self, is_worthwhile: bool) -> Option<&ThreadPool> {
        let start_threads = || {
            let builder = ThreadPoolBuilder::new().num_threads(self.thread_count);
            builder
                .thread_name(|_| "state-worker".into())
                .build()
                .expect("the process can start threads")
        };
        (is_worthwhile && self.thread_count > 1).then(|| self.pool.get_or_init(start_threads))
    }

    /// Returns the results in the order of `parts`. A part should take at least a millisecond.
    pub fn map_parts<T: Send, R: Send>(
        &self,
        parts: impl IntoIterator<Item = T>,
        convert: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let parts = Vec::from_iter(parts);
        match self.select_pool(parts.len() > 1) {
            Some(pool) => {
                pool.install(|| parts.into_par_iter().with_max_len(1).map(convert).collect())
            }
            None => parts.into_iter().map(convert).collect(),
        }
    }

    /// Runs both tasks, concurrently if `is_worthwhile`.
    pub(crate) fn join_tasks<A: Send, B: Send>(
        &self,
        is_worthwhile: bool,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.select_pool(is_worthwhile) {
            Some(pool) => pool.join(first, second),
            None => (first(), second()),
        }
    }

    /// Returns `length` copies of `value`. The page faults of a large vector take longer than any other use of it.
    ///
    /// Its spare capacity takes no memory until it is used, and saves the first new element from moving all others.
    pub fn fill_vector<T: Clone + Send + Sync>(&self, value: T, length: usize) -> Vec<T> {
        let mut vector = Vec::with_capacity(length + length / 4);
        match self.select_pool(length >= MIN_PARALLEL_LENGTH) {
            Some(pool) => pool
                .install(|| vector.par_extend((0..length).into_par_iter().map(|_| value.clone()))),
            None => vector.resize(length, value),
        }
        vector
    }
}
