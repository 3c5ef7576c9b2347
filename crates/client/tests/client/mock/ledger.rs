//! An in-memory ledger that finalizes and certifies each block at once.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use vatrena_client::NodeIndex;
use vatrena_client::proto::{Commit, Settlement};
use vatrena_types::{
    Account, AccountId, AccountProof, Batch, BlockFields, BlockHeader, CommitProof, CommitVote,
    Day, Digest, FeedCursor, FinalizedBlock, Height, IdMask, Outcome, ResultCertificate,
    ResultHeader, Role, SettlementProof, SettlementReceipt, StateHeader, Transaction,
    ValidatorIndex, VoteSetting, decode, encode, hash_batch_results, hash_result,
    merkle::MerkleTree,
    testing::{TestNetwork, derive_key, extend_block, get_euro, parse_account},
};

/// The only account. Its balance equals the height of the state.
pub const ACCOUNT_NAME: &str = "alice";

pub fn get_unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[derive(Clone)]
pub struct MockBlock {
    pub finalized: FinalizedBlock,
    /// In execution order, as are the outcomes.
    pub batches: Vec<Batch>,
    pub outcomes: Vec<Outcome>,
    pub result_certificate: ResultCertificate,
}

pub struct MockLedger {
    pub network: TestNetwork,
    /// The block at height h has index h - 1.
    pub blocks: Vec<MockBlock>,
    /// How far the timestamps of new blocks are behind the wall clock.
    pub clock_lag_ms: u64,
    pub clock_lead_ms: u64,
    consumed_sequences: HashSet<u64>,
    settlements: HashMap<(AccountId, u64), Settlement>,
    /// The receipts of the payments with ids, oldest first.
    pub id_receipts: Vec<SettlementReceipt>,
}

pub fn is_in_force(receipt: &SettlementReceipt, horizon: Day) -> bool {
    receipt
        .transaction
        .compute_claim_date(receipt.proof.header.timestamp_ms)
        >= horizon
}

/// A payment settles unless one of `receipts` has one of its ids.
fn decide_payment(payment: &Transaction, receipts: &[SettlementReceipt], horizon: Day) -> Outcome {
    let mut mask = IdMask::default();
    for (field, _) in payment.iter_id_fields() {
        if receipts.iter().any(|receipt| {
            is_in_force(receipt, horizon) && payment.shares_id(field, &receipt.transaction)
        }) {
            mask.insert_field(field, false);
        }
    }
    if mask.is_empty() {
        Outcome::Settled
    } else {
        Outcome::Duplicate(mask)
    }
}

impl MockLedger {
    pub fn new(network: TestNetwork) -> Self {
        Self {
            network,
            blocks: Vec::new(),
            clock_lag_ms: 0,
            clock_lead_ms: 0,
            consumed_sequences: HashSet::new(),
            settlements: HashMap::new(),
            id_receipts: Vec::new(),
        }
    }

    /// Returns a block that a correct quorum certifies in order to commit a boundary block at height 1.
    pub fn create_padding(&self, height: u64) -> FinalizedBlock {
        let header = BlockHeader::new(BlockFields {
            height: Height(height),
            timestamp_ms: get_unix_time_ms(),
            child_setting: VoteSetting::EndOfEpoch {
                height: Height(1),
                change: Digest::ZERO,
            },
            ..BlockFields::clone(&BlockHeader::create_genesis(&self.network.committee))
        });
        let certificate = self.network.certify_statement(CommitVote(header.get_ref()));
        FinalizedBlock {
            header,
            certificate: Some(Arc::new(certificate)),
        }
    }

    pub fn append_transaction(&mut self, lane: NodeIndex, transaction: Transaction) -> Commit {
        self.append_block(BTreeMap::from([(lane, vec![transaction])]))
            .remove(&lane)
            .unwrap()
            .remove(0)
    }

    /// Orders one batch per lane, and returns each transaction's commit.
    pub fn append_block(
        &mut self,
        lanes: BTreeMap<NodeIndex, Vec<Transaction>>,
    ) -> BTreeMap<NodeIndex, Vec<Commit>> {
        let genesis_header = BlockHeader::create_genesis(&self.network.committee);
        let parent = self
            .blocks
            .last()
            .map_or(&genesis_header, |block| &block.finalized.header);
        let seal_batch = |(lane, transactions)| {
            let (signer, tip) = (
                &self.network.signers[usize::from(lane)],
                parent.lanes[usize::from(lane)],
            );
            (
                lane,
                Batch::seal_transactions(signer, tip.height + 1, tip.tip, transactions),
            )
        };
        let batches: BTreeMap<NodeIndex, Batch> = lanes.into_iter().map(seal_batch).collect();
        let header = extend_block(
            parent,
            &batches.values().map(Batch::get_id).collect::<Vec<_>>(),
        );
        let header = BlockHeader::new(BlockFields {
            timestamp_ms: (get_unix_time_ms() + self.clock_lead_ms - self.clock_lag_ms)
                .max(parent.timestamp_ms + 1),
            ..BlockFields::clone(&header)
        });
        let certificate = Arc::new(self.network.certify_statement(CommitVote(header.get_ref())));
        let (lane_tree, encoded_certificate) = (
            header.build_lane_tree(),
            bytes::Bytes::from(encode(&certificate)),
        );
        let prove_batch = |(lane, batch): (&NodeIndex, &Batch)| {
            let tree = batch.build_tree();
            let prove_transaction = |index| {
                let proof = CommitProof {
                    transaction_path: tree.get_path(index),
                    batches: vec![*batch.get_header()],
                    lane_entry: header.lanes[usize::from(*lane)],
                    lane_path: lane_tree.get_path(usize::from(*lane)),
                    blocks: vec![header.get_summary()],
                };
                Commit {
                    proof: encode(&proof).into(),
                    certificate: encoded_certificate.clone(),
                }
            };
            (
                *lane,
                (0..batch.get_transactions().len())
                    .map(prove_transaction)
                    .collect(),
            )
        };
        let commits = batches.iter().map(prove_batch).collect();
        let batches = header
            .iter_batches()
            .map(|(lane, _)| batches[&u16::from(lane)].clone())
            .collect();
        self.execute_block(
            FinalizedBlock {
                header,
                certificate: Some(certificate),
            },
            batches,
        );
        commits
    }

