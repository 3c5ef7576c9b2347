//! The status of a payment as a pure function of verified receipts.
//!
//! An untrusted node selects the receipts. By omitting some it can cause no status or a withheld one, but
//! never a false `Settled` or `Rejected`. `test-vectors/payment-status.json` pins the table for other clients.

use vatrena_types::{
    Day, Genesis, IdField, Operation, Outcome, PaymentDetails, PaymentId, ReasonCode,
    SettlementReceipt,
};

use crate::payment::{find_attribute_date, normalize_id};
use crate::{Payment, Transfer, legacy};

/// What has become of a payment. No later attempt of it moves money.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    /// This very payment has moved money: `ACSC`.
    Settled,
    /// It is an instant payment whose resolution is not known: `PDNG`.
    Reserved,
    /// It has never moved money: `RJCT`.
    Rejected(Rejection),
    /// Another transaction may have paid it, and a person must compare the two: `PDNG` with `AM05`.
    Withheld(Withholding),
}

impl Status {
    /// Returns whether it is the outcome of the payment's own transaction, and not a conflict with another.
    pub fn is_own_outcome(self) -> bool {
        !matches!(
            self,
            Self::Withheld(_) | Self::Rejected(Rejection::Duplicate)
        )
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    /// The ledger has executed it with this outcome.
    Ledger(Outcome),
    /// A client has found it invalid, or has cancelled it.
    Voided(ReasonCode),
    /// A different payment has one of its ids, or its sequence.
    Duplicate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Withholding {
    /// A settled holder has its accounts and amount, or those are invalid and cannot be compared.
    SimilarPayment,
    /// A used id has no holder that the client can read.
    MissingHolder,
    /// A used id was claimed before the activation, when a payment did not claim all of its ids.
    LegacyClaim,
    /// Its business date is before this horizon, so the network may have forgotten its ids.
    BeforeHorizon(Day),
}

/// A status with its evidence.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Decision {
    pub status: Status,
    /// The receipt of the payment itself or, if it is a duplicate or withheld, of a holder.
    pub receipt: Option<SettlementReceipt>,
    /// Whether the receipt is of another transaction than the one that the caller has just sent.
    pub is_repeated: bool,
    /// Whether an id of the payment is unused, or will be while its date is accepted, so that the status holds
    /// only once it is sent.
    pub is_predicted: bool,
}

impl Decision {
    pub fn new(status: Status, receipt: Option<&SettlementReceipt>) -> Self {
        Self {
            status,
            receipt: receipt.cloned(),
            is_repeated: true,
            is_predicted: false,
        }
    }

    /// Returns the status of the payment in `receipt`, which a lookup has returned with `holders`.
    pub fn from_lookup(
        receipt: &SettlementReceipt,
        holders: &[SettlementReceipt],
        context: StatusContext,
    ) -> Self {
        if !receipt.proof.outcome.is_duplicate() {
            return Self::from_outcome(receipt);
        }
        // A cancellation has no content to compare. It stands for the attempt with its ids and its date. So does
        // any transaction if that attempt is a `Void`.
        let is_cancelled_attempt = |holder: &&SettlementReceipt| {
            (find_void_reason(receipt) == Some(ReasonCode::CANCELLED)
                || holder.proof.outcome == Outcome::Voided)
                && holder.is_holder_of(receipt, context.horizon)
                && holder.transaction.has_same_identity(&receipt.transaction)
        };
        if let Some(holder) = holders.iter().find(is_cancelled_attempt) {
            return Self::from_outcome(apply_resolution(holder, holders));
        }
        let decision = Payment::from_transaction(&receipt.transaction)
            .compute_status(receipt, holders, context);
        decision.unwrap_or_else(|| {
            Self::new(Status::Withheld(Withholding::MissingHolder), Some(receipt))
        })
    }

