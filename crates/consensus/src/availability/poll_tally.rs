//! The leader's count of the answers to one poll, and the certificates that it extracts (A4).

use std::{cmp::Reverse, sync::Arc, time::Duration};

use vatrena_types::{BatchId, Committee, Digest, ValidatorIndex, ValidatorSet};

use super::{Origin, Selection};
use crate::{Complaint, Poll, SignedAttestation};

/// Verified attestations that give each of `tips` q bits.
#[derive(Debug)]
pub(crate) struct AvailabilityCertificate {
    pub poll: Poll,
    pub digest: Digest,
    pub tips: Vec<BatchId>,
    pub attestations: Vec<SignedAttestation>,
    /// The validators that are known to have the poll.
    pub responders: ValidatorSet,
    /// If present, it carries the poll and the attestations in one message.
    pub complaint: Option<Arc<Complaint>>,
}

impl AvailabilityCertificate {
    pub fn from_complaint(complaint: Arc<Complaint>) -> Self {
        Self {
            poll: complaint.poll.clone(),
            digest: complaint.certificate.statement.poll,
            tips: complaint.poll.candidates.clone(),
            attestations: Vec::new(),
            responders: ValidatorSet::default(),
            complaint: Some(complaint),
        }
    }
}

#[derive(Debug)]
pub(crate) struct PollTally {
    pub poll: Poll,
    pub digest: Digest,
    pub sent_at: Duration,
    /// When the q-th answer arrived.
    quorum_at: Option<Duration>,
    /// Everyone who answered, validly or not.
    pub responders: ValidatorSet,
    attestations: Vec<SignedAttestation>,
    verified: ValidatorSet,
    /// Per candidate, the bits in `attestations`.
    bit_counts: Vec<usize>,
    origins: Vec<Origin>,
}

impl PollTally {
    pub fn new(timestamp_ms: u64, selection: Selection, sent_at: Duration) -> Self {
        let (candidates, origins) = selection.into_iter().unzip();
        let poll = Poll {
            timestamp_ms,
            candidates,
        };
        Self {
            origins,
            digest: poll.compute_digest(),
            bit_counts: vec![0; poll.candidates.len()],
            poll,
            sent_at,
            quorum_at: None,
            responders: ValidatorSet::default(),
            attestations: Vec::new(),
            verified: ValidatorSet::default(),
        }
    }

    /// Counts a validator's first answer. Its signature is verified only if a certificate needs it.
    pub fn add_attestation(
        &mut self,
        attestation: SignedAttestation,
        quorum: usize,
        now: Duration,
    ) {
        if self.responders.insert(attestation.signer) {
            self.insert_attestation(attestation);
            if self.responders.len() == quorum {
                self.quorum_at = Some(now);
            }
        }
    }

    /// Counts a responder's updated answer instead of its last one. The poll must be open, so that no
    /// update causes a further verification.
    pub fn replace_attestation(&mut self, attestation: SignedAttestation) {
        self.remove_attestations(&[attestation.signer]);
        self.verified.remove(attestation.signer);
        self.insert_attestation(attestation);
    }

    fn insert_attestation(&mut self, attestation: SignedAttestation) {
        for (index, count) in self.bit_counts.iter_mut().enumerate() {
            *count += usize::from(attestation.held.get_bit(index));
        }
        self.attestations.push(attestation);
    }

    /// Returns until when to wait for further answers, once a quorum has answered. The first q
    /// answers rarely give every candidate q bits, so the rest get time in proportion.
    pub fn get_grace_deadline(&self, min_grace_period: Duration) -> Option<Duration> {
        let quorum_at = self.quorum_at?;
        Some(quorum_at + ((quorum_at - self.sent_at) / 2).max(min_grace_period))
    }

    pub fn has_quorum_for_all(&self, quorum: usize) -> bool {
        self.bit_counts.iter().all(|count| *count >= quorum)
    }

    /// Like [`Self::has_quorum_for_all`], but ignores the early tips.
    pub fn has_quorum_for_announced(&self, quorum: usize) -> bool {
        (self.bit_counts.iter().zip(&self.origins))
            .all(|(count, origin)| *count >= quorum || *origin != Origin::Announced)
    }

