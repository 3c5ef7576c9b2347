//! The evidence of a fork, and the recovery of "A fork" in `docs/monitoring.md`.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use vatrena_node::config::read_genesis;
use vatrena_node::evidence_file::{Evidence, EvidenceFile};
use vatrena_node::setup::PortBlock;
use vatrena_storage::{BlockStore, Wal};
use vatrena_types::{Batch, Digest, Height, testing::TestNetwork};

use super::harness::{
    PORTS_PER_NODE, cluster::overwrite_range, reserve_ports, run_command, wait_until,
};
use super::*;

const RESTORED: [&str; 2] = ["validator-0", "validator-1"];
const SURVIVOR: &str = "validator-2";
const EVIDENCE: &str = "data/evidence/chain-fork.evidence";

/// Restores two whole node directories to before `extend_chain`, and lets them finalize a longer chain.
/// Returns the balance of bob on the chain of the stopped survivor.
fn create_fork(cluster: &mut Cluster, extend_chain: impl FnOnce(&Cluster)) -> String {
    stop_nodes(cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(name),
            &cluster.get_path(format!("backup-{name}")),
        );
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    extend_chain(cluster);
    let balance = read_balance(cluster);
    let report = cluster.wait_for_report(RESTORED[0], "its height", |_| true);
    let height = report.finalized.height;
    cluster.wait_for_report(SURVIVOR, "every block", |report| {
        report.certified_height > height
    });
    stop_nodes(cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(format!("backup-{name}")),
            &cluster.get_path(name),
        );
        cluster.start_node(name);
    }
    for name in RESTORED {
        cluster.wait_for_report(name, "a longer chain", |report| {
            report.certified_height > height + 20
        });
    }
    balance
}

/// Starts the survivor, and waits until a node halts with evidence that the first genesis file verifies.
fn detect_fork(cluster: &mut Cluster) -> String {
    cluster.start_node(SURVIVOR);
    let mut halted_name = None;
    wait_until("a validator exits", || {
        let mut processes = cluster.processes.iter_mut();
        halted_name =
            processes.find_map(|(name, process)| (!process.is_running()).then(|| name.clone()));
        halted_name.is_some()
    });
    let name = halted_name.unwrap();
    let status = cluster.processes.get_mut(&name).unwrap().wait_for_exit();
    assert_eq!(status.code(), Some(5));
    cluster.processes.clear();
    fs::copy(
        cluster.get_path(&name).join(EVIDENCE),
        cluster.get_path("sent.evidence"),
    )
    .unwrap();
    (cluster
        .run_command("evidence --genesis genesis.toml sent.evidence")
        .assert_exit(0))
    .assert_contains("valid: two blocks are finalized");
    name
}

/// Returns `HASH@TIME`, as step 3 prints it.
fn read_last_hash(cluster: &Cluster, name: &str) -> String {
    let output = (cluster.run_command(&format!("member confirm-log --dir {name}"))).assert_exit(0);
    output.stdout.split_whitespace().last().unwrap().to_owned()
}

fn confirm_log(cluster: &Cluster, name: &str, hash: &str) -> Output {
    cluster.run_command(&format!(
        "member confirm-log --dir {name} --block-hash {hash}"
    ))
}

fn parse_height(output: &Output) -> u64 {
    let mut words = output.stdout.split([' ', ',']);
    words.find_map(|word| word.parse().ok()).unwrap()
}

#[track_caller]
fn wait_for_whole_log(cluster: &Cluster, name: &str, height: u64) {
    cluster.wait_for_report(name, "the whole log", |report| {
        report.assembled.height >= height
            && report.missing_heights.is_none()
            && report.transfer.is_none()
    });
}

/// Step 5 for a node of the survivor's chain.
fn reset_lagging_node(cluster: &Cluster, name: &str, expected_exit_code: i32) {
    let arguments = format!("{} --discard-changes", read_last_hash(cluster, name));
    confirm_log(cluster, name, &arguments).assert_exit(expected_exit_code);
    let data = cluster.get_path(name).join("data");
    fs::remove_dir_all(data.join("wal")).unwrap();
    if expected_exit_code != 0 {
        fs::remove_dir_all(data.join("blocks")).unwrap();
        _ = fs::remove_file(data.join("changes"));
        _ = fs::remove_file(cluster.get_path(name).join(EVIDENCE));
    }
    replace_known_changes(cluster, name);
}

/// Step 5 for any other node.
fn reset_data_directory(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap();
    replace_known_changes(cluster, name);
}

/// Step 5.1: keeps the first `change_count` changes.
fn truncate_genesis_changes(cluster: &Cluster, name: &str, change_count: usize) {
    let path = cluster.get_path(name).join("genesis.toml");
    let text = fs::read_to_string(&path).unwrap();
    let (offset, _) = text.match_indices("[[change]]").nth(change_count).unwrap();
    fs::write(path, &text[..offset]).unwrap();
}

