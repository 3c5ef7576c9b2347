//! Bulk payments from CSV and pacs.008.

mod harness;

use harness::{Devnet, Process, Signal, wait_until};

const PACS008: &str = include_str!("../../payment-file/tests/data/pacs008.xml");

#[test]
fn a_resaved_file_reports_its_first_outcomes() {
    let devnet = Devnet::start(1);
    let rows = "payer,payee,amount,remittance\n\
                alice,bob,1234.50,Café\nalice,bob,7.00,\nalice,bob,7.00,\nbob,alice,5000000.00,=A1\n";
    devnet.write_file("march.csv", rows);
    devnet
        .run_command("pay-file march.csv")
        .assert_exit(1)
        .assert_contains("pass --batch-id");
    devnet
        .run_command("pay-file march.csv --batch-id march --dry-run")
        .assert_exit(0)
        .assert_contains("4 not sent (5001248.50 EUR)");
    devnet
        .run_command("pay-file march.csv --batch-id march --report report.csv")
        .assert_exit(3)
        .assert_contains("3 settled (1248.50 EUR), 1 rejected")
        .assert_contains("line 5: rejected (insufficient_funds)");
    let report = devnet.read_file("report.csv");
    let last_record = report.lines().nth(4).unwrap();
    assert!(
        last_record.starts_with("5,rejected,insufficient_funds,"),
        "{report}"
    );
    assert!(
        last_record.contains(",alice,5000000.00,EUR,'=A1,row-"),
        "{report}"
    );

    // Sorted and saved by a German spreadsheet, on a machine without the client's state.
    devnet
        .run_command("issue bob --amount 9000000")
        .assert_exit(0);
    std::fs::remove_file(devnet.get_directory().join("client.toml.state")).unwrap();
    let resaved = b"M\xe4rz;;;\r\nAmount;Payer;Payee;Remittance\r\n5.000.000,00;bob;alice;=A1\r\n\
                    7;alice;bob;\r\n1.234,5;alice;bob;Caf\xe9\r\n7;alice;bob;\r\n;;;\r\n";
    devnet.write_file("resaved.csv", resaved);
    let rerun = "pay-file resaved.csv --batch-id march --json --ignore-title";
    devnet
        .run_command(rerun)
        .assert_exit(1)
        .assert_contains("line 1 is not valid UTF-8");
    let summary = devnet
        .run_command(&format!("{rerun} --encoding windows-1252"))
        .assert_exit(3)
        .parse_json();
    assert_eq!(
        ["settled", "rejected", "repeated"].map(|name| &summary[name]),
        [3, 1, 4]
    );
    assert_eq!(devnet.read_balance("alice"), "998751.50");

    for edited in [
        rows.replace("1234.50", "1234.60"),
        rows.replace("alice,bob,1234.50,Café\n", ""),
    ] {
        devnet.write_file("march.csv", edited + "alice,bob,1.00,\n");
        devnet
            .run_command("pay-file march.csv --batch-id march")
            .assert_exit(1)
            .assert_contains("already used for a file with other rows");
    }
    devnet.write_file("march.csv", "payer,payee,amount\nalice,bob,7\n");
    devnet
        .run_command("pay-file march.csv --batch-id march")
        .assert_exit(1)
        .assert_contains("already used for a file with other rows");
    assert_eq!(devnet.read_balance("alice"), "998751.50");
}

#[test]
fn every_invalid_row_is_named_before_anything_is_sent() {
    let devnet = Devnet::start(1);
    let rows = [
        ("1,alice,bob,1.00,", ""),
        (
            "2,alice,bob,\"1,200\",",
            "line 3: amount \"1,200\" is ambiguous",
        ),
        (
            "3,alice,bob,1234.567,",
            "line 4: amount 1234.567 has more than the 2 decimals",
        ),
        ("4,alice,carol,1,", "line 5: payee carol does not exist"),
        ("5,carol,bob,1,", "line 6: payer carol does not exist"),
        (
            "6,alice,bob,1,USD",
            "line 7: currency is USD, but alice holds EUR",
        ),
        (
            "1,alice,bob,2,eur",
            "line 8: sequence 1 of alice is also on line 2",
        ),
    ];
    let body = rows.map(|(row, _)| row).join("\n");
    devnet.write_file(
        "rows.csv",
        format!("sequence,from,to,amount,currency\n{body}"),
    );
    let output = devnet
        .run_command("pay-file rows.csv")
        .assert_exit(1)
        .assert_contains("6 errors; nothing was sent");
    rows.iter().fold(output, |output, (_, expected)| {
        output.assert_contains(expected)
    });
    devnet
        .run_command("lookup --payer alice --sequence 1")
        .assert_exit(4);
    devnet
        .run_command("pay-file rows.csv --report ./rows.csv")
        .assert_exit(2);
}

