//! How much each peer may send on the control plane.
//!
//! A budget must cover all that Byzantine validators can make an honest peer send, or that peer's
//! messages would be late; see "Honest traffic that Byzantine validators can cause" in
//! `docs/protocol.md`.

use vatrena_consensus::get_message_limit;
use vatrena_types::Parameters;

/// What the transport charges for a frame in a packet of its own, beyond its length.
const PACKET_COST_BYTES: u64 = 1_024;
/// An echo, a vote or a commit vote.
const SMALL_MESSAGE_BYTES: u64 = 256;
/// Per interval: three acceptances, each with two echoes, a vote and a commit vote; two attestations.
const SMALL_MESSAGES_PER_INTERVAL: u64 = 14;
/// Per interval: two locks, two requested headers, a requested commit certificate and its header.
const LARGE_MESSAGES_PER_INTERVAL: u64 = 6;
/// Per interval: two proposals; a poll and two earlier ones, and three certificates, in two parts each.
const LEADER_MESSAGES_PER_INTERVAL: u64 = 14;
/// Acknowledgements, heartbeats, probes and signatures on results.
const BASE_MESSAGES_PER_SECOND: u64 = 640;
/// Covers a state exchange, and a new leader that this validator does not know as such yet.
const BURST_MESSAGE_COUNT: u64 = 128;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReceiveBudget {
    pub bytes_per_second: u64,
    pub burst_bytes: u64,
}

impl ReceiveBudget {
    /// What the transport must add to the cost of each frame. Running the rules takes about as long
    /// for any message, so a budget of bytes alone would admit more small ones than a core handles.
    pub const HANDLING_COST_BYTES: u64 = 4_096;

    pub(super) fn new(
        parameters: &Parameters,
        validator_count: usize,
        is_from_leader: bool,
        is_to_leader: bool,
    ) -> Self {
        let frame_cost = PACKET_COST_BYTES + Self::HANDLING_COST_BYTES;
        let small_cost = SMALL_MESSAGE_BYTES + frame_cost;
        let large_cost = get_message_limit(validator_count) as u64 + frame_cost;
        let leader_count = u64::from(is_from_leader) * LEADER_MESSAGES_PER_INTERVAL;
        let interval_cost = SMALL_MESSAGES_PER_INTERVAL * small_cost
            + (LARGE_MESSAGES_PER_INTERVAL + leader_count) * large_cost;
        let interval_ms = parameters
            .block_interval_ms
            .min(parameters.delta_ms / 2)
            .max(1);
        // Each lane can have one complaint per 2Δ forwarded to the leader, and ordered by it.
        let complaint_cost =
            u64::from(is_from_leader || is_to_leader) * validator_count as u64 * large_cost;
        Self {
            bytes_per_second: BASE_MESSAGES_PER_SECOND * small_cost
                + interval_cost * 1_000 / interval_ms
                + complaint_cost * 1_000 / (2 * parameters.delta_ms),
            // A burst of 2W acceptances, and of three complaints per lane. A leader's state, which a
            // new connection carries twice, has a proposal and its certificate for each of 2W rounds.
            burst_bytes: BURST_MESSAGE_COUNT * large_cost
                + 2 * parameters.window_rounds * 4 * small_cost
                + 3 * complaint_cost
                + u64::from(is_from_leader) * 2 * 2 * parameters.window_rounds * 3 * large_cost,
        }
    }
}
