//! Keeps a payment from being reported as rejected while a version of it may have settled.
//!
//! The ledger answers a used id with one receipt, but each id of a payment may belong to another transaction.

use anyhow::{Context, Result};
use vatrena_keys::SigningKey;
use vatrena_types::{
    Claim, Operation, Outcome, PaymentDetails, PaymentId, SettlementReceipt, Transaction,
    TransactionBody, ValidatorIndex,
};

use crate::payment_file::derive_reference;
use crate::session::{Instruction, Session};

impl Instruction<'_> {
    /// Returns whether `transaction` moves the same amount between the same accounts.
    pub fn has_same_transfer(&self, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        (body.payer, body.operation) == (self.payer, self.operation)
    }

    /// Returns whether `transaction`, which has one of the instruction's ids and `outcome`, may be a version
    /// of it that has moved money, or is the reservation for one.
    pub fn may_be_version(&self, transaction: &Transaction, outcome: Outcome) -> bool {
        outcome == Outcome::Settled && self.has_same_transfer(transaction)
            || self.matches_reservation(transaction)
    }

    /// Iterates over the marker of each id, which an equal transfer reserves if another transfer has the id.
    pub fn iter_markers(&self) -> impl Iterator<Item = PaymentId> {
        (self.iter_ids()).map(|id| PaymentId::Reference(self.derive_marker(&id)))
    }
}

impl Session {
    /// Returns a receipt under an id of `instruction`, or under a marker, that may be that of a version of it.
    /// Unless the instruction `has_outcome`, any use of a marker is one. The payer's `key` lets a credential
    /// with only the scope `submit` read that payer's receipts.
    pub async fn find_version(
        &self,
        instruction: Instruction<'_>,
        key: &SigningKey,
        has_outcome: bool,
    ) -> Result<Option<SettlementReceipt>> {
        let ids = instruction.iter_ids().map(|id| (id, false));
        for (id, is_marker) in ids.chain(instruction.iter_markers().map(|id| (id, true))) {
            if let Some(receipt) = self.find_payer_receipt(instruction, id, key).await?
                && (is_marker && !has_outcome
                    || instruction.may_be_version(&receipt.transaction, receipt.proof.outcome))
            {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// Returns whether the ledger would execute `instruction`, although an equal transfer has the marker of
    /// one of its ids. That happens only on a network that forgets ids, once the other use of the id lapses.
    pub async fn has_only_marked_ids(
        &self,
        instruction: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<bool> {
        let date = (instruction.details).map(|details| self.select_business_date(details));
        if !matches!(date, Some(Ok(Some(_)))) {
            return Ok(false);
        }
        let mut is_marked = false;
        for marker in instruction.iter_markers() {
            let receipt = self.find_payer_receipt(instruction, marker, key).await?;
            is_marked |= receipt
                .is_some_and(|receipt| receipt.transaction.get_body().payer == instruction.payer);
        }
        if !is_marked {
            return Ok(false);
        }
        for id in instruction.iter_ids() {
            if (self.find_payer_receipt(instruction, id, key).await?).is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the receipt under `id`, or `None` if the payer of `instruction` has not used `id`.
    async fn find_payer_receipt(
        &self,
        instruction: Instruction<'_>,
        id: PaymentId,
        key: &SigningKey,
    ) -> Result<Option<SettlementReceipt>> {
        let details = instruction.details.context("the payment has no ids")?;
        let (member, date) = (details.member, self.get_business_date(details));
        let create_claim = |id| Claim::Payment { member, id };
        match (self.find_settlement(create_claim(id.clone()), details)).await {
            Err(error) if error.is_access_denied() => {}
            result => return Ok(result?),
        }
        let look_up_as_payer = async |id: PaymentId| {
            let proof = self.sign_id_proof(instruction, member, id.clone(), key)?;
            let lookup =
                (self.get_reader()).get_settlement_as_payer(create_claim(id), date, &proof);
            anyhow::Ok(lookup.await)
        };
        match look_up_as_payer(id).await? {
            // Either another payer has the id, or the credential is revoked. Then it cannot read an unused one.
            Err(error) if error.is_access_denied() => {
                let unused_id = derive_reference("unused", &rand::random::<[u8; 16]>());
                look_up_as_payer(PaymentId::Reference(unused_id)).await??;
                Ok(None)
            }
            result => Ok(result?.map(|settled| settled.receipt)),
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
