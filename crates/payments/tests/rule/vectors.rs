//! Pins the status table in `test-vectors/payment-status.json`, for the clients in other languages.
//!
//! `UPDATE_VECTORS=1` rewrites the file.

use std::collections::BTreeSet;
use std::mem::discriminant;

use serde_json::{Value, json};
use vatrena_payments::{Decision, Payment, Rejection, Status, Withholding};
use vatrena_types::testing::parse_account;
use vatrena_types::{Height, IdField, IdMask, Outcome, ReasonCode, SettlementReceipt, Transaction};

use crate::cases::replay_cases;
use crate::comparisons::{Comparison, create_settled_receipt, list_comparisons, sign_payment};
use crate::network::{CONTEXT, create_receipt, get_key};
use crate::world::{Answer, World, format_status};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../test-vectors/payment-status.json"
);
const DESCRIPTION: &str = "The status table of docs/payment-ids.md. `payment` and `transaction` are indexes into `transactions`; \
    a payment whose transfer is unparsable is a Void. `own` is the own receipt, or null if the payment is dated before `horizon` \
    and was looked up. `receipts` are what the node offers as holders, and a client ignores those that are none. Each receipt has \
    a block of its own. `status` is settled (ACSC); rejected, voided or duplicate (RJCT); or withheld (PDNG). The settlement accounts are member-0.EUR to member-2.EUR. \
    `lookups` have the status of a receipt that a lookup of an id \
    returns. In `cancellations`, `cancellation` has the claims and the business date that one of `transaction` must have.";

#[derive(Default)]
struct Vectors {
    transactions: Vec<Value>,
    cases: Vec<Value>,
    lookups: Vec<Value>,
    cancellations: Vec<Value>,
    /// The cases without their names, and the kinds of the lookups.
    known_cases: BTreeSet<String>,
}

impl Vectors {
    fn add_transaction(&mut self, transaction: &Transaction) -> usize {
        let text = json!(hex::encode(transaction.get_bytes()));
        self.transactions
            .iter()
            .position(|other| *other == text)
            .unwrap_or_else(|| {
                self.transactions.push(text);
                self.transactions.len() - 1
            })
    }

    fn convert_receipt(&mut self, receipt: &SettlementReceipt) -> Value {
        json!({
            "transaction": self.add_transaction(&receipt.transaction),
            "outcome": receipt.proof.outcome.to_code(),
            "height": receipt.proof.header.height,
            "timestamp_ms": receipt.proof.header.timestamp_ms,
        })
    }

    fn add_case(&mut self, name: &str, world: &World, payment: &Payment, answer: &Answer) {
        let attempt = vatrena_payments::Attempt {
            nonce: [1; 16],
            ..world.network.create_attempt()
        };
        let transaction = match (payment.transfer, parse_account("alice")) {
            (Some(transfer), _) => payment.sign_payment(attempt, get_key(transfer.payer)),
            (None, signer) => payment.sign_void(
                signer,
                (ReasonCode::NARRATIVE, ""),
                attempt,
                get_key(signer),
            ),
        };
        let (context, status) = (
            world.network.create_context(answer.own.as_ref()),
            world.compute_status(payment, answer),
        );
        let mut case = json!({
            "payment": self.add_transaction(&transaction.unwrap()),
            "own": answer.own.as_ref().map(|own| self.convert_receipt(own)),
            "receipts": Vec::from_iter(answer.receipts.iter().map(|receipt| self.convert_receipt(receipt))),
            "horizon": context.horizon.0,
            "genesis_version": context.genesis.version,
            "status": format_status(status),
            "reason": status.and_then(format_reason),
        });
        if self.known_cases.insert(case.to_string()) {
            case["name"] = json!(name);
            self.cases.push(case);
        }
    }

