//! Reservations that outlast an attempt which paid nothing. They neither hide a payment nor stand for one.

use crate::harness::{Devnet, Output};
use crate::legacy_claims::{
    create_details, create_payment, derive_reference, pay_reference, start_with_delayed_version,
};
use crate::resending::{create_message, format_ids};
use crate::retention::RETENTION_DAYS;
use crate::uuid_references::format_uuid;
use crate::{Network, create_uetr};
use vatrena_types::{Operation, PaymentDetails, encode};

/// It exceeds the opening balance of acme.
const UNFUNDED_AMOUNT: u64 = 200_000;

fn format_instruction_ids(instruction_id: &str, uetr_number: u64) -> String {
    let uetr = create_uetr(uetr_number);
    format!("<InstrId>{instruction_id}</InstrId><UETR>{uetr}</UETR>")
}

impl Network {
    /// Submits what version 0.4.0 submits for a transaction with `instruction_id` and a UETR. That version
    /// continues if a reservation of the same kind exists.
    fn pay_as_version_0_4_0(&self, instruction_id: &str, uetr_number: u64, amount: u64) {
        let operation = create_payment(amount);
        for reference in [
            derive_reference("instrid", &encode(&(instruction_id, "E-1"))),
            derive_reference("instrid-transfer", &encode(&(instruction_id, operation))),
        ] {
            let kind = "transactions with a UETR or a TxId";
            self.settle_transaction(Operation::ReserveId, &create_details(reference, &[]), kind);
        }
        let details = PaymentDetails {
            uetr: create_uetr(uetr_number).parse().ok(),
            end_to_end_id: "E-1".to_owned(),
            ..PaymentDetails::default()
        };
        self.settle_transaction(operation, &details, "");
    }

    fn issue_funds(&self) {
        (self.devnet.run_command("issue acme --amount 2000000")).assert_exit(0);
    }

    /// Runs `vatrena pay` to emma with today's business date.
    fn pay_today(&self, options: &str) -> Output {
        let today = self.devnet.get_today();
        (self.devnet).run_command(&format!("pay --to emma --business-date {today} {options}"))
    }
}

#[test]
fn a_rejected_reference_does_not_hide_a_payment_of_version_0_4_0() {
    let mut network = Network::start();
    let rows = format!("payment_id,payer,payee,amount\nX-1,acme,emma,{UNFUNDED_AMOUNT}");
    network.pay_text(&rows, "").assert_exit(3);
    let options = format!("--from acme --amount {UNFUNDED_AMOUNT} --reference X-2");
    network.pay_today(&options).assert_exit(3);
    let ids = "<InstrId>X-3</InstrId><TxId>X-3</TxId>";
    network.assert_message(&[(ids, UNFUNDED_AMOUNT)], "", &["RJCT"]);
    network.issue_funds();
    let resent_ids = [1, 2, 3].map(|number| {
        network.pay_as_version_0_4_0(&format!("X-{number}"), number, UNFUNDED_AMOUNT);
        format_instruction_ids(&format!("X-{number}"), 10 + number)
    });
    let transactions = resent_ids.each_ref().map(|ids| (&**ids, UNFUNDED_AMOUNT));
    network.assert_message(&transactions, "", &["PDNG"; 3]);
    network.assert_credits(&[("emma", 3 * UNFUNDED_AMOUNT)]);
}

/// Asserts that a repetition of `send_version`, which has timed out after reserving X-1, exits with
/// `expected_exit_code` and pays nothing once version 0.4.0 has paid that `InstrId`.
fn check_rerun_after_legacy_payment(
    send_version: impl Fn(&Network) -> Output,
    expected_exit_code: i32,
) {
    let mut network = start_with_delayed_version(&send_version);
    network.pay_as_version_0_4_0("X-1", 1, 1);
    let output = send_version(&network);
    network.assert_credits(&[("emma", 1)]);
    output.assert_exit(expected_exit_code);
}

fn pay_row(network: &Network) -> Output {
    network.pay_text("payment_id,payer,payee,amount\nX-1,acme,emma,1", "")
}

#[test]
fn a_reserved_payment_id_does_not_hide_a_payment_of_version_0_4_0() {
    check_rerun_after_legacy_payment(pay_row, 3);
}

#[test]
fn a_reserved_transaction_id_that_is_the_instruction_id_does_not_hide_a_payment_of_version_0_4_0() {
    let message = create_message(&[("<InstrId>X-1</InstrId><TxId>X-1</TxId>", 1)]);
    check_rerun_after_legacy_payment(|network| network.pay_text(&message, ""), 3);
}

