//! A row's payment, and what became of it.

use vatrena_payment_file::{
    INSTRUCTION_ID_ATTRIBUTE, Refusal, SETTLEMENT_DATE_ATTRIBUTE, Transfer,
};
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Genesis, Height, Operation, Outcome, PaymentDetails, PaymentId,
    SettlementReceipt, Transaction, encode,
};

use super::identity::derive_reference;
use crate::added_ids::parse_original_id;
use crate::describe::{describe_claims, describe_outcome, describe_transaction};
use crate::output::format_timestamp;
use crate::payment_versions::{compare_ids, may_reserve_ids};
use crate::session::Instruction;

/// The attribute that names the file or the message of a payment.
pub const SOURCE_ATTRIBUTE: &str = "source";
/// The attribute that holds a `TxId` which another payment has as its reference.
const REUSED_REFERENCE_ATTRIBUTE: &str = "PmtId/TxId";
const MAX_DESCRIPTION_CHARS: usize = 200;

/// One row of a file.
#[derive(Debug)]
pub struct Entry {
    pub line: u64,
    /// `None` only if the row is refused.
    pub payment: Option<Payment>,
    /// What a refused row without a payment asks for, if it is legible.
    pub unresolved_transfer: Option<Box<Transfer>>,
    pub status: Status,
}

impl Entry {
    pub fn is_unsent(&self) -> bool {
        self.status == Status::NotSent
    }

    /// Keeps the row from being sent, and from being reported as rejected, since it may have been paid.
    pub fn withhold_row(&mut self, mut description: String) {
        if let Some(reason) = self.status.get_reason() {
            description += &format!("; it is also invalid: {reason}");
        }
        self.status = Status::Duplicate(Duplication::Possible, description.into());
    }

