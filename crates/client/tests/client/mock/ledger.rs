//! An in-memory ledger that finalizes and certifies one block per transaction, at once.

use vatrena_types::{
    Account, AccountProof, Batch, BlockHeader, CommitProof, CommitVote, Digest, FinalizedBlock,
    Outcome, ResultCertificate, ResultHeader, Role, SettlementProof, StateHeader, Transaction,
    ValidatorIndex, hash_batch_results, hash_result,
    merkle::MerkleTree,
    testing::{TestNetwork, derive_key, extend_block, get_euro, parse_account},
};

/// The only account. Its balance equals the height of the state.
pub const ACCOUNT_NAME: &str = "alice";

#[derive(Clone)]
pub struct MockBlock {
    pub finalized: FinalizedBlock,
    pub batch: Batch,
    pub commit_proof: CommitProof,
    pub settlement_proof: SettlementProof,
    pub result_certificate: ResultCertificate,
}

impl MockBlock {
    pub fn get_transaction(&self) -> &Transaction {
        &self.batch.get_transactions()[0]
    }
}

pub struct MockLedger {
    network: TestNetwork,
    /// The block at height h has index h - 1.
    pub blocks: Vec<MockBlock>,
}

impl MockLedger {
    pub fn new(network: TestNetwork) -> Self {
        Self {
            network,
            blocks: Vec::new(),
        }
    }

    pub fn append_transaction(
        &mut self,
        lane: ValidatorIndex,
        transaction: Transaction,
    ) -> MockBlock {
        let genesis_header = BlockHeader::create_genesis(&self.network.committee);
        let parent = self
            .blocks
            .last()
            .map_or(&genesis_header, |block| &block.finalized.header);
        let body = transaction.get_body();
        let outcome = if self
            .find_consumer(body.payer.as_str(), body.sequence)
            .is_some()
        {
            Outcome::SequenceUsed
        } else if body.payer.as_str() != ACCOUNT_NAME {
            Outcome::UnknownPayer
        } else {
            Outcome::Settled
        };
        let result_tree = MerkleTree::new([hash_result(&transaction.get_id(), outcome)]);
        let batch_tree = MerkleTree::new([hash_batch_results(&result_tree.get_root())]);

        let (signer, tip) = (
            &self.network.signers[usize::from(lane)],
            parent.lanes[usize::from(lane)],
        );
        let batch = Batch::seal_transactions(signer, tip.height + 1, tip.tip, vec![transaction]);
        let header = extend_block(parent, &[batch.get_id()]);
        let result_header = ResultHeader {
            height: header.height,
            block_hash: header.get_hash(),
            timestamp_ms: header.timestamp_ms,
            results_root: batch_tree.get_root(),
        };
        let block = MockBlock {
            commit_proof: CommitProof {
                transaction_path: batch.build_tree().get_path(0),
                batches: vec![*batch.get_header()],
                lane_entry: header.lanes[usize::from(lane)],
                lane_path: header.build_lane_tree().get_path(lane.into()),
                blocks: vec![header.get_summary()],
            },
            settlement_proof: SettlementProof {
                outcome,
                result_path: result_tree.get_path(0),
                batch_path: batch_tree.get_path(0),
                header: result_header,
            },
            result_certificate: self.network.certify_statement(result_header),
            finalized: FinalizedBlock {
                certificate: Some(
                    self.network
                        .certify_statement(CommitVote(header.get_ref()))
                        .into(),
                ),
                header,
            },
            batch,
        };
        self.blocks.push(block.clone());
        block
    }

    pub fn find_consumer(&self, payer: &str, sequence: u64) -> Option<&MockBlock> {
        self.blocks.iter().find(|block| {
            let body = block.get_transaction().get_body();
            (body.payer.as_str(), body.sequence) == (payer, sequence)
                && block.settlement_proof.outcome.consumes_sequence()
        })
    }

    pub fn prove_account(&self, height: u64) -> AccountProof {
        let account = Account {
            id: parse_account(ACCOUNT_NAME),
            role: Role::Customer {
                member: 0,
                currency: get_euro(),
            },
            key: derive_key(ACCOUNT_NAME).get_public_key(),
            balance: height as i64,
            credit_limit: 0,
            is_frozen: false,
            sequences_digest: Digest::ZERO,
        };
        let tree = MerkleTree::new([account.hash_leaf()]);
        let header = StateHeader {
            height,
            block_hash: Digest::ZERO,
            timestamp_ms: 0,
            accounts_root: tree.get_root(),
        };
        AccountProof {
            account,
            sequences: None,
            path: tree.get_path(0),
            certificate: self.network.certify_statement(header).into(),
        }
    }
}
