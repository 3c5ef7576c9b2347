//! A payment whose id an instant payment holds.

use vatrena_payments::{Rejection, Status, Withholding};
use vatrena_types::{Height, Operation, Outcome, Transaction};

use crate::network::{Network, create_receipt, get_key};
use crate::row::Row;

#[test]
fn a_reservation_of_the_same_transfer_withholds_a_payment() {
    let network = Network::new(5, None);
    let [same, other] = ['A', 'B'].map(|name| {
        let row = Row {
            id_texts: ["", "X", ""],
            transfer: Some(name),
            date: None,
            remittance: "",
        };
        row.to_payment()
    });
    let transfer = same.transfer.unwrap();
    let operation = Operation::Reserve {
        payee: transfer.payee,
        currency: transfer.currency,
        amount: transfer.amount,
        accepted_at_ms: None,
    };
    let body = network.create_body(transfer.payer, operation);
    let transaction =
        Transaction::sign_with_ids(body, &same.details, [1; 16], &[], get_key(body.payer)).unwrap();
    let receipt = create_receipt(
        transaction,
        Outcome::Reserved,
        Height(1),
        network.get_time_ms(),
    );
    for (payment, expected) in [
        (same, Status::Withheld(Withholding::SimilarPayment)),
        (other, Status::Rejected(Rejection::Duplicate)),
    ] {
        let decision = payment.compute_status(&receipt, &[], network.create_context(None));
        assert_eq!(decision.unwrap().status, expected);
    }
}
