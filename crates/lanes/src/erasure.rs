//! Reed-Solomon coding of batches: one shard per validator, of which any q - 1 restore the batch.
//!
//! Shards are authenticated by a Merkle root, and the restored batch by its owner's signature, so an
//! inconsistent encoding yields an invalid batch of that owner and nothing else.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use vatrena_types::{
    Committee, Digest, MAX_BATCH_BYTES, ValidatorIndex,
    merkle::{MerkleTree, hash_leaf},
};

use crate::Message;

/// The shards that one validator may have among the incomplete batches; its oldest is dropped.
const MAX_SHARDS_PER_SENDER: usize = 256;
/// Shard sizes in multiples of this are stable across versions of the library.
const SHARD_ALIGNMENT: usize = 64;

type GroupKey = (ValidatorIndex, u32, Digest);

#[derive(Debug, Default)]
struct Group {
    shards: BTreeMap<usize, Bytes>,
    reference_count: usize,
    is_restored: bool,
}

#[derive(Debug)]
pub(crate) struct ShardCodec {
    shard_count: usize,
    original_count: usize,
    groups: BTreeMap<GroupKey, Group>,
    /// Per sender, the groups that it contributed to, oldest first.
    contributions: Vec<VecDeque<GroupKey>>,
}

impl ShardCodec {
    pub fn new(committee: &Committee) -> Self {
        Self {
            shard_count: committee.get_size(),
            original_count: (committee.get_quorum() - 1).max(1),
            groups: BTreeMap::new(),
            contributions: vec![VecDeque::new(); committee.get_size()],
        }
    }

    fn get_shard_bytes(&self, batch_bytes: usize) -> usize {
        batch_bytes
            .div_ceil(self.original_count)
            .next_multiple_of(SHARD_ALIGNMENT)
    }

    /// Returns the shard message of each validator.
    pub fn encode_batch(&self, lane: ValidatorIndex, batch: &[u8]) -> Vec<Message> {
        let shard_bytes = self.get_shard_bytes(batch.len());
        let mut padded = batch.to_vec();
        padded.resize(shard_bytes * self.original_count, 0);
        let recovery = reed_solomon_simd::encode(
            self.original_count,
            self.shard_count - self.original_count,
            padded.chunks(shard_bytes),
        );
        let recovery = recovery.expect("the shard counts and sizes are supported");
        let padded = Bytes::from(padded);
        let originals = padded
            .chunks(shard_bytes)
            .map(|shard| padded.slice_ref(shard));
        let shards: Vec<_> = originals
            .chain(recovery.into_iter().map(Bytes::from))
            .collect();
        let tree = MerkleTree::new(shards.iter().map(|shard| hash_leaf(shard, &[])));
        let create_message = |(index, bytes)| Message::Shard {
            lane,
            batch_bytes: batch.len() as u32,
            path: tree.get_path(index),
            bytes,
        };
        shards.into_iter().enumerate().map(create_message).collect()
    }

    /// Adds a shard whose index the caller has matched to its sender. Returns the batch once.
    pub fn add_shard(&mut self, message: Message) -> Option<Bytes> {
        let Message::Shard {
            lane,
            batch_bytes,
            path,
            bytes,
        } = message
        else {
            return None;
        };
        let length = batch_bytes as usize;
        if usize::from(lane) >= self.shard_count
            || !(1..=MAX_BATCH_BYTES).contains(&length)
            || bytes.len() != self.get_shard_bytes(length)
        {
            return None;
        }
        let (index, key) = (
            path.index as usize,
            (
                lane,
                batch_bytes,
                path.compute_root(hash_leaf(&bytes, &[]))?,
            ),
        );
        self.record_contribution(index, key);
        let group = self
            .groups
            .get_mut(&key)
            .filter(|group| !group.is_restored)?;
        group.shards.insert(index, bytes);
        if group.shards.len() < self.original_count {
            return None;
        }
        group.is_restored = true;
        let mut originals = std::mem::take(&mut group.shards);
        let recovery = originals.split_off(&self.original_count);
        let restored = reed_solomon_simd::decode(
            self.original_count,
            self.shard_count - self.original_count,
            originals.iter().map(|(&index, shard)| (index, shard)),
            recovery
                .iter()
                .map(|(index, shard)| (index - self.original_count, shard)),
        );
        originals.extend(
            restored
                .ok()?
                .into_iter()
                .map(|(index, shard)| (index, shard.into())),
        );
        Some(Bytes::from(originals.into_values().collect::<Vec<_>>().concat()).slice(..length))
    }

    fn record_contribution(&mut self, sender: usize, key: GroupKey) {
        self.groups.entry(key).or_default().reference_count += 1;
        let contributions = &mut self.contributions[sender];
        contributions.push_back(key);
        if contributions.len() > MAX_SHARDS_PER_SENDER
            && let Some(oldest) = contributions.pop_front()
            && let Some(group) = self.groups.get_mut(&oldest)
        {
            group.shards.remove(&sender);
            group.reference_count -= 1;
            if group.reference_count == 0 {
                self.groups.remove(&oldest);
            }
        }
    }
}
