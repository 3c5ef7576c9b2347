//! No output merges two statuses, or gives a payment the status of another.

use crate::harness::Devnet;
use crate::{Network, create_uetr, read_message};

const PAYMENT: &str = "pay --from alice --to bob --amount 1";

impl Network {
    /// Starts a network with only the accounts of a devnet.
    pub(crate) fn start_small() -> Self {
        Self::observe_devnet(Devnet::start(2), &["bob", "member-1.EUR"])
    }

    /// Returns the `status` column of the last CSV report.
    fn read_row_statuses(&self) -> Vec<String> {
        let report = self.devnet.read_file("report");
        let get_status = |line: &str| line.split(',').nth(1).unwrap().to_owned();
        report.lines().skip(1).map(get_status).collect()
    }
}

/// Returns a pacs.008 between the settlement accounts of two members.
fn create_message_without_accounts(number: u64) -> String {
    let mut message = read_message("duplicate-1.xml", number);
    for name in ["DbtrAcct", "CdtrAcct"] {
        let (start_tag, end_tag) = (format!("<{name}>"), format!("</{name}>"));
        let end = message.find(&end_tag).unwrap() + end_tag.len();
        message.replace_range(message.find(&start_tag).unwrap()..end, "");
    }
    message
}

#[test]
fn a_withheld_row_differs_from_a_rejected_one_in_every_output() {
    let network = Network::start_small();
    let rows = "payment_id,payer,payee,amount,remittance,date\nP-1,alice,bob,1,Rent,2024-01-07";
    network.pay_text(rows, "").assert_exit(0);
    for (edited, exit_code, status, other_status) in [
        (rows.replace("Rent", "rent"), 4, "withheld", "duplicate"),
        (rows.replace(",1,", ",2,"), 3, "duplicate", "withheld"),
    ] {
        for options in ["--json", "--json --dry-run"] {
            let output = network.pay_text(&edited, options).assert_exit(exit_code);
            let summary = output.parse_json();
            assert!(
                summary[status] == 1 && summary[other_status] == 0,
                "{summary}"
            );
            assert_eq!(network.read_row_statuses(), [status]);
        }
    }
}

#[test]
fn every_command_names_a_withheld_payment_and_writes_no_receipt_of_another() {
    let devnet = Network::start_small().devnet;
    for (command, withheld_option) in [
        (format!("{PAYMENT} --reference R-1"), "--remittance Rent"),
        (format!("{PAYMENT} --sequence 1"), "--remittance Rent"),
        (
            "issue bob --amount 1 --reference R-1".to_owned(),
            "--business-date 2024-01-07",
        ),
    ] {
        devnet.run_command(&command).assert_exit(0);
        let command = format!("{command} --json --receipt other.receipt");
        let output = devnet.run_command(&format!("{command} {withheld_option}"));
        assert_eq!(output.assert_exit(4).parse_json()["reason"], "withheld");
        (devnet.run_command(&command.replace("--amount 1", "--amount 2"))).assert_exit(3);
        let has_receipt = devnet.get_directory().join("other.receipt").exists();
        assert!(!has_receipt, "{command}");
    }
}

#[test]
fn a_feed_shows_a_duplicate_as_neither_rejected_nor_expired() {
    let devnet = Network::start_small().devnet;
    let past_deadline = "--deadline 2020-01-01T00:00:00Z";
    for (options, exit_code) in [
        ("--reference R-1".to_owned(), 0),
        (format!("--reference R-1 --uetr {}", create_uetr(1)), 0),
        (
            format!("--reference R-1 --uetr {} {past_deadline}", create_uetr(2)),
            0,
        ),
        (format!("--reference R-2 {past_deadline}"), 3),
    ] {
        (devnet.run_command(&format!("{PAYMENT} {options}"))).assert_exit(exit_code);
    }
    let command = "feed --account alice --include-rejected";
    let output = devnet.run_command(&format!("{command} --json"));
    let describe_entry = |line| {
        let entry: serde_json::Value = serde_json::from_str(line).unwrap();
        format!("{} {}", entry["status"], entry["reason"]).replace('"', "")
    };
    assert_eq!(
        Vec::from_iter(output.stdout.lines().map(describe_entry)),
        [
            "settled null",
            "duplicate duplicate",
            "duplicate duplicate",
            "rejected expired"
        ]
    );
    let text = devnet.run_command(command).stdout;
    assert_eq!(text.matches("rejected").count(), 1, "{text}");
}

