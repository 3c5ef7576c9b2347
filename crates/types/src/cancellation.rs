//! A transaction that consumes the claims of another one, and moves nothing.
//!
//! A deadline binds one signed copy, and anyone with the key may have signed others. Only the consumption
//! of their claims ends them all.

use crate::{
    MessageSigner, Operation, PaymentDetails, ReasonCode, Transaction, TransactionBody,
    TransactionError,
};

/// It is stored on the ledger.
const CANCELLATION_REMITTANCE: &[u8] = b"cancelled after its deadline";
/// The code of ISO 4217 for a transaction without a currency.
const NO_CURRENCY: &str = "XXX";

impl Transaction {
    /// Signs a transaction with this one's claims that moves nothing: a `Void` with its ids and business date,
    /// or a payment of zero with its sequence. If it executes, no transaction with one of those claims does.
    pub fn sign_cancellation(
        &self,
        expires_at_ms: u64,
        nonce: [u8; 16],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        let body = TransactionBody {
            expires_at_ms,
            ..*self.get_body()
        };
        if let Some(header) = self.get_payment_header().filter(|_| self.has_ids()) {
            let details = PaymentDetails {
                namespace: header.namespace,
                member: header.member,
                uetr: header.uetr,
                reference: header.reference.clone(),
                instruction_id: header.instruction_id.clone(),
                business_date: header.business_date,
                ..PaymentDetails::default()
            };
            let body = TransactionBody {
                sequence: 0,
                operation: Operation::Void {
                    reason: ReasonCode::CANCELLED,
                },
                ..body
            };
            return Self::sign_with_ids(body, &details, nonce, CANCELLATION_REMITTANCE, key);
        }
        let currency = match body.operation {
            Operation::Pay { currency, .. } => currency,
            _ => NO_CURRENCY.parse().expect("the code is valid"),
        };
        let body = TransactionBody {
            operation: Operation::Pay {
                payee: body.payer,
                currency,
                amount: 0,
            },
            ..body
        };
        Self::sign_with_nonce(body, None, nonce, CANCELLATION_REMITTANCE, key)
    }

    /// Returns whether this is a result of [`Self::sign_cancellation`].
    pub fn is_cancellation(&self) -> bool {
        match self.get_body().operation {
            Operation::Void { reason } => reason == ReasonCode::CANCELLED,
            Operation::Pay { amount: 0, .. } => self.get_remittance() == CANCELLATION_REMITTANCE,
            _ => false,
        }
    }
}
