//! The deadlines of C6. No safety property depends on them, so they follow the measured network.
//!
//! Each is the longest that an honest leader needs if every message takes the *hop allowance*.

use std::time::Duration;

use vatrena_types::VoteSetting;

use crate::config::{COMPLAINT_INTERVAL, Settings};

/// Scheduling delays on a loaded host reach this whatever the round trip, unless Δ says otherwise.
pub const MIN_HOP_ALLOWANCE: Duration = Duration::from_millis(16);
/// This many recent timeouts of leaders double the hop allowance. Byzantine validators win
/// that many elections in a row in 3 of 1,000 cases.
const FIRST_DOUBLING_REPLACEMENTS: u32 = 8;
const REPLACEMENTS_PER_DOUBLING: u32 = 2;
const MAX_DOUBLINGS: u32 = 6;
/// One replacement is forgotten per this interval, which bounds their sustained rate.
const BACK_OFF_DECAY_INTERVAL: Duration = Duration::from_secs(30);

/// A measurement counts for one to two of these, since a deadline must cover the bursts of a noisy network.
const PEAK_WINDOW: Duration = Duration::from_secs(1);

/// The recent maximum of a measurement, whose latest value stays in force.
#[derive(Debug, Default)]
struct Peak {
    window: u128,
    current: Duration,
    previous: Duration,
}

impl Peak {
    fn update_peak(&mut self, latest: Duration, now: Duration) -> Duration {
        let window = now.as_millis() / PEAK_WINDOW.as_millis();
        if std::mem::replace(&mut self.window, window) != window {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current = self.current.max(latest);
        self.current.max(self.previous)
    }
}

/// The allowances for one message, each with its back-off.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HopAllowances {
    /// h, from the round trips to a quorum and to the leader, and the commit exchange. A Byzantine leader
    /// can raise it to Δ.
    pub general: Duration,
    /// h in the leader's own waits. It doubles one step later, because the leader may have counted
    /// more replacements than the validators that time it.
    pub leader: Duration,
    /// g, for ordering a batch. The leader raises it only to Δ/3: with less, a validator near the
    /// Byzantine ones blames a distant honest leader, and with more, a Byzantine leader can sustain 10Δ.
    pub ordering: Duration,
    /// h in C. It also covers the slowest timely peer, so one Byzantine validator can raise it to Δ.
    pub commit: Duration,
    /// h in a view's first deadline. It is Δ until a commit or a timeout has shown what the network needs.
    pub first: Duration,
}

impl HopAllowances {
    pub fn from_delta(delta: Duration) -> Self {
        Self {
            general: delta,
            leader: delta,
            ordering: delta,
            commit: delta,
            first: delta,
        }
    }
}

/// What the network currently allows.
#[derive(Debug, Default)]
pub(crate) struct HopEstimator {
    round_trip: Peak,
    /// From the last own commit vote to its certificate. Byzantine validators can answer probes at once
    /// and withhold their votes; this is what the slowest validator that is needed then takes.
    pub last_commit_exchange: Option<Duration>,
    commit_exchange: Peak,
    /// Zero for the leader itself and in an election. Byzantine validators that are near this one keep
    /// both other measurements below it. It has the limits of the commit exchange, since a Byzantine
    /// leader can inflate either.
    pub leader_round_trip: Duration,
    /// To any timely peer. Byzantine validators can make a commit depend on that one at any time.
    pub longest_round_trip: Duration,
    /// When all replacements that followed an own timeout will have been forgotten.
    forgotten_at: Duration,
}

impl HopEstimator {
    pub fn record_replacement(&mut self, fault_limit: usize, now: Duration) {
        self.last_commit_exchange.get_or_insert_default();
        let max_count = fault_limit as u32
            + FIRST_DOUBLING_REPLACEMENTS
            + REPLACEMENTS_PER_DOUBLING * (MAX_DOUBLINGS - 1);
        self.forgotten_at = (self.forgotten_at.max(now) + BACK_OFF_DECAY_INTERVAL)
            .min(now + BACK_OFF_DECAY_INTERVAL * max_count);
    }

