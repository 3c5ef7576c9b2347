//! An authenticated connection: frames to TLS records and back.

use std::io::{self, IoSlice, Write};
use std::time::{Duration, Instant};

use crate::clock::Clock;
use crate::config::{MeshConfig, Plane};
use crate::connector::Authenticated;
use crate::decoder::Decoded;
use crate::error::ConnectionError;
use crate::frame::{ChunkHeader, PRIORITY_COUNT, Priority};
use crate::grant::{FlowReport, IssuedGrant, ReceivedGrant};
use crate::link_budget::{Direction, LinkBudget};
use crate::probe::Prober;
use crate::receiver::{BufferPool, Receiver, Step};
use crate::send_queue::SendQueue;
use crate::socket::Transport;

/// Shorter pieces are concatenated before encryption, so that they share a TLS record.
const MAX_COPIED_BYTES: usize = 8 << 10;
/// The smallest read buffer.
const MIN_READ_BYTES: usize = 16 << 10;

/// The state that all connections of one mesh share.
pub(crate) struct SharedState {
    pub(crate) config: MeshConfig,
    pub(crate) clock: Clock,
    /// Whether a peer has reported a backlog since the grants were allocated.
    pub(crate) has_new_backlog: bool,
    read_buffers: BufferPool,
    write_buffer: Vec<u8>,
}

impl SharedState {
    pub(crate) fn new(config: MeshConfig, now: Instant) -> Self {
        let read_buffers = BufferPool::new(config.turn_budget_bytes.max(MIN_READ_BYTES));
        Self {
            config,
            clock: Clock::new(now),
            has_new_backlog: false,
            read_buffers,
            write_buffer: Vec::new(),
        }
    }

    pub(crate) fn get_link_budget(&self) -> &LinkBudget {
        self.config.usage_meter.get_link_budget()
    }

    fn charge_link_budget(&self, direction: Direction, byte_counts: [u64; PRIORITY_COUNT]) {
        if self.config.plane == Plane::Bulk {
            (self.get_link_budget()).charge_peers(direction, byte_counts.iter().sum());
        }
    }
}

pub(crate) struct Connection {
    pub(crate) transport: Transport,
    tls: Box<rustls::Connection>,
    pub(crate) send_queue: SendQueue,
    pub(crate) receiver: Receiver,
    pub(crate) prober: Prober,
    pub(crate) issued_grant: IssuedGrant,
    pub(crate) received_grant: ReceivedGrant,
    /// Whether the socket is registered for input.
    pub(crate) is_read_interest_set: bool,
    pub(crate) last_received_at: Instant,
    /// Set while output waits for the socket.
    pub(crate) write_blocked_since: Option<Instant>,
    pub(crate) period_start: PeriodStart,
    /// The cost of the input that was handled since `period_start`.
    pub(crate) period_cost_bytes: u64,
    /// The count of received segments at the last start of a period with a nearly empty socket.
    pub(crate) drained_segment_count: u32,
}

/// The counters of a connection at the start of an [`InputPeriod`](crate::window_risk::InputPeriod).
#[derive(Clone, Copy, Default)]
pub(crate) struct PeriodStart {
    pub(crate) received_bytes: u64,
    pub(crate) segment_count: u32,
}

impl Connection {
    pub(crate) fn new(authenticated: Authenticated, now: Instant, shared: &SharedState) -> Self {
        let (mut transport, mut tls, records) = authenticated.into_parts();
        // `write_frames` encrypts only when no record is pending, which bounds the buffer.
        tls.set_buffer_limit(None);
        if let Some(link) = &mut transport.link {
            link.handle_established(now);
        }
        Self {
            transport,
            tls,
            send_queue: SendQueue::new(shared.config.queue_capacity_bytes, shared.config.chain_id),
            receiver: Receiver::new(&shared.config, records),
            prober: Prober::default(),
            issued_grant: IssuedGrant::default(),
            received_grant: ReceivedGrant::new(shared.clock),
            is_read_interest_set: true,
            last_received_at: now,
            write_blocked_since: None,
            period_start: PeriodStart::default(),
            period_cost_bytes: 0,
            drained_segment_count: 0,
        }
    }

