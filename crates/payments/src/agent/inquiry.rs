//! One transaction of a message about a payment, and the status that it gets.

use anyhow::{Context, Result, ensure};
use vatrena_payment_file::{
    Action, MessageType, PaymentSummary, ReasonCode, Reference, TransferIds, TransferStatus,
};
use vatrena_types::{
    AccountId, Claim, IdField, IdNamespace, PaymentId, ReservationKey, Transaction, ValidatorIndex,
};

use super::key::{MissingField, get_sending_side};
use super::{Agent, Finding, Report, Side, StoredPayment};

/// A [`Reference`] with the key of the transaction that it names.
#[derive(Debug)]
pub struct Inquiry {
    pub reference: Reference,
    pub(super) message_type: MessageType,
    pub(super) namespace: IdNamespace,
    /// Absent only with `missing_field`, or with `sequence`, which names its payer.
    pub(super) sender: Option<ValidatorIndex>,
    /// The payer and the sequence of a payment without ids.
    pub(super) sequence: Option<(AccountId, u64)>,
    /// Never empty. A UETR is first.
    pub(super) ids: Vec<PaymentId>,
    /// Present if the message can mean several transactions. It then selects none.
    pub(super) missing_field: Option<MissingField>,
}

impl Inquiry {
    pub(super) fn list_claims(&self, sender: ValidatorIndex) -> Vec<Claim> {
        match self.sequence {
            Some((payer, sequence)) => vec![Claim::Sequence { payer, sequence }],
            None => (self.ids.iter())
                .map(|id| Claim::from_id(self.namespace, sender, id.clone()))
                .collect(),
        }
    }

    /// Iterates over the ids, and returns for each whether `transaction` has it, whichever member has sent that.
    pub(super) fn compare_ids(&self, transaction: &Transaction) -> impl Iterator<Item = bool> {
        // The claim of a sequence has no member, so any one serves for a transaction without details.
        let sender = transaction.get_payment_header().map(|header| header.member);
        let claims = self.list_claims(sender.unwrap_or_default()).into_iter();
        claims.map(|claim| transaction.has_claim(&claim))
    }

    pub(super) fn is_about(&self, transaction: &Transaction) -> bool {
        self.compare_ids(transaction).all(|has_id| has_id)
    }

    pub(super) fn has_uuid(&self) -> bool {
        (self.ids.iter()).any(|id| matches!(id.to_canonical(), PaymentId::Uetr(_)))
    }

    /// Returns whether a routing id names the sender, so that the move of that id changes the key.
    pub fn depends_on_directory(&self) -> bool {
        self.sequence.is_none() && self.reference.debtor_member.is_none()
    }

    /// Returns the key under which the instant payment awaits this answer.
    pub fn get_reservation_key(&self) -> Option<ReservationKey> {
        let is_answer = self.message_type == MessageType::StatusReport;
        let sender = (self.sender).filter(|_| is_answer && self.missing_field.is_none())?;
        Some(ReservationKey::new(sender, &self.ids[0]))
    }

    /// Returns what a report quotes without a payment: the own id of a follow-up, or else the ids that the message states.
    pub fn summarize_reference(&self) -> PaymentSummary {
        let (message, ids) = match &self.reference.action {
            Action::FollowUp(fields) => {
                let ids = TransferIds {
                    transaction_id: Some(fields.id.as_str().into()),
                    ..TransferIds::default()
                };
                (None, ids)
            }
            _ => (self.reference.message.clone(), self.reference.ids.clone()),
        };
        PaymentSummary {
            message,
            ids,
            ..PaymentSummary::default()
        }
    }
}

/// Returns whether `reference` names a follow-up by its `OrgnlTxId`, so that an `OrgnlUETR` is that of its payment.
pub(super) fn quotes_original_uetr(reference: &Reference, namespace: IdNamespace) -> bool {
    namespace != IdNamespace::Payment && reference.ids.get_text(IdField::Reference).is_some()
}

