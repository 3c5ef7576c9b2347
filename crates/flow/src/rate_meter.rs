//! Measurement of byte rates.

use std::time::Duration;

/// Long enough to span ten batches of a lane, short enough to follow a failover.
const TIME_CONSTANT_SECONDS: f64 = 0.2;

/// An exponentially weighted byte rate.
#[derive(Debug, Clone, Copy, Default)]
pub struct RateMeter {
    bytes_per_second: f64,
    updated_at: Duration,
}

impl RateMeter {
    pub fn add_bytes(&mut self, now: Duration, bytes: usize) {
        self.bytes_per_second = self.get_rate(now) + bytes as f64 / TIME_CONSTANT_SECONDS;
        self.updated_at = now;
    }

    /// Returns bytes per second.
    pub fn get_rate(&self, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(self.updated_at).as_secs_f64();
        self.bytes_per_second * (-elapsed / TIME_CONSTANT_SECONDS).exp()
    }
}
