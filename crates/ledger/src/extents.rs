//! Which accounts have changed, and how much of each.

use vatrena_types::prefetch_value;

use crate::AccountIndex;

const ACCOUNTS_PER_WORD: usize = 32;
const EXTENT_MASK: u64 = 0b11;

/// The parts of an account that may have changed. Each includes those of the previous one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Balance = 1,
    Sequences = 2,
    Account = 3,
}

impl Extent {
    #[inline]
    fn from_bits(bits: u64) -> Option<Self> {
        [
            None,
            Some(Self::Balance),
            Some(Self::Sequences),
            Some(Self::Account),
        ][(bits & EXTENT_MASK) as usize]
    }
}

/// The largest extent of each changed account. Takes two bits per account.
#[derive(Debug, Clone, Default)]
pub struct ChangedExtents(Vec<u64>);

impl ChangedExtents {
    /// Returns the previous extent of the account at `index`.
    #[inline]
    pub fn add_change(&mut self, index: AccountIndex, extent: Extent) -> Option<Extent> {
        let word_index = index as usize / ACCOUNTS_PER_WORD;
        if word_index >= self.0.len() {
            self.0.resize(word_index + 1, 0);
        }
        let shift = 2 * (index as usize % ACCOUNTS_PER_WORD);
        let previous = self.0[word_index] >> shift & EXTENT_MASK;
        self.0[word_index] ^= (previous ^ previous.max(extent as u64)) << shift;
        Extent::from_bits(previous)
    }

    /// Removes all changes, given the `indexes` of all changed accounts.
    pub(crate) fn clear_changes(&mut self, indexes: &[AccountIndex]) {
        for &index in indexes {
            self.0[index as usize / ACCOUNTS_PER_WORD] = 0;
        }
    }

    #[inline]
    pub(crate) fn prefetch_extent(&self, index: AccountIndex) {
        let word = self.0.get(index as usize / ACCOUNTS_PER_WORD);
        word.into_iter().for_each(prefetch_value);
    }

    /// Removes all changes, and returns them in ascending order of index.
    pub fn take_changes(&mut self) -> Vec<(AccountIndex, Extent)> {
        let mut changes = Vec::new();
        for (word_index, word) in self.0.iter_mut().enumerate() {
            while *word != 0 {
                let offset = word.trailing_zeros() / 2;
                let extent = Extent::from_bits(*word >> (2 * offset)).expect("a bit is set");
                changes.push(((word_index * ACCOUNTS_PER_WORD) as u32 + offset, extent));
                *word &= !(EXTENT_MASK << (2 * offset));
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keeps_the_largest_extent_of_each_account(
            changes in prop::collection::vec((0..100_u32, 0..3_usize), 0..200),
        ) {
            let (mut extents, mut expected) = (ChangedExtents::default(), BTreeMap::new());
            for (index, rank) in changes {
                let extent = [Extent::Balance, Extent::Sequences, Extent::Account][rank];
                prop_assert_eq!(extents.add_change(index, extent), expected.get(&index).copied());
                let largest = expected.entry(index).or_insert(extent);
                *largest = extent.max(*largest);
            }
            prop_assert_eq!(extents.take_changes(), Vec::from_iter(expected));
            prop_assert!(extents.take_changes().is_empty());
        }
    }
}
