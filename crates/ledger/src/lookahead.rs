//! Looks up the accounts of upcoming transactions, and loads them into the cache, while earlier ones execute.
//!
//! A payer's sequences are five dependent cache misses away from its transaction. Each stage here starts the loads of
//! one level for a group of transactions. A prefetch that misses the TLB holds up the instructions that follow it, so
//! only those of one short loop overlap. It changes no result.

use vatrena_types::{AccountId, SequenceSet, Transaction, prefetch_value};

use crate::{AccountIndex, Ledger, UsedIds};

/// The size of a group. Groups of 1, 8 and 64 were slower; see `journal/execution-memory.md`.
pub(crate) const PREFETCH_TRANSACTIONS: usize = 32;
/// The last stage runs this many groups after the first.
const LAST_STAGE: usize = 4;
const RING_LENGTH: usize = (LAST_STAGE + 1).next_power_of_two() * PREFETCH_TRANSACTIONS;

/// The indexes of a transaction's payer and of its operation's target. No account is deleted or renamed, so an
/// index stays valid. `None` is no proof of absence: a transaction in between may open the account.
pub(crate) type KnownAccounts = [Option<AccountIndex>; 2];

#[inline]
fn list_names(transaction: &Transaction) -> [Option<&AccountId>; 2] {
    let body = transaction.get_body();
    [Some(&body.payer), body.operation.get_target()]
}

/// Use it with one ledger only.
pub struct Lookahead<'a> {
    transactions: Vec<&'a Transaction>,
    /// The transaction that executes next.
    next_index: usize,
    /// How many groups have passed the first stage, including empty ones after the last.
    started_group_count: usize,
    /// Both are indexed by the transaction's index modulo their length.
    hashes: [[Option<u64>; 2]; RING_LENGTH],
    accounts: [KnownAccounts; RING_LENGTH],
}

impl<'a> Lookahead<'a> {
    /// `transactions` are in execution order, and may span batches. Execution may skip some of them.
    pub fn new(transactions: impl IntoIterator<Item = &'a Transaction>) -> Self {
        Self {
            transactions: Vec::from_iter(transactions),
            next_index: 0,
            started_group_count: 0,
            hashes: [[None; 2]; RING_LENGTH],
            accounts: [[None; 2]; RING_LENGTH],
        }
    }

    /// Returns the accounts of `transaction`, which executes next. Any but an upcoming one ends the lookahead.
    #[inline]
    pub(crate) fn advance_to(
        &mut self,
        transaction: &Transaction,
        ledger: &Ledger,
        used_ids: &UsedIds,
    ) -> KnownAccounts {
        while let Some(&due) = self.transactions.get(self.next_index) {
            while self.started_group_count <= self.next_index / PREFETCH_TRANSACTIONS + LAST_STAGE {
                self.run_stages(ledger, used_ids);
            }
            self.next_index += 1;
            if std::ptr::eq(due, transaction) {
                return self.accounts[(self.next_index - 1) % RING_LENGTH];
            }
        }
        [None; 2]
    }

    fn run_stages(&mut self, ledger: &Ledger, used_ids: &UsedIds) {
        let (transactions, newest_group) = (&self.transactions, self.started_group_count);
        self.started_group_count += 1;
        // Yields the transactions in `stage`, each after its slot in the rings.
        let iter_group = |stage: usize| {
            let group = newest_group.checked_sub(stage);
            let start = group.map_or(transactions.len(), |group| group * PREFETCH_TRANSACTIONS);
            (start..transactions.len().min(start + PREFETCH_TRANSACTIONS))
                .map(|index| (index % RING_LENGTH, transactions[index]))
        };
        for (_, transaction) in iter_group(0) {
            prefetch_value(transaction);
        }
        for (slot, transaction) in iter_group(1) {
            transaction.prefetch_details();
            for (hash, name) in self.hashes[slot].iter_mut().zip(list_names(transaction)) {
                *hash = name.map(|name| ledger.names.hash_name(name));
            }
        }
        for (slot, _) in iter_group(1) {
            (self.hashes[slot].iter().flatten()).for_each(|&hash| ledger.names.prefetch_name(hash));
        }
        for (slot, _) in iter_group(2) {
            for (index, hash) in self.accounts[slot].iter_mut().zip(self.hashes[slot]) {
                *index = hash.and_then(|hash| ledger.names.find_index(hash, |_| true));
            }
        }
        for (slot, _) in iter_group(2) {
            for &index in self.accounts[slot].iter().flatten() {
                prefetch_value(ledger.get_account(index));
                ledger.change_log.prefetch_extent(index);
            }
        }
        for (_, transaction) in iter_group(2) {
            for &digest in transaction.get_id_digests() {
                used_ids.prefetch_claim(digest);
            }
        }
        for (slot, transaction) in iter_group(3) {
            // So far only a part of the name's hash has matched.
            for (index, name) in self.accounts[slot].iter_mut().zip(list_names(transaction)) {
                *index = index.filter(|&index| Some(&ledger.get_account(index).id) == name);
            }
        }
        let iter_sequences = |stage| {
            iter_group(stage).filter_map(|(slot, transaction)| {
                let payer = self.accounts[slot][0].filter(|_| !transaction.has_ids())?;
                Some(&ledger.get_account(payer).sequences)
            })
        };
        iter_sequences(3).for_each(SequenceSet::prefetch_header);
        iter_sequences(LAST_STAGE).for_each(SequenceSet::prefetch_ranges);
    }
}

impl Ledger {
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
