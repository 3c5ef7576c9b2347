//! A network that forgets ids by the rule of transaction versions below 6.

use std::{fs, num::NonZeroUsize};

use vatrena_storage::sequence_index::{PAGE_BYTES, RunHeader, RunWriter};
use vatrena_types::{
    Assertion, Day, Height, IdRetention, MAX_SEQUENCE_RANGES, Outcome, PaymentDetails, Predicate,
    SettlementReceipt, Transaction,
    testing::{derive_key, sign_legacy_payment},
};

use super::cluster::{Cluster, list_files};
use crate::{LookupError, audit::audit_log};

const RETENTION_DAYS: u16 = 2;
const LAST_DAY: u16 = 16;

fn sign_payment(cluster: &Cluster, reference: &str, date: Option<u16>) -> Transaction {
    let details = PaymentDetails {
        reference: Some(reference.parse().unwrap()),
        business_date: date.map(Day),
        ..PaymentDetails::default()
    };
    let body = *cluster
        .network
        .sign_payment("alice", 0, "bob", 1)
        .get_body();
    sign_legacy_payment(body, &details, &[], &derive_key("alice"))
}

/// Appends the block of `day`, and returns its expected outcomes.
fn append_day(cluster: &mut Cluster, day: u16) -> Vec<Outcome> {
    let sign_dated = |date| sign_payment(cluster, &format!("TX-{date}"), Some(date));
    let mut steps = vec![
        (sign_dated(day), Outcome::Settled),
        (sign_dated(day + 2), Outcome::DateOutOfRange),
        (
            sign_payment(cluster, "undated", None),
            Outcome::DateOutOfRange,
        ),
        (
            cluster.network.sign_payment("alice", day.into(), "bob", 1),
            Outcome::Settled,
        ),
        // Under each day's date, it is a new payment once that date is beyond the last one's period.
        (
            sign_payment(cluster, "counter", Some(day)),
            if day % (RETENTION_DAYS + 2) == 1 {
                Outcome::Settled
            } else {
                Outcome::IdUsed
            },
        ),
    ];
    // No repetition of an earlier payment settles, whether its id is remembered or not.
    steps.extend(
        (1..day).map(|date| match day - date <= 2 * (RETENTION_DAYS + 1) {
            true => (sign_dated(date), Outcome::IdUsed),
            false => (sign_dated(date), Outcome::DateOutOfRange),
        }),
    );
    // Nor does one under a later date, on any day of that date's window.
    for first_date in 1..day {
        let dates = first_date + 1..=(first_date + RETENTION_DAYS + 1).min(day + 1);
        steps.extend(
            dates
                .filter(|date| date + RETENTION_DAYS >= day)
                .map(|date| {
                    let reference = format!("TX-{first_date}");
                    (
                        sign_payment(cluster, &reference, Some(date)),
                        Outcome::IdUsed,
                    )
                }),
        );
    }
    let (transactions, outcomes) = steps.into_iter().unzip();
    cluster.time_ms = Day(day).get_start_ms();
    cluster.append_block(vec![(0, transactions)]);
    outcomes
}

/// Runs the only validator, whose results no other would correct, and checks them.
fn run_and_check(cluster: &mut Cluster, expected: &[Vec<Outcome>]) {
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    for (height, outcomes) in (1..).map(Height).zip(expected) {
        let block = cluster
            .get_node(0)
            .settlements
            .get_block(height)
            .unwrap()
            .unwrap();
        assert_eq!(&Vec::from_iter(block.iter_outcomes()), outcomes, "{height}");
    }
}

#[test]
fn verdicts_do_not_depend_on_what_a_node_has_dropped() {
    let mut cluster = Cluster::with_retention(1, IdRetention(Some(RETENTION_DAYS)));
    cluster.snapshot_interval_blocks = 1;
    let mut expected = Vec::new();
    for day in 1..=LAST_DAY {
        expected.push(append_day(&mut cluster, day));
        run_and_check(&mut cluster, &expected);
        cluster
            .run_until(|cluster| cluster.get_node(0).snapshot_height.get() == cluster.get_height());
        if day == LAST_DAY {
            // Of the 19 ids in runs, those of the last eight days and a few others remain.
            cluster.run_until(|cluster| {
                let report = cluster.get_node(0).settlements.get_stores().1.get_report();
                report.missing_block_count == 0 && report.id_count < 15
            });
            check_lookups(&cluster);
        }
        cluster.stop_nodes().unwrap();
    }
    let directory = cluster.get_directory(0);
    for names in [
        &["snapshots"][..],
        &["snapshots", "results"],
        &["sequence-index"],
    ] {
        for name in names {
            _ = fs::remove_dir_all(directory.get_data_directory().join(name));
        }
        expected.push(append_day(&mut cluster, expected.len() as u16 + 1));
        run_and_check(&mut cluster, &expected);
        cluster.stop_nodes().unwrap();
    }
    audit_log(
        &cluster.network.genesis,
        &directory,
        None,
        NonZeroUsize::MIN,
        |_| {},
    )
    .unwrap();
}

