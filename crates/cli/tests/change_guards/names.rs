//! Accounts whose names a new member or currency needs.

use std::fs;

use vatrena_client::Credential;
use vatrena_client::proto::{GetSettlementRequest, get_settlement_response};
use vatrena_client::transport::Endpoint;
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Claim, Operation, PaymentDetails, Transaction, TransactionBody};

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

fn find_substitute(cluster: &Cluster, name: &str) -> String {
    let output = cluster
        .run_command("change list --timeout 100")
        .assert_exit(0);
    let prefix = format!("the substitute for {name} is ");
    let (_, suffix) = output.stdout.split_once(&prefix).unwrap();
    suffix.lines().next().unwrap().to_owned()
}

#[test]
fn member_and_issuer_whose_names_are_taken_work_under_substitutes() {
    let mut cluster = start_cluster(3);
    initialize_member(&cluster);
    let run_checked = |command: &str| cluster.run_command(command).assert_exit(0);
    for name in ["bank-x", "bank-x.EUR", "issuer-usd"] {
        run_checked(&format!(
            "account open {name} --currency EUR --member member-2"
        ));
    }
    run_checked("pay --from alice --to bank-x.EUR --amount 7.77");
    let key = generate_key(&cluster, "issuer.key");
    let options = format!("--add-member bank-x/descriptor.toml --add-currency USD:2={key}");
    apply_change(&cluster, &options, 2);
    let [member, issuer] = ["bank-x", "issuer-usd"].map(|name| find_substitute(&cluster, name));
    fs::rename(
        cluster.get_path("issuer.key"),
        cluster.get_path(format!("keys/{issuer}.key")),
    )
    .unwrap();
    run_checked("change export --output current.toml");
    let chain_id = read_genesis(&cluster.get_path("genesis.toml"))
        .unwrap()
        .compute_chain_id();
    for _ in 0..2 {
        run_checked(&format!(
            "member join --dir bank-x --genesis current.toml --chain-id {chain_id}"
        ));
    }
    cluster.start_node("bank-x");
    let run_checked = |command: &str| {
        cluster
            .run_command(&format!("{command} --timeout 100"))
            .assert_exit(0)
    };
    for code in ["EUR", "USD"] {
        run_checked(&format!(
            "account open {member}.{code} --currency {code} --config bank-x/client.toml"
        ));
    }
    run_checked(&format!("issue {member}.USD --amount 9"));
    run_checked(&format!("pay --from alice --to {member}.EUR --amount 5"));

    // This credential cannot read who holds the account, so the ledger decides.
    cluster
        .run_command("credential issue own --member member-0 --scope submit,read-own")
        .assert_exit(0);
    fs::write(cluster.get_path("own.toml"), "credential = \"own.pem\"").unwrap();
    let pay = "pay --from alice --to bank-x.EUR --amount 5 --config own.toml --timeout 100";
    cluster
        .run_command(pay)
        .assert_exit(3)
        .assert_contains("foreign_account");
    run_checked("pay --from bank-x.EUR --to bob --amount 0.77");
    assert_eq!(read_balance(&cluster, "bank-x.EUR"), "7.00");
    run_checked("statement bank-x.EUR").assert_contains("7.77");

    restart_nodes(&mut cluster);
    cluster
        .run_command(pay)
        .assert_exit(3)
        .assert_contains("foreign_account");
    cluster.assert_passes_audit("validator-0");
}

#[test]
fn name_that_is_opened_after_the_proposal_blocks_the_change_only_once() {
    let cluster = start_cluster(1);
    let options = format!(
        "--add-currency USD:2={}",
        generate_key(&cluster, "issuer.key")
    );
    let submit = prepare_approved_change(&cluster, &options, 1);
    cluster
        .run_command("account open issuer-usd --currency EUR")
        .assert_exit(0);
    cluster
        .run_command(&submit)
        .assert_exit(3)
        .assert_contains("--substitute-name");
    apply_change(
        &cluster,
        &format!("{options} --substitute-name issuer-usd"),
        1,
    );
    assert_eq!(
        read_balance(&cluster, &find_substitute(&cluster, "issuer-usd")),
        "0.00"
    );
}

/// Lets member-0's customer `bank-x.EUR` pay bob with `claim`, and admits bank-x. Returns the name of
/// its settlement account, which is open and has 500.00.
fn admit_after_payment(claim: &str) -> (Cluster, String) {
    let cluster = start_cluster(3);
    initialize_member(&cluster);
    let run_checked = |command: &str| {
        cluster
            .run_command(&format!("{command} --timeout 100"))
            .assert_exit(0)
    };
    run_checked("account open bank-x.EUR --member member-0");
    run_checked("pay --from alice --to bank-x.EUR --amount 500");
    run_checked(&format!(
        "pay --from bank-x.EUR --to bob --amount 100 {claim}"
    ));
    apply_change(&cluster, "--add-member bank-x/descriptor.toml", 2);
    let substitute = find_substitute(&cluster, "bank-x.EUR");
    fs::copy(
        cluster.get_path("bank-x/keys/bank-x.key"),
        cluster.get_path("keys/bank-x.key"),
    )
    .unwrap();
    let open = "account open bank-x.EUR --member bank-x --timeout 100";
    cluster
        .run_command(open)
        .assert_exit(3)
        .assert_contains("account_exists");
    run_checked(&format!("account open {substitute} --member bank-x"));
    run_checked(&format!("pay --from alice --to {substitute} --amount 500"));
    (cluster, substitute)
}

