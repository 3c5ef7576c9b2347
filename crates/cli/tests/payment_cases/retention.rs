//! Files on a network that forgets ids. The clock moves with `faketime`.

use vatrena_types::Day;

use crate::Network;
use crate::harness::Devnet;
use crate::resending::{create_message, format_ids};

pub const RETENTION_DAYS: u16 = 3;

impl Network {
    pub fn start_with_retention() -> Self {
        Self::open_accounts(Devnet::start_with_retention(3, RETENTION_DAYS))
    }

    #[track_caller]
    pub fn assert_current_message(&self, transactions: &[(&str, u64)], statuses: &[&str]) {
        let today = self.devnet.get_today().to_string();
        self.pay_text(
            &create_message(transactions).replace("2024-01-08", &today),
            "",
        );
        assert_eq!(self.read_report_fields("TxSts"), statuses);
    }
}

#[test]
fn a_transaction_is_not_paid_again_while_its_last_version_is_within_the_retention() {
    let mut network = Network::start_with_retention();
    let with_instruction_id = |number| format!("<InstrId>I-1</InstrId><TxId>I-T-{number}</TxId>");
    let transactions = [
        (&*format_ids("1", 1), 1),
        (&format_ids("2", 2), 2),
        (&with_instruction_id(0), 3),
    ];
    network.assert_current_message(&transactions, &["ACSC"; 3]);
    for (number, day_count, reuse_status) in [
        (1, RETENTION_DAYS + 1, "RJCT"),
        (2, 1, "ACSC"),
        (3, RETENTION_DAYS + 1, "PDNG"),
        (4, 1, "PDNG"),
    ] {
        network.devnet.advance_days(day_count);
        // Another transfer reuses the TxId 1. The other two are the first day's, with new ids.
        let transactions = [
            (&*format_ids("1", 10 + number), 500),
            (&format_ids("2", 20 + number), 2),
            (&with_instruction_id(number), 3),
        ];
        network.assert_current_message(&transactions, &[reuse_status, "PDNG", "PDNG"]);
    }
    network.assert_credits(&[("emma", 506)]);
}

#[test]
fn a_batch_id_outlasts_the_rows_that_a_late_rerun_has_paid() {
    let mut network = Network::start_with_retention();
    let rows = "payer,payee,amount\nacme,emma,1\nacme,finn,2";
    let options = format!(
        "--batch-id january --business-date {}",
        network.devnet.get_today()
    );
    network.pay_text(rows, &options).assert_exit(0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let options = format!(
        "--batch-id january --business-date {}",
        network.devnet.get_today()
    );
    (network
        .pay_text(&rows.replace('2', "3"), &options)
        .assert_exit(1))
    .assert_contains("other rows");
    (network.pay_text(rows, &options).assert_exit(3)).assert_contains("2 duplicate");
    network.assert_credits(&[("emma", 1), ("finn", 2)]);
}

#[test]
fn a_malformed_or_old_date_concerns_only_its_transaction() {
    let mut network = Network::start_with_retention();
    let today = network.devnet.get_today();
    let transactions = [
        ("<TxId>A</TxId>", 1),
        ("<TxId>B</TxId>", 2),
        ("<TxId>C</TxId>", 4),
    ];
    let mut message =
        create_message(&transactions).replace("CreDtTm>2024-01-08", &format!("CreDtTm>{today}"));
    for date in [
        today.to_string(),
        "2027-02-30".to_owned(),
        Day(today.0 - 10).to_string(),
    ] {
        message = message.replacen("2024-01-08", &date, 1);
    }
    network.pay_text(&message, "").assert_exit(3);
    network.assert_statuses(&["ACSC", "RJCT", "PDNG"], &["DT01", "AM05"]);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_file_that_grows_is_paid_although_its_first_sequence_is_older_than_the_retention() {
    let mut network = Network::start_with_retention();
    let rows = "payer,payee,amount,sequence\nacme,emma,1,1";
    for (text, day_count, expected) in [
        (rows.to_owned(), 0, "1 settled"),
        (
            format!("{rows}\nacme,emma,2,2"),
            RETENTION_DAYS + 2,
            "2 settled",
        ),
    ] {
        network.devnet.advance_days(day_count);
        let options = format!(
            "--batch-id journal --business-date {}",
            network.devnet.get_today()
        );
        (network.pay_text(&text, &options).assert_exit(0)).assert_contains(expected);
    }
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn a_withheld_version_renews_an_id_that_has_lapsed_while_its_other_id_has_not() {
    let mut network = Network::start_with_retention();
    let (first, both) = ("<TxId>T-1</TxId>", &*format_ids("T-1", 1));
    network.assert_current_message(&[(first, 1)], &["ACSC"]);
    for (day_count, ids) in [
        (RETENTION_DAYS + 1, both),
        (1, both),
        (RETENTION_DAYS + 1, first),
    ] {
        network.devnet.advance_days(day_count);
        network.assert_current_message(&[(ids, 1)], &["PDNG"]);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_withheld_version_with_a_past_date_renews_its_ids() {
    let mut network = Network::start_with_retention();
    let create_ids = |number| format!("<InstrId>I-1</InstrId><TxId>I-T-{number}</TxId>");
    let transaction_id = ("<TxId>T-1</TxId>", 1);
    network.assert_current_message(&[transaction_id, (&create_ids(0), 2)], &["ACSC"; 2]);
    let last_covered_date = network.devnet.get_today().add_days(RETENTION_DAYS + 1);
    network.devnet.advance_days(2 * RETENTION_DAYS);
    let message = create_message(&[transaction_id, (&create_ids(1), 2)])
        .replace("2024-01-08", &last_covered_date.to_string());
    for _ in 0..2 {
        network.pay_text(&message, "").assert_exit(3);
        assert_eq!(network.read_report_fields("TxSts"), ["PDNG"; 2]);
    }
    network.devnet.advance_days(RETENTION_DAYS + 1);
    network.assert_current_message(&[transaction_id, (&create_ids(2), 2)], &["PDNG"; 2]);
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn pay_withholds_an_added_id_after_its_use_by_another_transfer_has_lapsed() {
    let mut network = Network::start_with_retention();
    let uetr = format!("--uetr {}", crate::create_uetr(1));
    let both_ids = format!("{uetr} --reference REF-1");
    for (day_count, amount, ids, exit_code) in [
        (0, 1, "--reference REF-1", 0),
        (RETENTION_DAYS + 1, 500, &uetr, 0),
        (0, 500, &both_ids, 0),
        (0, 500, &both_ids, 0),
        (1, 500, "--reference REF-1", 4),
    ] {
        if day_count > 0 {
            network.devnet.advance_days(day_count);
        }
        let today = network.devnet.get_today();
        let arguments =
            format!("pay --from acme --to emma --amount {amount} --business-date {today} {ids}");
        (network.devnet.run_command(&arguments)).assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 501)]);
}

#[test]
fn a_dry_run_requires_the_business_date_of_a_batch_id_with_unsent_rows() {
    let network = Network::start_with_retention();
    let text = "sequence,payer,payee,amount\n1,acme,emma,1";
    let pay_batch = |options: &str| network.pay_text(text, &format!("--batch-id first {options}"));
    for options in ["--dry-run", ""] {
        (pay_batch(options).assert_exit(1)).assert_contains("pass --business-date");
    }
    pay_batch(&format!("--business-date {}", network.devnet.get_today())).assert_exit(0);
    for options in ["--dry-run", ""] {
        pay_batch(options).assert_exit(0);
    }
}
