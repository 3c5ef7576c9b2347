//! Sets of payment serial numbers: a bitmap while recording, ranges in result files.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Bounds the size of a result file. Only a run with scattered unresolved payments reaches it.
const MAX_RANGE_COUNT: usize = 4096;

/// The direction in which a set with more than [`MAX_RANGE_COUNT`] ranges is approximated.
/// The checker tests whether client sets are subsets of log sets, so neither direction can cause
/// a false violation.
#[derive(Clone, Copy)]
pub enum Approximation {
    Subset,
    Superset,
}

#[derive(Default)]
pub struct SerialBitmap {
    words: Vec<u64>,
}

impl SerialBitmap {
    /// Inserts `serial` and returns whether it was absent.
    pub fn insert_serial(&mut self, serial: u32) -> bool {
        let (index, mask) = (serial as usize / 64, 1 << (serial % 64));
        if index >= self.words.len() {
            self.words.resize(index + 1, 0);
        }
        let was_absent = self.words[index] & mask == 0;
        self.words[index] |= mask;
        was_absent
    }

    pub fn build_ranges(&self, approximation: Approximation) -> SerialRanges {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (index, &word) in self.words.iter().enumerate() {
            for bit in (0..64).filter(|bit| word >> bit & 1 == 1) {
                let serial = index as u64 * 64 + bit;
                match ranges.last_mut() {
                    Some(last) if last.end == serial => last.end += 1,
                    _ => ranges.push(serial..serial + 1),
                }
            }
        }
        let is_approximate = ranges.len() > MAX_RANGE_COUNT;
        if is_approximate {
            ranges = match approximation {
                Approximation::Subset => keep_longest(ranges, MAX_RANGE_COUNT),
                Approximation::Superset => {
                    let span = ranges[0].start..ranges[ranges.len() - 1].end;
                    let gaps = keep_longest(list_gaps(&ranges, &span), MAX_RANGE_COUNT - 1);
                    list_gaps(&gaps, &span)
                }
            };
        }
        SerialRanges {
            ranges,
            is_approximate,
        }
    }
}

fn keep_longest(mut ranges: Vec<Range<u64>>, range_count: usize) -> Vec<Range<u64>> {
    ranges.sort_by_key(|range| std::cmp::Reverse(range.end - range.start));
    ranges.truncate(range_count);
    ranges.sort_by_key(|range| range.start);
    ranges
}

/// Returns the parts of `span` that the sorted, disjoint `ranges` do not cover.
fn list_gaps(ranges: &[Range<u64>], span: &Range<u64>) -> Vec<Range<u64>> {
    let first_index = ranges.partition_point(|range| range.end <= span.start);
    let mut gaps = Vec::new();
    let mut position = span.start;
    for range in (ranges[first_index..].iter()).take_while(|range| range.start < span.end) {
        if range.start > position {
            gaps.push(position..range.start);
        }
        position = range.end;
    }
    if position < span.end {
        gaps.push(position..span.end);
    }
    gaps
}

/// Sorted, disjoint ranges of serial numbers.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SerialRanges {
    ranges: Vec<Range<u64>>,
    pub is_approximate: bool,
}

impl SerialRanges {
    /// Returns the first serial that `other` lacks, and how many it lacks.
    pub fn find_missing_from(&self, other: &Self) -> Option<(u64, u64)> {
        let gaps: Vec<_> = (self.ranges.iter())
            .flat_map(|range| list_gaps(&other.ranges, range))
            .collect();
        let missing_count = gaps.iter().map(|gap| gap.end - gap.start).sum();
        Some((gaps.first()?.start, missing_count))
    }

    /// Returns one more than the highest serial, or 0 for an empty set.
    pub fn get_upper_bound(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;

    fn build_ranges(serials: &BTreeSet<u32>, approximation: Approximation) -> SerialRanges {
        let mut bitmap = SerialBitmap::default();
        assert!(serials.iter().all(|&serial| bitmap.insert_serial(serial)));
        assert!(serials.iter().all(|&serial| !bitmap.insert_serial(serial)));
        bitmap.build_ranges(approximation)
    }

    proptest! {
        #[test]
        fn difference_matches_a_set(
            left in btree_set(0..200u32, 0..150),
            right in btree_set(0..200u32, 0..150),
        ) {
            let difference: Vec<_> = left.difference(&right).collect();
            let expected = difference.first().map(|&&first| (first.into(), difference.len() as u64));
            let actual = build_ranges(&left, Approximation::Subset)
                .find_missing_from(&build_ranges(&right, Approximation::Superset));
            prop_assert_eq!(actual, expected);
        }
    }

    #[test]
    fn fragmented_sets_are_bounded_without_a_false_difference() {
        let serials = (0..50_000).filter(|serial| serial % 3 != 0).collect();
        let subset = build_ranges(&serials, Approximation::Subset);
        let superset = build_ranges(&serials, Approximation::Superset);
        assert!(subset.is_approximate && superset.is_approximate);
        assert_eq!(subset.ranges.len(), MAX_RANGE_COUNT);
        assert_eq!(superset.ranges.len(), MAX_RANGE_COUNT);
        assert_eq!(subset.find_missing_from(&superset), None);
    }
}
