//! Time relative to the start of the first phase.

use std::time::{Duration, Instant, SystemTime};

pub fn get_unix_time_s() -> f64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed();
    elapsed.map_or(0.0, |elapsed| elapsed.as_secs_f64())
}

/// Hosts agree on a Unix start time; from there each follows its monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start_unix_s: f64,
    reference: Instant,
    reference_time_s: f64,
}

impl RunClock {
    pub fn new(start_unix_s: f64) -> Self {
        Self {
            start_unix_s,
            reference: Instant::now(),
            reference_time_s: get_unix_time_s() - start_unix_s,
        }
    }

    /// Returns the seconds since the start, which are negative before it.
    pub fn get_time_s(&self) -> f64 {
        self.convert_instant(Instant::now())
    }

    /// Converts an instant after this clock's creation to seconds since the start.
    pub fn convert_instant(&self, instant: Instant) -> f64 {
        self.reference_time_s + (instant - self.reference).as_secs_f64()
    }

    /// Converts a block timestamp to seconds since the start.
    pub fn convert_timestamp(&self, timestamp_ms: u64) -> f64 {
        timestamp_ms as f64 / 1e3 - self.start_unix_s
    }

    /// Returns the time until `time_s`, or zero if it has passed.
    pub fn get_remaining(&self, time_s: f64) -> Duration {
        Duration::from_secs_f64((time_s - self.get_time_s()).max(0.0))
    }

    /// Returns the time since `time_s`, or zero if it is in the future.
    pub fn get_elapsed(&self, time_s: f64) -> Duration {
        Duration::from_secs_f64((self.get_time_s() - time_s).max(0.0))
    }

    pub fn sleep_until(&self, time_s: f64) {
        std::thread::sleep(self.get_remaining(time_s));
    }
}
