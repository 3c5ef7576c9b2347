//! Shorter pages in place of one that the validators do not certify.
//!
//! A node sizes a page by its own feed index. A witness may need many more searches for that range, if it has
//! evicted its runs or merged them less far. It then refuses silently, so only a shorter page gets its signature.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{FutureExt, future::select_all};
use tonic::Status;
use vatrena_proto::{GetFeedRequest, GetFeedResponse};
use vatrena_types::{FeedCursor, Height};

use super::PageReader;
use crate::{
    access::{permits::AssertionPermit, principal::Principal},
    state::ApiState,
};

/// A witness searches at least this many runs, so it refuses no range of this many blocks.
const ACCEPTED_BLOCK_COUNT: u64 = vatrena_execution::MIN_WITNESS_RUN_COUNT as u64;
const SHORTENING_DIVISOR: u64 = 8;
/// The time until the first shorter page, and between the further ones.
const FIRST_DELAY: Duration = Duration::from_millis(750);
const STEP_DELAY: Duration = Duration::from_millis(250);
/// The first delay grows by this multiple of the node's own search, since slow stores delay the witnesses as well.
const SEARCH_DELAY_MULTIPLE: u32 = 4;

/// The pages that start below `end_height` span at most `block_count` blocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct SpanLimit {
    block_count: u64,
    end_height: Height,
}

impl SpanLimit {
    /// Returns the last block of a page from `start`, on a node whose newest one is at `height`.
    pub fn find_last_height(self, start: FeedCursor, height: Height) -> Height {
        match start.height < self.end_height {
            true => height.min(start.height + (self.block_count - 1)),
            false => height,
        }
    }

    /// Yields ever stricter limits for the page from `start` to `end`, until every witness accepts one.
    fn iter_limits(start: FeedCursor, end: FeedCursor) -> impl Iterator<Item = Self> {
        let last_height = match end == FeedCursor::from_height(end.height) {
            true => end.height.saturating_sub(1),
            false => end.height,
        };
        let page_block_count = (last_height.0 + 1).saturating_sub(start.height.0);
        let divide_count = |&count: &u64| {
            (count > ACCEPTED_BLOCK_COUNT).then(|| count.div_ceil(SHORTENING_DIVISOR))
        };
        let block_counts = std::iter::successors(Some(page_block_count), divide_count).skip(1);
        block_counts.map(move |block_count| Self {
            block_count,
            end_height: end.height,
        })
    }
}

/// What it takes to read a page again.
pub(super) struct PageRange {
    /// Its `start` is that of the page.
    pub request: GetFeedRequest,
    pub end: FeedCursor,
    pub search_duration: Duration,
    /// The page's permit, which its shorter pages share. It is weak, so that a certified page releases it.
    pub permit: Weak<AssertionPermit>,
}

impl PageRange {
    /// Returns the result of `certification`, or of a shorter page if that comes first. In that case, it also returns
    /// the reader of the pages that follow the shorter one.
    pub async fn certify_or_shorten(
        &self,
        (api, principal): (&Arc<ApiState>, &Arc<Principal>),
        certification: impl Future<Output = Result<GetFeedResponse, Status>> + Send,
    ) -> Result<(GetFeedResponse, Option<PageReader>), Status> {
        let start = self.request.start.unwrap_or_default().into();
        let first_delay = FIRST_DELAY + self.search_duration * SEARCH_DELAY_MULTIPLE;
        let read_shorter_page = |(limit, index)| async move {
            tokio::time::sleep(first_delay + STEP_DELAY * index).await;
            let mut reader = PageReader::new(api, principal, self.request.clone())?;
            reader.span_limit = limit;
            let (page, _) = reader.read_page(self.permit.upgrade()).await?;
            Ok((page.certify_entries(api, principal).await?, Some(reader)))
        };
        let shorter_pages = SpanLimit::iter_limits(start, self.end)
            .zip(0..)
            .map(read_shorter_page);
        let whole_page = certification.map(|result| Ok((result?, None)));
        let pages = std::iter::once(whole_page.boxed()).chain(shorter_pages.map(FutureExt::boxed));
        select_all(pages).await.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_page_that_a_witness_may_refuse_is_shortened() {
        let list_block_counts = |start, end| {
            let [start, end] = [start, end].map(|height| FeedCursor::from_height(Height(height)));
            Vec::from_iter(SpanLimit::iter_limits(start, end).map(|limit| limit.block_count))
        };
        assert_eq!(list_block_counts(10, 10), [0; 0]);
        assert_eq!(list_block_counts(10, 18), [0; 0]);
        assert_eq!(list_block_counts(10, 19), [2]);
        assert_eq!(list_block_counts(0, 4_096), [512, 64, 8]);
    }
}
