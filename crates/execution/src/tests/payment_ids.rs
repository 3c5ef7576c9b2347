//! Payment ids across restarts and damaged index files.

use std::fs;

use vatrena_storage::{LogCursor, LogGap};
use vatrena_types::{
    Assertion, Claim, Day, FollowUp, Height, Operation, Outcome, PaymentDetails, PaymentId,
    Predicate, Transaction, ValidatorIndex,
    testing::{derive_key, get_euro, parse_account},
};

use super::{
    cluster::{Cluster, OPENING_BALANCE, corrupt_segment, list_files},
    prove_account,
};

fn sign_payment(cluster: &Cluster, number: u64, amount: u64) -> Transaction {
    let details = PaymentDetails {
        reference: Some(format!("TX-{number}").parse().unwrap()),
        ..PaymentDetails::default()
    };
    cluster
        .network
        .sign_detailed_payment("alice", "bob", amount, &details)
}

/// Appends 20 blocks. Each pays 1 under a new id, and tries to pay 2 under that and every earlier id.
fn append_blocks(cluster: &mut Cluster) {
    let first_height = cluster.get_height().0 + 1;
    for height in first_height..first_height + 20 {
        let edited = (1..=height).map(|number| sign_payment(cluster, number, 2));
        let batches = vec![
            (0, vec![sign_payment(cluster, height, 1)]),
            (0, edited.collect()),
        ];
        // Every 20th block is a checkpoint.
        cluster.time_ms = height / 20 * 1_000;
        cluster.append_block(batches);
    }
}

/// Runs the only validator, whose results no other would correct, and checks them.
fn run_and_check(cluster: &mut Cluster) {
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    let (height, settlements) = (cluster.get_height().0, &cluster.get_node(0).settlements);
    let balance = prove_account(cluster, 0, "bob").unwrap().account.balance;
    assert_eq!(balance as u64, OPENING_BALANCE + height);
    for number in 1..=height {
        let receipt = settlements
            .find_first_settlement(&sign_payment(cluster, number, 2), |_| true)
            .unwrap()
            .unwrap();
        receipt.verify_receipt(&cluster.network.committee).unwrap();
        assert_eq!(receipt.transaction, sign_payment(cluster, number, 1));
        assert_eq!(
            (receipt.proof.outcome, receipt.proof.header.height),
            (Outcome::Settled, Height(number))
        );
    }
    let other_member = Claim::Payment {
        member: ValidatorIndex(1),
        id: PaymentId::Reference("TX-1".parse().unwrap()),
    };
    assert!(
        settlements
            .find_settlement(&other_member)
            .unwrap()
            .is_none()
    );
}

#[test]
fn an_id_stays_used_whatever_derived_files_are_lost() {
    for (deletes_snapshots, damaged_run_index) in [
        (false, 0),
        (false, 1),
        (true, 0),
        (true, 1),
        (true, usize::MAX),
    ] {
        let mut cluster = Cluster::with_payment_ids(1, None);
        cluster.snapshot_interval_blocks = 20;
        // Each start writes a run for the blocks between the last run and the snapshot.
        for _ in 0..4 {
            append_blocks(&mut cluster);
            run_and_check(&mut cluster);
            cluster.run_until(|cluster| {
                cluster.get_node(0).snapshot_height.get() == cluster.get_height()
            });
            cluster.stop_nodes().unwrap();
        }
        let data_directory = cluster.get_directory(0).get_data_directory();
        let run_paths = list_files(&data_directory.join("sequence-index"));
        assert!(run_paths.len() >= 2, "{run_paths:?}");
        if let Some(path) = run_paths.get(damaged_run_index) {
            // A page and its parity: of the filter, which is loaded at start-up, or of the entries.
            let mut contents = fs::read(path).unwrap();
            contents[10 * 4096 * damaged_run_index..][..2 * 4096].fill(0);
            fs::write(path, contents).unwrap();
        }
        if deletes_snapshots {
            fs::remove_dir_all(data_directory.join("snapshots")).unwrap();
        }
        append_blocks(&mut cluster);
        run_and_check(&mut cluster);
        cluster.stop_nodes().unwrap();
    }
}

