//! A Byzantine member presents the valid certificates of blocks that a recovery has abandoned.

use std::{sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use vatrena_consensus::{
    Config, Consensus, Event, Input, Message, Now, VoteCertificate, WalRecord,
};
use vatrena_replica::{
    Role,
    header_sync::{
        self, HeaderStore, HeaderSync,
        verify::{ResponseError, verify_response},
    },
    routing::ChainInput,
};
use vatrena_types::{
    Committee, Digest, FinalizedBlock, Height, HeightSet, RecoveryPoint, ResultHeader, Signer,
    ValidatorIndex, Vote, encode, testing::derive_key,
};

use crate::{create_chain, history::Block};

/// Returns the committee after a recovery at block 2, the chain, a sibling of that block, and its child.
fn recover_chain() -> (Arc<Committee>, Vec<Block>, [Block; 2]) {
    let mut chain = create_chain(3);
    let sibling = chain[1].create_child(&mut StdRng::seed_from_u64(1), false);
    let abandoned = [
        Block {
            is_certified: true,
            ..sibling
        },
        chain.pop().unwrap(),
    ];
    let mut genesis = chain[0].network.genesis.clone();
    genesis.set_recovery(RecoveryPoint {
        id: Digest::ZERO,
        number: 1,
        agreed: chain[2].header.clone(),
    });
    (genesis.build_committee().into(), chain, abandoned)
}

#[test]
fn consensus_refuses_an_abandoned_lock_or_commit_certificate() {
    let (committee, _, [_, block]) = recover_chain();
    let lock = block
        .network
        .certify_statement(Vote(block.header.get_ref()));
    for message in [
        Message::Lock(VoteCertificate::Ordinary(lock.into())),
        Message::CommitCertificate(block.to_finalized().certificate.unwrap()),
    ] {
        let signer = Signer::new(committee.clone(), derive_key("validator-0")).unwrap();
        let now = Now {
            monotonic: Duration::ZERO,
            suspended: Duration::ZERO,
            wall_ms: block.header.timestamp_ms,
        };
        let (config, peer) = (
            Config::new(block.network.genesis.parameters),
            ValidatorIndex(1),
        );
        let mut consensus = Consensus::new(config, signer, [WalRecord::Joined], 0, now);
        consensus.handle_input(now, Input::Connected(peer));
        consensus.handle_input(now, Input::Message { peer, message });
        let mut actions = std::iter::from_fn(|| consensus.poll_action());
        assert!(actions.any(|action| matches!(
            action,
            vatrena_consensus::Action::Report(Event::PeerMuted { .. })
        )));
    }
}

struct ChainStore(Vec<Block>);

impl HeaderStore for ChainStore {
    type Error = ();

    fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        self.0.get(height.0 as usize).map(Block::to_finalized)
    }

    fn get_heights(&self) -> HeightSet {
        HeightSet::default()
    }

    fn get_contiguous_height(&self) -> Height {
        Height(self.0.len() as u64 - 1)
    }

    fn get_corrupt_heights(&self) -> std::collections::BTreeSet<Height> {
        Default::default()
    }

    fn put_block(&mut self, _: &FinalizedBlock) -> Result<bool, ()> {
        Err(())
    }
}

#[test]
fn abandoned_block_is_neither_stored_nor_reported_as_a_fork() {
    let (committee, chain, abandoned) = recover_chain();
    let mut store = ChainStore(chain);
    for block in abandoned {
        let (height, response) = (block.header.height, encode(&vec![block.to_finalized()]));
        let result = verify_response(&committee, height..=height, &response, |height| {
            store.get_block(height)
        });
        assert_eq!(result, Err(ResponseError::WrongHeader(height)));

        let results = block.network.certify_statement(ResultHeader {
            height,
            block_hash: block.header.get_hash(),
            timestamp_ms: block.header.timestamp_ms,
            results_root: Digest::ZERO,
        });
        let mut sync = HeaderSync::new(Duration::ZERO, committee.clone(), &Role::Follower, &[], 0);
        sync.handle_input(
            Duration::ZERO,
            ChainInput::ForeignResults(results.into()),
            &mut store,
        )
        .unwrap();
        assert!(!matches!(
            sync.poll_action(),
            Some(header_sync::Action::Halt(_))
        ));
    }
}
