//! The threads that work ahead of the executor. One reads the log, and the others look up its payment ids.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use crossbeam_channel::{Receiver, Sender};
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{LogError, sequence_index::IdSearch};
use vatrena_types::{Batch, BatchId, BlockHeader, Height, Outcome, Transaction};

use crate::{
    ExecutionContext, Shared,
    claims::BlockClaims,
    prefetcher::Prefetcher,
    signatures::{PendingCheck, SignatureChecker},
};

/// A chunk ends with the batch that reaches this size, so it holds less than 3 MiB of batches. The outcomes
/// of protocol version 2 depend on it; see [`vatrena_ledger::UsedIds`].
pub const CHUNK_BYTES: usize = 2 << 20;
/// Half a second at the full rate, so that one thread without a core does not hold up the others.
const MAX_QUEUED_CHUNKS: usize = 32;
/// A search mostly waits for its slowest read, so those of several chunks overlap.
const SEARCH_THREAD_COUNT: usize = 4;
/// How often to look for a header or a batch that is being repaired.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Consecutive batches of one block, in execution order.
pub struct Chunk {
    pub block: BlockHeader,
    pub batches: Vec<Arc<Batch>>,
    /// Deliver `batches` once their signatures are checked.
    pub signature_checks: Vec<PendingCheck>,
    /// `None` if no transaction has an id.
    pub id_check: Option<IdCheck>,
    pub ends_block: bool,
}

/// How the executor learns which payment ids of a chunk are used.
pub enum IdCheck {
    /// Delivers the search for them in the index.
    Search(Receiver<IdSearch>),
    /// The certified outcome of each transaction says so. In a replay, a search would cost a read per
    /// id, since the index has them by now. After a state transfer, the index lacks the old ids.
    Certified(Vec<Outcome>),
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    checker: SignatureChecker,
    first_height: Height,
) -> Result<Receiver<Chunk>> {
    let (sender, receiver) = crossbeam_channel::bounded(MAX_QUEUED_CHUNKS);
    let workers = Workers {
        searches: start_search_threads(context, shared)?,
        checker,
    };
    let mut prefetcher = Prefetcher::start_threads(context)?;
    let shared = shared.clone();
    context.spawn_responsive_thread("execution-read", move |context| {
        let mut height = first_height;
        while !context.is_stopping() {
            if context.log.wait_for_height(height, STOP_CHECK_INTERVAL) >= height {
                if !send_block(
                    context,
                    &shared,
                    height,
                    (&workers, &mut prefetcher),
                    &sender,
                )? {
                    break;
                }
                height += 1;
            }
        }
        Ok(())
    })?;
    Ok(receiver)
}

struct Workers {
    searches: Sender<SearchRequest>,
    checker: SignatureChecker,
}

type SearchRequest = (IdSearch, Sender<IdSearch>);

/// Starts the threads that search the index's files, so that the executor's work per id is the same on a
/// ledger of any age. They end when the result is dropped.
fn start_search_threads(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
) -> Result<Sender<SearchRequest>> {
    let (sender, requests) = crossbeam_channel::bounded::<SearchRequest>(MAX_QUEUED_CHUNKS);
    for _ in 0..SEARCH_THREAD_COUNT {
        let (shared, requests) = (shared.clone(), requests.clone());
        context.spawn_responsive_thread("id-search", move |context| {
            shared.index.load_first_layers(|| context.is_stopping())?;
            for (mut search, reply) in requests {
                shared.index.start_search(&mut search)?;
                _ = reply.send(search);
            }
            Ok(())
        })?;
    }
    Ok(sender)
}

