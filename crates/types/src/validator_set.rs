//! A bitmap of validator or lane indexes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_VALIDATORS, ValidatorIndex};

const WORD_COUNT: usize = MAX_VALIDATORS / 64;

/// A set of indexes below [`MAX_VALIDATORS`]. It is encoded in 32 bytes, with index i in bit i mod 8 of byte i / 8.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ValidatorSet([u64; WORD_COUNT]);

impl ValidatorSet {
    /// Adds `index`, which must be below [`MAX_VALIDATORS`], and returns whether it was absent.
    pub fn insert(&mut self, index: ValidatorIndex) -> bool {
        let was_absent = !self.contains(index);
        self.0[usize::from(index) / 64] |= 1 << (index.0 % 64);
        was_absent
    }

    pub fn remove(&mut self, index: ValidatorIndex) {
        if let Some(word) = self.0.get_mut(usize::from(index) / 64) {
            *word &= !(1 << (index.0 % 64));
        }
    }

    pub fn contains(&self, index: ValidatorIndex) -> bool {
        self.0
            .get(usize::from(index) / 64)
            .is_some_and(|word| word >> (index.0 % 64) & 1 == 1)
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        other.subtract(self).is_empty()
    }

    /// Returns the members that `other` lacks.
    #[must_use]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0 == [0; WORD_COUNT]
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        self.0
            .into_iter()
            .zip((0..).step_by(64))
            .flat_map(|(mut word, offset): (u64, u16)| {
                std::iter::from_fn(move || {
                    let bit = (word != 0).then(|| word.trailing_zeros() as u16)?;
                    word &= word - 1;
                    Some(ValidatorIndex(offset + bit))
                })
            })
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

impl std::fmt::Debug for ValidatorSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
