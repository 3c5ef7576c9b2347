//! The runbook of `docs/upgrades.md`, under load. `test_protocol = true` stands for the new release.

use vatrena_node::descriptor::Descriptor;
use vatrena_types::testing::TestNetwork;
use vatrena_types::{ChangeAction, EncryptionKey, Height, ProtocolVersion, VersionedAction};

use super::*;

const MEMBERS: [&str; 5] = ["bank-a", "bank-b", "bank-c", "bank-d", "bank-e"];
const NEW_RELEASE_LINE: &str = "test_protocol = true\n";
const ACTIVATION: &str = "--protocol-version 65535";

#[derive(Clone, Copy, PartialEq)]
enum Release {
    Old,
    New,
}

impl Network {
    /// Ends the node of `member` with `signal` if it runs, and starts it with `release`.
    fn install_release(&mut self, member: &str, release: Release, signal: Signal) {
        if let Some(mut process) = self.processes.remove(member) {
            process.stop_with(signal);
        }
        let path = self.get_path().join(member).join("node.toml");
        let mut config = fs::read_to_string(&path)
            .unwrap()
            .replace(NEW_RELEASE_LINE, "");
        if release == Release::New {
            config.insert_str(0, NEW_RELEASE_LINE);
        }
        fs::write(path, config).unwrap();
        self.start_node(member);
    }

    /// Waits until the line of `change list` about readiness is `expected`.
    #[track_caller]
    fn wait_for_readiness(&self, expected: &str) {
        wait_until(expected, || {
            let output = self.run_as("bank-a", "change list").assert_exit(0);
            output.stdout.lines().any(|line| line.starts_with(expected))
        });
    }

    fn prepare_activation(&self, options: &str) -> String {
        let approvers = MEMBERS.map(|member| (member, format!("{member}/client.toml")));
        prepare_change(
            self.get_path(),
            &format!("{ACTIVATION} {options}"),
            &approvers[..3],
        )
    }

    /// Pays the amount that only the test protocol rejects.
    fn send_test_payment(&self) -> Output {
        let amount = vatrena_types::format_amount(ProtocolVersion::TEST_AMOUNT, 2);
        let arguments = format!("pay --from alice --to bob --amount {amount} --timeout 100");
        harness::run_command(&self.get_path().join("bank-a"), &arguments)
    }

    #[track_caller]
    fn assert_exits_as_outdated(&mut self, member: &str) {
        let process = self.processes.get_mut(member).unwrap();
        assert_eq!(process.wait_for_exit().code(), Some(1));
        let output = process.read_output();
        let last_line = output.lines().last().unwrap();
        assert!(
            last_line.contains("epoch 1 requires protocol 65535"),
            "{output}"
        );
    }
}

#[test]
fn validators_roll_to_a_new_protocol_version_while_clients_pay() {
    let mut network = Network::launch(&MEMBERS);
    let payers = Payers::start(network.get_path(), "bank-a/keys", "bank-a");
    let roll_node = |network: &mut Network, member: &str, release, signal, ready_count: usize| {
        network.install_release(member, release, signal);
        wait_until("the node votes", || {
            is_voting(&network.processes[member], 0)
        });
        network.wait_for_readiness(&format!("{ready_count} of 5 validators are ready"));
        payers.wait_for_payments();
    };
    for (index, signal) in [Signal::TERM, Signal::KILL]
        .repeat(2)
        .into_iter()
        .enumerate()
    {
        roll_node(
            &mut network,
            MEMBERS[index],
            Release::New,
            signal,
            index + 1,
        );
    }
    network.send_test_payment().assert_exit(0);
    run_command(network.get_path(), &network.prepare_activation(""))
        .assert_exit(1)
        .assert_contains("the change needs 5; these are not: bank-e; nothing was sent");

    // A rollback between the approvals and their submission withdraws the readiness.
    let submit = network.prepare_activation("--min-ready-count 4");
    roll_node(&mut network, "bank-b", Release::Old, Signal::TERM, 3);
    run_command(network.get_path(), &submit)
        .assert_exit(1)
        .assert_contains("the change needs 4; these are not: bank-b, bank-e");
    roll_node(&mut network, "bank-b", Release::New, Signal::KILL, 4);
    wait_until("the status shows the readiness", || {
        let output = run_command(network.get_path(), "status --dir bank-e");
        output
            .stdout
            .contains("protocol version 4; 4 of 5 validators are ready for version 65535")
    });

    network.stop_node("bank-e");
    submit_change(network.get_path(), &submit).assert_contains("protocol version 65535");
    payers.wait_for_payments();
    network
        .send_test_payment()
        .assert_exit(3)
        .assert_contains("not_permitted");
    network.apply_change("--set block_interval_ms=30", &MEMBERS[..3]);

    // The second start has no peer's help, so the node has stored the end of its epoch.
    network.start_node("bank-e");
    network.assert_exits_as_outdated("bank-e");
    network.start_node("bank-e");
    network.assert_exits_as_outdated("bank-e");
    assert!(
        !network.processes["bank-e"]
            .read_output()
            .contains("the node has started")
    );

    network.install_release("bank-e", Release::New, Signal::TERM);
    wait_until("the late node votes", || {
        is_voting(&network.processes["bank-e"], 2)
    });
    for member in ["bank-c", "bank-d"] {
        network.stop_node(member);
    }
    payers.wait_for_payments();
    let settled_count = payers.stop();
    let balance = read_minor_units(network.run_as("bank-a", "balance --json bob"));
    assert_eq!(balance, settled_count + ProtocolVersion::TEST_AMOUNT);
    for member in ["bank-b", "bank-e"] {
        network.stop_node(member);
        network.run(&format!("audit --genesis genesis.toml {member}"));
    }
}

