//! The end of an epoch (E2 and E3 of `docs/epochs.md`).

use std::time::Duration;

use vatrena_types::{BlockHeader, BlockRef, Digest, ValidatorSet, VoteSetting};

use super::Consensus;

/// The change that this validator's execution has found approved.
#[derive(Debug, Clone, Copy)]
pub(super) struct ApprovedChange {
    digest: Digest,
    pub known_since: Duration,
    /// At that time.
    pub connected_peers: ValidatorSet,
}

impl Consensus {
    pub(super) fn record_approved_change(&mut self, digest: Digest) {
        self.approved_change.get_or_insert(ApprovedChange {
            digest,
            known_since: self.clock.now,
            connected_peers: self.peers.get_connected(),
        });
    }

    /// Returns whether the boundary block is final. The machine then only serves its peers.
    pub(super) fn has_epoch_ended(&self) -> bool {
        self.finality.tip.ends_epoch()
    }

    /// Returns the highest certified block that, by its header, is neither a boundary nor padding.
    pub(super) fn find_highest_ordinary_block(&self) -> Option<BlockRef> {
        let blocks = [
            self.get_locked_block(),
            Some(self.finality.get_committed_block()),
            Some(self.finality.tip.get_ref()),
        ];
        let is_ordinary = |block: &BlockRef| {
            self.find_header(&block.hash)
                .is_some_and(|header| !header.ends_epoch())
        };
        blocks.into_iter().flatten().filter(is_ordinary).max()
    }

    /// Returns the marker that an own child of `parent` has, if it ends the epoch.
    pub(super) fn get_end_marker(&self, parent: &BlockHeader) -> Option<VoteSetting> {
        if parent.ends_epoch() {
            return Some(parent.child_setting);
        }
        (self.approved_change).map(|approved| VoteSetting::EndOfEpoch {
            height: parent.height + 1,
            change: approved.digest,
        })
    }

    /// Returns whether `header` is an ordinary block, padding, or the boundary of the approved change.
    pub(super) fn has_justified_end(&self, header: &BlockHeader, parent: &BlockHeader) -> bool {
        !header.ends_epoch() || self.get_end_marker(parent) == Some(header.child_setting)
    }
}
