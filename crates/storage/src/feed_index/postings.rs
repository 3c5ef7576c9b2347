//! The feeds to which the transactions of one block belong.

use vatrena_ledger::{AccountIndex, Execution, Ledger};
use vatrena_types::{
    AccountId, FeedCursor, FeedSubject, Height, Outcome, PartitionKey, Resolution, Role,
    Transaction, ValidatorIndex,
};

use super::run::Posting;

/// This many postings fit the L1 cache.
const GATHER_COUNT: usize = 1_024;

/// Identifies a feed. No account is deleted or moves to another member, so a later ledger gives the same key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedKey(pub(super) u32);

impl FeedKey {
    /// Pads the keys of a transaction.
    const NONE: Self = Self(u32::MAX);

    /// Returns `None` for an account that does not exist.
    pub fn find_subject(ledger: &Ledger, subject: FeedSubject) -> Option<Self> {
        match subject {
            FeedSubject::Member(member) | FeedSubject::Partition(member, _) => {
                Some(Self::from_member(member))
            }
            FeedSubject::Account(name) => Some(Self::from_account(ledger.find_account(&name)?.0)),
        }
    }

    fn from_member(ValidatorIndex(member): ValidatorIndex) -> Self {
        Self(member.into())
    }

    fn from_account(index: AccountIndex) -> Self {
        Self(index + (1 << u16::BITS))
    }

    fn is_member(self) -> bool {
        self.0 < 1 << u16::BITS
    }
}

/// The keys of the signer, its member, the target and its member, without repetitions.
type TransactionKeys = [FeedKey; 4];

#[derive(Debug, Clone, Copy)]
pub(super) struct Entry {
    pub feed_keys: TransactionKeys,
    /// `None` if it follows from the position.
    pub partition_key: Option<PartitionKey>,
}

/// `accounts` are the signer and the target, as far as the transaction is in their feeds.
#[inline]
fn list_keys(ledger: &Ledger, accounts: [Option<AccountIndex>; 2]) -> TransactionKeys {
    let get_keys = |index: AccountIndex| {
        let member_key = match ledger.get_accounts()[index as usize].role {
            Role::Customer { member, .. } | Role::Member { member } => FeedKey::from_member(member),
            Role::Issuer { .. } => FeedKey::NONE,
        };
        [FeedKey::from_account(index), member_key]
    };
    let [signer, target] = accounts.map(|index| index.map_or([FeedKey::NONE; 2], get_keys));
    let [account, member] = [0, 1].map(|index| match target[index] == signer[index] {
        true => FeedKey::NONE,
        false => target[index],
    });
    [signer[0], signer[1], account, member]
}

/// Takes 20 bytes per transaction.
#[derive(Debug, Default)]
pub struct BlockPostings {
    /// In execution order.
    pub(super) batches: Vec<Vec<Entry>>,
}

impl BlockPostings {
    /// Adds the block's next batch. `ledger` must have executed it.
    pub fn add_batch(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
        outcomes: &[Outcome],
    ) {
        let find_index = |name: &AccountId| Some(ledger.find_account(name)?.0);
        let restore_execution = |(transaction, &outcome): (&Transaction, &Outcome)| {
            let body = transaction.get_body();
            let signer = outcome.consumes_sequence().then_some(&body.payer);
            let target = (body.operation.get_target()).filter(|_| outcome.concerns_target());
            let [consumer, target] = [signer, target].map(|name| name.and_then(find_index));
            Execution {
                outcome,
                consumer,
                target,
            }
        };
        let executions = Vec::from_iter(transactions.iter().zip(outcomes).map(restore_execution));
        self.add_executions(ledger, transactions, &executions);
    }

    /// Like [`Self::add_batch`], without looking up the accounts again.
    pub fn add_executions(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
        executions: &[Execution],
    ) {
        let create_entry = |(transaction, execution): (_, &Execution)| Entry {
            feed_keys: list_keys(ledger, [execution.consumer, execution.target]),
            partition_key: PartitionKey::from_transaction(transaction),
        };
        let entries = transactions.iter().zip(executions).map(create_entry);
        self.batches.push(entries.collect());
    }

    /// Adds the block's next group of resolutions, after all of its batches.
    pub fn add_resolutions(&mut self, ledger: &Ledger, group: &[Resolution]) {
        let keys = group.iter().map(|Resolution { origin, .. }| Entry {
            feed_keys: list_keys(ledger, [origin.payer_index, origin.payee_index].map(Some)),
            partition_key: Some(PartitionKey::from_reservation(&origin.transaction_id)),
        });
        self.batches.push(keys.collect());
    }

    pub fn count_transactions(&self) -> usize {
        self.batches.iter().map(Vec::len).sum()
    }

    /// Iterates over the postings of the feed with `key`, if this is the block at `height`.
    pub(super) fn iter_postings(
        &self,
        height: Height,
        key: FeedKey,
    ) -> impl Iterator<Item = Posting> {
        self.iter_transactions(height)
            .filter(move |(_, entry)| entry.feed_keys.contains(&key))
            .map(move |(position, entry)| (key, position, entry.partition_key))
    }

    fn iter_transactions(&self, height: Height) -> impl Iterator<Item = (FeedCursor, &Entry)> {
        (0..)
            .zip(&self.batches)
            .flat_map(move |(batch_index, batch)| {
                (0..).zip(batch).map(move |(transaction_index, entry)| {
                    let position = FeedCursor {
                        height,
                        batch_index,
                        transaction_index,
                    };
                    (position, entry)
                })
            })
    }
}

/// Returns the postings of consecutive `blocks` from `first_height` on, in ascending order.
pub(super) fn sort_postings<'a>(
    first_height: Height,
    blocks: impl Iterator<Item = &'a BlockPostings>,
) -> impl Iterator<Item = Posting> {
    // Sorting (key, index into `positions`) as one integer moves a third of the bytes.
    let (mut positions, mut order) = (Vec::new(), Vec::<u64>::new());
    for (height, block) in Height::iter_range(first_height..).zip(blocks) {
        for (position, entry) in block.iter_transactions(height) {
            let keys = entry.feed_keys.iter().filter(|&&key| key != FeedKey::NONE);
            order.extend(keys.map(|key| u64::from(key.0) << 32 | positions.len() as u64));
            positions.push((position, entry.partition_key));
        }
    }
    order.sort_unstable();
    // Most of these reads miss the cache. In a loop of their own, the misses overlap.
    (0..order.len())
        .step_by(GATHER_COUNT)
        .flat_map(move |start| {
            let pairs = order[start..].iter().take(GATHER_COUNT);
            Vec::from_iter(pairs.map(|&pair| {
                let key = FeedKey((pair >> 32) as u32);
                let (position, partition_key) = positions[pair as u32 as usize];
                (key, position, partition_key.filter(|_| key.is_member()))
            }))
        })
}
