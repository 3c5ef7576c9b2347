//! Clients cannot take the file descriptors that a node needs.

mod harness;

use std::net::TcpStream;
use std::process::Command;

use harness::cluster::Cluster;
use harness::{Process, Signal};

fn spawn_with_limit(cluster: &Cluster, descriptor_limit: usize) -> Process {
    let mut command = Command::new("sh");
    let script = format!("ulimit -n {descriptor_limit} && exec \"$0\" node --dir validator-0");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_vatrena")]);
    command.current_dir(cluster.get_path(""));
    Process::spawn_prepared(&cluster.get_path(""), command)
}

#[test]
fn idle_sockets_beyond_the_descriptor_limit_stop_neither_the_node_nor_its_clients() {
    let mut cluster = Cluster::create_stopped(1);
    let mut process = spawn_with_limit(&cluster, 100);
    assert!(!process.wait_for_exit().success());
    let output = process.read_output();
    assert!(
        output.contains("the limit on open files is 100"),
        "{output}"
    );

    cluster.edit_config("validator-0", |config| config.anonymous_access = false);
    let process = spawn_with_limit(&cluster, 400);
    cluster.processes.insert("validator-0".to_owned(), process);
    cluster.run_command("balance alice").assert_exit(0);
    let address = cluster.read_config("validator-0").api_listen;
    let sockets: Vec<_> = (0..600)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    // More than one segment, so that the node opens new files.
    cluster.send_payments(150);
    drop(sockets);
    let log = cluster.stop_node("validator-0", Signal::TERM);
    assert!(!log.contains("Too many open files"), "{log}");
}
