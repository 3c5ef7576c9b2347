//! No member and no lane takes the whole disk, and the right volumes are measured.

use std::{fs, path::Path, process::Command, time::Duration};

use vatrena_client::{
    Credential, Grant,
    proto::{SubmitRequest, submit_response::Event},
    transport::Endpoint,
};
use vatrena_node::{key_file::read_secret_key, operator::FindingCode as Code};
use vatrena_types::{
    Operation, Transaction, TransactionBody,
    testing::{get_euro, parse_account},
};

use crate::{
    harness::{cluster::Cluster, wait_until},
    network::{DELTA_MS, get_node_name},
};

const NODE: &str = "validator-0";
const DISK_MIB: u64 = 256;

/// Submits 16 payments of 60 kB. Returns the messages of the refusals, or `None` after a timeout.
fn submit_payments(
    cluster: &Cluster,
    endpoint: &Endpoint,
    expires_at_ms: u64,
) -> Option<Vec<String>> {
    let key = read_secret_key(&cluster.get_path("keys/bob.key")).unwrap();
    let chain_id = cluster.read_genesis().compute_chain_id();
    let create_request = |tag| {
        let body = TransactionBody {
            chain_id,
            key: key.get_public_key(),
            payer: parse_account("bob"),
            sequence: rand::random_range(1..u64::MAX),
            expires_at_ms,
            operation: Operation::Pay {
                payee: parse_account("alice"),
                amount: 1,
                currency: get_euro(),
            },
        };
        let transaction = Transaction::sign_body(body, &[b'x'; 60_000], &key).unwrap();
        let transaction = transaction.get_bytes().clone();
        SubmitRequest { tag, transaction }
    };
    let requests = futures_util::stream::iter(Vec::from_iter((0..16).map(create_request)));
    let read_refusals = async {
        let mut rpc_client = endpoint.connect().await.unwrap();
        let mut responses = rpc_client.submit(requests).await.unwrap().into_inner();
        let mut messages = Vec::new();
        while let Some(response) = responses.message().await.unwrap() {
            if let Some(Event::Refusal(refusal)) = response.event {
                messages.push(refusal.message);
            }
        }
        messages
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    (runtime.block_on(tokio::time::timeout(Duration::from_secs(5), read_refusals))).ok()
}

fn get_usable_mib(cluster: &Cluster, name: &str) -> u64 {
    let report = cluster.read_status(name).unwrap();
    (report.disk_available_bytes).saturating_sub(report.disk_refusal_bytes) >> 20
}

fn write_filler(directory: &Path, size_mib: u64) {
    fs::write(directory.join("filler"), vec![1; (size_mib << 20) as usize]).unwrap();
}

#[test]
#[ignore = "needs a user namespace"]
fn expired_payments_leave_most_of_the_disk() {
    const USABLE_MIB: u64 = 15;
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    cluster.edit_config(NODE, |config| config.anonymous_access = false);
    let disk_path = cluster.start_on_small_disk(NODE, DISK_MIB);
    cluster.wait_until_healthy();
    write_filler(&disk_path, get_usable_mib(&cluster, NODE) - USABLE_MIB);
    let admin_keys = [read_secret_key(&cluster.get_path("keys/member-0.key")).unwrap()];
    let chain_id = cluster.read_genesis().compute_chain_id();
    let mut endpoint = cluster.create_endpoint(NODE);
    let mut refusal = None;
    wait_until("the node refuses for its disk", || {
        let grant = Grant::create_unrestricted(chain_id, parse_account("member-0"));
        endpoint.set_credential(Credential::issue_in_memory(grant, &admin_keys));
        let messages = submit_payments(&cluster, &endpoint, 1).unwrap_or_default();
        refusal = messages.into_iter().find(|text| text.contains("disk"));
        refusal.is_some()
    });
    let usable_mib = get_usable_mib(&cluster, NODE);
    assert!(
        usable_mib >= USABLE_MIB / 3,
        "{usable_mib} MiB: {refusal:?}"
    );
}

/// The validators of a development network apply no quota, as a Byzantine one would not.
#[test]
#[ignore = "needs a user namespace"]
fn one_lane_leaves_disk_space_to_the_others() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    let holders = [1, 2].map(get_node_name);
    cluster.start_node(NODE);
    for name in &holders {
        cluster.start_on_small_disk(name, DISK_MIB);
    }
    cluster.wait_until_healthy();
    let (initial_mib, endpoint) = (
        get_usable_mib(&cluster, &holders[0]),
        cluster.create_endpoint(NODE),
    );
    wait_until("the lane stops after it has taken half of the disk", || {
        let has_stalled = submit_payments(&cluster, &endpoint, u64::MAX)
            .is_none_or(|refusals| !refusals.is_empty());
        let usable_mib = get_usable_mib(&cluster, &holders[0]);
        assert!(
            usable_mib > initial_mib / 5,
            "{usable_mib} of {initial_mib} MiB remain"
        );
        has_stalled && usable_mib < initial_mib / 2
    });
    cluster.submit_payment(1).join().unwrap();
}

