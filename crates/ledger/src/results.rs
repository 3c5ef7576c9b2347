//! The Merkle trees over outcomes, and the statements that validators sign.

use vatrena_types::merkle::MerkleTree;
use vatrena_types::{
    BlockHeader, Digest, Outcome, ResultHeader, StateHeader, Transaction, hash_batch_results,
    hash_results,
};

/// Builds the tree over the outcomes of one batch's transactions.
pub fn build_batch_result_tree(transactions: &[Transaction], outcomes: &[Outcome]) -> MerkleTree {
    let results = transactions
        .iter()
        .map(Transaction::get_id)
        .zip(outcomes.iter().copied());
    MerkleTree::new(hash_results(results))
}

/// Builds the tree over the result roots of a block's batches, given in execution order.
pub fn build_block_result_tree(batch_roots: impl IntoIterator<Item = Digest>) -> MerkleTree {
    MerkleTree::new(
        batch_roots
            .into_iter()
            .map(|root| hash_batch_results(&root)),
    )
}

pub fn create_result_header(block: &BlockHeader, results_root: Digest) -> ResultHeader {
    ResultHeader {
        height: block.height,
        block_hash: block.get_hash(),
        timestamp_ms: block.timestamp_ms,
        results_root,
    }
}

pub fn create_state_header(block: &BlockHeader, accounts_root: Digest) -> StateHeader {
    StateHeader {
        height: block.height,
        block_hash: block.get_hash(),
        timestamp_ms: block.timestamp_ms,
        accounts_root,
    }
}