#[test]
fn running_validator_without_the_version_stops_at_the_activation() {
    let mut network = Network::launch(&MEMBERS[..3]);
    for member in &MEMBERS[..2] {
        network.install_release(member, Release::New, Signal::TERM);
        wait_until("the node votes", || {
            is_voting(&network.processes[*member], 0)
        });
    }
    network.wait_for_readiness(
        "2 of 3 validators are ready for protocol version 65535; these are not: bank-c",
    );
    submit_change(
        network.get_path(),
        &network.prepare_activation("--min-ready-count 2"),
    );
    network.assert_exits_as_outdated("bank-c");
    network.send_test_payment().assert_exit(3);
}

#[test]
fn propose_names_the_cause_of_an_impossible_activation() {
    let network = Network::launch(&MEMBERS[..3]);
    for (options, expected) in [
        (
            "--protocol-version 4",
            "protocol version 4 is already in force",
        ),
        (
            "--protocol-version 5",
            "this release has only versions up to 4",
        ),
        (
            "--protocol-version 65535 --min-ready-count 1",
            "min_ready_count is 1, expected 2 to 3",
        ),
        (
            "--protocol-version 65535 --min-ready-count 4",
            "min_ready_count is 4, expected 2 to 3",
        ),
        (
            "--set id_retention_days=0",
            "id_retention_days is 0, expected 1 to 3660",
        ),
    ] {
        let output = network.run_as(
            "bank-a",
            &format!("change propose --output change.toml {options}"),
        );
        output.assert_exit(1).assert_contains(expected);
    }
}

#[test]
fn member_joins_with_any_own_encryption_key_or_none_after_an_activation() {
    let network = Network {
        processes: BTreeMap::new(),
        chain_id: String::new(),
        directory: tempfile::tempdir().unwrap(),
    };
    network.initialize_member("bank-d", "");
    let descriptor_path = network.get_path().join("bank-d/descriptor.toml");
    let validator = Descriptor::read_file(&descriptor_path).unwrap().validator;
    let member = validator.name;
    let keys = vatrena_keys::KeyDirectory(network.get_path().join("bank-d/keys"));
    let later_key = keys.generate_encryption_key(member).unwrap();
    for (key, exit_code) in [
        (Some(EncryptionKey([9; 32])), 1),
        (None, 0),
        (Some(later_key), 0),
    ] {
        let mut genesis = TestNetwork::new(3).genesis;
        for (founder, port) in genesis.validators.iter_mut().zip(1..) {
            [
                founder.control_address,
                founder.bulk_address,
                founder.api_address,
            ] = [1, 2, 3].map(|host| format!("127.0.0.{host}:{port}"));
        }
        let mut founders = TestNetwork::from_genesis(genesis);
        let admission = ChangeAction::AddMember {
            member,
            key: validator.key,
            transport_key: validator.transport_key,
            admin_key: validator.admin_key,
            addresses: validator.get_addresses().map(str::to_owned),
        };
        founders.apply_change(vec![admission], Height(10), 1);
        let activation = VersionedAction::SetProtocolVersion {
            version: ProtocolVersion::LATEST,
            min_ready_count: 3,
        };
        let key_action = key.map(|key| VersionedAction::SetEncryptionKey { member, key });
        let actions = [activation].into_iter().chain(key_action).map(Into::into);
        founders.apply_change(actions.collect(), Height(20), 2);
        fs::write(
            network.get_path().join("current.toml"),
            founders.genesis.format_toml(),
        )
        .unwrap();
        let chain_id = founders.genesis.compute_chain_id();
        let command =
            format!("member join --dir bank-d --genesis current.toml --chain-id {chain_id}");
        run_command(network.get_path(), &command).assert_exit(exit_code);
    }
}

#[test]
fn payment_is_not_repeated_while_the_id_window_is_adopted_and_dropped() {
    let network = Network::launch(&MEMBERS[..1]);
    let today = vatrena_types::Day::from_timestamp_ms(vatrena_node::get_unix_time_ms());
    let old_date = vatrena_types::Day(today.0 - 10);
    let undated = "pay --from alice --to bob --amount 1 --reference undated";
    let dated = format!(
        "pay --from alice --to bob --amount 1 --reference dated --business-date {old_date}"
    );
    for command in [undated, &dated] {
        network.run_as("bank-a", command).assert_exit(0);
    }
    for days in ["3", "30", "unlimited"] {
        let output =
            network.apply_change(&format!("--set id_retention_days={days}"), &MEMBERS[..1]);
        output.assert_contains(&format!("id_retention_days {days}"));
        network.run_as("bank-a", undated);
        network.run_as("bank-a", &dated);
        let output = network.run_as("bank-a", &dated.replace("dated", "new"));
        assert_ne!(output.exit_code, Some(0), "{output:?}");
        assert_eq!(
            read_minor_units(network.run_as("bank-a", "balance --json bob")),
            200
        );
    }
}
