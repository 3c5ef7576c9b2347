//! Real validators that move their logs to directories, and to an S3 server.

mod harness;
mod tiering_cases;

use std::{fs, path::PathBuf};

use harness::cluster::{Cluster, overwrite_range};
use harness::{Process, Signal, wait_until};
use vatrena_node::control::ControlReport;
use vatrena_node::operator::FindingCode;
use vatrena_node::recovery::REPORT_VERSION;
use vatrena_node::store::StoreConfig;
use vatrena_recovery::Report;
use vatrena_storage::read_checksummed;

const FIRST: &str = "validator-0";

fn configure_stores(cluster: &Cluster, template: &StoreConfig) {
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| {
            config.disk_budget_mib = Some(32);
            let location = format!("{}{name}", template.location);
            config.store = Some(StoreConfig {
                location,
                seal_interval_s: 1,
                backup_interval_s: 1,
                ..template.clone()
            });
        });
    }
}

fn start_with_directories(validator_count: u16) -> Cluster {
    let mut cluster = Cluster::create_stopped(validator_count);
    configure_stores(
        &cluster,
        &StoreConfig {
            location: "../store-".into(),
            ..StoreConfig::default()
        },
    );
    cluster.start_validators();
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    assert!(!cluster.get_path("store-validator-0").exists());
    initialize_stores(&cluster);
    cluster
}

fn initialize_stores(cluster: &Cluster) {
    for name in cluster.list_validators() {
        wait_until("the store is initialized", || {
            cluster
                .run_command(&format!("store init --dir {name}"))
                .stdout
                .contains("initialized")
        });
    }
}

fn wait_for_finding(cluster: &Cluster, code: FindingCode, is_expected: bool) {
    cluster.wait_for_report(FIRST, &format!("{code}: {is_expected}"), |report| {
        report.get_finding(code).is_some() == is_expected
    });
}

fn pay_until_evicted(cluster: &mut Cluster) {
    wait_until("every validator has evicted its first segment", || {
        cluster.send_payments(200);
        cluster.list_validators().iter().all(|name| {
            !cluster
                .get_path(name)
                .join("data/batches/segments/0000000000.segment")
                .exists()
        })
    });
}

fn delete_data(cluster: &mut Cluster) {
    cluster.stop_node(FIRST, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
}

fn restore_first_validator(cluster: &mut Cluster) {
    cluster.wait_for_report(FIRST, "a backup", |report| {
        report.store.as_ref().unwrap().backup_height > 0
    });
    delete_data(cluster);
    let summary = cluster
        .run_command("restore --dir validator-0 --json")
        .assert_exit(0)
        .parse_json();
    assert!(summary["snapshot_height"].as_u64() > Some(0), "{summary}");
    cluster
        .run_command("restore --dir validator-0")
        .assert_exit(0);
    cluster.start_node(FIRST);
    cluster.send_payments(10);
    cluster.assert_serves_payments(FIRST);
}

#[test]
fn a_log_larger_than_the_budget_survives_kills_an_outage_and_a_restore() {
    let mut cluster = start_with_directories(3);
    pay_until_evicted(&mut cluster);
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    cluster.stop_node(FIRST, Signal::KILL);
    _ = fs::remove_dir_all(&mounted);
    cluster.start_node(FIRST);
    cluster.send_payments(200);
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    assert!(
        !mounted.exists(),
        "the node has written below the mount point"
    );
    fs::rename(&unmounted, &mounted).unwrap();
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, false);
    (0..12).for_each(|_| cluster.send_payments(400));
    cluster.assert_serves_payments(FIRST);
    restore_first_validator(&mut cluster);
    cluster.assert_passes_audit(FIRST);
    cluster
        .run_command("restore --dir validator-0")
        .assert_exit(1)
        .assert_contains("already has a log");
    cluster.assert_passes_audit("validator-1");
    fs::remove_dir_all(cluster.get_path("validator-1/data/manifest")).unwrap();
    // Without the manifest, an index whose last entry of a lane is evicted counts as lost too.
    fs::remove_file(cluster.get_path("validator-1/data/batches/checkpoint")).unwrap();
    cluster
        .run_command("audit --genesis genesis.toml validator-1")
        .assert_exit(0);
    fs::rename(&mounted, &unmounted).unwrap();
    cluster
        .run_command("audit --genesis genesis.toml validator-0")
        .assert_exit(1)
        .assert_contains("is unavailable");
}

