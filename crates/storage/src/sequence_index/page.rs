//! The fixed-size, checksummed page of a run file.
//!
//! A page holds a CRC-32C, an entry count and the entries in ascending key order. Each entry is four
//! variable-length integers, coded as differences from the previous entry of the same page.

use crc_fast::crc32_iscsi;

use vatrena_types::Height;

use super::{Entry, Key, Position};

pub const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 2;
/// One 32-bit and three 64-bit variable-length integers.
const MAX_ENTRY_BYTES: usize = 5 + 3 * 10;

/// Encodes entries into one page at a time.
pub(super) struct PageEncoder {
    bytes: Vec<u8>,
    entry_count: u16,
    previous: Entry,
}

impl PageEncoder {
    pub fn new() -> Self {
        Self {
            bytes: vec![0; HEADER_BYTES],
            entry_count: 0,
            previous: Entry::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() + MAX_ENTRY_BYTES > PAGE_BYTES
    }

    /// Appends `entry`, whose key must not be lower than the previous key, to a page that is not full.
    pub fn push_entry(&mut self, entry: Entry) {
        let Entry { key, position } = entry;
        let high_delta = key.high - self.previous.key.high;
        let low_base = if high_delta == 0 {
            self.previous.key.low
        } else {
            0
        };
        let height_delta = position
            .height
            .0
            .wrapping_sub(self.previous.position.height.0) as i64;
        self.write_integer(high_delta);
        self.write_integer(key.low - low_base);
        self.write_integer(((height_delta << 1) ^ (height_delta >> 63)) as u64);
        self.write_integer(position.ordinal.into());
        self.entry_count += 1;
        self.previous = entry;
    }

    /// Returns the padded page and starts an empty one.
    pub fn take_page(&mut self) -> Vec<u8> {
        let Self {
            mut bytes,
            entry_count,
            ..
        } = std::mem::replace(self, Self::new());
        bytes.resize(PAGE_BYTES, 0);
        bytes[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(&entry_count.to_le_bytes());
        let checksum = crc32_iscsi(&bytes[CHECKSUM_BYTES..]);
        bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    fn write_integer(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.bytes.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.bytes.push(value as u8);
    }
}

/// Returns the entries of `page`, or `None` if the page is corrupt or empty.
pub fn decode_page(page: &[u8; PAGE_BYTES]) -> Option<Vec<Entry>> {
    let (checksum, covered) = page.split_first_chunk::<CHECKSUM_BYTES>()?;
    if u32::from_le_bytes(*checksum) != crc32_iscsi(covered) {
        return None;
    }
    let (entry_count, mut input) = covered.split_first_chunk::<2>()?;
    let entry_count = usize::from(u16::from_le_bytes(*entry_count));
    let mut entries = Vec::with_capacity(entry_count);
    let mut previous = Entry::default();
    for _ in 0..entry_count {
        let high_delta = read_integer(&mut input)?;
        let low_base = if high_delta == 0 { previous.key.low } else { 0 };
        let low = low_base.checked_add(read_integer(&mut input)?)?;
        let zigzag = read_integer(&mut input)?;
        let height_delta = (zigzag >> 1) ^ (zigzag & 1).wrapping_neg();
        previous = Entry {
            key: Key {
                high: previous.key.high.checked_add(high_delta)?,
                low,
            },
            position: Position {
                height: Height(previous.position.height.0.wrapping_add(height_delta)),
                ordinal: u32::try_from(read_integer(&mut input)?).ok()?,
            },
        };
        entries.push(previous);
    }
    (!entries.is_empty()).then_some(entries)
}

fn read_integer(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    let mut shift = 0;
    while shift < u64::BITS {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
    None
}
