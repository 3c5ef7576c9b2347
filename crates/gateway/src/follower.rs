//! Follows the head of the bank's feed: it ends the waits of instant payments, and caches the hub's messages.
//!
//! The follower decrypts nothing. It passes each entry to the writer of its stream, and never waits for a writer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;
use vatrena_client::FeedPage;
use vatrena_payments::{Delivery, Stream};
use vatrena_sender::Answer;
use vatrena_types::{
    AccountId, FeedCursor, FeedSubject, Height, ReasonCode, ReservationKey, SavedCursor,
    SettlementReceipt,
};

use crate::Gateway;
use crate::accounts::AccountSnapshot;
use crate::recent_messages::Entry;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_ENTRY_AGE_MS: u64 = 2_000;
/// Of each stream's queue. The largest page takes 13 MiB.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The proof and the decoded fields of an entry.
const ENTRY_OVERHEAD_BYTES: usize = 512;
/// One task writes the messages of this many entries.
const TASK_ENTRY_COUNT: usize = 32;

/// The entries of one stream in a page.
struct PagePart {
    range: Range<FeedCursor>,
    receipts: Vec<SettlementReceipt>,
    /// Whether the page ends near the head of the log.
    is_current: bool,
}

/// The parts that await the writer of one stream.
struct WriterQueue {
    parts: mpsc::UnboundedSender<(PagePart, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
}

impl WriterQueue {
    /// Returns `false` if the queue is full. Each receipt keeps the buffer of its whole page, which has `page_bytes`.
    fn try_push_part(&self, part: PagePart, page_bytes: usize) -> bool {
        let size_bytes = ENTRY_OVERHEAD_BYTES
            + if part.receipts.is_empty() {
                0
            } else {
                page_bytes
            };
        let permit = (self.free_bytes.clone()).try_acquire_many_owned(size_bytes as u32);
        permit.is_ok_and(|permit| self.parts.send((part, permit)).is_ok())
    }
}

/// Returns the results of `tasks`, of which `max_count` run at a time. Returns `None` if a task was cancelled, as all
/// are when the runtime shuts down.
async fn join_tasks<T>(
    tasks: impl Iterator<Item = JoinHandle<T>>,
    max_count: usize,
) -> Option<Vec<T>> {
    match stream::iter(tasks).buffered(max_count).try_collect().await {
        Ok(results) => Some(results),
        Err(error) if error.is_cancelled() => None,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}

impl Gateway {
    pub(crate) async fn follow_feed(self: Arc<Self>) {
        // The sender is a field of `self`, so the wait cannot fail.
        _ = self.accounts.subscribe().wait_for(Option::is_some).await;
        let cursor = SavedCursor::from_height(Height(self.bank.client.get_high_water_mark() + 1));
        self.recent_messages.start_at(*cursor);
        let mut writers = JoinSet::new();
        let queues = Stream::ALL.map(|stream| {
            let (parts, receiver) = mpsc::unbounded_channel();
            writers.spawn(self.clone().write_messages(stream, receiver));
            let free_bytes = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
            WriterQueue { parts, free_bytes }
        });
        self.read_pages(cursor, &queues).await
    }

    async fn read_pages(&self, cursor: SavedCursor, queues: &[WriterQueue]) {
        // The deliveries of instant payments must not wait behind the lookups of status requests.
        let mut reader = (self.bank.client.clone_with_read_queue())
            .read_feed(FeedSubject::Member(self.member), cursor)
            .without_signature_checks()
            .without_decryption();
        // The first page makes the gateway ready, so it must not wait for an entry.
        let (mut start, mut result) = (*cursor, reader.read_page().await);
        loop {
            match result {
                Ok(page) => {
                    let range = std::mem::replace(&mut start, *page.next_cursor)..start;
                    self.distribute_page(page, range, queues);
                }
                Err(error) => {
                    tracing::warn!("cannot read the bank's feed: {error}");
                    sleep(RETRY_DELAY).await;
                }
            }
            result = reader.wait_for_page().await;
        }
    }

    fn distribute_page(&self, page: FeedPage, range: Range<FeedCursor>, queues: &[WriterQueue]) {
        let snapshot = self.get_known_snapshot();
        let agent = self.create_agent(&snapshot);
        self.sender.record_feed_entries(&page.entries);
        self.open_payments.record_entries(agent, &page.entries);
        // Without the key, a writer would reduce every message, and reject every instant payment.
        if self.check_decryption_key().is_err() {
            return;
        }
        // Under load, the client has always verified a later block by the time that a page arrives.
        let is_recent = |entry: &SettlementReceipt| {
            (agent.now_ms).saturating_sub(entry.proof.header.timestamp_ms) < MAX_ENTRY_AGE_MS
        };
        let is_current = page.is_at_head() || page.entries.last().is_some_and(is_recent);
        let (mut stream_receipts, mut page_bytes) = (Stream::ALL.map(|_| Vec::new()), 0);
        for receipt in page.entries {
            page_bytes += ENTRY_OVERHEAD_BYTES + receipt.transaction.get_bytes().len();
            if let Some(stream) = agent.select_stream(&receipt) {
                stream_receipts[stream as usize].push(receipt);
            }
        }
        for (stream, receipts) in Stream::ALL.into_iter().zip(stream_receipts) {
            let part = PagePart {
                range: range.clone(),
                receipts,
                is_current,
            };
            if !queues[stream as usize].try_push_part(part, page_bytes) {
                self.resources.metrics.count_skipped_page(stream);
            }
        }
    }

    fn get_known_snapshot(&self) -> Arc<AccountSnapshot> {
        self.get_snapshot()
            .expect("the follower starts after the first snapshot")
    }

    async fn write_messages(
        self: Arc<Self>,
        stream: Stream,
        mut parts: mpsc::UnboundedReceiver<(PagePart, OwnedSemaphorePermit)>,
    ) {
        // The runtime has no priorities, so ordinary messages leave half of its threads to the other tasks.
        let max_task_count = match stream {
            Stream::Instant => usize::MAX,
            Stream::Ordinary => Handle::current().metrics().num_workers().div_ceil(2),
        };
        while let Some((part, _permit)) = parts.recv().await {
            let (snapshot, mut receipts) = (self.get_known_snapshot(), part.receipts.into_iter());
            let tasks = std::iter::from_fn(|| {
                let group = Vec::from_iter(receipts.by_ref().take(TASK_ENTRY_COUNT));
                let (gateway, snapshot) = (self.clone(), snapshot.clone());
                let process_entry =
                    move |receipt| gateway.process_entry(&receipt, stream, &snapshot);
                (!group.is_empty()).then(|| {
                    tokio::spawn(async {
                        Vec::from_iter(group.into_iter().filter_map(process_entry))
                    })
                })
            });
            let Some(groups) = join_tasks(tasks, max_task_count).await else {
                return;
            };
            let entries = groups.into_iter().flatten().collect();
            (self.recent_messages).append_entries((stream, part.range), entries, part.is_current);
        }
    }

    fn process_entry(
        self: &Arc<Self>,
        receipt: &SettlementReceipt,
        stream: Stream,
        snapshot: &Arc<AccountSnapshot>,
    ) -> Option<Entry> {
        self.bank.client.get_group().decrypt_entry(receipt);
        let Delivery {
            messages,
            payload_error,
            unreadable_reservation,
        } = self.create_agent(snapshot).deliver_entry(receipt);
        if let Some(error) = payload_error {
            self.resources.metrics.unreadable_payloads.inc();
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
            self.resources.metrics.count_incoming(message.message_type);
        }
        Entry::new(receipt, stream, &messages)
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
        let Some(_permit) = self.resources.admission.admit_automatic_rejection() else {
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
            join_tasks([tokio::spawn(async { 1 }), task].into_iter(), 2).await,
            None
        );
    }
}
