//! The messages that an entry of a member's feed yields.
//!
//! The sender of a payload is not trusted. If its document is valid and is about the entry, the customer data in it
//! is forwarded under the ledger's fields. Any other entry gets a message that has only the ledger's fields.
//! Neither choice depends on the directory, so a later reader of the entry makes the same one.

use anyhow::{Context, Result, ensure};
use vatrena_payload::{MAX_EXPANSION_FACTOR, exceeds_expansion_limit};
use vatrena_payment_file::{
    Decimal, Document, FollowUpSummary, MessageHeader, MessageType, PaymentSummary, PaymentTexts,
    ReasonCode, Refusal, TransferIds, format_status_report,
};
use vatrena_types::{
    AccountId, CurrencyCode, Day, Digest, Genesis, Height, IdField, Operation, Outcome,
    PaymentDetails, PaymentId, ReservationKey, SettlementProof, SettlementReceipt, Transaction,
};

use super::{Agent, Side, Stream};
use crate::payment::{find_message_id, is_instant_void};
use crate::{Decision, Payment, PaymentKind, Transfer};

/// The hexadecimal digits of a generated `MsgId`.
const MESSAGE_ID_DIGITS: usize = 32;
/// Bounds the XML of a payload by the size of its transaction. The markup of attributes needs a factor of about 20.
const MAX_XML_FACTOR: usize = 2 * MAX_EXPANSION_FACTOR;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutgoingMessage {
    pub message_type: MessageType,
    /// Its `MsgId` is generated, since a hub discards a repeated one, and the sender's may have many transactions.
    pub xml: String,
    pub sender_message_id: Option<String>,
    /// Whether it has only the ledger's fields, because the payload is unreadable or invalid.
    pub is_reduced: bool,
}

/// The result for one entry. It is the same on every instance that has the same keys.
#[derive(Debug, Default)]
pub struct Delivery {
    pub messages: Vec<OutgoingMessage>,
    /// Why the entry's payload is not forwarded.
    pub payload_error: Option<anyhow::Error>,
    /// The payee and the key of an instant payment that must be rejected with `FF01`.
    pub unreadable_reservation: Option<(AccountId, ReservationKey)>,
}

/// A payment or a follow-up that has executed.
#[derive(Clone, Copy)]
struct Entry<'a> {
    transaction: &'a Transaction,
    kind: PaymentKind,
    transfer: Transfer,
    height: Height,
    timestamp_ms: u64,
}

impl<'a> Entry<'a> {
    fn new(transaction: &'a Transaction, proof: &SettlementProof) -> Option<Self> {
        let (kind, transfer) = PaymentKind::from_transaction(transaction)?;
        Some(Self {
            transaction,
            kind,
            transfer,
            height: proof.header.height,
            timestamp_ms: proof.header.timestamp_ms,
        })
    }

    fn get_original(self) -> Option<Self> {
        let original = self.transaction.get_original()?;
        Self::new(&original.transaction, &original.proof)
    }

    /// Returns the business date, or else the day of the block.
    fn get_date(self) -> Day {
        (self.transaction.get_business_date()).unwrap_or(Day::from_timestamp_ms(self.timestamp_ms))
    }

    fn create_header(self) -> MessageHeader {
        create_header(
            self.transaction,
            self.kind.get_message_type(),
            self.timestamp_ms,
        )
    }
}

impl Payment {
    /// Fails if the payee is a settlement account, and the ids would not reach the hub of that bank in a form
    /// by which it can answer or return the payment.
    pub fn check_round_trip(&self, genesis: &Genesis) -> Result<(), Refusal> {
        let is_delivered = self.has_ids()
            && self.details.original.is_none()
            && (self.transfer)
                .is_some_and(|transfer| genesis.find_settling_member(transfer.payee).is_some());
        if !is_delivered {
            return Ok(());
        }
        let ids = TransferIds::from_claims(&self.details, None, true);
        // A document is forwarded with the ids that it has.
        let has_other_text = !self.document.is_empty()
            && [
                (&self.details.reference, &ids.transaction_id),
                (&self.details.instruction_id, &ids.instruction_id),
            ]
            .into_iter()
            .any(|(claim, text)| claim.is_some() && text.is_none());
        (ids.has_lookup_id() && !has_other_text).then_some(()).ok_or_else(|| {
            // Release 0.7.0 has paid a pacs.008 whose id is a short form, so such a message is looked up.
            let code = match self.document.is_empty() {
                true => ReasonCode::InvalidFormat,
                false => ReasonCode::IllegibleId,
            };
            code.with_message(
                "the payee is a settlement account, and its bank could not quote the payment's id in ISO 20022: \
                 expected a UUID, or at most 35 characters that are neither NOTPROVIDED nor a reserved short form",
            )
        })
    }
}

