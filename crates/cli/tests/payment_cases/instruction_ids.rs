//! An `InstrId` that several rows have, or that moves to another field.

use crate::resending::{create_message, format_ids};
use crate::retention::RETENTION_DAYS;
use crate::{Network, create_uetr};

fn format_instruction_id_and_uetr(number: u64) -> String {
    format!(
        "<InstrId>X-{number}</InstrId><UETR>{}</UETR>",
        create_uetr(number)
    )
}

#[test]
fn a_withheld_row_binds_its_instruction_id_although_another_row_has_its_uetr() {
    let mut network = Network::start();
    let transactions = [
        (&*format!("<UETR>{}</UETR>", create_uetr(1)), 1),
        ("<TxId>T-1</TxId>", 500),
        (
            &format!("<InstrId>I-1</InstrId>{}", format_ids("T-1", 1)),
            500,
        ),
    ];
    for _ in 0..2 {
        network.assert_message(&transactions, "", &["ACSC", "ACSC", "PDNG"]);
    }
    let resent = format!("<InstrId>I-1</InstrId>{}", format_ids("T-2", 2));
    network.assert_message(&[(&resent, 500)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 501)]);
}

#[test]
fn an_invalid_row_does_not_take_the_instruction_id_of_its_correction() {
    let mut network = Network::start();
    let [first, corrected] =
        [1, 2].map(|number| format!("<InstrId>I-1</InstrId>{}", format_ids("T-1", number)));
    let invalid = format!("{first}<Unsupported>1</Unsupported>");
    for _ in 0..2 {
        network.assert_message(&[(&invalid, 5), (&corrected, 5)], "", &["PDNG", "ACSC"]);
    }
    network.assert_credits(&[("emma", 5)]);
}

#[test]
fn an_instruction_id_that_is_resent_as_a_transaction_id_is_not_paid_again() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        let [first, second, third] = [1, 2, 3].map(format_instruction_id_and_uetr);
        network.assert_current_message(&[(&first, 1), (&second, 2), (&third, 3)], &["ACSC"; 3]);
        let today = network.devnet.get_today();
        let rows = format!("payer,payee,amount,payment_id,date\nacme,emma,2,X-2,{today}");
        for options in ["--dry-run", "", ""] {
            network.pay_text(&rows, options).assert_exit(3);
        }
        // The InstrId binds only its own transfer.
        let transactions = [("<TxId>X-1</TxId>", 1), ("<TxId>X-3</TxId>", 10)];
        for _ in 0..2 {
            network.assert_current_message(&transactions, &["PDNG", "ACSC"]);
        }
        network.assert_current_message(&[(&first, 1), (&second, 2), (&third, 3)], &["ACSC"; 3]);
        network.assert_credits(&[("emma", 16)]);
    }
}

#[test]
fn an_instruction_id_that_is_resent_as_the_reference_of_pay_is_not_paid_again() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        network.devnet.require_credentials();
        let issue = "credential issue gateway --member member-0 --scope submit";
        network.devnet.run_command(issue).assert_exit(0);
        (network.devnet).write_file("gateway.toml", "credential = 'gateway.pem'");
        let today = network.devnet.get_today();
        let send_payment = |network: &Network, arguments: &str| {
            (network.devnet).run_command(&format!(
                "pay --to emma --business-date {today} {arguments}"
            ))
        };
        let [first, second] = [1, 2].map(format_instruction_id_and_uetr);
        network.assert_current_message(&[(&first, 1), (&second, 2)], &["ACSC"; 2]);
        // The second payer's reservation is a successor of the first payer's.
        let ids = format!("<InstrId>X-2</InstrId><UETR>{}</UETR>", create_uetr(3));
        let message = create_message(&[(&ids, 2)])
            .replace("2024-01-08", &today.to_string())
            .replace(">acme<", ">acme2<");
        network.pay_text(&message, "").assert_exit(0);
        network.assert_credits(&[("emma", 5)]);

        let added_uetr = format!("--from acme --amount 1 --uetr {}", create_uetr(4));
        for arguments in [
            &format!("{added_uetr} --reference X-1"),
            &added_uetr,
            "--from acme --amount 1 --reference X-1",
            "--from acme2 --amount 2 --reference X-2 --config gateway.toml",
        ] {
            send_payment(&network, arguments).assert_exit(4);
        }
        network.assert_current_message(&[(&first, 1), (&second, 2)], &["ACSC"; 2]);
        network.assert_credits(&[]);

        // The InstrId binds only its own payer and transfer, and no repetition of an earlier payment.
        let [third, fourth, fifth] = [5, 6, 7].map(format_instruction_id_and_uetr);
        let earlier = "--from acme --amount 7 --reference X-7";
        send_payment(&network, earlier).assert_exit(0);
        let transactions = [(&*third, 5), (&fourth, 6), (&fifth, 7)];
        network.assert_current_message(&transactions, &["ACSC", "ACSC", "PDNG"]);
        for arguments in [
            earlier,
            "--from acme --amount 100 --reference X-5",
            "--from acme2 --amount 6 --reference X-6 --config gateway.toml",
        ] {
            send_payment(&network, arguments).assert_exit(0);
        }
        network.assert_credits(&[("emma", 124)]);
    }
}

