//! A node's answer to a transaction with ids, and its verification.

use crate::{
    Committee, Day, FeedCursor, IdField, Outcome, ProofError, Rules, SettlementReceipt, Transaction,
};

/// The receipts from which the status of a payment follows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentAnswer {
    /// The receipt of a transaction with the submitted id fields and business date. A correct node returns
    /// the first one. Its other content can differ from the submitted transaction's.
    pub own: SettlementReceipt,
    /// If `own` is a duplicate: the executed transactions that had its used ids. A node can omit any.
    pub holders: Vec<SettlementReceipt>,
}

impl PaymentAnswer {
    /// Bounds `holders`: each text field can have a holder of its text and one of its UUID.
    pub const MAX_HOLDERS: usize = 5;

    /// Verifies every receipt, and [`Self::check_relations`].
    pub fn verify_answer(
        &self,
        submitted: &Transaction,
        horizon: Day,
        committee: &Committee,
    ) -> Result<(), ProofError> {
        self.check_relations(submitted, horizon)?;
        let mut receipts = std::iter::once(&self.own).chain(&self.holders);
        receipts.try_for_each(|receipt| receipt.verify_receipt(committee))
    }

    /// Checks that `own` answers `submitted`, and that each of `holders` is a holder of `own`.
    /// `horizon` is that of the block of `own`.
    pub fn check_relations(&self, submitted: &Transaction, horizon: Day) -> Result<(), ProofError> {
        if !self.own.transaction.has_same_identity(submitted) {
            return Err(ProofError::NotOwnReceipt);
        }
        let is_holder = |holder: &SettlementReceipt| holder.is_holder_of(&self.own, horizon);
        match self.holders.iter().all(is_holder) {
            true => Ok(()),
            false => Err(ProofError::NotHolder),
        }
    }
}

impl SettlementReceipt {
    pub fn get_position(&self) -> FeedCursor {
        FeedCursor::from_proof(&self.proof)
    }

    /// Iterates over the fields whose ids were used. There are none unless the outcome is `duplicate`.
    pub fn iter_used_fields(&self) -> impl Iterator<Item = IdField> + use<> {
        let mask = self.proof.outcome.get_used_ids();
        let fields = IdField::ALL.into_iter();
        fields.filter(move |&field| mask.contains_field(field))
    }

    /// Returns whether this transaction was executed, and its claim on a used id of `duplicate` was in
    /// force then. `horizon` is that of the block of `duplicate`.
    pub fn is_holder_of(&self, duplicate: &Self, horizon: Day) -> bool {
        let timestamp_ms = self.proof.header.timestamp_ms;
        let is_in_force = match self.transaction.is_version_6() {
            true => self.transaction.compute_claim_date(timestamp_ms) >= horizon,
            false => duplicate.proof.outcome.get_used_ids().has_legacy_claim(),
        };
        let has_id = |field| duplicate.transaction.shares_id(field, &self.transaction);
        is_in_force
            && !matches!(self.proof.outcome, Outcome::Duplicate(_))
            && self.get_position() < duplicate.get_position()
            && duplicate.iter_used_fields().any(has_id)
    }

    /// Returns the claim date that the ids need after a resending at `timestamp_ms`, if this own receipt has an
    /// earlier one and `rules` require a proof of the later one.
    pub fn find_renewal_date(&self, rules: Rules, timestamp_ms: u64) -> Option<Day> {
        (rules.requires_renewal_proof()
            && self.transaction.is_version_6()
            && (rules.check_business_date(&self.transaction, timestamp_ms)).is_ok())
        .then(|| self.transaction.compute_claim_date(timestamp_ms))
        .filter(|&date| !self.has_claim_date(date))
    }

    /// Returns whether this receipt proves a claim on each id of `resent` that is dated `date` or later.
    pub fn renews_ids(&self, resent: &Transaction, date: Day) -> bool {
        self.proof.outcome.is_duplicate()
            && self.has_claim_date(date)
            && (resent.get_claims()).all(|claim| self.transaction.has_claim(&claim))
    }

    fn has_claim_date(&self, date: Day) -> bool {
        (self.transaction).compute_claim_date(self.proof.header.timestamp_ms) >= date
    }

    /// Iterates over the used fields whose id none of `holders` has.
    pub fn iter_fields_without_holder(&self, holders: &[Self]) -> impl Iterator<Item = IdField> {
        self.iter_used_fields().filter(|&field| {
            let has_id = |holder: &Self| self.transaction.shares_id(field, &holder.transaction);
            !holders.iter().any(has_id)
        })
    }
}
