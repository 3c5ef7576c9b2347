//! A launch by four members that share no secret, following `docs/launch.md`.

mod harness;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use harness::{Devnet, PORTS_PER_NODE, Process, Signal, reserve_ports, run_command, wait_until};
use vatrena_types::Genesis;

const MEMBERS: [&str; 4] = ["bank-a", "bank-b", "bank-c", "bank-d"];

/// `issue_options` makes `bank-a` an issuer.
fn initialize_members(directory: &Path, issue_options: &str) {
    let base_port = reserve_ports(4 * PORTS_PER_NODE);
    for (name, index) in MEMBERS.into_iter().zip(0..) {
        let (port, issue) = (
            base_port + index * PORTS_PER_NODE,
            if index == 0 { issue_options } else { "" },
        );
        let arguments = format!(
            "member init --dir {name} --name {name} --host 127.0.0.1 --base-port {port} {issue} \
             --bic BANKDE0{index} --account-prefix DE??1000000{index}"
        );
        run_command(directory, &arguments).assert_exit(0);
    }
}

fn format_assemble_command(members: impl Iterator<Item = &'static str>) -> String {
    let descriptors: String = members
        .map(|name| format!(" {name}/descriptor.toml"))
        .collect();
    format!("genesis assemble --name clearing --delta-ms 50{descriptors}")
}

/// Writes `genesis.toml` and returns its chain id.
fn assemble_genesis(directory: &Path, members: impl Iterator<Item = &'static str>) -> String {
    let output = run_command(directory, &format_assemble_command(members)).assert_exit(0);
    output.stdout.split_whitespace().last().unwrap().to_owned()
}

fn start_node(directory: &Path, name: &str) -> Process {
    Process::spawn_command(directory, &format!("node --dir {name}"))
}

fn launch_members(directory: &Path) -> [Process; 4] {
    let chain_id = assemble_genesis(directory, MEMBERS.into_iter());
    MEMBERS.map(|name| {
        let arguments =
            format!("member join --dir {name} --genesis genesis.toml --chain-id {chain_id}");
        run_command(directory, &arguments).assert_exit(0);
        start_node(directory, name)
    })
}

/// Gives `bank-b`'s systems a credential each, after alice has paid 12.50 to bob. Moves no net funds.
fn check_credentials(directory: &Path) {
    let run_as = |name: &str, arguments: &str| run_command(&directory.join(name), arguments);
    for (name, scope) in [
        ("stranger", ""),
        ("ledger", "read-own"),
        ("payroll", "submit"),
        ("auditor", "read-all"),
        ("treasury", "submit,read-own"),
    ] {
        let system = directory.join(name);
        fs::create_dir_all(system.join("keys")).unwrap();
        fs::copy(directory.join("genesis.toml"), system.join("genesis.toml")).unwrap();
        fs::copy(
            directory.join("bank-b/keys/bob.key"),
            system.join("keys/bob.key"),
        )
        .unwrap();
        let mut config = String::new();
        if !scope.is_empty() {
            let arguments =
                format!("credential issue {name} --scope {scope} --out ../{name}/credential.pem");
            run_as("bank-b", &arguments).assert_exit(0);
            config = "credential = \"credential.pem\"".to_owned();
        }
        fs::write(system.join("client.toml"), config).unwrap();
    }
    // The payee is at another bank, and the amount is more than bob has.
    fs::write(
        directory.join("treasury/rent.csv"),
        "payer,payee,amount\nbob,alice,500.00\n",
    )
    .unwrap();
    let pay = "pay --from bob --to bob --amount 1";
    for (name, arguments, exit_code, expected) in [
        ("stranger", "statement alice", 1, "presented no credential"),
        ("stranger", pay, 1, "presented no credential"),
        ("ledger", "statement bob", 0, "payment,alice,12.50,12.50"),
        ("ledger", "statement alice", 1, "cannot read account alice"),
        ("ledger", pay, 4, "lacks the scope submit"),
        (
            "treasury",
            "pay-file rent.csv --batch-id rent",
            3,
            "insufficient_funds",
        ),
        (
            "treasury",
            "pay --from bob --to bob --amount 1 --reference r1",
            0,
            "settled",
        ),
        ("treasury", "lookup --reference r1", 0, "settled"),
        ("payroll", pay, 0, "settled"),
        ("payroll", "balance bob", 1, "cannot read account bob"),
        ("auditor", "statement alice", 0, "issue,issuer-eur,100.00"),
        (
            "auditor",
            "credential issue mine --scope submit",
            1,
            "no key of a member bank",
        ),
        (
            "bank-b",
            "credential issue ledger --scope submit",
            1,
            "was issued before",
        ),
        ("bank-b", "credential list", 0, "scope read-own"),
        ("bank-b", "credential revoke auditor", 0, "settled"),
    ] {
        run_as(name, arguments)
            .assert_exit(exit_code)
            .assert_contains(expected);
    }
    let log = run_as("ledger", "log --transactions")
        .assert_exit(0)
        .assert_contains("12.50");
    assert!(!log.stdout.contains("100.00"), "{log:?}");
    wait_until("the revocation is in force", || {
        run_as("auditor", "balance bob")
            .stderr
            .contains("has revoked")
    });
}

