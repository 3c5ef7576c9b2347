//! Optional pacing of output.

use std::time::{Duration, Instant};

use vatrena_flow::{RateLimit, RateLimiter};

use crate::clock::Clock;

/// The longest burst that pacing allows, and so the queueing delay that it can cause.
const PACING_BURST: Duration = Duration::from_millis(5);

/// Permits any output until it is given a rate.
pub(crate) struct Pacer {
    clock: Clock,
    limiter: Option<RateLimiter>,
}

impl Pacer {
    pub(crate) fn new(clock: Clock) -> Self {
        Self {
            clock,
            limiter: None,
        }
    }

    pub(crate) fn set_rate(&mut self, bytes_per_second: Option<u64>, now: Instant) {
        self.limiter = bytes_per_second.map(|rate| {
            let limit = RateLimit::with_burst_duration(rate, PACING_BURST);
            let mut limiter = self.limiter.unwrap_or(RateLimiter::new(limit));
            limiter.set_limit(self.clock.get_elapsed(now), limit);
            limiter
        });
    }

    /// Returns `None` if there is no rate.
    pub(crate) fn get_burst_bytes(&self) -> Option<usize> {
        Some(self.limiter?.get_limit().get_burst_tokens() as usize)
    }

    /// Returns the bytes that may be sent at `now` by running `advance` ahead of the rate.
    pub(crate) fn get_available_bytes(&self, now: Instant, advance: Duration) -> usize {
        self.limiter.map_or(usize::MAX, |limiter| {
            limiter.get_tokens_within(self.clock.get_elapsed(now), advance) as usize
        })
    }

    pub(crate) fn consume_bytes(&mut self, now: Instant, byte_count: usize) {
        if let Some(limiter) = &mut self.limiter {
            limiter.consume_tokens(self.clock.get_elapsed(now), byte_count as u64);
        }
    }

    /// Returns when output that may run `advance` ahead can resume, or `None` if it can at `now`.
    pub(crate) fn get_resume_time(&self, now: Instant, advance: Duration) -> Option<Instant> {
        let ready_time = self.limiter?.get_ready_time(1).saturating_sub(advance);
        Some(self.clock.get_instant(ready_time)).filter(|time| *time > now)
    }
}
