//! Commands and readers whose genesis file predates a change.

mod harness;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Devnet, Output, PORTS_PER_NODE, Process, Signal, reserve_ports, wait_until};
use vatrena_client::{ClientGroup, ClientOptions, LogContent};
use vatrena_node::config::read_genesis;

fn apply_change(directory: &std::path::Path, options: &str, member_count: usize) {
    let names = Vec::from_iter((0..member_count).map(|index| format!("member-{index}")));
    let members = Vec::from_iter(names.iter().map(|name| (&**name, "client.toml".to_owned())));
    submit_change(directory, &prepare_change(directory, options, &members));
}

#[track_caller]
fn run_checked(devnet: &Devnet, arguments: &str) -> Output {
    devnet.run_command(arguments).assert_exit(0)
}

/// Runs a command with a configuration that has seen no change.
fn run_uninformed(devnet: &Devnet, config: &str, arguments: &str) -> Output {
    let name = format!("uninformed-{:x}.toml", rand::random::<u64>());
    devnet.write_file(&name, config);
    devnet.run_command(&format!("{arguments} --config {name}"))
}

/// Issues a credential of member-0, and returns the line that selects it.
fn issue_credential(devnet: &Devnet, name: &str, scopes: &str) -> String {
    run_checked(
        devnet,
        &format!("credential issue {name} --scope {scopes} --member member-0"),
    );
    format!("credential = '{name}.pem'\n")
}

fn add_currency(devnet: &Devnet) {
    let key = run_checked(devnet, "key generate keys/issuer-chf.key").stdout;
    let options = format!("--add-currency CHF:2={key}");
    apply_change(devnet.get_directory(), &options, 2);
}

#[test]
fn commands_use_an_added_member() {
    let devnet = Devnet::start(3);
    let port = reserve_ports(PORTS_PER_NODE);
    run_checked(
        &devnet,
        &format!("member init --dir bank-d --name bank-d --host 127.0.0.1 --base-port {port}"),
    );
    apply_change(
        devnet.get_directory(),
        "--add-member bank-d/descriptor.toml",
        2,
    );
    let path = devnet.get_directory();
    fs::copy(
        path.join("bank-d/keys/bank-d.key"),
        path.join("keys/bank-d.key"),
    )
    .unwrap();
    run_uninformed(&devnet, "", "account open dora --member bank-d").assert_exit(0);
    run_checked(&devnet, "issue dora --amount 10");
    run_checked(
        &devnet,
        "pay --from dora --to bob --amount 1 --reference INV-17",
    );
    for arguments in [
        "lookup --reference INV-17",
        "lookup --reference INV-17 --member bank-d",
        "feed --member bank-d",
    ] {
        (run_uninformed(&devnet, "", arguments).assert_exit(0)).assert_contains("dora pays 1.00");
    }
    run_uninformed(&devnet, "preferred_validator = 'bank-d'", "balance dora").assert_exit(0);
    run_uninformed(&devnet, "preferred_validator = 'bank-e'", "balance dora")
        .assert_exit(1)
        .assert_contains("preferred_validator bank-e");
}

#[test]
fn commands_use_an_added_currency() {
    let devnet = Devnet::start(3);
    let gateway = issue_credential(&devnet, "gateway", "submit");
    add_currency(&devnet);
    (run_uninformed(&devnet, "", "account open anna").assert_exit(2)).assert_contains("--currency");
    for arguments in [
        "account open anna --currency CHF",
        "account open beat --currency CHF",
        "issue anna --amount 100",
    ] {
        run_checked(&devnet, arguments);
    }
    let payment = "pay --from anna --to beat --amount 12.50 --reference INV-1";
    (run_uninformed(&devnet, &gateway, payment).assert_exit(1)).assert_contains("--currency");
    run_uninformed(&devnet, &gateway, &format!("{payment} --currency CHF")).assert_exit(0);
}

