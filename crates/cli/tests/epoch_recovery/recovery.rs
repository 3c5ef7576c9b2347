//! The procedure of `docs/recovery.md`, after most validators have lost their disks.

use std::os::unix::fs::MetadataExt;

use vatrena_node::config::{NodeDirectory, read_genesis};
use vatrena_storage::{BatchStore, BlockStore};
use vatrena_types::{Batch, Digest, Height, testing::TestNetwork};

use super::harness::{PORTS_PER_NODE, reserve_ports};
use super::*;

pub const MAJORITY: [&str; 2] = ["validator-0", "validator-1"];
pub const SURVIVOR: &str = "validator-2";

/// Inspects the nodes `names`, and runs `recovery decide` with `options`.
pub fn decide_recovery(cluster: &Cluster, names: &[String], options: &str) -> Output {
    let mut command = format!("recovery decide --genesis genesis.toml --output decision {options}");
    for name in names {
        cluster
            .run_command(&format!(
                "recovery inspect --dir {name} --output {name}.report"
            ))
            .assert_exit(0);
        command += &format!(" {name}.report");
    }
    cluster.run_command(&command)
}

fn apply_decision(cluster: &Cluster, name: &str) -> Output {
    cluster.run_command(&format!("recovery apply --dir {name} decision"))
}

/// Applies the decision to the client and to the nodes `names`, and starts those.
pub fn start_recovered_nodes(cluster: &mut Cluster, names: &[String]) {
    cluster
        .run_command("recovery apply --genesis genesis.toml decision")
        .assert_exit(0);
    for name in names {
        apply_decision(cluster, name).assert_exit(0);
        cluster.start_node(name);
    }
}

fn recover_validators(cluster: &mut Cluster) -> Output {
    let names = cluster.list_validators();
    let output = decide_recovery(cluster, &names, "").assert_exit(0);
    start_recovered_nodes(cluster, &names);
    output
}

/// Like [`recover_validators`], for reports that `decide` first refuses with `expected_cause`.
fn recover_despite_refusal(cluster: &mut Cluster, expected_cause: &str) -> Output {
    let names = cluster.list_validators();
    decide_recovery(cluster, &names, "")
        .assert_exit(1)
        .assert_contains(expected_cause);
    let output = decide_recovery(cluster, &names, "--abandon-unverified").assert_exit(0);
    start_recovered_nodes(cluster, &names);
    output
        .assert_contains("ABANDONS")
        .assert_contains(expected_cause)
}

/// Asserts that the network settles again in `epoch`, with exactly the payments that led to `expected_balance`.
pub fn assert_network_continues(cluster: &mut Cluster, epoch: u64, expected_balance: &str) {
    cluster
        .processes
        .keys()
        .for_each(|name| wait_for_voter(cluster, name, epoch));
    // A batch that a lane had kept would be ordered before this transaction.
    cluster
        .run_command("account open customer-x --timeout 100")
        .assert_exit(0);
    assert_eq!(read_balance(cluster), expected_balance);
    cluster.run_command(PAY).assert_exit(0);
    let names = Vec::from_iter(cluster.processes.keys().cloned());
    wait_for_later_blocks(cluster);
    names
        .iter()
        .for_each(|name| cluster.assert_passes_audit(name));
}

fn wait_for_later_blocks(cluster: &Cluster) {
    let reports = cluster
        .processes
        .keys()
        .map(|name| cluster.wait_for_report(name, "its height", |_| true));
    let height = reports.map(|report| report.finalized.height).max().unwrap();
    for name in cluster.processes.keys() {
        cluster.wait_for_report(name, "later blocks", |report| {
            report.certified_height >= height + 2 && report.missing_heights.is_none()
        });
    }
}

/// Stops the nodes once each has every payment, and returns the balance of bob.
fn stop_settled_network(cluster: &mut Cluster) -> String {
    let balance = read_balance(cluster);
    wait_for_later_blocks(cluster);
    stop_nodes(cluster);
    balance
}

fn delete_data(cluster: &Cluster, names: &[&str]) {
    names
        .iter()
        .for_each(|name| fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap());
}

fn copy_path(cluster: &Cluster, source: &str, destination: &str) {
    copy_directory(&cluster.get_path(source), &cluster.get_path(destination));
}

