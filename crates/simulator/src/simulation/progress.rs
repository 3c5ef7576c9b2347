//! The liveness checks: honest leaders stay in office, and every honest lane advances once the
//! faults have ended, although the Byzantine validators continue.

use std::{collections::BTreeSet, time::Duration};

use vatrena_consensus::{BlameReason, IDLE_BLOCK_INTERVAL};
use vatrena_types::{Height, ValidatorIndex};

use super::{
    Failure, Mark, World,
    event::Event,
    host::{Host, HostIndex},
};

/// Covers bulk messages that were already slow, and the fixed timeouts of the lanes.
const BASE_RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// A fetch and its retry take two round trips of the scenario's links.
const FETCH_BULK_DELAYS: u32 = 4;
/// With [`IDLE_BLOCK_INTERVAL`], bounds the term of a leader that fails some lane.
const TERM_DELTAS: u32 = 30;

/// The heartbeats of one link, their handling and the timers, per Δ.
const IDLE_EVENTS_PER_LINK: u64 = 4;

/// A batch counts as 4 KiB, and half of the link is available for serving.
const SERVED_BYTES_PER_BATCH: usize = 2 * 4_096;

pub(super) struct Progress {
    /// The end of the period in which faults are injected, or of the last fault if that is later.
    fault_end: Duration,
    /// The last time at which more than f validators were faulty, or a disk was slow.
    excused_until: Duration,
    /// The last time at which the ledger time of an honest validator may have been wrong.
    clock_excused_until: Duration,
    /// Per validator, when its last recovery (S4) had ended at the latest.
    recovery_ends: Vec<Duration>,
    /// The end of the last fault so far.
    disturbed_until: Duration,
    /// The committed height when the last disturbance was over, which everyone must have settled.
    catch_up_height: Option<Height>,
    /// By how much the back-off has extended Byzantine leaders' terms since `fault_end`.
    back_off_time: Duration,
    /// The batches that validators lacked at `fault_end`, summed over the validators.
    missing_copy_count: Option<usize>,
    /// Per validator, the lane height of a batch that it sealed after `fault_end`.
    final_batch_heights: Vec<Option<u64>>,
    /// Set when the run ends: from `fault_end` until all honest validators had settled those batches.
    pub recovery_time: Option<Duration>,
}

impl Progress {
    pub fn new(validator_count: usize, fault_period: Duration) -> Self {
        Self {
            fault_end: fault_period,
            excused_until: Duration::ZERO,
            clock_excused_until: Duration::ZERO,
            recovery_ends: vec![Duration::ZERO; validator_count],
            disturbed_until: Duration::ZERO,
            catch_up_height: None,
            back_off_time: Duration::ZERO,
            missing_copy_count: None,
            final_batch_heights: vec![None; validator_count],
            recovery_time: None,
        }
    }

    pub fn postpone_fault_end(&mut self, time: Duration) {
        self.fault_end = self.fault_end.max(time);
        self.extend_disturbance(time);
    }

    /// Suspends the payments' time bound until `time`.
    pub fn extend_disturbance(&mut self, time: Duration) {
        self.disturbed_until = self.disturbed_until.max(time);
        self.catch_up_height = None;
    }

    pub fn get_disturbance_end(&self) -> Duration {
        self.disturbed_until
    }

    pub fn excuse_blames(&mut self, until: Duration) {
        self.excused_until = self.excused_until.max(until);
    }

