//! Keeps a payment from being reported as rejected while a version of it may have settled.
//!
//! The ledger answers a used id with one receipt, but each id of a payment may belong to another transaction.

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use vatrena_keys::SigningKey;
use vatrena_types::{
    AccountId, Day, Operation, Outcome, PaymentDetails, PaymentId, SettlementReceipt, Transaction,
    TransactionBody, ValidatorIndex,
};

use crate::payment_file::derive_reference;
use crate::session::{Instruction, Session};

/// The result of a lookup that a payer's key authorizes.
pub enum IdState {
    Unused,
    /// Another payer has used the id, and the credential cannot read its receipt.
    Unreadable,
    Used(Box<SettlementReceipt>),
}

impl IdState {
    pub fn into_receipt(self) -> Option<SettlementReceipt> {
        match self {
            Self::Used(receipt) => Some(*receipt),
            Self::Unused | Self::Unreadable => None,
        }
    }
}

/// What the reads before a single payment require of it.
#[derive(PartialEq, Eq)]
pub enum Precheck {
    /// It has no reference, or the ledger will answer with the receipt of a used id.
    Submit,
    /// A concurrent run may have its reference as an `InstrId`, which only a reservation excludes.
    ReserveReference,
    /// The ledger would execute it, although an equal transfer has its reference as an `InstrId`, one of its
    /// aliases, or the marker of one of its ids.
    Withhold,
}

pub fn generate_unused_id() -> PaymentId {
    PaymentId::Reference(derive_reference("unused", &rand::random::<[u8; 16]>()))
}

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

    /// Returns whether `receipt`, which has one of the instruction's ids, has settled for another transfer.
    pub fn is_other_settlement(&self, receipt: &SettlementReceipt) -> bool {
        let outcome = receipt.proof.outcome;
        outcome == Outcome::Settled && !self.may_be_version(&receipt.transaction, outcome)
    }

    /// Iterates over the marker of each id, which an equal transfer reserves if another transfer has the id.
    pub fn iter_markers(&self) -> impl Iterator<Item = PaymentId> {
        (self.iter_ids()).map(|id| PaymentId::Reference(self.derive_marker(&id)))
    }
}

impl Session {
    /// Returns a receipt under an id of `instruction`, an alias or a marker, that may be that of a version of it.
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
            if let Some(receipt) = (self.find_id_state(instruction, id, key).await?).into_receipt()
                && (is_marker && !has_outcome
                    || instruction.may_be_version(&receipt.transaction, receipt.proof.outcome))
            {
                return Ok(Some(receipt));
            }
        }
        self.find_alias_version(instruction, key).await
    }

    /// Reads the claims that decide whether `instruction` may be submitted.
    pub async fn precheck_payment(
        &self,
        instruction: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<Precheck> {
        // The submission reports an invalid date.
        let Some(Ok(date)) =
            (instruction.details).map(|details| self.select_business_date(details))
        else {
            return Ok(Precheck::Submit);
        };
        let has_reference = (instruction.details).is_some_and(|own| own.reference.is_some());
        let (holder, version, is_new_reference) = tokio::try_join!(
            self.find_instruction_holder(instruction, key),
            self.find_alias_version(instruction, key),
            async { Ok(has_reference && !self.has_used_id(instruction, key).await?) }
        )?;
        let mut is_marked = holder.is_some() || version.is_some();
        // Only on a network that forgets ids can a marker outlast the other use of its id.
        for marker in instruction.iter_markers().filter(|_| date.is_some()) {
            let state = self.find_id_state(instruction, marker, key).await?;
            is_marked |= (state.into_receipt())
                .is_some_and(|receipt| receipt.transaction.get_body().payer == instruction.payer);
        }
        Ok(match is_marked {
            true if !self.has_used_id(instruction, key).await? => Precheck::Withhold,
            false if is_new_reference => Precheck::ReserveReference,
            _ => Precheck::Submit,
        })
    }

    /// Returns whether an id of `instruction` has a receipt that its payer can read.
    pub async fn has_used_id(
        &self,
        instruction: Instruction<'_>,
        key: &SigningKey,
    ) -> Result<bool> {
        let lookups = (instruction.iter_ids()).map(|id| self.find_id_state(instruction, id, key));
        let states = try_join_all(lookups).await?;
        Ok(states.iter().any(|state| matches!(state, IdState::Used(_))))
    }

    /// Looks up `id` at the member and for the date of `instruction`. Its payer's `key` authorizes that
    /// for any credential with the scope `submit`.
    pub async fn find_id_state(
        &self,
        instruction: Instruction<'_>,
        id: PaymentId,
        key: &SigningKey,
    ) -> Result<IdState> {
        let date = (instruction.details).and_then(|details| self.get_business_date(details));
        self.find_dated_id_state(instruction, id, date, key).await
    }

    /// Like [`Self::find_id_state`], for `date`. Without one, it returns the newest use, even if that has lapsed.
    pub async fn find_dated_id_state(
        &self,
        instruction: Instruction<'_>,
        id: PaymentId,
        date: Option<Day>,
        key: &SigningKey,
    ) -> Result<IdState> {
        let member = instruction
            .details
            .context("the payment has no ids")?
            .member;
        let look_up_as_payer = async |id: PaymentId| {
            let proof = self.sign_id_proof(instruction.payer, member, id, key)?;
            let lookup =
                (self.get_reader()).get_settlement_as_payer(proof.get_claim(), date, &proof);
            anyhow::Ok(lookup.await)
        };
        match look_up_as_payer(id).await? {
            // Either another payer has the id, or the credential is revoked. Then it cannot read an unused one.
            Err(error) if error.is_access_denied() => {
                (look_up_as_payer(generate_unused_id()).await?).with_context(|| {
                    format!(
                        "the credential is invalid, or {} is not the current key of {}",
                        key.get_public_key(),
                        instruction.payer
                    )
                })?;
                Ok(IdState::Unreadable)
            }
            result => Ok(match result? {
                Some(settled) => {
                    IdState::Used(self.resolve_added_id(settled.receipt).await?.into())
                }
                None => IdState::Unused,
            }),
        }
    }

    /// Returns a transaction of `payer` with `id`. It has expired, so it cannot take effect.
    pub fn sign_id_proof(
        &self,
        payer: AccountId,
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
            chain_id: self.chain_id,
            key: key.get_public_key(),
            payer,
            sequence: 0,
            expires_at_ms: 0,
            operation: Operation::ReserveId,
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
