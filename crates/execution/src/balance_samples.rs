//! The balances of accounts after the blocks with their [sampled](Transaction::find_sampled_movement) payments.
//!
//! A missing sample only makes a statement read further. So the file is never synced or repaired, and no error
//! of it stops the node. Each record is authenticated by its block's hash, so neither damage nor a replaced log
//! yields a wrong balance. A full file replaces the previous one, so the oldest samples are dropped.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use crossbeam_channel::Sender;
use parking_lot::RwLock;
use vatrena_ledger::{Execution, Ledger};
use vatrena_types::{AccountId, BlockHeader, Digest, Height, Transaction, decode, encode};

use crate::{ExecutionContext, Settlements, Shared, receive_item};

/// The height, the balance and the tag.
type Record = (Height, i64, [u8; 8]);
const RECORD_BYTES: u64 = 24;
const MAX_QUEUED_BLOCKS: usize = 256;
/// Bounds a lookup in a block whose senders have chosen sampled ids.
const MAX_RECORDS_PER_BLOCK: usize = 1_024;
/// Each of the two files takes up to this fraction of the disk.
const DISK_SHARE_DIVISOR: u64 = 128;

/// The newest samples, and the file that they have superseded.
pub(crate) struct SampleStore {
    path: PathBuf,
    max_file_bytes: u64,
    /// The current file, and the previous one.
    files: RwLock<(Arc<SampleFile>, Option<Arc<SampleFile>>)>,
}

impl SampleStore {
    /// Drops the records above `resumed_height`. `disk_bytes` is the size of the node's disk budget.
    pub fn open_files(path: PathBuf, resumed_height: Height, disk_bytes: u64) -> io::Result<Self> {
        let open_file = |path: &Path| SampleFile::open_file(path, resumed_height).map(Arc::new);
        let previous_path = get_previous_path(&path);
        let previous = (previous_path.exists()).then(|| open_file(&previous_path));
        Ok(Self {
            files: RwLock::new((open_file(&path)?, previous.transpose()?)),
            max_file_bytes: disk_bytes / DISK_SHARE_DIVISOR,
            path,
        })
    }

    /// Only one thread may call it.
    fn append_records(&self, records: &[Record]) -> io::Result<()> {
        let mut current = self.files.read().0.clone();
        if current.record_count.load(Ordering::Acquire) * RECORD_BYTES >= self.max_file_bytes {
            std::fs::rename(&self.path, get_previous_path(&self.path))?;
            let next = Arc::new(SampleFile::open_file(&self.path, Height(0))?);
            let previous = std::mem::replace(&mut current, next);
            // The replaced file is closed, and so freed, after the lock is released.
            let _replaced =
                std::mem::replace(&mut *self.files.write(), (current.clone(), Some(previous)));
        }
        current.append_records(records)
    }

    fn find_balance(&self, height: Height, block_hash: Digest, account: AccountId) -> Option<i64> {
        let (current, previous) = self.files.read().clone();
        (std::iter::once(current).chain(previous))
            .find_map(|file| file.find_balance(height, block_hash, account))
    }
}

fn get_previous_path(path: &Path) -> PathBuf {
    path.with_extension("previous")
}

/// Records in the order of their heights.
struct SampleFile {
    file: File,
    record_count: AtomicU64,
}

fn compute_tag(block_hash: Digest, account: AccountId, balance: i64) -> [u8; 8] {
    let digest = Digest::hash_value("vatrena/6/balance-sample", &(block_hash, account, balance));
    std::array::from_fn(|index| digest.0[index])
}

impl SampleFile {
    /// Drops the records above `resumed_height`, which execution writes again.
    fn open_file(path: &Path, resumed_height: Height) -> io::Result<Self> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        let record_count = (file.metadata()?.len() / RECORD_BYTES).into();
        let mut samples = Self { file, record_count };
        let kept_count = samples.count_records_below(resumed_height + 1)?;
        samples.file.set_len(kept_count * RECORD_BYTES)?;
        samples.record_count = kept_count.into();
        Ok(samples)
    }

    fn append_records(&self, records: &[Record]) -> io::Result<()> {
        let bytes = Vec::from_iter(records.iter().flat_map(encode));
        self.file.write_all_at(
            &bytes,
            self.record_count.load(Ordering::Acquire) * RECORD_BYTES,
        )?;
        self.record_count
            .fetch_add(records.len() as u64, Ordering::Release);
        Ok(())
    }

    fn read_record(&self, index: u64) -> io::Result<Record> {
        let mut bytes = [0; RECORD_BYTES as usize];
        self.file.read_exact_at(&mut bytes, index * RECORD_BYTES)?;
        decode(&bytes).map_err(io::Error::other)
    }

    fn count_records_below(&self, height: Height) -> io::Result<u64> {
        let (mut low, mut high) = (0, self.record_count.load(Ordering::Acquire));
        while low < high {
            let middle = low.midpoint(high);
            // A crash can leave zeros at the end.
            match (Height(1)..height).contains(&self.read_record(middle)?.0) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(low)
    }

    fn find_balance(&self, height: Height, block_hash: Digest, account: AccountId) -> Option<i64> {
        let indexes =
            self.count_records_below(height).ok()?..self.record_count.load(Ordering::Acquire);
        let records = indexes
            .take(MAX_RECORDS_PER_BLOCK)
            .map_while(|index| self.read_record(index).ok());
        records
            .take_while(|record| record.0 == height)
            .find_map(|(_, balance, tag)| {
                (tag == compute_tag(block_hash, account, balance)).then_some(balance)
            })
    }
}

