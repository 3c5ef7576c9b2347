//! The batches of one lane that no assembled block has ordered yet. An owner may fork its lane, so
//! they form a forest.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use vatrena_flow::{RateLimit, RateLimiter, RateMeter};
use vatrena_types::{
    BatchHeader, BatchId, Digest, LaneEntry, MAX_BATCH_BYTES, PeerIndex, PublicKey,
    SignedBatchHeader, ValidatorIndex,
};

use crate::{BatchRange, delivery_record::DeliveryRecord, intake::Delivery, need::Need};

/// The unfinalized data of one lane that a validator stores unasked.
pub const LANE_QUOTA_BYTES: usize = 128 << 20;
/// The unfinalized data at which an owner stops sealing. The remainder of the quota is slack for
/// peers that learn of finality later, and for a branch that the owner abandoned in a crash.
pub const OWN_LANE_QUOTA_BYTES: usize = 48 << 20;

/// Bounds the memory of a long catch-up, in which live batches wait for their blocks: 5 MB per lane.
const MAX_ENTRY_COUNT: usize = 16_384;
/// How far below the finalized height a batch that arrives late is still stored unasked.
const MAX_LATE_HEIGHTS: u64 = 2_048;
/// The branches of a lane that are stored unasked. An honest owner adds one when it loses its disk.
const MAX_BRANCH_COUNT: usize = 4;
/// The stored bytes of a lane that no block orders. They stay on disk. The burst covers the branches
/// that an honest owner abandons, and the rate is 1.4 GB a day.
const ABANDONED_BYTES_LIMIT: RateLimit = RateLimit::per_second(16 << 10, LANE_QUOTA_BYTES as u64);

const RATE_AVERAGING_TIME: Duration = Duration::from_secs(1);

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

#[derive(Debug)]
pub(crate) enum BatchState<L> {
    Verifying {
        /// The first is being verified, and the next replaces it if it is invalid. Empty for an own batch.
        deliveries: Vec<Delivery>,
        /// Fetched again if every delivery is invalid.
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
    pub is_relayed: bool,
}

impl<L: Copy> Entry<L> {
    /// Creates the entry of an own or recovered batch, which no peer sent.
    pub fn new_local(signed_header: SignedBatchHeader) -> Self {
        Self {
            signed_header,
            state: BatchState::Verifying {
                deliveries: Vec::new(),
                need: None,
            },
            is_relayed: false,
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
    /// The quota charge of the stored entries above the finalized height.
    charged_bytes: usize,
    abandoned_bytes: RateLimiter,
    /// The parents that were not stored when their child was.
    gaps: BTreeSet<Key>,
    /// The heights at which a batch may have become ready to be held.
    candidate_heights: BTreeSet<u64>,
    /// The highest height at which two batches were stored.
    fork_height: u64,
    /// While the owner has this voting key, no batch is held until a block with this timestamp is finalized.
    pub ban: Option<(PublicKey, u64)>,
    pub progress: LaneProgress,
    /// Of its new batches, and of the copies that this node was asked to relay.
    pub rate: RateMeter,
    pub relayed_rate: RateMeter,
    pub deliveries: DeliveryRecord,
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
            abandoned_bytes: RateLimiter::new(ABANDONED_BYTES_LIMIT),
            gaps: BTreeSet::new(),
            candidate_heights: BTreeSet::new(),
            fork_height: 0,
            ban: None,
            progress,
            rate: RateMeter::new(RATE_AVERAGING_TIME),
            relayed_rate: RateMeter::new(RATE_AVERAGING_TIME),
            deliveries: DeliveryRecord::new(),
        }
    }

    pub fn get_entry(&self, id: &BatchId) -> Option<&Entry<L>> {
        self.entries.get(&(id.height, id.digest))
    }

    pub fn get_location(&self, id: &BatchId) -> Option<L> {
        self.get_entry(id)?.get_location()
    }

