//! The thread that applies the log to the ledger.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use crossbeam_channel::Receiver;
use parking_lot::Mutex;
use vatrena_ledger::{AccountState, BlockResults, CheckpointSchedule, Lookahead, UsedIds};
use vatrena_replica::{
    certification::{Input, MAX_BACKLOG_BLOCKS},
    routing::{BulkInput, ControlInput},
};
use vatrena_runtime::{QueueSender, stages::Stage, watch::ExecutedHeight};
use vatrena_storage::feed_index::BlockPostings;
use vatrena_types::{BlockHeader, Outcome, RESOLUTION_GROUP_SIZE};

use super::{
    ExecutionContext, Shared,
    balance_samples::Sampler,
    boundary::EpochEnd,
    claims::BlockClaims,
    reader::{Chunk, IdCheck, read_certified_outcomes, request_records_if_needed},
    receive_item,
    result_builder::ResultBuilder,
    signatures::{CheckedBatch, report_forgeries},
    state::StateInput,
};

/// The memory of the executed blocks that wait for their certificates: 7 to 14 s at 150,000 transactions a second.
const MAX_BACKLOG_BYTES: usize = 896 << 20;
/// Two versions of a changed account, and an estimate of the tree nodes that change with it.
const BYTES_PER_CHANGE: usize = 2 * size_of::<AccountState>() + 256;
/// The executor releases the ledger after the batch that reaches this many transactions, or 1 to 3 ms. At each
/// release it may have to wait until the blocked readers have had a core.
const LOCKED_TRANSACTION_COUNT: usize = 1_024;
const BACKPRESSURE_INTERVAL: Duration = Duration::from_millis(2);

/// The memory of each executed block that is not complete, oldest first.
#[derive(Default)]
pub struct Backlog(Mutex<VecDeque<usize>>);

impl Backlog {
    pub fn release_oldest_block(&self) {
        self.0.lock().pop_front();
    }

    fn is_full(&self) -> bool {
        let sizes = self.0.lock();
        // The largest block is exempt, so that a single checkpoint never stalls execution.
        let size_bytes = sizes.iter().sum::<usize>() - sizes.iter().max().unwrap_or(&0);
        sizes.len() >= MAX_BACKLOG_BLOCKS || size_bytes >= MAX_BACKLOG_BYTES
    }
}

struct Executor {
    context: Arc<ExecutionContext>,
    shared: Arc<Shared>,
    certifier: QueueSender<Input>,
    state_hasher: QueueSender<StateInput>,
    schedule: CheckpointSchedule,
    /// Counted since the process started.
    total_transaction_count: u64,
    // The block in progress.
    result_builder: ResultBuilder,
    postings: BlockPostings,
    sampler: Sampler,
    /// The ids that the block has consumed, and those of its transactions that the index has.
    used_ids: UsedIds,
    /// Whether certified outcomes have replaced a search. `used_ids` then lacks its result, so they replace
    /// the block's later searches too.
    has_skipped_search: bool,
}

