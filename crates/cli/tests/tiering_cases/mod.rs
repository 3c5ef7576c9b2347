//! The limits of a node whose store is slow or down, or whose index has a volume of its own.

mod mock_s3;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use vatrena_node::operator::FindingCode;
use vatrena_node::store::StoreConfig;

use self::mock_s3::MockS3;
use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::{Process, Signal, cluster::Cluster, wait_until};
use crate::{FIRST, configure_stores, initialize_stores, pay_until_evicted, wait_for_finding};

fn create_with_directories(validator_count: u16) -> Cluster {
    let cluster = Cluster::create_stopped(validator_count);
    let template = StoreConfig {
        location: "../store-".into(),
        ..StoreConfig::default()
    };
    configure_stores(&cluster, &template);
    initialize_stores(&cluster);
    cluster
}

/// A file that is deleted meanwhile counts as empty.
fn measure_tree_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => (entries
            .flatten()
            .map(|entry| measure_tree_bytes(&entry.path())))
        .sum(),
        Err(_) => (path.metadata()).map_or(0, |metadata| {
            512 * std::os::unix::fs::MetadataExt::blocks(&metadata)
        }),
    }
}

#[test]
fn lookups_that_wait_for_the_store_delay_no_balance() {
    const LOOKUP_COUNT: usize = 8;
    /// The number of threads that serve local reads if `api_threads` is 1.
    const READ_THREAD_COUNT: usize = 2;
    const LOOKUP: &str = "lookup --payer alice --reference RENT";
    let (mut cluster, store) = (Cluster::create_stopped(1), MockS3::start_server());
    let credentials = "access_key_id = 'node'\nsecret_access_key = 'secret'";
    vatrena_keys::file::write_private_file(&cluster.get_path("s3.toml"), credentials).unwrap();
    let template = StoreConfig {
        location: "s3://ledger/".into(),
        endpoint: Some(store.endpoint.clone()),
        credentials_file: Some("../s3.toml".into()),
        ..StoreConfig::default()
    };
    configure_stores(&cluster, &template);
    initialize_stores(&cluster);
    cluster.edit_config(FIRST, |config| {
        (config.api_threads, config.batch_cache_mib) = (1, 1);
    });
    cluster.start_validators();
    cluster
        .run_command("pay --from alice --to bob --amount 1 --reference RENT")
        .assert_exit(0);
    pay_until_evicted(&mut cluster);

    store.block_segment_reads();
    let mut lookups = Vec::new();
    // The node cancels a read after 10 s. An attempt during which that happens proves nothing, and another follows. If
    // the lookups occupied the read threads, a balance could complete only after a cancellation.
    wait_until(
        "a balance and a payment complete while the same reads of the store stay blocked",
        || {
            lookups.retain_mut(Process::is_running);
            lookups.resize_with(LOOKUP_COUNT, || {
                Process::spawn_command(&cluster.get_path(""), LOOKUP)
            });
            let blocked_ids = store.list_blocked_request_ids();
            blocked_ids.len() >= READ_THREAD_COUNT
                && ["balance bob", "pay --from alice --to bob --amount 1"]
                    .iter()
                    .all(|command| cluster.run_command(command).exit_code == Some(0))
                && blocked_ids.is_subset(&store.list_blocked_request_ids())
        },
    );
    store.unblock_reads();
    wait_until("the lookup of the evicted payment succeeds", || {
        cluster.run_command(LOOKUP).exit_code == Some(0)
    });
}