    pub fn get_state_mut(&mut self, id: &BatchId) -> Option<&mut BatchState<L>> {
        Some(&mut self.entries.get_mut(&(id.height, id.digest))?.state)
    }

    /// Returns whether this is the first request to relay `id`, and the batch is not assembled.
    pub fn mark_relayed(&mut self, id: &BatchId) -> bool {
        (self.entries.get_mut(&(id.height, id.digest)))
            .is_some_and(|entry| !std::mem::replace(&mut entry.is_relayed, true))
    }

    /// Returns whether there is room for a batch that no block is known to order. Only verified
    /// batches and the sender's own deliveries count, so a peer cannot fill another owner's lane.
    pub fn admits_batch(&self, now: Duration, header: &BatchHeader, sender: PeerIndex) -> bool {
        self.has_room(now, header.height, get_quota_charge(header), Some(sender))
    }

    /// Returns whether there is room for an unordered batch at `height`, whatever its size.
    pub fn admits_ancestor(&self, now: Duration, height: u64) -> bool {
        self.has_room(now, height, MAX_BATCH_BYTES, None)
    }

    /// Returns whether so many batches wait for assembly that every pushed one is discarded.
    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRY_COUNT
    }

    fn has_room(
        &self,
        now: Duration,
        height: u64,
        charge: usize,
        sender: Option<PeerIndex>,
    ) -> bool {
        let LaneProgress {
            finalized_height,
            assembled_height,
            ..
        } = self.progress;
        let branch_count = self
            .iter_height(height)
            .filter(|(_, entry)| match &entry.state {
                BatchState::Verifying { deliveries, .. } => deliveries
                    .iter()
                    .any(|delivery| Some(delivery.sender.peer) == sender),
                BatchState::Stored { .. } => true,
            })
            .count();
        if height <= assembled_height || !self.abandoned_bytes.has_tokens(now) {
            false
        } else if height <= finalized_height {
            finalized_height - height < MAX_LATE_HEIGHTS && branch_count == 0 && !self.is_full()
        } else {
            branch_count < MAX_BRANCH_COUNT
                && self.charged_bytes + charge <= LANE_QUOTA_BYTES
                && !self.is_full()
        }
    }

    /// Adds a batch that the lane does not have, in the state of verification.
    pub fn insert_entry(&mut self, id: &BatchId, entry: Entry<L>) {
        self.entries.insert((id.height, id.digest), entry);
    }

    /// Gives an entry the signature of the copy that is verified next. The id covers the other fields.
    pub fn replace_signature(&mut self, id: &BatchId, delivery: &Delivery) {
        if let Some(entry) = self.entries.get_mut(&(id.height, id.digest))
            && let Ok(signed_header) = SignedBatchHeader::decode_prefix(&delivery.bytes)
        {
            entry.signed_header = signed_header;
        }
    }

    pub fn record_fork(&mut self, height: u64) {
        self.fork_height = self.fork_height.max(height);
    }

    pub fn has_unfinalized_fork(&self) -> bool {
        self.fork_height > self.progress.finalized_height
    }

    /// Removes a batch that is still in the state of verification.
    pub fn remove_entry(&mut self, id: &BatchId) {
        self.entries.remove(&(id.height, id.digest));
    }

    /// Records that a batch is on disk, and returns its parent if that is needed and not stored.
    pub fn mark_stored(&mut self, id: &BatchId, location: L) -> Option<BatchId> {
        let entry = self.entries.get_mut(&(id.height, id.digest));
        let entry = entry.filter(|entry| entry.get_location().is_none())?;
        entry.state = BatchState::Stored {
            location,
            is_held: false,
        };
        let header = entry.signed_header.header;
        self.gaps.remove(&(id.height, id.digest));
        if id.height <= self.progress.finalized_height {
            return None;
        }
        self.charged_bytes += get_quota_charge(&header);
        self.candidate_heights.insert(id.height);
        let parent = header.get_parent_id();
        let is_gap =
            parent.height > self.progress.finalized_height && self.get_location(&parent).is_none();
        is_gap.then(|| {
            self.gaps.insert((parent.height, parent.digest));
            parent
        })
    }

