//! A payment, the transactions that a client signs for it, and its comparison with a stored transaction.

use vatrena_payload::{Payload, is_content_attribute};
use vatrena_payment_file::{
    CSV_DATE_ATTRIBUTE, DATE_READING_SEPARATOR, SETTLEMENT_DATE_ATTRIBUTE, is_equivalent_text,
};
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Day, Digest, Genesis, IdNamespace, MessageSigner, Operation,
    PaymentDetails, PaymentId, ReasonCode, Rules, Transaction, TransactionBody, TransactionError,
    Uetr, ValidatorIndex,
};

use crate::{PaymentKind, legacy};

/// The attribute that names the message, the batch or the file of a payment.
pub(crate) const SOURCE_ATTRIBUTE: &str = "source";

/// What precedes the `MsgId` in that attribute.
pub(crate) const MESSAGE_SOURCE_PREFIX: &str = "message ";

/// The clear attribute by which a `Void` records that it stands for an instant payment.
const INSTANT_ATTRIBUTE: (&str, &str) = ("PmtTpInf/LclInstrm/Cd", "INST");

/// The accounts and the amount of a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transfer {
    pub payer: AccountId,
    pub payee: AccountId,
    pub currency: CurrencyCode,
    /// In minor units.
    pub amount: u64,
}

impl Transfer {
    /// Returns `None` unless the operation is of a [`PaymentKind`].
    pub fn from_transaction(transaction: &Transaction) -> Option<Self> {
        PaymentKind::from_transaction(transaction).map(|(_, transfer)| transfer)
    }

    /// Returns whether one message can yield both transfers: settlement between agents replaces a customer's
    /// account by that of its bank.
    fn may_be_settled_by(self, other: Self, genesis: &Genesis) -> bool {
        let is_bank = |account| genesis.find_settling_member(account).is_some();
        let may_match = |own, other| own == other || is_bank(own) != is_bank(other);
        (self.currency, self.amount) == (other.currency, other.amount)
            && [self, other]
                .iter()
                .any(|transfer| is_bank(transfer.payer) && is_bank(transfer.payee))
            && may_match(self.payer, other.payer)
            && may_match(self.payee, other.payee)
    }

    pub fn to_operation(self) -> Operation {
        Operation::Pay {
            payee: self.payee,
            currency: self.currency,
            amount: self.amount,
        }
    }
}

/// A transfer from or to the settlement account of an agent that the directory does not list. It may have listed
/// that agent at an earlier attempt.
#[derive(Debug, Clone, Copy)]
pub struct UnresolvedTransfer {
    /// `None` stands for the settlement account of the debtor agent.
    pub payer: Option<AccountId>,
    /// `None` stands for the settlement account of the creditor agent.
    pub payee: Option<AccountId>,
    pub currency: CurrencyCode,
    pub amount: u64,
}

/// What a sender asks for. Any number of attempts can be signed for it.
#[derive(Debug, Clone, Default)]
pub struct Payment {
    /// `details` must have its namespace and, if it follows a payment, that original.
    pub kind: PaymentKind,
    /// `None` if an account, the amount or the currency is invalid.
    pub transfer: Option<Transfer>,
    /// What is known of a `transfer` that is `None`.
    pub unresolved_transfer: Option<Box<UnresolvedTransfer>>,
    /// Whether it is a row of a file or of a pacs.008. A row states all of its details and its batch id, whereas
    /// the repetition of a single payment may omit them.
    pub is_row: bool,
    pub remittance: Box<str>,
    /// The ids, the business date, and the details for the payee's bank.
    pub details: Box<PaymentDetails>,
    /// Identifies a payment without ids.
    pub sequence: Option<u64>,
    /// Whether the payee is the settlement account of the creditor agent, which a new directory can change.
    pub is_payee_derived: bool,
    /// The member to which the payload is encrypted. The sender looks it up if it is `None`.
    pub payee_member: Option<ValidatorIndex>,
    /// The ISO 20022 elements that the payment came from, for the payee's bank. A resending may change them.
    pub document: Box<str>,
}

/// The fields in which two signed copies of a payment differ, and their network.
#[derive(Debug, Clone, Copy)]
pub struct Attempt {
    pub chain_id: Digest,
    pub expires_at_ms: u64,
    /// Must be random: it keeps readers of the transaction id from testing guesses of the content.
    pub nonce: [u8; 16],
}

