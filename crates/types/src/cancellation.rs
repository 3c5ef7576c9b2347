//! A transaction that consumes the claims of another one, and moves nothing.
//!
//! A deadline binds one signed copy, and anyone with the key may have signed others. Only the consumption
//! of their claims ends them all.

use crate::{
    MessageSigner, Operation, PaymentDetails, Transaction, TransactionBody, TransactionError,
};

/// It is stored on the ledger.
const CANCELLATION_REMITTANCE: &[u8] = b"cancelled after its deadline";
/// The code of ISO 4217 for a transaction without a currency.
const NO_CURRENCY: &str = "XXX";

impl Transaction {
    /// Signs a payment of zero with this transaction's claims. The ledger rejects it, so no reader takes
    /// it for a success. Its receipt proves that no transaction with one of those claims takes effect.
    /// If another transaction has used one of two ids, it has no effect, and the other id needs its own.
    pub fn sign_cancellation(
        &self,
        expires_at_ms: u64,
        nonce: [u8; 16],
        key: &impl MessageSigner,
    ) -> Result<Self, TransactionError> {
        let body = *self.get_body();
        let currency = match body.operation {
            Operation::Pay { currency, .. } => currency,
            _ => NO_CURRENCY.parse().expect("the code is valid"),
        };
        let body = TransactionBody {
            expires_at_ms,
            operation: Operation::Pay {
                payee: body.payer,
                currency,
                amount: 0,
            },
            ..body
        };
        let details = self
            .get_details()
            .filter(|_| !self.get_id_digests().is_empty());
        let details = details.map(|details| PaymentDetails {
            member: details.member,
            uetr: details.uetr,
            reference: details.reference.clone(),
            business_date: self.get_business_date(),
            ..PaymentDetails::default()
        });
        Self::sign_with_nonce(body, details.as_ref(), nonce, CANCELLATION_REMITTANCE, key)
    }

    /// Returns whether this is a result of [`Self::sign_cancellation`].
    pub fn is_cancellation(&self) -> bool {
        matches!(self.get_body().operation, Operation::Pay { amount: 0, .. })
            && self.get_remittance() == CANCELLATION_REMITTANCE
    }
}
