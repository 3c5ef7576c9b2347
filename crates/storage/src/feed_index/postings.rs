//! The feeds to which the transactions of one block belong.

use std::sync::OnceLock;

use vatrena_ledger::{AccountIndex, Execution, Ledger};
use vatrena_types::{
    AccountId, FeedCursor, FeedSubject, Height, Outcome, PartitionKey, Resolution, Role,
    Transaction, ValidatorIndex,
};

use super::run::Posting;

/// Sorting distributes the postings into buckets by this many leading bits of their key.
const BUCKET_BITS: u32 = 9;
const BUCKET_COUNT: usize = (u32::BITS as usize + 1) << BUCKET_BITS;
/// The batch of every ordinal that is a multiple of this is stored.
const ORDINAL_STRIDE: usize = 16;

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

    pub fn from_member(ValidatorIndex(member): ValidatorIndex) -> Self {
        Self(member.into())
    }

    fn from_account(index: AccountIndex) -> Self {
        Self(index + (1 << u16::BITS))
    }

    /// Ascends with the key, on a logarithmic scale. So each member has a bucket, and the accounts fill hundreds
    /// of buckets, whatever their number.
    #[inline]
    fn get_bucket(self) -> usize {
        let number = u64::from(self.0) + 1;
        let exponent = number.ilog2();
        let leading_bits = (number << BUCKET_BITS >> exponent) - (1 << BUCKET_BITS);
        ((exponent as usize) << BUCKET_BITS) + leading_bits as usize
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
    let signer = accounts[0].map_or([FeedKey::NONE; 2], get_keys);
    let target = accounts[1].map_or([FeedKey::NONE; 2], get_keys);
    let select_key = |index: usize| match target[index] == signer[index] {
        true => FeedKey::NONE,
        false => target[index],
    };
    [signer[0], signer[1], select_key(0), select_key(1)]
}

/// The index of a batch, that of a transaction in it, and [`Entry::partition_key`].
type MemberEntry = (u32, u32, Option<PartitionKey>);

/// Takes 20 bytes per transaction, and about 30 more once a member's feed has been listed.
#[derive(Debug, Default)]
pub struct BlockPostings {
    /// In execution order.
    pub(super) batches: Vec<Vec<Entry>>,
    /// By member. Every validator lists each block for every member that follows its feed, so they share one pass.
    pub(super) member_entries: OnceLock<Vec<Vec<MemberEntry>>>,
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
        let member_entries = key.is_member().then(|| {
            let members = self.member_entries.get_or_init(|| self.group_by_member());
            members.get(key.0 as usize)
        });
        let member_postings = member_entries.flatten().into_iter().flatten().map(
            move |&(batch_index, transaction_index, partition_key)| {
                let position = FeedCursor {
                    height,
                    batch_index,
                    transaction_index,
                };
                (key, position, partition_key)
            },
        );
        let account_postings = (!key.is_member()).then(|| {
            self.iter_transactions(height)
                .filter(move |(_, entry)| entry.feed_keys.contains(&key))
                .map(move |(position, entry)| (key, position, entry.partition_key))
        });
        member_postings.chain(account_postings.into_iter().flatten())
    }

    fn group_by_member(&self) -> Vec<Vec<MemberEntry>> {
        let mut members = Vec::<Vec<MemberEntry>>::new();
        self.iter_transactions(Height(0))
            .for_each(|(position, entry)| {
                for key in entry.feed_keys.into_iter().filter(|key| key.is_member()) {
                    let member = key.0 as usize;
                    if member >= members.len() {
                        members.resize_with(member + 1, Vec::new);
                    }
                    members[member].push((
                        position.batch_index,
                        position.transaction_index,
                        entry.partition_key,
                    ));
                }
            });
        members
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

/// The positions of the transactions of consecutive blocks, by their ordinal among all of those. It fits the cache.
#[derive(Default)]
struct PositionTable {
    /// The first ordinal, the height and the index of each batch that is not empty.
    batches: Vec<(usize, Height, u32)>,
    /// Indexes into `batches`; see [`ORDINAL_STRIDE`].
    strides: Vec<u32>,
    transaction_count: usize,
}

impl PositionTable {
    fn add_batch(&mut self, height: Height, batch_index: u32, transaction_count: usize) {
        let first_ordinal = self.transaction_count;
        self.transaction_count += transaction_count;
        let stride_count = self.transaction_count.div_ceil(ORDINAL_STRIDE);
        self.strides.resize(stride_count, self.batches.len() as u32);
        (self.batches).extend((transaction_count > 0).then_some((
            first_ordinal,
            height,
            batch_index,
        )));
    }

    #[inline]
    fn get_position(&self, ordinal: usize) -> FeedCursor {
        let mut index = self.strides[ordinal / ORDINAL_STRIDE] as usize;
        while (self.batches.get(index + 1)).is_some_and(|next| next.0 <= ordinal) {
            index += 1;
        }
        let (first_ordinal, height, batch_index) = self.batches[index];
        FeedCursor {
            height,
            batch_index,
            transaction_index: (ordinal - first_ordinal) as u32,
        }
    }
}

/// Returns the postings of consecutive `blocks` from `first_height` on, in ascending order.
pub(super) fn sort_postings<'a>(
    first_height: Height,
    blocks: impl Iterator<Item = &'a BlockPostings>,
) -> impl Iterator<Item = Posting> {
    let (mut positions, mut batches) = (PositionTable::default(), Vec::new());
    for (height, block) in Height::iter_range(first_height..).zip(blocks) {
        for (batch_index, batch) in (0..).zip(&block.batches) {
            positions.add_batch(height, batch_index, batch.len());
            batches.push(batch);
        }
    }
    let iter_entries = || batches.iter().copied().flatten();
    // The last bucket has only the padding, so these loops need no branch.
    let mut offsets = vec![0; BUCKET_COUNT];
    let mut partition_keys = Vec::new();
    iter_entries().enumerate().for_each(|(ordinal, entry)| {
        (entry.feed_keys.iter()).for_each(|key| offsets[key.get_bucket()] += 1);
        if entry.partition_key.is_some() {
            partition_keys.resize(positions.transaction_count, None);
            partition_keys[ordinal] = entry.partition_key;
        }
    });
    let mut total_count = 0;
    for offset in &mut offsets {
        total_count += std::mem::replace(offset, total_count);
    }
    let posting_count = offsets[FeedKey::NONE.get_bucket()];
    // Each element is a key and an ordinal.
    let mut order = vec![0_u64; total_count];
    iter_entries().enumerate().for_each(|(ordinal, entry)| {
        for key in entry.feed_keys {
            let offset = &mut offsets[key.get_bucket()];
            order[*offset] = u64::from(key.0) << 32 | ordinal as u64;
            *offset += 1;
        }
    });
    // A bucket with a single key is sorted already, which takes one pass to find.
    let mut start = 0;
    for end in offsets {
        order[std::mem::replace(&mut start, end)..end].sort_unstable();
    }
    order.truncate(posting_count);
    order.into_iter().map(move |pair| {
        let (key, ordinal) = (FeedKey((pair >> 32) as u32), pair as u32 as usize);
        let partition_key = partition_keys.get(ordinal).filter(|_| key.is_member());
        (
            key,
            positions.get_position(ordinal),
            partition_key.copied().flatten(),
        )
    })
}