impl Attempt {
    /// Signs `operation`, an `Accept` or a `Reject`, for `payee`, a customer of `member`. Each attempt has its own id.
    pub fn sign_answer(
        self,
        (member, payee): (ValidatorIndex, AccountId),
        operation: Operation,
        business_date: Day,
        key: &impl MessageSigner,
    ) -> Result<Transaction, TransactionError> {
        let details = PaymentDetails {
            member,
            namespace: IdNamespace::Answer,
            uetr: Some(Uetr::from_random_bytes(self.nonce)),
            business_date: Some(business_date),
            ..PaymentDetails::default()
        };
        Transaction::sign_with_ids(
            self.create_body(payee, operation, key),
            &details,
            self.nonce,
            &[],
            key,
        )
    }

    fn create_body(
        &self,
        payer: AccountId,
        operation: Operation,
        key: &impl MessageSigner,
    ) -> TransactionBody {
        TransactionBody {
            chain_id: self.chain_id,
            key: key.get_public_key(),
            payer,
            sequence: 0,
            expires_at_ms: self.expires_at_ms,
            operation,
        }
    }
}

impl Payment {
    /// Creates a payment that the ids in `details` identify.
    pub fn new(transfer: Transfer, details: PaymentDetails, remittance: &str) -> Self {
        Self {
            transfer: Some(transfer),
            remittance: remittance.into(),
            details: details.into(),
            ..Self::default()
        }
    }

    /// Returns what `transaction` asks for. A `Void` has no transfer.
    pub fn from_transaction(transaction: &Transaction) -> Self {
        Self {
            kind: PaymentKind::from_transaction(transaction)
                .map(|(kind, _)| kind)
                .unwrap_or_default(),
            transfer: Transfer::from_transaction(transaction),
            is_row: transaction.get_details().is_some_and(|details| {
                let has_attribute = |name| get_attribute(details, name).is_some();
                has_attribute(SOURCE_ATTRIBUTE) || has_attribute(CSV_DATE_ATTRIBUTE)
            }),
            remittance: String::from_utf8_lossy(transaction.get_remittance()).into(),
            details: transaction
                .get_details()
                .cloned()
                .unwrap_or_default()
                .into(),
            sequence: (!transaction.has_ids()).then_some(transaction.get_body().sequence),
            document: transaction.get_document().into(),
            ..Self::default()
        }
    }

    pub fn has_ids(&self) -> bool {
        let details = &self.details;
        details.uetr.is_some() || details.reference.is_some() || details.instruction_id.is_some()
    }

    /// Returns the encoded size of the details, the remittance and the document.
    pub fn measure_payload_bytes(&self) -> usize {
        borsh::object_length(&self.details).expect("the details fit in memory")
            + self.remittance.len()
            + self.document.len()
    }