    /// Returns the status of the transaction in `receipt`, which is no duplicate.
    pub fn from_outcome(receipt: &SettlementReceipt) -> Self {
        let status = match (receipt.proof.outcome, find_void_reason(receipt)) {
            (_, Some(reason)) => Status::Rejected(Rejection::Voided(reason)),
            _ if legacy::is_reservation(&receipt.transaction) => {
                Status::Withheld(Withholding::LegacyClaim)
            }
            (Outcome::Settled, _) => Status::Settled,
            (Outcome::Reserved, _) => Status::Reserved,
            (outcome, _) => Status::Rejected(Rejection::Ledger(outcome)),
        };
        Self::new(status, Some(receipt))
    }
}

/// What a status depends on besides receipts. Both values follow from the genesis file and certified changes.
#[derive(Debug, Clone, Copy)]
pub struct StatusContext<'a> {
    /// The horizon in the block of the own receipt or, without one, the current horizon.
    pub horizon: Day,
    /// In the epoch of the receipts, or in a later one.
    pub genesis: &'a Genesis,
}

impl Payment {
    /// Returns the status by a node's answer, or `None` if `own` is not this payment's own receipt.
    /// `holders` may also have the resolutions of the reservations among the receipts.
    pub fn compute_status(
        &self,
        own: &SettlementReceipt,
        holders: &[SettlementReceipt],
        context: StatusContext,
    ) -> Option<Decision> {
        let is_own = match self.sequence {
            Some(_) => self
                .iter_claims()
                .any(|claim| own.transaction.has_claim(&claim)),
            None => self.has_same_identity(&own.transaction),
        };
        if !is_own {
            return None;
        }
        let Outcome::Duplicate(mask) = own.proof.outcome else {
            return Some(match find_void_reason(own) {
                Some(reason) => {
                    Decision::new(Status::Rejected(Rejection::Voided(reason)), Some(own))
                }
                None => self.apply_table(&[apply_resolution(own, holders)], &[], false, context),
            });
        };
        let holders = holders
            .iter()
            .filter(|holder| holder.is_holder_of(own, context.horizon))
            .map(|holder| apply_resolution(holder, holders));
        let used_ids = own
            .iter_used_fields()
            .filter_map(|field| self.get_canonical_id(field));
        let (holders, used_ids) = (Vec::from_iter(holders), Vec::from_iter(used_ids));
        Some(self.apply_table(&holders, &used_ids, mask.has_legacy_claim(), context))
    }

    /// Returns the status that sending the payment would yield, by the `receipts` of lookups of its ids,
    /// none of which is its own. Returns `None` if no id is used.
    pub fn predict_status(
        &self,
        receipts: &[SettlementReceipt],
        context: StatusContext,
    ) -> Option<Decision> {
        let mut used_ids = self.list_canonical_ids();
        used_ids.retain(|id| receipts.iter().any(|receipt| has_id(receipt, id)));
        let holders = Vec::from_iter(
            receipts
                .iter()
                .filter(|receipt| {
                    !receipt.proof.outcome.is_duplicate()
                        && used_ids.iter().any(|id| has_id(receipt, id))
                })
                .map(|receipt| apply_resolution(receipt, receipts)),
        );
        let has_legacy_claim = holders
            .iter()
            .any(|holder| !holder.transaction.is_version_6());
        let genesis = context.genesis;
        let outlasts_date = |receipt: &SettlementReceipt| {
            let header = &receipt.proof.header;
            let rules = genesis.find_epoch(header.height).get_rules();
            genesis.get_rules().id_window_days.is_none()
                || Some(rules.compute_claim_date(&receipt.transaction, header.timestamp_ms))
                    >= self.details.business_date
        };
        let stays_used = |id: &PaymentId| {
            (receipts.iter()).any(|receipt| has_id(receipt, id) && outlasts_date(receipt))
        };
        (!used_ids.is_empty()).then(|| Decision {
            is_predicted: !self.list_canonical_ids().iter().all(stays_used),
            ..self.apply_table(&holders, &used_ids, has_legacy_claim, context)
        })
    }

