//! One `FollowFeed` call. Its pages are received ahead of the reader, and verified concurrently.

use std::sync::Arc;

use futures_util::FutureExt;
use prost::Message;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{AbortHandle, JoinHandle},
};
use tonic::Streaming;
use vatrena_types::{FeedCursor, FeedSubject, MAX_FEED_PAGE_BYTES, MAX_FEED_PAGE_ENTRIES};

use super::{FeedPage, verify_page};
use crate::{NodeError, NodeIndex, context::GroupContext, proto::GetFeedResponse};

/// The pages that are received but not yet read are bounded by count and by their encoded size.
const MAX_BUFFERED_PAGE_COUNT: usize = 64;
const MAX_BUFFERED_BYTES: usize = 2 * MAX_FEED_PAGE_BYTES;

struct BufferedPage {
    entry_count: usize,
    verification: JoinHandle<Result<FeedPage, NodeError>>,
    _buffer_permit: OwnedSemaphorePermit,
}

pub(super) struct FeedStream {
    pub node: NodeIndex,
    /// The size that was requested.
    pub max_page_bytes: u32,
    pages: mpsc::Receiver<Result<BufferedPage, NodeError>>,
    /// The first of `pages`. It is kept here so that a cancelled call loses nothing.
    next_page: Option<Result<BufferedPage, NodeError>>,
    receiver: AbortHandle,
}

impl FeedStream {
    pub fn new(
        context: &Arc<GroupContext>,
        (subject, mut start): (FeedSubject, FeedCursor),
        node: NodeIndex,
        max_page_bytes: u32,
        mut responses: Streaming<GetFeedResponse>,
    ) -> Self {
        let ((sender, pages), context) = (mpsc::channel(MAX_BUFFERED_PAGE_COUNT), context.clone());
        let receiver = tokio::spawn(async move {
            let buffer = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
            loop {
                let response = match responses.message().await {
                    Ok(Some(response)) => response,
                    Ok(None) => return,
                    Err(status) => return drop(sender.send(Err(status.into())).await),
                };
                let size_bytes = response.encoded_len().min(MAX_BUFFERED_BYTES);
                let permit = buffer.clone().acquire_many_owned(size_bytes as u32).await;
                // This end is unverified, but no later page is read unless this one is valid.
                let end = response.ranges.last().and_then(|range| range.end);
                let (context, start) = (
                    context.clone(),
                    std::mem::replace(&mut start, end.unwrap_or_default().into()),
                );
                let page = BufferedPage {
                    entry_count: response.entries.len(),
                    verification: tokio::spawn(async move {
                        let page = verify_page(&context, subject, start, response, node).await?;
                        if page.next_cursor <= start {
                            return Err(NodeError::create_invalid_answer(format!(
                                "the page does not advance beyond cursor {start}"
                            )));
                        }
                        Ok(page)
                    }),
                    _buffer_permit: permit.expect("the semaphore is never closed"),
                };
                if sender.send(Ok(page)).await.is_err() {
                    return;
                }
            }
        });
        Self {
            node,
            max_page_bytes,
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
