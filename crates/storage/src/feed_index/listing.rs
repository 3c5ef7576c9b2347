//! Selects the positions of one page from the postings of its feed.

use std::ops::Range;

use vatrena_types::{FeedCursor, FeedPartition, PartitionKey};

use super::run::Posting;

/// All entries of a feed or partition from the start of a range to `end`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedListing {
    pub positions: Vec<FeedCursor>,
    pub end: FeedCursor,
}

impl FeedListing {
    /// Keeps the first `count` positions.
    pub fn truncate_positions(&mut self, count: usize) {
        if let Some(&end) = self.positions.get(count) {
            self.end = end;
            self.positions.truncate(count);
            self.positions.shrink_to_fit();
        }
    }
}

pub(super) struct ListingBuilder {
    pub listing: FeedListing,
    start: FeedCursor,
    partition: FeedPartition,
    max_count: usize,
    /// Bounds the search in a partition that has few of the feed's entries.
    remaining_skip_count: usize,
}

impl ListingBuilder {
    pub fn new(partition: FeedPartition, range: Range<FeedCursor>, max_count: usize) -> Self {
        Self {
            listing: FeedListing {
                positions: Vec::new(),
                end: range.end,
            },
            start: range.start,
            partition,
            max_count,
            remaining_skip_count: max_count.saturating_mul(partition.get_count().into()),
        }
    }

    /// Takes the feed's next posting, and returns false if the listing ends before it.
    pub fn add_posting(&mut self, (_, position, partition_key): Posting) -> bool {
        if position < self.start || position >= self.listing.end {
            return position < self.start;
        }
        let key = partition_key.unwrap_or_else(|| PartitionKey::from_position(position));
        let is_included = self.partition.contains_key(key);
        // Clients accept an empty page only if it completes its first block.
        let is_skip_counted = !is_included && position.height > self.start.height;
        if (is_included && self.listing.positions.len() == self.max_count)
            || (is_skip_counted && self.remaining_skip_count == 0)
        {
            self.listing.end = position;
            return false;
        }
        self.remaining_skip_count -= usize::from(is_skip_counted);
        self.listing
            .positions
            .extend(is_included.then_some(position));
        true
    }
}
