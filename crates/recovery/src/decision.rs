//! The members' decision, and what it means for one node.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BlockHeader, CertifiedChange, Digest, FinalizedBlock, Genesis, Height, RecoveryPoint,
    RecoveryRecord,
};

use crate::{
    BlockCertificate, ChainHashes, DecisionError, MemberDirectory, block_graph::BlockGraph,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// Exceeds the number of every earlier recovery.
    pub number: u16,
    /// The last block that the log keeps.
    pub agreed: BlockHeader,
    /// The changes that precede the agreed block.
    pub changes: Vec<Arc<CertifiedChange>>,
    /// The earlier recoveries that the agreed chain has passed through.
    pub earlier_recoveries: Vec<RecoveryRecord>,
    /// See [`RecoveryRecord::disputed_ranges`].
    pub disputed_ranges: Vec<(Height, Height)>,
    /// The directories that have reported. Their validators vote without waiting for peers with a write-ahead log.
    pub members: BTreeSet<MemberDirectory>,
    /// The blocks with which the reports end. The members know that those above the agreed one are abandoned.
    pub reported_tips: BTreeSet<Digest>,
    /// The agreed chain. Like the next two fields, it includes the descendants of the agreed block, whose
    /// certificates may be its only proof.
    pub chain: ChainHashes,
    pub headers: Vec<BlockHeader>,
    pub certificates: Vec<BlockCertificate>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct NodePlan {
    /// The last block of the node's own chain that is known to be on the agreed chain. Everything above it is
    /// set aside.
    pub kept: Option<BlockHeader>,
    /// The node's highest block is abandoned, although no report had it.
    pub has_unreported_blocks: bool,
}

impl Decision {
    pub fn compute_point(&self) -> RecoveryPoint {
        RecoveryPoint {
            id: Digest::hash_value("vatrena/6/recovery", self),
            number: self.number,
            agreed: self.agreed.clone(),
        }
    }

    /// Verifies the decision for the network of `genesis`. Returns the agreed block and its proven ancestors,
    /// highest first.
    pub fn verify_blocks(&self, genesis: &Genesis) -> Result<Vec<FinalizedBlock>, DecisionError> {
        let mut genesis = (genesis.find_epoch(Height(0))).with_recoveries(&self.earlier_recoveries);
        genesis
            .apply_changes(&self.changes)
            .map_err(|_| DecisionError::Unproven)?;
        let mut graph = BlockGraph::default();
        genesis
            .iter_epochs()
            .for_each(|epoch| graph.add_epoch(epoch));
        graph.add_headers(&self.headers);
        for certificate in &self.certificates {
            graph.add_certificate(certificate);
        }
        let mut blocks = graph.list_proven_blocks(&self.chain);
        blocks.retain(|block| block.header.height <= self.agreed.height);
        let is_proven = blocks
            .first()
            .is_some_and(|block| block.header == self.agreed)
            && genesis.find_epoch(self.agreed.height).get_epoch() == genesis.get_epoch();
        is_proven.then_some(blocks).ok_or(DecisionError::Unproven)
    }

    /// Returns the network of `genesis` in the epoch of the agreed block, with the record of this recovery.
    pub fn build_genesis(&self, genesis: &Genesis) -> Result<Genesis, DecisionError> {
        let mut continued = (genesis.find_epoch(Height(0))).with_recoveries(&self.list_records());
        (continued.apply_changes(&self.changes)).map_err(|_| DecisionError::Unproven)?;
        Ok(continued)
    }

    /// Returns whether the members have known the block `header` when they decided, or have kept it.
    pub fn is_reported(&self, header: &BlockHeader) -> bool {
        let hash = header.get_hash();
        self.reported_tips.contains(&hash) || self.chain.get(&header.height) == Some(&hash)
    }

    /// `highest` is the node's highest stored header. `read_own_header` returns those of its own chain.
    pub fn plan_node<E>(
        &self,
        highest: Option<&BlockHeader>,
        mut read_own_header: impl FnMut(Height) -> Result<Option<BlockHeader>, E>,
    ) -> Result<NodePlan, E> {
        let (mut kept, mut has_conflict) = (None, false);
        for (&height, hash) in self.chain.range(..=self.agreed.height).rev() {
            match read_own_header(height)? {
                Some(header) if header.get_hash() == *hash => {
                    kept = Some(header);
                    break;
                }
                header => has_conflict |= header.is_some(),
            }
        }
        let has_unreported_blocks = highest.is_some_and(|highest| {
            (has_conflict || highest.height > self.agreed.height)
                && !self.reported_tips.contains(&highest.get_hash())
        });
        Ok(NodePlan {
            kept,
            has_unreported_blocks,
        })
    }
}
