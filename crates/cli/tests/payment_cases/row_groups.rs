//! Equal rows of one file that are linked, transitively, by any id in any field.

use vatrena_types::{Operation, encode};

use crate::legacy_claims::{create_details, create_payment, derive_reference};
use crate::resending::create_message;
use crate::withheld_rows::start_with_used_uetr;
use crate::{Network, create_uetr};

/// Converts `InstrId,TxId,UETR` to XML. A number stands for a UUID, and a fourth field makes the row invalid.
fn format_row(row: &str) -> String {
    let fields = ["InstrId", "TxId", "UETR", "Unsupported"]
        .into_iter()
        .zip(row.split(','));
    String::from_iter(fields.filter(|(_, id)| !id.is_empty()).map(|(name, id)| {
        let id = id.parse().map_or_else(|_| format!("{id}-1"), create_uetr);
        format!("<{name}>{id}</{name}>")
    }))
}

/// Sends one message with `rows`, each of `amount`. Spaces separate the rows and the `expected_statuses`.
#[track_caller]
fn assert_rows(network: &mut Network, rows: &str, amount: u64, expected_statuses: &str) {
    let rows = Vec::from_iter(rows.split(' ').map(format_row));
    let rows = Vec::from_iter(rows.iter().map(|ids| (ids.as_str(), amount)));
    network.assert_current_message(&rows, &Vec::from_iter(expected_statuses.split(' ')));
}

/// Asserts that `messages` pay once, with and without retention. Another transfer has the UETR 1.
fn assert_paid_once(messages: &[(&str, &str)]) {
    for mut network in [Network::start(), Network::start_with_retention()] {
        assert_rows(&mut network, ",,1", 100, "ACSC");
        for (rows, expected_statuses) in messages {
            for _ in 0..2 {
                assert_rows(&mut network, rows, 1, expected_statuses);
            }
        }
        network.assert_credits(&[("emma", 101)]);
    }
}

#[test]
fn a_row_before_a_settled_one_with_its_instruction_id_is_withheld() {
    assert_paid_once(&[(",X,2", "ACSC"), ("Y,,3 Y,X,2", "PDNG ACSC")]);
}

#[test]
fn a_row_that_a_repetition_links_to_a_settled_one_is_withheld() {
    assert_paid_once(&[(",,2", "ACSC"), (",,2 ,T, ,T,2", "ACSC PDNG PDNG")]);
}

#[test]
fn one_of_two_new_rows_that_a_repetition_links_is_paid() {
    assert_paid_once(&[(",,2 ,T, ,T,2", "ACSC PDNG PDNG"), (",T,", "PDNG")]);
}

#[test]
fn a_row_is_withheld_if_the_uetr_of_its_repetition_is_a_settled_instruction_id() {
    assert_paid_once(&[("2,X,3", "ACSC"), (",T, ,T,2", "PDNG PDNG")]);
}

#[test]
fn the_instruction_id_of_a_repetition_is_not_paid_after_a_correction() {
    for (rows, correction) in [("Y,X,1 Z,X,1", "Y,X,2"), (",X,1 Z,,1", ",X,2")] {
        assert_paid_once(&[(rows, "RJCT PDNG"), (correction, "ACSC"), ("Z,,3", "PDNG")]);
    }
}

#[test]
fn a_repetition_with_another_uetr_does_not_block_a_correction() {
    assert_paid_once(&[
        ("Y,X,2,invalid Y,X,3,invalid", "RJCT PDNG"),
        ("Y,X,2", "ACSC"),
    ]);
}

#[test]
fn an_identical_repetition_does_not_block_a_correction() {
    for (rows, correction) in [("Y,X,1 Y,X,1", "Y,X,2"), ("Y,,1 Y,,1", "Y,,2")] {
        assert_paid_once(&[(rows, "RJCT PDNG"), (correction, "ACSC")]);
    }
}

#[test]
fn a_corrected_group_is_paid() {
    let mut network = start_with_used_uetr("");
    assert_rows(&mut network, "Y,X,1 Z,T,1", 1, "RJCT PDNG");
    assert_rows(&mut network, "Y,X,2 Z,T,2", 1, "ACSC PDNG");
    network.assert_credits(&[("emma", 101)]);
}

