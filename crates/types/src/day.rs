//! Calendar days.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, civil::Date, tz::Offset};

const MILLISECONDS_PER_DAY: u64 = 86_400_000;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("date {0:?} is invalid: expected YYYY-MM-DD, from 1970-01-01 to {max}", max = Day::MAX)]
pub struct DayError(String);

/// A day in UTC, counted from 1970-01-01.
#[derive(
    Debug,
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
)]
pub struct Day(pub u16);

impl Day {
    pub const MIN: Self = Self(0);
    /// No timestamp is on a later day, so what lasts until this one never expires.
    pub const MAX: Self = Self(u16::MAX);

    pub fn from_timestamp_ms(timestamp_ms: u64) -> Self {
        u16::try_from(timestamp_ms / MILLISECONDS_PER_DAY).map_or(Self::MAX, Self)
    }

    pub fn get_start_ms(self) -> u64 {
        u64::from(self.0) * MILLISECONDS_PER_DAY
    }

    /// Saturates at [`Self::MAX`].
    pub fn add_days(self, day_count: u16) -> Self {
        Self(self.0.saturating_add(day_count))
    }
}

impl FromStr for Day {
    type Err = DayError;

    fn from_str(text: &str) -> Result<Self, DayError> {
        let count_days = |date: Date| {
            let timestamp = Offset::UTC.to_timestamp(date.into()).ok()?;
            u16::try_from(timestamp.as_millisecond() / MILLISECONDS_PER_DAY as i64).ok()
        };
        let day_count = text.parse().ok().and_then(count_days);
        day_count.map(Self).ok_or_else(|| DayError(text.to_owned()))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timestamp = Timestamp::from_millisecond(self.get_start_ms() as i64);
        Offset::UTC
            .to_datetime(timestamp.map_err(|_| fmt::Error)?)
            .date()
            .fmt(formatter)
    }
}

crate::crypto::implement_serde_as_text!(Day);
