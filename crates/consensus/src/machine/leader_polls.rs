//! The leader's side of availability: candidates, polls and certified tips (A2, A4).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{BatchId, Digest, Signature, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{
    Attestation, Complaint, Message, Poll, SignedAttestation, Violation,
    availability::{AvailabilityCertificate, Candidates, PollTally},
};

/// Concluded polls are kept for late answers. Those that end incomplete are Δ/2 apart, so this
/// covers a round trip of 2Δ twice.
const MAX_RETAINED_POLLS: usize = 8;

#[derive(Debug)]
pub(super) struct Polling {
    pub candidates: Candidates,
    /// The newest is first.
    tallies: VecDeque<PollTally>,
    /// Whether the newest poll awaits its proposal.
    is_open: bool,
    /// Per lane, the highest certified tip that is not proposed yet.
    certified_tips: BTreeMap<ValidatorIndex, (BatchId, Arc<AvailabilityCertificate>)>,
    next_poll_at: Duration,
    last_timestamp_ms: u64,
}

impl Polling {
    pub fn new(lane_count: usize) -> Self {
        Self {
            candidates: Candidates::new(lane_count),
            tallies: VecDeque::new(),
            is_open: false,
            certified_tips: BTreeMap::new(),
            next_poll_at: Duration::ZERO,
            last_timestamp_ms: 0,
        }
    }

    pub fn get_open_tally(&self) -> Option<&PollTally> {
        self.tallies.front().filter(|_| self.is_open)
    }

    pub fn has_certified_tips(&self) -> bool {
        !self.certified_tips.is_empty()
    }

    fn add_certificate(&mut self, certificate: AvailabilityCertificate) {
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

/// The state of the open poll.
pub(super) enum PollOutcome {
    NotOpen,
    Undecided,
    /// The leader must propose; the poll has this digest.
    Concluded(Digest),
}

impl Consensus {
    fn get_polling(&mut self) -> Option<&mut Polling> {
        self.view
            .leadership
            .as_mut()
            .map(|leadership| &mut leadership.polling)
    }

    /// Returns whether this validator leads, and `tip` is above everything proposed or certified.
    pub(super) fn needs_tip(&self, tip: &BatchId) -> bool {
        (self.view.leadership.as_ref())
            .is_some_and(|leadership| leadership.polling.candidates.needs_tip(tip))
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
        match self.get_polling() {
            Some(polling) if is_early => polling.candidates.insert_early_tip(tip),
            Some(polling) => polling.candidates.insert_announced_tip(tip),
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

    pub(super) fn schedule_complaint(&mut self, complaint: &Complaint) {
        if let Some(polling) = self.get_polling() {
            polling.add_certificate(AvailabilityCertificate::from_complaint(complaint));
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
            && let Some(tally) = polling
                .tallies
                .iter_mut()
                .find(|tally| tally.digest == attestation.poll)
        {
            if !attestation.held.matches_poll(&tally.poll) {
                return Err(Violation::Attestation);
            }
            tally.add_attestation(
                SignedAttestation {
                    signer,
                    held: attestation.held,
                    signature,
                },
                quorum,
                now,
            );
        }
        Ok(())
    }

    /// A2: polls the candidates if there are any and `block_interval` has passed. Returns whether it did.
    pub(super) fn start_poll(&mut self, round: u64) -> bool {
        let Some(leadership) = &mut self.view.leadership else {
            return false;
        };
        let polling = &mut leadership.polling;
        if !polling.candidates.is_pending() || !self.clock.has_passed(polling.next_poll_at) {
            return false;
        }
        let (live, capacity) = (
            self.peers.get_live(),
            Poll::get_capacity(self.settings.validator_count),
        );
        let is_live = |owner| owner == self.index || live.contains(owner);
        let selection = polling
            .candidates
            .select_candidates(capacity, round, is_live);
        if selection.is_empty() {
            return false;
        }
        // Two polls with one digest would share their answers.
        let wall_ms = self.clock.wall_ms;
        polling.last_timestamp_ms = wall_ms + u64::from(wall_ms == polling.last_timestamp_ms);
        let tally = PollTally::new(polling.last_timestamp_ms, selection, self.clock.now);
        let poll = tally.poll.clone();
        polling.tallies.truncate(MAX_RETAINED_POLLS);
        polling.tallies.push_front(tally);
        polling.is_open = true;
        polling.next_poll_at = self.clock.now + self.settings.block_interval;
        self.publish_message(Message::Poll { round, poll });
        true
    }

    /// A4: concludes the open poll once a quorum has answered, and further answers are not worth
    /// waiting for. A poll without a quorum is abandoned after 3Δ.
    pub(super) fn conclude_poll(&mut self) -> PollOutcome {
        let (quorum, delta) = (self.settings.quorum, self.settings.delta);
        let Some(leadership) = &mut self.view.leadership else {
            return PollOutcome::NotOpen;
        };
        let polling = &mut leadership.polling;
        let outcome = match polling.get_open_tally() {
            None => PollOutcome::NotOpen,
            Some(tally) if tally.responders.len() < quorum => {
                if !self.clock.has_expired(tally.sent_at + 3 * delta) {
                    return PollOutcome::Undecided;
                }
                PollOutcome::NotOpen
            }
            Some(tally) => {
                // An early tip is not worth the slowest eighth of the answers: the next poll has it too.
                let has_most_answers =
                    8 * tally.responders.len() >= 7 * (self.peers.get_live().len() + 1);
                if !(tally.has_quorum_for_all(quorum)
                    || (has_most_answers && tally.has_quorum_for_announced(quorum))
                    || self.peers.covers_live_peers(&tally.responders)
                    || tally
                        .get_deadline(delta)
                        .is_some_and(|deadline| self.clock.has_expired(deadline)))
                {
                    return PollOutcome::Undecided;
                }
                PollOutcome::Concluded(tally.digest)
            }
        };
        if std::mem::take(&mut polling.is_open) {
            self.certify_candidates();
        }
        outcome
    }

    /// Extracts certificates from the retained polls, and drops those that can yield no more.
    fn certify_candidates(&mut self) {
        let Some(leadership) = &mut self.view.leadership else {
            return;
        };
        let polling = &mut leadership.polling;
        let mut offenders = ValidatorSet::default();
        for mut tally in std::mem::take(&mut polling.tallies) {
            let (certificate, invalid_signers) =
                tally.extract_certificate(&self.committee, |tip| polling.candidates.needs_tip(tip));
            for signer in invalid_signers {
                offenders.insert(signer);
            }
            if let Some(certificate) = certificate {
                polling.add_certificate(certificate);
            }
            if tally
                .poll
                .candidates
                .iter()
                .any(|tip| polling.candidates.needs_tip(tip))
            {
                polling.tallies.push_back(tally);
            }
        }
        for offender in offenders.iter() {
            self.mute_peer(offender, Violation::Attestation);
        }
    }
}
