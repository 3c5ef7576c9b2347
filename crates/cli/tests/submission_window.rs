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
    let mut row_counts = BTreeMap::<u64, usize>::new();
    for line in devnet.read_file("report.csv").lines().skip(1) {
        let height = line.split(',').nth(3).unwrap().parse().unwrap();
        *row_counts.entry(height).or_default() += 1;
    }
    // Each outcome of an earlier block admits at most two further rows.
    let mut earlier_count = 0;
    for &row_count in row_counts.values() {
        assert!(
            row_count <= MIN_WINDOW_SIZE + earlier_count,
            "{row_counts:?}"
        );
        earlier_count += row_count;
    }
    assert_eq!(earlier_count, ROW_COUNT);
}