fn replace_known_changes(cluster: &Cluster, name: &str) {
    let source = cluster.get_path(SURVIVOR).join("data/changes");
    let destination = cluster.get_path(name).join("known-changes");
    _ = fs::remove_file(&destination);
    if source.exists() {
        fs::copy(source, destination).unwrap();
    }
}

/// Continues the survivor's chain, which is in `epoch`.
fn recover_network(cluster: &mut Cluster, epoch: u64, expected_balance: &str) {
    let hash = read_last_hash(cluster, SURVIVOR);
    (confirm_log(cluster, RESTORED[0], &hash).assert_exit(1))
        .assert_contains("nothing was changed");
    let height = parse_height(&confirm_log(cluster, SURVIVOR, &hash).assert_exit(0));
    for name in RESTORED {
        reset_data_directory(cluster, name);
    }
    cluster.start_validators();
    for name in RESTORED {
        wait_for_whole_log(cluster, name, height);
        cluster.stop_node(name, Signal::TERM);
        confirm_log(cluster, name, &hash).assert_exit(0);
    }
    // The two alone continue the agreed chain.
    cluster.stop_node(SURVIVOR, Signal::TERM);
    RESTORED.iter().for_each(|name| cluster.start_node(name));
    wait_for_voter(cluster, RESTORED[0], epoch);
    assert_eq!(read_balance(cluster), expected_balance);
    cluster.start_node(SURVIVOR);
    cluster.stop_node(RESTORED[1], Signal::TERM);
    cluster.run_command(PAY).assert_exit(0);
    cluster.assert_passes_audit(SURVIVOR);
}

#[test]
fn fork_after_a_change_has_valid_evidence_and_the_minority_chain_continues() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=32");
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 1);
    }
    let balance = create_fork(&mut cluster, |_| ());
    detect_fork(&mut cluster);
    // Which node halts first is a race, so give the survivor all that it can have adopted by then.
    let [other, own] = [RESTORED[0], SURVIVOR].map(|name| cluster.get_path(name).join("data"));
    copy_directory(&other.join("wal"), &own.join("wal"));
    {
        let [other, own] = [other, own].map(|data| BlockStore::open(&data.join("blocks")).unwrap());
        let height = other.get_heights().get_highest_height();
        own.put_block(&other.get_block(height).unwrap().unwrap())
            .unwrap();
    }
    recover_network(&mut cluster, 1, &balance);
}

#[test]
fn fork_across_a_change_has_valid_evidence_and_the_minority_chain_continues() {
    let mut cluster = start_cluster(3);
    let balance = create_fork(&mut cluster, |cluster| {
        apply_change(cluster, "--quota member-0=32");
        wait_for_voter(cluster, SURVIVOR, 1);
    });
    let name = detect_fork(&mut cluster);
    assert!(
        !cluster.get_path(name).join("data/changes").exists(),
        "the other chain's change is stored"
    );
    recover_network(&mut cluster, 1, &balance);
}

#[test]
fn fork_with_two_changes_on_each_chain_has_valid_evidence() {
    let mut cluster = start_cluster(3);
    stop_nodes(&mut cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(name),
            &cluster.get_path(format!("backup-{name}")),
        );
        cluster.start_node(name);
    }
    let apply_changes = |cluster: &Cluster, member: &str| {
        for epoch in 1..=2 {
            cluster.run_command(PAY).assert_exit(0);
            apply_change(cluster, &format!("--quota {member}={}", 30 + epoch));
            (cluster.processes.keys()).for_each(|name| wait_for_voter(cluster, name, epoch));
        }
    };
    apply_changes(&cluster, "member-0");
    stop_nodes(&mut cluster);
    let [own, other] = [RESTORED[0], "other-chain"].map(|name| cluster.get_path(name));
    copy_directory(&own, &other);
    let store = BlockStore::open(&other.join("data/blocks")).unwrap();
    let height = store.get_heights().get_highest_height();
    drop(store);

    for name in ["client.toml.state", "client.toml.changes"] {
        _ = fs::remove_file(cluster.get_path(name));
    }
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(format!("backup-{name}")),
            &cluster.get_path(name),
        );
    }
    cluster.start_validators();
    apply_changes(&cluster, "member-1");
    cluster.wait_for_report(SURVIVOR, "a longer chain", |report| {
        report.certified_height > height + 5
    });
    stop_nodes(&mut cluster);
    copy_directory(&other, &own);
    cluster.start_node(RESTORED[0]);
    detect_fork(&mut cluster);
}

