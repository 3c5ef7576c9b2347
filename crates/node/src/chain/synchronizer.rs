//! Keeps the block store complete: stores finalized blocks, and fetches missing and corrupt ones.
//!
//! The store is its only durable state, so catch-up resumes wherever a restart interrupted it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use vatrena_storage::{BlockStore, StorageError};
use vatrena_types::{BlockHeader, Committee, Digest, FinalizedBlock};

use super::{
    fetcher::{Fetcher, ResponseOutcome},
    message::{Query, Request},
    verify::verify_response,
};
use vatrena_replica::PeerIndex;

/// After this long without progress on the lowest gap, the peers' write-ahead logs are asked too.
/// After a power loss on every validator, only those may hold a finalized header.
const HEADER_REQUEST_DELAY: Duration = Duration::from_millis(500);

pub struct Synchronizer {
    committee: Arc<Committee>,
    store: BlockStore,
    fetcher: Fetcher,
    /// The first and last height of the lowest gap, and when to request its last header.
    stalled_gap: Option<((u64, u64), Instant)>,
    /// A write-ahead log just supplied a header, so its parent is requested without delay.
    is_walking_back: bool,
}

impl Synchronizer {
    pub fn new(committee: Arc<Committee>, store: BlockStore, fetcher: Fetcher) -> Self {
        Self {
            committee,
            store,
            fetcher,
            stalled_gap: None,
            is_walking_back: false,
        }
    }

    pub fn handle_connection(&mut self, peer: PeerIndex, is_connected: bool) {
        self.fetcher.handle_connection(peer, is_connected);
    }

    /// Stores an unverified header from a peer's write-ahead log, if a stored child proves it.
    pub fn handle_header(&mut self, header: BlockHeader) -> Result<(), StorageError> {
        let child = header
            .height
            .checked_add(1)
            .and_then(|height| read_block(&self.store, height));
        if header.height > 0 && child.is_some_and(|child| child.header.parent == header.get_hash())
        {
            self.is_walking_back |= self.store.put_block(&FinalizedBlock {
                header,
                certificate: None,
            })?;
        }
        Ok(())
    }

    /// Stores the proven blocks of a response. Returns those that are above every block stored
    /// before, in ascending height.
    pub fn handle_response(
        &mut self,
        now: Instant,
        peer: PeerIndex,
        request_id: u64,
        encoded_blocks: &[u8],
    ) -> Result<Vec<FinalizedBlock>, StorageError> {
        let Some(answered) = self.fetcher.take_request(peer, request_id) else {
            return Ok(Vec::new());
        };
        let query = answered.request.query;
        let get_stored = |height| read_block(&self.store, height);
        let mut blocks = match verify_response(
            &self.committee,
            query.get_heights(),
            encoded_blocks,
            get_stored,
        ) {
            Ok(blocks) => blocks,
            Err(error) => {
                tracing::warn!(peer, %error, "a peer sent invalid blocks");
                self.fetcher
                    .record_outcome(now, peer, answered, ResponseOutcome::Invalid);
                return Ok(Vec::new());
            }
        };
        let is_complete = match query {
            Query::Range { .. } => blocks.len() == query.get_heights().count(),
            Query::Tail { .. } => !blocks.is_empty(),
        };
        let outcome = if is_complete {
            ResponseOutcome::Complete
        } else {
            ResponseOutcome::Incomplete
        };
        self.fetcher.record_outcome(now, peer, answered, outcome);

        let highest_height = self.store.get_heights().get_highest_height();
        for block in &blocks {
            self.store.put_block(block)?;
        }
        blocks.retain(|block| block.header.height > highest_height);
        blocks.reverse();
        Ok(blocks)
    }

    /// Returns the requests to send on the bulk plane now.
    pub fn poll_requests(&mut self, now: Instant) -> Vec<(PeerIndex, Request)> {
        self.fetcher.poll_requests(
            now,
            &self.store.get_heights(),
            &self.store.get_corrupt_heights(),
        )
    }

    /// Returns the height and hash of a header to request on the control plane now.
    pub fn poll_header_request(&mut self, now: Instant) -> Option<(u64, Digest)> {
        let is_walking_back = std::mem::take(&mut self.is_walking_back);
        let heights = self.store.get_heights();
        let gap = heights
            .iter_gaps(heights.get_highest_height())
            .next()?
            .into_inner();
        let due_at = match self.stalled_gap {
            _ if is_walking_back => now,
            Some((stalled_gap, due_at)) if stalled_gap == gap => due_at,
            _ => now + HEADER_REQUEST_DELAY,
        };
        if now < due_at {
            self.stalled_gap = Some((gap, due_at));
            return None;
        }
        self.stalled_gap = Some((gap, now + HEADER_REQUEST_DELAY));
        Some((gap.1, read_block(&self.store, gap.1 + 1)?.header.parent))
    }
}

/// Treats an unreadable block as absent. The store lists a corrupt one for repair.
pub fn read_block(store: &BlockStore, height: u64) -> Option<FinalizedBlock> {
    store.get_block(height).unwrap_or_else(|error| {
        tracing::debug!(height, %error, "cannot read a block");
        None
    })
}
