//! Only a proof or a quorum makes a command report a final answer.

mod harness;

use futures_util::StreamExt;
use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Devnet, Process, Signal, wait_until};
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_node::key_file::read_secret_key;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Genesis, MAX_SEQUENCE_RANGES, Operation, Transaction, TransactionBody};

const PAYMENT: &str = "pay --from alice --to bob --amount 100 --json";

/// Writes `gateway.toml`, whose commands send without reading the payer's account.
fn write_gateway_config(devnet: &Devnet) {
    (devnet.run_command("credential issue gateway --scope submit --member member-0"))
        .assert_exit(0);
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
}

#[test]
fn scoped_log_is_merged_from_a_quorum_of_the_current_committee() {
    let mut cluster = Cluster::create_stopped(4);
    cluster.start_validators();
    let directory = cluster.get_path(".");
    let apply_change = |options: &str, members: &[&str]| {
        let members = Vec::from_iter(members.iter().map(|&name| (name, "client.toml".to_owned())));
        submit_change(&directory, &prepare_change(&directory, options, &members));
    };
    let count_sources = || {
        let reports = cluster
            .list_validators()
            .into_iter()
            .filter_map(|name| cluster.read_status(&name));
        reports
            .filter(|report| report.api.log_stream_count > 0)
            .count()
    };
    apply_change("--suspend member-3", &["member-0", "member-1", "member-2"]);
    (cluster.run_command("credential issue reader --scope read-own --member member-0"))
        .assert_exit(0);
    cluster
        .run_command("change export --output current.toml")
        .assert_exit(0);
    let config = "genesis = 'current.toml'\ncredential = 'reader.pem'";
    std::fs::write(directory.join("reader.toml"), config).unwrap();
    let reader = Process::spawn_command(
        &directory,
        "log --follow --transactions --json --config reader.toml",
    );
    wait_until("the reader prints a block", || {
        reader.read_output().contains("hash")
    });

    apply_change("--resume member-3", &["member-0", "member-1"]);
    wait_until("the reader has three sources", || count_sources() >= 3);
    cluster
        .run_command("pay --from alice --to bob --amount 17.25")
        .assert_exit(0);
    wait_until("the reader prints the payment", || {
        reader.read_output().contains("17.25")
    });
    for (index, line) in reader.read_output().lines().enumerate() {
        let block: serde_json::Value = serde_json::from_str(line).unwrap();
        assert_eq!(block["height"], index + 1);
    }
}

#[test]
fn deadline_with_a_wrong_key_is_no_rejection() {
    let devnet = Devnet::start(1);
    write_gateway_config(&devnet);
    // The validator reports `wrong_key`, of which there is no proof, and that key cancels nothing.
    devnet.write_file("keys/alice.key", devnet.read_file("keys/bob.key"));
    let options = "--config gateway.toml --sequence 1 --deadline";
    let deadline = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2);
    let output = devnet.run_command(&format!("{PAYMENT} {options} {deadline}"));
    assert_eq!(output.assert_exit(4).parse_json()["status"], "unknown");
}

#[test]
fn restored_state_file_never_offers_a_used_sequence_for_a_retry() {
    let devnet = Devnet::start(1);
    write_gateway_config(&devnet);
    let send_payment =
        |options| devnet.run_command(&format!("{PAYMENT} --config gateway.toml {options}"));
    let read_sequence = |output: harness::Output| output.parse_json()["sequence"].as_u64().unwrap();
    let first_sequence = read_sequence(send_payment("").assert_exit(0));
    let saved_state = devnet.read_file("gateway.toml.state");
    let used_sequence = read_sequence(send_payment("").assert_exit(0));
    assert!(used_sequence > first_sequence);

    devnet.write_file("gateway.toml.state", saved_state);
    devnet.signal_validator(0, Signal::STOP);
    let output = send_payment("--timeout 1");
    devnet.signal_validator(0, Signal::CONT);
    let sequence = read_sequence(output);
    assert_ne!(sequence, used_sequence);
    // The second payment has skipped the sequences below its own.
    let (exit_code, balance) = match (first_sequence..used_sequence).contains(&sequence) {
        true => (3, "1000200.00"),
        false => (0, "1000300.00"),
    };
    send_payment(&format!("--sequence {sequence}")).assert_exit(exit_code);
    assert_eq!(devnet.read_balance("bob"), balance);
}

