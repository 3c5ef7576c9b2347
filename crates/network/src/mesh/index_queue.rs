//! A first-in, first-out queue of peer indexes without duplicates.

use std::collections::VecDeque;

pub(super) struct IndexQueue {
    indexes: VecDeque<usize>,
    is_queued: Vec<bool>,
}

impl IndexQueue {
    pub(super) fn new(peer_count: usize) -> Self {
        Self {
            indexes: VecDeque::with_capacity(peer_count),
            is_queued: vec![false; peer_count],
        }
    }

    /// `count` must not decrease.
    pub(super) fn set_index_count(&mut self, count: usize) {
        self.is_queued.resize(count, false);
    }

    /// Appends `index` unless it is already queued.
    pub(super) fn push_index(&mut self, index: usize) {
        if !std::mem::replace(&mut self.is_queued[index], true) {
            self.indexes.push_back(index);
        }
    }

    pub(super) fn pop_index(&mut self) -> Option<usize> {
        self.indexes
            .pop_front()
            .inspect(|&index| self.is_queued[index] = false)
    }

    /// Removes the first index for which `predicate` holds. The others keep their order.
    pub(super) fn remove_first(&mut self, predicate: impl Fn(usize) -> bool) -> Option<usize> {
        let position = self.indexes.iter().position(|&index| predicate(index))?;
        self.indexes
            .remove(position)
            .inspect(|&index| self.is_queued[index] = false)
    }

    pub(super) fn contains(&self, index: usize) -> bool {
        self.is_queued[index]
    }

    pub(super) fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        self.indexes.iter().copied()
    }

    pub(super) fn get_length(&self) -> usize {
        self.indexes.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }
}
