//! A hash map whose lookups can be prefetched, and whose insertions write consecutive memory.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;

use crate::index_table::IndexTable;

/// [`IndexedMap::clear_entries`] frees the memory of a map that was emptier than this fraction.
const SPARSE_DIVISOR: usize = 8;

#[derive(Debug, Clone)]
pub struct IndexedMap<K, V> {
    /// In order of insertion.
    entries: Vec<(K, V)>,
    indexes: IndexTable,
    hasher: RandomState,
}

impl<K, V> Default for IndexedMap<K, V> {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            indexes: IndexTable::default(),
            hasher: RandomState::default(),
        }
    }
}

impl<K: Copy + Eq + Hash, V> IndexedMap<K, V> {
    pub fn reserve_entries(&mut self, additional_count: usize) {
        self.entries.reserve_exact(additional_count);
        self.indexes.reserve_slots(additional_count);
    }

    /// Returns the entries in order of insertion.
    pub fn get_entries(&self) -> &[(K, V)] {
        &self.entries
    }

    /// Starts to load what a lookup or an insertion of `key` reads first.
    #[inline]
    pub fn prefetch_key(&self, key: K) {
        self.indexes.prefetch_slots(self.hasher.hash_one(key));
    }

    #[inline]
    pub fn get_value(&self, key: K) -> Option<&V> {
        let is_match = |index: u32| self.entries[index as usize].0 == key;
        let index = (self.indexes).find_index(self.hasher.hash_one(key), is_match)?;
        Some(&self.entries[index as usize].1)
    }

    /// Inserts `value` if `key` is new, and otherwise returns the stored value.
    #[inline]
    pub fn insert_new(&mut self, key: K, value: V) -> Option<&mut V> {
        let next_index = u32::try_from(self.entries.len()).expect("a map has fewer than 2^32 keys");
        let is_match = |index: u32| self.entries[index as usize].0 == key;
        match (self.indexes).insert_index(self.hasher.hash_one(key), next_index, is_match) {
            Ok(()) => {
                self.entries.push((key, value));
                None
            }
            Err(index) => Some(&mut self.entries[index as usize].1),
        }
    }

    /// Takes a time proportional to the number of entries.
    pub fn clear_entries(&mut self) {
        match self.entries.len() {
            0 => {}
            count if count < self.entries.capacity() / SPARSE_DIVISOR => *self = Self::default(),
            _ => {
                self.entries.clear();
                self.indexes.clear_indexes();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_first_value_of_a_key_until_it_is_cleared() {
        let mut map = IndexedMap::default();
        for key_count in [1_000, 900, 0, 5, 2_000] {
            assert!((0..key_count).all(|key| map.insert_new(key, key_count).is_none()));
            assert!((0..key_count).all(|key| map.insert_new(key, 0).copied() == Some(key_count)));
            assert!((0..key_count).all(|key| map.get_value(key) == Some(&key_count)));
            assert_eq!(map.get_entries().len(), key_count);
            map.clear_entries();
            assert!((0..2_000).all(|key| map.get_value(key).is_none()));
        }
    }
}
