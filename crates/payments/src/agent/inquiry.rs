//! The members at which the ids in a message are looked up, and the status that the message gets.

use anyhow::{Context, Result, bail, ensure};
use vatrena_payment_file::{
    Action, IdReading, MessageType, PaymentSummary, ReasonCode, Reference, TransferStatus,
};
use vatrena_types::{
    AccountId, Claim, IdField, IdNamespace, Outcome, PaymentId, ReservationKey, RoutingId,
    Transaction, ValidatorIndex,
};

use super::routes::Routes;
use super::{Agent, Finding, StoredPayment};

/// A [`Reference`] whose agents are resolved.
#[derive(Debug)]
pub struct Inquiry {
    pub reference: Reference,
    pub(super) message_type: MessageType,
    /// The members that may own the ids, the likeliest first. Empty only with `agent_error`. Today's directory only
    /// proposes them: an agent may have moved since the payment.
    pub(super) owners: Vec<ValidatorIndex>,
    /// The members that have lost a quoted id of the debtor's agent, for a message about a delivered payment. Empty if
    /// it names that bank otherwise.
    pub(super) former_owners: Vec<ValidatorIndex>,
    pub(super) namespace: IdNamespace,
    /// The banks between which the transaction can have been sent.
    pub(super) routes: Routes,
    /// The payer and the sequence of a payment without ids.
    pub(super) sequence: Option<(AccountId, u64)>,
    /// Never empty.
    pub(super) ids: Vec<PaymentId>,
    pub(super) reading: IdReading,
    /// The same inquiry under [`IdReading::Literal`], if its id is a short form.
    pub(super) literal: Option<Box<Inquiry>>,
    /// Why today's directory does not resolve the agents of this follow-up. It refuses the whole message, unless
    /// [`Agent::recognize_resending`] finds that an earlier directory did.
    pub agent_error: Option<String>,
    /// Why the id, which may stand for a sequence, does not name one. So no lookup proves an absence.
    pub(super) sequence_error: Option<String>,
}

impl Inquiry {
    pub(super) fn list_claims(&self, owner: ValidatorIndex) -> Vec<Claim> {
        match self.sequence {
            Some((payer, sequence)) => vec![Claim::Sequence { payer, sequence }],
            None => (self.ids.iter())
                .map(|id| Claim::from_id(self.namespace, owner, id.clone()))
                .collect(),
        }
    }

    /// Returns whether `transaction` has all of the ids, whichever member it is of.
    pub(super) fn is_about(&self, transaction: &Transaction) -> bool {
        let claims = self.list_claims(get_owner(transaction));
        claims.iter().all(|claim| transaction.has_claim(claim))
            || (self.literal.as_ref()).is_some_and(|literal| literal.is_about(transaction))
    }

    /// Returns whether an earlier sending of this message can have found `transaction`.
    pub(super) fn may_have_named(&self, transaction: &Transaction) -> bool {
        let agents = &self.reference.agents;
        let has_same_debtor = transaction.get_payment_header().is_none_or(|header| {
            let mut stated_ids = agents.debtor.iter().chain(&agents.instructing);
            self.owners.contains(&header.member)
                || self.owners.is_empty() && header.debtor_agent.is_none()
                || stated_ids.any(|id| Some(id) == header.debtor_agent.as_ref())
        });
        let claims = self.list_claims(get_owner(transaction));
        has_same_debtor && claims.iter().any(|claim| transaction.has_claim(claim))
            || (self.literal.as_ref()).is_some_and(|literal| literal.may_have_named(transaction))
    }

    /// Returns whether the message quotes the agent that owns the ids.
    pub(super) fn quotes_owner(&self) -> bool {
        let agents = &self.reference.agents;
        match is_sent_by_debtor(self.namespace) {
            true => !agents.debtor.is_empty() || self.reference.debtor_member.is_some(),
            false => !agents.creditor.is_empty(),
        }
    }

    /// Returns whether the message may select a transaction of `owner`. A status request may not if it can also mean
    /// another bank's: that one can be equal in every other field, and be absent or unreadable.
    pub(super) fn may_select_owner(&self, owner: ValidatorIndex) -> bool {
        self.message_type != MessageType::StatusRequest || !self.routes.has_other_sender(owner)
    }

