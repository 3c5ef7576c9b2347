//! Counts the nodes that agree on a statement without a proof.

use vatrena_types::{ValidatorIndex, ValidatorSet};

use crate::{ClientGroup, NodeIndex};

/// The nodes that have made one report in the latest known epoch. The fault limit holds for each epoch
/// alone, so reports of different epochs do not add up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Witnesses {
    epoch: u64,
    nodes: ValidatorSet,
}

impl Witnesses {
    pub fn add_node(&mut self, group: &ClientGroup, node_index: NodeIndex) {
        let epoch = group.get_genesis().get_epoch();
        if self.epoch != epoch {
            (self.epoch, self.nodes) = (epoch, ValidatorSet::default());
        }
        // The report of a member that has left can have been queued before the change.
        if group.committee_group.is_some()
            || group
                .get_genesis()
                .is_active_member(ValidatorIndex(node_index))
        {
            self.nodes.insert(ValidatorIndex(node_index));
        }
    }

    pub fn get_nodes(&self, group: &ClientGroup) -> ValidatorSet {
        match self.epoch == group.get_genesis().get_epoch() {
            true => self.nodes,
            false => ValidatorSet::default(),
        }
    }

    pub fn has_quorum(&self, group: &ClientGroup) -> bool {
        // The count is read first: after a change in between, no node is compared with it.
        group.get_witness_count() <= self.get_nodes(group).len()
    }
}
