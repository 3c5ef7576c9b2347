//! How far a group's requests of one stage have got, and how many further copies that permits.
//!
//! A timeout cannot tell a bad validator from a slow network. So a copy is judged by its *lateness*:
//! how long other requests have kept completing since the first one that was sent after it did. A
//! pause or a queue that all validators share adds nothing to it.

use std::{collections::VecDeque, time::Duration};

use vatrena_flow::{RateLimit, RateLimiter};

/// Added to the block interval for the typical latency, until that has been measured. A low guess
/// costs a few hedges, whereas a high one delays the failover of the first payments.
const INITIAL_LATENCY: Duration = Duration::from_millis(150);
/// The time constant of the averages. The token bucket holds the completions of half of it.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// Added to a quarter of the typical latency for the margin.
const MIN_MARGIN: Duration = Duration::from_millis(10);
/// The hedges that need no lateness. They cover a client that is alone.
const TIMEOUT_HEDGE_LIMIT: RateLimit = RateLimit::per_second(20, 32);

pub(super) struct Progress {
    block_interval: Duration,
    tokens_per_completion: f64,
    /// The *progress time* advances like a clock while requests complete, and stops in a pause.
    progress_time: Duration,
    pub last_completed_at: Duration,
    /// The latest start of a completed request, and the progress time then. Both ascend.
    frontier: VecDeque<(Duration, Duration)>,
    /// The completions, each decaying with [`AVERAGING_TIME`].
    recent_count: f64,
    typical_latency_s: f64,
    typical_lateness_s: f64,
    /// What the token bucket lacks.
    used_tokens: f64,
    timeout_hedges: RateLimiter,
}

impl Progress {
    pub fn new(block_interval: Duration, tokens_per_completion: f64) -> Self {
        Self {
            block_interval,
            tokens_per_completion,
            progress_time: Duration::ZERO,
            last_completed_at: Duration::ZERO,
            frontier: VecDeque::new(),
            recent_count: 1.0,
            typical_latency_s: (block_interval + INITIAL_LATENCY).as_secs_f64(),
            typical_lateness_s: 0.0,
            used_tokens: 0.0,
            timeout_hedges: RateLimiter::new(TIMEOUT_HEDGE_LIMIT),
        }
    }

    pub fn get_typical_latency(&self) -> Duration {
        Duration::from_secs_f64(self.typical_latency_s)
    }

    /// Returns the difference in latency that is worth leaving a validator for.
    pub fn get_margin(&self) -> Duration {
        self.get_typical_latency() / 4 + MIN_MARGIN
    }

    /// Returns how much longer than a typical request a correct validator may take.
    fn get_tolerance(&self) -> Duration {
        2 * self.get_margin() + self.block_interval
    }

    pub fn get_timeout(&self) -> Duration {
        self.get_typical_latency() + self.get_tolerance()
    }

    /// Returns the typical age of a skipped copy when its validator commits one that was sent a margin later.
    pub fn get_skip_detection_time(&self) -> Duration {
        self.get_typical_latency() + self.get_margin()
    }

    pub fn get_lateness_limit(&self) -> Duration {
        Duration::from_secs_f64(self.typical_lateness_s) + self.get_tolerance()
    }

    pub fn get_completions_per_second(&self) -> f64 {
        self.recent_count / AVERAGING_TIME.as_secs_f64()
    }

    pub fn get_lateness(&self, started_at: Duration) -> Duration {
        let index = (self.frontier).partition_point(|(start, _)| *start < started_at);
        (self.frontier.get(index)).map_or(Duration::ZERO, |(_, time)| self.progress_time - *time)
    }

    /// Returns whether a request that began at `started_at` is a margin later than a typical one.
    pub fn is_late_by_margin(&self, started_at: Duration) -> bool {
        self.get_lateness(started_at)
            >= Duration::from_secs_f64(self.typical_lateness_s) + self.get_margin()
    }

    /// Returns by how many margins the request was later than a typical one.
    pub fn record_completion(&mut self, started_at: Duration, now: Duration) -> f32 {
        let (typical_latency, margin) = (self.get_typical_latency(), self.get_margin());
        let elapsed =
            (now.saturating_sub(self.last_completed_at)).min(self.block_interval + margin);
        self.last_completed_at = self.last_completed_at.max(now);
        self.progress_time += elapsed;
        let lateness_s = self.get_lateness(started_at).as_secs_f64();
        let excess = (lateness_s - self.typical_lateness_s) / margin.as_secs_f64();
        // A repeated transaction is answered from the log at once, which overtakes nothing.
        self.advance_frontier(started_at.min(now.saturating_sub(typical_latency / 2)));

        self.used_tokens = (self.used_tokens - self.tokens_per_completion).max(0.0);
        self.recent_count =
            self.recent_count * (1.0 - elapsed.div_duration_f64(AVERAGING_TIME)).max(0.0) + 1.0;
        // The samples are bounded, so that an outage or a slow minority does not delay later hedges.
        let bounded_lateness_s = lateness_s.min(self.get_lateness_limit().as_secs_f64());
        let latency_s = (now.saturating_sub(started_at).as_secs_f64()
            - (lateness_s - bounded_lateness_s))
            .clamp(0.0, 2.0 * self.get_timeout().as_secs_f64());
        self.typical_latency_s += (latency_s - self.typical_latency_s) / self.recent_count;
        self.typical_lateness_s +=
            (bounded_lateness_s - self.typical_lateness_s) / self.recent_count;
        excess as f32
    }

    fn advance_frontier(&mut self, started_at: Duration) {
        let time = self.progress_time;
        match self.frontier.back_mut() {
            Some((start, _)) if started_at <= *start => {}
            Some((start, last)) if time.as_millis() == last.as_millis() => *start = started_at,
            _ => {
                let horizon = time.saturating_sub(AVERAGING_TIME + 4 * self.get_lateness_limit());
                while (self.frontier.pop_front_if(|(_, time)| *time < horizon)).is_some() {}
                self.frontier.push_back((started_at, time));
            }
        }
    }

    pub fn take_tokens(&mut self, count: usize) -> bool {
        let used_tokens = self.used_tokens + count as f64;
        let is_permitted = used_tokens <= self.recent_count / 2.0;
        if is_permitted {
            self.used_tokens = used_tokens;
        }
        is_permitted
    }

    pub fn take_timeout_hedges(&mut self, count: usize, now: Duration) -> bool {
        self.timeout_hedges.try_consume_tokens(now, count as u64)
    }
}
