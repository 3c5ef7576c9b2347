//! Which directories `member join` marks as a first start, and the other steps of a launch.

use std::{fs, io::Write, path::Path, process::Command};

use tempfile::TempDir;
use vatrena_consensus::WalRecord;

use super::*;
use crate::harness::{Process, create_command, run_command, wait_until};

const MEMBERS: [&str; 3] = ["bank-a", "bank-b", "bank-c"];

/// The members' directories and the genesis file, before any member has joined.
struct Launch {
    directory: TempDir,
    chain_id: String,
}

impl Launch {
    fn initialize_members() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut assemble = "genesis assemble --name clearing --delta-ms 50".to_owned();
        for (name, issue) in MEMBERS.into_iter().zip(["--issue EUR:2", "", ""]) {
            let port = reserve_ports(PORTS_PER_NODE);
            let init = format!(
                "member init --dir {name} --name {name} --host 127.0.0.1 --base-port {port} {issue}"
            );
            run_command(directory.path(), &init).assert_exit(0);
            assemble += &format!(" {name}/descriptor.toml");
        }
        let output = run_command(directory.path(), &assemble).assert_exit(0);
        let chain_id = output.stdout.split_whitespace().last().unwrap().to_owned();
        Self {
            directory,
            chain_id,
        }
    }

    fn run_command(&self, arguments: &str) -> Output {
        run_command(self.directory.path(), arguments)
    }

    fn run_shell(&self, script: &str) {
        let mut command = Command::new("bash");
        command.args(["-ec", script]).current_dir(&self.directory);
        Output::capture_command(&mut command).assert_exit(0);
    }

    fn join_network(&self, name: &str, options: &str) -> Output {
        let chain_id = &self.chain_id;
        self.run_command(&format!(
            "member join --dir {name} --chain-id {chain_id} {options}"
        ))
    }

    fn start_node(&self, name: &str) -> Process {
        Process::spawn_command(self.directory.path(), &format!("node --dir {name}"))
    }

    /// Starts and stops a node without its peers, and returns whether its write-ahead log lacks the mark.
    fn has_lost_data(&self, name: &str) -> bool {
        let mut node = self.start_node(name);
        wait_until("the node starts", || {
            node.read_output().contains("the node has started")
        });
        node.stop_with(Signal::TERM);
        let wal_directory = self.directory.path().join(name).join("data/wal");
        let (_, records) = vatrena_storage::Wal::open(&wal_directory).unwrap();
        let records = records
            .iter()
            .map(|record| WalRecord::decode_record(record).unwrap());
        WalRecord::shows_lost_data(&Vec::from_iter(records))
    }

    fn open_account(&self) {
        let open = "account open alice --currency EUR --config bank-a/client.toml --timeout 100";
        self.run_command(open).assert_exit(0);
    }
}

#[test]
fn join_does_not_mark_a_restored_backup_or_an_emptied_directory() {
    let launch = Launch::initialize_members();
    launch.run_shell("cp -a bank-b backup");
    for restore in [
        "rm -r bank-b/{data,genesis.toml}",
        "rm -r bank-b/{data,genesis.toml}; cp -a backup/. bank-b",
        "rm -r bank-b; cp -a backup bank-b",
    ] {
        (launch.join_network("bank-b", "--genesis genesis.toml")).assert_exit(0);
        launch.run_shell(restore);
        let output = launch
            .join_network("bank-b", "--genesis genesis.toml")
            .assert_exit(0);
        assert!(launch.has_lost_data("bank-b"), "marked after: {restore}");
        output.assert_contains("does not mark a first start");
    }
}

#[test]
fn join_does_not_mark_a_key_that_has_run_without_it() {
    let launch = Launch::initialize_members();
    launch.run_shell("cp genesis.toml bank-b");
    assert!(launch.has_lost_data("bank-b"));
    launch.run_shell("rm -r bank-b/{data,genesis.toml}");
    (launch.join_network("bank-b", "--genesis genesis.toml")).assert_exit(0);
    assert!(launch.has_lost_data("bank-b"));
}