#[test]
fn a_row_is_settled_only_by_a_payment_of_its_own_batch_and_dates() {
    let mut network = Network::start_small();
    let today = network.devnet.get_today();
    let dated_option = format!("--business-date {today}");
    let mut number = 0;
    for column in ["sequence", "payment_id"] {
        for (dates, first_options, other_dates, other_options) in [
            (
                "2024-01-07,",
                "--batch-id a#",
                "2024-01-07,",
                "--batch-id b#",
            ),
            ("2024-01-07,", "--batch-id a#", "2024-01-07,", ""),
            (",", "--batch-id a# @", ",", "--batch-id b# @"),
            (",", "--batch-id a#", ",", "--batch-id b# @"),
            (",", "", ",", "@"),
            ("2024-01-07,2024-01-08", "", "2024-01-07,2024-02-08", ""),
        ] {
            number += 1;
            let pay_row = |dates: &str, options: &str| {
                let header = format!("{column},payer,payee,amount,due_date,execution_date");
                let options = options.replace('#', &number.to_string());
                network.pay_text(
                    &format!("{header}\n{number},alice,bob,1,{dates}"),
                    &options.replace('@', &dated_option),
                );
                network.read_row_statuses().remove(0)
            };
            assert_eq!(pay_row(dates, first_options), "settled", "row {number}");
            assert_ne!(
                pay_row(other_dates, other_options),
                "settled",
                "row {number}"
            );
            assert_eq!(pay_row(dates, first_options), "settled", "row {number}");
        }
    }
    network.assert_credits(&[("bob", number)]);
}

#[test]
fn a_business_date_does_not_replace_the_title_of_a_batch_without_ids() {
    let network = Network::start_small();
    for (title, exit_code) in [("Payroll", 0), ("Bonus", 1), ("Payroll", 0)] {
        let rows = format!("{title}\npayer,payee,amount\nalice,bob,1");
        (network.pay_text(&rows, "--batch-id staff --business-date 2024-01-07"))
            .assert_exit(exit_code);
    }
}

#[test]
fn a_file_with_a_row_that_has_become_invalid_has_its_own_source() {
    let mut network = Network::start_small();
    let rows = "payment_id,payer,payee,amount\nP-1,member-0.EUR,bob,1";
    network.pay_text(rows, "").assert_exit(0);
    std::fs::remove_file(network.devnet.get_directory().join("keys/member-0.EUR.key")).unwrap();
    for (title, options, is_settled) in [
        ("Payroll", "", true),
        ("Payroll", "", true),
        ("Bonus", "--dry-run", false),
        ("Bonus", "", false),
    ] {
        network.pay_text(&format!("{title}\n{rows}\nP-2,alice,bob,2"), options);
        let status = network.read_row_statuses().remove(1);
        assert_eq!(
            status == "settled",
            is_settled,
            "{title} {options}: {status}"
        );
    }
    network.assert_credits(&[("bob", 3)]);
}

#[test]
fn an_instant_payment_between_banks_does_not_settle_without_an_answer() {
    let mut network = Network::start_small();
    let message = create_message_without_accounts(1).replace(
        "</PmtId>",
        "</PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>",
    );
    (network.pay_text(&message, "").assert_exit(1)).assert_contains("--settle-between agents");
    network.assert_credits(&[]);
    // The refusal has used no id.
    (network.pay_text(&create_message_without_accounts(1), "")).assert_exit(0);
}

