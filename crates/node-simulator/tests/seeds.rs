//! Fixed seeds of every scenario. A change of the code changes their schedules, so a new failure may
//! show an older bug.

use std::process::Command;

/// Asserts that every seed passes, and returns the output.
#[track_caller]
fn run_simulator(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vatrena-node-simulator"));
    let output = command.args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{arguments}:\n{text}");
    text
}

#[track_caller]
fn assert_coverage(arguments: &str, expected_messages: &[&str]) {
    let coverage = run_simulator(&format!("{arguments} --coverage"));
    for message in expected_messages {
        assert!(
            coverage.contains(message),
            "no seed has logged {message:?}:\n{coverage}"
        );
    }
}

#[test]
fn a_seed_reproduces_every_system_call_and_log_line() {
    let trace_seed = |seed| run_simulator(&format!("--first-seed {seed} --trace"));
    let traces = std::thread::scope(|scope| {
        let threads = [1, 1, 2, 2].map(|seed| scope.spawn(move || trace_seed(seed)));
        threads.map(|thread| thread.join().unwrap())
    });
    // The summary has the real time.
    let traces = traces
        .each_ref()
        .map(|trace| trace.split_once("1 seeds passed").unwrap().0);
    assert!(traces[0].contains("has the trace digest"));
    assert!(
        traces[0] == traces[1] && traces[2] == traces[3],
        "a seed has two traces"
    );
    assert!(traces[0] != traces[2], "two seeds have one trace");
}

#[test]
fn random_faults_and_changes_break_no_promise() {
    assert_coverage(
        "--seeds 64",
        &[
            "a crash was triggered, and a power loss has dropped writes",
            "behavior: ",
            "change: Admission",
            "change: TransportKey",
            "change: VotingKey",
            "fault: DamagedWal",
            "fault: StallAcrossChanges",
            "fetched the whole log below the transferred snapshot",
            "outcome: duplicate",
            "outcome: voided",
            "rebuilt the index of the ordered batches",
            "skipping a corrupt region",
            "stored a corrupt batch again",
            "the node has exited",
        ],
    );
}

#[test]
fn crash_of_all_hosts_at_each_step_of_a_change_loses_nothing() {
    assert_coverage(
        "--scenario boundary-crashes --seeds 48",
        &["the change has ended before the step of the crash"],
    );
}

#[test]
fn liars_and_a_crash_of_all_hosts_during_each_kind_of_change_break_no_promise() {
    assert_coverage(
        "--scenario boundary-liars --seeds 8",
        &[
            "change: VotingKey",
            "change: TransportKey",
            "change: Suspension",
        ],
    );
}

#[test]
fn change_needs_no_startup_and_no_view_change_even_with_f_validators_down() {
    run_simulator("--scenario smooth-changes --seeds 6");
}

#[test]
fn validator_that_misses_a_change_and_loses_its_disk_votes_again() {
    run_simulator("--scenario missed-change --seeds 8");
}

#[test]
fn quorum_with_restored_data_directories_stays_in_the_new_epoch() {
    run_simulator("--scenario restored-quorum --seeds 4");
}

#[test]
fn each_thread_may_stall_across_a_suspension_and_a_resumption() {
    assert_coverage(
        "--scenario stalled-thread --seeds 12",
        &["change: Resumption"],
    );
}

#[test]
fn resumed_validator_does_not_attest_a_batch_of_a_retired_key() {
    run_simulator("--scenario stale-holding --seeds 2");
}

#[test]
fn validator_with_a_damaged_write_ahead_log_waits_for_its_peers() {
    run_simulator("--scenario damaged-wal --seeds 4");
}

#[test]
fn each_part_of_the_log_is_fetched_again_before_and_after_a_change() {
    run_simulator("--scenario lost-log --seeds 2");
}

#[test]
fn each_derived_file_is_rebuilt_after_a_change() {
    run_simulator("--scenario lost-derived-files --seeds 2");
}

#[test]
fn activation_needs_readiness_and_survives_a_false_one_and_a_crash() {
    run_simulator("--scenario upgrade --seeds 4");
}

#[test]
fn each_loss_during_a_backfill_is_repaired() {
    run_simulator("--scenario lost-files-during-backfill --seeds 2");
}

#[test]
fn indexes_that_every_validator_lost_are_rebuilt() {
    assert_coverage(
        "--scenario lost-indexes --seeds 4",
        &["rebuilt the index of the ordered batches"],
    );
}

#[test]
fn recovery_keeps_every_payment_of_a_surviving_voter() {
    assert_coverage(
        "--scenario recovery --seeds 8",
        &["a crash has interrupted the application of a decision"],
    );
}

#[test]
fn recovery_from_stores_keeps_every_payment_and_old_disks_do_not_fork() {
    assert_coverage(
        "--scenario store-recovery --seeds 8",
        &[
            "damaged a checkpoint",
            "the object store is ahead",
            "unmounted a store",
            "change: ",
        ],
    );
}

#[test]
fn scan_repairs_the_framing_of_a_record() {
    run_simulator("--scenario corrupt-framing");
}

#[test]
fn spare_count_is_never_too_high() {
    assert_coverage(
        "--scenario spare-count --seeds 8",
        &[
            "the spare count is 0, as it must be",
            "the spare count is positive and exact",
        ],
    );
}
