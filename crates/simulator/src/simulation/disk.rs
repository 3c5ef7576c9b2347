//! A validator's files. Each is append-only, so every storage fault is a truncation.

use std::{sync::Arc, time::Duration};

use vatrena_consensus::WalRecord;
use vatrena_ledger::{BatchResults, Certificates};
use vatrena_types::{Batch, BlockHeader, BlockRef, FinalizedBlock, HeightSet};

use super::random::Random;

/// An index into [`Disk::batches`].
pub(super) type Location = usize;

pub(super) struct File<T> {
    /// With the time of the write.
    entries: Vec<(Duration, T)>,
    synced_length: usize,
}

impl<T> Default for File<T> {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            synced_length: 0,
        }
    }
}

impl<T> File<T> {
    pub fn append_entry(&mut self, now: Duration, entry: T) -> usize {
        self.entries.push((now, entry));
        self.entries.len() - 1
    }

    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, index: usize) -> &T {
        &self.entries[index].1
    }

    pub fn sync_prefix(&mut self, length: usize) {
        self.synced_length = self.synced_length.max(length);
    }

    pub fn sync_all(&mut self) {
        self.synced_length = self.entries.len();
    }

    pub fn iter_entries(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    pub fn iter_synced_entries(&self) -> impl DoubleEndedIterator<Item = &T> {
        let synced = &self.entries[..self.synced_length];
        synced.iter().map(|(_, entry)| entry)
    }

    fn lose_power(&mut self, random: &mut Random) {
        if random.draw_percent(30) {
            self.synced_length += random.draw_index(self.entries.len() - self.synced_length + 1);
        }
        self.entries.truncate(self.synced_length);
    }

    fn restore_backup(&mut self, time: Duration) {
        self.entries.retain(|(written_at, _)| *written_at < time);
        self.sync_all();
    }
}

pub(super) enum WalWrite {
    Append(WalRecord),
    Rewrite(Vec<WalRecord>),
}

/// Iterates, newest first, over the records that `writes` leave in the log.
pub(super) fn iter_wal_records<'a>(
    writes: impl DoubleEndedIterator<Item = &'a WalWrite>,
) -> impl Iterator<Item = &'a WalRecord> {
    let mut is_replaced = false;
    let live_writes = writes.rev().map_while(move |write| match write {
        _ if is_replaced => None,
        WalWrite::Append(record) => Some(std::slice::from_ref(record)),
        WalWrite::Rewrite(records) => {
            is_replaced = true;
            Some(&records[..])
        }
    });
    live_writes.flat_map(|records| records.iter().rev())
}

#[derive(Default)]
pub(super) struct Disk {
    pub wal: File<WalWrite>,
    /// Finalized headers, in any order.
    pub blocks: File<FinalizedBlock>,
    pub batches: File<Arc<Batch>>,
    /// The blocks whose bodies are complete, in order.
    pub assembled: File<(BlockHeader, Vec<Location>)>,
    /// The records of the complete blocks, in order.
    pub results: File<(Certificates, Vec<BatchResults>)>,
}

impl Disk {
    pub fn create_for_first_start() -> Self {
        let mut disk = Self::default();
        (disk.wal).append_entry(Duration::ZERO, WalWrite::Append(WalRecord::Joined));
        disk.wal.sync_all();
        disk
    }

    /// Iterates over the headers that survive a power loss, the most recently logged first.
    pub fn iter_synced_headers(&self) -> impl Iterator<Item = &BlockHeader> {
        let logged =
            iter_wal_records(self.wal.iter_synced_entries()).filter_map(|record| match record {
                WalRecord::Header(header) => Some(header),
                _ => None,
            });
        logged.chain(self.blocks.iter_synced_entries().map(|block| &block.header))
    }

    /// Returns whether the log has once synced the header of `block`, and the block store has synced its height.
    pub fn has_replaced_header(&self, block: BlockRef) -> bool {
        let mut records = (self.wal.iter_synced_entries())
            .flat_map(|write| iter_wal_records(std::iter::once(write)));
        (self.blocks.iter_synced_entries()).any(|stored| stored.header.height == block.height)
            && records.any(
                |record| matches!(record, WalRecord::Header(header) if header.get_ref() == block),
            )
    }

    pub fn find_synced_lock(&self) -> Option<BlockRef> {
        iter_wal_records(self.wal.iter_synced_entries())
            .find_map(|record| Some(record.get_lock()?.get_block()))
    }

    /// Returns a height up to which every header and every body survives a power loss.
    pub fn get_complete_height(&self) -> usize {
        let mut heights = HeightSet::default();
        (self.blocks.iter_synced_entries())
            .for_each(|block| heights.insert_height(block.header.height));
        (heights.get_contiguous_height().0 as usize).min(self.assembled.synced_length)
    }

    pub fn lose_power(&mut self, random: &mut Random) {
        self.wal.lose_power(random);
        self.blocks.lose_power(random);
        self.batches.lose_power(random);
        self.assembled.lose_power(random);
        self.results.lose_power(random);
    }

    /// Discards everything written at or after `time`.
    pub fn restore_backup(&mut self, time: Duration) {
        self.wal.restore_backup(time);
        self.blocks.restore_backup(time);
        self.batches.restore_backup(time);
        self.assembled.restore_backup(time);
        self.results.restore_backup(time);
    }
}
