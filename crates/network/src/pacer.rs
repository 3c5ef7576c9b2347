//! Optional pacing of output, with nested limits by priority.

use std::time::{Duration, Instant};

use vatrena_flow::{RateLimit, RateLimiter};

use crate::clock::Clock;
use crate::frame::{PRIORITY_COUNT, Priority};

/// Bytes per second, indexed by [`Priority`]. Each rate covers its priority and all lower ones, so
/// the first is the total. `None` is no limit.
pub type Rates = [Option<u64>; PRIORITY_COUNT];

/// The longest burst that pacing allows, and so the queueing delay that it can cause.
pub(crate) const PACING_BURST: Duration = Duration::from_millis(5);

/// Permits any output until it is given rates.
pub(crate) struct Pacer {
    clock: Clock,
    limiters: [Option<RateLimiter>; PRIORITY_COUNT],
    /// How far live frames may run ahead of the total rate.
    live_advance: Duration,
}

impl Pacer {
    pub(crate) fn new(clock: Clock, live_advance: Duration) -> Self {
        Self {
            clock,
            limiters: [None; PRIORITY_COUNT],
            live_advance,
        }
    }

    pub(crate) fn set_rates(&mut self, rates: Rates, now: Instant) {
        for (slot, rate) in self.limiters.iter_mut().zip(rates) {
            *slot = rate.map(|rate| {
                let limit = RateLimit::with_burst_duration(rate, PACING_BURST);
                let mut limiter = slot.unwrap_or(RateLimiter::new(limit));
                limiter.set_limit(self.clock.get_elapsed(now), limit);
                limiter
            });
        }
    }

    /// Returns the bytes that `priority` may send in one burst, or `None` if it has no rate.
    pub(crate) fn get_burst_bytes(&self, priority: Priority) -> Option<usize> {
        let get_burst = |limiter: &RateLimiter| limiter.get_limit().get_burst_tokens() as usize;
        self.iter_limiters(priority).map(get_burst).min()
    }

    /// Returns the bytes that `priority` may send from `now` until `duration` later.
    pub(crate) fn get_available_bytes(
        &self,
        priority: Priority,
        now: Instant,
        duration: Duration,
    ) -> usize {
        let duration = duration + self.get_advance(priority);
        (self.iter_limiters(priority))
            .map(|limiter| {
                limiter.get_tokens_within(self.clock.get_elapsed(now), duration) as usize
            })
            .fold(usize::MAX, usize::min)
    }

    pub(crate) fn consume_bytes(&mut self, priority: Priority, now: Instant, byte_count: u64) {
        for limiter in self.limiters[..=priority as usize].iter_mut().flatten() {
            limiter.consume_tokens(self.clock.get_elapsed(now), byte_count);
        }
    }

    /// Returns when `priority` may be sent again, or `None` if it may be sent at `now`.
    pub(crate) fn get_resume_time(&self, priority: Priority, now: Instant) -> Option<Instant> {
        let ready_times = (self.iter_limiters(priority)).map(|limiter| limiter.get_ready_time(1));
        let ready_time = ready_times
            .max()?
            .saturating_sub(self.get_advance(priority));
        Some(self.clock.get_instant(ready_time)).filter(|time| *time > now)
    }

    fn iter_limiters(&self, priority: Priority) -> impl Iterator<Item = &RateLimiter> {
        self.limiters[..=priority as usize].iter().flatten()
    }

    fn get_advance(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Live => self.live_advance,
            Priority::Repair | Priority::CatchUp => Duration::ZERO,
        }
    }
}
