//! Files that released versions wrote, which every later version must read. See `fixtures/README.md`.

mod harness;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use harness::changes::{prepare_change, submit_change};
use harness::{Devnet, Output, Signal, run_command, wait_until};
use tempfile::TempDir;
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_node::config::{NodeConfig, read_genesis};
use vatrena_node::key_file::read_secret_key;
use vatrena_types::{Directory, Operation, Receipt, Transaction, TransactionBody};

const VALIDATOR_COUNT: u16 = 3;
const ARCHIVE_NAME: &str = "test-network.tar.gz";
/// The files of the manifest also end in `.log`.
const EXCLUDED_FILES: [&str; 5] = ["node.log", "output-*.log", "*.jsonl", "*.pid", "*.receipt"];
const FIRST_PAYMENT: &str = "pay --from alice --to bob --amount 12.50 --sequence 1 --remittance R1";
const ID_PAYMENT: &str = "pay --from alice --to carol --amount 10";
const UETR: &str = "7f8c1f0e-3b1a-4c5d-9e2f-0a1b2c3d4e5f";

fn get_fixture_directory(version: &str) -> PathBuf {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    fixtures.join(version)
}

fn extract_network(version: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    Output::capture_command(
        Command::new("tar")
            .args(["--extract", "--no-same-owner", "--file"])
            .arg(get_fixture_directory(version).join(ARCHIVE_NAME))
            .current_dir(directory.path()),
    )
    .assert_exit(0);
    directory
}

#[test]
fn old_receipts_verify() {
    let (settlement, rejection) = (
        "settled: alice pays 12.50 EUR to bob",
        "rejected (insufficient_funds): carol pays",
    );
    for (version, name, expected) in [
        (
            "0.1.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.1.0", "settlement", settlement),
        ("0.1.0", "rejection", rejection),
        ("0.2.0", "settlement", settlement),
        ("0.2.0", "rejection", rejection),
        ("0.2.0", "details", "reference \"INV-1\""),
        (
            "0.3.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.3.0", "settlement", settlement),
        ("0.3.0", "rejection", rejection),
        ("0.3.0", "details", "settled: alice pays 10.00 EUR to carol"),
        (
            "0.4.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.4.0", "settlement", settlement),
        ("0.4.0", "rejection", rejection),
        ("0.4.0", "details", "settled: alice pays 10.00 EUR to carol"),
        (
            "0.5.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.5.0", "settlement", settlement),
        ("0.5.0", "rejection", rejection),
        ("0.5.0", "details", "settled: alice pays 10.00 EUR to carol"),
        (
            "0.6.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.6.0", "settlement", settlement),
        ("0.6.0", "rejection", rejection),
        ("0.6.0", "details", "settled: alice pays 10.00 EUR to carol"),
        (
            "0.7.0",
            "commit",
            "does not prove the outcome: alice pays 1.00 EUR",
        ),
        ("0.7.0", "settlement", settlement),
        ("0.7.0", "rejection", rejection),
        ("0.7.0", "details", "settled: alice pays 10.00 EUR to carol"),
    ] {
        let arguments = format!("verify --genesis genesis.toml {name}.receipt");
        run_command(&get_fixture_directory(version), &arguments)
            .assert_exit(0)
            .assert_contains(expected);
    }
}

#[test]
fn old_data_directories_pass_the_audit() {
    for (version, expected) in [
        ("0.1.0", "10 transactions (9 settled)"),
        ("0.2.0", "11 transactions (10 settled)"),
        ("0.3.0", "12 transactions (10 settled)"),
        ("0.4.0", "(11 settled)"),
        ("0.5.0", "(12 settled)"),
        ("0.6.0", "(11 settled)"),
        ("0.7.0", "(11 settled)"),
    ] {
        let directory = extract_network(version);
        for index in 0..VALIDATOR_COUNT {
            let arguments = format!("audit --genesis genesis.toml validator-{index}");
            run_command(directory.path(), &arguments)
                .assert_exit(0)
                .assert_contains(expected);
        }
    }
}

#[test]
fn old_descriptors_are_assembled() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["descriptor-0.toml", "descriptor-1.toml"] {
        let source = get_fixture_directory("0.2.0").join(name);
        fs::copy(source, directory.path().join(name)).unwrap();
    }
    let arguments =
        "genesis assemble --name clearing --delta-ms 50 descriptor-0.toml descriptor-1.toml";
    run_command(directory.path(), arguments)
        .assert_exit(0)
        .assert_contains("member bank-1: routing ids [BANKAAA3]");
}

