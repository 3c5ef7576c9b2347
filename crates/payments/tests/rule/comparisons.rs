//! Pairs of transactions with one id that the histories of `cases.txt` cannot express: other kinds, details and batches.

use vatrena_payments::{Attempt, Payment, PaymentKind};
use vatrena_types::testing::parse_account;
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
    (payment.sign_payment(attempt, get_key(parse_account("alice")))).unwrap()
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

fn create_transfer(payer: &str, payee: &str) -> Payment {
    let mut payment = create_payment("X");
    let transfer = payment.transfer.as_mut().unwrap();
    (transfer.payer, transfer.payee) = (parse_account(payer), parse_account(payee));
    payment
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
    let uuid = create_payment("01941f29-7c00-7a3b-8c4d-0123456789ab");
    let mut other_encoding = create_payment("01941F297C007A3B8C4D0123456789AB");
    comparisons.push((
        "uuid-of-version-7",
        uuid.clone(),
        other_encoding.clone(),
        "settled",
    ));
    other_encoding.details.business_date = Some(convert_day(-1));
    comparisons.push((
        "uuid-of-version-7-with-other-date",
        uuid,
        other_encoding,
        "withheld",
    ));
    let [composed, decomposed] =
        ["Caf\u{e9}", " Cafe\u{301}"].map(|text| create_detailed_payment(text, &[]));
    comparisons.push(("other-normal-form", composed, decomposed, "settled"));
    for (name, payer, payee, status) in [
        ("customers-of-the-agents", "alice", "bob", "withheld"),
        (
            "customer-with-currency-suffix",
            "acme.EUR",
            "bob",
            "withheld",
        ),
        (
            "other-creditor-agent",
            "member-0.EUR",
            "member-2.EUR",
            "duplicate",
        ),
    ] {
        let between_agents = create_transfer("member-0.EUR", "member-1.EUR");
        comparisons.push((name, between_agents, create_transfer(payer, payee), status));
    }
    let mut other_amount = credit();
    other_amount.transfer.as_mut().unwrap().amount += 1;
    let between_agents = create_transfer("member-0.EUR", "member-1.EUR");
    comparisons.push((
        "customers-with-other-amount",
        between_agents,
        other_amount,
        "duplicate",
    ));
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
