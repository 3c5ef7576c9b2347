//! Hashes the outcomes of a block and lists its index entries. It needs no lock of the ledger.
//!
//! The executor does it while the transactions are in its cache. On another thread, the cache misses and the
//! wake-ups took longer than the work; see `journal/execution-memory.md`.

use vatrena_ledger::{BatchResults, BlockResults, Execution, create_result_header};
use vatrena_storage::sequence_index::Entry;
use vatrena_types::{Batch, BlockHeader, Resolution, Rules};

use crate::claims::{BlockClaims, iter_block_entries};

/// The memory of a larger block is freed.
const MAX_KEPT_ENTRY_COUNT: usize = 65_536;

/// The results of the block in progress.
#[derive(Default)]
pub struct ResultBuilder {
    batches: Vec<BatchResults>,
    pub index_entries: Vec<Entry>,
    pub transaction_count: u32,
}

impl ResultBuilder {
    pub fn add_batch(
        &mut self,
        claims: &BlockClaims,
        batch: &Batch,
        executions: &[Execution],
        keeps_tree: bool,
    ) {
        for (transaction, execution) in batch.get_transactions().iter().zip(executions) {
            if let Some(account) = execution.consumer {
                let result = (execution.outcome, self.transaction_count);
                claims.append_entries(transaction, account, result, &mut self.index_entries);
            }
            self.transaction_count += 1;
        }
        let outcomes = executions.iter().map(|execution| execution.outcome);
        (self.batches).push(BatchResults::new(batch, outcomes.collect(), keeps_tree));
    }

    /// Starts the next block.
    pub fn clear_block(&mut self) {
        self.index_entries.clear();
        self.index_entries.shrink_to(MAX_KEPT_ENTRY_COUNT);
        self.transaction_count = 0;
    }

    /// Completes `index_entries` too.
    pub fn finish_block(
        &mut self,
        rules: Rules,
        block: &BlockHeader,
        resolutions: &[Resolution],
    ) -> BlockResults {
        (self.batches).extend(BatchResults::iter_groups(resolutions));
        let results = BlockResults::new(std::mem::take(&mut self.batches));
        let header = create_result_header(block, results.get_root());
        let entries = iter_block_entries(rules, &header, results.get_batches());
        self.index_entries.extend(entries);
        results
    }
}