/// Stores the headers up to `last_height` of the data directory `source` in `destination`.
fn copy_headers(cluster: &Cluster, source: &str, destination: &str, last_height: Height) {
    let [source, destination] = [source, destination]
        .map(|name| BlockStore::open(cluster.get_path(name).join("blocks")).unwrap());
    for block in Height::iter_range(Height(1)..=last_height)
        .map_while(|height| source.get_block(height).unwrap())
    {
        destination.put_block(&block).unwrap();
    }
    destination.sync_blocks().unwrap();
}

/// Lets the majority settle a payment that does not expire during the test.
fn pay_without_survivor(cluster: &mut Cluster) {
    MAJORITY.iter().for_each(|name| cluster.start_node(name));
    cluster
        .run_command(&format!("{PAY} --deadline 600s"))
        .assert_exit(0);
}

#[test]
fn killed_survivor_of_an_even_committee_continues_and_later_disks_are_replaced_as_usual() {
    let mut cluster = start_cluster(4);
    let balance = read_balance(&cluster);
    wait_for_later_blocks(&cluster);
    cluster
        .run_command("recovery inspect --dir validator-0 --output report")
        .assert_exit(1);
    cluster
        .list_validators()
        .iter()
        .for_each(|name| _ = cluster.stop_node(name, Signal::KILL));
    copy_path(&cluster, "validator-3/data", "backup");
    delete_data(&cluster, &["validator-0", "validator-1", "validator-3"]);
    recover_validators(&mut cluster).assert_contains("it keeps every finalized block");
    wait_for_later_blocks(&cluster);
    apply_change_with_three(&cluster);

    // One disk is restored from before the recovery, and then replaced with an empty one.
    for is_restored in [true, false] {
        cluster.stop_node("validator-3", Signal::KILL);
        match is_restored {
            true => copy_path(&cluster, "backup", "validator-3/data"),
            false => delete_data(&cluster, &["validator-3"]),
        }
        cluster.start_node("validator-3");
        wait_for_later_blocks(&cluster);
    }
    assert_network_continues(&mut cluster, 1, &balance);
}

fn apply_change_with_three(cluster: &Cluster) {
    let members =
        ["member-0", "member-1", "member-2"].map(|member| (member, "client.toml".to_owned()));
    let directory = cluster.get_path("");
    submit_change(
        &directory,
        &prepare_change(&directory, "--quota member-0=32", &members),
    );
}

/// A power loss can leave the batch checkpoint and the results above the last durable header.
#[test]
fn payment_whose_header_only_the_write_ahead_log_has_is_kept() {
    let mut cluster = start_cluster(3);
    let height = cluster
        .wait_for_report(SURVIVOR, "a block", |report| report.certified_height > 0)
        .finalized
        .height;
    // The survivor then votes for every block.
    cluster.stop_node(MAJORITY[1], Signal::KILL);
    cluster.run_command(PAY).assert_exit(0);
    let balance = read_balance(&cluster);
    cluster.stop_node(SURVIVOR, Signal::KILL);
    stop_nodes(&mut cluster);
    let records =
        vatrena_storage::Wal::read_records(cluster.get_path("validator-2/data/wal")).unwrap();
    let heights = Vec::from_iter(records.iter().filter_map(|bytes| {
        match vatrena_consensus::WalRecord::decode_record(bytes) {
            Ok(vatrena_consensus::WalRecord::Header(header)) => Some(header.height),
            _ => None,
        }
    }));
    let mut unlogged = Height::iter_range(height..=*heights.iter().max().unwrap()).rev();
    truncate_headers(
        &cluster,
        unlogged
            .find(|height| !heights.contains(height))
            .unwrap_or(height),
    );
    delete_data(&cluster, &MAJORITY);
    recover_validators(&mut cluster).assert_contains("it keeps every finalized block");
    assert_network_continues(&mut cluster, 0, &balance);
}

