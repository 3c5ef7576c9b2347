//! Detects a leader that stays just inside the timeouts (C6).
//!
//! The leader's work is split into stages whose duration depends on the control plane alone, so slow
//! bulk data cannot make an honest leader look slow.

use std::time::Duration;

/// A verdict needs this many samples, of which at least two thirds are slow.
const MIN_SAMPLE_COUNT: u32 = 3;

/// An interval, as another validator sees it, that ends with a message of the leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LeaderStage {
    /// From an own announcement to a poll of the own lane.
    Poll,
    /// From a poll to its proposal.
    Proposal,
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
    runs: [Option<SlowRun>; 2],
}

impl TurnaroundMonitor {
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
