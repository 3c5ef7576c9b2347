//! The blocked Bloom filter over the payment ids of a run.
//!
//! Nearly every id that execution looks up is new, and the filter says so from one block instead of a
//! page. A key's block grows with the key, so the filter is written in the same pass as the pages. Each
//! block has a CRC-32C, since a lost bit would let an id be used twice.

use crc_fast::crc32_iscsi;

use super::Key;

pub const BLOCK_BYTES: usize = 64;
const BITMAP_BYTES: usize = BLOCK_BYTES - size_of::<u32>();
/// With these two, about 1 in 400 absent keys passes.
const KEYS_PER_BLOCK: u64 = 32;
const BITS_PER_KEY: usize = 7;

pub type Block = [u8; BLOCK_BYTES];

pub fn count_blocks(id_count: u64) -> u64 {
    id_count.div_ceil(KEYS_PER_BLOCK)
}

/// Maps the uniformly distributed bits below the key's id flag to `0..block_count`.
pub fn select_block(key: Key, block_count: u64) -> u64 {
    ((u128::from(key.high << 1) * u128::from(block_count)) >> u64::BITS) as u64
}

/// Iterates over the byte index and the mask of each of the key's bits.
fn iter_bits(key: Key) -> impl Iterator<Item = (usize, u8)> {
    (0..BITS_PER_KEY).scan(key.low, |fraction, _| {
        let product = u128::from(*fraction) * (8 * BITMAP_BYTES) as u128;
        *fraction = product as u64;
        let bit_index = (product >> u64::BITS) as usize;
        Some((bit_index / 8, 1 << (bit_index % 8)))
    })
}

pub fn may_contain_key(block: &Block, key: Key) -> bool {
    // Without an early exit, there is no unpredictable branch.
    iter_bits(key).fold(0, |missing, (index, mask)| missing | (!block[index] & mask)) == 0
}

fn compute_checksum(block: &Block) -> [u8; 4] {
    crc32_iscsi(&block[..BITMAP_BYTES]).to_le_bytes()
}

pub fn is_block_intact(block: &Block) -> bool {
    block[BITMAP_BYTES..] == compute_checksum(block)
}

/// Encodes a filter from keys in ascending order.
pub struct FilterEncoder {
    block_count: u64,
    block_index: u64,
    block: Block,
}

impl FilterEncoder {
    pub fn new(id_count: u64) -> Self {
        Self {
            block_count: count_blocks(id_count),
            block_index: 0,
            block: [0; BLOCK_BYTES],
        }
    }

    /// Adds `key`, and appends the blocks before its block to `output`.
    pub fn push_key(&mut self, key: Key, output: &mut Vec<u8>) {
        self.write_blocks(select_block(key, self.block_count), output);
        iter_bits(key).for_each(|(index, mask)| self.block[index] |= mask);
    }

    pub fn finish_filter(&mut self, output: &mut Vec<u8>) {
        self.write_blocks(self.block_count, output);
    }

    fn write_blocks(&mut self, end_index: u64, output: &mut Vec<u8>) {
        while self.block_index < end_index {
            output.extend_from_slice(&self.block[..BITMAP_BYTES]);
            output.extend(compute_checksum(&self.block));
            self.block = [0; BLOCK_BYTES];
            self.block_index += 1;
        }
    }
}
