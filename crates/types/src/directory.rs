//! The directory of members: their routing ids, their account numbers and their limits.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, CurrencyCode, Digest, NameError, account::define_validated_text};

/// The limit of a member whose profile states none.
pub const DEFAULT_MAX_ACCOUNTS: u32 = 100_000;
/// An encoded directory fits the transaction that approves it.
pub const MAX_DIRECTORY_BYTES: usize = 65_000;

const MAX_ROUTING_ID_LENGTH: usize = 35;
const BIC_LENGTH: usize = 8;
const BRANCH_CODE_LENGTH: usize = 3;
const MIN_IBAN_LENGTH: usize = 15;

define_validated_text!(
    /// A BIC, or a member id in a clearing system, in uppercase. A head office's BIC has 8 characters.
    RoutingId
);

impl RoutingId {
    fn normalize_text(text: &str) -> Result<String, NameError> {
        if !(1..=MAX_ROUTING_ID_LENGTH).contains(&text.len())
            || !text.bytes().all(|byte| byte.is_ascii_alphanumeric())
        {
            return Err(NameError::RoutingId(text.to_owned()));
        }
        let id = Self(text.to_ascii_uppercase());
        Ok(match id.split_branch_code() {
            Some((bic, "XXX")) => bic.to_owned(),
            _ => id.0,
        })
    }

    /// Splits a BIC of 11 characters. ISO 9362 has the letters of a country code at indexes 4 and 5.
    pub(crate) fn split_branch_code(&self) -> Option<(&str, &str)> {
        let is_branch = self.0.len() == BIC_LENGTH + BRANCH_CODE_LENGTH
            && self.0.as_bytes()[4..6].iter().all(u8::is_ascii_alphabetic);
        is_branch.then(|| self.0.split_at(BIC_LENGTH))
    }

    /// Returns whether `agent` is this id, or a branch of this BIC.
    pub fn covers_agent(&self, agent: &Self) -> bool {
        self == agent
            || agent
                .split_branch_code()
                .is_some_and(|(bic, _)| bic == self.0)
    }

    /// Returns whether one of the two ids covers the other.
    pub fn overlaps_id(&self, other: &Self) -> bool {
        self.covers_agent(other) || other.covers_agent(self)
    }
}

define_validated_text!(
    /// The start of account names, in any letter case. `?` stands for any one character, such as a
    /// check digit of an IBAN.
    AccountPrefix
);

impl AccountPrefix {
    fn normalize_text(text: &str) -> Result<String, NameError> {
        match text.replace('?', "0").parse::<AccountId>() {
            Ok(_) => Ok(text.to_ascii_uppercase()),
            Err(_) => Err(NameError::AccountPrefix(text.to_owned())),
        }
    }

    pub fn matches_account(&self, account: &AccountId) -> bool {
        account.as_bytes().len() >= self.0.len() && self.overlaps_pattern(account.as_bytes())
    }

    /// Returns whether some name starts with both this prefix and `pattern`.
    fn overlaps_pattern(&self, pattern: &[u8]) -> bool {
        self.0.bytes().zip(pattern).all(|(left, right)| {
            left == b'?' || *right == b'?' || left == right.to_ascii_uppercase()
        })
    }
}

/// Returns a name like `bank-b.EUR`, or `None` if it would be too long. A change can substitute it; see
/// [`crate::Genesis::find_settlement_account`].
pub fn derive_settlement_account(member: AccountId, currency: CurrencyCode) -> Option<AccountId> {
    format!("{member}.{currency}").parse().ok()
}

/// Returns whether `name` has the shape of ISO 13616, in any letter case.
pub(crate) fn has_iban_shape(name: &[u8]) -> bool {
    name.len() >= MIN_IBAN_LENGTH
        && name[..2].iter().all(u8::is_ascii_alphabetic)
        && name[2..4].iter().all(u8::is_ascii_digit)
        && name[4..].iter().all(u8::is_ascii_alphanumeric)
}

/// What the members have agreed about one of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberProfile {
    /// The name of the member's validator.
    pub name: AccountId,
    #[serde(default)]
    pub routing_ids: Vec<RoutingId>,
    /// Only this member may open an account whose name starts with one of these.
    #[serde(default)]
    pub account_prefixes: Vec<AccountPrefix>,
    /// Bounds the member's customer accounts, and with them its share of every node's memory.
    #[serde(default = "get_default_max_accounts")]
    pub max_accounts: u32,
}

fn get_default_max_accounts() -> u32 {
    DEFAULT_MAX_ACCOUNTS
}

impl MemberProfile {
    /// Returns the profile of a member that the directory does not list.
    pub fn new(name: AccountId) -> Self {
        Self {
            name,
            routing_ids: Vec::new(),
            account_prefixes: Vec::new(),
            max_accounts: DEFAULT_MAX_ACCOUNTS,
        }
    }

    pub fn is_agent(&self, agent: &RoutingId) -> bool {
        self.routing_ids.iter().any(|id| id.covers_agent(agent))
    }

