//! Payments that are only looked up: those that are not yet due, and those that are dated before the horizon.

use std::time::Duration;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use tokio::time::{sleep, timeout};
use vatrena_payment_file::{Refusal, check_is_due, compute_last_due_date};
use vatrena_payments::{Decision, Payment};
use vatrena_types::{AccountId, Day, MessageSigner};

use crate::{SendError, Sender};

/// The time between two reads of the head, while this machine's date is later than the network's.
const HEAD_READ_INTERVAL: Duration = Duration::from_millis(100);

impl Sender {
    /// Sets the zone in which a business date becomes due. The default is the system's.
    #[must_use]
    pub fn with_time_zone(mut self, time_zone: TimeZone) -> Self {
        self.time_zone = time_zone;
        self
    }

    /// Returns the last business date that is due; see [`compute_last_due_date`].
    pub fn compute_last_due_date(&self) -> Date {
        let now_ms = self.client.get_ledger_time_ms();
        let horizon = self.get_genesis().get_rules().compute_horizon(now_ms);
        compute_last_due_date(&self.time_zone, now_ms, horizon)
    }

    /// Fails with a deferral if `date`, the value of the field `name`, is not yet due.
    pub fn check_due_date(&self, name: &str, date: Option<Day>) -> Result<(), Refusal> {
        date.map_or(Ok(()), |date| {
            check_is_due(name, &date.to_string(), self.compute_last_due_date())
        })
    }

    /// Returns the deferral of the business date `date`, or `None` if it is due in the current epoch.
    pub async fn find_deferral(&self, date: Option<Day>) -> Result<Option<Refusal>, SendError> {
        let check_date = || self.check_due_date("the business date", date);
        if check_date().is_err() {
            // An activation may have moved the horizon.
            self.client.get_head_height().await?;
        }
        Ok(check_date().err())
    }

    /// Returns the outcome of an earlier attempt of `payment`, or else fails with its `deferral`.
    pub(crate) async fn look_up_deferred_payment(
        &self,
        payment: &Payment,
        signer: (AccountId, &impl MessageSigner),
        deferral: Refusal,
    ) -> Result<Decision, SendError> {
        let decision = match self.look_up_payment(payment, Some(signer.1)).await {
            Err(SendError::Read(error)) if error.is_outside_scope() => None,
            result => result?,
        };
        let decision = decision
            .filter(|decision| !decision.is_predicted && decision.status.is_own_outcome())
            .ok_or(SendError::Deferred(deferral))?;
        self.confirm_lookup(payment, decision, signer).await
    }

    /// Waits for a block whose horizon is after `date`, and raises the high-water mark to it. Until then the ledger
    /// can execute a payment with that date, whatever this machine's clock shows.
    pub(crate) async fn confirm_horizon(&self, date: Day) -> Result<(), SendError> {
        let wait_for_block = async {
            let mut confirmed_horizon = self.confirmed_horizon.lock().await;
            while *confirmed_horizon <= date {
                let rules = self.get_genesis().get_rules();
                let horizon = rules.compute_horizon(self.client.get_verified_time_ms());
                // The head is at or above every block that was verified before this read.
                self.client.get_head_height().await?;
                *confirmed_horizon = horizon;
                if horizon <= date {
                    sleep(HEAD_READ_INTERVAL).await;
                }
            }
            Ok(())
        };
        (timeout(self.client.get_timeout(), wait_for_block).await)
            .unwrap_or(Err(SendError::UnconfirmedHorizon(date)))
    }
}
