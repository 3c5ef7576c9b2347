//! Followers: non-voting nodes that verify the log, serve reads and feed other followers.

mod harness;

use vatrena_types::Height;

use std::time::{Duration, Instant};

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{PORTS_PER_NODE, Signal, reserve_ports, wait_until};

/// Creates a follower, and admits it at each of its stopped `upstreams`.
fn add_follower(cluster: &Cluster, name: &str, base_port: u16, upstreams: &[&str]) {
    let mut command =
        format!("follower init --dir {name} --genesis genesis.toml --base-port {base_port}");
    for upstream in upstreams {
        let address = match upstream.strip_prefix("validator-") {
            Some(index) => format!("member-{index}"),
            None => format!(
                "{}@{}",
                cluster.read_key(upstream),
                cluster.read_config(upstream).bulk_listen
            ),
        };
        command += &format!(" --upstream {address}");
    }
    cluster
        .run_command(&command)
        .assert_exit(0)
        .assert_contains(&cluster.read_key(name).to_string());
    for upstream in upstreams {
        cluster.edit_config(upstream, |config| {
            config.followers.push(cluster.read_key(name))
        });
    }
}

#[test]
fn followers_feed_each_other_and_survive_the_loss_of_an_upstream() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(3 * PORTS_PER_NODE);
    add_follower(
        &cluster,
        "parent",
        base_port,
        &["validator-0", "validator-1"],
    );
    add_follower(&cluster, "child", base_port + PORTS_PER_NODE, &["parent"]);
    add_follower(
        &cluster,
        "stranger",
        base_port + 2 * PORTS_PER_NODE,
        &["parent"],
    );
    cluster.edit_config("parent", |config| _ = config.followers.pop());
    cluster.start_validators();
    cluster.start_node("parent");
    cluster.start_node("stranger");
    cluster.send_payments(100);

    cluster.start_node("child");
    cluster.assert_serves_payments("child");
    cluster
        .run_command("pay --config child.toml --from alice --to bob --amount 1")
        .assert_exit(1)
        .assert_contains("accept no transactions");

    // The client cannot reach a validator, so two followers relay the requests for signatures.
    let genesis = std::fs::read_to_string(cluster.get_path("genesis.toml")).unwrap();
    let mut genesis = vatrena_types::Genesis::parse_toml(&genesis).unwrap();
    for validator in &mut genesis.validators {
        validator.api_address = format!("127.0.0.1:{}", reserve_ports(1));
    }
    std::fs::write(cluster.get_path("closed.toml"), genesis.format_toml()).unwrap();
    let config = std::fs::read_to_string(cluster.get_path("child.toml")).unwrap();
    let config = format!("genesis = \"closed.toml\"\n{config}");
    std::fs::write(cluster.get_path("isolated.toml"), config).unwrap();
    for (arguments, exit_code, expected) in [
        ("balance nobody", 1, "does not exist"),
        ("lookup --payer bob --sequence 999", 4, "999"),
        ("feed --member member-1", 0, "complete up to"),
    ] {
        (cluster.run_command(&format!("{arguments} --config isolated.toml")))
            .assert_exit(exit_code)
            .assert_contains(expected);
    }

    let arguments = "feed --member member-1 --follow --config isolated.toml";
    let reader = harness::Process::spawn_command(&cluster.get_path(""), arguments);
    for payment_count in [101, 102, 103] {
        cluster.send_payments(1);
        wait_until("the follower's feed has the payment", || {
            reader.read_output().matches("settled: alice pays").count() == payment_count
        });
    }
    drop(reader);

    cluster
        .run_command("credential issue reader --scope read-own")
        .assert_exit(0);
    let config = std::fs::read_to_string(cluster.get_path("child.toml")).unwrap();
    std::fs::write(
        cluster.get_path("reader.toml"),
        format!("credential = \"reader.pem\"\n{config}"),
    )
    .unwrap();
    let read_balance =
        |account| cluster.run_command(&format!("balance {account} --config reader.toml"));
    read_balance("alice").assert_exit(0);
    read_balance("bob").assert_contains("cannot read account bob");
    cluster
        .run_command("credential revoke --serial 12345")
        .assert_exit(1)
        .assert_contains("no credential of member-0 with serial 12345");
    cluster
        .run_command("credential revoke --file reader.pem")
        .assert_exit(0);
    read_balance("alice").assert_contains("has revoked");

    cluster.stop_node("validator-0", Signal::KILL);
    cluster.stop_node("parent", Signal::KILL);
    cluster.send_payments(100);
    cluster.start_node("parent");
    cluster.assert_serves_payments("child");
    cluster.assert_passes_audit("child");
    assert_eq!(cluster.read_status("stranger").unwrap().finalized.height, 0);
}

