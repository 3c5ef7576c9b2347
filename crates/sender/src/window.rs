//! Limits the submissions in flight to those that complete well within their timeout.
//!
//! A submission's timeout also runs while it waits for the client's own link or token. So the excess of a
//! large file waits here instead, before it is signed.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The first and the least number of submissions in flight.
const MIN_WINDOW_SIZE: usize = 128;
/// A full window grows by one with each submission whose queueing delay is at most this fraction of the
/// timeout. So it doubles in each round trip, and the delay overshoots by a factor of two.
const GROWTH_DIVISOR: u32 = 8;
/// It shrinks by one with each submission whose queueing delay exceeds this fraction.
const REDUCTION_DIVISOR: u32 = 4;

pub struct SubmissionWindow {
    timeout: Duration,
    permits: Semaphore,
    size: AtomicUsize,
    /// The least latency of an outcome. The excess of a latency over it is a queueing delay.
    min_latency_ms: AtomicU64,
    /// The submissions that have ended without an outcome after at least half of `timeout`.
    timeout_count: AtomicU64,
}

pub struct WindowPermit<'a> {
    window: &'a SubmissionWindow,
    permit: SemaphorePermit<'a>,
    admitted_at: Instant,
}

impl SubmissionWindow {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            permits: Semaphore::new(MIN_WINDOW_SIZE),
            size: MIN_WINDOW_SIZE.into(),
            min_latency_ms: u64::MAX.into(),
            timeout_count: 0.into(),
        }
    }

    /// Waits until the window has room. Returns `None` if a submission has timed out meanwhile, since each
    /// waiting one would otherwise add its own timeout.
    pub async fn acquire_permit(&self) -> Option<WindowPermit<'_>> {
        let timeout_count = self.timeout_count.load(Relaxed);
        let permit = self.permits.acquire().await.ok()?;
        (self.timeout_count.load(Relaxed) == timeout_count).then(|| WindowPermit {
            window: self,
            permit,
            admitted_at: Instant::now(),
        })
    }
}

impl WindowPermit<'_> {
    /// Adapts the window to the latency of the submission, and admits the next one.
    pub fn record_completion(self, has_outcome: bool) {
        let (window, latency) = (self.window, self.admitted_at.elapsed());
        if !has_outcome {
            let is_timeout = latency >= window.timeout / 2;
            window.timeout_count.fetch_add(is_timeout.into(), Relaxed);
            return;
        }
        let latency_ms = latency.as_millis() as u64;
        let min_latency_ms = window.min_latency_ms.fetch_min(latency_ms, Relaxed);
        let delay = Duration::from_millis(latency_ms.saturating_sub(min_latency_ms));
        let reduce_size = |size| (size > MIN_WINDOW_SIZE).then(|| size - 1);
        if delay > window.timeout / REDUCTION_DIVISOR {
            if (window.size.fetch_update(Relaxed, Relaxed, reduce_size)).is_ok() {
                self.permit.forget();
            }
        } else if delay <= window.timeout / GROWTH_DIVISOR
            && window.permits.available_permits() == 0
        {
            window.size.fetch_add(1, Relaxed);
            window.permits.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};
    use tokio::sync::Mutex;
    use tokio::time::{sleep, timeout};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);
    const SUBMISSION_COUNT: usize = 8_192;

    /// Starts all submissions at once. Returns the number of those that complete, and the total time.
    async fn run_submissions(transfer: impl AsyncFn()) -> (usize, Duration) {
        let (window, started_at) = (SubmissionWindow::new(TIMEOUT), Instant::now());
        let submit = async |_| {
            let permit = window.acquire_permit().await?;
            let result = timeout(TIMEOUT / 2, transfer()).await;
            permit.record_completion(result.is_ok());
            result.ok()
        };
        let results = (stream::iter(0..SUBMISSION_COUNT).map(submit)).buffer_unordered(usize::MAX);
        let completions = results.filter_map(std::future::ready);
        (completions.count().await, started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn no_submission_times_out_on_a_slow_link() {
        for transfer_ms in [5, 50] {
            let link = Mutex::new(Duration::from_millis(transfer_ms));
            let transfer = async || {
                let transfer_time = link.lock().await;
                sleep(*transfer_time).await;
            };
            assert_eq!(run_submissions(transfer).await.0, SUBMISSION_COUNT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_doubles_in_each_round_trip_of_a_fast_link() {
        let round_trip = Duration::from_secs(10);
        let result = run_submissions(async || sleep(round_trip).await).await;
        assert_eq!(result, (SUBMISSION_COUNT, 7 * round_trip));
    }

    #[tokio::test(start_paused = true)]
    async fn one_timeout_ends_all_waiting_submissions() {
        let result = run_submissions(async || std::future::pending().await).await;
        assert_eq!(result, (0, TIMEOUT / 2));
    }
}
