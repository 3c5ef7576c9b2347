//! The leader's side of availability: candidates, polls and certified tips (A2, A4).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{BatchId, Digest, Signature, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{
    Attestation, Message, SignedAttestation, Violation,
    availability::{AvailabilityCertificate, Candidates, PollTally},
    clock::Clock,
    config::Settings,
};

/// The most open polls. This many polls are also kept for late answers, whatever their age.
const MAX_OPEN_POLLS: usize = 8;
/// S3: one conclusion verifies the answers of this many polls at most.
const MAX_CERTIFICATES_PER_CONCLUSION: usize = 2;

#[derive(Debug)]
pub(super) struct Polling {
    pub candidates: Candidates,
    /// The newest is first.
    tallies: VecDeque<PollTally>,
    /// How many of the newest polls await their proposal.
    open_count: usize,
    /// Per lane, the highest certified tip that is not proposed yet.
    certified_tips: BTreeMap<ValidatorIndex, (BatchId, Arc<AvailabilityCertificate>)>,
    next_poll_at: Duration,
    /// When the last concluded poll was sent.
    pub concluded_poll_sent_at: Duration,
    last_timestamp_ms: u64,
}

impl Polling {
    pub fn new(settings: &Settings) -> Self {
        Self {
            candidates: Candidates::new(settings.validator_count),
            tallies: VecDeque::new(),
            open_count: 0,
            certified_tips: BTreeMap::new(),
            next_poll_at: Duration::ZERO,
            concluded_poll_sent_at: Duration::ZERO,
            last_timestamp_ms: 0,
        }
    }

    /// The oldest is first.
    pub fn iter_open_tallies(&self) -> impl Iterator<Item = &PollTally> {
        self.tallies.range(..self.open_count).rev()
    }

    pub fn has_certified_tips(&self) -> bool {
        !self.certified_tips.is_empty()
    }

    /// Schedules the tips of a verified certificate for the next proposal.
    pub fn add_certificate(&mut self, certificate: AvailabilityCertificate) {
        let certificate = Arc::new(certificate);
        for tip in &certificate.tips {
            self.candidates.cover_lane(tip.lane, tip.height);
            self.certified_tips
                .insert(tip.lane, (*tip, certificate.clone()));
        }
    }

    pub fn take_certified_tips(
        &mut self,
    ) -> impl Iterator<Item = (BatchId, Arc<AvailabilityCertificate>)> + use<> {
        std::mem::take(&mut self.certified_tips).into_values()
    }
}

impl Consensus {
    fn get_polling(&mut self) -> Option<&mut Polling> {
        self.view
            .leadership
            .as_mut()
            .map(|leadership| &mut leadership.polling)
    }

    pub(super) fn handle_announcement(
        &mut self,
        sender: ValidatorIndex,
        tip: BatchId,
        is_early: bool,
    ) -> Verdict {
        if tip.lane != sender {
            return Err(Violation::Lane);
        }
        let now = self.clock.now;
        match self.get_polling() {
            Some(polling) if is_early => polling.candidates.insert_early_tip(tip, now),
            Some(polling) => polling.candidates.insert_announced_tip(tip, now),
            None => {}
        }
        Ok(())
    }

    /// Forgets the candidates of an owner that reconnected: it may be on another branch now.
    pub(super) fn withdraw_candidates(&mut self, owner: ValidatorIndex) {
        if let Some(polling) = self.get_polling() {
            polling.candidates.withdraw_lane(owner);
        }
    }

    pub(super) fn tally_attestation(
        &mut self,
        signer: ValidatorIndex,
        attestation: Attestation,
        signature: Signature,
    ) -> Verdict {
        let (quorum, now) = (self.settings.quorum, self.clock.now);
        if let Some(polling) = self.get_polling()
            && let Some((index, tally)) = (polling.tallies.iter_mut().enumerate())
                .find(|(_, tally)| tally.digest == attestation.poll)
        {
            if !attestation.held.matches_poll(&tally.poll) {
                return Err(Violation::Attestation);
            }
            let signed = SignedAttestation {
                signer,
                held: attestation.held,
                signature,
            };
            if !tally.responders.contains(signer) {
                tally.add_attestation(signed, quorum, now);
            } else if index < polling.open_count {
                tally.replace_attestation(signed);
            }
        }
        Ok(())
    }

