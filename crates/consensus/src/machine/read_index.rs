//! The read index (C10): a height above which no block had a commit certificate at the time of a request.

use std::collections::VecDeque;

use vatrena_types::{BlockRef, Height};

use super::Consensus;
use crate::BarrierToken;

/// A further request replaces the newest one.
const MAX_PENDING_REQUESTS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct ReadIndexRequests {
    /// The caller's number of each request, and the barrier with which its wait begins.
    pending: VecDeque<(u64, BarrierToken)>,
    /// The answers that wait for a proof that the highest certified block at their time does not end the epoch.
    unchecked: VecDeque<(u64, Height, BlockRef)>,
    answer: Option<(u64, Height)>,
}

impl Consensus {
    pub(super) fn request_read_index(&mut self, number: u64) {
        let pending = &mut self.read_index.pending;
        pending.truncate(MAX_PENDING_REQUESTS - 1);
        pending.push_back((number, self.clock.request_barrier()));
    }

    /// A commit certificate has a correct signer, whose lock was written to every peer before its vote
    /// (C3). So Δ after the request, this validator's lock is at least as high.
    pub(super) fn answer_read_index(&mut self) {
        let wait = self.settings.get_view_change_wait() / 2;
        while self.recovery.is_none()
            && let Some((number, _)) = self
                .read_index
                .pending
                .pop_front_if(|(_, barrier)| self.clock.has_waited(*barrier, wait))
        {
            let height = self.get_lock_height();
            let block = self.get_highest_certified_block();
            let unchecked = &mut self.read_index.unchecked;
            unchecked.truncate(MAX_PENDING_REQUESTS - 1);
            unchecked.push_back((number, height, block));
        }
        if self.read_index.unchecked.is_empty() {
            return;
        }
        // If a boundary is committed, the next epoch may have blocks that no lock of this one shows.
        let ordinary_block = self.find_highest_ordinary_block();
        while let Some((number, height, _)) = self
            .read_index
            .unchecked
            .pop_front_if(|(.., block)| Some(*block) <= ordinary_block)
        {
            self.read_index.answer = Some((number, height));
        }
    }

    /// Returns the read index without the wait of Δ. It bounds only the blocks for which this validator has
    /// commit-voted, so a proof needs that of every voter. Returns `None` while it would bound nothing.
    pub fn find_immediate_read_index(&self) -> Option<Height> {
        let is_known = self.recovery.is_none()
            && Some(self.get_highest_certified_block()) <= self.find_highest_ordinary_block();
        is_known.then(|| self.get_lock_height())
    }

    fn get_lock_height(&self) -> Height {
        let locked_height = self.get_locked_block().map(|block| block.height);
        let committed_height = self.finality.get_committed_block().height;
        committed_height.max(locked_height.unwrap_or_default())
    }

    /// Returns the number of the newest answered [`Input::RequestReadIndex`](crate::Input), and a height
    /// that also answers every earlier request.
    pub fn take_read_index(&mut self) -> Option<(u64, Height)> {
        self.read_index.answer.take()
    }
}
