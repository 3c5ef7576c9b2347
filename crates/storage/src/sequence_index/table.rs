//! The newest entries, in memory.

use std::collections::hash_map;

use foldhash::HashMap;
use vatrena_types::{Day, Height};

use super::{Entry, Key, Position};

/// The entries of heights `first_height..next_height`.
pub(super) struct Table {
    pub first_height: Height,
    pub next_height: Height,
    /// The first entry of each key. With its fields flattened, a bucket has 32 bytes.
    first_entries: HashMap<Key, (Height, u32, Day)>,
    /// The first entry of each further date under which an id is claimed.
    later_entries: HashMap<Key, Vec<Entry>>,
    entry_count: usize,
    pub id_count: u64,
}

fn create_entry(key: Key, (height, ordinal, last_day): (Height, u32, Day)) -> Entry {
    Entry {
        key,
        position: Position { height, ordinal },
        last_day,
    }
}

impl Table {
    pub fn new(first_height: Height, capacity: usize) -> Self {
        Self {
            first_height,
            next_height: first_height,
            first_entries: HashMap::with_capacity_and_hasher(capacity, Default::default()),
            later_entries: HashMap::default(),
            entry_count: 0,
            id_count: 0,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn insert_block(&mut self, entries: &[Entry]) {
        for &entry in entries {
            let Entry {
                key,
                position,
                last_day,
            } = entry;
            match self.first_entries.entry(key) {
                hash_map::Entry::Vacant(slot) => {
                    _ = slot.insert((position.height, position.ordinal, last_day))
                }
                hash_map::Entry::Occupied(slot) if slot.get().2 == last_day => continue,
                hash_map::Entry::Occupied(_) => {
                    let later = self.later_entries.entry(key).or_default();
                    if later.iter().any(|other| other.last_day == last_day) {
                        continue;
                    }
                    later.reserve_exact(1);
                    later.push(entry);
                }
            }
            self.entry_count += 1;
            self.id_count += u64::from(key.is_id());
        }
        self.next_height += 1;
    }

    /// Appends the entries of `key` to `output`.
    #[inline]
    pub fn copy_entries(&self, key: Key, output: &mut Vec<Entry>) {
        if let Some(&value) = self.first_entries.get(&key) {
            output.push(create_entry(key, value));
            output.extend(self.later_entries.get(&key).into_iter().flatten());
        }
    }

    pub fn list_entries(&self) -> Vec<Entry> {
        let first_entries = self
            .first_entries
            .iter()
            .map(|(&key, &value)| create_entry(key, value));
        first_entries
            .chain(self.later_entries.values().flatten().copied())
            .collect()
    }
}