#[test]
fn a_reserved_reference_of_pay_does_not_hide_a_payment_of_version_0_4_0() {
    check_rerun_after_legacy_payment(|network| pay_reference(network, "X-1"), 4);
}

/// Open bug: see `journal/bug-reserved-instrid-hides-legacy-payment.md`.
#[test]
#[should_panic(expected = "the balance of emma")]
fn a_reserved_instruction_id_does_not_hide_a_payment_of_version_0_4_0() {
    let ids = format_instruction_ids("X-1", 2) + "<EndToEndId>E-1</EndToEndId>";
    let message = create_message(&[(&ids, 1)]);
    check_rerun_after_legacy_payment(|network| network.pay_text(&message, ""), 3);
}

#[test]
fn a_reserved_reference_does_not_hide_an_instruction_id_that_is_added_to_a_payment() {
    let mut network = start_with_delayed_version(pay_row);
    let uetr = format!("<UETR>{}</UETR>", create_uetr(1));
    for ids in [uetr, format_instruction_ids("X-1", 1)] {
        network.assert_message(&[(&ids, 1)], "", &["ACSC"]);
    }
    let rows = "payment_id,payer,payee,amount\nX-1,acme,emma,1";
    network.pay_text(rows, "--dry-run").assert_exit(3);
    pay_reference(&network, "X-1").assert_exit(4);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_refused_version_is_not_rejected_while_its_id_is_a_reserved_reference() {
    let network = start_with_delayed_version(pay_row);
    let ids = format_instruction_ids("X-1", 1);
    network.pay_text(&create_message(&[(&ids, 1)]).replace("EUR", "USD"), "");
    assert_eq!(network.read_report_fields("TxSts"), ["PDNG"]);
    let ids = ids + "<Unsupported>1</Unsupported>";
    network.assert_message(&[(&ids, 1)], "", &["PDNG"]);
}

#[test]
fn a_payment_that_is_rejected_for_its_uetr_does_not_reserve_its_reference() {
    let mut network = Network::start();
    network.devnet.require_credentials();
    let issue = "credential issue gateway --member member-0 --scope submit";
    network.devnet.run_command(issue).assert_exit(0);
    (network.devnet).write_file("gateway.toml", "credential = 'gateway.pem'");
    let uetr = create_uetr(1);
    (network.pay_today(&format!("--from acme2 --amount 50 --uetr {uetr}"))).assert_exit(0);
    network.assert_message(&[(&format_ids("X-1", 1), 1)], "", &["RJCT"]);
    for options in ["X-2", "X-3 --config gateway.toml"] {
        let options = format!("--from acme --amount 1 --uetr {uetr} --reference {options}");
        network.pay_today(&options).assert_exit(3);
    }
    let ids = [1, 2, 3].map(|number| format_instruction_ids(&format!("X-{number}"), 10 + number));
    network.assert_message(&ids.each_ref().map(|ids| (&**ids, 1)), "", &["ACSC"; 3]);
    network.assert_message(&[(&format_ids("X-1", 1), 1)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 53)]);
}

/// Open bug: see `journal/bug-rejected-row-keeps-reference-reserved.md`.
#[test]
#[should_panic(expected = "an unpaid transaction is withheld")]
fn a_row_that_loses_its_uetr_after_its_reservation_does_not_withhold_its_correction() {
    let ids = format_ids("X-1", 1);
    let message = create_message(&[(&ids, 1)]);
    let network = start_with_delayed_version(|network| network.pay_text(&message, ""));
    network.assert_message(&[(&format_ids("X-2", 1), 50)], "", &["ACSC"]);
    network.assert_message(&[(&ids, 1)], "", &["RJCT"]);
    network.pay_text(
        &create_message(&[(&format_instruction_ids("X-1", 2), 1)]),
        "",
    );
    let statuses = network.read_report_fields("TxSts");
    assert_eq!(statuses, ["ACSC"], "an unpaid transaction is withheld");
}

