//! Stored batches that may belong to an abandoned chain. They are served by digest and assembled if a finalized
//! header orders them, but never held, so they are not acknowledged and resume no lane.

use vatrena_types::{BatchId, SignedBatchHeader};

use super::Lanes;
use crate::lane::Entry;

impl<L: Copy> Lanes<L> {
    pub(super) fn add_quarantined(&mut self, batches: Vec<(SignedBatchHeader, L)>) {
        for (signed, location) in batches {
            self.quarantined
                .insert(signed.header.compute_id(), (signed, location));
        }
        self.quarantined.retain(|id, _| {
            let lane = self.lanes.get(usize::from(id.lane));
            lane.is_some_and(|lane| id.height > lane.progress.assembled_height)
        });
    }

    /// Returns the location of a stored batch above the assembled blocks.
    pub(super) fn find_location(&self, id: &BatchId) -> Option<L> {
        let lane = &self.lanes[id.lane];
        // The segment of an assembled batch may have been evicted, and only a read by height finds it then.
        let quarantined = (self.quarantined.get(id))
            .filter(|_| id.height > lane.progress.assembled_height)
            .map(|(_, location)| *location);
        lane.get_location(id).or(quarantined)
    }

    /// Moves the batch for which assembly waits from the quarantine to its lane, and returns whether it did.
    pub(super) fn release_awaited_batch(&mut self) -> bool {
        let awaited_id = self.partial_body.next_id;
        let Some(id) = awaited_id.filter(|id| self.quarantined.contains_key(id)) else {
            return false;
        };
        let lane = &mut self.lanes[id.lane];
        // A peer's copy is being verified.
        if lane.get_entry(&id).is_some() {
            return false;
        }
        let (signed, location) = self.quarantined.remove(&id).expect("it was found");
        lane.insert_entry(&id, Entry::new_local(signed));
        lane.mark_stored(&id, location);
        if self.config.get_own_lane().is_some() {
            self.windows.record_batch(&signed.header);
        }
        if let Some(need) = self.fetcher.get_need(&id) {
            let next_id = lane.find_absent_batch(signed.header.get_parent_id(), need);
            self.fetcher.continue_request(id, next_id.zip(Some(need)));
        }
        true
    }
}
