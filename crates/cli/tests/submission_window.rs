//! `pay-file` sends no more rows at once than earlier outcomes have shown to be timely.

mod harness;

use std::collections::BTreeMap;

use harness::Devnet;

const ROW_COUNT: usize = 4_000;
const MIN_WINDOW_SIZE: usize = 128;

#[test]
fn rows_in_flight_at_most_double_with_each_block() {
    let devnet = Devnet::start(1);
    let rows = (0..ROW_COUNT).map(|index| format!("alice,bob,1,INV-{index}\n"));
    let rows = String::from_iter(rows);
    devnet.write_file("rows.csv", format!("payer,payee,amount,payment_id\n{rows}"));
    (devnet.run_command("pay-file rows.csv --report report.csv --timeout 100")).assert_exit(0);
    // Each row submits the reservation of its id and its payment, and both pass through the window.
    let mut transaction_counts = BTreeMap::<u64, usize>::new();
    let log = devnet
        .run_command("log --transactions --json")
        .assert_exit(0);
    for line in log.stdout.lines() {
        let block: serde_json::Value = serde_json::from_str(line).unwrap();
        let transactions = block["transactions"].as_array().unwrap().iter();
        let count = transactions
            .filter(|transaction| {
                transaction["payer"] == "alice" && transaction["outcome"] == "settled"
            })
            .count();
        transaction_counts.insert(block["height"].as_u64().unwrap(), count);
    }
    // Each outcome of an earlier block admits at most two further transactions.
    let mut earlier_count = 0;
    for &transaction_count in transaction_counts.values() {
        assert!(
            transaction_count <= MIN_WINDOW_SIZE + earlier_count,
            "{transaction_counts:?}"
        );
        earlier_count += transaction_count;
    }
    assert_eq!(earlier_count, 2 * ROW_COUNT);
}
