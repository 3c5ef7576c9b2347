//! A value for each of the latest batches of every lane.
//!
//! Batches mostly arrive in the order of their heights, so an index follows from a height. A search in a
//! tree would miss the cache at every level, several times for each batch.

use std::collections::VecDeque;

use vatrena_types::{BatchId, Digest};

/// The batches that are kept of each lane.
pub(crate) const RECENT_BATCH_COUNT: usize = 1_024;

type Key = (u64, Digest);

#[derive(Debug, Clone, Default)]
struct LaneBatches<T> {
    /// Sorted by key.
    entries: VecDeque<(Key, T)>,
    /// Their keys, in the order of insertion.
    keys: VecDeque<Key>,
}

impl<T> LaneBatches<T> {
    /// Returns the index of `key`, or else the one at which it belongs.
    fn find_index(&self, key: &Key) -> Result<usize, usize> {
        let Some((last_key, _)) = self.entries.back().filter(|last| last.0 >= *key) else {
            return Err(self.entries.len());
        };
        match (self.entries.len() as u64 - 1).checked_sub(last_key.0 - key.0) {
            Some(index) if self.entries[index as usize].0 == *key => Ok(index as usize),
            _ => self.entries.binary_search_by(|entry| entry.0.cmp(key)),
        }
    }
}

#[derive(Debug)]
pub(crate) struct RecentBatches<T> {
    lanes: Vec<LaneBatches<T>>,
}

impl<T: Clone + Default> RecentBatches<T> {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![LaneBatches::default(); lane_count],
        }
    }

    pub fn get_lane_count(&self) -> usize {
        self.lanes.len()
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.lanes.resize(lane_count, LaneBatches::default());
    }

    pub fn get_value(&self, id: &BatchId) -> Option<&T> {
        let lane = self.lanes.get(usize::from(id.lane))?;
        Some(&lane.entries[lane.find_index(&(id.height, id.digest)).ok()?].1)
    }

    pub fn get_value_mut(&mut self, id: &BatchId) -> Option<&mut T> {
        let lane = self.lanes.get_mut(usize::from(id.lane))?;
        let index = lane.find_index(&(id.height, id.digest)).ok()?;
        Some(&mut lane.entries[index].1)
    }

    /// Adds `id` unless it is present. That evicts the earliest insertion of a full lane.
    pub fn insert_absent(&mut self, id: BatchId, create_value: impl FnOnce() -> T) {
        let (lane, key) = (&mut self.lanes[id.lane], (id.height, id.digest));
        let Err(mut index) = lane.find_index(&key) else {
            return;
        };
        if lane.keys.len() == RECENT_BATCH_COUNT {
            let evicted_key = lane.keys.pop_front().expect("the lane is full");
            let evicted_index = lane
                .find_index(&evicted_key)
                .expect("each key has an entry");
            lane.entries.remove(evicted_index);
            index -= usize::from(evicted_index < index);
        }
        lane.entries.insert(index, (key, create_value()));
        lane.keys.push_back(key);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use vatrena_types::ValidatorIndex;

    use super::*;

    #[test]
    fn latest_insertions_are_found_despite_gaps_forks_and_reordering() {
        let (mut batches, mut expected) = (RecentBatches::new(1), VecDeque::new());
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for serial in 0..4 * RECENT_BATCH_COUNT as u64 {
            let id = BatchId {
                lane: ValidatorIndex(0),
                height: serial + random.random_range(0..4),
                digest: Digest([random.random_range(0..2); 32]),
            };
            batches.insert_absent(id, || serial);
            if expected.iter().all(|&(other, _)| other != id) {
                expected.push_back((id, serial));
            }
            if expected.len() > RECENT_BATCH_COUNT {
                assert_eq!(batches.get_value(&expected.pop_front().unwrap().0), None);
            }
            for (id, serial) in expected.iter().step_by(7) {
                assert_eq!(batches.get_value(id), Some(serial));
            }
        }
    }
}
