//! An upper bound on the memory that h2's HPACK table keeps allocated.
//!
//! h2 copies ordinary headers, but keeps a pseudo-header such as `:path` as a slice of its read buffer.
//! This follows the insertions into the table (RFC 7541), without decoding any string.

use std::{collections::VecDeque, io};

use super::{CONTINUATION, FRAME_HEADER_BYTES, FrameHeader, HEADERS};

const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

/// Four times the limit on a decoded header list.
const MAX_BLOCK_BYTES: usize = 16 << 10;
/// The table has 4,096 bytes, and an entry counts at least 32.
const MAX_ENTRY_COUNT: u64 = 128;
const LAST_STATIC_PSEUDO_INDEX: usize = 14;
const FIRST_DYNAMIC_INDEX: usize = 62;
/// The seven bits of `:` in the Huffman code.
const HUFFMAN_COLON: u8 = 0x5c;
/// h2's read buffer has the first size, and doubles for a frame that does not fit.
const MIN_READ_BUFFER_BYTES: usize = 8 << 10;
const MAX_READ_BUFFER_BYTES: usize = 32 << 10;
/// Covers the copies of a header block here and in h2, and its strings after Huffman decoding.
const BLOCK_EXPANSION_FACTOR: usize = 4;

#[derive(Default)]
pub(super) struct HeaderTable {
    /// The `HEADERS` or `CONTINUATION` frame that is being read, and its offset in `block`.
    frame: Option<(FrameHeader, usize)>,
    block: Option<Vec<u8>>,
    largest_frame_bytes: usize,
    input_bytes: usize,
    insertion_count: u64,
    /// Bit `i` is set if the entry before the last `i` insertions is a pseudo-header.
    pseudo_header_flags: u128,
    /// For each block that may still have a pseudo-header in the table: `insertion_count` after it, and
    /// the bytes that it keeps allocated.
    retaining_blocks: VecDeque<(u64, usize)>,
    table_bytes: usize,
}

impl HeaderTable {
    /// One read buffer is part of the fixed cost of a connection.
    pub fn get_retained_bytes(&self) -> usize {
        let block_bytes = self.block.as_ref().map_or(0, Vec::capacity);
        // Blocks that arrive together share a buffer, so the input is a second bound.
        let max_table_bytes = BLOCK_EXPANSION_FACTOR * self.input_bytes;
        self.table_bytes
            .saturating_sub(MIN_READ_BUFFER_BYTES)
            .min(max_table_bytes)
            + BLOCK_EXPANSION_FACTOR * block_bytes
    }

    pub fn has_partial_block(&self) -> bool {
        self.block.is_some()
    }

    pub fn begin_frame(&mut self, header: FrameHeader) -> io::Result<()> {
        self.input_bytes += FRAME_HEADER_BYTES + header.payload_bytes;
        self.largest_frame_bytes = self.largest_frame_bytes.max(header.payload_bytes);
        if matches!(header.kind, HEADERS | CONTINUATION) {
            let block = self.block.get_or_insert_default();
            let block_bytes = block.len() + header.payload_bytes;
            if block_bytes > MAX_BLOCK_BYTES {
                return Err(io::Error::other(format!(
                    "a header block has {block_bytes} bytes, expected at most {MAX_BLOCK_BYTES}"
                )));
            }
            block.reserve_exact(header.payload_bytes);
            self.frame = Some((header, block.len()));
        }
        Ok(())
    }

    pub fn add_payload(&mut self, bytes: &[u8]) {
        if let (Some(_), Some(block)) = (self.frame, &mut self.block) {
            block.extend_from_slice(bytes);
        }
    }

    /// h2 closes the connection for a malformed frame or block, so those need no exact treatment.
    pub fn end_frame(&mut self) {
        let Some((header, offset)) = self.frame.take() else {
            return;
        };
        let mut block = self.block.take().unwrap_or_default();
        if header.kind == HEADERS {
            let [is_padded, has_priority] = [PADDED, PRIORITY].map(|flag| header.flags & flag != 0);
            let padding_bytes = block
                .get(offset)
                .filter(|_| is_padded)
                .map_or(0, |&length| length.into());
            block.truncate(block.len().saturating_sub(padding_bytes));
            let prefix_bytes = usize::from(is_padded) + usize::from(has_priority) * PRIORITY_BYTES;
            block.drain(..prefix_bytes.min(block.len()));
        }
        if header.flags & END_HEADERS == 0 {
            self.block = Some(block);
        } else {
            self.record_block(&block);
        }
    }