#[test]
fn the_lapsed_reservation_of_a_rejected_row_does_not_withhold_it() {
    let mut network = Network::start_with_retention();
    let ids = [1, 2, 3].map(|number| format!("<TxId>X-{number}</TxId>"));
    let rejected = ids.each_ref().map(|ids| (&**ids, UNFUNDED_AMOUNT));
    network.assert_current_message(&rejected, &["RJCT"; 3]);
    network.issue_funds();
    let successor = format_instruction_ids("X-3", 3);
    network.assert_current_message(&[(&successor, UNFUNDED_AMOUNT)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let moved_ids = format_instruction_ids("X-2", 2);
    let resent = [rejected[0], (&moved_ids, UNFUNDED_AMOUNT), rejected[2]];
    let today = network.devnet.get_today().to_string();
    let message = create_message(&resent[..2]).replace("2024-01-08", &today);
    network.pay_text(&message, "--dry-run").assert_exit(0);
    for _ in 0..2 {
        network.assert_current_message(&resent, &["ACSC", "ACSC", "PDNG"]);
    }
    network.assert_credits(&[("emma", 3 * UNFUNDED_AMOUNT)]);
}

#[test]
fn the_lapsed_reservation_of_an_unsent_row_does_not_withhold_it() {
    let transactions = [("<TxId>X-1</TxId>", 1)];
    // This process reads and signs, so the network starts with its clock.
    let start_network = || Network::open_accounts(Devnet::start_with_offset(3, RETENTION_DAYS, 0));
    let reservations = {
        let network = start_network();
        network.assert_current_message(&transactions, &["ACSC"]);
        network.list_transactions_before_payment()
    };
    let mut network = start_network();
    network.replay_reservations(&reservations);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_message(&transactions, &["ACSC"]);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn the_lapsed_reservation_of_a_paid_reference_withholds_it_after_its_reuse() {
    let mut network = Network::start_with_retention();
    (network.pay_today("--from acme --amount 1 --reference X-1")).assert_exit(0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_message(&[("<TxId>X-1</TxId>", 50)], &["ACSC"]);
    network.assert_current_message(&[(&format_instruction_ids("X-1", 1), 1)], &["PDNG"]);
    network.assert_credits(&[("emma", 51)]);
}

#[test]
fn the_reservation_of_a_lapsed_uetr_does_not_hide_its_payment() {
    let mut network = Network::start_with_retention();
    let [first, second, third] = [1, 2, 3].map(|number| format!("--uetr {}", create_uetr(number)));
    // The UETR 4 is only reserved, by a transaction that names the payment.
    let fourth = format!("--reference {}", format_uuid(4, 5));
    for options in [&first, &second, &third, &fourth] {
        (network.pay_today(&format!("--from acme --amount 1 {options}"))).assert_exit(0);
    }
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let format_reference =
        |number, spelling_index| format!("<TxId>{}</TxId>", format_uuid(number, spelling_index));
    let ids = [1, 2, 3, 4].map(|number| format_reference(number, 1));
    network.assert_current_message(&ids.each_ref().map(|ids| (&**ids, 50)), &["ACSC"; 4]);
    let ids = [
        format!("<UETR>{}</UETR>", create_uetr(1)),
        format_reference(2, 0),
        format_reference(4, 0),
    ];
    network.assert_current_message(&ids.each_ref().map(|ids| (&**ids, 1)), &["PDNG"; 3]);
    (network.pay_today(&format!("--from acme --amount 1 {third}"))).assert_exit(4);
    network.assert_credits(&[("emma", 204)]);
}

#[test]
fn a_duplicate_is_rejected_after_any_number_of_attempts() {
    let network = Network::start();
    network.assert_message(&[("<TxId>X-1</TxId>", 50)], "", &["ACSC"]);
    for number in 0..34 {
        network.assert_message(&[(&format_ids("X-1", number), 1)], "", &["RJCT"]);
    }
}

#[test]
fn a_uuid_of_32_digits_in_braces_is_not_paid_again_as_a_uetr() {
    let mut network = Network::start();
    let reference = format!("<TxId>{{{}}}</TxId>", format_uuid(1, 1));
    network.assert_message(&[(&reference, 1)], "", &["ACSC"]);
    let uetr = format!("<UETR>{}</UETR>", create_uetr(1));
    network.assert_message(&[(&uetr, 1)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 1)]);
}

/// Open bug: see `journal/bug-random-resendings.md`.
#[test]
#[should_panic(expected = "the balance of emma")]
fn pay_does_not_repeat_a_row_that_was_withheld_just_before_its_markers_lapsed() {
    let mut network = Network::start_with_retention();
    network.assert_current_message(&[(&format_ids("X-1", 1), 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS);
    let ids = format_ids("X-2", 1) + "<EndToEndId>E-2</EndToEndId>";
    network.assert_current_message(&[(&ids, 1)], &["PDNG"]);
    network.devnet.advance_days(2);
    network.pay_today(&format!("--from acme --amount 1 --uetr {}", create_uetr(1)));
    network.assert_credits(&[("emma", 1)]);
}
