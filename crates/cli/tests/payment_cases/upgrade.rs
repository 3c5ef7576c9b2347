//! Networks on which earlier versions have paid files. `fixtures/README.md` lists which.

use std::path::Path;
use std::process::Command;

use crate::harness::{Devnet, Output};
use crate::{Network, read_case, read_message};

const UNPAID: &str = "--unpaid-before-upgrade";

fn extract_archive(name: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--file"]);
    command.arg(fixtures.join(name));
    Output::capture_command(command.current_dir(directory.path())).assert_exit(0);
    directory
}

pub fn start_fixture(version: &str, validator_count: u16) -> Network {
    let directory = extract_archive(&format!("{version}/paid-files.tar.gz"));
    Network::observe_devnet(
        Devnet::start_in(directory, validator_count),
        &["emma", "finn", "zoe"],
    )
}

#[test]
fn what_version_0_1_0_may_have_paid_is_neither_paid_nor_settled_nor_rejected() {
    let mut network = start_fixture("0.1.0", 1);
    let directory = "[[member]]\nname = \"member-0\"\nrouting_ids = [\"BANKAAAA\", \"BANKBBBB\"]";
    network.devnet.write_file("directory.toml", directory);
    let latin1 = read_message("latin1.xml", 1);
    (network.pay_text(&latin1, UNPAID).assert_exit(1))
        .assert_contains("until the network has a directory");
    (network.devnet.run_command("member approve directory.toml")).assert_exit(0);

    for (name, options) in [
        ("upgrade-payment-id.csv", ""),
        ("upgrade-payer-1.csv", "--batch-id day-2"),
        ("payroll.csv", "--batch-id renamed"),
        ("duplicate-2.xml", ""),
        ("upgrade-repaired.xml", ""),
        ("upgrade-next-day.xml", ""),
    ] {
        (network.pay_case(name, options).assert_exit(3)).assert_contains(UNPAID);
    }
    network.assert_statuses(&["PDNG"], &["AM05"]);
    // That version paid transactions without ids, and checked no agent.
    let wrong_agent = read_case("no-accounts.xml")
        .replace(
            "<DbtrAgt>",
            "<DbtrAcct><Id><Othr><Id>acme</Id></Othr></Id></DbtrAcct><DbtrAgt>",
        )
        .replace("BANKBBBB", "BANKZZZZ");
    for text in [read_case("end-to-end-id.xml"), wrong_agent] {
        for (options, status) in [("", "PDNG"), (UNPAID, "RJCT")] {
            let renamed = text.replace("<MsgId>", "<MsgId>RESENT-");
            network.pay_text(&renamed, options).assert_exit(3);
            assert_eq!(network.read_report_fields("TxSts"), [status]);
        }
    }
    // The statement does not lift the refusal of a name or a sequence that has been paid.
    for (name, options) in [
        ("payroll.csv", "--batch-id paid"),
        ("payroll.csv", "--batch-id interrupted"),
        ("structured-remittance.xml", "--batch-id invoice"),
        ("duplicate-1.xml", ""),
        ("dropped-2.xml", ""),
        ("sequence-january.csv", ""),
    ] {
        (network
            .pay_case(name, &format!("{options} {UNPAID}"))
            .assert_exit(3))
        .assert_contains("0 settled, 0 rejected");
    }
    let next_month = read_case("sequence-january.csv")
        .replace("remittance", "remittance,date")
        .replace("Salary", "Salary,2024-02-29");
    network.pay_text(&next_month, "").assert_exit(3);
    network.assert_credits(&[]);

    for options in [UNPAID, ""] {
        network.pay_text(&latin1, options).assert_exit(0);
        (network.pay_case(
            "upgrade-payer-1.csv",
            &format!("--batch-id day-2 {options}"),
        ))
        .assert_exit(0);
    }
    network.assert_credits(&[("emma", 117)]);
}

