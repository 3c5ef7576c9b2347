//! `pay-file` sends no more rows at once than earlier outcomes have shown to be timely.

mod harness;

use std::collections::BTreeMap;

use harness::Devnet;

const ROW_COUNT: usize = 4_000;
const MIN_WINDOW_SIZE: usize = 128;

/// Asserts that `transaction_counts`, by height, at most double from `MIN_WINDOW_SIZE` and sum to `expected_count`.
fn assert_window_growth(transaction_counts: &BTreeMap<u64, usize>, expected_count: usize) {
    // Each outcome of an earlier block admits at most two further transactions.
    let mut earlier_count = 0;
    for &transaction_count in transaction_counts.values() {
        assert!(
            transaction_count <= MIN_WINDOW_SIZE + earlier_count,
            "{transaction_counts:?}"
        );
        earlier_count += transaction_count;
    }
    assert_eq!(earlier_count, expected_count);
}

#[test]
fn rows_in_flight_at_most_double_with_each_block() {
    let devnet = Devnet::start(1);
    let rows = "alice,bob,1\n".repeat(ROW_COUNT);
    devnet.write_file("rows.csv", format!("payer,payee,amount\n{rows}"));
    let arguments = "pay-file rows.csv --batch-id rows --report report.csv --timeout 100";
    devnet.run_command(arguments).assert_exit(0);
    let mut row_counts = BTreeMap::<u64, usize>::new();
    for line in devnet.read_file("report.csv").lines().skip(1) {
        let height = line.split(',').nth(3).unwrap().parse().unwrap();
        *row_counts.entry(height).or_default() += 1;
    }
    assert_window_growth(&row_counts, ROW_COUNT);
}
