//! An authenticated connection: frames to TLS records and back.

use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::time::Instant;

use bytes::Bytes;

use crate::config::MeshConfig;
use crate::decoder::{Decoded, Decoder};
use crate::error::ConnectionError;
use crate::frame::{ChunkHeader, Priority};
use crate::handshake::{Authenticated, check_read};
use crate::probe::{Clock, Prober};
use crate::send_queue::SendQueue;
use crate::socket::{Transport, ignore_would_block};

/// Shorter pieces are concatenated before encryption, so that they share a TLS record.
const MAX_COPIED_BYTES: usize = 8 << 10;

/// The state that all connections of one mesh share.
pub(crate) struct SharedState {
    pub(crate) config: MeshConfig,
    pub(crate) clock: Clock,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
}

impl SharedState {
    pub(crate) fn new(config: MeshConfig, now: Instant) -> Self {
        let read_buffer = vec![0; config.read_budget_bytes];
        Self {
            config,
            clock: Clock::new(now),
            read_buffer,
            write_buffer: Vec::new(),
        }
    }
}

pub(crate) struct Connection {
    pub(crate) transport: Transport,
    tls: Box<rustls::Connection>,
    pub(crate) send_queue: SendQueue,
    decoder: Decoder,
    /// Decoded frames that await delivery. The socket is read only while this is empty.
    pub(crate) received_frames: VecDeque<Bytes>,
    pub(crate) prober: Prober,
    pub(crate) last_received_at: Instant,
    /// Set while encrypted bytes wait for the socket.
    pub(crate) write_blocked_since: Option<Instant>,
}

impl Connection {
    pub(crate) fn new(
        authenticated: Authenticated,
        now: Instant,
        shared: &SharedState,
    ) -> Result<Self, ConnectionError> {
        let Authenticated {
            mut transport,
            mut tls,
            ..
        } = authenticated;
        // `write_frames` encrypts only when no record is pending, which bounds the buffer.
        tls.set_buffer_limit(None);
        if let Some(link) = &mut transport.link {
            link.handle_established(now);
        }
        let mut connection = Self {
            transport,
            tls,
            send_queue: SendQueue::new(shared.config.queue_capacity_bytes),
            decoder: Decoder::new(shared.config.max_frame_bytes),
            received_frames: VecDeque::new(),
            prober: Prober::default(),
            last_received_at: now,
            write_blocked_since: None,
        };
        // Frames may have arrived together with the end of the handshake.
        connection.decode_plaintext(shared.clock)?;
        Ok(connection)
    }

    /// Reads once, up to `max_bytes`. Returns the byte count, or `None` if the socket is drained.
    pub(crate) fn read_frames(
        &mut self,
        now: Instant,
        max_bytes: usize,
        shared: &mut SharedState,
    ) -> Result<Option<usize>, ConnectionError> {
        let buffer = &mut shared.read_buffer[..max_bytes];
        let Some(byte_count) = check_read(self.transport.read(buffer))? else {
            return Ok(None);
        };
        self.last_received_at = now;
        let mut records = &shared.read_buffer[..byte_count];
        while !records.is_empty() {
            check_read(self.tls.read_tls(&mut records))?;
            self.tls.process_new_packets()?;
            self.decode_plaintext(shared.clock)?;
        }
        Ok(Some(byte_count))
    }

    fn decode_plaintext(&mut self, clock: Clock) -> Result<(), ConnectionError> {
        let mut reader = self.tls.reader();
        while let Some(mut plaintext) = ignore_would_block(reader.fill_buf())? {
            let byte_count = plaintext.len();
            if byte_count == 0 {
                return Err(ConnectionError::ClosedByPeer);
            }
            while let Some(decoded) = self.decoder.decode_next(&mut plaintext)? {
                match decoded {
                    Decoded::Frame(message) => self.received_frames.push_back(message),
                    Decoded::Probe(probe) => self.prober.handle_probe(probe, Instant::now(), clock),
                }
            }
            reader.consume(byte_count);
        }
        Ok(())
    }

    /// Writes pending records. Returns whether the socket accepted all of them.
    pub(crate) fn write_records(&mut self, now: Instant) -> io::Result<bool> {
        let is_complete = self.transport.write_records(&mut self.tls)?;
        self.write_blocked_since = (!is_complete).then(|| self.write_blocked_since.unwrap_or(now));
        Ok(is_complete)
    }

    /// Encrypts a probe if one is due, and about `budget_bytes` of frames of `lowest_priority` or
    /// higher, and writes them with one system call. Returns the frame bytes consumed.
    pub(crate) fn write_frames(
        &mut self,
        now: Instant,
        lowest_priority: Priority,
        budget_bytes: usize,
        shared: &mut SharedState,
    ) -> io::Result<usize> {
        if !self.write_records(now)? {
            return Ok(0);
        }
        let buffer = &mut shared.write_buffer;
        buffer.clear();
        if self.prober.is_due(now, shared.config.probe_interval) {
            buffer.extend(ChunkHeader::Probe.encode());
            buffer.extend(
                self.prober
                    .create_probe(Instant::now(), shared.clock)
                    .encode(),
            );
        }
        let mut writer = self.tls.writer();
        let mut result = Ok(());
        let byte_count = self
            .send_queue
            .encode_chunks(lowest_priority, budget_bytes, |piece| {
                if piece.len() < MAX_COPIED_BYTES {
                    buffer.extend_from_slice(piece);
                } else if result.is_ok() {
                    // Without a buffer limit, rustls accepts all bytes or fails.
                    result = writer
                        .write_vectored(&[buffer, piece].map(IoSlice::new))
                        .map(drop);
                    buffer.clear();
                }
            });
        result?;
        writer.write_all(buffer)?;
        self.write_records(now)?;
        Ok(byte_count)
    }
}