#[test]
fn the_disk_budget_bounds_the_data_directory_while_the_store_is_down() {
    const MAX_GROWTH_MIB: u64 = 4;
    let mut cluster = create_with_directories(3);
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    cluster.start_validators();
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    // This file stands for the blocks of a long outage.
    let data_directory = cluster.get_path("validator-0/data");
    let budget_mib = cluster.read_config(FIRST).disk_budget_mib.unwrap();
    let filler = vec![1; (budget_mib as usize) << 20];
    fs::write(data_directory.join("filler"), filler).unwrap();
    wait_for_finding(&cluster, FindingCode::DiskSpace, true);
    let initial_bytes = measure_tree_bytes(&data_directory);

    // These payments take 8 MB.
    cluster.send_payments(1_000);
    let deadline = Instant::now() + Duration::from_secs(45);
    let height = (cluster.wait_for_report("validator-1", "its height", |_| true))
        .finalized
        .height;
    cluster.wait_for_report(FIRST, "the blocks of the payments", |report| {
        report.finalized.height >= height
    });
    // Later blocks and timers must not end the pause. A busy host cannot fail this upper bound.
    (0..3).for_each(|_| cluster.send_payments(1));
    wait_until("the node has had time to fetch the batches", || {
        let growth_mib = measure_tree_bytes(&data_directory).saturating_sub(initial_bytes) >> 20;
        assert!(
            growth_mib <= MAX_GROWTH_MIB,
            "data/ exceeds disk_budget_mib by {growth_mib} MiB, expected at most {MAX_GROWTH_MIB}"
        );
        Instant::now() > deadline
    });

    // The node continues without a restart, although the filler leaves it no space.
    fs::rename(unmounted, mounted).unwrap();
    cluster.wait_for_report(FIRST, "the batches of the payments", |report| {
        report.assembled.height >= height
    });
}

#[test]
#[ignore = "needs a user namespace"]
fn a_nearly_full_index_volume_makes_the_node_refuse_payments() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.edit_config(FIRST, |config| config.min_free_disk_mib = Some(32));
    let script = "index=validator-0/data/sequence-index && mv $index seed && mkdir $index \
        && mount -t tmpfs -o size=48m tmpfs $index && cp -a seed/. $index \
        && head -c 32M /dev/zero > $index/filler && exec \"$@\"";
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount", "sh", "-c", script, "sh"])
        .args([env!("CARGO_BIN_EXE_vatrena"), "node", "--dir", FIRST])
        .current_dir(cluster.get_path(""));
    let process = Process::spawn_prepared(&cluster.get_path(""), command);
    cluster.processes.insert(FIRST.to_owned(), process);
    cluster.wait_for_report(FIRST, "its start", |_| true);
    cluster.run_command("balance bob").assert_exit(0);

    cluster.wait_for_report(FIRST, "its refusal", |report| {
        let refusal = report.api.submission_refusal.as_ref();
        refusal.is_some_and(|message| message.contains("sequence-index"))
    });
    wait_for_finding(&cluster, FindingCode::DiskSpace, true);
    wait_until("a payment is refused", || {
        let output = cluster.run_command("pay --from alice --to bob --amount 1 --timeout 3 --json");
        assert_ne!(output.exit_code, Some(0));
        format!("{}{}", output.stdout, output.stderr).contains("nearly full")
    });
    cluster.run_command("balance bob").assert_exit(0);
}

#[test]
fn old_disk_whose_store_is_down_waits_if_another_store_shows_later_blocks() {
    let mut cluster = create_with_directories(3);
    let [unchecked, outdated, lagging] = [FIRST, "validator-1", "validator-2"];
    for name in [unchecked, outdated] {
        let mut copy = Command::new("cp");
        copy.args(["-a", "data", "old"])
            .current_dir(cluster.get_path(name));
        assert!(copy.status().unwrap().success());
        cluster.start_node(name);
    }
    cluster.wait_for_report(outdated, "a new block", |report| report.has_finalized);
    cluster.send_payments(1);
    let height = (cluster.wait_for_report(outdated, "its height", |_| true))
        .finalized
        .height;
    cluster.wait_for_report(outdated, "a later sealed block", |report| {
        report.store.as_ref().unwrap().sealed_height > height
    });
    for name in [unchecked, outdated] {
        cluster.stop_node(name, Signal::KILL);
        let directory = cluster.get_path(name);
        fs::remove_dir_all(directory.join("data")).unwrap();
        fs::rename(directory.join("old"), directory.join("data")).unwrap();
    }
    fs::remove_dir_all(cluster.get_path("store-validator-0")).unwrap();

    cluster.start_node(outdated);
    cluster.wait_for_report(outdated, "lost data", |report| {
        report.get_finding(FindingCode::DataLost).is_some()
    });
    cluster.start_node(unchecked);
    cluster.wait_for_report(unchecked, "a link", |report| {
        let mut links = report.control.iter().flat_map(|control| &control.links);
        links.any(|link| link.is_connected)
    });
    cluster.start_node(lagging);
    wait_until("the lagging validator has started", || {
        cluster.processes[lagging]
            .read_output()
            .contains("start-up finished")
    });
    // This exceeds `startup_timeout_ms`, after which the lagging validator's answer would suffice.
    std::thread::sleep(Duration::from_secs(6));
    let output = cluster.stop_node(unchecked, Signal::KILL);
    assert!(!output.contains("start-up finished"), "{output}");
}

