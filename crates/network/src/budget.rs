//! The receive budget of one peer, and the cost of each kind of input.

use std::time::{Duration, Instant};

use crate::token_bucket::TokenBucket;

/// A token bucket over the cost of one peer's input: its bytes plus the constants below. Excess input
/// is delayed, not dropped: the mesh stops reading the peer's socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiveLimit {
    pub bytes_per_second: u64,
    pub burst_bytes: u64,
}

impl ReceiveLimit {
    /// The cost of each frame and of each probe.
    pub const FRAME_COST_BYTES: usize = 512;
    /// The cost of each read of the socket, which bounds the wake-ups that small segments cause.
    pub const READ_COST_BYTES: usize = 384;
    /// The cost of each TLS record with data.
    pub const RECORD_COST_BYTES: usize = 64;
    /// The cost of each TLS record without data. An honest peer sends a key update once in millions
    /// of records.
    pub const EMPTY_RECORD_COST_BYTES: usize = 8 << 10;
}

/// `burst_bytes` caps the balance only while the peer has no input waiting. So a peer that sends
/// within its limit is never throttled, however late this node reads.
pub(crate) struct ReceiveBudget {
    bucket: TokenBucket,
    burst_bytes: usize,
}

impl ReceiveBudget {
    /// Accrues for at most `max_backlog_time` beyond the burst, and keeps the balance of `previous`.
    pub(crate) fn new(
        limit: ReceiveLimit,
        max_backlog_time: Duration,
        previous: Option<Self>,
        now: Instant,
    ) -> Self {
        let backlog_bytes = limit.bytes_per_second as f64 * max_backlog_time.as_secs_f64();
        let capacity = limit.burst_bytes.saturating_add(backlog_bytes as u64);
        let is_first = previous.is_none();
        let mut bucket = previous.map(|previous| previous.bucket);
        TokenBucket::set_limit(&mut bucket, Some((limit.bytes_per_second, capacity)), now);
        let mut budget = Self {
            bucket: bucket.expect("a limit creates a bucket"),
            burst_bytes: limit.burst_bytes.max(1) as usize,
        };
        if is_first {
            budget.cap_balance(now);
        }
        budget
    }

    /// Applies the burst cap, given that no input was waiting at `idle_at`.
    pub(crate) fn cap_balance(&mut self, idle_at: Instant) {
        let balance = self.bucket.refill_tokens(idle_at);
        self.bucket
            .consume_tokens(balance.saturating_sub(self.burst_bytes));
    }

    pub(crate) fn get_balance(&mut self, now: Instant) -> usize {
        self.bucket.refill_tokens(now)
    }

    pub(crate) fn charge_cost(&mut self, cost_bytes: usize) {
        self.bucket.consume_tokens(cost_bytes);
    }

    pub(crate) fn get_ready_time(&self) -> Instant {
        self.bucket.get_ready_time()
    }
}
