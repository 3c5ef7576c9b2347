//! `vatrena feed`, statements as camt.053, and the library's example.

#[allow(dead_code, reason = "its `main` is not called")]
#[path = "../../sender/examples/pay_and_follow.rs"]
mod example;
mod harness;

use harness::{Devnet, Process, wait_until};
use serde_json::Value;
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_types::{Claim, Day, FeedCursor, Genesis};

fn read_feed(devnet: &Devnet, options: &str) -> Vec<Value> {
    let output = devnet.run_command(&format!("feed --json {options}"));
    let lines = output.assert_exit(0).stdout;
    (lines
        .lines()
        .map(|line| serde_json::from_str(line).unwrap()))
    .collect()
}

fn list_amounts(entries: &[Value]) -> Vec<&str> {
    (entries
        .iter()
        .map(|entry| entry["amount"].as_str().unwrap()))
    .collect()
}

#[test]
fn feed_lists_resumes_and_follows_within_the_credential() {
    let devnet = Devnet::start(3);
    for (amount, exit_code) in [
        ("1 --reference R1 --debtor-name Alice", 0),
        ("9999999", 3),
        ("2", 0),
    ] {
        let payment = format!("pay --from alice --to bob --amount {amount}");
        devnet.run_command(&payment).assert_exit(exit_code);
    }
    let entries = read_feed(&devnet, "--member member-1");
    assert_eq!(list_amounts(&entries), ["1.00", "2.00"]);
    assert_eq!(entries[0]["debtor_name"], "Alice");
    let [first_cursor, last_cursor] =
        [0, 1].map(|index| entries[index]["cursor"].as_str().unwrap());
    for (options, expected) in [
        (
            format!("--account bob --from {first_cursor}"),
            &["2.00"][..],
        ),
        (format!("--account bob --from {last_cursor}"), &[]),
        ("--account bob --include-rejected".into(), &["1.00", "2.00"]),
        ("--member member-2".into(), &[]),
    ] {
        assert_eq!(
            list_amounts(&read_feed(&devnet, &options)),
            expected,
            "{options}"
        );
    }
    let entries = read_feed(&devnet, "--account alice --include-rejected");
    assert_eq!(list_amounts(&entries), ["1.00", "9999999.00", "2.00"]);

    let arguments = format!("feed --account bob --follow --from {last_cursor}");
    let follower = Process::spawn_command(devnet.get_directory(), &arguments);
    devnet
        .run_command("pay --from bob --to alice --amount 3")
        .assert_exit(0);
    wait_until("the entry is printed", || {
        follower
            .read_output()
            .contains("settled: bob pays 3.00 EUR")
    });
    assert!(!follower.read_output().contains("alice pays"));

    devnet
        .run_command("credential issue reader --scope read-own")
        .assert_exit(0);
    devnet.write_file("reader.toml", "credential = \"reader.pem\"");
    let entries = read_feed(&devnet, "--config reader.toml");
    assert_eq!(list_amounts(&entries), ["1.00", "2.00", "3.00"]);
    for (options, exit_code, expected) in [
        ("--account nobody", 1, "does not exist"),
        ("--member nobody", 1, "not a member bank"),
        ("--from 1.2", 2, "invalid cursor"),
    ] {
        (devnet.run_command(&format!("feed {options}")))
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
}

#[test]
fn statement_is_written_as_camt053() {
    let devnet = Devnet::start(1);
    for payment in [
        "--from alice --to bob --amount 12.50 --reference R1",
        "--from bob --to alice --amount 2",
    ] {
        devnet.run_command(&format!("pay {payment}")).assert_exit(0);
    }
    devnet
        .run_command("statement bob --out bob.xml")
        .assert_exit(0);
    let document: String = devnet.read_file("bob.xml").split_whitespace().collect();
    for expected in [
        "OPBD</Cd></CdOrPrtry></Tp><AmtCcy=\"EUR\">1000000.00</Amt><CdtDbtInd>CRDT",
        "CLBD</Cd></CdOrPrtry></Tp><AmtCcy=\"EUR\">1000010.50</Amt><CdtDbtInd>CRDT",
        "<NbOfNtries>2<",
        "<TxId>R1</TxId></Refs><AmtCcy=\"EUR\">12.50</Amt><CdtDbtInd>CRDT",
        "<Ntry><AmtCcy=\"EUR\">2.00</Amt><CdtDbtInd>DBIT",
    ] {
        assert!(document.contains(expected), "{expected} in {document}");
    }
    for (options, exit_code, expected) in [
        ("--format camt053 --until 2020-01-01", 0, "<NbOfNtries>0<"),
        (
            "--format camt053 --include-rejected",
            2,
            "only booked entries",
        ),
        (
            "--since 2021-01-01 --until 2020-01-01",
            2,
            "expected a time before --until",
        ),
    ] {
        (devnet.run_command(&format!("statement bob {options}")))
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
}

#[tokio::test]
async fn example_pays_once_and_finds_the_payment_in_the_feed() {
    let devnet = Devnet::start(1);
    let run_example = || example::pay_and_follow(devnet.get_directory(), "INVOICE-1");
    let cursor = run_example().await.unwrap();
    assert_eq!(run_example().await.unwrap(), cursor);
    let entries = read_feed(&devnet, "--account bob");
    assert_eq!(list_amounts(&entries), ["12.50"]);
    assert_eq!(entries[0]["cursor"], cursor.to_string());
}

#[tokio::test]
async fn consumed_sequence_is_found_for_a_later_business_date() {
    let directory = tempfile::tempdir().unwrap();
    let devnet = Devnet::start_with_options(directory, 1, "--id-retention-days 2");
    (devnet.run_command("pay --from alice --to bob --amount 1 --sequence 7")).assert_exit(0);
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let claim = Claim::Sequence {
        payer: "alice".parse().unwrap(),
        sequence: 7,
    };
    let settled = client.get_dated_settlement(claim, Some(Day::MAX)).await;
    assert!(settled.unwrap().is_some());
}

#[test]
fn partitions_divide_a_feed_and_keep_the_entries_of_each_payment_together() {
    const PARTITION_COUNT: usize = 7;
    let devnet = Devnet::start(3);
    let run_command =
        |arguments: String, exit_code| drop(devnet.run_command(&arguments).assert_exit(exit_code));
    let payment = "--from alice --to member-1.EUR --amount";
    // The amount identifies the payment in each of its entries.
    for amount in 1..=4 {
        if amount % 2 == 0 {
            run_command(format!("pay {payment} {amount} --reference P{amount}"), 0);
        } else {
            run_command(
                format!("payment reserve {payment} {amount} --reference P{amount} --no-wait"),
                4,
            );
            run_command(
                format!("payment accept --from alice --reference P{amount}"),
                0,
            );
        }
        run_command(
            format!(
                "payment return --from alice --reference P{amount} --reason FOCR --id R{amount}"
            ),
            0,
        );
    }
    let read_entries = |options: &str| {
        read_feed(
            &devnet,
            &format!("--member member-1 --include-rejected {options}"),
        )
    };
    let partitions = Vec::from_iter(
        (0..PARTITION_COUNT)
            .map(|index| read_entries(&format!("--partition {index}/{PARTITION_COUNT}"))),
    );
    let mut merged_entries = partitions.concat();
    merged_entries.sort_by_key(|entry| {
        entry["cursor"]
            .as_str()
            .unwrap()
            .parse::<FeedCursor>()
            .unwrap()
    });
    assert_eq!(merged_entries, read_entries(""));
    for (amount, expected_count) in [("1.00", 3), ("2.00", 2), ("3.00", 3), ("4.00", 2)] {
        let counts = partitions.iter().map(|entries| {
            entries
                .iter()
                .filter(|entry| entry["amount"] == amount)
                .count()
        });
        assert_eq!(
            counts.max(),
            Some(expected_count),
            "{amount}: {partitions:#?}"
        );
    }
    assert!(read_entries("--from latest").is_empty());
    for options in [
        "--partition 7/7",
        "--partition 0/65",
        "--partition 0/2 --account bob",
    ] {
        run_command(format!("feed {options}"), 2);
    }
}