#[test]
fn join_marks_a_directory_that_already_has_the_genesis_file() {
    let launch = Launch::initialize_members();
    launch.run_shell("cp genesis.toml bank-b");
    (launch.join_network("bank-b", "--genesis bank-b/genesis.toml")).assert_exit(0);
    assert!(!launch.has_lost_data("bank-b"));
}

#[test]
fn first_start_option_works_only_until_the_network_has_run() {
    let launch = Launch::initialize_members();
    let first_start = "--genesis genesis.toml --first-start";
    let mut nodes = MEMBERS.map(|name| {
        (launch.join_network(name, "--genesis genesis.toml")).assert_exit(0);
        launch.run_shell(&format!("rm -r {name}/data"));
        launch.join_network(name, first_start).assert_exit(0);
        launch.start_node(name)
    });
    launch.open_account();

    nodes[1].stop_with(Signal::TERM);
    // A node's host has no account keys.
    launch.run_shell("rm -r bank-b/{data,keys,client.toml}");
    (launch.join_network("bank-b", first_start).assert_exit(1))
        .assert_contains("the network has finalized a block");
    // Without a running peer, the node's own log is the proof.
    nodes[0].stop_with(Signal::TERM);
    nodes[2].stop_with(Signal::TERM);
    launch.run_shell("rm -r bank-a/data/wal");
    launch.join_network("bank-a", first_start).assert_exit(1);
    assert!(launch.has_lost_data("bank-a") && launch.has_lost_data("bank-b"));
}

#[test]
fn first_start_option_is_refused_after_a_recovery_that_the_genesis_file_lacks() {
    let launch = Launch::initialize_members();
    let nodes = MEMBERS.map(|name| {
        (launch.join_network(name, "--genesis genesis.toml")).assert_exit(0);
        launch.start_node(name)
    });
    launch.open_account();
    let mut decide = "recovery decide --genesis genesis.toml --output decision".to_owned();
    for (name, mut node) in MEMBERS.into_iter().zip(nodes) {
        node.stop_with(Signal::TERM);
        let inspect = format!("recovery inspect --dir {name} --output {name}.report");
        launch.run_command(&inspect).assert_exit(0);
        decide += &format!(" {name}.report");
    }
    launch.run_command(&decide).assert_exit(0);
    let mut nodes = MEMBERS.map(|name| {
        (launch.run_command(&format!("recovery apply --dir {name} decision"))).assert_exit(0);
        launch.start_node(name)
    });
    // Every proof that the validators then offer is signed for the recovery.
    let directory = launch.directory.path();
    let members = MEMBERS.map(|name| (name, format!("{name}/client.toml")));
    submit_change(
        directory,
        &prepare_change(directory, "--quota bank-a=32", &members),
    );
    wait_until("the node records the change", || {
        directory.join("bank-a/known-changes").exists()
    });
    nodes[1].stop_with(Signal::TERM);
    launch.run_shell("rm -rf bank-b/{data,genesis.toml,known-changes,recovery-decision}");
    (launch
        .join_network("bank-b", "--genesis genesis.toml --first-start")
        .assert_exit(1))
    .assert_contains("--first-start could begin a second chain");
}

#[test]
fn members_launch_another_network_after_one_that_made_a_change() {
    let mut launch = Launch::initialize_members();
    let start_nodes = |launch: &Launch, options: &str| {
        let nodes = MEMBERS.map(|name| {
            launch.join_network(name, options).assert_exit(0);
            launch.start_node(name)
        });
        launch.open_account();
        nodes
    };
    let nodes = start_nodes(&launch, "--genesis genesis.toml");
    let directory = launch.directory.path();
    let members = MEMBERS.map(|name| (name, format!("{name}/client.toml")));
    submit_change(
        directory,
        &prepare_change(directory, "--quota bank-a=32", &members),
    );
    for (name, mut node) in MEMBERS.into_iter().zip(nodes) {
        wait_until("the node records the change", || {
            directory.join(name).join("known-changes").exists()
        });
        node.stop_with(Signal::TERM);
    }
    launch.run_shell("rm -r bank-*/data bank-*/client.toml.*");

    let assemble = "genesis assemble --name second --delta-ms 50 --out second.toml \
        bank-a/descriptor.toml bank-b/descriptor.toml bank-c/descriptor.toml";
    let output = launch.run_command(assemble).assert_exit(0);
    let chain_id = output.stdout.split_whitespace().last().unwrap().to_owned();
    let first_id = std::mem::replace(&mut launch.chain_id, chain_id);
    start_nodes(&launch, "--genesis second.toml --first-start");
    launch.run_shell(&format!("test -s bank-a/known-changes.{first_id}"));
}

