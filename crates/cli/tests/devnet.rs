//! Payments, crashes and restarts on a local network of real processes.

mod harness;

use std::net::{Ipv4Addr, TcpListener};
use std::process::Stdio;

use harness::{Devnet, PORTS_PER_NODE, Signal, create_command, run_command, wait_until};
use rustix::process::{Pid, getpgid};
use vatrena_types::Genesis;

#[test]
fn demo_shows_a_verified_payment() {
    run_command(&std::env::temp_dir(), "demo")
        .assert_exit(0)
        .assert_contains("valid receipt, settled: alice pays 12.50 EUR to bob")
        .assert_contains("bob: 1000012.50 EUR")
        .assert_contains("BANKBBBB  GET  pacs.008: TX-1 from Alice Example")
        .assert_contains("BANKAAAA  gets pacs.002: ACSC");
}

#[test]
fn payments_settle_once_and_survive_a_crash_of_every_validator() {
    let mut devnet = Devnet::start(4);
    let payment =
        "pay --config client.toml --from alice --to bob --amount 12.50 --sequence 7 --json";
    let first = devnet
        .run_command(&format!("{payment} --receipt paid"))
        .assert_exit(0)
        .parse_json();
    assert_eq!(
        (&first["status"], &first["sequence"]),
        (&"settled".into(), &7.into())
    );
    assert_eq!(devnet.read_balance("bob"), "1000012.50");

    let repeated = devnet.run_command(payment).assert_exit(0).parse_json();
    assert_eq!(
        (&repeated["height"], &repeated["repeated"]),
        (&first["height"], &true.into())
    );
    let different = devnet
        .run_command(&payment.replace("12.50", "12.51"))
        .assert_exit(3)
        .parse_json();
    assert_eq!(different["reason"], "sequence_used");

    let overdraft = "pay --from alice --to bob --amount 999987.51 --receipt overdraft --json";
    assert_eq!(
        devnet.run_command(overdraft).assert_exit(3).parse_json()["reason"],
        "insufficient_funds"
    );
    let verify_receipt =
        |name: &str| devnet.run_command(&format!("verify --genesis genesis.toml {name}"));
    verify_receipt("overdraft")
        .assert_exit(0)
        .assert_contains("rejected (insufficient_funds)");
    verify_receipt("paid")
        .assert_exit(0)
        .assert_contains("settled: alice pays 12.50 EUR to bob");
    let receipt = std::fs::read(devnet.get_directory().join("paid")).unwrap();
    for offset in (0..receipt.len()).step_by(37) {
        let mut changed = receipt.clone();
        changed[offset] ^= 1;
        devnet.write_file("changed", changed);
        verify_receipt("changed").assert_exit(1);
    }

    let log_before = devnet.read_log();
    (0..4).for_each(|index| devnet.signal_validator(index, Signal::KILL));
    assert_eq!(devnet.process.wait_for_exit().code(), Some(1));
    devnet.restart_network();
    assert!(devnet.read_log().starts_with(&log_before));
    assert_eq!(
        devnet.run_command(payment).assert_exit(0).parse_json()["height"],
        first["height"]
    );
    assert_eq!(devnet.read_balance("alice"), "999987.50");
    assert_eq!(devnet.read_balance("bob"), "1000012.50");

    assert!(devnet.process.stop_with(Signal::INT).success());
    for index in 0..4 {
        devnet
            .run_command(&format!("audit --genesis genesis.toml validator-{index}"))
            .assert_exit(0);
    }
}

#[test]
fn killing_the_leader_loses_and_repeats_nothing() {
    let mut devnet = Devnet::start(5);
    let committee = Genesis::parse_toml(&devnet.read_file("genesis.toml"))
        .unwrap()
        .build_committee();
    let payment = "pay --from alice --to bob --amount 1";
    devnet.run_command(payment).assert_exit(0);
    let log_before = devnet.read_log();
    let view = log_before.last().unwrap()["view"].as_u64().unwrap();

    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..3).for_each(|_| drop(devnet.run_command(payment).assert_exit(0))));
        }
        devnet.signal_validator(u16::from(committee.get_leader(view)), Signal::KILL);
    });
    assert_eq!(devnet.read_balance("bob"), "1000013.00");
    let log_after = devnet.read_log();
    assert!(log_after.starts_with(&log_before));
    assert!(log_after.last().unwrap()["view"].as_u64().unwrap() > view);
    assert!(devnet.process.is_running());
}

