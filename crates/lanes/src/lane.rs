//! The batches of one lane that no assembled block has ordered yet. An owner may fork its lane, so
//! they form a forest.

use std::{collections::BTreeMap, ops::RangeInclusive};

use vatrena_types::{BatchHeader, BatchId, Digest, LaneEntry, SignedBatchHeader, ValidatorIndex};

use crate::{BatchRange, PeerIndex, fetcher::Need};

/// The unfinalized data of one lane that a validator stores unasked.
pub const LANE_QUOTA_BYTES: usize = 128 << 20;
/// The unfinalized data at which an owner stops sealing. The remainder of the quota is slack for
/// peers that learn of finality later, and for a branch that the owner abandoned in a crash.
pub const OWN_LANE_QUOTA_BYTES: usize = 48 << 20;

/// Bounds the memory of a long catch-up, in which live batches wait for their blocks: 5 MB per lane.
const MAX_ENTRY_COUNT: usize = 16_384;
/// How far below the finalized height a batch that arrives late is still stored unasked.
const MAX_LATE_HEIGHTS: u64 = 2_048;

/// Returns what a batch counts toward a quota. The minimum bounds the number of batches.
pub fn get_quota_charge(header: &BatchHeader) -> usize {
    (header.size_bytes as usize).max(16 << 10)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LaneProgress {
    pub held_height: u64,
    pub finalized_height: u64,
    pub assembled_height: u64,
}

/// The peer that delivered a copy of a batch, and the subject of a ban if the copy is invalid.
///
/// The two roles are banned separately. An owner can make an honest relay forward an invalid batch,
/// and that relay may be the only source of a batch that a block orders.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sender {
    pub peer: PeerIndex,
    /// Whether the copy is a `Fetched` message with a batch that a finalized block orders.
    pub serves_ordered_batch: bool,
}

#[derive(Debug)]
pub(crate) enum BatchState<L> {
    /// `need` is fetched again if this copy proves invalid.
    Verifying {
        sender: Option<Sender>,
        need: Option<Need>,
    },
    Stored {
        location: L,
        is_held: bool,
    },
}

#[derive(Debug)]
pub(crate) struct Entry<L> {
    pub signed_header: SignedBatchHeader,
    pub state: BatchState<L>,
}

impl<L: Copy> Entry<L> {
    /// Creates the entry of an own or recovered batch, which no peer sent.
    pub fn new_local(signed_header: SignedBatchHeader) -> Self {
        Self {
            signed_header,
            state: BatchState::Verifying {
                sender: None,
                need: None,
            },
        }
    }

    fn get_location(&self) -> Option<L> {
        match self.state {
            BatchState::Stored { location, .. } => Some(location),
            BatchState::Verifying { .. } => None,
        }
    }

    fn is_held(&self) -> bool {
        matches!(self.state, BatchState::Stored { is_held: true, .. })
    }
}

type Key = (u64, Digest);

fn get_key_range(heights: RangeInclusive<u64>) -> RangeInclusive<Key> {
    (*heights.start(), Digest::ZERO)..=(*heights.end(), Digest([u8::MAX; 32]))
}

#[derive(Debug)]
pub(crate) struct Lane<L> {
    index: ValidatorIndex,
    entries: BTreeMap<Key, Entry<L>>,
    /// The quota charge of the entries above the finalized height.
    charged_bytes: usize,
    pub progress: LaneProgress,
}

impl<L: Copy> Lane<L> {
    pub fn new(index: ValidatorIndex, assembled_height: u64) -> Self {
        let progress = LaneProgress {
            held_height: assembled_height,
            finalized_height: assembled_height,
            assembled_height,
        };
        Self {
            index,
            entries: BTreeMap::new(),
            charged_bytes: 0,
            progress,
        }
    }

    pub fn get_entry(&self, id: &BatchId) -> Option<&Entry<L>> {
        self.entries.get(&(id.height, id.digest))
    }

    pub fn get_location(&self, id: &BatchId) -> Option<L> {
        self.get_entry(id)?.get_location()
    }

    /// Returns whether there is room for a batch that this node did not ask for.
    pub fn admits_batch(&self, header: &BatchHeader) -> bool {
        let LaneProgress {
            finalized_height,
            assembled_height,
            ..
        } = self.progress;
        if header.height <= assembled_height || self.entries.len() >= MAX_ENTRY_COUNT {
            false
        } else if header.height <= finalized_height {
            finalized_height - header.height < MAX_LATE_HEIGHTS
                && self.iter_height(header.height).next().is_none()
        } else {
            self.charged_bytes + get_quota_charge(header) <= LANE_QUOTA_BYTES
        }
    }

    pub fn insert_entry(&mut self, id: &BatchId, entry: Entry<L>) {
        self.remove_entry(id);
        if id.height > self.progress.finalized_height {
            self.charged_bytes += get_quota_charge(&entry.signed_header.header);
        }
        self.entries.insert((id.height, id.digest), entry);
    }

    pub fn remove_entry(&mut self, id: &BatchId) -> Option<Entry<L>> {
        let entry = self.entries.remove(&(id.height, id.digest))?;
        if id.height > self.progress.finalized_height {
            self.charged_bytes -= get_quota_charge(&entry.signed_header.header);
        }
        Some(entry)
    }

    /// Records that a batch is on disk, and returns the batches that become held, parents first.
    pub fn mark_stored(&mut self, id: &BatchId, location: L) -> Vec<BatchId> {
        let Some(entry) = self
            .entries
            .get_mut(&(id.height, id.digest))
            .filter(|entry| entry.get_location().is_none())
        else {
            return Vec::new();
        };
        entry.state = BatchState::Stored {
            location,
            is_held: false,
        };
        self.promote_batches(id.height)
    }