/// The follower has the validator's snapshot, and neither an index nor the results below it.
#[test]
fn an_id_stays_used_on_a_node_that_starts_from_a_transferred_snapshot() {
    let mut cluster = Cluster::with_payment_ids(1, None);
    cluster.snapshot_interval_blocks = 20;
    append_blocks(&mut cluster);
    run_and_check(&mut cluster);
    cluster.run_until(|cluster| cluster.get_node(0).snapshot_height.get() == 20);
    cluster.stop_nodes().unwrap();
    let [source, destination] =
        [0, 1].map(|index| cluster.get_directory(index).get_snapshot_directory());
    fs::create_dir_all(&destination).unwrap();
    fs::copy(source.join("current"), destination.join("current")).unwrap();
    let filled = LogCursor {
        height: Height(0),
        lane_heights: vec![0],
    };
    let base = LogCursor::from(&cluster.blocks[19].0.header);
    (cluster
        .write_log(1)
        .store_gap(LogGap::Open { filled, base }))
    .unwrap();

    append_blocks(&mut cluster);
    run_and_check(&mut cluster);
    cluster.start_nodes([1]);
    cluster.run_until(|cluster| cluster.get_node(1).settlements.needs_result_records());
    assert_eq!(cluster.get_node(1).executed_height.get(), 20);
    let [source, destination] =
        [0, 1].map(|index| cluster.get_node(index).settlements.get_stores().0);
    for height in Height::iter_range(Height(21)..=Height(40)) {
        let record = source.read_record(height).unwrap().unwrap();
        destination
            .write_record(&record.certificates, &record.batches)
            .unwrap();
    }
    cluster.run_until_complete();
    let balance = prove_account(&cluster, 1, "bob").unwrap().account.balance;
    assert_eq!(balance as u64, OPENING_BALANCE + 40);
    let settlements = &cluster.get_node(1).settlements;
    let find_receipt =
        |number| settlements.find_first_settlement(&sign_payment(&cluster, number, 2), |_| true);
    assert!(matches!(
        find_receipt(20),
        Err(crate::LookupError::Unavailable(_))
    ));
    assert_eq!(
        find_receipt(21).unwrap().unwrap().transaction,
        sign_payment(&cluster, 21, 1)
    );
    cluster.stop_nodes().unwrap();
}

/// The rebuild of the run never ends here, since one of its batches is corrupt too.
#[test]
fn execution_uses_certified_outcomes_after_its_own_search_has_found_damage() {
    let mut cluster = Cluster::with_payment_ids(3, None);
    cluster.snapshot_interval_blocks = 20;
    append_blocks(&mut cluster);
    cluster.start_nodes([0, 1, 2]);
    cluster.run_until_complete();
    cluster.run_until(|cluster| cluster.get_node(2).snapshot_height.get() == 20);
    cluster.stop_nodes().unwrap();
    // The next start writes the run.
    cluster.start_nodes([2]);
    cluster.run_until(|cluster| {
        cluster
            .get_node(2)
            .settlements
            .get_stores()
            .1
            .find_gap()
            .is_none()
    });
    cluster.stop_nodes().unwrap();
    let directory = cluster.get_directory(2);
    let path = &list_files(&directory.get_sequence_index_directory())[0];
    // The first page of entries, and its parity.
    let mut contents = fs::read(path).unwrap();
    contents[10 * 4096..][..2 * 4096].fill(0);
    fs::write(path, contents).unwrap();
    corrupt_segment(&directory.get_batches_directory(), b"TX-1");

    append_blocks(&mut cluster);
    cluster.start_nodes([0, 1]);
    cluster.run_until_complete();
    cluster.start_nodes([2]);
    cluster.run_until(|cluster| cluster.get_node(2).settlements.needs_result_records());
    let [source, destination] =
        [0, 2].map(|index| cluster.get_node(index).settlements.get_stores().0);
    for height in Height::iter_range(Height(21)..=Height(40)) {
        let record = source.read_record(height).unwrap().unwrap();
        (destination.write_record(&record.certificates, &record.batches)).unwrap();
    }
    cluster.run_until_complete();
    let balance = prove_account(&cluster, 2, "bob").unwrap().account.balance;
    assert_eq!(balance as u64, OPENING_BALANCE + 40);
    assert!(
        cluster
            .get_node(2)
            .settlements
            .get_stores()
            .1
            .find_gap()
            .is_some()
    );
}

