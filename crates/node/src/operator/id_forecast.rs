//! Forecasts when the payment ids fill the disk of a network without an id window.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use vatrena_storage::sequence_index::IndexReport;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(3_600);
/// A week of samples covers the weekly cycle of payments.
const MAX_SAMPLE_COUNT: usize = 7 * 24;
const DAY: Duration = Duration::from_secs(86_400);
const BYTES_PER_ID: f64 = 23.0;

/// Hourly counts of the stored ids, oldest first.
#[derive(Default)]
pub(super) struct IdForecast(VecDeque<(u64, Instant)>);

impl IdForecast {
    /// Returns the days until new ids have taken the free space of the index's volume, or `None` if there
    /// are no new ids. A rebuild or a catch-up stores old ids, so it restarts the measurement.
    pub fn estimate_days(
        &mut self,
        index: &IndexReport,
        is_catching_up: bool,
        now: Instant,
    ) -> Option<u64> {
        if index.missing_block_count > 0 || is_catching_up || index.free_bytes == 0 {
            self.0.clear();
            return None;
        }
        let id_count = index.id_count + index.unflushed_id_count;
        if self
            .0
            .back()
            .is_none_or(|&(_, time)| now >= time + SAMPLE_INTERVAL)
        {
            self.0.push_back((id_count, now));
        }
        if self.0.len() > MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        let &(first_count, first_time) = self.0.front()?;
        let added_count = id_count.saturating_sub(first_count);
        // The ids of less than a day count as a whole day's, so that one large file is not extrapolated.
        let day_count = (now - first_time).max(DAY).div_duration_f64(DAY);
        (added_count > 0).then(|| {
            (index.free_bytes as f64 * day_count / (added_count as f64 * BYTES_PER_ID)) as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_daily_growth_and_ignores_a_catch_up() {
        let (mut forecast, start) = (IdForecast::default(), Instant::now());
        let mut estimate_at = |hour: u32, id_count, is_catching_up| {
            let index = IndexReport {
                id_count,
                free_bytes: 23 * 1_000,
                ..IndexReport::default()
            };
            forecast.estimate_days(&index, is_catching_up, start + hour * SAMPLE_INTERVAL)
        };
        assert_eq!(estimate_at(0, 0, true), None);
        assert_eq!(estimate_at(1, 5_000, false), None);
        assert_eq!(estimate_at(2, 5_010, false), Some(100));
        assert_eq!(estimate_at(49, 5_100, false), Some(20));
        let idle_estimates = Vec::from_iter((50..250).map(|hour| estimate_at(hour, 5_100, false)));
        assert_eq!(idle_estimates.last(), Some(&None));
    }
}