#[test]
fn repeated_payment_of_the_customer_returns_its_receipt_after_the_admission() {
    for claim in ["--sequence 5", "--reference abc"] {
        let (cluster, _) = admit_after_payment(claim);
        let expected = read_balance(&cluster, "bob");
        let pay = format!("pay --from bank-x.EUR --to bob --amount 100 {claim} --timeout 100");
        cluster.run_command(&pay).assert_exit(0);
        assert_eq!(read_balance(&cluster, "bob"), expected);
        (cluster.run_command(&format!("lookup --payer bank-x.EUR {claim} --timeout 100")))
            .assert_exit(0)
            .assert_contains("100.00");
    }
}

#[test]
fn rerun_of_payments_to_the_customer_reports_them_as_settled_after_the_admission() {
    let cluster = start_cluster(3);
    initialize_member(&cluster);
    let run_checked = |command: &str| {
        cluster
            .run_command(&format!("{command} --timeout 100"))
            .assert_exit(0)
    };
    run_checked("account open bank-x.EUR --member member-0");
    let files = [
        (
            "ids.csv",
            "payer,payee,amount,payment_id\nalice,bank-x.EUR,1,A",
        ),
        ("rows.csv", "payer,payee,amount\nalice,bank-x.EUR,2"),
    ];
    for (name, text) in files {
        fs::write(cluster.get_path(name), text).unwrap();
    }
    let send_payments = || {
        run_checked("pay-file ids.csv");
        run_checked("pay-file rows.csv --batch-id rows");
        run_checked("pay --from alice --to bank-x.EUR --amount 4 --reference B");
        assert_eq!(read_balance(&cluster, "bank-x.EUR"), "7.00");
    };
    send_payments();
    apply_change(&cluster, "--add-member bank-x/descriptor.toml", 2);
    send_payments();
}

#[test]
fn message_that_names_only_the_agent_pays_the_substitute() {
    let (cluster, substitute) = admit_after_payment("--sequence 5");
    let directory = cluster
        .run_command("member directory")
        .assert_exit(0)
        .stdout;
    let (others, profile) = directory.split_once(r#"name = "bank-x""#).unwrap();
    let profile = profile.replace("routing_ids = []", r#"routing_ids = ["BANKDEXX"]"#);
    let directory = format!(r#"{others}name = "bank-x"{profile}"#);
    fs::write(cluster.get_path("directory.toml"), directory).unwrap();
    for index in 0..3 {
        let approve =
            format!("member approve directory.toml --member member-{index} --timeout 100");
        cluster.run_command(&approve).assert_exit(0);
    }
    let message = r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
        <GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><TxId>T1</TxId></PmtId>
        <IntrBkSttlmAmt Ccy="EUR">7.00</IntrBkSttlmAmt>
        <DbtrAcct><Id><Othr><Id>alice</Id></Othr></Id></DbtrAcct>
        <CdtrAgt><FinInstnId><BICFI>BANKDEXX</BICFI></FinInstnId></CdtrAgt>
        </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"#;
    fs::write(cluster.get_path("message.xml"), message).unwrap();
    cluster
        .run_command("pay-file message.xml --timeout 100")
        .assert_exit(0);
    assert_eq!(read_balance(&cluster, &substitute), "507.00");
    (cluster.run_command("pay --from alice --to bank-x.EUR --amount 1 --timeout 100"))
        .assert_exit(3)
        .assert_contains(&substitute);
    let pay = "pay --from alice --to bank-x.EUR --amount 1 --creditor-agent BANKAAAA --timeout 100";
    cluster.run_command(pay).assert_exit(0);
}

#[test]
fn balance_prints_the_key_of_a_members_account() {
    let cluster = start_cluster(1);
    let output = cluster.run_command("balance member-0 --json --timeout 100");
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    assert_eq!(
        output.assert_exit(0).parse_json()["key"],
        genesis.validators[0].admin_key.to_string()
    );
}

#[test]
fn new_member_cannot_read_a_receipt_of_the_customer_that_has_its_name() {
    let (cluster, substitute) = admit_after_payment("--reference abc");
    for command in [
        &format!("pay --from {substitute} --to bob --amount 1 --reference own --timeout 100"),
        "credential issue submitter --member bank-x --scope submit --out submitter.pem",
        "credential issue reader --member bank-x --scope submit,read-own --out reader.pem",
    ] {
        cluster.run_command(command).assert_exit(0);
    }
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let key =
        vatrena_keys::file::read_secret_key(&cluster.get_path(format!("keys/{substitute}.key")))
            .unwrap();
    let payer = parse_account(&substitute);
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
        harness::wait_until("the new member reads its own receipt", || {
            let response = request_settlement(3, "own").and_then(Result::ok);
            matches!(
                response.and_then(|response| response.into_inner().result),
                Some(get_settlement_response::Result::Settlement(_))
            )
        });
        harness::wait_until("the node denies the customer's receipt", || {
            request_settlement(0, "abc").is_some_and(|result| {
                let status = result
                    .map(drop)
                    .expect_err("the new member reads the receipt");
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
        text.replace(
            "[[change.action]]\nkind = \"protect_names\"\nsubstituted_names = []",
            "",
        ),
    )
    .unwrap();
    (cluster.run_command("change approve change.toml --output second.approval"))
        .assert_exit(1)
        .assert_contains("without the action protect_names");
}
