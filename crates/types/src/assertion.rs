//! Statements about the log that have no Merkle proof. Validators sign them on demand, each after
//! checking its own copy of the log, and q signatures include that of an honest one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Certificate, Claim, Day, Digest, FeedCursor, FeedSubject, Height, Statement,
};

/// Chosen at random by the client that asks, so that no signature predates its call.
pub type AbsenceNonce = [u8; 16];

#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Predicate {
    /// No account has `name`.
    AccountAbsent {
        nonce: AbsenceNonce,
        name: AccountId,
    },
    /// No transaction has consumed `claim` for a payment of `business_date`; day 0 stands for any date.
    ClaimUnused {
        nonce: AbsenceNonce,
        claim: Claim,
        business_date: Day,
    },
    /// The entries of the feed of `subject` in `start..end` are exactly those whose positions have this
    /// [digest](FeedCursor::hash_positions), with or without [their results](FeedCursor::hash_entries).
    FeedRange {
        subject: FeedSubject,
        start: FeedCursor,
        end: FeedCursor,
        positions_digest: Digest,
    },
}

/// `predicate` holds in the log up to the finalized block that has `height` and `timestamp_ms`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Assertion {
    pub height: Height,
    pub timestamp_ms: u64,
    pub predicate: Predicate,
}

impl Statement for Assertion {
    const DOMAIN: &'static str = "vatrena/4/assertion";
    const IS_BOUND_TO_RECOVERY: bool = true;
}

/// It has q signatures of the latest known epoch. f + 1 would not do: for even n, that many validators
/// may be faulty after one addition, and a client need not know of it.
pub type AssertionCertificate = Certificate<Assertion>;