#[test]
fn four_members_launch_pay_and_replace_a_lost_disk() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    initialize_members(directory, "--issue EUR:2");
    let mut nodes = launch_members(directory);

    let run_as = |name: &str, arguments| run_command(&directory.join(name), arguments);
    run_as("bank-a", "account open alice").assert_exit(0);
    run_as("bank-b", "account open bob").assert_exit(0);
    run_as("bank-a", "issue alice --amount 100").assert_exit(0);
    run_as("bank-a", "pay --from alice --to bob --amount 12.50").assert_exit(0);
    run_as("bank-b", "issue bob --amount 100")
        .assert_exit(1)
        .assert_contains("no key for account issuer-eur");

    check_credentials(directory);

    nodes[1].stop_with(Signal::KILL);
    fs::remove_dir_all(directory.join("bank-b/data")).unwrap();
    nodes[1] = start_node(directory, "bank-b");
    run_as("bank-b", "pay --from bob --to alice --amount 2.50").assert_exit(0);
    // From here on, every quorum includes the member that lost its disk.
    assert!(nodes[3].stop_with(Signal::TERM).success());
    run_as("bank-b", "pay --from bob --to alice --amount 1").assert_exit(0);
    run_as("bank-b", "balance bob")
        .assert_exit(0)
        .assert_contains("bob: 9.00 EUR");
    assert!(nodes[1].stop_with(Signal::TERM).success());
    run_command(directory, "audit --genesis genesis.toml bank-b").assert_exit(0);
}

#[test]
fn payment_step_of_the_manual_works_with_two_currencies() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    initialize_members(directory, "--issue CHF:2 --issue EUR:2");
    let _nodes = launch_members(directory);
    let manual = include_str!("../../../docs/launch.md");
    let (_, section) = manual.split_once("## 5. Open accounts and pay").unwrap();
    let mut last_output = String::new();
    for line in section.split("```").nth(1).unwrap().lines().skip(1) {
        let arguments = line.strip_prefix("vatrena ").unwrap();
        last_output = run_command(directory, arguments).assert_exit(0).stdout;
    }
    assert!(last_output.contains("bob: 12.50 EUR"), "{last_output}");
}

#[test]
fn the_genesis_file_is_deterministic_and_checked() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    initialize_members(directory, "--issue EUR:2");
    let read_file = |name| fs::read_to_string(directory.join(name)).unwrap();
    for name in [
        "bank-a/node.key",
        "bank-a/transport.key",
        "bank-a/keys/bank-a.key",
        "bank-a/keys/issuer-eur.key",
    ] {
        assert_eq!(
            fs::metadata(directory.join(name))
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
    }
    let chain_id = assemble_genesis(directory, MEMBERS.into_iter());
    let genesis = read_file("genesis.toml");
    assemble_genesis(directory, MEMBERS.into_iter().rev());
    assert_eq!(read_file("genesis.toml"), genesis);

    let assert_error = |arguments: &str, exit_code, expected| {
        run_command(directory, arguments)
            .assert_exit(exit_code)
            .assert_contains(expected);
    };
    let assemble_all = format_assemble_command(MEMBERS.into_iter());
    assert_error(&assemble_all.replace("--delta-ms 50", ""), 2, "--delta-ms");
    assert_error(
        &format!("{assemble_all} bank-b/descriptor.toml"),
        1,
        "twice",
    );
    assert_error(
        &format_assemble_command(MEMBERS.into_iter().skip(1)),
        1,
        "no member issues a currency",
    );
    assert_error(
        "member init --dir bank-a --name bank-a --host 127.0.0.1",
        1,
        "cannot create key file",
    );

    let other_chain_id = assemble_genesis(directory, MEMBERS.into_iter().take(3));
    let join = "member join --dir bank-d --genesis genesis.toml --chain-id";
    assert_error(&format!("{join} {chain_id}"), 1, "has chain id");
    assert_error(
        &format!("{join} {other_chain_id}"),
        1,
        "does not list bank-d",
    );

    for (original, replacement, expected) in [
        (
            "BANKDE03",
            "BANKDE02",
            "both bank-c and bank-d the routing id",
        ),
        ("DE??10000003", "DE??1", "accounts that start with"),
        ("127.0.0.1:", "127.0.0.1;", "expected HOST:PORT"),
    ] {
        fs::write(
            directory.join("genesis.toml"),
            genesis.replace(original, replacement),
        )
        .unwrap();
        assert_error("genesis show genesis.toml", 1, expected);
    }
    fs::write(
        directory.join("genesis.toml"),
        genesis.replace("BANKDE03", "BANKDE09"),
    )
    .unwrap();
    let shown = run_command(directory, "genesis show genesis.toml")
        .assert_exit(0)
        .stdout;
    let changed_chain_id = shown.split_whitespace().last().unwrap();
    assert_error(
        &format!("{join} {changed_chain_id}"),
        1,
        "does not give bank-d the routing ids",
    );

    let changed = read_file("bank-c/descriptor.toml").replace("127.0.0.1", "127.0.0.2");
    fs::write(directory.join("bank-c/descriptor.toml"), changed).unwrap();
    assert_error(&assemble_all, 1, "changed after it was signed");
}

