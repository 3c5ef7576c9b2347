//! The newest entries, in memory.

use foldhash::HashMap;
use vatrena_ledger::IndexedMap;
use vatrena_types::{Day, Height};

use super::{Entry, Key, Position};

/// The lookups whose cache misses overlap.
const PREFETCH_KEY_COUNT: usize = 64;

/// The entries of heights `first_height..next_height`.
#[derive(Default)]
pub(super) struct Table {
    pub first_height: Height,
    pub next_height: Height,
    /// The first entry of each key. With its fields flattened, it has 32 bytes.
    first_entries: IndexedMap<Key, (Height, u32, Day)>,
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
    pub fn new(first_height: Height) -> Self {
        Self::default().start_at(first_height, 0)
    }

    /// Prepares an empty table for about `entry_count` entries from `first_height` on.
    pub fn start_at(mut self, first_height: Height, entry_count: usize) -> Self {
        (self.first_height, self.next_height) = (first_height, first_height);
        // The last block of a table exceeds the limit of its entries.
        (self.first_entries).reserve_entries(entry_count + entry_count / 8);
        self
    }

    /// Returns an empty table with this one's memory. Page faults would take longer than its insertions.
    pub fn into_empty(mut self) -> Self {
        self.first_entries.clear_entries();
        Self {
            first_entries: self.first_entries,
            ..Self::default()
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn insert_block(&mut self, entries: &[Entry]) {
        for group in entries.chunks(PREFETCH_KEY_COUNT) {
            (group.iter()).for_each(|entry| self.first_entries.prefetch_key(entry.key));
            group.iter().for_each(|&entry| self.insert_entry(entry));
        }
        self.next_height += 1;
    }

    #[inline]
    fn insert_entry(&mut self, entry: Entry) {
        let Entry {
            key,
            position,
            last_day,
        } = entry;
        match (self.first_entries).insert_new(key, (position.height, position.ordinal, last_day)) {
            None => {}
            Some((_, _, first_day)) if *first_day == last_day => return,
            Some(_) => {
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
            (group.iter()).for_each(|&key| self.first_entries.prefetch_key(key));
            for &key in group {
                if let Some(&value) = self.first_entries.get_value(key) {
                    output.push(create_entry(key, value));
                    output.extend(self.later_entries.get(&key).into_iter().flatten());
                }
            }
        }
    }

    pub fn list_entries(&self) -> Vec<Entry> {
        let first_entries = self.first_entries.get_entries().iter();
        let mut entries = Vec::with_capacity(self.entry_count);
        entries.extend(first_entries.map(|&(key, value)| create_entry(key, value)));
        entries.extend(self.later_entries.values().flatten());
        entries
    }
}
