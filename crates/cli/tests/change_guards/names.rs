//! Accounts whose names a new member or currency needs.

use std::fs;

use super::*;

fn read_balance(cluster: &Cluster, account: &str) -> String {
    let output = cluster.run_command(&format!("balance --json --timeout 100 {account}"));
    let json = output.assert_exit(0).parse_json();
    json["balance"].as_str().unwrap().to_owned()
}

fn initialize_member(cluster: &Cluster) {
    let port = reserve_ports(PORTS_PER_NODE);
    let init =
        format!("member init --dir bank-x --name bank-x --host 127.0.0.1 --base-port {port}");
    cluster.run_command(&init).assert_exit(0);
}

#[test]
fn joining_member_gets_its_names_and_the_earlier_holder_keeps_its_funds() {
    let mut cluster = start_cluster(3);
    initialize_member(&cluster);
    let run_checked = |command: &str| cluster.run_command(command).assert_exit(0);
    let move_key = |source: &str, destination: &str| {
        fs::rename(cluster.get_path(source), cluster.get_path(destination)).unwrap();
    };
    for name in ["bank-x", "bank-x.EUR", "bank-x.USD", "issuer-usd"] {
        run_checked(&format!(
            "account open {name} --currency EUR --member member-2"
        ));
    }
    run_checked("pay --from alice --to bank-x.EUR --amount 7.77");
    run_checked("pay --from bank-x.EUR --to bob --amount 1.11 --sequence 1");
    for name in ["bank-x", "bank-x.EUR", "bank-x.USD", "issuer-usd"] {
        move_key(&format!("keys/{name}.key"), &format!("{name}.previous"));
    }
    apply_change(&cluster, "--add-member bank-x/descriptor.toml", 2);
    move_key("bank-x/keys/bank-x.key", "keys/bank-x.key");
    (cluster.run_command("pay --from alice --to bank-x.EUR --amount 5")).assert_exit(3);
    run_checked("account open bank-x.EUR --currency EUR --member bank-x");
    run_checked("pay --from alice --to bank-x.EUR --amount 5");
    run_checked("pay --from bank-x.EUR --to bob --amount 2 --sequence 1");

    let key = generate_key(&cluster, "keys/issuer-usd.key");
    apply_change(&cluster, &format!("--add-currency USD:2={key}"), 3);
    run_checked("account open bank-x.USD --currency USD --member bank-x");
    run_checked("issue bank-x.USD --amount 9");

    let log = cluster.processes["validator-0"].read_output();
    let (_, suffix) = log
        .split_once("previous_name=bank-x.EUR new_name=")
        .unwrap();
    let new_name = &suffix[..34];
    move_key("bank-x.EUR.previous", &format!("keys/{new_name}.key"));
    run_checked(&format!("pay --from {new_name} --to bob --amount 0.66"));
    assert_eq!(read_balance(&cluster, new_name), "6.00");
    assert_eq!(read_balance(&cluster, "bank-x.EUR"), "3.00");
    run_checked(&format!("feed --account {new_name} --timeout 100")).assert_contains("7.77");
    let statement = cluster.run_command(&format!("statement {new_name} --timeout 100"));
    statement.assert_exit(1).assert_contains("had another name");

    run_checked("credential issue reader --member bank-x --scope read-own --out reader.pem");
    fs::write(
        cluster.get_path("reader.toml"),
        "credential = \"reader.pem\"",
    )
    .unwrap();
    let scoped_log = run_checked("log --transactions --config reader.toml --timeout 100");
    assert!(!scoped_log.assert_contains("5.00").stdout.contains("7.77"));

    // Indexes that are rebuilt from the log attribute each transaction to the same account.
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
        for index in ["sequence-index", "feed-index"] {
            fs::remove_dir_all(cluster.get_path(format!("{name}/data/{index}"))).unwrap();
        }
    }
    cluster.start_validators();
    let run_checked = |command: &str| cluster.run_command(command).assert_exit(0);
    let statement = run_checked("statement bank-x.EUR --timeout 100");
    assert!(!statement.assert_contains("5.00").stdout.contains("7.77"));
    run_checked("feed --member member-2 --timeout 100").assert_contains("7.77");
    run_checked("lookup --from bank-x.EUR --sequence 1 --timeout 100").assert_contains("2.00");
    cluster.assert_passes_audit("validator-0");
}

#[test]
fn proposal_that_leaves_the_names_to_other_members_is_not_approved() {
    let cluster = start_cluster(1);
    initialize_member(&cluster);
    let options = "--add-member bank-x/descriptor.toml --suspend bank-x";
    prepare_approved_change(&cluster, options, 1);
    let path = cluster.get_path("change.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        text.replace("[[change.action]]\nkind = \"reclaim_names\"", ""),
    )
    .unwrap();
    (cluster.run_command("change approve change.toml --output second.approval"))
        .assert_exit(1)
        .assert_contains("without the action reclaim_names");
}
