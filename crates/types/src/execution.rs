//! Execution outcomes and the statements that validators sign about them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Digest, Statement, merkle};

/// What executing one transaction did.
///
/// Codes below 128 consume the (payer, sequence) and are final. The others leave the ledger
/// unchanged, and the same transaction may still take effect later, so they yield no receipt.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Outcome {
    Settled = 0,
    InsufficientFunds = 1,
    UnknownAccount = 2,
    CurrencyMismatch = 3,
    PayerFrozen = 4,
    PayeeFrozen = 5,
    InvalidAmount = 6,
    NotPermitted = 7,
    AccountExists = 8,
    InvalidKey = 9,
    UnknownCurrency = 10,
    SequenceUsed = 128,
    UnknownPayer = 129,
    WrongKey = 130,
    Expired = 131,
    SequenceRetired = 132,
}

impl Outcome {
    pub fn consumes_sequence(self) -> bool {
        (self as u8) < 128
    }
}

impl std::fmt::Display for Outcome {
    /// Writes the snake-case name.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}

/// Returns a transaction's leaf in the result tree of its batch.
pub fn hash_result(transaction_id: &Digest, outcome: Outcome) -> Digest {
    merkle::hash_leaf(&transaction_id.0, &[outcome as u8])
}

/// Returns a batch's leaf in the result tree of its block.
pub fn hash_batch_results(batch_results_root: &Digest) -> Digest {
    merkle::hash_leaf(&batch_results_root.0, &[])
}

/// The outcomes of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ResultHeader {
    pub height: u64,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over [`hash_batch_results`] of the block's batches in execution order.
    pub results_root: Digest,
}

impl Statement for ResultHeader {
    const DOMAIN: &'static str = "vatrena/1/results";
}

/// The accounts after one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateHeader {
    pub height: u64,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over the leaves of all accounts in order of creation.
    pub accounts_root: Digest,
}

impl Statement for StateHeader {
    const DOMAIN: &'static str = "vatrena/1/state";
}

pub type ResultCertificate = Certificate<ResultHeader>;
pub type StateCertificate = Certificate<StateHeader>;
