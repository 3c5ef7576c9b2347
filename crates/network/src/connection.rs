//! An authenticated connection: frames to TLS records and back.

use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::time::Instant;

use bytes::Bytes;

use crate::config::{MeshConfig, Plane};
use crate::decoder::{Decoded, Decoder};
use crate::error::ConnectionError;
use crate::frame::{ChunkHeader, Priority};
use crate::grant::{IssuedGrant, ReceivedGrant};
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
    pub(crate) issued_grant: IssuedGrant,
    pub(crate) received_grant: ReceivedGrant,
    /// Bytes read since the handshake.
    pub(crate) received_bytes: u64,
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
            issued_grant: IssuedGrant::default(),
            received_grant: ReceivedGrant::default(),
            received_bytes: 0,
            last_received_at: now,
            write_blocked_since: None,
        };
        // Frames may have arrived together with the end of the handshake.
        connection.decode_plaintext(shared)?;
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
        self.received_bytes += byte_count as u64;
        let mut records = &shared.read_buffer[..byte_count];
        while !records.is_empty() {
            check_read(self.tls.read_tls(&mut records))?;
            self.tls.process_new_packets()?;
            self.decode_plaintext(shared)?;
        }
        Ok(Some(byte_count))
    }

    fn decode_plaintext(&mut self, shared: &SharedState) -> Result<(), ConnectionError> {
        let (clock, plane) = (shared.clock, shared.config.plane);
        let mut reader = self.tls.reader();
        while let Some(mut plaintext) = ignore_would_block(reader.fill_buf())? {
            let byte_count = plaintext.len();
            if byte_count == 0 {
                return Err(ConnectionError::ClosedByPeer);
            }
            while let Some(decoded) = self.decoder.decode_next(&mut plaintext)? {
                match decoded {
                    Decoded::Frame(message) => self.received_frames.push_back(message),
                    Decoded::Probe(probe) => {
                        let now = Instant::now();
                        self.prober.handle_probe(probe, now, clock);
                        // A grant must not let a peer hold back control messages.
                        if plane == Plane::Bulk {
                            self.received_grant.set_rate(probe.grant, now);
                        }
                    }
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
    /// higher within the peer's grant, and writes them with one system call. Returns the frame
    /// bytes consumed.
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
        if self.prober.is_due(now, shared.config.probe_interval) || self.issued_grant.has_changed()
        {
            let grant = self.issued_grant.announce_rate();
            buffer.extend(ChunkHeader::Probe.encode());
            buffer.extend(
                self.prober
                    .create_probe(Instant::now(), shared.clock, grant)
                    .encode(),
            );
        }
        let mut writer = self.tls.writer();
        let mut result = Ok(());
        let mut write_piece = |piece: &[u8]| {
            if piece.len() < MAX_COPIED_BYTES {
                buffer.extend_from_slice(piece);
            } else if result.is_ok() {
                // Without a buffer limit, rustls accepts all bytes or fails.
                result = writer
                    .write_vectored(&[buffer, piece].map(IoSlice::new))
                    .map(drop);
                buffer.clear();
            }
        };
        let mut total_bytes = 0;
        for priority in Priority::ALL
            .into_iter()
            .filter(|&priority| priority <= lowest_priority)
        {
            let granted_bytes = self.received_grant.get_available_bytes(priority, now);
            let max_bytes = granted_bytes.min(budget_bytes.saturating_sub(total_bytes));
            let byte_count = self
                .send_queue
                .encode_chunks(priority, max_bytes, &mut write_piece);
            self.received_grant.consume_bytes(byte_count);
            total_bytes += byte_count;
        }
        result?;
        writer.write_all(buffer)?;
        self.write_records(now)?;
        Ok(total_bytes)
    }
}
