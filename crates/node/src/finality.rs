//! The hand-off of a finalized block to the threads that act on finality.

use std::sync::Arc;

use vatrena_replica::routing::{BulkInput, ChainInput, HeapSize};
use vatrena_runtime::{
    QueueSender, WatchWriter,
    watch::{FinalizedHeight, IsFinalityRestored},
};
use vatrena_types::FinalizedBlock;

use crate::status::Status;

/// Used by the thread that learns of finality: control on a validator, and chain on a follower.
pub(crate) struct FinalityPublisher {
    pub receipts: QueueSender<FinalizedBlock>,
    pub bulk: QueueSender<BulkInput>,
    pub chain: QueueSender<ChainInput>,
    pub freshness: QueueSender<vatrena_api::FreshnessInput>,
    pub finalized_height: WatchWriter<FinalizedHeight>,
    pub is_finality_restored: WatchWriter<IsFinalityRestored>,
    pub status: Arc<Status>,
}

impl FinalityPublisher {
    pub fn set_finality_restored(&self, is_restored: bool) {
        self.is_finality_restored
            .set_value(IsFinalityRestored(is_restored));
    }

    /// Returns whether the chain thread's queue accepted `block`.
    pub fn publish_block(&self, block: &FinalizedBlock) -> bool {
        let header = &block.header;
        let heap_bytes = block.get_heap_bytes();
        if header.ends_epoch() {
            // The next committee may finalize blocks before this node has entered its epoch.
            self.set_finality_restored(false);
        }
        self.finalized_height
            .set_value(FinalizedHeight(header.height));
        self.status.finalized_height.set(u64::from(header.height));
        self.status.finalized_timestamp_ms.set(header.timestamp_ms);
        self.status.finalized_view.set(header.view);
        self.freshness
            .push_or_drop(vatrena_api::FreshnessInput::Finalized(header.height), 0);
        self.receipts.push_or_drop(block.clone(), heap_bytes);
        self.bulk
            .push_or_drop(BulkInput::Finalized(header.clone()), heap_bytes);
        self.chain
            .try_push(ChainInput::Finalized(block.clone()), heap_bytes)
            .is_ok()
    }
}
