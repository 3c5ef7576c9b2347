//! `AccptncDtTm`, from which the deadline of an instant payment counts.

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use jiff::{SignedDuration, Timestamp};

use crate::{ReadOptions, quote_cell};

/// The offsets of two zones differ by at least 15 minutes, so a local time that is further ahead is in another zone.
const MAX_LOCAL_TIME_LEAD: SignedDuration = SignedDuration::from_mins(10);

/// Returns the Unix time of `text`.
pub(crate) fn parse_acceptance_time_ms(text: &str, options: &ReadOptions) -> Result<u64> {
    let parse_time = || match (text.parse::<Timestamp>(), text.parse::<DateTime>()) {
        (Ok(time), _) => Ok(time),
        (_, Ok(local_time)) => resolve_local_time(local_time, options),
        _ => anyhow::bail!("it is not a time such as 2027-03-31T09:30:00Z"),
    };
    let time = parse_time().with_context(|| format!("AccptncDtTm is {}", quote_cell(text)))?;
    Ok(time.as_millisecond().try_into().unwrap_or(0))
}

/// Of the two instants of a local time that occurs twice, this selects the one that is nearer to now.
fn resolve_local_time(local_time: DateTime, options: &ReadOptions) -> Result<Timestamp> {
    let (zone, now_ms) = (options
        .time_zone
        .as_ref()
        .zip(options.local_time_reference_ms))
    .context("it has no offset from UTC; add one, or set time_zone in client.toml")?;
    let now = Timestamp::from_millisecond(now_ms.try_into()?)?;
    let name = zone.iana_name().unwrap_or("time_zone");
    let readings = zone.to_ambiguous_timestamp(local_time);
    let time = std::cmp::min_by_key(readings.earlier()?, readings.later()?, |time| {
        time.duration_since(now).abs()
    });
    ensure!(
        zone.to_datetime(time) == local_time,
        "that time does not exist in {name}"
    );
    ensure!(
        time.duration_since(now) <= MAX_LOCAL_TIME_LEAD,
        "that is in the future in {name}; add its offset from UTC, or correct time_zone in client.toml"
    );
    Ok(time)
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;

    use super::*;

    fn parse_in_berlin(text: &str, now: &str) -> Result<String> {
        let now: Timestamp = now.parse()?;
        let options = ReadOptions {
            time_zone: Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3")?),
            local_time_reference_ms: Some(now.as_millisecond().try_into()?),
            ..ReadOptions::default()
        };
        let time_ms = parse_acceptance_time_ms(text, &options)?;
        Ok(Timestamp::from_millisecond(time_ms.try_into()?)?.to_string())
    }

    #[test]
    fn local_time_that_occurs_twice_is_the_instant_nearest_to_now() {
        for (now, expected) in [
            ("2027-10-31T00:20:01Z", "2027-10-31T00:20:00Z"),
            ("2027-10-31T01:19:59Z", "2027-10-31T01:20:00Z"),
            ("2027-10-31T01:20:01Z", "2027-10-31T01:20:00Z"),
        ] {
            assert_eq!(
                parse_in_berlin("2027-10-31T02:20:00", now).unwrap(),
                expected
            );
        }
    }

    #[test]
    fn local_time_of_another_zone_is_refused() {
        for (text, now, expected) in [
            ("2027-03-28T02:30:00", "2027-03-28T01:30:00Z", "not exist"),
            ("2027-06-15T21:00:00", "2027-06-15T12:00:00Z", "future"),
        ] {
            let error = format!("{:#}", parse_in_berlin(text, now).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
