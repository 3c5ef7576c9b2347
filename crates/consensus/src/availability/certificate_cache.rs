//! The polls and attestations that one peer has sent in this view, verified only when needed (C1).

use std::collections::VecDeque;

use vatrena_types::{BatchId, Committee, Digest, ValidatorIndex, ValidatorSet};

use crate::{Message, Poll, SignedAttestation, Violation};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Availability {
    Proven,
    /// There is no certificate, or its verification is deferred.
    Unproven,
    /// The peer sent an invalid attestation.
    Forged,
}

#[derive(Debug)]
struct CachedPoll {
    poll: Poll,
    digest: Digest,
    signers: ValidatorSet,
    attestations: Vec<SignedAttestation>,
    /// The length of the verified prefix of `attestations`.
    verified_count: usize,
    relayed_to: ValidatorSet,
}

#[derive(Debug)]
pub(crate) struct CertificateCache {
    /// The newest is first.
    polls: VecDeque<CachedPoll>,
    capacity: usize,
    /// The leading candidates of the poll that is arriving.
    pub poll_prefix: Vec<BatchId>,
}

impl CertificateCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            polls: VecDeque::new(),
            capacity,
            poll_prefix: Vec::new(),
        }
    }

    pub fn insert_poll_part(
        &mut self,
        candidates: Vec<BatchId>,
        validator_count: usize,
    ) -> Result<(), Violation> {
        if self.poll_prefix.len() >= Poll::get_capacity(validator_count) {
            return Err(Violation::Poll);
        }
        self.poll_prefix.extend(candidates);
        Ok(())
    }

    /// Prepends the parts that preceded `poll`, and returns it with its digest if it is well-formed.
    pub fn complete_poll(
        &mut self,
        mut poll: Poll,
        validator_count: usize,
    ) -> Result<(Poll, Digest), Violation> {
        poll.candidates.splice(..0, self.poll_prefix.drain(..));
        if !poll.is_well_formed(validator_count) {
            return Err(Violation::Poll);
        }
        let digest = poll.compute_digest();
        Ok((poll, digest))
    }

    /// Adds a well-formed poll, and evicts the oldest if the cache is full.
    pub fn insert_poll(&mut self, poll: Poll, digest: Digest) {
        if self.polls.iter().all(|cached| cached.digest != digest) {
            self.polls.truncate(self.capacity - 1);
            self.polls.push_front(CachedPoll {
                poll,
                digest,
                signers: ValidatorSet::default(),
                attestations: Vec::new(),
                verified_count: 0,
                relayed_to: ValidatorSet::default(),
            });
        }
    }

    /// Adds attestations of a cached poll. `is_verified` is for the leader's own copy.
    pub fn insert_attestations(
        &mut self,
        committee: &Committee,
        digest: Digest,
        attestations: Vec<SignedAttestation>,
        is_verified: bool,
    ) -> Result<(), Violation> {
        let Some(cached) = self.polls.iter_mut().find(|cached| cached.digest == digest) else {
            return Ok(());
        };
        for signed in attestations {
            if committee.get_key(signed.signer).is_none() || !signed.held.matches_poll(&cached.poll)
            {
                return Err(Violation::Attestation);
            }
            if cached.signers.insert(signed.signer) {
                cached.attestations.push(signed);
            }
        }
        if is_verified {
            cached.verified_count = cached.attestations.len();
        }
        Ok(())
    }

    /// Returns the position of a poll dated `min_timestamp_ms` or later in which `batch` has q bits.
    fn find_poll(
        &self,
        committee: &Committee,
        batch: &BatchId,
        min_timestamp_ms: u64,
    ) -> Option<usize> {
        let quorum = committee.get_quorum();
        self.polls.iter().position(|cached| {
            cached.attestations.len() >= quorum
                && cached.poll.timestamp_ms >= min_timestamp_ms
                && cached.poll.find_candidate(batch).is_some_and(|index| {
                    let attestations = cached.attestations.iter();
                    attestations
                        .filter(|signed| signed.held.get_bit(index))
                        .count()
                        >= quorum
                })
        })
    }

    /// Like [`Self::verify_availability`], but verifies nothing.
    pub fn has_certificate(
        &self,
        committee: &Committee,
        batch: &BatchId,
        min_timestamp_ms: u64,
    ) -> bool {
        self.find_poll(committee, batch, min_timestamp_ms).is_some()
    }

    /// Returns the messages of the verified certificate of `batch`, unless `peer` has already got them.
    pub fn relay_certificate(
        &mut self,
        committee: &Committee,
        batch: &BatchId,
        min_timestamp_ms: u64,
        peer: ValidatorIndex,
    ) -> Vec<Message> {
        let Some(position) = self.find_poll(committee, batch, min_timestamp_ms) else {
            return Vec::new();
        };
        let (cached, validator_count) = (&mut self.polls[position], committee.get_size());
        if !cached.relayed_to.insert(peer) {
            return Vec::new();
        }
        let verified = &cached.attestations[..cached.verified_count];
        let mut messages = cached
            .poll
            .split_messages(validator_count, Message::CertifiedPoll);
        messages.extend(SignedAttestation::split_messages(
            verified,
            cached.digest,
            validator_count,
        ));
        messages
    }

    /// Returns whether `batch` has q valid bits in a poll dated `min_timestamp_ms` or later.
    /// Signatures are verified only if `may_verify` allows it.
    pub fn verify_availability(
        &mut self,
        committee: &Committee,
        batch: &BatchId,
        min_timestamp_ms: u64,
        may_verify: impl FnOnce() -> bool,
    ) -> Availability {
        let Some(position) = self.find_poll(committee, batch, min_timestamp_ms) else {
            return Availability::Unproven;
        };
        let cached = &mut self.polls[position];
        let unverified = &cached.attestations[cached.verified_count..];
        if unverified.is_empty() {
            return Availability::Proven;
        }
        if !may_verify() {
            return Availability::Unproven;
        }
        let statements: Vec<_> = (unverified.iter())
            .map(|signed| signed.expand_statement(cached.digest))
            .collect();
        if !committee.verify_statements(&statements) {
            self.polls.clear();
            return Availability::Forged;
        }
        cached.verified_count = cached.attestations.len();
        Availability::Proven
    }
}
