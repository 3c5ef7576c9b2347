//! When a feed's reader hedges its stream, and when the hedge replaces it.
//!
//! The age of a page cannot tell a lagging node from a slow network, a slow link or a skewed clock. So age only
//! starts a hedge: a second stream at another node. That replaces the first one if it delivers the feed clearly
//! sooner. Each hedge raises the tolerated age, so an age that all nodes share causes few of them.
//!
//! Times are Unix times in ms, since they are compared with the timestamps of blocks.

/// The tolerance is counted from the lowest age of any page, or from this if all were older.
const MAX_BASE_AGE_MS: i64 = 150;
const MIN_TOLERANCE_MS: f64 = 150.0;
/// With the half-life, this bounds the hedges of a reader to one in about 3 s.
const TOLERANCE_FACTOR: f64 = 1.5;
const TOLERANCE_HALF_LIFE_MS: f64 = 5_000.0;
const MIN_HEDGE_INTERVAL_MS: i64 = 200;
/// A node without entries sends a page this often.
const IDLE_PAGE_INTERVAL_MS: i64 = 1_000;
/// A smaller lead is within the jitter of equal nodes.
const MIN_LEAD_MS: i64 = 75;

/// The page of a hedge, without the entries that the reader has.
#[derive(Clone, Copy, Debug)]
pub struct HedgePage {
    /// Whether it ends after the reader's cursor.
    pub is_advancing: bool,
    /// The timestamp of its node's newest block, if the page reaches the end of that.
    pub head_timestamp_ms: Option<u64>,
    /// The timestamps of its first and last entries.
    pub entry_timestamps_ms: Option<[u64; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HedgeVerdict {
    /// The reader continues with this page and its stream.
    Replace,
    Close,
    /// The hedge has not reached the reader's cursor yet.
    Continue,
}

#[derive(Debug)]
pub struct FeedHedging {
    base_age_ms: i64,
    /// As of `hedged_at_ms`.
    tolerance_ms: f64,
    hedged_at_ms: i64,
    /// The timestamp of the last page's block, and whether that page was empty. It is `None` unless the page
    /// reached its node's head: a reader that catches up needs its link for one stream.
    head: Option<(i64, bool)>,
}

impl Default for FeedHedging {
    fn default() -> Self {
        Self {
            base_age_ms: MAX_BASE_AGE_MS,
            tolerance_ms: MIN_TOLERANCE_MS,
            hedged_at_ms: 0,
            head: None,
        }
    }
}

fn to_signed(time_ms: u64) -> i64 {
    time_ms.min(1 << 62) as i64
}

impl FeedHedging {
    /// Records a page that the reader has accepted. `head_timestamp_ms` is as in [`HedgePage`].
    pub fn record_page(&mut self, head_timestamp_ms: Option<u64>, is_empty: bool, now_ms: u64) {
        self.head = head_timestamp_ms.map(|timestamp_ms| (to_signed(timestamp_ms), is_empty));
        if let Some((timestamp_ms, _)) = self.head {
            self.base_age_ms = self.base_age_ms.min(to_signed(now_ms) - timestamp_ms);
        }
    }

    /// Returns whether the last page has reached its node's head. Only then is a stream hedged.
    pub fn is_at_head(&self) -> bool {
        self.head.is_some()
    }

    /// Returns the ms until the next hedge, unless a page arrives first.
    pub fn get_hedge_delay_ms(&self, now_ms: u64) -> Option<u64> {
        let now_ms = to_signed(now_ms);
        let hedge_at_ms = (self.get_late_time_ms(now_ms)?)
            .max(self.hedged_at_ms.min(now_ms) + MIN_HEDGE_INTERVAL_MS);
        Some((hedge_at_ms - now_ms).max(0) as u64)
    }

    pub fn record_hedge(&mut self, now_ms: u64) {
        let now_ms = to_signed(now_ms);
        self.tolerance_ms = TOLERANCE_FACTOR * self.get_tolerance_ms(now_ms);
        self.hedged_at_ms = now_ms;
    }

    pub fn judge_page(&self, page: HedgePage) -> HedgeVerdict {
        if !page.is_advancing && page.head_timestamp_ms.is_none() {
            return HedgeVerdict::Continue;
        }
        // The page spans the blocks from one that the reader's node owes to the newest one that the hedge has.
        let start_ms = (page.entry_timestamps_ms.map(|[first, _]| to_signed(first)))
            .or((self.head).map(|(timestamp_ms, _)| timestamp_ms + IDLE_PAGE_INTERVAL_MS));
        let end_ms = (page.head_timestamp_ms).or(page.entry_timestamps_ms.map(|[_, last]| last));
        let lead_ms = (start_ms.zip(end_ms)).map_or(0, |(start, end)| to_signed(end) - start);
        if !page.is_advancing || lead_ms < MIN_LEAD_MS {
            return HedgeVerdict::Close;
        }
        // The tolerance stays raised. Busy witnesses serve a new node's requests first, so every hedge may win.
        HedgeVerdict::Replace
    }

    fn get_late_time_ms(&self, now_ms: i64) -> Option<i64> {
        let (timestamp_ms, is_empty) = self.head?;
        let idle_ms = if is_empty { IDLE_PAGE_INTERVAL_MS } else { 0 };
        Some(timestamp_ms + self.base_age_ms + idle_ms + self.get_tolerance_ms(now_ms) as i64)
    }

    fn get_tolerance_ms(&self, now_ms: i64) -> f64 {
        let elapsed_ms = (now_ms - self.hedged_at_ms).max(0) as f64;
        (self.tolerance_ms * (-elapsed_ms / TOLERANCE_HALF_LIFE_MS).exp2()).max(MIN_TOLERANCE_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_000_000;

    /// Returns the hedges in the second minute of a reader whose every node has pages of `age_ms`.
    fn count_hedges(age_ms: i64, page_interval_ms: u64, is_empty: bool) -> usize {
        let (mut hedging, mut hedge_count) = (FeedHedging::default(), 0);
        for now_ms in START_MS..START_MS + 120_000 {
            if now_ms.is_multiple_of(page_interval_ms) {
                hedging.record_page(now_ms.checked_add_signed(-age_ms), is_empty, now_ms);
            }
            if hedging.get_hedge_delay_ms(now_ms) == Some(0) {
                hedging.record_hedge(now_ms);
                hedge_count += usize::from(now_ms >= START_MS + 60_000);
            }
        }
        hedge_count
    }

    #[test]
    fn a_timely_or_idle_node_is_not_hedged() {
        for age_ms in [-5_000, 90, 200] {
            assert_eq!(count_hedges(age_ms, 50, false), 0, "age_ms is {age_ms}");
            assert_eq!(count_hedges(age_ms, 1_000, true), 0, "age_ms is {age_ms}");
        }
    }

    #[test]
    fn an_age_that_all_nodes_share_causes_few_hedges_and_never_ends_them() {
        for (age_ms, page_interval_ms) in [(400, 50), (3_000, 50), (100, 500)] {
            let hedge_count = count_hedges(age_ms, page_interval_ms, false);
            assert!(
                (10..=22).contains(&hedge_count),
                "{hedge_count} at {age_ms} ms"
            );
        }
    }

    #[test]
    fn hedges_that_win_without_lowering_the_age_are_few() {
        let (mut hedging, mut hedge_count) = (FeedHedging::default(), 0);
        for now_ms in (START_MS..START_MS + 60_000).step_by(50) {
            hedging.record_page(Some(now_ms - 500), false, now_ms);
            if hedging.get_hedge_delay_ms(now_ms) == Some(0) {
                hedging.record_hedge(now_ms);
                hedge_count += 1;
                let verdict = hedging.judge_page(HedgePage {
                    is_advancing: true,
                    head_timestamp_ms: Some(now_ms - 300),
                    entry_timestamps_ms: Some([now_ms - 450, now_ms - 300]),
                });
                assert_eq!(verdict, HedgeVerdict::Replace);
            }
        }
        assert!(hedge_count <= 25, "hedge_count is {hedge_count}");
    }

    #[test]
    fn only_a_clear_lead_replaces_the_stream() {
        let mut hedging = FeedHedging::default();
        hedging.record_page(Some(START_MS), false, START_MS + 100);
        let judge_page = |is_advancing, head_ms: Option<u64>, entry_ms: Option<u64>| {
            hedging.judge_page(HedgePage {
                is_advancing,
                head_timestamp_ms: head_ms.map(|time_ms| START_MS + time_ms),
                entry_timestamps_ms: entry_ms.map(|time_ms| [START_MS + time_ms, START_MS + 400]),
            })
        };
        assert_eq!(judge_page(true, Some(400), Some(50)), HedgeVerdict::Replace);
        assert_eq!(judge_page(true, Some(400), Some(400)), HedgeVerdict::Close);
        assert_eq!(judge_page(true, Some(900), None), HedgeVerdict::Close);
        assert_eq!(judge_page(true, Some(1_500), None), HedgeVerdict::Replace);
        assert_eq!(judge_page(false, Some(0), None), HedgeVerdict::Close);
        assert_eq!(judge_page(true, None, Some(50)), HedgeVerdict::Replace);
        assert_eq!(judge_page(true, None, Some(400)), HedgeVerdict::Close);
        assert_eq!(judge_page(false, None, None), HedgeVerdict::Continue);
    }
}
