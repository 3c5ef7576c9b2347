//! Decides whether a peer within its receive limit may have met a closed window (Lemma 7 of `docs/protocol.md`).
//!
//! The memory of a packet depends on the network driver, so a full socket does not prove that its peer
//! exceeded the limit. A count of bytes or segments that the budget cannot have covered does.

use crate::budget::ReceiveLimit;

/// The payload of a full segment at the smallest MTU of IPv6, with TCP options.
const MIN_FULL_SEGMENT_BYTES: u64 = 1_200;
/// Exceeds the chunk header, the TLS record's overhead and a probe.
const MAX_FRAME_OVERHEAD_BYTES: u64 = 128;

/// The input of a connection since some instant, and what the peer's budget has covered since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InputPeriod {
    /// Includes the unread bytes.
    pub(crate) byte_count: u64,
    pub(crate) segment_count: u64,
    pub(crate) charged_bytes: u64,
}

/// A control socket at the end of a stall.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WindowState {
    /// The kernel memory of the unread segments.
    pub(crate) allocated_bytes: u64,
    pub(crate) buffer_bytes: u64,
    pub(crate) balance_bytes: u64,
    pub(crate) period: InputPeriod,
    pub(crate) max_frame_bytes: u64,
    pub(crate) handling_cost_bytes: u64,
}

impl WindowState {
    /// Whether the buffer is three quarters full, and an honest peer could have filled it. The kernel
    /// closes the window at 15/16.
    pub(crate) fn is_at_risk(&self) -> bool {
        let threshold_bytes = self.buffer_bytes / 4 * 3;
        let covered_bytes = (self.balance_bytes).saturating_add(self.period.charged_bytes);
        self.allocated_bytes >= threshold_bytes
            && (self.balance_bytes >= threshold_bytes || self.compute_min_cost() <= covered_bytes)
    }

    /// Returns the least that the period's input costs if it is honest: each write then has a frame, and
    /// only its last segment is short.
    fn compute_min_cost(&self) -> u64 {
        let byte_count = self.period.byte_count;
        let frame_count = (self.period.segment_count)
            .saturating_sub(byte_count / MIN_FULL_SEGMENT_BYTES)
            .max(byte_count / (self.max_frame_bytes + MAX_FRAME_OVERHEAD_BYTES));
        let frame_cost_bytes = self.handling_cost_bytes + ReceiveLimit::FRAME_COST_BYTES as u64;
        byte_count + frame_count * frame_cost_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUFFER_BYTES: u64 = 16 << 20;
    const HANDLING_COST_BYTES: u64 = 4_096;

    /// Returns a socket that writes of `write_bytes` have filled to three quarters, and the count of writes.
    fn fill_socket(write_bytes: u64, packet_memory_bytes: u64) -> (WindowState, u64) {
        let segments_per_write = write_bytes.div_ceil(1_448);
        let write_count = (BUFFER_BYTES / 4 * 3).div_ceil(segments_per_write * packet_memory_bytes);
        let segment_count = write_count * segments_per_write;
        let state = WindowState {
            allocated_bytes: segment_count * packet_memory_bytes,
            buffer_bytes: BUFFER_BYTES,
            balance_bytes: 0,
            period: InputPeriod {
                byte_count: write_count * write_bytes,
                segment_count,
                charged_bytes: 0,
            },
            max_frame_bytes: 4_105,
            handling_cost_bytes: HANDLING_COST_BYTES,
        };
        (state, write_count)
    }

    #[test]
    fn window_that_frames_within_the_budget_closed_is_at_risk_with_any_driver() {
        for packet_memory_bytes in [2_304, 4_352, 16 << 10, 64 << 10] {
            for frame_bytes in [60, 130, 1_500, 2_900, 4_130] {
                let (mut state, frame_count) = fill_socket(frame_bytes, packet_memory_bytes);
                state.balance_bytes = frame_count
                    * (frame_bytes + HANDLING_COST_BYTES + ReceiveLimit::FRAME_COST_BYTES as u64);
                assert!(state.is_at_risk(), "a closed window is missed: {state:?}");
            }
        }
    }

    /// The balance is that of 64 validators at Δ = 100 ms, after a stall of 10Δ.
    #[test]
    fn no_segment_size_puts_the_window_at_risk_with_half_a_page_per_packet() {
        for write_bytes in 1..10_000 {
            let (mut state, _) = fill_socket(write_bytes, 2_304);
            state.balance_bytes = 10_450_000;
            assert!(!state.is_at_risk(), "{state:?}");
        }
    }
}