/// The executor's side. It never waits for the disk.
pub(crate) struct Sampler {
    /// Those of the block in progress.
    accounts: Vec<AccountId>,
    writer: Sender<Vec<Record>>,
}

impl Sampler {
    pub fn start_thread(context: &Arc<ExecutionContext>, shared: &Arc<Shared>) -> Result<Self> {
        let (writer, blocks) = crossbeam_channel::bounded::<Vec<Record>>(MAX_QUEUED_BLOCKS);
        let shared = shared.clone();
        context.spawn_thread("balance-samples", move |context| {
            while let Some(records) = receive_item(context, &blocks) {
                if let Some(Err(error)) = shared
                    .balance_samples
                    .as_ref()
                    .map(|file| file.append_records(&records))
                {
                    tracing::debug!("cannot write balance samples: {error}");
                }
            }
            Ok(())
        })?;
        Ok(Self {
            accounts: Vec::new(),
            writer,
        })
    }

    pub fn add_batch(&mut self, transactions: &[Transaction], executions: &[Execution]) {
        for (transaction, execution) in transactions.iter().zip(executions) {
            if let Some(movement) = transaction.find_sampled_movement(execution.outcome) {
                self.accounts
                    .extend([movement.source, movement.destination]);
            }
        }
    }

    /// `ledger` is the state after `block`.
    pub fn finish_block(&mut self, block: &BlockHeader, ledger: &Ledger) {
        if self.accounts.is_empty() {
            return;
        }
        self.accounts.sort_unstable();
        self.accounts.dedup();
        let block_hash = block.get_hash();
        let records = self
            .accounts
            .drain(..)
            .take(MAX_RECORDS_PER_BLOCK)
            .filter_map(|name| {
                let balance = ledger.find_account(&name)?.1.balance;
                Some((
                    block.height,
                    balance,
                    compute_tag(block_hash, name, balance),
                ))
            });
        _ = self.writer.try_send(records.collect());
    }
}

impl Settlements {
    /// Returns the balance of `account` after the block with `height` and `block_hash`, if this node has that
    /// sample. It is not certified. Blocks.
    pub fn find_balance_sample(
        &self,
        height: Height,
        block_hash: Digest,
        account: AccountId,
    ) -> Option<i64> {
        self.shared
            .balance_samples
            .as_ref()?
            .find_balance(height, block_hash, account)
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::parse_account;

    use super::*;

    #[test]
    fn the_oldest_samples_are_dropped_beyond_their_share_of_the_disk() {
        const DISK_BYTES: u64 = 2 * RECORD_BYTES * DISK_SHARE_DIVISOR;
        let directory = tempfile::tempdir().unwrap();
        let open_store = |height| {
            SampleStore::open_files(directory.path().join("samples"), Height(height), DISK_BYTES)
                .unwrap()
        };
        let (account, block_hash) = (parse_account("alice"), Digest::ZERO);
        let list_balances = |store: &SampleStore| {
            Vec::from_iter(
                (1..=7).flat_map(|height| store.find_balance(Height(height), block_hash, account)),
            )
        };
        let store = open_store(0);
        for height in 1..=7 {
            let record = (
                Height(height as u64),
                height,
                compute_tag(block_hash, account, height),
            );
            store.append_records(&[record]).unwrap();
        }
        assert_eq!(list_balances(&store), [5, 6, 7]);
        assert_eq!(list_balances(&open_store(7)), [5, 6, 7]);
        assert_eq!(list_balances(&open_store(5)), [5]);
    }

    #[test]
    fn a_sample_is_found_only_while_it_is_intact_and_of_the_executed_log() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("samples");
        let [alice, bob] = ["alice", "bob"].map(parse_account);
        let compute_hash = |height: u64| Digest::hash_value("block", &height);
        let find_balance = |file: &SampleFile, height, account| {
            file.find_balance(Height(height), compute_hash(height), account)
        };
        let file = SampleFile::open_file(&path, Height(0)).unwrap();
        for height in [2, 5, 9] {
            let records = [(alice, height as i64), (bob, -1)].map(|(name, balance)| {
                (
                    Height(height),
                    balance,
                    compute_tag(compute_hash(height), name, balance),
                )
            });
            file.append_records(&records).unwrap();
        }
        assert_eq!(
            [2, 3, 5, 9].map(|height| find_balance(&file, height, alice)),
            [Some(2), None, Some(5), Some(9)]
        );
        assert_eq!(file.find_balance(Height(5), compute_hash(6), alice), None);

        // The balance of the first record is damaged, and a crash has extended the file.
        file.file.write_all_at(&[7], 8).unwrap();
        file.file.set_len(1_000).unwrap();
        let file = SampleFile::open_file(&path, Height(5)).unwrap();
        assert_eq!(
            [2, 5, 9].map(|height| find_balance(&file, height, alice)),
            [None, Some(5), None]
        );
        assert_eq!(find_balance(&file, 2, bob), Some(-1));
        assert_eq!(path.metadata().unwrap().len(), 4 * RECORD_BYTES);
    }
}