/// Starts executing after the checkpoint whose block has `checkpoint_timestamp_ms`.
pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    checkpoint_timestamp_ms: u64,
    chunks: Receiver<Chunk>,
    certifier: QueueSender<Input>,
    state_hasher: QueueSender<StateInput>,
    (control, bulk): (QueueSender<ControlInput>, QueueSender<BulkInput>),
) -> Result<()> {
    let epoch_end = EpochEnd {
        context: context.clone(),
        shared: shared.clone(),
        control,
        logged_digest: Default::default(),
    };
    let mut executor = Executor {
        context: context.clone(),
        shared: shared.clone(),
        certifier,
        state_hasher,
        schedule: CheckpointSchedule::start_after(&context.get_genesis(), checkpoint_timestamp_ms),
        total_transaction_count: 0,
        result_builder: ResultBuilder::default(),
        postings: BlockPostings::default(),
        sampler: Sampler::start_thread(context, shared)?,
        used_ids: UsedIds::default(),
        has_skipped_search: false,
    };
    context.spawn_responsive_thread("executor", move |context| {
        while let Some(mut chunk) = receive_item(context, &chunks) {
            if !executor.load_used_ids(&mut chunk)? {
                break;
            }
            let mut certified_outcomes = match &chunk.id_check {
                Some(IdCheck::Certified(outcomes)) => &outcomes[..],
                _ => &[],
            };
            executor
                .shared
                .ledger
                .write()
                .begin_block(chunk.block.height, chunk.block.timestamp_ms);
            // A batch that has left the cache is then freed right after its execution.
            drop(chunk.batches);
            for check in &chunk.signature_checks {
                let Some(batches) = receive_item(context, check) else {
                    return Ok(());
                };
                for checked in &batches {
                    report_forgeries(&bulk, &chunk.block, checked);
                    (executor.shared.verified_blocks).add_batch(chunk.block.height, checked);
                }
                executor.execute_batches(&chunk.block, batches, &mut certified_outcomes);
            }
            if chunk.ends_block {
                if !epoch_end.prepare_signature(&chunk.block)? {
                    break;
                }
                let results = executor.complete_results(&chunk.block);
                executor.publish_block(chunk.block.clone(), results)?;
                if chunk.block.ends_epoch() {
                    epoch_end.cross_boundary(&chunk.block)?;
                }
                executor.wait_for_capacity();
            }
        }
        Ok(())
    })
}

impl Executor {
    /// Finishes the search for the ids of `chunk`. If the index has got a gap since the search began, it
    /// waits for the rebuild or the certified outcomes, whichever is first. Returns false when the node stops.
    fn load_used_ids(&mut self, chunk: &mut Chunk) -> Result<bool> {
        let Some(IdCheck::Search(reply)) = &chunk.id_check else {
            return Ok(true);
        };
        let Some(mut search) = receive_item(&self.context, reply) else {
            return Ok(false);
        };
        while !self.context.is_stopping() {
            if !self.has_skipped_search
                && let Some(entries) = self.shared.index.finish_search(&mut search)?
            {
                BlockClaims::from_header(&self.context.get_genesis(), &chunk.block)
                    .load_entries(&mut self.used_ids, entries);
                return Ok(true);
            }
            let sizes = chunk
                .batches
                .iter()
                .map(|batch| batch.get_transactions().len());
            let first_ordinal = self.result_builder.transaction_count as usize;
            if let Some(outcomes) = read_certified_outcomes(&self.shared, &chunk.block)?
                && let Some(outcomes) =
                    outcomes.get(first_ordinal..first_ordinal + sizes.sum::<usize>())
            {
                chunk.id_check = Some(IdCheck::Certified(outcomes.to_vec()));
                self.has_skipped_search = true;
                return Ok(true);
            }
            request_records_if_needed(&self.shared);
            std::thread::sleep(BACKPRESSURE_INTERVAL);
        }
        Ok(false)
    }

    /// Takes the outcomes of `batches` from the start of `certified_outcomes`, unless that is empty.
    fn execute_batches(
        &mut self,
        block: &BlockHeader,
        batches: Vec<CheckedBatch>,
        certified_outcomes: &mut &[Outcome],
    ) {
        let membership = self.context.membership.get_value();
        let claims = BlockClaims::from_header(&membership.genesis, block);
        let transactions =
            (batches.iter()).flat_map(|checked| checked.get_batch().get_transactions());
        let mut lookahead = Lookahead::new(transactions);
        let mut batches = batches.iter();
        while batches.len() > 0 {
            let (mut ledger, mut locked_count) = (self.shared.ledger.write(), 0);
            let mut executed = Vec::new();
            while locked_count < LOCKED_TRANSACTION_COUNT
                && let Some(checked) = batches.next()
            {
                let transactions = checked.get_batch().get_transactions();
                let outcomes =
                    (certified_outcomes.split_off(..transactions.len())).unwrap_or_default();
                let executions = checked.execute_transactions(
                    (&mut ledger, &mut lookahead),
                    outcomes,
                    block.timestamp_ms,
                    &mut self.used_ids,
                );
                // The accounts are still in this core's cache.
                (self.shared.volume.lock()).add_batch(
                    (&ledger, &membership.genesis),
                    block.height,
                    transactions,
                    &executions,
                );
                (self.postings).add_executions(&ledger, transactions, &executions);
                locked_count += transactions.len();
                executed.push((checked.get_batch(), executions));
            }
            drop(ledger);
            for (batch, executions) in executed {
                (self.sampler).add_batch(batch.get_transactions(), &executions);
                // Clients of this validator expect a proof for every transaction of its own lane.
                let keeps_tree = membership.member == Some(batch.get_id().lane);
                (self.result_builder).add_batch(&claims, batch, &executions, keeps_tree);
            }
        }
    }

