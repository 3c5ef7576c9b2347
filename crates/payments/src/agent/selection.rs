//! Selects the one payment that a message is about. The caller performs the lookups.

use vatrena_payment_file::{MessageType, ReasonCode, Refusal};
use vatrena_types::{
    Claim, Day, Operation, Outcome, SettlementReceipt, Transaction, ValidatorIndex,
};

use super::inquiry::get_owner;
use super::{Agent, Inquiry, Mismatch, Side};
use crate::status::find_void_reason;
use crate::{Decision, Rejection, Status, Transfer};

/// What the lookup of a claim, or the lookups of an inquiry, have shown.
#[derive(Debug)]
pub enum Finding<T> {
    /// A transaction has the claim, or has all ids of the inquiry and agrees with all that it quotes.
    Found(T),
    /// The claim, or the first id of the inquiry, is proven to be unused.
    Absent,
    /// The bank may not read the claim. A denial has no proof, so it never makes a message final.
    Foreign,
    /// A transaction has an id of the inquiry, and is not shown to be the one that it means.
    Mismatch(Mismatch),
}

impl<T> Finding<T> {
    pub fn map_found<U>(self, convert: impl FnOnce(T) -> U) -> Finding<U> {
        match self {
            Self::Found(value) => Finding::Found(convert(value)),
            Self::Absent => Finding::Absent,
            Self::Foreign => Finding::Foreign,
            Self::Mismatch(mismatch) => Finding::Mismatch(mismatch),
        }
    }

    fn is_possible(&self) -> bool {
        matches!(self, Self::Found(_)) || self.find_uncertainty().is_some()
    }

    /// Returns why the payment in question is neither found nor ruled out.
    pub fn find_uncertainty(&self) -> Option<&Refusal> {
        match self {
            Self::Mismatch(mismatch) if !mismatch.is_proven => Some(&mismatch.refusal),
            _ => None,
        }
    }
}

/// The answer to the lookup of a claim.
#[derive(Debug)]
pub struct StoredPayment {
    pub receipt: SettlementReceipt,
    /// The present status of the transaction in `receipt`.
    pub decision: Decision,
}

impl StoredPayment {
    /// `decision` is that of [`Decision::from_lookup`]. If it gives a cancellation the outcome of its holder, the
    /// holder replaces `receipt`, so that a quotation is compared with the payment that has this outcome.
    pub fn from_lookup(receipt: SettlementReceipt, decision: Decision) -> Self {
        let has_holder_outcome = decision.status.is_own_outcome()
            && find_void_reason(&receipt) == Some(vatrena_types::ReasonCode::CANCELLED);
        let holder = decision.receipt.as_ref().filter(|_| has_holder_outcome);
        Self {
            receipt: holder.cloned().unwrap_or(receipt),
            decision,
        }
    }

    /// A duplicate that has settled under other ids stands for that payment.
    pub fn into_holder(self) -> SettlementReceipt {
        let is_settled = self.decision.status == Status::Settled;
        (self.decision.receipt.filter(|_| is_settled)).unwrap_or(self.receipt)
    }
}