#[test]
fn a_settled_transaction_stays_settled_after_the_bics_of_its_agents_are_replaced() {
    let mut network = Network::observe_devnet(
        Devnet::start_with_movable_ids(2, ""),
        &["bob", "member-1.EUR"],
    );
    let message = create_message_without_accounts(1);
    network.pay_text(&message, "").assert_exit(0);
    // The client of one bank has no other bank's keys.
    std::fs::remove_file(network.devnet.get_directory().join("keys/member-1.EUR.key")).unwrap();
    for (old_bic, new_bic) in [("BANKBBBB", "BANKYYYY"), ("BANKAAAA", "BANKZZZZ")] {
        network
            .devnet
            .replace_directory(|directory| directory.replace(old_bic, new_bic));
        network.pay_text(&message, "").assert_exit(0);
        network.assert_statuses(&["ACSC"], &[]);
        for edited in [
            message.replace("100.00", "101.00"),
            message.replace(old_bic, "BANKXXXX"),
        ] {
            network.pay_text(&edited, "");
            assert_ne!(network.read_report_fields("TxSts"), ["ACSC"]);
        }
    }
    network.assert_credits(&[("member-1.EUR", 100)]);
}

#[test]
fn a_repetition_that_omits_details_gets_the_first_outcome() {
    let mut network = Network::start_small();
    let details = "--remittance Rent --end-to-end-id E-1 --debtor-name Alice";
    for (options, exit_code) in [
        (details, 0),
        ("", 0),
        ("--remittance Rent", 0),
        ("--remittance Loan", 4),
    ] {
        let command = format!("{PAYMENT} --reference R-1 {options}");
        network.devnet.run_command(&command).assert_exit(exit_code);
    }
    // A row of a file states all of its details.
    let rows = "payment_id,payer,payee,amount,date,remittance\nP-1,alice,bob,1,2024-01-07,";
    network.pay_text(&format!("{rows}Rent"), "").assert_exit(0);
    network.pay_text(rows, "").assert_exit(4);
    network.assert_credits(&[("bob", 2)]);
}

#[test]
fn a_batch_whose_rows_gain_ids_is_not_paid_again() {
    let mut network = Network::start_small();
    let rows = "payer,payee,amount\nalice,bob,1\nalice,bob,2";
    network.pay_text(rows, "--batch-id payroll").assert_exit(0);
    let add_column = |name| format!("{name},payer,payee,amount\n2,alice,bob,2\n1,alice,bob,1");
    for column in ["payment_id", "sequence"] {
        for options in ["--dry-run", "", "--batch-id payroll"] {
            network
                .pay_text(&add_column(column), options)
                .assert_exit(1);
        }
    }
    network.assert_credits(&[("bob", 3)]);
    // A new batch id states that they are new payments, and so do other rows.
    (network.pay_text(&add_column("payment_id"), "--batch-id bonus")).assert_exit(0);
    (network.pay_text(&add_column("sequence").replace(",2\n", ",4\n"), "")).assert_exit(0);
    network.assert_credits(&[("bob", 8)]);
}

#[test]
fn a_batch_whose_rows_gain_ids_is_paid_again_only_under_another_date() {
    let mut network = Network::start_small();
    let (date, other_date) = ("--business-date 2024-01-07", "--business-date 2024-02-07");
    // The date column and the option of each run, and the exit code of the second.
    let cases = [
        ((",2023-12-01", ""), (",12/1/2023", ""), 1),
        ((",01/12/23", ""), (",2023-12-01", ""), 1),
        ((",2023-12-01", ""), (",2023-12-02", ""), 0),
        (("", date), ("", ""), 1),
        (("", ""), ("", date), 1),
        (("", date), ("", date), 1),
        (("", date), ("", other_date), 0),
    ];
    for (amount, ((first_cell, first_option), (cell, option), exit_code)) in (1..).zip(cases) {
        let header = format!(
            "payer,payee,amount{}",
            if cell.is_empty() { "" } else { ",date" }
        );
        let rows = format!("{header}\nalice,bob,{amount}{first_cell}");
        (network.pay_text(&rows, &format!("--batch-id b{amount} {first_option}"))).assert_exit(0);
        let rows = format!("payment_id,{header}\nR-{amount},alice,bob,{amount}{cell}");
        network.pay_text(&rows, option).assert_exit(exit_code);
    }
    network.assert_credits(&[("bob", 28 + 3 + 7)]);
}

