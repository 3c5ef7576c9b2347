//! Runs the [`ValidityTracker`] for the threads that read, verify and certify blocks.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use vatrena_replica::{
    Membership,
    certification::validity::{ValidityProgress, ValidityTracker},
    routing::ControlInput,
};
use vatrena_runtime::{QueueSender, SharedWatch};
use vatrena_types::{BlockHeader, Height};

use crate::{ExecutionContext, Shared, verified_blocks::find_block_hash};

pub struct Validity {
    state: Mutex<(ValidityTracker, SharedWatch<Membership>)>,
    context: Arc<ExecutionContext>,
    shared: Arc<Shared>,
    control: QueueSender<ControlInput>,
    origin: Instant,
}

impl Validity {
    pub fn new(
        context: &Arc<ExecutionContext>,
        shared: &Arc<Shared>,
        control: QueueSender<ControlInput>,
    ) -> Self {
        let mut membership = context.membership.clone();
        let tracker = ValidityTracker::new(membership.take_value().role.get_signer());
        Self {
            state: Mutex::new((tracker, membership)),
            context: context.clone(),
            shared: shared.clone(),
            control,
            origin: Instant::now(),
        }
    }

    /// Returns the tracker, in the node's latest epoch.
    pub fn lock_tracker(&self) -> MappedMutexGuard<'_, ValidityTracker> {
        MutexGuard::map(self.state.lock(), |(tracker, membership)| {
            if let Some(membership) = membership.take_update() {
                tracker.enter_epoch(membership.role.get_signer());
            }
            tracker
        })
    }

    pub fn begin_block(&self, block: &BlockHeader) {
        self.lock_tracker().begin_block(block);
    }

    pub fn finish_task(&self, height: Height, has_forgery: bool) {
        self.lock_tracker().finish_task(height, has_forgery);
    }

    /// Accepts the blocks that the peers have stated, and broadcasts the own statement if it is due.
    pub fn update_blocks(&self) {
        let log = &self.context.log;
        let progress = ValidityProgress {
            executed_height: Height(self.shared.executed_height.load(Ordering::Acquire)),
            linked_height: (log.get_block_store().get_contiguous_height())
                .max(log.get_assembled_height()),
        };
        let mut tracker = self.lock_tracker();
        tracker.update_blocks(progress, |height| find_block_hash(log, height));
        if let Some(payload) = tracker.poll_message(self.origin.elapsed()) {
            let heap_bytes = payload.len();
            (self.control).push_or_drop(ControlInput::BroadcastExecution(payload), heap_bytes);
        }
    }
}
