//! The newest entries, in memory.

use std::hash::BuildHasher;

use foldhash::{HashMap, fast::RandomState};
use vatrena_ledger::IndexTable;
use vatrena_types::{Day, Height};

use super::{Entry, Key, Position};

/// The lookups whose cache misses overlap.
const PREFETCH_KEY_COUNT: usize = 64;

/// An [`Entry`] in 32 bytes instead of 40.
type FlatEntry = (Key, Height, u32, Day);

/// The entries of heights `first_height..next_height`.
pub(super) struct Table {
    pub first_height: Height,
    pub next_height: Height,
    /// The first entry of each key, in log order.
    first_entries: Vec<FlatEntry>,
    /// The index of each key in `first_entries`.
    indexes: IndexTable,
    hasher: RandomState,
    /// The first entry of each further date under which an id is claimed.
    later_entries: HashMap<Key, Vec<Entry>>,
    entry_count: usize,
    pub id_count: u64,
}

fn create_entry((key, height, ordinal, last_day): FlatEntry) -> Entry {
    Entry {
        key,
        position: Position { height, ordinal },
        last_day,
    }
}

impl Table {
    pub fn new(first_height: Height, capacity: usize) -> Self {
        // The last block of a table exceeds its capacity.
        let capacity = capacity + capacity / 8;
        let mut indexes = IndexTable::default();
        indexes.reserve_slots(capacity);
        Self {
            first_height,
            next_height: first_height,
            first_entries: Vec::with_capacity(capacity),
            indexes,
            hasher: RandomState::default(),
            later_entries: HashMap::default(),
            entry_count: 0,
            id_count: 0,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Returns the hashes of up to [`PREFETCH_KEY_COUNT`] `keys`, and starts to load their slots.
    #[inline]
    fn prefetch_keys(&self, keys: impl Iterator<Item = Key>) -> [u64; PREFETCH_KEY_COUNT] {
        let mut hashes = [0; PREFETCH_KEY_COUNT];
        for (hash, key) in hashes.iter_mut().zip(keys) {
            *hash = self.hasher.hash_one(key);
            self.indexes.prefetch_slots(*hash);
        }
        hashes
    }

    pub fn insert_block(&mut self, entries: &[Entry]) {
        for group in entries.chunks(PREFETCH_KEY_COUNT) {
            let hashes = self.prefetch_keys(group.iter().map(|entry| entry.key));
            for (&entry, hash) in group.iter().zip(hashes) {
                self.insert_entry(entry, hash);
            }
        }
        self.next_height += 1;
    }

    #[inline]
    fn insert_entry(&mut self, entry: Entry, hash: u64) {
        let Entry {
            key,
            position,
            last_day,
        } = entry;
        let next_index = self.first_entries.len() as u32;
        let is_match = |index: u32| self.first_entries[index as usize].0 == key;
        match self.indexes.insert_index(hash, next_index, is_match) {
            Ok(()) => (self.first_entries).push((key, position.height, position.ordinal, last_day)),
            Err(index) if self.first_entries[index as usize].3 == last_day => return,
            Err(_) => {
                let later = self.later_entries.entry(key).or_default();
                if later.iter().any(|other| other.last_day == last_day) {
                    return;
                }
                later.reserve_exact(1);
                later.push(entry);
            }
        }
        self.entry_count += 1;
        self.id_count += u64::from(key.is_id());
    }

    /// Appends the entries of `keys` to `output`.
    pub fn copy_entries(&self, keys: &[Key], output: &mut Vec<Entry>) {
        for group in keys.chunks(PREFETCH_KEY_COUNT) {
            for (key, hash) in group.iter().zip(self.prefetch_keys(group.iter().copied())) {
                let is_match = |index: u32| self.first_entries[index as usize].0 == *key;
                if let Some(index) = self.indexes.find_index(hash, is_match) {
                    output.push(create_entry(self.first_entries[index as usize]));
                    output.extend(self.later_entries.get(key).into_iter().flatten());
                }
            }
        }
    }

    pub fn list_entries(&self) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(self.entry_count);
        entries.extend(self.first_entries.iter().copied().map(create_entry));
        entries.extend(self.later_entries.values().flatten());
        entries
    }
}
