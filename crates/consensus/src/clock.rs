//! Time as the state machine sees it.
//!
//! There is no timer queue. A rule asks whether its deadline has expired, and a negative answer
//! schedules a tick. Every rule runs on every tick, so a condition and its wake-up cannot disagree.

use std::time::Duration;

/// A reading of both clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// Monotonic time since any fixed origin. All waits use it.
    pub monotonic: Duration,
    /// Unix time. It dates polls and blocks, and never affects agreement.
    pub wall_ms: u64,
}

#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Duration,
    pub wall_ms: u64,
    /// Every message that arrived before this time has been handled.
    tick_time: Duration,
    next_deadline: Duration,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self {
            now: now.monotonic,
            wall_ms: now.wall_ms,
            tick_time: now.monotonic,
            next_deadline: now.monotonic,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = self.now.max(now.monotonic);
        self.wall_ms = now.wall_ms;
    }

    pub fn start_tick(&mut self, tick_time: Duration) {
        self.tick_time = self.tick_time.max(tick_time);
        self.next_deadline = Duration::MAX;
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.next_deadline
    }

    pub fn schedule_tick(&mut self, deadline: Duration) {
        self.next_deadline = self.next_deadline.min(deadline);
    }

    /// Returns whether a tick has confirmed `deadline`. For conclusions drawn from silence.
    pub fn has_expired(&mut self, deadline: Duration) -> bool {
        self.compare_deadline(deadline, self.tick_time)
    }

    /// Returns whether `deadline` is in the past, even if messages are pending. For pacing.
    pub fn has_passed(&mut self, deadline: Duration) -> bool {
        self.compare_deadline(deadline, self.now)
    }

    fn compare_deadline(&mut self, deadline: Duration, time: Duration) -> bool {
        if deadline > time {
            self.schedule_tick(deadline);
        }
        deadline <= time
    }
}
