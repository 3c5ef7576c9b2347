//! Why this node needs a batch. A finalized block or a verified child names every needed digest.

use vatrena_types::Height;

/// Why a batch is needed, from least to most binding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// A stored batch cannot be held without it. It counts toward the lane's quota.
    Ancestor,
    /// The finalized block at this height orders it.
    Ordered {
        block_height: Height,
        is_catch_up: bool,
    },
    /// It is ordered below a transferred snapshot, so nothing waits for it.
    Backfill,
    /// It is ordered, and its stored copy is corrupt.
    Repair,
}

/// A batch is needed together with its ancestors down to `first_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Need {
    pub purpose: Purpose,
    pub first_height: u64,
}

impl Need {
    /// Returns the more binding need.
    pub fn merge_with(self, other: Option<Self>) -> Self {
        match other {
            Some(other) if other.purpose > self.purpose => other,
            Some(other) if other.purpose == self.purpose => Self {
                first_height: self.first_height.min(other.first_height),
                ..self
            },
            _ => self,
        }
    }

    pub fn is_catch_up(&self) -> bool {
        matches!(
            self.purpose,
            Purpose::Ordered {
                is_catch_up: true,
                ..
            } | Purpose::Backfill
        )
    }

    pub fn is_ordered(&self) -> bool {
        self.purpose != Purpose::Ancestor
    }

    /// Returns whether a recent block orders the batch, so that settlement waits for it.
    pub fn is_recent(&self) -> bool {
        matches!(self.purpose, Purpose::Ordered { is_catch_up, .. } if !is_catch_up)
    }

    /// Returns whether a commit or a settlement waits for the batch.
    pub fn is_awaited(&self) -> bool {
        self.purpose == Purpose::Ancestor || self.is_recent()
    }

    /// Ancestors go first since they are not paced; then repairs, and then the blocks in order.
    pub fn get_rank(&self) -> u64 {
        match self.purpose {
            Purpose::Ancestor => 0,
            Purpose::Repair => 1,
            Purpose::Backfill => u64::MAX,
            Purpose::Ordered { block_height, .. } => u64::from(block_height).saturating_add(1),
        }
    }
}
