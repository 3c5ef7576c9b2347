//! Writes the batch store's checkpoints in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};

use parking_lot::Mutex;
use vatrena_runtime::{ThreadHandle, spawn_thread};

use super::{Checkpoint, Shared, write_checkpoint};
use crate::error::{FailureLatch, IoContext, Result};
use crate::files::evict_file;
use crate::manifest::StoreEdit;
use crate::record_log::Position;

/// Sealed segments whose pages stay in the page cache once a slightly lagging reader has loaded them.
const CACHED_SEGMENT_COUNT: u32 = 2;

/// On a slow disk a newer checkpoint replaces the one that waits. Dropping it waits for the last one.
#[derive(Debug)]
pub(super) struct Checkpointer {
    task: Arc<CheckpointTask>,
    /// `None` if the disk allows no threads.
    thread: Option<(SyncSender<()>, ThreadHandle<()>)>,
}

#[derive(Debug)]
struct CheckpointTask {
    shared: Arc<Shared>,
    latch: FailureLatch,
    latest: Mutex<Option<Checkpoint>>,
    first_cached_segment: AtomicU32,
}

impl CheckpointTask {
    fn write_latest(&self) {
        let Some(checkpoint) = self.latest.lock().take() else {
            return;
        };
        let Shared { index, records, .. } = &*self.shared;
        // The latch hands a failure to the writer's next call.
        let _ = self.latch.guard_write(|| {
            records.segments.flush_tables()?;
            write_checkpoint(index, &checkpoint)?;
            let edit = StoreEdit::SetCompleteHeight(checkpoint.assembled_height);
            records.segments.commit_deferred(Some(edit))
        });
        let first_cached = find_first_cached_segment(checkpoint.replay_from);
        for number in self.first_cached_segment.swap(first_cached, Relaxed)..first_cached {
            evict_file(&records.segments.files.get_path(number));
        }
        records.segments.files.close_expired();
    }
}

fn find_first_cached_segment(log_end: Position) -> u32 {
    log_end.segment.saturating_sub(CACHED_SEGMENT_COUNT)
}

impl Checkpointer {
    pub(super) fn new(shared: Arc<Shared>, latch: FailureLatch, log_end: Position) -> Result<Self> {
        let directory = shared.directory.clone();
        let task = Arc::new(CheckpointTask {
            shared,
            latch,
            latest: Mutex::default(),
            first_cached_segment: find_first_cached_segment(log_end).into(),
        });
        if !directory.get_disk().allows_threads() {
            return Ok(Self { task, thread: None });
        }
        let (wake_sender, wake_receiver) = mpsc::sync_channel(1);
        let thread_task = task.clone();
        let handle = spawn_thread("checkpoint", move || {
            wake_receiver
                .iter()
                .for_each(|()| thread_task.write_latest())
        })
        .with_path("start the thread that writes checkpoints in", &directory)?;
        let thread = Some((wake_sender, handle));
        Ok(Self { task, thread })
    }

    pub(super) fn submit_checkpoint(&self, checkpoint: Checkpoint) {
        *self.task.latest.lock() = Some(checkpoint);
        match &self.thread {
            // A full channel already holds a wake-up.
            Some((wake_sender, _)) => _ = wake_sender.try_send(()),
            None => self.task.write_latest(),
        }
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        if let Some((wake_sender, handle)) = self.thread.take() {
            drop(wake_sender);
            let _ = handle.join();
        }
    }
}
