//! A network whose log is dated ahead of its clocks, after one start with wrong ones. It needs `faketime`.

mod harness;

use harness::changes::{prepare_change, submit_change};
use harness::{Devnet, Signal};

#[test]
fn payments_and_reads_work_while_the_log_is_dated_ahead() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("clock-offset"), "7200").unwrap();
    let mut devnet = Devnet::start_in(directory, 3);
    devnet.process.stop_with(Signal::TERM);
    devnet.write_file("clock-offset", "0");
    devnet.restart_network();

    (devnet.run_command("pay --from alice --to bob --amount 1")).assert_exit(0);
    // More than four transactions are in no checkpoint until the timestamps advance.
    devnet.write_file(
        "rows.csv",
        "payer,payee,amount\n".to_owned() + &"alice,bob,1\n".repeat(9),
    );
    (devnet.run_command("pay-file rows.csv --batch-id first")).assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000010.00");
    (devnet.run_command("status --dir validator-0"))
        .assert_contains("ahead of the validators' clocks");
}

#[test]
fn approvals_and_proposals_are_valid_by_the_time_of_a_log_that_is_dated_ahead() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.path().join("clock-offset"),
        (3 * 86_400).to_string(),
    )
    .unwrap();
    let mut devnet = Devnet::start_in(directory, 1);
    devnet.process.stop_with(Signal::TERM);
    devnet.write_file("clock-offset", "0");
    devnet.restart_network();

    let output = devnet.run_command("key generate second.key").assert_exit(0);
    let key = output.stdout.trim();
    let command = format!("account set-second-key issuer-eur --public-key {key}");
    let output =
        (devnet.run_command(&format!("{command} --approve-with second.key"))).assert_exit(0);
    let approval = output.stdout.lines().last().unwrap();
    (devnet.run_command(&format!("{command} {approval}"))).assert_exit(0);

    let members = [("member-0", "client.toml".to_owned())];
    let options = "--quota member-0=32 --valid-days 1";
    let submit = prepare_change(devnet.get_directory(), options, &members);
    submit_change(devnet.get_directory(), &submit);
}
