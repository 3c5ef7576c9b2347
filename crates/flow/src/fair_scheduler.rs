//! Self-clocked fair queueing (Golestani, 1994).

use std::collections::BTreeMap;

/// A queue that gives each key an equal share of the cost, and keeps the order within a key.
///
/// An item waits for at most its own cost of each other key, however much those have queued.
#[derive(Debug)]
pub struct FairScheduler<K, T> {
    /// By virtual finish time, and then by arrival.
    items: BTreeMap<(u64, u64), (K, T)>,
    /// For each key with queued items: the finish time and the arrival number of its last one.
    last_items: BTreeMap<K, (u64, u64)>,
    virtual_time: u64,
    arrival_count: u64,
}

impl<K, T> Default for FairScheduler<K, T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            last_items: BTreeMap::new(),
            virtual_time: 0,
            arrival_count: 0,
        }
    }
}

impl<K: Ord + Copy, T> FairScheduler<K, T> {
    pub fn push_item(&mut self, key: K, cost: u64, item: T) {
        let start_time = self
            .last_items
            .get(&key)
            .map_or(self.virtual_time, |last| last.0.max(self.virtual_time));
        let position = (start_time + cost, self.arrival_count);
        self.arrival_count += 1;
        self.last_items.insert(key, position);
        self.items.insert(position, (key, item));
    }

    pub fn pop_item(&mut self) -> Option<T> {
        self.pop_admitted_item(|_| true)
    }

    /// Removes the first item whose key `is_admitted`. The skipped items keep their positions.
    pub fn pop_admitted_item(&mut self, mut is_admitted: impl FnMut(K) -> bool) -> Option<T> {
        let (&position, _) = self.items.iter().find(|(_, (key, _))| is_admitted(*key))?;
        let (key, item) = self.items.remove(&position)?;
        self.virtual_time = self.virtual_time.max(position.0);
        if self.last_items.get(&key) == Some(&position) {
            self.last_items.remove(&key);
        }
        Some(item)
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_light_key_overtakes_the_backlog_of_others() {
        let mut scheduler = FairScheduler::default();
        for (key, serial) in (0..100).flat_map(|serial| (0..31).map(move |key| (key, serial))) {
            scheduler.push_item(key, 1000, (key, serial));
        }
        assert_eq!(scheduler.pop_item(), Some((0, 0)));
        scheduler.push_item(40, 10, (40, 0));
        scheduler.push_item(40, 10, (40, 1));
        let popped: Vec<_> = std::iter::from_fn(|| scheduler.pop_item()).collect();
        assert_eq!(popped[30..33], [(40, 0), (40, 1), (0, 1)]);
        assert_eq!(popped.len(), 3101);
        assert!(scheduler.last_items.is_empty());
    }

    #[test]
    fn a_skipped_key_keeps_its_position() {
        let mut scheduler = FairScheduler::default();
        for key in [1, 2, 2] {
            scheduler.push_item(key, 1, key);
        }
        assert_eq!(scheduler.pop_admitted_item(|key| key == 2), Some(2));
        assert_eq!(scheduler.pop_admitted_item(|key| key == 3), None);
        assert_eq!(scheduler.pop_item(), Some(1));
    }
}
