//! Equal rows of one file that are linked, transitively, by any id in any field.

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
pub fn assert_rows(network: &mut Network, rows: &str, amount: u64, expected_statuses: &str) {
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
    for (rows, correction) in [
        ("Y,X,1 Z,X,1", "Y,X,2"),
        (",X,1 Z,,1", ",X,2"),
        ("Y,,1 Z,,1", "Y,,2"),
    ] {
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
