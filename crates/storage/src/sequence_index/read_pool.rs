//! The threads that keep several reads of the index in flight.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The queue depth at which a solid-state disk approaches its rate of random reads.
const THREAD_COUNT: usize = 32;
/// Fewer reads take less time than waking the threads.
const MIN_PARALLEL_READ_COUNT: usize = 4;

/// Starts its threads at the first use, so a node with a small index has none.
pub struct ReadPool(Option<OnceLock<ThreadPool>>);

impl ReadPool {
    pub fn new(allows_threads: bool) -> Self {
        Self(allows_threads.then(OnceLock::new))
    }

    pub fn map_reads<T: Send, R: Send>(
        &self,
        requests: Vec<T>,
        read: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let Some(pool) = self
            .0
            .as_ref()
            .filter(|_| requests.len() >= MIN_PARALLEL_READ_COUNT)
        else {
            return requests.into_iter().map(read).collect();
        };
        let pool = pool.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(THREAD_COUNT);
            (builder.thread_name(|_| "index-read".into()).build())
                .expect("the process can start the index's threads")
        });
        pool.install(|| requests.into_par_iter().map(read).collect())
    }
}
