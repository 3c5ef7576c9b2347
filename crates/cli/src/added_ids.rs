//! Claims the unused ids of a payment that has settled under other ids, or that may have.
//!
//! The ledger does not execute such a repetition, so its new id would stay unused, and a later version
//! with only that id would be paid. A `ReserveId` consumes the id, whatever its outcome, and names the
//! original payment. If another transfer has the id, the reservation takes the id's marker instead.

use anyhow::{Context, Result, bail};
use tokio::sync::Semaphore;
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_types::{
    AccountId, Claim, Operation, PaymentDetails, PaymentId, Reference, SettlementReceipt,
    Transaction, encode,
};

use crate::describe::describe_claims;
use crate::payment_file::{MAX_READS_IN_FLIGHT, derive_reference};
use crate::session::{Instruction, Resolution, Session};
use crate::uuid_aliases::is_spelling_reservation;

/// The remittance of the reservation, and the attributes that name the original. They are stored on the ledger.
const ADDED_ID_KIND: &[u8] = b"an id that was added to a settled payment";
/// The same for a row that is not known to be the original. Readers do not follow it.
const UNCONFIRMED_ID_KIND: &[u8] = b"an id of a row that may repeat a settled payment";
const ORIGINAL_UETR_ATTRIBUTE: &str = "original_uetr";
const ORIGINAL_REFERENCE_ATTRIBUTE: &str = "original_reference";
/// The digest of the payer, the payee and the amount for which the id is reserved.
const TRANSFER_ATTRIBUTE: &str = "transfer";

/// Each of thousands of concurrent submissions may look up an original, and the client's queue is bounded.
static ORIGINAL_LOOKUP_PERMITS: Semaphore = Semaphore::const_new(MAX_READS_IN_FLIGHT);

/// The ids to reserve for a payment that is not sent because of another version of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AddedIds {
    /// An id of that version.
    pub original_id: PaymentId,
    pub ids: Vec<PaymentId>,
    /// Whether the use that leads to that version has lapsed. The ledger may then have forgotten `original_id`.
    pub is_lapsed: bool,
}

/// Returns the attribute by which a reservation names the payment with `id`.
pub fn format_id_attribute(id: &PaymentId) -> (String, String) {
    match id {
        PaymentId::Uetr(uetr) => (ORIGINAL_UETR_ATTRIBUTE.to_owned(), uetr.to_string()),
        PaymentId::Reference(id) => (ORIGINAL_REFERENCE_ATTRIBUTE.to_owned(), id.to_string()),
    }
}

/// Iterates over the ids that the attributes of `reservation` name.
pub fn iter_named_ids(reservation: &Transaction) -> impl Iterator<Item = PaymentId> {
    let attributes =
        (reservation.get_details().into_iter()).flat_map(|details| &details.attributes);
    attributes.filter_map(|(name, text)| match name.as_str() {
        ORIGINAL_UETR_ATTRIBUTE => text.parse().ok().map(PaymentId::Uetr),
        ORIGINAL_REFERENCE_ATTRIBUTE => text.parse().ok().map(PaymentId::Reference),
        _ => None,
    })
}

/// Returns the id of the original payment, if `transaction` is the reservation of an added id.
pub fn parse_original_id(transaction: &Transaction) -> Option<PaymentId> {
    let is_reservation = transaction.get_body().operation == Operation::ReserveId
        && [ADDED_ID_KIND, UNCONFIRMED_ID_KIND].contains(&transaction.get_remittance());
    iter_named_ids(transaction)
        .next()
        .filter(|_| is_reservation)
}

/// Returns whether `reservation` has the digest of a transfer, and states that this transfer has settled.
pub fn has_settled_transfer(reservation: &Transaction) -> bool {
    reservation.get_remittance() == ADDED_ID_KIND
        && (reservation.get_details().iter())
            .flat_map(|details| &details.attributes)
            .any(|(name, _)| name == TRANSFER_ATTRIBUTE)
}

/// Only the payer can add an id, and a later use of a forgotten id is not the original.
fn is_original_receipt(original: &SettlementReceipt, reservation: &SettlementReceipt) -> bool {
    original.transaction.get_body().payer == reservation.transaction.get_body().payer
        && original.proof.header.height < reservation.proof.header.height
}

/// Returns whether a command accepts `id` for a new payment.
fn is_payable_id(id: &PaymentId) -> bool {
    match id {
        PaymentId::Uetr(uetr) => uetr.is_standard(),
        PaymentId::Reference(id) => Reference::parse_input(id.as_str()).as_ref() == Ok(id),
    }
}