#[test]
fn a_lapsed_instruction_id_does_not_withhold_another_payer() {
    let mut network = Network::start_with_retention();
    let first = "<InstrId>1</InstrId><TxId>T-1</TxId>";
    network.assert_current_message(&[(first, 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let message = create_message(&[(&first.replace("T-1", "T-2"), 1)])
        .replace("2024-01-08", &network.devnet.get_today().to_string())
        .replace(">acme<", ">acme2<");
    network.pay_text(&message, "");
    network.assert_credits(&[("emma", 2)]);

    // The second payer's reservation does not hide that of the first.
    for ids in ["<TxId>1</TxId>", &first.replace("T-1", "T-3")] {
        network.assert_current_message(&[(ids, 1)], &["PDNG"]);
    }
    network
        .pay_text(&message.replace("T-2", "T-4"), "")
        .assert_exit(3);
    network.assert_credits(&[]);
}

#[test]
fn another_payer_does_not_hide_a_lapsed_instruction_id_from_a_resending() {
    let mut network = Network::start_with_retention();
    let [first, other, resent] =
        [1, 2, 3].map(|number| format!("<InstrId>1</InstrId><TxId>T-{number}</TxId>"));
    network.assert_current_message(&[(&first, 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let message = create_message(&[(&other, 1)])
        .replace("2024-01-08", &network.devnet.get_today().to_string())
        .replace(">acme<", ">acme2<");
    network.pay_text(&message, "").assert_exit(0);
    network.assert_current_message(&[(&resent, 1)], &["PDNG"]);
    network.assert_credits(&[("emma", 2)]);
}

#[test]
fn a_lapsed_instruction_id_of_a_second_payer_is_not_paid_again_as_a_transaction_id() {
    let mut network = Network::start_with_retention();
    let send_as_second_payer = |network: &Network, ids: &str, expected: &str| {
        let message = create_message(&[(ids, 1)])
            .replace("2024-01-08", &network.devnet.get_today().to_string())
            .replace(">acme<", ">acme2<");
        network.pay_text(&message, "");
        assert_eq!(network.read_report_fields("TxSts"), [expected]);
    };
    network.assert_current_message(&[(&format_instruction_id_and_uetr(1), 1)], &["ACSC"]);
    let ids = format!("<InstrId>X-1</InstrId><UETR>{}</UETR>", create_uetr(2));
    send_as_second_payer(&network, &ids, "ACSC");
    network.devnet.advance_days(RETENTION_DAYS + 2);
    send_as_second_payer(&network, "<TxId>X-1</TxId>", "PDNG");
    network.assert_credits(&[("emma", 2)]);
}

#[test]
fn a_dry_run_reports_an_instruction_id_that_moves_within_its_file() {
    let network = Network::start();
    let first = format_instruction_id_and_uetr(1);
    let message = create_message(&[(&first, 1), ("<TxId>X-1</TxId>", 1)]);
    let [dry_run, run] = ["--dry-run", ""].map(|options| network.pay_text(&message, options));
    assert_eq!(
        dry_run.exit_code, run.exit_code,
        "the exit code of the dry run"
    );
}