    pub fn get_details_mut(&mut self) -> Option<&mut PaymentDetails> {
        match &mut self.payment {
            Some(payment) => Some(&mut payment.details),
            None => self.unresolved_transfer.as_mut()?.details.as_deref_mut(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Status {
    NotSent,
    Refused(Box<[Refusal]>),
    /// Sent, without a verified outcome.
    Unknown,
    /// The outcome of this payment.
    Final {
        outcome: Outcome,
        height: Height,
        /// Whether another run obtained the outcome.
        is_repeated: bool,
        /// An id under which it has settled, if the row has one that it then lacked.
        original_id: Option<Box<PaymentId>>,
    },
    /// This run did not pay the row, because of the payment that is described here.
    Duplicate(Duplication, Box<str>),
}

/// What is known about the payment that stands in the way of a row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Duplication {
    /// It has one of the row's ids, and moves another amount or concerns other accounts.
    OtherSettled,
    /// It has one of the row's ids, and moved nothing.
    OtherRejected,
    /// It may be the row's payment, so the row is neither settled nor rejected.
    Possible,
    /// The same, and the row has an id that it lacks. It has settled under this id.
    PossibleOriginal(Box<PaymentId>),
}

impl Status {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Final { .. })
    }

    /// Returns an id of the settled payment to which the row has added one.
    pub fn get_original_id(&self) -> Option<&PaymentId> {
        match self {
            Self::Final { original_id, .. } => original_id.as_deref(),
            Self::Duplicate(Duplication::PossibleOriginal(id), _) => Some(id),
            _ => None,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Payment {
    pub payer: AccountId,
    pub payee: AccountId,
    pub currency: CurrencyCode,
    pub amount: u64,
    pub remittance: Box<str>,
    /// Present if a sequence identifies the payment. Otherwise the ids in `details` do.
    pub sequence: Option<u64>,
    pub details: Box<PaymentDetails>,
    /// Whether the reference is a `TxId`, which a bank keeps unique only for an agreed period.
    pub is_reference_reusable: bool,
}

/// The transaction that consumed an identity, with its verified outcome.
pub struct FirstOutcome<'a> {
    pub transaction: &'a Transaction,
    pub outcome: Outcome,
    pub height: Height,
    pub timestamp_ms: u64,
}

impl Payment {
    pub fn get_instruction(&self) -> Instruction<'_> {
        Instruction {
            payer: self.payer,
            operation: Operation::Pay {
                payee: self.payee,
                currency: self.currency,
                amount: self.amount,
            },
            details: Some(&self.details),
            remittance: self.remittance.as_bytes(),
        }
    }

    /// Iterates over what the payment consumes, the UETR first.
    pub fn iter_claims(&self) -> impl Iterator<Item = Claim> + use<> {
        let (payer, member) = (self.payer, self.details.member);
        let ids = self.details.iter_ids();
        (self
            .sequence
            .map(|sequence| Claim::Sequence { payer, sequence })
            .into_iter())
        .chain(ids.map(move |id| Claim::Payment { member, id }))
    }

    /// Returns whether `transaction` moves the same amount between the same accounts.
    pub fn has_same_transfer(&self, transaction: &Transaction) -> bool {
        self.get_instruction().has_same_transfer(transaction)
    }

    /// Returns the status of this payment, given that `first` has one of its ids.
    pub fn classify_outcome(&self, genesis: &Genesis, first: &FirstOutcome) -> Status {
        let has_same_transfer = self.has_same_transfer(first.transaction);
        if has_same_transfer
            && first.transaction.get_remittance() == self.remittance.as_bytes()
            && (first.transaction.get_details()).is_some_and(|other| self.is_repetition(other))
        {
            return Status::Final {
                outcome: first.outcome,
                height: first.height,
                is_repeated: true,
                original_id: self.find_original_id(first),
            };
        }
        let (duplication, subject) = match first.outcome {
            Outcome::Settled if has_same_transfer => (
                (self.find_original_id(first))
                    .map_or(Duplication::Possible, Duplication::PossibleOriginal),
                "an equal payment from another file, or with other details, which may be this one",
            ),
            Outcome::Settled if parse_original_id(first.transaction).is_some() => (
                Duplication::Possible,
                "a version of a settled payment, which may be this one",
            ),
            Outcome::Settled => (Duplication::OtherSettled, "another payment"),
            _ => (
                Duplication::OtherRejected,
                "a rejected payment, so this one needs a new id",
            ),
        };
        let description = format!(
            "already used by {subject}: {}",
            first.describe_outcome(genesis)
        );
        Status::Duplicate(duplication, description.into())
    }

    /// Returns an id of `first` if that has settled, and lacks one of this payment's ids. A `TxId` with
    /// another `EndToEndId` or date is such an id too, since a new UETR would then make it a new payment.
    fn find_original_id(&self, first: &FirstOutcome) -> Option<Box<PaymentId>> {
        let (own, other) = (&*self.details, first.transaction.get_details()?);
        let other_references = [
            other.reference.as_ref().map(|reference| reference.as_str()),
            get_attribute(other, REUSED_REFERENCE_ATTRIBUTE),
        ];
        let has_other_scope = self.is_reference_reusable
            && own.uetr.is_some()
            && get_reference_scope(own) != get_reference_scope(other);
        let has_added_reference = (own.reference.as_ref()).is_some_and(|reference| {
            has_other_scope || !other_references.contains(&Some(reference.as_str()))
        });
        let has_added_uetr = own.uetr.is_some() && other.uetr.is_none();
        let has_added_id = may_reserve_ids(own, other) && (has_added_uetr || has_added_reference);
        let original_id = other.iter_ids().next()?;
        (has_added_id && first.outcome == Outcome::Settled).then(|| original_id.into())
    }

    /// Returns the status of this payment, given that `first` settled with `id_name` as its reference.
    pub fn classify_substitute(
        &self,
        genesis: &Genesis,
        first: &FirstOutcome,
        id_name: &str,
    ) -> Status {
        match self.classify_outcome(genesis, first) {
            Status::Duplicate(duplication, _) => {
                let (duplication, new_ids) = match duplication {
                    Duplication::PossibleOriginal(_) => (duplication, "new ids".to_owned()),
                    _ => (Duplication::Possible, format!("another {id_name}")),
                };
                let description = format!(
                    "a payment without a TxId has its {id_name}, and may be this one: {}; \
                     if this one is new, give it {new_ids}",
                    first.describe_outcome(genesis)
                );
                Status::Duplicate(duplication, description.into())
            }
            status => status,
        }
    }

    /// Returns whether an equal transfer with the details `other`, and with one of this payment's ids, is
    /// this very payment. A UETR is unique by itself. Any other id may be a counter that starts again in
    /// each file, so it needs the same source, or an `EndToEndId` and the same settlement date.
    fn is_repetition(&self, other: &PaymentDetails) -> bool {
        let own = &*self.details;
        let has_same_source =
            get_attribute(own, SOURCE_ATTRIBUTE) == get_attribute(other, SOURCE_ATTRIBUTE);
        let [own_date, other_date] =
            [own, other].map(|details| get_attribute(details, SETTLEMENT_DATE_ATTRIBUTE));
        let is_identified = match (own.uetr.zip(other.uetr), own_date.zip(other_date)) {
            (Some((own_uetr, other_uetr)), _) => own_uetr == other_uetr,
            (None, Some((date, other_date))) => {
                date == other_date
                    && (has_same_source || !date.is_empty() && !own.end_to_end_id.is_empty())
            }
            (None, None) => has_same_source,
        };
        is_identified && extract_content(own) == extract_content(other)
    }

    /// Returns whether `first` has this payment's `TxId`, but the sender's other ids tell the two apart:
    /// the UETRs, and also the `EndToEndId`s or, without those, the settlement dates.
    ///
    /// Version 0.2.0 recorded no date, and left no claim for a second payment under a `TxId`. So a `TxId`
    /// that it has used is reused only with `is_unpaid_before_upgrade`.
    pub fn has_reused_reference(
        &self,
        first: &Transaction,
        is_unpaid_before_upgrade: bool,
    ) -> bool {
        let (own, Some(other)) = (&*self.details, first.get_details()) else {
            return false;
        };
        let own_date = get_attribute(own, SETTLEMENT_DATE_ATTRIBUTE).unwrap_or_default();
        let has_other_date = match get_attribute(other, SETTLEMENT_DATE_ATTRIBUTE) {
            Some(other_date) => compare_ids(own_date, other_date).unwrap_or(false),
            None if is_unpaid_before_upgrade && is_undated_message(other) => true,
            None => return false,
        };
        self.is_reference_reusable
            && (own.uetr.zip(other.uetr)).is_some_and(|(own, other)| own != other)
            && compare_ids(&own.end_to_end_id, &other.end_to_end_id).unwrap_or(has_other_date)
    }

    /// Replaces the reference by one that claims the `TxId` within its `EndToEndId` or settlement date.
    pub fn qualify_reference(&mut self) {
        let details = &mut *self.details;
        let Some(reference) = details.reference.take() else {
            return;
        };
        let scope = match details.end_to_end_id.as_str() {
            "" => get_attribute(details, SETTLEMENT_DATE_ATTRIBUTE).unwrap_or_default(),
            end_to_end_id => end_to_end_id,
        };
        details.reference = Some(derive_reference("txid", &encode(&(&reference, scope))));
        (details.attributes).push((REUSED_REFERENCE_ATTRIBUTE.to_owned(), reference.to_string()));
        self.is_reference_reusable = false;
    }
}

/// Returns the `EndToEndId` and the settlement date, within which a reused `TxId` is unique.
fn get_reference_scope(details: &PaymentDetails) -> (&str, Option<&str>) {
    let date = get_attribute(details, SETTLEMENT_DATE_ATTRIBUTE);
    (&details.end_to_end_id, date)
}

pub fn get_attribute<'a>(details: &'a PaymentDetails, name: &str) -> Option<&'a str> {
    let attribute = details.attributes.iter().find(|(other, _)| other == name);
    attribute.map(|(_, text)| text.as_str())
}