    pub fn raise_finalized_height(&mut self, height: u64) {
        let heights = self.progress.finalized_height + 1..=height;
        self.charged_bytes -= self
            .iter_stored(heights)
            .map(get_quota_charge)
            .sum::<usize>();
        self.progress.finalized_height = height;
        self.gaps = self.gaps.split_off(&(height + 1, Digest::ZERO));
        self.candidate_heights = self.candidate_heights.split_off(&(height + 1));
        self.candidate_heights.insert(height + 1);
    }

    /// Iterates over the headers of the stored batches at `heights`.
    pub fn iter_stored(&self, heights: RangeInclusive<u64>) -> impl Iterator<Item = &BatchHeader> {
        (self.entries.range(get_key_range(heights)))
            .filter(|(_, entry)| entry.get_location().is_some())
            .map(|(_, entry)| &entry.signed_header.header)
    }

    /// Returns the absent parents of the stored batches at `heights`, within those heights.
    pub fn list_absent_parents(&self, heights: RangeInclusive<u64>) -> Vec<BatchId> {
        (self.iter_stored(heights.clone()))
            .map(BatchHeader::get_parent_id)
            .filter(|parent| heights.contains(&parent.height) && self.get_entry(parent).is_none())
            .collect()
    }

    /// Iterates over the stored batches, lowest first.
    pub fn iter_stored_ids(&self) -> impl Iterator<Item = BatchId> {
        let entries = self.entries.iter();
        (entries.filter(|(_, entry)| entry.get_location().is_some())).map(
            |(&(height, digest), _)| BatchId {
                lane: self.index,
                height,
                digest,
            },
        )
    }

    /// Marks as held, and returns, the lowest stored batch whose parent allows it, if `is_admitted`.
    pub fn hold_next_batch(
        &mut self,
        is_admitted: impl FnOnce(&BatchHeader) -> bool,
    ) -> Option<BatchId> {
        let (id, header) = loop {
            let height = *self.candidate_heights.first()?;
            let candidate = self.iter_height(height).find(|(_, entry)| {
                let parent = entry.signed_header.header.get_parent_id();
                matches!(entry.state, BatchState::Stored { is_held: false, .. })
                    && (parent.height == self.progress.finalized_height
                        || self.get_entry(&parent).is_some_and(Entry::is_held))
            });
            match candidate.map(|(id, entry)| (id, entry.signed_header.header)) {
                Some(candidate) => break candidate,
                None => self.candidate_heights.pop_first(),
            };
        };
        if !is_admitted(&header) {
            return None;
        }
        if let Some(BatchState::Stored { is_held, .. }) = self.get_state_mut(&id) {
            *is_held = true;
        }
        self.progress.held_height = self.progress.held_height.max(id.height);
        self.candidate_heights.insert(id.height + 1);
        Some(id)
    }

    /// Walks `tip` and its ancestors down to `need.first_height`, attaches `need` to those still in
    /// verification, and returns the highest absent one.
    pub fn find_absent_batch(&mut self, tip: BatchId, need: Need) -> Option<BatchId> {
        let mut id = tip;
        while id.height >= need.first_height.max(1) {
            let Some(entry) = self.entries.get_mut(&(id.height, id.digest)) else {
                return Some(id);
            };
            match &mut entry.state {
                BatchState::Verifying {
                    need: attached_need,
                    ..
                } => *attached_need = Some(need.merge_with(*attached_need)),
                BatchState::Stored { .. } if need.is_ordered() => {}
                // Any gap below it was recorded when it was stored.
                BatchState::Stored { .. } => return None,
            }
            id = entry.signed_header.header.get_parent_id();
        }
        None
    }

