//! What a run reports, and that a rerun can finish.

use std::io::Read;

use crate::harness::Devnet;
use crate::messages::{create_message, format_ids};
use crate::{Network, read_message};

impl Network {
    /// Refuses anonymous clients, and writes `bank-INDEX.toml` with the scopes `submit` and `read-own`.
    fn require_credentials(&mut self) {
        for index in 0..3 {
            let name = format!("validator-{index}/node.toml");
            let config = self.devnet.read_file(&name);
            let config = config.replace("anonymous_access = true", "anonymous_access = false");
            self.devnet.write_file(&name, config);
            let options = format!("--member member-{index} --scope submit,read-own");
            (self
                .devnet
                .run_command(&format!("credential issue bank-{index} {options}")))
            .assert_exit(0);
            let config = format!("credential = \"bank-{index}.pem\"");
            self.devnet
                .write_file(&format!("bank-{index}.toml"), config);
        }
        self.devnet.restart_network();
    }
}

#[test]
fn a_transaction_of_another_bank_is_never_reported_as_rejected() {
    let mut network = Network::start();
    network.require_credentials();
    let message = read_message("dropped-1.xml", 1);
    let key_path = network.devnet.get_directory().join("keys/acme.key");
    let other_path = key_path.with_extension("moved");
    let assert_status = |index: u16, status: &str| {
        if index != 0 {
            std::fs::rename(&key_path, &other_path).unwrap();
        }
        network.pay_text(&message, &format!("--config bank-{index}.toml"));
        assert_eq!(
            network.read_report_fields("TxSts"),
            [status],
            "bank {index}"
        );
        if index != 0 {
            std::fs::rename(&other_path, &key_path).unwrap();
        }
    };
    for (index, status) in [(1, "PDNG"), (0, "ACSC"), (1, "ACSC"), (2, "PDNG")] {
        assert_status(index, status);
    }
    // The debtor's own bank knows that it has no such account.
    let unknown_payer = read_message("dropped-1.xml", 2).replace(">acme<", ">nobody<");
    network
        .pay_text(&unknown_payer, "--config bank-0.toml")
        .assert_exit(1)
        .assert_contains("--settle-between agents");
    network.assert_credits(&[("emma", 100)]);
}

#[test]
fn a_report_is_complete_or_absent_and_the_exit_code_tells_what_moved() {
    let mut network = Network::start();
    network
        .devnet
        .write_file("rows.csv", "payer,payee,amount\nacme,emma,1");
    let command = "pay-file rows.csv --batch-id first --report";
    (network.devnet.run_command(&format!("{command} /dev/full")))
        .assert_exit(4)
        .assert_contains("rerun the same command to get the report");
    network.assert_credits(&[("emma", 1)]);

    // A process that has the file open, as a concurrent run does, shares no byte with the new one.
    for command in [command, "statement emma --out"] {
        network.devnet.write_file("output.csv", "earlier");
        let mut earlier =
            std::fs::File::open(network.devnet.get_directory().join("output.csv")).unwrap();
        (network.devnet.run_command(&format!("{command} output.csv"))).assert_exit(0);
        let mut text = String::new();
        earlier.read_to_string(&mut text).unwrap();
        assert_eq!(text, "earlier");
        assert!(network.devnet.read_file("output.csv").contains("settled"));
    }

    let unfunded = "payer,payee,amount\nacme,emma,999999";
    for options in ["", "--dry-run"] {
        (network.pay_text(unfunded, &format!("--batch-id unfunded {options}")))
            .assert_exit(3)
            .assert_contains("1 rejected");
    }
}

#[test]
fn a_wrong_payee_bic_refuses_the_file_and_a_changed_one_does_not_prevent_its_rerun() {
    let mut network = Network::open_accounts(Devnet::start_with_movable_ids(3, ""));
    let rows = "payer,payee,payee_bic,amount\nacme,emma,BANKBBBB,1\nacme2,finn,BANKBBBB,2";
    for options in ["--batch-id payroll --dry-run", "--batch-id payroll"] {
        (network.pay_text(&rows.replacen("BANKBBBB", "BANKCCCC", 1), options))
            .assert_exit(1)
            .assert_contains(
                "line 2: creditor agent BANKCCCC is member-2, but emma is an account at member-1",
            );
    }
    network.assert_credits(&[]);
    let with_ids = "payment_id,payer,payee,payee_bic,amount\nP-1,acme,zoe,BANKBBBB,4";
    let files = [(rows, "--batch-id payroll"), (with_ids, "--batch-id ids")];
    for (text, options) in files {
        network.pay_text(text, options).assert_exit(0);
    }

    network
        .devnet
        .replace_directory(|directory| directory.replace("BANKBBBB", "BANKZZZZ"));
    for lacks_key in [false, true] {
        if lacks_key {
            std::fs::remove_file(network.devnet.get_directory().join("keys/acme2.key")).unwrap();
        }
        for (text, options) in files {
            (network.pay_text(text, options).assert_exit(0))
                .assert_contains("this run moved nothing");
        }
    }
    let grown = format!("{with_ids}\nP-2,acme,zoe,BANKBBBB,8\nP-3,acme,zoe,,16");
    for (text, options) in [(rows, "--batch-id other"), (&grown, "--batch-id ids")] {
        (network.pay_text(text, options).assert_exit(1)).assert_contains("is not a member");
    }
    network.assert_credits(&[("emma", 1), ("finn", 2), ("zoe", 4)]);
}

