//! Generated sequences, and deadlines that follow other attempts.

mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use harness::{Devnet, Process, Signal, wait_until};
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_node::key_file::read_secret_key;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Genesis, Operation, PaymentDetails, Transaction, TransactionBody};

const PAYMENT: &str = "pay --from alice --to bob --amount 100 --json --config gateway.toml";
const PAST_DEADLINE: &str = "--deadline 2020-01-01T00:00:00Z";
const STATE_FILE: &str = "gateway.toml.state";

/// Starts a network that requires credentials. That of `gateway.toml` has `options`.
fn start_with_gateway(validator_count: u16, options: &str) -> Devnet {
    let mut devnet = Devnet::start(validator_count);
    devnet.require_credentials();
    (devnet.run_command(&format!("credential issue gateway {options}"))).assert_exit(0);
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
    devnet
}

fn send_payment(devnet: &Devnet, options: &str) -> harness::Output {
    devnet.run_command(&format!("{PAYMENT} {options}"))
}

fn read_sequence(output: harness::Output) -> u64 {
    output.parse_json()["sequence"].as_u64().unwrap()
}

/// Returns the generated sequence of a payment that reaches no validator.
fn send_lost_payment(devnet: &Devnet) -> u64 {
    devnet.signal_validator(0, Signal::STOP);
    let output = send_payment(devnet, "--timeout 1");
    devnet.signal_validator(0, Signal::CONT);
    read_sequence(output)
}

#[test]
fn other_members_credential_keeps_one_range_and_proves_an_expiry() {
    let devnet = start_with_gateway(2, "--scope submit --member member-1");
    let sequences = [(); 3].map(|()| read_sequence(send_payment(&devnet, "").assert_exit(0)));
    assert!(
        sequences.is_sorted() && sequences[2] - sequences[0] < 1 << 24,
        "{sequences:?}"
    );

    let output = send_payment(&devnet, &format!("--sequence 1 {PAST_DEADLINE}"));
    assert_eq!(output.assert_exit(3).parse_json()["reason"], "expired");
}

/// The state file is all that a client remembers, so restoring it also stands for a snapshot of its memory.
#[test]
fn restored_state_repeats_no_sequence_and_keeps_paying() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "").assert_exit(0);
    let state = devnet.read_file(STATE_FILE);
    let mut sequences = BTreeSet::from([send_lost_payment(&devnet)]);
    // In all but one of 8! orders, an earlier payment has skipped the sequence of a later one.
    for _ in 0..8 {
        devnet.write_file(STATE_FILE, &state);
        let sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
        assert!(sequences.insert(sequence), "two payments have one sequence");
    }
    devnet.write_file(STATE_FILE, &state);
    assert!(sequences.insert(send_lost_payment(&devnet)));
}

#[test]
fn skipped_sequence_does_not_wait_for_the_deadline() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "").assert_exit(0);
    let state = devnet.read_file(STATE_FILE);
    // Every sequence that the copy can generate is then skipped.
    let first_sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
    while read_sequence(send_payment(&devnet, "").assert_exit(0)) < first_sequence + (1 << 22) {}
    devnet.write_file(STATE_FILE, &state);
    send_payment(&devnet, "--deadline 60s").assert_exit(0);
}

