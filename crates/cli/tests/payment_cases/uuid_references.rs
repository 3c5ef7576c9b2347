//! A UUID that moves between fields and spellings.

use crate::resending::create_message;
use crate::retention::RETENTION_DAYS;
use crate::{Network, create_uetr};

pub const SPELLING_COUNT: usize = 7;

/// Returns the UETR with `number` in one of the spellings that the column `uetr` accepts.
pub fn format_uuid(number: u64, spelling_index: usize) -> String {
    let uetr = create_uetr(number);
    let spellings: [_; SPELLING_COUNT] = [
        uetr.clone(),
        uetr.replace('-', ""),
        uetr.to_uppercase(),
        uetr.replace('-', "").to_uppercase(),
        uetr.replacen('a', "A", 1),
        format!("{{{uetr}}}"),
        format!("urn:uuid:{uetr}"),
    ];
    spellings[spelling_index].clone()
}

impl Network {
    /// Pays `amount` under the batch id `uuids`. The row has those of the two ids that are not empty.
    fn pay_uuid_row(&self, amount: u64, uetr: &str, payment_id: &str) -> crate::harness::Output {
        let cells = [("uetr", uetr), ("payment_id", payment_id)].into_iter();
        let (headings, ids): (Vec<_>, Vec<_>) = cells.filter(|(_, id)| !id.is_empty()).unzip();
        let (headings, ids, today) = (headings.join(","), ids.join(","), self.devnet.get_today());
        self.pay_text(
            &format!("payer,payee,amount,{headings}\nacme,emma,{amount},{ids}"),
            &format!("--batch-id uuids --business-date {today}"),
        )
    }
}

#[test]
fn a_uuid_is_paid_once_in_any_spelling() {
    let mut network = Network::start();
    for spelling_index in 0..SPELLING_COUNT {
        let [first, second] =
            [0, 1].map(|offset| format_uuid(2 * spelling_index as u64 + offset, spelling_index));
        network.pay_uuid_row(1, &first, "").assert_exit(0);
        network.pay_uuid_row(1, "", &first).assert_exit(3);
        network.pay_uuid_row(1, "", &second).assert_exit(0);
        network.pay_uuid_row(1, &second, "").assert_exit(3);
        // A resending that keeps the reference and adds it as the UETR is the same payment.
        network.pay_uuid_row(1, &second, &second).assert_exit(0);
        network.assert_credits(&[("emma", 2)]);
    }
}

#[test]
fn a_row_with_a_used_id_has_its_uuid_checked_and_reserved() {
    let mut network = Network::start_with_retention();
    let [first, added, shared] = [1, 2, 3].map(create_uetr);
    for payment_id in ["", &added] {
        network.pay_uuid_row(1, &first, payment_id).assert_exit(0);
    }
    network.pay_uuid_row(1, &added, "").assert_exit(3);
    network.pay_uuid_row(20, &shared, "").assert_exit(0);
    network.pay_uuid_row(30, "", &shared).assert_exit(0);
    (network.pay_uuid_row(20, "", &shared).assert_exit(3)).assert_contains("may be this one");
    network.assert_credits(&[("emma", 51)]);
}

#[test]
fn a_uuid_is_paid_once_under_either_heading() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        let today = network.devnet.get_today();
        let pay_row = |heading: &str, number: u64, amount: u64, options: &str| {
            let row = format!("acme,emma,{amount},{today},{}", create_uetr(number));
            network.pay_text(
                &format!("payer,payee,amount,date,{heading}\n{row}"),
                options,
            )
        };
        for (number, first, second) in [(1, "uetr", "payment_id"), (2, "payment_id", "uetr")] {
            pay_row(first, number, 1, "").assert_exit(0);
            for options in ["--dry-run", "", ""] {
                (pay_row(second, number, 1, options).assert_exit(3))
                    .assert_contains("may be this one");
                pay_row(first, number, 1, options).assert_exit(0);
            }
        }
        // The UETR of another transfer does not withhold a row.
        pay_row("uetr", 3, 10, "").assert_exit(0);
        for _ in 0..2 {
            pay_row("payment_id", 3, 20, "").assert_exit(0);
        }
        (pay_row("uetr", 3, 20, "").assert_exit(3)).assert_contains("may be this one");
        network.assert_credits(&[("emma", 32)]);
    }
}

