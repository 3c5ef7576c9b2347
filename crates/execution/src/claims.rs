//! The relation between the ledger's claims and the entries of the index. Execution, rebuilds and audits
//! all use it, so they agree.

use vatrena_ledger::{AccountIndex, IdClaim, UsedIds};
use vatrena_storage::sequence_index::{Entry, IdSearch, Key, Position};
use vatrena_types::{BlockHeader, Day, Genesis, Height, Outcome, Rules, Transaction};

/// The rules for the ids of one block.
#[derive(Clone, Copy)]
pub(crate) struct BlockClaims {
    rules: Rules,
    height: Height,
    timestamp_ms: u64,
}

impl BlockClaims {
    pub fn new(genesis: &Genesis, height: Height, timestamp_ms: u64) -> Self {
        Self {
            rules: genesis.find_epoch(height).get_rules(),
            height,
            timestamp_ms,
        }
    }

    pub fn from_header(genesis: &Genesis, block: &BlockHeader) -> Self {
        Self::new(genesis, block.height, block.timestamp_ms)
    }

    pub fn get_horizon(&self) -> Day {
        self.rules.compute_horizon(self.timestamp_ms)
    }

    /// Returns the search for the earlier claims on the ids of `transactions`.
    pub fn create_search<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> IdSearch {
        let mut digests = Vec::new();
        for transaction in transactions {
            digests.extend_from_slice(transaction.get_id_digests());
            if self.rules.activation_height.is_some() {
                digests.extend(
                    transaction
                        .list_legacy_digests()
                        .into_iter()
                        .map(|(_, digest)| digest),
                );
            }
        }
        IdSearch::new(digests, self.height, self.get_horizon())
    }

    /// Adds the result of a search to `used_ids`.
    pub fn load_entries(&self, used_ids: &mut UsedIds, entries: Vec<Entry>) {
        for entry in entries {
            let claim = IdClaim {
                date: entry.last_day,
                is_legacy: Some(entry.position.height) < self.rules.activation_height,
            };
            used_ids.add_claim(entry.key.to_digest(), claim);
        }
    }

    /// Iterates over the entries of `transaction`, which has consumed its claims at `ordinal` of the block.
    #[inline]
    pub fn iter_entries(
        &self,
        transaction: &Transaction,
        payer: AccountIndex,
        outcome: Outcome,
        ordinal: u32,
    ) -> impl Iterator<Item = Entry> {
        let position = Position {
            height: self.height,
            ordinal,
        };
        let last_day = self
            .rules
            .compute_claim_date(transaction, self.timestamp_ms);
        // The index keeps only the first entry of a key and a date, so its ids need not lead to a duplicate.
        let identity_key = outcome
            .is_duplicate()
            .then(|| Key::from_id(transaction.compute_identity_digest()));
        Key::iter_consumed(transaction, payer)
            .chain(identity_key)
            .map(move |key| Entry {
                key,
                position,
                last_day,
            })
    }
}