impl Agent<'_> {
    /// Derives the keys of `references`, the transactions of a message from this member. An error refuses the
    /// whole message.
    pub fn create_inquiries(
        self,
        message_type: MessageType,
        references: Vec<Reference>,
    ) -> Result<Vec<Inquiry>> {
        let create_inquiry = |(index, reference)| {
            (self.create_inquiry(message_type, reference))
                .with_context(|| format!("transaction {}", index + 1))
        };
        let inquiries = references
            .into_iter()
            .enumerate()
            .map(create_inquiry)
            .collect::<Result<Vec<_>>>()?;
        self.check_follow_ups(&inquiries)?;
        Ok(inquiries)
    }

    fn create_inquiry(self, message_type: MessageType, reference: Reference) -> Result<Inquiry> {
        let namespace = match reference.original_type {
            MessageType::Return => IdNamespace::Return,
            MessageType::Recall => IdNamespace::Recall,
            MessageType::RecallRefusal => IdNamespace::RecallRefusal,
            _ => IdNamespace::Payment,
        };
        // The ids of returns, recalls and payments may overlap.
        ensure!(
            message_type == MessageType::StatusRequest || namespace == IdNamespace::Payment,
            "OrgnlMsgNmId is {}, but a {} can refer only to a payment; quote the ids and the message of that",
            reference.original_type.get_name(),
            message_type.get_name()
        );
        let mut own_ids = reference.ids.clone();
        (own_ids.uetr).take_if(|_| quotes_original_uetr(&reference, namespace));
        let sequence = match namespace {
            IdNamespace::Payment => (own_ids.parse_sequence()).map_err(|error| error.to_string()),
            _ => Ok(None),
        };
        let mut inquiry = Inquiry {
            ids: own_ids.list_lookup_ids()?,
            sequence: sequence.clone().unwrap_or_default(),
            reference,
            message_type,
            namespace,
            sender: None,
            missing_field: None,
        };
        let sender = self.find_sender(&inquiry);
        inquiry.sender = sender.as_ref().ok().copied();
        // A bank may know an onward payment by the id of a credit, so a status request must also state its direction.
        let names_payer = inquiry.sequence.is_some()
            && (message_type != MessageType::StatusRequest
                || Side::Creditor.is_quoted(&inquiry.reference));
        inquiry.missing_field = (sequence.err())
            .or(sender.err().filter(|_| !names_payer))
            .or_else(|| self.check_period(&inquiry).err());
        Ok(inquiry)
    }

    /// Returns what the report on `inquiry` quotes of its payment, `transaction`.
    pub(super) fn summarize_original(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
    ) -> PaymentSummary {
        let summary = self.summarize_payment(transaction);
        PaymentSummary {
            message: inquiry.reference.message.clone().or(summary.message),
            ..summary
        }
    }

    /// Returns the status for a status request, or for an answer that had no effect.
    pub(super) fn report_finding(
        self,
        inquiry: &Inquiry,
        finding: Finding<StoredPayment>,
    ) -> Report {
        let side = get_sending_side(inquiry.namespace);
        let refusal = match (finding, self.check_quoted_dates(inquiry)) {
            (Finding::Found(StoredPayment { receipt, decision }), _) => {
                return (
                    self.summarize_original(inquiry, &receipt.transaction),
                    decision.get_iso_status(self.genesis),
                );
            }
            (Finding::Mismatch(mismatch), _) => mismatch.refusal,
            (_, Err(refusal)) => refusal,
            (Finding::Absent, _)
                if !side.is_quoted(&inquiry.reference) && self.addresses_other_bank(&inquiry.reference) =>
            {
                ReasonCode::Narrative.with_message(format_args!(
                    "this bank has sent nothing with these ids so far; for another bank's transaction, quote {}",
                    side.get_quotation_path()
                ))
            }
            (Finding::Absent, _) => {
                let period = match self.genesis.get_rules().id_window_days {
                    Some(_) => format!("dated from {} on ", self.get_horizon()),
                    None => String::new(),
                };
                ReasonCode::NoOriginal.with_message(format_args!(
                    "not received: no payment {period}has these ids so far; that is no rejection, since an attempt may still arrive"
                ))
            }
            (Finding::Foreign, _) => self.describe_foreign_ids(),
        };
        (
            inquiry.summarize_reference(),
            TransferStatus::Pending(Some(refusal)),
        )
    }
}
