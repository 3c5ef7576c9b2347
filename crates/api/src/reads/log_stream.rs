//! The server's end of one `ReadLog` stream.
//!
//! A stream is a cursor into the stored log. It reads the next chunk only when its client has taken
//! the previous one, so a stalled reader occupies one chunk and no thread.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::BoxStream};
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::sleep,
};
use tonic::Status;
use vatrena_ledger::SettledBlock;
use vatrena_proto::{
    BlockOutcomes, EndOfSettlements, LogContent, MAX_STRIPE_COUNT, ReadLogRequest, ReadLogResponse,
    Scope, Settlement, read_log_response::Item,
};
use vatrena_storage::LogError;
use vatrena_types::{Batch, FinalizedBlock, Height, encode};

use crate::{
    access::principal::Principal,
    fair_pool::Lease,
    refusals::to_unavailable,
    state::{ApiState, connection::Connection, log_permits::MAX_LOG_STREAMS},
    transport::buffers::{Charge, ConnectionBuffers},
};

/// A stalled stream is not polled, and so cannot end. Its connection is closed this long after its eviction.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a waiting stream checks that the node is still current.
const FRESHNESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A chunk ends with the item that takes it past this size.
const SMALL_CHUNK_BYTES: usize = 64 << 10;
/// Each chunk costs a round trip to a disk thread, so a limited number of streams at a time read
/// larger ones. The limit bounds what stalled readers hold.
const LARGE_CHUNK_BYTES: usize = 2 << 20;
/// What reading a block counts toward the size of a chunk.
const BLOCK_OVERHEAD_BYTES: usize = 1 << 10;
/// A chunk also ends when its proofs reach `api_buffer_mib` divided by this, so that a sole reader is not evicted.
const PROOF_LIMIT_DIVISOR: usize = 4;
const MISSING_ITEM_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy, PartialEq)]
struct Cursor {
    request: ReadLogRequest,
    content: LogContent,
    next_header_height: Height,
    /// The height of the last certified header sent. Content up to it precedes further headers.
    certified_height: Height,
    next_content_height: Height,
    /// The number of batches of `next_content_height` that were sent.
    sent_batch_count: usize,
    /// The index in the next batch at which its settlements resume.
    next_transaction_index: usize,
    /// Whether the certificate that precedes the settlements of that height was sent.
    is_certificate_sent: bool,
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
            LogContent::Outcomes | LogContent::Settlements => api.settlements.subscribe_height(),
        };
        available_height
            .wait_for(|available| *available >= height)
            .await
            .map(drop)
            .map_err(to_unavailable)
    }

    /// Reads items until the chunk is full or the node lacks the next one.
    fn read_chunk(
        &mut self,
        api: &ApiState,
        principal: &Principal,
        buffers: &Arc<ConnectionBuffers>,
    ) -> Result<Chunk, Status> {
        let mut chunk = Chunk {
            max_proof_bytes: buffers.get_limit_bytes() / PROOF_LIMIT_DIVISOR,
            large_permit: api
                .log_permits
                .large_chunks
                .clone()
                .try_acquire_owned()
                .ok(),
            ..Chunk::default()
        };
        let missing_heights = api.context.log.get_missing_heights();
        while !chunk.is_full() {
            let has_pending_content = self.has_pending_content();
            let height = if has_pending_content {
                self.next_content_height
            } else {
                self.next_header_height
            };
            if let Some(heights) = &missing_heights
                && heights.contains(&height)
            {
                return Err(Status::unavailable(format!(
                    "this node started from a snapshot, and is still fetching the blocks {} to {}",
                    heights.start(),
                    heights.end()
                )));
            }
            let Some(block) = api.get_block(height).map_err(to_unavailable)? else {
                // Any other missing block arrives, or is repaired, without an operator.
                if api
                    .context
                    .log
                    .get_block_store()
                    .is_archive_unavailable(height)
                {
                    return Err(Status::unavailable(format!(
                        "block {height} is in an archive that this node cannot read"
                    )));
                }
                break;
            };
            // A stripe may have no item in a long run of blocks, and must not read them all at once.
            chunk.size_bytes += BLOCK_OVERHEAD_BYTES;
            if !has_pending_content {
                self.add_header(&block, &mut chunk);
            } else if !self.add_content(api, principal, &block, &mut chunk)? {
                break;
            }
        }
        // A stream that has stalled during this read is not polled, and so could not charge the result.
        chunk.proof_charge = Some(Charge::new(buffers, chunk.proof_bytes));
        Ok(chunk)
    }

    fn add_header(&mut self, block: &FinalizedBlock, chunk: &mut Chunk) {
        if self.request.stripe_index == 0 || self.request.with_headers {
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
        principal: &Principal,
        block: &FinalizedBlock,
        chunk: &mut Chunk,
    ) -> Result<bool, Status> {
        let (log, height) = (&api.context.log, block.header.height);
        let results = match self.content {
            LogContent::Headers | LogContent::Transactions => None,
            _ if self.request.stripe_index > 0 => None,
            _ => match api.settlements.get_block(height).map_err(to_unavailable)? {
                None => return Ok(false),
                results => results,
            },
        };
        if log.get_assembled_height() < height {
            return Ok(false);
        }
        let filtered_results = results
            .as_ref()
            .filter(|_| self.content == LogContent::Settlements);
        if let Some(results) = filtered_results.filter(|_| !self.is_certificate_sent) {
            chunk.add_item(encode_outcomes(results, Default::default()));
            self.is_certificate_sent = true;
        }
        for (lane, lane_height) in block.header.iter_batches().skip(self.sent_batch_count) {
            if chunk.is_full() {
                return Ok(false);
            }
            let stripe_index = self.request.get_batch_stripe(height, self.sent_batch_count);
            let result = match filtered_results {
                _ if stripe_index != self.request.stripe_index => Ok(Ok(())),
                Some(results) => log.read_batch(lane, lane_height).map(|batch| {
                    let next_index = &mut self.next_transaction_index;
                    add_settlements(api, principal, results, &batch, next_index, chunk)
                }),
                None => log.read_batch_bytes(lane, lane_height).map(|bytes| {
                    chunk.add_item(Item::Batch(bytes));
                    Ok(())
                }),
            };
            match result {
                Err(LogError::Unavailable { .. }) => return Ok(false),
                result => result.map_err(to_unavailable)??,
            }
            if self.next_transaction_index > 0 {
                return Ok(false);
            }
            self.sent_batch_count += 1;
        }
        if let Some(results) = &results {
            for group in &results.get_batches_and_groups()[self.sent_batch_count..] {
                let resolutions = group.get_resolutions().unwrap_or_default();
                if chunk.is_full() {
                    return Ok(false);
                } else if filtered_results.is_some() {
                    let start = (self.sent_batch_count, &mut self.next_transaction_index);
                    add_resolutions(api, principal, results, resolutions, start, chunk)?;
                } else {
                    chunk.add_item(Item::Resolutions(encode(resolutions).into()));
                }
                if self.next_transaction_index > 0 {
                    return Ok(false);
                }
                self.sent_batch_count += 1;
            }
        }
        if filtered_results.is_some() {
            chunk.add_item(Item::EndOfSettlements(EndOfSettlements {}));
        } else if let Some(results) = results {
            let outcomes = results.iter_outcomes().map(|outcome| outcome.to_code());
            chunk.add_item(encode_outcomes(&results, outcomes.collect()));
        }
        self.is_certificate_sent = false;
        (self.next_content_height, self.sent_batch_count) = (height + 1, 0);
        Ok(true)
    }
}

