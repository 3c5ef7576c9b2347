//! Sends seeded random versions of payments, whose ids move between all fields, spellings and commands, and
//! checks each result against the invariant in `docs/payment-files.md`. The model shares no code with the product.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::resending::create_message;
use crate::retention::RETENTION_DAYS;
use crate::uuid_references::{SPELLING_COUNT, format_uuid};
use crate::{Network, create_uetr};
use Interface::{Command, Csv, Pacs008};

/// Each case has its own ids and its own two amounts, so the cases share each file.
const CASE_COUNT: u64 = 200;
/// Only these cases take part in a step of `vatrena pay`, which needs a process for each.
const COMMAND_CASE_COUNT: u64 = 30;
/// The id values below this one are UUIDs, and the others are plain text.
const UUID_COUNT: u64 = 2;
const VALUE_COUNT: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Interface {
    Pacs008,
    Csv,
    Command,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Report {
    Paid,
    /// Settled in an earlier step, or withheld.
    NotPaidAgain,
    Rejected,
}

#[derive(Debug)]
struct Version {
    interface: Interface,
    day: u16,
    amount: u64,
    /// The values of the UETR, the reference and the `InstrId`, and the texts that spell them.
    values: [Option<u64>; 3],
    texts: [Option<String>; 3],
}

impl Version {
    fn generate_version(
        generator: &mut StdRng,
        case_index: u64,
        (interface, day): (Interface, u16),
        forgets_ids: bool,
    ) -> Self {
        let values = loop {
            let values @ [uetr, reference, instruction_id] = [
                (UUID_COUNT, true),
                (VALUE_COUNT, true),
                (VALUE_COUNT, interface == Pacs008),
            ]
            .map(|(value_count, has_field)| {
                (has_field && generator.random_bool(0.6))
                    .then(|| generator.random_range(0..value_count))
            });
            // A network that forgets ids pays no transaction with only an `InstrId`.
            if uetr.or(reference).is_some() || instruction_id.is_some() && !forgets_ids {
                break values;
            }
        };
        let texts = Self::spell_values(generator, case_index, values);
        Self {
            interface,
            day,
            amount: 2 * case_index + [1, 1, 2].choose(generator).unwrap(),
            values,
            texts,
        }
    }

    fn spell_values(
        generator: &mut StdRng,
        case_index: u64,
        values: [Option<u64>; 3],
    ) -> [Option<String>; 3] {
        std::array::from_fn(|field_index| {
            let number = VALUE_COUNT * case_index + values[field_index]?;
            Some(match (field_index, number % VALUE_COUNT < UUID_COUNT) {
                (0, _) => create_uetr(number),
                (_, true) => format_uuid(number, generator.random_range(0..SPELLING_COUNT)),
                (_, false) => format!("ID-{number}"),
            })
        })
    }

    fn shares_id(&self, other: &Self) -> bool {
        (self.values.iter()).any(|value| value.is_some() && other.values.contains(value))
    }

    /// Only files write and read the markers that outlast the ledger's range of dates.
    fn is_retained(&self, later: &Self) -> bool {
        let has_command = [self.interface, later.interface].contains(&Command);
        later.day - self.day <= (RETENTION_DAYS + 1) * if has_command { 1 } else { 2 }
    }

    fn join_ids(&self, names: [&str; 3], format_id: fn(&str, &str) -> String) -> String {
        (names.into_iter().zip(&self.texts))
            .filter_map(|(name, text)| Some(format_id(name, text.as_ref()?)))
            .collect()
    }
}

fn send_message(network: &Network, versions: &[Version]) -> Vec<Report> {
    let ids = Vec::from_iter(versions.iter().map(|version| {
        version.join_ids(["UETR", "TxId", "InstrId"], |name, id| {
            format!("<{name}>{id}</{name}>")
        })
    }));
    let amounts = versions.iter().map(|version| version.amount);
    let message = create_message(&Vec::from_iter(ids.iter().map(String::as_str).zip(amounts)));
    let today = network.devnet.get_today().to_string();
    network.pay_text(&message.replace("2024-01-08", &today), "");
    let parse_status = |text: &str| match &text[..4] {
        "ACSC" if !text.contains("<AddtlInf>") => Report::Paid,
        "RJCT" => Report::Rejected,
        status => {
            assert!(status == "ACSC" || text.contains("AM05"), "{text}");
            Report::NotPaidAgain
        }
    };
    let report = network.devnet.read_file("report");
    report.split("<TxSts>").skip(1).map(parse_status).collect()
}

/// Sends one file for the rows with a `payment_id`, and one for the others. Each step has the same batch ids,
/// so that an equal row is settled, and its added ids are confirmed.
fn send_rows(network: &Network, versions: &[Version]) -> Vec<Report> {
    let today = network.devnet.get_today();
    let mut reports = [false, true].map(|has_reference| {
        let versions =
            (versions.iter()).filter(|version| version.texts[1].is_some() == has_reference);
        let rows = String::from_iter(versions.map(|Version { amount, texts, .. }| {
            let uetr = texts[0].as_deref().unwrap_or_default();
            let reference = String::from_iter(texts[1].iter().map(|id| format!(",{id}")));
            format!("acme,emma,{amount},{uetr}{reference}\n")
        }));
        let heading = if has_reference { ",payment_id" } else { "" };
        let output = network.pay_text(
            &format!("payer,payee,amount,uetr{heading}\n{rows}"),
            &format!("--batch-id model --business-date {today}"),
        );
        assert!(matches!(output.exit_code, Some(0 | 3)), "{}", output.stderr);
        let report = network.devnet.read_file("report");
        let mut reader = csv::Reader::from_reader(report.as_bytes());
        let headings = reader.headers().unwrap();
        let repeated_index = headings.iter().position(|name| name == "repeated").unwrap();
        let parse_status = |record: csv::StringRecord| match &record[1] {
            "settled" if &record[repeated_index] != "true" => Report::Paid,
            "duplicate" if record[2].contains("needs a new id") => Report::Rejected,
            status => {
                assert!(["settled", "duplicate"].contains(&status), "{record:?}");
                Report::NotPaidAgain
            }
        };
        Vec::from_iter(reader.records().map(Result::unwrap).map(parse_status)).into_iter()
    });
    (versions.iter())
        .filter_map(|version| reports[usize::from(version.texts[1].is_some())].next())
        .collect()
}

fn send_command(network: &Network, version: &Version) -> Report {
    let output = network.devnet.run_command(&format!(
        "pay --from acme --to emma --json --business-date {} --amount {}{}",
        network.devnet.get_today(),
        version.amount,
        version.join_ids(["uetr", "reference", ""], |name, id| format!(
            " --{name} {id}"
        )),
    ));
    match output.exit_code {
        Some(0) if output.stdout.contains("\"repeated\":true") => Report::NotPaidAgain,
        Some(0) => Report::Paid,
        Some(3) => Report::Rejected,
        _ => {
            output.assert_exit(4).assert_contains("under new ids");
            Report::NotPaidAgain
        }
    }
}

/// Returns whether lookups find a marker of an id of `version`. An equal version renews only a lapsed marker.
fn has_retained_marker(history: &[(Version, Report)], version: &Version) -> bool {
    version.values.iter().flatten().any(|&value| {
        let marking_versions = history.iter().filter(|(earlier, report)| {
            *report != Report::Rejected
                && earlier.amount == version.amount
                && earlier.values.contains(&Some(value))
        });
        let marker_day =
            (marking_versions.map(|(earlier, _)| earlier.day)).reduce(|marked, day| {
                if day - marked > RETENTION_DAYS + 1 {
                    day
                } else {
                    marked
                }
            });
        marker_day.is_some_and(|day| version.day - day <= 2 * RETENTION_DAYS + 2)
    })
}

/// Returns the part of the invariant that `report` for `version` breaks after `history`.
fn find_violation(
    history: &[(Version, Report)],
    version: &Version,
    report: Report,
) -> Option<&'static str> {
    let mut related = (history.iter()).filter(|(earlier, _)| earlier.shares_id(version));
    let is_new = related.clone().next().is_none();
    let has_equal_version = related.any(|(earlier, report)| {
        *report != Report::Rejected
            && earlier.amount == version.amount
            && earlier.is_retained(version)
    }) && has_retained_marker(history, version);
    match report {
        Report::Paid => has_equal_version.then_some("paid after a paid or withheld version"),
        Report::Rejected if has_equal_version => Some("rejected after a paid or withheld version"),
        _ => is_new.then_some("a new payment was not paid"),
    }
}