#[test]
fn nodes_that_are_behind_keep_their_change_and_continue_from_the_agreed_block() {
    let mut cluster = start_cluster(3);
    stop_nodes(&mut cluster);
    let list_paths = |cluster: &Cluster, name: &str| {
        [format!("{name}/data"), format!("backup-{name}")].map(|path| cluster.get_path(path))
    };
    for name in RESTORED {
        let [data, backup] = list_paths(&cluster, name);
        copy_directory(&data, &backup);
    }
    cluster.start_validators();
    apply_change(&cluster, "--quota member-0=32");
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 1);
    }
    cluster.run_command(PAY).assert_exit(0);
    let balance = read_balance(&cluster);
    let height = (cluster.wait_for_report(RESTORED[0], "its height", |_| true))
        .finalized
        .height;
    cluster.wait_for_report(SURVIVOR, "every block", |report| {
        report.certified_height > height
    });
    stop_nodes(&mut cluster);
    for name in RESTORED {
        let [data, backup] = list_paths(&cluster, name);
        copy_directory(&backup, &data);
        let path = cluster.get_path(name).join("known-changes");
        let changes = fs::read(&path).unwrap();
        (confirm_log(&cluster, name, &read_last_hash(&cluster, name)).assert_exit(1))
            .assert_contains("it is behind; nothing was changed");
        assert_eq!(fs::read(&path).unwrap(), changes);
    }

    // The option deletes the change, here of a copy.
    copy_directory(&cluster.get_path(RESTORED[0]), &cluster.get_path("copy"));
    let arguments = format!("{} --discard-changes", read_last_hash(&cluster, "copy"));
    confirm_log(&cluster, "copy", &arguments).assert_exit(0);
    confirm_log(&cluster, "copy", &read_last_hash(&cluster, "copy")).assert_exit(0);

    let hash = read_last_hash(&cluster, SURVIVOR);
    let output = confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0);
    let mut words = output.stdout.split([' ', ',']);
    let height: u64 = words.find_map(|word| word.parse().ok()).unwrap();
    for name in RESTORED {
        reset_lagging_node(&cluster, name, 0);
        // No peer runs, so only the node's own files can show that epoch 0 has ended.
        cluster.start_node(name);
        let report = cluster.wait_for_report(name, "its epoch", |_| true);
        assert_eq!(report.epoch, 1);
        cluster.stop_node(name, Signal::TERM);
    }
    cluster.start_validators();
    for name in RESTORED {
        cluster.wait_for_report(name, "the whole log", |report| {
            report.assembled.height >= height
        });
        cluster.stop_node(name, Signal::TERM);
        confirm_log(&cluster, name, &hash).assert_exit(0);
    }
    RESTORED.iter().for_each(|name| cluster.start_node(name));
    wait_for_voter(&cluster, RESTORED[0], 1);
    assert_eq!(read_balance(&cluster), balance);
    cluster.run_command(PAY).assert_exit(0);
}

/// Runs every validator until each has at least 3 more blocks, and returns the balance of bob.
fn extend_stopped_chain(cluster: &mut Cluster) -> String {
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    let balance = read_balance(cluster);
    stop_after_later_blocks(cluster);
    balance
}

fn stop_after_later_blocks(cluster: &mut Cluster) {
    let reports = (cluster.list_validators().into_iter())
        .map(|name| cluster.wait_for_report(&name, "its height", |_| true));
    let height = reports.map(|report| report.finalized.height).max().unwrap();
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "later blocks", |report| {
            report.certified_height >= height + 3
        });
    }
    stop_nodes(cluster);
}

fn delete_batch_checkpoint(cluster: &Cluster, name: &str) {
    fs::remove_file(cluster.get_path(name).join("data/batches/checkpoint")).unwrap();
}

/// Continues the survivor's chain with `RESTORED[0]`. `RESTORED[1]` starts only after `abandoned_height`.
fn recover_with_late_node(
    cluster: &mut Cluster,
    abandoned_height: Height,
    expected_balance: &str,
    abandons_member: bool,
) {
    let [wiped, late] = RESTORED;
    let hash = read_last_hash(cluster, SURVIVOR);
    let height = parse_height(&confirm_log(cluster, SURVIVOR, &hash).assert_exit(0));
    assert!(height < abandoned_height.0);
    reset_data_directory(cluster, wiped);
    if abandons_member {
        delete_batch_checkpoint(cluster, SURVIVOR);
    }
    for name in ["client.toml.state", "client.toml.changes"] {
        _ = fs::remove_file(cluster.get_path(name));
    }
    cluster.start_node(SURVIVOR);
    cluster.start_node(wiped);
    wait_for_whole_log(cluster, wiped, height);
    cluster.stop_node(wiped, Signal::TERM);
    confirm_log(cluster, wiped, &hash).assert_exit(0);
    cluster.start_node(wiped);
    wait_for_whole_log(cluster, wiped, abandoned_height.0 + 1);
    assert_eq!(read_balance(cluster), expected_balance);

    reset_lagging_node(cluster, late, 0);
    if abandons_member {
        delete_batch_checkpoint(cluster, late);
    }
    cluster.start_node(late);
    wait_for_whole_log(cluster, late, abandoned_height.0 + 1);
    cluster.run_command(PAY).assert_exit(0);
    for (name, process) in &mut cluster.processes {
        assert!(process.is_running(), "{name} has exited");
    }
    cluster.assert_passes_audit(SURVIVOR);
}

