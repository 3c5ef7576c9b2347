//! Detects a leader that stays just inside the timeouts (C6).
//!
//! The leader's work is split into stages whose duration depends on the control plane alone, so slow
//! bulk data cannot make an honest leader look slow. Each stage is compared with measured round trips.

use std::time::Duration;

use vatrena_types::CommitRule;

use crate::config::Settings;

/// A verdict needs this many samples, of which at least two thirds are slow.
const MIN_SAMPLE_COUNT: u32 = 3;
/// The slack doubles after this many recent view changes.
const VIEW_CHANGES_PER_DOUBLING: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 4;
/// One view change is forgotten per this interval, which bounds the sustained rate of replacements.
const BACK_OFF_DECAY_INTERVAL: Duration = Duration::from_secs(30);

/// An interval, as a follower sees it, that ends with a message of the leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LeaderStage {
    /// From an own announcement to a poll of the own lane.
    Poll,
    /// From a poll to its proposal.
    Proposal,
    /// From a proposal to its quorum certificate.
    QuorumCertificate,
    /// From a quorum certificate to its commit certificate.
    CommitCertificate,
}

/// The samples since the first slow one.
#[derive(Debug, Clone, Copy)]
struct SlowRun {
    started_at: Duration,
    sample_count: u32,
    slow_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct TurnaroundMonitor {
    runs: [Option<SlowRun>; 4],
    /// The time at which all view changes will have been forgotten.
    back_off_until: Duration,
}

impl TurnaroundMonitor {
    pub fn record_view_change(&mut self, now: Duration) {
        let max_back_off =
            BACK_OFF_DECAY_INTERVAL * VIEW_CHANGES_PER_DOUBLING * (MAX_DOUBLING_COUNT + 1);
        self.back_off_until =
            (self.back_off_until.max(now) + BACK_OFF_DECAY_INTERVAL).min(now + max_back_off);
        self.clear_samples();
    }

    pub fn clear_samples(&mut self) {
        self.runs = Default::default();
    }

    /// Returns the longest that `stage` takes under an honest leader, plus the current slack.
    pub fn get_allowance(
        &self,
        stage: LeaderStage,
        settings: &Settings,
        round_trip: Duration,
        sync_latency: Duration,
        now: Duration,
    ) -> Duration {
        let delta = settings.delta;
        let protocol_wait = match (stage, settings.commit_rule) {
            (LeaderStage::Poll, _) => settings.block_interval.max(delta / 2),
            (LeaderStage::Proposal, _) => delta / 2,
            (LeaderStage::QuorumCertificate, CommitRule::AlterBft) => 2 * sync_latency,
            (LeaderStage::QuorumCertificate, _) | (_, CommitRule::AlterBft) => {
                2 * delta + 2 * sync_latency
            }
            (LeaderStage::CommitCertificate, _) => 2 * sync_latency,
        };
        protocol_wait + 2 * round_trip + self.get_slack(delta, now)
    }

    /// Returns Δ, doubled for every few recent view changes.
    pub fn get_slack(&self, delta: Duration, now: Duration) -> Duration {
        let recent_view_changes =
            self.back_off_until.saturating_sub(now).as_secs() / BACK_OFF_DECAY_INTERVAL.as_secs();
        let doubling_count =
            (recent_view_changes as u32 / VIEW_CHANGES_PER_DOUBLING).min(MAX_DOUBLING_COUNT);
        delta * (1 << doubling_count)
    }

    /// Adds a sample, and returns whether the stage has been slow for `min_duration`.
    pub fn record_sample(
        &mut self,
        stage: LeaderStage,
        is_slow: bool,
        min_duration: Duration,
        now: Duration,
    ) -> bool {
        let slot = &mut self.runs[stage as usize];
        let mut run = slot.take().unwrap_or(SlowRun {
            started_at: now,
            sample_count: 0,
            slow_count: 0,
        });
        run.sample_count += 1;
        run.slow_count += u32::from(is_slow);
        if 3 * run.slow_count < 2 * run.sample_count {
            return false;
        }
        let is_persistent =
            is_slow && run.sample_count >= MIN_SAMPLE_COUNT && now >= run.started_at + min_duration;
        *slot = (!is_persistent).then_some(run);
        is_persistent
    }
}