    fn record_block(&mut self, block: &[u8]) {
        let (mut remainder, mut has_pseudo_header) = (block, false);
        while let Some(is_pseudo_header) = self.parse_field(&mut remainder) {
            has_pseudo_header |= is_pseudo_header;
        }
        if has_pseudo_header {
            let buffer_bytes =
                (4 * self.largest_frame_bytes).clamp(MIN_READ_BUFFER_BYTES, MAX_READ_BUFFER_BYTES);
            let retained_bytes = buffer_bytes + BLOCK_EXPANSION_FACTOR * block.len();
            self.retaining_blocks
                .push_back((self.insertion_count, retained_bytes));
            self.table_bytes += retained_bytes;
        }
        let is_evicted =
            |(count, _): &mut (u64, usize)| *count + MAX_ENTRY_COUNT <= self.insertion_count;
        while let Some((_, retained_bytes)) = self.retaining_blocks.pop_front_if(is_evicted) {
            self.table_bytes -= retained_bytes;
        }
    }

    /// Advances over one field, and returns whether it inserts a pseudo-header.
    fn parse_field(&mut self, input: &mut &[u8]) -> Option<bool> {
        let (prefix_bits, is_inserted) = match input.first()? {
            0x80.. => return parse_integer(input, 7).map(|_| false),
            0x40.. => (6, true),
            0x20.. => return parse_integer(input, 5).map(|_| false),
            _ => (4, false),
        };
        let is_pseudo_header = match parse_integer(input, prefix_bits)? {
            0 => match parse_string(input)? {
                (true, name) => name.first().is_some_and(|byte| byte >> 1 == HUFFMAN_COLON),
                (false, name) => name.starts_with(b":"),
            },
            index @ FIRST_DYNAMIC_INDEX.. => {
                let age = u32::try_from(index - FIRST_DYNAMIC_INDEX).ok()?;
                self.pseudo_header_flags.checked_shr(age)? & 1 == 1
            }
            index => index <= LAST_STATIC_PSEUDO_INDEX,
        };
        parse_string(input)?;
        if is_inserted {
            self.insertion_count += 1;
            self.pseudo_header_flags = self.pseudo_header_flags << 1 | u128::from(is_pseudo_header);
        }
        Some(is_inserted && is_pseudo_header)
    }
}

fn parse_integer(input: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = usize::from(*input.split_off_first()?) & mask;
    if value < mask {
        return Some(value);
    }
    for shift in (0..35).step_by(7) {
        let byte = *input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Returns whether the string is Huffman-coded, and its bytes.
fn parse_string<'a>(input: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let is_huffman_coded = *input.first()? >= 0x80;
    let length = parse_integer(input, 7)?;
    Some((is_huffman_coded, input.split_off(..length)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_frame(table: &mut HeaderTable, kind: u8, flags: u8, payload: &[u8]) {
        let payload_bytes = payload.len();
        table
            .begin_frame(FrameHeader {
                payload_bytes,
                kind,
                flags,
            })
            .unwrap();
        table.add_payload(payload);
        table.end_frame();
    }

    #[test]
    fn every_encoding_of_an_inserted_pseudo_header_is_charged_until_its_eviction() {
        let mut table = HeaderTable::default();
        // A static, a dynamic, a plain and a Huffman-coded name.
        let fields: [&[u8]; 4] = [
            b"\x44\x01/",
            b"\x7e\x01/",
            b"\x40\x05:path\x01/",
            b"\x40\x84\xb9\x58\xd3\x3f\x01/",
        ];
        for field in fields {
            add_frame(&mut table, HEADERS, END_HEADERS, field);
        }
        add_frame(
            &mut table,
            HEADERS,
            PADDED | PRIORITY,
            b"\x02\0\0\0\0\0\x83\x44\0\0",
        );
        add_frame(&mut table, CONTINUATION, END_HEADERS, b"\x01/");
        assert_eq!(table.retaining_blocks.len(), 5);
        assert!(table.get_retained_bytes() < MIN_READ_BUFFER_BYTES);
        add_frame(
            &mut table,
            super::super::DATA,
            0,
            &[0; 4 * MIN_READ_BUFFER_BYTES],
        );
        assert!(table.get_retained_bytes() >= 4 * MIN_READ_BUFFER_BYTES);

        for _ in 0..MAX_ENTRY_COUNT {
            // `:path` without indexing, and an ordinary header with it.
            add_frame(
                &mut table,
                HEADERS,
                END_HEADERS,
                b"\x83\x04\x01/\x40\x01a\x01b",
            );
        }
        assert_eq!(table.get_retained_bytes(), 0);
    }
}
