//! The capacity for one peer's unanswered requests, which its requesters share.

use std::collections::BTreeMap;

use vatrena_types::ValidatorIndex;

/// A requester is admitted while it holds fewer slots than are free (Choudhury and Hahne, 1998). So k
/// requesters that flood leave about 1/(k + 1) of the capacity to the others.
pub(super) struct RequestQuota {
    free_count: usize,
    held_counts: BTreeMap<ValidatorIndex, usize>,
}

impl RequestQuota {
    pub fn new(capacity: usize) -> Self {
        Self {
            free_count: capacity,
            held_counts: BTreeMap::new(),
        }
    }

    pub fn has_slot(&self, requester: ValidatorIndex) -> bool {
        self.held_counts.get(&requester).copied().unwrap_or(0) < self.free_count
    }

    /// Requires [`Self::has_slot`].
    pub fn acquire_slot(&mut self, requester: ValidatorIndex) {
        self.free_count -= 1;
        *self.held_counts.entry(requester).or_default() += 1;
    }

    pub fn release_slot(&mut self, requester: ValidatorIndex) {
        self.free_count += 1;
        let held_count = (self.held_counts.get_mut(&requester)).expect("the requester has a slot");
        *held_count -= 1;
        if *held_count == 0 {
            self.held_counts.remove(&requester);
        }
    }

    pub fn is_full(&self) -> bool {
        self.free_count == 0
    }

    pub fn is_empty(&self) -> bool {
        self.held_counts.is_empty()
    }
}
