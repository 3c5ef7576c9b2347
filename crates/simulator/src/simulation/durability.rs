//! P1: what has been promised survives a power loss of every validator.

use std::collections::BTreeSet;

use vatrena_types::BlockRef;

use super::{Failure, RoundStatement, World, disk::Disk, host::HostIndex};

impl World {
    /// A vote of either kind needs the synced header, and a commit vote the synced lock as well. The log may have dropped
    /// that header since, once the block store has synced a finalized block at its height (C8).
    pub fn check_synced(&mut self, host: HostIndex, kind: RoundStatement, block: BlockRef) {
        let (signer, disk) = (self.hosts[host].get_validator(), &self.hosts[host].disk);
        let has_header = disk
            .iter_synced_headers()
            .any(|header| header.get_ref() == block)
            || disk.has_replaced_header(block);
        if !has_header
            || (kind == RoundStatement::CommitVote && disk.find_synced_lock() < Some(block))
        {
            self.report_failure(Failure::UnsyncedSignature {
                signer,
                kind,
                block,
            });
        }
    }

    /// Every committed header and batch is synced to the disk of an honest validator.
    pub fn check_durability(&mut self) {
        if let Some(failure) = self.find_lost_data() {
            self.report_failure(failure);
        }
    }

    fn find_lost_data(&self) -> Option<Failure> {
        let disks =
            || (self.honest.iter()).map(|validator| &self.hosts[usize::from(validator)].disk);
        let complete_height = disks().map(Disk::get_complete_height).max()?;
        let (complete, remainder) = self.checker.chain.get(complete_height..)?.split_first()?;
        if remainder.is_empty() {
            return None;
        }
        let hashes: BTreeSet<_> = (disks().flat_map(Disk::iter_synced_headers))
            .filter(|header| header.height > complete.height)
            .map(|header| header.get_hash())
            .collect();
        let batches: BTreeSet<_> = (disks().flat_map(|disk| disk.batches.iter_synced_entries()))
            .map(|batch| batch.get_id())
            .filter(|id| id.height > complete.lanes[usize::from(id.lane)].height)
            .collect();
        let mut headers = remainder.iter().filter(|header| !header.is_padding());
        headers.find_map(|header| {
            let block = header.get_ref();
            if !hashes.contains(&block.hash) {
                return Some(Failure::LostHeader(block));
            }
            let ids = self.transcript.list_ordered_batches(header).ok()?;
            let batch = ids.into_iter().find(|id| !batches.contains(id))?;
            Some(Failure::LostBatch { block, batch })
        })
    }
}
