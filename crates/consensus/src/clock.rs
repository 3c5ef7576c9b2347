//! Time as the state machine sees it, and barriers (S1).
//!
//! There is no timer queue. A rule asks whether its deadline has expired, and a negative answer
//! schedules a tick or a barrier. Every rule runs after both, so a condition and its wake-up cannot
//! disagree.

use std::{collections::VecDeque, time::Duration};

use crate::BarrierToken;

/// All of the latest barriers are remembered. Forgetting an older one only lengthens a wait, because the
/// next one stands in for it.
const MAX_REMEMBERED_BARRIERS: usize = 1_024;
/// That one began at most this fraction of its age later, so every wait ends.
const BARRIER_ERROR_DIVISOR: u32 = 8;
/// Forgetting a stall only shortens a blame timeout.
const MAX_REMEMBERED_STALLS: usize = 16;
/// An input that comes this long after the machine's deadline shows that the thread did not run.
const MIN_STALL: Duration = Duration::from_millis(10);

/// A reading of both clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// Monotonic time since any fixed origin. All waits use it.
    pub monotonic: Duration,
    /// The time since that origin for which the host was suspended, which `monotonic` omits.
    pub suspended: Duration,
    /// Unix time. It dates polls and blocks, and never affects agreement.
    pub wall_ms: u64,
}

/// What the other clocks have gained on the monotonic one between two readings.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ClockGains {
    pub suspension: Duration,
    /// Includes the suspension.
    pub wall_step: Duration,
}

/// The recent times for which this validator's thread or disk did not work. They extend the deadlines.
#[derive(Debug, Default)]
pub(crate) struct StallHistory {
    /// The end and the length of each; the newest is first.
    stalls: VecDeque<(Duration, Duration)>,
}

impl StallHistory {
    pub fn record_stall(&mut self, end: Duration, length: Duration) {
        if length >= MIN_STALL {
            self.stalls.truncate(MAX_REMEMBERED_STALLS - 1);
            self.stalls.push_front((end, length));
        }
    }

    /// Returns the stalled time since `start`.
    pub fn sum_stalls(&self, start: Duration) -> Duration {
        self.iter_stalls(start)
            .map(|(end, length)| length.min(end - start))
            .sum()
    }

    fn iter_stalls(&self, start: Duration) -> impl Iterator<Item = (Duration, Duration)> {
        self.stalls
            .iter()
            .copied()
            .take_while(move |(end, _)| *end > start)
    }
}