    fn execute_block(&mut self, finalized: FinalizedBlock, batches: Vec<Batch>) {
        let mut outcomes = Vec::new();
        let horizon = self
            .network
            .genesis
            .find_horizon(finalized.header.height, finalized.header.timestamp_ms);
        let execute_batch = |batch: &Batch| {
            MerkleTree::new(batch.get_transactions().iter().map(|transaction| {
                let body = transaction.get_body();
                outcomes.push(if body.payer.as_str() != ACCOUNT_NAME {
                    Outcome::UnknownPayer
                } else if transaction.has_ids() {
                    decide_payment(transaction, &self.id_receipts, horizon)
                } else if self.consumed_sequences.insert(body.sequence) {
                    Outcome::Settled
                } else {
                    Outcome::SequenceUsed
                });
                hash_result(&transaction.get_id(), outcomes[outcomes.len() - 1])
            }))
        };
        let result_trees: Vec<_> = batches.iter().map(execute_batch).collect();
        let block_tree = MerkleTree::new(
            result_trees
                .iter()
                .map(|tree| hash_batch_results(&tree.get_root())),
        );
        let block = &finalized.header;
        let header = ResultHeader {
            height: block.height,
            block_hash: block.get_hash(),
            timestamp_ms: block.timestamp_ms,
            results_root: block_tree.get_root(),
        };
        let result_certificate = self.network.certify_statement(header);
        let encoded_certificate = bytes::Bytes::from(encode(&result_certificate));
        let positions = batches.iter().enumerate().flat_map(|(batch_index, batch)| {
            (0..batch.get_transactions().len()).map(move |index| (batch_index, index))
        });
        for ((batch_index, index), &outcome) in positions
            .zip(&outcomes)
            .filter(|(_, outcome)| outcome.consumes_sequence())
        {
            let transaction = &batches[batch_index].get_transactions()[index];
            let proof = SettlementProof {
                outcome,
                reason: None,
                result_path: result_trees[batch_index].get_path(index),
                batch_path: block_tree.get_path(batch_index),
                header,
            };
            let settlement = Settlement {
                proof: encode(&proof).into(),
                certificate: encoded_certificate.clone(),
                transaction: transaction.get_bytes().clone(),
                holders: Vec::new(),
                renewal: None,
            };
            if !transaction.get_id_digests().is_empty() {
                self.id_receipts.push(SettlementReceipt {
                    transaction: transaction.clone(),
                    proof,
                    certificate: Arc::new(result_certificate.clone()),
                });
                continue;
            }
            self.settlements.insert(
                (
                    transaction.get_body().payer,
                    transaction.get_body().sequence,
                ),
                settlement,
            );
        }
        self.blocks.push(MockBlock {
            finalized,
            batches,
            outcomes,
            result_certificate,
        });
    }

    pub fn find_settlement(&self, payer: &str, sequence: u64) -> Option<Settlement> {
        self.settlements
            .get(&(parse_account(payer), sequence))
            .cloned()
    }

    /// Returns the settlements of all sequences, in log order.
    pub fn list_feed_entries(&self) -> Vec<(FeedCursor, Settlement)> {
        let mut entries = Vec::from_iter(self.settlements.values().map(|entry| {
            let position = FeedCursor::from_proof(&decode(&entry.proof).unwrap());
            (position, entry.clone())
        }));
        entries.sort_by_key(|(position, _)| *position);
        entries
    }

    pub fn get_timestamp_ms(&self, height: u64) -> u64 {
        self.blocks[height as usize - 1]
            .finalized
            .header
            .timestamp_ms
    }

    pub fn prove_account(&self, height: u64) -> AccountProof {
        let account = Account {
            id: parse_account(ACCOUNT_NAME),
            role: Role::Customer {
                member: ValidatorIndex(0),
                currency: get_euro(),
            },
            key: derive_key(ACCOUNT_NAME).get_public_key(),
            balance: height as i64,
            credit_limit: 0,
            status: vatrena_types::AccountStatus::Active,
            sequences_digest: Digest::ZERO,
        };
        let tree = MerkleTree::new([account.hash_leaf()]);
        let header = StateHeader {
            height: Height(height),
            block_hash: Digest::ZERO,
            timestamp_ms: self.get_timestamp_ms(height),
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
