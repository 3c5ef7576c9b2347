//! The only source of randomness in a run.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatrena_types::ValidatorSet;

/// A portable generator, so that a seed means the same on every machine.
pub(super) struct Random(ChaCha8Rng);

impl Random {
    /// Different `stream` values give independent sequences for one seed.
    pub fn new(seed: u64, stream: u64) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(stream);
        Self(generator)
    }

    /// Returns a value in `0..bound`, or 0 if `bound` is 0.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.0.random::<u64>()) * u128::from(bound)) >> 64) as u64
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw_below(length as u64) as usize
    }

    /// Returns `true` with a probability of `percent` in 100.
    pub fn draw_percent(&mut self, percent: u64) -> bool {
        self.draw_below(100) < percent
    }

    /// Returns a duration in `0..=maximum`.
    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_nanos(self.draw_below(maximum.as_nanos() as u64 + 1))
    }

    /// Returns a duration of at most `maximum` whose order of magnitude is about uniform over the
    /// last `halving_count` powers of two.
    pub fn draw_scaled_duration(&mut self, maximum: Duration, halving_count: u64) -> Duration {
        let divisor = 1 << self.draw_below(halving_count + 1);
        self.draw_duration(maximum / divisor)
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }

    /// Keeps each item with a probability of `percent` in 100.
    pub fn choose_items<T: Clone>(&mut self, items: &[T], percent: u64) -> Vec<T> {
        let chosen = items.iter().filter(|_| self.draw_percent(percent));
        chosen.cloned().collect()
    }

    /// Keeps each member with a probability of `percent` in 100.
    pub fn choose_subset(&mut self, set: ValidatorSet, percent: u64) -> ValidatorSet {
        set.iter().filter(|_| self.draw_percent(percent)).collect()
    }

    /// Returns `count` random members, or all if there are fewer.
    pub fn choose_members(&mut self, set: ValidatorSet, count: usize) -> ValidatorSet {
        let mut members: Vec<_> = set.iter().collect();
        (0..count.min(members.len()))
            .map(|_| members.swap_remove(self.draw_index(members.len())))
            .collect()
    }
}