#[test]
fn scoped_log_beside_followers_knows_an_added_currency() {
    let devnet = Devnet::start(3);
    let genesis = read_genesis(&devnet.get_directory().join("genesis.toml")).unwrap();
    let node = &genesis.validators[0];
    let config = issue_credential(&devnet, "reader", "read-own")
        + &format!(
            "[[followers]]\nkey = '{}'\napi_address = '{}'",
            node.get_transport_key(),
            node.api_address
        );
    devnet.write_file("reader.toml", config);
    let arguments = "log --follow --transactions --config reader.toml";
    let reader = Process::spawn_command(devnet.get_directory(), arguments);
    wait_until("the reader prints a block", || {
        reader.read_output().contains("batches")
    });
    add_currency(&devnet);
    run_checked(&devnet, "account open anna --currency CHF");
    run_checked(&devnet, "issue anna --amount 12.50");
    wait_until("the reader prints the issue", || {
        reader.read_output().contains("issuer-chf")
    });
    let output = reader.read_output();
    assert!(output.contains("12.50 CHF"), "{output}");
}

#[test]
fn following_command_stores_a_change_before_it_is_killed() {
    let devnet = Devnet::start(3);
    devnet.write_file("reader.toml", "");
    let arguments = "feed --follow --account bob --config reader.toml";
    let mut reader = Process::spawn_command(devnet.get_directory(), arguments);
    apply_change(devnet.get_directory(), "--quota member-0=7", 2);
    run_checked(&devnet, "pay --from alice --to bob --amount 17.25");
    wait_until("the reader prints the payment", || {
        reader.read_output().contains("17.25")
    });
    reader.stop_with(Signal::KILL);
    let stored = read_genesis(&devnet.get_directory().join("reader.toml.changes"));
    assert_eq!(stored.unwrap().get_epoch(), 1);
}

#[test]
fn following_log_ends_with_its_credential() {
    let mut devnet = Devnet::start(1);
    devnet.require_credentials();
    let config = issue_credential(&devnet, "reader", "read-all");
    devnet.write_file("reader.toml", config);
    let arguments = "log --follow --config reader.toml";
    let mut reader = Process::spawn_command(devnet.get_directory(), arguments);
    wait_until("the reader prints a block", || {
        reader.read_output().contains("batches")
    });
    run_checked(&devnet, "credential revoke reader");
    assert_eq!(reader.wait_for_exit().code(), Some(1));
    assert!(reader.read_output().contains("error: access denied"));
}

#[test]
fn group_follows_a_change_while_its_health_is_polled() {
    const GROUP_COUNT: usize = 50;
    let devnet = Devnet::start(3);
    apply_change(devnet.get_directory(), "--quota member-0=7", 2);
    let genesis = read_genesis(&devnet.get_directory().join("genesis.toml")).unwrap();
    let (sender, epochs) = mpsc::channel();
    // A deadlock also stops the timeouts of the runtime, so the test waits outside it.
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for _ in 0..GROUP_COUNT {
            let (group, is_done) = (ClientGroup::new(&genesis), Arc::<AtomicBool>::default());
            let poller = std::thread::spawn({
                let (group, is_done) = (group.clone(), is_done.clone());
                move || {
                    while !is_done.load(Relaxed) {
                        assert_eq!(group.get_validator_health().len(), 3);
                    }
                }
            });
            let client = group.create_client(ClientOptions::default());
            runtime.block_on(client.get_head_height()).unwrap();
            is_done.store(true, Relaxed);
            poller.join().unwrap();
            sender.send(group.get_genesis().get_epoch()).unwrap();
        }
    });
    for _ in 0..GROUP_COUNT {
        assert_eq!(epochs.recv_timeout(Duration::from_secs(60)), Ok(1));
    }
}

#[test]
fn log_reader_outlasts_an_outage_after_a_suspension() {
    let mut cluster = Cluster::create_stopped(4);
    cluster.start_validators();
    apply_change(&cluster.get_path("."), "--suspend member-3", 3);
    let genesis = read_genesis(&cluster.get_path("client.toml.changes")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions {
        timeout: Duration::from_secs(2),
        ..ClientOptions::default()
    });
    let mut reader = client.read_scoped_log(1, LogContent::Settlements);
    wait_until("the reader has a block", || {
        runtime.block_on(reader.read_block()).is_ok()
    });
    for name in cluster.list_validators() {
        cluster.processes.remove(&name);
    }
    while runtime.block_on(reader.read_block()).is_ok() {}
    cluster.start_validators();
    wait_until("the reader resumes", || {
        runtime.block_on(reader.read_block()).is_ok()
    });
}

