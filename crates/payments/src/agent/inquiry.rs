//! Which payment a message refers to, and the status that it gets.

use anyhow::{Context, Result, ensure};
use vatrena_payment_file::{
    Action, ID_ATTRIBUTES, MessageType, PaymentSummary, ReasonCode, Reference, Refusal,
    TransferStatus, is_equivalent_text, quote_cell,
};
use vatrena_types::{
    Claim, IdField, IdNamespace, Outcome, PaymentId, ReservationKey, SettlementReceipt,
    Transaction, ValidatorIndex,
};

use super::Agent;
use crate::payment::{get_attribute, has_any_id};
use crate::{Decision, PaymentKind, Transfer};

/// A [`Reference`] whose agents are resolved.
#[derive(Debug)]
pub struct Inquiry {
    pub reference: Reference,
    /// The member that owns the ids.
    member: ValidatorIndex,
    namespace: IdNamespace,
    /// The member that it names as the debtor agent.
    debtor: Option<ValidatorIndex>,
    /// The member that it names as the creditor agent, or as the receiver of a recall.
    creditor: Option<ValidatorIndex>,
    /// Never empty.
    ids: Vec<PaymentId>,
}

/// What the lookups of an inquiry have shown.
#[derive(Debug)]
pub enum Finding<T> {
    /// A transaction has all of its ids.
    Found(T),
    /// Its first id is proven to be unused.
    Absent,
    /// Its ids are another payment's, or the bank may not read them.
    Foreign,
}

impl<T> Finding<T> {
    pub fn map_found<U>(self, convert: impl FnOnce(T) -> U) -> Finding<U> {
        match self {
            Self::Found(value) => Finding::Found(convert(value)),
            Self::Absent => Finding::Absent,
            Self::Foreign => Finding::Foreign,
        }
    }
}

impl Inquiry {
    pub fn iter_claims(&self) -> impl Iterator<Item = Claim> {
        self.ids.iter().map(|id| self.create_claim(id.clone()))
    }

    pub(super) fn create_claim(&self, id: PaymentId) -> Claim {
        Claim::from_id(self.namespace, self.member, id)
    }

    pub fn is_about(&self, transaction: &Transaction) -> bool {
        self.iter_claims()
            .all(|claim| transaction.has_claim(&claim))
    }

    /// Returns whether an earlier sending of this message can have found `transaction`.
    pub(super) fn may_have_named(&self, transaction: &Transaction) -> bool {
        let agents = &self.reference.agents;
        let has_same_debtor = transaction.get_payment_header().is_some_and(|header| {
            let mut stated_ids = agents.debtor.iter().chain(&agents.instructing);
            header.member == self.member
                || stated_ids.any(|id| Some(id) == header.debtor_agent.as_ref())
        });
        has_same_debtor && has_any_id(transaction, self.ids.iter().cloned())
    }

    pub fn get_reservation_key(&self) -> ReservationKey {
        ReservationKey::new(self.member, &self.ids[0])
    }

    /// Returns the status of a payment whose answer, with or without a `rejection`, has taken effect.
    pub fn get_answered_status(rejection: Option<vatrena_types::ReasonCode>) -> TransferStatus {
        rejection.map_or(TransferStatus::Settled { remark: None }, |reason| {
            TransferStatus::Rejected(ReasonCode::from(reason).with_message(Outcome::Declined))
        })
    }

    /// Returns the message and the ids as the inquiry states them.
    pub fn summarize_reference(&self) -> PaymentSummary {
        PaymentSummary {
            message: self.reference.message.clone(),
            ids: self.reference.ids.clone(),
            ..PaymentSummary::default()
        }
    }
}

