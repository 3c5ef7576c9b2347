//! Searches seeded random histories for a broken promise.
//!
//! `VATRENA_HISTORY_COUNT` sets the number of histories.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::Defect;
use crate::row::Row;
use crate::world::{Condition, Event, World, format_status};

const DEFAULT_HISTORY_COUNT: u64 = 3_000;
/// Each defect must show within this many histories.
const MAX_DEFECT_HISTORY_COUNT: u64 = 20_000;
const STEP_COUNT: usize = 14;

/// New networks with a window and without, and networks of releases 0.2.0 and 0.4.0.
static INITIAL_WORLDS: LazyLock<[World; 6]> = LazyLock::new(|| {
    [
        (5, Some(1)),
        (5, Some(2)),
        (5, None),
        (2, None),
        (4, None),
        (4, Some(1)),
    ]
    .map(|(version, days)| World::new(version, days))
});

struct HistoryGenerator {
    generator: ChaCha8Rng,
    day: i16,
    rows: Vec<Row>,
    events: Vec<Event>,
}

impl HistoryGenerator {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.generator).unwrap()
    }

    /// Returns a new row, or an earlier one with its date or another.
    fn generate_row(&mut self) -> Row {
        let offset =
            self.choose_value(&[None, Some(-2), Some(-1), Some(0), Some(0), Some(0), Some(1)]);
        let mut row = Row {
            id_texts: [
                self.choose_value(&["", "", "uuid1", "uuid2"]),
                self.choose_value(&["", "X", "Y", "Z", "uuid1", "UUID1"]),
                self.choose_value(&["", "", "", "X", "Y", "UUID2"]),
            ],
            transfer: Some(self.choose_value(&['A', 'A', 'A', 'A', 'B', 'C'])),
            date: offset.map(|offset| self.day + offset),
            remittance: self.choose_value(&["", "", "", "+"]),
        };
        if let Some(&earlier) = self.rows.choose(&mut self.generator)
            && self.generator.random_bool(0.5)
        {
            row = Row {
                date: self.choose_value(&[earlier.date, row.date]),
                ..earlier
            };
        }
        if row.list_ids().is_empty() {
            row.id_texts[1] = "X";
        }
        self.rows.push(row);
        row
    }

    fn advance_days(&mut self, day_counts: &[i16]) {
        let day_count = self.choose_value(day_counts);
        self.day += day_count;
        self.events.push(Event::AdvanceDays(day_count));
    }

    fn generate_upgrade(&mut self, genesis_version: u32) {
        let mut minor_version = if genesis_version < 3 { 1 } else { 3 };
        for _ in 0..self.generator.random_range(1..=3) {
            minor_version = self.generator.random_range(minor_version..=5);
            let mut row = self.generate_row();
            // A message always has a date, and a client refuses an undated file that may lack recorded ids.
            if minor_version < 3 || !row.id_texts[2].is_empty() {
                row.date = row.date.or(Some(self.day));
            }
            self.events.push(Event::SendLegacy { row, minor_version });
            self.advance_days(&[0, 0, 1]);
        }
        let is_immediate = genesis_version >= 3 && self.generator.random_bool(0.5);
        self.events.push(Event::Activate { is_immediate });
    }

    /// Transactions are delayed, reordered, repeated and lost.
    fn generate_sending(&mut self, in_flight: &mut Vec<Event>) {
        use Condition::*;
        let weights = [
            (Valid, 10),
            (Frozen, 3),
            (Void, 3),
            (Expired, 1),
            (WrongKey, 1),
            (Unordered, 2),
            (Raced, 2),
        ];
        let condition = weights
            .choose_weighted(&mut self.generator, |entry| entry.1)
            .unwrap()
            .0;
        let mut row = self.generate_row();
        if condition == Void && self.generator.random_bool(0.5) {
            row.transfer = None;
        }
        let event = Event::Send {
            row,
            condition,
            is_answered: self.generator.random_bool(0.8),
        };
        in_flight.push(event);
        let delayed_event = self.choose_value(in_flight);
        self.events.push(if self.generator.random_bool(0.7) {
            event
        } else {
            delayed_event
        });
    }
}

