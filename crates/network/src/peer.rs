//! The state of one peer that outlives its connections.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Interest, Registry, Token};

use crate::budget::{ReceiveBudget, ReceiveLimit};
use crate::config::{MeshConfig, Plane};
use crate::connection::{Connection, PeriodStart, SharedState};
use crate::decoder::Decoded;
use crate::error::ConnectionError;
use crate::frame::Priority;
use crate::socket::SOCKET_INTEREST;
use crate::window_risk::{
    InputPeriod, LARGE_PAGE_BYTES, WindowState, can_fill_between_polls, has_oversized_packets,
    is_nearly_empty, is_nearly_full,
};

/// Added to the wait of a throttled peer, so that it causes few wake-ups.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(5);

/// Counters of one peer since the mesh was created.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// TCP payload bytes, including TLS overhead.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub connection_count: u64,
    /// The transport version that the last connection has negotiated.
    pub transport_version: Option<u8>,
    /// Authenticated connections that were refused because the key was in use. A growing count
    /// means that two processes hold the peer's key.
    pub duplicate_count: u64,
    /// Why the last connection or dial attempt ended.
    pub last_error: Option<String>,
    /// Whether `last_error` is a timeout. A peer whose process has ended closes or refuses instead.
    pub has_timed_out: bool,
}

impl PeerStatistics {
    pub(crate) fn record_error(&mut self, error: &ConnectionError) {
        (self.last_error, self.has_timed_out) = (Some(error.to_string()), error.is_timeout());
    }
}

/// The outcome of reading from one peer.
#[derive(Default)]
pub(crate) struct Turn {
    cost_bytes: usize,
    /// The cost of the delivered frames, whichever turn read them.
    delivered_bytes: usize,
    frame_count: usize,
    /// False if the input is drained, or the peer is throttled or paused.
    pub(crate) has_more_input: bool,
}

impl Turn {
    /// Returns the share of the poll budget. A frame counts even if an earlier turn paid for it.
    pub(crate) fn get_work_bytes(&self) -> usize {
        self.cost_bytes.max(self.delivered_bytes)
    }
}

#[derive(Default)]
pub(crate) struct Peer {
    pub(crate) connection: Option<Connection>,
    /// Excludes the bytes of the current connection.
    pub(crate) statistics: PeerStatistics,
    receive_budget: Option<ReceiveBudget>,
    /// Set when `receive_budget` is exhausted or the grant is exceeded: the time at which reading resumes.
    throttled_until: Option<Instant>,
    pub(crate) is_receive_paused: bool,
    /// Whether the peer's host ended the last connection.
    pub(crate) is_closed_by_peer: bool,
    /// The round trip of the last connection and the age of that estimate, when the mesh closed it.
    pub(crate) estimate_at_closure: Option<(Duration, Duration)>,
    /// When lazily sent frames must be written, or the peer's grant allows the next write.
    pub(crate) write_deadline: Option<Instant>,
}

impl Peer {
    pub(crate) fn set_receive_limit(
        &mut self,
        limit: Option<ReceiveLimit>,
        shared: &SharedState,
        now: Instant,
    ) {
        let previous = self.receive_budget.take();
        self.receive_budget = limit.map(|limit| {
            ReceiveBudget::new(
                limit,
                shared.config.idle_timeout,
                previous,
                shared.clock,
                now,
            )
        });
        self.throttled_until = None;
    }

    /// Applies the burst cap, given that no input was waiting at `idle_at`.
    pub(crate) fn cap_receive_budget(&mut self, idle_at: Instant) {
        if let Some(budget) = &mut self.receive_budget {
            budget.cap_balance(idle_at);
        }
    }

    /// Whether the peer may have met a closed window although it sent within its limit.
    pub(crate) fn is_window_at_risk(&self, now: Instant, config: &MeshConfig) -> bool {
        let Some(connection) = &self.connection else {
            return false;
        };
        let (socket, start) = (&connection.transport.socket, connection.period_start);
        let budget = self.receive_budget.as_ref();
        let balance_bytes = budget.map_or(usize::MAX, |budget| budget.get_balance(now)) as u64;
        let unread_bytes = connection.transport.get_unread_bytes().unwrap_or(0);
        let is_at_risk = |[allocated_bytes, buffer_bytes]: [usize; 2]| {
            let segment_count = (socket.get_segment_count())
                .map_or(0, |count| count.wrapping_sub(start.segment_count));
            let state = WindowState {
                allocated_bytes: allocated_bytes as u64,
                buffer_bytes: buffer_bytes as u64,
                balance_bytes,
                period: InputPeriod {
                    byte_count: connection.receiver.received_bytes - start.received_bytes
                        + unread_bytes,
                    segment_count: segment_count.into(),
                    charged_bytes: connection.period_cost_bytes,
                },
                max_frame_bytes: config.max_frame_bytes as u64,
                handling_cost_bytes: budget.map_or(0, |budget| budget.handling_cost_bytes) as u64,
            };
            state.is_at_risk()
        };
        self.throttled_until.is_none()
            && unread_bytes <= balance_bytes
            && socket.get_receive_memory().is_none_or(is_at_risk)
    }

