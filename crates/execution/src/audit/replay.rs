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
use crate::{boundary::check_boundary, reader::CHUNK_BYTES, signatures::CheckedBatch};

pub struct Replay {
    ledger: Ledger,
    tree: StateTree,
    id_store: IdStore,
    block: BlockHeader,
    /// The batches that have not executed yet, and their size. They form the same chunks as in a node.
    chunk: Vec<CheckedBatch>,
    chunk_bytes: usize,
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
            chunk: Vec::new(),
            chunk_bytes: 0,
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
            Step::Batch(batch) => self.add_batch(batch),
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

    fn add_batch(&mut self, checked: CheckedBatch) -> Result<()> {
        self.chunk_bytes += checked.get_batch().get_bytes().len();
        self.chunk.push(checked);
        match self.chunk_bytes >= CHUNK_BYTES {
            true => self.execute_chunk(),
            false => Ok(()),
        }
    }

    fn execute_chunk(&mut self) -> Result<()> {
        let chunk = std::mem::take(&mut self.chunk);
        self.chunk_bytes = 0;
        self.id_store.load_claims(&self.block, &chunk)?;
        chunk.iter().for_each(|checked| self.execute_batch(checked));
        Ok(())
    }

    fn execute_batch(&mut self, checked: &CheckedBatch) {
        let batch = checked.get_batch();
        self.ledger
            .begin_block(self.block.height, self.block.timestamp_ms);
        let outcomes = self
            .id_store
            .execute_batch(&mut self.ledger, &self.block, checked);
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
    }

    fn finish_block(&mut self, record: Option<ResultRecord>) -> Result<()> {
        self.execute_chunk()?;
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

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Batch, IdRetention, PaymentDetails, ProtocolVersion, Transaction, VersionedAction,
        testing::{derive_key, extend_block, sign_legacy_payment},
    };

    use super::*;
    use crate::{signatures::check_batches, tests::cluster::create_network};

    const UUID_VERSION_1: &str = "8a562c67-ca16-18ba-b074-65581be6f011";

    /// Audits a payment whose UETR was a reference earlier, and then, in the next batch of its block, one
    /// with `next_reference`. Returns whether the first has settled.
    fn settles_beside(version: ProtocolVersion, next_reference: &str) -> bool {
        let (mut network, accounts_file) = create_network(1, 2, IdRetention(None));
        let ledger = Ledger::create_genesis(&network.genesis, Some(&accounts_file)).unwrap();
        let (signer, committee) = (network.signers[0].clone(), network.committee.clone());
        let min_ready_count = 1;
        let activation = VersionedAction::SetProtocolVersion {
            version,
            min_ready_count,
        };
        network.apply_change(vec![activation.into()], Height(1), 1);
        let mut replay = Replay::new(&network.genesis, &committee, ledger, Height(3)).unwrap();
        let sign_payment = |is_legacy, uetr: &str, reference: &str| {
            let body = *network.sign_payment("alice", 0, "bob", 1).get_body();
            let details = PaymentDetails {
                uetr: uetr.parse().ok(),
                reference: reference.parse().ok(),
                ..PaymentDetails::default()
            };
            match is_legacy {
                true => sign_legacy_payment(body, &details, &[], &derive_key("alice")),
                false => network.sign_detailed_payment("alice", "bob", 1, &details),
            }
        };
        let blocks: [&[Transaction]; 3] = [
            &[sign_payment(true, "", "old")],
            &[sign_payment(false, "", UUID_VERSION_1)],
            &[
                sign_payment(false, UUID_VERSION_1, ""),
                sign_payment(false, "", next_reference),
            ],
        ];
        let mut tip = replay.block.lanes[0].get_tip_id(signer.get_index());
        for transactions in blocks {
            let batches = Vec::from_iter(transactions.iter().map(|transaction| {
                let contents = vec![transaction.clone()];
                let batch = Batch::seal_transactions(&signer, tip.height + 1, tip.digest, contents);
                tip = batch.get_id();
                batch.into()
            }));
            let (header, certificate) = (extend_block(&replay.block, &[tip]), None);
            let steps = [Step::Header(FinalizedBlock {
                header,
                certificate,
            })]
            .into_iter();
            let batches = check_batches(batches, &network.committee).into_iter();
            for step in (steps.chain(batches.map(Step::Batch))).chain([Step::EndOfBody(None)]) {
                replay.apply_step(step).unwrap();
            }
            replay.ledger.set_network(&network.genesis);
        }
        replay.summary.settled_count == 3 + u64::from(next_reference != "old")
    }

    #[test]
    fn audit_of_version_2_loads_ids_in_the_chunks_of_the_executor() {
        assert!(settles_beside(ProtocolVersion::PAYMENT_IDS, "new"));
        assert!(!settles_beside(ProtocolVersion::PAYMENT_IDS, "old"));
    }

    #[test]
    fn outcome_under_version_3_does_not_depend_on_unrelated_transactions() {
        for next_reference in ["new", "old"] {
            assert!(!settles_beside(ProtocolVersion::VERSION_3, next_reference));
        }
    }
}
