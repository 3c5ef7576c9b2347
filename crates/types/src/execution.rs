//! Execution outcomes and the statements that validators sign about them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Digest, Height, Statement, StatementScope, merkle};

/// What executing one transaction did.
///
/// Codes below 128 consume the transaction's [`Claim`](crate::Claim)s and are final. The others leave the ledger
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
    /// The operation took effect.
    Settled = 0,
    /// The amount exceeds the balance plus the credit limit; for a redemption, the balance.
    InsufficientFunds = 1,
    /// The payee, or the account that the operation names, does not exist.
    UnknownAccount = 2,
    /// The payment's currency is not that of both accounts.
    CurrencyMismatch = 3,
    /// The account that signs, or that would be debited, is frozen.
    PayerFrozen = 4,
    /// The account that would be credited is frozen.
    PayeeFrozen = 5,
    /// The amount is zero, or a balance or limit would leave the range of ±(2^63 - 1).
    InvalidAmount = 6,
    /// The roles of the accounts do not allow the operation.
    NotPermitted = 7,
    /// An account with that name exists.
    AccountExists = 8,
    /// The new key has small order, or is the issuer's other key.
    InvalidKey = 9,
    /// The genesis file does not list the currency.
    UnknownCurrency = 10,
    /// The debtor agent is not a routing id of the payer's member.
    WrongDebtorAgent = 11,
    /// The creditor agent is not a routing id of the payee's member.
    WrongCreditorAgent = 12,
    /// The account name belongs to another member, or is an IBAN outside the member's prefixes.
    ForeignAccount = 13,
    /// The member has the maximum number of accounts, or of revoked credentials; or the issuer, of approvals in the block.
    MemberLimit = 14,
    /// The directory is malformed, lists a stranger or has overlapping profiles.
    InvalidDirectory = 15,
    /// The remittance is not a valid [`Approval`](crate::Approval) by the issuer's second key.
    NotApproved = 16,
    /// The change is malformed, is not valid for the next epoch, or follows one that is approved.
    InvalidChange = 17,
    /// An earlier transaction, possibly the same one, consumed the sequence.
    SequenceUsed = 128,
    /// The payer's account does not exist.
    UnknownPayer = 129,
    /// The signing key is not the payer's current key.
    WrongKey = 130,
    /// The block's timestamp is later than `expires_at_ms`.
    Expired = 131,
    /// The sequence is in or below a retired gap. An earlier transaction may have consumed it.
    SequenceRetired = 132,
    /// An earlier transaction, possibly the same one, consumed the UETR or the reference.
    IdUsed = 133,
    /// The payer is not a customer of the member that the details name.
    WrongMember = 134,
    /// The sequence would start a new range, and the payer's member has the maximum number of ranges.
    SequenceLimit = 135,
    /// The network forgets ids, and the business date is missing, in the future, or so old that an
    /// earlier attempt may have taken effect.
    DateOutOfRange = 136,
}

impl Outcome {
    /// Returns whether the transaction consumed its sequence, or its ids.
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

/// Returns [`hash_result`] of each (transaction id, outcome).
pub fn hash_results(results: impl IntoIterator<Item = (Digest, Outcome)>) -> Vec<Digest> {
    merkle::hash_leaves(results)
}

/// Returns a batch's leaf in the result tree of its block.
pub fn hash_batch_results(batch_results_root: &Digest) -> Digest {
    merkle::hash_leaf(&batch_results_root.0, &[])
}

/// The outcomes of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ResultHeader {
    pub height: Height,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over [`hash_batch_results`] of the block's batches in execution order.
    pub results_root: Digest,
}

impl Statement for ResultHeader {
    const DOMAIN: &'static str = "vatrena/1/results";
    const IS_RECERTIFIABLE: bool = true;

    fn get_scope(&self) -> StatementScope {
        StatementScope::Block(self.height)
    }
}

/// The accounts after one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateHeader {
    pub height: Height,
    pub block_hash: Digest,
    pub timestamp_ms: u64,
    /// The root over the leaves of all accounts in order of creation.
    pub accounts_root: Digest,
}

impl Statement for StateHeader {
    const DOMAIN: &'static str = "vatrena/1/state";
    const IS_RECERTIFIABLE: bool = true;

    fn get_scope(&self) -> StatementScope {
        StatementScope::Block(self.height)
    }
}

pub type ResultCertificate = Certificate<ResultHeader>;
pub type StateCertificate = Certificate<StateHeader>;