#[test]
fn recovery_discards_a_block_above_a_gap_in_the_log_of_a_lagging_node() {
    let mut cluster = start_cluster(3);
    stop_nodes(&mut cluster);
    let mut balance = String::new();
    let backups = [RESTORED[1], SURVIVOR].map(|name| {
        balance = extend_stopped_chain(&mut cluster);
        let [data, backup] = ["data", "backup"].map(|path| cluster.get_path(name).join(path));
        copy_directory(&data, &backup);
        (backup, data)
    });
    extend_stopped_chain(&mut cluster);
    for (backup, data) in backups {
        copy_directory(&backup, &data);
    }
    // A catch-up stores the newest block first, so a node that is killed in it has such a gap.
    let [source, lagging] =
        RESTORED.map(|name| BlockStore::open(&cluster.get_path(name).join("data/blocks")).unwrap());
    let height = source.get_heights().get_highest_height();
    let block = source.get_block(height).unwrap().unwrap();
    lagging.put_block(&block).unwrap();
    drop((source, lagging));
    recover_with_late_node(&mut cluster, height, &balance, false);
}

/// Creates the directory of `bank-x`, and returns the options of the change that adds it.
fn initialize_member(cluster: &Cluster) -> &'static str {
    let port = reserve_ports(PORTS_PER_NODE);
    let init =
        format!("member init --dir bank-x --name bank-x --host 127.0.0.1 --base-port {port}");
    cluster.run_command(&init).assert_exit(0);
    "--add-member bank-x/descriptor.toml"
}

#[test]
fn recovery_discards_a_change_above_the_agreed_block() {
    assert_discards_change(start_cluster(3), "--quota member-0=32");
}

#[test]
fn recovery_discards_the_lane_of_an_abandoned_member() {
    let cluster = start_cluster(3);
    let options = format!("{} --suspend bank-x", initialize_member(&cluster));
    assert_discards_change(cluster, &options);
}

fn assert_discards_change(mut cluster: Cluster, options: &str) {
    stop_nodes(&mut cluster);
    extend_stopped_chain(&mut cluster);
    let [data, backup] = ["data", "backup"].map(|path| cluster.get_path(RESTORED[1]).join(path));
    copy_directory(&data, &backup);
    let balance = extend_stopped_chain(&mut cluster);
    RESTORED.iter().for_each(|name| cluster.start_node(name));
    cluster.run_command(PAY).assert_exit(0);
    apply_change(&cluster, options);
    for name in RESTORED {
        wait_for_voter(&cluster, name, 1);
    }
    let report = cluster.wait_for_report(RESTORED[0], "its height", |_| true);
    stop_nodes(&mut cluster);
    copy_directory(&backup, &data);
    let abandons_member = options.contains("--add-member");
    if abandons_member {
        // The node writes a new checkpoint, with a lane for each member in `known-changes`.
        delete_batch_checkpoint(&cluster, RESTORED[1]);
        cluster.start_node(RESTORED[1]);
        cluster.wait_for_report(RESTORED[1], "a block", |own| own.assembled.height > 0);
        stop_nodes(&mut cluster);
    }
    recover_with_late_node(
        &mut cluster,
        report.finalized.height,
        &balance,
        abandons_member,
    );
}

/// Steps 6 and 7, which confirms `RESTORED[0]`.
fn continue_agreed_chain(cluster: &mut Cluster, hash: &str, height: u64) {
    cluster.start_validators();
    wait_for_whole_log(cluster, RESTORED[0], height);
    cluster.stop_node(RESTORED[0], Signal::TERM);
    confirm_log(cluster, RESTORED[0], hash).assert_exit(0);
    cluster.start_node(RESTORED[0]);
    wait_for_whole_log(cluster, RESTORED[0], height + 1);
}