    pub fn estimate_hops(
        &mut self,
        quorum_round_trip: Duration,
        delta: Duration,
        fault_limit: usize,
        has_view_committed: bool,
        now: Duration,
    ) -> HopAllowances {
        let round_trip = self.round_trip.update_peak(quorum_round_trip, now);
        let exchange =
            (self.commit_exchange).update_peak(self.last_commit_exchange.unwrap_or_default(), now);
        let inflatable_hop = (exchange * 3 / 4).max(self.leader_round_trip);
        let [base, ordering_base] = [delta, delta / 3].map(|inflation_limit| {
            round_trip
                .max(inflatable_hop.min(inflation_limit))
                .max(MIN_HOP_ALLOWANCE)
                .min(delta)
        });
        // Once blocks commit, a leader keeps only as much of the back-off as they show to be needed.
        let limit = match has_view_committed {
            true => base.max(2 * exchange),
            false => Duration::MAX,
        };
        // Δ covers every control link, so only a slow disk or CPU needs more. The allowance exceeds it
        // only after f further replacements, which Byzantine leaders in a row do not reach.
        let [factor, delta_factor] = [0, fault_limit].map(|count| self.get_factor(count, now));
        let leader_limit = limit.min(delta * delta_factor.div_ceil(2));
        let limit = limit.min(delta * delta_factor);
        let general = (base * factor).min(limit);
        HopAllowances {
            general,
            commit: general.max((self.longest_round_trip * 3 / 4).min(delta)),
            first: self.last_commit_exchange.map_or(delta, |_| general),
            leader: (base * factor.div_ceil(2)).min(leader_limit),
            ordering: (ordering_base * factor).min(limit),
        }
    }

