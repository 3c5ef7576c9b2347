//! Conversion between instants and the time since the creation of a mesh.

use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn new(origin: Instant) -> Self {
        Self(origin)
    }

    pub(crate) fn get_elapsed(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.0)
    }

    pub(crate) fn get_instant(self, elapsed: Duration) -> Instant {
        self.0 + elapsed
    }

    /// Returns the Unix time of the origin according to the present wall clock.
    pub(crate) fn read_origin_unix_us(self) -> u64 {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        unix_time.saturating_sub(self.0.elapsed()).as_micros() as u64
    }

    /// Returns microseconds, starting at 1.
    pub(crate) fn get_time_us(self, now: Instant) -> u64 {
        self.get_elapsed(now).as_micros() as u64 + 1
    }
}