#[test]
fn damaged_objects_a_lost_store_and_a_lost_disk_are_replaced_from_the_peers_stores() {
    let mut cluster = start_with_directories(3);
    pay_until_evicted(&mut cluster);
    let wait_for_repair = |cluster: &mut Cluster| {
        cluster.assert_serves_payments(FIRST);
        cluster.wait_for_report(FIRST, "the repair", |report| {
            report
                .store
                .as_ref()
                .is_some_and(|store| store.repaired_count > 0 && store.damage.is_none())
        });
        cluster.assert_passes_audit(FIRST);
    };
    let objects = cluster.list_files("store-validator-0/log/000000");
    overwrite_range(
        objects
            .iter()
            .find(|path| path.metadata().unwrap().len() > 200_000)
            .unwrap(),
        100_000,
        64,
    );
    // A read from memory would not find the damage.
    cluster.stop_node(FIRST, Signal::TERM);
    cluster.start_node(FIRST);
    wait_for_repair(&mut cluster);

    fs::remove_dir_all(cluster.get_path("store-validator-0")).unwrap();
    initialize_stores(&cluster);
    let signal_peers = |cluster: &Cluster, signal| {
        for name in ["validator-1", "validator-2"] {
            cluster.processes[name].send_signal(signal);
        }
    };
    signal_peers(&cluster, Signal::STOP);
    cluster.start_node(FIRST);
    wait_for_finding(&cluster, FindingCode::StoreDamaged, true);
    signal_peers(&cluster, Signal::CONT);
    wait_for_repair(&mut cluster);

    cluster.start_node(FIRST);
    delete_data(&mut cluster);
    cluster.start_node(FIRST);
    cluster.assert_serves_payments(FIRST);
    cluster.wait_for_report(FIRST, "the whole log", |report| {
        report.missing_heights.is_none()
    });
    cluster.assert_passes_audit(FIRST);
}

/// Returns a network whose first validator is stopped, and has lost a log that its store has.
fn lose_sealed_log() -> Cluster {
    let mut cluster = start_with_directories(3);
    cluster.send_payments(10);
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "a sealed block", |report| {
            report.store.as_ref().unwrap().sealed_height > 0
        });
    }
    delete_data(&mut cluster);
    cluster
}

#[test]
fn report_for_a_recovery_does_not_omit_the_blocks_of_the_store() {
    let cluster = lose_sealed_log();
    let output = cluster.run_command("recovery inspect --dir validator-0 --output first.report");
    assert!(
        !output.stdout.contains("has no header"),
        "the report omits the sealed blocks: {}",
        output.stdout
    );
    output.assert_exit(1).assert_contains("vatrena restore");
    cluster
        .run_command("restore --dir validator-0")
        .assert_exit(0);
    cluster
        .run_command("recovery inspect --dir validator-0 --output first.report")
        .assert_exit(0)
        .assert_contains("headers up to block");
}

#[test]
fn report_for_a_recovery_never_advises_to_replace_later_blocks_with_the_store() {
    let mut cluster = start_with_directories(3);
    cluster.stop_node(FIRST, Signal::TERM);
    cluster.edit_config(FIRST, |config| config.disk_budget_mib = None);
    cluster.start_node(FIRST);
    cluster.send_payments(10);
    cluster.assert_serves_payments(FIRST);
    let checkpoint_path = cluster.get_path("validator-0/data/batches/checkpoint");
    wait_until("a checkpoint is written", || checkpoint_path.exists());
    let old_checkpoint = fs::read(&checkpoint_path).unwrap();
    cluster.send_payments(10);
    cluster.assert_serves_payments(FIRST);
    let height = cluster.read_status(FIRST).unwrap().assembled.height;
    cluster.wait_for_report(FIRST, "the payments are sealed", |report| {
        report.store.as_ref().unwrap().sealed_height >= height
    });
    // The store now stays behind the disk.
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    cluster.stop_node(FIRST, Signal::TERM);
    fs::rename(&mounted, &unmounted).unwrap();
    cluster.start_node(FIRST);
    cluster.send_payments(10);
    cluster.assert_serves_payments(FIRST);
    cluster.stop_node(FIRST, Signal::TERM);
    fs::rename(&unmounted, &mounted).unwrap();
    let inspect =
        || cluster.run_command("recovery inspect --dir validator-0 --output first.report");

    // After a kill, the checkpoint is older than the log.
    fs::write(&checkpoint_path, old_checkpoint).unwrap();
    assert_eq!(inspect().assert_exit(0).stderr, "");

    fs::remove_dir_all(cluster.get_path("validator-0/data/batches")).unwrap();
    let warnings = inspect().assert_exit(0).stderr;
    assert!(
        warnings.contains("mount it") && !warnings.contains("restore"),
        "{warnings}"
    );
    let report: Report = read_checksummed(cluster.get_path("first.report"), REPORT_VERSION)
        .unwrap()
        .unwrap();
    assert!((report.complete_ranges.iter()).any(|&(first, last)| first == 1 && last >= height));

    // A failed inspection leaves no earlier report.
    fs::rename(&mounted, &unmounted).unwrap();
    inspect().assert_exit(1).assert_contains("is unavailable");
    assert!(!cluster.get_path("first.report").exists());
}

