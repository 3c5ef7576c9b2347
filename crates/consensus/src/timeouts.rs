//! The deadlines of C6, and their back-off. No safety property depends on them.
//!
//! Each is the longest that a correct leader needs if every step takes the *hop allowance* h. The time that
//! blocks take never changes it, because Byzantine validators can choose that time.
//!
//! Three things extend the deadlines:
//!
//! | Cause | Effect | What Byzantine validators gain |
//! |---|---|---|
//! | A quorum answers the probes only within a round trip r | h is at least r, up to Δ | They can make r that of the slowest correct peer |
//! | The round trip to the leader exceeds 2h | It replaces two of the six hops of P, and four for the delivery of a complaint | A Byzantine leader adds at most 2Δ - 2h for each two |
//! | k > 4 terms of the last 30 minutes ended at a deadline | h is `hop_ms` × 2^((k - 4) / 8), up to Δ | A run of Byzantine leaders raises h for the later ones |
//!
//! | For n = 64 and Δ = 100 ms | h = 40 ms | The leader also answers probes late | h = Δ |
//! |---|---|---|---|
//! | The longest wait before a leader that does not deliver is replaced | 690 ms | 930 ms | 1.4 s |
//! | The bound of Theorem 5 | 1.8 s | 1.9 s | 2.5 s |
//! | Each further leader that delivers nothing | 670 ms | 790 ms | 1.2 s |
//!
//! Each later term adds 2Δ, two hops and a sync for the view change, and 2h more if the blames are split. The
//! leader alone cannot spend the commits' budget of 10Δ. If it delivers a batch to no correct validator, its term
//! ends 11Δ earlier. If it delivers the batch to one, the others fetch the block and commit it, unless one of
//! them refuses it for its lock or its clock.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::VoteSetting;

use crate::config::Settings;

/// A failed term raises the hop allowance for this long.
const BACK_OFF_WINDOW: Duration = Duration::from_mins(30);
/// This many failed terms raise nothing.
const IGNORED_FAILURE_COUNT: usize = 4;
const FAILURES_PER_DOUBLING: usize = 8;
const MAX_DOUBLINGS: usize = 7;
/// The limit of the hop allowance is Δ until f and this many terms have failed in quick succession, which
/// Byzantine leaders cannot cause. It then doubles with every second one.
const FAILURES_BEYOND_FAULT_LIMIT: usize = 8;
/// For that limit, one failed term is forgotten per this interval.
const LIMIT_DECAY_INTERVAL: Duration = Duration::from_secs(30);

/// The terms that have recently ended at a deadline.
#[derive(Debug, Clone, Default)]
pub(crate) struct BackOff {
    /// The newest is first.
    failure_times: VecDeque<Duration>,
    /// When the limit will have forgotten all of them.
    forgotten_at: Duration,
}

impl BackOff {
    pub fn record_failure(&mut self, fault_limit: usize, now: Duration) {
        self.failure_times.push_front(now);
        self.failure_times
            .truncate(IGNORED_FAILURE_COUNT + FAILURES_PER_DOUBLING * MAX_DOUBLINGS);
        let max_count = fault_limit + FAILURES_BEYOND_FAULT_LIMIT + 2 * (MAX_DOUBLINGS - 2);
        self.forgotten_at = (self.forgotten_at.max(now) + LIMIT_DECAY_INTERVAL)
            .min(now + LIMIT_DECAY_INTERVAL * max_count as u32);
    }

    /// Returns h, for a configured allowance of `base`.
    fn compute_hop(
        &self,
        base: Duration,
        delta: Duration,
        fault_limit: usize,
        now: Duration,
    ) -> Duration {
        let failure_count = self
            .failure_times
            .partition_point(|time| now < *time + BACK_OFF_WINDOW);
        if failure_count <= IGNORED_FAILURE_COUNT {
            return base;
        }
        let exponent =
            (failure_count - IGNORED_FAILURE_COUNT) as f64 / FAILURES_PER_DOUBLING as f64;
        let remaining_s = self.forgotten_at.saturating_sub(now).as_secs();
        let recent_count = remaining_s.div_ceil(LIMIT_DECAY_INTERVAL.as_secs()) as usize;
        let limit_doublings = recent_count
            .checked_sub(fault_limit + FAILURES_BEYOND_FAULT_LIMIT)
            .map_or(0, |excess| MAX_DOUBLINGS.min(1 + excess / 2));
        base.mul_f64(exponent.exp2())
            .min(delta * (1 << limit_doublings))
    }
}