/// Returns a network that has suspended the member of the accounts dora and erik.
fn start_with_suspended_member() -> Devnet {
    suspend_member(Devnet::start(4))
}

fn suspend_member(mut devnet: Devnet) -> Devnet {
    devnet.require_credentials();
    for name in ["dora", "erik"] {
        run_checked(&devnet, &format!("account open {name} --member member-3"));
        run_checked(&devnet, &format!("issue {name} --amount 100"));
    }
    apply_change(devnet.get_directory(), "--suspend member-3", 3);
    devnet
}

#[test]
fn customer_of_a_suspended_member_pays_through_another_member() {
    let devnet = start_with_suspended_member();
    for (name, scopes) in [("reader", "submit,read-own"), ("gateway", "submit")] {
        let config = issue_credential(&devnet, name, scopes);
        let payment = "pay --from dora --to alice --amount 1";
        run_uninformed(&devnet, &config, payment).assert_exit(0);
        let with_id = format!("{payment} --reference {name}");
        run_uninformed(&devnet, &config, &with_id).assert_exit(0);
        (run_uninformed(&devnet, &config, &with_id).assert_exit(0))
            .assert_contains("nothing was done twice");
        run_uninformed(&devnet, &config, "balance dora").assert_exit(1);
    }
    assert_eq!(devnet.read_balance("dora"), "96.00");
}

#[test]
fn key_and_member_of_an_unreadable_payer_are_found_under_an_id_window() {
    let devnet = suspend_member(Devnet::start_with_retention(4, 30));
    // The state after a crash between the settlement of a rotation and the renaming of its key file.
    let old_key = devnet.read_file("keys/alice.key");
    run_checked(&devnet, "account rotate-key alice");
    let keys = devnet.get_directory().join("keys");
    std::fs::copy(keys.join("alice.key"), keys.join("alice.key.next")).unwrap();
    devnet.write_file("keys/alice.key", &old_key);

    let config = issue_credential(&devnet, "gateway", "submit");
    for payer in ["alice", "dora"] {
        let options = format!("--reference {payer} --business-date {}", devnet.get_today());
        let payment = format!("pay --from {payer} --to bob --amount 1 {options}");
        run_uninformed(&devnet, &config, &payment).assert_exit(0);
    }
    let options = format!("--reference I-1 --business-date {}", devnet.get_today());
    let reserve = format!("payment reserve --from dora --to bob --amount 1 --no-wait {options}");
    run_uninformed(&devnet, &config, &reserve).assert_contains("reserved");
}

#[test]
fn denied_read_of_a_suspended_members_customer_voids_no_payment() {
    let devnet = start_with_suspended_member();
    let config = issue_credential(&devnet, "reader", "submit,read-own");
    let format_row = |payer| {
        format!(
            r#"<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>{payer}</TxId></PmtId>
            <IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>
            <DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct>
            <DbtrAgt><FinInstnId><BICFI>BANKDDDD</BICFI></FinInstnId></DbtrAgt>
            <CdtrAcct><Id><Othr><Id>alice</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>"#
        )
    };
    let message = format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
        <GrpHdr><MsgId>M1</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>{}</FIToFICstmrCdtTrf></Document>"#,
        ["dora", "erik"].map(format_row).concat()
    );
    devnet.write_file("message.xml", message);
    let [present, absent] =
        ["keys/erik.key", "erik.key"].map(|name| devnet.get_directory().join(name));
    std::fs::rename(&present, &absent).unwrap();
    run_uninformed(&devnet, &config, "pay-file message.xml");
    assert_eq!(devnet.read_balance("dora"), "99.00");
    std::fs::rename(&absent, &present).unwrap();
    run_uninformed(&devnet, &config, "pay-file message.xml").assert_exit(0);
}