/// Returns false if the node stopped before the whole block was sent.
fn send_block(
    context: &ExecutionContext,
    shared: &Shared,
    height: Height,
    (workers, prefetcher): (&Workers, &mut Prefetcher),
    sender: &Sender<Chunk>,
) -> Result<bool> {
    let read_header = || {
        let header = context.log.get_header(height)?;
        if header.is_none() {
            context.log.get_block_store().request_repair(height);
        }
        Ok(header)
    };
    let Some(header) = wait_for_data(context, read_header)? else {
        return Ok(false);
    };
    let claims = BlockClaims::from_header(&context.get_genesis(), &header);
    let is_verified = shared.verified_blocks.is_block_valid(height);
    let mut is_first_chunk = true;
    let (mut outcomes, mut sent_count) = (None, 0);
    let mut send_chunk = |batches: Vec<Arc<Batch>>, ends_block: bool| -> Result<bool> {
        let transactions = || batches.iter().flat_map(|batch| batch.get_transactions());
        let ordinals = sent_count..sent_count + transactions().count();
        sent_count = ordinals.end;
        let has_ids = transactions().any(Transaction::has_ids);
        if has_ids && outcomes.is_none() {
            outcomes = wait_for_outcomes(context, shared, &header)?;
        }
        let certified = outcomes
            .as_ref()
            .and_then(|outcomes| outcomes.get(ordinals));
        let id_check = has_ids.then(|| match certified {
            Some(outcomes) => IdCheck::Certified(outcomes.to_vec()),
            None => {
                let (reply_sender, reply) = crossbeam_channel::bounded(1);
                // The receiver is gone only when the node stops.
                _ = workers
                    .searches
                    .send((claims.create_search(transactions()), reply_sender));
                IdCheck::Search(reply)
            }
        });
        if std::mem::take(&mut is_first_chunk) && !is_verified {
            workers.checker.begin_block(&header);
        }
        let signature_checks = workers.checker.start_checks(height, &batches, is_verified);
        if ends_block {
            workers.checker.end_block(height);
        }
        let chunk = Chunk {
            block: header.clone(),
            signature_checks,
            batches,
            id_check,
            ends_block,
        };
        Ok(sender.send(chunk).is_ok())
    };
    let (mut batches, mut size_bytes) = (Vec::new(), 0);
    prefetcher.begin_block(&header);
    let mut previous_id = None;
    for (lane, lane_height) in header.iter_batches() {
        let read_batch = || match context.log.read_required_batch(lane, lane_height) {
            Err(LogError::Unavailable { .. }) => Ok(None),
            result => Ok(Some(result?)),
        };
        let batch = match prefetcher.take_batch((lane, lane_height)) {
            Some(batch) => Some(batch),
            None => wait_for_data(context, read_batch)?,
        };
        let Some(batch) = batch else {
            return Ok(false);
        };
        check_batch_order(&header, previous_id.replace(batch.get_id()), &batch)?;
        size_bytes += batch.get_bytes().len();
        batches.push(batch);
        if size_bytes >= CHUNK_BYTES {
            size_bytes = 0;
            if !send_chunk(std::mem::take(&mut batches), false)? {
                return Ok(false);
            }
        }
    }
    let is_sent = send_chunk(batches, true)?;
    context.log.release_executed(&header, Instant::now());
    Ok(is_sent)
}

/// The log finds a batch by its position, but a validity statement names the block's hash. So each batch must
/// follow the one that was read before it in its lane, and the last one must be the tip that `block` orders.
fn check_batch_order(
    block: &BlockHeader,
    previous_id: Option<BatchId>,
    batch: &Batch,
) -> Result<()> {
    let id = batch.get_id();
    let entry = block.get_lane_entry(id.lane);
    ensure!(
        previous_id.is_none_or(
            |previous| previous.lane != id.lane || previous.digest == batch.get_header().parent
        ) && (id.height < entry.height || id.digest == entry.tip),
        "the stored batches of lane {} up to height {} are not those that block {} orders",
        id.lane,
        id.height,
        block.height
    );
    Ok(())
}

/// Returns the certified outcomes of the block, if its record is stored. While the index has a gap below
/// the block, it waits for that record.
fn wait_for_outcomes(
    context: &ExecutionContext,
    shared: &Shared,
    header: &BlockHeader,
) -> Result<Option<Vec<Outcome>>> {
    let read_outcomes = || {
        let outcomes = read_certified_outcomes(shared, header)?;
        Ok((outcomes.is_some() || !request_records_if_needed(shared)).then_some(outcomes))
    };
    Ok(wait_for_data(context, read_outcomes)?.flatten())
}

/// Returns the outcome of each transaction of the block, if its record is stored.
pub fn read_certified_outcomes(
    shared: &Shared,
    header: &BlockHeader,
) -> Result<Option<Vec<Outcome>>> {
    let record = (shared.results.read_record(header.height)?)
        .filter(|record| record.certificates.results.statement.block_hash == header.get_hash());
    Ok(record.map(|record| {
        record
            .batches
            .into_iter()
            .flat_map(|results| results.outcomes)
            .collect()
    }))
}

/// Has the records of the next blocks fetched if the index has a gap below them, and returns whether it has.
pub fn request_records_if_needed(shared: &Shared) -> bool {
    // A gap above the certified height closes only if the executor reaches it.
    let has_gap = (shared.index.find_gap())
        .is_some_and(|gap| *gap.end() <= shared.results.get_certified_height());
    shared
        .needs_result_records
        .store(has_gap, Ordering::Relaxed);
    has_gap
}

/// Repeats `read_data` until it returns a value. Returns `None` when the node stops.
fn wait_for_data<T>(
    context: &ExecutionContext,
    read_data: impl Fn() -> Result<Option<T>>,
) -> Result<Option<T>> {
    loop {
        let data = read_data()?;
        if data.is_some() || context.is_stopping() {
            return Ok(data);
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}
