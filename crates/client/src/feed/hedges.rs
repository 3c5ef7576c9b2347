//! The further streams that race a late one. [`FeedHedging`] decides when they start, and which one stays.

use std::time::Duration;

use futures_util::future::{FutureExt, select_all};
use tokio::time::{Instant, sleep};
use vatrena_load_control::{FeedHedging, HedgePage, HedgeVerdict};
use vatrena_types::{FeedCursor, FeedSubject};

use super::{FeedPage, stream::FeedStream};
use crate::{ClientGroup, NodeError, NodeIndex, clock::get_unix_time_ms};

/// A further hedge replaces the oldest one.
const MAX_HEDGE_COUNT: usize = 2;
/// A stream that fails at the head is replaced this often per page. The caller's single pages are hedged much later.
const MAX_REPLACEMENT_COUNT: usize = 2;
/// A hedge that has no verdict by then is closed with the next page.
const HEDGE_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct StreamHedges {
    policy: FeedHedging,
    /// Each with its start, oldest first.
    streams: Vec<(FeedStream, Instant)>,
}

impl StreamHedges {
    pub fn record_page(&mut self, page: &FeedPage) {
        let (head_timestamp_ms, is_empty) = (page.get_head_timestamp_ms(), page.entries.is_empty());
        (self.policy).record_page(head_timestamp_ms, is_empty, get_unix_time_ms());
        (self.streams).retain(|(_, started_at)| started_at.elapsed() < HEDGE_TIMEOUT);
    }

    pub fn close_streams(&mut self) {
        self.streams.clear();
    }

    /// Returns the page after `cursor`, like [`FeedStream::receive_page`]. Another node may have replaced `stream` then.
    /// It is cancel-safe.
    pub async fn receive_page(
        &mut self,
        group: &ClientGroup,
        feed: (FeedSubject, bool),
        stream: &mut FeedStream,
        cursor: FeedCursor,
    ) -> Result<Option<FeedPage>, NodeError> {
        let mut failed_nodes = Vec::new();
        loop {
            // A buffered page may have waited for the caller, which is no fault of the node.
            let delay_ms = (self.policy.get_hedge_delay_ms(get_unix_time_ms()))
                .filter(|_| !stream.has_buffered_page());
            let timer = sleep(Duration::from_millis(delay_ms.unwrap_or_default()));
            let (index, result) = tokio::select! {
                biased;
                result = stream.receive_page() => match result {
                    Err(error) if failed_nodes.len() < MAX_REPLACEMENT_COUNT && self.policy.is_at_head() => {
                        failed_nodes.push(stream.node);
                        let Some(node) = self.choose_node(group, &failed_nodes) else {
                            return Err(error);
                        };
                        group.context.record_error(stream.node, &error);
                        *stream = FeedStream::new(group, node, feed, cursor);
                        continue;
                    }
                    result => return result,
                },
                result = receive_any_page(&mut self.streams) => result,
                () = timer, if delay_ms.is_some() => {
                    self.start_hedge(group, feed, stream, cursor);
                    continue;
                }
            };
            let mut page = match result {
                Ok(Some(page)) => page,
                result => {
                    let (hedge, _) = self.streams.remove(index);
                    _ = result.inspect_err(|error| group.context.record_error(hedge.node, error));
                    continue;
                }
            };
            (page.entries).retain(|entry| FeedCursor::from_proof(&entry.proof) >= cursor);
            let outer_entries = page.entries.first().zip(page.entries.last());
            match self.policy.judge_page(HedgePage {
                is_advancing: *page.next_cursor > cursor,
                head_timestamp_ms: page.get_head_timestamp_ms(),
                entry_timestamps_ms: outer_entries.map(|(first, last)| {
                    [first, last].map(|entry| entry.proof.header.timestamp_ms)
                }),
            }) {
                HedgeVerdict::Replace => {
                    *stream = self.streams.remove(index).0;
                    self.close_streams();
                    return Ok(Some(page));
                }
                HedgeVerdict::Close => drop(self.streams.remove(index)),
                HedgeVerdict::Continue => {}
            }
        }
    }

    fn start_hedge(
        &mut self,
        group: &ClientGroup,
        feed: (FeedSubject, bool),
        stream: &FeedStream,
        cursor: FeedCursor,
    ) {
        self.policy.record_hedge(get_unix_time_ms());
        let Some(node) = self.choose_node(group, &[stream.node]) else {
            return;
        };
        if self.streams.len() == MAX_HEDGE_COUNT {
            self.streams.remove(0);
        }
        (self.streams).push((FeedStream::new(group, node, feed, cursor), Instant::now()));
    }

    /// Draws a node that has no hedge, and is not among `excluded_nodes`.
    fn choose_node(&self, group: &ClientGroup, excluded_nodes: &[NodeIndex]) -> Option<NodeIndex> {
        let has_hedge = |node| self.streams.iter().any(|(hedge, _)| hedge.node == node);
        (group.context.policy.lock())
            .choose_reader(|node| excluded_nodes.contains(&node) || has_hedge(node))
    }
}

/// Returns the first result of any of `streams`, with its index.
async fn receive_any_page(
    streams: &mut [(FeedStream, Instant)],
) -> (usize, Result<Option<FeedPage>, NodeError>) {
    if streams.is_empty() {
        return std::future::pending().await;
    }
    let pages = streams
        .iter_mut()
        .map(|(stream, _)| stream.receive_page().boxed());
    let (result, index, _) = select_all(pages).await;
    (index, result)
}