    /// Returns the status of a payment whose business date is before the horizon, by the `receipts` of
    /// lookups of its ids. Its own receipt no longer proves a rejection: its ids may have expired, and paid it
    /// under a later date.
    pub fn compute_past_status(
        &self,
        receipts: &[SettlementReceipt],
        context: StatusContext,
    ) -> Decision {
        let is_paid_by = |receipt: &&SettlementReceipt| {
            is_settled(receipt)
                && self.has_same_period(receipt, context)
                && self.is_same_payment(receipt, context)
        };
        match receipts.iter().find(is_paid_by) {
            Some(receipt) => Decision::new(Status::Settled, Some(receipt)),
            None => Decision::new(
                Status::Withheld(Withholding::BeforeHorizon(context.horizon)),
                receipts.first(),
            ),
        }
    }

    /// Applies the status table that `docs/payment-ids.md` explains. Its first matching line decides:
    ///
    /// | Holders | Status |
    /// |---|---|
    /// | A settled or reserved one is the same payment, and has each used id | Its status |
    /// | A settled or reserved one may have paid it: it has the same accounts and amount, or only another creditor agent | Withheld |
    /// | A used id has no readable holder, or a release before 0.6.0 has used one | Withheld |
    /// | One has the same content | Rejected with its outcome |
    /// | Otherwise | Rejected as a duplicate |
    fn apply_table(
        &self,
        holders: &[&SettlementReceipt],
        used_ids: &[PaymentId],
        has_legacy_claim: bool,
        context: StatusContext,
    ) -> Decision {
        let find_holder = |predicate: &dyn Fn(&SettlementReceipt) -> bool| {
            holders.iter().copied().find(|holder| predicate(holder))
        };
        // The receipt of a reservation does not show whether its payee has accepted it.
        let may_be_settled = |holder: &SettlementReceipt| {
            matches!(holder.proof.outcome, Outcome::Settled | Outcome::Reserved)
        };
        let is_paid_by = |holder: &SettlementReceipt| {
            may_be_settled(holder)
                && self.is_same_payment(holder, context)
                && used_ids.iter().all(|id| has_id(holder, id))
        };
        let may_be_paid_by = |holder: &SettlementReceipt| {
            may_be_settled(holder)
                && (self.may_be_paid_by(&holder.transaction, context.genesis)
                    || self.differs_only_in_payee(holder, context))
        };
        let lacks_holder = |id| find_holder(&|holder| has_id(holder, id)).is_none();
        let first_holder = holders.first().copied();
        let (status, receipt) = if let Some(holder) = find_holder(&is_paid_by) {
            (
                if is_settled(holder) {
                    Status::Settled
                } else {
                    Status::Reserved
                },
                Some(holder),
            )
        } else if let Some(holder) = find_holder(&may_be_paid_by) {
            (Status::Withheld(Withholding::SimilarPayment), Some(holder))
        } else if used_ids.iter().any(lacks_holder) {
            (Status::Withheld(Withholding::MissingHolder), first_holder)
        } else if has_legacy_claim {
            (Status::Withheld(Withholding::LegacyClaim), first_holder)
        } else if let Some(holder) =
            find_holder(&|holder| self.has_same_content(&holder.transaction))
        {
            (
                Status::Rejected(Rejection::Ledger(holder.proof.outcome)),
                Some(holder),
            )
        } else {
            (Status::Rejected(Rejection::Duplicate), first_holder)
        };
        Decision::new(status, receipt)
    }

    /// Returns whether `holder` is this payment. An id other than a UUID of version 4 may be a counter that restarts, so it
    /// identifies a payment only within its period.
    fn is_same_payment(&self, holder: &SettlementReceipt, context: StatusContext) -> bool {
        let (own_ids, holder_ids) = (
            self.list_canonical_ids(),
            Vec::from_iter(iter_canonical_ids(holder)),
        );
        self.has_same_content(&holder.transaction)
            && holder_ids.iter().all(|id| own_ids.contains(id))
            && (holder.transaction.get_details().is_some_and(has_uuid)
                || self.has_same_period(holder, context))
    }

