//! Tests of the chain logic in virtual time, against honest and Byzantine peers.

mod catch_up;
mod conflict;
mod server;
mod verify;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use vatrena_types::{
    BlockFields, BlockHeader, CommitVote, FinalizedBlock, Height, HeightSet,
    testing::{TestNetwork, extend_block},
};

use super::HeaderStore;

#[derive(Debug, Default)]
pub(crate) struct MemoryStore {
    blocks: BTreeMap<Height, FinalizedBlock>,
    heights: HeightSet,
    corrupt_heights: BTreeSet<Height>,
    base_height: Height,
    filled_height: Height,
    /// A read up to this height panics.
    evicted_height: Height,
}

impl MemoryStore {
    pub fn new(blocks: &[FinalizedBlock]) -> Self {
        let mut store = Self::default();
        for block in blocks {
            assert_eq!(store.put_block(block), Ok(true));
        }
        store
    }

    fn corrupt_block(&mut self, height: Height) {
        self.blocks.remove(&height);
        self.corrupt_heights.insert(height);
    }
}

impl HeaderStore for MemoryStore {
    type Error = Infallible;

    fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        assert!(
            height == 0 || height > self.evicted_height,
            "height {height} is evicted"
        );
        self.blocks.get(&height).cloned()
    }

    fn get_evicted_height(&self) -> Height {
        self.evicted_height
    }

    fn get_heights(&self) -> HeightSet {
        self.heights.clone()
    }

    fn get_base_height(&self) -> Option<Height> {
        Some(self.base_height)
    }

    fn get_filled_height(&self) -> Height {
        self.filled_height
    }

    fn get_contiguous_height(&self) -> Height {
        self.heights.get_contiguous_height_above(self.base_height)
    }

    fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        self.corrupt_heights.clone()
    }

    fn put_block(&mut self, block: &FinalizedBlock) -> Result<bool, Infallible> {
        let height = block.header.height;
        if let Some(stored) = self.blocks.get(&height) {
            assert_eq!(stored.header, block.header);
            if stored.certificate.is_some() || block.certificate.is_none() {
                return Ok(false);
            }
        }
        self.blocks.insert(height, block.clone());
        self.heights.insert_height(height);
        self.corrupt_heights.remove(&height);
        Ok(true)
    }
}

/// Returns blocks 1 to `block_count`, with a certificate wherever `is_certified(height)`.
fn create_chain(
    network: &TestNetwork,
    block_count: usize,
    is_certified: impl Fn(Height) -> bool,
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

fn find_block(chain: &[FinalizedBlock], height: Height) -> Option<FinalizedBlock> {
    chain
        .get(usize::try_from(height.0.checked_sub(1)?).ok()?)
        .cloned()
}

/// Returns another header at `height`, with the original's signatures on a statement about it.
fn forge_block(block: &FinalizedBlock, height: Height) -> FinalizedBlock {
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