#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Duration,
    suspended: Duration,
    /// Monotonic time that includes suspensions.
    pub uptime: Duration,
    pub wall_ms: u64,
    next_deadline: Duration,
    last_token: BarrierToken,
    /// Whether the barrier of `last_token` has yet to be handed to the driver.
    is_barrier_pending: bool,
    barrier_requested_at: Option<Duration>,
    /// The barriers that have passed and their start times, in ascending order.
    barriers: VecDeque<(BarrierToken, Duration)>,
    stalls: StallHistory,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self {
            now: now.monotonic,
            suspended: now.suspended,
            uptime: now.monotonic + now.suspended,
            wall_ms: now.wall_ms,
            next_deadline: now.monotonic,
            last_token: BarrierToken::default(),
            is_barrier_pending: false,
            barrier_requested_at: None,
            barriers: VecDeque::new(),
            stalls: StallHistory::default(),
        }
    }

    pub fn advance_time(&mut self, now: Now) -> ClockGains {
        let previous = self.now;
        self.now = previous.max(now.monotonic);
        let suspension = now.suspended.saturating_sub(self.suspended);
        self.suspended += suspension;
        self.uptime = self.now + self.suspended;
        let previous_wall_ms = std::mem::replace(&mut self.wall_ms, now.wall_ms);
        let wall_step = Duration::from_millis(now.wall_ms.saturating_sub(previous_wall_ms))
            .saturating_sub(self.now - previous);
        let lateness = self.now.saturating_sub(self.next_deadline.max(previous));
        self.stalls.record_stall(self.now, lateness);
        ClockGains {
            suspension,
            wall_step,
        }
    }

    /// Returns for how long the thread has not run since `start`.
    pub fn get_stalled_time(&self, start: Duration) -> Duration {
        self.stalls.sum_stalls(start)
    }

    /// Returns the whole length of the stalls that ended after `start`.
    pub fn sum_recent_stalls(&self, start: Duration) -> Duration {
        self.stalls
            .iter_stalls(start)
            .map(|(_, length)| length)
            .sum()
    }

    pub fn start_tick(&mut self) {
        self.next_deadline = Duration::MAX;
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.next_deadline
    }

    pub fn schedule_tick(&mut self, deadline: Duration) {
        self.next_deadline = self.next_deadline.min(deadline);
    }

    /// Returns the token of a barrier that begins after every message of this input is written.
    pub fn request_barrier(&mut self) -> BarrierToken {
        if !std::mem::replace(&mut self.is_barrier_pending, true) {
            self.last_token.0 += 1;
            self.barrier_requested_at = Some(self.now);
        }
        self.last_token
    }

    pub fn take_barrier_request(&mut self) -> Option<BarrierToken> {
        std::mem::take(&mut self.is_barrier_pending).then_some(self.last_token)
    }

    pub fn complete_barrier(&mut self, token: BarrierToken, started_at: Duration) {
        assert!(token <= self.last_token, "{token:?} was never requested");
        if !self.has_barrier_passed(token) {
            if self.barriers.len() >= 2 * MAX_REMEMBERED_BARRIERS {
                self.forget_barriers(started_at);
            }
            self.barriers.push_back((token, started_at));
        }
    }

    /// Keeps a number of the older barriers that is logarithmic in the age of the first.
    fn forget_barriers(&mut self, now: Duration) {
        let older: Vec<_> = self.barriers.drain(..MAX_REMEMBERED_BARRIERS).collect();
        for (index, &barrier) in older.iter().enumerate().rev() {
            // It stands in for those that began after its predecessor.
            let (_, earliest_start) = older[index.saturating_sub(1)];
            let (_, next_start) = self.barriers[0];
            if next_start.saturating_sub(earliest_start)
                > now.saturating_sub(next_start) / BARRIER_ERROR_DIVISOR
                || index == 0
            {
                self.barriers.push_front(barrier);
            }
        }
    }

    pub fn has_barrier_passed(&self, token: BarrierToken) -> bool {
        self.barriers.back().is_some_and(|(last, _)| *last >= token)
    }

    /// Returns whether a barrier has passed that began `wait` after that of `token`.
    pub fn has_waited(&mut self, token: BarrierToken, wait: Duration) -> bool {
        let index = self.barriers.partition_point(|(passed, _)| *passed < token);
        let started_at = self.barriers.get(index).map(|(_, time)| *time);
        started_at.is_some_and(|started_at| self.has_expired(started_at + wait))
    }

    /// Returns whether every message that arrived by `deadline` has been handled. For conclusions
    /// drawn from silence.
    pub fn has_expired(&mut self, deadline: Duration) -> bool {
        if (self.barriers.back()).is_some_and(|(_, started_at)| *started_at >= deadline) {
            return true;
        }
        if self.has_passed(deadline) && self.barrier_requested_at < Some(deadline) {
            self.request_barrier();
        }
        false
    }

    /// Returns whether `deadline` is in the past, even if messages are pending. For pacing.
    pub fn has_passed(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.schedule_tick(deadline);
        }
        deadline <= self.now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_ends_however_many_barriers_pass_during_it() {
        let get_now = |monotonic| Now {
            monotonic,
            suspended: Duration::ZERO,
            wall_ms: 0,
        };
        let (mut clock, wait) = (Clock::new(get_now(Duration::ZERO)), Duration::from_secs(3));
        let (first_token, mut now) = (clock.request_barrier(), Duration::ZERO);
        while !clock.has_waited(first_token, wait) {
            assert!(now < wait + wait / 6, "the wait has lasted {now:?}");
            clock.advance_time(get_now(now));
            let token = clock.request_barrier();
            clock.take_barrier_request();
            clock.complete_barrier(token, now);
            assert!(clock.barriers.len() <= 2 * MAX_REMEMBERED_BARRIERS);
            now += Duration::from_micros(100);
        }
        assert!(now > wait, "the wait ended after {now:?}");
    }
}
