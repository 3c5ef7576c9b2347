//! Detects that the feed falls behind the receipts of the gateway's own transactions.
//!
//! Under overload the backlog collects in the feed, which an instant payment passes twice. Comparing it with
//! receipts needs no clock of another host, and a network that executes slowly delays both alike.

use std::collections::VecDeque;
use std::time::Duration;

use vatrena_types::{FeedCursor, Height};

/// The samples within one `max_lag`.
const SAMPLE_COUNT: u32 = 16;

#[derive(Default)]
pub struct FeedLag {
    /// The settled heights of the last `max_lag`, each with the time of its sample, oldest first.
    recent_heights: VecDeque<(Duration, Height)>,
    /// That of the newest sample before those.
    overdue_height: Option<Height>,
}

impl FeedLag {
    /// Returns whether the feed, which ends at `feed_end`, lacks the `settled_height` of a call that was `max_lag` or
    /// longer before `now`.
    pub fn check_lag(
        &mut self,
        now: Duration,
        max_lag: Duration,
        settled_height: Height,
        feed_end: FeedCursor,
    ) -> bool {
        let samples = &mut self.recent_heights;
        while let Some((_, height)) = samples.pop_front_if(|(time, _)| *time + max_lag <= now) {
            self.overdue_height = Some(height);
        }
        if (samples.back()).is_none_or(|&(time, _)| time + max_lag / SAMPLE_COUNT <= now) {
            samples.push_back((now, settled_height));
        }
        (self.overdue_height).is_some_and(|height| feed_end.height <= height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_LAG: Duration = Duration::from_millis(700);

    /// One block settles in each millisecond.
    fn check_lag(lag: &mut FeedLag, now_ms: u64, feed_lag_ms: u64) -> bool {
        let feed_end = FeedCursor::from_height(Height(now_ms.saturating_sub(feed_lag_ms) + 1));
        lag.check_lag(
            Duration::from_millis(now_ms),
            MAX_LAG,
            Height(now_ms),
            feed_end,
        )
    }

    #[test]
    fn only_a_lag_above_the_maximum_is_reported_and_it_ends_with_the_backlog() {
        let mut lag = FeedLag::default();
        assert!((0..2_000).all(|now_ms| !check_lag(&mut lag, now_ms, 690)));
        assert!((2_000..4_000).all(|now_ms| check_lag(&mut lag, now_ms, 760)));
        assert!(!check_lag(&mut lag, 4_000, 0));
        assert!(lag.recent_heights.len() <= SAMPLE_COUNT as usize + 1);
    }

    #[test]
    fn a_network_that_settles_nothing_causes_no_lag() {
        let (mut lag, feed_end) = (FeedLag::default(), FeedCursor::from_height(Height(6)));
        for now_s in 0..60 {
            assert!(!lag.check_lag(Duration::from_secs(now_s), MAX_LAG, Height(5), feed_end));
        }
    }
}
