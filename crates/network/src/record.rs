//! The boundaries of TLS records, so that each record is processed and charged separately.

use crate::error::ConnectionError;
use crate::socket::check_read;

const HEADER_BYTES: usize = 5;

/// Follows the length fields of a TLS stream (RFC 8446, section 5.1).
#[derive(Default)]
pub(crate) struct RecordTracker {
    header: [u8; HEADER_BYTES],
    /// The bytes of the current record that have passed, including its header.
    passed_bytes: usize,
}

impl RecordTracker {
    /// Moves `input` into `tls`, up to the end of the current record. Returns the size of the record
    /// if it has ended.
    pub(crate) fn transfer_record(
        &mut self,
        input: &mut &[u8],
        tls: &mut rustls::Connection,
    ) -> Result<Option<usize>, ConnectionError> {
        let (byte_count, record_bytes) = self.advance(input);
        let mut part;
        (part, *input) = input.split_at(byte_count);
        while !part.is_empty() {
            check_read(tls.read_tls(&mut part))?;
        }
        Ok(record_bytes)
    }

    /// Advances over `input` up to the end of the current record. Returns the count of bytes passed,
    /// and the size of the record if it has ended.
    fn advance(&mut self, input: &[u8]) -> (usize, Option<usize>) {
        let missing_header = self.header.iter_mut().skip(self.passed_bytes);
        missing_header
            .zip(input)
            .for_each(|(slot, byte)| *slot = *byte);
        let record_bytes = match self.passed_bytes + input.len() {
            ..HEADER_BYTES => usize::MAX,
            _ => HEADER_BYTES + usize::from(u16::from_be_bytes([self.header[3], self.header[4]])),
        };
        let byte_count = input.len().min(record_bytes - self.passed_bytes);
        self.passed_bytes = (self.passed_bytes + byte_count) % record_bytes;
        let has_ended = byte_count > 0 && self.passed_bytes == 0;
        (byte_count, has_ended.then_some(record_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_sizes_do_not_depend_on_the_read_size() {
        let encode = |length: u16| {
            [
                &[23, 3, 3],
                &length.to_be_bytes()[..],
                &vec![9; length.into()],
            ]
            .concat()
        };
        let stream = [0, 1, 300, 0].map(encode).concat();
        for read_bytes in 1..=stream.len() {
            let (mut tracker, mut sizes) = (RecordTracker::default(), Vec::new());
            for mut input in stream.chunks(read_bytes) {
                while !input.is_empty() {
                    let (byte_count, record_bytes) = tracker.advance(input);
                    sizes.extend(record_bytes);
                    input = &input[byte_count..];
                }
            }
            assert_eq!(sizes, [5, 6, 305, 5]);
        }
    }
}