#[test]
fn customer_of_a_suspended_member_pays_a_file_through_another_member() {
    let devnet = start_with_suspended_member();
    let config = issue_credential(&devnet, "reader", "submit,read-own");
    devnet.write_file("rows.csv", "payer,payee,amount\ndora,alice,1.00\n");
    let output = run_uninformed(&devnet, &config, "pay-file rows.csv --batch-id first");
    assert!(
        output.exit_code == Some(0),
        "pay-file needs the scope read-all for this payer: {output:?}"
    );
    let pay_rows = |rows: &str, options: &str| {
        devnet.write_file("rows.csv", rows);
        run_uninformed(&devnet, &config, &format!("pay-file rows.csv {options}"))
    };
    for options in ["--batch-id first --dry-run", "--batch-id first"] {
        (pay_rows("payer,payee,amount\ndora,alice,1", options).assert_exit(0))
            .assert_contains("1 settled");
    }
    (pay_rows("payer,payee,amount\ndora,alice,2", "--batch-id first").assert_exit(1))
        .assert_contains("already used for a file with other rows");
    pay_rows(
        "payment_id,payer,payee,amount\nA,dora,alice,1",
        "--batch-id first",
    )
    .assert_exit(1)
    .assert_contains("a file with other rows");
    pay_rows("sequence,payer,payee,amount\n1,dora,alice,1", "").assert_exit(1);
    // Either payer can hold the batch id.
    for rows in ["dora,alice,3\nerik,alice,4", "erik,alice,4\ndora,alice,3"] {
        pay_rows(&format!("payer,payee,amount\n{rows}"), "--batch-id second").assert_exit(0);
    }
    let config = issue_credential(&devnet, "gateway", "submit");
    for _ in 0..2 {
        run_uninformed(&devnet, &config, "pay-file rows.csv --batch-id third").assert_exit(0);
    }
    assert_eq!(
        ["dora", "erik"].map(|name| devnet.read_balance(name)),
        ["93.00", "92.00"]
    );
}

#[test]
fn one_of_two_payers_finishes_a_titled_file_after_a_suspension() {
    let devnet = start_with_suspended_member();
    let config = issue_credential(&devnet, "reader", "submit,read-own");
    for rows in [
        "dora,alice,1,A\nerik,alice,2,B",
        "dora,alice,1,A\ndora,alice,4,C",
    ] {
        devnet.write_file(
            "rows.csv",
            format!("Payroll\npayer,payee,amount,payment_id\n{rows}"),
        );
        run_uninformed(&devnet, &config, "pay-file rows.csv --batch-id january").assert_exit(0);
    }
    assert_eq!(devnet.read_balance("dora"), "95.00");
}

#[test]
fn batch_id_of_a_settlement_account_is_readable_after_a_suspension() {
    let mut devnet = Devnet::start(4);
    devnet.require_credentials();
    run_checked(&devnet, "account open dora --member member-3");
    run_checked(&devnet, "issue dora --amount 100");
    run_checked(
        &devnet,
        "credential issue own --scope submit,read-own --member member-3",
    );
    let pay_rows = |config: &str, rows: &str, options: &str| {
        devnet.write_file("rows.csv", rows);
        run_uninformed(
            &devnet,
            config,
            &format!("pay-file rows.csv --batch-id {options}"),
        )
    };
    let growing_rows = "payer,payee,amount,payment_id\ndora,alice,1,A\n";
    let fixed_rows = "payer,payee,amount\ndora,alice,10\n";
    pay_rows("credential = 'own.pem'", growing_rows, "growing").assert_exit(0);
    pay_rows("credential = 'own.pem'", fixed_rows, "fixed").assert_exit(0);
    apply_change(devnet.get_directory(), "--suspend member-3", 3);

    let config = issue_credential(&devnet, "other", "submit,read-own");
    for options in ["growing", "growing --dry-run"] {
        pay_rows(&config, &format!("{growing_rows}dora,alice,2,B\n"), options).assert_exit(0);
    }
    pay_rows(&config, fixed_rows, "fixed").assert_exit(0);
    (pay_rows(&config, &fixed_rows.replace("10", "11"), "fixed").assert_exit(1))
        .assert_contains("already used for a file with other rows");
    assert_eq!(devnet.read_balance("dora"), "87.00");
}
