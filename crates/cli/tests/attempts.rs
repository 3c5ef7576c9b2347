//! Generated sequences, and deadlines that follow other attempts.

mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use harness::{Devnet, Process, Signal, wait_until};
use vatrena_client::{ClientGroup, ClientOptions, Credential};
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
    assert_eq!(sequences, [0, 1, 2].map(|offset| sequences[0] + offset));

    let output = send_payment(&devnet, &format!("--sequence 1 {PAST_DEADLINE}"));
    assert_eq!(output.assert_exit(3).parse_json()["reason"], "expired");
}

#[test]
fn state_file_has_only_the_fields_of_version_0_4_0() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_lost_payment(&devnet);
    let state: toml::Table = devnet.read_file(STATE_FILE).parse().unwrap();
    assert_eq!(
        BTreeSet::from_iter(state.keys().map(String::as_str)),
        BTreeSet::from(["chain_id", "high_water_mark", "next_sequences", "version"])
    );
}

/// Returns the paths of all of the client's state files and, `with_memory`, of the token of `next_sequence`.
fn list_state_paths(devnet: &Devnet, next_sequence: u64, with_memory: bool) -> Vec<PathBuf> {
    let state: toml::Table = devnet.read_file(STATE_FILE).parse().unwrap();
    let chain_id = state["chain_id"].as_str().unwrap();
    let token_path = format!("/dev/shm/vatrena-{chain_id}-{next_sequence}");
    let mut paths: Vec<_> = (fs::read_dir(devnet.get_directory()).unwrap())
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.to_string_lossy().contains("/gateway.toml."))
        .collect();
    paths.extend(with_memory.then(|| token_path.into()));
    paths
}

/// Pays, takes a snapshot, hands out a sequence, restores the snapshot, and pays again.
fn check_restore_yields_new_sequence(with_memory: bool, restore_file: fn(&Path, &Path)) {
    let devnet = start_with_gateway(1, "--scope submit");
    let next_sequence = read_sequence(send_payment(&devnet, "").assert_exit(0)) + 1;
    let paths = list_state_paths(&devnet, next_sequence, with_memory);
    // An update replaces a file, so a link keeps it with its timestamps.
    for path in &paths {
        fs::hard_link(path, path.with_added_extension("backup")).unwrap();
    }
    reserve_sequence(&devnet);
    for path in &paths {
        restore_file(&path.with_added_extension("backup"), path);
    }
    let sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
    assert_ne!(sequence, next_sequence, "two payments have one sequence");
}

fn move_file(source: &Path, target: &Path) {
    fs::rename(source, target).unwrap();
}

/// Hands out a sequence and leaves it unconsumed: the command fails on the length of its remittance.
fn reserve_sequence(devnet: &Devnet) {
    let previous_state = devnet.read_file(STATE_FILE);
    send_payment(devnet, &format!("--remittance {}", "x".repeat(70_000))).assert_exit(1);
    assert_ne!(devnet.read_file(STATE_FILE), previous_state);
}

#[test]
fn copied_state_files_never_repeat_an_unconsumed_sequence() {
    let copy_file = |source: &Path, target: &Path| _ = fs::copy(source, target).unwrap();
    check_restore_yields_new_sequence(false, copy_file);
}

#[test]
fn disk_snapshot_never_repeats_an_unconsumed_sequence() {
    check_restore_yields_new_sequence(false, move_file);
}

/// Open bug: see `journal/bug-restored-state-shares-pending-sequence.md`.
#[test]
#[should_panic(expected = "two payments have one sequence")]
fn memory_snapshot_never_repeats_an_unconsumed_sequence() {
    check_restore_yields_new_sequence(true, move_file);
}

