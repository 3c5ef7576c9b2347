//! From finalized headers to complete block bodies.

use std::time::Duration;

use vatrena_types::BlockHeader;

use super::Lanes;
use crate::{
    Action, BatchRange,
    fetcher::{Need, Purpose},
};

/// The look-ahead of assembly: at most this many blocks, and this many requests for their batches.
const MAX_QUEUED_BLOCKS: usize = 512;
const MAX_REQUESTS: usize = 16_384;
/// A block this much older than the newest finalized one is fetched at catch-up priority.
const CATCH_UP_AGE: Duration = Duration::from_secs(2);

impl<L: Copy> Lanes<L> {
    /// Returns the height that the next [`crate::Input::NextBlock`] must have, or `None` while the
    /// look-ahead is full.
    pub fn get_next_block_height(&self) -> Option<u64> {
        let has_room = self.blocks.len() < MAX_QUEUED_BLOCKS
            && self.fetcher.get_request_count() < MAX_REQUESTS;
        (has_room || self.blocks.is_empty())
            .then(|| self.assembled_height + self.blocks.len() as u64 + 1)
    }

    pub(super) fn handle_finality(&mut self, now: Duration, header: &BlockHeader) {
        if let Some(resumption) = &mut self.resumption {
            resumption.handle_finality(now);
        }
        self.raise_finalized_heights(now, header);
    }

    fn raise_finalized_heights(&mut self, now: Duration, header: &BlockHeader) {
        if header.timestamp_ms <= self.finalized_timestamp_ms {
            return;
        }
        self.finalized_timestamp_ms = header.timestamp_ms;
        for (index, entry) in self.committee.iter_validators().zip(&header.lanes) {
            let lane = &mut self.lanes[usize::from(index)];
            if entry.height > lane.progress.finalized_height {
                self.actions.extend(
                    lane.raise_finalized_height(entry.height)
                        .into_iter()
                        .map(Action::Held),
                );
                self.fetcher.cancel_ancestors(index, entry.height);
            }
            if self.config.own_lane == Some(index) && entry.height > self.own_entry.height {
                (self.own_entry, self.own_progress_at) = (*entry, now);
                if self.resumption.is_none() {
                    self.actions
                        .push_back(Action::OwnTip(entry.get_tip_id(index)));
                }
            }
        }
    }

    pub(super) fn add_block(&mut self, now: Duration, header: BlockHeader) {
        assert_eq!(
            Some(header.height),
            self.get_next_block_height(),
            "blocks are added in order"
        );
        self.raise_finalized_heights(now, &header);
        let age = Duration::from_millis(self.finalized_timestamp_ms - header.timestamp_ms);
        let purpose = Purpose::Ordered {
            block_height: header.height,
            is_catch_up: age > CATCH_UP_AGE,
        };
        for (lane, entry) in header.iter_advanced_lanes() {
            let need = Need {
                purpose,
                first_height: *entry.get_heights().start(),
            };
            // An owner that sent this node another branch will not send the ordered one.
            let has_rival = self.lanes[usize::from(lane)]
                .find_rival(&entry.get_tip_id(lane))
                .is_some();
            let due = if has_rival {
                now
            } else {
                now + self.get_arrival_time(lane).saturating_sub(age)
            };
            self.request_batches(entry.get_tip_id(lane), need, due);
        }
        self.blocks.push_back(header);
    }

    pub(super) fn assemble_blocks(&mut self) {
        while let Some(header) = self.blocks.front() {
            let mut batches = Vec::new();
            for (lane, entry) in header.iter_advanced_lanes() {
                match self.lanes[usize::from(lane)].collect_range(entry) {
                    Some(range) => batches.extend(range),
                    None => return,
                }
            }
            for (lane, entry) in header.iter_advanced_lanes() {
                self.lanes[usize::from(lane)].remove_assembled(entry);
            }
            self.assembled_height = header.height;
            self.actions
                .push_back(Action::Assembled(header.clone(), batches));
            self.blocks.pop_front();
        }
    }

    pub(super) fn start_repair(&mut self, now: Duration, range: BatchRange) {
        if range.tip.height
            <= self.lanes[usize::from(range.tip.lane)]
                .progress
                .assembled_height
        {
            self.request_batches(
                range.tip,
                Need {
                    purpose: Purpose::Repair,
                    first_height: range.first_height,
                },
                now,
            );
        }
    }
}
