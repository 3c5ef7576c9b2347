//! A validator enters the next epoch whoever of its old peers is down, and whatever is staged in its directory.

use std::net::SocketAddr;

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use vatrena_client::{proto::OfferChangeRequest, transport::Endpoint};
use vatrena_node::{
    config::{NodeDirectory, read_genesis},
    setup::confirm_first_start,
};
use vatrena_types::encode;

use super::harness::{PORTS_PER_NODE, reserve_ports};
use super::*;

/// Adds the member `name` in a change that also has `options`, and prepares its first start.
fn add_member(cluster: &Cluster, name: &str, options: &str) {
    let port = reserve_ports(PORTS_PER_NODE);
    let init =
        format!("member init --dir {name} --name {name} --host 127.0.0.1 --base-port {port}");
    cluster.run_command(&init).assert_exit(0);
    fs::copy(
        cluster.get_path("accounts.csv"),
        cluster.get_path(name).join("accounts.csv"),
    )
    .unwrap();
    apply_change(
        cluster,
        &format!("--add-member {name}/descriptor.toml {options}"),
    );
    let export = cluster.run_command(&format!("change export --output {name}.toml"));
    let chain_id = export.stdout.split_whitespace().last().unwrap();
    let join = format!("member join --dir {name} --genesis {name}.toml --chain-id {chain_id}");
    cluster.run_command(&join).assert_exit(0);
}

/// Replaces member-1 with the member `added` in two changes, and then kills validator-0.
fn leave_only_added_member_running(cluster: &mut Cluster) {
    add_member(cluster, "added", "--suspend added");
    cluster.start_node("added");
    apply_change(cluster, "--resume added --remove member-1");
    cluster.stop_node("validator-1", Signal::TERM);
    cluster.run_command(PAY).assert_exit(0);
    cluster.stop_node("validator-0", Signal::KILL);
}

#[test]
fn validator_learns_an_admission_from_the_new_member() {
    let mut cluster = start_cluster(3);
    cluster.stop_node("validator-2", Signal::TERM);
    leave_only_added_member_running(&mut cluster);
    cluster.start_node("validator-2");
    wait_for_voter(&cluster, "validator-2", 2);
    cluster.run_command(PAY).assert_exit(0);
}

/// Repeatedly connects to `address`, and waits until the node has rejected the handshake.
async fn reconnect_client(address: SocketAddr) {
    loop {
        if let Ok(mut stream) = TcpStream::connect(address).await {
            _ = stream.write_all(b"no TLS record").await;
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}

#[test]
fn validator_in_state_transfer_learns_an_admission_from_the_new_member() {
    assert_learns_admission_during_transfer(0);
}

#[test]
fn reconnecting_clients_do_not_starve_an_offer_during_a_state_transfer() {
    let mut limits = getrlimit(Resource::Nofile);
    limits.current = limits.maximum;
    setrlimit(Resource::Nofile, limits).unwrap();
    assert_learns_admission_during_transfer(1_500);
}

fn assert_learns_admission_during_transfer(client_count: usize) {
    let mut cluster = start_cluster(3);
    add_member(&cluster, "late", "--remove member-2");
    // A suspended node writes this mark during its transfer. Without it, the node is a second fault.
    confirm_first_start(&NodeDirectory(cluster.get_path("late"))).unwrap();
    cluster.stop_node("validator-2", Signal::TERM);
    leave_only_added_member_running(&mut cluster);
    let genesis = read_genesis(&cluster.get_path("late.toml")).unwrap();
    let address = genesis.validators[3].api_address.parse().unwrap();
    let clients = tokio::runtime::Runtime::new().unwrap();
    for _ in 0..client_count {
        clients.spawn(reconnect_client(address));
    }
    cluster.start_node("late");
    wait_for_voter(&cluster, "late", 3);
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn only_a_certified_change_is_accepted_from_a_stranger() {
    let mut cluster = start_cluster(3);
    cluster.stop_node("validator-2", Signal::TERM);
    apply_change(&cluster, "--quota member-0=32");
    (cluster.run_command("change export --output current.toml")).assert_exit(0);
    stop_nodes(&mut cluster);
    cluster.start_node("validator-2");
    cluster.wait_for_report("validator-2", "its start", |_| true);

    let genesis = read_genesis(&cluster.get_path("current.toml")).unwrap();
    let (valid, peer) = (genesis.get_last_change().unwrap(), &genesis.validators[2]);
    let mut forged = vatrena_types::CertifiedChange::clone(valid);
    std::sync::Arc::make_mut(&mut forged.certificate).signatures[0]
        .1
        .0[0] ^= 1;
    let offer_change = |change: Vec<u8>| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let endpoint = Endpoint::new(peer.get_transport_key(), &peer.api_address);
            let mut client = endpoint.connect_handover().await.unwrap();
            let request = OfferChangeRequest {
                change: change.into(),
            };
            (client.offer_change(request).await).map(|response| response.get_ref().epoch)
        })
    };
    for change in [encode(&forged), vec![0; 100], vec![0; 1 << 20]] {
        assert!(offer_change(change).is_err());
    }
    assert_eq!(offer_change(Vec::new()).unwrap(), 0);
    // The restart may close the connection before the answer.
    _ = offer_change(encode(valid));
    cluster.wait_for_report("validator-2", "epoch 1", |report| report.epoch == 1);
}

#[test]
fn unusable_staged_files_do_not_stop_a_node_at_a_change() {
    let cluster = start_cluster(3);
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 0);
    }
    let paths = ["0/node-2.key", "1/node.toml", "2/genesis.toml"];
    for path in paths.map(|path| cluster.get_path(format!("validator-{path}"))) {
        fs::write(path, "an unfinished edit").unwrap();
    }
    apply_change(&cluster, "--quota member-0=32");
    super::harness::wait_until("every validator enters epoch 1", || {
        let mut outputs = cluster
            .processes
            .values()
            .map(|process| process.read_output());
        outputs.all(|output| output.contains("entering an epoch"))
    });
    assert!(
        cluster.processes["validator-0"]
            .read_output()
            .contains("node-2.key")
    );
}