fn check_lookups(cluster: &Cluster) {
    let settlements = &cluster.get_node(0).settlements;
    let find_by_id = |date| {
        let payment = sign_payment(cluster, &format!("TX-{date}"), Some(date));
        settlements
            .find_first_settlement(&payment, |_| true)
            .unwrap()
    };
    let find_by_sequence = |day: u16| {
        settlements.find_first_settlement(
            &cluster.network.sign_payment("alice", day.into(), "bob", 1),
            |_| true,
        )
    };
    let first_day = LAST_DAY - RETENTION_DAYS - 1;
    assert!(find_by_id(first_day - RETENTION_DAYS - 1).is_some());
    assert!(find_by_id(first_day - RETENTION_DAYS - 2).is_none());
    assert!(find_by_sequence(first_day).unwrap().is_some());
    // No id is reported as unused at its own block, whether or not the index has dropped it.
    for date in 1..=LAST_DAY {
        let payment = sign_payment(cluster, &format!("TX-{date}"), Some(date));
        assert!(
            !signs_absence(cluster, date.into(), &payment, date),
            "{date}"
        );
    }
    assert!(find_by_sequence(1).unwrap().is_some());
}

/// Returns whether validator 0 signs that the claim of `payment` is unused for `date`, at `height`.
fn signs_absence(cluster: &Cluster, height: usize, payment: &Transaction, date: u16) -> bool {
    let assertion = Assertion {
        height: Height(height as u64),
        timestamp_ms: cluster.blocks[height - 1].0.header.timestamp_ms,
        predicate: Predicate::ClaimUnused {
            nonce: [1; 16],
            claim: payment.get_claim(),
            business_date: Day(date),
        },
    };
    (cluster.get_node(0).settlements.check_assertion(&assertion)).is_ok_and(|is_true| is_true)
}

#[test]
fn a_dated_lookup_skips_a_later_use_of_the_id() {
    let mut cluster = Cluster::with_retention(1, IdRetention(Some(RETENTION_DAYS)));
    let payments = [1, 5].map(|date| sign_payment(&cluster, "counter", Some(date)));
    for payment in &payments {
        cluster.time_ms = payment.get_business_date().unwrap().get_start_ms();
        cluster.append_block(vec![(0, vec![payment.clone()])]);
    }
    run_and_check(
        &mut cluster,
        &[vec![Outcome::Settled], vec![Outcome::Settled]],
    );
    let find_height = |date: Option<u16>| {
        let result = cluster
            .get_node(0)
            .settlements
            .find_dated_settlement(&payments[0].get_claim(), date.map(Day));
        result.unwrap().unwrap().proof.header.height.0
    };
    assert_eq!(
        [Some(1), Some(4), Some(5), None].map(find_height),
        [1, 1, 2, 2]
    );
}

#[test]
fn consumed_sequence_is_used_for_every_business_date() {
    let mut cluster = Cluster::with_retention(1, IdRetention(Some(RETENTION_DAYS)));
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    cluster.time_ms = Day(1).get_start_ms();
    cluster.append_block(vec![(0, vec![payment.clone()])]);
    run_and_check(&mut cluster, &[vec![Outcome::Settled]]);
    let verdicts = [0, 1, 2].map(|date| signs_absence(&cluster, 1, &payment, date));
    assert_eq!(verdicts, [false; 3]);
    for date in [0, 1, 2].map(Day) {
        let receipt = (cluster.get_node(0).settlements)
            .find_dated_settlement(&payment.get_claim(), Some(date));
        assert!(receipt.unwrap().is_some(), "{date}");
    }
}

