//! The polls and attestations that the current leader has sent, verified only when needed (C1).

use std::collections::VecDeque;

use vatrena_types::{BatchId, Committee, Digest, ValidatorSet};

use crate::{Poll, SignedAttestation, Violation};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Availability {
    Proven,
    /// There is no certificate, or its verification is deferred.
    Unproven,
    /// The leader sent an invalid attestation.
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
}

#[derive(Debug)]
pub(crate) struct CertificateCache {
    /// The newest is first.
    polls: VecDeque<CachedPoll>,
    capacity: usize,
}

impl CertificateCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            polls: VecDeque::new(),
            capacity,
        }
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

    /// Returns whether `batch` has q valid bits in a poll dated `min_timestamp_ms` or later.
    /// Signatures are verified only if `may_verify` allows it.
    pub fn verify_availability(
        &mut self,
        committee: &Committee,
        batch: &BatchId,
        min_timestamp_ms: u64,
        may_verify: impl FnOnce() -> bool,
    ) -> Availability {
        let quorum = committee.get_quorum();
        let Some(position) = self.polls.iter().position(|cached| {
            cached.attestations.len() >= quorum
                && cached.poll.timestamp_ms >= min_timestamp_ms
                && cached.poll.find_candidate(batch).is_some_and(|index| {
                    cached
                        .attestations
                        .iter()
                        .filter(|signed| signed.held.get_bit(index))
                        .count()
                        >= quorum
                })
        }) else {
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
