//! Lets the thread `chain` compare a response with evicted blocks without waiting for the object store.
//!
//! The repair of a sealed segment fetches headers whose neighbors only the store has. The thread `store-compare` reads
//! those, and returns them with the response.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use anyhow::Result;
use vatrena_replica::{
    header_sync::{HeaderStore, HeaderSync, message::MAX_RESPONSE_BYTES},
    routing::ChainInput,
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, Supervisor};
use vatrena_storage::{FinalizedLog, StorageError, try_read_locally};
use vatrena_types::{FinalizedBlock, Height, HeightSet};

use super::StoredHeaders;

/// A response that a full queue drops is requested again.
const QUEUE_BYTES: usize = 32 * MAX_RESPONSE_BYTES;

/// `None` if the block is unreadable.
type EvictedBlocks = BTreeMap<Height, Option<FinalizedBlock>>;

/// The block store of the thread `chain`.
pub(super) struct PrefetchedHeaders {
    stored: StoredHeaders,
    /// Those that the input from the last [`Self::pop_prefetched_input`] needs.
    blocks: EvictedBlocks,
    requests: QueueSender<(ChainInput, RangeInclusive<Height>)>,
    results: QueueReceiver<(ChainInput, EvictedBlocks)>,
}

impl PrefetchedHeaders {
    /// Starts `store-compare` if `log` has an object store.
    pub fn start_thread(supervisor: &Supervisor, log: &FinalizedLog) -> Result<Self> {
        let (requests, jobs) = supervisor.create_queue("evicted_header_responses", QUEUE_BYTES);
        let (result_sender, results) = supervisor.create_queue("evicted_headers", QUEUE_BYTES);
        let [stored, thread_store] = [(); 2].map(|()| StoredHeaders(log.get_block_store().clone()));
        if log.get_sealed_log().is_some() {
            supervisor.spawn_thread("store-compare", move |supervisor| {
                while !supervisor.is_stopping() {
                    if let Some((input, heights)) = jobs.pop_with_timeout(STOP_CHECK_INTERVAL) {
                        let blocks = read_blocks(&thread_store, heights);
                        result_sender.push_or_drop((input, blocks), 2 * MAX_RESPONSE_BYTES);
                    }
                }
                Ok(())
            })?;
        }
        Ok(Self {
            stored,
            blocks: EvictedBlocks::new(),
            requests,
            results,
        })
    }

    /// Returns `input`, unless `machine` needs evicted blocks to handle it.
    pub fn defer_input(&self, machine: &HeaderSync, input: ChainInput) -> Option<ChainInput> {
        let evicted_height = self.get_evicted_height();
        match machine.find_compared_heights(&input) {
            Some(heights) if *heights.start() <= evicted_height => {
                let heights = *heights.start()..=evicted_height.min(*heights.end());
                (self.requests).push_or_drop((input, heights), MAX_RESPONSE_BYTES);
                None
            }
            _ => Some(input),
        }
    }

    /// Returns a deferred input, whose evicted blocks stay in memory until the next call.
    pub fn pop_prefetched_input(&mut self) -> Option<ChainInput> {
        let (input, blocks) = self.results.try_pop().unzip();
        self.blocks = blocks.unwrap_or_default();
        input
    }
}

/// It skips the blocks that are known to be corrupt, so a repeated request does not expire during these reads.
fn read_blocks(store: &StoredHeaders, heights: RangeInclusive<Height>) -> EvictedBlocks {
    let corrupt_heights = store.0.get_corrupt_heights();
    let read_block = |height| match corrupt_heights.contains(&height) {
        true => None,
        false => store.get_block(height),
    };
    (Height::iter_range(heights).map(|height| (height, read_block(height)))).collect()
}

impl HeaderStore for PrefetchedHeaders {
    type Error = StorageError;

    fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        let read_block = || self.stored.get_block(height);
        match self.blocks.get(&height) {
            // The disk may have received a copy since the prefetch.
            Some(block) => try_read_locally(read_block).unwrap_or_else(|| block.clone()),
            None => read_block(),
        }
    }

    fn put_block(&mut self, block: &FinalizedBlock) -> Result<bool, StorageError> {
        match self.blocks.get(&block.header.height) {
            None => self.stored.put_block(block),
            Some(Some(stored)) if stored == block => Ok(false),
            Some(_) => {
                // Header sync has compared `block` with the prefetched one, so a failed read of the store is harmless.
                let mut result = Ok(false);
                try_read_locally(|| result = self.stored.put_block(block));
                result
            }
        }
    }

    fn get_heights(&self) -> HeightSet {
        self.stored.get_heights()
    }

    fn get_base_height(&self) -> Option<Height> {
        self.stored.get_base_height()
    }

    fn get_filled_height(&self) -> Height {
        self.stored.get_filled_height()
    }

    fn get_evicted_height(&self) -> Height {
        self.stored.get_evicted_height()
    }

    fn get_contiguous_height(&self) -> Height {
        self.stored.get_contiguous_height()
    }

    fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        self.stored.get_corrupt_heights()
    }
}
