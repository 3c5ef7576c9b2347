//! The encoding of chunks. A batch goes to most peers, so its chunks are packed once for all of them.

use std::collections::VecDeque;
use std::ops::Range;

use memchr::memmem::Finder;
use vatrena_types::Digest;

use crate::frame::{ChunkHeader, Frame, MIN_RUN_BYTES, Priority};

/// Covers a batch of 256 KiB, and those that are relayed while its copies are written.
const CACHED_CHUNK_COUNT: usize = 16;
/// A smaller frame is encoded faster than it is found in the cache.
const MIN_CACHED_FRAME_BYTES: usize = 4 << 10;

struct CachedChunk {
    priority: Priority,
    /// Keeps the body allocated, so that its address identifies its content.
    frame: Frame,
    range: Range<usize>,
    encoded_bytes: Vec<u8>,
}

pub(crate) struct ChunkEncoder {
    chain_id_finder: Finder<'static>,
    /// Newest first.
    cache: VecDeque<CachedChunk>,
    uncached_bytes: Vec<u8>,
}

impl ChunkEncoder {
    pub(crate) fn new(chain_id: Digest) -> Self {
        Self {
            chain_id_finder: Finder::new(&chain_id.0).into_owned(),
            cache: VecDeque::new(),
            uncached_bytes: Vec::new(),
        }
    }

    /// Returns the chunk, with its header, that carries `range` of `frame`.
    pub(crate) fn encode_chunk(
        &mut self,
        priority: Priority,
        frame: &Frame,
        range: Range<usize>,
    ) -> &[u8] {
        let finder = &self.chain_id_finder;
        if frame.get_size_bytes() < MIN_CACHED_FRAME_BYTES {
            write_chunk(finder, priority, frame, range, &mut self.uncached_bytes);
            return &self.uncached_bytes;
        }
        let is_same_chunk = |chunk: &CachedChunk| {
            std::ptr::eq(&chunk.frame.body[..], &frame.body[..])
                && (chunk.priority, &chunk.range) == (priority, &range)
                && chunk.frame.head == frame.head
        };
        if let Some(index) = self.cache.iter().position(is_same_chunk) {
            return &self.cache[index].encoded_bytes;
        }
        let is_full = self.cache.len() == CACHED_CHUNK_COUNT;
        let oldest = self.cache.pop_back_if(|_| is_full);
        let mut encoded_bytes = oldest.map_or_else(Vec::new, |chunk| chunk.encoded_bytes);
        write_chunk(finder, priority, frame, range.clone(), &mut encoded_bytes);
        self.cache.push_front(CachedChunk {
            priority,
            frame: frame.clone(),
            range,
            encoded_bytes,
        });
        &self.cache[0].encoded_bytes
    }
}

/// Replaces the content of `output` with the chunk that carries the bytes `start..end` of `frame`.
fn write_chunk(
    chain_id_finder: &Finder<'_>,
    priority: Priority,
    frame: &Frame,
    Range { start, end }: Range<usize>,
    output: &mut Vec<u8>,
) {
    let head_bytes = frame.head.len();
    let mut head = &frame.head[start.min(head_bytes)..end.min(head_bytes)];
    let mut body = &frame.body[start.saturating_sub(head_bytes)..end.saturating_sub(head_bytes)];
    let find_chain_id =
        |bytes: &[u8]| Some(MIN_RUN_BYTES + chain_id_finder.find(bytes.get(MIN_RUN_BYTES..)?)?);
    let mut run_end = find_chain_id(body);
    let is_packed = run_end.is_some();
    let header = match start {
        0 => ChunkHeader::Start {
            priority,
            frame_bytes: frame.get_size_bytes(),
            is_packed,
        },
        _ => ChunkHeader::Continuation {
            priority,
            is_packed,
        },
    };
    output.clear();
    output.extend(header.encode());
    loop {
        let run = &body[..run_end.unwrap_or(body.len())];
        if is_packed {
            output.extend(((head.len() + run.len()) as u16).to_le_bytes());
        }
        output.extend_from_slice(std::mem::take(&mut head));
        output.extend_from_slice(run);
        if run_end.is_none() {
            return;
        }
        body = &body[run.len() + size_of::<Digest>()..];
        run_end = find_chain_id(body);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn chunk_does_not_depend_on_the_previous_ones() {
        let create_body = |byte| Bytes::from([[byte; 3_000], [0; 3_000]].concat());
        let (shared_body, mut encoder) = (create_body(1), ChunkEncoder::new(Digest::ZERO));
        for index in 2..3 * CACHED_CHUNK_COUNT as u8 {
            for (priority, head, body, range) in [
                (Priority::Live, "a", shared_body.clone(), 0..5_000),
                (Priority::Live, "b", shared_body.clone(), 0..5_000),
                (Priority::Repair, "a", shared_body.clone(), 0..5_000),
                (Priority::Live, "a", shared_body.clone(), 5_000..6_001),
                (Priority::Live, "a", shared_body.slice(..5_999), 0..5_000),
                (Priority::Live, "a", create_body(index), 0..5_000),
            ] {
                let frame = Frame {
                    head: head.into(),
                    body,
                };
                let mut new_encoder = ChunkEncoder::new(Digest::ZERO);
                let expected = new_encoder.encode_chunk(priority, &frame, range.clone());
                assert!(encoder.encode_chunk(priority, &frame, range) == expected);
            }
        }
    }
}