    /// Raises the finalized height, and returns the batches that become held, parents first.
    pub fn raise_finalized_height(&mut self, height: u64) -> Vec<BatchId> {
        let previous_height = self.progress.finalized_height;
        if height <= previous_height {
            return Vec::new();
        }
        let finalized = self
            .entries
            .range(get_key_range(previous_height + 1..=height));
        self.charged_bytes -= finalized
            .map(|(_, entry)| get_quota_charge(&entry.signed_header.header))
            .sum::<usize>();
        self.progress.finalized_height = height;
        self.promote_batches(height + 1)
    }

    /// Marks the stored batches from `first_height` upward as held, while their parents allow it.
    fn promote_batches(&mut self, first_height: u64) -> Vec<BatchId> {
        let mut promoted = Vec::new();
        let base_height = self.progress.finalized_height + 1;
        for height in (first_height..=u64::MAX).take_while(|&height| height >= base_height) {
            let previous_count = promoted.len();
            promoted.extend(self.iter_height(height).filter_map(|(id, entry)| {
                let parent = entry.signed_header.header.get_parent_id();
                let is_waiting = matches!(entry.state, BatchState::Stored { is_held: false, .. });
                (is_waiting
                    && (height == base_height
                        || self.get_entry(&parent).is_some_and(Entry::is_held)))
                .then_some(id)
            }));
            if promoted.len() == previous_count {
                break;
            }
            self.progress.held_height = self.progress.held_height.max(height);
            for id in &promoted[previous_count..] {
                if let Some(Entry {
                    state: BatchState::Stored { is_held, .. },
                    ..
                }) = self.entries.get_mut(&(height, id.digest))
                {
                    *is_held = true;
                }
            }
        }
        promoted
    }

    /// Walks `tip` and its ancestors down to `need.first_height`, attaches `need` to those still in
    /// verification, and returns the highest absent one.
    pub fn find_absent_batch(&mut self, tip: BatchId, need: Need) -> Option<BatchId> {
        let mut id = tip;
        while id.height >= need.first_height.max(1) {
            let Some(entry) = self.entries.get_mut(&(id.height, id.digest)) else {
                return Some(id);
            };
            if let BatchState::Verifying {
                need: attached_need,
                ..
            } = &mut entry.state
            {
                *attached_need = Some(need.merge_with(*attached_need));
            }
            id = entry.signed_header.header.get_parent_id();
        }
        None
    }

    /// Iterates, lowest first, over the absent and unfinalized parents of stored batches.
    pub fn iter_absent_parents(&self) -> impl Iterator<Item = BatchId> {
        let first_height = self.progress.finalized_height.saturating_add(2);
        (self.entries.range((first_height, Digest::ZERO)..))
            .filter(|(_, entry)| entry.get_location().is_some() && !entry.is_held())
            .map(|(_, entry)| entry.signed_header.header.get_parent_id())
            .filter(|parent| self.get_entry(parent).is_none())
    }

    /// Returns the absent `tip` with the ancestors at whose heights the lane has no batch at all. If
    /// `tip` has a rival, the batches below are likely rivals too, so the range is not narrowed.
    pub fn get_gap(&self, tip: BatchId, first_height: u64) -> BatchRange {
        if self.iter_height(tip.height).next().is_some() {
            return BatchRange { tip, first_height };
        }
        let below = self.entries.range(..(tip.height, Digest::ZERO)).next_back();
        BatchRange {
            tip,
            first_height: below.map_or(0, |(key, _)| key.0 + 1).max(first_height),
        }
    }

    /// Returns the batches that `entry` orders, tip first, if all of them are stored.
    pub fn collect_range(&self, entry: &LaneEntry) -> Option<Vec<(SignedBatchHeader, L)>> {
        let mut id = entry.get_tip_id(self.index);
        (0..entry.batch_count)
            .map(|_| {
                let batch = self.get_entry(&id)?;
                id = batch.signed_header.header.get_parent_id();
                Some((batch.signed_header, batch.get_location()?))
            })
            .collect()
    }

    /// Forgets every batch, ordered or not, at the heights of an assembled entry.
    pub fn remove_assembled(&mut self, entry: &LaneEntry) {
        self.entries
            .extract_if(get_key_range(entry.get_heights()), |_, _| true)
            .for_each(drop);
        self.progress.assembled_height = entry.height;
    }

    /// Returns another stored batch at the height of `id`.
    pub fn find_rival(&self, id: &BatchId) -> Option<SignedBatchHeader> {
        let mut rivals = self
            .iter_height(id.height)
            .filter(|(other, entry)| other != id && entry.get_location().is_some());
        rivals.next().map(|(_, entry)| entry.signed_header)
    }

    /// Returns the highest held batch above the finalized height.
    pub fn get_held_tip(&self) -> Option<SignedBatchHeader> {
        let height = Some(self.progress.held_height)
            .filter(|&height| height > self.progress.finalized_height)?;
        self.iter_height(height)
            .find(|(_, entry)| entry.is_held())
            .map(|(_, entry)| entry.signed_header)
    }

    fn iter_height(&self, height: u64) -> impl Iterator<Item = (BatchId, &Entry<L>)> {
        let entries = self.entries.range(get_key_range(height..=height));
        entries.map(|(&(height, digest), entry)| {
            (
                BatchId {
                    lane: self.index,
                    height,
                    digest,
                },
                entry,
            )
        })
    }
}
