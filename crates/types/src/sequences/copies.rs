//! Earlier versions of [`SequenceSet`]s.
//!
//! A clone shares the lower ranges, so the next insertion allocates and copies them, and another thread frees the
//! old ones. Copying them into one vector lets the set change in place.

use std::{ops::Range, sync::Arc};

use super::{LowerRanges, Pages, SequenceRange, SequenceSet};

#[derive(Debug, Clone)]
enum SetCopy {
    /// The indexes of all ranges of a set with at most one page and no retired gap.
    Flat(Range<usize>),
    Shared(SequenceSet),
}

/// A list of sets.
#[derive(Debug, Clone, Default)]
pub struct SequenceCopies {
    sets: Vec<SetCopy>,
    ranges: Vec<SequenceRange>,
}

impl SequenceCopies {
    /// Returns an empty list with room for an eighth more than this one has.
    pub fn create_successor(&self) -> Self {
        Self {
            sets: Vec::with_capacity(self.sets.len() * 9 / 8),
            ranges: Vec::with_capacity(self.ranges.len() * 9 / 8),
        }
    }

    #[inline]
    pub fn push_set(&mut self, set: &SequenceSet) {
        let copy = match set.get_lower() {
            LowerRanges {
                retired_below: 0,
                paged_range_count,
                pages: Pages::Single(ranges),
            } if *paged_range_count as usize == ranges.len()
                && (set.highest.is_some() || ranges.is_empty()) =>
            {
                let start = self.ranges.len();
                self.ranges.extend_from_slice(ranges);
                self.ranges.extend(set.highest);
                SetCopy::Flat(start..self.ranges.len())
            }
            _ => SetCopy::Shared(set.clone()),
        };
        self.sets.push(copy);
    }

    /// Returns the set that was pushed at `index`.
    pub fn restore_set(&self, index: usize) -> SequenceSet {
        let ranges = match &self.sets[index] {
            SetCopy::Flat(indexes) => &self.ranges[indexes.clone()],
            SetCopy::Shared(set) => return set.clone(),
        };
        let lower = &ranges[..ranges.len().saturating_sub(1)];
        SequenceSet {
            highest: ranges.last().copied(),
            lower: (!lower.is_empty()).then(|| {
                Arc::new(LowerRanges {
                    retired_below: 0,
                    paged_range_count: lower.len() as u32,
                    pages: Pages::Single(lower.to_vec()),
                })
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_SEQUENCE_RANGES;

    #[test]
    fn restores_sets_of_every_representation() {
        let (mut set, mut copies) = (SequenceSet::default(), SequenceCopies::default());
        let mut expected = Vec::new();
        for count in 0..u64::from(MAX_SEQUENCE_RANGES) + 3 {
            if !(300..u64::from(MAX_SEQUENCE_RANGES)).contains(&count) {
                copies.push_set(&set);
                expected.push(set.clone());
            }
            set.insert_sequence(2 * count);
        }
        let restored = (0..expected.len()).map(|index| copies.restore_set(index));
        assert!(restored.eq(expected));
    }
}
