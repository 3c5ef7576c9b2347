//! Rows that repeat an id of another row of their file.

use crate::resending::{create_message, format_ids};
use crate::withheld_rows::{format_instruction_ids, start_with_used_uetr};
use crate::{Network, create_uetr};

fn format_uetr(number: u64) -> String {
    format!("<UETR>{}</UETR>", create_uetr(number))
}

/// Returns a message whose first `row_count` transactions have the payer acme2.
fn create_two_payer_message(transactions: &[(&str, u64)], row_count: usize) -> String {
    create_message(transactions).replacen(">acme<", ">acme2<", row_count)
}

fn remove_second_payer_key(network: &Network) {
    std::fs::remove_file(network.devnet.get_directory().join("keys/acme2.key")).unwrap();
}

#[test]
fn a_paid_row_that_repeats_a_refused_one_keeps_its_instruction_id() {
    let mut network = start_with_used_uetr("");
    network.assert_message(&[(&format_ids("X-1", 2), 1)], "", &["ACSC"]);
    let ids = format!("<InstrId>Y-1</InstrId>{}", format_ids("X-1", 1));
    let message = create_message(&[(&format_uetr(1), 1), (&ids, 1)]);
    network.pay_text(&message, "").assert_exit(3);
    network.assert_message(&[(&format_instruction_ids("Y-1", 3), 1)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 101)]);
}

#[test]
fn a_row_is_withheld_if_any_id_of_its_repetition_has_settled() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        let versions = [
            [format_ids("X-1", 1), "<TxId>X-1</TxId>".to_owned()],
            [format_ids("X-2", 2), "<InstrId>X-2</InstrId>".to_owned()],
            [
                format_instruction_ids("X-3", 3),
                "<InstrId>X-3</InstrId>".to_owned(),
            ],
            [
                format_instruction_ids("X-4", 4),
                "<TxId>X-4</TxId>".to_owned(),
            ],
            [
                format_uetr(5),
                format!("<TxId>{}</TxId>", create_uetr(5).replace('-', "")),
            ],
        ];
        for ([paid_ids, shared_id], uetr_number) in versions.into_iter().zip(11..) {
            network.assert_current_message(&[(&paid_ids, 1)], &["ACSC"]);
            let uetr = format_uetr(uetr_number);
            let rows = [(&*uetr, 1), (&format!("{shared_id}{uetr}"), 1)];
            network.assert_current_message(&rows, &["PDNG"; 2]);
            network.assert_current_message(&rows[..1], &["PDNG"]);
            network.assert_current_message(&[(&paid_ids, 1)], &["ACSC"]);
            network.assert_credits(&[("emma", 1)]);
        }
    }
}

#[test]
fn a_rejected_row_with_a_repetition_is_paid_once_corrected() {
    let mut network = start_with_used_uetr("");
    for (uetr_number, expected_status) in [(1, "RJCT"), (1, "RJCT"), (2, "ACSC"), (2, "ACSC")] {
        let ids = format_instruction_ids("Y-1", uetr_number);
        network.assert_message(&[(&ids, 1), (&ids, 1)], "", &[expected_status, "PDNG"]);
    }
    network.assert_credits(&[("emma", 101)]);
}

#[test]
fn a_repeated_row_of_a_payer_without_a_key_is_not_unknown() {
    let mut network = Network::start();
    remove_second_payer_key(&network);
    let ids = format!("<InstrId>Y-1</InstrId>{}", format_ids("X-1", 2));
    let rows = [
        (&*format_ids("X-1", 1), 5),
        (&ids, 5),
        (&format_ids("X-2", 3), 1),
    ];
    for _ in 0..2 {
        (network.pay_text(&create_two_payer_message(&rows, 2), "")).assert_exit(3);
        assert_eq!(
            network.read_report_fields("TxSts"),
            ["RJCT", "PDNG", "ACSC"]
        );
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn an_added_id_of_a_payer_without_a_key_leaves_other_payers_rows_settled() {
    const ROW_COUNT: u64 = 1_000;
    let mut network = Network::start();
    let other_ids = Vec::from_iter((1..=ROW_COUNT).map(|number| {
        format_instruction_ids(&create_uetr(ROW_COUNT + number).replace('-', ""), number)
    }));
    let pay_rows = |first_ids: &str| {
        let ids = std::iter::once(first_ids).chain(other_ids.iter().map(String::as_str));
        let rows = Vec::from_iter(ids.map(|ids| (ids, 1)));
        network.pay_text(&create_two_payer_message(&rows, 1), "")
    };
    pay_rows("<TxId>X-1</TxId>").assert_exit(0);
    remove_second_payer_key(&network);
    (pay_rows(&format_ids("X-1", 0)).assert_exit(4))
        .assert_contains("cannot be reserved: no key for account acme2")
        .assert_contains("0 rejected, 1 unknown");
    network.assert_credits(&[("emma", ROW_COUNT + 1)]);
}

#[test]
fn a_repeated_id_is_not_rejected_if_its_payment_may_be_forgotten() {
    let mut network = Network::start_with_retention();
    let ids = "<InstrId>RUN-7</InstrId>";
    network.assert_current_message(&[(ids, 10), (ids, 25)], &["PDNG"; 2]);
    network.assert_credits(&[]);
}

#[test]
fn a_repeated_id_is_not_rejected_if_it_has_settled_at_another_member() {
    let mut network = Network::start();
    (network
        .devnet
        .run_command("issue member-0.EUR --amount 100"))
    .assert_exit(0);
    let pay_amounts = |amounts: &[u64]| {
        let rows = Vec::from_iter(amounts.iter().map(|&amount| ("<TxId>X-1</TxId>", amount)));
        let debtor_account = "<DbtrAcct><Id><Othr><Id>acme</Id></Othr></Id></DbtrAcct>";
        network.pay_text(&create_message(&rows).replace(debtor_account, ""), "");
        network.read_report_fields("TxSts")
    };
    assert_eq!(pay_amounts(&[10]), ["ACSC"]);
    // The debtor agent moves to member-2, whose balance is below the first amount.
    network.change_directory(|text| {
        (text.replace("BANKAAAA", "BANKZZZZ")).replace("BANKCCCC", "BANKAAAA")
    });
    assert_eq!(pay_amounts(&[1_000_000_000_000, 10]), ["RJCT", "ACSC"]);
    network.assert_credits(&[("emma", 10)]);
}
