//! Monitoring the leader, and collecting blames (C6). No safety property depends on this module.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{Signature, SignatureCollector, ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::{Blame, BlameReason, Event, LeaderStage, Message, Violation, config::RemovedRule};

/// A slow stage must persist this long, so that a burst of noise does not replace a leader.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);

/// The blames of the current view and of the next n - 1.
#[derive(Debug, Default)]
pub(super) struct Blames {
    collectors: BTreeMap<u64, SignatureCollector<Blame>>,
    own_signatures: BTreeMap<u64, Signature>,
}

impl Blames {
    pub fn get_blamers(&self, view: u64) -> ValidatorSet {
        self.collectors
            .get(&view)
            .map(SignatureCollector::get_senders)
            .unwrap_or_default()
    }

    /// Drops the blames of the views below `view`.
    pub fn forget_views(&mut self, view: u64) {
        self.collectors = self.collectors.split_off(&view);
        self.own_signatures = self.own_signatures.split_off(&view);
    }
}

impl Consensus {
    pub(super) fn handle_blame(&mut self, sender: ValidatorIndex, view: u64, signature: Signature) {
        if !(self.view.number..self.view.number + self.settings.validator_count as u64)
            .contains(&view)
        {
            return;
        }
        let collector = self
            .blames
            .collectors
            .entry(view)
            .or_insert_with(|| SignatureCollector::new(Blame { view }));
        let collection = collector.collect_signature(&self.committee, sender, signature);
        if let Some(certificate) = self.finish_collection(collection, Violation::Blame) {
            (self.local_messages).push_back(Message::BlameCertificate(certificate));
        }
    }

    /// Blames the current view, and with it the directly following views whose leaders are unfit,
    /// so that a run of them is skipped in one step.
    pub(super) fn blame_leader(&mut self, reason: BlameReason) {
        if self.is_starting() {
            return;
        }
        let current_view = self.view.number;
        if self.view.blame_reason.is_none() {
            self.view.blame_reason = Some(reason);
            self.report_event(Event::Blamed {
                view: current_view,
                reason,
            });
        }
        let mut last_view = current_view;
        // A blame stays valid, and during a recovery even honest peers may be disconnected.
        while self.recovery.is_none()
            && self.peers.has_live_quorum()
            && self.is_unfit_to_lead(self.committee.get_leader(last_view + 1))
        {
            last_view += 1;
        }
        // In descending order, the highest certificate forms first and makes the others redundant.
        for view in (current_view..=last_view).rev() {
            if !self.blames.own_signatures.contains_key(&view) {
                let signature = self.signer.sign_statement(&Blame { view });
                self.blames.own_signatures.insert(view, signature);
                self.publish_message(Message::Blame { view, signature });
            }
        }
    }

    pub(super) fn resend_blames(&mut self, peer: ValidatorIndex) {
        for (view, signature) in self.blames.own_signatures.clone().into_iter().rev() {
            self.send_message(peer, Message::Blame { view, signature });
        }
    }

    /// Returns whether `validator` is not live, although it has had 3Δ since a quorum was.
    fn is_silent(&mut self, validator: ValidatorIndex) -> bool {
        validator != self.index
            && !self.peers.get_live().contains(validator)
            && self.has_timed_out(Duration::ZERO, self.settings.get_silence_timeout())
    }

    fn is_unfit_to_lead(&mut self, validator: ValidatorIndex) -> bool {
        validator != self.index
            && (!self.peers.get_connected().contains(validator)
                || self.peers.is_passive(validator)
                || self.peers.equivocators.contains(validator)
                || self.is_silent(validator))
    }

    pub(super) fn monitor_leader(&mut self) {
        if !self.is_starting()
            && let Some(reason) = self.find_blame_reason()
        {
            self.blame_leader(reason);
        }
    }

