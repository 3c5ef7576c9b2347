//! A row's payment, and what became of it.

use vatrena_payment_file::Refusal;
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Genesis, Height, Operation, Outcome, PaymentDetails,
    SettlementReceipt, Transaction,
};

use crate::describe::{describe_claims, describe_outcome, describe_transaction};
use crate::output::format_timestamp;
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
    pub status: Status,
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
    },
    /// The row's identity belongs to the payment described here. That is another payment, or an equal
    /// one of which it is unknown whether the row means it. The row moved nothing.
    Duplicate(Box<str>),
}

impl Status {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Final { .. })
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
    /// The sequence of a row that has ids too, under which version 0.1.0 may have paid it.
    pub legacy_sequence: Option<u64>,
    pub date_digits: Option<[i16; 3]>,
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

    /// Returns whether `transaction` moves the same amount between the same accounts, with the same text.
    pub fn has_same_transfer(&self, transaction: &Transaction) -> bool {
        let (instruction, body) = (self.get_instruction(), transaction.get_body());
        (body.payer, body.operation, transaction.get_remittance())
            == (
                instruction.payer,
                instruction.operation,
                instruction.remittance,
            )
    }

    /// Returns the status of this payment, given that `first` has consumed one of its claims.
    ///
    /// The outcome is this payment's only if the content is equal and the claim cannot be a
    /// coincidence: it is a UETR, or both come from one source. Two files may well number their rows alike.
    pub fn classify_outcome(&self, genesis: &Genesis, first: &FirstOutcome) -> Status {
        let is_same_payment = self.has_same_transfer(first.transaction)
            && first.transaction.get_details().is_some_and(|other| {
                *other == *self.details
                    || other.uetr.is_some()
                        && remove_provenance(other) == remove_provenance(&self.details)
            });
        if is_same_payment {
            return first.convert_to_status();
        }
        let subject = match self.has_same_transfer(first.transaction) {
            true => "an equal payment from another file, or with other details",
            false => "another payment",
        };
        Status::Duplicate(
            format!(
                "already used by {subject}: {}",
                first.describe_outcome(genesis)
            )
            .into(),
        )
    }

    /// Returns whether `first` has this payment's `TxId`, but is evidently another payment: it has
    /// another UETR and another content.
    pub fn has_reused_reference(&self, first: &Transaction) -> bool {
        let uetrs = (self.details.uetr).zip(first.get_details().and_then(|details| details.uetr));
        self.is_reference_reusable
            && self.details.reference.is_some()
            && uetrs.is_some_and(|(own, other)| own != other)
            && !self.has_same_transfer(first)
    }

    /// Leaves the UETR as the only identity.
    pub fn demote_reference(&mut self) {
        let reference = self.details.reference.take();
        let attribute =
            reference.map(|text| (REUSED_REFERENCE_ATTRIBUTE.to_owned(), text.to_string()));
        self.details.attributes.extend(attribute);
    }
}

/// Removes what may change when a payment is sent again under its UETR.
fn remove_provenance(details: &PaymentDetails) -> PaymentDetails {
    let mut details = details.clone();
    details.reference = None;
    (details.attributes)
        .retain(|(name, _)| name != SOURCE_ATTRIBUTE && name != REUSED_REFERENCE_ATTRIBUTE);
    details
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

    /// Returns the status of a row that is this very payment.
    pub fn convert_to_status(&self) -> Status {
        Status::Final {
            outcome: self.outcome,
            height: self.height,
            is_repeated: true,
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
