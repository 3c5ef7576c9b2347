//! Keeps the reads of a group from starving its payments, and from multiplying under overload.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::yield_now,
    time::Instant,
};
use vatrena_flow::{RateLimit, RateLimiter};

use crate::{MAX_READ_QUEUE_DELAY, NodeError};

/// Reads in flight. A balance waits for a checkpoint that includes the client's payment.
const MAX_CONCURRENT_READS: usize = 4_096;
/// Reads that start during one pass of the runtime over its ready tasks.
const MAX_STARTS_PER_PASS: usize = 8;
/// Calls that repeat or hedge another call. Under overload they would otherwise multiply the load
/// by the number of validators.
const EXTRA_CALL_LIMIT: RateLimit = RateLimit::with_burst_duration(1_000, Duration::from_secs(2));

pub(crate) struct ReadLimiter {
    concurrent_reads: Semaphore,
    starts: Semaphore,
    /// The arrival times of the reads that have not started, by ascending number.
    queue: Mutex<BTreeMap<u64, Instant>>,
    extra_calls: Mutex<RateLimiter>,
    created_at: Instant,
}

/// Removes a read from the queue when it starts or is cancelled.
struct QueueEntry<'a> {
    limiter: &'a ReadLimiter,
    number: u64,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.limiter.queue.lock().remove(&self.number);
    }
}

impl ReadLimiter {
    pub fn new() -> Self {
        Self {
            concurrent_reads: Semaphore::new(MAX_CONCURRENT_READS),
            starts: Semaphore::new(MAX_STARTS_PER_PASS),
            queue: Mutex::default(),
            extra_calls: Mutex::new(RateLimiter::new(EXTRA_CALL_LIMIT)),
            created_at: Instant::now(),
        }
    }

    /// Waits until a read may start. A start permit is held across a yield, so reads start at the
    /// pace at which the runtime gets through its other tasks, and their excess waits here instead
    /// of in the run queue ahead of payments. Fails at once if that queue is long and old.
    pub async fn admit_read(&self) -> Result<SemaphorePermit<'_>, NodeError> {
        let _entry = self.join_queue(Instant::now())?;
        let expect_permit = |result: Result<_, _>| result.expect("the semaphores are never closed");
        let permit = expect_permit(self.concurrent_reads.acquire().await);
        let _start = expect_permit(self.starts.acquire().await);
        yield_now().await;
        Ok(permit)
    }

    fn join_queue(&self, now: Instant) -> Result<QueueEntry<'_>, NodeError> {
        let mut queue = self.queue.lock();
        let delay = (queue.first_key_value()).map_or(Duration::ZERO, |(_, time)| now - *time);
        // A short queue is old only because the process or a caller has paused.
        if delay > MAX_READ_QUEUE_DELAY && queue.len() >= MAX_CONCURRENT_READS {
            return Err(NodeError::TooManyReads {
                queued_count: queue.len(),
                delay,
            });
        }
        let number = queue.last_key_value().map_or(0, |(number, _)| number + 1);
        queue.insert(number, now);
        Ok(QueueEntry {
            limiter: self,
            number,
        })
    }

    pub fn admit_extra_call(&self, now: Instant) -> bool {
        self.extra_calls
            .lock()
            .try_consume_tokens(now - self.created_at, 1)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{
        task::JoinSet,
        time::{sleep, timeout},
    };

    use super::*;

    #[test]
    fn a_pause_refuses_no_read_of_a_short_queue() {
        let (limiter, now) = (ReadLimiter::new(), Instant::now());
        let _entry = limiter.join_queue(now).unwrap();
        assert!(limiter.join_queue(now + 60 * MAX_READ_QUEUE_DELAY).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn at_twice_the_capacity_a_read_is_refused_at_once_or_completes() {
        const CALL_DURATION: Duration = Duration::from_secs(2);
        const ROUND_COUNT: usize = 15;
        let (limiter, mut reads) = (Arc::new(ReadLimiter::new()), JoinSet::new());
        for _ in 0..ROUND_COUNT * 16 {
            for _ in 0..2 * MAX_CONCURRENT_READS / 16 {
                let (limiter, started_at) = (limiter.clone(), Instant::now());
                reads.spawn(timeout(5 * CALL_DURATION, async move {
                    let Ok(_permit) = limiter.admit_read().await else {
                        assert_eq!(started_at.elapsed(), Duration::ZERO);
                        return 0;
                    };
                    sleep(CALL_DURATION).await;
                    1
                }));
            }
            sleep(CALL_DURATION / 16).await;
        }
        let results = reads.join_all().await;
        let timeout_count = results.iter().filter(|result| result.is_err()).count();
        let completed_count: usize = results.into_iter().flatten().sum();
        assert!(
            timeout_count == 0 && completed_count >= ROUND_COUNT * MAX_CONCURRENT_READS,
            "{completed_count} completed, {timeout_count} timed out"
        );
        assert!(limiter.queue.lock().is_empty());
    }
}
