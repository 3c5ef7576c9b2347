//! The thread that hashes the outcomes of a block and lists its index entries, while the executor goes on with
//! the block's next batches. It needs no account, so it takes no lock of the ledger.

use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use vatrena_ledger::{BatchResults, BlockResults, Execution, create_result_header};
use vatrena_storage::sequence_index::Entry;
use vatrena_types::{Batch, BlockHeader, Outcome, Resolution, Rules};

use crate::{
    ExecutionContext,
    claims::{BlockClaims, iter_block_entries},
    receive_item,
};

/// The executor wakes the thread once for this many transactions.
const JOB_TRANSACTION_COUNT: usize = 512;
const MAX_QUEUED_JOBS: usize = 16;

pub struct ExecutedBatch {
    pub batch: Arc<Batch>,
    pub executions: Vec<Execution>,
    pub outcomes: Vec<Outcome>,
    pub claims: BlockClaims,
}

pub struct BlockEnd {
    pub block: BlockHeader,
    pub rules: Rules,
    pub resolutions: Arc<[Resolution]>,
}

pub struct BlockOutput {
    pub results: BlockResults,
    pub index_entries: Vec<Entry>,
}

/// The executor's end. The thread ends when it is dropped.
pub struct ResultBuilder {
    jobs: Sender<(Vec<ExecutedBatch>, Option<BlockEnd>)>,
    outputs: Receiver<BlockOutput>,
    unsent_batches: Vec<ExecutedBatch>,
    unsent_transaction_count: usize,
}

impl ResultBuilder {
    pub fn start_thread(context: &Arc<ExecutionContext>) -> Result<Self> {
        let (job_sender, jobs) = crossbeam_channel::bounded(MAX_QUEUED_JOBS);
        let (output_sender, outputs) = crossbeam_channel::bounded(1);
        let builder = Self {
            jobs: job_sender,
            outputs,
            unsent_batches: Vec::new(),
            unsent_transaction_count: 0,
        };
        context.spawn_responsive_thread("result-builder", move |context| {
            let mut open_block = OpenBlock::default();
            for (batches, end) in jobs {
                let own_lane = context.membership.get_value().member;
                for executed in batches {
                    // Clients of this validator expect a proof for every transaction of its own lane.
                    let keeps_tree = own_lane == Some(executed.batch.get_id().lane);
                    open_block.add_batch(executed, keeps_tree);
                }
                if let Some(end) = end {
                    // The receiver is gone only when the node stops.
                    _ = output_sender.send(std::mem::take(&mut open_block).finish_block(&end));
                }
            }
            Ok(())
        })?;
        Ok(builder)
    }

    pub fn add_batches(&mut self, batches: Vec<ExecutedBatch>) {
        for executed in batches {
            self.unsent_transaction_count += executed.outcomes.len();
            self.unsent_batches.push(executed);
        }
        if self.unsent_transaction_count >= JOB_TRANSACTION_COUNT {
            self.send_job(None);
        }
    }

    /// Call [`Self::wait_for_block`] next.
    pub fn end_block(&mut self, end: BlockEnd) {
        self.send_job(Some(end));
    }

    /// Returns `None` when the node stops.
    pub fn wait_for_block(&self, context: &ExecutionContext) -> Option<BlockOutput> {
        receive_item(context, &self.outputs)
    }

    fn send_job(&mut self, end: Option<BlockEnd>) {
        self.unsent_transaction_count = 0;
        // The thread ends only after the sender is dropped.
        _ = (self.jobs).send((std::mem::take(&mut self.unsent_batches), end));
    }
}

#[derive(Default)]
struct OpenBlock {
    batches: Vec<BatchResults>,
    index_entries: Vec<Entry>,
    transaction_count: u32,
}

impl OpenBlock {
    fn add_batch(&mut self, executed: ExecutedBatch, keeps_tree: bool) {
        let transactions = executed.batch.get_transactions();
        for (transaction, execution) in transactions.iter().zip(&executed.executions) {
            if let Some(account) = execution.consumer {
                self.index_entries.extend(executed.claims.iter_entries(
                    transaction,
                    account,
                    execution.outcome,
                    self.transaction_count,
                ));
            }
            self.transaction_count += 1;
        }
        let results = BatchResults::new(&executed.batch, executed.outcomes, keeps_tree);
        self.batches.push(results);
    }

    fn finish_block(mut self, end: &BlockEnd) -> BlockOutput {
        (self.batches).extend(BatchResults::iter_groups(&end.resolutions));
        let results = BlockResults::new(self.batches);
        let header = create_result_header(&end.block, results.get_root());
        (self.index_entries).extend(iter_block_entries(
            end.rules,
            &header,
            results.get_batches(),
        ));
        BlockOutput {
            results,
            index_entries: self.index_entries,
        }
    }
}