fn encode_outcomes(results: &SettledBlock, outcomes: Bytes) -> Item {
    Item::Outcomes(BlockOutcomes {
        certificate: encode(results.get_certificate()).into(),
        outcomes,
    })
}

fn add_settlement(chunk: &mut Chunk, transaction: Bytes, proof: &vatrena_types::SettlementProof) {
    let proof = encode(proof);
    chunk.proof_bytes += proof.capacity() + size_of::<Item>();
    chunk.add_item(Item::Settlement(Settlement {
        proof: proof.into(),
        transaction,
        ..Settlement::default()
    }));
}

/// Like [`add_settlements`], for the group of `resolutions` at `group_index` of the block's results.
fn add_resolutions(
    api: &ApiState,
    principal: &Principal,
    results: &SettledBlock,
    resolutions: &[vatrena_types::Resolution],
    (group_index, next_index): (usize, &mut usize),
    chunk: &mut Chunk,
) -> Result<(), Status> {
    let prover = results
        .create_group_prover(group_index)
        .expect("groups follow the batches");
    let indexes = std::mem::take(next_index)..resolutions.len();
    let indexes: Vec<_> = api.settlements.read_ledger(|ledger| {
        let can_read = |account: u32| {
            principal.can_read_own(ledger, &ledger.get_accounts()[account as usize].id)
        };
        let is_visible = |&index: &usize| {
            let origin = &resolutions[index].origin;
            can_read(origin.payer_index) || can_read(origin.payee_index)
        };
        indexes.filter(is_visible).collect()
    });
    let mut reader = vatrena_execution::ReserveReader::new(&api.settlements);
    for index in indexes {
        if chunk.is_full() {
            *next_index = index;
            break;
        }
        let transaction = reader
            .read_transaction(&resolutions[index].origin)
            .map_err(to_unavailable)?;
        let proof = prover.prove_outcome(index).expect("a resolution is final");
        add_settlement(chunk, transaction.get_bytes().clone(), &proof);
        chunk.size_bytes += std::mem::take(&mut reader.read_bytes);
    }
    Ok(())
}

