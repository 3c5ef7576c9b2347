//! A node's own host: its disks, clients, signals, descriptors and address families.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv6Addr, TcpListener, TcpStream};
use std::process::Command;

use vatrena_client::{
    Credential, Grant,
    proto::{GetStatusRequest, SubmitRequest},
    transport::HTTP2_PROTOCOL,
};
use vatrena_network::tls;
use vatrena_node::key_file::read_secret_key;
use vatrena_node::operator::{FindingCode as Code, MemberState, Verdict};
use vatrena_types::testing::{TestNetwork, derive_key};
use vatrena_types::{Transaction, TransactionBody};

use crate::faults::HungThread;
use crate::harness::cluster::{Cluster, overwrite_range};
use crate::harness::{Signal, wait_until};
use crate::network::DELTA_MS;

const NODE: &str = "validator-0";

#[test]
fn disk_faults_are_reported() {
    let mut cluster = Cluster::start_healthy(1);
    cluster.send_payments(300);
    cluster.cover_payments(NODE);
    cluster.archive_segments(NODE, "archive");
    cluster.wait_until_healthy();
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    let report = cluster.wait_for_finding(NODE, Code::ArchiveUnavailable, &[]);
    assert!(
        report
            .get_finding(Code::ArchiveUnavailable)
            .unwrap()
            .parties[0]
            .name
            .ends_with("/archive")
    );
    fs::rename(cluster.get_path("unmounted"), cluster.get_path("archive")).unwrap();
    cluster.wait_until_healthy();

    let evidence_path = cluster.get_path(NODE).join("data/evidence");
    _ = fs::remove_dir(&evidence_path);
    fs::write(&evidence_path, "").unwrap();
    cluster.wait_for_finding(NODE, Code::DiskUnreadable, &[]);
    assert_eq!(cluster.fetch_status_code(NODE, "/metrics"), 200);
    fs::remove_file(&evidence_path).unwrap();

    let disk_thread = HungThread::stop_thread(&cluster.processes[NODE], "operator-disk");
    let report = cluster.wait_for_finding(NODE, Code::DiskUnreadable, &[]);
    assert!(
        report.disk_errors[0].contains("no answer"),
        "{:?}",
        report.disk_errors
    );
    assert_eq!(cluster.fetch_status_code(NODE, "/health"), 200);
    drop(disk_thread);

    let wal_thread = HungThread::stop_thread(&cluster.processes[NODE], "wal");
    wal_thread.advance_to_sync();
    cluster.wait_for_finding(NODE, Code::NoFinality, &[]);
    drop(wal_thread);
    cluster.wait_for_finding(NODE, Code::SlowDisk, &[]);

    cluster.stop_node(NODE, Signal::TERM);
    cluster.edit_config(NODE, |config| config.min_free_disk_mib = Some(1 << 40));
    cluster.start_node(NODE);
    cluster.wait_for_finding(NODE, Code::DiskSpace, &[]);
    cluster.wait_for_finding(NODE, Code::ApiRefusing, &[]);
    cluster.wait_for_report(NODE, "a full disk", |report| {
        report.verdict == Verdict::NotServing && report.findings[0].message.contains("nearly full")
    });
}

#[test]
#[ignore = "needs a user namespace"]
fn small_disk_is_reported_before_payments_are_refused() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    let disk_path = cluster.start_on_small_disk(NODE, 256);
    cluster.wait_until_healthy();
    let leave_free_percent = |percent: u64| {
        let report = cluster.read_status(NODE).unwrap();
        let byte_count = report.disk_available_bytes - report.disk_total_bytes * percent / 100;
        let path = disk_path.join(format!("filler-{percent}"));
        fs::write(path, vec![1; byte_count as usize]).unwrap();
    };
    leave_free_percent(17);
    cluster.wait_for_finding(NODE, Code::DiskSpace, &[]);
    assert!(cluster.start_payment(0).wait_for_exit().success());
    leave_free_percent(8);
    cluster.wait_for_finding(NODE, Code::ApiRefusing, &[]);
}

