//! Keeps the reads of a group from starving its payments, and from multiplying under overload.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::yield_now,
    time::Instant,
};
use vatrena_flow::{RateLimit, RateLimiter};

/// Reads in flight. A balance may wait half a second for a state that includes the client's payment.
const MAX_CONCURRENT_READS: usize = 4_096;
/// Reads that start during one pass of the runtime over its ready tasks.
const MAX_STARTS_PER_PASS: usize = 8;
/// Calls that repeat or hedge another call. Under overload they would otherwise multiply the load
/// by the number of validators.
const EXTRA_CALL_LIMIT: RateLimit = RateLimit::with_burst_duration(1_000, Duration::from_secs(2));

pub(crate) struct ReadLimiter {
    concurrent_reads: Semaphore,
    starts: Semaphore,
    extra_calls: Mutex<RateLimiter>,
    created_at: Instant,
}

impl ReadLimiter {
    pub fn new() -> Self {
        Self {
            concurrent_reads: Semaphore::new(MAX_CONCURRENT_READS),
            starts: Semaphore::new(MAX_STARTS_PER_PASS),
            extra_calls: Mutex::new(RateLimiter::new(EXTRA_CALL_LIMIT)),
            created_at: Instant::now(),
        }
    }

    /// Waits until a read may start. A start permit is held across a yield, so reads start at the
    /// pace at which the runtime gets through its other tasks, and their excess waits here instead
    /// of in the run queue ahead of payments.
    pub async fn admit_read(&self) -> SemaphorePermit<'_> {
        let expect_permit = |result: Result<_, _>| result.expect("the semaphores are never closed");
        let permit = expect_permit(self.concurrent_reads.acquire().await);
        let _start = expect_permit(self.starts.acquire().await);
        yield_now().await;
        permit
    }

    pub fn admit_extra_call(&self, now: Instant) -> bool {
        self.extra_calls
            .lock()
            .try_consume_tokens(now - self.created_at, 1)
    }
}