#[test]
fn retry_is_not_settled_by_a_payment_for_which_a_copy_has_generated_the_sequence() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "").assert_exit(0);
    let lost_sequence = send_lost_payment(&devnet);
    // A retry from another machine is the same payment.
    devnet.write_file("copy.toml", devnet.read_file("gateway.toml"));
    devnet.write_file("copy.toml.state", devnet.read_file(STATE_FILE));
    let copy_payment = PAYMENT.replace("gateway.toml", "copy.toml");
    let retry_option = format!("--sequence {lost_sequence}");
    (devnet.run_command(&format!("{copy_payment} {retry_option}"))).assert_exit(0);
    send_payment(&devnet, &retry_option).assert_exit(0);

    // The rewritten files are those of a client that has drawn the sequence of the copy's next payment.
    let sequence = read_sequence(devnet.run_command(&copy_payment).assert_exit(0));
    for entry in fs::read_dir(devnet.get_directory()).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if name.starts_with("gateway.toml.") {
            let text = devnet.read_file(&name);
            devnet.write_file(
                &name,
                text.replace(&lost_sequence.to_string(), &sequence.to_string()),
            );
        }
    }
    let output = send_payment(&devnet, &format!("--sequence {sequence}"));
    assert_eq!(
        output.assert_exit(3).parse_json()["reason"],
        "sequence_used"
    );
}

#[test]
fn retry_under_a_skipped_sequence_is_rejected() {
    let devnet = start_with_gateway(3, "--scope submit");
    let [previous, last] = std::iter::repeat_with(|| {
        [(); 2].map(|()| read_sequence(send_payment(&devnet, "").assert_exit(0)))
    })
    .take(2)
    .find(|[previous, last]| previous + 1 < *last)
    .expect("a generated sequence skips others");
    let output = send_payment(&devnet, &format!("--sequence {}", previous.midpoint(last)));
    assert_eq!(
        output.assert_exit(3).parse_json()["reason"],
        "sequence_retired"
    );
}

#[test]
fn scoped_log_of_an_even_committee_ends_with_the_denial_of_a_revoked_credential() {
    let devnet = start_with_gateway(4, "--scope read-own");
    let command = "log --follow --transactions --json --config gateway.toml --timeout 20";
    let mut reader = Process::spawn_command(devnet.get_directory(), command);
    wait_until("the reader prints a block", || {
        reader.read_output().contains("hash")
    });
    devnet
        .run_command("credential revoke gateway")
        .assert_exit(0);
    assert_eq!(reader.wait_for_exit().code(), Some(1));
    assert!(
        reader.read_output().contains("access denied"),
        "{}",
        reader.read_output()
    );
}