    fn check_disjoint(&self, other: &Self) -> Result<(), DirectoryError> {
        let shared_id = (self.routing_ids.iter().find(|id| other.is_agent(id)))
            .or_else(|| other.routing_ids.iter().find(|id| self.is_agent(id)));
        let shared_prefix = self.account_prefixes.iter().find(|prefix| {
            let mut other_prefixes = other.account_prefixes.iter();
            other_prefixes.any(|other| prefix.overlaps_pattern(other.0.as_bytes()))
        });
        let subject = match (shared_id, shared_prefix) {
            (Some(id), _) => format!("routing id {id}"),
            (None, Some(prefix)) => format!("accounts that start with {prefix}"),
            (None, None) => return Ok(()),
        };
        Err(DirectoryError::Conflict {
            first: self.name,
            second: other.name,
            subject,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error("the directory lists {0}, which is not a validator of the network")]
    UnknownMember(AccountId),
    #[error("the directory lists {0} twice")]
    DuplicateMember(AccountId),
    #[error("the directory gives both {first} and {second} the {subject}")]
    Conflict {
        first: AccountId,
        second: AccountId,
        subject: String,
    },
    #[error("the encoded directory has {0} bytes, the maximum is {MAX_DIRECTORY_BYTES}")]
    TooLarge(usize),
}

/// Why a member may not open an account.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OwnershipError {
    #[error("account name {account} belongs to {owner}")]
    OtherOwner {
        account: AccountId,
        owner: AccountId,
    },
    #[error("{account} is an IBAN, but none of the account prefixes of {member} covers it")]
    UnassignedIban {
        account: AccountId,
        member: AccountId,
    },
}

/// The members' profiles. In TOML, each is a `[[member]]` table.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    #[serde(rename = "member", default)]
    pub members: Vec<MemberProfile>,
}

impl Directory {
    /// Checks that only `member_names` have profiles, and that no two profiles overlap.
    pub fn validate_profiles(&self, member_names: &[AccountId]) -> Result<(), DirectoryError> {
        let size_bytes = borsh::object_length(self).unwrap_or(usize::MAX);
        if size_bytes > MAX_DIRECTORY_BYTES {
            return Err(DirectoryError::TooLarge(size_bytes));
        }
        for (index, profile) in self.members.iter().enumerate() {
            if !member_names.contains(&profile.name) {
                return Err(DirectoryError::UnknownMember(profile.name));
            }
            for earlier in &self.members[..index] {
                if earlier.name == profile.name {
                    return Err(DirectoryError::DuplicateMember(profile.name));
                }
                earlier.check_disjoint(profile)?;
            }
        }
        Ok(())
    }

    /// Returns the directory with a profile for each of `member_names`, in that order.
    pub fn complete_profiles(&self, member_names: &[AccountId]) -> Self {
        let get_profile = |&name: &AccountId| {
            let listed = self.members.iter().find(|profile| profile.name == name);
            listed.cloned().unwrap_or_else(|| MemberProfile::new(name))
        };
        Self {
            members: member_names.iter().map(get_profile).collect(),
        }
    }

    /// Returns the value that a member's approval records.
    pub fn compute_digest(&self) -> Digest {
        Self::hash_encoding(&crate::encode(self))
    }

    /// Returns the digest of the directory that `encoding` is, if it is one.
    pub fn hash_encoding(encoding: &[u8]) -> Digest {
        Digest::hash_bytes("vatrena/2/directory", encoding)
    }

    /// Returns the member that has the routing id `agent`.
    pub fn find_agent(&self, agent: &RoutingId) -> Option<&MemberProfile> {
        self.members.iter().find(|profile| profile.is_agent(agent))
    }

    /// Iterates over the members that have `agent`, its head office or one of its branches.
    pub fn iter_owners(&self, agent: &RoutingId) -> impl Iterator<Item = AccountId> {
        let is_owner =
            |profile: &&MemberProfile| profile.routing_ids.iter().any(|id| id.overlaps_id(agent));
        self.members
            .iter()
            .filter(is_owner)
            .map(|profile| profile.name)
    }

    /// Returns the member for which the name `account` is reserved, as a settlement account or by a prefix.
    pub fn find_owner(&self, account: &AccountId) -> Option<&MemberProfile> {
        self.find_settling_profile(account).or_else(|| {
            self.members.iter().find(|profile| {
                let mut prefixes = profile.account_prefixes.iter();
                prefixes.any(|prefix| prefix.matches_account(account))
            })
        })
    }

    /// Returns the member after which `account` is named like a settlement account.
    pub(crate) fn find_settling_profile(&self, account: &AccountId) -> Option<&MemberProfile> {
        let (name, _) = (account.as_str().rsplit_once('.'))
            .filter(|(_, suffix)| suffix.parse::<CurrencyCode>().is_ok())?;
        (self.members.iter()).find(|profile| profile.name.as_str() == name)
    }

    /// Checks that `member` may open `account`. Any member may open an unreserved name that is no IBAN.
    pub fn check_ownership(
        &self,
        member: AccountId,
        account: AccountId,
    ) -> Result<(), OwnershipError> {
        check_owner(self.find_owner(&account), member, account)
    }
}

/// Checks that `member` may open `account`, which is reserved for `owner`.
pub(crate) fn check_owner(
    owner: Option<&MemberProfile>,
    member: AccountId,
    account: AccountId,
) -> Result<(), OwnershipError> {
    match owner.map(|profile| profile.name) {
        Some(owner) if owner != member => Err(OwnershipError::OtherOwner { account, owner }),
        None if has_iban_shape(account.as_bytes()) => {
            Err(OwnershipError::UnassignedIban { account, member })
        }
        _ => Ok(()),
    }
}

/// The part of the state that only a member's account has.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberRecord {
    /// In the first member's account, the directory in force, with one profile per validator. In the second one's,
    /// the [`FormerRoutingIds`](crate::FormerRoutingIds).
    pub directory: Option<Directory>,
    /// The digest of the directory or change that this member has approved since the last adoption.
    pub approval: Option<Digest>,
    /// The serial numbers of the API credentials that this member has revoked.
    pub revoked_credentials: BTreeSet<u64>,
}
