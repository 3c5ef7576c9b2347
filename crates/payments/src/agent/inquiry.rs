//! Which payment a message refers to, and the status that it gets.

use anyhow::{Context, Result, ensure};
use vatrena_payment_file::{
    Action, MessageType, PaymentSummary, ReasonCode, Reference, TransferStatus, quote_cell,
};
use vatrena_types::{
    Claim, IdNamespace, Outcome, PaymentId, ReservationKey, SettlementReceipt, Transaction,
    ValidatorIndex,
};

use super::Agent;
use crate::payment::has_any_id;
use crate::{Decision, PaymentKind};

/// A [`Reference`] whose agents are resolved.
#[derive(Debug)]
pub struct Inquiry {
    pub reference: Reference,
    /// The member that owns the ids.
    pub(super) member: ValidatorIndex,
    pub(super) namespace: IdNamespace,
    /// The member that it names as the debtor agent.
    pub(super) debtor: Option<ValidatorIndex>,
    /// The member that it names as the creditor agent, or as the receiver of a recall.
    pub(super) creditor: Option<ValidatorIndex>,
    /// Never empty.
    pub(super) ids: Vec<PaymentId>,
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