/// The survivor has every header, but only the lagging `RESTORED[1]` has the batch of the second payment.
/// Runs the recovery with `reset_node` as step 5 for that node.
fn assert_keeps_only_batch_copy(reset_node: impl FnOnce(&Cluster, &str)) {
    let [wiped, lagging] = RESTORED;
    let mut cluster = start_cluster(3);
    stop_after_later_blocks(&mut cluster);
    let [[data, backup], [lagging_data, lagging_backup]] = [SURVIVOR, lagging]
        .map(|name| ["data", "backup"].map(|path| cluster.get_path(name).join(path)));
    copy_directory(&data, &backup);
    let balance = extend_stopped_chain(&mut cluster);
    copy_directory(&lagging_data, &lagging_backup);
    cluster.start_validators();
    stop_after_later_blocks(&mut cluster);
    copy_directory(&data.join("blocks"), &backup.join("blocks"));
    copy_directory(&backup, &data);
    copy_directory(&lagging_backup, &lagging_data);

    let store = BlockStore::open(&data.join("blocks")).unwrap();
    let height = store.get_heights().get_highest_height();
    drop(store);
    let hash = read_last_hash(&cluster, SURVIVOR);
    confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0);
    reset_data_directory(&cluster, wiped);
    reset_node(&cluster, lagging);
    continue_agreed_chain(&mut cluster, &hash, height.0);
    assert_eq!(read_balance(&cluster), balance);
    wait_for_whole_log(&cluster, lagging, height.0 + 1);
}

/// Makes the confirmation fail: the node gets a corrupt header, and a block above a gap.
fn corrupt_block_store(cluster: &Cluster, name: &str) {
    let paths = [SURVIVOR, name].map(|name| cluster.get_path(name).join("data/blocks"));
    let segment = paths[1].join("segments/0000000000.segment");
    overwrite_range(&segment, segment.metadata().unwrap().len() / 4, 8);
    let [source, destination] = paths.map(|path| BlockStore::open(&path).unwrap());
    let height = source.get_heights().get_highest_height();
    let block = source.get_block(height).unwrap().unwrap();
    destination.put_block(&block).unwrap();
}

/// A node refuses to start while the file exists, whatever its content.
fn create_empty_evidence_file(cluster: &Cluster, name: &str) {
    let path = cluster.get_path(name).join(EVIDENCE);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, []).unwrap();
}

/// Deletes the headers and the write-ahead log, so that step 3 prints no block, and runs step 5.
fn reset_node_without_headers(cluster: &Cluster, name: &str) {
    for path in ["data/blocks", "data/wal"] {
        fs::remove_dir_all(cluster.get_path(name).join(path)).unwrap();
    }
    (cluster.run_command(&format!("member confirm-log --dir {name}"))).assert_exit(1);
    reset_data_directory(cluster, name);
}

#[test]
fn recovery_keeps_the_batches_of_a_node_whose_confirmation_fails() {
    assert_keeps_only_batch_copy(|cluster, name| {
        corrupt_block_store(cluster, name);
        reset_lagging_node(cluster, name, 1);
    });
}

#[test]
fn recovery_keeps_the_batches_of_a_node_with_an_evidence_file() {
    assert_keeps_only_batch_copy(|cluster, name| {
        create_empty_evidence_file(cluster, name);
        reset_lagging_node(cluster, name, 0);
    });
}

#[test]
fn recovery_keeps_the_batches_of_a_node_with_an_evidence_file_whose_confirmation_fails() {
    assert_keeps_only_batch_copy(|cluster, name| {
        create_empty_evidence_file(cluster, name);
        corrupt_block_store(cluster, name);
        reset_lagging_node(cluster, name, 1);
    });
}

/// Open: `journal/bug-node-without-block-has-only-transactions.md`.
#[test]
#[should_panic(expected = "the whole log")]
fn recovery_keeps_the_batches_of_a_node_without_headers() {
    assert_keeps_only_batch_copy(reset_node_without_headers);
}

#[test]
fn recovery_does_not_settle_a_lost_payment_of_nodes_without_headers() {
    let mut cluster = start_cluster(3);
    let balance = read_balance(&cluster);
    stop_after_later_blocks(&mut cluster);
    RESTORED.iter().for_each(|name| cluster.start_node(name));
    (cluster.run_command(&format!("{PAY} --deadline 3600s"))).assert_exit(0);
    stop_nodes(&mut cluster);
    _ = fs::remove_file(cluster.get_path("client.toml.state"));

    let hash = read_last_hash(&cluster, SURVIVOR);
    let height = parse_height(&confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0));
    for name in RESTORED {
        reset_node_without_headers(&cluster, name);
    }
    continue_agreed_chain(&mut cluster, &hash, height);
    // A batch that the client's lane had kept would be ordered before this transaction.
    (cluster.run_command("account open customer-x --timeout 100")).assert_exit(0);
    assert_eq!(read_balance(&cluster), balance);
}