#[test]
fn readers_end_after_a_revocation_while_a_follower_is_down() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(2 * PORTS_PER_NODE);
    add_follower(&cluster, "running", base_port, &["validator-0"]);
    let stopped_port = base_port + PORTS_PER_NODE;
    add_follower(&cluster, "stopped", stopped_port, &["validator-1"]);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    cluster.start_node("running");
    cluster.send_payments(1);
    cluster.assert_serves_payments("running");
    (cluster.run_command("credential issue reader --scope read-all")).assert_exit(0);
    let mut config = "credential = 'reader.pem'\n".to_owned();
    for name in ["running", "stopped"] {
        let (key, address) = (cluster.read_key(name), cluster.read_config(name).api_listen);
        config += &format!("[[followers]]\nkey = '{key}'\napi_address = '{address}'\n");
    }
    std::fs::write(cluster.get_path("reader.toml"), config).unwrap();
    let readers = ["feed", "log --transactions"].map(|command| {
        let arguments = format!("{command} --follow --config reader.toml --timeout 15");
        let reader = harness::Process::spawn_command(&cluster.get_path(""), &arguments);
        wait_until("the reader prints the payment", || {
            reader.read_output().contains("alice pays")
        });
        reader
    });
    (cluster.run_command("credential revoke --file reader.pem")).assert_exit(0);
    for mut reader in readers {
        assert_eq!(reader.wait_for_exit().code(), Some(1));
        let output = reader.read_output();
        assert!(output.contains("access denied"), "{output}");
    }
}

#[test]
fn unknown_upstream_is_a_usage_error() {
    let cluster = Cluster::create_stopped(1);
    for upstream in ["member-9", "ab@127.0.0.1:1", "ab@localhost"] {
        let command =
            format!("follower init --dir follower --genesis genesis.toml --upstream {upstream}");
        cluster
            .run_command(&command)
            .assert_exit(2)
            .assert_contains("invalid upstream");
    }
    assert!(!cluster.get_path("follower").exists());
}

#[test]
fn followers_follow_changes_of_their_upstream_by_proof() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(3 * PORTS_PER_NODE);
    add_follower(
        &cluster,
        "parent",
        base_port,
        &["validator-0", "validator-1"],
    );
    add_follower(&cluster, "child", base_port + PORTS_PER_NODE, &["parent"]);
    let single_port = base_port + 2 * PORTS_PER_NODE;
    add_follower(&cluster, "single", single_port, &["validator-0"]);
    cluster.start_validators();
    for name in ["parent", "child", "single"] {
        cluster.start_node(name);
    }
    let [key, transport_key] = ["node-2", "transport-2"].map(|name| {
        let output = cluster.run_command(&format!("key generate validator-0/{name}.key"));
        output.assert_exit(0).stdout.trim().to_owned()
    });
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = cluster.get_path("");
    for options in [
        "--set delta_ms=60".to_owned(),
        format!("--validator-key member-0={key} --transport-key member-0={transport_key}"),
    ] {
        submit_change(&directory, &prepare_change(&directory, &options, &members));
        cluster.send_payments(20);
        cluster.assert_serves_payments("child");
    }
    cluster.stop_node("validator-1", Signal::KILL);
    cluster.send_payments(20);
    cluster.assert_serves_payments("child");
    cluster.assert_passes_audit("child");

    // Its only upstream has a transport key that it may not know.
    cluster.stop_node("single", Signal::TERM);
    let export = "change export --output current.toml";
    cluster.run_command(export).assert_exit(0);
    let genesis_path = cluster.get_path("single/genesis.toml");
    std::fs::rename(cluster.get_path("current.toml"), genesis_path).unwrap();
    cluster.start_node("single");
    cluster.assert_serves_payments("single");
}

#[test]
fn new_followers_start_from_a_snapshot_after_a_change_while_an_upstream_is_down() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(2 * PORTS_PER_NODE);
    add_follower(
        &cluster,
        "parent",
        base_port,
        &["validator-0", "validator-1"],
    );
    add_follower(&cluster, "child", base_port + PORTS_PER_NODE, &["parent"]);
    cluster.start_validators();
    cluster.send_payments(1);
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = cluster.get_path("");
    submit_change(
        &directory,
        &prepare_change(&directory, "--set delta_ms=60", &members),
    );
    cluster.wait_for_report("validator-0", "a snapshot", |report| {
        report.snapshot_height > 0
    });
    cluster.stop_node("validator-1", Signal::KILL);
    // The parent waits 10 s for its other upstream, and the child asks it meanwhile.
    for name in ["parent", "child"] {
        cluster.start_node(name);
    }
    for name in ["child", "parent"] {
        cluster.wait_for_report(name, "a certified block", |report| {
            report.certified_height > 0
        });
        let log = cluster.stop_node(name, Signal::KILL);
        assert!(
            log.contains("stored the transferred snapshot"),
            "{name}: {log}"
        );
    }
}

