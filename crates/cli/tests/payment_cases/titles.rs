//! The title of a CSV file as a part of its identity.

use crate::Network;

const ROWS_WITH_IDS: &str = "payment_id,payer,payee,amount\n1,acme,emma,1";

#[test]
fn an_ignored_title_tells_the_files_of_two_months_apart() {
    let mut network = Network::start();
    for (rows, options, exit_code) in [
        (ROWS_WITH_IDS, "--ignore-title", 4),
        (
            "payer,payee,amount\nacme,emma,1",
            "--ignore-title --batch-id allowances",
            1,
        ),
    ] {
        let november = format!("Monthly allowances November 2023\n{rows}");
        for _ in 0..2 {
            network.pay_text(&november, options).assert_exit(0);
        }
        let december = november.replace("November", "December");
        network.pay_text(&december, options).assert_exit(exit_code);
        network.assert_credits(&[("emma", 1)]);
    }
}

#[test]
fn a_row_with_an_id_stays_settled_when_its_title_is_ignored() {
    let mut network = Network::start();
    let titled = format!("Payroll January\n{ROWS_WITH_IDS}");
    for options in ["", "--ignore-title"] {
        network.pay_text(&titled, options).assert_exit(0);
    }
    // Only a batch id shows that a payment which was recorded without a title is this file's.
    for (id, options, exit_code) in [("A,", "--batch-id january", 0), ("B,", "", 4)] {
        (network.pay_text(&ROWS_WITH_IDS.replace("1,", id), options)).assert_exit(0);
        let options = format!("{options} --ignore-title");
        (network.pay_text(&titled.replace("1,", id), &options)).assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn a_growing_file_stays_settled_when_its_ignored_title_changes() {
    let network = Network::start();
    for (time, new_row) in [("11:00", ""), ("12:00", "2,acme,emma,2")] {
        let text = format!("Exported at {time}\n{ROWS_WITH_IDS}\n{new_row}");
        let output = network.pay_text(&text, "--ignore-title --batch-id invoices");
        assert_eq!(
            output.exit_code,
            Some(0),
            "the exit code of the file with the title {time}"
        );
    }
}

#[test]
fn an_ignored_column_tells_the_files_of_two_months_apart() {
    let mut network = Network::start();
    let pay_rows = |rows: &str| {
        network.pay_text(
            &format!("no,payment_id,payer,payee,amount,comment\n{rows}"),
            "",
        )
    };
    let january = "1,A,acme,emma,1,January\n2,B,acme,emma,2,January";
    for rows in [january, "1,B,acme,emma,2,January\n2,A,acme,emma,1,January"] {
        pay_rows(rows).assert_exit(0);
    }
    (pay_rows(&january.replace("January", "February")).assert_exit(4)).assert_contains("0 settled");
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn a_file_with_a_comment_is_not_settled_by_one_without() {
    let mut network = Network::start();
    let pay_row = |comment: &str| {
        let text = format!("payment_id,payer,payee,amount,comment\nA,acme,emma,1,{comment}");
        network.pay_text(&text, "")
    };
    pay_row("").assert_exit(0);
    (pay_row("February").assert_exit(4)).assert_contains("withheld");
    pay_row("").assert_exit(0);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_note_in_the_header_row_tells_the_files_of_two_months_apart() {
    let mut network = Network::start();
    for (month, exit_code) in [("November", 0), ("November", 0), ("December", 4)] {
        let text = format!("payment_id,payer,payee,amount,Payroll {month}\n1,acme,emma,1,");
        network.pay_text(&text, "").assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_growing_file_stays_settled_when_its_empty_columns_gain_values() {
    let mut network = Network::start();
    let mut text = "payment_id,payer,payee,amount,Contractor,Team".to_owned();
    let mut options = "--batch-id invoices --ignore-title".to_owned();
    for (row, option) in [
        ("\nA,acme,emma,1,,", ""),
        ("\nB,acme,emma,2,C-7,", " --ignore-column Contractor"),
        ("\nC,acme,emma,4,C-7,T-1", " --ignore-column Team"),
    ] {
        text += row;
        options += option;
        network.pay_text(&text, &options).assert_exit(0);
    }
    network.assert_credits(&[("emma", 7)]);
}

#[test]
fn a_batch_stays_settled_when_its_empty_column_gains_a_value() {
    let mut network = Network::start();
    for (value, option) in [("", ""), ("T-1", "--ignore-column Team")] {
        let text = format!("payer,payee,amount,Team\nacme,emma,1,{value}");
        (network.pay_text(&text, &format!("--batch-id payroll {option}"))).assert_exit(0);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_batch_with_ids_is_not_settled_by_one_with_another_title_or_batch_id() {
    let mut network = Network::start();
    for (month, exit_code) in [("November", 0), ("December", 1)] {
        let text = format!("Payroll {month} 2023\n{ROWS_WITH_IDS}");
        network
            .pay_text(&text, "--batch-id payroll")
            .assert_exit(exit_code);
    }
    let dated_row = "payment_id,payer,payee,amount,date\n7,acme,emma,1,2024-01-02";
    for (batch_id, exit_code) in [("sales", 0), ("support", 4), ("sales", 0)] {
        network
            .pay_text(dated_row, &format!("--batch-id {batch_id}"))
            .assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 2)]);
}