/// The round trips of the probes, each at most 2Δ.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RoundTrips {
    /// Within which a quorum answers. Byzantine validators cannot raise it above that of a correct peer.
    /// All of it counts for one hop, since deadlines must cover the tail of the delays on loaded hosts.
    pub quorum: Duration,
    /// A Byzantine leader can raise it, so it counts only for the hops that cross that link.
    pub leader: Duration,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timeouts {
    /// h, up to Δ: the allowance for a message alone. Only disks and CPUs need more.
    pub hop: Duration,
    delivery_timeout: Duration,
    complaint_timeout: Duration,
    commit_timeout: Duration,
    block_interval: Duration,
}

impl Timeouts {
    pub fn new(
        settings: &Settings,
        back_off: &BackOff,
        round_trips: RoundTrips,
        now: Duration,
    ) -> Self {
        let hop = back_off
            .compute_hop(settings.hop, settings.delta, settings.fault_limit, now)
            .max(round_trips.quorum.min(settings.delta));
        let delivery_timeout = settings.block_interval + 4 * hop + round_trips.leader.max(2 * hop);
        Self {
            hop: hop.min(settings.delta),
            delivery_timeout,
            complaint_timeout: delivery_timeout + round_trips.leader.saturating_sub(2 * hop),
            commit_timeout: delivery_timeout + settings.get_vote_wait(VoteSetting::Wide),
            block_interval: settings.block_interval,
        }
    }

    /// Returns how long the leader waits for the answers to a poll.
    pub fn get_answer_timeout(&self) -> Duration {
        3 * self.hop
    }

    /// Returns how long after its activation the leader waits for locks. Missing one fails the view,
    /// so the third hop covers a peer whose barrier waits for Byzantine input.
    pub fn get_new_view_timeout(&self) -> Duration {
        3 * self.hop
    }

    /// Returns P.
    pub fn get_delivery_timeout(&self) -> Duration {
        self.delivery_timeout
    }

    /// Returns P for a complaint. If its owner keeps it from the leader, four messages cross the link to the
    /// leader: the notice, a request, its answer and the proposal.
    pub fn get_complaint_timeout(&self) -> Duration {
        self.complaint_timeout
    }

    /// Returns T.
    pub fn get_commit_timeout(&self) -> Duration {
        self.commit_timeout
    }

    /// Returns how long an announced tip stays unordered before its owner polls for a complaint.
    pub fn get_complaint_delay(&self) -> Duration {
        self.block_interval + self.hop
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULT_LIMIT: usize = 31;

    fn compute_hop_ms(failure_count: usize, age: Duration) -> u128 {
        let mut back_off = BackOff::default();
        for _ in 0..failure_count {
            back_off.record_failure(FAULT_LIMIT, Duration::ZERO);
        }
        let [base, delta] = [40, 100].map(Duration::from_millis);
        back_off
            .compute_hop(base, delta, FAULT_LIMIT, age)
            .as_millis()
    }

    #[test]
    fn allowance_grows_from_the_fifth_failure_and_exceeds_delta_only_after_f_plus_eight() {
        let hops_ms = [4, 5, 12, 15, 38, 39, 41].map(|count| compute_hop_ms(count, Duration::ZERO));
        assert_eq!(hops_ms, [40, 43, 80, 100, 100, 200, 400]);
    }

    #[test]
    fn allowance_returns_to_delta_within_six_minutes_and_to_its_base_within_thirty() {
        let hops_ms =
            [6, 29, 30].map(|minutes| compute_hop_ms(1_000, Duration::from_mins(minutes)));
        assert_eq!(hops_ms, [100, 100, 40]);
    }
}
