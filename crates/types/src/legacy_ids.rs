//! The rule for the ids of transaction versions 2, 4 and 5, which stored logs need for their replay.
//!
//! With a retention of R days, such a payment executes from one day before its business date to R days
//! after it. Its ids are then used for the business dates up to R + 1 days later, and are stored until
//! R + 1 days after the last of those. A payment with a used id has no effect, and claims nothing.

use serde::{Deserialize, Serialize};

use crate::{Day, IdDigest, Rules, Transaction};

/// The parameter `id_retention_days`. By default there is no limit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct IdRetention(pub Option<u16>);

impl IdRetention {
    pub const MAX_DAYS: u16 = 3_660;

    pub fn is_unlimited(&self) -> bool {
        self.0.is_none()
    }

    /// Returns the lowest last day of an id that is stored on `today`.
    pub(crate) fn compute_horizon(self, today: Day) -> Day {
        self.0.map_or(Day::MIN, |_| today)
    }

    /// Returns the last day on which nodes know that `transaction` consumed its claims at `timestamp_ms`.
    pub(crate) fn compute_last_day(self, transaction: &Transaction, timestamp_ms: u64) -> Day {
        self.add_period(self.add_period(transaction.compute_claim_date(timestamp_ms)))
    }

    fn add_period(self, date: Day) -> Day {
        self.0
            .map_or(Day::MAX, |day_count| date.add_days(day_count).add_days(1))
    }
}

impl Rules {
    /// Returns the retention if these are the rules of versions below 6.
    #[inline]
    pub(crate) fn get_legacy_retention(self) -> Option<IdRetention> {
        (!self.has_payment_ids()).then_some(IdRetention(self.id_window_days))
    }

    /// Returns whether these are the rules of versions below 6, and an id of `transaction` is used for its
    /// business date. `find_last_day` returns that of a stored id.
    #[inline]
    pub fn is_legacy_repetition(
        self,
        transaction: &Transaction,
        find_last_day: impl Fn(IdDigest) -> Option<Day>,
    ) -> bool {
        let Some(retention) = self.get_legacy_retention() else {
            return false;
        };
        let required_day = transaction
            .get_business_date()
            .map(|date| retention.add_period(date));
        let digests = transaction.get_id_digests().iter();
        digests
            .filter_map(|&digest| find_last_day(digest))
            .any(|last_day| required_day <= Some(last_day))
    }
}
