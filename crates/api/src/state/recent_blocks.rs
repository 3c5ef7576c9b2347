//! The most recently finalized blocks, which the API learns of before the block store has them.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use tokio::sync::watch;
use vatrena_storage::{FinalizedLog, StorageError};
use vatrena_types::{FinalizedBlock, Height};

/// About 1.5 MB at 64 validators.
const MAX_RECENT_BLOCKS: usize = 256;

pub(crate) struct RecentBlocks {
    state: RwLock<State>,
    /// The height of `State::head`.
    head_height: watch::Sender<Height>,
}

#[derive(Default)]
struct State {
    blocks: BTreeMap<Height, FinalizedBlock>,
    /// The highest known block with a certificate.
    head: Option<FinalizedBlock>,
    last_finalized_at: Option<Instant>,
}

impl RecentBlocks {
    /// Starts from the stored head, so that reads work even while the network finalizes nothing.
    pub fn new(log: &FinalizedLog) -> Result<Self, StorageError> {
        let mut head = None;
        let blocks = log.get_block_store();
        let first_height = blocks.get_base_height().unwrap_or_default() + 1;
        for height in Height::iter_range(first_height..=blocks.get_contiguous_height()).rev() {
            head = log
                .get_block(height)?
                .filter(|block| block.certificate.is_some());
            if head.is_some() {
                break;
            }
        }
        Ok(Self {
            head_height: watch::Sender::new(
                head.as_ref().map_or(Height(0), |block| block.header.height),
            ),
            state: RwLock::new(State {
                head,
                ..State::default()
            }),
        })
    }

    pub fn insert_block(&self, block: FinalizedBlock) {
        let height = block.header.height;
        let new_head =
            (block.certificate.is_some() && height > self.get_head_height()).then(|| block.clone());
        let mut state = self.state.write();
        state.blocks.insert(height, block);
        if state.blocks.len() > MAX_RECENT_BLOCKS {
            state.blocks.pop_first();
        }
        if new_head.is_some() {
            (state.head, state.last_finalized_at) = (new_head, Some(Instant::now()));
            drop(state);
            self.head_height.send_replace(height);
        }
    }

    pub fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        self.state.read().blocks.get(&height).cloned()
    }

    pub fn get_head(&self) -> Option<FinalizedBlock> {
        self.state.read().head.clone()
    }

    pub fn get_head_height(&self) -> Height {
        *self.head_height.borrow()
    }

    pub fn subscribe_head_height(&self) -> watch::Receiver<Height> {
        self.head_height.subscribe()
    }

    pub fn get_time_since_finality(&self) -> Option<Duration> {
        self.state
            .read()
            .last_finalized_at
            .map(|time| time.elapsed())
    }
}