#[test]
fn connections_are_authenticated_by_the_transport_key_and_not_by_the_voting_key() {
    let devnet = Devnet::start(1);
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let validator = &genesis.validators[0];
    let transport_key = validator.transport_key.unwrap();
    for (key, timeout_s, exit_code) in [(transport_key, 30, 0), (validator.key, 1, 1)] {
        let address = &validator.api_address;
        let config = format!("followers = [{{ key = \"{key}\", api_address = \"{address}\" }}]");
        devnet.write_file("pinned.toml", config);
        let arguments = format!("balance alice --config pinned.toml --timeout {timeout_s}");
        devnet.run_command(&arguments).assert_exit(exit_code);
    }

    let mut changed = genesis.clone();
    changed.validators[0].transport_key = None;
    assert_ne!(changed.compute_chain_id(), genesis.compute_chain_id());
    let chain_id = changed.compute_chain_id();
    changed
        .validators
        .iter_mut()
        .for_each(|validator| validator.encryption_key = None);
    assert_ne!(changed.compute_chain_id(), chain_id);
    for (version, key, expected) in [
        (3, transport_key, "requires version 4"),
        (4, validator.key, "twice"),
    ] {
        (changed.version, changed.validators[0].transport_key) = (version, Some(key));
        let error = changed.validate_fields().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }

    devnet.write_file(
        "validator-0/transport.key",
        devnet.read_file("validator-0/node.key"),
    );
    (devnet.run_command("node --dir validator-0"))
        .assert_exit(1)
        .assert_contains("expected the transport key");
}

#[test]
fn a_new_currency_has_the_minor_unit_of_iso_4217() {
    let directory = tempfile::tempdir().unwrap();
    let initialize_member = |options: &str| {
        let arguments = format!("member init --dir bank --name bank --host 127.0.0.1 {options}");
        run_command(directory.path(), &arguments)
    };
    for currency in ["JPY:2", "KWD:2", "EUR:0", "EUX:2"] {
        (initialize_member(&format!("--issue {currency}")).assert_exit(1))
            .assert_contains("ISO 4217");
    }
    initialize_member("--issue JPY --issue KWD --issue USD:6 --nonstandard-currency")
        .assert_exit(0);
    let output = run_command(
        directory.path(),
        &format_assemble_command(["bank"].into_iter()),
    );
    (output.assert_exit(0))
        .assert_contains("JPY: 0 decimals")
        .assert_contains("KWD: 3 decimals")
        .assert_contains("warning: USD has 6 decimals");
}

#[test]
fn a_new_member_gets_an_explicit_time_zone() {
    let directory = tempfile::tempdir().unwrap();
    for (name, option, expected) in [
        ("bank-a", "", "Asia/Tokyo"),
        ("bank-b", "--time-zone Europe/Berlin", "Europe/Berlin"),
    ] {
        let arguments = format!("member init --dir {name} --name {name} --host 127.0.0.1 {option}");
        let mut command = harness::create_command(directory.path(), &arguments);
        harness::Output::capture_command(command.env("TZ", "Asia/Tokyo")).assert_exit(0);
        let config = fs::read_to_string(directory.path().join(name).join("client.toml")).unwrap();
        assert!(
            config.contains(&format!("time_zone = \"{expected}\"")),
            "{config}"
        );
    }
}
