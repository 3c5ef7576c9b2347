//! A payment is identified by the ids that its sender gave, and its status is its own.

use crate::harness::Devnet;
use crate::harness::{Output, create_command};
use crate::{IBAN, Network, read_case, read_message};

impl Network {
    /// Pays each case in turn, and asserts its exit code and then the payee's credit.
    #[track_caller]
    pub fn assert_runs(&mut self, runs: &[(&str, i32)], options: &str, credit: u64) {
        for &(name, exit_code) in runs {
            self.pay_case(name, options).assert_exit(exit_code);
        }
        self.assert_credits(&[("emma", credit)]);
    }

    /// Runs a command whose last argument may have spaces.
    pub fn run_with_argument(&self, arguments: &str, last_argument: &str) -> Output {
        let mut command = create_command(self.devnet.get_directory(), arguments);
        Output::capture_command(command.arg(last_argument))
    }
}

#[test]
fn a_row_is_paid_once_and_never_settled_on_the_receipt_of_another() {
    let mut network = Network::start();
    network.assert_runs(
        &[("payroll-january.csv", 0), ("payroll-february.csv", 4)],
        "",
        49,
    );
    network.assert_runs(
        &[("dated-1.csv", 0), ("dated-2.csv", 4), ("dated-1.csv", 0)],
        "--batch-id payroll",
        45,
    );
    network.assert_runs(&[("sequence.csv", 0), ("sequence-with-id.csv", 1)], "", 43);
    for (date, exit_code) in [("2024-01-02", 0), ("2024-02-01", 1), ("02.01.2024", 0)] {
        let rows = format!("payer,payee,amount,date\nacme,emma,1,{date}");
        network
            .pay_text(&rows, "--batch-id dated")
            .assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 1)]);
    network.assert_runs(
        &[("date-like-id.csv", 1), ("date-like-id-resaved.csv", 1)],
        "",
        0,
    );
    let misread_files = [
        "title-currency.csv",
        "title-date.csv",
        "stray-quote.csv",
        "unquoted-comma.csv",
    ];
    network.assert_runs(
        &misread_files.map(|name| (name, 1)),
        "--batch-id misread",
        0,
    );
    for (options, exit_code) in [
        ("--expected-count 3", 1),
        ("--expected-total 300.01", 1),
        ("--expected-count 2 --expected-total 300", 0),
    ] {
        let options = format!("--batch-id totals {options}");
        network
            .pay_case("payroll.csv", &options)
            .assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 100), ("finn", 200)]);

    network.assert_runs(&[("reference-column.csv", 0)], "--batch-id invoice", 51);
    for arguments in [
        "lookup --reference",
        "pay --from acme --to emma --amount 51 --reference",
    ] {
        (network
            .run_with_argument(arguments, "INV-51 ")
            .assert_exit(0))
        .assert_contains("settled: acme pays 51.00");
    }
    (network.run_with_argument(
        "pay --from acme --amount 2 --to",
        "de89 3704 0044 0532 0130 00",
    ))
    .assert_exit(0);
    for (arguments, exit_code) in [
        ("account open DE88370400440532013000", 2),
        ("account open =DE88370400440532013000 --member member-1", 1),
        (
            "member init --dir bank --name bank --host 127.0.0.1 --bic BANK",
            2,
        ),
        (
            "pay --from acme --to emma --amount 1 --uetr 00000000-0000-0000-0000-000000000000",
            2,
        ),
        ("pay --from acme --to emma --amount 1 --currency USD", 1),
    ] {
        network.devnet.run_command(arguments).assert_exit(exit_code);
    }
    network.assert_credits(&[(IBAN, 2)]);
}

#[test]
fn transactions_are_told_apart_by_their_ids() {
    let mut network = Network::start();
    network.assert_runs(
        &[("end-to-end-id.xml", 4), ("end-to-end-id-with-txid.xml", 0)],
        "",
        35,
    );
    let runs = [
        ("reused-txid-1.xml", 0),
        ("reused-txid-2.xml", 3),
        ("reused-txid-2-resent.xml", 3),
    ];
    network.assert_runs(&runs, "", 33);
    network.assert_runs(&runs, "--dry-run", 0);
    let uetr = "<UETR>00000000-0000-4000-8000-000000000113</UETR>";
    let without_uetr = read_case("reused-txid-2-resent.xml").replace(uetr, "");
    (network.pay_text(&without_uetr, "").assert_exit(3)).assert_contains("needs new ids");

    // A TxId that starts again in each message identifies a payment only within its date.
    let counted = without_uetr
        .replace("E-B", "NOTPROVIDED")
        .replace("RT-1", "COUNT-1");
    network.pay_text(&counted, "").assert_exit(0);
    network
        .pay_text(&counted.replace(">2024-", ">2023-"), "")
        .assert_exit(4);
    network.assert_statuses(&["PDNG"], &["AM05"]);
    network.assert_credits(&[("emma", 34)]);
    let runs = [
        ("daily-counter-1.xml", 0),
        ("daily-counter-2.xml", 4),
        ("shared-end-to-end-id.xml", 0),
    ];
    network
        .devnet
        .write_file("client.toml", "id_fields = ['uetr', 'tx_id', 'instr_id']");
    network.assert_runs(&runs, "", 67 - 32);
    network.assert_runs(&runs, "", 0);
    let with_transaction_ids = read_case("shared-end-to-end-id.xml")
        .replacen(
            "</EndToEndId></PmtId>",
            "</EndToEndId><TxId>S-1</TxId></PmtId>",
            1,
        )
        .replacen(
            "</EndToEndId></PmtId>",
            "</EndToEndId><TxId>S-2</TxId></PmtId>",
            1,
        );
    assert!(with_transaction_ids.contains("S-2"));
    network.pay_text(&with_transaction_ids, "").assert_exit(0);

    network
        .devnet
        .run_command("redeem acme2 --amount 90000")
        .assert_exit(0);
    network.assert_runs(&[("unfunded.xml", 3)], "", 0);
    network
        .devnet
        .run_command("issue acme2 --amount 50000")
        .assert_exit(0);
    network.assert_runs(&[("unfunded-resent.xml", 3)], "", 0);
    network.assert_statuses(&["RJCT"], &["AM04"]);
}