#[test]
fn repetition_reports_the_first_outcome_whatever_its_approval() {
    let devnet = Devnet::start(1);
    let [first_key, second_key] = ["first.key", "second.key"].map(|name| {
        let output = devnet
            .run_command(&format!("key generate {name}"))
            .assert_exit(0);
        output.stdout.trim().to_owned()
    });
    let approve_command = |command: &str| {
        let output = devnet.run_command(&format!("{command} --approve-with first.key --json"));
        let approval = output.assert_exit(0).parse_json()["approval"].clone();
        format!("{command} --json --approval {}", approval.as_str().unwrap())
    };
    let check_repetition = |command: &str, expected: bool| {
        let output = devnet.run_command(command).assert_exit(0);
        assert_eq!(output.parse_json()["repeated"], expected);
    };
    let format_change = |key, sequence| {
        format!("account set-second-key issuer-eur --public-key {key} --sequence {sequence}")
    };
    check_repetition(&approve_command(&format_change(&first_key, 1)), false);
    for expected in [false, true] {
        check_repetition(
            &approve_command("issue alice --amount 1000 --sequence 2"),
            expected,
        );
    }
    assert_eq!(devnet.read_balance("alice"), "1001000.00");
    (devnet.run_command(&approve_command("issue alice --amount 1 --sequence 2"))).assert_exit(3);
    // The first attempt replaces the key that has approved it.
    let command = approve_command(&format_change(&second_key, 3));
    for expected in [false, true] {
        check_repetition(&command, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_sequence_has_a_final_outcome() {
    let devnet = Devnet::start(1);
    let output = devnet.run_command(PAYMENT).assert_exit(0);
    let retired_sequence = output.parse_json()["sequence"].as_u64().unwrap() + 100;
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let key = read_secret_key(&devnet.get_directory().join("keys/alice.key")).unwrap();
    let options = ClientOptions {
        timeout: std::time::Duration::from_secs(120),
        ..ClientOptions::default()
    };
    let (client, chain_id) = (
        ClientGroup::new(&genesis).create_client(options),
        genesis.compute_chain_id(),
    );
    let send_payment = async |index| {
        let body = TransactionBody {
            chain_id,
            key: key.get_public_key(),
            payer: parse_account("alice"),
            sequence: 10_u64.pow(15) + 10 * u64::from(index),
            expires_at_ms: u64::MAX,
            operation: Operation::Pay {
                payee: parse_account("bob"),
                currency: get_euro(),
                amount: 1,
            },
        };
        let mut submission = client.submit(Transaction::sign_body(body, &[], &key).unwrap());
        submission.wait_for_settlement().await.unwrap();
    };
    (futures_util::stream::iter(0..MAX_SEQUENCE_RANGES).for_each_concurrent(4_000, send_payment))
        .await;

    (devnet.run_command(&format!(
        "lookup --payer alice --sequence {retired_sequence}"
    )))
    .assert_exit(4)
    .assert_contains("no transaction of alice");
    let output = devnet.run_command(&format!("{PAYMENT} --sequence {retired_sequence}"));
    assert_eq!(
        output.assert_exit(3).parse_json()["reason"],
        "sequence_retired"
    );
    devnet.run_command(PAYMENT).assert_exit(0);
}

/// Starts a network that requires credentials. `gateway/` has a client of member-0 with `scopes`, and alice's key.
fn start_with_gateway(scopes: &str) -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    (cluster.run_command(&format!(
        "credential issue gateway --scope {scopes} --member member-0"
    )))
    .assert_exit(0);
    std::fs::create_dir_all(cluster.get_path("gateway/keys")).unwrap();
    std::fs::copy(
        cluster.get_path("keys/alice.key"),
        cluster.get_path("gateway/keys/alice.key"),
    )
    .unwrap();
    let config = "genesis = '../genesis.toml'\ncredential = '../gateway.pem'";
    std::fs::write(cluster.get_path("gateway/client.toml"), config).unwrap();
    cluster
}

#[test]
fn submitter_pays_a_padded_reference_and_learns_that_its_key_is_replaced() {
    let cluster = start_with_gateway("submit");
    let payment = format!("{PAYMENT} --config gateway/client.toml");
    let mut command = harness::create_command(&cluster.get_path("."), &payment);
    harness::Output::capture_command(command.arg("--reference=INV-18 ")).assert_exit(0);

    cluster
        .run_command("account rotate-key alice")
        .assert_exit(0);
    let deadline = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2);
    // Before the deadline, and after it.
    for _ in 0..2 {
        (cluster.run_command(&format!(
            "{payment} --reference INV-19 --deadline {deadline}"
        )))
        .assert_exit(1)
        .assert_contains("is not the current key of alice");
    }
}

#[test]
fn lookup_of_a_reference_ignores_the_payments_of_other_members() {
    let cluster = start_with_gateway("submit,read-own");
    let config = "--config gateway/client.toml";
    let payment = "pay --from bob --to alice --amount 1 --reference INV-17";
    cluster
        .run_command("credential issue other --scope submit,read-own --member member-1")
        .assert_exit(0);
    std::fs::write(cluster.get_path("other.toml"), "credential = 'other.pem'").unwrap();
    (cluster.run_command(&format!("{payment} --config other.toml"))).assert_exit(0);
    let look_up =
        |options| cluster.run_command(&format!("lookup --reference INV-17 {config} {options}"));
    look_up("--member member-1")
        .assert_exit(0)
        .assert_contains("bob pays");
    look_up("").assert_exit(4).assert_contains("pass --member");
    (cluster.run_command(&format!("{PAYMENT} --reference INV-17 {config}"))).assert_exit(0);
    look_up("").assert_exit(0).assert_contains("alice pays");
}