    /// Returns the back-off for the recent replacements beyond the first `ignored_count`.
    fn get_factor(&self, ignored_count: usize, now: Duration) -> u32 {
        let remaining_s = self.forgotten_at.saturating_sub(now).as_secs();
        let count = remaining_s.div_ceil(BACK_OFF_DECAY_INTERVAL.as_secs()) as u32;
        (count.checked_sub(ignored_count as u32 + FIRST_DOUBLING_REPLACEMENTS))
            .map_or(1, |excess| {
                1 << MAX_DOUBLINGS.min(1 + excess / REPLACEMENTS_PER_DOUBLING)
            })
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timeouts {
    /// The allowance for one message.
    pub hop: Duration,
    /// The allowance in the leader's own waits.
    leader_hop: Duration,
    /// The allowance for ordering a batch.
    ordering_hop: Duration,
    commit_hop: Duration,
    first_hop: Duration,
    delta: Duration,
    block_interval: Duration,
    wide_wait: Duration,
    sync_latency: Duration,
}

impl Timeouts {
    pub fn new(settings: &Settings, hops: HopAllowances, sync_latency: Duration) -> Self {
        Self {
            hop: hops.general,
            leader_hop: hops.leader,
            ordering_hop: hops.ordering,
            commit_hop: hops.commit,
            first_hop: hops.first,
            delta: settings.delta,
            block_interval: settings.block_interval,
            wide_wait: settings.get_vote_wait(VoteSetting::Wide),
            sync_latency,
        }
    }

    /// Returns how long the leader waits for the answers to a poll.
    pub fn get_answer_timeout(&self) -> Duration {
        2 * self.leader_hop
    }

    /// Returns how long after its activation the leader waits for locks. Missing one fails the view,
    /// so the third hop covers a peer whose barrier waits for Byzantine input.
    pub fn get_new_view_timeout(&self) -> Duration {
        3 * self.leader_hop + self.sync_latency
    }

    /// Returns how long a validator waits for the ticket of a peer with `round_trip`, which needs no disk.
    /// The hop allowance alone may reflect only the Byzantine validators and two honest ones near them.
    pub fn get_ticket_timeout(&self, round_trip: Duration) -> Duration {
        (self.hop + self.hop.max(round_trip)).min(2 * self.delta)
    }

    /// Returns how long an election may take: the tickets and the votes, whatever the others' allowances.
    pub fn get_election_timeout(&self, longest_round_trip: Duration) -> Duration {
        2 * self.delta + self.get_ticket_timeout(longest_round_trip) + 2 * self.hop.min(self.delta)
    }

    /// Returns P: the leader obtains a complaint in four hops, or waits for the lane's turn, and then
    /// proposes it within a block interval and a poll.
    pub fn get_proposal_timeout(&self) -> Duration {
        self.compute_proposal_timeout(self.hop)
    }

    /// Returns F, from a complaint to its commit. It is P + C, with the ordering allowance in P.
    pub fn get_finalization_timeout(&self) -> Duration {
        self.compute_proposal_timeout(self.ordering_hop) + self.get_commit_timeout()
    }

    fn compute_proposal_timeout(&self, hop: Duration) -> Duration {
        COMPLAINT_INTERVAL.max(4 * hop) + self.block_interval + 2 * hop
    }

    /// Returns C, from a leader signature to its commit: a proposal, a vote and a commit vote.
    pub fn get_commit_timeout(&self) -> Duration {
        self.compute_commit_timeout(self.commit_hop)
    }

    fn compute_commit_timeout(&self, hop: Duration) -> Duration {
        self.wide_wait + 3 * hop + 4 * self.sync_latency
    }

    /// Returns P + C, from a view's activation to its first commit.
    pub fn get_first_timeout(&self) -> Duration {
        self.compute_proposal_timeout(self.first_hop)
            + self.compute_commit_timeout(self.first_hop.max(self.commit_hop))
    }

    /// Returns L. It is what a view change costs, so replacing a leader sooner would gain nothing.
    pub fn get_lateness_budget(&self) -> Duration {
        2 * self.delta + 2 * self.hop
    }

    /// Returns how long an announced tip stays unordered before its owner complains.
    pub fn get_complaint_delay(&self) -> Duration {
        self.block_interval + 3 * self.ordering_hop
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_doubles_only_after_a_long_run_of_replacements_and_returns_within_minutes() {
        let mut back_off = HopEstimator::default();
        let factors = [(); 20].map(|()| {
            back_off.record_replacement(0, Duration::ZERO);
            back_off.get_factor(0, Duration::ZERO)
        });
        assert_eq!(factors[6..11], [1, 2, 2, 4, 4]);
        assert_eq!(factors[19], 64);
        assert_eq!(back_off.get_factor(0, Duration::from_secs(330)), 1);
    }

    #[test]
    fn allowance_exceeds_delta_only_after_f_further_replacements() {
        let (mut estimator, delta) = (HopEstimator::default(), Duration::from_millis(100));
        let hops_ms = [(); 50].map(|()| {
            estimator.record_replacement(31, Duration::ZERO);
            let hops = estimator.estimate_hops(delta / 5, delta, 31, false, Duration::ZERO);
            hops.general.as_millis()
        });
        assert_eq!(hops_ms[6..12], [20, 40, 40, 80, 80, 100]);
        assert_eq!(hops_ms[37..41], [100, 200, 200, 400]);
        assert_eq!(hops_ms[49], 1_280);
    }

    #[test]
    fn leader_whose_blocks_commit_keeps_only_the_back_off_that_they_need() {
        let mut estimator = HopEstimator::default();
        (0..20).for_each(|_| estimator.record_replacement(0, Duration::ZERO));
        let [round_trip, delta] = [20, 100].map(Duration::from_millis);
        for (exchange_ms, has_committed, expected_ms) in
            [(8, false, 1_280), (8, true, 20), (300, true, 600)]
        {
            estimator.last_commit_exchange = Some(Duration::from_millis(exchange_ms));
            let hops = estimator.estimate_hops(round_trip, delta, 0, has_committed, Duration::ZERO);
            assert_eq!(hops.general.as_millis(), expected_ms);
        }
    }
}
