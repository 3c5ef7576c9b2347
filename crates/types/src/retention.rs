//! How long a network remembers what was consumed, and why that never lets a payment take effect twice.
//!
//! Every payment with ids has a signed business date, and takes effect only in a window of days around
//! it. It consumes its ids for a range of business dates, and they are remembered until after the window
//! of the last of those. So whether a payment is a repetition depends on its date alone, and never on the
//! day of its execution.

use serde::{Deserialize, Serialize};

use crate::{Day, SettlementReceipt, Transaction};

/// A payer's calendar can be this far ahead of UTC.
const MAX_FUTURE_DAYS: u16 = 1;
/// Ids outlast the window by this much, so the outcome of a payment in its last second can be read.
const GRACE_DAYS: u16 = 1;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BusinessDateError {
    #[error(
        "the network forgets ids after {0} days, so a payment with an id needs a business date"
    )]
    Missing(u16),
    #[error(
        "business date {date} is more than {retention_days} days ago, so the network may have paid \
         this payment and forgotten its ids; check the statement before you pay it under a new date"
    )]
    TooOld { date: Day, retention_days: u16 },
    #[error("business date {0} is in the future")]
    InFuture(Day),
}

/// The days after its business date during which a payment can take effect. By default there is no
/// limit: nothing is forgotten, and business dates are ignored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct IdRetention(pub Option<u16>);

impl IdRetention {
    pub const MAX_DAYS: u16 = 3_660;

    pub fn is_unlimited(&self) -> bool {
        self.0.is_none()
    }

    /// Checks that a payment with ids and `business_date` can take effect on `day`.
    pub fn check_date(self, business_date: Option<Day>, day: Day) -> Result<(), BusinessDateError> {
        let Some(retention_days) = self.0 else {
            return Ok(());
        };
        match business_date {
            None => Err(BusinessDateError::Missing(retention_days)),
            Some(date) if date > day.add_days(MAX_FUTURE_DAYS) => {
                Err(BusinessDateError::InFuture(date))
            }
            Some(date) if date.add_days(retention_days) < day => Err(BusinessDateError::TooOld {
                date,
                retention_days,
            }),
            Some(_) => Ok(()),
        }
    }

    /// Checks that the business date lets `transaction` take effect at `timestamp_ms`. Only then does
    /// the absence of its ids show that it has had no effect. One without ids always passes.
    #[inline]
    pub fn check_transaction(
        self,
        transaction: &Transaction,
        timestamp_ms: u64,
    ) -> Result<(), BusinessDateError> {
        if self.is_unlimited() || transaction.get_id_digests().is_empty() {
            return Ok(());
        }
        self.check_date(
            transaction.get_business_date(),
            Day::from_timestamp_ms(timestamp_ms),
        )
    }

    /// Returns the last day on which nodes know that `transaction` consumed its claims at `timestamp_ms`.
    /// A sequence has no date that would end its repetitions, so its receipt is never forgotten.
    #[inline]
    pub fn compute_last_day(self, transaction: &Transaction, timestamp_ms: u64) -> Day {
        let day = Day::from_timestamp_ms(timestamp_ms);
        match transaction.get_business_date() {
            Some(date) => self.add_period(self.add_period(date.max(day))),
            None if transaction.get_id_digests().is_empty() => Day::MAX,
            None => self.add_period(day),
        }
    }

    /// Returns whether a claim that is remembered until `last_day` is used for a payment of `business_date`.
    #[inline]
    pub fn covers_date(self, last_day: Day, business_date: Option<Day>) -> bool {
        business_date.is_none_or(|date| self.add_period(date) <= last_day)
    }

    /// Returns the lowest `last_day` of an id that is used, on `day`, for a payment of `business_date`.
    pub fn compute_required_day(self, business_date: Day, day: Day) -> Day {
        match self.0 {
            Some(_) => self.add_period(business_date).max(day),
            None => day,
        }
    }

    /// Returns the first business date for which an id that is remembered until `last_day` is unused, if a
    /// payment of that date can have taken effect by `day`.
    pub fn find_reuse_date(self, last_day: Day, day: Day) -> Option<Day> {
        let date = Day(last_day.0.saturating_sub(self.0?));
        (!self.covers_date(last_day, Some(day.add_days(MAX_FUTURE_DAYS)))).then_some(date)
    }

    /// Returns whether the claims that `receipt` consumed are used for a payment of `business_date`.
    pub fn is_receipt_in_force(
        self,
        receipt: &SettlementReceipt,
        business_date: Option<Day>,
    ) -> bool {
        let timestamp_ms = receipt.proof.header.timestamp_ms;
        let last_day = self.compute_last_day(&receipt.transaction, timestamp_ms);
        self.covers_date(last_day, business_date)
    }

    /// Returns whether `receipt`, of another transaction with an id of a payment of `business_date`, proves
    /// that the payment takes effect neither before nor after it.
    pub fn is_conflict_final(
        self,
        receipt: &SettlementReceipt,
        business_date: Option<Day>,
    ) -> bool {
        let dates = business_date.zip(receipt.transaction.get_business_date());
        self.is_receipt_in_force(receipt, business_date)
            && dates.is_none_or(|(date, other_date)| other_date <= self.add_period(date))
    }

    /// Returns whether an earlier use of an id of `newest` may cover `business_date` too. Lookups do not
    /// return that use. It cannot cover the date of `newest`, which would not have executed.
    pub fn may_hide_use(self, newest: &Transaction, business_date: Option<Day>) -> bool {
        let dates = business_date.zip(newest.get_business_date());
        !self.is_unlimited() && dates.is_some_and(|(date, newest_date)| date < newest_date)
    }

    /// Returns the last day on which the outcome of a payment with the business date `date` must be known.
    #[inline]
    fn add_period(self, date: Day) -> Day {
        (self.0).map_or(Day::MAX, |day_count| {
            date.add_days(day_count).add_days(GRACE_DAYS)
        })
    }
}