#[test]
fn recovery_keeps_the_admission_of_a_member_in_its_genesis_file() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, initialize_member(&cluster));
    wait_for_voter(&cluster, SURVIVOR, 1);
    (cluster.run_command("change export --output current.toml")).assert_exit(0);
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let chain_id = genesis.compute_chain_id();
    let join = format!("member join --dir bank-x --genesis current.toml --chain-id {chain_id}");
    cluster.run_command(&join).assert_exit(0);
    let [source, destination] =
        ["", "bank-x"].map(|name| cluster.get_path(name).join("accounts.csv"));
    fs::copy(source, destination).unwrap();
    stop_after_later_blocks(&mut cluster);
    let [directory, backup] = [SURVIVOR, "backup"].map(|name| cluster.get_path(name));
    copy_directory(&directory, &backup);
    // The genesis file of bank-x also gets a second change, which the recovery abandons.
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    let members =
        ["member-0", "member-1", "member-2"].map(|member| (member, "client.toml".to_owned()));
    let root = cluster.get_path("");
    submit_change(
        &root,
        &prepare_change(&root, "--quota member-0=32", &members),
    );
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 2);
    }
    (cluster.run_command("change export --output second.toml")).assert_exit(0);
    fs::copy(root.join("second.toml"), root.join("bank-x/genesis.toml")).unwrap();
    stop_nodes(&mut cluster);
    copy_directory(&backup, &directory);

    let hash = read_last_hash(&cluster, SURVIVOR);
    let height = parse_height(&confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0));
    for name in RESTORED {
        reset_data_directory(&cluster, name);
    }
    truncate_genesis_changes(&cluster, "bank-x", 1);
    replace_known_changes(&cluster, "bank-x");
    cluster.start_node("bank-x");
    continue_agreed_chain(&mut cluster, &hash, height);
    wait_for_whole_log(&cluster, "bank-x", height + 1);
    let open = "account open customer-x --timeout 100 --config bank-x/client.toml";
    cluster.run_command(open).assert_exit(0);
}

#[test]
fn half_of_an_even_committee_continues_from_the_agreed_block() {
    let mut cluster = start_cluster(4);
    let balance = read_balance(&cluster);
    let reports = (cluster.list_validators().into_iter())
        .map(|name| cluster.wait_for_report(&name, "its height", |_| true));
    let paid_height = reports.map(|report| report.finalized.height).max().unwrap();
    wait_for_whole_log(&cluster, SURVIVOR, paid_height.0);
    stop_nodes(&mut cluster);
    let hash = read_last_hash(&cluster, SURVIVOR);
    let height = parse_height(&confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0));
    let wiped = ["validator-0", "validator-1", "validator-3"];
    for name in wiped {
        reset_data_directory(&cluster, name);
    }
    cluster.start_validators();
    wait_for_whole_log(&cluster, wiped[0], height);
    cluster.stop_node(wiped[0], Signal::TERM);
    confirm_log(&cluster, wiped[0], &hash).assert_exit(0);
    cluster.start_node(wiped[0]);
    for name in wiped {
        wait_for_whole_log(&cluster, name, height + 1);
    }
    assert_eq!(read_balance(&cluster), balance);
    cluster.run_command(PAY).assert_exit(0);
    cluster.assert_passes_audit(SURVIVOR);
}

/// Lets the survivor vote after `prepare_node`, which gets the hash of its last block. All its files but the
/// write-ahead log are then reset, as if it had stopped before it stored a later block.
fn create_lock_above_log(prepare_node: impl FnOnce(&mut Cluster, &str)) -> (Cluster, String) {
    let mut cluster = start_cluster(3);
    cluster.wait_for_report(SURVIVOR, "a block", |report| report.certified_height > 0);
    stop_nodes(&mut cluster);
    let hash = read_last_hash(&cluster, SURVIVOR);
    prepare_node(&mut cluster, &hash);
    let [data, backup] = ["data", "backup"].map(|name| cluster.get_path(SURVIVOR).join(name));
    copy_directory(&data, &backup);
    cluster.start_validators();
    wait_for_voter(&cluster, SURVIVOR, 0);
    cluster.stop_node(RESTORED[1], Signal::TERM);
    cluster.run_command(PAY).assert_exit(0);
    stop_nodes(&mut cluster);
    copy_directory(&data.join("wal"), &backup.join("wal"));
    copy_directory(&backup, &data);
    (cluster, hash)
}

#[track_caller]
fn assert_confirmation_is_refused(cluster: &Cluster, hash: &str) {
    (confirm_log(cluster, SURVIVOR, hash).assert_exit(1))
        .assert_contains("the network has continued");
}

fn assert_keeps_new_lock(prepare_node: impl FnOnce(&mut Cluster, &str)) {
    let (cluster, hash) = create_lock_above_log(prepare_node);
    let data = cluster.get_path(SURVIVOR).join("data");
    let read_wal = || Wal::read_records(&data.join("wal")).unwrap();
    let expected = read_wal();
    let (digest, _) = hash.split_once('@').unwrap();
    for argument in [&hash, digest, &format!("{digest}@{}", u64::MAX)] {
        assert_confirmation_is_refused(&cluster, argument);
    }
    assert!(read_wal() == expected, "the write-ahead log was modified");
    // Without a write-ahead log, there is no lock to keep.
    fs::remove_dir_all(data.join("wal")).unwrap();
    confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0);
}

