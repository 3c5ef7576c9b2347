//! Execution dates. A payment settles when it is sent, so one that is not yet due is not sent.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use vatrena_types::Day;

use crate::problems::{ReasonCode, Refusal, quote_cell};

/// Readings that must be due, but that [`normalize_date`] omits: its result identifies paid rows.
const YEAR_FIRST_FORMATS: [&str; 2] = ["%y.%m.%d", "%y-%b-%d"];

/// A notation with one reading, and each notation that can have several.
const SAVED_FORMATS: [&str; 6] = [
    "%Y-%m-%d", "%d/%m/%Y", "%m/%d/%Y", "%d/%m/%y", "%m/%d/%y", "%y/%m/%d",
];
const MAX_READING_COUNT: usize = 3;
pub const EARLIER_NOTATION_COUNT: usize = MAX_READING_COUNT * SAVED_FORMATS.len();

/// Returns the date in `time_zone` at the Unix time `now_ms`, or `horizon` if that is later. An activation can put
/// the horizon after today, and it is then the only date that can be paid.
pub fn compute_last_due_date(time_zone: &TimeZone, now_ms: u64, horizon: Day) -> Date {
    let convert_time = |time_zone: &TimeZone, time_ms: u64| {
        let time = Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX));
        time.map_or(Date::MAX, |time| time_zone.to_datetime(time).date())
    };
    convert_time(time_zone, now_ms).max(convert_time(&TimeZone::UTC, horizon.get_start_ms()))
}

/// Fails unless every reading of `text` is a date up to `today`. `03/04/2027` has two readings. The error is a
/// [deferral](Refusal::is_deferral), unless `text` is no date.
pub fn check_is_due(name: &str, text: &str, today: Date) -> Result<(), Refusal> {
    let mut readings = parse_readings(text);
    if !readings.is_empty() {
        let parse_date = |format| Date::strptime(format, strip_time(text)).ok();
        readings.extend(YEAR_FIRST_FORMATS.into_iter().filter_map(parse_date));
    }
    let text = quote_cell(text);
    match readings.iter().filter(|&&date| date > today).count() {
        _ if readings.is_empty() => Err(ReasonCode::InvalidDate.with_message(format_args!(
            "{name} {text} is not a date such as 2027-03-31"
        ))),
        0 => Ok(()),
        count if count == readings.len() => Err(ReasonCode::FutureDate.with_message(format_args!(
            "{name} {text} is after today, {today}, and a payment settles when it is sent"
        ))),
        _ => Err(ReasonCode::FutureDate.with_message(format_args!(
            "{name} {text} is ambiguous and may be after today; write it as YYYY-MM-DD"
        ))),
    }
}

pub fn is_date(text: &str) -> bool {
    !parse_readings(text).is_empty()
}

/// Returns `text` as YYYY-MM-DD, or all of its readings, such as `2027-04-03 or 2027-03-04`.
pub fn normalize_date(text: &str) -> String {
    let mut readings = Vec::from_iter(parse_readings(text).iter().map(Date::to_string));
    readings.dedup();
    readings.join(crate::DATE_READING_SEPARATOR)
}

/// Lists what `normalize_date` may have returned before a spreadsheet saved a date whose result is now `text`.
/// One index stands for the same pair of notations in all dates of a file.
pub fn list_earlier_notations(text: &str) -> [String; EARLIER_NOTATION_COUNT] {
    let readings = Vec::from_iter(text.split(crate::DATE_READING_SEPARATOR));
    std::array::from_fn(|index| {
        let reading = readings
            .get(index / SAVED_FORMATS.len())
            .unwrap_or(&readings[0]);
        let format = SAVED_FORMATS[index % SAVED_FORMATS.len()];
        (reading.parse::<Date>()).map_or(text.to_owned(), |date| {
            normalize_date(&date.strftime(format).to_string())
        })
    })
}

/// Returns the day, the month and the year of the century of `text`, a result of `normalize_date`, in ascending
/// order. That is equal for every notation and reading of a date.
pub fn sort_date_parts(text: &str) -> Option<[i16; 3]> {
    let date: Date = text
        .split(crate::DATE_READING_SEPARATOR)
        .next()?
        .parse()
        .ok()?;
    let mut parts = [date.day().into(), date.month().into(), date.year() % 100];
    parts.sort_unstable();
    Some(parts)
}

fn strip_time(text: &str) -> &str {
    // A spreadsheet appends midnight to a date, and XML Schema allows a time zone.
    let text = (["T00:00:00", " 00:00:00", " 00:00", " 0:00", "Z"].iter())
        .fold(text, |text, suffix| text.trim_end_matches(suffix));
    match text.split_at_checked(10) {
        Some((date, offset)) if offset.starts_with(['+', '-']) && offset.len() == 6 => date,
        _ => text,
    }
}

fn parse_readings(text: &str) -> Vec<Date> {
    let text = strip_time(text);
    let part_lengths: Vec<_> = text.splitn(4, ['-', '.', '/']).map(str::len).collect();
    let formats: &[&str] = match part_lengths[..] {
        [8] => &["%Y%m%d"],
        [4, _, _] => &["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d"],
        [_, _, 4] => &[
            "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y", "%d-%b-%Y",
        ],
        [_, _, 2] => &["%d.%m.%y", "%d/%m/%y", "%m/%d/%y", "%y/%m/%d", "%d-%b-%y"],
        _ => &[
            "%d %B %Y",
            "%d %b %Y",
            "%B %d, %Y",
            "%b %d, %Y",
            "%B %d %Y",
            "%b %d %Y",
        ],
    };
    let readings = formats.iter().map(|format| Date::strptime(format, text));
    // `April 2027` also matches as 20 April of the year 27.
    readings
        .flatten()
        .filter(|date| date.year() >= 1900)
        .collect()
}