/// Runs `steps`, each of which has an interface and the number of its day.
fn check_invariant(network: Network, seed: u64, steps: &[(Interface, u16)]) {
    let forgets_ids = steps.iter().any(|&(_, day)| day > 0);
    check_versions(network, seed, steps, |generator, case_index, step_index| {
        Version::generate_version(generator, case_index, steps[step_index], forgets_ids)
    });
}

/// Runs `steps` with the versions that `create_version` returns for a case index and a step index.
fn check_versions(
    mut network: Network,
    seed: u64,
    steps: &[(Interface, u16)],
    create_version: impl Fn(&mut StdRng, u64, usize) -> Version,
) {
    let seed = std::env::var("VATRENA_ID_MODEL_SEED").map_or(seed, |text| text.parse().unwrap());
    (network.devnet.run_command("issue acme --amount 1000000")).assert_exit(0);
    let (mut generator, mut today) = (StdRng::seed_from_u64(seed), 0);
    let mut histories = Vec::from_iter((0..CASE_COUNT).map(|_| Vec::new()));
    let mut violation_count = 0;
    for (step_index, &(interface, day)) in steps.iter().enumerate() {
        if day > today {
            network.devnet.advance_days(day - today);
            today = day;
        }
        let case_count = match interface {
            Command => COMMAND_CASE_COUNT,
            Pacs008 | Csv => CASE_COUNT,
        };
        let versions = Vec::from_iter(
            (0..case_count)
                .map(|case_index| create_version(&mut generator, case_index, step_index)),
        );
        let reports = match interface {
            Pacs008 => send_message(&network, &versions),
            Csv => send_rows(&network, &versions),
            Command => Vec::from_iter(versions.iter().map(|own| send_command(&network, own))),
        };
        assert_eq!(reports.len(), versions.len());
        let mut credit = 0;
        for ((version, report), history) in versions.into_iter().zip(reports).zip(&mut histories) {
            credit += u64::from(report == Report::Paid) * version.amount;
            let violation = find_violation(history, &version, report);
            history.push((version, report));
            if let Some(violation) = violation {
                println!("{violation}:");
                history.iter().for_each(|entry| println!("  {entry:?}"));
                violation_count += 1;
            }
        }
        network.assert_credits(&[("emma", credit)]);
    }
    assert_eq!(violation_count, 0, "violations with the seed {seed}");
}