#[test]
fn validator_that_has_only_its_replaced_key_counts_in_a_recovery() {
    let mut cluster = start_cluster(3);
    let key = generate_key(&cluster, "validator-1/node-2.key");
    apply_change(&cluster, &format!("--validator-key member-1={key}"));
    wait_for_voter(&cluster, "validator-1", 1);
    let balance = stop_settled_network(&mut cluster);
    delete_data(&cluster, &MAJORITY);
    for name in ["node.key", "known-changes"] {
        fs::remove_file(cluster.get_path("validator-1").join(name)).unwrap();
    }
    let names = ["validator-1", SURVIVOR].map(str::to_owned);
    decide_recovery(&cluster, &names, "").assert_exit(0);
    start_recovered_nodes(&mut cluster, &names);
    assert_network_continues(&mut cluster, 1, &balance);
}

/// Removes the survivor's stored headers above `last_height`.
fn truncate_headers(cluster: &Cluster, last_height: Height) {
    copy_headers(cluster, "validator-2/data", "truncated", last_height);
    copy_path(cluster, "truncated/blocks", "validator-2/data/blocks");
}

#[test]
fn network_continues_from_a_boundary_block_whose_change_no_node_has_stored() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=32");
    wait_for_voter(&cluster, SURVIVOR, 1);
    let balance = stop_settled_network(&mut cluster);
    let directory = NodeDirectory(cluster.get_path(SURVIVOR));
    let mut genesis = read_genesis(&directory.get_genesis_path()).unwrap();
    vatrena_node::epochs::apply_stored_changes(&directory, &mut genesis).unwrap();
    let height = genesis.get_last_change().unwrap().boundary.height;
    truncate_headers(&cluster, height);
    fs::remove_dir_all(directory.get_wal_directory()).unwrap();
    fs::remove_file(directory.get_changes_path()).unwrap();
    for name in cluster.list_validators() {
        fs::remove_file(cluster.get_path(name).join("known-changes")).unwrap();
    }
    delete_data(&cluster, &MAJORITY);
    recover_despite_refusal(&mut cluster, "the reports lack a change")
        .assert_contains(&format!("after block {height} of epoch 0"));
    assert_network_continues(&mut cluster, 1, &balance);
}

/// Lets the majority settle a payment and admit `bank-x`, and gives the survivor that change. Returns the
/// balance of bob before that payment.
fn admit_member_without_survivor(cluster: &mut Cluster) -> String {
    let balance = stop_settled_network(cluster);
    pay_without_survivor(cluster);
    let port = reserve_ports(PORTS_PER_NODE);
    let init =
        format!("member init --dir bank-x --name bank-x --host 127.0.0.1 --base-port {port}");
    cluster.run_command(&init).assert_exit(0);
    apply_change(
        cluster,
        "--add-member bank-x/descriptor.toml --suspend bank-x",
    );
    stop_settled_network(cluster);
    let [source, destination] =
        [MAJORITY[0], SURVIVOR].map(|name| cluster.get_path(name).join("known-changes"));
    fs::copy(source, destination).unwrap();
    balance
}

#[test]
fn log_ends_before_a_change_whose_earlier_batches_are_lost() {
    let mut cluster = start_cluster(3);
    let balance = admit_member_without_survivor(&mut cluster);
    copy_headers(
        &cluster,
        "validator-0/data",
        "validator-2/data",
        Height::MAX,
    );
    cluster.start_node(SURVIVOR);
    cluster.wait_for_report(SURVIVOR, "epoch 1", |report| report.epoch == 1);
    stop_nodes(&mut cluster);
    delete_data(&cluster, &MAJORITY);
    recover_validators(&mut cluster)
        .assert_contains("of epoch 0")
        .assert_contains("ABANDONS");
    assert_network_continues(&mut cluster, 0, &balance);
}

#[test]
fn survivor_with_a_batch_of_an_abandoned_member_continues_its_chain() {
    let mut cluster = start_cluster(3);
    let balance = admit_member_without_survivor(&mut cluster);
    let network = TestNetwork::new(4);
    let payments = vec![network.sign_payment("alice", 1, "bob", 1)];
    let batch = Batch::seal_transactions(&network.signers[3], 1, Digest::ZERO, payments);
    let (mut writer, ..) =
        BatchStore::open(cluster.get_path("validator-2/data/batches"), 4).unwrap();
    writer.append_batch(&batch).unwrap();
    writer.sync_batches().unwrap();
    drop(writer);
    delete_data(&cluster, &MAJORITY);
    recover_validators(&mut cluster).assert_contains("ABANDONS");
    assert_network_continues(&mut cluster, 0, &balance);
}