fn generate_history(seed: u64, world: &World) -> Vec<Event> {
    let mut history = HistoryGenerator {
        generator: ChaCha8Rng::seed_from_u64(seed),
        day: 0,
        rows: Vec::new(),
        events: Vec::new(),
    };
    if !world.is_active() {
        history.generate_upgrade(world.network.committee.genesis.version);
    }
    let mut in_flight = Vec::new();
    for _ in 0..STEP_COUNT {
        match history.generator.random_range(0..100) {
            0..25 => history.advance_days(&[1, 1, 1, 1, 4]),
            25..32 => {
                let window_days = history.choose_value(&[Some(1), Some(2), Some(3), None]);
                history.events.push(Event::SetWindow(window_days));
            }
            _ => history.generate_sending(&mut in_flight),
        }
    }
    history.events
}

fn run_history(
    mut world: World,
    events: &[Event],
    status_counts: &mut BTreeMap<&str, u64>,
) -> anyhow::Result<()> {
    for &event in events {
        world.apply_event(event)?;
        if let Event::Send {
            row,
            is_answered: true,
            ..
        } = event
            && world.is_active()
        {
            *status_counts
                .entry(format_status(world.last_status))
                .or_default() += 1;
            if row.transfer.is_some() {
                world.check_progress(row)?;
            }
        }
    }
    Ok(())
}

/// Returns how often a correct node's answer gave each status, or the first violation with a minimal history.
fn search_histories(
    defect: Option<Defect>,
    history_count: u64,
) -> Result<BTreeMap<&'static str, u64>, String> {
    let mut status_counts = BTreeMap::new();
    for (seed, world) in (0..history_count).zip(INITIAL_WORLDS.iter().cycle()) {
        let mut world = world.clone();
        world.network.defect = defect;
        let mut events = generate_history(seed, &world);
        let Err(mut error) = run_history(world.clone(), &events, &mut status_counts) else {
            continue;
        };
        for index in (0..events.len()).rev() {
            let shorter_events = [&events[..index], &events[index + 1..]].concat();
            if let Err(shorter_error) =
                run_history(world.clone(), &shorter_events, &mut status_counts)
            {
                (events, error) = (shorter_events, shorter_error);
            }
        }
        return Err(format!("seed {seed}: {error}; history: {events:?}"));
    }
    Ok(status_counts)
}

#[test]
fn no_history_pays_twice_or_gets_a_false_status() {
    let history_count = std::env::var("VATRENA_HISTORY_COUNT")
        .map_or(DEFAULT_HISTORY_COUNT, |text| text.parse().unwrap());
    let status_counts = search_histories(None, history_count).unwrap();
    println!("{history_count} histories: {status_counts:?}");
    for status in [
        "settled",
        "rejected",
        "voided",
        "duplicate",
        "withheld",
        "unknown",
    ] {
        assert!(
            status_counts[status] > history_count / 20,
            "{status_counts:?}"
        );
    }
}

#[test]
fn the_search_detects_each_deliberate_defect() {
    use Defect::*;
    for defect in [
        OnlyFirstIdClaimed,
        DuplicateClaimsNothing,
        DuplicateDoesNotRenew,
        ClaimExpiresOneDayEarly,
        NoLegacyBit,
        NoActivationDelay,
        RejectionWithoutVoid,
        HolderAgeUnchecked,
        LegacyDateFromBlock,
    ] {
        let result = search_histories(Some(defect), MAX_DEFECT_HISTORY_COUNT);
        println!(
            "{defect:?}: {}",
            result.expect_err(&format!("{defect:?} broke no promise"))
        );
    }
}
