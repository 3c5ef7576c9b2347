//! A row's payment, and what became of it.

use std::borrow::Cow;
use std::fmt::Display;

use vatrena_payment_file::{
    INSTRUCTION_ID_ATTRIBUTE, REUSED_REFERENCE_ATTRIBUTE, Refusal, SETTLEMENT_DATE_ATTRIBUTE,
    Transfer,
};
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Digest, Genesis, Height, Operation, Outcome, PaymentDetails,
    PaymentId, SettlementReceipt, Transaction, ValidatorIndex, encode,
};

use super::identity::derive_reference;
use super::instruction_ids::is_refused;
use super::source_salts::EarlierSources;
use crate::added_ids::{AddedIds, parse_original_id};
use crate::describe::{describe_claims, describe_outcome, describe_transaction};
use crate::output::format_timestamp;
use crate::session::Instruction;

/// The attribute that names the file or the message of a payment.
pub const SOURCE_ATTRIBUTE: &str = "source";
/// What precedes the digest of a title in a source, and in the subject of a batch id.
pub const TITLE_PREFIX: &str = " title-";
/// What precedes the digest of the ignored cells, which ends a source.
pub const IGNORED_CELLS_PREFIX: &str = " cells-";
const MAX_DESCRIPTION_CHARS: usize = 200;

/// One row of a file.
#[derive(Debug)]
pub struct Entry {
    pub line: u64,
    /// `None` only if the row is refused.
    pub payment: Option<Payment>,
    /// What a refused row without a payment asks for, if it is legible.
    pub unresolved_transfer: Option<Box<UnresolvedTransfer>>,
    pub status: Status,
}

#[derive(Debug)]
pub struct UnresolvedTransfer {
    pub transfer: Transfer,
    /// The members at which it can have been paid.
    pub members: Vec<ValidatorIndex>,
    /// Whether the row states no payer, and no payee, as opposed to an invalid one.
    pub lacks_accounts: [bool; 2],
}

impl Entry {
    pub fn is_unsent(&self) -> bool {
        self.status == Status::NotSent
    }

    /// Returns whether the row would be sent or rejected without a receipt of its own. An earlier run may have
    /// paid it in either case, since the checks of a row and of its ids depend on the version and on the date.
    pub fn is_unsent_or_refused(&self) -> bool {
        self.is_unsent() || is_refused(self)
    }

    /// Keeps the row from being sent, and from being reported as rejected, since it may have been paid.
    pub fn withhold_row(&mut self, mut description: String) {
        if let Some(reason) = self.status.get_reason() {
            description += &format!("; it is also invalid: {reason}");
        }
        self.status = Status::Duplicate(Duplication::Possible, description.into());
    }

    pub fn get_details(&self) -> Option<&PaymentDetails> {
        match &self.payment {
            Some(payment) => Some(&payment.details),
            None => (self.unresolved_transfer.as_ref()?.transfer.details).as_deref(),
        }
    }

