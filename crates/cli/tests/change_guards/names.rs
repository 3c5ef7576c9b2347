//! Accounts whose names a new member or currency needs.

use std::fs;

use vatrena_client::Credential;
use vatrena_client::proto::{GetSettlementRequest, get_settlement_response};
use vatrena_client::transport::Endpoint;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Claim, Operation, PaymentDetails, Transaction, TransactionBody};

use super::*;

/// Repeats the lookup, since it prints only the last validator's error, and bank-x runs no node.
#[track_caller]
fn assert_renamed(cluster: &Cluster, payer: &str, sequence: u64, new_name: &str) {
    let lookup = format!("lookup --payer {payer} --sequence {sequence} --timeout 2");
    let expected = format!("has renamed; the outcome is in `vatrena feed --account {new_name}`");
    harness::wait_until("the lookup names the renamed account", || {
        (cluster.run_command(&lookup).assert_exit(1).stderr).contains(&expected)
    });
}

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
    run_checked("pay --from bank-x.EUR --to bob --amount 2 --sequence 2");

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
    run_checked("lookup --from bank-x.EUR --sequence 2 --timeout 100").assert_contains("2.00");
    assert_renamed(&cluster, "bank-x.EUR", 1, new_name);
    cluster.assert_passes_audit("validator-0");
}

/// Lets `bank-x.EUR` pay bob with `claim`, and admits bank-x. Returns the account's new name.
fn displace_payer(claim: &str) -> (Cluster, String) {
    let cluster = start_cluster(3);
    initialize_member(&cluster);
    for command in [
        "account open bank-x.EUR --member member-0",
        "pay --from alice --to bank-x.EUR --amount 500",
        &format!("pay --from bank-x.EUR --to bob --amount 100 {claim}"),
    ] {
        (cluster.run_command(&format!("{command} --timeout 100"))).assert_exit(0);
    }
    apply_change(&cluster, "--add-member bank-x/descriptor.toml", 2);
    let mut new_name = None;
    harness::wait_until("the node logs the new name", || {
        let log = cluster.processes["validator-0"].read_output();
        new_name = (log.split_once("new_name="))
            .and_then(|(_, suffix)| Some(suffix.get(..34)?.to_owned()));
        new_name.is_some()
    });
    let new_name = new_name.unwrap();
    for (source, name) in [
        ("bank-x/keys/bank-x.key", "bank-x"),
        ("keys/bank-x.EUR.key", &new_name),
    ] {
        fs::copy(
            cluster.get_path(source),
            cluster.get_path(format!("keys/{name}.key")),
        )
        .unwrap();
    }
    (cluster, new_name)
}

#[test]
fn next_holder_of_a_name_does_not_repeat_a_payment_of_the_renamed_account() {
    let (mut cluster, new_name) = displace_payer("--sequence 5");
    let expected = read_balance(&cluster, "bob");
    let open = "account open bank-x.EUR --member bank-x --timeout 100";
    cluster.run_command(open).assert_exit(3);
    // The ledger does not know the replaced key, so only the sequences prevent the repetition.
    (cluster.run_command(&format!("account rotate-key {new_name} --timeout 100"))).assert_exit(0);
    // A node that resumes from a snapshot must reach the same state as one that has run throughout.
    cluster.stop_node("validator-0", Signal::TERM);
    cluster.start_node("validator-0");
    cluster.run_command(open).assert_exit(0);
    (cluster.run_command("pay --from alice --to bank-x.EUR --amount 500 --timeout 100"))
        .assert_exit(0);
    harness::wait_until("the repetition is sent", || {
        let pay = "pay --from bank-x.EUR --to bob --amount 100 --sequence 5 --timeout 5";
        let exit_code = cluster.run_command(pay).exit_code;
        assert_ne!(exit_code, Some(0), "the payment has settled again");
        exit_code == Some(4)
    });
    assert_eq!(read_balance(&cluster, "bob"), expected);
    cluster.assert_passes_audit("validator-0");
}

#[test]
fn sequence_of_a_renamed_account_is_not_reported_as_unused() {
    let (cluster, new_name) = displace_payer("--sequence 5");
    for name in ["bank-x.EUR", &new_name] {
        assert_renamed(&cluster, name, 5, &new_name);
        (cluster.run_command(&format!("lookup --payer {name} --sequence 6 --timeout 100")))
            .assert_contains("has used sequence 6 so far");
    }
}

