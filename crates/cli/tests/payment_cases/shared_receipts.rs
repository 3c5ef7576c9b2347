//! Rows with different claims that resolve to the receipt of one payment.

use crate::Network;
use crate::legacy_rows::format_legacy_ids;
use crate::resending::create_message;
use crate::upgrade::start_fixture;

#[test]
fn a_receipt_that_is_found_by_an_instruction_id_settles_one_row() {
    let mut network = Network::start();
    let ids = format_legacy_ids("RUN-7", "RENT");
    network.assert_message(&[(&ids, 10), (&ids, 10)], "", &["ACSC", "PDNG"]);
    let [first_ids, second_ids] = [1, 2].map(|number| format!("{ids}<TxId>TX-{number}</TxId>"));
    network.assert_message(
        &[(&first_ids, 10), (&second_ids, 10)],
        "",
        &["ACSC", "PDNG"],
    );
    network.assert_message(
        &[(&second_ids, 10), (&first_ids, 10)],
        "",
        &["PDNG", "ACSC"],
    );
    network.assert_message(&[(&second_ids, 10)], "", &["PDNG"]);
    // The added TxId and the InstrId are different claims of one payment.
    network.assert_message(&[(&first_ids, 10), (&ids, 10)], "", &["PDNG", "ACSC"]);
    network.assert_credits(&[("emma", 10)]);
}

#[test]
fn a_receipt_of_version_0_2_0_settles_one_row_with_its_end_to_end_id() {
    let mut network = start_fixture("0.2.0", 2);
    network.settle_legacy_transaction("RENT", 10);
    let [first_ids, second_ids, new_ids] =
        ["I-1", "I-2", "I-3"].map(|id| format_legacy_ids(id, "RENT"));
    network.assert_message(
        &[(&first_ids, 10), (&second_ids, 10)],
        "",
        &["ACSC", "PDNG"],
    );
    network.assert_message(
        &[(&second_ids, 10), (&first_ids, 10)],
        "",
        &["PDNG", "ACSC"],
    );
    network.assert_message(&[(&second_ids, 10)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 10)]);

    network.assert_message(&[(&new_ids, 10)], "--unpaid-before-upgrade", &["ACSC"]);
    network.assert_message(&[(&first_ids, 10), (&new_ids, 10)], "", &["ACSC"; 2]);
    network.assert_credits(&[("emma", 10)]);
}

/// Version 0.2.0 paid `I-1`, and recorded no `InstrId`.
#[test]
#[should_panic(expected = "the unpaid row is ACSC")]
fn a_receipt_of_version_0_2_0_does_not_settle_an_unpaid_row_that_is_rerun_alone() {
    let network = start_fixture("0.2.0", 2);
    network.settle_legacy_transaction("RENT", 10);
    network.pay_text(
        &create_message(&[(&format_legacy_ids("I-2", "RENT"), 10)]),
        "",
    );
    assert_ne!(
        network.read_report_fields("TxSts"),
        ["ACSC"],
        "the unpaid row is ACSC"
    );
}
