//! The messages that an entry of a member's feed yields.
//!
//! The sender of a payload is not trusted. A document is forwarded only if it is valid and agrees with what
//! the ledger has enforced. Any other entry gets a message that is built from the ledger's fields.

use anyhow::{Context, Result, ensure};
use vatrena_payment_file::{
    Action, Decimal, Document, FollowUpSummary, MessageHeader, MessageType, PaymentTexts,
    format_status_report,
};
use vatrena_types::{
    AccountId, Claim, CurrencyCode, Digest, IdField, Outcome, PaymentId, ReservationKey, RoutingId,
    SettlementReceipt, Transaction, ValidatorIndex,
};

use super::Agent;
use crate::{Decision, PaymentKind, Transfer};

/// The hexadecimal digits of a generated `MsgId`.
const MESSAGE_ID_DIGITS: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutgoingMessage {
    pub message_type: MessageType,
    pub xml: String,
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

impl Agent<'_> {
    pub fn deliver_entry(self, entry: &SettlementReceipt) -> Delivery {
        let mut delivery = Delivery::default();
        let (transaction, outcome) = (&entry.transaction, entry.proof.outcome);
        let Some((kind, transfer)) = PaymentKind::from_transaction(transaction) else {
            return delivery;
        };
        let is_receiver = self.is_own_account(transfer.payee, transfer.currency);
        if is_receiver && matches!(outcome, Outcome::Settled | Outcome::Reserved) {
            let document = match self.read_document(entry, kind, transfer) {
                // Its pacs.008 was delivered with the reservation.
                Ok(_) if entry.is_resolution() => None,
                Ok(document) => Some(document),
                Err(error) => {
                    delivery.payload_error = Some(error);
                    let key = ReservationKey::from_transaction(transaction)
                        .filter(|_| outcome == Outcome::Reserved);
                    delivery.unreadable_reservation = key.map(|key| (transfer.payee, key));
                    key.is_none().then(|| {
                        self.synthesize_document(entry, kind, transfer, &PaymentTexts::default())
                    })
                }
            };
            delivery
                .messages
                .extend(document.map(|document| OutgoingMessage {
                    message_type: kind.get_message_type(),
                    xml: document.format_xml(),
                }));
        }
        let is_final = outcome != Outcome::Reserved && !outcome.is_duplicate();
        if transaction.is_instant_payment()
            && is_final
            && (is_receiver || self.is_own_account(transfer.payer, transfer.currency))
        {
            let status = Decision::from_outcome(entry).get_iso_status(self.genesis);
            let header = create_header(entry, MessageType::StatusReport);
            delivery.messages.push(OutgoingMessage {
                message_type: MessageType::StatusReport,
                xml: format_status_report(
                    &header,
                    None,
                    &[(self.summarize_payment(transaction), status)],
                ),
            });
        }
        delivery
    }

    fn read_document(
        self,
        entry: &SettlementReceipt,
        kind: PaymentKind,
        transfer: Transfer,
    ) -> Result<Document> {
        let transaction = &entry.transaction;
        ensure!(
            !transaction.has_unreadable_payload(),
            "the payload cannot be decrypted"
        );
        let text = transaction.get_document();
        if text.is_empty() {
            return self.convert_details(entry, kind, transfer);
        }
        let document = Document::parse(kind.get_message_type(), text)?;
        match transaction.get_original() {
            None => self
                .check_transfer(&document, transaction, transfer)
                .map(|()| document),
            Some(original) => {
                self.check_follow_up(
                    &document,
                    transaction,
                    (kind, transfer),
                    &original.transaction,
                )?;
                document.complete_original(&self.summarize_payment(&original.transaction))
            }
        }
    }

    /// Creates the message for a readable payload without a document.
    fn convert_details(
        self,
        entry: &SettlementReceipt,
        kind: PaymentKind,
        transfer: Transfer,
    ) -> Result<Document> {
        let transaction = &entry.transaction;
        if transaction.is_instant_payment() {
            let summary = self.summarize_payment(transaction);
            let has_id = summary.ids.uetr.is_some() || summary.ids.transaction_id.is_some();
            ensure!(
                has_id && summary.debtor_agent.is_some(),
                "no answer could name the payment in ISO 20022"
            );
        }
        let remittance = String::from_utf8_lossy(transaction.get_remittance());
        let mut texts = PaymentTexts {
            remittance: &remittance,
            ..PaymentTexts::default()
        };
        if let Some(details) = transaction.get_details() {
            (texts.debtor_name, texts.creditor_name) =
                (&details.debtor_name, &details.creditor_name);
            texts.attributes = &details.attributes;
        }
        Ok(self.synthesize_document(entry, kind, transfer, &texts))
    }

    fn synthesize_document(
        self,
        entry: &SettlementReceipt,
        kind: PaymentKind,
        transfer: Transfer,
        texts: &PaymentTexts,
    ) -> Document {
        let (transaction, message_type) = (&entry.transaction, kind.get_message_type());
        let (header, summary) = (
            create_header(entry, message_type),
            self.summarize_payment(transaction),
        );
        let Some((original, reason)) = transaction.get_original().zip(kind.get_reason()) else {
            return Document::create_transfer(
                &header,
                &summary,
                transaction.is_instant_payment(),
                texts,
            );
        };
        let follow_up = FollowUpSummary {
            message_type,
            id: summary.ids.transaction_id.map(String::from),
            reason,
            amount: self.format_transfer_amount(transfer),
            date: summary.date,
        };
        Document::create_follow_up(
            &header,
            &follow_up,
            &self.summarize_payment(&original.transaction),
        )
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

    /// Fails if one of `ids` is a routing id of another member than `member`. The ledger has found `enforced_id` to be
    /// that of `member`, so whoever has it in today's directory has taken it over since.
    fn check_agent_ids(
        self,
        ids: [&[RoutingId]; 2],
        member: ValidatorIndex,
        enforced_id: Option<&RoutingId>,
    ) -> Result<()> {
        let find_owner = |id| {
            self.genesis
                .find_member(&self.directory.find_agent(id)?.name)
        };
        let successor = enforced_id.and_then(find_owner);
        for id in ids.into_iter().flatten() {
            ensure!(
                find_owner(id).is_none_or(|owner| owner == member || Some(owner) == successor),
                "agent {id} is another member"
            );
        }
        Ok(())
    }

    fn check_transfer(
        self,
        document: &Document,
        transaction: &Transaction,
        transfer: Transfer,
    ) -> Result<()> {
        let stated = document.read_transfer()?;
        let header = transaction
            .get_payment_header()
            .context("the transaction has no details")?;
        ensure!(
            self.is_same_amount(stated.amount, transfer),
            "the amount is not the ledger's"
        );
        ensure!(
            stated.is_instant == transaction.is_instant_payment(),
            "LclInstrm contradicts the ledger's operation"
        );
        let ids = &stated.ids;
        let instruction_id = header.instruction_id.clone().map(PaymentId::Reference);
        let has_same_ids = ids.parse_id(IdField::Uetr)? == header.uetr.map(PaymentId::Uetr)
            && ids.parse_id(IdField::Reference)?
                == header.reference.clone().map(PaymentId::Reference)
            && (instruction_id.is_none()
                || ids.parse_id(IdField::InstructionId)? == instruction_id);
        ensure!(
            has_same_ids && transaction.has_ids(),
            "the ids are not the ledger's"
        );
        let agents = &stated.agents;
        for (ids, relay_ids, enforced_id, member) in [
            (
                &agents.debtor,
                &agents.instructing,
                &header.debtor_agent,
                header.member,
            ),
            (
                &agents.creditor,
                &agents.instructed,
                &header.creditor_agent,
                self.member,
            ),
        ] {
            let named_ids = if ids.is_empty() { relay_ids } else { ids };
            ensure!(
                enforced_id
                    .as_ref()
                    .is_some_and(|id| named_ids.contains(id)),
                "the agents are not the ledger's"
            );
            self.check_agent_ids([ids, relay_ids], member, enforced_id.as_ref())?;
        }
        Ok(())
    }

    fn check_follow_up(
        self,
        document: &Document,
        transaction: &Transaction,
        (kind, transfer): (PaymentKind, Transfer),
        original: &Transaction,
    ) -> Result<()> {
        let reference = document.read_reference()?;
        let (Action::FollowUp(fields), Some(header), Some(original_header)) = (
            &reference.action,
            transaction.get_payment_header(),
            original.get_payment_header(),
        ) else {
            anyhow::bail!("the original has no ids");
        };
        ensure!(
            header.reference.as_ref() == Some(&fields.id),
            "the id is not the ledger's"
        );
        ensure!(
            kind.get_reason() == Some(fields.reason),
            "the reason is not the ledger's"
        );
        ensure!(
            fields
                .amount
                .is_none_or(|amount| self.is_same_amount(amount, transfer)),
            "the amount is not the ledger's"
        );
        self.check_quoted_amount(&reference, original)?;
        let member = original_header.member;
        let mut ids = reference.ids.list_lookup_ids()?.into_iter();
        ensure!(
            ids.all(|id| original.has_claim(&Claim::Payment { member, id })),
            "the original's ids are not the ledger's"
        );
        let creditor = match kind {
            PaymentKind::Recall(_) => self.member,
            _ => header.member,
        };
        let agents = &reference.agents;
        self.check_agent_ids(
            [&agents.debtor, &agents.instructing],
            member,
            original_header.debtor_agent.as_ref(),
        )?;
        self.check_agent_ids(
            [&agents.creditor, &agents.instructed],
            creditor,
            original_header.creditor_agent.as_ref(),
        )
    }
}

fn create_header(entry: &SettlementReceipt, message_type: MessageType) -> MessageHeader {
    let digest = Digest::hash_value(
        "vatrena/6/message-id",
        &(entry.transaction.get_id(), message_type.get_name()),
    );
    let mut id = digest.to_string();
    id.truncate(MESSAGE_ID_DIGITS);
    MessageHeader {
        id,
        created_at_ms: entry.proof.header.timestamp_ms,
    }
}
