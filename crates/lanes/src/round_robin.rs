//! The lanes that have room at every holder, whatever their disk shares.
//!
//! Lanes are ordered by the log position at which their latest [`QUANTUM_BYTES`] start. A lane is
//! admitted if those of f other lanes start later. That order depends on the log alone, and a holder
//! that has assembled only a suffix admits every lane whose quantum starts before it. So:
//!
//! - All holders admit the first correct lane of the order, since at least f correct ones follow it.
//! - Byzantine lanes are admitted for one quantum at a holder's start, and for one more whenever a
//!   correct lane has stored one, since any f other lanes include a correct one. A quantum's last
//!   batch may exceed it.

use std::collections::VecDeque;

use vatrena_types::ValidatorIndex;

/// Must be equal on all validators.
const QUANTUM_BYTES: u64 = 2 << 20;

#[derive(Debug, Clone, Default)]
struct LaneHistory {
    total_bytes: u64,
    /// For each batch of the latest quantum: the `total_bytes` before it, and its log position.
    batches: VecDeque<(u64, u64)>,
}

impl LaneHistory {
    /// Returns the log position of the batch in which the lane's latest `size_bytes` start, or `None`
    /// if that precedes this node's start. `size_bytes` is at most [`QUANTUM_BYTES`].
    fn find_start_position(&self, size_bytes: u64) -> Option<u64> {
        let offset = self.total_bytes.checked_sub(size_bytes)?;
        let batch_count = self.batches.partition_point(|batch| batch.0 <= offset);
        Some(self.batches[batch_count - 1].1)
    }
}

#[derive(Debug)]
pub(crate) struct RoundRobin {
    lanes: Vec<LaneHistory>,
    batch_count: u64,
    fault_limit: usize,
}

impl RoundRobin {
    pub fn new(lane_count: usize, fault_limit: usize) -> Self {
        Self {
            lanes: vec![LaneHistory::default(); lane_count],
            batch_count: 0,
            fault_limit,
        }
    }

    pub fn set_counts(&mut self, lane_count: usize, fault_limit: usize) {
        self.lanes.resize(lane_count, LaneHistory::default());
        self.fault_limit = fault_limit;
    }

    /// Records the next batch of the log.
    pub fn add_batch(&mut self, lane: ValidatorIndex, size_bytes: u64) {
        let lane = &mut self.lanes[lane];
        lane.batches.push_back((lane.total_bytes, self.batch_count));
        lane.total_bytes += size_bytes;
        self.batch_count += 1;
        let is_before_quantum = |batch: &(u64, u64)| batch.0 + QUANTUM_BYTES <= lane.total_bytes;
        while lane.batches.get(1).is_some_and(is_before_quantum) {
            lane.batches.pop_front();
        }
    }

    /// Returns whether `lane` is admitted once `pending_bytes` more of it are in the log.
    pub fn admits_lane(&self, lane: ValidatorIndex, pending_bytes: u64) -> bool {
        if pending_bytes >= QUANTUM_BYTES {
            return false;
        }
        let start = self.lanes[lane].find_start_position(QUANTUM_BYTES - pending_bytes);
        let is_later = |other: &&LaneHistory| other.find_start_position(QUANTUM_BYTES) > start;
        // In a committee of two, f is 0, and a lane still waits for the other one.
        start.is_none() || self.lanes.iter().filter(is_later).count() >= self.fault_limit.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_BYTES: u64 = QUANTUM_BYTES / 8;

    #[test]
    fn byzantine_lanes_store_one_quantum_more_than_the_busiest_correct_lane() {
        let mut round_robin = RoundRobin::new(7, 3);
        let mut byzantine_bytes = [0; 3];
        for correct_bytes in (0..100).map(|batch_count| batch_count * BATCH_BYTES) {
            let is_admitted = |round_robin: &RoundRobin, lane| round_robin.admits_lane(lane, 0);
            while let Some(lane) =
                ValidatorIndex::iter_below(3).find(|&lane| is_admitted(&round_robin, lane))
            {
                round_robin.add_batch(lane, BATCH_BYTES);
                byzantine_bytes[usize::from(lane)] += BATCH_BYTES;
                assert!(
                    byzantine_bytes[usize::from(lane)] <= correct_bytes + QUANTUM_BYTES,
                    "{byzantine_bytes:?} against {correct_bytes}"
                );
            }
            for lane in ValidatorIndex::iter_below(7).skip(3) {
                round_robin.add_batch(lane, BATCH_BYTES);
            }
        }
    }

    #[test]
    fn pending_bytes_count_against_the_quantum() {
        let (mut round_robin, lane) = (RoundRobin::new(3, 1), ValidatorIndex(0));
        round_robin.add_batch(lane, BATCH_BYTES);
        assert!(round_robin.admits_lane(lane, QUANTUM_BYTES - BATCH_BYTES - 1));
        assert!(!round_robin.admits_lane(lane, QUANTUM_BYTES - BATCH_BYTES));
        assert!(!round_robin.admits_lane(lane, QUANTUM_BYTES));
    }
}