    /// Returns whether late answers could be worth a certificate of their own, which the leader must
    /// send to everyone. An early tip that failed among a quorum of answers is left to the next poll.
    pub fn awaits_answers(&self, quorum: usize, is_needed: impl Fn(&BatchId) -> bool) -> bool {
        (self
            .poll
            .candidates
            .iter()
            .zip(&self.origins)
            .zip(&self.bit_counts))
        .any(|((tip, origin), count)| {
            is_needed(tip)
                && (*origin == Origin::Announced
                    || self.responders.len() < quorum
                    || *count >= quorum)
        })
    }

    /// Iterates over the lane and age of each early tip, and whether it has q bits.
    pub fn iter_early_outcomes(
        &self,
        quorum: usize,
    ) -> impl Iterator<Item = (ValidatorIndex, Duration, bool)> {
        self.origins
            .iter()
            .enumerate()
            .filter_map(move |(index, origin)| match *origin {
                Origin::Early(age) => Some((
                    self.poll.candidates[index].lane,
                    age,
                    self.bit_counts[index] >= quorum,
                )),
                Origin::Announced => None,
            })
    }

    /// Certifies each lane's highest candidate that has q valid bits and satisfies `is_needed`. Also returns the
    /// senders of invalid signatures, whose answers are discarded.
    pub fn extract_certificate(
        &mut self,
        committee: &Committee,
        is_needed: impl Fn(&BatchId) -> bool,
    ) -> (Option<AvailabilityCertificate>, Vec<ValidatorIndex>) {
        let mut offenders = Vec::new();
        loop {
            let mut indexes: Vec<_> = (0..self.bit_counts.len())
                .rev()
                .filter(|&index| self.bit_counts[index] >= committee.get_quorum())
                .filter(|&index| is_needed(&self.poll.candidates[index]))
                .collect();
            indexes.dedup_by_key(|index| self.poll.candidates[*index].lane);
            if indexes.is_empty() {
                return (None, offenders);
            }
            let certificate = self.select_attestations(&indexes, committee.get_quorum());
            // After one failure all answers are verified, so that Byzantine validators cannot force many passes.
            let suspects = if offenders.is_empty() {
                &certificate.attestations
            } else {
                &self.attestations
            };
            let unverified: Vec<_> = (suspects.iter())
                .filter(|signed| !self.verified.contains(signed.signer))
                .map(|signed| signed.expand_statement(self.digest))
                .collect();
            let invalid_signers = committee.find_invalid_statements(&unverified);
            for signed in suspects {
                self.verified.insert(signed.signer);
            }
            if invalid_signers.is_empty() {
                return (Some(certificate), offenders);
            }
            self.remove_attestations(&invalid_signers);
            offenders.extend(invalid_signers);
        }
    }

    /// Greedily selects few attestations that give each of the candidates at `indexes` q bits.
    fn select_attestations(&self, indexes: &[usize], quorum: usize) -> AvailabilityCertificate {
        let mut ranked: Vec<_> = self
            .attestations
            .iter()
            .map(|signed| {
                (
                    indexes
                        .iter()
                        .filter(|&&index| signed.held.get_bit(index))
                        .count(),
                    signed,
                )
            })
            .collect();
        ranked.sort_by_key(|(coverage, _)| Reverse(*coverage));
        let mut missing_counts = vec![quorum; indexes.len()];
        let mut attestations = Vec::new();
        for (_, signed) in &ranked {
            let mut is_useful = false;
            for (&index, missing_count) in indexes.iter().zip(&mut missing_counts) {
                if *missing_count > 0 && signed.held.get_bit(index) {
                    *missing_count -= 1;
                    is_useful = true;
                }
            }
            if is_useful {
                attestations.push((*signed).clone());
            }
        }
        AvailabilityCertificate {
            poll: self.poll.clone(),
            digest: self.digest,
            tips: indexes
                .iter()
                .map(|&index| self.poll.candidates[index])
                .collect(),
            attestations,

            responders: self.responders,
            complaint: None,
        }
    }

    fn remove_attestations(&mut self, signers: &[ValidatorIndex]) {
        for removed in self
            .attestations
            .extract_if(.., |signed| signers.contains(&signed.signer))
        {
            for (index, count) in self.bit_counts.iter_mut().enumerate() {
                *count -= usize::from(removed.held.get_bit(index));
            }
        }
    }
}