    /// Adds the block's resolutions to its results and its postings.
    fn complete_results(&mut self, block: &BlockHeader) -> BlockResults {
        let resolutions = self.shared.ledger.write().finish_block();
        let ledger = self.shared.ledger.read();
        for group in resolutions.chunks(RESOLUTION_GROUP_SIZE) {
            self.postings.add_resolutions(&ledger, group);
        }
        self.sampler.finish_block(block, &ledger);
        let rules = ledger.get_rules();
        drop(ledger);
        (self.result_builder).finish_block(rules, block, &resolutions)
    }

    fn publish_block(&mut self, block: BlockHeader, results: BlockResults) -> Result<()> {
        (self.shared.index).insert_block(block.height, &self.result_builder.index_entries);
        (self.shared.feed_index).insert_block(block.height, std::mem::take(&mut self.postings));
        (self.shared.executed_height).store(block.height.0, Ordering::Release);
        self.used_ids.clear_ids();
        self.has_skipped_search = false;
        let transaction_count = u64::from(self.result_builder.transaction_count);
        self.result_builder.clear_block();
        self.total_transaction_count += transaction_count;
        self.context
            .executed_height
            .set_value(ExecutedHeight(block.height));
        let metrics = &self.context.metrics;
        metrics.executed_height.set(u64::from(block.height));
        metrics.executed_timestamp_ms.set(block.timestamp_ms);
        metrics
            .stages
            .record_block_age(Stage::Execution, block.timestamp_ms);
        metrics.executed_transaction_count.add(transaction_count);

        let rules = self.shared.ledger.read().get_rules();
        let is_checkpoint = self
            .schedule
            .record_block(&rules, &block, transaction_count);
        self.shared
            .backlog
            .0
            .lock()
            .push_back(results.get_memory_bytes());
        self.certifier.try_push(
            Input::Executed {
                block: block.clone(),
                results,
                is_checkpoint,
            },
            0,
        )?;
        if is_checkpoint {
            // The copy takes milliseconds, during which the API screens payments against the ledger.
            let indexes = self.shared.ledger.write().end_checkpoint();
            let ledger = self.shared.ledger.read();
            let changes = ledger.copy_accounts(&indexes);
            let has_pages = ledger.count_accounts() < ledger.get_accounts().len();
            drop(ledger);
            let page_bytes: usize = match has_pages {
                true => changes.iter().map(|(_, leaf)| leaf.get_page_bytes()).sum(),
                false => 0,
            };
            // The block cannot be complete before its state is hashed, so it is still the newest entry.
            if let Some(size_bytes) = self.shared.backlog.0.lock().back_mut() {
                *size_bytes += changes.len() * BYTES_PER_CHANGE + 2 * page_bytes;
            }
            self.shared
                .unhashed_checkpoint_count
                .fetch_add(1, Ordering::Relaxed);
            self.state_hasher.try_push(
                StateInput::Checkpoint {
                    block,
                    changes,
                    transaction_count: self.total_transaction_count,
                    has_approved_change: self.shared.ledger.read().get_approved_change().is_some(),
                },
                0,
            )?;
        }
        Ok(())
    }

    /// Waiting cannot deadlock: this validator has signed, or is about to sign, every block in the backlog.
    fn wait_for_capacity(&self) {
        while (self.shared.backlog.is_full()
            || self.shared.index.is_full()
            || self.shared.feed_index.is_full())
            && !self.context.is_stopping()
        {
            std::thread::sleep(BACKPRESSURE_INTERVAL);
        }
    }
}