#[test]
fn confirmation_is_refused_after_a_node_has_rejoined_and_voted() {
    assert_keeps_new_lock(|cluster, _| {
        fs::remove_dir_all(cluster.get_path(SURVIVOR).join("data/wal")).unwrap();
        cluster.start_node(SURVIVOR);
        cluster.wait_for_report(SURVIVOR, "consensus", |report| report.control.is_some());
        cluster.stop_node(SURVIVOR, Signal::TERM);
    });
}

#[test]
fn confirmation_is_refused_after_an_unconfirmed_node_has_voted() {
    assert_keeps_new_lock(|_, _| {});
}

#[test]
fn evidence_of_a_fork_does_not_permit_dropping_a_new_lock() {
    let (cluster, hash) = create_lock_above_log(|_, _| {});
    let path = cluster.get_path(SURVIVOR).join(EVIDENCE);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, []).unwrap();
    assert_confirmation_is_refused(&cluster, &hash);
}

/// A commit vote for an old lock appends no record.
#[test]
fn confirmation_is_refused_after_a_node_has_run_with_an_old_lock() {
    let (mut cluster, _) = create_lock_above_log(|_, _| {});
    let hash = read_last_hash(&cluster, SURVIVOR);
    cluster.start_node(SURVIVOR);
    cluster.wait_for_report(SURVIVOR, "consensus", |report| report.control.is_some());
    cluster.stop_node(SURVIVOR, Signal::TERM);
    assert_confirmation_is_refused(&cluster, &hash);
}

#[test]
fn first_confirmation_is_accepted_after_a_node_has_lost_only_its_headers() {
    let (mut cluster, hash) = create_lock_above_log(|_, _| {});
    let [data, backup] = ["data", "backup"].map(|name| cluster.get_path(SURVIVOR).join(name));
    fs::remove_dir_all(data.join("blocks")).unwrap();
    cluster.start_node(SURVIVOR);
    cluster.wait_for_report(SURVIVOR, "consensus", |report| report.control.is_some());
    cluster.stop_node(SURVIVOR, Signal::TERM);
    // The node keeps its mark, and has its headers again, as if it had fetched them.
    fs::copy(data.join("lost-disk"), backup.join("lost-disk")).unwrap();
    copy_directory(&backup, &data);
    let agreed_hash = read_last_hash(&cluster, SURVIVOR);
    // The time in `hash` precedes the lock. The refusal must not invalidate `agreed_hash`.
    assert_confirmation_is_refused(&cluster, &hash);
    confirm_log(&cluster, SURVIVOR, &agreed_hash).assert_exit(0);
}

#[test]
fn repeated_confirmation_is_refused_after_a_node_has_voted() {
    assert_keeps_new_lock(|cluster, hash| {
        confirm_log(cluster, SURVIVOR, hash).assert_exit(0);
    });
}

#[test]
fn repeated_confirmation_with_a_later_time_is_refused_after_a_node_has_voted() {
    let (cluster, _) = create_lock_above_log(|cluster, hash| {
        confirm_log(cluster, SURVIVOR, hash).assert_exit(0);
    });
    let later_hash = read_last_hash(&cluster, SURVIVOR);
    assert_confirmation_is_refused(&cluster, &later_hash);
    // A second recovery from the same block.
    fs::remove_file(cluster.get_path(SURVIVOR).join("data/wal/confirmed-block")).unwrap();
    confirm_log(&cluster, SURVIVOR, &later_hash).assert_exit(0);
}

#[test]
fn log_that_only_a_follower_has_continues_after_a_majority_has_lost_its_disks() {
    const FOLLOWER: &str = "follower";
    let mut cluster = start_cluster(3);
    let port = reserve_ports(PORTS_PER_NODE);
    let init = format!("follower init --dir {FOLLOWER} --genesis genesis.toml --base-port {port}");
    (cluster.run_command(&format!("{init} --upstream member-0"))).assert_exit(0);
    cluster.edit_config(RESTORED[0], |config| {
        config.followers.push(cluster.read_key(FOLLOWER))
    });
    stop_nodes(&mut cluster);
    for name in RESTORED.into_iter().chain([FOLLOWER]) {
        cluster.start_node(name);
    }
    cluster.run_command(PAY).assert_exit(0);
    let balance = read_balance(&cluster);
    let report = cluster.wait_for_report(RESTORED[0], "its height", |_| true);
    cluster.wait_for_report(FOLLOWER, "the payment", |own| {
        own.certified_height > report.finalized.height && own.missing_heights.is_none()
    });
    stop_nodes(&mut cluster);

    (confirm_log(&cluster, FOLLOWER, &read_last_hash(&cluster, FOLLOWER)).assert_exit(0))
        .assert_contains("no validator fetches from this node");
    // The first copy replaces a lost disk with an old one.
    for (source, destination) in [(SURVIVOR, RESTORED[0]), (FOLLOWER, SURVIVOR)] {
        let get_data_path = |name| cluster.get_path(name).join("data");
        copy_directory(&get_data_path(source), &get_data_path(destination));
    }
    recover_network(&mut cluster, 0, &balance);
}