/// Returns whether `details` are those of a pacs.008 transaction that version 0.2.0 sent.
pub fn is_undated_message(details: &PaymentDetails) -> bool {
    get_attribute(details, SETTLEMENT_DATE_ATTRIBUTE).is_none()
        && get_attribute(details, SOURCE_ATTRIBUTE)
            .is_some_and(|source| source.starts_with("message "))
}

/// Returns the details without the ids, the agents and the provenance, which a resending may change.
fn extract_content(details: &PaymentDetails) -> ([&str; 3], Vec<&(String, String)>) {
    const PROVENANCE: [&str; 4] = [
        SOURCE_ATTRIBUTE,
        REUSED_REFERENCE_ATTRIBUTE,
        SETTLEMENT_DATE_ATTRIBUTE,
        INSTRUCTION_ID_ATTRIBUTE,
    ];
    let texts = [
        &details.end_to_end_id,
        &details.debtor_name,
        &details.creditor_name,
    ];
    let attributes =
        (details.attributes.iter()).filter(|(name, _)| !PROVENANCE.contains(&name.as_str()));
    (texts.map(String::as_str), attributes.collect())
}

impl<'a> FirstOutcome<'a> {
    pub fn from_receipt(receipt: &'a SettlementReceipt) -> Self {
        Self {
            transaction: &receipt.transaction,
            outcome: receipt.proof.outcome,
            height: receipt.proof.header.height,
            timestamp_ms: receipt.proof.header.timestamp_ms,
        }
    }

    pub fn describe_outcome(&self, genesis: &Genesis) -> String {
        format!(
            "{}, {} at {}: {:.MAX_DESCRIPTION_CHARS$}",
            describe_claims(self.transaction),
            describe_outcome(self.outcome),
            format_timestamp(self.timestamp_ms),
            describe_transaction(genesis, self.transaction),
        )
    }
}
