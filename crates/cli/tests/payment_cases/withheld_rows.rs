//! The `InstrId` of a withheld row whose UETR another transfer has.

use crate::resending::{create_message, format_ids};
use crate::{Network, create_uetr};

pub fn format_instruction_ids(instruction_id: &str, uetr_number: u64) -> String {
    format!(
        "<InstrId>{instruction_id}</InstrId><UETR>{}</UETR>",
        create_uetr(uetr_number)
    )
}

/// Starts a network on which a transfer of 100 has the UETR 1 and `other_ids`.
pub fn start_with_used_uetr(other_ids: &str) -> Network {
    let network = Network::start();
    let ids = format!("{other_ids}<UETR>{}</UETR>", create_uetr(1));
    network
        .pay_text(&create_message(&[(&ids, 100)]), "")
        .assert_exit(0);
    network
}

#[test]
fn a_row_that_is_withheld_after_the_submissions_reserves_its_instruction_id() {
    let (mut network, digits) = (start_with_used_uetr(""), create_uetr(1).replace('-', ""));
    let rows = [
        (&*format_instruction_ids("Y-1", 1), 1),
        (&format_instruction_ids(&digits, 2), 1),
    ];
    network.assert_current_message(&rows, &["PDNG", "ACSC"]);
    network.assert_current_message(&[(&format_instruction_ids("Y-1", 3), 1)], &["PDNG"]);
    network.assert_credits(&[("emma", 101)]);
}

#[test]
fn the_marker_of_a_withheld_holder_does_not_release_its_instruction_id() {
    let digits = create_uetr(1).replace('-', "");
    let mut network = start_with_used_uetr(&format!("<TxId>{digits}</TxId>"));
    for (instruction_id, uetr_number, expected_status) in [
        (&*digits, 2, "ACSC"),
        ("Y-1", 1, "PDNG"),
        ("Y-1", 3, "PDNG"),
    ] {
        let ids = format_instruction_ids(instruction_id, uetr_number);
        network.assert_current_message(&[(&ids, 1)], &[expected_status]);
    }
    network.assert_credits(&[("emma", 101)]);
}

#[test]
fn the_instruction_id_of_a_withheld_row_is_not_paid_in_the_same_file() {
    for field in ["TxId", "InstrId"] {
        let mut network = start_with_used_uetr("");
        network.assert_current_message(&[(&format_instruction_ids("X-1", 2), 1)], &["ACSC"]);
        let withheld_ids = format!(
            "<InstrId>Y-1</InstrId><TxId>X-1</TxId><UETR>{}</UETR>",
            create_uetr(1)
        );
        let other_ids = format!("<{field}>Y-1</{field}><UETR>{}</UETR>", create_uetr(3));
        network.assert_current_message(&[(&withheld_ids, 1), (&other_ids, 1)], &["PDNG"; 2]);
        network.assert_credits(&[("emma", 101)]);
    }
}

#[test]
fn the_instruction_id_of_a_row_with_a_settled_transaction_id_is_not_paid_in_the_same_file() {
    let mut network = start_with_used_uetr("");
    network.assert_current_message(&[(&format_ids("X-1", 2), 1)], &["ACSC"]);
    let withheld_ids = format!(
        "<InstrId>Y-1</InstrId><EndToEndId>E-2</EndToEndId>{}",
        format_ids("X-1", 1)
    );
    let rows = [(&*withheld_ids, 1), (&format_instruction_ids("Y-1", 3), 1)];
    network.assert_current_message(&rows, &["PDNG"; 2]);
    network.assert_credits(&[("emma", 101)]);
}