#[test]
fn old_credentials_revocations_and_ids_stay_in_force() {
    let directory = extract_network("0.2.0");
    for index in 0..VALIDATOR_COUNT {
        let path = directory
            .path()
            .join(format!("validator-{index}/node.toml"));
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace("access = true", "access = false")).unwrap();
    }
    let devnet = Devnet::start_in(directory, VALIDATOR_COUNT);
    for (name, account, exit_code, expected) in [
        ("reader", "carol", 0, "70.00"),
        ("reader", "issuer-eur", 1, "cannot read"),
        ("revoked", "carol", 1, "has revoked"),
    ] {
        devnet.write_file("system.toml", format!("credential = \"{name}.pem\""));
        devnet
            .run_command(&format!("balance {account} --config system.toml"))
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
    for id in [
        "--reference INV-1",
        "--uetr 7f8c1f0e-3b1a-4c5d-9e2f-0a1b2c3d4e5f",
    ] {
        devnet
            .run_command(&format!("pay --from alice --to bob --amount 2 {id}"))
            .assert_exit(4)
            .assert_contains("already used by a version before 0.6.0");
    }
    assert_eq!(devnet.read_balance("bob"), "1000013.50");
}

#[test]
fn network_of_0_1_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.1.0");
}

#[test]
fn network_of_0_2_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.2.0");
}

#[test]
fn network_of_0_3_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.3.0");
}

#[test]
fn network_of_0_4_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.4.0");
}

#[test]
fn network_of_0_5_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.5.0");
}

#[test]
fn network_of_0_6_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.6.0");
}

#[test]
fn network_of_0_7_0_resumes_without_rebuilding_anything() {
    assert_network_resumes("0.7.0");
}

#[test]
fn ids_and_encrypted_payloads_of_0_6_0_stay_in_force() {
    assert_ids_and_payloads_stay_in_force("0.6.0");
}

#[test]
fn ids_and_encrypted_payloads_of_0_7_0_stay_in_force() {
    assert_ids_and_payloads_stay_in_force("0.7.0");
}

fn assert_ids_and_payloads_stay_in_force(version: &str) {
    let devnet = Devnet::start_in(extract_network(version), VALIDATOR_COUNT);
    (devnet.run_command(&format!("{ID_PAYMENT} --reference INV-1 --uetr {UETR}")))
        .assert_exit(0)
        .assert_contains("first attempt");
    assert_eq!(devnet.read_balance("carol"), "70.00");
    (devnet.run_command("lookup --payer alice --sequence 1"))
        .assert_exit(0)
        .assert_contains("for \"R1\"");
}

#[test]
fn used_uuid_that_version_2_refuses_stops_no_other_row() {
    const UUID: &str = "018f6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a7b";
    // With these payloads, few rows are in flight at a time.
    const ROW_COUNT: usize = 400;
    let directory = extract_network("0.6.0");
    // Without a majority of these keys, the network stays in protocol version 2.
    for name in ["member-1.key", "member-2.key"] {
        fs::remove_file(directory.path().join("keys").join(name)).unwrap();
    }
    let devnet = Devnet::start_in(directory, VALIDATOR_COUNT);
    let payment = "pay --from alice --to bob --amount 1 --reference";
    (devnet.run_command(&format!("{payment} {{{UUID}}}"))).assert_exit(0);
    (devnet
        .run_command(&format!("{payment} {UUID}"))
        .assert_exit(0))
    .assert_contains("first attempt");

    let remittance = "x".repeat(32 << 10);
    let rows = (0..ROW_COUNT).map(|index| format!("alice,carol,0.01,ROW-{index},{remittance}\n"));
    let header = "payer,payee,amount,payment_id,remittance";
    devnet.write_file(
        "rows.csv",
        format!(
            "{header}\nalice,carol,5,{UUID},\n{}",
            String::from_iter(rows)
        ),
    );
    (devnet.run_command("pay-file rows.csv").assert_exit(4))
        .assert_contains("already used in another encoding");
    assert_eq!(devnet.read_balance("carol"), "74.00");
}