#[test]
#[ignore = "needs a user namespace"]
fn owner_refuses_payments_before_the_holders_stop_its_lane() {
    const USABLE_MIB: u64 = 60;
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    let names = [0, 1, 2].map(get_node_name);
    let disk_paths = (names.each_ref()).map(|name| cluster.start_on_small_disk(name, DISK_MIB));
    cluster.wait_until_healthy();
    for (name, disk_path) in names.iter().zip(&disk_paths) {
        write_filler(disk_path, get_usable_mib(&cluster, name) - USABLE_MIB);
    }
    let endpoint = cluster.create_endpoint(NODE);
    // Batches in flight count toward the share twice, so the first refusal can end without a finding.
    // The load therefore continues until the node reports one.
    let report = cluster.wait_for_report(NODE, "a refusal for its disk share", |report| {
        let refusals = submit_payments(&cluster, &endpoint, u64::MAX).unwrap_or_default();
        let finding = report.get_finding(Code::ApiRefusing);
        refusals.iter().any(|text| text.contains("object store"))
            && finding.is_some_and(|finding| finding.message.contains("object store"))
    });
    let finding = report.get_finding(Code::ApiRefusing).unwrap();
    assert!(finding.parties.is_empty(), "{finding:?}");
    assert!(!finding.action.is_empty(), "{finding:?}");
    wait_until("every accepted payment is ordered", || {
        cluster.read_status(NODE).unwrap().members[0].ordering_wait_ms == 0
    });
    cluster.submit_payment(1).join().unwrap();
}

#[test]
#[ignore = "needs a user namespace"]
fn each_volume_of_the_data_directory_is_measured() {
    let mut cluster = Cluster::create_monitored(1, DELTA_MS);
    let script = format!(
        "for path in {NODE}/data/batches {NODE}/data/snapshots; do \
         mkdir -p $path && mount -t tmpfs -o size={DISK_MIB}m tmpfs $path || exit; done; exec \"$@\""
    );
    let mut wrapper = Command::new("unshare");
    wrapper.args(["--map-root-user", "--mount", "sh", "-c", &script, "sh"]);
    cluster.start_wrapped(NODE, wrapper);
    cluster.wait_until_healthy();
    let report = cluster.read_status(NODE).unwrap();
    assert_eq!(report.disk_total_bytes, DISK_MIB << 20);
    let pid = cluster.processes[NODE].get_pid();
    let snapshot_directory = format!("/proc/{pid}/cwd/{NODE}/data/snapshots");
    write_filler(snapshot_directory.as_ref(), DISK_MIB - 16);
    let report = cluster.wait_for_finding(NODE, Code::DiskSpace, &[]);
    let message = &report.get_finding(Code::DiskSpace).unwrap().message;
    assert!(message.contains("data/snapshots"), "{message}");
}
