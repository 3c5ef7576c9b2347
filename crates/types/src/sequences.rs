//! The sequences that an account can no longer use, as a bounded set of ranges.
//!
//! The highest range is stored inline, so an account that counts its sequences up needs no allocation.
//! The lower ranges are stored in [`Pages`].

mod copies;

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::copies::SequenceCopies;
use crate::{
    Digest, Transaction,
    prefetch::{prefetch_shared, prefetch_value},
    sequence_pages::Pages,
};

/// Beyond this count, the lowest gap is retired.
pub const MAX_SEQUENCE_RANGES: u32 = 65_536;

const MAX_PAGE_RANGES: usize = 128;
/// Eight cache lines.
const PREFETCH_RANGE_COUNT: usize = 32;

/// The sequences from `first` to `last`, both included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SequenceRange {
    pub first: u64,
    pub last: u64,
}

impl SequenceRange {
    /// Returns the sequence of `transaction`, and those that it skips.
    #[inline]
    pub fn from_transaction(transaction: &Transaction) -> Self {
        let last = transaction.get_body().sequence;
        let first = last.saturating_sub(transaction.get_skipped_sequence_count().into());
        Self { first, last }
    }
}

/// Disjoint, non-adjacent ranges of sequences that were consumed or retired. The set only grows.
///
/// A decoded set is trustworthy only after its digest has been compared with a proven account's.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SequenceSet {
    highest: Option<SequenceRange>,
    /// `None` stands for the default, which most accounts have.
    lower: Option<Arc<LowerRanges>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct LowerRanges {
    /// Below this value the set may contain retired sequences, which no transaction consumed.
    retired_below: u64,
    paged_range_count: u32,
    /// All ranges but the highest, in ascending order. No page is empty.
    pages: Pages,
}

impl BorshSerialize for SequenceSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let lower = self.get_lower();
        (
            lower.retired_below,
            lower.paged_range_count,
            self.highest,
            &lower.pages,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for SequenceSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (retired_below, paged_range_count, highest, pages) =
            BorshDeserialize::deserialize_reader(reader)?;
        let lower = LowerRanges {
            retired_below,
            paged_range_count,
            pages,
        };
        Ok(Self {
            highest,
            lower: (lower != LowerRanges::default()).then(|| Arc::new(lower)),
        })
    }
}

impl SequenceSet {
    #[inline]
    fn get_lower(&self) -> &LowerRanges {
        static EMPTY: LowerRanges = LowerRanges {
            retired_below: 0,
            paged_range_count: 0,
            pages: Pages::Single(Vec::new()),
        };
        self.lower.as_deref().unwrap_or(&EMPTY)
    }

    fn edit_lower(&mut self) -> &mut LowerRanges {
        Arc::make_mut(self.lower.get_or_insert_default())
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.highest.is_none()
    }

    /// Starts to load what a clone of the set changes, and what [`Self::prefetch_ranges`] reads.
    #[inline]
    pub fn prefetch_header(&self) {
        self.lower.iter().for_each(prefetch_shared);
    }

    /// Starts to load the lower ranges if they are on a single page, as those of most accounts are.
    #[inline]
    pub fn prefetch_ranges(&self) {
        if let Some(LowerRanges {
            pages: Pages::Single(ranges),
            ..
        }) = self.lower.as_deref()
        {
            prefetch_value(&ranges[..ranges.len().min(PREFETCH_RANGE_COUNT)]);
        }
    }