/// Adds the settlements of `batch` that the principal may read, starting at `next_index`. Sets
/// `next_index` to the first one that did not fit, or to 0 if the batch is complete. `chunk` must not be full.
fn add_settlements(
    api: &ApiState,
    principal: &Principal,
    results: &SettledBlock,
    batch: &Batch,
    next_index: &mut usize,
    chunk: &mut Chunk,
) -> Result<(), Status> {
    let describe_mismatch =
        || Status::unavailable(format!("block {} is being repaired", results.get_height()));
    let prover = results.create_prover(batch).ok_or_else(describe_mismatch)?;
    let transactions = batch.get_transactions();
    let first_index = std::mem::take(next_index);
    let indexes: Vec<_> = api.settlements.read_ledger(|ledger| {
        let is_visible = |&index: &usize| {
            let concerns_target = prover.get_outcomes()[index].concerns_target();
            principal.can_read_transaction(ledger, &transactions[index], concerns_target)
        };
        (first_index..transactions.len())
            .filter(is_visible)
            .collect()
    });
    for index in indexes {
        // Resuming reads the batch again, so `size_bytes` does not split one.
        if chunk.proof_bytes >= chunk.max_proof_bytes {
            *next_index = index;
            break;
        }
        if let Some(proof) = prover.prove_outcome(index) {
            add_settlement(chunk, transactions[index].get_bytes().clone(), &proof);
        }
    }
    // The chunk holds slices of the batch, and the scan must end even if it finds nothing.
    chunk.size_bytes += batch.get_bytes().len();
    Ok(())
}

#[derive(Default)]
struct Chunk {
    items: VecDeque<Item>,
    size_bytes: usize,
    /// The memory of the settlement proofs. Those of one batch take several times its size.
    proof_bytes: usize,
    max_proof_bytes: usize,
    proof_charge: Option<Charge>,
    large_permit: Option<OwnedSemaphorePermit>,
}

impl Chunk {
    fn is_full(&self) -> bool {
        let max_size_bytes = if self.large_permit.is_some() {
            LARGE_CHUNK_BYTES
        } else {
            SMALL_CHUNK_BYTES
        };
        self.size_bytes >= max_size_bytes || self.proof_bytes >= self.max_proof_bytes
    }

    fn add_item(&mut self, item: Item) {
        self.size_bytes += item.encoded_len();
        self.items.push_back(item);
    }
}

struct LogStream {
    /// At most the one in the metadata of the response.
    epoch: u64,
    api: Arc<ApiState>,
    connection: Arc<Connection>,
    cursor: Cursor,
    chunk: Chunk,
    lease: Arc<Lease>,
    /// Dropping it ends the task that watches for an eviction.
    _end_signal: oneshot::Sender<()>,
}