#[test]
fn recall_that_is_dated_before_the_first_horizon_is_sent_once() {
    let devnet = Devnet::start_in(extract_network("0.5.0"), VALIDATOR_COUNT);
    (devnet.run_command(&format!("{ID_PAYMENT} --reference NEW-1"))).assert_exit(0);
    let yesterday = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24);
    let recall = format!(
        "payment recall --from alice --reference NEW-1 --reason DUPL --id R-1 --business-date {}",
        yesterday.strftime("%F")
    );
    devnet.run_command(&recall).assert_exit(0);
    (devnet.run_command(&recall).assert_exit(0)).assert_contains("first attempt");
}

#[test]
fn second_key_of_0_4_0_stays_in_force() {
    let devnet = Devnet::start_in(extract_network("0.4.0"), VALIDATOR_COUNT);
    (devnet.run_command("issue carol --amount 1"))
        .assert_exit(1)
        .assert_contains("needs an approval");
}

#[test]
fn ids_of_0_3_0_stay_in_force() {
    let devnet = Devnet::start_in(extract_network("0.3.0"), VALIDATOR_COUNT);
    for id in ["--reference INV-1", &format!("--uetr {UETR}")] {
        devnet
            .run_command(&format!("{ID_PAYMENT} {id}"))
            .assert_exit(4)
            .assert_contains("a payment that may be this one");
    }
    assert_eq!(devnet.read_balance("carol"), "70.00");
}

fn assert_network_resumes(version: &str) {
    let mut devnet = Devnet::start_in(extract_network(version), VALIDATOR_COUNT);
    assert_eq!(devnet.read_balance("bob"), "1000013.50");
    assert_eq!(devnet.read_balance("carol"), "70.00");

    // This payment is below the snapshot, so only an index run can locate it.
    devnet
        .run_command("lookup --payer alice --sequence 1 --receipt lookup.receipt")
        .assert_exit(0)
        .assert_contains("settled: alice pays 12.50 EUR to bob");
    devnet
        .run_command("verify --genesis genesis.toml lookup.receipt")
        .assert_exit(0);
    devnet
        .run_command("lookup --payer carol --sequence 1")
        .assert_exit(3);

    // The feed index is built from the old log. The opening balances show that no entry is missing.
    for (account, expected) in [
        (
            "bob",
            "opening balance 1000000.00, closing balance 1000013.50",
        ),
        ("carol", "opening balance 0.00, closing balance 70.00"),
    ] {
        (devnet.run_command(&format!("statement {account}")))
            .assert_exit(0)
            .assert_contains(expected);
    }
    (devnet.run_command("feed --member member-0"))
        .assert_exit(0)
        .assert_contains("settled: alice pays 12.50 EUR to bob");
    (devnet.run_command("lookup --payer alice --sequence 999")).assert_exit(4);

    devnet.run_command(FIRST_PAYMENT).assert_exit(0);
    devnet
        .run_command("pay --from carol --to bob --amount 5 --sequence 2")
        .assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000018.50");
    let expected_log =
        fs::read_to_string(get_fixture_directory(version).join("log.jsonl")).unwrap();
    let log = devnet.read_log();
    for (index, line) in expected_log.lines().enumerate() {
        let expected: serde_json::Value = serde_json::from_str(line).unwrap();
        assert_eq!(log[index]["hash"], expected["hash"]);
    }

    // A node rebuilds a derived file that it cannot read, and only its log shows that.
    assert!(devnet.process.stop_with(Signal::TERM).success());
    for index in 0..VALIDATOR_COUNT {
        let node_log = devnet.read_file(&format!("validator-{index}/node.log"));
        assert!(node_log.contains("execution resumes"), "{node_log}");
        for unexpected in [
            "resumes height=0",
            "corrupt",
            "ignoring",
            "WARN vatrena_storage",
        ] {
            assert!(!node_log.contains(unexpected), "{unexpected} in {node_log}");
        }
        devnet
            .run_command(&format!("audit --genesis genesis.toml validator-{index}"))
            .assert_exit(0);
    }
}

