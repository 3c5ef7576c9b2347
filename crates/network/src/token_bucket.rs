//! A token bucket that allows debt, so that an item larger than the burst still passes.

use std::time::{Duration, Instant};

/// The longest burst that pacing allows, and so the queueing delay that it can cause.
const PACING_BURST_MS: u64 = 5;

pub(crate) struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    tokens: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub(crate) fn new(tokens_per_second: u64, capacity: u64, now: Instant) -> Self {
        let capacity = capacity.max(1) as f64;
        let tokens_per_second = tokens_per_second.max(1) as f64;
        Self {
            tokens_per_second,
            capacity,
            tokens: capacity,
            refilled_at: now,
        }
    }

    /// Replaces the rate and capacity of `bucket` by `limit`, and keeps its balance.
    pub(crate) fn set_limit(bucket: &mut Option<Self>, limit: Option<(u64, u64)>, now: Instant) {
        *bucket = limit.map(|(tokens_per_second, capacity)| {
            let mut replacement = Self::new(tokens_per_second, capacity, now);
            if let Some(previous) = bucket {
                previous.refill_tokens(now);
                replacement.tokens = previous.tokens.min(replacement.capacity);
            }
            replacement
        });
    }

    /// Reconfigures `bucket` to pace at `tokens_per_second` with a short burst.
    pub(crate) fn set_pacing_rate(
        bucket: &mut Option<Self>,
        tokens_per_second: Option<u64>,
        now: Instant,
    ) {
        let limit = tokens_per_second.map(|rate| (rate, rate / 1000 * PACING_BURST_MS));
        Self::set_limit(bucket, limit, now);
    }

    /// Returns the balance plus the tokens of the next `duration`, or 0 if that is negative.
    pub(crate) fn get_tokens_after(&self, duration: Duration) -> usize {
        (self.tokens + duration.as_secs_f64() * self.tokens_per_second) as usize
    }

    /// Returns the whole tokens available at `now`.
    pub(crate) fn refill_tokens(&mut self, now: Instant) -> usize {
        if now > self.refilled_at {
            let earned = (now - self.refilled_at).as_secs_f64() * self.tokens_per_second;
            self.tokens = (self.tokens + earned).min(self.capacity);
            self.refilled_at = now;
        }
        self.tokens as usize
    }

    pub(crate) fn get_capacity(&self) -> usize {
        self.capacity as usize
    }

    pub(crate) fn consume_tokens(&mut self, token_count: usize) {
        self.tokens -= token_count as f64;
    }

    /// Returns when a token will be available.
    pub(crate) fn get_ready_time(&self) -> Instant {
        let deficit = (1.0 - self.tokens).max(0.0);
        self.refilled_at + Duration::from_secs_f64(deficit / self.tokens_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debt_is_repaid_before_tokens_return() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(1000, 100, start);
        bucket.consume_tokens(1099);
        assert_eq!(bucket.get_ready_time(), start + Duration::from_secs(1));
        assert_eq!(bucket.refill_tokens(start + Duration::from_millis(900)), 0);
        assert_eq!(bucket.refill_tokens(start + Duration::from_secs(60)), 100);
    }

    #[test]
    fn reconfiguration_keeps_the_debt() {
        let now = Instant::now();
        let mut bucket = Some(TokenBucket::new(1000, 100, now));
        bucket.as_mut().unwrap().consume_tokens(500);
        TokenBucket::set_limit(&mut bucket, Some((2000, 1000)), now);
        assert_eq!(bucket.unwrap().refill_tokens(now), 0);
    }
}