#[test]
fn recovery_keeps_the_batches_of_a_node_without_headers() {
    let mut cluster = start_cluster(3);
    stop_settled_network(&mut cluster);
    pay_without_survivor(&mut cluster);
    let balance = stop_settled_network(&mut cluster);
    copy_headers(
        &cluster,
        "validator-0/data",
        "validator-2/data",
        Height::MAX,
    );
    delete_data(&cluster, &MAJORITY[..1]);
    delete_headers(&cluster, MAJORITY[1]);
    recover_despite_refusal(&mut cluster, "validator-1/data/blocks are missing");
    assert_network_continues(&mut cluster, 0, &balance);
}

fn delete_headers(cluster: &Cluster, name: &str) {
    for path in ["data/blocks", "data/wal"] {
        fs::remove_dir_all(cluster.get_path(name).join(path)).unwrap();
    }
}

#[test]
fn recovery_does_not_settle_a_lost_payment_of_nodes_without_headers() {
    let mut cluster = start_cluster(3);
    let balance = stop_settled_network(&mut cluster);
    pay_without_survivor(&mut cluster);
    stop_settled_network(&mut cluster);
    MAJORITY
        .iter()
        .for_each(|name| delete_headers(&cluster, name));
    recover_despite_refusal(&mut cluster, "data/blocks are missing")
        .assert_contains("finalized up to block");
    assert_network_continues(&mut cluster, 0, &balance);
}

#[test]
fn client_with_the_decision_refuses_an_abandoned_receipt_also_from_a_node_that_still_serves_it() {
    let mut cluster = start_cluster(3);
    cluster
        .run_command(&format!("{PAY} --receipt kept.receipt"))
        .assert_exit(0);
    let balance = stop_settled_network(&mut cluster);
    MAJORITY.iter().for_each(|name| cluster.start_node(name));
    let payment = format!("{PAY} --sequence 77 --receipt abandoned.receipt");
    cluster.run_command(&payment).assert_exit(0);
    let feed = cluster.run_command("feed --account bob").assert_exit(0);
    let (_, cursor) = feed.stderr.trim().rsplit_once("--from ").unwrap();
    stop_settled_network(&mut cluster);
    for name in MAJORITY.iter().chain(&["genesis.toml"]) {
        copy_path(&cluster, name, &format!("abandoned-{name}"));
    }
    delete_data(&cluster, &MAJORITY);
    recover_validators(&mut cluster);
    assert_network_continues(&mut cluster, 0, &balance);

    cluster
        .run_command("verify --genesis genesis.toml kept.receipt")
        .assert_exit(0);
    cluster
        .run_command("verify --genesis genesis.toml abandoned.receipt")
        .assert_exit(1)
        .assert_contains("the block is abandoned");
    cluster
        .run_command("verify --genesis validator-2/genesis.toml abandoned.receipt")
        .assert_exit(1);

    // The quorum of the abandoned chain runs again, in place of the recovered nodes.
    stop_nodes(&mut cluster);
    for name in MAJORITY {
        copy_path(&cluster, name, &format!("recovered-{name}"));
        copy_path(&cluster, &format!("abandoned-{name}"), name);
        cluster.start_node(name);
    }
    MAJORITY
        .iter()
        .for_each(|name| wait_for_voter(&cluster, name, 0));
    let lookup = "lookup --from alice --sequence 77 --timeout";
    cluster.run_command(&format!("{lookup} 3")).assert_exit(1);
    let copy_genesis = |cluster: &Cluster, name| {
        fs::copy(cluster.get_path(name), cluster.get_path("genesis.toml")).unwrap()
    };
    copy_genesis(&cluster, "abandoned-genesis.toml");
    cluster.run_command(&format!("{lookup} 100")).assert_exit(0);
    copy_genesis(&cluster, "validator-2/genesis.toml");
    stop_nodes(&mut cluster);

    // A client without the decision gets no answer from the recovered nodes.
    for name in MAJORITY {
        copy_path(&cluster, &format!("recovered-{name}"), name);
    }
    cluster.start_validators();
    cluster
        .list_validators()
        .iter()
        .for_each(|name| wait_for_voter(&cluster, name, 0));
    cluster
        .run_command(&format!("feed --account bob --timeout 100 --from {cursor}"))
        .assert_exit(1)
        .assert_contains("from before a recovery");
    copy_genesis(&cluster, "abandoned-genesis.toml");
    cluster
        .run_command("balance bob --timeout 3")
        .assert_exit(1);
}