#[test]
fn network_of_0_1_0_changes_its_committee_and_keeps_its_chain_id() {
    let mut devnet = Devnet::start_in(extract_network("0.1.0"), VALIDATOR_COUNT);
    let opening_balance = devnet.read_balance("bob");
    let generate_key = |path: &str| {
        let output = devnet
            .run_command(&format!("key generate {path}"))
            .assert_exit(0);
        output.stdout.trim().to_owned()
    };
    let options = format!(
        "--validator-key member-0={} --transport-key member-0={} --set delta_ms=100",
        generate_key("validator-0/node-2.key"),
        generate_key("validator-0/transport.key")
    );
    let members = ["member-1", "member-2"].map(|member| (member, "client.toml".to_owned()));
    for options in [options.as_str(), "--remove member-2"] {
        let submit = prepare_change(devnet.get_directory(), options, &members);
        submit_change(devnet.get_directory(), &submit);
    }
    assert_eq!(devnet.read_balance("bob"), opening_balance);
    devnet.restart_network();
    let pay = "pay --from alice --to bob --amount 1 --receipt new.receipt";
    devnet.run_command(pay).assert_exit(0);
    devnet.process.stop_with(Signal::TERM);
    let genesis = get_fixture_directory("0.1.0").join("genesis.toml");
    for command in ["verify new.receipt", "audit validator-0"] {
        let command = format!("{command} --genesis {}", genesis.display());
        devnet.run_command(&command).assert_exit(0);
    }
}

#[test]
fn old_network_adopts_a_directory_and_keeps_its_chain_id() {
    let mut devnet = Devnet::start_in(extract_network("0.1.0"), VALIDATOR_COUNT);
    let send_payment = |devnet: &Devnet, reference: &str| {
        devnet.run_command(&format!("pay --from alice --to bob --amount 1 --reference {reference} --creditor-agent BANKBBBBXXX --unpaid-before-upgrade"))
    };
    let template = devnet
        .run_command("member directory")
        .assert_exit(0)
        .assert_contains("no directory yet")
        .stdout;
    let mut directory: Directory = toml::from_str(&template).unwrap();
    directory.members[1].routing_ids = vec!["BANKBBBB".parse().unwrap()];
    devnet.write_file("directory.toml", toml::to_string(&directory).unwrap());
    directory.members.pop();
    devnet.write_file("partial.toml", toml::to_string(&directory).unwrap());
    devnet
        .run_command("member approve partial.toml")
        .assert_exit(1)
        .assert_contains("it lacks member-2");

    let approve_as = |member| {
        devnet
            .run_command(&format!("member approve directory.toml --member {member}"))
            .assert_exit(0)
    };
    approve_as("member-1").assert_contains("when 2 of the 3 members");
    send_payment(&devnet, "early")
        .assert_exit(3)
        .assert_contains("wrong_creditor_agent");
    approve_as("member-2").assert_contains("is in force");
    send_payment(&devnet, "TX-1").assert_exit(0);

    devnet.restart_network();
    send_payment(&devnet, "TX-1")
        .assert_exit(0)
        .assert_contains("first attempt");
    send_payment(&devnet, "TX-2").assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000015.50");
    assert!(devnet.process.stop_with(Signal::TERM).success());
    let old_genesis =
        fs::read_to_string(get_fixture_directory("0.1.0").join("genesis.toml")).unwrap();
    devnet.write_file("old.toml", old_genesis);
    devnet
        .run_command("audit --genesis old.toml validator-0")
        .assert_exit(0);
}

