//! The leader's side of availability: candidates, polls and certified tips (A2, A4).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_types::{BatchId, BlockHeader, Digest, Signature, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{
    Attestation, Complaint, Message, Poll, SignedAttestation, Violation,
    availability::{AvailabilityCertificate, PollTally},
};

/// Concluded polls are kept for late answers. Those that end incomplete are Δ/2 apart, so this
/// covers a round trip of 2Δ twice.
const MAX_RETAINED_POLLS: usize = 8;

#[derive(Debug, Clone, Copy)]
struct Candidate {
    /// Once polled, a batch stays until it is certified. Otherwise liars could acknowledge every
    /// batch early, and each poll would name one that honest validators do not hold yet.
    polled: Option<BatchId>,
    announced: BatchId,
}

#[derive(Debug, Default)]
pub(super) struct Polling {
    candidates: BTreeMap<ValidatorIndex, Candidate>,
    /// The newest is first.
    tallies: VecDeque<PollTally>,
    /// Whether the newest poll awaits its proposal.
    is_open: bool,
    /// Per lane, the highest certified tip that is not proposed yet.
    certified_tips: BTreeMap<ValidatorIndex, (BatchId, Arc<AvailabilityCertificate>)>,
    /// Per lane, the greatest height that is proposed or certified.
    covered_heights: BTreeMap<ValidatorIndex, u64>,
    has_late_answers: bool,
    next_poll_at: Duration,
    last_timestamp_ms: u64,
}

impl Polling {
    fn is_covered(covered_heights: &BTreeMap<ValidatorIndex, u64>, tip: &BatchId) -> bool {
        tip.height <= covered_heights.get(&tip.lane).copied().unwrap_or(0)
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
            self.covered_heights.insert(tip.lane, tip.height);
            self.certified_tips
                .insert(tip.lane, (*tip, certificate.clone()));
        }
        self.remove_covered_candidates();
    }

    pub fn take_certified_tips(
        &mut self,
    ) -> impl Iterator<Item = (BatchId, Arc<AvailabilityCertificate>)> + use<> {
        std::mem::take(&mut self.certified_tips).into_values()
    }

    /// Notes the leader's own proposal, which took every certified tip.
    pub fn record_proposal(&mut self, header: &BlockHeader) {
        self.covered_heights = (0..)
            .zip(header.lanes.iter().map(|entry| entry.height))
            .collect();
        self.remove_covered_candidates();
    }

    fn remove_covered_candidates(&mut self) {
        self.candidates.retain(|_, candidate| {
            candidate
                .polled
                .take_if(|polled| Self::is_covered(&self.covered_heights, polled));
            !Self::is_covered(&self.covered_heights, &candidate.announced)
        });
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
        (self.view.leadership.as_ref()).is_some_and(|leadership| {
            !Polling::is_covered(&leadership.polling.covered_heights, tip)
        })
    }

    pub(super) fn handle_announcement(&mut self, sender: ValidatorIndex, tip: BatchId) -> Verdict {
        if tip.lane != sender {
            return Err(Violation::Lane);
        }
        if self.needs_tip(&tip)
            && let Some(polling) = self.get_polling()
        {
            let previous = polling
                .candidates
                .get(&sender)
                .and_then(|candidate| candidate.polled);
            // An announcement that is not higher withdraws the polled batch.
            let polled = previous.filter(|polled| polled.height < tip.height);
            polling.candidates.insert(
                sender,
                Candidate {
                    polled,
                    announced: tip,
                },
            );
        }
        Ok(())
    }

    /// Forgets the candidate of an owner that reconnected: it may be on another branch now.
    pub(super) fn withdraw_candidate(&mut self, owner: ValidatorIndex) {
        if let Some(polling) = self.get_polling() {
            polling.candidates.remove(&owner);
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
        if let Some(polling) = self.get_polling()
            && let Some(position) = polling
                .tallies
                .iter()
                .position(|tally| tally.digest == attestation.poll)
        {
            let tally = &mut polling.tallies[position];
            if !attestation.held.matches_poll(&tally.poll) {
                return Err(Violation::Attestation);
            }
            tally.add_attestation(SignedAttestation {
                signer,
                held: attestation.held,
                signature,
            });
            polling.has_late_answers |= position > 0 || !polling.is_open;
        }
        Ok(())
    }

    /// A2: polls the candidates if there are any and `block_interval` has passed. Returns whether it did.
    pub(super) fn start_poll(&mut self, round: u64) -> bool {
        let Some(leadership) = &mut self.view.leadership else {
            return false;
        };
        let polling = &mut leadership.polling;
        if polling.candidates.is_empty() || !self.clock.has_passed(polling.next_poll_at) {
            return false;
        }
        let live = self.peers.get_live();
        polling.candidates.retain(|&owner, candidate| {
            candidate.polled.is_none() || owner == self.index || live.contains(owner)
        });
        let candidates: Vec<_> = (polling.candidates.values_mut())
            .map(|candidate| *candidate.polled.get_or_insert(candidate.announced))
            .collect();
        if candidates.is_empty() {
            return false;
        }
        // Two polls with one digest would share their answers.
        let wall_ms = self.clock.wall_ms;
        polling.last_timestamp_ms = wall_ms + u64::from(wall_ms == polling.last_timestamp_ms);
        let poll = Poll {
            timestamp_ms: polling.last_timestamp_ms,
            candidates,
        };
        polling.tallies.truncate(MAX_RETAINED_POLLS);
        polling
            .tallies
            .push_front(PollTally::new(poll.clone(), self.clock.now));
        polling.is_open = true;
        polling.next_poll_at = self.clock.now + self.settings.block_interval;
        self.publish_message(Message::Poll { round, poll });
        true
    }

    /// A4: concludes the open poll once all candidates have q bits, or a quorum has answered and
    /// either every live peer has or Δ/2 has passed. A poll without a quorum is abandoned after 3Δ.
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
                if !(tally.has_quorum_for_all(quorum)
                    || self.peers.covers_live_peers(&tally.responders)
                    || self.clock.has_expired(tally.sent_at + delta / 2))
                {
                    return PollOutcome::Undecided;
                }
                PollOutcome::Concluded(tally.digest)
            }
        };
        let was_open = std::mem::take(&mut polling.is_open);
        if std::mem::take(&mut polling.has_late_answers) || was_open {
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
            let (certificate, invalid_signers) = tally
                .extract_certificate(&self.committee, |tip| {
                    !Polling::is_covered(&polling.covered_heights, tip)
                });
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
                .any(|tip| !Polling::is_covered(&polling.covered_heights, tip))
            {
                polling.tallies.push_back(tally);
            }
        }
        for offender in offenders.iter() {
            self.mute_peer(offender, Violation::Attestation);
        }
    }
}
