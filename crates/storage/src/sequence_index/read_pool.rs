//! The threads that keep several reads of the index in flight.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The queue depth at which a solid-state disk approaches its rate of random reads.
const THREAD_COUNT: usize = 32;
/// Fewer reads take less time than waking the threads.
const MIN_PARALLEL_READ_COUNT: usize = 4;
/// The caller reads for this long by itself. That suffices for cached pages, whereas on a busy host the slowest of
/// the woken threads can take many milliseconds to get a core.
const MAX_INLINE_TIME: Duration = Duration::from_millis(1);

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
        let Some(pool) = &self.0 else {
            return requests.into_iter().map(read).collect();
        };
        let (started_at, mut requests) = (Instant::now(), requests.into_iter());
        let mut results = Vec::with_capacity(requests.len());
        while requests.len() < MIN_PARALLEL_READ_COUNT || started_at.elapsed() < MAX_INLINE_TIME {
            match requests.next() {
                Some(request) => results.push(read(request)),
                None => return results,
            }
        }
        let requests = Vec::from_iter(requests);
        let pool = pool.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(THREAD_COUNT);
            (builder.thread_name(|_| "index-read".into()).build())
                .expect("the process can start the index's threads")
        });
        pool.install(|| results.par_extend(requests.into_par_iter().map(read)));
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_reads_move_to_the_pool_and_keep_their_order() {
        let read_slowly = |request: usize| {
            std::thread::sleep(MAX_INLINE_TIME);
            (request, rayon::current_thread_index().is_some())
        };
        let results = ReadPool::new(true).map_reads((0..20).collect(), read_slowly);
        assert!(results.iter().map(|result| result.0).eq(0..20));
        assert!(results[1..].iter().all(|&(_, is_in_pool)| is_in_pool));
    }
}
