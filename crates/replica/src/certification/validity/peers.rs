//! The statements of the other voters of one epoch, and whether enough of them include a block (V3).

use std::sync::Arc;

use vatrena_types::{Committee, Digest, Height, Signature, ValidatorIndex, ValidatorSet};

use super::{ValidityMessage, ValidityStatement};

/// The oldest is kept beside the newest ones, since a node that lags may have the headers of no other.
const MAX_STATEMENTS_PER_PEER: usize = 4;

struct Entry {
    statement: ValidityStatement,
    signature: Signature,
    /// Whether the signature is valid, and the own log has `last_hash`.
    is_checked: bool,
}

impl Entry {
    fn is_usable(&self, height: Height, linked_height: Height) -> bool {
        self.statement.last_height <= linked_height && self.statement.includes_height(height)
    }
}

pub struct PeerStatements {
    committee: Arc<Committee>,
    /// For each validator, oldest first.
    entries: Vec<Vec<Entry>>,
    /// The other voters, except those that have sent an invalid signature or the hash of another chain.
    senders: ValidatorSet,
}

impl PeerStatements {
    pub fn new(committee: Arc<Committee>, own_index: ValidatorIndex) -> Self {
        let mut senders = committee.get_voters();
        senders.remove(own_index);
        Self {
            entries: committee.iter_validators().map(|_| Vec::new()).collect(),
            senders,
            committee,
        }
    }

    pub fn add_message(&mut self, sender: ValidatorIndex, message: ValidityMessage) {
        if message.epoch != self.committee.get_epoch() || !self.senders.contains(sender) {
            return;
        }
        let entries = &mut self.entries[sender];
        if entries.len() == MAX_STATEMENTS_PER_PEER {
            entries.remove(1);
        }
        entries.push(Entry {
            statement: message.statement,
            signature: message.signature,
            is_checked: false,
        });
    }

    pub fn remove_statements_below(&mut self, height: Height) {
        for entries in &mut self.entries {
            entries.retain(|entry| entry.statement.last_height >= height);
        }
    }

    /// Returns whether q checked statements include the block that the own log has at `height`. That log has every
    /// header up to `linked_height`. It checks statements only if enough of them include `height`.
    pub fn confirm_block(
        &mut self,
        height: Height,
        linked_height: Height,
        find_hash: &impl Fn(Height) -> Option<Digest>,
    ) -> bool {
        loop {
            let select_entry = |peer: ValidatorIndex| {
                let entries = self.entries[peer].iter().zip(0..);
                entries
                    .filter(|(entry, _)| entry.is_usable(height, linked_height))
                    .map(|(entry, index)| {
                        (entry.is_checked, entry.statement.last_height, peer, index)
                    })
                    .max()
            };
            let mut candidates = Vec::from_iter(self.senders.iter().filter_map(select_entry));
            let Some(excess_count) = candidates.len().checked_sub(self.committee.get_quorum())
            else {
                return false;
            };
            // The highest statements serve the most blocks, and their headers are in memory.
            candidates.sort_unstable();
            let unchecked = (candidates[excess_count..].iter())
                .filter(|(is_checked, ..)| !is_checked)
                .map(|&(_, _, peer, index)| (peer, index));
            let unchecked = Vec::from_iter(unchecked);
            if unchecked.is_empty() {
                return true;
            }
            self.check_entries(&unchecked, find_hash);
        }
    }

    /// Marks each entry as checked, or removes it. `indexes` has each peer at most once.
    fn check_entries(
        &mut self,
        indexes: &[(ValidatorIndex, usize)],
        find_hash: &impl Fn(Height) -> Option<Digest>,
    ) {
        let signed_statements = Vec::from_iter(indexes.iter().map(|&(peer, index)| {
            let entry = &self.entries[peer][index];
            (peer, entry.statement.clone(), entry.signature)
        }));
        let invalid_signers = self.committee.find_invalid_statements(&signed_statements);
        for &(peer, index) in indexes {
            let entries = &mut self.entries[peer];
            let statement = &entries[index].statement;
            let hash = find_hash(statement.last_height);
            if invalid_signers.contains(&peer)
                || hash.is_some_and(|hash| hash != statement.last_hash)
            {
                tracing::warn!(
                    validator = %peer,
                    "a validity statement has an invalid signature or the hash of another chain"
                );
                entries.clear();
                self.senders.remove(peer);
            } else if hash.is_some() {
                entries[index].is_checked = true;
            } else {
                entries.remove(index);
            }
        }
    }
}
