//! Compares the store with the node: its owner, its newest checkpoint, its last block and its chain.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use vatrena_types::{CommitCertificate, Height, ResultCertificate};

use super::TierWorker;
use crate::tier::backup::{BackupCollector, BackupJob};
use crate::tier::changes::ChangeUploader;
use crate::tier::checkpoint::{self, NewestCheckpoint, TierState, find_recovery_number};
use crate::tier::listing::{find_later_certificate, has_later_segment};
use crate::tier::sealed_segment::SegmentBuilder;
use crate::tier::sealer::UploadQueue;
use crate::{LogCursor, Result};

/// A height at which the store has another block than the node.
#[derive(Clone, Debug)]
pub struct StoreFork {
    pub height: Height,
    /// Proves the store's block. It is `None` if a recovery has abandoned that block.
    pub certificate: Option<Arc<ResultCertificate>>,
}

impl StoreFork {
    pub(super) fn describe_fork(&self) -> String {
        format!(
            "the store has another block {} than this node: the chain has forked; keep the store, and follow docs/recovery.md. After the recovery, give the node an empty store",
            self.height
        )
    }
}

impl TierWorker {
    /// Returns whether the store has a block above the highest that the disk had at the start, or `None` until the
    /// store has answered. Only durable headers are sealed, so no crash causes that.
    pub fn is_disk_outdated(&self) -> Option<bool> {
        self.is_disk_outdated
    }

    /// Returns the store's newest readable commit certificate above an outdated disk. It is not verified.
    pub fn get_later_certificate(&self) -> Option<&Arc<CommitCertificate>> {
        self.later_certificate.as_ref()
    }

    pub fn get_fork(&self) -> Option<&StoreFork> {
        self.fork.as_ref()
    }

    /// Returns the highest own header that shows the hash of a sealed block, which is its own or its parent's, unless
    /// that block is verified.
    pub(super) fn find_unverified_height(&self) -> Option<Height> {
        let (verified_height, sealed_height) = (
            self.state.verified_height,
            self.state.contents.get_sealed_height(),
        );
        if verified_height >= sealed_height {
            return None;
        }
        let heights = self.log.get_block_store().get_heights();
        let mut height = heights.get_highest_height().min(sealed_height + 1);
        if let Some(gap) = heights.iter_gaps(height).find(|gap| gap.contains(&height)) {
            height = *gap.start() - 1;
        }
        (height > verified_height.max(self.log.get_evicted_cursor().height)).then_some(height)
    }

    pub(super) fn compare_chains(&mut self) -> Result<()> {
        let read_own_header = |height| self.log.get_header(height).ok().flatten();
        // The failed read of a damaged header has it fetched.
        let Some(header) = self.find_unverified_height().and_then(read_own_header) else {
            return Ok(());
        };
        let (height, own_hash) = match header.height > self.state.contents.get_sealed_height() {
            true => (header.height - 1, header.parent),
            false => (header.height, header.get_hash()),
        };
        match self.sealed_log.read_block(height) {
            // The failed read has started the repair of that segment.
            Err(error) if error.is_corruption() => Ok(()),
            Err(error) => Err(error),
            Ok(block) if block.header.get_hash() == own_hash => self.commit_locally(TierState {
                verified_height: height,
                ..self.state.clone()
            }),
            Ok(_) => self.record_fork(height),
        }
    }

    fn record_fork(&mut self, height: Height) -> Result<()> {
        tracing::error!(
            height = height.0,
            "the object store has another chain than this node"
        );
        let recoveries = self.get_manifest().list_recovery_plans();
        let certificate = match recoveries
            .last()
            .is_some_and(|last| height <= last.agreed_height)
        {
            true => None,
            false => match self.sealed_log.read_result_certificate(height) {
                Err(error) if error.is_corruption() => None,
                result => result?,
            },
        };
        let evicted = self.log.get_evicted_cursor();
        let is_verified = self.state.verified_height >= evicted.height;
        let stored_hash = match (!is_verified).then(|| self.sealed_log.read_block(evicted.height)) {
            Some(Err(error)) if error.is_corruption() => None,
            result => result.transpose()?.map(|block| block.header.get_hash()),
        };
        self.fork = Some(StoreFork {
            height,
            certificate,
        });
        self.sealed_log.is_foreign.store(true, Relaxed);
        // No read may fall back on the other chain.
        self.sealed_log.hide_blocks_after(&evicted);
        let own_child = self.log.get_header(evicted.height + 1).ok().flatten();
        if !is_verified && own_child.is_none_or(|child| Some(child.parent) != stored_hash) {
            self.sealed_log.hide_blocks_after(&LogCursor::default());
        }
        Ok(())
    }

    fn check_writer(&mut self, newest: &NewestCheckpoint) -> Result<()> {
        let store = &self.sealed_log.store;
        self.recorded_owner = (self.config.owner).check_store(store, newest.checkpoint.as_ref())?;
        if let Some(checkpoint) = &newest.checkpoint
            && newest.number > self.state.checkpoint_number
        {
            if checkpoint.writer_id == self.writer_id {
                self.has_written_checkpoint = true;
            } else if self.has_written_checkpoint {
                return Err(store.create_unavailable("another node writes to it; give each node a store of its own, and restart this one"));
            }
        }
        Ok(())
    }

    pub(super) fn connect_store(&mut self) -> Result<()> {
        let store = &self.sealed_log.clone().store;
        let store_id = store.check_identity()?;
        let newest = checkpoint::read_newest(store, self.state.checkpoint_number)?;
        let result = self.check_writer(&newest);
        (self.sealed_log.is_foreign).store(result.is_err() || self.fork.is_some(), Relaxed);
        result?;
        let recoveries = self.get_manifest().list_recovery_plans();
        let contents = newest.get_contents(&recoveries);
        let recovery_number =
            find_recovery_number(recoveries.iter().chain(newest.get_recoveries()));
        if self.is_disk_outdated.is_none() {
            self.is_disk_outdated = Some(
                contents.get_sealed_height() > self.disk_height
                    || has_later_segment(&self.sealed_log, self.disk_height, recovery_number)?,
            );
        }
        if self.is_disk_outdated == Some(true) && self.known_checkpoint.is_none() {
            self.later_certificate =
                find_later_certificate(&self.sealed_log, self.disk_height, recovery_number)?;
        }
        if self.known_checkpoint.as_ref() != Some(&newest) {
            let evicted = self.log.get_evicted_cursor();
            let state =
                self.state
                    .reconcile_with_store(store_id, newest.number, contents, &evicted);
            if state != self.state {
                tracing::info!(
                    sealed_height = state.contents.get_sealed_height().0,
                    checkpoint = newest.number,
                    "continuing from the store's newest checkpoint"
                );
                self.commit_locally(state)?;
                *store.store_id.lock() = Some(store_id);
                self.sealed_log.clear_cache();
                self.sealed_log.is_foreign.store(false, Relaxed);
                self.builder = SegmentBuilder::new(self.state.contents.get_sealed_height() + 1);
                (self.uploads, self.repair, self.backup) = (UploadQueue::default(), None, None);
                (self.fork, self.search) = (None, None);
                (self.changes, self.collector) =
                    (ChangeUploader::default(), BackupCollector::default());
                self.suspect_end = None;
            }
            self.known_checkpoint = Some(newest);
        }
        self.is_connected = true;
        // A store that is full answers these reads, so only a write shows that it works again.
        if self.uploads.get_length() == 0 && self.backup.as_ref().is_none_or(BackupJob::is_uploaded)
        {
            self.failure = None;
        }
        Ok(())
    }
}
