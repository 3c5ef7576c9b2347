//! Random chains with batches, certificates and changes.

use std::sync::Arc;

use rand::{prelude::*, rngs::StdRng};
use vatrena_types::{
    Batch, BlockFields, BlockHeader, CertifiedChange, ChangeAction, CommitVote, Digest,
    FinalizedBlock, Genesis, ResultCertificate, ResultHeader, Signer, VoteSetting,
    testing::{TestNetwork, derive_key, extend_block, parse_account},
};

pub const VALIDATOR_COUNT: usize = 4;
/// The first validators stay a quorum.
pub const MAX_VALIDATOR_COUNT: usize = 7;

#[derive(Clone)]
pub struct Block {
    pub header: BlockHeader,
    pub batches: Vec<Batch>,
    /// Whether it has a commit certificate of its own.
    pub is_certified: bool,
    /// In the epoch of this block.
    pub network: Arc<TestNetwork>,
}

impl Block {
    pub fn create_genesis() -> Self {
        let network = Arc::new(TestNetwork::new(VALIDATOR_COUNT));
        Self::create_first(network)
    }

    fn create_first(network: Arc<TestNetwork>) -> Self {
        let header = BlockHeader::create_genesis(&network.committee);
        Self {
            header,
            batches: Vec::new(),
            is_certified: false,
            network,
        }
    }

    pub fn to_finalized(&self) -> FinalizedBlock {
        let certify_block = || {
            self.network
                .certify_statement(CommitVote(self.header.get_ref()))
                .into()
        };
        FinalizedBlock {
            header: self.header.clone(),
            certificate: self.is_certified.then(certify_block),
        }
    }

    /// Returns the child that only serves to commit this boundary block.
    pub fn create_padding(&self) -> BlockHeader {
        let fields = BlockFields::clone(&extend_block(&self.header, &[]));
        BlockHeader::new(BlockFields {
            child_setting: self.header.child_setting,
            ..fields
        })
    }

    fn create_admission(&self) -> vatrena_types::Change {
        let index = self.network.committee.get_size();
        self.network.create_change(vec![ChangeAction::AddMember {
            member: parse_account(&format!("member-{index}")),
            key: derive_key(&format!("validator-{index}")).get_public_key(),
            transport_key: None,
            admin_key: derive_key(&format!("member-{index}")).get_public_key(),
            addresses: [0, 1, 2].map(|port| format!("127.0.0.1:7{index}0{port}")),
        }])
    }

    pub fn certify_results(&self) -> ResultCertificate {
        self.network.certify_statement(ResultHeader {
            height: self.header.height,
            block_hash: self.header.get_hash(),
            timestamp_ms: self.header.timestamp_ms,
            results_root: Digest::ZERO,
        })
    }

    fn enter_next_epoch(&self) -> Self {
        let change = CertifiedChange {
            change: self.create_admission(),
            boundary: self.header.clone(),
            certificate: self.certify_results().into(),
        };
        let mut genesis: Genesis = self.network.genesis.clone();
        genesis.apply_changes(&[change.into()]).unwrap();
        Self::create_first(create_network(genesis).into())
    }

    pub fn create_child(&self, random: &mut StdRng, is_boundary: bool) -> Self {
        if self.header.ends_epoch() {
            return self.enter_next_epoch();
        }
        let mut batches = Vec::new();
        let mut tips = Vec::new();
        for signer in self.network.signers.iter().filter(|_| !is_boundary) {
            let lane = signer.get_index();
            let (mut tip, batch_count) = (
                self.header.lanes[lane].get_tip_id(lane),
                random.random_range(-2..3),
            );
            for _ in 0..batch_count {
                let payment = self
                    .network
                    .sign_payment("alice", random.random(), "bob", 1);
                let batch =
                    Batch::seal_transactions(signer, tip.height + 1, tip.digest, vec![payment]);
                tip = batch.get_id();
                batches.push(batch);
            }
            tips.extend((batch_count > 0).then_some(tip));
        }
        let mut fields = BlockFields::clone(&extend_block(&self.header, &tips));
        fields.view = fields.view.max(1);
        fields.timestamp_ms += random.random_range(0..1_000_000);
        if is_boundary {
            let change = self.create_admission().compute_digest();
            fields.child_setting = VoteSetting::EndOfEpoch {
                height: fields.height,
                change,
            };
        }
        let (header, network) = (BlockHeader::new(fields), self.network.clone());
        Self {
            header,
            batches,
            is_certified: random.random_bool(0.8),
            network,
        }
    }
}

/// Returns `chain`, which is indexed by height, with `block_count` further blocks.
pub fn extend_chain(random: &mut StdRng, mut chain: Vec<Block>, block_count: usize) -> Vec<Block> {
    for _ in 0..block_count {
        let parent = chain.last().unwrap();
        let is_boundary =
            parent.header.lanes.len() < MAX_VALIDATOR_COUNT && random.random_bool(0.15);
        chain.push(parent.create_child(random, is_boundary));
    }
    chain
}

/// Returns the network in the epoch of `genesis`.
pub fn create_network(genesis: Genesis) -> TestNetwork {
    let committee = Arc::new(genesis.build_committee());
    let create_signer =
        |index| Signer::new(committee.clone(), derive_key(&format!("validator-{index}")));
    let signers = (0..committee.get_size())
        .filter_map(create_signer)
        .collect();
    TestNetwork {
        genesis,
        committee,
        signers,
    }
}
