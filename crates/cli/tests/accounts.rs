//! Administrative commands, lookups and statements.

mod harness;

use harness::{Devnet, Output, create_command};

#[test]
fn an_account_is_opened_funded_frozen_and_listed() {
    let devnet = Devnet::start(1);
    let assert_rejection = |arguments: &str, reason: &str| {
        devnet
            .run_command(arguments)
            .assert_exit(3)
            .assert_contains(reason);
    };
    devnet.run_command("account open carol").assert_exit(0);
    assert_rejection("account open carol", "account_exists");
    devnet
        .run_command("issue carol --amount 100")
        .assert_exit(0);
    devnet
        .run_command("redeem carol --amount 10")
        .assert_exit(0);
    assert_rejection(
        "pay --from carol --to bob --amount 100 --sequence 1",
        "insufficient_funds",
    );
    devnet
        .run_command("account set-limit carol --amount 50")
        .assert_exit(0);
    let mut payment = create_command(
        devnet.get_directory(),
        "pay --from carol --to bob --amount 100 --sequence 2",
    );
    Output::capture_command(payment.args(["--remittance", "=1+1, \"rent\""])).assert_exit(0);
    assert_eq!(devnet.read_balance("carol"), "-10.00");

    devnet.run_command("account freeze carol").assert_exit(0);
    assert_rejection("pay --from bob --to carol --amount 1", "payee_frozen");
    devnet.run_command("account unfreeze carol").assert_exit(0);
    devnet
        .run_command("pay --from bob --to carol --amount 1")
        .assert_exit(0);

    assert_rejection("lookup --payer carol --sequence 1", "insufficient_funds");
    devnet
        .run_command("lookup --payer carol --sequence 2 --receipt found")
        .assert_exit(0);
    devnet
        .run_command("verify --genesis genesis.toml found")
        .assert_exit(0);
    devnet
        .run_command("lookup --payer carol --sequence 3")
        .assert_exit(4);
    devnet
        .run_command("log --transactions")
        .assert_exit(0)
        .assert_contains("settled: issuer-eur issues 100.00 EUR to carol");

    let statement = devnet
        .run_command("statement carol --since 2020-01-01")
        .assert_exit(0)
        .stdout;
    let entries: Vec<_> = csv::Reader::from_reader(statement.as_bytes())
        .into_records()
        .map(|record| {
            [2, 3, 4, 5, 9]
                .map(|column| &record.as_ref().unwrap()[column])
                .join("|")
        })
        .collect();
    assert_eq!(
        entries,
        [
            "issue|issuer-eur|100.00|100.00|",
            "redemption|issuer-eur|-10.00|90.00|",
            "payment|bob|-100.00|-10.00|'=1+1, \"rent\"",
            "payment|bob|1.00|-9.00|",
        ]
    );
    devnet
        .run_command("statement bob --since 9000-01-01")
        .assert_exit(2)
        .assert_contains("in the future");
    devnet
        .run_command(&format!("statement bob --since {}", jiff::Timestamp::now()))
        .assert_exit(0)
        .assert_contains("0 entries; opening balance 1000099.00");
    devnet
        .run_command("statement bob --until 2020-01-01")
        .assert_exit(0)
        .assert_contains("closing balance 1000000.00");
}

#[test]
fn a_rotated_key_replaces_the_old_one() {
    let devnet = Devnet::start(1);
    let payment = "pay --from alice --to bob --amount 1";
    let old_key = devnet.read_file("keys/alice.key");
    devnet
        .run_command("account rotate-key alice")
        .assert_exit(0);
    devnet.run_command(payment).assert_exit(0);

    // The state after a crash between the rotation's settlement and the renaming of its key file.
    let keys = devnet.get_directory().join("keys");
    std::fs::copy(keys.join("alice.key"), keys.join("alice.key.next")).unwrap();
    devnet.write_file("keys/alice.key", &old_key);
    devnet.run_command(payment).assert_exit(0);

    std::fs::remove_file(keys.join("alice.key.next")).unwrap();
    devnet.read_balance("alice");
    devnet
        .run_command(payment)
        .assert_exit(1)
        .assert_contains("is not the current key of alice");
    devnet
        .run_command("account rotate-key alice --as-member")
        .assert_exit(0);
    devnet.run_command(payment).assert_exit(0);

    let small_order_key = "00".repeat(32);
    let arguments = format!("account rotate-key alice --public-key {small_order_key}");
    devnet
        .run_command(&arguments)
        .assert_exit(2)
        .assert_contains("small order");
}

#[test]
fn issuer_with_a_second_key_needs_an_approval_for_each_transaction() {
    let devnet = Devnet::start(1);
    let generate_key = |name: &str| {
        let output = devnet
            .run_command(&format!("key generate {name}"))
            .assert_exit(0);
        output.stdout.trim().to_owned()
    };
    // The approver has no key but the second one.
    devnet.write_file("approver.toml", "key_directory = \"none\"");
    let add_approval = |arguments: &str| {
        let command = format!("{arguments} --config approver.toml --approve-with second.key");
        let output = devnet.run_command(&command).assert_exit(0);
        format!("{arguments} {}", output.stdout.lines().last().unwrap())
    };
    let assert_error = |arguments: &str, expected| {
        devnet
            .run_command(arguments)
            .assert_exit(1)
            .assert_contains(expected);
    };
    let set_key = format!(
        "account set-second-key issuer-eur --public-key {}",
        generate_key("second.key")
    );
    assert_error(&set_key, "needs an approval");
    let send_approved = |arguments: &str| {
        let command = add_approval(arguments);
        devnet.run_command(&command).assert_exit(0);
        // Waits for a certified state with this transaction, which the approver's next command reads.
        devnet.read_balance("issuer-eur");
        command
    };
    send_approved(&set_key);

    let issue = "issue alice --amount 7";
    for arguments in [
        issue,
        "account set-limit alice --amount 7",
        "account rotate-key issuer-eur",
    ] {
        assert_error(arguments, "needs an approval");
    }
    assert_error(
        &format!("{issue} --approve-with keys/issuer-eur.key"),
        "--approve-with has the key",
    );
    assert_error(
        &add_approval(issue).replace("--amount 7", "--amount 8"),
        "is not a signature",
    );
    let expired = add_approval(&format!("{issue} --deadline 2020-01-01T00:00:00Z"));
    assert_error(
        &expired.replace("--deadline 2020-01-01T00:00:00Z", ""),
        "the approval expires",
    );
    let read_cents = || {
        devnet
            .read_balance("alice")
            .replace('.', "")
            .parse::<u64>()
            .unwrap()
    };
    let initial_cents = read_cents();
    (devnet.run_command(&send_approved(issue)))
        .assert_exit(0)
        .assert_contains("nothing was done twice");
    assert_eq!(read_cents(), initial_cents + 700);

    let next_key = devnet
        .run_command("key generate keys/issuer-eur.key.next")
        .assert_exit(0)
        .stdout;
    send_approved(&format!(
        "account rotate-key issuer-eur --public-key {next_key}"
    ));
    send_approved("account set-second-key issuer-eur --remove");
    devnet.run_command(issue).assert_exit(0);
}
