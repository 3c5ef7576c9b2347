//! The server's end of one `ReadLog` stream.
//!
//! A stream is a cursor into the stored log. It reads the next chunk only when its client has taken
//! the previous one, so a stalled reader occupies one chunk and no thread.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::BoxStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;
use vatrena_client::proto::{
    BlockOutcomes, LogContent, ReadLogRequest, ReadLogResponse, read_log_response::Item,
};
use vatrena_storage::LogError;
use vatrena_types::{FinalizedBlock, encode};

use crate::{
    ApiState,
    service::{run_blocking, to_unavailable},
};

const MAX_LOG_STREAMS: usize = 8_192;
const MAX_STRIPE_COUNT: u32 = 16;
/// A chunk ends with the item that takes it past this size.
const SMALL_CHUNK_BYTES: usize = 64 << 10;
/// Each chunk costs a round trip to a disk thread, so a limited number of streams at a time read
/// larger ones. The limit bounds what stalled readers hold.
const LARGE_CHUNK_BYTES: usize = 2 << 20;
/// What reading a block counts toward the size of a chunk.
const BLOCK_OVERHEAD_BYTES: usize = 1 << 10;
const MAX_LARGE_CHUNKS: usize = 32;
const MISSING_ITEM_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct LogPermits {
    streams: Arc<Semaphore>,
    large_chunks: Arc<Semaphore>,
}

impl Default for LogPermits {
    fn default() -> Self {
        Self {
            streams: Semaphore::new(MAX_LOG_STREAMS).into(),
            large_chunks: Semaphore::new(MAX_LARGE_CHUNKS).into(),
        }
    }
}

#[derive(Debug, Clone, Copy)]
struct Cursor {
    request: ReadLogRequest,
    content: LogContent,
    next_header_height: u64,
    /// The height of the last certified header sent. Content up to it precedes further headers.
    certified_height: u64,
    next_content_height: u64,
    /// The number of batches of `next_content_height` that were sent.
    sent_batch_count: usize,
}

impl Cursor {
    fn has_pending_content(&self) -> bool {
        self.content != LogContent::Headers && self.next_content_height <= self.certified_height
    }

    /// Waits until the node should have the next item.
    async fn wait_for_data(&self, api: &ApiState) -> Result<(), Status> {
        let height = if self.has_pending_content() {
            self.next_content_height
        } else {
            self.next_header_height
        };
        let mut available_height = match self.content {
            LogContent::Headers => api.recent_blocks.subscribe_head_height(),
            LogContent::Transactions => api.context.log.subscribe_height(),
            LogContent::Outcomes => api.settlements.subscribe_height(),
        };
        available_height
            .wait_for(|available| *available >= height)
            .await
            .map(drop)
            .map_err(to_unavailable)
    }

    /// Reads items until the chunk is full or the node lacks the next one.
    fn read_chunk(&mut self, api: &ApiState) -> Result<Chunk, Status> {
        let mut chunk = Chunk {
            large_permit: api
                .log_permits
                .large_chunks
                .clone()
                .try_acquire_owned()
                .ok(),
            ..Chunk::default()
        };
        while !chunk.is_full() {
            let has_pending_content = self.has_pending_content();
            let height = if has_pending_content {
                self.next_content_height
            } else {
                self.next_header_height
            };
            let Some(block) = api.get_block(height).map_err(to_unavailable)? else {
                break;
            };
            // A stripe may have no item in a long run of blocks, and must not read them all at once.
            chunk.size_bytes += BLOCK_OVERHEAD_BYTES;
            if !has_pending_content {
                self.add_header(&block, &mut chunk);
            } else if !self.add_content(api, &block, &mut chunk)? {
                break;
            }
        }
        Ok(chunk)
    }

    fn add_header(&mut self, block: &FinalizedBlock, chunk: &mut Chunk) {
        if self.request.stripe_index == 0 {
            chunk.add_item(Item::Block(encode(block).into()));
        }
        self.next_header_height += 1;
        if block.certificate.is_some() {
            self.certified_height = block.header.height;
        }
    }