fn sign_dated(cluster: &Cluster, [reference, instruction_id]: [&str; 2], date: u16) -> Transaction {
    let details = PaymentDetails {
        reference: reference.parse().ok(),
        instruction_id: instruction_id.parse().ok(),
        business_date: Some(Day(date)),
        ..PaymentDetails::default()
    };
    cluster
        .network
        .sign_detailed_payment("alice", "bob", 1, &details)
}

#[test]
fn an_answer_has_the_first_own_receipt_and_the_holders_in_force() {
    let mut cluster = Cluster::with_payment_ids(1, Some(2));
    // The ids and the date of each block, and the heights of the own receipt and of the holders afterwards.
    let steps: [(_, _, _, &[u64]); 10] = [
        (["X", ""], 1, None, &[]),
        (["X", ""], 5, Some(2), &[]),
        (["", "Y"], 5, Some(3), &[]),
        (["X", ""], 5, Some(2), &[]),
        (["Y", "X"], 6, Some(5), &[3, 2]),
        (["X", "Z"], 6, Some(6), &[2]),
        (["X", "Z"], 6, Some(6), &[2]),
        // These two add no claim.
        (["", "X"], 6, Some(8), &[2]),
        (["", "X"], 6, Some(8), &[2]),
        (["Z", ""], 7, Some(10), &[]),
    ];
    for (ids, date, ..) in steps {
        cluster.time_ms = Day(date).get_start_ms();
        cluster.append_block(vec![(0, vec![sign_dated(&cluster, ids, date)])]);
    }
    cluster.start_nodes([0]);
    cluster.run_until(|cluster| {
        *cluster
            .get_node(0)
            .settlements
            .subscribe_state_height()
            .borrow()
            == cluster.get_height()
    });
    let settlements = &cluster.get_node(0).settlements;
    let get_height = |receipt: &vatrena_types::SettlementReceipt| receipt.proof.header.height.0;
    for (ids, date, own_height, holder_heights) in steps {
        let own = settlements
            .find_first_settlement(&sign_dated(&cluster, ids, date), |_| true)
            .unwrap();
        assert_eq!(
            own.as_ref().map(get_height),
            own_height,
            "{ids:?} of day {date}"
        );
        let holders = own.map_or(Vec::new(), |own| settlements.list_holders(&own).unwrap());
        assert_eq!(
            Vec::from_iter(holders.iter().map(get_height)),
            holder_heights,
            "{ids:?} of day {date}"
        );
    }
    let look_up = |id| {
        settlements
            .find_settlement(&sign_dated(&cluster, [id, ""], 7).get_claim())
            .unwrap()
    };
    assert_eq!(
        ["X", "Z", "W"].map(|id| look_up(id).as_ref().map(get_height)),
        [Some(2), Some(6), None]
    );
}

#[test]
fn a_window_bounds_the_index_and_an_audit_agrees() {
    const IDS_PER_DAY: u64 = 10;
    let mut cluster = Cluster::with_payment_ids(1, Some(2));
    cluster.snapshot_interval_blocks = 1;
    for day in 1..=14 {
        // Every earlier day is sent again.
        let rows = (1..=day).flat_map(|date| (0..IDS_PER_DAY).map(move |number| (date, number)));
        let payments = rows
            .map(|(date, number)| sign_dated(&cluster, [&format!("{date}-{number}"), ""], date));
        let payments = payments.collect();
        cluster.time_ms = Day(day).get_start_ms();
        cluster.append_block(vec![(0, payments)]);
        cluster.start_nodes([0]);
        cluster.run_until(|cluster| {
            let node = cluster.get_node(0);
            let report = node.settlements.get_stores().1.get_report();
            // A day adds the claims of three dates, and the identities of the duplicates of two.
            // Six days are kept, and a merge may be due for two more.
            node.snapshot_height.get() == cluster.get_height()
                && report.missing_block_count == 0
                && report.id_count <= 40 * IDS_PER_DAY
        });
        let balance = prove_account(&cluster, 0, "bob").unwrap().account.balance;
        assert_eq!(
            balance as u64,
            OPENING_BALANCE + u64::from(day) * IDS_PER_DAY
        );
        cluster.stop_nodes().unwrap();
    }
    crate::audit::audit_log(
        &cluster.network.genesis,
        &cluster.get_directory(0),
        None,
        std::num::NonZeroUsize::MIN,
        |_| {},
    )
    .unwrap();
}