/// Each of four validators feeds one follower, and each follower up to eight more.
#[test]
#[ignore = "runs 204 processes; journal/earlier-figures.md has the command and the figures"]
fn validator_traffic_does_not_grow_with_200_followers() {
    const FAN_OUT: usize = 8;
    const ROOT_COUNT: usize = 4;
    const FOLLOWER_COUNT: usize = 200;
    let mut cluster = Cluster::create_stopped(ROOT_COUNT as u16);
    let base_port = reserve_ports(FOLLOWER_COUNT as u16 * PORTS_PER_NODE);
    let (validators, followers) = (
        cluster.list_validators(),
        (0..FOLLOWER_COUNT)
            .map(|index| format!("follower-{index}"))
            .collect::<Vec<_>>(),
    );
    for (index, name) in followers.iter().enumerate() {
        let upstream = validators
            .get(index)
            .unwrap_or_else(|| &followers[(index - ROOT_COUNT) / FAN_OUT]);
        add_follower(
            &cluster,
            name,
            base_port + index as u16 * PORTS_PER_NODE,
            &[upstream],
        );
    }
    cluster.start_validators();

    let mut sent_bytes = Vec::new();
    for follower_count in [0, ROOT_COUNT, FOLLOWER_COUNT] {
        for name in &followers[cluster.processes.len() - ROOT_COUNT..follower_count] {
            cluster.start_node(name);
        }
        let wait_for_followers = |cluster: &Cluster| {
            let get_height = |name: &String| {
                cluster
                    .read_status(name)
                    .map_or(Height(0), |status| status.executed.height)
            };
            wait_until("a block is executed", || get_height(&validators[0]) > 0);
            let (height, start) = (
                validators.iter().map(get_height).max().unwrap(),
                Instant::now(),
            );
            for name in followers[..follower_count].iter().rev() {
                wait_until("the follower catches up", || get_height(name) >= height);
            }
            start.elapsed()
        };
        let count_sent_bytes = |cluster: &Cluster| -> u64 {
            // The counters are refreshed every 100 ms.
            std::thread::sleep(Duration::from_millis(300));
            validators
                .iter()
                .map(|name| cluster.read_status(name).unwrap().bulk_bytes_sent)
                .sum()
        };
        let join_time = wait_for_followers(&cluster);
        let bytes_before = count_sent_bytes(&cluster);
        (0..10).for_each(|_| cluster.send_payments(25));
        let lag = wait_for_followers(&cluster);
        let bytes = count_sent_bytes(&cluster) - bytes_before;
        println!(
            "{follower_count} followers: joined in {join_time:.1?}, validators sent {bytes} bytes, all checked current after {lag:.1?}"
        );
        sent_bytes.push(bytes);
    }
    cluster.assert_serves_payments(&followers[FOLLOWER_COUNT - 1]);
    assert!(sent_bytes[2] <= sent_bytes[1] * 11 / 10, "{sent_bytes:?}");
}

#[test]
fn uetr_lookup_returns_a_receipt_while_one_of_two_followers_is_down() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(2 * PORTS_PER_NODE);
    let mut config = "credential = 'reader.pem'\n".to_owned();
    for (name, port) in [
        ("running", base_port),
        ("stopped", base_port + PORTS_PER_NODE),
    ] {
        add_follower(&cluster, name, port, &["validator-0", "validator-1"]);
        let (key, address) = (cluster.read_key(name), cluster.read_config(name).api_listen);
        config += &format!("[[followers]]\nkey = '{key}'\napi_address = '{address}'\n");
    }
    std::fs::write(cluster.get_path("reader.toml"), config).unwrap();
    cluster.start_validators();
    cluster.start_node("running");
    cluster.assert_serves_payments("running");
    (cluster.run_command("credential issue reader --scope read-own")).assert_exit(0);
    // A debit and a credit of the credential's member.
    for (index, payer, payee) in [(1, "alice", "bob"), (2, "bob", "alice")] {
        let uetr = format!("--uetr 00000000-0000-4000-8000-00000000000{index}");
        (cluster.run_command(&format!(
            "pay --from {payer} --to {payee} --amount 1 {uetr}"
        )))
        .assert_exit(0);
        // The high-water mark makes the follower wait for the payment's block.
        let [source, target] =
            ["client", "reader"].map(|name| cluster.get_path(format!("{name}.toml.state")));
        std::fs::copy(source, target).unwrap();
        (cluster.run_command(&format!("lookup {uetr} --config reader.toml")))
            .assert_exit(0)
            .assert_contains(&format!("{payer} pays 1.00"));
    }
}