    /// Like [`Self::is_window_at_risk`], without a preceding stall. With a buffer of many pages, a full socket then
    /// proves a Byzantine peer, which must not be able to interrupt the input. The memory per segment is
    /// no evidence of a large buffer per packet on its own, since a peer can raise it with IP fragments.
    pub(crate) fn is_window_at_risk_between_polls(
        &self,
        now: Instant,
        config: &MeshConfig,
    ) -> bool {
        let Some(connection) = &self.connection else {
            return false;
        };
        let socket = &connection.transport.socket;
        let is_filled_by_oversized_packets = |[allocated_bytes, buffer_bytes]: [usize; 2]| {
            can_fill_between_polls(buffer_bytes, config.page_bytes)
                && is_nearly_full(allocated_bytes as u64, buffer_bytes as u64)
                && socket.get_segment_count().is_some_and(|count| {
                    let segment_count = count.wrapping_sub(connection.drained_segment_count);
                    has_oversized_packets(allocated_bytes as u64, segment_count.into())
                })
        };
        config.page_bytes >= LARGE_PAGE_BYTES
            && (socket.get_receive_memory()).is_some_and(is_filled_by_oversized_packets)
            && self.is_window_at_risk(now, config)
    }

    /// Starts a new [`InputPeriod`], so that the cost of old input covers no later segments.
    pub(crate) fn restart_input_period(&mut self) {
        if let (Some(connection), Some(_)) = (&mut self.connection, &self.receive_budget)
            && let Some(segment_count) = connection.transport.socket.get_segment_count()
        {
            if let Some([allocated_bytes, buffer_bytes]) =
                connection.transport.socket.get_receive_memory()
                && is_nearly_empty(allocated_bytes as u64, buffer_bytes as u64)
            {
                connection.drained_segment_count = segment_count;
            }
            connection.period_cost_bytes = 0;
            connection.period_start = PeriodStart {
                received_bytes: connection.receiver.received_bytes,
                segment_count,
            };
        }
    }

    /// Moves the input that the budget covers out of the socket, which keeps the window open. Returns
    /// whether the budget will soon stop accruing, so that a peer within its limit could exhaust it.
    pub(crate) fn spool_input(&mut self, now: Instant) -> bool {
        let (Some(connection), Some(budget)) = (&mut self.connection, &self.receive_budget) else {
            return false;
        };
        (connection.transport.socket).spool_input(budget.get_balance(now));
        budget.is_near_capacity(now)
    }

    /// Turns readiness events for input off while the peer is throttled, since each segment that
    /// it sends would cause one.
    pub(crate) fn update_interest(&mut self, registry: &Registry, index: usize) -> io::Result<()> {
        let is_reading = self.throttled_until.is_none();
        if let Some(connection) = &mut self.connection
            && std::mem::replace(&mut connection.is_read_interest_set, is_reading) != is_reading
        {
            let interest = if is_reading {
                SOCKET_INTEREST
            } else {
                Interest::WRITABLE
            };
            registry.reregister(connection.transport.get_stream(), Token(index), interest)?;
            connection.transport.socket.input.is_readable = true;
        }
        Ok(())
    }

    pub(crate) fn get_statistics(&self) -> PeerStatistics {
        let mut statistics = self.statistics.clone();
        if let Some(connection) = &self.connection {
            statistics.sent_bytes += connection.transport.socket.sent_bytes;
            statistics.received_bytes += connection.transport.socket.input.received_bytes;
        }
        statistics
    }

    /// Drops the connection with its queued frames. Returns whether there was one.
    pub(crate) fn close_connection(&mut self, error: &ConnectionError) -> bool {
        self.statistics = self.get_statistics();
        self.statistics.record_error(error);
        self.write_deadline = None;
        if self.connection.is_some() {
            self.is_closed_by_peer = error.is_closed_by_peer();
        }
        self.connection.take().is_some()
    }

    /// Returns the priority of the next write. One without frames, such as a probe, is live.
    pub(crate) fn get_next_priority(&self) -> Priority {
        (self.connection.as_ref())
            .and_then(|connection| connection.send_queue.get_next_priority())
            .unwrap_or(Priority::Live)
    }

