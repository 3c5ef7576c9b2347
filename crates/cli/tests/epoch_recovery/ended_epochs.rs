//! No restored disk continues an ended epoch, and a replaced node hands its epoch over.

use std::fs;

use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_keys::file::read_secret_key;
use vatrena_node::config::read_genesis;
use vatrena_types::{
    Change, ChangeAction, MemberStatus, Operation, Transaction, TransactionBody, encode,
    testing::parse_account,
};

use super::harness::{PORTS_PER_NODE, reserve_ports};
use super::*;

/// Follows "Growing a small committee" in `docs/epochs.md`.
#[test]
fn three_grow_to_five_only_with_two_new_keys() {
    let mut cluster = start_cluster(3);
    let mut options = String::new();
    for name in ["bank-d", "bank-e"] {
        let port = reserve_ports(PORTS_PER_NODE);
        let init = format!("member init --dir {name} --name {name} --host 127.0.0.1");
        (cluster.run_command(&format!("{init} --base-port {port}"))).assert_exit(0);
        fs::copy(
            cluster.get_path("accounts.csv"),
            cluster.get_path(name).join("accounts.csv"),
        )
        .unwrap();
        options += &format!(" --add-member {name}/descriptor.toml --suspend {name}");
    }
    apply_change(&cluster, &options);
    let export = cluster.run_command("change export --output current.toml");
    let chain_id = export.stdout.split_whitespace().last().unwrap();
    for name in ["bank-d", "bank-e"] {
        let join = format!("member join --dir {name} --genesis current.toml --chain-id {chain_id}");
        cluster.run_command(&join).assert_exit(0);
        cluster.start_node(name);
    }

    let mut options = "--resume bank-d --resume bank-e".to_owned();
    for (index, expected) in [
        (0, "2 of member-0, member-1, member-2"),
        (1, "1 of member-1, member-2"),
    ] {
        let propose = format!("change propose --output change.toml {options}");
        (cluster.run_command(&propose).assert_exit(1))
            .assert_contains("epoch 0 is exposed")
            .assert_contains(expected);
        let key = generate_key(&cluster, &format!("validator-{index}/node-2.key"));
        options += &format!(" --validator-key member-{index}={key}");
    }

    // A proposal that another program has written is refused as well.
    let propose = format!("change propose --output change.toml {options}");
    cluster.run_command(&propose).assert_exit(0);
    let text = fs::read_to_string(cluster.get_path("change.toml")).unwrap();
    let mut file: toml::Table = text.parse().unwrap();
    let actions = file["change"]["action"].as_array_mut().unwrap();
    actions.retain(|action| action["kind"].as_str() == Some("set_status"));
    fs::write(cluster.get_path("edited.toml"), file.to_string()).unwrap();
    let approve = cluster.run_command("change approve edited.toml --output edited.approval");
    approve.assert_exit(1).assert_contains("epoch 0 is exposed");

    apply_change(&cluster, &options).assert_contains("5 validators, quorum 3");
    cluster.run_command(PAY).assert_exit(0);
    let list = cluster.run_command("change list").assert_exit(0);
    assert!(!list.stdout.contains("exposed"), "{list:?}");
}

#[test]
fn replaced_node_hands_over_the_change_and_the_blocks_that_only_it_has() {
    let mut cluster = start_cluster(3);
    let others = ["validator-1", "validator-2"];
    stop_nodes(&mut cluster);
    for name in others {
        copy_directory(
            &cluster.get_path(name),
            &cluster.get_path(format!("backup-{name}")),
        );
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    let expected_balance = read_balance(&cluster);
    let options = format!(
        "--validator-key member-0={} --transport-key member-0={}",
        generate_key(&cluster, "new-node.key"),
        generate_key(&cluster, "new-transport.key")
    );
    apply_change(&cluster, &options);
    let report =
        cluster.wait_for_report("validator-0", "the new epoch", |report| report.epoch == 1);
    assert!(report.control.is_none(), "a retired key votes");

    // The others fall back to before the payment, and start one by one, so that they are no quorum of epoch 0.
    stop_nodes(&mut cluster);
    cluster.start_node("validator-0");
    for name in others {
        copy_directory(
            &cluster.get_path(format!("backup-{name}")),
            &cluster.get_path(name),
        );
        cluster.start_node(name);
        cluster.wait_for_report(name, "that it has completed epoch 0", |report| {
            report.epoch == 1 && report.control.is_some()
        });
    }
    // The client has seen blocks of epoch 1 that the restored nodes have lost.
    fs::remove_file(cluster.get_path("client.toml.state")).unwrap();
    assert_eq!(read_balance(&cluster), expected_balance);
}

/// Resumes `member-1` and `member-2` with the approval of `member-0`, as versions up to 0.4.0 do.
fn resume_members_unchecked(cluster: &Cluster) {
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let key = read_secret_key(&cluster.get_path("keys/member-0.key")).unwrap();
    let resume_member = |name| ChangeAction::SetStatus {
        member: parse_account(name),
        status: MemberStatus::Active,
    };
    let change = Change {
        chain_id: genesis.compute_chain_id(),
        epoch: 2,
        expires_at_ms: u64::MAX,
        actions: ["member-1", "member-2"].map(resume_member).to_vec(),
    };
    let body = TransactionBody {
        chain_id: change.chain_id,
        key: key.get_public_key(),
        payer: parse_account("member-0"),
        sequence: 1,
        expires_at_ms: u64::MAX,
        operation: Operation::ApproveChange,
    };
    let approval = Transaction::sign_body(body, &encode(&change), &key).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = ClientGroup::new(&genesis).create_client(ClientOptions {
            timeout: std::time::Duration::from_secs(100),
            ..ClientOptions::default()
        });
        client.submit(approval).wait_for_settlement().await.unwrap();
    });
}

#[test]
fn exposed_epoch_of_an_older_network_is_listed_until_its_key_is_replaced() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    apply_change(&cluster, "--suspend member-1 --suspend member-2");
    resume_members_unchecked(&cluster);
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 2);
    }
    (cluster.run_command("change list").assert_exit(0))
        .assert_contains("epoch 1 is exposed")
        .assert_contains("1 of member-0");

    cluster.stop_node("validator-0", Signal::TERM);
    let path = cluster.get_path("validator-0/known-changes");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    (cluster.run_command("node --dir validator-0").assert_exit(1))
        .assert_contains("could continue epoch 1");
    (cluster.run_command("change export --output validator-0/genesis.toml")).assert_exit(0);
    cluster.start_node("validator-0");

    let key = generate_key(&cluster, "validator-0/node-2.key");
    apply_change(&cluster, &format!("--validator-key member-0={key}"));
    let list = cluster.run_command("change list").assert_exit(0);
    assert!(!list.stdout.contains("exposed"), "{list:?}");
}