impl Agent<'_> {
    /// Resolves the agents of `references`, the transactions of a message from this member. An error refuses the
    /// whole message.
    pub fn create_inquiries(
        self,
        message_type: MessageType,
        references: Vec<Reference>,
    ) -> Result<Vec<Inquiry>> {
        let create_inquiry = |(index, reference)| {
            self.create_inquiry(message_type, reference)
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
        let mut refusals = Vec::new();
        let agents = reference
            .agents
            .resolve_members(self.directory, &mut refusals);
        // A status request may quote the unknown agent for which its payment was rejected.
        if let Some(refusal) = refusals
            .pop()
            .filter(|_| message_type != MessageType::StatusRequest)
        {
            return Err(refusal.into());
        }
        let [debtor, creditor] =
            [agents.debtor, agents.creditor].map(|agent| self.genesis.find_member(&agent?.0));
        let check_own = |member: Option<ValidatorIndex>, role| {
            ensure!(
                member.is_none_or(|member| member == self.member),
                "only the {role} agent of a payment sends its {}, and that is not {}",
                message_type.get_name(),
                self.get_name()
            );
            Ok(())
        };
        // The ids of returns, recalls and payments may overlap.
        if let Some((_, definition)) = &reference.message
            && message_type != MessageType::StatusRequest
        {
            ensure!(
                parse_namespace(&reference) == IdNamespace::Payment,
                "OrgnlMsgNmId is {}, but a {} can refer only to a payment; quote the ids and the message of that",
                quote_cell(definition),
                message_type.get_name()
            );
        }
        let (member, namespace) = match message_type {
            MessageType::StatusRequest => match parse_namespace(&reference) {
                IdNamespace::Payment => (debtor.unwrap_or(self.member), IdNamespace::Payment),
                namespace => (self.member, namespace),
            },
            MessageType::Recall => {
                check_own(debtor, "debtor").map(|()| (self.member, IdNamespace::Payment))?
            }
            _ => {
                check_own(creditor, "creditor")?;
                let cause = "the debtor agent of the original payment is missing; state it in OrgnlTxRef/DbtrAgt";
                (debtor.context(cause)?, IdNamespace::Payment)
            }
        };
        let ids = reference.ids.list_lookup_ids()?;
        Ok(Inquiry {
            reference,
            member,
            namespace,
            debtor,
            creditor,
            ids,
        })
    }

    /// Fails if the amount that `reference` quotes is not that of `transaction`.
    pub(super) fn check_quoted_amount(
        self,
        reference: &Reference,
        transaction: &Transaction,
    ) -> Result<(), Refusal> {
        let payment =
            PaymentKind::from_transaction(transaction).filter(|(kind, _)| kind.moves_money());
        match reference.amount.zip(payment) {
            Some((amount, (_, transfer))) if !self.is_same_amount(amount, transfer) => {
                Err(ReasonCode::WrongAmount.with_message(format_args!(
                    "the payment with these ids has another amount than {} {}",
                    amount.0, amount.1
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fails if what `inquiry` quotes shows that it means another payment than `transaction`, which has its ids.
    /// A bank may have sent a second payment with the same id, which was rejected or, after the id window, paid.
    pub fn check_quotation(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
    ) -> Result<(), Refusal> {
        let reference = &inquiry.reference;
        if reference.date != transaction.get_business_date() && transaction.is_version_6() {
            self.check_quoted_date(inquiry)?;
            // A resending may change the date only if it has a UUID.
            let is_uuid = |id: &PaymentId| matches!(id.to_canonical(), PaymentId::Uetr(_));
            if let Some((stated, own)) = reference.date.zip(transaction.get_business_date())
                && !inquiry.ids.iter().any(is_uuid)
            {
                return Err(ReasonCode::Narrative.with_message(format_args!(
                    "the payment with these ids is dated {own}, and not {stated}"
                )));
            }
        }
        if inquiry.namespace == IdNamespace::Payment {
            let contradictions = [
                (
                    self.contradicts_debtor(inquiry, transaction),
                    "another debtor agent",
                ),
                (
                    self.contradicts_creditor(inquiry, transaction),
                    "another creditor agent",
                ),
                (
                    has_id_in_other_field(inquiry, transaction),
                    "this id in another element",
                ),
            ];
            if let Some((_, difference)) = contradictions.iter().find(|(is_found, _)| *is_found) {
                return Err(ReasonCode::Narrative
                    .with_message(format_args!("the payment with these ids has {difference}")));
            }
        }
        let stated_id = reference
            .ids
            .end_to_end_id
            .as_deref()
            .filter(|&id| id != "NOTPROVIDED");
        let own_id = transaction
            .get_details()
            .map(|details| &details.end_to_end_id)
            .filter(|id| !id.is_empty());
        if let Some((stated_id, own_id)) = stated_id.zip(own_id)
            && !is_equivalent_text(stated_id.as_bytes(), own_id.as_bytes())
        {
            return Err(ReasonCode::Narrative
                .with_message("the payment with these ids has another EndToEndId"));
        }
        self.check_quoted_amount(reference, transaction)
    }

    /// Returns whether `inquiry` names a debtor agent that is no member, and that the payment in `transaction` does
    /// not name. A `Void` names none, and may be the rejection for that very agent.
    fn contradicts_debtor(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        let stated_ids = &inquiry.reference.agents.debtor;
        let own_id = transaction
            .get_payment_header()
            .and_then(|header| header.debtor_agent.as_ref());
        !stated_ids.is_empty()
            && inquiry.debtor.is_none()
            && Transfer::from_transaction(transaction).is_some()
            && own_id.is_none_or(|id| !stated_ids.contains(id))
    }

    /// Returns whether `inquiry` names another creditor agent than the payment in `transaction` has.
    fn contradicts_creditor(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        let Some(transfer) = Transfer::from_transaction(transaction) else {
            return false;
        };
        let stated_ids = &inquiry.reference.agents.creditor;
        let own_id = transaction
            .get_payment_header()
            .and_then(|header| header.creditor_agent.as_ref());
        let find_agent = || {
            self.genesis
                .find_member(&self.directory.find_agent(own_id?)?.name)
        };
        let own_member = self
            .genesis
            .find_settling_member(transfer.payee)
            .or_else(find_agent);
        let is_stated = inquiry.creditor.is_some() || !stated_ids.is_empty();
        // The directory may have changed since the payment.
        let has_same_id = own_id.is_some_and(|id| stated_ids.contains(id));
        is_stated && own_member.is_some() && own_member != inquiry.creditor && !has_same_id
    }

    /// Fails if the network may have forgotten the ids of a payment with the date that `inquiry` quotes.
    pub(super) fn check_quoted_date(self, inquiry: &Inquiry) -> Result<(), Refusal> {
        let horizon = self.get_horizon();
        match inquiry.reference.date {
            Some(date) if date < horizon => Err(ReasonCode::InvalidCutOffTime.with_message(format_args!(
                "the network knows no payment of {date} with these ids, and forgets those before {horizon}; see the statement"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether the sender of `inquiry` is the bank that may send it about the transaction of `receipt`.
    pub fn is_concerned(self, inquiry: &Inquiry, receipt: &SettlementReceipt) -> bool {
        let transfer =
            PaymentKind::from_transaction(&receipt.transaction).map(|(_, transfer)| transfer);
        match inquiry.reference.action {
            Action::Accept | Action::Reject(_) => self.is_payee(&receipt.transaction),
            _ => {
                inquiry.member == self.member
                    || transfer.is_some_and(|transfer| self.is_party(transfer))
            }
        }
    }

    /// Returns what the report on `inquiry` quotes of its payment, `transaction`.
    pub fn summarize_original(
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

    /// Returns the status for a status request, or for an answer that had no effect. A found payment has its
    /// transaction and its decision.
    pub fn report_finding(
        self,
        inquiry: &Inquiry,
        finding: Finding<(Transaction, Decision)>,
    ) -> (PaymentSummary, TransferStatus) {
        let stated = inquiry.summarize_reference();
        let refusal = match (finding, self.check_quoted_date(inquiry)) {
            (Finding::Found((transaction, decision)), _) => {
                match self.check_quotation(inquiry, &transaction) {
                    Ok(()) => {
                        return (
                            self.summarize_original(inquiry, &transaction),
                            decision.get_iso_status(self.genesis),
                        );
                    }
                    Err(refusal) => refusal,
                }
            }
            (_, Err(refusal)) => refusal,
            (Finding::Absent, _) => {
                let period = match self.genesis.get_rules().id_window_days {
                    Some(_) => format!("dated from {} on ", self.get_horizon()),
                    None => String::new(),
                };
                ReasonCode::NoOriginal.with_message(format_args!(
                    "not received: no payment {period}has these ids so far; that is no rejection, since an attempt may still arrive"
                ))
            }
            (Finding::Foreign, _) => ReasonCode::Narrative.with_message(format_args!(
                "unknown: {} can read no payment of its own that has all of these ids",
                self.get_name()
            )),
        };
        (stated, TransferStatus::Pending(Some(refusal)))
    }
}

/// Returns whether `inquiry` has found `transaction` by a `TxId` that is only its `InstrId`, or the reverse. The
/// ledger has one namespace for both, but a bank may count them separately.
fn has_id_in_other_field(inquiry: &Inquiry, transaction: &Transaction) -> bool {
    let Some(details) = transaction
        .get_details()
        .filter(|_| transaction.is_version_6())
    else {
        return false;
    };
    let parse_id = |field| inquiry.reference.ids.parse_id(field).ok().flatten();
    let (field, own_id) = match parse_id(IdField::Reference) {
        Some(_) => (IdField::Reference, &details.reference),
        None => (IdField::InstructionId, &details.instruction_id),
    };
    let is_lookup_id = |id: &PaymentId| inquiry.ids.contains(id);
    let Some(PaymentId::Reference(stated)) = parse_id(field)
        .filter(is_lookup_id)
        .map(|id| id.to_canonical())
    else {
        return false;
    };
    let own_text = own_id
        .as_ref()
        .map(|id| id.as_str())
        .or(get_attribute(details, ID_ATTRIBUTES[field as usize]));
    own_text != Some(stated.as_str())
}

/// A status request names a return, a recall or a refusal by `OrgnlMsgNmId`.
fn parse_namespace(reference: &Reference) -> IdNamespace {
    let definition = reference
        .message
        .as_ref()
        .map_or_else(String::new, |(_, definition)| {
            definition.to_ascii_lowercase()
        });
    [
        (MessageType::Return, IdNamespace::Return),
        (MessageType::Recall, IdNamespace::Recall),
        (MessageType::RecallRefusal, IdNamespace::RecallRefusal),
    ]
    .into_iter()
    .find(|(message_type, _)| definition.starts_with(message_type.get_name()))
    .map_or(IdNamespace::Payment, |(_, namespace)| namespace)
}
