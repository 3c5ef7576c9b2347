//! Generated sequences, and deadlines that follow other attempts.

mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use harness::{Devnet, Process, Signal, wait_until};

const PAYMENT: &str = "pay --from alice --to bob --amount 100 --json --config gateway.toml";
const PAST_DEADLINE: &str = "--deadline 2020-01-01T00:00:00Z";
const STATE_FILES: [&str; 2] = ["gateway.toml.state", "gateway.toml.attempts"];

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
    let state: toml::Table = devnet.read_file(STATE_FILES[0]).parse().unwrap();
    assert_eq!(
        BTreeSet::from_iter(state.keys().map(String::as_str)),
        BTreeSet::from(["chain_id", "high_water_mark", "next_sequences", "version"])
    );
}

/// Keeps the state files with their timestamps, since an update replaces a file. Returns the pairs of
/// the backup's path and the original's.
fn link_state_files(devnet: &Devnet) -> Vec<[PathBuf; 2]> {
    let paths = STATE_FILES.map(|name| devnet.get_directory().join(name));
    let link_file = |path: PathBuf| {
        let backup_path = path.with_added_extension("backup");
        fs::hard_link(&path, &backup_path).unwrap();
        [backup_path, path]
    };
    Vec::from_iter(
        paths
            .into_iter()
            .filter(|path| path.exists())
            .map(link_file),
    )
}

fn check_restore_yields_new_sequence(restore_file: fn(&Path, &Path)) {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "").assert_exit(0);
    let backups = link_state_files(&devnet);
    // It hands out a sequence, and leaves it unconsumed.
    let pending_sequence = read_sequence(send_payment(&devnet, PAST_DEADLINE).assert_exit(3));
    for [backup_path, path] in backups {
        restore_file(&backup_path, &path);
    }
    let sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
    assert_ne!(sequence, pending_sequence, "two payments have one sequence");
}

#[test]
fn copied_state_files_never_repeat_an_unconsumed_sequence() {
    check_restore_yields_new_sequence(|source, target| _ = fs::copy(source, target).unwrap());
}

#[test]
#[should_panic(expected = "two payments have one sequence")]
fn disk_snapshot_never_repeats_an_unconsumed_sequence() {
    check_restore_yields_new_sequence(|source, target| fs::rename(source, target).unwrap());
}

#[test]
fn disk_snapshot_never_offers_a_used_sequence_for_a_retry() {
    let devnet = start_with_gateway(1, "--scope submit");
    send_payment(&devnet, "").assert_exit(0);
    let backups = link_state_files(&devnet);
    let used_sequence = read_sequence(send_payment(&devnet, "").assert_exit(0));
    for [backup_path, path] in backups {
        fs::rename(backup_path, path).unwrap();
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

#[test]
fn deadline_is_not_final_while_a_row_of_a_payment_file_may_be_valid() {
    let devnet = start_with_gateway(1, "--scope submit,read-all");
    let command = "pay-file rows.csv --config gateway.toml --timeout 600";
    let write_rows = |sequences: std::ops::Range<u64>| {
        let rows = String::from_iter(sequences.map(|index| format!("{index},alice,bob,0.01\n")));
        devnet.write_file("rows.csv", format!("sequence,payer,payee,amount\n{rows}"));
    };
    let repeat_last_row = || send_payment(&devnet, &format!("--sequence 99999 {PAST_DEADLINE}"));
    write_rows(0..1);
    devnet.run_command(command).assert_exit(0);
    repeat_last_row().assert_exit(3);

    write_rows(1..100_000);
    let mut run = Process::spawn_command(devnet.get_directory(), command);
    wait_until("the first row has settled", || {
        let lookup = "lookup --payer alice --sequence 1 --config gateway.toml";
        devnet.run_command(lookup).exit_code == Some(0)
    });
    run.stop_with(Signal::KILL);
    (repeat_last_row().assert_exit(4)).assert_contains("an earlier attempt is valid until");
}

/// Sends sequence 7 without a deadline to a stopped validator, so that the attempt has no final outcome.
fn send_unresolved_attempt(devnet: &Devnet) {
    let output = send_payment(devnet, "--sequence 7 --timeout 5");
    assert!(matches!(output.exit_code, Some(1 | 4)), "{}", output.stdout);
}

/// Replaces the lock file with a directory, so that every update of the state files fails.
fn block_state_updates(devnet: &Devnet) {
    let lock_path = devnet.get_directory().join("gateway.toml.lock");
    _ = fs::remove_file(&lock_path);
    fs::create_dir(&lock_path).unwrap();
}

#[test]
fn deadline_is_not_final_after_a_recorded_attempt_if_the_state_is_unwritable() {
    let devnet = start_with_gateway(1, "--scope submit");
    devnet.signal_validator(0, Signal::STOP);
    send_unresolved_attempt(&devnet);
    devnet.signal_validator(0, Signal::CONT);
    block_state_updates(&devnet);
    (send_payment(&devnet, &format!("--sequence 7 {PAST_DEADLINE}")).assert_exit(4))
        .assert_contains("an earlier attempt is valid until");
    send_payment(&devnet, &format!("--sequence 8 {PAST_DEADLINE}")).assert_exit(3);
}

#[test]
fn deadline_is_not_final_after_an_attempt_that_starts_during_its_wait() {
    let devnet = start_with_gateway(1, "--scope submit");
    devnet.signal_validator(0, Signal::STOP);
    let command = format!("{PAYMENT} --sequence 7 {PAST_DEADLINE} --timeout 100");
    let mut process = Process::spawn_command(devnet.get_directory(), &command);
    wait_until("the attempt with the deadline is recorded", || {
        fs::read_to_string(devnet.get_directory().join(STATE_FILES[1]))
            .is_ok_and(|text| text.contains("1577836800000"))
    });
    send_unresolved_attempt(&devnet);
    devnet.signal_validator(0, Signal::CONT);
    let exit_code = process.wait_for_exit().code();
    let output = process.read_output();
    assert_eq!(exit_code, Some(4), "{output}");
    assert!(output.contains("attempt is valid until"), "{output}");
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
