//! How much may be sent on one control link (S5 of `docs/protocol.md`).
//!
//! A barrier skips a peer that has exhausted its receive budget. So the sender keeps within a smaller
//! budget, and safety does not depend on the message counts below: they only decide whether a frame
//! ever has to wait.
//!
//! A receiver charges each frame its length and about 5 KB. For n = 64 and Δ = 100 ms, a sender may spend 6 MB/s
//! with a burst of 1.2 MB. The receiver allows a sixth more for the drift of both clocks. Its burst is two of the
//! sender's, since one can be charged before a stall and written after it, plus the traffic of 1.5Δ for the
//! delays in between. Signatures on results are dropped while half of the burst is spent, and peers fetch them.

use std::time::Duration;

use vatrena_consensus::get_message_limit;
use vatrena_flow::RateLimit;
use vatrena_types::Parameters;

/// What the transport charges at most for a frame in a packet of its own, beyond its length: the read,
/// the record, the framing, and a probe that rides on it.
const PACKET_COST_BYTES: u64 = 1_152;
/// An echo, a vote, a commit vote or an acknowledgement.
const SMALL_MESSAGE_BYTES: u64 = 256;
/// Per interval: three acceptances, each with two echoes, a vote and a commit vote; two attestations;
/// eight acknowledgements. Updated attestations use the part of the large messages that only a leader sends.
const SMALL_MESSAGES_PER_INTERVAL: u64 = 22;
/// Per interval: two locks; a leader's poll, certificate and proposal, and the complaints that it orders.
const LARGE_MESSAGES_PER_INTERVAL: u64 = 12;
/// Heartbeats, early tips, fault reports and signatures on results.
const BASE_MESSAGES_PER_SECOND: u64 = 256;
/// Covers a state exchange.
const BURST_MESSAGE_COUNT: u64 = 128;
/// The receiver's rate is higher by this fraction. That covers the probes, a sender's clock that is
/// 1.5% fast, and a receiver's that a time daemon slows by 8.4%.
const RATE_MARGIN_DIVISOR: u64 = 6;

/// The rate and the burst at which a peer's input is read. They are the same on every link, so the two
/// ends cannot disagree about them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReceiveBudget {
    pub bytes_per_second: u64,
    pub burst_bytes: u64,
}

impl ReceiveBudget {
    /// What the transport must add to the cost of each frame. Running the rules takes about as long
    /// for any message, so a budget of bytes alone would admit more small ones than a core handles.
    pub const HANDLING_COST_BYTES: u64 = 4_096;

    /// Returns the budget that admits everything within `send_limit`, if each frame waits in the
    /// sender for at most `max_write_delay` of its running time, and in the network for at most Δ.
    pub(super) fn new(send_limit: RateLimit, max_write_delay: Duration, delta: Duration) -> Self {
        let send_rate = send_limit.get_tokens_per_second() as u64;
        let bytes_per_second = send_rate + send_rate / RATE_MARGIN_DIVISOR;
        let delayed_bytes = bytes_per_second as f64 * (max_write_delay + delta).as_secs_f64();
        Self {
            bytes_per_second,
            // A sender can stall between charging one burst and writing it, and then write the next.
            burst_bytes: 2 * send_limit.get_burst_tokens() + delayed_bytes as u64,
        }
    }
}

/// Returns the most that a receiver charges for a frame of `size_bytes`.
pub(super) fn get_frame_cost(size_bytes: u64) -> u64 {
    size_bytes + PACKET_COST_BYTES + ReceiveBudget::HANDLING_COST_BYTES
}

/// Returns the limit on the cost of the frames to one peer.
pub(super) fn get_send_limit(parameters: &Parameters, validator_count: usize) -> RateLimit {
    let small_cost = get_frame_cost(SMALL_MESSAGE_BYTES);
    let large_cost = get_frame_cost(get_message_limit(validator_count) as u64);
    let interval_cost =
        SMALL_MESSAGES_PER_INTERVAL * small_cost + LARGE_MESSAGES_PER_INTERVAL * large_cost;
    let interval_ms = (parameters.block_interval_ms.min(parameters.delta_ms / 2)).max(1);
    RateLimit::per_second(
        BASE_MESSAGES_PER_SECOND * small_cost + interval_cost * 1_000 / interval_ms,
        BURST_MESSAGE_COUNT * large_cost,
    )
}