#[test]
fn validators_whose_stores_are_ahead_of_their_old_disks_wait_instead_of_forking() {
    let mut cluster = start_with_directories(3);
    let names = cluster.list_validators();
    let seal_payments = |cluster: &mut Cluster| {
        cluster.send_payments(1);
        for name in &names {
            let report = cluster.wait_for_report(name, "its height", |_| true);
            let height = report
                .store
                .unwrap()
                .sealed_height
                .max(report.finalized.height);
            cluster.wait_for_report(name, "a later sealed block", |report| {
                report.store.as_ref().unwrap().sealed_height > height
            });
        }
    };
    let copy_directory = |directory, source, destination| {
        let mut copy = std::process::Command::new("cp");
        copy.args(["-a", source, destination])
            .current_dir::<PathBuf>(directory);
        assert!(copy.status().unwrap().success());
    };
    seal_payments(&mut cluster);
    for name in &names {
        cluster.stop_node(name, Signal::TERM);
        copy_directory(cluster.get_path(name), "data", "old");
    }
    cluster.start_validators();
    (0..2).for_each(|_| seal_payments(&mut cluster));
    for name in &names {
        cluster.stop_node(name, Signal::KILL);
    }
    let restore_old_disks = |cluster: &Cluster| {
        for name in &names {
            fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap();
            copy_directory(cluster.get_path(name), "old", "data");
        }
    };
    let move_stores = |cluster: &Cluster, source: &str, destination: &str| {
        for name in &names {
            let [source, destination] =
                [source, destination].map(|prefix| cluster.get_path(format!("{prefix}-{name}")));
            fs::rename(source, destination).unwrap();
        }
    };
    let start_without_stores = |cluster: &mut Cluster| {
        move_stores(cluster, "store", "unmounted");
        restore_old_disks(cluster);
        cluster.start_validators();
        for name in &names {
            cluster.wait_for_report(name, "that it waits for its store", |report| {
                let is_linked = |control: &ControlReport| {
                    control
                        .links
                        .iter()
                        .filter(|link| link.is_connected)
                        .count()
                        >= 2
                };
                let failure = report
                    .store
                    .as_ref()
                    .and_then(|store| store.failure.as_ref());
                report.control.as_ref().is_some_and(is_linked)
                    && failure.is_some_and(|text| text.contains("confirm-disk"))
            });
        }
    };
    let wait_for_lost_data = |cluster: &mut Cluster| {
        for name in &names {
            cluster.wait_for_report(name, "lost data", |report| {
                report.get_finding(FindingCode::DataLost).is_some()
            });
        }
        for name in &names {
            assert!(
                !cluster
                    .stop_node(name, Signal::KILL)
                    .contains("start-up finished")
            );
        }
    };
    restore_old_disks(&cluster);
    cluster.start_validators();
    wait_for_lost_data(&mut cluster);

    start_without_stores(&mut cluster);
    cluster
        .run_command("pay --from alice --to bob --amount 1 --timeout 2")
        .assert_exit(4);
    move_stores(&cluster, "unmounted", "store");
    wait_for_lost_data(&mut cluster);

    // After a false confirmation, the validators find the fork when their stores return.
    start_without_stores(&mut cluster);
    for name in &names {
        cluster
            .run_command(&format!("store confirm-disk --dir {name}"))
            .assert_exit(0);
    }
    fs::remove_file(cluster.get_path("client.toml.state")).unwrap();
    cluster
        .run_command("pay --from alice --to bob --amount 1 --timeout 100")
        .assert_exit(0);
    cluster.wait_for_report(FIRST, "a new block", |report| report.has_finalized);
    move_stores(&cluster, "unmounted", "store");
    let process = cluster.processes.get_mut(FIRST).unwrap();
    wait_until("the validator exits", || !process.is_running());
    assert!(process.read_output().contains("two blocks are finalized"));
    cluster
        .run_command(
            "evidence --genesis genesis.toml validator-0/data/evidence/chain-fork.evidence",
        )
        .assert_exit(0);
}