/// Starts a network on which a reservation with `attributes` has the `InstrId` Y for the amount 1.
fn start_with_reserved_instruction_id(attributes: &[(&str, &str)]) -> Network {
    let network = Network::start();
    let reference = derive_reference("instrid-transfer", &encode(&("Y-1", create_payment(1))));
    let kind = "transactions with a UETR or a TxId";
    network.settle_transaction(
        Operation::ReserveId,
        &create_details(reference, attributes),
        kind,
    );
    network
}

#[test]
fn a_row_is_withheld_if_version_0_4_0_sent_the_instruction_id_of_its_repetition() {
    let mut network = start_with_reserved_instruction_id(&[]);
    for _ in 0..2 {
        assert_rows(&mut network, ",,1 Y,,1", 1, "PDNG PDNG");
    }
    network.assert_credits(&[]);
    let rows = [(&*format_row(",,1"), 1), (&format_row("Y,,1"), 1)];
    network.assert_message(&rows, "--unpaid-before-upgrade", &["ACSC", "PDNG"]);
}

#[test]
fn a_row_is_withheld_if_an_unfinished_run_has_the_instruction_id_of_its_repetition() {
    let mut network = start_with_reserved_instruction_id(&[("original_uetr", &create_uetr(2))]);
    assert_rows(&mut network, ",,1 Y,,1", 1, "PDNG PDNG");
    assert_rows(&mut network, "Y,,2", 1, "ACSC");
    network.assert_credits(&[("emma", 1)]);
}

/// Open bug: see `journal/bug-keyless-first-row-exits-4-forever.md`.
#[test]
#[should_panic(expected = "no rerun can change the exit code")]
fn a_group_of_a_payer_without_a_key_is_not_unknown() {
    let mut network = Network::start();
    assert_rows(&mut network, ",X,1", 1, "ACSC");
    std::fs::remove_file(network.devnet.get_directory().join("keys/acme.key")).unwrap();
    let message = create_message(&[(&format_row(",,2"), 1), (&format_row(",X,2"), 1)]);
    let exit_code = network.pay_text(&message, "").exit_code;
    assert_ne!(exit_code, Some(4), "no rerun can change the exit code");
}

#[test]
fn the_instruction_id_of_a_repetition_is_not_paid_after_a_correction_of_all_claims() {
    let mut network = start_with_used_uetr("");
    assert_rows(&mut network, "Y,,1 Z,,1", 1, "RJCT PDNG");
    assert_rows(&mut network, "Y,,2", 1, "ACSC");
    assert_rows(&mut network, "Z,,3", 1, "PDNG");
    network.assert_credits(&[("emma", 101)]);
}

#[test]
fn one_of_two_new_rows_with_a_uuid_in_different_fields_is_paid() {
    assert_paid_once(&[("Y,,2 2,,3", "PDNG ACSC")]);
}

/// Open bug: see `journal/bug-retention-repetition-blocks-correction.md`.
#[test]
#[should_panic(expected = "the corrected transaction is not paid")]
fn a_repetition_with_another_instruction_id_does_not_block_a_correction_of_all_claims() {
    let mut network = Network::start_with_retention();
    assert_rows(&mut network, ",,1", 100, "ACSC");
    let today = network.devnet.get_today().to_string();
    let [first, repetition, correction] = ["Y,,1", "Z,,1", "Y,,2"].map(format_row);
    let rows = [(&*first, 1), (&repetition, 1)];
    for rows in [&rows[..], &rows, &[(&*correction, 1)]] {
        network.pay_text(&create_message(rows).replace("2024-01-08", &today), "");
    }
    let statuses = network.read_report_fields("TxSts");
    assert_eq!(statuses, ["ACSC"], "the corrected transaction is not paid");
}

/// Open bug: see `journal/bug-corrected-group-withheld.md`.
#[test]
#[should_panic(expected = "no row of the corrected group is paid")]
fn a_corrected_group_is_paid_although_it_keeps_its_repetition() {
    let mut network = Network::start();
    assert_rows(&mut network, "Y,,1,invalid Z,,1,invalid", 1, "RJCT PDNG");
    let [first, repetition] = ["Y,,2", "Z,,2"].map(format_row);
    network.pay_text(&create_message(&[(&first, 1), (&repetition, 1)]), "");
    let statuses = network.read_report_fields("TxSts");
    assert_eq!(
        statuses,
        ["ACSC", "PDNG"],
        "no row of the corrected group is paid"
    );
}