    pub fn excuse_clock(&mut self, until: Duration) {
        self.clock_excused_until = self.clock_excused_until.max(until);
        self.excuse_blames(until);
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
                .map(|batch| batch.get_id())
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

    /// S4: a validator is faulty for P4 and P9 until its recovery ends, which Theorem 5 bounds.
    fn review_recoveries(&mut self) {
        let (mut last_start, mut correct_count) = (None, 0);
        for (index, host) in self.hosts.iter().enumerate() {
            match (host.process.as_ref()).and_then(|process| process.recovering_since) {
                None => {
                    correct_count +=
                        usize::from(!host.is_byzantine && host.health.timely_since.is_some());
                }
                since => {
                    last_start = last_start.max(since);
                    self.progress.recovery_ends[index] = self.now + self.delta;
                }
            }
        }
        let Some(since) = last_start else {
            return;
        };
        // Honest peers answer once their own faults have ended. Byzantine ones need not.
        let timeout = match correct_count > self.committee.get_fault_limit() {
            _ if self.byzantine.is_empty() => Duration::ZERO,
            true => self.scenario.get_startup_timeout().max(20 * self.delta) + 12 * self.delta,
            false => self.scenario.get_startup_timeout() + self.scenario.max_stall,
        };
        if correct_count < self.committee.get_quorum() {
            self.progress.excuse_blames(self.now);
        }
        self.progress.extend_disturbance(self.now);
        (self.progress).postpone_fault_end(self.now.min(since + timeout * 17 / 16));
    }

    /// A validator whose ledger time lags behind its corrected clock is faulty until f + 1 peers echo a
    /// proposal. So the others' bounds are suspended only while at most f of them are correct.
    pub fn review_ledger_time_lags(&mut self) {
        let (mut has_lagging_host, mut correct_count) = (false, 0);
        for host in self.honest.iter().map(usize::from) {
            if self.hosts[host].health.ledger_time_lags_until <= self.now {
                correct_count += usize::from(
                    self.find_correct_since(host)
                        .is_some_and(|time| time <= self.now),
                );
            } else if self.lacks_recent_block(host) {
                has_lagging_host = true;
            } else {
                self.hosts[host].health.ledger_time_lags_until = self.now;
            }
        }
        if !has_lagging_host {
            return;
        }
        let next_review_at = self.now + self.delta;
        self.progress.extend_disturbance(next_review_at);
        if correct_count <= self.committee.get_fault_limit() {
            self.progress.excuse_clock(next_review_at);
            self.progress.postpone_fault_end(next_review_at);
        }
    }

    /// Returns since when `host` has been neither faulty nor recovering.
    fn find_correct_since(&self, host: HostIndex) -> Option<Duration> {
        let timely_since = self.hosts[host].health.timely_since?;
        Some(timely_since.max(self.progress.recovery_ends[host]))
    }

    /// Starts the payments' time bound once every honest validator is correct and has caught up.
    fn review_disturbance(&mut self) {
        let progress = &mut self.progress;
        let mut honest_hosts = self.hosts.iter().filter(|host| !host.is_byzantine);
        if progress.catch_up_height.is_none() {
            self.payments.undisturbed_since = None;
            if self.now > progress.disturbed_until
                && honest_hosts.all(|host| host.health.timely_since.is_some())
            {
                progress.catch_up_height = Some(self.checker.get_committed_height());
            }
        } else if honest_hosts
            .all(|host| Some(host.get_settled_height()) >= progress.catch_up_height)
        {
            self.payments.undisturbed_since.get_or_insert(self.now);
        }
    }

    /// Counts the time since the last review if a Byzantine leader has outlasted an ordinary term, but
    /// not the documented back-off. Every term still uses up its share of the timeout.
    fn review_back_off(&mut self) {
        let view = self.checker.highest_view;
        let term_start = self.payments.term_starts.last().copied();
        let term_age = self.now - term_start.unwrap_or_default();
        if self.committee.has_leader(view)
            && self.byzantine.contains(self.committee.get_leader(view))
            && (self.get_backed_off_term_bound())
                .is_some_and(|bound| (self.get_max_term()..bound).contains(&term_age))
        {
            self.progress.back_off_time += self.delta;
        }
    }

    /// Returns the events of an idle network in the time that the back-off has added to the run.
    pub fn get_back_off_event_count(&self) -> u64 {
        let delta_count = self.progress.back_off_time.div_duration_f64(self.delta) as u64;
        delta_count * IDLE_EVENTS_PER_LINK * (self.hosts.len() as u64).pow(2)
    }

    pub fn review_progress(&mut self) {
        self.queue.push_event(self.now + self.delta, Event::Review);
        self.review_fault_count();
        self.review_clock_steps();
        if self.is_approval_unexecuted() {
            self.progress.excuse_blames(self.now);
            self.progress.extend_disturbance(self.now);
        }
        self.review_recoveries();
        self.review_ledger_time_lags();
        self.review_disturbance();
        // The next epoch orders the remaining batches.
        if self.find_boundary_height().is_none() {
            self.check_payment_deadlines();
        }
        if self.now <= self.progress.fault_end {
            return;
        }
        if self.progress.missing_copy_count.is_none() {
            self.progress.missing_copy_count = Some(self.count_missing_copies());
        }
        for host in self.honest.iter().map(usize::from) {
            if self.progress.final_batch_heights[host].is_none() {
                self.progress.final_batch_heights[host] =
                    self.submit_batch(host).map(|id| id.height);
            }
        }
        self.review_back_off();
        let elapsed = self.now - self.progress.fault_end;
        let timeout = BASE_RECOVERY_TIMEOUT
            + self.get_max_term() * self.byzantine.len() as u32
            + self.progress.back_off_time
            + self.scenario.max_bulk_delay * FETCH_BULK_DELAYS
            + self.get_transfer_time();
        if self.scenario.change_time.is_some() {
            match self.find_validator_without_handover() {
                None => {
                    self.check_durability();
                    self.progress.recovery_time = Some(elapsed);
                }
                Some(validator) if elapsed > timeout => {
                    self.report_failure(Failure::NoHandover(validator, timeout));
                }
                Some(_) => {}
            }
            return;
        }
        match self.find_unsettled_lane() {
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

    /// Returns an honest validator and an honest lane whose final batch it has not settled.
    fn find_unsettled_lane(&self) -> Option<(ValidatorIndex, ValidatorIndex)> {
        self.honest.iter().find_map(|validator| {
            let host = &self.hosts[usize::from(validator)];
            let tip_index = (host.get_settled_height().0 as usize).checked_sub(1);
            let tip = tip_index.map(|index| host.disk.assembled.get_entry(index));
            let lane = self.honest.iter().map(usize::from).find(|&lane| {
                let height = tip.map_or(0, |(header, _)| header.lanes[lane].height);
                self.progress.final_batch_heights[lane]
                    .is_none_or(|final_height| height < final_height)
            })?;
            Some((validator, ValidatorIndex::from_usize(lane)))
        })
    }

    /// A validator that was faulty or recovering during the view change may have a lock that the leader
    /// never learned, and then rejects round 0 even after it has recovered. So does everyone if the leader's
    /// ledger time was still behind.
    fn can_certify_round_zero(&self, view: u64) -> bool {
        let entered_at = self.checker.highest_view_entered_at;
        let voters = self.honest.iter().filter(|&validator| {
            (self.find_correct_since(validator.into())).is_some_and(|time| time <= entered_at)
        });
        (voters.count() >= self.committee.get_quorum()
            && self.progress.clock_excused_until <= entered_at)
            || (self.transcript.list_certified_blocks(view + 1, 1).iter())
                .any(|block| block.view == view)
    }

    /// Returns whether `view` began so long after another led view of its term that a timely validator may have
    /// entered it over 2Δ later. C6 ends such a view, whoever leads it.
    fn has_late_second_leader(&self, view: u64) -> bool {
        let first_view = (self.committee).get_term_start_view(self.committee.get_term(view));
        let entered_views = &self.checker.entered_views;
        let entered_at = entered_views.get(&view).copied().unwrap_or(self.now);
        (entered_views.range(first_view..view))
            .any(|(&other, &time)| other > first_view && time + self.delta < entered_at)
    }

    /// P4 and C6: neither Byzantine validators nor slow bulk data make a timely validator blame a
    /// timely leader.
    pub fn check_blame(&mut self, host: HostIndex, view: u64, reason: BlameReason) {
        self.coverage.add_blame(reason);
        let leader = self.committee.get_leader(view);
        // Such a leader applies that rule too, and so resigns.
        if matches!(reason, BlameReason::SecondLeader | BlameReason::Resignation)
            && self.has_late_second_leader(view)
        {
            return;
        }
        let is_settled = |time: Duration| time + self.get_max_term() <= self.now;
        let is_timely = |host: HostIndex| {
            let lag_end = self.hosts[host].health.ledger_time_lags_until;
            (self.find_correct_since(host)).is_some_and(|time| is_settled(time.max(lag_end)))
        };
        let may_follow_rejected_round = matches!(
            reason,
            BlameReason::NoProposal | BlameReason::NoProgress | BlameReason::Censorship(_)
        );
        let is_honest = self.honest.contains(leader);
        if is_honest
            && !self.is_approval_unexecuted()
            && self.find_boundary_height().is_none()
            && self.scenario.leaves_time_to_handle_messages()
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
        } else if !is_honest {
            self.coverage.add_mark(Mark::ByzantineBlamed);
        }
    }
}
