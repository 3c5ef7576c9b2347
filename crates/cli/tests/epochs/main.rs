//! Changes of a running network, following `docs/epochs.md`.

#[path = "../harness/mod.rs"]
mod harness;
mod planned_stops;
mod suspensions;
mod upgrades;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Output, PORTS_PER_NODE, Process, Signal, reserve_ports, run_command, wait_until};
use tempfile::TempDir;
use vatrena_client::{
    ClientGroup, ClientOptions, Credential, Grant, proto::GetChangesRequest, transport::Endpoint,
};
use vatrena_keys::file::read_secret_key;
use vatrena_node::config::read_genesis;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Digest, Operation, Outcome, SecretKey, Transaction, TransactionBody};

const PAYER_COUNT: u64 = 8;

/// Members that share no secret, each with its directory and its process.
struct Network {
    processes: BTreeMap<String, Process>,
    chain_id: String,
    directory: TempDir,
}

impl Network {
    /// Launches `members`. The first issues EUR, and holds the accounts of alice and bob.
    fn launch(members: &[&str]) -> Self {
        let mut network = Self {
            processes: BTreeMap::new(),
            chain_id: String::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        let mut assemble = "genesis assemble --name clearing --delta-ms 50".to_owned();
        for member in members {
            network.initialize_member(
                member,
                if *member == members[0] {
                    "--issue EUR:2"
                } else {
                    ""
                },
            );
            assemble += &format!(" {member}/descriptor.toml");
        }
        let output = network.run(&assemble);
        network.chain_id = output.stdout.split_whitespace().last().unwrap().to_owned();
        for member in members {
            network.join_member(member, "genesis.toml");
        }
        for command in [
            "account open alice",
            "account open bob",
            "issue alice --amount 1000000",
        ] {
            network.run_as(members[0], command).assert_exit(0);
        }
        network
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> Output {
        run_command(self.get_path(), arguments).assert_exit(0)
    }

    fn run_as(&self, member: &str, arguments: &str) -> Output {
        run_command(&self.get_path().join(member), arguments)
    }

    fn initialize_member(&self, member: &str, options: &str) {
        let port = reserve_ports(PORTS_PER_NODE);
        self.run(&format!(
            "member init --dir {member} --name {member} --host 127.0.0.1 --base-port {port} {options}"
        ));
    }

    fn join_member(&mut self, member: &str, genesis: &str) {
        let chain_id = &self.chain_id;
        self.run(&format!(
            "member join --dir {member} --genesis {genesis} --chain-id {chain_id}"
        ));
        self.start_node(member);
    }

    fn start_node(&mut self, name: &str) {
        let process = Process::spawn_command(self.get_path(), &format!("node --dir {name}"));
        self.processes.insert(name.to_owned(), process);
    }

    #[track_caller]
    fn stop_node(&mut self, name: &str) {
        let status = self
            .processes
            .get_mut(name)
            .unwrap()
            .stop_with(Signal::TERM);
        assert!(status.success(), "{name} ended with {status}");
        self.processes.remove(name);
    }

    fn generate_key(&self, path: &str) -> String {
        self.run(&format!("key generate {path}"))
            .stdout
            .trim()
            .to_owned()
    }

    #[track_caller]
    fn apply_change(&self, options: &str, members: &[&str]) -> Output {
        let members: Vec<_> = (members.iter())
            .map(|&member| (member, format!("{member}/client.toml")))
            .collect();
        submit_change(
            self.get_path(),
            &prepare_change(self.get_path(), options, &members),
        )
    }

    /// Starts the node of a member that a change has added.
    fn start_added_member(&mut self, member: &str) {
        self.run("change export --config bank-a/client.toml --output current.toml");
        self.join_member(member, "current.toml");
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (name, process) in &self.processes {
                eprintln!("{name}:\n{}", process.read_output());
            }
        }
    }
}

fn sign_cent_payment(chain_id: Digest, sequence: u64, key: &SecretKey) -> Transaction {
    let body = TransactionBody {
        chain_id,
        key: key.get_public_key(),
        payer: parse_account("alice"),
        sequence,
        expires_at_ms: u64::MAX,
        operation: Operation::Pay {
            payee: parse_account("bob"),
            currency: get_euro(),
            amount: 1,
        },
    };
    Transaction::sign_body(body, &[], key).unwrap()
}

/// Clients of the Rust library that know only the first genesis file, and pay 0.01 to bob until stopped.
struct Payers {
    settled_count: Arc<AtomicU64>,
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<Duration>,
}

impl Payers {
    fn start(directory: &Path, keys: &str, member: &str) -> Self {
        let genesis = read_genesis(&directory.join("genesis.toml")).unwrap();
        let read_key =
            |name| read_secret_key(&directory.join(format!("{keys}/{name}.key"))).unwrap();
        let (chain_id, key) = (genesis.compute_chain_id(), read_key("alice"));
        let grant = Grant::create_unrestricted(chain_id, parse_account(member));
        let credential = Credential::issue_in_memory(grant, &[read_key(member)]);
        let (settled_count, is_stopping) =
            (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (count, stop) = (settled_count.clone(), is_stopping.clone());
        let pay_until_stopped = async move {
            let group = ClientGroup::new(&genesis).with_credential(credential);
            let next_sequence = AtomicU64::new(1);
            let payers = (0..PAYER_COUNT).map(async |_| {
                let client = group.create_client(ClientOptions {
                    timeout: Duration::from_secs(100),
                    ..ClientOptions::default()
                });
                let mut longest_wait = Duration::ZERO;
                while !stop.load(Relaxed) {
                    let payment =
                        sign_cent_payment(chain_id, next_sequence.fetch_add(1, Relaxed), &key);
                    let started_at = Instant::now();
                    let mut submission = client.submit(payment);
                    let settled = submission.wait_for_settlement().await.unwrap().clone();
                    longest_wait = longest_wait.max(started_at.elapsed());
                    assert_eq!(settled.get_outcome(), Outcome::Settled);
                    settled
                        .receipt
                        .verify_receipt(group.get_committee())
                        .unwrap();
                    count.fetch_add(1, Relaxed);
                }
                longest_wait
            });
            futures_util::future::join_all(payers)
                .await
                .into_iter()
                .max()
                .unwrap()
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        Self {
            settled_count,
            is_stopping,
            thread: std::thread::spawn(move || runtime.block_on(pay_until_stopped)),
        }
    }

    #[track_caller]
    fn wait_for_payments(&self) {
        let expected_count = self.settled_count.load(Relaxed) + 2 * PAYER_COUNT;
        wait_until("further payments settle", || {
            assert!(!self.thread.is_finished(), "a payment has failed");
            self.settled_count.load(Relaxed) >= expected_count
        });
    }

    /// Returns the number of settled payments.
    fn stop(self) -> u64 {
        self.is_stopping.store(true, Relaxed);
        println!("longest wait: {:?}", self.thread.join().unwrap());
        self.settled_count.load(Relaxed)
    }
}

/// The control thread may finish its start-up before the node logs that it has started.
fn is_voting(process: &Process, epoch: u64) -> bool {
    let output = process.read_output();
    let last_run = output.rsplit("entering an epoch").next().unwrap();
    last_run.contains(&format!("epoch={epoch}")) && last_run.contains("start-up finished")
}

fn read_minor_units(output: Output) -> u64 {
    let balance = &output.assert_exit(0).parse_json()["balance"];
    balance.as_str().unwrap().replace('.', "").parse().unwrap()
}

#[test]
fn every_validator_is_replaced_while_clients_pay() {
    let mut network = Network::launch(&["bank-a", "bank-b", "bank-c", "bank-d", "bank-e"]);
    let pay = "pay --from alice --to alice --amount 1 --receipt";
    network
        .run_as("bank-a", &format!("{pay} ../first.receipt"))
        .assert_exit(0);
    let payers = Payers::start(network.get_path(), "bank-a/keys", "bank-a");
    payers.wait_for_payments();

    network.initialize_member("bank-f", "--issue USD:2");
    let add = "--add-member bank-f/descriptor.toml --suspend bank-f";
    network.apply_change(add, &["bank-a", "bank-b", "bank-c"]);
    network.start_added_member("bank-f");
    (network.apply_change("--resume bank-f", &["bank-a", "bank-b", "bank-c"]))
        .assert_contains("epoch 2: 6 validators, quorum 4");
    for command in [
        "account open carol --currency USD",
        "issue carol --amount 5",
    ] {
        network.run_as("bank-f", command).assert_exit(0);
    }
    payers.wait_for_payments();

    let majority = ["bank-a", "bank-b", "bank-c", "bank-f"];
    let key = network.generate_key("bank-b/node-2.key");
    let transport_key = network.generate_key("bank-b/transport-2.key");
    // bank-b misses the change that makes its peers refuse its keys.
    network.stop_node("bank-b");
    let options = format!("--validator-key bank-b={key} --transport-key bank-b={transport_key}");
    network.apply_change(&options, &majority);
    network.start_node("bank-b");
    wait_until("bank-b votes with its new key", || {
        is_voting(&network.processes["bank-b"], 3)
    });
    payers.wait_for_payments();

    // The node of bank-e keeps running.
    network.apply_change("--remove bank-e", &majority);
    (network.run_as("bank-e", "balance bob").assert_exit(1)).assert_contains("bank-e is removed");
    (network.apply_change("--set delta_ms=100", &majority[..3]))
        .assert_contains("5 validators, quorum 3, 2 faulty tolerated, delta_ms 100");
    payers.wait_for_payments();

    // Each remaining founder moves to a new host with new keys and an empty disk.
    for members in [["bank-a", "bank-b"], ["bank-c", "bank-d"]] {
        let mut options = String::new();
        for member in members {
            let (host, port) = (format!("{member}-new"), reserve_ports(PORTS_PER_NODE));
            network.run(&format!(
                "member init --dir {host} --name {member} --host 127.0.0.1 --base-port {port}"
            ));
            let show_key = |name| network.run(&format!("key show {host}/{name}.key")).stdout;
            options += &format!(
                " --validator-key {member}={} --transport-key {member}={} --address {member}=127.0.0.1:{port}",
                show_key("node"),
                show_key("transport")
            );
        }
        network.apply_change(&options, &majority[..3]);
        for member in members {
            let mut retired = network.processes.remove(member).unwrap();
            retired.stop_with(Signal::TERM);
            let export = format!(
                "change export --config bank-a/client.toml --output {member}-new/genesis.toml"
            );
            network.run(&export);
            network.start_node(&format!("{member}-new"));
        }
        payers.wait_for_payments();
    }
    network.stop_node("bank-e");
    payers.wait_for_payments();

    let settled_count = payers.stop();
    network
        .run_as("bank-a", &format!("{pay} ../last.receipt"))
        .assert_exit(0);
    let balance = read_minor_units(network.run_as("bank-a", "balance --json bob"));
    assert_eq!(balance, settled_count);
    (network.run_as("bank-a", "change list").assert_exit(0)).assert_contains("epoch 7 began");
    network.run_as("bank-a", "log").assert_exit(0);
    // The present validators certify feeds and absences over the blocks of all epochs.
    (network.run_as("bank-a", "statement bob").assert_exit(0))
        .assert_contains(&format!("{settled_count} entries; opening balance 0.00"));
    (network.run_as("bank-f", "feed").assert_exit(0)).assert_contains("issues 5.00 USD to carol");
    (network.run_as("bank-a", "lookup --payer bob --sequence 999")).assert_exit(4);
    for genesis in ["genesis.toml", "bank-d-new/genesis.toml"] {
        for receipt in ["first.receipt", "last.receipt"] {
            network.run(&format!("verify --genesis {genesis} {receipt}"));
        }
    }
    for name in ["bank-f", "bank-a-new"] {
        network.stop_node(name);
        let summary = network
            .run(&format!("audit --json --genesis genesis.toml {name}"))
            .parse_json();
        assert!(
            summary["settled_count"].as_u64().unwrap() > settled_count,
            "{summary}"
        );
    }
}

/// The members of a devnet, whose keys are all in one directory.
fn list_devnet_members(cluster: &Cluster) -> Vec<String> {
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    (genesis
        .validators
        .iter()
        .map(|validator| validator.name.to_string()))
    .collect()
}

fn prepare_devnet_change(cluster: &Cluster, options: &str, members: &[String]) -> String {
    let members: Vec<_> = (members.iter())
        .map(|member| (member.as_str(), "client.toml".to_owned()))
        .collect();
    prepare_change(&cluster.get_path(""), options, &members)
}

#[test]
fn lost_keys_are_replaced_and_bad_changes_are_refused() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    let members = list_devnet_members(&cluster);
    let (first, second, third) = (&members[0], &members[1], &members[2]);
    let generate_key = |path: &str| {
        let output = cluster
            .run_command(&format!("key generate {path}"))
            .assert_exit(0);
        output.stdout.trim().to_owned()
    };
    let [member_key, issuer_key, dollar_key] =
        ["member.key", "issuer.key", "keys/issuer-usd.key"].map(generate_key);
    let old_key = cluster.read_key("validator-1");
    for (options, expected) in [
        (String::new(), "changes nothing"),
        ("--set delta_ms=0".to_owned(), "delta_ms is 0"),
        ("--set delta_ms=1".to_owned(), "lowers delta_ms"),
        (
            "--set max_clock_skew_ms=1".to_owned(),
            "lowers max_clock_skew_ms",
        ),
        ("--set delta_ms=5000".to_owned(), "startup_timeout_ms"),
        ("--remove nobody".to_owned(), "nobody is not a member"),
        (
            format!("--account-key alice={member_key}"),
            "neither a member nor an issuer",
        ),
        (
            format!("--validator-key {first}={old_key}"),
            "cannot be used again",
        ),
        (format!("--add-currency EUR:2={dollar_key}"), "twice"),
        (
            format!("--remove {first} --remove {second} --remove {third}"),
            "no live quorum",
        ),
        (
            format!("--validator-key {first}={member_key} --validator-key {second}={issuer_key}"),
            "no live quorum",
        ),
    ] {
        let propose = format!("change propose --output change.toml {options}");
        (cluster.run_command(&propose).assert_exit(1)).assert_contains(expected);
    }

    let options = format!(
        "--account-key {third}={member_key} --account-key issuer-eur={issuer_key} \
         --add-currency USD:2={dollar_key} --quota {second}=7"
    );
    let submit = prepare_devnet_change(&cluster, &options, &members[..1]);
    (cluster.run_command(&submit).assert_exit(1)).assert_contains("the change needs 2");
    fs::rename(
        cluster.get_path(format!("{first}.approval")),
        cluster.get_path("stale.approval"),
    )
    .unwrap();
    let submit = prepare_devnet_change(&cluster, &options, &members[..2]);
    (cluster
        .run_command(&format!("{submit} stale.approval"))
        .assert_exit(1))
    .assert_contains("approves something other than");
    (cluster
        .run_command("change inspect change.toml")
        .assert_exit(0))
    .assert_contains("whose holder can then issue EUR");
    submit_change(&cluster.get_path(""), &submit);
    // A repetition only reports it.
    submit_change(&cluster.get_path(""), &submit);

    (cluster.run_command("issue alice --amount 1").assert_exit(1))
        .assert_contains("not the current key");
    for (source, account) in [("member.key", third.as_str()), ("issuer.key", "issuer-eur")] {
        fs::rename(
            cluster.get_path(source),
            cluster.get_path(format!("keys/{account}.key")),
        )
        .unwrap();
    }
    for command in [
        "issue alice --amount 1",
        &format!("account open dave --currency USD --member {third}"),
        "issue dave --amount 2.50",
    ] {
        cluster.run_command(command).assert_exit(0);
    }

    cluster.stop_node("validator-2", Signal::KILL);
    let submit = prepare_devnet_change(&cluster, &format!("--remove {second}"), &members[..2]);
    (cluster.run_command(&submit).assert_exit(1))
        .assert_contains(&format!("these are not: {third}; nothing was sent"));
    cluster.assert_passes_audit("validator-0");
}

/// An active member does not mark itself: its node cannot tell a resumption from one that it had forgotten.
#[test]
fn added_member_that_loses_its_disk_does_not_count_as_new() {
    let mut cluster = Cluster::create_stopped(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    let members = list_devnet_members(&cluster);
    let apply_change = |cluster: &Cluster, options| {
        let submit = prepare_devnet_change(cluster, options, &members);
        submit_change(&cluster.get_path(""), &submit);
    };
    let port = reserve_ports(PORTS_PER_NODE);
    cluster
        .run_command(&format!(
            "member init --dir added --name added --host 127.0.0.1 --base-port {port}"
        ))
        .assert_exit(0);
    apply_change(
        &cluster,
        "--add-member added/descriptor.toml --suspend added",
    );
    cluster
        .run_command("change export --output current.toml")
        .assert_exit(0);
    let chain_id = read_genesis(&cluster.get_path("genesis.toml"))
        .unwrap()
        .compute_chain_id();
    cluster
        .run_command(&format!(
            "member join --dir added --genesis current.toml --chain-id {chain_id}"
        ))
        .assert_exit(0);
    // A node that seems to be short of disk space does not fetch the older log.
    cluster.edit_config("added", |config| config.min_free_disk_mib = Some(1 << 30));
    let start_by_transfer = |cluster: &mut Cluster| {
        let height = cluster.read_status("validator-0").unwrap().finalized.height;
        for name in cluster.list_validators() {
            cluster.wait_for_report(&name, "a snapshot", |report| {
                report.snapshot_height > height
            });
        }
        cluster.start_node("added");
        cluster.wait_for_report("added", "a transferred state", |report| {
            report.certified_height > height && report.missing_heights.is_some()
        });
    };
    let wal_directory = cluster.get_path("added/data/wal");
    start_by_transfer(&mut cluster);
    apply_change(&cluster, "--resume added");
    assert!(wal_directory.exists(), "the first start is not confirmed");

    cluster.stop_node("added", Signal::KILL);
    fs::remove_dir_all(cluster.get_path("added/data")).unwrap();
    start_by_transfer(&mut cluster);
    cluster.wait_for_report("added", "that it runs consensus", |report| {
        report.control.is_some()
    });
    let log = cluster.stop_node("added", Signal::TERM);
    assert!(
        log.contains("has no write-ahead log"),
        "the lost disk is marked as complete"
    );
}

#[test]
fn change_is_learned_from_a_validator_whose_transport_key_it_replaces() {
    let mut cluster = Cluster::create_stopped(5);
    let (members, validators) = (list_devnet_members(&cluster), cluster.list_validators());
    for name in &validators {
        cluster.edit_config(name, |config| config.anonymous_access = false);
    }
    (validators[..4].iter()).for_each(|name| cluster.start_node(name));
    let retired_key = read_secret_key(&cluster.get_path("validator-0/transport.key")).unwrap();
    let output = cluster.run_command("key generate validator-0/transport-2.key");
    let options = format!("--transport-key {}={}", members[0], output.stdout.trim());
    let submit = prepare_devnet_change(&cluster, &options, &members[..3]);
    submit_change(&cluster.get_path(""), &submit);
    let wait_for_epoch = |cluster: &Cluster, name: &str, epoch: u64| {
        cluster.wait_for_report(name, "the epoch", |report| report.epoch == epoch);
    };
    wait_for_epoch(&cluster, &validators[0], 1);
    for name in &validators[1..4] {
        cluster.stop_node(name, Signal::KILL);
    }
    cluster.start_node(&validators[4]);
    wait_for_epoch(&cluster, &validators[4], 1);

    // The retired key reads the change that retires it, and no later one.
    (validators[1..4].iter()).for_each(|name| cluster.start_node(name));
    let submit = prepare_devnet_change(&cluster, "--set window_rounds=40", &members[..3]);
    submit_change(&cluster.get_path(""), &submit);
    wait_for_epoch(&cluster, &validators[1], 2);
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let grant = Grant::create_unrestricted(genesis.compute_chain_id(), parse_account(&members[0]));
    let peer = &genesis.validators[1];
    let mut endpoint = Endpoint::new(peer.get_transport_key(), &peer.api_address);
    endpoint.set_credential(Credential::issue_in_memory(grant, &[retired_key]));
    let response = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut rpc_client = endpoint.connect().await.unwrap();
        (rpc_client.get_changes(GetChangesRequest { after_epoch: 0 })).await
    });
    assert_eq!(response.unwrap().get_ref().changes.len(), 1);
}