    fn find_blame_reason(&mut self) -> Option<BlameReason> {
        let leader = self.view.leader;
        if self.view.equivocation.is_some() {
            return Some(BlameReason::Equivocation);
        }
        if self.blames.get_blamers(self.view.number).contains(leader) {
            return Some(BlameReason::Resignation);
        }
        // Without a quorum no leader could do better, and this validator may be the one cut off.
        if !self.peers.has_live_quorum() {
            return None;
        }
        if self.is_silent(leader) {
            return Some(BlameReason::Silence);
        }
        if leader == self.index && self.count_voters() < self.settings.quorum {
            return Some(BlameReason::Abstention);
        }
        // No one votes on a timer then, so another leader would fail as well.
        if !self.peers.has_timely_quorum() {
            return None;
        }
        let view_start = self.view.activated_at.unwrap_or(self.view.entered_at);
        if self.has_timed_out(
            view_start.max(self.finality.progressed_at),
            self.timeouts.get_progress_timeout(),
        ) {
            return Some(BlameReason::NoProgress);
        }
        let activated_at = self.view.activated_at?;
        // Until round 0, which has its own timeout, the leader cannot order anything.
        let first_proposal_due_at = activated_at + self.timeouts.get_first_proposal_timeout();
        let ordering_since = (self.view.first_proposed_at.unwrap_or(first_proposal_due_at))
            .clamp(activated_at, first_proposal_due_at);
        if self.is_proposal_overdue(activated_at, ordering_since) {
            return Some(BlameReason::NoProposal);
        }
        if self.is_commit_overdue(activated_at) {
            return Some(BlameReason::NoProgress);
        }
        self.find_overdue_complaint(ordering_since)
            .map(BlameReason::Censorship)
    }

    fn is_proposal_overdue(&mut self, activated_at: Duration, ordering_since: Duration) -> bool {
        if self.view.last_proposed.is_none() && self.view.certified.is_none() {
            return self.has_timed_out(activated_at, self.timeouts.get_first_proposal_timeout());
        }
        // A leader at the end of its window is waiting for votes; the commit timeout covers that.
        let is_window_full = (self.view.last_proposed).is_some_and(|block| {
            block.round >= self.view.first_retained_round
                && !self.is_within_window(block.round + 1, block.height.saturating_add(1))
        });
        self.view.leader != self.index
            && !is_window_full
            && (self.view.own_lane.proposal_awaited_since).is_some_and(|since| {
                self.has_timed_out(
                    since.max(ordering_since),
                    self.timeouts.get_proposal_timeout(),
                )
            })
    }

    /// Returns whether a leader signature has arrived, and its round has not been committed in time.
    /// The commit of an earlier one does not restart the timer. The header need not have arrived: a
    /// peer that has accepted the block relies on this timer instead of complaining.
    fn is_commit_overdue(&mut self, activated_at: Duration) -> bool {
        let committed = self.finality.get_committed_block();
        let first_round = if committed.view == self.view.number && committed.height > 0 {
            committed.round + 1
        } else {
            0
        };
        let end_round = self.get_buffer_end().max(first_round);
        let rounds = self.view.rounds.range(first_round..end_round);
        let Some(mut start) = rounds.map(|(_, state)| state.recorded_at).min() else {
            return false;
        };
        if self.settings.is_removed(RemovedRule::FinalityBound) {
            start = start.max(self.finality.progressed_at);
        }
        self.has_timed_out(start.max(activated_at), self.timeouts.get_commit_timeout())
    }

    /// Returns the number of live validators that do not abstain, this one included.
    fn count_voters(&self) -> usize {
        (self.peers.get_live().subtract(&self.view.abstaining_peers)).len() + 1
    }

    pub(super) fn count_abstainers(&self) -> usize {
        self.peers.get_live().len() + 1 - self.count_voters()
    }

    /// Returns whether `timeout` has passed since `start`, with a live quorum. Own stalls extend it.
    pub(super) fn has_timed_out(&mut self, start: Duration, timeout: Duration) -> bool {
        let start = start.max(self.monitors_restarted_at);
        let deadline = start + timeout + self.clock.get_stalled_time(start);
        self.clock.has_expired(deadline)
    }

    /// Records that `stage`, begun at `started_at`, ends now, and blames a persistently slow leader.
    pub(super) fn record_turnaround(&mut self, stage: LeaderStage, started_at: Duration) {
        let Some(ordering_since) = self.view.first_proposed_at else {
            return;
        };
        if self.view.leader == self.index
            || started_at < ordering_since.max(self.monitors_restarted_at)
        {
            return;
        }
        let now = self.clock.now;
        let allowance =
            self.timeouts.get_stage_allowance(stage) + self.clock.get_stalled_time(started_at);
        let is_slow = now > started_at + allowance;
        if (self.view.turnaround).record_sample(stage, is_slow, MIN_SLOW_DURATION, now) {
            self.blame_leader(BlameReason::SlowLeader(stage));
        }
    }
}
