//! Which transactions with ids an epoch accepts, and how long their claims are in force.
//!
//! A claim is in force while its date is at least the *horizon*, and no business date before the horizon
//! is accepted. A claim's date is at least its business date, so while a payment can be sent again, its ids
//! are used. A [renewal](crate::ClaimRenewal) keeps earlier claims in force too.

use crate::{Claim, Day, FollowUp, Genesis, Height, Rules, Transaction, TransactionError};

/// A payer's calendar can be this far ahead of UTC.
pub(crate) const MAX_FUTURE_DAYS: u16 = 1;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BusinessDateError {
    #[error(
        "the network forgets ids after {0} days, so a payment with an id needs a business date"
    )]
    Missing(u16),
    #[error(
        "business date {date} is before {horizon}, the earliest that the network accepts, so it may have \
         paid this payment and forgotten its ids; check the statement before you pay it under a new date"
    )]
    TooOld { date: Day, horizon: Day },
    #[error("business date {0} is in the future")]
    InFuture(Day),
}

impl Rules {
    /// Returns the earliest date of a claim that is in force in a block with `timestamp_ms`. It never decreases
    /// along the log.
    #[inline]
    pub fn compute_claim_horizon(self, timestamp_ms: u64) -> Day {
        let horizon = self.compute_horizon(timestamp_ms);
        let renewal = (self.claim_renewal).filter(|renewal| horizon <= renewal.renewal_date);
        renewal.map_or(horizon, |renewal| renewal.first_date)
    }

    /// Returns the horizon of a block with `timestamp_ms`, before which no claim is made.
    #[inline]
    pub fn compute_horizon(self, timestamp_ms: u64) -> Day {
        let today = Day::from_timestamp_ms(timestamp_ms);
        match self.get_legacy_retention() {
            Some(retention) => retention.compute_horizon(today),
            None => self.compute_id_horizon(today),
        }
    }

    /// Returns the date under which `transaction` consumes its claims in a block with `timestamp_ms`.
    /// A sequence has no date that would end its repetitions, so its claim never expires.
    #[inline]
    pub fn compute_claim_date(self, transaction: &Transaction, timestamp_ms: u64) -> Day {
        match self.get_legacy_retention() {
            Some(retention) => retention.compute_last_day(transaction, timestamp_ms),
            None => transaction.compute_claim_date(timestamp_ms),
        }
    }

    /// Returns whether ids can end, and an answer to a resending proves that it has renewed them.
    pub fn requires_renewal_proof(self) -> bool {
        self.has_version_3() && self.id_window_days.is_some()
    }

    /// Returns whether `transaction` has expired at `timestamp_ms`, and renews its ids all the same if all are used.
    /// A `Void` does not, since clients give expired ones to nodes as proofs of their key.
    pub fn may_renew_after_expiry(self, transaction: &Transaction, timestamp_ms: u64) -> bool {
        timestamp_ms > transaction.get_body().expires_at_ms
            && self.requires_renewal_proof()
            && transaction.is_version_6()
            && !matches!(
                transaction.get_body().operation,
                crate::Operation::Void { .. }
            )
            && self.check_business_date(transaction, timestamp_ms).is_ok()
            && (transaction.get_business_date())
                .is_some_and(|date| date < Day::from_timestamp_ms(timestamp_ms))
    }

    /// Fails if `transaction` needs a later protocol version, or has ids in a version that no longer has an effect.
    #[inline]
    pub fn check_version(self, transaction: &Transaction) -> Result<(), TransactionError> {
        if self.protocol_version < transaction.get_required_protocol() {
            Err(TransactionError::InactiveVersion(
                "payment ids, skipped sequences, blocks and limits need protocol version 2 or later, which the members \
                 have not activated yet (vatrena change propose --protocol-version 4)",
            ))
        } else if self.has_payment_ids() && !transaction.is_version_6() && transaction.has_ids() {
            Err(TransactionError::InactiveVersion(
                "payment ids need transaction version 6; upgrade the client to 0.6.0 or later",
            ))
        } else {
            Ok(())
        }
    }

    /// Applies [`Self::check_date`] to `transaction`, unless it has no id.
    #[inline]
    pub fn check_business_date(
        self,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> Result<(), BusinessDateError> {
        match transaction.has_ids() {
            true => self.check_date(transaction.get_business_date(), timestamp_ms),
            false => Ok(()),
        }
    }

    /// Checks that a payment with ids and `business_date` can take effect in a block with `timestamp_ms`.
    #[inline]
    pub fn check_date(
        self,
        business_date: Option<Day>,
        timestamp_ms: u64,
    ) -> Result<(), BusinessDateError> {
        let Some(date) = business_date else {
            return self.id_window_days.map_or(Ok(()), |day_count| {
                Err(BusinessDateError::Missing(day_count))
            });
        };
        let today = Day::from_timestamp_ms(timestamp_ms);
        let horizon = self.compute_id_horizon(today);
        if self
            .get_legacy_retention()
            .is_some_and(|retention| retention.is_unlimited())
        {
            Ok(())
        } else if date > today.add_days(MAX_FUTURE_DAYS).max(horizon) {
            Err(BusinessDateError::InFuture(date))
        } else if date < horizon {
            Err(BusinessDateError::TooOld { date, horizon })
        } else {
            Ok(())
        }
    }
}

impl Genesis {
    /// Returns the earliest claim date that answers need at `horizon`. A duplicate whose business date is
    /// still accepted has the holders that were in force in its own block.
    pub fn find_holder_horizon(&self, horizon: Day) -> Day {
        if !self.get_rules().has_payment_ids() {
            return horizon;
        }
        let earliest_block_ms = Day(horizon.0.saturating_sub(MAX_FUTURE_DAYS)).get_start_ms();
        let had_begun = |epoch: &&Self| {
            epoch
                .get_last_change()
                .is_none_or(|change| change.boundary.timestamp_ms < earliest_block_ms)
        };
        let epoch = self
            .iter_epochs()
            .find(had_begun)
            .expect("epoch 0 has no change");
        epoch
            .get_rules()
            .compute_claim_horizon(earliest_block_ms)
            .min(horizon)
    }

    /// Returns the earliest date of an index entry that answers a lookup of `claim` at `horizon`. A resolution
    /// lasts as long as an answer can have its reservation as a holder.
    pub fn find_lookup_horizon(&self, claim: &Claim, horizon: Day) -> Day {
        match claim {
            Claim::FollowUp {
                kind: FollowUp::Resolution,
                ..
            } => self.find_holder_horizon(horizon),
            _ => horizon,
        }
    }

    /// Returns the first day whose ids the network still has at `timestamp_ms`, or `None` if it has forgotten none.
    pub fn find_first_remembered_day(&self, timestamp_ms: u64) -> Option<Day> {
        let rules = self.get_rules();
        let first_day = match rules.has_payment_ids() {
            true => rules.compute_claim_horizon(timestamp_ms),
            false => rules.compute_id_horizon(Day::from_timestamp_ms(timestamp_ms)),
        };
        let has_window = |epoch: &Self| epoch.get_rules().id_window_days.is_some();
        (first_day > Day::MIN && self.iter_epochs().any(has_window)).then_some(first_day)
    }

    /// Returns the [claim horizon](Rules::compute_claim_horizon) of the block that has `height` and `timestamp_ms`.
    pub fn find_horizon(&self, height: Height, timestamp_ms: u64) -> Day {
        self.find_epoch(height)
            .get_rules()
            .compute_claim_horizon(timestamp_ms)
    }
}
