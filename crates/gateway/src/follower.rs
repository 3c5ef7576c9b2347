//! Follows the head of the bank's feed: it ends the waits of instant payments, and caches the hub's messages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use vatrena_client::FeedPage;
use vatrena_payments::Delivery;
use vatrena_sender::Answer;
use vatrena_types::{
    AccountId, FeedSubject, Height, ReasonCode, ReservationKey, SavedCursor, SettlementReceipt,
};

use crate::Gateway;
use crate::accounts::AccountSnapshot;
use crate::recent_messages::Entry;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_ENTRY_AGE_MS: u64 = 2_000;
const MAX_QUEUED_PAGES: usize = 4;
/// One task writes the messages of this many entries.
const TASK_ENTRY_COUNT: usize = 32;

/// Returns `None` if a task was cancelled, as all are when the runtime shuts down.
async fn join_tasks<T>(tasks: Vec<JoinHandle<T>>) -> Option<Vec<T>> {
    match try_join_all(tasks).await {
        Ok(results) => Some(results),
        Err(error) if error.is_cancelled() => None,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}

impl Gateway {
    pub(crate) async fn follow_feed(self: Arc<Self>) -> Result<()> {
        // The sender is a field of `self`, so the wait cannot fail.
        _ = self.accounts.subscribe().wait_for(Option::is_some).await;
        let cursor = SavedCursor::from_height(Height(self.bank.client.get_high_water_mark() + 1));
        self.recent_messages.start_at(*cursor);
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_PAGES);
        let writer = tokio::spawn(self.clone().cache_pages(receiver));
        // The deliveries of instant payments must not wait behind the lookups of status requests.
        let mut reader = (self.bank.client.clone_with_read_queue())
            .read_feed(FeedSubject::Member(self.member), cursor)
            .without_signature_checks()
            .with_expansion_limit();
        // The first page makes the gateway ready, so it must not wait for an entry.
        let mut result = reader.read_page().await;
        loop {
            match result {
                Ok(page) => {
                    self.check_decryption_key()?;
                    self.sender.record_feed_entries(&page.entries);
                    self.open_payments.record_entries(
                        self.create_agent(&self.get_known_snapshot()),
                        &page.entries,
                    );
                    if sender.send(page).await.is_err() {
                        return Ok(writer.await?);
                    }
                }
                Err(error) => {
                    tracing::warn!("cannot read the bank's feed: {error}");
                    sleep(RETRY_DELAY).await;
                }
            }
            result = reader.wait_for_page().await;
        }
    }

    fn get_known_snapshot(&self) -> Arc<AccountSnapshot> {
        self.get_snapshot()
            .expect("the follower starts after the first snapshot")
    }

    async fn cache_pages(self: Arc<Self>, mut pages: mpsc::Receiver<FeedPage>) {
        while let Some(page) = pages.recv().await {
            // Under load, the client has always verified a later block by the time that a page arrives.
            let now_ms = self.bank.client.get_ledger_time_ms();
            let is_recent = |entry: &SettlementReceipt| {
                now_ms.saturating_sub(entry.proof.header.timestamp_ms) < MAX_ENTRY_AGE_MS
            };
            let (end, is_current) = (
                *page.next_cursor,
                page.is_at_head() || page.entries.last().is_some_and(is_recent),
            );
            let snapshot = self.get_known_snapshot();
            let mut receipts = page.entries.into_iter().peekable();
            let mut tasks = Vec::new();
            while receipts.peek().is_some() {
                let group = Vec::from_iter(receipts.by_ref().take(TASK_ENTRY_COUNT));
                let (gateway, snapshot) = (self.clone(), snapshot.clone());
                tasks.push(tokio::spawn(async move {
                    Vec::from_iter(
                        group
                            .iter()
                            .filter_map(|receipt| gateway.process_entry(receipt, &snapshot)),
                    )
                }));
            }
            let Some(groups) = join_tasks(tasks).await else {
                return;
            };
            let entries = groups.into_iter().flatten();
            self.recent_messages
                .append_entries(entries.collect(), end, is_current);
        }
    }

    fn process_entry(
        self: &Arc<Self>,
        receipt: &SettlementReceipt,
        snapshot: &Arc<AccountSnapshot>,
    ) -> Option<Entry> {
        let Delivery {
            messages,
            payload_error,
            unreadable_reservation,
        } = self.create_agent(snapshot).deliver_entry(receipt);
        if let Some(error) = payload_error {
            self.metrics.unreadable_payloads.inc();
            let (position, payer) = (receipt.get_position(), receipt.transaction.get_body().payer);
            tracing::warn!("the payload from {payer} at {position} is not forwarded: {error:#}");
        }
        if let Some((payee, payment)) = unreadable_reservation {
            tokio::spawn(
                self.clone()
                    .reject_unreadable(snapshot.clone(), payee, payment),
            );
        }
        for message in &messages {
            self.metrics.count_incoming(message.message_type);
        }
        Entry::new(receipt, &messages)
    }

    /// If this fails, the reservation expires.
    async fn reject_unreadable(
        self: Arc<Self>,
        snapshot: Arc<AccountSnapshot>,
        payee: AccountId,
        payment: ReservationKey,
    ) {
        let rejection =
            Some(ReasonCode::from_bytes(b"FF01").expect("the code has four characters"));
        let Some(_permit) = self.admission.admit_automatic_rejection() else {
            return;
        };
        let send_rejection = async {
            let answer = Answer {
                member: self.member,
                payee,
                payment,
                rejection,
            };
            Ok::<_, crate::error::HttpError>(
                self.sender
                    .send_answer(answer, snapshot.get_key(payee)?)
                    .await?,
            )
        };
        if let Err(error) = send_rejection.await {
            tracing::warn!(
                "cannot reject an instant payment with an unreadable payload: {}",
                error.message
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cancelled_task_ends_the_join_without_a_panic() {
        let task = tokio::spawn(std::future::pending());
        task.abort();
        assert_eq!(
            join_tasks(vec![tokio::spawn(async { 1 }), task]).await,
            None
        );
    }
}
