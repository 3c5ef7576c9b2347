//! Pools received batches into rounds, which share a verification of signatures and a sync.
//!
//! The bulk thread authenticates a round itself while it has the time. The bytes are then still in its cache, and no
//! thread has to wake up. `journal/wake-ups.md` has the measurements.

use std::time::Duration;

use vatrena_flow::{RateLimit, RateLimiter};

/// A round is due at once when it reaches this cost, which is 1 to 2 ms of work.
pub(super) const ROUND_COST_BYTES: usize = 512 << 10;
/// The bulk thread reads no socket during a round of its own, so it leaves a larger one to the workers.
const MAX_INLINE_COST_BYTES: usize = 4 * ROUND_COST_BYTES;
/// In microseconds: a third of the bulk thread's time.
const INLINE_TIME_LIMIT: RateLimit = RateLimit::per_second(333_000, 10_000);

#[derive(Debug, PartialEq)]
pub(super) struct Round<T> {
    pub items: Vec<T>,
    /// Whether the bulk thread has the time for it.
    pub is_inline: bool,
}

pub(super) struct RoundPool<T> {
    pool_time: Duration,
    items: Vec<T>,
    cost_bytes: usize,
    next_round_at: Duration,
    inline_time: RateLimiter,
}

impl<T> RoundPool<T> {
    /// `pool_time` is the least time between two rounds that are not full.
    pub fn new(pool_time: Duration) -> Self {
        Self {
            pool_time,
            items: Vec::new(),
            cost_bytes: 0,
            next_round_at: Duration::ZERO,
            inline_time: RateLimiter::new(INLINE_TIME_LIMIT),
        }
    }

    pub fn add_item(&mut self, item: T, cost_bytes: usize) {
        self.items.push(item);
        self.cost_bytes += cost_bytes;
    }

    /// Returns when the next round is due, if an item waits.
    pub fn find_deadline(&self) -> Option<Duration> {
        let is_full = self.cost_bytes >= ROUND_COST_BYTES;
        (!self.items.is_empty()).then_some(if is_full {
            Duration::ZERO
        } else {
            self.next_round_at
        })
    }

    pub fn take_due_round(&mut self, now: Duration) -> Option<Round<T>> {
        self.find_deadline().filter(|&deadline| deadline <= now)?;
        self.next_round_at = now + self.pool_time;
        let cost_bytes = std::mem::take(&mut self.cost_bytes);
        Some(Round {
            items: std::mem::take(&mut self.items),
            is_inline: cost_bytes <= MAX_INLINE_COST_BYTES && self.inline_time.has_tokens(now),
        })
    }

    /// Records that the bulk thread has worked on a round from `start` to `end`.
    pub fn charge_inline_time(&mut self, start: Duration, end: Duration) {
        (self.inline_time).consume_tokens(end, (end - start).as_micros() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOL_TIME: Duration = Duration::from_millis(3);

    fn take_round(pool: &mut RoundPool<u32>, now_ms: u64) -> Option<(Vec<u32>, bool)> {
        let round = pool.take_due_round(Duration::from_millis(now_ms))?;
        Some((round.items, round.is_inline))
    }

    #[test]
    fn a_round_is_due_after_the_pool_time_or_when_it_is_full() {
        let mut pool = RoundPool::new(POOL_TIME);
        assert_eq!(
            (pool.find_deadline(), take_round(&mut pool, 10)),
            (None, None)
        );
        pool.add_item(1, 100);
        assert_eq!(take_round(&mut pool, 10), Some((vec![1], true)));

        [2, 3].into_iter().for_each(|item| pool.add_item(item, 100));
        assert_eq!(pool.find_deadline(), Some(Duration::from_millis(13)));
        assert_eq!(take_round(&mut pool, 12), None);
        assert_eq!(take_round(&mut pool, 13), Some((vec![2, 3], true)));

        pool.add_item(4, ROUND_COST_BYTES);
        assert_eq!(take_round(&mut pool, 13), Some((vec![4], true)));
        pool.add_item(5, MAX_INLINE_COST_BYTES + 1);
        assert_eq!(take_round(&mut pool, 13), Some((vec![5], false)));
    }

    #[test]
    fn inline_rounds_take_at_most_a_third_of_the_time() {
        for (round_time_us, expected_counts) in
            [(900, 1_000..=1_000), (2_000, 490..=510), (3_000, 325..=345)]
        {
            let mut pool = RoundPool::new(POOL_TIME);
            let inline_indexes = (0..1_000).filter(|&index| {
                let now = POOL_TIME * index;
                pool.add_item(index, 100);
                let is_inline = pool.take_due_round(now).unwrap().is_inline;
                if is_inline {
                    pool.charge_inline_time(now, now + Duration::from_micros(round_time_us));
                }
                is_inline
            });
            let inline_count = inline_indexes.count();
            assert!(
                expected_counts.contains(&inline_count),
                "{inline_count} of {round_time_us} µs"
            );
        }
    }
}
