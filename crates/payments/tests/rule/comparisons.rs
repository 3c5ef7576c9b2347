//! Pairs of transactions with one id that the histories of `cases.txt` cannot express: other kinds, details and batches.

use vatrena_payments::{Attempt, Payment, PaymentKind};
use vatrena_types::{
    Digest, Height, Original, Outcome, ReasonCode, SettlementReceipt, Transaction,
};

use crate::network::{create_receipt, get_key};
use crate::row::{Row, convert_day};

/// A name, a settled payment, its resending, and the status of that.
pub type Comparison = (&'static str, Payment, Payment, &'static str);

fn create_payment(id: &'static str) -> Payment {
    let row = Row {
        id_texts: ["", id, ""],
        transfer: Some('A'),
        date: Some(0),
        remittance: "",
    };
    row.to_payment()
}

pub fn sign_payment(payment: &Payment, nonce: u8) -> Transaction {
    let attempt = Attempt {
        chain_id: Digest::ZERO,
        expires_at_ms: u64::MAX,
        nonce: [nonce; 16],
    };
    let key = get_key(payment.transfer.unwrap().payer);
    payment.sign_payment(attempt, key).unwrap()
}

pub fn create_settled_receipt(transaction: Transaction) -> SettlementReceipt {
    let timestamp_ms = convert_day(0).get_start_ms();
    create_receipt(transaction, Outcome::Settled, Height(1), timestamp_ms)
}

fn create_follow_up(
    create_kind: fn(ReasonCode) -> PaymentKind,
    reason: &str,
    original_id: &'static str,
) -> Payment {
    let mut payment = create_payment("X");
    payment.kind = create_kind(reason.parse().unwrap());
    payment.details.namespace = payment.kind.get_namespace();
    let original = create_settled_receipt(sign_payment(&create_payment(original_id), 0));
    payment.details.original = Some(Original::from_receipt(&original));
    // As a client reads it, without the amount of a recall.
    Payment::from_transaction(&sign_payment(&payment, 0))
}

fn create_detailed_payment(remittance: &str, attributes: &[(&str, &str)]) -> Payment {
    let mut payment = create_payment("X");
    payment.remittance = remittance.into();
    payment.details.attributes =
        Vec::from_iter((attributes.iter()).map(|&(name, text)| (name.into(), text.into())));
    Payment::from_transaction(&sign_payment(&payment, 0))
}

pub fn list_comparisons() -> Vec<Comparison> {
    use PaymentKind::{Recall, RecallRefusal, Return};
    let credit = || create_payment("X");
    let create_instant = |accepted_at_ms| Payment {
        kind: PaymentKind::Instant { accepted_at_ms },
        ..credit()
    };
    let create_row = |attributes| create_detailed_payment("", attributes);
    let (first_batch, date) = (("source", "batch-1"), ("date", "2024-10-04"));
    let detailed = || create_detailed_payment("Rent", &[("purpose", "RENT")]);
    let mut comparisons = vec![
        (
            "credit-after-instant",
            create_instant(None),
            credit(),
            "withheld",
        ),
        (
            "instant-after-credit",
            credit(),
            create_instant(None),
            "withheld",
        ),
        (
            "other-acceptance-time",
            create_instant(None),
            create_instant(Some(1)),
            "settled",
        ),
        ("omitted-details", detailed(), credit(), "settled"),
        (
            "omitted-attributes",
            detailed(),
            create_detailed_payment("Rent", &[]),
            "settled",
        ),
        ("added-details", credit(), detailed(), "withheld"),
        (
            "other-remittance",
            detailed(),
            create_detailed_payment("Loan", &[]),
            "withheld",
        ),
        (
            "row-omits-details",
            detailed(),
            create_row(&[date]),
            "withheld",
        ),
        (
            "same-batch",
            create_row(&[first_batch]),
            create_row(&[first_batch]),
            "settled",
        ),
        (
            "other-batch",
            create_row(&[first_batch]),
            create_row(&[("source", "batch-2")]),
            "withheld",
        ),
        (
            "row-omits-batch",
            create_row(&[date, first_batch]),
            create_row(&[date]),
            "withheld",
        ),
        (
            "payment-omits-batch",
            create_row(&[date, first_batch]),
            credit(),
            "settled",
        ),
        (
            "other-second-date",
            create_row(&[date, ("date", "2024-10-05")]),
            create_row(&[date, ("date", "2024-11-05")]),
            "withheld",
        ),
        (
            "second-date-becomes-ambiguous",
            create_row(&[date, ("date", "2024-10-05")]),
            create_row(&[date, ("date", "2024-05-10 or 2024-10-05")]),
            "settled",
        ),
    ];
    for create_kind in [Return, Recall, RecallRefusal] {
        for (name, reason, original_id, status) in [
            ("same-follow-up", "DUPL", "P", "settled"),
            ("other-reason", "CUST", "P", "withheld"),
            ("other-original", "DUPL", "Q", "duplicate"),
        ] {
            let first = create_follow_up(create_kind, "DUPL", "P");
            let resending = create_follow_up(create_kind, reason, original_id);
            comparisons.push((name, first, resending, status));
        }
    }
    comparisons
}
