//! The liveness checks: honest leaders stay in office, and every honest lane advances once the
//! faults have ended, although the Byzantine validators continue.

use std::{collections::BTreeSet, time::Duration};

use vatrena_consensus::BlameReason;

use super::{
    Failure, Mark, World,
    event::Event,
    host::{Host, HostIndex},
};

/// Covers bulk messages that were already slow, and the fixed timeouts of the lanes.
const BASE_RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest timeout of C6 is this plus 14Δ.
const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// With [`IDLE_BLOCK_INTERVAL`], bounds the term of a leader that fails some lane.
const TERM_DELTAS: u32 = 30;

/// A batch counts as 4 KiB, and half of the link is available for serving.
const SERVED_BYTES_PER_BATCH: usize = 2 * 4_096;

pub(super) struct Progress {
    /// When the last fault that has been injected ends.
    fault_end: Duration,
    /// The last time at which more than f validators were faulty, or a disk was slow.
    excused_until: Duration,
    /// Whether a future timestamp was committed, which suspends ordering.
    is_waived: bool,
    /// The batches that validators lacked at `fault_end`, summed over the validators.
    missing_copy_count: Option<usize>,
    /// Per validator, the lane height of a batch that it sealed after `fault_end`.
    probe_heights: Vec<Option<u64>>,
    /// Set when the run ends: from `fault_end` until all honest validators had every probe.
    pub recovery_time: Option<Duration>,
}

impl Progress {
    pub fn new(validator_count: usize, fault_period: Duration) -> Self {
        Self {
            fault_end: fault_period,
            excused_until: Duration::ZERO,
            is_waived: false,
            missing_copy_count: None,
            probe_heights: vec![None; validator_count],
            recovery_time: None,
        }
    }

    pub fn postpone_fault_end(&mut self, time: Duration) {
        self.fault_end = self.fault_end.max(time);
    }

    pub fn excuse_blames(&mut self, until: Duration) {
        self.excused_until = self.excused_until.max(until);
    }

    pub fn waive_liveness(&mut self) {
        self.is_waived = true;
    }
}

impl World {
    fn get_max_term(&self) -> Duration {
        IDLE_BLOCK_INTERVAL + TERM_DELTAS * self.delta
    }

    fn count_missing_copies(&self) -> usize {
        let count_missing_batches = |host: &Host| {
            let stored_ids: BTreeSet<_> = host
                .disk
                .batches
                .iter_entries()
                .map(|batch| batch.id)
                .collect();
            self.transcript
                .batches
                .len()
                .saturating_sub(stored_ids.len())
        };
        self.hosts.iter().map(count_missing_batches).sum()
    }

    /// Returns how long one validator takes to serve every missing copy once.
    fn get_transfer_time(&self) -> Duration {
        let copy_count = self.progress.missing_copy_count.unwrap_or(0);
        let size_bytes = (copy_count * SERVED_BYTES_PER_BATCH) as f64;
        Duration::from_secs_f64(size_bytes / self.scenario.link_bytes_per_second)
    }

    /// With more than f faulty validators, any leader may be blamed.
    pub fn review_fault_count(&mut self) {
        if self.count_faulty_validators() > self.committee.get_fault_limit() {
            self.progress.excuse_blames(self.now);
        }
    }

    pub fn review_progress(&mut self) {
        self.queue.push_event(self.now + self.delta, Event::Review);
        self.review_fault_count();
        if self.now <= self.progress.fault_end {
            return;
        }
        if self.progress.missing_copy_count.is_none() {
            self.progress.missing_copy_count = Some(self.count_missing_copies());
        }
        for host in self.honest.iter().map(usize::from) {
            if self.progress.probe_heights[host].is_none() {
                self.progress.probe_heights[host] = self.seal_batch(host).map(|id| id.height);
            }
        }
        let elapsed = self.now - self.progress.fault_end;
        let timeout = BASE_RECOVERY_TIMEOUT
            + self.get_max_term() * self.byzantine.len() as u32
            + self.get_transfer_time();
        match self
            .find_missing_probe()
            .filter(|_| !self.progress.is_waived)
        {
            None => {
                self.check_durability();
                self.progress.recovery_time = Some(elapsed);
            }
            Some((validator, lane)) if elapsed > timeout => {
                self.report_failure(Failure::NoProgress {
                    validator,
                    lane,
                    timeout,
                });
            }
            Some(_) => {}
        }
    }

    /// Returns an honest validator and an honest lane whose probe it has not assembled.
    fn find_missing_probe(&self) -> Option<(u16, u16)> {
        self.honest.iter().find_map(|validator| {
            let assembled = &self.hosts[usize::from(validator)].disk.assembled;
            let tip = assembled.iter_entries().next_back();
            let lane = self.honest.iter().map(usize::from).find(|&lane| {
                let height = tip.map_or(0, |(header, _)| header.lanes[lane].height);
                self.progress.probe_heights[lane].is_none_or(|probe_height| height < probe_height)
            })?;
            Some((validator, lane as u16))
        })
    }

    /// A validator that was faulty during the view change may have a lock that the leader never
    /// learned, and then rejects round 0 even after it has recovered.
    fn can_certify_round_zero(&self, view: u64) -> bool {
        let entered_at = self.checker.highest_view_entered_at;
        let voters = self.honest.iter().filter(|&validator| {
            let timely_since = self.hosts[usize::from(validator)].health.timely_since;
            timely_since.is_some_and(|time| time <= entered_at)
        });
        voters.count() >= self.committee.get_quorum()
            || self
                .transcript
                .votes
                .iter_certified_keys()
                .any(|block| block.view == view)
    }

    /// P4 and C6: neither Byzantine validators nor slow bulk data make a timely validator blame a timely leader.
    pub fn check_blame(&mut self, host: HostIndex, view: u64, reason: BlameReason) {
        self.coverage.add_blame(reason);
        let leader = self.committee.get_leader(view);
        let is_settled = |time: Duration| time + self.get_max_term() <= self.now;
        let is_timely =
            |host: HostIndex| self.hosts[host].health.timely_since.is_some_and(is_settled);
        let may_follow_rejected_round = matches!(
            reason,
            BlameReason::NoProgress | BlameReason::Censorship(_) | BlameReason::SlowLeader(_)
        );
        if self.honest.contains(leader)
            && !self.progress.is_waived
            && is_timely(leader.into())
            && is_timely(host)
            && is_settled(self.progress.excused_until)
            && (!may_follow_rejected_round || self.can_certify_round_zero(view))
        {
            self.report_failure(Failure::HonestLeaderBlamed {
                validator: self.hosts[host].get_validator(),
                view,
                reason,
            });
        } else if self.byzantine.contains(leader) {
            self.coverage.add_mark(Mark::ByzantineBlamed);
        }
    }
}
