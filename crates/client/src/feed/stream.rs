//! One `FollowFeed` call. Its pages are received ahead of the reader, and verified concurrently.

use std::sync::Arc;

use futures_util::FutureExt;
use prost::Message;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{AbortHandle, JoinHandle},
    time::Instant,
};
use vatrena_types::{FeedCursor, FeedSubject, MAX_FEED_PAGE_BYTES, MAX_FEED_PAGE_ENTRIES};

use super::{FeedPage, verify_page};
use crate::{
    ClientGroup, NodeError, NodeIndex, connection::Connection, context::GroupContext,
    proto::GetFeedRequest,
};

/// The pages that are received but not yet read are bounded by count and by their encoded size.
const MAX_BUFFERED_PAGE_COUNT: usize = 64;
const MAX_BUFFERED_BYTES: usize = MAX_FEED_PAGE_BYTES;
/// A page that the reader has taken no longer counts as buffered, so none is appended beyond this size.
const MAX_JOINED_BYTES: usize = 2 << 20;

struct BufferedPage {
    entry_count: usize,
    verification: JoinHandle<Result<FeedPage, NodeError>>,
    _buffer_permit: OwnedSemaphorePermit,
}

pub(super) struct FeedStream {
    pub node: NodeIndex,
    pages: mpsc::Receiver<Result<BufferedPage, NodeError>>,
    /// The first of `pages`. It is kept here so that a cancelled call loses nothing.
    next_page: Option<Result<BufferedPage, NodeError>>,
    receiver: AbortHandle,
}

impl FeedStream {
    /// `feed` has the subject, and whether the entries' signatures are checked.
    pub fn new(
        group: &ClientGroup,
        node: NodeIndex,
        feed: (FeedSubject, bool),
        start: FeedCursor,
    ) -> Self {
        let (context, connection) = (
            group.context.clone(),
            group.get_read_connection(node, Instant::now()),
        );
        let (sender, pages) = mpsc::channel(MAX_BUFFERED_PAGE_COUNT);
        let receiver = tokio::spawn(async move {
            if let Err(error) = receive_pages(&context, &connection, feed, start, &sender).await {
                _ = sender.send(Err(error)).await;
            }
        });
        Self {
            node,
            pages,
            next_page: None,
            receiver: receiver.abort_handle(),
        }
    }

    pub fn has_buffered_page(&self) -> bool {
        self.next_page.is_some() || !self.pages.is_empty()
    }

    /// Returns the next page, joined with the further ones that are already verified, or `None` at the end of
    /// the stream. It is cancel-safe. After an error, the stream must be dropped.
    pub async fn receive_page(&mut self) -> Result<Option<FeedPage>, NodeError> {
        let Some(mut page) = self.receive_single_page(usize::MAX).await? else {
            return Ok(None);
        };
        // The count is bounded, since a node can send pages as fast as this loop takes them.
        for _ in 0..MAX_BUFFERED_PAGE_COUNT {
            if page.count_transaction_bytes() >= MAX_JOINED_BYTES {
                break;
            }
            let max_entry_count = MAX_FEED_PAGE_ENTRIES - page.entries.len();
            match self.receive_single_page(max_entry_count).now_or_never() {
                Some(Ok(Some(next_page))) => page.append_page(next_page),
                Some(Err(error)) => {
                    self.next_page = Some(Err(error));
                    break;
                }
                Some(Ok(None)) | None => break,
            }
        }
        Ok(Some(page))
    }

    /// Also returns `None` if the next page has more than `max_entry_count` entries.
    async fn receive_single_page(
        &mut self,
        max_entry_count: usize,
    ) -> Result<Option<FeedPage>, NodeError> {
        if self.next_page.is_none() {
            self.next_page = self.pages.recv().await;
        }
        let result = match &mut self.next_page {
            Some(Ok(page)) if page.entry_count <= max_entry_count => (&mut page.verification).await,
            Some(Err(error)) => return Err(error.clone()),
            _ => return Ok(None),
        };
        self.next_page = None;
        result.unwrap_or(Err(NodeError::NoAnswer)).map(Some)
    }
}

impl Drop for FeedStream {
    fn drop(&mut self) {
        self.receiver.abort();
    }
}

async fn receive_pages(
    context: &Arc<GroupContext>,
    connection: &Connection,
    (subject, checks_signatures): (FeedSubject, bool),
    mut next_start: FeedCursor,
    sender: &mpsc::Sender<Result<BufferedPage, NodeError>>,
) -> Result<(), NodeError> {
    let request = GetFeedRequest {
        start: Some(next_start.into()),
        // A node that lacks the blocks before the cursor waits for them.
        minimum_height: next_start.height.0.saturating_sub(1),
        waits: true,
        ..GetFeedRequest::from_subject(subject)
    };
    let mut rpc_client = connection
        .get_rpc_client()
        .await?
        .max_decoding_message_size(MAX_FEED_PAGE_BYTES);
    let mut responses = rpc_client.follow_feed(request).await?.into_inner();
    let epoch = context.get_genesis().get_epoch();
    let buffer = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
    while let Ok(slot) = sender.reserve().await
        && let Some(response) = responses.message().await?
    {
        let size_bytes = response.encoded_len().min(MAX_BUFFERED_BYTES);
        let permit = buffer.clone().acquire_many_owned(size_bytes as u32).await;
        let (context, node, start) = (context.clone(), connection.validator_index, next_start);
        // This end is unverified, but no later page is read unless this one is valid.
        next_start = response
            .ranges
            .last()
            .and_then(|range| range.end)
            .unwrap_or_default()
            .into();
        let entry_count = response.entries.len();
        let verification = tokio::spawn(async move {
            let result = verify_page(
                &context,
                (subject, checks_signatures),
                start,
                response,
                node,
            )
            .await;
            // The page may have the signatures of the ended epoch, which is no fault of the node.
            if context.get_genesis().get_epoch() > epoch {
                return Err(NodeError::Inconclusive(format!("epoch {epoch} has ended")));
            }
            let page = result?;
            if *page.next_cursor <= start {
                return Err(NodeError::create_invalid_answer(format!(
                    "the page does not advance beyond cursor {start}"
                )));
            }
            Ok(page)
        });
        slot.send(Ok(BufferedPage {
            entry_count,
            verification,
            _buffer_permit: permit.expect("the semaphore is never closed"),
        }));
    }
    Ok(())
}