#[test]
fn service_that_is_installed_by_the_manual_finalizes_blocks() {
    let manual = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/monitoring.md");
    let manual = fs::read_to_string(manual).unwrap();
    let section = manual.split("## Running as a service").nth(1).unwrap();
    let lines = section.split("```").nth(1).unwrap().lines();
    let script = Vec::from_iter(lines.filter(|line| line.contains("/var/lib/vatrena"))).join("\n");
    let user = format!("{}", rustix::process::getuid().as_raw());
    let launch = Launch::initialize_members();
    let _nodes = MEMBERS.map(|name| {
        (launch.join_network(name, "--genesis genesis.toml")).assert_exit(0);
        let service = format!("service-{name}");
        let script = script.replace("/var/lib/vatrena", &service);
        launch.run_shell(
            &script
                .replace("vatrena", &user)
                .replace("bank-a/", &format!("{name}/")),
        );
        assert!(!launch.has_lost_data(&service));
        launch.start_node(&service)
    });
    launch.open_account();
}

#[test]
fn failed_member_init_can_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let init = "member init --dir bank --name bank --host 127.0.0.1 --issue EUR:2";
    run_command(directory.path(), &format!("{init} --issue EUR:2")).assert_exit(1);
    run_command(directory.path(), init).assert_exit(0);
    let read_key = || fs::read(directory.path().join("bank/node.key")).unwrap();
    let key = read_key();
    run_command(directory.path(), init).assert_exit(1);
    assert_eq!(read_key(), key);
}

#[test]
fn show_and_join_name_the_opening_balances_of_a_genesis_file() {
    let mut launch = Launch::initialize_members();
    let path = launch.directory.path().join("genesis.toml");
    let mut genesis = read_genesis(&path).unwrap();
    genesis.accounts_sha256 = Some(vatrena_types::Digest([7; 32]));
    fs::write(path, genesis.format_toml()).unwrap();
    launch.chain_id = genesis.compute_chain_id().to_string();
    for output in [
        launch.run_command("genesis show genesis.toml"),
        launch.join_network("bank-a", "--genesis genesis.toml"),
    ] {
        (output.assert_exit(0)).assert_contains("accounts.csv whose SHA-256 is 0707");
    }
}

#[test]
fn confirm_clock_creates_no_data_for_another_user() {
    let launch = Launch::initialize_members();
    launch.run_shell("cp genesis.toml bank-a");
    // Root gives the key away. For any other user, the root directory stands for it.
    launch.run_shell("chown 7400 bank-a/node.key || ln -sf / bank-a/node.key");
    (launch
        .run_command("member confirm-clock --dir bank-a")
        .assert_exit(1))
    .assert_contains("which owns the node's key");
    assert!(!launch.directory.path().join("bank-a/data").exists());
}

#[test]
fn probe_needs_no_voting_key() {
    let launch = Launch::initialize_members();
    launch.run_shell("rm bank-a/node.key");
    let mut probes = ["bank-a", "bank-b"].map(|name| {
        let probe = format!(
            "probe --dir {name} --duration-s 1 bank-a/descriptor.toml bank-b/descriptor.toml"
        );
        Process::spawn_command(launch.directory.path(), &probe)
    });
    let status = probes[0].wait_for_exit();
    assert!(status.success(), "{}", probes[0].read_output());
}

#[test]
fn failed_node_exits_while_its_log_is_blocked() {
    let directory = tempfile::tempdir().unwrap();
    let (_reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = create_command(directory.path(), "node --dir absent");
    let mut node = command
        .stderr(std::os::fd::OwnedFd::from(writer))
        .spawn()
        .unwrap();
    wait_until("the node exits", || node.try_wait().unwrap().is_some());
    assert_eq!(node.wait().unwrap().code(), Some(1));
}