/// Returns a stopped cluster, nine days after the sequences 1, 11, 21... have retired their first gap.
fn create_cluster_with_retired_gap() -> Cluster {
    let mut cluster = Cluster::with_retention(1, IdRetention(Some(RETENTION_DAYS)));
    cluster.time_ms = Day(1).get_start_ms();
    let sequences =
        Vec::from_iter((0..=u64::from(MAX_SEQUENCE_RANGES)).map(|index| 10 * index + 1));
    for chunk in sequences.chunks(2_000) {
        let payments = (chunk.iter())
            .map(|&sequence| cluster.network.sign_payment("alice", sequence, "bob", 1));
        cluster.append_block(vec![(0, payments.collect())]);
    }
    cluster.time_ms = Day(10).get_start_ms();
    cluster.append_block(Vec::new());
    cluster
}

fn look_up_after_retirement(sequence: u64) -> Result<Option<SettlementReceipt>, LookupError> {
    let mut cluster = create_cluster_with_retired_gap();
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| {
        *(cluster.get_node(0).settlements.subscribe_state_height()).borrow() == cluster.get_height()
    });
    let claim = cluster
        .network
        .sign_payment("alice", sequence, "bob", 1)
        .get_claim();
    cluster.get_node(0).settlements.find_settlement(&claim)
}

#[test]
fn paid_sequence_below_a_retired_gap_is_never_absent() {
    let result = look_up_after_retirement(1);
    assert!(matches!(result, Ok(Some(_))), "{result:?}");
}

#[test]
fn retired_sequence_is_absent_on_a_network_that_forgets_ids() {
    let result = look_up_after_retirement(2);
    assert!(
        matches!(result, Ok(None)),
        "the retired sequence has no final outcome: {result:?}"
    );
}

/// Replaces the index by the run that version 0.4.0 leaves once it has dropped every entry, on day 10.
fn write_emptied_legacy_run(cluster: &Cluster) {
    /// The checksum, the format version and the length of the metadata, without `has_all_sequences`.
    const LEGACY_TRAILER: [u8; 11] = [227, 65, 10, 120, 3, 0, 51, 0, 0, 0, 0];
    let directory = cluster.get_directory(0).get_sequence_index_directory();
    fs::remove_dir_all(&directory).unwrap();
    fs::create_dir(&directory).unwrap();
    let header = RunHeader {
        heights: Height(1)..=cluster.get_height(),
        tier: 0,
        id_count: 0,
        first_complete_day: Day(10),
    };
    (RunWriter::create(&directory, header).unwrap().finish_run()).unwrap();
    let path = &list_files(&directory)[0];
    let mut bytes = fs::read(path).unwrap();
    // The parity of a single page equals that page.
    for page in bytes.rchunks_mut(PAGE_BYTES).take(2) {
        page[..LEGACY_TRAILER.len()].copy_from_slice(&LEGACY_TRAILER);
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn retired_sequence_is_absent_after_an_earlier_version_has_dropped_entries() {
    let mut cluster = create_cluster_with_retired_gap();
    cluster.snapshot_interval_blocks = cluster.get_height().0;
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| cluster.get_node(0).snapshot_height.get() == cluster.get_height());
    cluster.stop_nodes().unwrap();
    write_emptied_legacy_run(&cluster);
    cluster.time_ms = Day(11).get_start_ms();
    cluster.append_block(Vec::new());
    cluster.start_nodes([0]);
    let paid_claim = cluster
        .network
        .sign_payment("alice", 1, "bob", 1)
        .get_claim();
    cluster.run_until(|cluster| {
        let settlements = &cluster.get_node(0).settlements;
        let receipt = settlements.find_settlement(&paid_claim);
        assert!(!matches!(receipt, Ok(None)), "the paid sequence is absent");
        *settlements.subscribe_state_height().borrow() == cluster.get_height() && receipt.is_ok()
    });
    let claim = (cluster.network.sign_payment("alice", 2, "bob", 1)).get_claim();
    let result = cluster.get_node(0).settlements.find_settlement(&claim);
    assert!(
        matches!(result, Ok(None)),
        "the retired sequence has no final outcome: {result:?}"
    );
}

#[test]
fn absence_from_just_before_midnight_is_signed() {
    let mut cluster = Cluster::with_retention(1, IdRetention(Some(RETENTION_DAYS)));
    for time_ms in [Day(2).get_start_ms() - 1, Day(2).get_start_ms() + 1_000] {
        cluster.time_ms = time_ms;
        cluster.append_block(Vec::new());
    }
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| {
        *(cluster.get_node(0).settlements.subscribe_state_height()).borrow() == 2
    });
    let payment = sign_payment(&cluster, "unsent", Some(1));
    assert!(signs_absence(&cluster, 1, &payment, 1));
}