#[test]
fn a_batch_whose_rows_gain_ids_is_not_paid_again_without_its_digest_key() {
    let mut network = Network::start_small();
    let keyring_name = "keys/member-0.keyring";
    let first_keyring = network.devnet.read_file(keyring_name);
    let pay_batch = |network: &Network, text: &str| {
        let rows = format!("payer,payee,amount,remittance\nalice,bob,1,{text}");
        (network.pay_text(&rows, &format!("--batch-id {text}"))).assert_exit(0);
    };
    let pay_with_id = |network: &Network, amount: u64, text: &str, options: &str| {
        let header = "payment_id,payer,payee,amount,remittance";
        let rows = format!("{header}\nID-{amount}{text},alice,bob,{amount},{text}");
        network.pay_text(&rows, options)
    };
    pay_batch(&network, "January");
    // The digest key shows that the remittance differs.
    pay_with_id(&network, 1, "February", "").assert_exit(0);

    std::fs::remove_file(network.devnet.get_directory().join(keyring_name)).unwrap();
    (network
        .devnet
        .run_command("member new-encryption-key --member member-0"))
    .assert_exit(0);
    (pay_with_id(&network, 1, "January", "").assert_exit(1)).assert_contains("digest key");
    pay_with_id(&network, 2, "January", "").assert_exit(0);
    pay_with_id(&network, 1, "March", "--batch-id March").assert_exit(0);
    pay_batch(&network, "April");

    // The first keyring lacks the digest key of the second batch with these transfers.
    network.devnet.write_file(keyring_name, first_keyring);
    (pay_with_id(&network, 1, "April", "").assert_exit(1)).assert_contains("digest key");
    network.assert_credits(&[("bob", 6)]);
}

/// Pays a UUID of version 7 as `first_encoding`, and expects a dry run and a lookup to find it in lower case.
fn assert_uuid_is_found(first_encoding: &str) {
    let network = Network::start_small();
    let format_rows =
        |id: &str| format!("payer,payee,amount,payment_id,date\nalice,bob,1,{id},2024-01-07");
    (network.pay_text(&format_rows(first_encoding), "")).assert_exit(0);
    let id = first_encoding.to_lowercase();
    let lookup = (network.devnet).run_command(&format!("lookup --payer alice --reference {id}"));
    assert_eq!(lookup.exit_code, Some(0), "the lookup misses the UUID");
    (network.pay_text(&format_rows(&id), "--dry-run")).assert_contains("1 settled");
}

#[test]
fn a_dry_run_finds_a_uuid_that_was_paid_in_upper_case() {
    assert_uuid_is_found("01941F29-7C00-7A3B-8C4D-01234567890B");
}

#[test]
fn a_lookup_finds_a_uuid_that_was_paid_in_mixed_case() {
    assert_uuid_is_found("01941f29-7c00-7a3b-8c4d-01234567890B");
}

#[test]
fn a_lookup_finds_a_payment_that_was_renewed_after_its_deadline() {
    let mut devnet = crate::Devnet::start_with_retention(1, 2);
    let (today, uetr) = (devnet.get_today(), crate::SHARED_UETR);
    let payment = format!(
        "{PAYMENT} --uetr {uetr} --business-date {today} --deadline {}T00:00:00Z",
        today.add_days(2)
    );
    devnet.run_command(&payment).assert_exit(0);
    devnet.advance_days(2);
    devnet.run_command(&payment).assert_exit(0);
    devnet.advance_days(1);
    (devnet.run_command(&format!("lookup --uetr {uetr}")))
        .assert_exit(0)
        .assert_contains("settled");
}

#[test]
fn an_id_with_an_invisible_character_is_not_paid() {
    let mut network = Network::start_small();
    let devnet = &network.devnet;
    devnet.write_file("rows.csv", "payer,payee,amount\nalice,bob,1");
    devnet.write_file(
        "ids.csv",
        "txid,payer,payee,amount\nR-1\u{202c},alice,bob,1",
    );
    for (command, exit_code) in [
        (&*format!("{PAYMENT} --reference R-1\u{2060}"), 2),
        ("pay-file ids.csv", 1),
        ("pay-file rows.csv --batch-id payroll\u{2066}", 1),
        // Release 0.6.0 may have paid such an id.
        ("lookup --payer alice --reference R-1\u{2060}", 4),
    ] {
        devnet.run_command(command).assert_exit(exit_code);
    }
    network.assert_credits(&[]);
}

