//! Claims the ids that a sender adds to a payment that has already settled.
//!
//! The ledger does not execute such a repetition, so its new id would stay unused, and a later version
//! with only that id would be paid. A `ReserveId` consumes the id and names the original payment.

use anyhow::{Result, bail};
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{Claim, Operation, PaymentDetails, PaymentId, SettlementReceipt, Transaction};

use crate::describe::describe_claims;
use crate::session::{Instruction, Resolution, Session};

/// The remittance of the reservation, and the attributes that name the original. They are stored on the ledger.
const ADDED_ID_KIND: &[u8] = b"an id that was added to a settled payment";
/// The same for a row that is not known to be the original. Readers do not follow it.
const UNCONFIRMED_ID_KIND: &[u8] = b"an id of a row that may repeat a settled payment";
const ORIGINAL_UETR_ATTRIBUTE: &str = "original_uetr";
const ORIGINAL_REFERENCE_ATTRIBUTE: &str = "original_reference";

/// Returns the id of the original payment, if `transaction` is the reservation of an added id.
pub fn parse_original_id(transaction: &Transaction) -> Option<PaymentId> {
    if transaction.get_body().operation != Operation::ReserveId
        || ![ADDED_ID_KIND, UNCONFIRMED_ID_KIND].contains(&transaction.get_remittance())
    {
        return None;
    }
    let (name, text) = transaction.get_details()?.attributes.first()?;
    match name.as_str() {
        ORIGINAL_UETR_ATTRIBUTE => text.parse().ok().map(PaymentId::Uetr),
        ORIGINAL_REFERENCE_ATTRIBUTE => text.parse().ok().map(PaymentId::Reference),
        _ => None,
    }
}

/// Returns why no outcome is known, if `receipt` is that of an added id which was not resolved.
pub fn describe_unresolved_id(receipt: &SettlementReceipt) -> Option<String> {
    let original_id = parse_original_id(&receipt.transaction)?;
    Some(format!(
        "{} is reserved, since it may belong to the payment with {original_id}; \
         look that one up and, if it is another payment, send this one under new ids",
        describe_claims(&receipt.transaction)
    ))
}

impl Session {
    /// Returns the receipt of the original payment if `receipt` is that of an added id and the credential
    /// may read the original, or else `receipt`.
    pub async fn resolve_added_id(
        &self,
        receipt: SettlementReceipt,
    ) -> Result<SettlementReceipt, ReadError> {
        let reservation = &receipt.transaction;
        let (Some(id), Some(details)) = (parse_original_id(reservation), reservation.get_details())
        else {
            return Ok(receipt);
        };
        if reservation.get_remittance() != ADDED_ID_KIND {
            return Ok(receipt);
        }
        let member = details.member;
        let lookup = (self.get_reader()).get_settlement_by_claim(Claim::Payment { member, id });
        let settled = match lookup.await {
            Err(error) if error.is_access_denied() => None,
            result => result?,
        };
        // Only the payer can add an id, and a later use of a forgotten id is not the original.
        let original = settled.map(|settled| settled.receipt).filter(|original| {
            original.transaction.get_body().payer == reservation.get_body().payer
                && original.proof.header.height < receipt.proof.header.height
        });
        Ok(original.unwrap_or(receipt))
    }

    /// Reserves each id of `repetition` other than `original_id`, which is an id of the settled payment.
    /// With `is_confirmed`, the two are known to be one payment, so the new ids find its receipt.
    pub async fn reserve_added_ids(
        &self,
        repetition: Instruction<'_>,
        original_id: &PaymentId,
        is_confirmed: bool,
        key: &SigningKey,
    ) -> Result<()> {
        let Some(own) = repetition.details else {
            return Ok(());
        };
        let (name, text) = match original_id {
            PaymentId::Uetr(uetr) => (ORIGINAL_UETR_ATTRIBUTE, uetr.to_string()),
            PaymentId::Reference(id) => (ORIGINAL_REFERENCE_ATTRIBUTE, id.to_string()),
        };
        for id in own.iter_ids().filter(|id| id != original_id) {
            let mut details = PaymentDetails {
                member: own.member,
                attributes: vec![(name.to_owned(), text.clone())],
                business_date: self.get_business_date(own),
                ..PaymentDetails::default()
            };
            match &id {
                PaymentId::Uetr(uetr) => details.uetr = Some(*uetr),
                PaymentId::Reference(reference) => details.reference = Some(reference.clone()),
            }
            let reservation = Instruction {
                payer: repetition.payer,
                operation: Operation::ReserveId,
                details: Some(&details),
                remittance: match is_confirmed {
                    true => ADDED_ID_KIND,
                    false => UNCONFIRMED_ID_KIND,
                },
            };
            let cause = match self.submit_instruction(reservation, 0, key).await {
                Ok(Resolution::Expired(reason)) => reason.to_string(),
                Ok(Resolution::NotSent(cause) | Resolution::Unknown(cause)) => cause,
                // The id is used now, or it is invalid, so that no payment can have it.
                _ => continue,
            };
            bail!(
                "the payment has settled under its {original_id}, but its {id} cannot be reserved: {cause}"
            );
        }
        Ok(())
    }
}
