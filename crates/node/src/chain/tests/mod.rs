//! Tests of the chain logic in virtual time, against honest and lying peers.

mod catch_up;
mod server;
mod verify;

use std::sync::Arc;

use vatrena_types::{
    BlockFields, BlockHeader, CommitVote, FinalizedBlock,
    testing::{TestNetwork, extend_block},
};

/// Returns blocks 1 to `block_count`, with a certificate wherever `is_certified(height)`.
fn create_chain(
    network: &TestNetwork,
    block_count: usize,
    is_certified: impl Fn(u64) -> bool,
) -> Vec<FinalizedBlock> {
    let genesis = BlockHeader::create_genesis(&network.committee);
    let headers = std::iter::successors(Some(genesis), |parent| Some(extend_block(parent, &[])));
    let finalize_header = |header: BlockHeader| FinalizedBlock {
        certificate: is_certified(header.height)
            .then(|| Arc::new(network.certify_statement(CommitVote(header.get_ref())))),
        header,
    };
    headers
        .skip(1)
        .take(block_count)
        .map(finalize_header)
        .collect()
}

fn find_block(chain: &[FinalizedBlock], height: u64) -> Option<FinalizedBlock> {
    chain
        .get(usize::try_from(height.checked_sub(1)?).ok()?)
        .cloned()
}

/// Returns another header at `height`, with the original's signatures on a statement about it.
fn forge_block(block: &FinalizedBlock, height: u64) -> FinalizedBlock {
    let header = BlockHeader::new(BlockFields {
        view: 99,
        height,
        ..(*block.header).clone()
    });
    let mut certificate = block.certificate.clone();
    if let Some(certificate) = &mut certificate {
        Arc::make_mut(certificate).statement = CommitVote(header.get_ref());
    }
    FinalizedBlock {
        header,
        certificate,
    }
}