    /// Returns whether this is a status request that can mean a transaction from this bank to another one.
    pub(super) fn may_mean_onward_payment(&self) -> bool {
        self.message_type == MessageType::StatusRequest && self.routes.may_be_outgoing
    }

    pub(super) fn has_uuid(&self) -> bool {
        (self.ids.iter()).any(|id| matches!(id.to_canonical(), PaymentId::Uetr(_)))
    }

    /// Returns whether only a routing id tells the payment from another bank's, so that a change of the directory
    /// can change its meaning. A UETR does not, since two banks can use the same one.
    pub fn depends_on_directory(&self) -> bool {
        self.sequence.is_none() && self.reference.debtor_member.is_none()
    }

    /// Returns the key under which an instant payment with these ids awaits its answer, if only one can.
    pub fn get_reservation_key(&self) -> Option<ReservationKey> {
        (self.owners.len() == 1 && self.former_owners.is_empty())
            .then(|| ReservationKey::new(self.owners[0], &self.ids[0]))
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

/// The claim of a sequence has no member, so any one serves for a transaction without details.
pub(super) fn get_owner(transaction: &Transaction) -> ValidatorIndex {
    let header = transaction.get_payment_header();
    header.map(|header| header.member).unwrap_or_default()
}

/// Returns whether the debtor's bank of a payment owns the ids in `namespace`.
pub(super) fn is_sent_by_debtor(namespace: IdNamespace) -> bool {
    matches!(namespace, IdNamespace::Payment | IdNamespace::Recall)
}

/// Returns whether `reference` names a follow-up by its `OrgnlTxId`, so that an `OrgnlUETR` is that of its payment.
pub(super) fn quotes_original_uetr(reference: &Reference, namespace: IdNamespace) -> bool {
    namespace != IdNamespace::Payment && reference.ids.get_text(IdField::Reference).is_some()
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
            let context = || format!("transaction {}", index + 1);
            let mut inquiry =
                (self.create_inquiry(message_type, reference)).with_context(context)?;
            inquiry.agent_error =
                (inquiry.agent_error).map(|error| format!("{}: {error}", context()));
            Ok(inquiry)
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
        let (sequence, sequence_error) = match (namespace, reference.ids.parse_sequence()) {
            (IdNamespace::Payment, Ok(sequence)) => (sequence, None),
            (IdNamespace::Payment, Err(error)) => (None, Some(error.to_string())),
            _ => (None, None),
        };
        let routes = self.find_routes(&reference, namespace);
        let (mut owners, mut agent_error) =
            match self.list_owners(message_type, &reference, namespace, &routes) {
                Ok(owners) => (owners, None),
                Err(error) => (Vec::new(), Some(error.to_string())),
            };
        let mut former_owners = self.list_former_owners(message_type, &reference);
        let mut own_ids = reference.ids.clone();
        own_ids
            .uetr
            .take_if(|_| quotes_original_uetr(&reference, namespace));
        let ids = own_ids.list_lookup_ids(IdReading::Expanded)?;
        let literal_ids = own_ids.list_lookup_ids(IdReading::Literal)?;
        // No instant payment is delivered under a literal id.
        let has_literal = (sequence.is_some() || literal_ids != ids)
            && !owners.is_empty()
            && message_type != MessageType::StatusReport;
        let literal = has_literal.then(|| {
            Box::new(Inquiry {
                reference: reference.clone(),
                message_type,
                owners: owners.clone(),
                former_owners: former_owners.clone(),
                namespace,
                routes,
                sequence: None,
                ids: literal_ids,
                reading: IdReading::Literal,
                literal: None,
                agent_error: None,
                sequence_error: None,
            })
        });
        if sequence.is_some() && agent_error.is_none() {
            (owners, former_owners) = (vec![self.member], Vec::new());
        }
        if owners.is_empty() && agent_error.is_none() {
            agent_error = Some(match (reference.agents.debtor.first(), &sequence_error) {
                (Some(id), _) => format!(
                    "debtor agent {id} is not a member of the network; if it was, name that bank as InstdAgt or Assgne"
                ),
                (None, Some(error)) => bail!("{error}"),
                (None, None) => {
                    "the debtor agent of the original payment is missing; state it in OrgnlTxRef/DbtrAgt".to_owned()
                }
            });
        }
        let agents = &reference.agents;
        let may_be_resending = matches!(reference.action, Action::FollowUp(_))
            && (sequence.is_some() || !agents.debtor.is_empty() || !agents.instructing.is_empty());
        if let Some(error) = agent_error.as_ref().filter(|_| !may_be_resending) {
            bail!("{error}");
        }
        Ok(Inquiry {
            ids,
            reading: IdReading::Expanded,
            literal,
            agent_error,
            sequence_error,
            reference,
            message_type,
            owners,
            former_owners,
            namespace,
            routes,
            sequence,
        })
    }

    fn list_owners(
        self,
        message_type: MessageType,
        reference: &Reference,
        namespace: IdNamespace,
        routes: &Routes,
    ) -> Result<Vec<ValidatorIndex>> {
        let list_members = |ids: [&[RoutingId]; 2]| {
            Vec::from_iter(
                ids.into_iter()
                    .flatten()
                    .filter_map(|id| self.find_agent(id)),
            )
        };
        let agents = &reference.agents;
        let mut debtors = list_members([&agents.debtor, &agents.instructing]);
        let creditors = list_members([&agents.creditor, &agents.instructed]);
        debtors.extend((reference.debtor_member).and_then(|name| self.genesis.find_member(&name)));
        let check_own = |members: &[ValidatorIndex], ids: &[RoutingId], role| {
            ensure!(
                members.contains(&self.member) || members.is_empty() && ids.is_empty(),
                "only the {role} agent of a payment sends its {}, and that is not {}",
                message_type.get_name(),
                self.get_name()
            );
            Ok(())
        };
        let members = match message_type {
            MessageType::StatusRequest if routes.is_quoted && routes.senders.len() == 1 => {
                routes.senders.iter().collect()
            }
            MessageType::StatusRequest => {
                let senders = if is_sent_by_debtor(namespace) {
                    debtors
                } else {
                    creditors
                };
                let counterparties = list_members([&reference.counterparty, &[]]);
                [senders, vec![self.member], counterparties].concat()
            }
            MessageType::Recall => {
                check_own(&debtors, &agents.debtor, "debtor").map(|()| vec![self.member])?
            }
            _ => check_own(&creditors, &agents.creditor, "creditor").map(|()| debtors)?,
        };
        let mut owners = Vec::new();
        for member in members {
            if !owners.contains(&member) {
                owners.push(member);
            }
        }
        Ok(owners)
    }

    /// Returns [`Inquiry::former_owners`].
    fn list_former_owners(
        self,
        message_type: MessageType,
        reference: &Reference,
    ) -> Vec<ValidatorIndex> {
        let agents = &reference.agents;
        let mut former_owners = Vec::new();
        if matches!(
            message_type,
            MessageType::Recall | MessageType::StatusRequest
        ) || reference.debtor_member.is_some()
        {
            return former_owners;
        }
        for id in agents.debtor.iter().chain(&agents.instructing) {
            let (owner, previous_count) = (self.find_agent(id), former_owners.len());
            let members = self.iter_all_owners(id);
            former_owners.extend(members.filter(|&member| Some(member) != owner));
            if owner.is_some() && former_owners.len() == previous_count {
                return Vec::new();
            }
        }
        former_owners.sort();
        former_owners.dedup();
        former_owners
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

    /// Returns the status for a status request, or for an answer that had no effect.
    pub fn report_finding(
        self,
        inquiry: &Inquiry,
        finding: Finding<StoredPayment>,
    ) -> (PaymentSummary, TransferStatus) {
        let refusal = match (finding, self.check_quoted_dates(inquiry)) {
            (Finding::Found(StoredPayment { receipt, decision }), _) => {
                return (
                    self.summarize_original(inquiry, &receipt.transaction),
                    decision.get_iso_status(self.genesis),
                );
            }
            (Finding::Mismatch(mismatch), _) => mismatch.refusal,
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
            (Finding::Foreign, _) => self.describe_foreign_ids(),
        };
        (
            inquiry.summarize_reference(),
            TransferStatus::Pending(Some(refusal)),
        )
    }
}
