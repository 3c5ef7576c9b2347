//! The input of one connection, from socket to frames, in steps of bounded work.

use std::io::{BufRead, Read};

use crate::budget::ReceiveLimit;
use crate::config::MeshConfig;
use crate::decoder::{Decoded, Decoder};
use crate::error::ConnectionError;
use crate::record::RecordTracker;
use crate::socket::{Transport, check_read, ignore_would_block};

/// A key update has 27 bytes and an alert 24. A larger record without data could pack many messages.
const MAX_EMPTY_RECORD_BYTES: usize = 32;

/// Read buffers, which a connection holds only while it has unprocessed bytes.
pub(crate) struct BufferPool {
    buffer_bytes: usize,
    buffers: Vec<Vec<u8>>,
}

impl BufferPool {
    pub(crate) fn new(buffer_bytes: usize) -> Self {
        Self {
            buffer_bytes,
            buffers: Vec::new(),
        }
    }

    fn take_buffer(&mut self) -> Vec<u8> {
        (self.buffers.pop()).unwrap_or_else(|| vec![0; self.buffer_bytes])
    }
}

/// The result of one read, one TLS record, or the decoding of one frame or probe.
pub(crate) struct Step {
    pub(crate) cost_bytes: usize,
    pub(crate) decoded: Option<Decoded>,
}

pub(crate) struct Receiver {
    buffer: Vec<u8>,
    /// The part of `buffer` that TLS has not yet taken.
    unprocessed: std::ops::Range<usize>,
    records: RecordTracker,
    pub(crate) decoder: Decoder,
    /// Whether the cost of the last read still covers a frame.
    is_frame_prepaid: bool,
    /// Bytes read since the handshake.
    pub(crate) received_bytes: u64,
    /// A prefix of `received_bytes` whose frames have all been returned.
    pub(crate) handled_bytes: u64,
}

impl Receiver {
    pub(crate) fn new(config: &MeshConfig, records: RecordTracker) -> Self {
        Self {
            buffer: Vec::new(),
            unprocessed: 0..0,
            records,
            decoder: Decoder::new(
                config
                    .max_received_frame_bytes
                    .unwrap_or(config.max_frame_bytes),
                config.chain_id,
            ),
            is_frame_prepaid: false,
            received_bytes: 0,
            handled_bytes: 0,
        }
    }

    /// Advances the latest stage that has input. Returns `None` if none has, the socket included.
    pub(crate) fn run_step(
        &mut self,
        transport: &mut Transport,
        tls: &mut rustls::Connection,
        pool: &mut BufferPool,
    ) -> Result<Option<Step>, ConnectionError> {
        if let Some(step) = self.decode_plaintext(tls)? {
            return Ok(Some(step));
        }
        self.handled_bytes = self.received_bytes - self.unprocessed.len() as u64;
        if self.unprocessed.is_empty() {
            self.buffer = pool.take_buffer();
            self.unprocessed = 0..check_read(transport.read(&mut self.buffer))?.unwrap_or(0);
            self.received_bytes += self.unprocessed.len() as u64;
            if self.unprocessed.is_empty() {
                pool.buffers.push(std::mem::take(&mut self.buffer));
                return Ok(None);
            }
            self.is_frame_prepaid = true;
            return Ok(Some(Step {
                cost_bytes: ReceiveLimit::READ_COST_BYTES,
                decoded: None,
            }));
        }
        let cost_bytes = self.process_record(tls)?;
        transport.socket.count_record();
        if self.unprocessed.is_empty() {
            pool.buffers.push(std::mem::take(&mut self.buffer));
        }
        Ok(Some(Step {
            cost_bytes,
            decoded: None,
        }))
    }

    fn decode_plaintext(
        &mut self,
        tls: &mut rustls::Connection,
    ) -> Result<Option<Step>, ConnectionError> {
        let mut reader = tls.reader();
        let Some(mut plaintext) = ignore_would_block(reader.fill_buf())? else {
            return Ok(None);
        };
        let available_bytes = plaintext.len();
        if available_bytes == 0 {
            return Err(ConnectionError::ClosedByPeer);
        }
        let decoded = self.decoder.decode_next(&mut plaintext)?;
        let consumed_bytes = available_bytes - plaintext.len();
        reader.consume(consumed_bytes);
        let is_charged = decoded.is_some() && !std::mem::take(&mut self.is_frame_prepaid);
        Ok(Some(Step {
            cost_bytes: usize::from(is_charged) * ReceiveLimit::FRAME_COST_BYTES,
            decoded,
        }))
    }

    /// Passes the buffered bytes of one record to TLS. Returns their cost.
    fn process_record(&mut self, tls: &mut rustls::Connection) -> Result<usize, ConnectionError> {
        let mut input = &self.buffer[self.unprocessed.clone()];
        let record_bytes = self.records.transfer_record(&mut input, tls)?;
        let byte_count = self.unprocessed.len() - input.len();
        self.unprocessed.start += byte_count;
        let Some(record_bytes) = record_bytes else {
            return Ok(byte_count);
        };
        match tls.process_new_packets()?.plaintext_bytes_to_read() {
            0 if record_bytes > MAX_EMPTY_RECORD_BYTES => {
                Err(ConnectionError::EmptyRecord(record_bytes))
            }
            0 => Ok(byte_count + ReceiveLimit::EMPTY_RECORD_COST_BYTES),
            _ => Ok(byte_count + ReceiveLimit::RECORD_COST_BYTES),
        }
    }
}
