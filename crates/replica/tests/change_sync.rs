//! Two connected nodes compare their changes.

use std::{sync::Arc, time::Duration};

use vatrena_replica::change_sync::{Action, ChangeSync};
use vatrena_types::{
    BlockFields, BlockHeader, Certificate, CertifiedChange, Change, ChangeAction, Digest, Genesis,
    PeerIndex, ResultHeader, Signer, VoteSetting,
    testing::{TestNetwork, derive_key, extend_block},
};

/// Returns the network after `epoch_count` epochs of `block_count` blocks each.
fn create_chain(epoch_count: u64, block_count: u64) -> Arc<Genesis> {
    let mut genesis = TestNetwork::new(3).genesis;
    for epoch in 1..=epoch_count {
        let committee = Arc::new(genesis.build_committee());
        let change = Change {
            chain_id: genesis.compute_chain_id(),
            epoch,
            expires_at_ms: u64::MAX,
            actions: vec![ChangeAction::ProtectNames {
                substituted_names: Vec::new(),
            }],
        };
        let first = BlockHeader::create_genesis(&committee);
        let block = (0..block_count).fold(first, |parent, _| extend_block(&parent, &[]));
        let boundary = BlockHeader::new(BlockFields {
            child_setting: VoteSetting::EndOfEpoch {
                height: block.height,
                change: change.compute_digest(),
            },
            ..BlockFields::clone(&block)
        });
        let statement = ResultHeader {
            height: boundary.height,
            block_hash: boundary.get_hash(),
            timestamp_ms: 0,
            results_root: Digest::ZERO,
        };
        let signatures = ["validator-0", "validator-1"].map(|label| {
            let signer = Signer::new(committee.clone(), derive_key(label)).unwrap();
            (signer.get_index(), signer.sign_statement(&statement))
        });
        let certified = CertifiedChange {
            change,
            boundary,
            certificate: Arc::new(Certificate {
                statement,
                signatures: signatures.to_vec(),
            }),
        };
        genesis.apply_changes(&[Arc::new(certified)]).unwrap();
    }
    Arc::new(genesis)
}

/// Delivers every frame without delay. Returns the index of each node that has a conflict, with its epoch.
fn collect_conflicts(chains: [Arc<Genesis>; 2]) -> Vec<(usize, u64)> {
    let mut nodes = chains.map(|genesis| ChangeSync::new(genesis, 1));
    let (now, peer, mut conflicts) = (Duration::ZERO, PeerIndex(0), Vec::new());
    (nodes.iter_mut()).for_each(|node| node.handle_connection(now, peer));
    while let Some((index, action)) =
        (0..2).find_map(|index| Some((index, nodes[index].poll_action()?)))
    {
        match action {
            Action::Send(_, frame) => nodes[1 - index].handle_frame(now, peer, &frame),
            Action::CheckConflict(committee) => conflicts.push((index, committee.get_epoch())),
            Action::EnterEpoch(_) => {}
        }
    }
    conflicts.dedup();
    conflicts
}

#[test]
fn node_with_the_higher_boundary_gets_a_change_that_its_own_committees_verify() {
    for (epoch_counts, block_count, expected_epoch) in [
        ([1, 1], 3, 1),
        ([1, 2], 3, 1),
        ([2, 1], 3, 1),
        ([2, 2], 3, 2),
        // The other chain's later boundaries are in this node's epoch 0, so only the first verifies.
        ([2, 2], 30, 1),
        ([3, 5], 30, 1),
        ([5, 3], 30, 1),
    ] {
        let chains = [
            create_chain(epoch_counts[0], 2),
            create_chain(epoch_counts[1], block_count),
        ];
        assert_eq!(
            collect_conflicts(chains),
            [(1, expected_epoch)],
            "{epoch_counts:?}, {block_count} blocks"
        );
    }
}

#[test]
fn nodes_of_one_chain_have_no_conflict() {
    for epoch_counts in [[0, 1], [1, 1], [2, 1], [3, 3]] {
        let chains = epoch_counts.map(|epoch_count| create_chain(epoch_count, 2));
        assert_eq!(collect_conflicts(chains), [], "{epoch_counts:?}");
    }
}