#[test]
fn boundary_in_an_unmounted_archive_is_not_taken_for_unreached() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=10");
    wait_for_voter(&cluster, SURVIVOR, 1);
    let report = cluster.wait_for_report(SURVIVOR, "its height", |_| true);
    let height = report.finalized.height;
    cluster.wait_for_report(SURVIVOR, "later blocks", |report| {
        report.certified_height > height + 1
    });
    stop_nodes(&mut cluster);
    let hash = read_last_hash(&cluster, SURVIVOR);

    // In the copy, the number of a block's segment is its height.
    let [path, copy_path] =
        ["data/blocks", "copy"].map(|name| cluster.get_path(SURVIVOR).join(name));
    let store = BlockStore::open(&path).unwrap();
    let copy = BlockStore::open_with_segment_bytes(&copy_path, 1).unwrap();
    for block in (1..).map_while(|height| store.get_block(Height(height)).unwrap()) {
        copy.put_block(&block).unwrap();
    }
    fs::write(copy_path.join("checkpoint"), "damaged").unwrap();
    assert!(copy.repair_checkpoint().unwrap());
    drop((store, copy));
    copy_directory(&copy_path, &path);
    let mounted_path = cluster.get_path("archive");
    for number in 1..=height.0 {
        let name = format!("{number:010}.segment");
        let link = path.join("segments").join(&name);
        fs::remove_file(&link).unwrap();
        symlink(mounted_path.join(name), link).unwrap();
    }

    let arguments = format!("{hash} --discard-changes");
    (confirm_log(&cluster, SURVIVOR, &arguments).assert_exit(1))
        .assert_contains("mount the archive");
    symlink(copy_path.join("segments"), mounted_path).unwrap();
    confirm_log(&cluster, SURVIVOR, &hash).assert_exit(0);
}

/// Only root can give the node to another user; for any other caller the owner is the caller.
#[test]
fn confirmed_log_belongs_to_the_user_of_the_node() {
    let mut cluster = start_cluster(1);
    stop_nodes(&mut cluster);
    let directory = cluster.get_path("validator-0");
    if rustix::process::geteuid().is_root() {
        let mut command = Command::new("chown");
        command
            .args(["-R", "65534:65534"])
            .arg(cluster.get_path(""));
        assert!(command.status().unwrap().success());
    }
    confirm_log(
        &cluster,
        "validator-0",
        &read_last_hash(&cluster, "validator-0"),
    )
    .assert_exit(0);
    let read_owner = |path| directory.join(path).metadata().unwrap().uid();
    assert_eq!(read_owner("data/wal/wal.segment"), read_owner("node.key"));
}

#[test]
fn lane_fork_is_verified_in_both_formats() {
    let (network, directory) = (TestNetwork::new(3), tempfile::tempdir().unwrap());
    let path = directory.path();
    // The chain id does not cover the addresses.
    let mut genesis = network.genesis.clone();
    for (index, entry) in genesis.validators.iter_mut().enumerate() {
        let ports = PortBlock::select_block(7400, index).unwrap();
        [entry.control_address, entry.bulk_address, entry.api_address] =
            ports.list_addresses("127.0.0.1");
    }
    fs::write(path.join("genesis.toml"), genesis.format_toml()).unwrap();
    let sign_header = |sequence| {
        let transactions = vec![network.sign_payment("alice", sequence, "bob", 1)];
        let batch = Batch::seal_transactions(&network.signers[1], 1, Digest::ZERO, transactions);
        *batch.get_signed_header()
    };
    let headers = [1, 2].map(sign_header);
    vatrena_storage::write_checksummed(&path.join("old.fork"), 1, &headers).unwrap();
    let mut forged = headers;
    forged[1].signature = forged[0].signature;
    for (name, headers) in [
        ("new.fork", headers),
        ("same.fork", [headers[0]; 2]),
        ("forged.fork", forged),
    ] {
        let file = EvidenceFile::new(&network.committee, Evidence::LaneFork(Box::new(headers)));
        file.write_file(path, name).unwrap();
    }
    for (name, exit_code, expected) in [
        ("old.fork", 0, "signed two batches for height 1"),
        ("new.fork", 0, "signed two batches for height 1"),
        ("same.fork", 1, "not two different ones"),
        ("forged.fork", 1, "not signed by the owner"),
    ] {
        let output = run_command(path, &format!("evidence --genesis genesis.toml {name}"));
        output.assert_exit(exit_code).assert_contains(expected);
    }
}
