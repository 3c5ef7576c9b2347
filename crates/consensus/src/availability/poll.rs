//! Polls, attestations and complaints, as they appear on the wire.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BatchId, Certificate, Committee, Digest, Signature, Statement, ValidatorIndex,
};

use crate::{Message, get_message_limit};

/// The lanes share the sum of these.
pub(super) const POLL_CANDIDATES_PER_LANE: usize = 3;
/// An upper bound of the bytes of [`crate::Message::Poll`] other than its candidates.
const POLL_OVERHEAD_BYTES: usize = 32;
/// An upper bound of the bytes of [`Message::Availability`] other than its attestations.
const AVAILABILITY_OVERHEAD_BYTES: usize = 64;
/// The encoded size of a [`BatchId`].
const CANDIDATE_BYTES: usize = 42;

/// Asks which of the candidates a validator holds.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    pub timestamp_ms: u64,
    /// In ascending order.
    pub candidates: Vec<BatchId>,
}

impl Poll {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("vatrena/1/poll", self)
    }

    pub(crate) fn get_age_ms(&self, wall_ms: u64) -> u64 {
        wall_ms.saturating_sub(self.timestamp_ms)
    }

    pub(crate) fn get_capacity(validator_count: usize) -> usize {
        (POLL_CANDIDATES_PER_LANE * validator_count).max(Self::get_part_length(validator_count))
    }

    /// Returns how many candidates fit into one message.
    fn get_part_length(validator_count: usize) -> usize {
        (get_message_limit(validator_count) - POLL_OVERHEAD_BYTES) / CANDIDATE_BYTES
    }

    /// Returns the messages that carry the poll: any [`Message::PollPart`], and then `build_last` of
    /// the remaining candidates.
    pub(crate) fn split_messages(
        &self,
        validator_count: usize,
        build_last: impl FnOnce(Self) -> Message,
    ) -> Vec<Message> {
        let mut parts = self
            .candidates
            .chunks(Self::get_part_length(validator_count));
        let last = Self {
            timestamp_ms: self.timestamp_ms,
            candidates: parts.next_back().unwrap_or_default().to_vec(),
        };
        let parts = parts.map(|part| Message::PollPart(part.to_vec()));
        parts.chain([build_last(last)]).collect()
    }

    pub(crate) fn is_well_formed(&self, validator_count: usize) -> bool {
        self.candidates.len() <= Self::get_capacity(validator_count)
            && self.candidates.is_sorted_by(|left, right| left < right)
            && self
                .candidates
                .last()
                .is_some_and(|last| usize::from(last.lane) < validator_count)
    }

    /// Returns the position of `batch` among the candidates.
    pub(crate) fn find_candidate(&self, batch: &BatchId) -> Option<usize> {
        self.candidates.binary_search(batch).ok()
    }

    /// Returns the candidate of a poll that has exactly one.
    pub(crate) fn get_only_candidate(&self) -> Option<BatchId> {
        match self.candidates[..] {
            [candidate] => Some(candidate),
            _ => None,
        }
    }
}

/// One bit per candidate of a poll, least significant first.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bitmap(pub Vec<u8>);

impl Bitmap {
    pub fn get_bit(&self, index: usize) -> bool {
        self.0
            .get(index / 8)
            .is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub(crate) fn matches_poll(&self, poll: &Poll) -> bool {
        self.0.len() == poll.candidates.len().div_ceil(8)
    }
}

impl FromIterator<bool> for Bitmap {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Self {
        let mut bytes = Vec::new();
        for (index, bit) in bits.into_iter().enumerate() {
            bytes.resize(index / 8 + 1, 0);
            bytes[index / 8] |= u8::from(bit) << (index % 8);
        }
        Self(bytes)
    }
}

/// The signer holds these candidates of the poll.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The poll's digest.
    pub poll: Digest,
    pub held: Bitmap,
}

impl Statement for Attestation {
    const DOMAIN: &'static str = "vatrena/1/attestation";
}

impl Attestation {
    /// Returns the attestation of a validator that holds every candidate of `poll`.
    pub fn attest_all(poll: &Poll) -> Self {
        Self {
            poll: poll.compute_digest(),
            held: poll.candidates.iter().map(|_| true).collect(),
        }
    }
}

/// An attestation within an availability certificate, which names the poll once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAttestation {
    pub signer: ValidatorIndex,
    pub held: Bitmap,
    pub signature: Signature,
}

impl SignedAttestation {
    /// Splits `attestations` of the poll with digest `poll` into messages within the size limit.
    pub(crate) fn split_messages(
        attestations: &[Self],
        poll: Digest,
        validator_count: usize,
    ) -> impl Iterator<Item = Message> {
        let part_length = (get_message_limit(validator_count) - AVAILABILITY_OVERHEAD_BYTES)
            / Self::get_max_size(validator_count);
        attestations
            .chunks(part_length)
            .map(move |part| Message::Availability {
                poll,
                attestations: part.to_vec(),
            })
    }

    /// Returns an upper bound of the encoded size.
    fn get_max_size(validator_count: usize) -> usize {
        size_of::<ValidatorIndex>()
            + size_of::<u32>()
            + Poll::get_capacity(validator_count).div_ceil(8)
            + size_of::<Signature>()
    }

    /// Returns the signer, statement and signature, for the poll with digest `poll`.
    pub(crate) fn expand_statement(
        &self,
        poll: Digest,
    ) -> (ValidatorIndex, Attestation, Signature) {
        let held = self.held.clone();
        (self.signer, Attestation { poll, held }, self.signature)
    }
}

/// An availability certificate for a single batch, with which its owner demands that it be ordered.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub poll: Poll,
    pub certificate: Certificate<Attestation>,
}

impl Complaint {
    pub(crate) fn list_attestations(&self) -> Vec<SignedAttestation> {
        let convert_signature = |&(signer, signature)| SignedAttestation {
            signer,
            held: self.certificate.statement.held.clone(),
            signature,
        };
        (self.certificate.signatures.iter().map(convert_signature)).collect()
    }

    #[must_use]
    pub(crate) fn verify_certificate(&self, committee: &Committee) -> bool {
        self.certificate.statement == Attestation::attest_all(&self.poll)
            && self.certificate.verify_quorum(committee).is_ok()
    }
}