#[test]
fn second_recovery_keeps_the_blocks_and_the_change_that_follow_the_first() {
    let mut cluster = start_cluster(3);
    for epoch in 0..2 {
        let payment = format!("{PAY} --receipt {epoch}.receipt");
        cluster.run_command(&payment).assert_exit(0);
        let balance = stop_settled_network(&mut cluster);
        delete_data(&cluster, &MAJORITY);
        recover_validators(&mut cluster);
        let names = cluster.list_validators();
        names
            .iter()
            .for_each(|name| wait_for_voter(&cluster, name, epoch));
        assert_eq!(read_balance(&cluster), balance);
        apply_change(&cluster, &format!("--quota member-0={}", 30 + epoch));
        names
            .iter()
            .for_each(|name| wait_for_voter(&cluster, name, epoch + 1));
    }
    cluster.run_command(PAY).assert_exit(0);
    for epoch in 0..2 {
        let command = format!("verify --genesis genesis.toml {epoch}.receipt");
        cluster.run_command(&command).assert_exit(0);
    }
}

#[test]
fn node_that_returns_with_an_abandoned_change_disturbs_nobody_until_it_applies_the_decision() {
    let (mut cluster, late) = (start_cluster(3), MAJORITY[1]);
    let balance = stop_settled_network(&mut cluster);
    pay_without_survivor(&mut cluster);
    apply_change(&cluster, "--quota member-0=32");
    stop_settled_network(&mut cluster);
    delete_data(&cluster, &MAJORITY[..1]);
    let names = [MAJORITY[0], SURVIVOR].map(str::to_owned);
    decide_recovery(&cluster, &names, "").assert_exit(0);
    cluster.start_node(late);
    start_recovered_nodes(&mut cluster, &names);
    // By then it has offered its change to the others.
    let report = cluster.wait_for_report(late, "its uptime", |report| report.uptime_ms > 8_000);
    assert!(report.api.read_refusal.is_some());
    cluster.stop_node(late, Signal::TERM);

    apply_decision(&cluster, late)
        .assert_exit(1)
        .assert_contains("nothing was changed");
    apply_decision(&cluster, &format!("{late} --abandon-unreported")).assert_exit(0);
    cluster.start_node(late);
    assert_network_continues(&mut cluster, 0, &balance);

    [MAJORITY[0], late, SURVIVOR]
        .iter()
        .for_each(|name| cluster.start_node(name));
    let balance = read_balance(&cluster);
    // The new epoch has the number and the keys of the abandoned one.
    apply_change(&cluster, "--quota member-0=16");
    wait_for_voter(&cluster, late, 1);
    assert_eq!(read_balance(&cluster), balance);
    cluster.run_command(PAY).assert_exit(0);
}

/// No write-ahead log survives, so no node knows the view of the last block.
#[test]
fn log_that_only_a_follower_has_continues_after_every_validator_has_lost_its_disk() {
    let mut cluster = start_cluster(3);
    let port = reserve_ports(PORTS_PER_NODE);
    let init = format!(
        "follower init --dir follower --genesis genesis.toml --base-port {port} --upstream member-0"
    );
    cluster.run_command(&init).assert_exit(0);
    cluster.edit_config(MAJORITY[0], |config| {
        config.followers.push(cluster.read_key("follower"))
    });
    stop_nodes(&mut cluster);
    cluster.start_node("follower");
    pay_without_survivor(&mut cluster);
    let balance = stop_settled_network(&mut cluster);
    delete_data(&cluster, &[MAJORITY[0], MAJORITY[1], SURVIVOR]);

    let names = [cluster.list_validators(), vec!["follower".to_owned()]].concat();
    decide_recovery(&cluster, &names, "")
        .assert_exit(1)
        .assert_contains("only followers");
    copy_path(&cluster, "follower/data", "validator-2/data");
    decide_recovery(&cluster, &names, "").assert_exit(0);
    start_recovered_nodes(&mut cluster, &names);
    wait_for_later_blocks(&cluster);
    cluster.wait_for_report("follower", "that it is current", |report| {
        report.api.read_refusal.is_none()
    });
    cluster.stop_node("follower", Signal::TERM);
    assert_network_continues(&mut cluster, 0, &balance);
}