    /// Runs one step of the [`Receiver`], and handles a probe that it yields.
    pub(crate) fn run_receive_step(
        &mut self,
        now: Instant,
        shared: &mut SharedState,
    ) -> Result<Option<Step>, ConnectionError> {
        let pool = &mut shared.read_buffers;
        let Some(step) = self
            .receiver
            .run_step(&mut self.transport, &mut self.tls, pool)?
        else {
            return Ok(None);
        };
        self.last_received_at = now;
        if let Some(Decoded::Probe(probe)) = step.decoded {
            let now = Instant::now();
            self.prober.handle_probe(probe, now, shared.clock);
            // A grant must not let a peer hold back control messages.
            if shared.config.plane == Plane::Bulk {
                self.received_grant.set_rates(probe.flow.grant, now);
                shared.has_new_backlog |= self.issued_grant.record_backlog(probe.flow.has_backlog);
            }
        }
        Ok(Some(step))
    }

    /// Accounts for the frame bytes that were decoded since the previous call, and returns their sum.
    pub(crate) fn record_received_bytes(&mut self, shared: &SharedState) -> u64 {
        let byte_counts = std::mem::take(&mut self.receiver.decoder.new_bytes);
        self.issued_grant.record_bytes(byte_counts);
        shared.config.usage_meter.record_received_bytes(byte_counts);
        shared.charge_link_budget(Direction::Ingress, byte_counts);
        byte_counts.iter().sum()
    }

    /// Returns the count of bytes that have reached this host, or the maximum if the stream has ended.
    pub(crate) fn get_arrived_bytes(&self) -> u64 {
        (self.transport.get_unread_bytes()).map_or(u64::MAX, |byte_count| {
            self.receiver.received_bytes + byte_count
        })
    }

    /// Writes pending records. Returns whether the socket accepted all of them.
    pub(crate) fn write_records(&mut self, now: Instant) -> io::Result<bool> {
        let is_complete = self.transport.write_records(&mut self.tls)?;
        self.write_blocked_since = (!is_complete).then(|| self.write_blocked_since.unwrap_or(now));
        Ok(is_complete)
    }

    /// Encrypts about `budget_bytes` of frames of `lowest_priority` or higher within the peer's grant
    /// and TCP window, and a probe if one is due, and writes them with one system call. Returns the frame bytes
    /// consumed of each priority.
    pub(crate) fn write_frames(
        &mut self,
        now: Instant,
        lowest_priority: Priority,
        mut budget_bytes: usize,
        shared: &mut SharedState,
    ) -> io::Result<[u64; PRIORITY_COUNT]> {
        let mut byte_counts = [0; PRIORITY_COUNT];
        let blocked_since = self.write_blocked_since;
        if !self.write_records(now)? {
            return Ok(byte_counts);
        }
        if shared.config.plane == Plane::Bulk && self.send_queue.get_next_priority().is_some() {
            let Some(window_bytes) = self.transport.read_send_window()? else {
                self.write_blocked_since = blocked_since.or(Some(now));
                return Ok(byte_counts);
            };
            budget_bytes = budget_bytes.min(window_bytes);
        }
        let buffer = &mut shared.write_buffer;
        buffer.clear();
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
        let mut remaining_bytes = budget_bytes;
        for &priority in &Priority::ALL[..=lowest_priority as usize] {
            let pacer = &mut self.received_grant.pacer;
            let max_bytes =
                remaining_bytes.min(pacer.get_available_bytes(priority, now, Duration::ZERO));
            let byte_count = self
                .send_queue
                .encode_chunks(priority, max_bytes, &mut write_piece);
            pacer.consume_bytes(priority, now, byte_count as u64);
            byte_counts[priority as usize] = byte_count as u64;
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        }
        result?;
        if self.received_grant.update_backlog(&self.send_queue, now)
            || self.prober.is_due(now, shared.config.probe_interval)
            || (shared.config.plane == Plane::Bulk && self.issued_grant.is_urgent(true))
        {
            let flow = FlowReport {
                grant: self.issued_grant.announce_rates(),
                has_backlog: self.received_grant.get_backlog_flags(),
            };
            buffer.extend(ChunkHeader::Probe.encode());
            buffer.extend(
                self.prober
                    .create_probe(Instant::now(), shared.clock, flow)
                    .encode(),
            );
        }
        writer.write_all(buffer)?;
        self.write_records(now)?;
        shared.config.usage_meter.record_sent_bytes(byte_counts);
        shared.charge_link_budget(Direction::Egress, byte_counts);
        Ok(byte_counts)
    }
}
