//! Which batches this validator holds, and who holds those of its own lane (A1).

use std::collections::{BTreeSet, VecDeque};

use vatrena_types::{BatchId, BlockHeader, Digest, ValidatorIndex, ValidatorSet};

/// Beyond this, the lowest unordered batch of a lane is forgotten; a higher tip still orders it.
const MAX_HELD_PER_LANE: usize = 16_384;
/// Bounds, per peer, the acknowledgements that arrive before the owner's own sync completes.
const MAX_EARLY_ACKNOWLEDGEMENTS: usize = 32;

#[derive(Debug, Clone, Default)]
struct LaneHoldings {
    unordered: BTreeSet<BatchId>,
    latest: Option<BatchId>,
    finalized_height: u64,
}

#[derive(Debug)]
pub(crate) struct Holdings {
    lanes: Vec<LaneHoldings>,
}

impl Holdings {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![LaneHoldings::default(); lane_count],
        }
    }

    pub fn insert_batch(&mut self, batch: BatchId) {
        let lane = &mut self.lanes[batch.lane];
        if batch.height > lane.finalized_height {
            lane.latest = Some(batch);
            lane.unordered.insert(batch);
            if lane.unordered.len() > MAX_HELD_PER_LANE {
                lane.unordered.pop_first();
            }
        }
    }

    /// Returns whether `batch` is held and above its lane's finalized height.
    pub fn holds_batch(&self, batch: &BatchId) -> bool {
        self.lanes
            .get(usize::from(batch.lane))
            .is_some_and(|lane| lane.unordered.contains(batch))
    }

    /// Returns the lowest held, unfinalized batch of `lane` from `height` on.
    pub fn find_batch(&self, lane: ValidatorIndex, height: u64) -> Option<BatchId> {
        let start = BatchId {
            lane,
            height,
            digest: Digest::ZERO,
        };
        self.lanes[lane].unordered.range(start..).next().copied()
    }

    pub fn get_latest_batch(&self, lane: ValidatorIndex) -> Option<BatchId> {
        self.lanes[lane].latest
    }

    pub fn prune_batches(&mut self, finalized: &BlockHeader) {
        for (lane, entry) in self.lanes.iter_mut().zip(&finalized.lanes) {
            lane.finalized_height = entry.height;
            while lane
                .unordered
                .first()
                .is_some_and(|batch| batch.height <= entry.height)
            {
                lane.unordered.pop_first();
            }
        }
    }
}

#[derive(Debug, Clone, Default)]
struct Acknowledger {
    /// The highest acknowledged batch that the owner holds too. In a forked lane, the latest of them.
    confirmed: Option<BatchId>,
    early: VecDeque<BatchId>,
}

impl Acknowledger {
    fn confirm_batch(&mut self, batch: BatchId) {
        if self
            .confirmed
            .is_none_or(|known| known.height <= batch.height)
        {
            self.confirmed = Some(batch);
        }
    }
}

/// The acknowledgements of the own lane.
#[derive(Debug)]
pub(crate) struct Acknowledgements {
    validators: Vec<Acknowledger>,
}

impl Acknowledgements {
    pub fn new(validator_count: usize) -> Self {
        Self {
            validators: vec![Acknowledger::default(); validator_count],
        }
    }

    pub fn record_acknowledgement(
        &mut self,
        sender: ValidatorIndex,
        batch: BatchId,
        holdings: &Holdings,
    ) {
        let state = &mut self.validators[sender];
        if holdings.holds_batch(&batch) {
            state.confirm_batch(batch);
        } else {
            state.early.truncate(MAX_EARLY_ACKNOWLEDGEMENTS - 1);
            state.early.push_back(batch);
        }
    }

    /// Counts the early acknowledgements of `batch`, which the owner now holds.
    pub fn confirm_batch(&mut self, batch: BatchId) {
        for state in &mut self.validators {
            if state.early.contains(&batch) {
                state.confirm_batch(batch);
            }
            state.early.retain(|early| early.height > batch.height);
        }
    }

    /// Forgets a peer's acknowledgements: it may return without its disk.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.validators[peer] = Acknowledger::default();
    }

    /// Returns the greatest height that `quorum` validators have acknowledged, without those that
    /// acknowledged `polled_height` but are not among its `attesters`.
    pub fn find_credible_height(
        &self,
        quorum: usize,
        polled_height: u64,
        attesters: ValidatorSet,
    ) -> Option<u64> {
        let mut heights: Vec<_> = ValidatorIndex::enumerate(&self.validators)
            .filter_map(|(validator, state)| {
                let height = state.confirmed?.height;
                (height < polled_height || attesters.contains(validator)).then_some(height)
            })
            .collect();
        let index = heights.len().checked_sub(quorum)?;
        Some(*heights.select_nth_unstable(index).1)
    }

    /// Returns the highest batch that `quorum` validators have acknowledged, directly or cumulatively.
    /// If the lane is forked at that height, returns the branch with the most acknowledgements.
    pub fn find_quorum_tip(&self, quorum: usize) -> Option<BatchId> {
        let mut tips: Vec<_> = self
            .validators
            .iter()
            .filter_map(|state| state.confirmed)
            .collect();
        let index = tips.len().checked_sub(quorum)?;
        let height = tips
            .select_nth_unstable_by_key(index, |tip| tip.height)
            .1
            .height;
        tips.retain(|tip| tip.height == height);
        tips.sort_unstable();
        let branches = tips.chunk_by(BatchId::eq);
        Some(branches.max_by_key(|branch| branch.len())?[0])
    }
}