#[test]
fn a_duplicate_keeps_its_holder_while_its_date_is_accepted() {
    let mut cluster = Cluster::with_payment_ids(1, Some(2));
    cluster.snapshot_interval_blocks = 1;
    let [holder, duplicate] = [11, 14].map(|date| sign_dated(&cluster, ["X", ""], date));
    check_holder_is_kept(&mut cluster, &holder, &duplicate);
}

#[test]
fn a_resolution_is_kept_as_long_as_its_holder() {
    let mut cluster = Cluster::with_payment_ids(1, Some(2));
    cluster.snapshot_interval_blocks = 1;
    let [holder, duplicate] = [11, 14].map(|date| {
        let payment = sign_dated(&cluster, ["X", ""], date);
        let mut body = *payment.get_body();
        body.operation = Operation::Reserve {
            payee: parse_account("bob"),
            currency: get_euro(),
            amount: 1,
            accepted_at_ms: None,
        };
        let details = payment.get_details();
        Transaction::sign_with_details(body, details, &[], &derive_key("alice")).unwrap()
    });
    check_holder_is_kept(&mut cluster, &holder, &duplicate);
    let claim = Claim::FollowUp {
        kind: FollowUp::Resolution,
        transaction_id: holder.get_id(),
    };
    let settlements = &cluster.get_node(0).settlements;
    let resolution = settlements.find_settlement(&claim).unwrap();
    let outcome = resolution.map(|receipt| receipt.proof.outcome);
    assert_eq!(outcome, Some(Outcome::TimedOut));
    let absence = Assertion {
        height: cluster.get_height(),
        timestamp_ms: cluster.blocks.last().unwrap().0.header.timestamp_ms,
        predicate: Predicate::ClaimUnused {
            nonce: [1; 16],
            claim,
            business_date: Day::MIN,
        },
    };
    assert!(!settlements.check_assertion(&absence).unwrap());
}

/// `holder` is dated on day 11, and `duplicate` on day 14.
fn check_holder_is_kept(cluster: &mut Cluster, holder: &Transaction, duplicate: &Transaction) {
    // Day 13 is the last of the holder's claim, and day 16 the last that accepts the duplicate's date.
    let blocks = [
        (11, Some(holder)),
        (13, Some(duplicate)),
        (16, None),
        (16, None),
    ];
    for (second, (day, payment)) in (0..).zip(blocks) {
        cluster.stop_nodes().unwrap();
        cluster.time_ms = Day(day).get_start_ms() + 1_000 * second;
        cluster.append_block(Vec::from_iter(
            payment.map(|payment| (0, vec![payment.clone()])),
        ));
        cluster.start_nodes([0]);
        cluster.run_until(|cluster| {
            let node = cluster.get_node(0);
            node.snapshot_height.get() == cluster.get_height()
                && node.settlements.get_stores().1.find_gap().is_none()
        });
    }
    let settlements = &cluster.get_node(0).settlements;
    while settlements
        .get_stores()
        .1
        .perform_maintenance(|| false)
        .unwrap()
    {}
    let own = settlements
        .find_first_settlement(duplicate, |_| true)
        .unwrap()
        .unwrap();
    let holders = settlements.list_holders(&own).unwrap();
    assert_eq!(
        Vec::from_iter(holders.iter().map(|receipt| receipt.transaction.get_id())),
        [holder.get_id()]
    );
}