#[test]
#[ignore = "writes the fixture of the current version"]
fn write_fixture() {
    let mut devnet = Devnet::start(VALIDATOR_COUNT);
    let run_payment = |devnet: &Devnet, arguments: &str, exit_code| {
        devnet.run_command(arguments).assert_exit(exit_code);
    };
    run_payment(
        &devnet,
        &format!("{FIRST_PAYMENT} --receipt settlement.receipt"),
        0,
    );
    for arguments in [
        "account open carol --member member-0",
        "account set-limit carol --amount 10",
        "issue carol --amount 90",
        &format!("{ID_PAYMENT} --reference INV-1 --uetr {UETR} --receipt details.receipt"),
        "redeem carol --amount 30",
        "account freeze carol",
        "account unfreeze carol",
        "account rotate-key carol --as-member",
    ] {
        run_payment(&devnet, arguments, 0);
    }
    let second_key = devnet.run_command("key generate second.key").stdout;
    let set_key = format!("account set-second-key issuer-eur --public-key {second_key}");
    let output = devnet.run_command(&format!("{set_key} --approve-with second.key"));
    let approval = output.stdout.lines().last().unwrap();
    run_payment(&devnet, &format!("{set_key} {approval}"), 0);
    let overdraft =
        "pay --from carol --to bob --amount 81 --sequence 1 --receipt rejection.receipt";
    run_payment(&devnet, overdraft, 3);

    // After a restart above a snapshot, the index writes a run for the blocks below it.
    restart_with_snapshot_interval(&mut devnet, 1);
    wait_for_files(&devnet, "snapshots/previous");
    restart_with_snapshot_interval(&mut devnet, NodeConfig::default().snapshot_interval_blocks);
    wait_for_files(&devnet, "sequence-index");
    devnet.write_file("commit.receipt", commit_payment(&devnet).encode_file());
    assert_eq!(devnet.read_balance("bob"), "1000013.50");
    devnet.write_file("log.jsonl", devnet.run_command("log --json").stdout);
    let height = devnet.read_log().len();
    wait_until("two more blocks exist", || {
        devnet.read_log().len() >= height + 2
    });
    assert!(devnet.process.stop_with(Signal::TERM).success());

    let output_directory = get_fixture_directory(env!("CARGO_PKG_VERSION"));
    fs::create_dir(&output_directory).expect("an existing fixture is never replaced");
    let loose_files = [
        "genesis.toml",
        "log.jsonl",
        "commit.receipt",
        "settlement.receipt",
        "rejection.receipt",
        "details.receipt",
    ];
    for name in loose_files {
        fs::copy(
            devnet.get_directory().join(name),
            output_directory.join(name),
        )
        .unwrap();
    }
    devnet.write_file(
        "TEST-KEYS",
        "Every key here is public. Use it for tests only.\n",
    );
    Output::capture_command(
        Command::new("tar")
            .args(["--create", "--gzip", "--sort=name", "--file"])
            .arg(output_directory.join(ARCHIVE_NAME))
            .args(EXCLUDED_FILES.map(|pattern| format!("--exclude={pattern}")))
            .arg(".")
            .current_dir(devnet.get_directory()),
    )
    .assert_exit(0);
}

fn restart_with_snapshot_interval(devnet: &mut Devnet, interval_blocks: u64) {
    for index in 0..VALIDATOR_COUNT {
        let name = format!("validator-{index}/node.toml");
        let mut config: NodeConfig = toml::from_str(&devnet.read_file(&name)).unwrap();
        config.snapshot_interval_blocks = interval_blocks;
        devnet.write_file(&name, toml::to_string(&config).unwrap());
    }
    devnet.restart_network();
}

/// Waits until `data/{name}` of every validator is a file, or a directory with an entry.
fn wait_for_files(devnet: &Devnet, name: &str) {
    for index in 0..VALIDATOR_COUNT {
        let path = devnet
            .get_directory()
            .join(format!("validator-{index}/data/{name}"));
        wait_until(&format!("{} is written", path.display()), || {
            path.is_file() || fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some())
        });
    }
}

/// Settles 1.00 from alice to bob, and returns the commit receipt, which no command writes.
#[tokio::main(flavor = "current_thread")]
async fn commit_payment(devnet: &Devnet) -> Receipt {
    let genesis = read_genesis(&devnet.get_directory().join("genesis.toml")).unwrap();
    let key = read_secret_key(&devnet.get_directory().join("keys/alice.key")).unwrap();
    let body = TransactionBody {
        chain_id: genesis.build_committee().get_chain_id(),
        key: key.get_public_key(),
        payer: "alice".parse().unwrap(),
        sequence: 2,
        expires_at_ms: vatrena_node::get_unix_time_ms() + 60_000,
        operation: Operation::Pay {
            payee: "bob".parse().unwrap(),
            currency: "EUR".parse().unwrap(),
            amount: 100,
        },
    };
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let mut submission = client.submit(Transaction::sign_body(body, b"", &key).unwrap());
    let receipt = submission.wait_for_commit().await.unwrap().receipt.clone();
    submission.wait_for_settlement().await.unwrap();
    wait_until("the balance has the payment", || {
        devnet.read_balance("bob") == "1000013.50"
    });
    Receipt::Commit(receipt)
}