    /// Call it before reading each set of a list. `get_upcoming` returns the set at a distance from the current one.
    #[inline]
    pub fn prefetch_upcoming<'a>(get_upcoming: impl Fn(usize) -> Option<&'a Self>) {
        const DISTANCE: usize = 16;
        get_upcoming(2 * DISTANCE)
            .into_iter()
            .for_each(Self::prefetch_header);
        get_upcoming(DISTANCE)
            .into_iter()
            .for_each(Self::prefetch_ranges);
    }

    /// Returns whether `sequence` was consumed or retired.
    pub fn contains_sequence(&self, sequence: u64) -> bool {
        match self.highest {
            Some(highest) if sequence >= highest.first => sequence <= highest.last,
            _ => self.find_paged_range(sequence).is_some(),
        }
    }

    /// Returns whether a transaction is known to have consumed or skipped `sequence`. Below a retired gap, the
    /// set cannot distinguish consumed sequences from retired ones.
    pub fn is_consumed(&self, sequence: u64) -> bool {
        sequence >= self.get_lower().retired_below && self.contains_sequence(sequence)
    }

    #[inline]
    pub fn get_range_count(&self) -> u32 {
        self.get_lower().paged_range_count + u32::from(self.highest.is_some())
    }

    /// Returns whether [`Self::insert_range`] would extend a range, instead of adding one.
    pub fn is_adjacent(&self, range: SequenceRange) -> bool {
        let next = range.last.checked_add(1);
        self.find_preceding(range.last)
            .is_some_and(|last| last + 1 >= range.first)
            || next.is_some_and(|next| self.contains_sequence(next))
    }

    /// Returns the greatest element below `sequence`, which must not be in the set.
    fn find_preceding(&self, sequence: u64) -> Option<u64> {
        let highest = self.highest?;
        if highest.last < sequence {
            return Some(highest.last);
        }
        let ends_below = |range: &SequenceRange| range.last < sequence;
        let page_index = self.get_lower().pages.find_partition(ends_below);
        (0..=page_index).rev().take(2).find_map(|index| {
            let ranges = self.get_lower().pages.get_page(index)?;
            Some(ranges[..ranges.partition_point(ends_below)].last()?.last)
        })
    }

    /// Iterates in ascending order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.get_lower()
            .pages
            .iter_pages()
            .flatten()
            .copied()
            .chain(self.highest)
    }

    /// Adds `sequence`, which must not be in the set.
    pub fn insert_sequence(&mut self, sequence: u64) {
        self.insert_range(SequenceRange {
            first: sequence,
            last: sequence,
        });
    }

    /// Adds the sequences of `inserted` from the last one, which must not be in the set, down to the first
    /// one or to one that is in the set.
    pub fn insert_range(&mut self, mut inserted: SequenceRange) {
        let sequence = inserted.last;
        debug_assert!(
            !self.contains_sequence(sequence),
            "sequence {sequence} is already in the set"
        );
        if inserted.first < sequence
            && let Some(last) = self.find_preceding(sequence)
        {
            inserted.first = inserted.first.max(last + 1);
        }
        let Some(mut highest) = self.highest else {
            self.highest = Some(inserted);
            return;
        };
        if sequence > highest.last {
            if inserted.first - 1 == highest.last {
                highest.last = sequence;
            } else {
                self.insert_paged_range(std::mem::replace(&mut highest, inserted));
            }
        } else if !self.extend_single_page(inserted, highest) {
            if let Some(below) = inserted
                .first
                .checked_sub(1)
                .and_then(|previous| self.remove_paged_range(previous))
            {
                inserted.first = below.first;
            }
            if sequence + 1 == highest.first {
                highest.first = inserted.first;
            } else {
                inserted.last = self
                    .remove_paged_range(sequence + 1)
                    .map_or(sequence, |above| above.last);
                self.insert_paged_range(inserted);
            }
        }
        self.highest = Some(highest);
        if self.get_lower().paged_range_count >= MAX_SEQUENCE_RANGES {
            self.retire_lowest_gap();
        }
        self.lower
            .take_if(|lower| lower.paged_range_count == 0 && lower.retired_below == 0);
    }

    /// Appends `inserted` to the range that it follows, which is the usual case for a payer with several senders.
    /// Returns false if there is none, if it joins two ranges, or if the general case could move a page's boundary.
    fn extend_single_page(&mut self, inserted: SequenceRange, highest: SequenceRange) -> bool {
        let Pages::Single(ranges) = &self.get_lower().pages else {
            return false;
        };
        let next_index = ranges.partition_point(|range| range.last < inserted.first);
        let is_extension = next_index > 0
            && ranges[next_index - 1].last + 1 == inserted.first
            && inserted.last + 1 < ranges.get(next_index).unwrap_or(&highest).first;
        if is_extension {
            self.edit_lower().pages.edit_page(0)[next_index - 1].last = inserted.last;
        }
        is_extension
    }

    /// Returns the value of [`Account::sequences_digest`](crate::Account::sequences_digest): the hash
    /// of the set's encoding with each page replaced by its digest.
    pub fn compute_digest(&self) -> Digest {
        Self::compute_digests([self].into_iter())[0]
    }

    /// Returns [`Self::compute_digest`] of each set.
    pub fn compute_digests<'a>(sets: impl Iterator<Item = &'a Self> + Clone) -> Vec<Digest> {
        let page_digests = Pages::compute_digests(sets.clone().map(|set| &set.get_lower().pages));
        let mut remaining = &page_digests[..];
        let list_fields = |set: &Self| {
            let own_digests = remaining
                .split_off(..set.get_lower().pages.get_count())
                .expect("each page has a digest");
            (
                set.get_lower().retired_below,
                set.get_lower().paged_range_count,
                set.highest,
                own_digests,
            )
        };
        Digest::hash_values("vatrena/1/sequences", sets.map(list_fields))
    }

    /// Joins the two lowest ranges.
    fn retire_lowest_gap(&mut self) {
        let lowest = self.edit_lower().pages.edit_page(0)[0];
        self.remove_paged_range(lowest.first);
        let lower = self.edit_lower();
        let joined = &mut lower.pages.edit_page(0)[0];
        lower.retired_below = lower.retired_below.max(joined.first);
        joined.first = lowest.first;
    }

    /// Returns the first paged range that does not end below `sequence`, after its page index and its
    /// index in that page.
    fn find_lower_bound(&self, sequence: u64) -> Option<(usize, usize, SequenceRange)> {
        let ends_below = |range: &SequenceRange| range.last < sequence;
        let page_index = self.get_lower().pages.find_partition(ends_below);
        let ranges = self.get_lower().pages.get_page(page_index)?;
        let range_index = ranges.partition_point(ends_below);
        Some((page_index, range_index, *ranges.get(range_index)?))
    }

    fn find_paged_range(&self, sequence: u64) -> Option<(usize, usize)> {
        let (page_index, range_index, range) = self.find_lower_bound(sequence)?;
        (range.first <= sequence).then_some((page_index, range_index))
    }

    fn insert_paged_range(&mut self, range: SequenceRange) {
        self.edit_lower().paged_range_count += 1;
        let successor = self.find_lower_bound(range.first);
        let page_index = successor.map_or(
            self.get_lower().pages.get_count().saturating_sub(1),
            |(index, ..)| index,
        );
        let ranges = self.edit_lower().pages.edit_page(page_index);
        ranges.insert(successor.map_or(ranges.len(), |(_, index, _)| index), range);
        if ranges.len() > MAX_PAGE_RANGES {
            let upper_half = ranges.split_off(MAX_PAGE_RANGES / 2);
            ranges.shrink_to_fit();
            self.edit_lower()
                .pages
                .insert_page_after(page_index, upper_half);
        }
    }

    /// Removes the paged range that contains `sequence`.
    fn remove_paged_range(&mut self, sequence: u64) -> Option<SequenceRange> {
        let (page_index, range_index) = self.find_paged_range(sequence)?;
        self.edit_lower().paged_range_count -= 1;
        let ranges = self.edit_lower().pages.edit_page(page_index);
        let range = ranges.remove(range_index);
        if ranges.is_empty() {
            self.edit_lower().pages.remove_page(page_index);
        }
        self.join_small_pages(page_index + 1);
        self.join_small_pages(page_index);
        Some(range)
    }

    /// Joins the page at `upper_index` with its predecessor if both fit half a page, which keeps the
    /// page count proportional to the range count.
    fn join_small_pages(&mut self, upper_index: usize) {
        if let Some(lower_index) = upper_index.checked_sub(1)
            && let Some((lower, upper)) = self
                .get_lower()
                .pages
                .get_page(lower_index)
                .zip(self.get_lower().pages.get_page(upper_index))
            && lower.len() + upper.len() <= MAX_PAGE_RANGES / 2
        {
            *self.edit_lower().pages.edit_page(lower_index) = [lower, upper].concat();
            self.edit_lower().pages.remove_page(upper_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    fn assert_well_formed(set: &SequenceSet) {
        let ranges: Vec<_> = set.iter_ranges().collect();
        assert!(ranges.iter().all(|range| range.first <= range.last));
        assert!(ranges.is_sorted_by(|lower, upper| lower.last + 1 < upper.first));
        assert_eq!(
            ranges.len(),
            set.get_lower().paged_range_count as usize + usize::from(set.highest.is_some())
        );
        assert!(
            set.get_lower()
                .pages
                .iter_pages()
                .all(|page| (1..=MAX_PAGE_RANGES).contains(&page.len()))
        );
        assert!(set.get_lower().pages.get_count() <= 1 + 4 * ranges.len() / MAX_PAGE_RANGES);
        // A decoded set has no cached digests.
        let decoded: SequenceSet = decode(&encode(set)).unwrap();
        assert_eq!(decoded.compute_digest(), set.compute_digest());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn agrees_with_an_ordered_set(
            base in prop_oneof![Just(0), Just(u64::MAX - 2999)],
            offsets in prop::collection::vec(0..3000u64, 0..12_000),
        ) {
            let (mut set, mut expected) = (SequenceSet::default(), BTreeSet::new());
            for (step, sequence) in offsets.into_iter().map(|offset| base + offset).enumerate() {
                prop_assert_eq!(set.contains_sequence(sequence), expected.contains(&sequence));
                let earlier = (step % 50 == 0).then(|| (set.clone(), set.compute_digest()));
                if expected.insert(sequence) {
                    set.insert_sequence(sequence);
                    if let Some((earlier_set, earlier_digest)) = earlier {
                        prop_assert!(!earlier_set.contains_sequence(sequence));
                        prop_assert_ne!(set.compute_digest(), earlier_digest);
                        assert_well_formed(&set);
                    }
                }
            }
            prop_assert!(set.iter_ranges().flat_map(|range| range.first..=range.last).eq(expected.iter().copied()));
        }
    }

    #[test]
    fn retires_the_lowest_gap_beyond_the_range_limit() {
        let mut set = SequenceSet::default();
        let range_limit = u64::from(MAX_SEQUENCE_RANGES);
        (1..=range_limit).for_each(|index| set.insert_sequence(10 * index));
        assert!(set.is_consumed(10) && !set.contains_sequence(15));

        (1..=200).for_each(|index| set.insert_sequence(10 * (range_limit + index)));
        assert_well_formed(&set);
        assert_eq!(set.iter_ranges().count() as u64, range_limit);
        assert_eq!(
            set.iter_ranges().next(),
            Some(SequenceRange {
                first: 10,
                last: 2010
            })
        );
        assert!(set.contains_sequence(2009) && !set.is_consumed(2009) && set.is_consumed(2010));

        set.insert_sequence(0);
        assert!(set.contains_sequence(5) && !set.is_consumed(5) && !set.is_consumed(2009));
    }

    proptest::proptest! {
        #[test]
        fn skipped_sequences_match_a_reference_set(
            insertions in proptest::collection::vec((0..20_000u64, 0..20u64), 0..1_500)
        ) {
            let (mut set, mut expected) = (SequenceSet::default(), std::collections::BTreeSet::new());
            for (last, skipped_count) in insertions {
                if expected.contains(&last) {
                    continue;
                }
                let range = SequenceRange { first: last.saturating_sub(skipped_count), last };
                let (is_adjacent, range_count) = (set.is_adjacent(range), set.get_range_count());
                set.insert_range(range);
                _ = (range.first..=last).rev().all(|sequence| expected.insert(sequence));
                assert_eq!(is_adjacent, set.get_range_count() <= range_count);
            }
            assert!(set.iter_ranges().flat_map(|range| range.first..=range.last).eq(expected));
        }
    }
}