#[test]
fn a_settled_transaction_stays_settled_when_it_would_no_longer_be_sent() {
    let mut network = Network::open_accounts(Devnet::start_with_movable_ids(3, ""));
    // This date has begun in the earliest time zone, and not in the latest, which is 26 hours behind.
    let today = jiff::tz::Offset::constant(14)
        .to_datetime(jiff::Timestamp::now())
        .date();
    let messages = [("no-accounts.xml", 1), ("duplicate-1.xml", 2)].map(|(name, number)| {
        let text = read_message(name, number).replace("Dt>2024-01-07", &format!("Dt>{today}"));
        let uetr = format!("<UETR>{}</UETR>", crate::create_uetr(2));
        text.replace(&uetr, "")
    });
    let pay_in_zone = |network: &Network, zone: &str, statuses: [&str; 2]| {
        for (text, status) in messages.iter().zip(statuses) {
            network.devnet.write_file("input", text);
            let mut command = create_command(
                network.devnet.get_directory(),
                "pay-file input --report report",
            );
            Output::capture_command(command.env("TZ", zone));
            assert_eq!(network.read_report_fields("TxSts"), [status]);
        }
    };
    pay_in_zone(&network, "EAST-14", ["ACSC"; 2]);
    let mut command = create_command(network.devnet.get_directory(), "pay-file input");
    Output::capture_command(command.env("TZ", "WEST+12"))
        .assert_exit(0)
        .assert_contains("this run moved nothing");

    (network.devnet).replace_directory(|text| text.replace("BANKBBBB", "BANKZZZZ"));
    // The first message has no creditor account, so only its creditor agent names its payee.
    pay_in_zone(&network, "EAST-14", ["ACSC"; 2]);
    network
        .pay_text(&read_message("no-accounts.xml", 3), "")
        .assert_exit(3);
    network.assert_statuses(&["RJCT"], &["CNOR"]);
    network.assert_credits(&[("member-1.EUR", 100), ("finn", 100)]);
}

#[test]
fn a_sequence_that_a_spreadsheet_has_rounded_is_not_paid() {
    let mut network = Network::start();
    let pay_row = |sequence: &str| {
        network.pay_text(
            &format!("payer,payee,amount,sequence\nacme,emma,1,{sequence}"),
            "",
        )
    };
    pay_row("999999999999999").assert_exit(0);
    let arguments = "pay --from acme --to emma --amount 1 --sequence 20270109093000001";
    network.devnet.run_command(arguments).assert_exit(0);
    // A used sequence is still looked up.
    (pay_row("20270109093000001").assert_exit(4)).assert_contains("may be this one");
    (pay_row("20270109093000000").assert_exit(1)).assert_contains("has more than 15 digits");
    network.assert_credits(&[("emma", 2)]);
}

#[test]
fn the_refusal_of_a_long_sequence_advises_no_new_sequence() {
    let mut network = Network::start();
    let text = "payer,payee,amount,sequence\nacme,emma,1,20270109093000001";
    (network.pay_text(text, "").assert_exit(1))
        .assert_contains("do not change it")
        .assert_contains("`vatrena pay --sequence`");
    // The advised command claims the same sequence as an attempt of an earlier version.
    for _ in 0..2 {
        let arguments = "pay --from acme --to emma --amount 1 --sequence 20270109093000001";
        network.devnet.run_command(arguments).assert_exit(0);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_file_with_sequences_is_settled_only_under_the_business_date_of_its_payment() {
    let mut network = Network::start();
    let (january, february) = ("--business-date 2024-01-31", "--business-date 2024-02-29");
    for (sequence, batch, first_date) in [
        (1, "", january),
        (2, "", ""),
        (3, "--batch-id dated", january),
        (4, "--batch-id undated", ""),
    ] {
        let text = format!("payer,payee,amount,sequence\nacme,emma,1,{sequence}");
        for (date, exit_code) in [(first_date, 0), (february, 4), (first_date, 0)] {
            let output = network.pay_text(&text, &format!("{batch} {date}"));
            output.assert_exit(exit_code);
        }
    }
    network.assert_credits(&[("emma", 4)]);
}