    /// Returns whether `holder` would be this payment if the directory gave its creditor agent to the holder's payee.
    fn differs_only_in_payee(&self, holder: &SettlementReceipt, context: StatusContext) -> bool {
        let transfers = (self.transfer).zip(Transfer::from_transaction(&holder.transaction));
        self.is_payee_derived
            && transfers.is_some_and(|(own, Transfer { payee, .. })| {
                let transfer = Some(Transfer { payee, ..own });
                let moved = Self {
                    transfer,
                    ..self.clone()
                };
                moved.is_same_payment(holder, context)
            })
    }

    /// Returns whether `holder` has this payment's dates and batch. An undated payment also needs its source.
    fn has_same_period(&self, holder: &SettlementReceipt, context: StatusContext) -> bool {
        let transaction = &holder.transaction;
        if !self.has_same_batch(transaction) || !self.has_same_row_dates(transaction) {
            return false;
        }
        if legacy::may_be_of_earlier_release(transaction) {
            return legacy::has_same_period(self, holder, context.genesis.version);
        }
        // A transaction with a sequence has its date only in an attribute.
        let (date, holder_date) = match self.sequence {
            None => (self.details.business_date, transaction.get_business_date()),
            Some(_) => (
                find_attribute_date(&self.details),
                transaction.get_details().and_then(find_attribute_date),
            ),
        };
        date == holder_date && (date.is_some() || self.has_compatible_source(transaction))
    }

    pub(crate) fn has_uuid(&self) -> bool {
        has_uuid(&self.details)
    }

    fn list_canonical_ids(&self) -> Vec<PaymentId> {
        IdField::ALL
            .into_iter()
            .filter_map(|field| self.get_canonical_id(field))
            .collect()
    }

    fn get_canonical_id(&self, field: IdField) -> Option<PaymentId> {
        let id = match field {
            IdField::Uetr => PaymentId::Uetr(self.details.uetr?),
            IdField::Reference => PaymentId::Reference(self.details.reference.clone()?),
            IdField::InstructionId => PaymentId::Reference(self.details.instruction_id.clone()?),
        };
        Some(normalize_id(&id))
    }
}

/// Returns the resolution of `receipt` if `receipts` have it, and otherwise `receipt`.
fn apply_resolution<'a>(
    receipt: &'a SettlementReceipt,
    receipts: &'a [SettlementReceipt],
) -> &'a SettlementReceipt {
    let is_own_resolution = |other: &&SettlementReceipt| {
        receipt.proof.outcome == Outcome::Reserved
            && other.is_resolution()
            && other.transaction.get_id() == receipt.transaction.get_id()
    };
    receipts.iter().find(is_own_resolution).unwrap_or(receipt)
}

pub(crate) fn find_void_reason(receipt: &SettlementReceipt) -> Option<ReasonCode> {
    match receipt.transaction.get_body().operation {
        Operation::Void { reason } => Some(reason),
        _ => receipt
            .transaction
            .is_cancellation()
            .then_some(ReasonCode::CANCELLED),
    }
}

fn is_settled(receipt: &SettlementReceipt) -> bool {
    receipt.proof.outcome == Outcome::Settled
}

pub(crate) fn has_uuid(details: &PaymentDetails) -> bool {
    (details.iter_ids()).any(|id| matches!(id.to_canonical(), PaymentId::Uetr(_)))
}

fn iter_canonical_ids(receipt: &SettlementReceipt) -> impl Iterator<Item = PaymentId> {
    let details = receipt.transaction.get_details().into_iter();
    details
        .flat_map(|details| details.iter_ids())
        .map(|id| normalize_id(&id))
}

fn has_id(receipt: &SettlementReceipt, id: &PaymentId) -> bool {
    iter_canonical_ids(receipt).any(|other| other == *id)
}