#[test]
fn a_batch_id_takes_the_sequence_at_which_version_0_1_0_would_start() {
    let mut network = start_fixture("0.1.0", 1);
    for arguments in ["account open acme3", "issue acme3 --amount 1000"] {
        network.devnet.run_command(arguments).assert_exit(0);
    }
    // The reservations are not taken for payments of that version.
    let rows = read_case("payroll.csv").replace("acme", "acme3");
    for batch_id in ["payroll-2027-01", "payroll-2027-01", "payroll-2027-02"] {
        (network.pay_text(&rows, &format!("--batch-id {batch_id}"))).assert_exit(0);
    }
    network.assert_credits(&[("emma", 200), ("finn", 400)]);
    // A test of that version has this start for the first name.
    let lookup = "lookup --payer acme3 --sequence 427796085642350";
    (network.devnet.run_command(lookup).assert_exit(3)).assert_contains("0.1.0 must not pay");
}

#[test]
fn what_version_0_2_0_paid_under_a_derived_id_is_not_paid_again() {
    let mut network = start_fixture("0.2.0", 2);
    let runs = [
        ("end-to-end-id.xml", 0),
        ("end-to-end-id-with-txid.xml", 0),
        ("reused-txid-1.xml", 0),
        ("reused-txid-2.xml", 0),
        ("reused-txid-2-resent.xml", 3),
        ("reference-column.csv", 1),
        ("upgrade-payment-id.csv", 0),
        ("dated-1.csv", 3),
    ];
    network.assert_runs(&runs, "", 0);
    network.assert_runs(&[("payroll.csv", 0)], "--batch-id paid", 0);
    network.assert_runs(&[("reference-column.csv", 1)], "--batch-id invoice", 0);
    for arguments in [
        "lookup --reference",
        "pay --from acme --to emma --amount 1 --reference",
    ] {
        (network
            .run_with_argument(arguments, "INV-1 ")
            .assert_exit(0))
        .assert_contains("\"INV-1 \"");
    }
    network.assert_credits(&[]);
}

#[test]
fn no_payment_goes_to_a_settlement_account_that_another_member_holds() {
    let mut devnet = Devnet::start_in(extract_archive("0.1.0/test-network.tar.gz"), 3);
    devnet
        .run_command("account open member-1.EUR --member member-2")
        .assert_exit(0);
    let directory = "member = [{ name = \"member-0\" }, { name = \"member-2\" }, \
        { name = \"member-1\", routing_ids = [\"BANKBBBB\"] }]";
    devnet.write_file("directory.toml", directory);
    devnet.write_file("rows.csv", "payer,payee,amount\nalice,member-1.EUR,5");
    for arguments in [
        "member approve directory.toml",
        "pay --from alice --to member-1.EUR --amount 5",
        "pay-file rows.csv --batch-id settlement",
    ] {
        (devnet.run_command(arguments).assert_exit(1))
            .assert_contains("member-1.EUR is an account at member-2");
    }
    devnet
        .run_command("account freeze member-1.EUR")
        .assert_exit(0);
    for arguments in [
        "member approve directory.toml --member member-0",
        "member approve directory.toml --member member-1",
        "account unfreeze member-1.EUR",
        "credential issue own --member member-0 --scope submit,read-own",
        "credential issue submit --member member-0 --scope submit",
    ] {
        devnet.run_command(arguments).assert_exit(0);
    }
    for index in 0..3 {
        let name = format!("validator-{index}/node.toml");
        let config = devnet.read_file(&name);
        let config = config.replace("anonymous_access = true", "anonymous_access = false");
        devnet.write_file(&name, config);
    }
    devnet.restart_network();
    // These credentials cannot read who holds the account.
    for name in ["own", "submit"] {
        devnet.write_file(
            &format!("{name}.toml"),
            format!("credential = \"{name}.pem\""),
        );
    }
    for arguments in [
        "pay --from alice --to member-1.EUR --amount 5 --config own.toml",
        "pay --from alice --to member-1.EUR --amount 5 --config submit.toml",
        "pay-file rows.csv --batch-id settlement --unpaid-before-upgrade --config own.toml",
    ] {
        (devnet.run_command(arguments).assert_exit(3)).assert_contains("wrong_creditor_agent");
    }
    assert_eq!(devnet.read_balance("member-1.EUR"), "0.00");
}