    /// Returns what only the two members may read.
    pub fn get_payload(&self) -> Payload<'_> {
        Payload {
            details: &self.details,
            remittance: self.remittance.as_bytes(),
            document: &self.document,
        }
    }

    /// Returns the payment that is signed in place of this one. `details` have its encrypted payload.
    #[must_use]
    pub fn replace_payload(&self, details: PaymentDetails) -> Self {
        Self {
            details: details.into(),
            remittance: Box::default(),
            document: Box::default(),
            unresolved_transfer: None,
            ..*self
        }
    }

    /// Iterates over the sequence or the ids.
    pub fn iter_claims(&self) -> impl Iterator<Item = Claim> + use<> {
        let (namespace, member) = (self.details.namespace, self.details.member);
        let sequence = self.transfer.zip(self.sequence);
        let sequence =
            sequence.map(|(Transfer { payer, .. }, sequence)| Claim::Sequence { payer, sequence });
        let ids = self.details.iter_ids();
        ids.map(move |id| Claim::from_id(namespace, member, id))
            .chain(sequence)
    }

    /// Lists the claims under which another transaction may have one of the payment's UUIDs as text.
    pub fn list_encoding_claims(&self, rules: Rules) -> Vec<Claim> {
        let (namespace, member) = (self.details.namespace, self.details.member);
        let uuids = self
            .details
            .iter_ids()
            .filter_map(|id| match normalize_id(&id) {
                PaymentId::Uetr(uuid) => rules.may_have_text_claim(&uuid).then_some(uuid),
                PaymentId::Reference(_) => None,
            });
        let texts = uuids.flat_map(|uuid| uuid.list_references());
        Vec::from_iter(
            texts.map(|text| Claim::from_id(namespace, member, PaymentId::Reference(text))),
        )
    }

    /// Lists the further claims that protocol version 3 probes for the payment's UUIDs of another version than 4.
    pub fn list_nonstandard_uuid_claims(&self) -> Vec<Claim> {
        let (namespace, member) = (self.details.namespace, self.details.member);
        let own_ids = Vec::from_iter(self.details.iter_ids());
        let uuids = own_ids.iter().filter_map(|id| match normalize_id(id) {
            PaymentId::Uetr(uuid) => (!uuid.is_standard()).then_some(uuid),
            PaymentId::Reference(_) => None,
        });
        let ids = uuids.flat_map(|uuid| {
            let references = uuid.list_references().map(PaymentId::Reference);
            references.into_iter().chain([PaymentId::Uetr(uuid)])
        });
        Vec::from_iter(
            ids.filter(|id| !own_ids.contains(id))
                .map(|id| Claim::from_id(namespace, member, id)),
        )
    }

    /// Signs the transaction that pays, with the payload as it is. `key` is the payer's.
    pub fn sign_payment(
        &self,
        attempt: Attempt,
        key: &impl MessageSigner,
    ) -> Result<Transaction, TransactionError> {
        let transfer = self.transfer.ok_or(TransactionError::Inconsistent(
            "the payment has no transfer",
        ))?;
        let body = attempt.create_body(transfer.payer, self.kind.create_operation(transfer), key);
        let remittance = self.remittance.as_bytes();
        match (self.sequence, self.has_ids()) {
            (None, true) => {
                Transaction::sign_with_ids(body, &self.details, attempt.nonce, remittance, key)
            }
            (Some(sequence), false) => {
                let details = PaymentDetails {
                    business_date: None,
                    ..*self.details.clone()
                };
                let body = TransactionBody { sequence, ..body };
                Transaction::sign_with_nonce(body, Some(&details), attempt.nonce, remittance, key)
            }
            _ => Err(TransactionError::Inconsistent(
                "a payment needs either ids or a sequence",
            )),
        }
    }

    /// Signs the transaction that claims the ids and moves nothing. `signer` is any customer of the
    /// payment's member, and `text` explains `reason`.
    pub fn sign_void(
        &self,
        signer: AccountId,
        (reason, text): (ReasonCode, &str),
        attempt: Attempt,
        key: &impl MessageSigner,
    ) -> Result<Transaction, TransactionError> {
        let (name, value) = INSTANT_ATTRIBUTE;
        let is_instant = matches!(self.kind, PaymentKind::Instant { .. });
        let details = PaymentDetails {
            attributes: Vec::from_iter(is_instant.then(|| (name.to_owned(), value.to_owned()))),
            member: self.details.member,
            namespace: self.details.namespace,
            uetr: self.details.uetr,
            reference: self.details.reference.clone(),
            instruction_id: self.details.instruction_id.clone(),
            business_date: self.details.business_date,
            ..PaymentDetails::default()
        };
        let body = attempt.create_body(signer, Operation::Void { reason }, key);
        Transaction::sign_with_ids(body, &details, attempt.nonce, text.as_bytes(), key)
    }

    /// Returns whether `transaction` has the id fields and the business date that this payment signs.
    pub fn has_same_identity(&self, transaction: &Transaction) -> bool {
        let own = &self.details;
        transaction.is_version_6()
            && transaction.get_business_date() == own.business_date
            && transaction.get_payment_header().is_some_and(|other| {
                own.namespace == other.namespace
                    && (own.member, own.uetr, &own.reference, &own.instruction_id)
                        == (
                            other.member,
                            other.uetr,
                            &other.reference,
                            &other.instruction_id,
                        )
            })
    }

    /// Returns whether `transaction` could be this payment, if it has settled.
    pub fn may_be_paid_by(&self, transaction: &Transaction, genesis: &Genesis) -> bool {
        let Some(own) = self.transfer else {
            return true;
        };
        let other = Transfer::from_transaction(transaction)
            .filter(|_| transaction.get_original().is_none());
        self.has_same_transfer(transaction)
            || self.follows_reused_id(transaction)
            || other.is_some_and(|other| own.may_be_settled_by(other, genesis))
    }

    /// Returns whether `transaction` follows another payment than this does, but one with an equal id, of any member. A
    /// sender finds the original by its id and its agent, so a resending gets another payment once the id has expired
    /// or the agent has moved.
    fn follows_reused_id(&self, transaction: &Transaction) -> bool {
        let originals = self
            .details
            .original
            .as_deref()
            .zip(transaction.get_original());
        originals.is_some_and(|(own, other)| {
            let (own, other) = (&own.transaction, &other.transaction);
            let own_ids = own
                .get_payment_header()
                .into_iter()
                .flat_map(|header| header.iter_ids());
            own.get_id() != other.get_id() && has_any_id(other, own_ids)
        })
    }

    /// Returns whether `transaction` moves or reserves the same amount between the same accounts, and follows
    /// the same payment, if any.
    pub fn has_same_transfer(&self, transaction: &Transaction) -> bool {
        let own = self.transfer.or_else(|| self.resolve_transfer(transaction));
        let Some((own, other)) = own.zip(Transfer::from_transaction(transaction)) else {
            return false;
        };
        let [own_original, other_original] =
            [self.details.original.as_deref(), transaction.get_original()]
                .map(|original| Some(original?.transaction.get_id()));
        if own_original != other_original {
            return false;
        }
        let has_same_agent = || {
            let header = transaction.get_payment_header();
            header.is_some_and(|header| header.creditor_agent == self.details.creditor_agent)
        };
        own == other
            || self.is_payee_derived
                && has_same_agent()
                && Transfer {
                    payee: other.payee,
                    ..own
                } == other
    }

    /// Completes the unresolved transfer with the accounts that `transaction` has under the same agents.
    fn resolve_transfer(&self, transaction: &Transaction) -> Option<Transfer> {
        let own = self.unresolved_transfer.as_deref()?;
        let (header, other) = (
            transaction.get_payment_header()?,
            Transfer::from_transaction(transaction)?,
        );
        let resolve_account = |account, own_agent: &Option<_>, agent: &Option<_>| {
            (agent.is_some() && own_agent == agent).then_some(account)
        };
        let details = &self.details;
        Some(Transfer {
            payer: own.payer.or_else(|| {
                resolve_account(other.payer, &details.debtor_agent, &header.debtor_agent)
            })?,
            payee: own.payee.or_else(|| {
                resolve_account(other.payee, &details.creditor_agent, &header.creditor_agent)
            })?,
            currency: own.currency,
            amount: own.amount,
        })
    }

    /// Returns whether `transaction` has this transfer, remittance and details. Ids, agents, dates and the
    /// source are no content, since a resending may change them. A derived payee may differ only in a rerun of one message.
    /// A detail that a single payment omits is not compared.
    pub(crate) fn has_same_content(&self, transaction: &Transaction) -> bool {
        let no_details = PaymentDetails::default();
        let [own, other] = [
            &self.details,
            transaction.get_details().unwrap_or(&no_details),
        ];
        let is_exact = self.transfer == Transfer::from_transaction(transaction);
        let has_same_text = |own: &[u8], other: &[u8]| {
            is_equivalent_text(own, other) || own.is_empty() && !self.is_row
        };
        let texts = [
            (&own.end_to_end_id, &other.end_to_end_id),
            (&own.debtor_name, &other.debtor_name),
            (&own.creditor_name, &other.creditor_name),
        ];
        let has_same_kind = |kind| {
            self.kind.is_equivalent(kind)
                || self.kind.get_reason() == Some(ReasonCode::NARRATIVE)
                    && legacy::has_proprietary_reason(&self.document, kind)
        };
        self.has_same_transfer(transaction)
            && PaymentKind::from_transaction(transaction).is_some_and(|(kind, _)| has_same_kind(kind))
            && (is_exact
                || self.has_same_identity(transaction) && self.has_compatible_source(transaction))
            // An unreadable payload equals only itself.
            && own.sealed_payload == other.sealed_payload
            && has_same_text(self.remittance.as_bytes(), transaction.get_remittance())
            && texts.iter().all(|(own, other)| has_same_text(own.as_bytes(), other.as_bytes()))
            && (iter_content_attributes(own).eq(iter_content_attributes(other))
                || iter_content_attributes(own).next().is_none() && !self.is_row)
    }

    /// Returns whether `transaction` has this payment's source and CSV date, as far as this payment has them.
    pub(crate) fn has_compatible_source(&self, transaction: &Transaction) -> bool {
        [SOURCE_ATTRIBUTE, CSV_DATE_ATTRIBUTE]
            .into_iter()
            .all(|name| {
                let other = transaction
                    .get_details()
                    .and_then(|details| get_attribute(details, name));
                get_attribute(&self.details, name).is_none_or(|own| Some(own) == other)
            })
    }

    /// Returns whether `transaction` is of this payment's batch, or like it of none. A single payment may repeat a
    /// row of any batch.
    pub(crate) fn has_same_batch(&self, transaction: &Transaction) -> bool {
        let own = find_batch_source(&self.details);
        own == transaction.get_details().and_then(find_batch_source)
            || own.is_none() && !self.is_row
    }

    /// Returns whether each CSV date of this payment has a reading among those of `transaction`, if that has any.
    /// Only the earliest one is the business date.
    pub(crate) fn has_same_row_dates(&self, transaction: &Transaction) -> bool {
        let other_dates = transaction
            .get_details()
            .into_iter()
            .flat_map(iter_row_dates);
        let other_readings =
            Vec::from_iter(other_dates.flat_map(|date| date.split(DATE_READING_SEPARATOR)));
        other_readings.is_empty()
            || iter_row_dates(&self.details).all(|date| {
                date.split(DATE_READING_SEPARATOR)
                    .any(|reading| other_readings.contains(&reading))
            })
    }

    pub(crate) fn set_source(&mut self, source: String) {
        let attributes = &mut self.details.attributes;
        attributes.retain(|(name, _)| name != SOURCE_ATTRIBUTE);
        attributes.reserve_exact(1);
        attributes.push((SOURCE_ATTRIBUTE.to_owned(), source));
    }
}