    /// Returns whether the block's content is now complete.
    fn add_content(
        &mut self,
        api: &ApiState,
        block: &FinalizedBlock,
        chunk: &mut Chunk,
    ) -> Result<bool, Status> {
        let (log, height) = (&api.context.log, block.header.height);
        if log.get_assembled_height() < height {
            return Ok(false);
        }
        for (lane, lane_height) in block.header.iter_batches().skip(self.sent_batch_count) {
            if chunk.is_full() {
                return Ok(false);
            }
            if self.request.get_batch_stripe(height, self.sent_batch_count)
                == self.request.stripe_index
            {
                match log.read_batch_bytes(lane, lane_height) {
                    Ok(bytes) => chunk.add_item(Item::Batch(bytes)),
                    Err(LogError::Unavailable { .. }) => return Ok(false),
                    Err(error) => return Err(to_unavailable(error)),
                }
            }
            self.sent_batch_count += 1;
        }
        if self.content == LogContent::Outcomes && self.request.stripe_index == 0 {
            let Some(results) = api.settlements.get_block(height).map_err(to_unavailable)? else {
                return Ok(false);
            };
            chunk.add_item(Item::Outcomes(BlockOutcomes {
                certificate: encode(results.get_certificate()).into(),
                outcomes: results
                    .iter_outcomes()
                    .map(|outcome| outcome as u8)
                    .collect(),
            }));
        }
        (self.next_content_height, self.sent_batch_count) = (height + 1, 0);
        Ok(true)
    }
}

#[derive(Default)]
struct Chunk {
    items: VecDeque<Item>,
    size_bytes: usize,
    large_permit: Option<OwnedSemaphorePermit>,
}

impl Chunk {
    fn is_full(&self) -> bool {
        self.size_bytes
            >= if self.large_permit.is_some() {
                LARGE_CHUNK_BYTES
            } else {
                SMALL_CHUNK_BYTES
            }
    }

    fn add_item(&mut self, item: Item) {
        self.size_bytes += item.encoded_len();
        self.items.push_back(item);
    }
}

struct LogStream {
    api: Arc<ApiState>,
    cursor: Cursor,
    chunk: Chunk,
    _permit: OwnedSemaphorePermit,
}

impl LogStream {
    async fn read_response(&mut self) -> Result<ReadLogResponse, Status> {
        while self.chunk.items.is_empty() {
            self.chunk.large_permit = None;
            let mut cursor = self.cursor;
            cursor.wait_for_data(&self.api).await?;
            (self.chunk, self.cursor) =
                run_blocking(&self.api, move |api| Ok((cursor.read_chunk(api)?, cursor))).await?;
            if self.chunk.items.is_empty()
                && self.cursor.next_content_height == cursor.next_content_height
                && self.cursor.next_header_height == cursor.next_header_height
            {
                // The node is fetching or repairing the item.
                tokio::time::sleep(MISSING_ITEM_RETRY_DELAY).await;
            }
        }
        let mut response = ReadLogResponse {
            item: self.chunk.items.pop_front(),
        };
        if let Some(filter) = &self.api.filter {
            filter.filter_log_response(&mut response);
        }
        Ok(response)
    }
}

pub(crate) fn open_stream(
    api: Arc<ApiState>,
    mut request: ReadLogRequest,
) -> Result<BoxStream<'static, Result<ReadLogResponse, Status>>, Status> {
    if let Some(filter) = &api.filter {
        filter.filter_log_request(&mut request);
    }
    let content = LogContent::try_from(request.content).map_err(|_| {
        Status::invalid_argument(format!("content {} is not a LogContent", request.content))
    })?;
    let (stripe_index, stripe_count) = (request.stripe_index, request.stripe_count.max(1));
    if stripe_index >= stripe_count
        || stripe_count > MAX_STRIPE_COUNT
        || (stripe_count > 1 && content == LogContent::Headers)
    {
        return Err(Status::invalid_argument(format!(
            "stripe_index is {stripe_index} and stripe_count is {stripe_count}; expected an index below a count of at most {MAX_STRIPE_COUNT}, or 1 for headers"
        )));
    }
    let permit = api.log_permits.streams.clone().try_acquire_owned();
    let permit = permit.map_err(|_| {
        Status::resource_exhausted(format!(
            "the node already serves {MAX_LOG_STREAMS} log streams"
        ))
    })?;
    let first_height = request.from_height.max(1);
    let cursor = Cursor {
        request,
        content,
        next_header_height: first_height,
        certified_height: 0,
        next_content_height: first_height,
        sent_batch_count: 0,
    };
    let stream = LogStream {
        api,
        cursor,
        chunk: Chunk::default(),
        _permit: permit,
    };
    Ok(
        futures_util::stream::try_unfold(stream, |mut stream| async {
            Ok(Some((stream.read_response().await?, stream)))
        })
        .boxed(),
    )
}
