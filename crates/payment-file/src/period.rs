//! The period of a statement, from the dates or instants that a user states.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use jiff::{Timestamp, civil::Date, tz::TimeZone};

/// One end of a period.
#[derive(Clone, Copy, Debug)]
pub enum PeriodBound {
    /// A whole day in the client's time zone.
    Date(Date),
    Instant(Timestamp),
}

impl FromStr for PeriodBound {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        // The parser of dates would accept a time, and discard it.
        let is_date = text
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'-');
        let bound = match is_date {
            true => text.parse().map(Self::Date),
            false => text.parse().map(Self::Instant),
        };
        bound.ok().context(
            "expected a date such as 2027-01-08, or a time with its UTC offset such as 2027-01-08T17:00:00+01:00",
        )
    }
}

/// The block times from `start_ms`, included, to `end_ms`, excluded, in Unix milliseconds. So a period that
/// starts where another ends repeats and omits nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub start_ms: Option<u64>,
    pub end_ms: Option<u64>,
}

impl Period {
    /// Fails if the period is empty, or has not begun at `now`.
    pub fn new(
        since: Option<PeriodBound>,
        until: Option<PeriodBound>,
        time_zone: &TimeZone,
        now: Timestamp,
    ) -> Result<Self> {
        let resolve_bound = |bound, is_end| match bound {
            PeriodBound::Instant(instant) => Ok(instant),
            PeriodBound::Date(date) if is_end => time_zone.to_timestamp(date.tomorrow()?.into()),
            PeriodBound::Date(date) => time_zone.to_timestamp(date.into()),
        };
        let start = since.map(|bound| resolve_bound(bound, false)).transpose()?;
        let end = until.map(|bound| resolve_bound(bound, true)).transpose()?;
        if let Some((start, end)) = start.zip(end) {
            ensure!(
                start < end,
                "--since starts at {start}, expected a time before --until, which ends at {end}"
            );
        }
        if let Some(start) = start {
            ensure!(
                start <= now,
                "--since starts at {start}, which is in the future; it is {now:.0}"
            );
        }
        Ok(Self {
            start_ms: start.map(round_up_to_ms),
            end_ms: end.map(round_up_to_ms),
        })
    }
}

/// Returns the first block time that is not before `time`.
fn round_up_to_ms(time: Timestamp) -> u64 {
    let has_remainder = time.subsec_nanosecond() % 1_000_000 > 0;
    u64::try_from(time.as_millisecond() + i64::from(has_remainder)).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BERLIN: &str = "CET-1CEST,M3.5.0,M10.5.0/3";

    fn create_period(since: &str, until: &str, zone: &str) -> Result<[String; 2]> {
        let (zone, now) = (TimeZone::posix(zone)?, "2027-06-01T20:00Z".parse()?);
        let period = Period::new(Some(since.parse()?), Some(until.parse()?), &zone, now)?;
        let format_ms = |ms: Option<u64>| {
            Timestamp::from_millisecond(ms.unwrap() as i64)
                .unwrap()
                .to_string()
        };
        Ok([period.start_ms, period.end_ms].map(format_ms))
    }

    #[test]
    fn date_is_a_whole_day_in_the_time_zone() {
        for (date, zone, expected) in [
            (
                "2027-06-02",
                "NZDT-13",
                ["2027-06-01T11:00:00Z", "2027-06-02T11:00:00Z"],
            ),
            (
                "2027-03-28",
                BERLIN,
                ["2027-03-27T23:00:00Z", "2027-03-28T22:00:00Z"],
            ),
        ] {
            assert_eq!(create_period(date, date, zone).unwrap(), expected);
        }
    }

    #[test]
    fn instant_keeps_its_time_and_its_offset() {
        let period = create_period(
            "2027-01-08T09:00:00.0004Z",
            "2027-01-08 17:00+01:00",
            "NZDT-13",
        );
        assert_eq!(
            period.unwrap(),
            ["2027-01-08T09:00:00.001Z", "2027-01-08T16:00:00Z"]
        );
    }

    #[test]
    fn invalid_period_is_refused_with_its_cause() {
        for (since, until, cause) in [
            ("2027-01-08", "2027-01-08T17:00:00", "UTC offset"),
            ("2027-01-09", "2027-01-08", "before --until"),
            ("2027-06-02", "2027-06-02", "in the future"),
        ] {
            let error = create_period(since, until, BERLIN).unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
    }
}