/// Releases before 0.6.0 appended the digest of the title to the source.
fn find_batch_source(details: &PaymentDetails) -> Option<&str> {
    let source = get_attribute(details, SOURCE_ATTRIBUTE)?.split(' ').next();
    source.filter(|source| source.starts_with("batch-"))
}

fn iter_row_dates(details: &PaymentDetails) -> impl Iterator<Item = &str> {
    let attributes = details.attributes.iter();
    attributes.filter_map(|(name, text)| (name == CSV_DATE_ATTRIBUTE).then_some(text.as_str()))
}

/// Returns whether `transaction` is the `Void` of an instant payment.
pub(crate) fn is_instant_void(transaction: &Transaction) -> bool {
    let (name, value) = INSTANT_ATTRIBUTE;
    matches!(transaction.get_body().operation, Operation::Void { .. })
        && (transaction.get_details())
            .is_some_and(|details| get_attribute(details, name) == Some(value))
}

/// Returns `id` in a form that is equal for all encodings of a UUID, of any version.
pub(crate) fn normalize_id(id: &PaymentId) -> PaymentId {
    match id {
        PaymentId::Reference(text) => text
            .parse_uuid()
            .map_or_else(|| id.clone(), PaymentId::Uetr),
        PaymentId::Uetr(_) => id.clone(),
    }
}