impl LogStream {
    fn check_stream(&self) -> Result<(), Status> {
        if self.api.context.membership.get_value().get_epoch() > self.epoch {
            return Err(Status::unavailable(format!(
                "epoch {} has ended; open the stream again",
                self.epoch
            )));
        }
        if self.lease.is_evicted() {
            return Err(Status::resource_exhausted(format!(
                "the node serves {MAX_LOG_STREAMS} log streams, and has given this one to another client"
            )));
        }
        self.api.check_access(&self.connection.principal)
    }

    async fn read_response(&mut self) -> Result<ReadLogResponse, Status> {
        while self.chunk.items.is_empty() {
            self.chunk = Chunk::default();
            self.check_stream()?;
            let (mut cursor, principal) = (self.cursor, &self.connection.principal);
            tokio::select! {
                biased;
                result = cursor.wait_for_data(&self.api) => result?,
                () = sleep(FRESHNESS_CHECK_INTERVAL) => continue,
            }
            let buffers = self.connection.buffers.clone();
            let read_chunk = move |api: &ApiState, principal: &Principal| {
                let chunk = cursor.read_chunk(api, principal, &buffers)?;
                let sent_bytes = chunk.items.iter().map(Item::encoded_len).sum();
                api.read_pool.charge_response(sent_bytes);
                Ok((chunk, cursor))
            };
            let (chunk, cursor) = self.api.read_pool.run_read(principal, read_chunk).await?;
            self.chunk = chunk;
            if std::mem::replace(&mut self.cursor, cursor) == cursor {
                // The node is fetching or repairing the item.
                sleep(MISSING_ITEM_RETRY_DELAY).await;
            }
        }
        self.check_stream()?;
        self.lease.record_activity();
        self.connection.lease.record_activity();
        let mut response = ReadLogResponse {
            item: self.chunk.items.pop_front(),
        };
        if let Some(filter) = &self.api.filter {
            filter.filter_log_response(&mut response);
        }
        Ok(response)
    }
}

async fn enforce_eviction(
    lease: Arc<Lease>,
    connection: Arc<Connection>,
    end_signal: oneshot::Receiver<()>,
) {
    let wait_for_timeout = async {
        lease.wait_for_eviction().await;
        sleep(EVICTION_TIMEOUT).await;
    };
    tokio::select! {
        _ = end_signal => {}
        () = wait_for_timeout => {
            _ = connection.closure.set("stalled_stream");
        }
    }
}

pub(crate) fn open_stream(
    api: Arc<ApiState>,
    connection: Arc<Connection>,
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
        || (stripe_count > 1 && matches!(content, LogContent::Headers | LogContent::Settlements))
    {
        return Err(Status::invalid_argument(format!(
            "stripe_index is {stripe_index} and stripe_count is {stripe_count}; expected an index below a count of at most {MAX_STRIPE_COUNT}, or 1 without batches"
        )));
    }
    let (scope, subject) = match content {
        LogContent::Headers | LogContent::Settlements => (Scope::ReadOwn, "the log"),
        LogContent::Transactions | LogContent::Outcomes => (Scope::ReadAll, "the whole log"),
    };
    if !connection.principal.has_scope(scope) {
        return Err(connection.principal.deny_read(subject));
    }
    let lease = api
        .log_permits
        .streams
        .acquire_lease(connection.holder)
        .ok_or_else(|| {
            Status::resource_exhausted(format!(
                "the node serves {MAX_LOG_STREAMS} log streams, and this client has its share"
            ))
        })?;
    let (lease, (end_sender, end_receiver)) = (Arc::new(lease), oneshot::channel());
    tokio::spawn(enforce_eviction(
        lease.clone(),
        connection.clone(),
        end_receiver,
    ));
    let first_height = Height(request.from_height.max(1));
    let cursor = Cursor {
        request,
        content,
        next_header_height: first_height,
        certified_height: Height(0),
        next_content_height: first_height,
        sent_batch_count: 0,
        next_transaction_index: 0,
        is_certificate_sent: false,
    };
    let stream = LogStream {
        epoch: api.context.membership.get_value().get_epoch(),
        api,
        cursor,
        chunk: Chunk::default(),
        connection,
        lease,
        _end_signal: end_sender,
    };
    Ok(
        futures_util::stream::try_unfold(stream, |mut stream| async {
            Ok(Some((stream.read_response().await?, stream)))
        })
        .boxed(),
    )
}