    /// Iterates, lowest first, over the unfinalized parents of stored batches that are not stored.
    pub fn iter_gaps(&self) -> impl Iterator<Item = BatchId> {
        self.gaps.iter().map(|&(height, digest)| BatchId {
            lane: self.index,
            height,
            digest,
        })
    }

    /// Returns the absent `tip` with the ancestors at whose heights the lane has no batch at all. If
    /// `tip` has a rival, the batches below are likely rivals too, so a height needs two to end the range.
    pub fn get_gap(&self, tip: BatchId, first_height: u64) -> BatchRange {
        let assembled_height = self.progress.assembled_height;
        let first_height = if tip.height > assembled_height {
            first_height.max(assembled_height + 1)
        } else {
            first_height
        };
        let rival_count = usize::from(self.iter_height(tip.height).next().is_some());
        let entries = self.entries.range(..(tip.height, Digest::ZERO)).rev();
        let below = (entries.take_while(|(key, _)| key.0 >= first_height))
            .find(|(key, _)| self.iter_height(key.0).count() > rival_count);
        BatchRange {
            tip,
            first_height: below.map_or(0, |(key, _)| key.0 + 1).max(first_height),
        }
    }

    /// Returns a stored batch.
    pub fn get_batch(&self, id: &BatchId) -> Option<(SignedBatchHeader, L)> {
        let entry = self.get_entry(id)?;
        Some((entry.signed_header, entry.get_location()?))
    }

    /// Forgets the stored batches at the heights of an assembled entry, which orders `ordered_bytes`.
    pub fn remove_assembled(&mut self, now: Duration, entry: &LaneEntry, ordered_bytes: u64) {
        let is_stored = |_: &Key, entry: &mut Entry<L>| entry.get_location().is_some();
        let stored_bytes: u64 = (self.entries)
            .extract_if(get_key_range(entry.get_heights()), is_stored)
            .map(|(_, entry)| u64::from(entry.signed_header.header.size_bytes))
            .sum();
        self.record_abandoned(now, stored_bytes - ordered_bytes);
        self.progress.assembled_height = entry.height;
    }

    /// Forgets the stored batches up to the finalized `height`, which assembly skips.
    pub fn skip_heights(&mut self, height: u64) {
        let is_stored = |_: &Key, entry: &mut Entry<L>| entry.get_location().is_some();
        (self
            .entries
            .extract_if(get_key_range(0..=height), is_stored))
        .for_each(drop);
        self.progress.assembled_height = height;
    }

    /// Forgets the batches above `height`, which is at least the finalized one, and returns their deliveries.
    pub fn truncate_batches(&mut self, height: u64) -> Vec<Delivery> {
        self.charged_bytes -= self
            .iter_stored(height + 1..=u64::MAX)
            .map(get_quota_charge)
            .sum::<usize>();
        self.gaps.retain(|key| key.0 <= height);
        self.progress.held_height = self.progress.held_height.min(height);
        self.fork_height = self.fork_height.min(height);
        let entries = self.entries.split_off(&(height + 1, Digest::ZERO));
        let list_deliveries = |entry: Entry<L>| match entry.state {
            BatchState::Verifying { deliveries, .. } => deliveries,
            BatchState::Stored { .. } => Vec::new(),
        };
        entries.into_values().flat_map(list_deliveries).collect()
    }

    /// Iterates over the held batches above the finalized height, lowest first.
    pub fn iter_held_ids(&self) -> impl Iterator<Item = BatchId> {
        (self.progress.finalized_height + 1..=self.progress.held_height)
            .flat_map(|height| self.iter_height(height))
            .filter_map(|(id, entry)| entry.is_held().then_some(id))
    }

    /// Counts stored bytes that no block will order.
    pub fn record_abandoned(&mut self, now: Duration, size_bytes: u64) {
        self.abandoned_bytes.consume_tokens(now, size_bytes);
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
