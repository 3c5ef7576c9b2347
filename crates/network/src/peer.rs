//! The state of one peer that outlives its connections.

use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::config::{MeshConfig, ReceiveLimit};
use crate::connection::{Connection, SharedState};
use crate::error::ConnectionError;
use crate::token_bucket::TokenBucket;

/// Added to the wait of a throttled peer, so that it causes few wake-ups.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(5);

/// Counters of one peer since the mesh was created.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerStatistics {
    /// TCP payload bytes, including TLS overhead.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub connection_count: u64,
    /// Authenticated connections that were refused because the key was in use. A growing count
    /// means that two processes hold the peer's key.
    pub duplicate_count: u64,
    /// Why the last connection or dial attempt ended.
    pub last_error: Option<String>,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub(crate) connection: Option<Connection>,
    /// Excludes the bytes of the current connection.
    pub(crate) statistics: PeerStatistics,
    receive_budget: Option<TokenBucket>,
    /// Whether the last read stopped because `receive_budget` was empty.
    is_throttled: bool,
    pub(crate) is_receive_paused: bool,
    /// When lazily sent frames must be written, or the peer's grant allows the next write.
    pub(crate) write_deadline: Option<Instant>,
}

impl Peer {
    pub(crate) fn set_receive_limit(&mut self, limit: Option<ReceiveLimit>, now: Instant) {
        let limit = limit.map(|limit| (limit.bytes_per_second, limit.burst_bytes));
        TokenBucket::set_limit(&mut self.receive_budget, limit, now);
    }

    pub(crate) fn get_statistics(&self) -> PeerStatistics {
        let mut statistics = self.statistics.clone();
        if let Some(connection) = &self.connection {
            statistics.sent_bytes += connection.transport.socket.sent_bytes;
            statistics.received_bytes += connection.transport.socket.received_bytes;
        }
        statistics
    }

    /// Drops the connection with its queued frames. Returns whether there was one.
    pub(crate) fn close_connection(&mut self, error: &ConnectionError) -> bool {
        self.statistics = self.get_statistics();
        self.statistics.last_error = Some(error.to_string());
        self.write_deadline = None;
        self.connection.take().is_some()
    }

    /// Returns when the peer needs service even if its socket reports nothing.
    pub(crate) fn get_next_deadline(&self, now: Instant) -> Option<Instant> {
        let connection = self.connection.as_ref()?;
        let delivery_time = (self.is_throttled && !self.is_receive_paused).then(|| {
            self.receive_budget
                .as_ref()
                .map_or(now, TokenBucket::get_ready_time)
                + THROTTLE_INTERVAL
        });
        [
            connection.transport.get_link_deadline(),
            self.write_deadline,
            delivery_time,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Passes received frames to `deliver`, within the read budgets and the receive limit. Returns
    /// whether the peer used a whole read budget, so that more input may be pending.
    pub(crate) fn receive_frames(
        &mut self,
        now: Instant,
        shared: &mut SharedState,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<bool, ConnectionError> {
        let Some(connection) = &mut self.connection else {
            return Ok(false);
        };
        connection.transport.advance_link(now)?;
        if self.is_receive_paused {
            return Ok(false);
        }
        let mut remaining_frames = shared.config.read_budget_frames;
        let mut remaining_bytes = shared.config.read_budget_bytes;
        loop {
            if remaining_frames == 0 {
                return Ok(true);
            }
            self.is_throttled = self
                .receive_budget
                .as_mut()
                .is_some_and(|budget| budget.refill_tokens(now) == 0);
            if self.is_throttled {
                return Ok(false);
            }
            if let Some(message) = connection.received_frames.pop_front() {
                charge_bytes(&mut self.receive_budget, ReceiveLimit::FRAME_COST_BYTES);
                remaining_frames -= 1;
                deliver(message);
                continue;
            }
            if remaining_bytes == 0 {
                return Ok(true);
            }
            match connection.read_frames(now, remaining_bytes, shared)? {
                Some(byte_count) => {
                    charge_bytes(&mut self.receive_budget, byte_count);
                    remaining_bytes -= byte_count;
                }
                None => return Ok(false),
            }
        }
    }

    /// Fails if the connection is idle or its socket has stayed full.
    pub(crate) fn check_timeouts(
        &mut self,
        now: Instant,
        config: &MeshConfig,
    ) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        if self.is_receive_paused || self.is_throttled {
            // The socket is not being read, so silence proves nothing.
            connection.last_received_at = now;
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

fn charge_bytes(budget: &mut Option<TokenBucket>, byte_count: usize) {
    if let Some(budget) = budget {
        budget.consume_tokens(byte_count);
    }
}