#[test]
fn headers_that_an_unchecked_start_has_stored_do_not_hide_an_old_disk() {
    const STORE: &str = "store-validator-0";
    const DATA: &str = "validator-0/data";
    let mut cluster = create_with_directories(3);
    let root = cluster.get_path("");
    let replace_tree = |source: &str, target: &str| {
        _ = fs::remove_dir_all(root.join(target));
        let mut copy = Command::new("cp");
        copy.args(["-a", source, target]).current_dir(&root);
        assert!(copy.status().unwrap().success());
    };
    replace_tree(DATA, "old-data");
    cluster.start_validators();
    cluster.send_payments(1);
    let report = cluster.wait_for_report(FIRST, "a new block", |report| report.has_finalized);
    cluster.wait_for_report(FIRST, "a later sealed block", |later| {
        later.store.as_ref().unwrap().sealed_height > report.finalized.height
    });
    cluster.stop_node(FIRST, Signal::TERM);
    replace_tree(STORE, "store-before-change");
    // Each later start stores the blocks around this change, which are above the last one of that store.
    cluster.start_node(FIRST);
    let members = ["member-0", "member-1", "member-2"].map(|name| (name, "client.toml".to_owned()));
    let submit = prepare_change(&root, "--set max_clock_skew_ms=1100", &members);
    submit_change(&root, &submit).assert_exit(0);
    cluster.wait_for_report(FIRST, "the change", |report| report.epoch == 1);
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::KILL);
    }

    for starts_without_store in [false, true] {
        replace_tree("old-data", DATA);
        if starts_without_store {
            fs::remove_dir_all(root.join(STORE)).unwrap();
            cluster.start_node(FIRST);
            wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
            cluster.stop_node(FIRST, Signal::KILL);
        }
        replace_tree("store-before-change", STORE);
        cluster.start_node(FIRST);
        wait_until("the validator starts as after a lost disk", || {
            (cluster.processes[FIRST].read_output()).contains("the object store is ahead")
        });
        cluster.stop_node(FIRST, Signal::KILL);
    }
}

#[test]
fn uploads_before_a_start_do_not_make_an_unchecked_disk_look_old() {
    let mut cluster = create_with_directories(3);
    let [mounted, unmounted, record_path] = [
        "store-validator-0",
        "unmounted",
        "validator-0/data/unchecked-height",
    ]
    .map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    cluster.start_node(FIRST);
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    let record = fs::read(&record_path).unwrap();
    for name in ["validator-1", "validator-2"] {
        cluster.start_node(name);
    }
    cluster.send_payments(1);
    cluster.assert_serves_payments(FIRST);
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    // The disk is now as if it had fetched those blocks without a check, and is nearly full.
    fs::write(&record_path, record).unwrap();
    fs::rename(unmounted, mounted).unwrap();
    cluster.edit_config(FIRST, |config| {
        (config.disk_budget_mib, config.min_free_disk_mib) = (None, Some(1 << 30));
    });
    cluster.start_node(FIRST);
    cluster.wait_for_report(FIRST, "its start", |_| true);
    wait_until("the check has ended", || {
        let output = cluster.processes[FIRST].read_output();
        assert!(!output.contains("the object store is ahead"), "{output}");
        !record_path.exists()
    });
}
