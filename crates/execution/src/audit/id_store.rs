//! The payment ids that the audited log has consumed, in a temporary index, since they may exceed memory.

use std::time::Duration;

use anyhow::{Context as _, Result};
use tempfile::TempDir;
use vatrena_ledger::{Ledger, Lookahead, UsedIds};
use vatrena_storage::sequence_index::{DEFAULT_FILTER_MIB, Entry, SequenceIndex};
use vatrena_types::{BlockHeader, Day, Genesis, Height, Outcome};

use crate::{claims::BlockClaims, signatures::CheckedBatch};

pub struct IdStore {
    index: SequenceIndex,
    _directory: TempDir,
    genesis: Genesis,
    // The block in progress.
    used_ids: UsedIds,
    entries: Vec<Entry>,
}

impl IdStore {
    pub fn create_temporary(genesis: Genesis) -> Result<Self> {
        let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
        Ok(Self {
            index: SequenceIndex::open(
                directory.path().to_owned(),
                (Height(1), Day::MIN),
                DEFAULT_FILTER_MIB << 20,
            )?,
            _directory: directory,
            genesis,
            used_ids: UsedIds::default(),
            entries: Vec::new(),
        })
    }

    /// Loads the earlier claims on the ids of `chunk`. Call it before its first batch executes.
    pub fn load_claims(&mut self, block: &BlockHeader, chunk: &[CheckedBatch]) -> Result<()> {
        let claims = BlockClaims::from_header(&self.genesis, block);
        let transactions =
            (chunk.iter()).flat_map(|checked| checked.get_batch().get_transactions());
        let entries = self
            .index
            .finish_search(&mut claims.create_search(transactions))?;
        let entries = entries.context("the temporary index of payment ids is corrupt")?;
        claims.load_entries(&mut self.used_ids, entries);
        self.index.release_expired_entries(claims.get_horizon());
        Ok(())
    }

    pub fn execute_batch(
        &mut self,
        ledger: &mut Ledger,
        block: &BlockHeader,
        checked: &CheckedBatch,
    ) -> Vec<Outcome> {
        let (transactions, claims) = (
            checked.get_batch().get_transactions(),
            BlockClaims::from_header(&self.genesis, block),
        );
        let lookahead = &mut Lookahead::new(transactions);
        let executions = checked.execute_transactions(
            (ledger, lookahead),
            &[],
            block.timestamp_ms,
            &mut self.used_ids,
        );
        for (transaction, execution) in transactions.iter().zip(&executions) {
            if let Some(payer) = execution.consumer.filter(|_| transaction.has_ids()) {
                // An audit reads no receipt, so the ordinal is irrelevant.
                claims.append_entries(
                    transaction,
                    payer,
                    (execution.outcome, 0),
                    &mut self.entries,
                );
            }
        }
        executions
            .iter()
            .map(|execution| execution.outcome)
            .collect()
    }

    pub fn finish_block(
        &mut self,
        block: &BlockHeader,
        results: &vatrena_ledger::BlockResults,
    ) -> Result<()> {
        let (height, header) = (
            block.height,
            vatrena_ledger::create_result_header(block, results.get_root()),
        );
        let rules = self.genesis.find_epoch(height).get_rules();
        self.entries.extend(crate::claims::iter_block_entries(
            rules,
            &header,
            results.get_batches(),
        ));
        self.index
            .insert_block(height, &std::mem::take(&mut self.entries));
        self.used_ids.clear_ids();
        if self.index.is_full() {
            self.index.flush_frozen_table(Duration::ZERO)?;
            while self.index.perform_maintenance(|| false)? {}
        }
        Ok(())
    }
}