#[test]
fn restore_refuses_the_store_of_another_validator() {
    let cluster = lose_sealed_log();
    cluster.edit_config(FIRST, |config| {
        config.store.as_mut().unwrap().location = "../store-validator-1".into();
    });
    let output = cluster.run_command("restore --dir validator-0");
    assert!(
        output.stderr.contains("belongs to validator 1"),
        "another validator's store was restored: {}{}",
        output.stdout,
        output.stderr
    );
}

#[test]
fn validator_that_exceeds_its_budget_during_an_outage_evicts_afterwards() {
    let mut cluster = start_with_directories(3);
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    // These payments take twice the budget.
    (0..20).for_each(|_| cluster.send_payments(400));
    _ = fs::remove_dir_all(&mounted);
    fs::rename(&unmounted, &mounted).unwrap();
    cluster.wait_for_report(FIRST, "free space", |report| {
        report.get_finding(FindingCode::DiskSpace).is_none()
    });
    cluster.assert_serves_payments(FIRST);
}

#[test]
#[ignore = "needs a user namespace"]
fn validator_whose_volume_filled_during_an_outage_evicts_at_its_next_start() {
    let mut cluster = start_with_directories(3);
    cluster.stop_node(FIRST, Signal::TERM);
    cluster.edit_config(FIRST, |config| {
        (
            config.disk_budget_mib,
            config.min_free_disk_mib,
            config.snapshot_interval_blocks,
        ) = (None, Some(4), 16);
    });
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    fs::rename(&mounted, &unmounted).unwrap();
    // The volume exists only in this namespace, so one script has all starts. The filler takes its last
    // bytes, which ends the first. The second start fails, since the store is still down.
    let script = "mv validator-0/data seed && mkdir validator-0/data && mount -t tmpfs -o size=40m tmpfs validator-0/data \
        && cp -a seed/. validator-0/data || exit; \
        setpriv --pdeathsig KILL sh -c 'until [ -f fill ]; do sleep 0.1; done; cat /dev/zero > validator-0/data/first-filler' & \
        setpriv --pdeathsig KILL \"$@\" 2> first.log; \
        cat /dev/zero > validator-0/data/filler; setpriv --pdeathsig KILL \"$@\"; touch exited; \
        while [ -d unmounted ]; do sleep 0.1; done; exec \"$@\"";
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, "sh"]);
    command
        .args([env!("CARGO_BIN_EXE_vatrena"), "node", "--dir", FIRST])
        .current_dir(cluster.get_path(""));
    let process = Process::spawn_prepared(&cluster.get_path(""), command);
    cluster.processes.insert(FIRST.to_owned(), process);
    // These payments take 51 MB.
    (0..32).for_each(|_| cluster.send_payments(200));
    wait_for_finding(&cluster, FindingCode::DiskSpace, true);
    assert!(
        !cluster.get_path("exited").exists(),
        "the peers' batches have filled the volume"
    );
    fs::write(cluster.get_path("fill"), "").unwrap();
    wait_until("the volume is full", || {
        cluster.send_payments(10);
        cluster.get_path("exited").exists()
    });
    let output = fs::read_to_string(cluster.get_path("first.log")).unwrap();
    assert!(output.contains("disk full"), "{output}");

    fs::rename(&unmounted, &mounted).unwrap();
    cluster.wait_for_report(FIRST, "an eviction", |report| {
        report
            .store
            .as_ref()
            .is_some_and(|store| store.evicted_height > 0)
    });
    // The validator is now needed for every quorum.
    cluster.stop_node("validator-1", Signal::KILL);
    cluster.send_payments(10);
    cluster.assert_serves_payments(FIRST);
}

