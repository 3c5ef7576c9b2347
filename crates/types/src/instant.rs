//! Instant payments: a `Reserve` sets funds aside, and a *resolution* ends the reservation.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Day, Digest, Height, IdDigest, Operation, Outcome, PaymentId, ReasonCode, Rules,
    SettlementReceipt, Transaction, ValidatorIndex, hash_result,
    merkle::{self, MerkleTree},
};

pub const DEFAULT_INSTANT_TIMEOUT_MS: u64 = 7_000;
/// Far below a day, so the claims of a `Reserve` outlast its reservation.
pub const MAX_INSTANT_TIMEOUT_MS: u64 = 3_600_000;
/// A block's resolutions are certified in groups of this size, except for the last group.
pub const RESOLUTION_GROUP_SIZE: usize = 1_024;

/// Checks a value of the parameter `instant_timeout_ms`.
pub(crate) fn check_timeout(timeout_ms: u64) -> Result<(), crate::GenesisError> {
    crate::genesis::check_range("instant_timeout_ms", timeout_ms, 1, MAX_INSTANT_TIMEOUT_MS)
}

/// Names an instant payment in an answer: the digest of any one of its ids, in big-endian order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReservationKey(pub [u8; 16]);

impl ReservationKey {
    /// `member` is that of the payer.
    pub fn new(member: ValidatorIndex, id: &PaymentId) -> Self {
        id.to_canonical().compute_digest(member).into()
    }

    /// Returns `None` unless `transaction` is a `Reserve`.
    pub fn from_transaction(transaction: &Transaction) -> Option<Self> {
        let digest = transaction.get_id_digests().first()?;
        transaction.is_instant_payment().then(|| (*digest).into())
    }
}

impl From<IdDigest> for ReservationKey {
    #[inline]
    fn from(IdDigest(digest): IdDigest) -> Self {
        Self(digest.to_be_bytes())
    }
}

/// An open reservation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub origin: ReservationOrigin,
    /// One for each distinct id of the payment.
    pub keys: [Option<ReservationKey>; 3],
    pub amount: u64,
    pub deadline_ms: u64,
}

/// The final state of a reservation, as a block's results record it. It has everything that a node's
/// indexes need, so they never have to read the earlier block of the `Reserve`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub origin: ReservationOrigin,
    /// `Settled`, `Declined` or `TimedOut`.
    pub outcome: Outcome,
    /// Present exactly if `outcome` is `Declined`.
    pub reason: Option<ReasonCode>,
}

/// The `Reserve` that has opened a reservation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReservationOrigin {
    pub transaction_id: Digest,
    pub height: Height,
    /// The transaction's index among those of its block with the outcome `Reserved`.
    pub ordinal: u32,
    pub claim_date: Day,
    /// The leaf indexes of the two accounts in the state tree.
    pub payer_index: u32,
    pub payee_index: u32,
}

impl Resolution {
    /// Builds the tree of one group. It has the result leaf of each resolution, and then a leaf that
    /// covers all their fields. That one has 32 bytes of content, so it is no transaction's result.
    pub fn build_tree(group: &[Self]) -> MerkleTree {
        let results = group.iter().map(|resolution| {
            let id = &resolution.origin.transaction_id;
            hash_result_with_reason(id, resolution.outcome, resolution.reason)
        });
        let Digest(digest) = Digest::hash_value("vatrena/6/resolutions", &group);
        MerkleTree::new(results.chain([merkle::hash_leaf(&digest, &[])]))
    }
}

/// Like [`hash_result`]. A reason follows the outcome's code.
pub(crate) fn hash_result_with_reason(
    transaction_id: &Digest,
    outcome: Outcome,
    reason: Option<ReasonCode>,
) -> Digest {
    match reason {
        Some(reason) => merkle::hash_leaf(&transaction_id.0, &crate::encode(&(outcome, reason))),
        None => hash_result(transaction_id, outcome),
    }
}

impl Rules {
    pub fn get_instant_timeout_ms(&self) -> u64 {
        self.instant_timeout_ms
            .unwrap_or(DEFAULT_INSTANT_TIMEOUT_MS)
    }

    /// Returns the last block timestamp at which a reservation can be answered, if the block that has its
    /// `Reserve` has `timestamp_ms`.
    #[inline]
    pub fn compute_deadline_ms(&self, accepted_at_ms: Option<u64>, timestamp_ms: u64) -> u64 {
        let start_ms = accepted_at_ms.map_or(timestamp_ms, |time_ms| time_ms.min(timestamp_ms));
        start_ms.saturating_add(self.get_instant_timeout_ms())
    }
}

impl Transaction {
    #[inline]
    pub fn is_instant_payment(&self) -> bool {
        matches!(self.get_body().operation, Operation::Reserve { .. })
    }
}

impl SettlementReceipt {
    /// Returns whether this is the final state of a reservation, and not the outcome of executing a transaction.
    pub fn is_resolution(&self) -> bool {
        self.transaction.is_instant_payment() && self.proof.outcome.can_end_reservation()
    }
}