#[test]
fn connection_of_a_health_checker_gets_goaway_before_it_is_closed() {
    const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const GOAWAY_TYPE: u8 = 7;
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.anonymous_access = false);
    cluster.start_validators();
    cluster.wait_until_healthy();
    let mut config = tls::build_client_config(&cluster.read_key(NODE));
    config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
    let connection = rustls::ClientConnection::new(config.into(), tls::get_server_name()).unwrap();
    let socket = TcpStream::connect(cluster.read_config(NODE).api_listen).unwrap();
    let mut stream = rustls::StreamOwned::new(connection, socket);
    stream.write_all(PREFACE_AND_SETTINGS).unwrap();
    loop {
        let mut header = [0; 9];
        stream
            .read_exact(&mut header)
            .expect("GOAWAY precedes the end of the connection");
        let mut payload =
            vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        stream.read_exact(&mut payload).unwrap();
        if header[3] == GOAWAY_TYPE {
            assert_eq!(payload[4..8], [0; 4], "the error code is NO_ERROR");
            break;
        }
    }
}

#[test]
fn damage_that_no_peer_can_repair_is_reported() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(NODE);
    cluster.wait_until_healthy();
    let segments = cluster.list_files("validator-0/data/batches/segments");
    overwrite_range(&segments[0], 300_000, 1);
    cluster.wait_for_finding(NODE, Code::DamagedData, &[]);
    // A validator that cannot serve a batch counts as faulty, once its control thread has reported that.
    let report = cluster.wait_for_report(NODE, "only the damage, and its own fault", |report| {
        let codes = report.findings.iter().map(|finding| finding.code);
        codes.eq([
            Code::ToleranceExceeded,
            Code::DamagedData,
            Code::IncompleteLog,
        ])
    });
    assert_eq!(report.findings[1].impact, Verdict::Degraded);
    assert_eq!(report.members[0].state, MemberState::StorageFault);
    assert_eq!(report.verdict, Verdict::AtRisk);
}

#[test]
fn damage_to_the_index_is_named_while_it_is_repaired_or_rebuilt() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(NODE);
    cluster.wait_until_healthy();
    let run_path = &cluster.list_files("validator-0/data/sequence-index")[0];
    overwrite_range(run_path, 4_096 + 100, 1);
    let report = cluster.wait_for_finding(NODE, Code::IndexRepaired, &[]);
    assert_eq!(
        (
            report.index.repaired_page_count,
            report.index.missing_block_count
        ),
        (1, 0)
    );
    cluster.assert_serves_payments(NODE);

    // With a damaged batch and no peer, the rebuild cannot end.
    let segments = cluster.list_files("validator-0/data/batches/segments");
    overwrite_range(&segments[0], 300_000, 1);
    overwrite_range(run_path, 0, 2 * 4_096);
    cluster.wait_for_finding(NODE, Code::IndexRebuild, &[]);
}

#[test]
#[ignore = "needs a user namespace"]
fn ids_that_will_fill_the_volume_of_the_index_are_reported_with_the_remedy() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.min_free_disk_mib = Some(1));
    let path = format!("{NODE}/data/sequence-index");
    let script =
        format!("mkdir -p {path} && mount -t tmpfs -o size=4m tmpfs {path} && exec \"$@\"");
    let mut wrapper = Command::new("unshare");
    wrapper.args(["--map-root-user", "--mount", "sh", "-c", &script, "sh"]);
    cluster.start_wrapped(NODE, wrapper);
    cluster.assert_serves_payments(NODE);
    cluster.send_payments(3_000);
    let report = cluster.wait_for_finding(NODE, Code::IdsFillDisk, &[]);
    let finding = report.get_finding(Code::IdsFillDisk).unwrap();
    assert!(
        finding.action.contains("--set id_retention_days="),
        "{finding:?}"
    );
}

#[test]
fn filters_beyond_their_memory_are_reported_and_payments_settle_once() {
    use vatrena_storage::sequence_index::{Entry, Key, Position, RunHeader, RunWriter};
    use vatrena_types::{Day, Height, IdDigest};
    const ID_COUNT: u64 = 2_200_000;
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.id_filter_mib = 1);
    let directory = cluster.get_path("validator-0/data/sequence-index");
    fs::create_dir_all(&directory).unwrap();
    let header = RunHeader {
        heights: Height(0)..=Height(0),
        tier: 0,
        id_count: ID_COUNT,
        first_complete_day: Day::MIN,
    };
    let mut writer = RunWriter::create(&directory, header).unwrap();
    for index in 0..ID_COUNT {
        let key = Key::from_id(IdDigest(
            (1 << 127) / u128::from(ID_COUNT) * u128::from(index),
        ));
        writer
            .push_entry(Entry {
                key,
                position: Position::default(),
                last_day: Day::MAX,
            })
            .unwrap();
    }
    writer.finish_run().unwrap();
    cluster.start_validators();
    cluster.wait_for_finding(NODE, Code::IdFilterMemory, &[]);
    for (amount, exit_code) in [(1, 0), (2, 3)] {
        let command = format!("pay --from alice --to bob --amount {amount} --reference TX-1");
        cluster.run_command(&command).assert_exit(exit_code);
    }
}