    fn add_comparison(&mut self, (name, first, resending, expected): Comparison) {
        let holder = create_settled_receipt(sign_payment(&first, 1));
        let transaction = sign_payment(&resending, 2);
        let mut own = holder.clone();
        if !transaction.has_same_identity(&holder.transaction) {
            let mut mask = IdMask::default();
            mask.insert_field(IdField::Reference, false);
            let timestamp_ms = holder.proof.header.timestamp_ms;
            own = create_receipt(
                transaction.clone(),
                Outcome::Duplicate(mask),
                Height(2),
                timestamp_ms,
            );
        }
        let holders = [holder];
        let status = (resending.compute_status(&own, &holders, *CONTEXT).unwrap()).status;
        assert_eq!(format_status(Some(status)), expected, "{name}");
        let case = json!({
            "name": name,
            "payment": self.add_transaction(&transaction),
            "own": self.convert_receipt(&own),
            "receipts": [self.convert_receipt(&holders[0])],
            "horizon": CONTEXT.horizon.0,
            "genesis_version": CONTEXT.genesis.version,
            "status": expected,
            "reason": format_reason(status),
        });
        self.cases.push(case);
        self.add_cancellation(&holders[0].transaction);
    }

    fn add_cancellation(&mut self, transaction: &Transaction) {
        let key = get_key(parse_account("alice"));
        let cancellation = transaction
            .sign_cancellation(u64::MAX, [1; 16], key)
            .unwrap();
        assert!(cancellation.get_claims().eq(transaction.get_claims()));
        let vector = json!({
            "transaction": self.add_transaction(transaction),
            "cancellation": self.add_transaction(&cancellation),
        });
        if !self.cancellations.contains(&vector) {
            self.cancellations.push(vector);
        }
    }

    /// Adds the lookups of the executed transactions of `world` that have a new kind of operation or outcome.
    fn add_lookups(&mut self, world: &World) {
        for receipt in &world.network.log {
            let operation = discriminant(&receipt.transaction.get_body().operation);
            let kind = (
                operation,
                receipt.transaction.is_version_6(),
                receipt.proof.outcome,
            );
            if !receipt.proof.outcome.is_duplicate() && self.known_cases.insert(format!("{kind:?}"))
            {
                let status = Decision::from_lookup(receipt, &[], *CONTEXT).status;
                let lookup = json!({
                    "receipt": self.convert_receipt(receipt),
                    "status": format_status(Some(status)),
                });
                self.lookups.push(lookup);
            }
        }
    }
}

fn format_reason(status: Status) -> Option<String> {
    Some(match status {
        Status::Settled | Status::Reserved | Status::Rejected(Rejection::Duplicate) => return None,
        Status::Rejected(Rejection::Ledger(outcome)) => outcome.to_string(),
        Status::Rejected(Rejection::Voided(reason)) => reason.as_str().to_owned(),
        Status::Withheld(Withholding::SimilarPayment) => "similar_payment".to_owned(),
        Status::Withheld(Withholding::MissingHolder) => "missing_holder".to_owned(),
        Status::Withheld(Withholding::LegacyClaim) => "legacy_claim".to_owned(),
        Status::Withheld(Withholding::BeforeHorizon(_)) => "before_horizon".to_owned(),
    })
}

#[test]
fn the_status_vectors_are_current() {
    let mut vectors = Vectors::default();
    replay_cases(|name, world, row| {
        let payment = row.to_payment();
        for answer in world.list_possible_answers(&payment) {
            vectors.add_case(name, world, &payment, &answer);
        }
        vectors.add_lookups(world);
    });
    for comparison in list_comparisons() {
        vectors.add_comparison(comparison);
    }
    let format_lines =
        |values: &[Value]| Vec::from_iter(values.iter().map(Value::to_string)).join(",\n");
    let text = format!(
        "{{\n\"description\": {},\n\"transactions\": [\n{}\n],\n\"cases\": [\n{}\n],\n\
         \"lookups\": [\n{}\n],\n\"cancellations\": [\n{}\n]\n}}\n",
        json!(DESCRIPTION),
        format_lines(&vectors.transactions),
        format_lines(&vectors.cases),
        format_lines(&vectors.lookups),
        format_lines(&vectors.cancellations),
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == text,
        "{PATH} differs from the computed statuses"
    );
}
