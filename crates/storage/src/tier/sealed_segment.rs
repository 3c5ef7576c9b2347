//! The format of a sealed segment: consecutive blocks, which it indexes and verifies without any other object.
//!
//! ```text
//! segment = index | batches | headers | results | index
//! index   = size: u32 | version: u32 | Borsh list of (record key, length: u32, checksum) | checksum | size: u32
//! ```
//!
//! The batches are in the order of the log. Headers and results have sections of their own, since a peer that
//! catches up reads them separately, and since their certificates differ between nodes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use vatrena_types::{BlockHeader, Digest, Height};

use super::catalog::{Entry, SegmentRef, Target};
use super::remote_store::{FORMAT_VERSION, encode_value, hash_object};
use crate::{LogCursor, RecordKey, decode_checksummed};

/// Bounds the index of a segment of small records, which a reader loads whole.
pub(super) const MAX_RECORD_COUNT: usize = 1 << 15;
pub(super) const SIZE_BYTES: usize = size_of::<u32>();

type IndexEntry = (RecordKey, u32, u32);

/// A block as the staging files have it.
pub(super) struct EncodedBlock {
    pub header: BlockHeader,
    /// The header with its commit certificate.
    pub finalized_block: Bytes,
    pub results: Bytes,
    /// In the order of the log.
    pub batches: Vec<Bytes>,
}

#[derive(Default)]
struct Section {
    entries: Vec<IndexEntry>,
    bytes: Vec<u8>,
}

impl Section {
    fn append_record(&mut self, key: RecordKey, payload: &[u8]) {
        self.entries
            .push((key, payload.len() as u32, crc32_iscsi(payload)));
        self.bytes.extend_from_slice(payload);
    }
}

pub(super) struct SegmentBuilder {
    pub first_height: Height,
    /// The last appended block.
    last: Option<LogCursor>,
    sections: [Section; 3],
}

#[derive(Clone)]
pub(super) struct SealedSegment {
    pub first_height: Height,
    pub entry: Entry,
    pub name: String,
    pub contents: Bytes,
}

impl SegmentBuilder {
    pub fn new(first_height: Height) -> Self {
        Self {
            first_height,
            last: None,
            sections: Default::default(),
        }
    }

    pub fn get_next_height(&self) -> Height {
        self.last
            .as_ref()
            .map_or(self.first_height, |last| last.height + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    fn get_size_bytes(&self) -> u64 {
        (self.sections.iter())
            .map(|section| section.bytes.len() as u64)
            .sum()
    }

    /// Returns the mean size of the appended blocks, or `None` if there is none.
    pub fn compute_block_bytes(&self) -> Option<u64> {
        self.get_size_bytes()
            .checked_div(self.get_next_height() - self.first_height)
    }

    pub fn is_full(&self, segment_bytes: u64) -> bool {
        let record_count: usize = self
            .sections
            .iter()
            .map(|section| section.entries.len())
            .sum();
        self.get_size_bytes() >= segment_bytes || record_count >= MAX_RECORD_COUNT
    }

    pub fn append_block(&mut self, block: &EncodedBlock) {
        let height = block.header.height;
        assert_eq!(height, self.get_next_height());
        let [batches, headers, results] = &mut self.sections;
        for (position, payload) in block.header.iter_batches().zip(&block.batches) {
            batches.append_record(RecordKey::Batch(position), payload);
        }
        headers.append_record(RecordKey::Header(height), &block.finalized_block);
        results.append_record(RecordKey::Results(height), &block.results);
        self.last = Some(LogCursor::from(&block.header));
    }

    /// Returns the appended blocks, if there are any, and continues after them.
    pub fn finish_segment(&mut self) -> Option<SealedSegment> {
        let next_builder = Self::new(self.get_next_height());
        let Self {
            first_height,
            last,
            sections: [batches, headers, results],
        } = std::mem::replace(self, next_builder);
        let last = last?;
        let entries = encode_value(&[batches.entries, headers.entries, results.entries].concat());
        let size = (entries.len() as u32).to_le_bytes();
        let index = [&size[..], &entries, &size].concat();
        let segment = SegmentRef {
            first_height,
            last_height: last.height,
            index_bytes: index.len() as u32,
            index_digest: hash_object(&index),
            size_bytes: (2 * index.len()
                + batches.bytes.len()
                + headers.bytes.len()
                + results.bytes.len()) as u64,
        };
        Some(SealedSegment {
            first_height,
            name: segment.get_name(),
            contents: [
                &index[..],
                &batches.bytes,
                &headers.bytes,
                &results.bytes,
                &index,
            ]
            .concat()
            .into(),
            entry: Entry {
                last,
                target: Target::Segment(segment),
            },
        })
    }
}

/// The bytes and the checksum of each record of one segment.
#[derive(Debug)]
pub(super) struct SegmentIndex(BTreeMap<RecordKey, (Range<u64>, u32)>);

impl SegmentIndex {
    /// Returns `None` unless `bytes` has `digest`.
    pub fn decode(bytes: &[u8], digest: Digest) -> Option<Self> {
        let encoding =
            (hash_object(bytes) == digest).then(|| &bytes[SIZE_BYTES..bytes.len() - SIZE_BYTES])?;
        let entries: Vec<IndexEntry> =
            decode_checksummed(&"".into(), encoding, FORMAT_VERSION).ok()?;
        let mut end_offset = bytes.len() as u64;
        let locate_record = |(key, length, checksum)| {
            let offset = end_offset;
            end_offset += u64::from(length);
            (key, (offset..end_offset, checksum))
        };
        Some(Self(entries.into_iter().map(locate_record).collect()))
    }

    /// Returns the offset of the second index.
    pub fn get_end_offset(&self) -> u64 {
        let ends = self.0.values().map(|(range, _)| range.end);
        ends.max().unwrap_or(0)
    }

    pub fn get_record(&self, key: RecordKey) -> Option<(Range<u64>, u32)> {
        self.0.get(&key).cloned()
    }
}

/// Returns whether `contents` is `segment`, with every record and both indexes intact.
pub(super) fn verify_segment(segment: &SegmentRef, contents: &[u8]) -> bool {
    let get_bytes = |range: &Range<u64>| &contents[range.start as usize..range.end as usize];
    let [first_range, second_range] = &segment.list_index_ranges();
    contents.len() as u64 == segment.size_bytes
        && get_bytes(first_range) == get_bytes(second_range)
        && SegmentIndex::decode(get_bytes(first_range), segment.index_digest).is_some_and(|index| {
            index
                .0
                .values()
                .all(|(range, checksum)| crc32_iscsi(get_bytes(range)) == *checksum)
        })
}