    /// A2: polls the candidates if there are any and `block_interval` has passed, whether or not earlier
    /// polls are open. Otherwise the slowest needed answer would also delay the next batches.
    pub(super) fn start_poll(&mut self) {
        let Some(leadership) = &mut self.view.leadership else {
            return;
        };
        let polling = &mut leadership.polling;
        let is_due = |clock: &mut Clock, polling: &Polling| {
            (polling.candidates.get_due_time())
                .is_some_and(|due_at| clock.has_passed(due_at.max(polling.next_poll_at)))
        };
        if polling.open_count == MAX_OPEN_POLLS || !is_due(&mut self.clock, polling) {
            return;
        }
        let live = self.peers.get_live();
        let is_live = |owner| owner == self.index || live.contains(owner);
        // Updated answers can certify younger batches.
        let margin_count = 2 - u32::from(self.peers.has_fast_quorum());
        let age_margin = margin_count * (self.settings.get_min_block_interval() / 3);
        let selection = polling
            .candidates
            .select_candidates(self.clock.now, age_margin, is_live);
        if selection.is_empty() {
            // Schedules the tick for the corrected due time.
            is_due(&mut self.clock, polling);
            return;
        }
        // Two polls with one digest would share their answers.
        let wall_ms = self.clock.wall_ms;
        polling.last_timestamp_ms = wall_ms + u64::from(wall_ms == polling.last_timestamp_ms);
        let tally = PollTally::new(polling.last_timestamp_ms, selection, self.clock.now);
        let poll = tally.poll.clone();
        let retention = self.settings.get_poll_retention();
        let recent_count =
            (polling.tallies).partition_point(|tally| self.clock.now < tally.sent_at + retention);
        polling.tallies.truncate(recent_count.max(MAX_OPEN_POLLS));
        polling.tallies.push_front(tally);
        polling.open_count += 1;
        polling.next_poll_at = self.clock.now + self.settings.block_interval;
        for message in
            poll.split_messages(self.settings.validator_count, |poll| Message::Poll { poll })
        {
            self.publish_message(message);
        }
    }

    /// A4: concludes the open polls whose further answers are not worth waiting for, and returns the
    /// digest of the newest. The leader must then propose, even without a quorum, so that no other
    /// validator can make it look slow.
    pub(super) fn conclude_polls(&mut self) -> Option<Digest> {
        let quorum = self.settings.quorum;
        let polling = &mut self.view.leadership.as_mut()?.polling;
        let participants = self.peers.get_participants();
        let mut concluded_poll = None;
        while let Some(index) = polling.open_count.checked_sub(1) {
            let tally = &polling.tallies[index];
            // An early tip is not worth the slowest quarter of the answers: the next poll has it too.
            let has_most_answers = 4 * tally.responders.len() >= 3 * (participants.len() + 1);
            let timeout_at = tally.sent_at + self.timeouts.get_answer_timeout();
            let deadline = (tally.get_grace_deadline(self.settings.block_interval / 4))
                .map_or(timeout_at, |deadline| deadline.min(timeout_at));
            let has_quorum = tally.responders.len() >= quorum;
            let has_enough_answers = has_quorum
                && (tally.has_quorum_for_all(quorum)
                    || (has_most_answers && tally.has_quorum_for_announced(quorum))
                    || tally.responders.contains_all(&participants));
            if !has_enough_answers && !self.clock.has_expired(deadline) {
                break;
            }
            if has_quorum {
                for (lane, age, has_quorum) in tally.iter_early_outcomes(quorum) {
                    polling.candidates.record_outcome(lane, age, has_quorum);
                }
            }
            polling.open_count = index;
            polling.concluded_poll_sent_at = tally.sent_at;
            concluded_poll = Some(tally.digest);
        }
        concluded_poll.inspect(|_| self.certify_candidates())
    }

    /// Extracts certificates from the concluded polls, and drops those that can yield no more.
    fn certify_candidates(&mut self) {
        let max_age_ms = self.get_max_adoption_age_ms();
        let Some(leadership) = &mut self.view.leadership else {
            return;
        };
        let polling = &mut leadership.polling;
        let mut concluded = polling.tallies.split_off(polling.open_count);
        concluded.retain(|tally| tally.poll.get_age_ms(self.clock.wall_ms) <= max_age_ms);
        let mut offenders = ValidatorSet::default();
        let mut certificate_count = 0;
        for mut tally in concluded {
            // Identifying invalid signatures costs several times a certificate.
            if certificate_count < MAX_CERTIFICATES_PER_CONCLUSION && offenders.is_empty() {
                let (certificate, invalid_signers) = tally
                    .extract_certificate(&self.committee, |tip| polling.candidates.needs_tip(tip));
                offenders = invalid_signers.into_iter().collect();
                if let Some(certificate) = certificate {
                    certificate_count += 1;
                    polling.add_certificate(certificate);
                }
            }
            if tally.awaits_answers(self.settings.quorum, |tip| {
                polling.candidates.needs_tip(tip)
            }) {
                polling.tallies.push_back(tally);
            }
        }
        for offender in offenders.iter() {
            self.mute_peer(offender, Violation::Attestation);
        }
    }
}
