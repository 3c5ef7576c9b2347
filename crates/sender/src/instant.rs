//! The second phase of instant payments: the payer's wait for a resolution, and the payee's answer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_client::{ReadError, Settled};
use vatrena_payments::{Decision, Payment};
use vatrena_types::{
    AccountId, Claim, Day, Digest, FollowUp, MessageSigner, Operation, Outcome, ReasonCode,
    ReservationKey, SettlementReceipt, Transaction, ValidatorIndex,
};

use crate::{SendError, Sender};

/// A feed that has not delivered a resolution this long after its deadline is bypassed by a lookup.
const FEED_TIMEOUT: Duration = Duration::from_secs(1);

/// The instant payments in flight, by the id of their transaction.
#[derive(Default)]
pub(crate) struct ResolutionWaiters {
    is_feed_attached: AtomicBool,
    channels: Mutex<HashMap<Digest, watch::Sender<Option<SettlementReceipt>>>>,
}

/// Receives the resolution of one transaction from the feed.
pub(crate) struct ResolutionWaiter<'a> {
    waiters: &'a ResolutionWaiters,
    transaction_id: Digest,
    /// `None` only while it is dropped.
    receiver: Option<watch::Receiver<Option<SettlementReceipt>>>,
}

impl ResolutionWaiters {
    /// Call it before `transaction` is sent or its resolution is looked up, so that the feed cannot have passed its resolution.
    pub fn create_waiter(&self, transaction: &Transaction) -> Option<ResolutionWaiter<'_>> {
        (transaction.is_instant_payment() && self.is_feed_attached.load(Relaxed)).then(|| {
            let (transaction_id, mut channels) = (transaction.get_id(), self.channels.lock());
            let receiver = Some(channels.entry(transaction_id).or_default().subscribe());
            ResolutionWaiter {
                waiters: self,
                transaction_id,
                receiver,
            }
        })
    }
}

impl ResolutionWaiter<'_> {
    /// Returns `None` if the feed has not delivered the resolution within `timeout`.
    async fn receive_resolution(mut self, timeout: Duration) -> Option<SettlementReceipt> {
        let resolution = self.receiver.as_mut()?.wait_for(Option::is_some);
        let resolution = tokio::time::timeout(timeout, resolution).await;
        resolution.ok()?.ok()?.clone()
    }
}

impl Drop for ResolutionWaiter<'_> {
    fn drop(&mut self) {
        self.receiver = None;
        let mut channels = self.waiters.channels.lock();
        if (channels.get(&self.transaction_id)).is_some_and(watch::Sender::is_closed) {
            channels.remove(&self.transaction_id);
        }
    }
}

/// The payee's decision about an instant payment.
#[derive(Debug, Clone, Copy)]
pub struct Answer {
    pub member: ValidatorIndex,
    pub payee: AccountId,
    pub payment: ReservationKey,
    /// `None` accepts the payment.
    pub rejection: Option<ReasonCode>,
}

impl Sender {
    /// Sets whether sending an instant payment waits for its final state, which is the default. If not, the status
    /// is `Reserved` while the payee can answer.
    #[must_use]
    pub fn with_resolution_wait(mut self, waits_for_resolutions: bool) -> Self {
        self.waits_for_resolutions = waits_for_resolutions;
        self
    }

    /// Returns the present status of the payment in the answer to a lookup.
    pub async fn decide_current_status(&self, mut settled: Settled) -> Result<Decision, ReadError> {
        self.look_up_resolutions(&mut settled).await?;
        Ok(self.decide_stored_transaction(&settled))
    }

    /// Passes the next `entries` of the payers' feed, from a position before the payments in flight. From the
    /// first call on, an instant payment needs no lookup of its resolution.
    pub fn record_feed_entries(&self, entries: &[SettlementReceipt]) {
        self.waiters.is_feed_attached.store(true, Relaxed);
        for entry in entries.iter().filter(|entry| entry.is_resolution()) {
            let channel = self
                .waiters
                .channels
                .lock()
                .remove(&entry.transaction.get_id());
            if let Some(channel) = channel {
                _ = channel.send(Some(entry.clone()));
            }
        }
    }