impl Instruction<'_> {
    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> {
        self.details.into_iter().flat_map(PaymentDetails::iter_ids)
    }

    /// Returns the instruction's ids that `version` lacks, or `None` if `version` has no id.
    pub fn list_added_ids(&self, version: &Transaction) -> Option<AddedIds> {
        let used_ids = Vec::from_iter(version.get_details()?.iter_ids());
        let original_id = parse_original_id(version).or_else(|| used_ids.first().cloned())?;
        // The original of a reservation may be a payment that is about to be sent.
        let ids = (self.iter_ids()).filter(|id| !used_ids.contains(id) && *id != original_id);
        Some(AddedIds {
            ids: ids.collect(),
            original_id,
            is_lapsed: false,
        })
    }

    /// Returns the reference that stands for `id` within the instruction's payee and amount.
    pub fn derive_marker(&self, id: &PaymentId) -> Reference {
        match id {
            PaymentId::Uetr(id) => {
                derive_reference("uetr-transfer", &encode(&(id, self.operation)))
            }
            PaymentId::Reference(id) => {
                derive_reference("txid-transfer", &encode(&(Some(id), self.operation)))
            }
        }
    }

    fn hash_transfer(&self) -> String {
        derive_reference("transfer", &encode(&(self.payer, self.operation))).to_string()
    }

    /// Returns whether `transaction` reserves an added id for this transfer, or does not state for which.
    pub fn matches_reservation(&self, transaction: &Transaction) -> bool {
        parse_original_id(transaction).is_some()
            && (transaction.get_details().iter())
                .flat_map(|details| &details.attributes)
                .all(|(name, text)| name != TRANSFER_ATTRIBUTE || *text == self.hash_transfer())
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
        let _permit = ORIGINAL_LOOKUP_PERMITS.acquire().await;
        let member = details.member;
        let lookup = self.look_up_claim(Claim::Payment { member, id }, None);
        let settled = match lookup.await {
            Err(error) if error.is_access_denied() => None,
            result => result?,
        };
        let original = (settled.map(|settled| settled.receipt))
            .filter(|original| is_original_receipt(original, &receipt));
        Ok(original.unwrap_or(receipt))
    }

    /// Returns the receipt of the original payment, if `receipt` is that of an id which the payer of
    /// `repetition` has added to it, or of the UETR that its reference spells. That payer's `key`
    /// authorizes the lookup for the scope `submit`.
    pub async fn find_original_as_payer(
        &self,
        repetition: Instruction<'_>,
        receipt: &SettlementReceipt,
        key: &SigningKey,
    ) -> Result<Option<SettlementReceipt>> {
        let reservation = &receipt.transaction;
        // This kind of reservation precedes its payment.
        let is_spelling = is_spelling_reservation(repetition, reservation);
        let is_own_added_id = (reservation.get_remittance() == ADDED_ID_KIND || is_spelling)
            && reservation.get_body().payer == repetition.payer;
        let Some(id) = parse_original_id(reservation).filter(|_| is_own_added_id) else {
            return Ok(None);
        };
        let original = (self.find_id_state(repetition, id, key).await?).into_receipt();
        Ok(original.filter(|original| is_spelling || is_original_receipt(original, receipt)))
    }

    /// Reserves `added_ids` of `repetition`. With `is_confirmed`, it is known to be the original payment, so
    /// those ids find that one's receipt.
    pub async fn reserve_added_ids(
        &self,
        repetition: Instruction<'_>,
        added_ids: &AddedIds,
        is_confirmed: bool,
        key: &SigningKey,
    ) -> Result<()> {
        let AddedIds {
            original_id, ids, ..
        } = added_ids;
        for id in ids.iter().filter(|id| is_payable_id(id)) {
            let reserve_id_or_marker = async {
                if !(self.reserve_id(repetition, id, original_id, is_confirmed, key)).await? {
                    let marker = PaymentId::Reference(repetition.derive_marker(id));
                    (self.reserve_id(repetition, &marker, original_id, false, key)).await?;
                }
                anyhow::Ok(())
            };
            reserve_id_or_marker.await.with_context(|| {
                format!("it may be the payment with {original_id}, but its {id} cannot be reserved")
            })?;
        }
        Ok(())
    }

    /// Returns whether `id` belongs to the transfer of `repetition` afterwards, and not to another one.
    async fn reserve_id(
        &self,
        repetition: Instruction<'_>,
        id: &PaymentId,
        original_id: &PaymentId,
        is_confirmed: bool,
        key: &SigningKey,
    ) -> Result<bool> {
        match (self.submit_added_id(repetition, id, original_id, is_confirmed, key)).await? {
            Resolution::Executed(_) => Ok(true),
            Resolution::Repeated(first) | Resolution::SequenceUsed(first) => {
                Ok(repetition.may_be_version(&first.transaction, first.proof.outcome))
            }
            Resolution::IdUsed => Ok(false),
            Resolution::Expired(reason) => bail!("{reason}"),
            Resolution::NotSent(cause) | Resolution::Unknown(cause) => bail!("{cause}"),
        }
    }

    /// Submits the reservation of `id` for the transfer of `repetition`, which names `original_id`.
    pub async fn submit_added_id(
        &self,
        repetition: Instruction<'_>,
        id: &PaymentId,
        original_id: &PaymentId,
        is_confirmed: bool,
        key: &SigningKey,
    ) -> Result<Resolution> {
        let signer = repetition.payer;
        (self.submit_added_id_as(signer, repetition, id, original_id, is_confirmed, key)).await
    }

    /// Like [`Self::submit_added_id`], from the account `signer`, which need not be the transfer's payer.
    pub async fn submit_added_id_as(
        &self,
        signer: AccountId,
        repetition: Instruction<'_>,
        id: &PaymentId,
        original_id: &PaymentId,
        is_confirmed: bool,
        key: &SigningKey,
    ) -> Result<Resolution> {
        let own = repetition.details.context("the payment has no ids")?;
        let mut details = PaymentDetails {
            member: own.member,
            attributes: vec![
                format_id_attribute(original_id),
                (TRANSFER_ATTRIBUTE.to_owned(), repetition.hash_transfer()),
            ],
            business_date: self.get_business_date(own),
            ..PaymentDetails::default()
        };
        match id {
            PaymentId::Uetr(uetr) => details.uetr = Some(*uetr),
            PaymentId::Reference(reference) => details.reference = Some(reference.clone()),
        }
        let reservation = Instruction {
            payer: signer,
            operation: Operation::ReserveId,
            details: Some(&details),
            remittance: match is_confirmed {
                true => ADDED_ID_KIND,
                false => UNCONFIRMED_ID_KIND,
            },
        };
        self.submit_instruction(reservation, 0, key).await
    }
}
