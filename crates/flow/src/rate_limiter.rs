//! A token bucket. Its arithmetic is exact, so tokens are available at the time that it predicts.

use std::time::Duration;

/// A sustained rate, and the burst that an idle [`RateLimiter`] admits at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RateLimit {
    tokens_per_period: u64,
    period_ns: u64,
    burst_tokens: u64,
}

impl RateLimit {
    /// Creates a limit of `tokens_per_period` in each `period`. An argument of 0 is raised to 1.
    pub const fn new(tokens_per_period: u64, period: Duration, burst_tokens: u64) -> Self {
        const fn raise_to_one(value: u64) -> u64 {
            if value == 0 { 1 } else { value }
        }
        Self {
            tokens_per_period: raise_to_one(tokens_per_period),
            period_ns: raise_to_one(period.as_nanos() as u64),
            burst_tokens: raise_to_one(burst_tokens),
        }
    }

    pub const fn per_second(tokens_per_second: u64, burst_tokens: u64) -> Self {
        Self::new(tokens_per_second, Duration::from_secs(1), burst_tokens)
    }

    /// Creates a limit of one token in each `interval`.
    pub const fn per_interval(interval: Duration, burst_tokens: u64) -> Self {
        Self::new(1, interval, burst_tokens)
    }

    /// Creates a limit whose burst is the tokens of `burst_duration`.
    pub const fn with_burst_duration(tokens_per_second: u64, burst_duration: Duration) -> Self {
        let burst_tokens = tokens_per_second as u128 * burst_duration.as_nanos() / 1_000_000_000;
        Self::per_second(tokens_per_second, burst_tokens as u64)
    }

    pub const fn get_burst_tokens(&self) -> u64 {
        self.burst_tokens
    }

    pub fn get_tokens_per_second(&self) -> f64 {
        self.tokens_per_period as f64 * 1e9 / self.period_ns as f64
    }

    /// A token is `period_ns` units, so that each nanosecond earns `tokens_per_period` whole units.
    fn convert_to_units(&self, token_count: u64) -> u128 {
        u128::from(token_count) * u128::from(self.period_ns)
    }
}

/// A token bucket that starts full.
///
/// A caller that knows a cost in advance uses [`try_consume_tokens`](Self::try_consume_tokens).
/// One that learns it afterwards, or whose items can exceed the burst, checks
/// [`has_tokens`](Self::has_tokens) and then calls [`consume_tokens`](Self::consume_tokens), which
/// may leave a debt.
///
/// ```
/// use std::time::Duration;
/// use vatrena_flow::{RateLimit, RateLimiter};
///
/// let mut limiter = RateLimiter::new(RateLimit::per_second(10, 2));
/// assert!(limiter.try_consume_tokens(Duration::ZERO, 2));
/// assert!(!limiter.try_consume_tokens(Duration::ZERO, 1));
/// assert_eq!(limiter.get_ready_time(1), Duration::from_millis(100));
/// ```
#[derive(Debug, Clone, Copy)]
pub struct RateLimiter {
    limit: RateLimit,
    /// What the bucket lacked of its burst at `updated_at`. Any excess over the burst is a debt.
    used_units: u128,
    updated_at: Duration,
}

impl RateLimiter {
    pub const fn new(limit: RateLimit) -> Self {
        Self {
            limit,
            used_units: 0,
            updated_at: Duration::ZERO,
        }
    }

    pub fn get_limit(&self) -> RateLimit {
        self.limit
    }

    /// Replaces the limit. The balance or debt is kept, up to the new burst.
    pub fn set_limit(&mut self, now: Duration, limit: RateLimit) {
        if limit == self.limit {
            return;
        }
        self.refill_tokens(now);
        let used_units = self.used_units.saturating_mul(limit.period_ns.into());
        self.used_units = (used_units.div_ceil(self.limit.period_ns.into()))
            .saturating_add(limit.convert_to_units(limit.burst_tokens))
            .saturating_sub(limit.convert_to_units(self.limit.burst_tokens));
        self.limit = limit;
    }

    /// Returns the whole tokens available at `now`, or 0 during a debt.
    pub fn get_available_tokens(&self, now: Duration) -> u64 {
        self.get_tokens_within(now, Duration::ZERO)
    }

    /// Returns the tokens that can be consumed from `now` until `duration` later. Unlike the
    /// balance, they can exceed the burst.
    pub fn get_tokens_within(&self, now: Duration, duration: Duration) -> u64 {
        let burst_units = self.limit.convert_to_units(self.limit.burst_tokens);
        let units = burst_units
            .saturating_add(self.get_earned_units(duration))
            .saturating_sub(self.get_used_units(now));
        u64::try_from(units / u128::from(self.limit.period_ns)).unwrap_or(u64::MAX)
    }

    /// Returns whether at least one token is available.
    pub fn has_tokens(&self, now: Duration) -> bool {
        self.get_available_tokens(now) > 0
    }

    /// Returns whether the state equals that of a new limiter, so that a table may drop it.
    pub fn is_full(&self, now: Duration) -> bool {
        self.get_used_units(now) == 0
    }

