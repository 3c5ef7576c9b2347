//! Single payments that claim a lapsed id, and the markers that they reserve.

use crate::harness::Process;
use crate::lapsed_ids::UNFUNDED_AMOUNT;
use crate::retention::RETENTION_DAYS;
use crate::{Network, create_uetr};

impl Network {
    fn send_current_transaction(&self, ids: &str, amount: u64) -> String {
        self.send_dated_transaction("acme", ids, amount, self.devnet.get_today())
    }

    /// Runs `vatrena pay` with a past deadline, so that it cancels `uetr`.
    #[track_caller]
    fn assert_expired_payment(&self, amount: u64, uetr: &str) {
        let options = format!("--uetr {uetr} --deadline {:.0}", jiff::Timestamp::now());
        self.assert_current_payment(amount, &options, 3);
    }
}

/// Pays 1 under a reference, and adds `uetr`. After both have lapsed, pays 10 under the reference and 100 under `uetr`.
fn reuse_original_and_added_id(uetr: &str) -> Network {
    let mut network = Network::start_with_retention();
    network.assert_current_payment(1, "--reference X-1", 0);
    network.assert_current_payment(1, &format!("--reference X-1 --uetr {uetr}"), 0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_payment(10, "--reference X-1", 0);
    network.assert_current_payment(100, &format!("--uetr {uetr}"), 0);
    network
}

fn format_transaction_id(uetr: &str) -> String {
    format!("<TxId>{}</TxId>", uetr.replace('-', ""))
}

#[test]
fn the_reuse_of_an_added_id_does_not_mark_a_later_use_of_the_original_id() {
    let uetr = create_uetr(1);
    let network = reuse_original_and_added_id(&uetr);
    let status = network.send_current_transaction(&format!("<UETR>{uetr}</UETR>"), 10);
    assert_eq!(status, "RJCT");
}

/// Open bug: see `journal/bug-added-id-marks-wrong-transfer.md`.
#[test]
#[should_panic(expected = "the status of a paid transfer is ACSC")]
fn the_reuse_of_an_original_and_an_added_id_does_not_hide_their_payment() {
    let uetr = create_uetr(1);
    let network = reuse_original_and_added_id(&uetr);
    let status = network.send_current_transaction(&format_transaction_id(&uetr), 1);
    assert_eq!(status, "PDNG", "the status of a paid transfer is {status}");
}

#[test]
fn the_cancellation_of_another_payment_does_not_reject_a_marked_transfer() {
    let mut network = Network::start_with_retention();
    let [command_uetr, file_uetr] = [1, 2].map(create_uetr);
    network.assert_current_payment(1, &format!("--uetr {command_uetr}"), 0);
    network.assert_current_message(&[(&format!("<UETR>{file_uetr}</UETR>"), 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    for uetr in [command_uetr, file_uetr] {
        network.assert_expired_payment(100, &uetr);
        let ids = format!("<UETR>{uetr}</UETR>");
        assert_eq!(network.send_current_transaction(&ids, 1), "PDNG");
        network.assert_current_payment(1, &format!("--uetr {uetr}"), 4);
        assert_eq!(network.send_current_transaction(&ids, 100), "RJCT");
    }
    network.assert_credits(&[("emma", 2)]);
}

/// Open bug: see `journal/bug-cancellation-overrides-marker.md`.
#[test]
#[should_panic(expected = "the exit code for a paid transfer is Some(3)")]
fn the_cancellation_of_another_payment_does_not_expire_a_transfer_with_a_lapsed_marker() {
    let (mut network, uetr) = (Network::start_with_retention(), create_uetr(1));
    network.assert_current_message(&[(&format!("<UETR>{uetr}</UETR>"), 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_expired_payment(100, &uetr);
    let today = network.devnet.get_today();
    let arguments =
        format!("pay --from acme --to emma --amount 1 --uetr {uetr} --business-date {today}");
    let mut process = Process::spawn_command(network.devnet.get_directory(), &arguments);
    let exit_code = process.wait_for_exit().code();
    assert_eq!(
        exit_code,
        Some(4),
        "the exit code for a paid transfer is {exit_code:?}"
    );
}

/// Pays under `uetr`, which leaves no funds for a repetition, and advances the clock until `uetr` has lapsed.
fn start_with_lapsed_payment(uetr: &str) -> Network {
    let mut network = Network::start_with_retention();
    let arguments = format!("issue acme --amount {UNFUNDED_AMOUNT}");
    network.devnet.run_command(&arguments).assert_exit(0);
    network.assert_current_payment(UNFUNDED_AMOUNT, &format!("--uetr {uetr}"), 0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network
}

fn assert_resending_is_withheld(network: &Network, uetr: &str) {
    network.fund_two_payments("acme");
    let status = network.send_current_transaction(&format_transaction_id(uetr), UNFUNDED_AMOUNT);
    assert_eq!(status, "PDNG", "the status of a paid transfer is {status}");
}

#[test]
fn a_rejected_repetition_under_a_lapsed_uetr_does_not_hide_the_payment() {
    let uetr = create_uetr(1);
    let network = start_with_lapsed_payment(&uetr);
    for _ in 0..2 {
        network.assert_current_payment(UNFUNDED_AMOUNT, &format!("--uetr {uetr}"), 3);
    }
    assert_resending_is_withheld(&network, &uetr);
    network.assert_current_payment(UNFUNDED_AMOUNT, &format!("--uetr {}", create_uetr(2)), 0);
}

/// Open bug: see `journal/bug-rejected-repetition-hides-payment.md`.
#[test]
#[should_panic(expected = "the status of a paid transfer is ACSC")]
fn a_cancelled_repetition_under_a_lapsed_uetr_does_not_hide_the_payment() {
    let uetr = create_uetr(1);
    let network = start_with_lapsed_payment(&uetr);
    network.assert_expired_payment(UNFUNDED_AMOUNT, &uetr);
    assert_resending_is_withheld(&network, &uetr);
}

/// Open bug: see `journal/bug-new-marker-withholds-recurring-row.md`.
#[test]
#[should_panic(expected = "the status of a new transfer is PDNG")]
fn the_reuse_of_a_reference_does_not_extend_the_withholding_of_a_recurring_row() {
    let mut network = Network::start_with_retention();
    network.assert_current_payment(1, "--reference RENT", 0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_payment(100, "--reference RENT", 0);
    network.devnet.advance_days(2 * RETENTION_DAYS);
    // The ledger forgets ids when it executes a block.
    network.fund_two_payments("acme");
    let status = network.send_current_transaction("<TxId>RENT</TxId>", 1);
    assert_eq!(status, "ACSC", "the status of a new transfer is {status}");
}

#[test]
fn a_marked_row_with_one_cancelled_id_reserves_its_other_id() {
    let (mut network, uetr) = (Network::start_with_retention(), create_uetr(1));
    let uetr_element = format!("<UETR>{uetr}</UETR>");
    network.assert_current_message(&[(&uetr_element, 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_expired_payment(9, &uetr);
    for suffix in [uetr_element.as_str(), ""] {
        let ids = format!("<TxId>INV-1</TxId>{suffix}");
        assert_eq!(network.send_current_transaction(&ids, 1), "PDNG", "{ids}");
    }
}

#[test]
fn a_repetition_with_a_used_reference_does_not_hide_the_payment() {
    let uetr = create_uetr(1);
    let network = start_with_lapsed_payment(&uetr);
    network.assert_current_payment(1, "--reference INV-1", 0);
    let options = format!("--uetr {uetr} --reference INV-1");
    network.assert_current_payment(UNFUNDED_AMOUNT, &options, 4);
    assert_resending_is_withheld(&network, &uetr);
}

/// Like [`start_with_lapsed_payment`], under the reference `RENT`, to which a repetition adds `uetr`.
fn start_with_lapsed_added_id(uetr: &str) -> Network {
    let mut network = Network::start_with_retention();
    let arguments = format!("issue acme --amount {UNFUNDED_AMOUNT}");
    network.devnet.run_command(&arguments).assert_exit(0);
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference RENT", 0);
    network.assert_current_payment(
        UNFUNDED_AMOUNT,
        &format!("--reference RENT --uetr {uetr}"),
        0,
    );
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network
}

#[test]
fn rejections_under_an_original_and_an_added_id_do_not_hide_their_payment() {
    let uetr = create_uetr(1);
    let network = start_with_lapsed_added_id(&uetr);
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference RENT", 3);
    network.assert_current_payment(UNFUNDED_AMOUNT, &format!("--uetr {uetr}"), 3);
    assert_resending_is_withheld(&network, &uetr);
}

#[test]
fn the_repetition_of_a_cancelled_row_does_not_withhold_it_or_its_correction() {
    let (network, uetr) = (Network::start_with_retention(), create_uetr(1));
    network.assert_expired_payment(1, &uetr);
    let repetition = format!("<UETR>{uetr}</UETR>");
    let original = format!("<InstrId>INV-1</InstrId>{repetition}");
    for _ in 0..2 {
        network.assert_current_message(&[(&original, 1), (&repetition, 1)], &["RJCT", "PDNG"]);
    }
    let correction = format!("<InstrId>INV-1</InstrId><UETR>{}</UETR>", create_uetr(2));
    assert_eq!(network.send_current_transaction(&correction, 1), "ACSC");
}

/// Open bug: see `journal/bug-rejection-withholds-recurring-row.md`.
#[test]
#[should_panic(expected = "the status of a new transfer is PDNG")]
fn a_rejected_attempt_does_not_extend_the_withholding_of_a_recurring_row() {
    let mut network = Network::start_with_retention();
    let arguments = format!("issue acme --amount {UNFUNDED_AMOUNT}");
    network.devnet.run_command(&arguments).assert_exit(0);
    for exit_code in [0, 3] {
        network.assert_current_payment(UNFUNDED_AMOUNT, "--reference RENT", exit_code);
        network.devnet.advance_days(RETENTION_DAYS + 2);
    }
    network.fund_two_payments("acme");
    let status = network.send_current_transaction("<TxId>RENT</TxId>", UNFUNDED_AMOUNT);
    assert_eq!(status, "ACSC", "the status of a new transfer is {status}");
}

/// Open bug: see `journal/bug-rerun-withholds-partially-cancelled-row.md`.
#[test]
#[should_panic(expected = "the correction is not paid")]
fn the_repetition_of_a_row_with_one_cancelled_id_does_not_withhold_its_correction() {
    let (network, uetr) = (Network::start_with_retention(), create_uetr(1));
    network.assert_expired_payment(1, &uetr);
    let repetition = format!("<UETR>{uetr}</UETR>");
    let original = format!("<TxId>INV-1</TxId>{repetition}");
    for _ in 0..2 {
        network.assert_current_message(&[(&original, 1), (&repetition, 1)], &["PDNG", "PDNG"]);
    }
    let status = network.send_current_transaction("<TxId>INV-1</TxId>", 1);
    assert_eq!(status, "ACSC", "the correction is not paid");
}
