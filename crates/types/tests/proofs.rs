//! Merkle paths and receipts prove exactly what they claim.

use proptest::prelude::*;
use vatrena_types::{
    Batch, BlockHeader, CommitProof, CommitReceipt, CommitVote, Digest, Height, Outcome,
    ProofError, Receipt, ResultHeader, SettlementProof, SettlementReceipt, ValidatorIndex,
    hash_batch_results, hash_result,
    merkle::{MerkleTree, hash_leaf, hash_node},
    testing::{TestNetwork, extend_block},
};

/// Returns a receipt for the first of two batches of a block that a later block's certificate proves.
/// With `is_ordered` false, a rival of that batch was ordered at its height instead.
fn create_commit_receipt(network: &TestNetwork, is_ordered: bool) -> CommitReceipt {
    let seal_batch = |height, parent, first_sequence: u64| {
        let payments = (first_sequence..first_sequence + 5)
            .map(|sequence| network.sign_payment("alice", sequence, "bob", 1));
        Batch::seal_transactions(&network.signers[2], height, parent, payments.collect())
    };
    let first = seal_batch(1, Digest::ZERO, 0);
    let second = seal_batch(2, first.get_id().digest, 10);
    let rival_tips = if is_ordered {
        vec![]
    } else {
        vec![seal_batch(1, Digest::ZERO, 20).get_id()]
    };
    let parent = extend_block(
        &BlockHeader::create_genesis(&network.committee),
        &rival_tips,
    );
    let block = extend_block(&parent, &[second.get_id()]);
    let child = extend_block(&block, &[]);
    CommitReceipt {
        transaction: first.get_transactions()[4].clone(),
        proof: CommitProof {
            transaction_path: first.build_tree().get_path(4),
            batches: vec![*first.get_header(), *second.get_header()],
            lane_entry: block.lanes[2],
            lane_path: block.build_lane_tree().get_path(2),
            blocks: vec![block.get_summary(), child.get_summary()],
        },
        certificate: network
            .certify_statement(CommitVote(child.get_ref()))
            .into(),
    }
}

fn create_settlement_receipt(network: &TestNetwork, outcome: Outcome) -> SettlementReceipt {
    let transaction = network.sign_payment("alice", 1, "bob", 1);
    let results = MerkleTree::new([
        Digest::ZERO,
        hash_result(&transaction.get_id(), outcome),
        Digest::ZERO,
    ]);
    let batches = MerkleTree::new([Digest::ZERO, hash_batch_results(&results.get_root())]);
    let header = ResultHeader {
        height: Height(3),
        block_hash: Digest([1; 32]),
        timestamp_ms: 9,
        results_root: batches.get_root(),
    };
    SettlementReceipt {
        transaction,
        proof: SettlementProof {
            outcome,
            reason: None,
            result_path: results.get_path(1),
            batch_path: batches.get_path(1),
            header,
        },
        certificate: network.certify_statement(header).into(),
    }
}

#[test]
fn every_changed_added_or_removed_byte_invalidates_a_receipt() {
    let network = TestNetwork::new(4);
    let is_valid = |bytes: &[u8]| {
        Receipt::decode_file(bytes)
            .is_ok_and(|receipt| receipt.verify_receipt(&network.committee).is_ok())
    };
    for receipt in [
        Receipt::Commit(create_commit_receipt(&network, true)),
        Receipt::Settlement(create_settlement_receipt(
            &network,
            Outcome::InsufficientFunds,
        )),
    ] {
        let bytes = receipt.encode_file();
        assert!(is_valid(&bytes));
        assert!(!is_valid(&[&bytes[..], &[0]].concat()));
        for index in 0..bytes.len() {
            assert!(!is_valid(&bytes[..index]), "truncated to {index} bytes");
            for mask in [0x01, 0x80] {
                let mut altered = bytes.clone();
                altered[index] ^= mask;
                assert!(!is_valid(&altered), "byte {index}, mask {mask}");
            }
        }
    }
}

#[test]
fn an_unordered_ancestor_of_an_ordered_tip_has_no_receipt() {
    let network = TestNetwork::new(4);
    let result = create_commit_receipt(&network, false).verify_receipt(&network.committee);
    assert_eq!(
        result,
        Err(ProofError::BatchNotOrdered {
            lane: ValidatorIndex(2),
            height: 1
        })
    );
}

#[test]
fn an_outcome_that_consumes_nothing_has_no_receipt() {
    let network = TestNetwork::new(4);
    let result =
        create_settlement_receipt(&network, Outcome::WrongKey).verify_receipt(&network.committee);
    assert_eq!(result, Err(ProofError::NotFinal(Outcome::WrongKey)));
}

#[test]
fn an_inner_node_does_not_pass_as_a_leaf() {
    let leaves = [0, 1, 2, 3].map(|byte| hash_leaf(&[byte], &[]));
    let inner_nodes = [
        hash_node(&leaves[0], &leaves[1]),
        hash_node(&leaves[2], &leaves[3]),
    ];
    assert_ne!(
        MerkleTree::new(inner_nodes).get_root(),
        MerkleTree::new(leaves).get_root()
    );
    assert_ne!(hash_leaf(&leaves[0].0, &leaves[1].0), inner_nodes[0]);
}

proptest! {
    #[test]
    fn a_path_proves_one_index_and_one_leaf_count(leaf_count in 1..70_u32, index: prop::sample::Index, claim in (0..70_u32, 0..70_u32)) {
        let leaves: Vec<_> = (0..leaf_count).map(|value| hash_leaf(&value.to_le_bytes(), &[])).collect();
        let (tree, index) = (MerkleTree::new(leaves.clone()), index.index(leaves.len()));
        let mut path = tree.get_path(index);
        prop_assert_eq!(path.compute_root(leaves[index]), Some(tree.get_root()));

        let is_true_claim = claim == (path.index, path.leaf_count);
        (path.index, path.leaf_count) = claim;
        prop_assert_eq!(path.compute_root(leaves[index]) == Some(tree.get_root()), is_true_claim);
    }
}