    /// Returns when the peer needs service even if its socket reports nothing.
    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        let connection = self.connection.as_ref()?;
        let delivery_time = self.throttled_until.filter(|_| !self.is_receive_paused);
        [
            connection.transport.get_link_deadline(),
            (connection.transport.socket.repair.as_ref())
                .and_then(|repair| repair.get_next_deadline()),
            self.write_deadline,
            delivery_time,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Passes received frames to `deliver`, within the turn budget and the receive limit.
    pub(crate) fn receive_frames(
        &mut self,
        now: Instant,
        shared: &mut SharedState,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<Turn, ConnectionError> {
        let mut turn = Turn::default();
        let Some(connection) = &mut self.connection else {
            return Ok(turn);
        };
        connection.transport.advance_link(now)?;
        if let Some(duration) = shared.config.repair_duration {
            (connection.transport.socket).repeat_overdue_bytes(duration, now)?;
        }
        self.throttled_until.take_if(|time| *time <= now);
        if self.is_receive_paused || self.throttled_until.is_some() {
            return Ok(turn);
        }
        let elapsed = shared.clock.get_elapsed(now);
        let is_overloaded =
            shared.config.plane == Plane::Bulk && shared.get_link_budget().is_ingress_overloaded();
        if is_overloaded && connection.issued_grant.is_exceeded(elapsed) {
            self.throttled_until = Some(now + THROTTLE_INTERVAL);
            return Ok(turn);
        }
        let balance =
            (self.receive_budget.as_ref()).map_or(usize::MAX, |budget| budget.get_balance(now));
        let handling_cost_bytes =
            (self.receive_budget.as_ref()).map_or(0, |budget| budget.handling_cost_bytes);
        let get_charge = |turn: &Turn| turn.cost_bytes + turn.frame_count * handling_cost_bytes;
        let result = loop {
            if get_charge(&turn) >= balance || turn.cost_bytes >= shared.config.turn_budget_bytes {
                turn.has_more_input = get_charge(&turn) < balance;
                break Ok(());
            }
            match connection.run_receive_step(now, shared) {
                Ok(Some(step)) => {
                    turn.cost_bytes += step.cost_bytes;
                    if let Some(Decoded::Frame(message)) = step.decoded {
                        turn.delivered_bytes += message.len() + ReceiveLimit::FRAME_COST_BYTES;
                        turn.frame_count += 1;
                        deliver(message);
                    }
                }
                end => break end.map(drop),
            }
        };
        let byte_count = connection.record_received_bytes(shared);
        if is_overloaded {
            connection.issued_grant.charge_overload(elapsed, byte_count);
        }
        if let Some(budget) = &mut self.receive_budget {
            budget.charge_cost(now, get_charge(&turn));
            connection.period_cost_bytes += get_charge(&turn) as u64;
            if get_charge(&turn) >= balance {
                self.throttled_until = Some(budget.get_ready_time() + THROTTLE_INTERVAL);
            }
        }
        result.map(|()| turn)
    }

    /// Fails if input that cannot be read occupies more than `max_bytes` of kernel memory. No stall of
    /// this node causes that for a peer within its limit, whose input is readable and not throttled.
    pub(crate) fn check_excess_input(&self, max_bytes: usize) -> Result<(), ConnectionError> {
        if let (Some(Connection { transport, .. }), Some(_)) =
            (&self.connection, &self.receive_budget)
            && let Some([allocated_bytes, _]) = transport.socket.get_receive_memory()
            && allocated_bytes > max_bytes
            && (self.throttled_until.is_some() || transport.get_unread_bytes() == Some(0))
        {
            return Err(ConnectionError::ExcessInput(allocated_bytes));
        }
        Ok(())
    }

    /// Fails if the connection is idle or its socket has stayed full.
    pub(crate) fn check_timeouts(
        &mut self,
        now: Instant,
        has_input: bool,
        config: &MeshConfig,
    ) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        if has_input || self.is_receive_paused || self.throttled_until.is_some() {
            // The socket is not being read, so silence proves nothing. After a stall, `now` can be from before it.
            connection.last_received_at = connection.last_received_at.max(now);
        }
        if now >= connection.last_received_at + config.idle_timeout {
            return Err(ConnectionError::IdleTimeout(config.idle_timeout));
        }
        match config
            .write_stall_timeout
            .zip(connection.write_blocked_since)
        {
            Some((timeout, since)) if now >= since + timeout => {
                Err(ConnectionError::WriteStall(timeout))
            }
            _ => Ok(()),
        }
    }
}