impl Agent<'_> {
    /// Returns the payment that has the ids of `inquiry` and agrees with all that it quotes, if there is exactly one.
    pub async fn select_payment<E, F>(
        self,
        inquiry: &Inquiry,
        look_up_claim: impl Fn(Claim) -> F,
    ) -> Result<Finding<StoredPayment>, E>
    where
        F: Future<Output = Result<Finding<StoredPayment>, E>>,
    {
        if let Some(error) = &inquiry.agent_error {
            return Ok(Finding::Mismatch(Mismatch::create_unproven(error)));
        }
        // No lookup could show which sender is meant, nor that the transaction has not arrived.
        if inquiry.message_type == MessageType::StatusRequest
            && inquiry.routes.senders.len() > 1
            && inquiry.sequence.is_none()
            && inquiry.sequence_error.is_none()
        {
            return Ok(create_sender_mismatch());
        }
        let Some(literal) = &inquiry.literal else {
            let finding = self.select_by_reading(inquiry, &look_up_claim).await?;
            return Ok(match (finding, &inquiry.sequence_error) {
                (finding @ Finding::Found(_), _) | (finding, None) => finding,
                (_, Some(error)) => Finding::Mismatch(Mismatch::create_unproven(error)),
            });
        };
        let literal_finding = Box::pin(self.select_by_reading(literal, &look_up_claim)).await?;
        // If an incoming payment and the own one under its id have both settled, the status is that of either.
        if let Some((payer, sequence)) = inquiry.sequence
            && inquiry.may_mean_onward_payment()
            && is_settled(&literal_finding)
            && let incoming = look_up_claim(Claim::Sequence { payer, sequence }).await?
            && is_settled(&incoming)
            && matches!(&incoming, Finding::Found(payment) if self.is_payee(&payment.receipt.transaction))
        {
            return Ok(literal_finding);
        }
        let finding = Box::pin(self.select_by_reading(inquiry, &look_up_claim)).await?;
        Ok(merge_readings(finding, literal_finding))
    }

    /// A moved id does not show which bank is meant, so a payment of its former bank must be ruled out.
    async fn select_by_reading<E, F>(
        self,
        inquiry: &Inquiry,
        look_up_claim: &impl Fn(Claim) -> F,
    ) -> Result<Finding<StoredPayment>, E>
    where
        F: Future<Output = Result<Finding<StoredPayment>, E>>,
    {
        let finding = self.select_among_owners(inquiry, look_up_claim).await?;
        let may_miss_payment = matches!(&finding, Finding::Found(payment)
            if self.may_mean_forgotten_payment(inquiry, &payment.receipt));
        for &owner in &inquiry.former_owners {
            let is_selected = matches!(&finding, Finding::Found(payment)
                if get_owner(&payment.receipt.transaction) == owner);
            if !is_selected
                && (may_miss_payment
                    || (Box::pin(self.find_payment(inquiry, owner, look_up_claim)).await?)
                        .is_possible())
            {
                return Ok(Finding::Mismatch(Mismatch::create_unproven(format_args!(
                    "the quoted agent has moved from {}, which may also have sent a transaction with these ids; name the bank \
                     in question by an id that has never moved in InstdAgt or Assgne, or as the only content of \
                     OrgnlTxRef/DbtrAgt by its member name in FinInstnId/Nm",
                    self.genesis.validators[owner].name
                ))));
            }
        }
        Ok(finding)
    }

    /// Returns whether `inquiry` may mean a payment whose ids have left the id window, so that no lookup rules it out.
    /// An answer does not: its payment is open for at most an hour, and an id lasts for at least a day.
    /// A UETR overrides the quoted dates, so they count only if the `selected` payment has them.
    fn may_mean_forgotten_payment(self, inquiry: &Inquiry, selected: &SettlementReceipt) -> bool {
        let (dates, timestamp_ms) = (&inquiry.reference.dates, selected.proof.header.timestamp_ms);
        let has_dates = (dates.iter())
            .all(|&date| self.has_date(inquiry, date, &selected.transaction, timestamp_ms));
        let earliest_date = dates.iter().copied().min().filter(|_| has_dates);
        inquiry.message_type != MessageType::StatusReport
            && (self.genesis.find_first_remembered_day(self.now_ms))
                .is_some_and(|first_day| earliest_date.is_none_or(|date| date < first_day))
    }

    async fn select_among_owners<E, F>(
        self,
        inquiry: &Inquiry,
        look_up_claim: &impl Fn(Claim) -> F,
    ) -> Result<Finding<StoredPayment>, E>
    where
        F: Future<Output = Result<Finding<StoredPayment>, E>>,
    {
        let mut findings = Vec::new();
        for &owner in &inquiry.owners {
            let finding = self.find_payment(inquiry, owner, look_up_claim).await?;
            if let Finding::Found(payment) = &finding {
                let transaction = &payment.receipt.transaction;
                // Any own use of the id counts, since its holder can hide a rejected duplicate with the quoted agent.
                let needs_own_lookup = inquiry.message_type == MessageType::StatusRequest
                    && inquiry.routes.may_be_unrecorded_sender
                    && owner != self.member;
                if !self.may_select_transaction(inquiry, owner, transaction)
                    || needs_own_lookup
                        && !matches!(
                            Box::pin(self.find_payment(inquiry, self.member, look_up_claim))
                                .await?,
                            Finding::Absent
                        )
                {
                    return Ok(create_sender_mismatch());
                }
                // A payment with the quoted agent, or an own one with the quoted UUID, ends the search. A `Void` has no agents.
                let has_own_uuid = self.asks_as_sender(inquiry, transaction) && inquiry.has_uuid();
                if (inquiry.quotes_owner() || has_own_uuid)
                    && Transfer::from_transaction(transaction).is_some()
                {
                    return Ok(finding);
                }
            }
            findings.push(finding);
        }
        Ok(merge_findings(inquiry, findings))
    }

    /// Returns whether `inquiry` can mean no other bank's transaction than `transaction`, which has an id of `owner`.
    fn may_select_transaction(
        self,
        inquiry: &Inquiry,
        owner: ValidatorIndex,
        transaction: &Transaction,
    ) -> bool {
        if inquiry.sequence.is_none() {
            return inquiry.may_select_owner(owner);
        }
        // The id of a sequence names its payer, but this bank may have used it as the `TxId` of an onward payment.
        !(inquiry.may_mean_onward_payment() && self.is_payee(transaction))
            || inquiry.routes.is_quoted
                && inquiry.may_select_owner(self.member)
                && self.find_side_member(transaction, Side::Debtor) == Some(self.member)
    }

    /// Returns whether a transaction with `claim` can only make the answer to `inquiry` pending. Its lookup then
    /// needs no status, and no head proof of its own.
    pub fn is_unselectable_claim(self, inquiry: &Inquiry, claim: &Claim) -> bool {
        matches!(*claim, Claim::Payment { member, .. } | Claim::Namespaced { member, .. }
            if member != self.member && !inquiry.may_select_owner(member))
    }

    async fn find_payment<E, F>(
        self,
        inquiry: &Inquiry,
        owner: ValidatorIndex,
        look_up_claim: &impl Fn(Claim) -> F,
    ) -> Result<Finding<StoredPayment>, E>
    where
        F: Future<Output = Result<Finding<StoredPayment>, E>>,
    {
        let mut is_denied = false;
        for (index, claim) in inquiry.list_claims(owner).into_iter().enumerate() {
            match look_up_claim(claim).await? {
                Finding::Absent if index == 0 => return Ok(Finding::Absent),
                Finding::Found(payment)
                    if self.is_candidate(inquiry, &payment.receipt.transaction) =>
                {
                    return self.confirm_payment(inquiry, payment, look_up_claim).await;
                }
                Finding::Foreign => is_denied = true,
                _ => {}
            }
        }
        Ok(match is_denied {
            true => Finding::Foreign,
            false => Finding::Mismatch(self.describe_foreign_ids().into()),
        })
    }

    async fn confirm_payment<E, F>(
        self,
        inquiry: &Inquiry,
        payment: StoredPayment,
        look_up_claim: &impl Fn(Claim) -> F,
    ) -> Result<Finding<StoredPayment>, E>
    where
        F: Future<Output = Result<Finding<StoredPayment>, E>>,
    {
        let transaction = &payment.receipt.transaction;
        let timestamp_ms = payment.receipt.proof.header.timestamp_ms;
        if let Err(mismatch) = self.check_quotation(inquiry, transaction, timestamp_ms) {
            return Ok(Finding::Mismatch(mismatch));
        }
        if self.may_mean_holder(inquiry, &payment.decision) {
            return Ok(Finding::Mismatch(Mismatch::create_unproven(
                "these ids are those of a duplicate and of an earlier payment that is dated before the id window; \
                 see the statement",
            )));
        }
        // Only its own bank knows of a second payment with these ids, and a rejection holds for that one too.
        let is_exposed = self.asks_as_sender(inquiry, transaction)
            && !matches!(payment.decision.status, Status::Rejected(_));
        let Some(reuse) = self
            .find_undetected_reuse(inquiry, transaction)
            .filter(|_| is_exposed)
        else {
            return Ok(Finding::Found(payment));
        };
        let holder = (payment.decision.receipt.as_ref()).unwrap_or(&payment.receipt);
        let may_lack_markers = self.may_lack_markers(inquiry, holder);
        for claim in inquiry.list_claims(self.member) {
            let Some(marker) = reuse.derive_claim(&claim) else {
                return Ok(Finding::Found(payment));
            };
            if !may_lack_markers && let Finding::Absent = look_up_claim(marker).await? {
                return Ok(Finding::Found(payment));
            }
        }
        let cause = match may_lack_markers {
            true => "the network no longer knows whether this bank has reused these ids",
            false => "this bank has sent several transactions with these ids",
        };
        Ok(Finding::Mismatch(Mismatch::create_unproven(format_args!(
            "{cause}; quote the amount, the date, the EndToEndId, CdtrAgt and both accounts of the one in question"
        ))))
    }

    /// Returns whether the reuse marker of a payment that `inquiry` may mean can have expired. No resending renews
    /// it. It is dated neither before `holder` nor before that payment.
    fn may_lack_markers(self, inquiry: &Inquiry, holder: &SettlementReceipt) -> bool {
        let block_day = Day::from_timestamp_ms(holder.proof.header.timestamp_ms);
        let marker_date = (holder.transaction.get_business_date())
            .max(Some(block_day))
            .max(inquiry.reference.dates.iter().copied().min());
        marker_date < self.genesis.find_first_remembered_day(self.now_ms)
    }

    /// Returns whether `decision` rejects a duplicate, and `inquiry` also fits its holder, which may have moved money.
    /// A lookup returns the duplicate of such a holder once only that keeps the id in force.
    fn may_mean_holder(self, inquiry: &Inquiry, decision: &Decision) -> bool {
        let is_duplicate = decision.status == Status::Rejected(Rejection::Duplicate);
        is_duplicate
            && decision.receipt.as_ref().is_some_and(|holder| {
                let (transaction, proof) = (&holder.transaction, &holder.proof);
                matches!(proof.outcome, Outcome::Settled | Outcome::Reserved)
                    && inquiry.is_about(transaction)
                    && (self.check_quotation(inquiry, transaction, proof.header.timestamp_ms))
                        .map_or_else(|mismatch| !mismatch.is_proven, |()| true)
            })
    }

    /// Returns whether `inquiry` selects `transaction`, an instant payment that was reserved at `timestamp_ms`.
    pub fn is_answer_to(
        self,
        inquiry: &Inquiry,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> bool {
        self.is_candidate(inquiry, transaction)
            && self
                .check_quotation(inquiry, transaction, timestamp_ms)
                .is_ok()
    }

    /// Returns whether `transaction` has all ids of `inquiry`, and this bank may send that message about it.
    fn is_candidate(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        let header = transaction.get_payment_header();
        let is_own = header.is_some_and(|header| header.member == self.member);
        inquiry.is_about(transaction)
            && match Transfer::from_transaction(transaction) {
                _ if inquiry.message_type == MessageType::StatusReport => {
                    transaction.is_instant_payment() && self.is_payee(transaction)
                }
                Some(transfer) => is_own || self.is_party(transfer),
                None => {
                    is_own
                        && matches!(
                            transaction.get_body().operation,
                            Operation::Void { .. } | Operation::ReserveId
                        )
                }
            }
    }

    /// Returns whether `inquiry` may come from the hub that has sent `transaction`.
    pub(super) fn asks_as_sender(self, inquiry: &Inquiry, transaction: &Transaction) -> bool {
        matches!(
            inquiry.message_type,
            MessageType::StatusRequest | MessageType::Recall
        ) && (transaction.get_payment_header()).is_some_and(|header| header.member == self.member)
    }

    pub(super) fn describe_foreign_ids(self) -> Refusal {
        ReasonCode::Narrative.with_message(format_args!(
            "unknown: {} can read no payment of its own that has all of these ids, and that a message of this type can name",
            self.get_name()
        ))
    }
}

