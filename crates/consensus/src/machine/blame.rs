//! Monitoring the leader, and collecting blames (C6). No safety property depends on this module.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{Signature, SignatureCollector, ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::{
    Blame, BlameReason, Event, IDLE_BLOCK_INTERVAL, Message, Phase, Violation, config::RemovedRule,
};

/// The blames of the current view and of the later ones of its term.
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
        if !(self.view.number..=self.committee.get_last_view(self.view.number)).contains(&view) {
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

    /// Blames the rest of the term, so that an election follows.
    pub(super) fn blame_leader(&mut self, reason: BlameReason) {
        if self.is_starting() || self.view.blame_reason.is_some() {
            return;
        }
        let view = self.view.number;
        self.view.blame_reason = Some(reason);
        self.report_event(Event::Blamed { view, reason });
        self.sign_blame(self.committee.get_last_view(view));
    }

    pub(super) fn sign_blame(&mut self, view: u64) {
        if !self.blames.own_signatures.contains_key(&view) {
            let signature = self.signer.sign_statement(&Blame { view });
            self.blames.own_signatures.insert(view, signature);
            self.publish_message(Message::Blame { view, signature });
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

    pub(super) fn monitor_leader(&mut self) {
        if !self.is_starting()
            && self.view.blame_reason.is_none()
            && let Some(reason) = self.find_blame_reason()
        {
            self.blame_leader(reason);
        }
    }

    fn find_blame_reason(&mut self) -> Option<BlameReason> {
        let (leader, has_leader) = (self.view.leader, self.view.election.is_none());
        if self.view.equivocation.is_some() {
            return Some(BlameReason::Equivocation);
        }
        let last_view = self.committee.get_last_view(self.view.number);
        if has_leader && self.blames.get_blamers(last_view).contains(leader) {
            return Some(BlameReason::Resignation);
        }
        // Without a quorum no leader could do better, and this validator may be the one cut off.
        if !self.peers.has_live_quorum() {
            return None;
        }
        if has_leader && self.is_silent(leader) {
            return Some(BlameReason::Silence);
        }
        if self.leads_view() && self.count_voters() < self.settings.quorum {
            return Some(BlameReason::Abstention);
        }
        if self.has_stale_proposal() {
            return Some(BlameReason::StaleTimestamp);
        }
        // Another leader would be late as well.
        if !self.peers.has_timely_quorum() {
            return None;
        }
        let first_timeout = self.timeouts.get_first_timeout();
        match self.view.activated_at {
            Some(activated_at) => self.find_exhausted_duty(activated_at, first_timeout),
            None if has_leader => (self.has_timed_out(
                self.view.entered_at,
                IDLE_BLOCK_INTERVAL + first_timeout + self.settings.get_view_change_wait(),
            ))
            .then_some(BlameReason::NoProgress),
            None => (self.clock.has_expired(self.get_election_deadline()))
                .then_some(BlameReason::NoElection),
        }
    }

    /// Returns the leader's duty that is due first, if the leader has exhausted its budget of lateness.
    /// No duty is due before `first_timeout` after the activation.
    fn find_exhausted_duty(
        &mut self,
        activated_at: Duration,
        first_timeout: Duration,
    ) -> Option<BlameReason> {
        let first_deadline = self.get_deadline(activated_at, first_timeout);
        let committed = self.finality.get_committed_block();
        if committed.view == self.view.number && !self.complaints.has_open_complaint(activated_at) {
            self.view.lateness.grant_budget();
        }
        let next_commit = match committed.view == self.view.number {
            true => (
                self.finality.progressed_at,
                IDLE_BLOCK_INTERVAL + first_timeout,
            ),
            false => (activated_at, first_timeout),
        };
        let signature = (self.find_uncommitted_signature())
            .map(|start| (start, self.timeouts.get_commit_timeout()));
        let announcement = (self.find_unanswered_announcement())
            .map(|start| (start, self.timeouts.get_proposal_timeout()));
        let complaint = self.find_due_complaint().filter(|_| !self.leads_view());
        let duties = [
            announcement.map(|duty| (duty, BlameReason::NoProposal)),
            complaint
                .map(|(lane, start, timeout)| ((start, timeout), BlameReason::Censorship(lane))),
            signature.map(|duty| (duty, BlameReason::NoProgress)),
            Some((next_commit, BlameReason::NoProgress)),
            self.approved_change.map(|approved| {
                let start = approved.known_since.max(activated_at);
                (
                    (start, IDLE_BLOCK_INTERVAL + first_timeout),
                    BlameReason::NoBoundary,
                )
            }),
        ];
        let (mut deadline, reason) = (duties.into_iter().flatten())
            .map(|((start, timeout), reason)| {
                (
                    self.get_deadline(start, timeout).max(first_deadline),
                    reason,
                )
            })
            .min_by_key(|(deadline, _)| *deadline)?;
        if let BlameReason::Censorship(lane) = reason
            && self.clock.has_passed(deadline)
            && !self.has_valid_complaint(lane)
        {
            return None;
        }
        let capacity = self.timeouts.get_lateness_budget();
        // A resignation ends the view by itself, so the leader leaves the verdict to the others first.
        deadline += capacity * u32::from(self.leads_view());
        let exhausted_at =
            (self.view.lateness).record_deadline(deadline, first_deadline, capacity, &self.clock);
        if deadline > self.clock.now {
            self.clock.schedule_tick(deadline);
        }
        self.clock.has_expired(exhausted_at).then_some(reason)
    }

    /// Returns the time of the first own announcement that no proposal has followed. Every poll ends in
    /// one, except that a leader at the end of its window is waiting for votes.
    fn find_unanswered_announcement(&self) -> Option<Duration> {
        let is_window_full = (self.view.last_proposed).is_some_and(|block| {
            block.round >= self.view.first_retained_round
                && !self.is_within_window(block.round + 1, block.height.saturating_add(1))
        });
        (self.view.own_lane.proposal_awaited_since)
            .filter(|_| !self.leads_view() && !is_window_full)
    }

    /// Returns the arrival of the first leader signature whose round is not committed. The header need
    /// not have arrived: a peer that has accepted the block relies on this instead of complaining.
    fn find_uncommitted_signature(&self) -> Option<Duration> {
        let committed = self.finality.get_committed_block();
        let first_round = match committed.view == self.view.number {
            true => committed.round + 1,
            false => 0,
        };
        let end_round = self.get_buffer_end().max(first_round);
        let rounds = self.view.rounds.range(first_round..end_round);
        let start = rounds.map(|(_, state)| state.recorded_at).min()?;
        Some(match self.settings.is_removed(RemovedRule::FinalityBound) {
            true => start.max(self.finality.progressed_at),
            false => start,
        })
    }

    /// Returns the number of live validators that do not abstain, this one included.
    fn count_voters(&self) -> usize {
        (self.peers.get_live().subtract(&self.view.abstaining_peers)).len()
            + usize::from(self.get_phase() != Phase::Abstaining)
    }

    pub(super) fn count_abstainers(&self) -> usize {
        self.peers.get_live().len() + 1 - self.count_voters()
    }

    /// Returns when `timeout` has passed since `start`, with a live quorum. Own stalls extend it.
    pub(super) fn get_deadline(&self, start: Duration, timeout: Duration) -> Duration {
        let start = start.max(self.monitors_restarted_at);
        start + timeout + self.clock.get_stalled_time(start)
    }

    pub(super) fn has_timed_out(&mut self, start: Duration, timeout: Duration) -> bool {
        let deadline = self.get_deadline(start, timeout);
        self.clock.has_expired(deadline)
    }
}
