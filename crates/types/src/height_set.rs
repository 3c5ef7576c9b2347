//! A set of heights stored as ranges.

use crate::Height;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

/// A set of heights whose size in memory is proportional to its number of gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightSet {
    /// The first and last height of disjoint ranges, none adjacent to another.
    ranges: BTreeMap<Height, Height>,
}

impl HeightSet {
    pub fn insert_height(&mut self, height: Height) {
        if self.contains_height(height) {
            return;
        }
        let below = height
            .checked_sub(1)
            .and_then(|previous| self.get_range(previous));
        let last_above = height
            .checked_add(1)
            .and_then(|next| self.ranges.remove(&next));
        self.ranges.insert(
            below.map_or(height, |range| *range.start()),
            last_above.unwrap_or(height),
        );
    }

    /// Inserts all of `1..=height`.
    pub fn insert_prefix(&mut self, height: Height) {
        let last_height = self.get_contiguous_height_above(height);
        if height > 0 {
            self.ranges.retain(|first, _| *first > last_height);
            self.ranges.insert(Height(1), last_height);
        }
    }

    pub fn remove_above(&mut self, height: Height) {
        self.ranges.retain(|first, last| {
            *last = height.min(*last);
            *first <= height
        });
    }

    pub fn contains_height(&self, height: Height) -> bool {
        self.get_range(height).is_some()
    }

    /// Returns the greatest `h` for which the set contains all of `1..=h`.
    pub fn get_contiguous_height(&self) -> Height {
        self.get_contiguous_height_above(Height(0))
    }

    /// Returns the greatest `h` for which the set contains all of `base_height + 1..=h`.
    pub fn get_contiguous_height_above(&self, base_height: Height) -> Height {
        self.get_range(base_height + 1)
            .map_or(base_height, |range| *range.end())
    }

    /// Returns the greatest height, or 0 for the empty set.
    pub fn get_highest_height(&self) -> Height {
        self.ranges
            .last_key_value()
            .map_or(Height(0), |(_, last)| *last)
    }

    /// Returns the maximal ranges of `1..=limit` that are absent, in ascending order.
    pub fn iter_gaps(&self, limit: Height) -> impl Iterator<Item = RangeInclusive<Height>> + '_ {
        let starts = std::iter::once(Height(1))
            .chain(self.ranges.values().map(|last| last.saturating_add(1)));
        let ends = self
            .ranges
            .keys()
            .map(|first| first.saturating_sub(1))
            .chain([limit]);
        starts
            .zip(ends)
            .map(move |(start, end)| start..=end.min(limit))
            .filter(|gap| !gap.is_empty())
    }

    fn get_range(&self, height: Height) -> Option<RangeInclusive<Height>> {
        let (first, last) = self.ranges.range(..=height).next_back()?;
        (height <= *last).then_some(*first..=*last)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_list(heights in prop::collection::vec(0..40u64, 0..80), limit in 0..50u64) {
            let mut set = HeightSet::default();
            heights.iter().for_each(|height| set.insert_height(Height(*height)));
            let absent: Vec<u64> = (1..=50).filter(|height| !heights.contains(height)).collect();
            prop_assert_eq!(set.get_contiguous_height(), absent[0] - 1);
            prop_assert_eq!(set.get_highest_height(), heights.iter().copied().max().unwrap_or(0));
            let expected: Vec<u64> = absent.into_iter().filter(|height| *height <= limit).collect();
            prop_assert_eq!(set.iter_gaps(Height(limit)).flat_map(Height::iter_range).collect::<Vec<_>>(), expected);
        }
    }
}
