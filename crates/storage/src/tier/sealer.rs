//! Copies blocks from the log into sealed segments, and uploads those.

use std::collections::VecDeque;
use std::sync::Arc;

use vatrena_runtime::{ThreadHandle, spawn_thread};
use vatrena_types::{FinalizedBlock, Height, SignedBatchHeader, decode};

use super::remote_store::PutMode;
use super::sealed_segment::{EncodedBlock, SealedSegment, SegmentBuilder};
use crate::error::IoContext;
use crate::{FinalizedLog, HeightStore, LogError, RecordKey, Result, SealedLog};

/// Appends blocks up to `last_height` until `builder` is full. If a record cannot be read, it has that fetched from
/// peers and returns it. A header or a result record is requested with those of the next `window_count` blocks.
pub(super) fn append_blocks(
    builder: &mut SegmentBuilder,
    log: &FinalizedLog,
    results: &HeightStore,
    last_height: Height,
    (segment_bytes, window_count): (u64, u64),
) -> Result<(), RecordKey> {
    while builder.get_next_height() <= last_height && !builder.is_full(segment_bytes) {
        builder.append_block(&read_block(
            log,
            results,
            builder.get_next_height(),
            window_count,
        )?);
    }
    Ok(())
}

fn read_block(
    log: &FinalizedLog,
    results: &HeightStore,
    height: Height,
    window_count: u64,
) -> Result<EncodedBlock, RecordKey> {
    let [finalized_block, results] =
        [log.get_block_store().get_height_store(), results].map(|store| {
            let value = store.get_record(height).ok().flatten();
            if value.is_none() {
                store.request_window(height, window_count);
                // Only sealing frees disk space, so it does not wait for any.
                store.request_repair(height);
            }
            value
        });
    // A peer's copy is not stored while the block is cached.
    let read_cached = || {
        log.get_block(height)
            .ok()?
            .map(|block| vatrena_types::encode(&block).into())
    };
    let finalized_block = finalized_block
        .or_else(read_cached)
        .ok_or(RecordKey::Header(height))?;
    let block = decode::<FinalizedBlock>(&finalized_block).ok();
    let header = block
        .map(|block| block.header)
        .filter(|header| header.height == height)
        .ok_or(RecordKey::Header(height))?;
    let mut batches = Vec::new();
    for (lane, entry) in header.iter_advanced_lanes() {
        // Only the digests from the block's tip down select a batch, so no fork is sealed.
        let (first_index, mut expected_id) = (batches.len(), entry.get_tip_id(lane));
        for lane_height in entry.get_heights().rev() {
            let key = RecordKey::Batch((lane, lane_height));
            let bytes = log
                .read_bytes_for_sealing(lane, lane_height)
                .map_err(|_: LogError| key)?;
            let signed = SignedBatchHeader::decode_prefix(&bytes).ok();
            expected_id = signed
                .filter(|signed| signed.header.compute_id() == expected_id)
                .ok_or(key)?
                .header
                .get_parent_id();
            batches.push(bytes);
        }
        batches[first_index..].reverse();
    }
    let results = results.ok_or(RecordKey::Results(height))?;
    Ok(EncodedBlock {
        header,
        finalized_block,
        results,
        batches,
    })
}

/// Uploads `segment` and reads it back, between two checks of the store's identity.
pub(super) fn upload_segment(sealed_log: &SealedLog, segment: &SealedSegment) -> Result<()> {
    sealed_log.check_store()?;
    sealed_log
        .store
        .upload_object(&segment.name, &segment.contents, PutMode::Overwrite)?;
    sealed_log.check_store()
}

enum UploadState {
    Waiting,
    Running(ThreadHandle<Result<()>>),
    Finished,
}

/// The segments that await their commit, in ascending height. A failed upload is repeated with the same name, so it
/// leaves no unused object.
#[derive(Default)]
pub(super) struct UploadQueue(VecDeque<(SealedSegment, UploadState)>);

impl UploadQueue {
    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    pub fn has_waiting(&self) -> bool {
        (self.0.iter()).any(|(_, state)| matches!(state, UploadState::Waiting))
    }

    pub fn push_segment(&mut self, segment: SealedSegment) {
        self.0.push_back((segment, UploadState::Waiting));
    }

    /// Starts the waiting uploads, and returns the failure of any that has ended.
    pub fn poll_uploads(
        &mut self,
        sealed_log: &Arc<SealedLog>,
        allows_threads: bool,
    ) -> Result<()> {
        for (segment, state) in &mut self.0 {
            *state = match std::mem::replace(state, UploadState::Waiting) {
                UploadState::Waiting if allows_threads => {
                    let (sealed_log, copy) = (sealed_log.clone(), segment.clone());
                    let thread =
                        spawn_thread("store-upload", move || upload_segment(&sealed_log, &copy));
                    UploadState::Running(
                        thread.with_path("start the upload of", segment.name.as_ref())?,
                    )
                }
                UploadState::Waiting => {
                    upload_segment(sealed_log, segment).map(|()| UploadState::Finished)?
                }
                UploadState::Running(thread) if thread.is_finished() => {
                    thread.join().expect("an upload does not panic")?;
                    UploadState::Finished
                }
                unchanged => unchanged,
            };
        }
        Ok(())
    }

    /// Iterates over the uploaded segments before the first that is not.
    pub fn iter_finished(&self) -> impl Iterator<Item = &SealedSegment> {
        self.0
            .iter()
            .map_while(|(segment, state)| matches!(state, UploadState::Finished).then_some(segment))
    }

    pub fn remove_finished(&mut self) {
        self.0.drain(..self.iter_finished().count());
    }
}

impl Drop for UploadQueue {
    fn drop(&mut self) {
        for (_, state) in self.0.drain(..) {
            if let UploadState::Running(thread) = state {
                _ = thread.join();
            }
        }
    }
}