#[test]
fn full_api_and_refused_clients_are_reported() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.max_api_connections = 2);
    cluster.start_validators();
    cluster.wait_until_healthy();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let endpoint = cluster.create_endpoint(NODE);
    let _connections = [(); 2].map(|()| runtime.block_on(endpoint.connect()).unwrap());
    cluster.wait_for_finding(NODE, Code::ApiFull, &[]);
    let (_, metrics) = cluster.fetch_path(NODE, "/metrics").unwrap();
    assert!(
        metrics.contains("\nvatrena_api_connections 2.0\n"),
        "{metrics}"
    );

    cluster.stop_node(NODE, Signal::TERM);
    cluster.edit_config(NODE, |config| config.anonymous_access = false);
    cluster.start_node(NODE);
    cluster.wait_until_healthy();
    fs::write(
        cluster.get_path("stranger.toml"),
        "key_directory = \"none\"",
    )
    .unwrap();
    cluster
        .run_command("balance --config stranger.toml bob")
        .assert_exit(1);
    let report = cluster.wait_for_report(NODE, "the stranger's call", |report| {
        (report.api.call_counts.values()).any(|counts| counts.contains_key("Unauthenticated"))
    });
    assert_eq!(report.get_finding(Code::ClientsRefused), None);

    // More handshakes than the node keeps.
    let address = cluster.read_config(NODE).api_listen;
    let mut streams = Vec::new();
    let report = cluster.wait_for_report(NODE, "an evicted handshake", |report| {
        streams.extend((0..64).filter_map(|_| std::net::TcpStream::connect(address).ok()));
        report
            .api
            .closed_connection_counts
            .contains_key("handshake_limit")
    });
    assert_eq!(report.get_finding(Code::ApiFull), None);
    drop(streams);

    let grant = Grant {
        expires_at_ms: 1,
        ..Grant::create_unrestricted(report.chain_id, "member-0".parse().unwrap())
    };
    let admin_key = read_secret_key(&cluster.get_path("keys/member-0.key")).unwrap();
    let mut endpoint = cluster.create_endpoint(NODE);
    endpoint.set_credential(Credential::issue_in_memory(grant, &[admin_key]));
    runtime.block_on(async {
        let mut client = endpoint.connect().await.unwrap();
        client
            .get_status(GetStatusRequest::default())
            .await
            .unwrap_err();
    });
    cluster.wait_for_finding(NODE, Code::ClientsRefused, &[]);
}

#[test]
fn refusals_for_the_quota_of_failures_are_reported() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.anonymous_access = false);
    cluster.start_validators();
    let chain_id = cluster
        .wait_for_report(NODE, "its readiness", |report| {
            report.api.submission_refusal.is_none()
        })
        .chain_id;
    let grant = Grant::create_unrestricted(chain_id, "member-0".parse().unwrap());
    let admin_key = read_secret_key(&cluster.get_path("keys/member-0.key")).unwrap();
    let mut endpoint = cluster.create_endpoint(NODE);
    endpoint.set_credential(Credential::issue_in_memory(grant, &[admin_key]));
    // The payer has no account, so the node expects each payment to fail.
    let template = *TestNetwork::new(1)
        .sign_payment("nobody", 1, "bob", 1)
        .get_body();
    let mut requests = (1..).map(|sequence| {
        let body = TransactionBody {
            chain_id,
            sequence,
            ..template
        };
        let transaction =
            Transaction::sign_body(body, &[7; 60_000], &derive_key("nobody")).unwrap();
        SubmitRequest {
            tag: sequence,
            transaction: transaction.get_bytes().clone(),
        }
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut client = runtime.block_on(endpoint.connect()).unwrap();
    // Each round renews the refusals, since their finding lasts only 10 s.
    let report = cluster.wait_for_report(NODE, "refusals for the quota of failures", |report| {
        let round = futures_util::stream::iter(Vec::from_iter(requests.by_ref().take(60)));
        runtime.block_on(async {
            let mut responses = client.submit(round).await.unwrap().into_inner();
            while responses.message().await.unwrap().is_some() {}
        });
        // Refusals for overload must not be what raises the finding.
        let overload_count = report.api.refusal_counts.get("overloaded").unwrap_or(&0);
        report.recent_counts.overload_refusals > *overload_count
            && report.get_finding(Code::ClientsRefused).is_some()
    });
    let finding = report.get_finding(Code::ClientsRefused).unwrap();
    assert_eq!(finding.impact, Verdict::Degraded);
}

#[test]
fn connected_credential_is_reported_before_it_expires() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.anonymous_access = false);
    cluster.start_validators();
    cluster.wait_until_healthy();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connect_client = |day_count: u32| {
        let name = format!("days-{day_count}");
        let arguments = format!("credential issue {name} --scope submit --valid-days {day_count}");
        cluster.run_command(&arguments).assert_exit(0);
        let pem = fs::read_to_string(cluster.get_path(name + ".pem")).unwrap();
        let mut endpoint = cluster.create_endpoint(NODE);
        endpoint.set_credential(Credential::parse_pem(&pem).unwrap());
        runtime.block_on(endpoint.connect()).unwrap()
    };
    let _lasting_client = connect_client(15);
    let report = cluster.wait_for_report(NODE, "the credential", |report| {
        !report.api.credential_expiries.is_empty()
    });
    assert_eq!(report.get_finding(Code::CredentialExpiry), None);
    let _expiring_client = connect_client(13);
    cluster.wait_for_finding(NODE, Code::CredentialExpiry, &[0]);
    let (_, metrics) = cluster.fetch_path(NODE, "/metrics").unwrap();
    let series = "vatrena_credential_expiry_timestamp_seconds{member=\"member-0\"}";
    assert!(metrics.contains(series), "{metrics}");
}