/// Returns the finding for a status request whose agents do not identify the sender of its transaction.
fn create_sender_mismatch() -> Finding<StoredPayment> {
    Finding::Mismatch(Mismatch::create_unproven(
        "the request can mean the transactions of several banks; quote DbtrAgt and CdtrAgt \
         in OrgnlTxRef and the other bank as InstdAgt or, if their ids have moved, give DbtrAgt only its member \
         name in FinInstnId/Nm; to get the status of your own, you can also resend it",
    ))
}

fn is_settled(finding: &Finding<StoredPayment>) -> bool {
    matches!(finding, Finding::Found(payment) if payment.decision.status == Status::Settled)
}

/// `findings` has one entry for each owner of `inquiry`.
fn merge_findings(
    inquiry: &Inquiry,
    mut findings: Vec<Finding<StoredPayment>>,
) -> Finding<StoredPayment> {
    let mut possible = Vec::from_iter(findings.extract_if(.., |finding| finding.is_possible()));
    let is_ambiguous = match possible.len() {
        // A status request sends nothing, so it needs no proof.
        0 => findings.len() > 1 && inquiry.message_type != MessageType::StatusRequest,
        count => count > 1,
    };
    match is_ambiguous {
        true => Finding::Mismatch(Mismatch::create_unproven(
            "the ids may be those of either of two banks; quote the agents of the payment in OrgnlTxRef",
        )),
        false => possible.pop().unwrap_or_else(|| findings.swap_remove(0)),
    }
}

/// Merges the findings for the two readings of a short form.
fn merge_readings<T>(expanded: Finding<T>, literal: Finding<T>) -> Finding<T> {
    match (expanded.is_possible(), literal.is_possible()) {
        (true, true) => Finding::Mismatch(Mismatch::create_unproven(
            "the id is the short form of one payment and the id of another; quote the amount, the date and both accounts",
        )),
        (true, false) => expanded,
        (false, true) => literal,
        (false, false) => match (&expanded, &literal) {
            (Finding::Absent, _) | (_, Finding::Foreign) => literal,
            _ => expanded,
        },
    }
}