/// Signs the payment of `PAYMENT` as another client would, with a validity that outlasts the test.
fn sign_attempt(
    devnet: &Devnet,
    genesis: &Genesis,
    details: Option<&PaymentDetails>,
) -> Transaction {
    let key = read_secret_key(&devnet.get_directory().join("keys/alice.key")).unwrap();
    let body = TransactionBody {
        chain_id: genesis.compute_chain_id(),
        key: key.get_public_key(),
        payer: parse_account("alice"),
        sequence: if details.is_some() { 0 } else { 7 },
        expires_at_ms: u64::MAX,
        operation: Operation::Pay {
            payee: parse_account("bob"),
            currency: get_euro(),
            amount: 10_000,
        },
    };
    Transaction::sign_with_details(body, details, &[], &key).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_attempt_of_any_client_settles_after_an_expiry() {
    let devnet = Devnet::start(1);
    devnet.write_file("gateway.toml", "");
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let details = PaymentDetails {
        reference: Some("R-1".parse().unwrap()),
        ..PaymentDetails::default()
    };
    for (claim, details, row) in [
        ("--sequence 7", None, "sequence\nalice,bob,100,7"),
        (
            "--reference R-1",
            Some(&details),
            "payment_id\nalice,bob,100,R-1",
        ),
    ] {
        let delayed_attempt = sign_attempt(&devnet, &genesis, details);
        for command in [
            format!("{PAYMENT} {claim} {PAST_DEADLINE}"),
            format!("{PAYMENT} {claim}"),
            format!("lookup --payer alice {claim} --json"),
        ] {
            let output = devnet.run_command(&command).assert_exit(3);
            assert_eq!(output.parse_json()["reason"], "expired", "{command}");
        }
        let mut submission = client.submit(delayed_attempt);
        assert!(
            submission
                .wait_for_settlement()
                .await
                .unwrap()
                .is_other_transaction
        );
        devnet.write_file("rows.csv", format!("payer,payee,amount,{row}"));
        (devnet.run_command("pay-file rows.csv").assert_exit(3)).assert_contains("1 rejected");
    }
    assert_eq!(devnet.read_balance("bob"), "1000000.00");
    let statement = devnet.run_command("statement alice --include-rejected");
    assert_eq!(statement.stdout.matches("cancelled").count(), 1);
    let feed = devnet.run_command("feed --account alice --include-rejected");
    assert_eq!(
        feed.stdout.matches("rejected (expired)").count(),
        2,
        "{feed:?}"
    );
}

#[test]
fn expiry_of_any_operation_is_final_although_the_state_is_unwritable() {
    let devnet = Devnet::start(1);
    let lock_path = devnet.get_directory().join("client.toml.lock");
    _ = fs::remove_file(&lock_path);
    fs::create_dir(&lock_path).unwrap();
    for command in ["issue alice --amount 1", "account freeze alice"] {
        for options in [PAST_DEADLINE, ""] {
            (devnet
                .run_command(&format!("{command} --sequence 7 {options}"))
                .assert_exit(3))
            .assert_contains("rejected (expired)");
        }
    }
}

#[test]
fn commands_end_while_a_stopped_command_holds_the_lock() {
    let devnet = Devnet::start(1);
    let lock = fs::File::create(devnet.get_directory().join("client.toml.lock")).unwrap();
    lock.lock().unwrap();
    let payment = "pay --from alice --to bob --amount 1";
    let processes = [
        (format!("{payment} --sequence 1"), 0),
        (payment.to_owned(), 1),
        ("balance alice".to_owned(), 0),
    ]
    .map(|(command, exit_code)| {
        let command = format!("{command} --timeout 15");
        let process = Process::spawn_command(devnet.get_directory(), &command);
        (process, exit_code)
    });
    for (mut process, exit_code) in processes {
        let status = process.wait_for_exit();
        let output = process.read_output();
        assert_eq!(status.code(), Some(exit_code), "{output}");
        assert!(output.contains("client.toml.lock"), "{output}");
    }
    lock.unlock().unwrap();
    assert_eq!(devnet.read_balance("bob"), "1000001.00");
}

#[test]
fn deadline_outlasts_the_timeout_on_a_network_that_forgets_ids() {
    let mut devnet = Devnet::start_with_retention(1, 5);
    devnet.require_credentials();
    (devnet.run_command("credential issue gateway --scope submit")).assert_exit(0);
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
    let (today, start) = (devnet.get_today(), Instant::now());
    let options = format!("--business-date {today} --deadline {today}T23:00:00Z");
    devnet.signal_validator(0, Signal::STOP);
    let command = format!("{PAYMENT} --reference R-1 --timeout 1 {options}");
    let mut process = Process::spawn_command(devnet.get_directory(), &command);
    wait_until("the command ends, or outlasts its timeout", || {
        !process.is_running() || start.elapsed() > Duration::from_secs(30)
    });
    let is_waiting = process.is_running();
    devnet.signal_validator(0, Signal::CONT);
    assert!(
        is_waiting,
        "the command has ended before its deadline: {}",
        process.read_output()
    );
    assert_eq!(process.wait_for_exit().code(), Some(0));
}

#[test]
fn settled_sequence_with_other_details_is_unknown() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "--sequence 1 --remittance May").assert_exit(0);
    for options in [
        "--remittance May --debtor-name Alice",
        "--remittance June",
        "",
        PAST_DEADLINE,
    ] {
        (send_payment(&devnet, &format!("--sequence 1 {options}")).assert_exit(4))
            .assert_contains("which may be this one");
    }
    let other_amount = PAYMENT.replace("100", "101");
    (devnet.run_command(&format!("{other_amount} --sequence 1")))
        .assert_exit(3)
        .assert_contains("sequence_used");
    // An equal transfer that the ledger has rejected moved no money.
    let overdraft = "pay --from alice --to bob --amount 99999999 --sequence 2";
    devnet.run_command(overdraft).assert_exit(3);
    (devnet.run_command(&format!("{overdraft} --debtor-name Alice")))
        .assert_exit(3)
        .assert_contains("sequence_used");
    assert_eq!(devnet.read_balance("bob"), "1000100.00");
}

