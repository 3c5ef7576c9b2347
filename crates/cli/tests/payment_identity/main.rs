//! Compares what sequences of submissions move and report with an independent statement of the identity rule.
//!
//! `VATRENA_IDENTITY_CASES=COUNT` runs that many cases of each family, or all if it has fewer.

mod cases;
mod driver;
#[path = "../harness/mod.rs"]
mod harness;
mod oracle;

use cases::{Environment, Family};
use driver::Driver;
use oracle::Interface::{Command, Csv, Pacs008};
use oracle::{RETENTION_DAYS, find_race_violation, find_violation};

fn check_family(family: &Family) {
    let case_limit = std::env::var("VATRENA_IDENTITY_CASES")
        .map_or(family.default_case_count, |text| text.parse().unwrap());
    let cases = family.list_cases(case_limit);
    let mut driver = Driver::start_network(family);
    let histories = driver.run_cases(&cases);
    drop(driver);
    let mut violation_count = 0;
    for steps in &histories {
        let check_step = |index: usize| match (family.environment, &steps[index..]) {
            (Environment::Race, &[first, second]) => Some((
                index + 1,
                find_race_violation(&steps[..index], &[first, second])?,
            )),
            (Environment::Race, [_]) => None,
            _ => Some((index, find_violation(&steps[..index], &steps[index])?)),
        };
        if let Some((index, violation)) = (0..steps.len()).find_map(check_step) {
            let descriptions = Vec::from_iter(steps[..=index].iter().map(ToString::to_string));
            println!("{violation}: {}", descriptions.join(" | "));
            violation_count += 1;
        }
    }
    println!("{}: {} cases", family.name, cases.len());
    assert_eq!(violation_count, 0, "cases that break a promise");
}

#[test]
fn two_messages_follow_the_identity_rule() {
    check_family(&Family {
        name: "two messages",
        step_count: 2,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id instruction_id batch_id payer amount date",
        default_case_count: 300,
        environment: Environment::Plain,
    });
}

#[test]
fn three_messages_with_one_transfer_follow_the_identity_rule() {
    check_family(&Family {
        name: "three messages with one transfer",
        step_count: 3,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id instruction_id",
        default_case_count: 500,
        environment: Environment::Plain,
    });
}

#[test]
fn four_messages_follow_the_identity_rule() {
    check_family(&Family {
        name: "four messages",
        step_count: 4,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id instruction_id date",
        default_case_count: 200,
        environment: Environment::Plain,
    });
}

#[test]
fn three_files_follow_the_identity_rule() {
    check_family(&Family {
        name: "three files",
        step_count: 3,
        interfaces: &[Pacs008, Csv],
        varied_fields: "uetr reference end_to_end_id instruction_id batch_id payer amount date",
        default_case_count: 300,
        environment: Environment::Plain,
    });
}

#[test]
fn three_messages_without_instruction_ids_follow_the_identity_rule() {
    check_family(&Family {
        name: "three messages without instruction ids",
        step_count: 3,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id amount date",
        default_case_count: 1_000,
        environment: Environment::Plain,
    });
}

#[test]
fn three_submissions_through_any_interface_follow_the_identity_rule() {
    check_family(&Family {
        name: "three submissions through any interface",
        step_count: 3,
        interfaces: &[Pacs008, Csv, Command],
        varied_fields: "uetr reference end_to_end_id amount",
        default_case_count: 40,
        environment: Environment::Plain,
    });
}

#[test]
fn batch_ids_and_sequences_follow_the_identity_rule() {
    check_family(&Family {
        name: "batch ids and sequences",
        step_count: 3,
        interfaces: &[Csv, Command],
        varied_fields: "reference batch_id sequence payer amount",
        default_case_count: 12,
        environment: Environment::Plain,
    });
}

#[test]
fn messages_on_a_network_that_forgets_ids_follow_the_identity_rule() {
    check_family(&Family {
        name: "retention",
        step_count: 4,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id instruction_id amount",
        default_case_count: 400,
        environment: Environment::Retention(&[0, RETENTION_DAYS + 1, 1, RETENTION_DAYS + 1]),
    });
}

#[test]
fn messages_of_frozen_payers_follow_the_identity_rule() {
    check_family(&Family {
        name: "frozen payers",
        step_count: 3,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference instruction_id amount",
        default_case_count: 600,
        environment: Environment::FrozenPayers,
    });
}

#[test]
fn submissions_with_limited_scopes_follow_the_identity_rule() {
    check_family(&Family {
        name: "scopes",
        step_count: 3,
        interfaces: &[Pacs008, Csv, Command],
        varied_fields: "uetr reference amount",
        default_case_count: 60,
        environment: Environment::Scopes,
    });
}

#[test]
fn concurrent_messages_follow_the_identity_rule() {
    check_family(&Family {
        name: "races",
        step_count: 3,
        interfaces: &[Pacs008],
        varied_fields: "uetr reference end_to_end_id instruction_id amount",
        default_case_count: 600,
        environment: Environment::Race,
    });
}