    pub fn get_details_mut(&mut self) -> Option<&mut PaymentDetails> {
        match &mut self.payment {
            Some(payment) => Some(&mut payment.details),
            None => (self.unresolved_transfer.as_mut()?.transfer.details).as_deref_mut(),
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
        /// The transaction of the receipt.
        transaction_id: Digest,
        /// Whether another run obtained the outcome.
        is_repeated: bool,
        /// The ids that it lacked when it settled, if there are any.
        added_ids: Option<Box<AddedIds>>,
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
    /// The row may have been paid, so it is neither settled nor rejected. It keeps its unused ids, since
    /// the sender can show that it is new.
    Possible,
    /// It may be the row's payment, and shares an id with it. No later run pays any id of the row.
    PossibleOriginal(Box<AddedIds>),
}

impl Duplication {
    pub fn from_added_ids(added_ids: Option<AddedIds>) -> Self {
        added_ids.map_or(Self::Possible, |ids| Self::PossibleOriginal(ids.into()))
    }
}

impl Status {
    /// Returns the status of a row that `subject` may be a version of.
    pub fn from_version(added_ids: Option<AddedIds>, subject: impl Display) -> Self {
        let description =
            format!("{subject}; if this one is another payment, replace each of its ids");
        Self::Duplicate(Duplication::from_added_ids(added_ids), description.into())
    }

    pub fn is_final(&self) -> bool {
        matches!(self, Self::Final { .. })
    }

    /// Returns whether the row has settled, or is withheld since it may have.
    pub fn may_be_paid(&self) -> bool {
        matches!(
            self,
            Self::Final {
                outcome: Outcome::Settled,
                ..
            } | Self::Duplicate(Duplication::Possible | Duplication::PossibleOriginal(_), _)
        )
    }

    /// Returns the ids that must be reserved before the row is reported.
    pub fn get_added_ids(&self) -> Option<&AddedIds> {
        match self {
            Self::Final { added_ids, .. } => added_ids.as_deref(),
            Self::Duplicate(Duplication::PossibleOriginal(added_ids), _) => Some(added_ids),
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
    /// Whether each account is the agent's settlement account by today's directory, since the row names none.
    pub has_derived_payer: bool,
    pub has_derived_payee: bool,
    /// Whether a payment with this one's source, but with another title or none, is from the same file.
    pub accepts_any_title: bool,
    /// The other sources that a run of this file may have signed: with other header notes, another salt or none.
    pub earlier_sources: EarlierSources,
    /// The id of another row of the file, for which this withheld row reserves its `InstrId`.
    pub original_id: Option<Box<PaymentId>>,
    /// Whether it reserves its UETRs, and is sent, after the rows that are not deferred.
    pub is_deferred: bool,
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

    /// Returns whether `first` differs from this transfer only in accounts that are invalid IBANs, which
    /// version 0.2.0 accepted.
    fn may_correct_accounts(&self, first: &Transaction) -> bool {
        let body = first.get_body();
        let Operation::Pay {
            payee,
            currency,
            amount,
        } = body.operation
        else {
            return false;
        };
        (currency, amount) == (self.currency, self.amount)
            && [(self.payer, body.payer), (self.payee, payee)]
                .iter()
                .all(|(own, other)| own == other || other.check_normal_form().is_err())
    }

    /// Returns this payment as it was sent in `first`, if the directory has moved one of its agents since.
    fn restore_accounts(&self, genesis: &Genesis, first: &Transaction) -> Option<Self> {
        let (body, own, other) = (first.get_body(), &self.details, first.get_details()?);
        let restores_payer = self.has_derived_payer && own.debtor_agent == other.debtor_agent;
        let restores_payee = self.has_derived_payee && own.creditor_agent == other.creditor_agent;
        let Operation::Pay { payee, .. } = body.operation else {
            return None;
        };
        let is_settlement_account = |account| genesis.find_settling_member(account).is_some();
        let payer = if restores_payer && is_settlement_account(body.payer) {
            body.payer
        } else {
            self.payer
        };
        let payee = if restores_payee && is_settlement_account(payee) {
            payee
        } else {
            self.payee
        };
        ((payer, payee) != (self.payer, self.payee)).then(|| Self {
            payer,
            payee,
            ..self.clone()
        })
    }

    /// Returns the status of this payment, given that `first` has one of its ids.
    pub fn classify_outcome(&self, genesis: &Genesis, first: &FirstOutcome) -> Status {
        if let Some(payment) = self.restore_accounts(genesis, first.transaction) {
            return payment.classify_outcome(genesis, first);
        }
        let (instruction, other) = (self.get_instruction(), first.transaction.get_details());
        if let Some(cause) = instruction.describe_partial_cancellation(first.transaction) {
            return Status::Duplicate(Duplication::Possible, cause.into());
        }
        if instruction.is_cancelled_by(first.transaction) {
            return Status::Final {
                outcome: Outcome::Expired,
                height: first.height,
                transaction_id: first.transaction.get_id(),
                is_repeated: true,
                added_ids: None,
            };
        }
        let added_ids = instruction.list_added_ids(first.transaction);
        if self.has_same_transfer(first.transaction)
            && first.transaction.get_remittance() == self.remittance.as_bytes()
            && other.is_some_and(|other| self.is_repetition(other))
        {
            let is_reserving =
                |added: &AddedIds| first.outcome == Outcome::Settled && !added.ids.is_empty();
            return Status::Final {
                outcome: first.outcome,
                height: first.height,
                transaction_id: first.transaction.get_id(),
                is_repeated: true,
                added_ids: added_ids.filter(is_reserving).map(Box::new),
            };
        }
        let description = first.describe_outcome(genesis);
        let is_reservation = parse_original_id(first.transaction).is_some();
        // Version 0.2.0 paid a further transaction with a TxId under its UETR alone.
        let may_hide_payment = other.is_some_and(|other| {
            is_undated_message(other) && other.uetr.is_some() && other.uetr != self.details.uetr
        });
        // Whether `other` has the source of this payment, except that it lacks the part with `prefix`.
        let extends_source = |prefix, strip_part: fn(&str) -> &str| {
            self.iter_sources().any(|own| {
                let other = other.and_then(|other| get_attribute(other, SOURCE_ATTRIBUTE));
                own.contains::<&str>(prefix) && Some(strip_part(&own)) == other
            })
        };
        let subject = match instruction.may_be_version(first.transaction, first.outcome) {
            true if is_reservation => "a version of a payment, which may be this one",
            true if extends_source(IGNORED_CELLS_PREFIX, strip_ignored_cells) => {
                "a payment of a file with these rows, whose ignored columns are empty or not recorded, \
                 as by a version before 0.5.0 (if that was this file, rerun it without its ignored columns)"
            }
            true if extends_source(TITLE_PREFIX, strip_title) => {
                "a payment of a file with these rows, whose title is not recorded, as by version 0.4.0 \
                 with --ignore-title (if that was this file, rerun it without its title)"
            }
            true => {
                "an equal payment from another file, or with other details, which may be this one"
            }
            false if may_hide_payment => {
                "a payment of version 0.2.0, which may have paid this one under another UETR"
            }
            false
                if first.outcome == Outcome::Settled
                    && self.may_correct_accounts(first.transaction) =>
            {
                "a payment of this amount with an invalid IBAN, which may be this one"
            }
            false => {
                let (duplication, subject) =
                    match first.outcome == Outcome::Settled || is_reservation {
                        true => (Duplication::OtherSettled, "another payment"),
                        false => (Duplication::OtherRejected, "a rejected payment"),
                    };
                let text =
                    format!("already used by {subject}, so this one needs a new id: {description}");
                return Status::Duplicate(duplication, text.into());
            }
        };
        Status::from_version(
            added_ids,
            format_args!("already used by {subject}: {description}"),
        )
    }

    /// Returns the status of this payment, given that `first` settled with `id_name` as its reference.
    pub fn classify_substitute(
        &self,
        genesis: &Genesis,
        first: &FirstOutcome,
        id_name: &str,
    ) -> Status {
        let status = self.classify_outcome(genesis, first);
        if status.is_final() {
            return status;
        }
        Status::from_version(
            status.get_added_ids().cloned(),
            format_args!(
                "a payment without a TxId has its {id_name}, and may be this one: {}",
                first.describe_outcome(genesis)
            ),
        )
    }

    /// Iterates over the sources with which a run of this payment's file may have signed it.
    pub fn iter_sources(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (get_attribute(&self.details, SOURCE_ATTRIBUTE).into_iter())
            .map(Cow::from)
            .chain(self.earlier_sources.iter_sources())
    }

    /// Returns whether an equal transfer with the details `other`, and with one of this payment's ids, is
    /// this very payment. A UETR is unique by itself. Any other id may be a counter that starts again in
    /// each file, so it needs the same source, or an `EndToEndId` and the same settlement date.
    fn is_repetition(&self, other: &PaymentDetails) -> bool {
        let own = &*self.details;
        let [own_source, other_source] =
            [own, other].map(|details| get_attribute(details, SOURCE_ATTRIBUTE));
        let has_same_source = own_source == other_source
            || self
                .iter_sources()
                .any(|source| match self.accepts_any_title {
                    true => other_source.map(strip_title) == Some(strip_title(&source)),
                    false => other_source == Some(&*source),
                });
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

    /// Returns the reference under which versions 0.3.0 and 0.4.0 paid a pacs.008 transaction whose `TxId`
    /// was used: that `TxId` within the `EndToEndId` or the settlement date.
    pub fn derive_qualified_id(&self) -> Option<PaymentId> {
        let date = get_attribute(&self.details, SETTLEMENT_DATE_ATTRIBUTE)?;
        let scope = match self.details.end_to_end_id.as_str() {
            "" => date,
            end_to_end_id => end_to_end_id,
        };
        let content = encode(&(self.details.reference.as_ref()?, scope));
        Some(PaymentId::Reference(derive_reference("txid", &content)))
    }
}

fn strip_ignored_cells(source: &str) -> &str {
    (source.split_once(IGNORED_CELLS_PREFIX)).map_or(source, |(file, _)| file)
}

fn strip_title(source: &str) -> &str {
    source
        .split_once(TITLE_PREFIX)
        .map_or(source, |(file, _)| file)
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

#[cfg(test)]
mod tests {
    use vatrena_types::testing::{TestNetwork, get_euro, parse_account};

    use super::*;

    #[test]
    fn a_row_that_corrects_an_invalid_iban_of_its_payment_is_withheld() {
        const VALID_IBAN: &str = "DE89370400440532013000";
        const INVALID_IBAN: &str = "DE88370400440532013000";
        let network = TestNetwork::new(1);
        let create_payment = |[payer, payee]: [&str; 2], amount| Payment {
            payer: parse_account(payer),
            payee: parse_account(payee),
            currency: get_euro(),
            amount,
            remittance: "".into(),
            sequence: None,
            details: Box::new(PaymentDetails {
                reference: "INV-1".parse().ok(),
                ..PaymentDetails::default()
            }),
            has_derived_payer: false,
            has_derived_payee: false,
            accepts_any_title: false,
            earlier_sources: Default::default(),
            original_id: None,
            is_deferred: false,
        };
        for ([payer, payee], accounts, amount, is_withheld) in [
            (["alice", INVALID_IBAN], ["alice", VALID_IBAN], 1, true),
            ([INVALID_IBAN, "bob"], [VALID_IBAN, "bob"], 1, true),
            (["alice", INVALID_IBAN], ["alice", VALID_IBAN], 2, false),
            (["alice", INVALID_IBAN], ["carol", VALID_IBAN], 1, false),
            (["alice", VALID_IBAN], ["alice", "bob"], 1, false),
        ] {
            let payment = create_payment(accounts, amount);
            let first = FirstOutcome {
                transaction: &network.sign_detailed_payment(payer, payee, 1, &payment.details),
                outcome: Outcome::Settled,
                height: Height::default(),
                timestamp_ms: 0,
            };
            let status = payment.classify_outcome(&network.genesis, &first);
            assert!(matches!(status, Status::Duplicate(..)), "{status:?}");
            assert_eq!(status.may_be_paid(), is_withheld, "{status:?}");
        }
    }
}
