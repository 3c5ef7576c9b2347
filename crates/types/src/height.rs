//! The height of a block.

use std::{
    cmp::Ordering,
    fmt,
    num::ParseIntError,
    ops::{Add, AddAssign, Bound, RangeBounds, Rem, Sub, SubAssign},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The position of a block in the chain; the genesis block has height 0. It is encoded, printed and
/// compared as its integer. The height of a batch in its lane is a plain `u64`.
///
/// Adding or subtracting a block count gives a height, and subtracting a height gives a block count.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Height(pub u64);

impl Height {
    pub const MAX: Self = Self(u64::MAX);

    /// Iterates over `heights` in ascending order. A range of a newtype is not an iterator itself.
    pub fn iter_range<R: RangeBounds<Self>>(
        heights: R,
    ) -> impl DoubleEndedIterator<Item = Self> + Clone + use<R> {
        let first = match heights.start_bound() {
            Bound::Included(start) => Some(start.0),
            Bound::Excluded(start) => start.0.checked_add(1),
            Bound::Unbounded => Some(0),
        };
        let last = match heights.end_bound() {
            Bound::Included(end) => Some(end.0),
            Bound::Excluded(end) => end.0.checked_sub(1),
            Bound::Unbounded => Some(u64::MAX),
        };
        let (first, last) = first.zip(last).unwrap_or((1, 0));
        (first..=last).map(Self)
    }

    pub fn checked_add(self, block_count: u64) -> Option<Self> {
        self.0.checked_add(block_count).map(Self)
    }

    #[must_use]
    pub fn saturating_add(self, block_count: u64) -> Self {
        Self(self.0.saturating_add(block_count))
    }

    /// Returns `self - other`, for a block count or a height, or `None` if that is negative.
    pub fn checked_sub<T: Into<u64>>(self, other: T) -> Option<<Self as Sub<T>>::Output>
    where
        Self: Sub<T, Output: From<u64>>,
    {
        self.0.checked_sub(other.into()).map(From::from)
    }

    /// Returns `self - other`, for a block count or a height, or 0 if that is negative.
    pub fn saturating_sub<T: Into<u64>>(self, other: T) -> <Self as Sub<T>>::Output
    where
        Self: Sub<T, Output: From<u64>>,
    {
        self.0.saturating_sub(other.into()).into()
    }

    pub fn is_multiple_of(self, block_count: u64) -> bool {
        self.0.is_multiple_of(block_count)
    }
}

impl Add<u64> for Height {
    type Output = Self;

    fn add(self, block_count: u64) -> Self {
        Self(self.0 + block_count)
    }
}

impl AddAssign<u64> for Height {
    fn add_assign(&mut self, block_count: u64) {
        self.0 += block_count;
    }
}

impl Sub<u64> for Height {
    type Output = Self;

    fn sub(self, block_count: u64) -> Self {
        Self(self.0 - block_count)
    }
}

impl SubAssign<u64> for Height {
    fn sub_assign(&mut self, block_count: u64) {
        self.0 -= block_count;
    }
}

impl Sub for Height {
    type Output = u64;

    fn sub(self, other: Self) -> u64 {
        self.0 - other.0
    }
}

impl Rem<u64> for Height {
    type Output = u64;

    fn rem(self, block_count: u64) -> u64 {
        self.0 % block_count
    }
}

impl From<u64> for Height {
    fn from(height: u64) -> Self {
        Self(height)
    }
}

impl From<Height> for u64 {
    fn from(height: Height) -> Self {
        height.0
    }
}

impl PartialEq<u64> for Height {
    fn eq(&self, other: &u64) -> bool {
        self.0 == *other
    }
}

impl PartialEq<Height> for u64 {
    fn eq(&self, other: &Height) -> bool {
        *self == other.0
    }
}

impl PartialOrd<u64> for Height {
    fn partial_cmp(&self, other: &u64) -> Option<Ordering> {
        self.0.partial_cmp(other)
    }
}

impl PartialOrd<Height> for u64 {
    fn partial_cmp(&self, other: &Height) -> Option<Ordering> {
        self.partial_cmp(&other.0)
    }
}

impl FromStr for Height {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl fmt::Display for Height {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for Height {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_height_is_encoded_and_printed_as_its_integer() {
        let height = Height(258);
        assert_eq!(encode(&height), encode(&258_u64));
        assert_eq!(serde_json::to_string(&height).unwrap(), "258");
        assert_eq!(format!("{height:05} {height:?}"), "00258 258");
    }

    #[test]
    fn subtraction_gives_a_height_or_a_block_count() {
        assert_eq!(Height(5).checked_sub(2), Some(Height(3)));
        assert_eq!(Height(5).checked_sub(Height(2)), Some(3_u64));
        assert_eq!(Height(5).checked_sub(Height(6)), None);
        assert_eq!(Height(5).saturating_sub(6), Height(0));
    }

    #[test]
    fn ranges_iterate_like_those_of_integers() {
        assert!(Height::iter_range(Height(2)..=Height(4)).eq(2..=4_u64));
        assert!(Height::iter_range(Height(2)..Height(4)).eq(2..4_u64));
        assert_eq!(Height::iter_range(Height(0)..Height(0)).next(), None);
        assert!(Height::iter_range(Height::MAX..).eq([Height::MAX]));
    }
}