    /// Adds the resolution of each reservation in `settled` that bears on `payment` to the holders.
    pub(crate) async fn wait_for_resolutions(
        &self,
        payment: &Payment,
        settled: &mut Settled,
        mut waiter: Option<ResolutionWaiter<'_>>,
    ) -> Result<(), SendError> {
        for reservation in list_reservations(settled, |transaction| {
            payment.may_be_paid_by(transaction, self.get_genesis())
        }) {
            if !self.waits_for_resolutions {
                let resolution = Box::pin(
                    self.client
                        .get_follow_up(&reservation, FollowUp::Resolution),
                )
                .await;
                settled
                    .holders
                    .extend(resolution.map_err(SendError::Unresolved)?);
                continue;
            }
            let rules = self.get_genesis().get_rules();
            let timeout = Duration::from_millis(rules.get_instant_timeout_ms()) + FEED_TIMEOUT;
            let resolution =
                match waiter.take_if(|waiter| waiter.transaction_id == reservation.get_id()) {
                    Some(waiter) => waiter.receive_resolution(timeout).await,
                    // The resendings of payments to a bank that does not answer hold their permits for seconds.
                    None if self.resolution_permits.available_permits() == 0 => {
                        Box::pin(self.receive_earlier_resolution(&reservation, timeout)).await?
                    }
                    None => None,
                };
            if let Some(resolution) = resolution {
                // The feed's copy of the transaction may be encrypted.
                settled.holders.push(SettlementReceipt {
                    transaction: reservation,
                    ..resolution
                });
                continue;
            }
            let _permit = self.resolution_permits.acquire().await;
            let resolution = Box::pin(self.client.wait_for_resolution(&reservation)).await;
            settled
                .holders
                .push(resolution.map_err(SendError::Unresolved)?);
        }
        Ok(())
    }

    /// Returns the resolution of a `reservation` that an earlier attempt has made, by one lookup or from the feed.
    /// Returns `None` without a feed, or after `timeout`.
    async fn receive_earlier_resolution(
        &self,
        reservation: &Transaction,
        timeout: Duration,
    ) -> Result<Option<SettlementReceipt>, SendError> {
        let Some(waiter) = self.waiters.create_waiter(reservation) else {
            return Ok(None);
        };
        let permit = self.lookup_permits.acquire().await;
        let result = (self.client.get_follow_up(reservation, FollowUp::Resolution)).await;
        drop(permit);
        Ok(match result.map_err(SendError::Unresolved)? {
            None => waiter.receive_resolution(timeout).await,
            resolution => resolution,
        })
    }

    /// Adds the present resolution of each reservation among the holders of `settled` to them.
    pub(crate) async fn look_up_resolutions(&self, settled: &mut Settled) -> Result<(), ReadError> {
        let own_id = settled.receipt.transaction.get_id();
        for reservation in list_reservations(settled, |transaction| transaction.get_id() != own_id)
        {
            let resolution = Box::pin(
                self.client
                    .get_follow_up(&reservation, FollowUp::Resolution),
            )
            .await?;
            settled.holders.extend(resolution);
        }
        Ok(())
    }

    /// Returns the present answer to a lookup of `claim`, with the resolutions of its holders.
    pub async fn look_up_current_claim(&self, claim: Claim) -> Result<Option<Settled>, ReadError> {
        let mut answer = self.client.get_settlement_by_claim(claim).await?;
        if let Some(settled) = &mut answer {
            self.look_up_resolutions(settled).await?;
        }
        Ok(answer)
    }

    /// Returns the earliest business date from today on that the network accepts.
    pub fn compute_first_date(&self) -> Day {
        let now_ms = self.client.get_ledger_time_ms();
        Day::from_timestamp_ms(now_ms).max(self.get_genesis().get_rules().compute_horizon(now_ms))
    }

    /// Sends `answer`, signed with the payee's `key`. Returns whether it has ended the reservation as it asks.
    /// If not, only a lookup shows the payment's state.
    pub async fn send_answer(
        &self,
        answer: Answer,
        key: &impl MessageSigner,
    ) -> Result<bool, SendError> {
        let date = self.compute_first_date();
        let Answer {
            member,
            payee,
            payment,
            rejection,
        } = answer;
        let operation = rejection.map_or(Operation::Accept { payment }, |reason| {
            Operation::Reject { payment, reason }
        });
        let (transaction, settled) = self
            .submit_answer(|attempt| attempt.sign_answer((member, payee), operation, date, key))
            .await?;
        Ok(settled.receipt.transaction.get_id() == transaction.get_id()
            && settled.receipt.proof.outcome == Outcome::Settled)
    }
}

fn list_reservations(
    settled: &Settled,
    is_selected: impl Fn(&Transaction) -> bool,
) -> Vec<Transaction> {
    let receipts = [&settled.receipt].into_iter().chain(&settled.holders);
    receipts
        .filter(|receipt| {
            receipt.proof.outcome == Outcome::Reserved && is_selected(&receipt.transaction)
        })
        .map(|receipt| receipt.transaction.clone())
        .collect()
}
