//! Receiving availability certificates from the leader (A4), and fetching and serving those that it has
//! withheld (C8).

use std::time::Duration;

use vatrena_types::{BatchId, Digest, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{
    Complaint, Message, Poll, SignedAttestation, Urgency, Violation,
    availability::{Availability, CertificateCache},
    config::RemovedRule,
    fetcher::FAN_OUT_FACTOR,
    peers::Work,
};

/// The polls that are kept per peer other than the leader.
const RELAYED_POLL_CAPACITY: usize = 16;

/// The requests for the certificates of one block.
#[derive(Debug, Default)]
pub(super) struct CertificateFetch {
    asked_peers: ValidatorSet,
    next_request_at: Duration,
}

impl Consensus {
    pub(super) fn handle_poll_part(
        &mut self,
        sender: ValidatorIndex,
        candidates: Vec<BatchId>,
    ) -> Verdict {
        match self.view.certificates.get_mut(&sender) {
            Some(cache) => cache.insert_poll_part(candidates, self.settings.validator_count),
            None => Ok(()),
        }
    }

    pub(super) fn handle_certified_poll(&mut self, sender: ValidatorIndex, poll: Poll) -> Verdict {
        if let Some(cache) = self.view.certificates.get_mut(&sender) {
            let (poll, digest) = cache.complete_poll(poll, self.settings.validator_count)?;
            cache.insert_poll(poll, digest);
        }
        Ok(())
    }

    pub(super) fn handle_availability(
        &mut self,
        sender: ValidatorIndex,
        poll: Digest,
        attestations: Vec<SignedAttestation>,
    ) -> Verdict {
        match self.view.certificates.get_mut(&sender) {
            Some(cache) => {
                self.view.answer_updates.forget_poll(poll);
                cache.insert_attestations(&self.committee, poll, attestations, sender == self.index)
            }
            None => Ok(()),
        }
    }

    pub(super) fn handle_certified_complaint(
        &mut self,
        sender: ValidatorIndex,
        complaint: &Complaint,
    ) -> Verdict {
        if sender != self.view.leader {
            return Ok(());
        }
        self.handle_certified_poll(sender, complaint.poll.clone())?;
        let digest = complaint.poll.compute_digest();
        self.handle_availability(sender, digest, complaint.list_attestations())
    }

    pub(super) fn has_certificate(&mut self, tip: &BatchId) -> bool {
        self.find_certificate_source(tip).is_some()
    }

    /// Returns a validator that has sent a valid and unexpired certificate for `tip`.
    fn find_certificate_source(&mut self, tip: &BatchId) -> Option<ValidatorIndex> {
        let min_timestamp_ms = self.get_min_poll_timestamp_ms();
        let (source, availability) =
            self.view
                .certificates
                .iter_mut()
                .find_map(|(&source, cache)| {
                    let may_verify = || {
                        self.verification_allowance
                            .take_certificate(&mut self.clock)
                    };
                    let availability = cache.verify_availability(
                        &self.committee,
                        tip,
                        min_timestamp_ms,
                        may_verify,
                    );
                    (availability != Availability::Unproven).then_some((source, availability))
                })?;
        if availability == Availability::Forged {
            self.mute_peer(source, Violation::Attestation);
            self.clock.schedule_tick(self.clock.now);
            return None;
        }
        Some(source)
    }

    fn get_min_poll_timestamp_ms(&self) -> u64 {
        self.clock
            .wall_ms
            .saturating_sub(self.settings.availability_ttl_ms)
    }

    /// Asks 1, 4, 16 and then all further senders of an echo for the certificates that its block lacks.
    pub(super) fn request_certificates(&mut self) {
        let min_timestamp_ms = self.get_min_poll_timestamp_ms();
        let view = &mut self.view;
        let first_round = view
            .get_round_after(view.last_accepted)
            .max(view.first_votable_round);
        let mut requests = Vec::new();
        for (_, state) in view.rounds.range_mut(first_round..) {
            let fetch = &mut state.certificate_fetch;
            let peers = state
                .echoes
                .intersect(&self.peers.get_connected())
                .subtract(&fetch.asked_peers);
            let due_at = fetch
                .next_request_at
                .max(state.recorded_at + self.settings.hop / 2);
            if let Some(received) = &state.received
                && !peers.is_empty()
                && !self.settings.is_removed(RemovedRule::CertificateRelay)
                && self.clock.has_passed(due_at)
            {
                fetch.next_request_at = self.clock.now + self.settings.hop;
                let is_missing = |tip: &BatchId| {
                    let mut caches = view.certificates.values();
                    !self.holdings.holds_batch(tip)
                        && !caches.any(|cache| {
                            cache.has_certificate(&self.committee, tip, min_timestamp_ms)
                        })
                };
                let tips = received
                    .header
                    .iter_advanced_lanes()
                    .map(|(lane, entry)| entry.get_tip_id(lane));
                let tips: Vec<_> = tips
                    .filter(is_missing)
                    .take(self.settings.validator_count)
                    .collect();
                if !tips.is_empty() {
                    let count = (FAN_OUT_FACTOR - 1) * fetch.asked_peers.len() + 1;
                    let recipients: ValidatorSet = peers.iter().take(count).collect();
                    fetch.asked_peers = fetch.asked_peers.iter().chain(recipients.iter()).collect();
                    requests.push((recipients, tips));
                }
            }
        }
        for (recipients, tips) in requests {
            for peer in recipients.iter() {
                self.view
                    .certificates
                    .entry(peer)
                    .or_insert_with(|| CertificateCache::new(RELAYED_POLL_CAPACITY));
            }
            self.multicast_message(
                recipients,
                Message::AvailabilityRequest(tips),
                Urgency::Urgent,
            );
        }
    }

    /// Sends verified certificates for `tips`, as far as the limits on one input and on the peer allow.
    pub(super) fn handle_availability_request(&mut self, sender: ValidatorIndex, tips: &[BatchId]) {
        if !self.admit_work(sender, Work::AvailabilityRequest) {
            return;
        }
        let (min_timestamp_ms, now) = (self.get_min_poll_timestamp_ms(), self.clock.now);
        for tip in tips {
            // The block is not delivered here, and a search for each further tip would cost as much.
            let Some(source) = self.find_certificate_source(tip) else {
                return;
            };
            let messages = self
                .view
                .certificates
                .get_mut(&source)
                .map_or_else(Vec::new, |cache| {
                    cache.relay_certificate(&self.committee, tip, min_timestamp_ms, sender)
                });
            let limiter = self.peers.get_limiter(sender, Work::CertificateRelay);
            if !limiter.try_consume_tokens(now, messages.len() as u64) {
                return;
            }
            for message in messages {
                self.send_message(sender, message);
            }
        }
    }
}