#[test]
fn node_survives_sighup_and_idle_operator_connections() {
    const DESCRIPTOR_LIMIT: usize = 200;
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    let mut wrapper = Command::new("sh");
    wrapper.args([
        "-c",
        &format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\""),
        "sh",
    ]);
    cluster.start_wrapped(NODE, wrapper);
    cluster.wait_until_healthy();

    cluster.processes[NODE].send_signal(Signal::HUP);
    wait_until("the signal is logged", || {
        cluster.processes[NODE]
            .read_output()
            .contains("ignoring SIGHUP")
    });
    let address = cluster.read_config(NODE).operator_listen;
    let _idle_connections: Vec<_> = (0..2 * DESCRIPTOR_LIMIT)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    assert_eq!(cluster.fetch_status_code(NODE, "/status"), 200);
    // Sealing segments opens new files.
    cluster.send_payments(300);
    assert!(
        !cluster
            .stop_node(NODE, Signal::TERM)
            .contains("Too many open files")
    );
}

#[test]
fn generated_settings_work_on_fresh_volumes_with_either_address_family() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    fs::create_dir_all(cluster.get_path("bank/lost+found")).unwrap();
    (cluster
        .run_command("member init --dir bank --name bank --host bank.example --bulk-mbit-s 100"))
    .assert_exit(0);
    let listen_address = cluster.read_config("bank").control_listen.ip();
    assert_eq!(listen_address, Ipv6Addr::UNSPECIFIED);

    // Validator 0 is dialed over IPv4, and validator 1 over IPv6 if this host has it.
    if TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok() {
        cluster.edit_genesis(|genesis| {
            let validator = &mut genesis.validators[1];
            for address in [
                &mut validator.control_address,
                &mut validator.bulk_address,
                &mut validator.api_address,
            ] {
                *address = address.replace("127.0.0.1", "[::1]");
            }
        });
    }
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| {
            config.anonymous_access = false;
            for address in [
                &mut config.control_listen,
                &mut config.bulk_listen,
                &mut config.api_listen,
            ] {
                address.set_ip(listen_address);
            }
        });
    }
    cluster.start_validators();
    cluster.wait_until_healthy();
    assert!(cluster.start_payment(1).wait_for_exit().success());

    // Any directory of a node can be the root of a volume.
    cluster.stop_node(NODE, Signal::TERM);
    let mut directories = vec![cluster.get_path(NODE)];
    let mut index = 0;
    while let Some(directory) = directories.get(index) {
        let paths = fs::read_dir(directory)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        directories.extend(paths.filter(|path| path.is_dir()));
        index += 1;
    }
    fs::remove_dir_all(cluster.get_path(NODE).join("data")).unwrap();
    for directory in &directories {
        for name in ["lost+found", ".snapshot"] {
            fs::create_dir_all(directory.join(name)).unwrap();
        }
        fs::write(directory.join("aquota.user"), "").unwrap();
    }
    cluster.start_node(NODE);
    cluster.wait_until_healthy();
    assert!(
        directories
            .iter()
            .all(|directory| directory.join("aquota.user").exists())
    );
    cluster.assert_passes_audit(NODE);
}