#[test]
fn no_move_of_an_id_pays_or_rejects_a_paid_transfer() {
    let interfaces = [Command, Pacs008, Csv, Command, Pacs008, Csv, Pacs008];
    let steps = interfaces.map(|interface| (interface, 0));
    check_invariant(Network::start(), 1, &steps);
}

/// With the seed 13, a rejected row is resent without its used UETR after a version with another spelling of its reference.
#[test]
fn no_rejected_row_is_paid_after_a_withheld_version() {
    let interfaces = [Command, Pacs008, Csv, Command, Pacs008, Csv];
    let steps = interfaces.map(|interface| (interface, 0));
    check_invariant(Network::start(), 13, &steps);
}

#[test]
fn no_move_of_an_id_pays_or_rejects_a_paid_transfer_within_the_retention() {
    let steps = [
        (Command, 0),
        (Csv, 0),
        (Pacs008, 0),
        (Command, 1),
        (Csv, RETENTION_DAYS + 1),
        (Pacs008, RETENTION_DAYS + 2),
        (Csv, RETENTION_DAYS + 2),
        (Pacs008, 2 * RETENTION_DAYS + 2),
    ];
    check_invariant(Network::start_with_retention(), 2, &steps);
}

/// Each day is R + 2 days after the previous one, so every withheld version renews its markers, and the ledger
/// forgets the first payments while their markers remain.
#[test]
fn no_move_of_an_id_pays_a_transfer_whose_markers_were_renewed() {
    let interfaces = [Csv, Pacs008, Pacs008, Csv, Pacs008, Csv, Pacs008];
    let days = [0, 1, 2, 2, 2, 3, 3].map(|index| index * (RETENTION_DAYS + 2));
    let steps = Vec::from_iter(interfaces.into_iter().zip(days));
    check_invariant(Network::start_with_retention(), 3, &steps);
}

/// Every second step renews no marker, so its reservations outlast the markers.
#[test]
fn no_move_of_an_id_pays_a_transfer_whose_reservations_outlast_its_markers() {
    let days = [(0, 0), (1, 2), (2, 3), (3, 5), (4, 6), (5, 7)]
        .map(|(period_count, day_count)| period_count * RETENTION_DAYS + day_count);
    let steps = Vec::from_iter([Csv, Pacs008].into_iter().cycle().zip(days));
    check_invariant(Network::start_with_retention(), 4, &steps);
}

/// Random versions rarely share just one id with a history. Here, another transfer has the UETR 0, and the original
/// has the value 2. Each combination of ids follows, and then a version with only one of those ids.
#[test]
fn each_id_of_a_withheld_version_withholds_a_later_one() {
    let list_values = |count| std::iter::once(None).chain((0..count).map(Some));
    let mut combinations = Vec::new();
    for original in [
        [None, Some(2), None],
        [None, None, Some(2)],
        [Some(1), None, Some(2)],
    ] {
        for uetr in list_values(UUID_COUNT) {
            for reference in list_values(VALUE_COUNT) {
                combinations
                    .extend(list_values(VALUE_COUNT).map(|id| (original, [uetr, reference, id])));
            }
        }
    }
    for field_index in 0..3 {
        let cases = Vec::from_iter(
            combinations
                .iter()
                .filter(|(_, values)| values[field_index].is_some()),
        );
        assert!(cases.len() as u64 <= CASE_COUNT);
        let create_version = |generator: &mut StdRng, case_index: u64, step_index: usize| {
            let (original, version) = *cases[usize::try_from(case_index).unwrap() % cases.len()];
            let mut single_id = [None; 3];
            single_id[field_index] = version[field_index];
            let values = [[Some(0), None, None], original, version, single_id][step_index];
            Version {
                interface: Pacs008,
                day: 0,
                amount: 2 * case_index + 1 + u64::from(step_index == 0),
                values,
                texts: Version::spell_values(generator, case_index, values),
            }
        };
        check_versions(Network::start(), 5, &[(Pacs008, 0); 4], create_version);
    }
}
