//! Looks up the accounts of a group of transactions, and loads them into the cache, before the group executes.
//!
//! A payer's sequences are five dependent cache misses away. Each loop here only starts the loads of one level, so
//! the misses of different transactions overlap. It changes no result.

use vatrena_types::{AccountId, Transaction, prefetch_value};

use crate::{AccountIndex, Ledger, UsedIds};

/// The first loads of a loop have completed when it ends, and a group's memory fits the L2 cache.
pub(crate) const PREFETCH_TRANSACTIONS: usize = 64;

/// The indexes of a transaction's payer and of its operation's target. No account is deleted or renamed, so an
/// index stays valid. `None` is no proof of absence: an earlier transaction of the group may open the account.
pub(crate) type KnownAccounts = [Option<AccountIndex>; 2];

#[inline]
fn list_names(transaction: &Transaction) -> [Option<&AccountId>; 2] {
    let body = transaction.get_body();
    [Some(&body.payer), body.operation.get_target()]
}

impl Ledger {
    /// Returns an element for each of the up to [`PREFETCH_TRANSACTIONS`] transactions of `group`, and then padding.
    pub(crate) fn prefetch_group(
        &self,
        group: &[Transaction],
        used_ids: &UsedIds,
    ) -> [KnownAccounts; PREFETCH_TRANSACTIONS] {
        let mut hashes = [[None; 2]; PREFETCH_TRANSACTIONS];
        for (pair, transaction) in hashes.iter_mut().zip(group) {
            transaction.prefetch_details();
            for (hash, name) in pair.iter_mut().zip(list_names(transaction)) {
                if let Some(name) = name {
                    self.names
                        .prefetch_name(*hash.insert(self.names.hash_name(name)));
                }
            }
        }
        let mut known = [[None; 2]; PREFETCH_TRANSACTIONS];
        let indexes = known[..group.len()].as_flattened_mut();
        for (index, hash) in indexes.iter_mut().zip(hashes.as_flattened()) {
            *index = hash.and_then(|hash| self.names.find_index(hash, |_| true));
            if let Some(index) = *index {
                prefetch_value(self.get_account(index));
                self.change_log.prefetch_extent(index);
            }
        }
        for &digest in group.iter().flat_map(Transaction::get_id_digests) {
            std::hint::black_box(used_ids.get_claim(digest));
        }
        for (pair, transaction) in known.iter_mut().zip(group) {
            for (index, name) in pair.iter_mut().zip(list_names(transaction)) {
                match index.map(|index| self.get_account(index)) {
                    Some(account) if Some(&account.id) == name => {
                        account.sequences.prefetch_header()
                    }
                    _ => *index = None,
                }
            }
        }
        if self.reservations.count_pages() > 0 {
            self.prefetch_reservations(group);
        }
        for ([payer, _], transaction) in known.iter().zip(group) {
            if let Some(payer) = payer.filter(|_| !transaction.has_ids()) {
                self.get_account(payer).sequences.prefetch_ranges();
            }
        }
        known
    }

    /// Returns the index of the account with `name`, which is `known_index` if that is present.
    #[inline]
    pub(crate) fn resolve_name(
        &self,
        name: &AccountId,
        known_index: Option<AccountIndex>,
    ) -> Option<AccountIndex> {
        known_index.or_else(|| Some(self.find_account(name)?.0))
    }
}
