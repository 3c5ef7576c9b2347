//! Instant payments, returns, recalls, blocks and limits on running nodes.

mod harness;

use std::fs;

use harness::cluster::Cluster;
use harness::{Devnet, Signal};

const PAYEE: &str = "member-0.EUR";

fn format_reserve(reference: &str, amount: u32) -> String {
    format!("payment reserve --from alice --to {PAYEE} --reference {reference} --amount {amount}")
}

/// Runs each (arguments, exit code, part of the output).
#[track_caller]
fn run_steps(devnet: &Devnet, steps: &[(&str, i32, &str)]) {
    for &(arguments, exit_code, expected) in steps {
        devnet
            .run_command(arguments)
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
}

#[test]
fn instant_payments_end_once_and_are_returned_once() {
    let devnet = Devnet::start(1);
    let [accepted, rejected, ignored] =
        ["A", "B", "C"].map(|reference| format_reserve(reference, 10));
    let refuse = "payment refuse-recall --from alice --reference A --reason NOAS --id";
    let send_return = "payment return --from alice --reference A --reason FOCR --id";
    run_steps(
        &devnet,
        &[
            (&format!("{accepted} --no-wait"), 4, "pending (reserved)"),
            (
                "payment accept --from alice --reference A --receipt accepted",
                0,
                "settled",
            ),
            ("verify --genesis genesis.toml accepted", 0, "settled"),
            (
                "payment reject --from alice --reference A --reason AC04",
                0,
                "settled",
            ),
            (&accepted, 0, "nothing was done twice"),
            (&format!("{rejected} --no-wait"), 4, "pending"),
            (
                "payment reject --from alice --reference B --reason ac04",
                3,
                "declined, AC04",
            ),
            (
                "payment accept --from alice --reference B",
                3,
                "declined, AC04",
            ),
            (&format!("{ignored} --no-wait"), 4, "pending"),
            (
                "balance alice",
                0,
                "999990.00 EUR, of which 999980.00 available and 10.00 reserved",
            ),
            ("lookup --from alice --reference C", 4, "pending"),
            (&ignored, 3, "timed_out"),
            ("lookup --from alice --reference C", 3, "timed_out"),
            ("payment accept --from alice --reference C", 3, "timed_out"),
            (
                "payment return --from alice --reference C --reason FOCR --id R0",
                1,
                "has not settled",
            ),
            (&format!("{refuse} early"), 3, "not_recalled"),
            // The ids of each kind have their own namespace.
            (
                "payment recall --from alice --reference A --reason DUPL --id A",
                0,
                "recalls",
            ),
            (&format!("{refuse} A"), 0, "refuses"),
            (
                &format!("{send_return} R1 --amount 10.01"),
                3,
                "above_original",
            ),
            (
                &format!("{send_return} A --amount 4"),
                0,
                "returns 4.00 EUR",
            ),
            (
                &format!("{send_return} A --amount 4"),
                0,
                "nothing was done twice",
            ),
            (
                &format!("{send_return} R2 --amount 1"),
                3,
                "already_returned",
            ),
            ("log --transactions", 0, "settled: alice pays 10.00"),
            ("log --transactions", 0, "declined (AC04): alice pays 10.00"),
        ],
    );
    let payment = devnet
        .run_command("lookup --from alice --reference A --json")
        .assert_exit(0)
        .parse_json();
    let reasons = ["recall", "recall_refusal", "return"].map(|kind| &payment[kind]["reason_code"]);
    assert_eq!(reasons, ["DUPL", "NOAS", "FOCR"]);
    assert_eq!(devnet.read_balance("alice"), "999994.00");
    // This log starts after the block of the reservation.
    let lookup = devnet.run_command("lookup --from alice --reference C --json");
    devnet
        .run_command(&format!(
            "log --transactions --from {}",
            lookup.parse_json()["height"]
        ))
        .assert_contains("timed_out: alice pays 10.00");
    for account in ["alice", PAYEE] {
        let feed = devnet
            .run_command(&format!("feed --account {account}"))
            .assert_exit(0);
        for (text, count) in [
            ("pending", 3),
            ("settled: alice pays", 1),
            ("AC04): alice", 1),
            ("timed_out", 1),
            ("recalls", 1),
            ("settled: member-0.EUR returns 4", 1),
        ] {
            assert_eq!(
                feed.stdout.matches(text).count(),
                count,
                "{text} in {}",
                feed.stdout
            );
        }
    }
    let statement = devnet
        .run_command("statement alice --include-rejected")
        .assert_exit(0);
    assert!(
        !statement.stdout.contains("reserved"),
        "{}",
        statement.stdout
    );
    statement.assert_contains("return");
}

#[test]
fn id_that_a_resending_adds_leads_to_the_final_state() {
    const UETR: &str = "--uetr 8a562c67-ca16-48ba-b074-65581be6f011";
    let devnet = Devnet::start(1);
    run_steps(
        &devnet,
        &[
            (&(format_reserve("A", 10) + " --no-wait"), 4, "pending"),
            ("payment accept --from alice --reference A", 0, "settled"),
            (
                &format!("{} {UETR}", format_reserve("A", 10)),
                0,
                "nothing was done twice",
            ),
            (&format!("lookup --from alice {UETR}"), 0, "settled"),
            (
                &format!("payment return --from alice {UETR} --reason FOCR --id R"),
                0,
                "returns 10.00",
            ),
        ],
    );
}

#[test]
fn largest_payment_can_be_returned() {
    let devnet = Devnet::start(1);
    let remittance = "x".repeat(65_200);
    let pay =
        format!("pay --from alice --to bob --amount 1 --reference A --remittance {remittance}");
    let send_return = "payment return --from alice --reference A --reason FOCR --id R";
    run_steps(
        &devnet,
        &[
            (&pay, 0, "settled"),
            (send_return, 0, "returns 1.00"),
            ("feed --account alice", 0, "returns 1.00"),
        ],
    );
    assert_eq!(devnet.read_balance("alice"), "1000000.00");
}

#[test]
fn issuer_blocks_limits_and_issues_once_per_reference() {
    let devnet = Devnet::start(1);
    run_steps(
        &devnet,
        &[
            ("account block bob --only-credits", 0, "blocks the credits"),
            ("pay --from alice --to bob --amount 1", 3, "payee_blocked"),
            ("pay --from bob --to alice --amount 1", 0, "settled"),
            ("account block bob", 0, "debits and credits"),
            ("pay --from bob --to alice --amount 1", 3, "payer_blocked"),
            ("redeem bob --amount 9 --reference 1", 0, "redeems"),
            ("account unblock bob", 0, "unblocks"),
            ("account set-max-payment issuer-eur --amount 5", 0, "limits"),
            ("pay --from bob --to alice --amount 5.01", 3, "above_limit"),
            (
                "pay --from bob --to alice --amount 5 --reference 2",
                0,
                "settled",
            ),
            ("issue bob --amount 100 --reference 2", 0, "issues"),
            (
                "issue bob --amount 100 --reference 2",
                0,
                "nothing was done twice",
            ),
            ("issue bob --amount 7 --reference 1", 3, "id_used"),
            ("account defund bob --amount 1", 3, "not_permitted"),
            ("issue member-0.EUR --amount 8", 0, "issues"),
            (
                "account defund member-0.EUR --amount 8 --reference 2",
                0,
                "defunds",
            ),
            (
                "account defund member-0.EUR --amount 8 --reference 2",
                0,
                "nothing was done twice",
            ),
        ],
    );
    assert_eq!(devnet.read_balance("bob"), "1000085.00");
}

#[test]
fn reservations_survive_restarts_and_state_transfer() {
    const WIPED: &str = "validator-0";
    let mut cluster = Cluster::create_stopped(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    cluster
        .run_command(&(format_reserve("A", 10) + " --no-wait"))
        .assert_exit(4);
    cluster
        .run_command("payment accept --from alice --reference A")
        .assert_exit(0);
    let open = cluster
        .run_command(&(format_reserve("B", 20) + " --no-wait --json"))
        .assert_exit(4);
    let height = open.parse_json()["height"].as_u64().unwrap();
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "a snapshot", |report| {
            report.snapshot_height >= height
        });
    }
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::KILL);
        for index in ["sequence-index", "feed-index"] {
            fs::remove_dir_all(cluster.get_path(format!("{name}/data/{index}"))).unwrap();
        }
    }
    cluster.start_validators();
    cluster
        .run_command(&format_reserve("B", 20))
        .assert_exit(3)
        .assert_contains("timed_out");

    cluster.stop_node(WIPED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    cluster
        .run_command(&(format_reserve("C", 30) + " --no-wait"))
        .assert_exit(4);
    cluster.start_node(WIPED);
    cluster.wait_for_report(WIPED, "the log and the index are complete", |report| {
        report.certified_height > height
            && report.missing_heights.is_none()
            && report.index.missing_block_count == 0
    });
    cluster.assert_serves_payments(WIPED);
    // The wiped validator is now needed for every quorum.
    cluster.stop_node("validator-2", Signal::KILL);
    cluster
        .run_command(&format_reserve("C", 30))
        .assert_exit(3)
        .assert_contains("timed_out");
    cluster
        .run_command("payment return --from alice --reference A --reason AC04 --id R")
        .assert_exit(0);
    cluster
        .run_command("feed --account alice --include-rejected")
        .assert_exit(0)
        .assert_contains("(timed_out): alice pays 20.00");
    assert_eq!(
        cluster.run_command("balance alice --json").parse_json()["reserved"],
        "0.00"
    );
    cluster.assert_passes_audit(WIPED);
}
