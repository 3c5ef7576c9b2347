//! The parts in which the state travels between nodes. Each one verifies on its own against the state root.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{Digest, merkle::MerklePath};

use crate::{AccountIndex, AccountState, StateTree};

/// A chunk starts at each multiple of this index.
pub const MAX_CHUNK_ACCOUNTS: u32 = 4_096;

/// The accounts of one subtree of the [`StateTree`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateChunk {
    /// The path of the first account.
    pub path: MerklePath,
    /// The concatenated encodings of the [`AccountState`]s.
    pub accounts: Bytes,
}

impl StateChunk {
    /// Returns whether `quorum` members approve one digest in the verified `chunks` of a whole state. That is
    /// an approved change, whose content no account has, so execution cannot resume from such a state.
    pub fn has_approved_change<'a>(chunks: impl Iterator<Item = &'a Self>, quorum: usize) -> bool {
        let mut approval_counts = BTreeMap::<Digest, usize>::new();
        for chunk in chunks {
            let mut encoding = &chunk.accounts[..];
            while let Ok(account) = AccountState::deserialize(&mut encoding) {
                if let Some(digest) = account
                    .status
                    .get_member_record()
                    .and_then(|record| record.approval)
                {
                    *approval_counts.entry(digest).or_default() += 1;
                }
            }
        }
        approval_counts.values().any(|&count| count >= quorum)
    }

    /// Returns the indexes of the accounts if the state with `root` has exactly these accounts there.
    pub fn verify_accounts(&self, root: &Digest) -> Option<Range<AccountIndex>> {
        let (mut encoding, mut accounts) = (&self.accounts[..], Vec::new());
        while !encoding.is_empty() {
            accounts.push(AccountState::deserialize(&mut encoding).ok()?);
        }
        let first_leaf = AccountState::hash_leaves(accounts.get(..1)?.iter())[0];
        // These siblings of the first account cover all the others.
        let inner_siblings = StateTree::new(&accounts).get_path(0).siblings;
        let account_count = u32::try_from(accounts.len()).ok()?;
        let indexes = self.path.index..self.path.index.checked_add(account_count)?;
        let is_valid = (indexes.start).is_multiple_of(account_count.checked_next_power_of_two()?)
            && indexes.end <= self.path.leaf_count
            && self.path.siblings.starts_with(&inner_siblings)
            && self.path.compute_root(first_leaf) == Some(*root);
        is_valid.then_some(indexes)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::{PublicKey, Role, ValidatorIndex, encode};

    use super::*;

    /// Of all runs of accounts, placed at all indexes, only the subtrees at their own index verify.
    #[test]
    fn only_subtrees_at_their_own_index_verify() {
        let create_account = |index| {
            let role = Role::Member {
                member: ValidatorIndex(0),
            };
            let id = format!("account-{index}").parse().unwrap();
            AccountState::new(id, role, PublicKey([1; 32]))
        };
        for leaf_count in 1..=13u32 {
            let accounts: Vec<_> = (0..leaf_count).map(create_account).collect();
            let tree = StateTree::new(&accounts);
            let pairs =
                (0..leaf_count).flat_map(|start| (start..=leaf_count).map(move |end| (start, end)));
            for (start, end) in pairs {
                let width = (end - start).next_power_of_two();
                let is_subtree =
                    start < end && start % width == 0 && end == leaf_count.min(start + width);
                let run = &accounts[start as usize..end as usize];
                for index in 0..leaf_count {
                    let chunk = StateChunk {
                        path: tree.get_path(index),
                        accounts: run.iter().flat_map(encode).collect(),
                    };
                    assert_eq!(
                        chunk.verify_accounts(&tree.get_root()),
                        (is_subtree && index == start).then_some(start..end),
                        "accounts {start}..{end} of {leaf_count} at index {index}"
                    );
                }
            }
        }
    }
}
