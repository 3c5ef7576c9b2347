//! A payment, the transactions that a client signs for it, and its comparison with a stored transaction.

use vatrena_payload::{Payload, is_content_attribute};
use vatrena_payment_file::{CSV_DATE_ATTRIBUTE, SETTLEMENT_DATE_ATTRIBUTE};
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Day, Digest, IdNamespace, MessageSigner, Operation,
    PaymentDetails, PaymentId, ReasonCode, Transaction, TransactionBody, TransactionError, Uetr,
    ValidatorIndex,
};

use crate::PaymentKind;

/// The attribute that names the message, the batch or the file of a payment.
pub(crate) const SOURCE_ATTRIBUTE: &str = "source";

/// What precedes the `MsgId` in that attribute.
pub(crate) const MESSAGE_SOURCE_PREFIX: &str = "message ";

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
    /// account by that of its bank, whose name ends with the currency.
    fn may_be_settled_by(self, other: Self) -> bool {
        let is_bank = |account: AccountId| {
            account
                .as_str()
                .rsplit_once('.')
                .is_some_and(|(_, suffix)| suffix == self.currency.as_str())
        };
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

/// What a sender asks for. Any number of attempts can be signed for it.
#[derive(Debug, Clone, Default)]
pub struct Payment {
    /// `details` must have its namespace and, if it follows a payment, that original.
    pub kind: PaymentKind,
    /// `None` if an account, the amount or the currency is invalid.
    pub transfer: Option<Transfer>,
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
        let details = PaymentDetails {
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
    pub fn may_be_paid_by(&self, transaction: &Transaction) -> bool {
        let Some(own) = self.transfer else {
            return true;
        };
        let other = Transfer::from_transaction(transaction)
            .filter(|_| transaction.get_original().is_none());
        self.has_same_transfer(transaction)
            || self.follows_reused_id(transaction)
            || other.is_some_and(|other| own.may_be_settled_by(other))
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
        let Some((own, other)) = self.transfer.zip(Transfer::from_transaction(transaction)) else {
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

    /// Returns whether `transaction` has this transfer, remittance and details. Ids, agents, dates and the
    /// source are no content, since a resending may change them. A derived payee may differ only in a rerun of one message.
    pub(crate) fn has_same_content(&self, transaction: &Transaction) -> bool {
        let no_details = PaymentDetails::default();
        let [own, other] = [
            &self.details,
            transaction.get_details().unwrap_or(&no_details),
        ];
        let is_exact = self.transfer == Transfer::from_transaction(transaction);
        self.has_same_transfer(transaction)
            && PaymentKind::from_transaction(transaction).is_some_and(|(kind, _)| self.kind.is_equivalent(kind))
            && (is_exact
                || self.has_same_identity(transaction) && self.has_compatible_source(transaction))
            // An unreadable payload equals only itself.
            && own.sealed_payload == other.sealed_payload
            && self.remittance.as_bytes() == transaction.get_remittance()
            && own.end_to_end_id == other.end_to_end_id
            && own.debtor_name == other.debtor_name
            && own.creditor_name == other.creditor_name
            && iter_content_attributes(own).eq(iter_content_attributes(other))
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

    pub(crate) fn has_batch_source(&self) -> bool {
        get_attribute(&self.details, SOURCE_ATTRIBUTE)
            .is_some_and(|source| source.starts_with("batch-"))
    }

    pub(crate) fn add_source(&mut self, source: String) {
        self.details.attributes.reserve_exact(1);
        self.details
            .attributes
            .push((SOURCE_ATTRIBUTE.to_owned(), source));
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
    let parse_attribute = |name| get_attribute(details, name)?.parse().ok();
    details
        .business_date
        .or_else(|| parse_attribute(SETTLEMENT_DATE_ATTRIBUTE))
        .or_else(|| parse_attribute(CSV_DATE_ATTRIBUTE))
}