/// The tests that pause a validator rely on both properties of the harness.
#[test]
fn sigstop_stops_every_thread_outside_the_process_group_of_the_tests() {
    let devnet = Devnet::start(1);
    let pid = devnet.read_validator_pid(0);
    let process_group = getpgid(Pid::from_raw(pid.cast_signed())).unwrap();
    assert_ne!(process_group, getpgid(None).unwrap());
    for _ in 0..100 {
        devnet.signal_validator(0, Signal::STOP);
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        devnet.signal_validator(0, Signal::CONT);
        assert!(status.contains("State:\tT"), "{status}");
    }
}

#[test]
fn a_payment_without_a_quorum_is_unknown_and_settles_once() {
    let devnet = Devnet::start(3);
    let payment = "pay --from alice --to bob --amount 5 --sequence 1 --json";
    devnet.read_balance("alice");
    (1..3).for_each(|index| devnet.signal_validator(index, Signal::STOP));
    let unknown = devnet
        .run_command(&format!("{payment} --timeout 2"))
        .assert_exit(4)
        .parse_json();
    assert_eq!(
        (&unknown["status"], &unknown["sequence"]),
        (&"unknown".into(), &1.into())
    );

    (1..3).for_each(|index| devnet.signal_validator(index, Signal::CONT));
    devnet.run_command(payment).assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000005.00");
}

#[test]
fn a_copied_client_state_neither_drops_nor_repeats_a_payment() {
    let devnet = Devnet::start(1);
    let payment = "pay --from alice --to bob --amount 1";
    devnet.run_command(payment).assert_exit(0);
    let old_state = devnet.read_file("client.toml.state");
    devnet.run_command(payment).assert_exit(0);
    devnet.write_file("client.toml.state", old_state);
    devnet.run_command(payment).assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000003.00");
}

#[test]
fn invalid_input_gets_an_error_that_names_the_cause() {
    let devnet = Devnet::start(1);
    devnet.write_file("typo.toml", "timeout_seconds = 5\n");
    let long_remittance = format!(
        "pay --from alice --to bob --amount 1 --remittance {}",
        rand::distr::SampleString::sample_string(
            &rand::distr::Alphanumeric,
            &mut rand::rng(),
            100_000
        )
    );
    for (arguments, exit_code, expected) in [
        (
            "pay --from alice --to bob --amount 1.005",
            2,
            "too many decimals",
        ),
        (
            "pay --from alice --to bob --amount 1,50",
            2,
            "invalid amount \"1,50\"",
        ),
        (
            "pay --from alice --to bob --amount -1",
            2,
            "invalid amount \"-1\"",
        ),
        (
            "pay --from alice --to b/ob --amount 1",
            2,
            "invalid account name",
        ),
        (
            "pay --from carol --to bob --amount 1",
            1,
            "no key for account carol",
        ),
        (
            "pay --from alice --to carol --amount 1",
            3,
            "unknown_account",
        ),
        (
            "pay --from alice --to bob --amount 1 --receipt missing/file",
            1,
            "cannot write missing/file",
        ),
        (&long_remittance, 1, "the maximum is 65536"),
        ("balance carol", 1, "account carol does not exist"),
        (
            "balance --config typo.toml bob",
            1,
            "unknown field `timeout_seconds`",
        ),
        (
            "verify --genesis genesis.toml client.toml",
            1,
            "not a receipt file",
        ),
        ("devnet --dir .", 1, "another devnet is running"),
        ("node --dir missing", 1, "missing/node.toml"),
    ] {
        devnet
            .run_command(arguments)
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
    assert_eq!(devnet.read_balance("alice"), "1000000.00");
}

#[test]
fn a_closed_standard_output_keeps_the_exit_code() {
    let devnet = Devnet::start(1);
    for (arguments, exit_code) in [
        ("log --follow", 0),
        ("statement bob", 0),
        ("pay --from bob --to alice --amount 2000000", 3),
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = create_command(devnet.get_directory(), arguments);
        let status = command
            .stdout(writer)
            .stderr(Stdio::null())
            .status()
            .unwrap();
        assert_eq!(status.code(), Some(exit_code), "{arguments}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn validators_do_not_outlive_a_killed_devnet() {
    let mut devnet = Devnet::start(2);
    devnet.process.stop_with(Signal::KILL);
    let mut ports = devnet.base_port..devnet.base_port + 2 * PORTS_PER_NODE;
    wait_until("every validator has released its ports", || {
        ports.start += u16::from(TcpListener::bind((Ipv4Addr::LOCALHOST, ports.start)).is_ok());
        ports.is_empty()
    });
    devnet
        .run_command("devnet --dir . --validators 3")
        .assert_exit(1)
        .assert_contains("it has 2 validators, not 3");
}
