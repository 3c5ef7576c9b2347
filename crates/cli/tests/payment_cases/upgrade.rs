//! Networks on which earlier versions have paid files. `fixtures/README.md` lists which.

use std::path::Path;
use std::process::Command;

use crate::harness::{Devnet, Output};
use crate::{Network, read_case};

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
    for (name, options) in [
        ("upgrade-payment-id.csv", ""),
        ("upgrade-payer-1.csv", "--batch-id day-2"),
        ("payroll.csv", "--batch-id renamed"),
    ] {
        network
            .pay_case(name, options)
            .assert_exit(1)
            .assert_contains(UNPAID);
    }
    for name in [
        "duplicate-2.xml",
        "upgrade-repaired.xml",
        "upgrade-next-day.xml",
    ] {
        let renamed = read_case(name).replace("<MsgId>", "<MsgId>RESENT-");
        network.pay_text(&renamed, UNPAID).assert_exit(4);
        network.assert_statuses(&["PDNG"], &["AM05"]);
    }
    // The statement does not lift the refusal of a name that has been paid.
    for (name, options) in [
        ("payroll.csv", "--batch-id paid"),
        ("payroll.csv", "--batch-id interrupted"),
        ("structured-remittance.xml", "--batch-id invoice"),
        ("duplicate-1.xml", ""),
        ("dropped-2.xml", ""),
    ] {
        network
            .pay_case(name, &format!("{options} {UNPAID}"))
            .assert_exit(1)
            .assert_contains("under the name");
    }
    network
        .pay_case("sequence-january.csv", "")
        .assert_exit(4)
        .assert_contains("0 settled, 0 rejected");
    let payment = "pay --from acme --to emma --amount 1 --reference INV-1";
    let output = network.devnet.run_command(payment);
    output.assert_exit(1).assert_contains(UNPAID);
    network.assert_credits(&[]);
    let output = network.devnet.run_command(&format!("{payment} {UNPAID}"));
    output.assert_exit(0);
    network.assert_credits(&[("emma", 1)]);

    network.assert_runs(
        &[("upgrade-payer-1.csv", 0); 2],
        &format!("--batch-id day-2 {UNPAID}"),
        17,
    );
}

#[test]
fn what_version_0_2_0_paid_is_not_paid_again_despite_a_wrong_statement() {
    let mut network = start_fixture("0.2.0", 2);
    let runs = [
        ("end-to-end-id.xml", 4),
        ("end-to-end-id-with-txid.xml", 4),
        ("reused-txid-1.xml", 0),
        ("reused-txid-2.xml", 0),
        ("reused-txid-2-resent.xml", 4),
        ("upgrade-payment-id.csv", 4),
        ("dated-1.csv", 4),
    ];
    network.assert_runs(&runs, UNPAID, 0);
    network.assert_runs(&[("reference-column.csv", 1)], "", 0);
    network.assert_runs(
        &[("payroll.csv", 0)],
        &format!("--batch-id paid {UNPAID}"),
        0,
    );
    network.assert_runs(
        &[("reference-column.csv", 1)],
        &format!("--batch-id invoice {UNPAID}"),
        0,
    );
    for (arguments, exit_code) in [
        ("lookup --reference", 0),
        ("pay --from acme --to emma --amount 1 --reference", 1),
    ] {
        network
            .run_with_argument(arguments, "INV-1 ")
            .assert_exit(exit_code)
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
        "pay-file rows.csv --batch-id settlement --unpaid-before-upgrade",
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

#[test]
fn payment_from_before_the_activation_is_returned_once() {
    let network = start_fixture("0.2.0", 2);
    let send_return = |id: &str, exit_code, expected: &str| {
        let arguments = format!(
            "payment return --from acme --reason FOCR --amount 1 --id {id} --reference RT-1"
        );
        network
            .devnet
            .run_command(&arguments)
            .assert_exit(exit_code)
            .assert_contains(expected);
    };
    send_return("R1", 0, "returns 1.00");
    send_return("R2", 3, "already_returned");
}

#[test]
fn what_version_0_5_0_paid_is_not_paid_again_under_only_its_instruction_id() {
    let mut network = start_fixture("0.5.0", 2);
    (network.devnet).write_file("client.toml", "id_fields = ['uetr', 'tx_id', 'instr_id']");
    network.pay_case("instruction-id.xml", "").assert_exit(0);
    let today = network.devnet.get_today();
    let message = read_case("instruction-id.xml").replace("2024-01-08<", &format!("{today}<"));
    for transaction_id in ["", "<TxId>T-2</TxId>"] {
        (network.pay_text(&message.replace("<TxId>T-1</TxId>", transaction_id), ""))
            .assert_exit(1)
            .assert_contains("InstrId");
    }
    // The ledger decides about a resending that keeps its `TxId`.
    network.pay_text(&message, "").assert_exit(4);
    network.assert_credits(&[]);
    let new_ids = message.replace("T-1", "T-2").replace("I-1", "I-2");
    network.pay_text(&new_ids, "").assert_exit(0);
    network.assert_credits(&[("emma", 35)]);
}