#[test]
fn memory_snapshot_never_offers_a_used_sequence_for_a_retry() {
    let devnet = start_with_gateway(1, "--scope submit");
    let next_sequence = read_sequence(send_payment(&devnet, "").assert_exit(0)) + 1;
    let paths = list_state_paths(&devnet, next_sequence, true);
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    let used_sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
    for (path, content) in paths.iter().zip(contents) {
        fs::write(path, content).unwrap();
    }
    assert_ne!(send_lost_payment(&devnet), used_sequence);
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
    assert_eq!(statement.stdout.matches("cancelled").count(), 2);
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

/// Returns a UETR and a reference that differ for each `index`: as options, and as details with one id each.
fn create_id_pair(index: usize) -> [(String, PaymentDetails); 2] {
    let uetr = format!("8a562c67-ca16-48ba-b074-{index:012x}");
    let reference = format!("R-{index}");
    let (mut uetr_details, mut reference_details) = <(PaymentDetails, PaymentDetails)>::default();
    uetr_details.uetr = Some(uetr.parse().unwrap());
    reference_details.reference = Some(reference.parse().unwrap());
    [
        (format!("--uetr {uetr}"), uetr_details),
        (format!("--reference {reference}"), reference_details),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn no_attempt_with_one_id_settles_after_a_rejection_under_the_other() {
    let devnet = start_with_gateway(1, "--scope submit");
    let open_account = "account open carl --member member-0 --currency EUR";
    devnet.run_command(open_account).assert_exit(0);
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let credential = Credential::parse_pem(&devnet.read_file("gateway.pem")).unwrap();
    let client = (ClientGroup::new(&genesis).with_credential(credential))
        .create_client(ClientOptions::default());
    let cancellation = format!("--from alice --to bob --amount 100 {PAST_DEADLINE}");
    let mut id_pairs = (0..).map(create_id_pair);
    for (first_use, reason) in [
        ("--from alice --to bob --amount 100", "payee_frozen"),
        ("--from alice --to carl --amount 1", "id_used"),
        ("--from carl --to alice --amount 9999", "id_used"),
        (&cancellation, "expired"),
    ] {
        for (used_index, options) in [(0, ""), (1, ""), (1, PAST_DEADLINE)] {
            let ids = id_pairs.next().unwrap();
            let (used_id, (other_id, other_details)) = (&ids[used_index].0, &ids[1 - used_index]);
            devnet.run_command("account freeze bob").assert_exit(0);
            devnet.run_command(&format!("pay {first_use} {used_id}"));
            devnet.run_command("account unfreeze bob").assert_exit(0);
            // A repetition must report the same reason.
            for _ in 0..2 {
                let output = send_payment(&devnet, &format!("{used_id} {other_id} {options}"));
                let object = output.assert_exit(3).parse_json();
                assert_eq!(object["reason"], reason, "{first_use} {used_id} {options}");
            }
            let mut submission =
                client.submit(sign_attempt(&devnet, &genesis, Some(other_details)));
            let settled = submission.wait_for_settlement().await.unwrap();
            assert!(
                settled.is_other_transaction,
                "a rejected payment has settled"
            );
        }
    }
    assert_eq!(devnet.read_balance("bob"), "1000000.00");
}

#[test]
fn payment_with_separately_cancelled_ids_has_expired() {
    let devnet = start_with_gateway(1, "--scope submit");
    let [(uetr, _), (reference, _)] = create_id_pair(0);
    for id in [&uetr, &reference] {
        send_payment(&devnet, &format!("{id} {PAST_DEADLINE}")).assert_exit(3);
    }
    for options in [PAST_DEADLINE, ""] {
        let output = send_payment(&devnet, &format!("{uetr} {reference} {options}"));
        assert_eq!(output.assert_exit(3).parse_json()["reason"], "expired");
    }
}

#[test]
fn cancellation_of_an_added_id_does_not_hide_the_settled_payment() {
    let devnet = start_with_gateway(1, "--scope submit");
    for (index, (settled_index, has_deadline)) in [(0, false), (1, false), (0, true), (1, true)]
        .into_iter()
        .enumerate()
    {
        let ids = create_id_pair(index).map(|(option, _)| option);
        let (both_ids, added_id) = (ids.join(" "), &ids[1 - settled_index]);
        send_payment(&devnet, &ids[settled_index]).assert_exit(0);
        let cancelling_command = match has_deadline {
            true => format!("{PAYMENT} {added_id} {PAST_DEADLINE}"),
            false => format!("pay --from alice --to bob --amount 10 {both_ids}"),
        };
        devnet.run_command(&cancelling_command).assert_exit(3);
        for _ in 0..2 {
            let output = send_payment(&devnet, &both_ids).assert_exit(0);
            assert_eq!(output.parse_json()["repeated"], true);
        }
        send_payment(&devnet, added_id).assert_exit(4);
    }
    assert_eq!(devnet.read_balance("bob"), "1000400.00");
}

#[test]
fn submit_scope_resolves_an_added_id() {
    let devnet = start_with_gateway(1, "--scope submit");
    for settled_index in 0..2 {
        let ids = create_id_pair(settled_index).map(|(option, _)| option);
        let (both_ids, added_id) = (ids.join(" "), &ids[1 - settled_index]);
        send_payment(&devnet, &ids[settled_index]).assert_exit(0);
        for options in [&both_ids, &both_ids, added_id] {
            let output = send_payment(&devnet, options).assert_exit(0);
            assert_eq!(output.parse_json()["repeated"], true);
        }
    }
    assert_eq!(devnet.read_balance("bob"), "1000200.00");
}

#[test]
fn row_with_one_cancelled_id_of_two_is_withheld() {
    const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
    let devnet = Devnet::start(1);
    devnet.write_file("gateway.toml", "");
    send_payment(&devnet, &format!("--reference R-1 {PAST_DEADLINE}")).assert_exit(3);
    let rows = format!("payer,payee,amount,payment_id,uetr\nalice,bob,100,R-1,{UETR}");
    devnet.write_file("rows.csv", rows);
    let output = devnet.run_command("pay-file rows.csv");
    // A withheld row counts as a duplicate, with exit code 3.
    let output = output.assert_exit(3);
    assert!(output.stdout.contains("0 rejected"), "{}", output.stdout);
    assert!(output.stderr.contains("only one of its ids"));

    send_payment(&devnet, &format!("--uetr {UETR}")).assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000100.00");
}

#[test]
fn settled_sequence_with_other_details_is_unknown() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "--sequence 1 --remittance May").assert_exit(0);
    for options in ["--remittance May --debtor-name Alice", "", PAST_DEADLINE] {
        (send_payment(&devnet, &format!("--sequence 1 {options}")).assert_exit(4))
            .assert_contains("which may be this one");
    }
    (send_payment(&devnet, "--sequence 1 --remittance June").assert_exit(3))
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
        .assert_contains("1 settled (100.00 EUR), 0 rejected, 0 unknown, 0 not sent, 1 duplicate");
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