/// Open bug: see `journal/bug-renamed-account-lookup-absent.md`.
#[test]
#[should_panic(expected = "the repetition does not return the first receipt")]
fn repeated_payment_of_a_renamed_account_returns_its_receipt() {
    let (cluster, new_name) = displace_payer("--reference abc");
    let expected = read_balance(&cluster, "bob");
    let pay = format!("pay --from {new_name} --to bob --amount 100 --reference abc --timeout 100");
    let output = cluster.run_command(&pay);
    assert_eq!(read_balance(&cluster, "bob"), expected);
    assert_eq!(
        output.exit_code,
        Some(0),
        "the repetition does not return the first receipt"
    );
}

/// Opens `bank-x.EUR` for bank-x with a new key, and funds it.
fn reopen_name(cluster: &Cluster) {
    fs::remove_file(cluster.get_path("keys/bank-x.EUR.key")).unwrap();
    for command in [
        "account open bank-x.EUR --member bank-x --timeout 100",
        "pay --from alice --to bank-x.EUR --amount 500 --timeout 100",
    ] {
        cluster.run_command(command).assert_exit(0);
    }
}

/// Open bug: see `journal/bug-reopened-name-rerun-paid-twice.md`.
#[test]
#[should_panic(expected = "the rerun has paid again")]
fn rerun_under_a_reopened_name_does_not_pay_again() {
    let (cluster, _) = displace_payer("--reference abc");
    reopen_name(&cluster);
    let expected = read_balance(&cluster, "bob");
    cluster
        .run_command("pay --from bank-x.EUR --to bob --amount 100 --reference abc --timeout 100");
    let balance = read_balance(&cluster, "bob");
    assert_eq!(balance, expected, "the rerun has paid again");
}

#[test]
fn next_holder_of_a_name_cannot_read_a_receipt_of_the_renamed_account() {
    let (cluster, _) = displace_payer("--reference abc");
    reopen_name(&cluster);
    for command in [
        "pay --from bank-x.EUR --to bob --amount 1 --reference own --timeout 100",
        "credential issue submitter --member bank-x --scope submit --out submitter.pem",
        "credential issue reader --member bank-x --scope submit,read-own --out reader.pem",
    ] {
        cluster.run_command(command).assert_exit(0);
    }
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let key =
        vatrena_keys::file::read_secret_key(&cluster.get_path("keys/bank-x.EUR.key")).unwrap();
    let payer = parse_account("bank-x.EUR");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let address = cluster.read_config("validator-0").api_listen.to_string();
    let mut endpoint = Endpoint::new(cluster.read_key("validator-0"), &address);
    for file_name in ["submitter.pem", "reader.pem"] {
        let text = fs::read_to_string(cluster.get_path(file_name)).unwrap();
        endpoint.set_credential(Credential::parse_pem(&text).unwrap());
        let request_settlement = |member: u16, reference: &str| {
            let body = TransactionBody {
                chain_id: genesis.build_committee().get_chain_id(),
                payer,
                key: key.get_public_key(),
                sequence: 0,
                expires_at_ms: 1,
                operation: Operation::Pay {
                    payee: parse_account("alice"),
                    currency: get_euro(),
                    amount: 1,
                },
            };
            let details = PaymentDetails {
                member: member.into(),
                reference: Some(reference.parse().unwrap()),
                ..PaymentDetails::default()
            };
            let claim = Claim::Payment {
                member: details.member,
                id: details.iter_ids().next().unwrap(),
            };
            let transaction =
                Transaction::sign_with_details(body, Some(&details), &[], &key).unwrap();
            let request = GetSettlementRequest {
                transaction: transaction.get_bytes().clone(),
                ..GetSettlementRequest::from_claim(&claim, 0)
            };
            runtime.block_on(async {
                let mut rpc_client = endpoint.connect().await.ok()?;
                Some(rpc_client.get_settlement(request).await)
            })
        };
        harness::wait_until("the next holder reads its own receipt", || {
            let response = request_settlement(3, "own").and_then(Result::ok);
            matches!(
                response.and_then(|response| response.into_inner().result),
                Some(get_settlement_response::Result::Settlement(_))
            )
        });
        harness::wait_until("the node denies the renamed account's receipt", || {
            request_settlement(0, "abc").is_some_and(|result| {
                let status = result
                    .map(drop)
                    .expect_err("the next holder reads the receipt");
                status.message().contains("cannot read")
            })
        });
    }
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
