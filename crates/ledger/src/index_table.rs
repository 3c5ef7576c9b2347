//! A hash table of indexes into its owner's vector, whose lookups can be prefetched.
//!
//! A lookup in `hashbrown` takes two dependent cache misses, and their addresses are private. Here it takes one, at
//! an address that follows from the hash, so the misses of many lookups overlap; see `journal/execution-memory.md`.

use vatrena_types::prefetch_value;

/// No vector has this index, since its length would not fit a `u32`.
const EMPTY_INDEX: u32 = u32::MAX;
const EMPTY_SLOT: Slot = Slot {
    tag: 0,
    index: EMPTY_INDEX,
};
const MIN_SLOT_COUNT: usize = 8;

#[derive(Debug, Clone, Copy)]
struct Slot {
    /// The upper half of the hash. It selects the first slot to probe, so growing the table reads no key.
    tag: u32,
    index: u32,
}

/// Uses linear probing, and is at most three quarters full. The hashes must be keyed with a secret.
#[derive(Debug, Clone, Default)]
pub(crate) struct IndexTable {
    slots: Vec<Slot>,
    index_count: usize,
}

#[inline]
fn get_tag(hash: u64) -> u32 {
    (hash >> u32::BITS) as u32
}

impl IndexTable {
    /// Makes room for `additional_count` more indexes.
    #[inline]
    pub fn reserve_slots(&mut self, additional_count: usize) {
        let required_count = self.index_count + additional_count;
        if 4 * required_count > 3 * self.slots.len() {
            self.grow_slots((required_count * 5 / 3).max(MIN_SLOT_COUNT));
        }
    }

    pub fn clear_indexes(&mut self) {
        self.slots.fill(EMPTY_SLOT);
        self.index_count = 0;
    }

    #[cold]
    fn grow_slots(&mut self, min_slot_count: usize) {
        let slots = vec![EMPTY_SLOT; min_slot_count.max(self.slots.len() * 3 / 2)];
        for slot in std::mem::replace(&mut self.slots, slots) {
            if slot.index != EMPTY_INDEX {
                let position = self.probe_slots(slot.tag, |_| false);
                self.slots[position] = slot;
            }
        }
    }

    #[inline]
    fn get_first_position(&self, tag: u32) -> usize {
        ((u128::from(tag) * self.slots.len() as u128) >> u32::BITS) as usize
    }

    /// Returns the position of the first slot that is empty or matches. The table must have slots.
    #[inline]
    fn probe_slots(&self, tag: u32, is_match: impl Fn(u32) -> bool) -> usize {
        let mut position = self.get_first_position(tag);
        loop {
            let slot = self.slots[position];
            if slot.index == EMPTY_INDEX || slot.tag == tag && is_match(slot.index) {
                return position;
            }
            position += 1;
            if position == self.slots.len() {
                position = 0;
            }
        }
    }

    /// Starts to load what a lookup or an insertion of `hash` reads.
    #[inline]
    pub fn prefetch_slots(&self, hash: u64) {
        let position = self.get_first_position(get_tag(hash));
        if let Some(slots) = self.slots.get(position..position + 4) {
            prefetch_value(slots);
        }
    }

    /// Returns the first index with `hash` that `is_match` accepts. It may also be offered those of other hashes.
    #[inline]
    pub fn find_index(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let position = (self.index_count > 0).then(|| self.probe_slots(get_tag(hash), is_match))?;
        Some(self.slots[position].index).filter(|&index| index != EMPTY_INDEX)
    }

    /// Inserts `index`, or fails with the result of [`Self::find_index`] if there is one.
    #[inline]
    pub fn insert_index(
        &mut self,
        hash: u64,
        index: u32,
        is_match: impl Fn(u32) -> bool,
    ) -> Result<(), u32> {
        assert_ne!(index, EMPTY_INDEX, "the index must be below 2^32 - 1");
        self.reserve_slots(1);
        let tag = get_tag(hash);
        let position = self.probe_slots(tag, is_match);
        match self.slots[position].index {
            EMPTY_INDEX => {
                self.slots[position] = Slot { tag, index };
                self.index_count += 1;
                Ok(())
            }
            existing => Err(existing),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// A mask makes hashes collide, and `base` moves them to the end of the table, where a probe wraps around.
        #[test]
        fn agrees_with_a_linear_search(
            keys in prop::collection::vec(0..600_u64, 0..800),
            mask in prop_oneof![Just(0), Just(7 << 61), Just(u64::MAX)],
            base in prop_oneof![Just(0), Just(u64::MAX)],
        ) {
            let compute_hash = |key: u64| key.wrapping_mul(0x9e37_79b9_7f4a_7c15) & mask ^ base;
            let (mut table, mut stored) = (IndexTable::default(), Vec::new());
            for key in keys {
                let (hash, is_match) = (compute_hash(key), |index: u32| stored[index as usize] == key);
                let expected = (0..stored.len() as u32).find(|&index| is_match(index));
                table.prefetch_slots(hash);
                prop_assert_eq!(table.find_index(hash, is_match), expected);
                prop_assert_eq!(table.insert_index(hash, stored.len() as u32, is_match).err(), expected);
                stored.extend(expected.is_none().then_some(key));
            }
        }
    }
}