#[test]
fn timeout_does_not_confirm_the_payers_member() {
    const TIMEOUT_S: u64 = 8;
    let devnet = start_with_gateway(2, "--scope submit --member member-1");
    let signal_validators =
        |signal| (0..2).for_each(|index| devnet.signal_validator(index, signal));
    signal_validators(Signal::STOP);
    let deadline = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(70);
    let options = format!("--debtor-name Alice --timeout {TIMEOUT_S} --deadline {deadline}");
    let mut processes = [
        format!("{PAYMENT} --reference A --deadline {deadline}"),
        format!("{PAYMENT} --sequence 1 {options}"),
        // This credential reads the payer's account instead.
        format!("pay --from alice --to bob --amount 100 --sequence 2 {options}"),
    ]
    .map(|arguments| Process::spawn_command(devnet.get_directory(), &arguments));
    // This command has no deadline, and outlasts the first reads of the others.
    let options = format!(
        "--sequence 3 --debtor-name Alice --timeout {}",
        TIMEOUT_S + 4
    );
    let output = send_payment(&devnet, &options);
    signal_validators(Signal::CONT);
    for process in &mut processes {
        assert!(
            process.wait_for_exit().success(),
            "{}",
            process.read_output()
        );
    }
    assert_eq!(output.assert_exit(1).parse_json()["status"], "not_sent");
    assert_eq!(devnet.read_balance("bob"), "1000300.00");
}

#[test]
fn remittance_is_compared_in_the_normal_form_of_files() {
    let devnet = Devnet::start(1);
    let payment = "pay --from alice --to bob --amount 100 --json --remittance Cafe\u{301}";
    let send_attempt = |options| devnet.run_command(&format!("{payment} {options}"));
    send_attempt("--sequence 1").assert_exit(0);
    devnet.write_file(
        "rows.csv",
        "payer,payee,amount,sequence,remittance\n\
         alice,bob,100.00,1,Cafe\u{301}\nalice,bob,100.00,2,Cafe\u{301}\n",
    );
    let file_output = devnet.run_command("pay-file rows.csv");
    let output = send_attempt("--sequence 2").assert_exit(0);
    assert_eq!(output.parse_json()["repeated"], true);
    file_output
        .assert_contains("1 settled (100.00 EUR), 0 rejected, 0 unknown, 0 not sent, 1 withheld");
    let output = send_attempt("--sequence 2 --debtor-name Alice").assert_exit(4);
    assert_eq!(read_sequence(output), 2);
    assert_eq!(devnet.read_balance("bob"), "1000200.00");
}

#[test]
fn anonymous_access_does_not_confirm_the_payers_member() {
    let mut devnet = Devnet::start(3);
    (devnet.run_command("credential issue gateway --scope submit --member member-1"))
        .assert_exit(0);
    let config = "credential = 'gateway.pem'\npreferred_validator = 'member-1'";
    devnet.write_file("gateway.toml", config);
    send_payment(&devnet, "--sequence 1 --debtor-name Alice").assert_exit(0);
    for name in ["validator-0/node.toml", "validator-2/node.toml"] {
        let config = devnet.read_file(name);
        let config = config.replace("anonymous_access = true", "anonymous_access = false");
        devnet.write_file(name, config);
    }
    devnet.restart_network();
    send_payment(&devnet, "--sequence 2 --debtor-name Alice").assert_exit(0);
    send_payment(&devnet, "--reference A").assert_exit(0);
}
