//! The capacity for one peer's unanswered requests, which its requesters share.

use std::collections::BTreeMap;

use vatrena_types::{AbsenceNonce, ValidatorIndex};

use super::Query;

/// The interval between the attempts of one call doubles from 20 ms, so fewer start within `REQUEST_TIMEOUT`.
pub(super) const HEAD_ATTEMPTS_PER_SLOT: usize = 10;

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

/// The quota of a follower. The attempts to confirm one head share a slot, since validators never answer
/// the early ones.
pub(super) struct FollowerQuota {
    slots: RequestQuota,
    attempt_counts: BTreeMap<(ValidatorIndex, AbsenceNonce), usize>,
}

impl FollowerQuota {
    pub fn new(capacity: usize) -> Self {
        Self {
            slots: RequestQuota::new(capacity),
            attempt_counts: BTreeMap::new(),
        }
    }

    pub fn has_slot(&self, requester: ValidatorIndex, query: &Query) -> bool {
        self.can_share_slot(requester, query) || self.slots.has_slot(requester)
    }

    /// Requires [`Self::has_slot`].
    pub fn acquire_slot(&mut self, requester: ValidatorIndex, query: &Query) {
        if !self.can_share_slot(requester, query) {
            self.slots.acquire_slot(requester);
        }
        if let Some((nonce, _)) = query.get_head_attempt() {
            *self.attempt_counts.entry((requester, nonce)).or_default() += 1;
        }
    }

    pub fn release_slot(&mut self, requester: ValidatorIndex, query: &Query) {
        if let Some((nonce, _)) = query.get_head_attempt()
            && let Some(attempt_count @ 2..) = self.attempt_counts.remove(&(requester, nonce))
        {
            (self.attempt_counts).insert((requester, nonce), attempt_count - 1);
        }
        if !self.can_share_slot(requester, query) {
            self.slots.release_slot(requester);
        }
    }

    fn can_share_slot(&self, requester: ValidatorIndex, query: &Query) -> bool {
        (query.get_head_attempt())
            .and_then(|(nonce, _)| self.attempt_counts.get(&(requester, nonce)))
            .is_some_and(|attempt_count| !attempt_count.is_multiple_of(HEAD_ATTEMPTS_PER_SLOT))
    }
}