impl Agent<'_> {
    /// Returns the stream of the messages that `receipt` can yield. It reads no payload.
    pub fn select_stream(self, receipt: &SettlementReceipt) -> Option<Stream> {
        if self.has_status_report(receipt) {
            return Some(Stream::Instant);
        }
        let entry = self.find_incoming_entry(receipt)?;
        Some(match entry.kind {
            PaymentKind::Instant { .. } => Stream::Instant,
            _ => Stream::Ordinary,
        })
    }

    /// The pacs.008 of a resolution belongs to its reservation.
    fn find_incoming_entry(self, receipt: &SettlementReceipt) -> Option<Entry<'_>> {
        let is_incoming = matches!(receipt.proof.outcome, Outcome::Settled | Outcome::Reserved)
            && !receipt.is_resolution()
            && self.is_payee(&receipt.transaction);
        Entry::new(&receipt.transaction, &receipt.proof).filter(|_| is_incoming)
    }

    /// The ids of a duplicate name another payment, to which a hub would apply the status.
    fn has_status_report(self, receipt: &SettlementReceipt) -> bool {
        let outcome = receipt.proof.outcome;
        outcome != Outcome::Reserved
            && !outcome.is_duplicate()
            && self.is_own_instant_payment(&receipt.transaction)
    }

    pub fn deliver_entry(self, receipt: &SettlementReceipt) -> Delivery {
        let (mut delivery, transaction) = (Delivery::default(), &receipt.transaction);
        if let Some(entry) = self.find_incoming_entry(receipt) {
            let document = self
                .read_document(entry)
                .map_err(|error| delivery.payload_error = Some(error));
            let key = ReservationKey::from_transaction(transaction).filter(|_| document.is_err());
            delivery.unreadable_reservation = key.map(|key| (entry.transfer.payee, key));
            if key.is_none() {
                let mut document = document
                    .unwrap_or_else(|()| self.synthesize_document(entry, &PaymentTexts::default()));
                let id = entry.create_header().id;
                let stated_id = document
                    .replace_message_id(&id)
                    .filter(|stated| *stated != id);
                let source_id = || Some(find_message_id(transaction.get_details()?)?.to_owned());
                delivery.messages.push(OutgoingMessage {
                    message_type: entry.kind.get_message_type(),
                    xml: document.format_xml(),
                    sender_message_id: stated_id.or_else(source_id),
                    is_reduced: delivery.payload_error.is_some(),
                });
            }
        }
        if self.has_status_report(receipt) {
            let message_type = MessageType::StatusReport;
            let header =
                create_header(transaction, message_type, receipt.proof.header.timestamp_ms);
            let status = Decision::from_outcome(receipt).get_iso_status(self.genesis);
            let xml = format_status_report(
                &header,
                None,
                &[(self.summarize_payment(transaction), status)],
            );
            delivery.messages.push(OutgoingMessage {
                message_type,
                xml,
                sender_message_id: None,
                is_reduced: transaction.has_unreadable_payload(),
            });
        }
        delivery
    }

    /// Returns whether `transaction` is an instant payment of a settlement account of this bank, or its `Void`.
    fn is_own_instant_payment(self, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        match (body.operation, Transfer::from_transaction(transaction)) {
            (Operation::Reserve { .. }, Some(transfer)) => self.is_party(transfer),
            _ => {
                is_instant_void(transaction)
                    && self.genesis.find_settling_member(body.payer) == Some(self.member)
            }
        }
    }

    fn read_document(self, entry: Entry) -> Result<Document> {
        let transaction = entry.transaction;
        ensure!(
            !transaction.has_unreadable_payload(),
            "the payload cannot be decrypted, or exceeds a limit"
        );
        // The work for an entry must be proportional to the bytes that its sender's quota counts.
        let is_limited = (self.genesis.find_epoch(entry.height).get_rules()).has_version_3();
        ensure!(
            !is_limited || !exceeds_expansion_limit(transaction),
            "the payload is over {MAX_EXPANSION_FACTOR} times the size of its envelope"
        );
        ensure!(
            !transaction.is_instant_payment()
                || transaction.get_details().is_some_and(|details| {
                    TransferIds::from_claims(details, None, transaction.is_version_6())
                        .has_lookup_id()
                }),
            "no answer could name the payment in ISO 20022"
        );
        let text = transaction.get_document();
        let mut document = match text.is_empty() {
            true => self.convert_details(entry),
            false => Document::parse(entry.kind.get_message_type(), text)?,
        };
        ensure!(
            !is_limited || !document.exceeds_size(MAX_XML_FACTOR * transaction.get_bytes().len()),
            "the payload's XML is over {MAX_XML_FACTOR} times the size of its transaction"
        );
        if text.is_empty() {
            return Ok(document);
        }
        let Some(original) = entry.get_original() else {
            self.check_transfer(&document, entry)?;
            if let PaymentKind::Instant { accepted_at_ms } = entry.kind {
                document.write_acceptance_time(accepted_at_ms)?;
            }
            return document.write_transfer(&self.summarize_entry(entry));
        };
        let follow_up = self
            .summarize_follow_up(entry)
            .context("there is no reason")?;
        self.check_follow_up(&document, entry)?;
        let original_message = (self.read_document(original))
            .unwrap_or_else(|_| self.synthesize_document(original, &PaymentTexts::default()));
        document.write_follow_up(
            &follow_up,
            &self.summarize_payment(original.transaction),
            &original_message,
        )
    }

    /// Creates the message for a readable payload without a document.
    fn convert_details(self, entry: Entry) -> Document {
        let (transaction, no_details) = (entry.transaction, PaymentDetails::default());
        let details = transaction.get_details().unwrap_or(&no_details);
        let ids = TransferIds::from_transaction(transaction);
        let altered_ids = [
            (
                "PmtId/InstrId",
                details.instruction_id.as_ref().map(|id| id.as_str()),
                &ids.instruction_id,
            ),
            (
                "PmtId/EndToEndId",
                Some(details.end_to_end_id.as_str()),
                &ids.end_to_end_id,
            ),
            (
                "PmtId/TxId",
                details.reference.as_ref().map(|id| id.as_str()),
                &ids.transaction_id,
            ),
        ]
        .into_iter()
        .filter_map(|(name, own, delivered)| {
            Some((name, own.filter(|_| own != delivered.as_deref())?))
        });
        let attributes =
            (details.attributes.iter()).map(|(name, text)| (name.as_str(), text.as_str()));
        let texts = PaymentTexts {
            debtor_name: &details.debtor_name,
            creditor_name: &details.creditor_name,
            remittance: &String::from_utf8_lossy(transaction.get_remittance()),
            accounts: Side::BOTH.map(|side| self.find_customer_account(transaction, side)),
            supplements: attributes.chain(altered_ids).collect(),
        };
        self.synthesize_document(entry, &texts)
    }

    fn synthesize_document(self, entry: Entry, texts: &PaymentTexts) -> Document {
        let header = entry.create_header();
        match self.summarize_follow_up(entry).zip(entry.get_original()) {
            Some((follow_up, original)) => Document::create_follow_up(
                &header,
                &follow_up,
                &self.summarize_payment(original.transaction),
                texts,
            ),
            None => {
                let is_instant = entry.transaction.is_instant_payment();
                Document::create_transfer(&header, &self.summarize_entry(entry), is_instant, texts)
            }
        }
    }

    fn summarize_entry(self, entry: Entry) -> PaymentSummary {
        PaymentSummary {
            date: Some(entry.get_date()),
            ..self.summarize_payment(entry.transaction)
        }
    }

    fn summarize_follow_up(self, entry: Entry) -> Option<FollowUpSummary> {
        Some(FollowUpSummary {
            message_type: entry.kind.get_message_type(),
            reason: entry.kind.get_reason()?,
            id: (TransferIds::from_transaction(entry.transaction).transaction_id).map(String::from),
            amount: self.format_transfer_amount(entry.transfer),
            date: Some(entry.get_date()),
        })
    }

    pub(super) fn is_same_amount(
        self,
        (amount, code): (Decimal, CurrencyCode),
        transfer: Transfer,
    ) -> bool {
        let currency = self
            .genesis
            .find_currency(code)
            .filter(|_| code == transfer.currency);
        currency.is_some_and(|currency| {
            amount.to_minor_units(currency.decimals).ok() == Some(transfer.amount)
        })
    }

    /// Fails if `document` may be that of another payment, so that its customers are not those of `entry`.
    fn check_transfer(self, document: &Document, entry: Entry) -> Result<()> {
        let (stated, transaction) = (document.read_transfer()?, entry.transaction);
        let header = transaction
            .get_payment_header()
            .context("the transaction has no details")?;
        ensure!(
            self.is_same_amount(stated.amount, entry.transfer),
            "the amount is not the ledger's"
        );
        ensure!(
            stated.is_instant == transaction.is_instant_payment(),
            "LclInstrm contradicts the ledger's operation"
        );
        let ids = &stated.ids;
        let has_claim = |field, claim: Option<PaymentId>| -> Result<bool> {
            // An earlier release has sent ordinary payments whose own id has the text of a short form.
            let has_text = matches!(&claim, Some(PaymentId::Reference(claim))
                if !stated.is_instant && ids.get_text(field) == Some(claim.as_str()));
            Ok(has_text || ids.parse_id(field)? == claim && ids.parse_sequence()?.is_none())
        };
        let instruction_id = header.instruction_id.clone().map(PaymentId::Reference);
        let has_same_ids = ids.parse_id(IdField::Uetr)? == header.uetr.map(PaymentId::Uetr)
            && has_claim(
                IdField::Reference,
                header.reference.clone().map(PaymentId::Reference),
            )?
            && (instruction_id.is_none() || has_claim(IdField::InstructionId, instruction_id)?);
        ensure!(
            has_same_ids && transaction.has_ids(),
            "the ids are not the ledger's"
        );
        let agents = &stated.agents;
        for (side, ids, relay_ids) in [
            (Side::Debtor, &agents.debtor, &agents.instructing),
            (Side::Creditor, &agents.creditor, &agents.instructed),
        ] {
            let named_ids = if ids.is_empty() { relay_ids } else { ids };
            ensure!(
                (side.get_signed_agent(transaction)).is_some_and(|id| named_ids.contains(id)),
                "the agents are not the ledger's"
            );
        }
        // An answer or a return that quotes the delivered fields must select the payment.
        self.compare_details(ids, &stated.accounts, transaction)
            .map_err(|mismatch| mismatch.refusal)
            .context("the document contradicts the payload's details")
    }

    /// Fails if `document` may be that of another follow-up than `entry`.
    fn check_follow_up(self, document: &Document, entry: Entry) -> Result<()> {
        let fields = document.read_follow_up()?;
        let header = entry.transaction.get_payment_header();
        ensure!(
            header.is_some_and(|header| header.reference.as_ref() == Some(&fields.id)),
            "the id is not the ledger's"
        );
        ensure!(
            entry.kind.get_reason() == Some(fields.reason)
                || crate::legacy::has_proprietary_reason(
                    entry.transaction.get_document(),
                    entry.kind
                ),
            "the reason is not the ledger's"
        );
        ensure!(
            (fields.amount).is_none_or(|amount| self.is_same_amount(amount, entry.transfer)),
            "the amount is not the ledger's"
        );
        Ok(())
    }
}

fn create_header(
    transaction: &Transaction,
    message_type: MessageType,
    created_at_ms: u64,
) -> MessageHeader {
    let id = derive_message_id(transaction, message_type);
    MessageHeader { id, created_at_ms }
}

/// A transaction yields at most one message of each type for a bank.
pub(super) fn derive_message_id(transaction: &Transaction, message_type: MessageType) -> String {
    let digest = Digest::hash_value(
        "vatrena/6/message-id",
        &(transaction.get_id(), message_type.get_name()),
    );
    let mut id = digest.to_string();
    id.truncate(MESSAGE_ID_DIGITS);
    id
}
