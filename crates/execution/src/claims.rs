//! The relation between the ledger's claims and the entries of the index. Execution, rebuilds and audits
//! all use it, so they agree.

use vatrena_ledger::{AccountIndex, BatchResults, IdClaim, UsedIds};
use vatrena_storage::sequence_index::{Entry, IdSearch, Key, Position};
use vatrena_types::{
    BlockHeader, Day, FollowUp, Genesis, Height, IdDigest, Outcome, Resolution, ResultHeader,
    Rules, Transaction,
};

/// The rules for the ids of one block.
#[derive(Clone, Copy)]
pub(crate) struct BlockClaims {
    pub rules: Rules,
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
        self.rules.compute_claim_horizon(self.timestamp_ms)
    }

    /// Returns the search for the earlier claims on the ids of `transactions`.
    pub fn create_search<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> IdSearch {
        let mut digests = Vec::new();
        for transaction in transactions {
            digests.extend_from_slice(transaction.get_id_digests());
            if let Some(original) = transaction.get_original() {
                digests.extend(original.list_probed_digests());
            }
            if self.rules.has_version_3() {
                let encodings = transaction.list_encoding_digests().into_iter();
                digests.extend(encodings.map(|(_, digest)| digest));
            }
            if self.rules.activation_height.is_some() {
                digests.extend(
                    transaction
                        .list_legacy_digests(self.rules.has_version_3())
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

    /// Appends the entries of `transaction`, which has consumed its claims at `ordinal` of the block, to `output`.
    #[inline]
    pub fn append_entries(
        &self,
        transaction: &Transaction,
        payer: AccountIndex,
        (outcome, ordinal): (Outcome, u32),
        output: &mut Vec<Entry>,
    ) {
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
        let follow_up_key = transaction
            .get_followed_payment()
            .filter(|_| outcome == Outcome::Settled)
            .map(|(kind, original_id)| Key::from_id(kind.compute_digest(original_id)));
        let mut append_key = |key| {
            output.push(Entry {
                key,
                position,
                last_day,
            })
        };
        Key::iter_consumed(transaction, payer).for_each(&mut append_key);
        if self.rules.has_version_3() {
            let aliases = transaction.list_alias_digests().into_iter();
            aliases.map(Key::from_id).for_each(&mut append_key);
        }
        (identity_key.or(follow_up_key).into_iter()).for_each(append_key);
    }
}

/// Iterates over the entries of a block that belong to no transaction: one for each resolution in `results`,
/// and one that authenticates `header` for returns and recalls. `rules` are those of the block.
pub(crate) fn iter_block_entries(
    rules: Rules,
    header: &ResultHeader,
    results: &[BatchResults],
) -> impl Iterator<Item = Entry> {
    let height = header.height;
    let create_entry = move |digest: IdDigest, ordinal, last_day| Entry {
        key: Key::from_id(digest),
        position: Position { height, ordinal },
        last_day,
    };
    let batches = results
        .iter()
        .filter(|results| results.get_resolutions().is_none());
    let transaction_count: u32 = batches.map(|batch| batch.outcomes.len() as u32).sum();
    let resolutions = results
        .iter()
        .filter_map(BatchResults::get_resolutions)
        .flatten();
    let resolution_entries =
        resolutions
            .zip(transaction_count..)
            .map(move |(Resolution { origin, .. }, ordinal)| {
                create_entry(
                    FollowUp::Resolution.compute_digest(origin.transaction_id),
                    ordinal,
                    origin.claim_date,
                )
            });
    let has_settlement = results
        .iter()
        .any(|results| results.outcomes.contains(&Outcome::Settled));
    let block_entry = (rules.has_payment_ids() && has_settlement).then(|| {
        create_entry(
            header.compute_index_digest(),
            0,
            rules.compute_block_date(header.timestamp_ms),
        )
    });
    resolution_entries.chain(block_entry)
}
