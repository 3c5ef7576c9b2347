//! Pins the status table in `test-vectors/payment-status.json`, for the clients in other languages.
//!
//! `UPDATE_VECTORS=1` rewrites the file.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use vatrena_payments::{Payment, Rejection, Status, Withholding};
use vatrena_types::testing::parse_account;
use vatrena_types::{ReasonCode, SettlementReceipt};

use crate::cases::replay_cases;
use crate::network::get_key;
use crate::world::{Answer, World, format_status};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../test-vectors/payment-status.json"
);
const DESCRIPTION: &str = "The status table of docs/payment-ids.md. `payment` and `transaction` are indexes into `transactions`; \
    a payment whose transfer is unparsable is a Void. `own` is the own receipt, or null if the payment is dated before `horizon` \
    and was looked up. `receipts` are what the node offers as holders, and a client ignores those that are none. Each receipt has \
    a block of its own. `status` is settled (ACSC); rejected, voided or duplicate (RJCT); or withheld (PDNG).";

#[derive(Default)]
struct Vectors {
    transactions: Vec<Value>,
    cases: Vec<Value>,
    /// The cases without their names.
    known_cases: BTreeSet<String>,
}

impl Vectors {
    fn add_transaction(&mut self, transaction: &vatrena_types::Transaction) -> usize {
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
            "genesis_version": context.genesis_version,
            "status": format_status(status),
            "reason": status.and_then(format_reason),
        });
        if self.known_cases.insert(case.to_string()) {
            case["name"] = json!(name);
            self.cases.push(case);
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
    });
    let format_lines =
        |values: &[Value]| Vec::from_iter(values.iter().map(Value::to_string)).join(",\n");
    let text = format!(
        "{{\n\"description\": {},\n\"transactions\": [\n{}\n],\n\"cases\": [\n{}\n]\n}}\n",
        json!(DESCRIPTION),
        format_lines(&vectors.transactions),
        format_lines(&vectors.cases),
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == text,
        "{PATH} differs from the computed statuses"
    );
}