#[test]
#[ignore = "takes about two minutes"]
fn validators_write_ten_times_their_budget_with_kills_and_outages() {
    let mut cluster = start_with_directories(3);
    let (names, mut max_used_mib) = (cluster.list_validators(), 0);
    // A round has 3.2 MB of payments.
    for round in 0..110 {
        let name = &names[round / 10 % 3];
        let [mounted, unmounted] =
            [&format!("store-{name}"), "unmounted"].map(|name| cluster.get_path(name));
        match round % 10 {
            1 => _ = cluster.stop_node(name, Signal::KILL),
            2 => cluster.start_node(name),
            6 => fs::rename(&mounted, &unmounted).unwrap(),
            8 => {
                _ = fs::remove_dir_all(&mounted);
                fs::rename(&unmounted, &mounted).unwrap();
            }
            _ => {}
        }
        cluster.send_payments(400);
        for report in names.iter().filter_map(|name| cluster.read_status(name)) {
            max_used_mib =
                max_used_mib.max((report.disk_total_bytes - report.disk_available_bytes) >> 20);
        }
    }
    println!("the largest data directory had {max_used_mib} MiB");
    assert!(max_used_mib < 32);
    names
        .iter()
        .for_each(|name| cluster.assert_passes_audit(name));
}

/// Every port of the server is on loopback, and the clients have static credentials.
#[test]
#[ignore = "needs `weed`, the server of SeaweedFS"]
fn validators_use_an_s3_server_that_hangs_for_a_while() {
    let mut cluster = Cluster::create_stopped(3);
    let identity = r#"{"identities": [{"name": "node", "credentials": [{"accessKey": "node", "secretKey": "secret"}], "actions": ["Admin"]}]}"#;
    fs::write(cluster.get_path("s3.json"), identity).unwrap();
    vatrena_keys::file::write_private_file(
        &cluster.get_path("s3.toml"),
        "access_key_id = 'node'\nsecret_access_key = 'secret'",
    )
    .unwrap();
    let mut command = std::process::Command::new("weed");
    command.args("server -s3 -s3.config=s3.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 -s3.port.iceberg=0".split(' '));
    let listeners = [(); 8].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    for (service, ports) in ["s3", "master", "volume", "filer"]
        .iter()
        .zip(ports.chunks(2))
    {
        command.args([
            format!("-{service}.port={}", ports[0]),
            format!("-{service}.port.grpc={}", ports[1]),
        ]);
    }
    command.current_dir(cluster.get_path(""));
    let mut server = Process::spawn_prepared(&cluster.get_path(""), command);
    configure_stores(
        &cluster,
        &StoreConfig {
            location: "s3://ledger/".into(),
            endpoint: Some(format!("http://127.0.0.1:{}", ports[0])),
            credentials_file: Some("../s3.toml".into()),
            ..StoreConfig::default()
        },
    );
    initialize_stores(&cluster);
    cluster.start_validators();
    pay_until_evicted(&mut cluster);
    server.send_signal(Signal::STOP);
    cluster.send_payments(200);
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    server.send_signal(Signal::CONT);
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, false);
    restore_first_validator(&mut cluster);
    cluster.assert_passes_audit(FIRST);
    server.stop_with(Signal::KILL);
}

#[test]
fn a_node_without_its_store_denies_no_lookup_of_a_possible_credit() {
    let mut cluster = start_with_directories(2);
    for command in [
        "credential issue payee --member member-1 --scope read-own",
        "pay --from alice --to bob --amount 1 --reference RENT",
    ] {
        cluster.run_command(command).assert_exit(0);
    }
    fs::write(cluster.get_path("payee.toml"), "credential = \"payee.pem\"").unwrap();
    pay_until_evicted(&mut cluster);
    let move_stores = |cluster: &Cluster, [from, to]: [&str; 2]| {
        for name in cluster.list_validators() {
            let [from, to] = [from, to].map(|prefix| cluster.get_path(format!("{prefix}-{name}")));
            fs::rename(from, to).unwrap();
        }
    };
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "its start", |_| true);
        (cluster.run_command(&format!("store confirm-disk --dir {name}"))).assert_exit(0);
    }
    cluster.run_command("balance alice").assert_exit(0);
    move_stores(&cluster, ["store", "unmounted"]);
    // A restart empties the caches. Each validator's peer vouches for its disk.
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
        cluster.start_node(&name);
        cluster
            .run_command("pay --from alice --to bob --amount 1")
            .assert_exit(0);
    }
    let look_up = |options: &str| {
        cluster.run_command(&format!(
            "lookup --member member-0 --config payee.toml {options}"
        ))
    };
    // The error must not show whether the reference is used.
    for reference in ["RENT", "UNUSED"] {
        look_up(&format!("--reference {reference} --timeout 2"))
            .assert_contains("no verified answer");
    }
    move_stores(&cluster, ["unmounted", "store"]);
    look_up("--reference RENT").assert_exit(0);
    look_up("--reference UNUSED").assert_contains("access denied");
}