/// Returns whether `transaction` has one of `ids`, whichever member it is of.
pub(crate) fn has_any_id(
    transaction: &Transaction,
    mut ids: impl Iterator<Item = PaymentId>,
) -> bool {
    transaction.get_payment_header().is_some_and(|header| {
        ids.any(|id| transaction.has_claim(&Claim::from_id(header.namespace, header.member, id)))
    })
}

fn iter_content_attributes(details: &PaymentDetails) -> impl Iterator<Item = &(String, String)> {
    details
        .attributes
        .iter()
        .filter(|(name, _)| is_content_attribute(name))
}

pub(crate) fn get_attribute<'a>(details: &'a PaymentDetails, name: &str) -> Option<&'a str> {
    let attribute = details.attributes.iter().find(|(other, _)| other == name);
    attribute.map(|(_, text)| text.as_str())
}

/// Returns the `MsgId` in the source of `details`, which the time of its creation may follow.
pub(crate) fn find_message_id(details: &PaymentDetails) -> Option<&str> {
    let source = get_attribute(details, SOURCE_ATTRIBUTE)?.strip_prefix(MESSAGE_SOURCE_PREFIX)?;
    let is_time = |text: &str| text.ends_with('Z') && text.contains(':');
    Some(
        source
            .rsplit_once(' ')
            .filter(|(_, time)| is_time(time))
            .map_or(source, |(id, _)| id),
    )
}

/// Returns the business date of `details`, or else the unambiguous date in their attributes.
pub(crate) fn find_stated_date(details: &PaymentDetails) -> Option<Day> {
    details
        .business_date
        .or_else(|| find_attribute_date(details))
}

pub(crate) fn find_attribute_date(details: &PaymentDetails) -> Option<Day> {
    let parse_attribute = |name| get_attribute(details, name)?.parse().ok();
    parse_attribute(SETTLEMENT_DATE_ATTRIBUTE).or_else(|| parse_attribute(CSV_DATE_ATTRIBUTE))
}
