//! Keeps a payment from being reported as rejected while a version of it may have settled.
//!
//! The ledger answers a used id with one receipt, but each id of a payment may belong to another transaction.

use anyhow::Result;
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{
    Claim, Operation, Outcome, PaymentDetails, PaymentId, Reference, SettlementReceipt,
    Transaction, TransactionBody, ValidatorIndex, encode,
};

use crate::added_ids::parse_original_id;
use crate::payment_file::derive_reference;
use crate::session::{Instruction, Session};

/// Returns whether two ids differ, or `None` if one is omitted, which tells no two payments apart.
pub fn compare_ids(own: &str, other: &str) -> Option<bool> {
    (!own.is_empty() && !other.is_empty()).then_some(own != other)
}

/// Returns whether the ids of `own` are reserved for a settled payment with the details `other` that has one
/// of them. They are not if the sender may mean a new payment, which could then not keep its UETR.
pub fn may_reserve_ids(own: &PaymentDetails, other: &PaymentDetails) -> bool {
    match (own.uetr, other.uetr) {
        (Some(own_uetr), Some(other_uetr)) => own_uetr == other_uetr,
        (Some(_), None) => compare_ids(&own.end_to_end_id, &other.end_to_end_id) != Some(true),
        (None, _) => true,
    }
}

impl Instruction<'_> {
    /// Returns whether `transaction` moves the same amount between the same accounts.
    pub fn has_same_transfer(&self, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        (body.payer, body.operation) == (self.payer, self.operation)
    }

    /// Returns whether `receipt`, which has one of the instruction's ids, may be that of a version of it.
    pub fn may_be_version(&self, receipt: &SettlementReceipt) -> bool {
        receipt.proof.outcome == Outcome::Settled
            && (self.has_same_transfer(&receipt.transaction)
                || parse_original_id(&receipt.transaction).is_some())
    }

    /// Returns the reference that a payment reserves, within its payee and amount, if it reuses a `TxId`.
    pub fn derive_reuse_reference(&self) -> Option<Reference> {
        let reference = Some(self.details?.reference.as_ref()?);
        let content = encode(&(reference, self.operation));
        Some(derive_reference("txid-transfer", &content))
    }
}

impl Session {
    /// Returns a receipt under an id of `instruction` that may be that of a version of it, and for which
    /// `is_other_payment` is false. With `includes_reuses`, the reservation of a reused `TxId` is one too.
    /// The payer's `key` lets a credential with only the scope `submit` read that payer's receipts.
    pub async fn find_version(
        &self,
        instruction: Instruction<'_>,
        key: Option<&SigningKey>,
        includes_reuses: bool,
        is_other_payment: impl Fn(&Transaction) -> bool,
    ) -> Result<Option<SettlementReceipt>> {
        let Some(details) = instruction.details else {
            return Ok(None);
        };
        let find_receipt = async |id| {
            let claim = Claim::Payment {
                member: details.member,
                id: PaymentId::clone(&id),
            };
            let mut result = self.find_settlement(claim.clone(), details).await;
            if let Some(key) = key
                && result.as_ref().is_err_and(ReadError::is_access_denied)
            {
                let proof = self.sign_id_proof(instruction, details.member, id, key)?;
                let date = self.get_business_date(details);
                let lookup = (self.get_reader()).get_settlement_as_payer(claim, date, &proof);
                result = (lookup.await).map(|settled| settled.map(|settled| settled.receipt));
            }
            match result {
                Err(error) if error.is_access_denied() => Ok(None),
                result => anyhow::Ok(result?),
            }
        };
        for id in details.iter_ids() {
            if let Some(receipt) = find_receipt(id).await?
                && instruction.may_be_version(&receipt)
                && !is_other_payment(&receipt.transaction)
            {
                return Ok(Some(receipt));
            }
        }
        match instruction.derive_reuse_reference() {
            Some(reference) if includes_reuses => {
                find_receipt(PaymentId::Reference(reference)).await
            }
            _ => Ok(None),
        }
    }

    /// Returns a transaction of the instruction's payer with `id`. It has expired, so it cannot take effect.
    fn sign_id_proof(
        &self,
        instruction: Instruction<'_>,
        member: ValidatorIndex,
        id: PaymentId,
        key: &SigningKey,
    ) -> Result<Transaction> {
        let mut details = PaymentDetails {
            member,
            ..PaymentDetails::default()
        };
        match id {
            PaymentId::Uetr(uetr) => details.uetr = Some(uetr),
            PaymentId::Reference(reference) => details.reference = Some(reference),
        }
        let body = TransactionBody {
            expires_at_ms: 0,
            operation: Operation::ReserveId,
            ..instruction.create_body(self.chain_id, key, 0)
        };
        let nonce = rand::random();
        Ok(Transaction::sign_with_nonce(
            body,
            Some(&details),
            nonce,
            &[],
            key,
        )?)
    }
}
