//! Equal rows of one file, each with the `InstrId` of the other as its `TxId`.

use crate::Network;
use crate::resending::create_message;

#[test]
#[should_panic(expected = "the balance of emma")]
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
