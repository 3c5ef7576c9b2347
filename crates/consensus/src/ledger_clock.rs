//! The clock that dates blocks: the wall clock, without its forward steps.
//!
//! Block timestamps never decrease, and payments expire by them. If a quorum followed a wrong time
//! source for one block, every payment would be expired until that time came.
//!
//! A block's timestamp is the leader's ledger time, or the parent's plus 1 ms. After a forward step that no
//! correction explains, ledger time follows the wall clock at 1/64 of the elapsed time. The step is measured from
//! the latest of the first reading, the last finalized block and a proposal that f + 1 peers have echoed, each
//! advanced by the monotonic clock. A correct validator has accepted either block, so by C1.4 its timestamp, less
//! the skew, is no later than that validator's ledger time or the log.
//!
//! | A step is followed at once | Why |
//! |---|---|
//! | Up to ten minutes, from start-up until the validator has seen a block proposed and finalized that is not ahead of its clock | The first reading may be the wrong one, and a restart would accept the new one |
//! | Up to 2 (skew + 14Δ) afterwards | By C1.4 and the commit's deadline, that block proves a time that is at most so far behind |
//! | Any, once it has lasted for `startup_timeout_ms` and for 1/100 of its size, or nothing was finalized for that long | Nodes and clients refuse answers that are old by their wall clocks, so nothing is served until ledger time follows |
//!
//! So a validator whose clock is corrected votes again at once, unless it has restarted with a clock over ten
//! minutes behind and knows no block of the last ten minutes. Then it is faulty until f + 1 peers echo a
//! proposal, which the correct ones do unless n is odd and f are faulty, or until the last row applies.
//!
//! While the parent is over 2 (skew + 14Δ) ahead of ledger time, the log is *dated ahead*: the leader proposes
//! every min(I, Δ/2), and each block advances the timestamp by a quarter of that. By C1.6, a Byzantine leader
//! reaches three quarters of the clocks' rate at most. A quorum whose clocks stay ahead through a start-up can
//! date the log ahead by ten minutes plus 100 times that start-up's duration, or by any amount at the network's
//! first start.

use std::time::Duration;

/// A forward step is followed at this fraction of the elapsed time.
const SLEW_DIVISOR: u32 = 64;
/// A wrong time source dates the log ahead by at most this many times its own duration.
const CONFIRMATION_DIVISOR: u32 = 100;

/// After an outage of up to this length, a starting validator does not doubt its wall clock.
pub(crate) const ORDINARY_OUTAGE_MS: u64 = 600_000;

#[derive(Debug, Clone)]
pub(crate) struct LedgerClock {
    /// The greatest credible Unix time at `updated_at`.
    limit: Duration,
    updated_at: Duration,
    /// `None` until a recent block has been finalized. Afterwards, by how much `limit` can be behind
    /// the true time.
    max_lag_ms: Option<u64>,
    /// Since when every reading of the wall clock has been refused.
    stepped_at: Option<Duration>,
}

impl LedgerClock {
    pub fn new(monotonic: Duration, wall_ms: u64) -> Self {
        Self {
            // The wall clock is truncated to milliseconds.
            limit: Duration::from_millis(wall_ms + 1),
            updated_at: monotonic,
            max_lag_ms: None,
            stepped_at: None,
        }
    }

    /// Returns for how long the wall clock must be `gap_ms` ahead before that is accepted at once.
    pub fn get_confirmation_time(gap_ms: u64) -> Duration {
        Duration::from_millis(gap_ms) / CONFIRMATION_DIVISOR
    }

    /// Returns the wall clock, or less if that has gained more on the monotonic clock than a
    /// correction explains. The first reading has no more authority than a later one, so until a block
    /// confirms either, a step is accepted as far as a start-up would accept it.
    pub fn read_time_ms(&mut self, monotonic: Duration, wall_ms: u64) -> u64 {
        // The suspended time is the difference of two clocks, so a new epoch's first uptime can be slightly earlier.
        let monotonic = monotonic.max(self.updated_at);
        let elapsed = monotonic - std::mem::replace(&mut self.updated_at, monotonic);
        self.limit += elapsed;
        if self.limit < Duration::from_millis(wall_ms) {
            self.limit += elapsed / SLEW_DIVISOR;
        }
        let limit_ms = self.limit.as_millis() as u64;
        if wall_ms <= limit_ms + self.max_lag_ms.unwrap_or(ORDINARY_OUTAGE_MS) {
            self.stepped_at = None;
            return wall_ms;
        }
        self.stepped_at.get_or_insert(monotonic);
        limit_ms
    }

    /// Returns whether the last reading of the wall clock was refused.
    pub fn is_stepped(&self) -> bool {
        self.stepped_at.is_some()
    }

    /// Returns for how long the wall clock had been refused at its last reading.
    pub fn get_step_duration(&self) -> Duration {
        (self.stepped_at).map_or(Duration::ZERO, |time| self.updated_at - time)
    }

    /// Notes that the trusted time is at most `max_lag_ms` behind the true time.
    pub fn confirm_time(&mut self, max_lag_ms: u64) {
        self.max_lag_ms = Some(max_lag_ms);
    }

    pub fn is_confirmed(&self) -> bool {
        self.max_lag_ms.is_some()
    }

    /// Makes `time_ms` credible as the present time.
    pub fn trust_time(&mut self, monotonic: Duration, wall_ms: u64, time_ms: u64) {
        self.read_time_ms(monotonic, wall_ms);
        self.limit = self.limit.max(Duration::from_millis(time_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trusting_an_old_time_does_not_lose_the_slew_of_a_slow_monotonic_clock() {
        let mut clock = LedgerClock::new(Duration::ZERO, 0);
        let (monotonic, wall_ms) = (Duration::from_secs(591), 600_000);
        clock.trust_time(monotonic, wall_ms, 0);
        clock.confirm_time(0);
        assert_eq!(clock.read_time_ms(monotonic, wall_ms), wall_ms);
    }

    #[test]
    fn uptime_that_is_earlier_than_the_last_one_counts_as_no_time() {
        let (uptime, jitter) = (Duration::from_secs(1), Duration::from_nanos(1));
        let mut clock = LedgerClock::new(uptime, 0);
        for monotonic in [uptime, uptime - jitter] {
            assert_eq!(clock.read_time_ms(monotonic, 2 * ORDINARY_OUTAGE_MS), 1);
            assert_eq!(clock.get_step_duration(), Duration::ZERO);
        }
    }

    #[test]
    fn step_is_followed_only_if_it_can_be_a_correction() {
        let mut clock = LedgerClock::new(Duration::ZERO, 0);
        let read_times_ms = |clock: &mut LedgerClock| {
            [5_000, 6_000, 600_000, 601_000]
                .map(|wall_ms| clock.read_time_ms(Duration::ZERO, wall_ms))
        };
        assert_eq!(read_times_ms(&mut clock), [5_000, 6_000, 600_000, 1]);
        clock.confirm_time(5_000);
        assert_eq!(read_times_ms(&mut clock), [5_000, 1, 1, 1]);
    }
}
