//! Turns a return, a recall or the refusal of a recall into a row that is sent like a payment.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use vatrena_payment_file::{
    Action, Document, FollowUpFields, MessageType, ReasonCode, Refusal, TransferIds,
};
use vatrena_types::{
    AccountId, BusinessDateError, Claim, MemberStatus, Original, Outcome, PaymentDetails,
    PaymentId, RoutingId, SettlementReceipt, Transaction,
};

use super::{Agent, Finding, Inquiry, Side};
use crate::{Payment, PaymentKind, PlannedRow, RowStatus, StatusContext, Transfer};

impl Agent<'_> {
    /// Fails if the follow-ups among `inquiries` cannot be sent, whatever their originals.
    pub(super) fn check_follow_ups(self, inquiries: &[Inquiry]) -> Result<()> {
        let mut ids = HashSet::new();
        for inquiry in inquiries {
            let Action::FollowUp(fields) = &inquiry.reference.action else {
                continue;
            };
            let id = PaymentId::Reference(fields.id.clone());
            ensure!(
                ids.insert(id.to_canonical()),
                "two transactions have the {id}"
            );
            match self
                .genesis
                .get_rules()
                .check_date(Some(fields.business_date), self.now_ms)
            {
                Ok(()) | Err(BusinessDateError::TooOld { .. }) => {}
                Err(error) => bail!(error),
            }
        }
        Ok(())
    }

    /// Returns the row for `fields`, the action of `inquiry`. If it is invalid, `void_signer` claims its id, so
    /// that its rejection is final. If `original` is uncertain, the row is not sendable, and its id stays unused.
    pub fn plan_follow_up(
        self,
        (inquiry, fields): (&Inquiry, &FollowUpFields),
        original: Finding<SettlementReceipt>,
        void_signer: AccountId,
    ) -> PlannedRow {
        let original = original.map_found(|receipt| Original::from_receipt(&receipt));
        let is_denied = matches!(original, Finding::Foreign);
        let signer =
            Some(void_signer).filter(|_| !is_denied && original.find_uncertainty().is_none());
        let mut row = self.plan_with_original((inquiry, fields), original, signer);
        row.refusals.extend(fields.deferral.clone());
        // The ledger blocks a return to such a bank, but would record a recall that no gateway delivers.
        if let Some(member) = (row.payment.transfer)
            .and_then(|transfer| self.genesis.find_settling_member(transfer.payee))
            && self.genesis.get_member_status(member) == MemberStatus::Removed
        {
            let name = self.genesis.validators[member].name;
            let message = format_args!("{name} was removed from the network");
            row.refusals
                .push(ReasonCode::BlockedAccount.with_message(message));
        }
        row
    }

    /// Returns the claim of the follow-up with `fields` itself.
    pub(super) fn get_own_claim(self, inquiry: &Inquiry, fields: &FollowUpFields) -> Claim {
        let namespace = get_kind(inquiry.message_type, fields).get_namespace();
        Claim::from_id(
            namespace,
            self.member,
            PaymentId::Reference(fields.id.clone()),
        )
    }

    /// Returns the row for `fields` with its final status, if `holder` shows that this message was sent before.
    ///
    /// A message names its original only by ids. If those have expired since the first attempt, or their agent has
    /// moved, a resending finds no original or another one. So it must be compared under the original that `holder` carries.
    pub fn recognize_resending(
        self,
        (inquiry, fields): (&Inquiry, &FollowUpFields),
        holder: &SettlementReceipt,
    ) -> Option<PlannedRow> {
        let original = match holder.transaction.get_original() {
            _ if holder.proof.outcome == Outcome::Voided => Finding::Absent,
            Some(original) if self.may_have_selected(inquiry, &original.transaction) => {
                Finding::Found(original.clone().into())
            }
            _ => return None,
        };
        let signer = Some(holder.transaction.get_body().payer);
        let mut row = self.plan_with_original((inquiry, fields), original, signer);
        let context = StatusContext {
            horizon: self.get_horizon(),
            genesis: self.genesis,
        };
        let decision = row.payment.compute_status(holder, &[], context)?;
        // The refusals are not those of the first sending.
        row.refusals.clear();
        row.record_decision(&decision, self.genesis);
        // Before the horizon, its id may have expired and executed under a later date.
        let is_rejected = decision.status.is_own_outcome()
            && !holder.proof.outcome.is_duplicate()
            && row.payment.details.business_date >= Some(context.horizon);
        (row.status.is_settled() || is_rejected).then_some(row)
    }

    /// Returns whether an earlier sending of `inquiry` can have selected `payment`, by the directory of its time.
    fn may_have_selected(self, inquiry: &Inquiry, payment: &Transaction) -> bool {
        let (agents, member) = (
            &inquiry.reference.agents,
            self.find_side_member(payment, Side::Debtor),
        );
        let is_debtor_id = |id: &RoutingId| match Side::Debtor.get_signed_agent(payment) {
            Some(signed_id) if signed_id == id => true,
            _ => self.iter_all_owners(id).any(|owner| Some(owner) == member),
        };
        let has_same_sender = match inquiry.sender {
            _ if inquiry.sequence.is_some() => true,
            Some(sender) => member == Some(sender),
            None => (agents.debtor.iter().chain(&agents.instructing)).any(is_debtor_id),
        };
        has_same_sender && inquiry.compare_ids(payment).any(|has_id| has_id)
    }

    fn plan_with_original(
        self,
        (inquiry, fields): (&Inquiry, &FollowUpFields),
        original: Finding<Box<Original>>,
        void_signer: Option<AccountId>,
    ) -> PlannedRow {
        let kind = get_kind(inquiry.message_type, fields);
        let details = PaymentDetails {
            member: self.member,
            namespace: kind.get_namespace(),
            reference: Some(fields.id.clone()),
            business_date: Some(self.genesis.select_follow_up_date(fields.business_date)),
            attributes: fields.attributes.clone(),
            ..PaymentDetails::default()
        };
        let mut row = PlannedRow {
            line: 0,
            payment: Payment {
                kind,
                details: details.into(),
                document: fields.document.as_str().into(),
                ..Payment::default()
            },
            refusals: Vec::new(),
            has_member: true,
            signer: void_signer,
            status: RowStatus::NotSent,
        };
        match self.derive_transfer(kind, (inquiry, fields), original) {
            Ok((transfer, receipt)) => {
                let payment = &mut row.payment;
                payment.transfer = Some(transfer);
                // A resending can add an id to a payment. The other bank knows only those of the holder.
                if !inquiry.is_about(&receipt.transaction) {
                    let ids = TransferIds::from_transaction(&receipt.transaction);
                    let document = Document::parse(inquiry.message_type, &fields.document);
                    match document.and_then(|document| document.replace_original_ids(&ids)) {
                        Ok(text) => payment.document = text.into(),
                        Err(error) => row
                            .refusals
                            .push(ReasonCode::InvalidFormat.with_message(error)),
                    }
                }
                payment.payee_member = match kind {
                    PaymentKind::Recall(_) => self.genesis.find_settling_member(transfer.payee),
                    _ => self.find_side_member(&receipt.transaction, Side::Debtor),
                };
                payment.details.original = Some(receipt);
                row.signer = Some(transfer.payer);
            }
            Err(refusal) => row.refusals.push(refusal),
        }
        row
    }

    fn derive_transfer(
        self,
        kind: PaymentKind,
        (inquiry, fields): (&Inquiry, &FollowUpFields),
        original: Finding<Box<Original>>,
    ) -> Result<(Transfer, Box<Original>), Refusal> {
        let refuse_original = |cause: &str| ReasonCode::NoOriginal.with_message(cause);
        let receipt = match original {
            Finding::Found(receipt) => receipt,
            Finding::Mismatch(mismatch) => return Err(mismatch.refusal),
            Finding::Foreign => {
                self.check_quoted_dates(inquiry)?;
                return Err(self.describe_foreign_ids());
            }
            Finding::Absent => {
                self.check_quoted_dates(inquiry)?;
                return Err(refuse_original(
                    "this bank has no payment with these ids and this debtor agent within the id window",
                ));
            }
        };
        let original = Transfer::from_transaction(&receipt.transaction)
            .filter(|_| receipt.proof.outcome == Outcome::Settled)
            .ok_or_else(|| refuse_original("the original payment is not known to have settled"))?;
        let (payer, payee) = match kind {
            PaymentKind::Recall(_) => (original.payer, original.payee),
            _ => (original.payee, original.payer),
        };
        let currency = self
            .genesis
            .find_currency(original.currency)
            .filter(|currency| self.is_own_account(payer, currency.code));
        let currency = currency.ok_or_else(|| {
            refuse_original("the original payment did not use this bank's settlement account")
        })?;
        let amount = match fields.amount {
            None => 0,
            Some((_, code)) if code != currency.code => {
                let message = format_args!(
                    "the return is in {code}, but its original is in {}",
                    currency.code
                );
                return Err(ReasonCode::NotAllowedCurrency.with_message(message));
            }
            Some((amount, _)) => amount.to_minor_units(currency.decimals).map_err(|error| {
                ReasonCode::InvalidAmount.with_message(format_args!("amount {amount} {error}"))
            })?,
        };
        Ok((
            Transfer {
                payer,
                payee,
                currency: currency.code,
                amount,
            },
            receipt,
        ))
    }
}

fn get_kind(message_type: MessageType, fields: &FollowUpFields) -> PaymentKind {
    match message_type {
        MessageType::Return => PaymentKind::Return(fields.reason),
        MessageType::Recall => PaymentKind::Recall(fields.reason),
        _ => PaymentKind::RecallRefusal(fields.reason),
    }
}
