//! The age of a block by this node's own observations, for a log that is dated ahead of its clock.

use std::{collections::VecDeque, time::Instant};

use vatrena_types::Height;

/// Beyond this, newer heads are not recorded, which only makes blocks seem older.
const MAX_HEAD_COUNT: usize = 4_096;

/// The highest finalized block that the node knew from `seen_at` on.
#[derive(Clone, Copy)]
pub(crate) struct Head {
    pub height: Height,
    pub timestamp_ms: u64,
    pub seen_at: Instant,
}

#[derive(Default)]
pub(crate) struct HeadHistory(VecDeque<Head>);

impl HeadHistory {
    pub fn record_head(&mut self, head: Head) {
        let is_new = self.0.back().is_none_or(|last| last.height < head.height);
        if is_new && self.0.len() < MAX_HEAD_COUNT {
            self.0.push_back(head);
        }
    }

    pub fn get_last_head(&self) -> Option<Head> {
        self.0.back().copied()
    }

    /// Returns the Unix time as of which the state after the block at `height` is current, or `None` if
    /// that is unknown. It is the block's `timestamp_ms`, unless the log was dated ahead when the
    /// node saw it. `height` must not decrease between calls.
    pub fn find_time_ms(
        &mut self,
        (height, timestamp_ms): (Height, u64),
        now: (Instant, u64),
        max_skew_ms: u64,
    ) -> Option<u64> {
        let (head, seen_at_ms) = self.find_head(height, now)?;
        if head.timestamp_ms <= seen_at_ms + max_skew_ms {
            return Some(timestamp_ms);
        }
        self.limit_time_ms((height, timestamp_ms), now, max_skew_ms)
    }

    /// Limits `time_ms` to `max_skew_ms` after the `seen_at` of the last head up to `height`. Returns
    /// `None` without such a head. `height` must not decrease between calls.
    pub fn limit_time_ms(
        &mut self,
        (height, time_ms): (Height, u64),
        now: (Instant, u64),
        max_skew_ms: u64,
    ) -> Option<u64> {
        let (head, seen_at_ms) = self.find_head(height, now)?;
        (head.height <= height).then_some(time_ms.min(seen_at_ms + max_skew_ms))
    }

    /// Returns the last head up to `height`, or else the first one, with its `seen_at` as a Unix time.
    fn find_head(
        &mut self,
        height: Height,
        (now, unix_time_ms): (Instant, u64),
    ) -> Option<(Head, u64)> {
        while self.0.get(1).is_some_and(|next| next.height <= height) {
            self.0.pop_front();
        }
        let head = *self.0.front()?;
        let elapsed_ms = (now - head.seen_at).as_millis() as u64;
        Some((head, unix_time_ms.saturating_sub(elapsed_ms)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const SKEW_MS: u64 = 1_000;

    /// The node sees the heads 10 and 1,000, at 0 and 60 s. Returns the time of each of `heights` at 61 s.
    fn list_times_ms(lead_ms: u64, heights: [u64; 4]) -> [Option<u64>; 4] {
        let (start, mut history) = (Instant::now(), HeadHistory::default());
        let get_timestamp_ms = |height: u64| START_MS + lead_ms + 60 * height - 600;
        for (height, seconds) in [(10, 0), (1_000, 60)] {
            history.record_head(Head {
                height: Height(height),
                timestamp_ms: get_timestamp_ms(height),
                seen_at: start + Duration::from_secs(seconds),
            });
        }
        let now = (start + Duration::from_secs(61), START_MS + 61_000);
        heights.map(|height| {
            let block = (Height(height), get_timestamp_ms(height));
            Some(history.find_time_ms(block, now, SKEW_MS)? - START_MS)
        })
    }

    #[test]
    fn block_of_a_log_that_is_dated_ahead_is_as_old_as_the_last_head_that_it_includes() {
        assert_eq!(
            list_times_ms(300_000, [5, 10, 999, 1_000]),
            [None, Some(1_000), Some(1_000), Some(61_000)]
        );
    }

    #[test]
    fn block_of_a_correctly_dated_log_is_as_old_as_its_timestamp() {
        assert_eq!(
            list_times_ms(600, [5, 10, 999, 1_000]),
            [Some(300), Some(600), Some(59_940), Some(60_000)]
        );
    }

    #[test]
    fn block_that_arrives_at_its_timestamp_is_as_old_as_the_last_proven_head() {
        let (start, mut proven_heads) = (Instant::now(), HeadHistory::default());
        proven_heads.record_head(Head {
            height: Height(10),
            timestamp_ms: START_MS,
            seen_at: start,
        });
        let now = (start + Duration::from_secs(25), START_MS + 25_000);
        let times_ms =
            [9, 11].map(|height| proven_heads.limit_time_ms((Height(height), now.1), now, SKEW_MS));
        assert_eq!(times_ms, [None, Some(START_MS + SKEW_MS)]);
    }
}
