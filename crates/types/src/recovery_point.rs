//! Where the members have decided to continue the log, after a fault beyond the fault model.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, BlockRef, Committee, Digest, recovery_record::derive_history_id};

/// More views than an epoch ever has.
const VIEWS_PER_RECOVERY: u64 = 1 << 32;

/// Returns the number of the last recovery before `view`, or 0.
pub fn get_recovery_number(view: u64) -> u16 {
    u16::try_from(view / VIEWS_PER_RECOVERY).unwrap_or(u16::MAX)
}

/// Where consensus restarts after a recovery (`docs/recovery.md`). Clients know its [`crate::RecoveryRecord`] instead.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryPoint {
    /// The digest of the members' decision.
    pub id: Digest,
    /// The first recovery of a network has number 1.
    pub number: u16,
    /// The last block that the recovery keeps.
    pub agreed: BlockHeader,
}

impl RecoveryPoint {
    /// Returns a bound that every view before this recovery is below, and no later one, in any epoch.
    fn get_min_view(&self) -> u64 {
        u64::from(self.number) * VIEWS_PER_RECOVERY
    }
}

impl Committee {
    /// Returns the block from which consensus starts. It is final without a commit certificate.
    pub fn get_start_block(&self) -> BlockHeader {
        match &self.recovery {
            Some(point) if point.agreed.height >= self.get_first_height() => point.agreed.clone(),
            _ => BlockHeader::create_genesis(self),
        }
    }

    /// Returns the view in which consensus starts. In every epoch after a recovery, it exceeds all views that
    /// were used before, so no validator contradicts a vote that it has lost.
    pub fn get_start_view(&self) -> u64 {
        self.recovery.as_ref().map_or(0, |point| {
            self.get_term_start_view(self.get_term(point.get_min_view()) + 1)
        })
    }

    /// Returns whether `block` was proposed before the last recovery. If such a block contradicts the log, it
    /// is abandoned, and no evidence of a new fork.
    pub fn precedes_recovery(&self, block: &BlockRef) -> bool {
        self.recovery
            .as_ref()
            .is_some_and(|point| block.view < point.get_min_view())
    }

    /// Returns whether `block` is above the agreed block of the last recovery, and was proposed before it.
    pub fn has_abandoned_block(&self, block: &BlockRef) -> bool {
        self.precedes_recovery(block)
            && self
                .recovery
                .iter()
                .all(|point| block.height > point.agreed.height)
    }

    /// Returns whether a recovery has abandoned `boundary`, a boundary block of this epoch.
    pub(crate) fn has_abandoned_boundary(&self, boundary: &BlockHeader) -> bool {
        boundary.view < self.get_start_view() && *boundary != self.get_start_block()
    }

    /// Returns what takes the place of `network_id`, a chain id or an epoch id, in the handshake of peers.
    /// Only nodes that have applied the same recovery can connect.
    pub fn derive_peer_network_id(&self, network_id: Digest) -> Digest {
        self.recovery
            .as_ref()
            .map_or(network_id, |point| derive_history_id(network_id, point.id))
    }
}