#[test]
fn a_paid_transaction_without_accounts_is_not_rejected_when_its_bics_change() {
    let mut network = Network::open_accounts(Devnet::start_with_movable_ids(3, ""));
    let mut message = read_message("no-accounts.xml", 1).replace("BANKAAAA", "BANKCCCC");
    message.replace_range(
        message.find("<DbtrAcct>").unwrap()..message.find("<DbtrAgt>").unwrap(),
        "",
    );
    network.pay_text(&message, "").assert_exit(0);
    network.assert_credits(&[("member-1.EUR", 100)]);
    // The creditor agent moves to member-0.
    network.devnet.replace_directory(|text| {
        text.replace("BANKBBBB", "BANKZZZZ")
            .replace("BANKAAAA", "BANKBBBB")
    });
    network
        .pay_text(&message, "")
        .assert_exit(0)
        .assert_contains("this run moved nothing");
    // Without its debtor agent, nothing shows which member owns the ids.
    network
        .devnet
        .replace_directory(|text| text.replace("BANKCCCC", "BANKYYYY"));
    network.pay_text(&message, "").assert_exit(4);
    network.assert_statuses(&["PDNG"], &["DNOR"]);
    network.assert_credits(&[]);
}

#[test]
fn a_row_without_its_payers_key_is_not_sent_and_stays_payable() {
    let mut network = Network::start();
    let key_path = network.devnet.get_directory().join("keys/acme.key");
    let mut paths = [key_path.clone(), key_path.with_extension("moved")];
    for status in ["PDNG", "ACSC", "ACSC"] {
        std::fs::rename(&paths[0], &paths[1]).unwrap();
        paths.reverse();
        network.assert_message(&[("<TxId>T-1</TxId>", 1)], "", &[status]);
    }
    // This run cannot claim the added UETR, so it must not report the row as settled.
    network.assert_message(&[(&format_ids("T-1", 1), 1)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_date_that_a_spreadsheet_has_made_ambiguous_is_no_edit() {
    let mut network = Network::start();
    for (date, exit_code) in [
        ("2023-12-01", 0),
        ("12/1/2023", 0),
        ("01/12/2023", 0),
        ("11/1/2023", 1),
    ] {
        let rows = format!("payer,payee,amount,date\nacme,emma,1,{date}");
        network
            .pay_text(&rows, "--batch-id payroll")
            .assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_batch_is_finished_although_its_title_is_ignored_in_the_rerun() {
    let mut network = Network::start();
    let rows = "Payroll January\npayer,payee,amount\nacme,emma,1";
    for options in ["--batch-id payroll", "--batch-id payroll --ignore-title"] {
        network.pay_text(rows, options).assert_exit(0);
    }
    let february = rows.replace("January", "February");
    (network.pay_text(&february, "--batch-id payroll --ignore-title")).assert_exit(1);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_large_file_whose_rows_gain_a_uetr_stays_settled() {
    const ROW_COUNT: u64 = 10_000;
    let mut network = Network::start();
    network.require_credentials();
    let format_transaction_id = |index| format!("<TxId>T-{index}</TxId>");
    let format_both_ids = |index| format_ids(&format!("T-{index}"), index);
    for format_row_ids in [format_transaction_id, format_both_ids, format_both_ids] {
        let ids = Vec::from_iter((0..ROW_COUNT).map(format_row_ids));
        let message = create_message(&Vec::from_iter(ids.iter().map(|ids| (ids.as_str(), 1))));
        let output = network.pay_text(&message, "--config bank-0.toml --json");
        assert_eq!(output.assert_exit(0).parse_json()["settled"], ROW_COUNT);
    }
    network.assert_credits(&[("emma", ROW_COUNT)]);
}
