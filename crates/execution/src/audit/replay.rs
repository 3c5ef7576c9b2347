//! The checks that depend on order: the hash chains, execution, and the certified results and states.

use anyhow::{Result, ensure};
use vatrena_ledger::{
    BatchResults, BlockResults, Ledger, ResultRecord, StateTree, create_result_header,
    create_state_header,
};
use vatrena_types::{
    BatchId, BlockHeader, Committee, Digest, FinalizedBlock, Genesis, Height, Outcome,
    StatementScope, encode,
};

use super::{AuditSummary, id_store::IdStore, source::Step};
use crate::{boundary::check_boundary, signatures::CheckedBatch};

pub struct Replay {
    ledger: Ledger,
    tree: StateTree,
    id_store: IdStore,
    block: BlockHeader,
    /// The id and the parent's id of each batch of `block` so far.
    batch_ids: Vec<(BatchId, BatchId)>,
    batch_results: Vec<BatchResults>,
    summary: AuditSummary,
}

impl Replay {
    pub fn new(
        genesis: &Genesis,
        committee: &Committee,
        ledger: Ledger,
        finalized_height: Height,
    ) -> Result<Self> {
        let block =
            BlockHeader::create_genesis(committee.select_epoch(StatementScope::Block(Height(0))));
        Ok(Self {
            id_store: IdStore::create_temporary(genesis.clone())?,
            tree: StateTree::new(ledger.get_accounts()),
            summary: AuditSummary {
                finalized_height,
                block_hash: block.get_hash(),
                ..AuditSummary::default()
            },
            ledger,
            block,
            batch_ids: Vec::new(),
            batch_results: Vec::new(),
        })
    }

    pub fn get_summary(&self) -> &AuditSummary {
        &self.summary
    }

    pub fn apply_step(&mut self, step: Step<CheckedBatch>) -> Result<()> {
        match step {
            Step::Header(block) => self.start_block(block),
            Step::Batch(batch) => self.execute_batch(&batch),
            Step::EndOfBody(record) => self.finish_block(record),
        }
    }

    pub fn finish_audit(mut self) -> Result<AuditSummary> {
        self.ledger.check_conservation()?;
        self.summary.state_root = self.compute_state_root();
        self.summary.account_count = self.ledger.count_accounts() as u64;
        Ok(self.summary)
    }

    fn start_block(
        &mut self,
        FinalizedBlock {
            header,
            certificate,
        }: FinalizedBlock,
    ) -> Result<()> {
        let height = self.block.height + 1;
        ensure!(
            header.extends_header(&self.block),
            "block {height} does not extend block {}",
            self.block.height
        );
        if let Some(certificate) = certificate {
            ensure!(
                certificate.statement.0 == header.get_ref(),
                "the commit certificate at height {height} is for another block"
            );
            self.summary.commit_certificate_count += 1;
        }
        // Without the bodies, the ledger has not executed the change's approvals.
        if self.block.ends_epoch() && self.summary.height == self.block.height {
            check_boundary(&self.ledger, &self.block)?;
            self.ledger.begin_epoch(&self.block);
        }
        self.block = header;
        Ok(())
    }

    fn execute_batch(&mut self, checked: &CheckedBatch) -> Result<()> {
        let batch = checked.get_batch();
        self.ledger
            .begin_block(self.block.height, self.block.timestamp_ms);
        let outcomes = self
            .id_store
            .execute_batch(&mut self.ledger, &self.block, checked)?;
        self.summary.forged_count += checked.get_forged_count() as u64;
        self.summary.batch_count += 1;
        self.summary.size_bytes += batch.get_bytes().len() as u64;
        self.summary.transaction_count += outcomes.len() as u64;
        self.summary.settled_count += outcomes
            .iter()
            .filter(|&&outcome| outcome == Outcome::Settled)
            .count() as u64;
        self.batch_ids
            .push((batch.get_id(), batch.get_header().get_parent_id()));
        self.batch_results
            .push(BatchResults::new(batch, outcomes, false));
        Ok(())
    }

    fn finish_block(&mut self, record: Option<ResultRecord>) -> Result<()> {
        self.check_batch_chains()?;
        // An empty block has not begun yet.
        self.ledger
            .begin_block(self.block.height, self.block.timestamp_ms);
        self.batch_results
            .extend(BatchResults::iter_groups(&self.ledger.finish_block()));
        let results = BlockResults::new(std::mem::take(&mut self.batch_results));
        self.id_store.finish_block(&self.block, &results)?;
        let height = self.block.height;
        (self.summary.height, self.summary.block_hash) = (height, self.block.get_hash());
        let Some(ResultRecord {
            certificates,
            batches,
        }) = record
        else {
            return Ok(());
        };
        ensure!(
            certificates.results.statement == create_result_header(&self.block, results.get_root()),
            "executing block {height} does not give the certified results"
        );
        ensure!(
            encode(&batches) == encode(results.get_batches()),
            "the stored outcomes of block {height} are not the certified ones"
        );
        self.summary.result_certificate_count += 1;
        if let Some(certificate) = certificates.state {
            let root = self.compute_state_root();
            ensure!(
                certificate.statement == create_state_header(&self.block, root),
                "executing block {height} does not give the certified state"
            );
            self.summary.state_certificate_count += 1;
        }
        Ok(())
    }

    /// Walks back from each tip. The parent of a lane's first batch is free, since a lane may fork.
    fn check_batch_chains(&mut self) -> Result<()> {
        let mut ids = self.batch_ids.drain(..);
        for (lane, entry) in self.block.iter_advanced_lanes() {
            let (lane_ids, mut expected): (Vec<_>, _) = (
                ids.by_ref().take(entry.batch_count as usize).collect(),
                entry.get_tip_id(lane),
            );
            for (id, parent) in lane_ids.into_iter().rev() {
                ensure!(
                    id == expected,
                    "the stored batch at height {} of lane {lane} is not the one that block {} orders",
                    expected.height,
                    self.block.height
                );
                expected = parent;
            }
        }
        Ok(())
    }

    fn compute_state_root(&mut self) -> Digest {
        self.tree.update_accounts(&self.ledger.take_changes());
        self.tree.get_root()
    }
}