/// The rows of one file compete for the reservations as two concurrent files do.
#[test]
fn one_of_two_versions_with_a_uuid_as_instruction_id_is_paid() {
    let mut network = Network::start();
    for number in [1, 2] {
        let instruction_id = format!("<InstrId>{}</InstrId>", format_uuid(number, 1));
        let mut versions = [
            format!("{instruction_id}<TxId>T-{number}</TxId>"),
            format!("{instruction_id}<UETR>{}</UETR>", create_uetr(number)),
        ];
        if number == 2 {
            versions.reverse();
        }
        network.assert_message(
            &[(&versions[0], 1), (&versions[1], 1)],
            "",
            &["ACSC", "PDNG"],
        );
        network.assert_credits(&[("emma", 1)]);
    }
}

#[test]
fn a_shared_instruction_id_does_not_take_the_uetr_of_a_row_of_its_file() {
    let mut network = Network::start();
    let instruction_id = format!("<InstrId>{}</InstrId>", format_uuid(1, 1));
    let ids =
        [2, 1, 3].map(|number| format!("{instruction_id}<UETR>{}</UETR>", create_uetr(number)));
    for _ in 0..2 {
        network.assert_message(
            &[(&ids[0], 2), (&ids[1], 1), (&ids[2], 4)],
            "",
            &["ACSC"; 3],
        );
    }
    // The deferred rows have reserved the UUID within their transfers.
    let resent_ids = format!("<TxId>{}</TxId>", format_uuid(1, 2));
    network.assert_message(&[(&resent_ids, 2)], "", &["PDNG"]);
    network.assert_credits(&[("emma", 7)]);
}

#[test]
fn two_versions_with_a_uuid_whose_other_use_has_lapsed_are_paid_once() {
    let mut network = Network::start_with_retention();
    let uetrs = [1, 2].map(|number| format!("<UETR>{}</UETR>", create_uetr(number)));
    network.assert_current_message(&[(&uetrs[0], 10), (&uetrs[1], 20)], &["ACSC"; 2]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let as_reference = format!("<TxId>{}</TxId>", format_uuid(1, 1));
    let as_instruction_id = format!("<InstrId>{}</InstrId><TxId>T-1</TxId>", format_uuid(2, 1));
    let transactions = [
        (&*uetrs[0], 1),
        (&as_reference, 1),
        (&uetrs[1], 2),
        (&as_instruction_id, 2),
    ];
    for _ in 0..2 {
        network.assert_current_message(&transactions, &["PDNG", "ACSC", "PDNG", "ACSC"]);
    }
    network.assert_credits(&[("emma", 33)]);
}

#[test]
fn a_repeated_row_with_the_transaction_id_as_its_instruction_id_does_not_block_its_original() {
    let mut network = Network::start();
    let repeated_ids = format!(
        "<InstrId>T-1</InstrId><TxId>T-1</TxId><UETR>{}</UETR>",
        create_uetr(1)
    );
    for _ in 0..2 {
        network.assert_message(
            &[("<TxId>T-1</TxId>", 1), (&repeated_ids, 1)],
            "",
            &["ACSC", "PDNG"],
        );
    }
    network.assert_credits(&[("emma", 1)]);
}

/// Open bug: see `journal/bug-refused-row-loses-uetr.md`.
#[test]
#[should_panic(expected = "the corrected transaction is not paid")]
fn a_shared_instruction_id_does_not_take_the_uetr_of_a_refused_row() {
    let network = Network::start();
    let instruction_id = format!("<InstrId>{}</InstrId>", format_uuid(1, 1));
    let ids = [1, 2].map(|number| format!("{instruction_id}<UETR>{}</UETR>", create_uetr(number)));
    let refused_ids = format!("{}<Unsupported>1</Unsupported>", ids[0]);
    network.assert_message(&[(&refused_ids, 1), (&ids[1], 2)], "", &["RJCT", "ACSC"]);
    network.pay_text(&create_message(&[(&ids[0], 1)]), "");
    let statuses = network.read_report_fields("TxSts");
    assert_eq!(statuses, ["ACSC"], "the corrected transaction is not paid");
}

/// The reservation of the withheld row names the UETR, which belongs to another transfer.
#[test]
fn a_version_of_a_withheld_row_is_not_rejected_for_the_uetr_that_its_reservation_names() {
    let mut network = Network::start();
    let uetr = create_uetr(1);
    let [as_instruction_id, as_uetr] =
        ["InstrId", "UETR"].map(|name| format!("<{name}>{uetr}</{name}>"));
    network.assert_message(
        &[(&format!("{as_instruction_id}{as_uetr}"), 50)],
        "",
        &["ACSC"],
    );
    for ids in [as_instruction_id, as_uetr] {
        network.assert_message(&[(&ids, 1)], "", &["PDNG"]);
    }
    let arguments = format!("pay --from acme --to emma --amount 1 --uetr {uetr}");
    network.devnet.run_command(&arguments).assert_exit(4);
    network.assert_credits(&[("emma", 50)]);
}
