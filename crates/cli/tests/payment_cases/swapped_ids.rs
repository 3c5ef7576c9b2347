//! Equal rows of one file, each with the `InstrId` of the other as its `TxId`.

use vatrena_types::testing::parse_account;
use vatrena_types::{Operation, encode};

use crate::harness::Process;
use crate::legacy_claims::{create_details, create_payment, derive_reference};
use crate::resending::create_message;
use crate::{Network, read_euros};

#[test]
fn one_of_two_equal_rows_with_swapped_ids_is_paid() {
    let mut network = Network::start();
    let message = create_message(&[
        ("<InstrId>A-1</InstrId><TxId>A-2</TxId>", 1),
        ("<InstrId>A-2</InstrId><TxId>A-1</TxId>", 1),
    ]);
    for _ in 0..2 {
        network.pay_text(&message, "").assert_exit(3);
    }
    network.assert_credits(&[("emma", 1)]);
}

fn format_ids(instruction_id: u64, transaction_id: u64) -> String {
    format!("<InstrId>A-{instruction_id}</InstrId><TxId>A-{transaction_id}</TxId>")
}

#[test]
fn one_row_of_a_cycle_is_paid_in_any_order() {
    for mut network in [Network::start(), Network::start_with_retention()] {
        let [first, second, third] =
            [(1, 2), (2, 3), (3, 1)].map(|(own, other)| format_ids(own, other));
        let transactions = [(&*first, 1), (&second, 1), (&third, 1)];
        for _ in 0..2 {
            network.assert_current_message(&transactions, &["ACSC", "PDNG", "PDNG"]);
        }
        let reordered = [(&*third, 1), (&second, 1), (&first, 1)];
        network.assert_current_message(&reordered, &["PDNG", "PDNG", "ACSC"]);
        for ids in [&second, &format_ids(3, 4)] {
            network.assert_current_message(&[(ids, 1)], &["PDNG"]);
        }
        network.assert_credits(&[("emma", 1)]);
    }
}

#[test]
fn a_paid_row_stays_settled_beside_a_row_with_swapped_ids() {
    let mut network = Network::start();
    let [first, second] = [format_ids(1, 2), format_ids(2, 1)];
    network.assert_message(&[(&second, 1)], "", &["ACSC"]);
    network.assert_message(&[(&first, 1), (&second, 1)], "", &["PDNG", "ACSC"]);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn concurrent_runs_in_opposite_orders_pay_no_transfer_twice() {
    let mut network = Network::start();
    for round in 0..10 {
        let ids =
            [(0, 1), (1, 0)].map(|(own, other)| format_ids(2 * round + own, 2 * round + other));
        let processes = [0, 1].map(|index| {
            let message = create_message(&[(&ids[index], 1), (&ids[1 - index], 1)]);
            network.devnet.write_file(&format!("{index}.xml"), message);
            Process::spawn_command(
                network.devnet.get_directory(),
                &format!("pay-file {index}.xml"),
            )
        });
        let previous_euros = network.balances[0].1;
        for mut process in processes {
            assert_eq!(
                process.wait_for_exit().code(),
                Some(3),
                "{}",
                process.read_output()
            );
        }
        let credit = read_euros(&network.devnet, "emma") - previous_euros;
        assert!(credit <= 1, "round {round} paid {credit} times");
        network.assert_credits(&[("emma", credit)]);
    }
}

/// Open bug: see `journal/bug-random-resendings.md`.
#[test]
#[should_panic(expected = "no version is paid")]
fn one_of_two_concurrent_versions_with_swapped_ids_is_paid() {
    let mut network = Network::start();
    // The run of the first version has reserved its InstrId A-1, but not yet its TxId A-2.
    let reference = derive_reference("instrid-transfer", &encode(&("A-1", create_payment(1))));
    let content = encode(&(reference.clone().unwrap(), parse_account("acme")));
    for reference in [reference, derive_reference("instrid-next", &content)] {
        let details = create_details(reference, &[("original_reference", "A-2")]);
        network.settle_transaction(
            Operation::ReserveId,
            &details,
            "transactions with a UETR or a TxId",
        );
    }
    let statuses = [format_ids(2, 1), format_ids(1, 2), format_ids(2, 1)].map(|ids| {
        network.pay_text(&create_message(&[(&ids, 1)]), "");
        network.read_report_fields("TxSts").concat()
    });
    assert_ne!(statuses, ["PDNG"; 3], "no version is paid");
    network.assert_credits(&[("emma", 1)]);
}