#[test]
fn a_customer_whose_name_ends_with_the_currency_is_no_bank() {
    let network = Network::start_small();
    for command in [
        "account open acme.EUR --member member-0",
        "issue acme.EUR --amount 100",
    ] {
        network.devnet.run_command(command).assert_exit(0);
    }
    let message = read_message("duplicate-1.xml", 1)
        .replace(">acme<", ">acme.EUR<")
        .replace(">finn<", ">bob<");
    network.pay_text(&message, "").assert_exit(0);
    (network.pay_text(&message, "--settle-between agents")).assert_exit(4);
    network.assert_statuses(&["PDNG"], &["AM05"]);
}

#[test]
fn a_uuid_of_any_version_is_one_id_in_every_encoding() {
    let mut network = Network::start_small();
    let uuid = "01941f29-7c00-7a3b-8c4d-0123456789ab";
    let spellings = [uuid.to_owned(), uuid.to_uppercase().replace('-', "")];
    for reference in &spellings {
        let command = format!("{PAYMENT} --reference {reference}");
        network.devnet.run_command(&command).assert_exit(0);
    }
    let rows = spellings.map(|id| format!("\n{},alice,bob,1", id.replace("019", "029")));
    (network.pay_text(&format!("txid,payer,payee,amount{}", rows.concat()), ""))
        .assert_exit(1)
        .assert_contains("is also on line 2");
    network.assert_credits(&[("bob", 1)]);
}

#[test]
fn a_repetition_with_another_remittance_is_not_rejected_under_any_key() {
    let mut network = Network::start_small();
    for key in ["--reference R-1", "--sequence 1"] {
        for (remittance, exit_code) in [("Caf\u{e9}", 0), ("Cafe\u{301} ", 0), ("Tea", 4)] {
            (network.run_with_argument(&format!("{PAYMENT} {key} --remittance"), remittance))
                .assert_exit(exit_code);
        }
    }
    // Such a file may number its rows wrongly, so none of them is sent.
    let rows = "sequence,payer,payee,amount,remittance\n1,alice,bob,1,Tea\n2,alice,bob,1,Tea";
    network.pay_text(rows, "").assert_exit(1);
    network.assert_credits(&[("bob", 2)]);
}

#[test]
fn a_batch_whose_first_run_had_an_ambiguous_date_can_be_saved_again() {
    let mut network = Network::start_small();
    for (batch_id, first_date) in [("a", "12/1/2023"), ("b", "01/12/23")] {
        for (date, exit_code) in [
            (first_date, 0),
            ("12/01/23", 0),
            ("2023-12-01", 0),
            ("1/12/2023", 0),
            ("2023-12-02", 1),
        ] {
            let rows = format!("payer,payee,amount,date\nalice,bob,1,{date}");
            (network.pay_text(&rows, &format!("--batch-id {batch_id}"))).assert_exit(exit_code);
        }
    }
    network.assert_credits(&[("bob", 2)]);
}

#[test]
fn daily_reruns_outlive_the_id_window() {
    let mut network = Network::observe_devnet(Devnet::start_with_retention(1, 1), &["bob"]);
    for day_index in 0..4 {
        if day_index > 0 {
            network.devnet.advance_days(1);
        }
        let today = network.devnet.get_today();
        let rows = format!("payment_id,payer,payee,amount,date\nG-{day_index},alice,bob,1,{today}");
        network
            .pay_text(&rows, "--batch-id suppliers")
            .assert_exit(0);
        let rows = "sequence,payer,payee,amount\n1,alice,bob,10";
        network.pay_text(rows, "").assert_exit(0);
    }
    network.assert_credits(&[("bob", 14)]);
}
