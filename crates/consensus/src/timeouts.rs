//! The timeouts of C6. No safety property depends on them, so they follow the measured network.
//!
//! Each is the longest that an honest leader needs if every message takes the *hop allowance*. That
//! allowance grows to Δ if leaders keep being replaced, and then no honest leader is blamed.
//! It grows beyond Δ only if honest leaders fail even so, because of a slow disk or thread.

use std::time::Duration;

use vatrena_types::{Height, VoteSetting};

use crate::{LeaderStage, config::IDLE_BLOCK_INTERVAL, config::Settings};

/// Scheduling delays on a loaded host reach this whatever the round trip, unless Δ says otherwise.
pub const MIN_HOP_ALLOWANCE: Duration = Duration::from_millis(40);
/// The hop allowance doubles after this many recent timeouts of leaders.
const REPLACEMENTS_PER_DOUBLING: u32 = 4;
/// One replacement is forgotten per this interval, which bounds their sustained rate.
const BACK_OFF_DECAY_INTERVAL: Duration = Duration::from_secs(30);
/// The hop allowance doubles beyond Δ after f plus this many views in a row without a commit.
const FAILED_HONEST_VIEWS_PER_DOUBLING: usize = 8;
const MAX_DOUBLINGS_BEYOND_DELTA: usize = 6;

/// Counts the recent views whose leaders may have been replaced too early.
#[derive(Debug, Default)]
pub(crate) struct BackOff {
    /// The time at which all of them will have been forgotten.
    forgotten_at: Duration,
    /// The views that were entered since the last one with a commit, excluding the current one.
    failed_view_count: usize,
    /// Those of them that ended since this validator learned of `committed_height`.
    recent_failed_view_count: usize,
    committed_height: Height,
}

impl BackOff {
    pub fn record_view_end(&mut self, has_committed: bool) {
        self.failed_view_count = if has_committed {
            0
        } else {
            self.failed_view_count + 1
        };
        self.recent_failed_view_count = self
            .failed_view_count
            .min(self.recent_failed_view_count + 1);
    }

    /// A commit that arrives after its view ended may have reset the other validators' counts.
    pub fn record_committed_height(&mut self, height: Height) {
        if height > self.committed_height {
            self.committed_height = height;
            self.recent_failed_view_count = 0;
        }
    }

    pub fn record_replacement(&mut self, delta: Duration, now: Duration) {
        let doublings_to_delta =
            (delta.as_millis() / MIN_HOP_ALLOWANCE.as_millis() + 1).ilog2() + 1;
        let longest =
            BACK_OFF_DECAY_INTERVAL * REPLACEMENTS_PER_DOUBLING * (doublings_to_delta + 1);
        self.forgotten_at =
            (self.forgotten_at.max(now) + BACK_OFF_DECAY_INTERVAL).min(now + longest);
    }

    fn get_factor(&self, now: Duration) -> u32 {
        let remaining = self.forgotten_at.saturating_sub(now);
        let replacement_count = (remaining.as_secs() / BACK_OFF_DECAY_INTERVAL.as_secs()) as u32;
        1 << (replacement_count / REPLACEMENTS_PER_DOUBLING)
    }
}

fn get_failure_factor(failed_view_count: usize, fault_limit: usize) -> u32 {
    let doublings = failed_view_count / (fault_limit + FAILED_HONEST_VIEWS_PER_DOUBLING);
    1 << doublings.min(MAX_DOUBLINGS_BEYOND_DELTA)
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timeouts {
    /// The allowance for one message.
    pub hop: Duration,
    /// The allowance in the leader's own waits. It doubles beyond Δ one step later than `hop`,
    /// because the leader may have counted more failed views than the validators that time it.
    leader_hop: Duration,
    round_trip: Duration,
    delta: Duration,
    block_interval: Duration,
    wide_wait: Duration,
    sync_latency: Duration,
}

impl Timeouts {
    pub fn new(
        settings: &Settings,
        quorum_round_trip: Duration,
        sync_latency: Duration,
        back_off: &BackOff,
        now: Duration,
    ) -> Self {
        let measured = (2 * quorum_round_trip).max(MIN_HOP_ALLOWANCE);
        let base_hop = (measured * back_off.get_factor(now)).min(settings.delta);
        // This lasts for the whole view, so that a leader who succeeds with it stays.
        let failure_factor = get_failure_factor(back_off.failed_view_count, settings.fault_limit);
        let leader_factor =
            get_failure_factor(back_off.recent_failed_view_count, settings.fault_limit);
        Self {
            hop: base_hop * failure_factor,
            leader_hop: base_hop * leader_factor.div_ceil(2),
            round_trip: quorum_round_trip,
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

    /// Returns how long after activation a validator waits for round 0.
    pub fn get_first_proposal_timeout(&self) -> Duration {
        7 * self.hop + 4 * self.sync_latency
    }

    /// Returns how long after an announcement or a complaint its sender waits for a proposal.
    pub fn get_proposal_timeout(&self) -> Duration {
        self.block_interval + 5 * self.hop
    }

    /// Returns how long after its arrival a proposal must be finalized.
    pub fn get_commit_timeout(&self) -> Duration {
        self.wide_wait + self.block_interval + 6 * self.hop + 4 * self.sync_latency
    }

    /// Returns how long a view may finalize nothing, even without traffic.
    pub fn get_progress_timeout(&self) -> Duration {
        IDLE_BLOCK_INTERVAL + 14 * self.delta.max(self.hop)
    }

    /// Returns how long an announced tip stays unordered before its owner complains.
    pub fn get_complaint_delay(&self) -> Duration {
        self.block_interval + 4 * self.hop
    }

    /// Returns the duration that `stage` of an honest leader rarely exceeds.
    pub fn get_stage_allowance(&self, stage: LeaderStage) -> Duration {
        let own_wait = match stage {
            LeaderStage::Poll => self.block_interval.max(self.round_trip),
            LeaderStage::Proposal => self.block_interval / 4,
        };
        own_wait + 2 * self.round_trip + self.hop
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;
    use crate::Config;

    #[test]
    fn a_late_commit_resets_only_the_leaders_own_waits() {
        let network = TestNetwork::new(3);
        let settings = Settings::new(&Config::new(network.genesis.parameters), &network.committee);
        let mut back_off = BackOff::default();
        (0..30).for_each(|_| back_off.record_view_end(false));
        back_off.record_committed_height(Height(1));
        let timeouts = Timeouts::new(
            &settings,
            settings.delta,
            Duration::ZERO,
            &back_off,
            Duration::ZERO,
        );
        assert_eq!(timeouts.get_new_view_timeout(), 3 * settings.delta);
        assert_eq!(timeouts.hop, 8 * settings.delta);
    }

    #[test]
    fn a_leader_one_doubling_ahead_waits_no_longer_than_the_others_expect() {
        let network = TestNetwork::new(3);
        let settings = Settings::new(&Config::new(network.genesis.parameters), &network.committee);
        let build_timeouts = |failed_view_count| {
            let back_off = BackOff {
                failed_view_count,
                recent_failed_view_count: failed_view_count,
                ..BackOff::default()
            };
            Timeouts::new(
                &settings,
                settings.delta,
                Duration::ZERO,
                &back_off,
                Duration::ZERO,
            )
        };
        for failed_view_count in 0..100 {
            let leader = build_timeouts(failed_view_count + 1);
            let follower = build_timeouts(failed_view_count);
            assert!(leader.get_answer_timeout() <= 2 * follower.hop);
            assert!(leader.get_new_view_timeout() <= 3 * follower.hop);
        }
    }
}