    /// Consumes `token_count` tokens if all are available, and returns whether it did.
    #[must_use]
    pub fn try_consume_tokens(&mut self, now: Duration, token_count: u64) -> bool {
        let is_admitted = self.get_available_tokens(now) >= token_count;
        if is_admitted {
            self.consume_tokens(now, token_count);
        }
        is_admitted
    }

    /// Consumes `token_count` tokens unconditionally. Later tokens repay any debt first.
    pub fn consume_tokens(&mut self, now: Duration, token_count: u64) {
        self.refill_tokens(now);
        let units = self.limit.convert_to_units(token_count);
        self.used_units = self.used_units.saturating_add(units);
    }

    /// Adds `token_count` tokens, up to the burst.
    pub fn refund_tokens(&mut self, now: Duration, token_count: u64) {
        self.refill_tokens(now);
        let units = self.limit.convert_to_units(token_count);
        self.used_units = self.used_units.saturating_sub(units);
    }

    /// Returns a time from which `token_count` tokens are available, or the whole burst if that is
    /// smaller. It is the earliest such time unless it has passed.
    pub fn get_ready_time(&self, token_count: u64) -> Duration {
        let spare_tokens = self.limit.burst_tokens.saturating_sub(token_count);
        let missing_units = self
            .used_units
            .saturating_sub(self.limit.convert_to_units(spare_tokens));
        let delay_ns = missing_units.div_ceil(self.limit.tokens_per_period.into());
        let delay = Duration::from_nanos(u64::try_from(delay_ns).unwrap_or(u64::MAX));
        self.updated_at.saturating_add(delay)
    }

    fn get_earned_units(&self, duration: Duration) -> u128 {
        let tokens_per_period = self.limit.tokens_per_period.into();
        duration.as_nanos().saturating_mul(tokens_per_period)
    }

    fn get_used_units(&self, now: Duration) -> u128 {
        let elapsed = now.saturating_sub(self.updated_at);
        self.used_units
            .saturating_sub(self.get_earned_units(elapsed))
    }

    fn refill_tokens(&mut self, now: Duration) {
        self.used_units = self.get_used_units(now);
        self.updated_at = self.updated_at.max(now);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn debt_is_repaid_before_tokens_return() {
        let mut limiter = RateLimiter::new(RateLimit::per_second(1000, 100));
        limiter.consume_tokens(SECOND, 1099);
        assert_eq!(limiter.get_ready_time(1), 2 * SECOND);
        assert_eq!(limiter.get_tokens_within(SECOND, 2 * SECOND), 1001);
        assert_eq!(limiter.get_available_tokens(60 * SECOND), 100);
        assert!(!limiter.is_full(2 * SECOND) && limiter.is_full(3 * SECOND));
    }

    #[test]
    fn a_new_limit_keeps_the_balance_or_debt() {
        let mut limiter = RateLimiter::new(RateLimit::per_second(1000, 100));
        limiter.consume_tokens(SECOND, 40);
        limiter.set_limit(SECOND, RateLimit::per_interval(SECOND / 10, 1000));
        assert_eq!(limiter.get_available_tokens(SECOND), 60);
        limiter.set_limit(SECOND, RateLimit::per_second(10, 20));
        assert_eq!(limiter.get_available_tokens(SECOND), 20);
        limiter.consume_tokens(SECOND, 119);
        limiter.set_limit(SECOND, RateLimit::per_second(50, 1000));
        assert_eq!(limiter.get_ready_time(1), 3 * SECOND);
    }

    #[test]
    fn neither_a_refund_nor_an_earlier_time_creates_tokens() {
        let mut limiter = RateLimiter::new(RateLimit::per_second(10, 10));
        limiter.refund_tokens(SECOND, 5);
        assert!(limiter.try_consume_tokens(SECOND, 10));
        limiter.consume_tokens(Duration::ZERO, 0);
        assert!(!limiter.has_tokens(SECOND));
    }

    proptest! {
        #[test]
        fn a_greedy_consumer_gets_exactly_the_burst_and_the_rate(
            tokens_per_period in 1..1_000_000u64,
            period_us in 1_000..10_000_000u64,
            costs in prop::collection::vec(1..500u64, 1..100),
        ) {
            let period = Duration::from_micros(period_us);
            let mut limiter = RateLimiter::new(RateLimit::new(tokens_per_period, period, 1000));
            let mut now = Duration::ZERO;
            for &cost in &costs {
                let ready_at = limiter.get_ready_time(cost);
                if ready_at > now {
                    prop_assert!(!limiter.try_consume_tokens(ready_at - Duration::from_nanos(1), cost));
                    now = ready_at;
                }
                prop_assert!(limiter.try_consume_tokens(now, cost));
            }
            let earned = u128::from(costs.iter().sum::<u64>().saturating_sub(1000));
            prop_assert_eq!(now.as_nanos(), (earned * period.as_nanos()).div_ceil(tokens_per_period.into()));
        }
    }
}