/// Only root can give the nodes to another user; for any other caller the owner is the caller.
#[test]
fn recovered_files_belong_to_the_user_of_the_node() {
    let mut cluster = start_cluster(3);
    stop_settled_network(&mut cluster);
    delete_data(&cluster, &MAJORITY);
    decide_recovery(&cluster, &cluster.list_validators(), "").assert_exit(0);
    if rustix::process::geteuid().is_root() {
        let status = Command::new("chown")
            .args(["-R", "65534:65534"])
            .arg(cluster.get_path(""))
            .status();
        assert!(status.unwrap().success());
    }
    for name in [MAJORITY[0], SURVIVOR] {
        apply_decision(&cluster, name).assert_exit(0);
        let read_owner = |path| cluster.get_path(name).join(path).metadata().unwrap().uid();
        assert_eq!(
            ["data/wal/wal.segment", "recovery-decision"].map(read_owner),
            [read_owner("node.key"); 2]
        );
    }
}

/// The first directory is restored from a copy. The second loses, in place, all that shows the recovery.
#[test]
fn replaced_host_of_a_reporting_member_starts_as_after_a_lost_disk() {
    let mut cluster = start_cluster(3);
    stop_settled_network(&mut cluster);
    delete_data(&cluster, &MAJORITY);
    copy_path(&cluster, MAJORITY[0], "backup");
    recover_validators(&mut cluster);
    stop_settled_network(&mut cluster);
    copy_path(&cluster, "backup", MAJORITY[0]);
    delete_data(&cluster, &MAJORITY[1..]);
    fs::remove_file(cluster.get_path("validator-1/recovery-decision")).unwrap();
    for name in MAJORITY {
        apply_decision(&cluster, name)
            .assert_exit(0)
            .assert_contains("as after a lost disk");
        let records =
            vatrena_storage::Wal::read_records(cluster.get_path(name).join("data/wal")).unwrap();
        assert_eq!(
            records[0],
            vatrena_consensus::WalRecord::DataLost.encode_record()
        );
    }
}

#[test]
fn write_ahead_log_that_returns_after_a_recovery_finalizes_no_abandoned_block() {
    let mut cluster = start_cluster(3);
    let balance = stop_settled_network(&mut cluster);
    let names = MAJORITY.map(str::to_owned);
    for name in &names {
        copy_path(&cluster, &format!("{name}/data"), &format!("{name}.old"));
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    // The write-ahead log of a new epoch is unusable once the change is abandoned.
    apply_change_with_three(&cluster);
    stop_settled_network(&mut cluster);
    delete_data(&cluster, &MAJORITY);
    for name in &names {
        copy_path(&cluster, &format!("{name}.old"), &format!("{name}/data"));
        fs::remove_file(cluster.get_path(name).join("known-changes")).unwrap();
    }
    decide_recovery(&cluster, &names, "").assert_exit(0);

    let [mounted, unmounted] =
        ["validator-2/data/wal", "volume"].map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    let command = format!("recovery apply --dir {SURVIVOR} --abandon-unreported decision");
    cluster.run_command(&command).assert_exit(0);
    fs::remove_dir_all(&mounted).unwrap();
    fs::rename(&unmounted, &mounted).unwrap();
    start_recovered_nodes(&mut cluster, &names);
    cluster.start_node(SURVIVOR);
    assert_network_continues(&mut cluster, 0, &balance);
}

#[test]
fn batches_in_an_unmounted_archive_are_not_taken_for_lost() {
    let (mut cluster, name) = (Cluster::create_stopped(1), "validator-0");
    cluster.edit_config(name, |config| config.segment_mib = 1);
    cluster.start_validators();
    cluster.send_payments(10_000);
    cluster.cover_payments(name);
    cluster.archive_segments(name, "archive");
    stop_nodes(&mut cluster);
    let inspect = || cluster.run_command("recovery inspect --dir validator-0 --output report");
    inspect().assert_exit(0);
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    inspect().assert_exit(1).assert_contains("archive");
}
