//! The complete state of one account.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    Account, AccountId, AccountStatus, CurrencyCode, Digest, PublicKey, Role, SequenceSet,
    ValidatorIndex, merkle,
};

/// An account's position in order of creation, and its leaf index in the state tree.
pub type AccountIndex = u32;

/// An [`Account`] with its sequences instead of their digest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub id: AccountId,
    pub role: Role,
    pub key: PublicKey,
    pub balance: i64,
    pub credit_limit: u64,
    pub status: AccountStatus,
    pub sequences: SequenceSet,
}

impl AccountState {
    /// Creates an account with no funds, no credit and no consumed sequence.
    pub fn new(id: AccountId, role: Role, key: PublicKey) -> Self {
        Self {
            id,
            role,
            key,
            balance: 0,
            credit_limit: 0,
            status: AccountStatus::Active,
            sequences: SequenceSet::default(),
        }
    }

    /// Returns `None` for a member's account, which holds no funds.
    pub fn get_currency(&self) -> Option<CurrencyCode> {
        match self.role {
            Role::Customer { currency, .. } | Role::Issuer { currency } => Some(currency),
            Role::Member { .. } => None,
        }
    }

    /// Returns the member at which a customer's account is held.
    #[inline]
    pub fn get_member(&self) -> Option<ValidatorIndex> {
        match self.role {
            Role::Customer { member, .. } => Some(member),
            Role::Member { .. } | Role::Issuer { .. } => None,
        }
    }

    /// Returns the balance without the reserved amount.
    #[inline]
    pub fn get_available_balance(&self) -> i128 {
        i128::from(self.balance) - i128::from(self.status.get_reserved_amount())
    }

    /// Returns the heap memory of a page of reservations, or 0 for an account.
    pub fn get_page_bytes(&self) -> usize {
        size_of_val(crate::reservation_table::get_slots(self))
    }

    /// Returns the form that clients see.
    pub fn summarize_account(&self) -> Account {
        self.attach_digest(self.sequences.compute_digest())
    }

    /// Returns the state tree's leaf of each account.
    pub(crate) fn hash_leaves<'a>(accounts: impl Iterator<Item = &'a Self> + Clone) -> Vec<Digest> {
        let digests =
            SequenceSet::compute_digests(accounts.clone().map(|account| &account.sequences));
        merkle::hash_leaves(
            accounts
                .zip(digests)
                .map(|(account, digest)| account.attach_digest(digest)),
        )
    }

    fn attach_digest(&self, sequences_digest: Digest) -> Account {
        Account {
            id: self.id,
            role: self.role,
            key: self.key,
            balance: self.balance,
            credit_limit: self.credit_limit,
            status: self.status.clone(),
            sequences_digest,
        }
    }
}

const _: () = assert!(
    size_of::<AccountState>() <= 160,
    "docs/ledger.md states the memory per account"
);
