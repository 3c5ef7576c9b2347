//! Replays the histories of `cases.txt`, which describes their notation.

use crate::row::Row;
use crate::world::{Condition, Event, World, format_status};

fn parse_days(text: &str) -> Option<u16> {
    (text != "unlimited").then(|| text.parse().unwrap())
}

fn parse_row(day: i16, ids: &'static str, content: &'static str) -> Row {
    let (content, date) = content
        .split_once('@')
        .map_or((content, Some(day)), |(content, date)| {
            (content, date.parse().ok())
        });
    Row {
        id_texts: Vec::from_iter(ids.split(',')).try_into().unwrap(),
        transfer: content.chars().next().filter(|&name| name != '-'),
        date,
        remittance: &content[1..],
    }
}

fn parse_condition(text: &str) -> Condition {
    use Condition::*;
    let conditions = [Valid, Frozen, Void, Expired, WrongKey, Unordered, Raced];
    conditions
        .into_iter()
        .find(|condition| format!("{condition:?}") == text)
        .unwrap()
}

/// Replays every case, and calls `visit` with its name after each answered row.
pub fn replay_cases(mut visit: impl FnMut(&str, &World, Row)) {
    let (mut name, mut world) = ("", World::new(5, None));
    for (line_number, line) in (1..).zip(include_str!("cases.txt").lines()) {
        let fields = Vec::from_iter(line.split_whitespace());
        if let Some(day) = fields.first().and_then(|text| text.parse::<i16>().ok()) {
            world
                .apply_event(Event::AdvanceDays(day - world.network.day))
                .unwrap();
        }
        let day = world.network.day;
        let event = match fields[..] {
            [] | ["#", ..] => continue,
            ["case", case_name, "genesis", version, "window", days] => {
                (name, world) = (
                    case_name,
                    World::new(version.parse().unwrap(), parse_days(days)),
                );
                continue;
            }
            [_, "activate"] => Event::Activate {
                is_immediate: false,
            },
            [_, "activate", "immediately"] => Event::Activate { is_immediate: true },
            [_, "window", days] => Event::SetWindow(parse_days(days)),
            [_, ids, content, release] => Event::SendLegacy {
                row: parse_row(day, ids, content),
                minor_version: release[2..3].parse().unwrap(),
            },
            [_, ids, content, condition, expected] => Event::Send {
                row: parse_row(day, ids, content),
                condition: parse_condition(condition),
                is_answered: expected != "crash",
            },
            _ => panic!("line {line_number} is malformed"),
        };
        world
            .apply_event(event)
            .unwrap_or_else(|error| panic!("{name}, line {line_number}: {error}"));
        if let Event::Send {
            row,
            is_answered: true,
            ..
        } = event
        {
            assert_eq!(
                format_status(world.last_status),
                fields[4],
                "{name}, line {line_number}"
            );
            visit(name, &world, row);
        }
    }
}

#[test]
fn each_case_has_its_statuses_and_breaks_no_promise() {
    let mut row_count = 0;
    replay_cases(|_, _, _| row_count += 1);
    assert!(row_count > 150, "only {row_count} rows were replayed");
}