#[test]
fn a_run_that_was_killed_is_completed_exactly_once() {
    let devnet = Devnet::start(3);
    for (column, option, expected_balance) in [
        ("sequence", "--sequence", "1000200.00"),
        ("payment_id", "--reference", "1000400.00"),
    ] {
        let rows = String::from_iter((0..20_000).map(|index| format!("{index},alice,bob,0.01\n")));
        devnet.write_file("rows.csv", format!("{column},payer,payee,amount\n{rows}"));
        let mut first_run = Process::spawn_command(devnet.get_directory(), "pay-file rows.csv");
        wait_until("the first row has settled", || {
            let lookup = format!("lookup --payer alice {option} 0");
            devnet.run_command(&lookup).exit_code == Some(0)
        });
        first_run.stop_with(Signal::KILL);

        let summary = devnet
            .run_command("pay-file rows.csv --json")
            .assert_exit(0)
            .parse_json();
        assert_eq!(summary["settled"], 20_000);
        assert_ne!(summary["repeated"], 0);
        assert_eq!(devnet.read_balance("bob"), expected_balance);
    }
}

#[test]
fn a_rerun_without_a_network_does_not_call_the_file_unpaid() {
    let mut devnet = Devnet::start(1);
    devnet.write_file("rows.csv", "payer,payee,amount\nalice,bob,1\n");
    devnet
        .run_command("pay-file rows.csv --batch-id first")
        .assert_exit(0);
    devnet.process.stop_with(Signal::TERM);
    devnet
        .run_command("pay-file rows.csv --batch-id first --timeout 1")
        .assert_exit(4)
        .assert_contains("an earlier one may have");
}

#[test]
fn a_pacs008_message_gets_a_pacs002_report() {
    let devnet = Devnet::start(2);
    let second_creditor = "<CdtrAcct><Id><Othr><Id>alice";
    devnet.write_file(
        "message.xml",
        PACS008.replace(second_creditor, &format!("{second_creditor}-typo")),
    );
    for _ in 0..2 {
        devnet
            .run_command("pay-file message.xml --report status.xml")
            .assert_exit(3);
        let report: String = devnet
            .read_file("status.xml")
            .lines()
            .map(str::trim)
            .collect();
        for expected in [
            "<OrgnlMsgId>MSG-2027-001</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>",
            "<GrpSts>PART</GrpSts>",
            "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId><OrgnlTxId>TX-1</OrgnlTxId><TxSts>ACSC</TxSts>",
            "<OrgnlTxId>TX-2</OrgnlTxId><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC03</Cd>",
        ] {
            assert!(report.contains(expected), "{report}");
        }
        assert_eq!(devnet.read_balance("bob"), "1001200.00");
    }
}

#[test]
fn the_first_run_after_a_new_currency_refuses_its_split_amount() {
    let devnet = Devnet::start(1);
    let directory = devnet.get_directory();
    let key = devnet
        .run_command("key generate keys/issuer-cnh.key")
        .assert_exit(0)
        .stdout;
    let options = format!("--nonstandard-currency --add-currency CNH:2={}", key.trim());
    let submit = harness::changes::prepare_change(
        directory,
        &options,
        &[("member-0", "client.toml".to_owned())],
    );
    harness::changes::submit_change(directory, &submit).assert_exit(0);
    for arguments in [
        "account open carl --currency CNH",
        "account open dora --currency CNH",
        "issue carl --amount 20000",
    ] {
        devnet.run_command(arguments).assert_exit(0);
    }
    // This client has stored no change.
    devnet.write_file("new.toml", "");
    devnet.write_file(
        "rows.csv",
        "payer,payee,invoice,amount\ncarl,dora,CNH 17,234.50\n",
    );
    devnet
        .run_command("pay-file rows.csv --batch-id first --config new.toml")
        .assert_exit(1)
        .assert_contains("one amount");
    assert_eq!(devnet.read_balance("dora"), "0.00");
}
