//! The indexes of validators and of a node's peers.
//!
//! Each is encoded, printed and compared as its integer, and indexes a vector or slice directly.

use std::{
    fmt,
    num::ParseIntError,
    ops::{Index, IndexMut},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_index {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl $name {
            /// Iterates over the first `count` indexes in ascending order.
            pub fn iter_below(
                count: usize,
            ) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
                (0..count).map(|index| Self(index as $integer))
            }

            /// Pairs each of `entries` with its index, like [`Iterator::enumerate`].
            pub fn enumerate<I: IntoIterator>(entries: I) -> impl Iterator<Item = (Self, I::Item)> {
                (0..).map(Self).zip(entries)
            }
        }

        impl From<$name> for $integer {
            fn from(index: $name) -> Self {
                index.0
            }
        }

        impl PartialEq<$integer> for $name {
            fn eq(&self, other: &$integer) -> bool {
                self.0 == *other
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        implement_indexing!($name, [T]);
        implement_indexing!($name, Vec<T>);
    };
}

macro_rules! implement_indexing {
    ($name:ident, $table:ty) => {
        impl<T> Index<$name> for $table {
            type Output = T;

            #[track_caller]
            fn index(&self, index: $name) -> &T {
                &self[usize::from(index)]
            }
        }

        impl<T> IndexMut<$name> for $table {
            #[track_caller]
            fn index_mut(&mut self, index: $name) -> &mut T {
                &mut self[usize::from(index)]
            }
        }
    };
}

define_index! {
    /// The position of a validator in the genesis file. It also numbers the validator's lane and
    /// its member.
    #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
    #[serde(transparent)]
    ValidatorIndex(u16)
}

define_index! {
    /// The position of a peer in one node's list: the validators in genesis order, then the
    /// upstreams and followers that are not validators. It has no meaning on another node, and
    /// therefore no encoding.
    PeerIndex(usize)
}

impl ValidatorIndex {
    /// Converts a position in a table that has one entry per validator.
    ///
    /// # Panics
    ///
    /// If `index` exceeds `u16::MAX`.
    #[track_caller]
    pub fn from_usize(index: usize) -> Self {
        Self(u16::try_from(index).expect("a validator index is at most u16::MAX"))
    }
}

impl PeerIndex {
    /// Returns the peer's index in a committee of `validator_count`, or `None` if the peer is not
    /// a validator.
    pub fn to_validator(self, validator_count: usize) -> Option<ValidatorIndex> {
        (self.0 < validator_count).then(|| ValidatorIndex::from_usize(self.0))
    }
}

impl From<ValidatorIndex> for PeerIndex {
    fn from(validator: ValidatorIndex) -> Self {
        Self(validator.into())
    }
}

impl From<u16> for ValidatorIndex {
    fn from(index: u16) -> Self {
        Self(index)
    }
}

impl From<ValidatorIndex> for usize {
    fn from(validator: ValidatorIndex) -> Self {
        validator.0.into()
    }
}

impl From<ValidatorIndex> for u32 {
    fn from(validator: ValidatorIndex) -> Self {
        validator.0.into()
    }
}

impl From<ValidatorIndex> for u64 {
    fn from(validator: ValidatorIndex) -> Self {
        validator.0.into()
    }
}

impl PartialEq<ValidatorIndex> for u16 {
    fn eq(&self, other: &ValidatorIndex) -> bool {
        *self == other.0
    }
}

impl FromStr for ValidatorIndex {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_validator_index_is_encoded_and_printed_as_its_integer() {
        let validator = ValidatorIndex(258);
        assert_eq!(encode(&validator), [2, 1]);
        assert_eq!(serde_json::to_string(&validator).unwrap(), "258");
        assert_eq!(format!("{validator:>4} {validator:?}"), " 258 258");
    }

    #[test]
    fn only_a_peer_in_the_committee_is_a_validator() {
        assert_eq!(PeerIndex(3).to_validator(4), Some(ValidatorIndex(3)));
        assert_eq!(PeerIndex(4).to_validator(4), None);
        assert_eq!(PeerIndex(1 << 16).to_validator(4), None);
    }
}
