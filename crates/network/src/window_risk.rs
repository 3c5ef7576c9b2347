//! Decides whether a peer within its receive limit may have met a closed window (Lemma 7 of `docs/protocol.md`).
//!
//! The memory of a packet depends on the network driver, so a full socket does not prove that its peer
//! exceeded the limit. A count of bytes or segments that the budget cannot have covered does.

use crate::budget::ReceiveLimit;

/// The payload of a full segment at the smallest MTU of IPv6, with TCP options.
const MIN_FULL_SEGMENT_BYTES: u64 = 1_200;
/// Exceeds the chunk header, the TLS record's overhead and a probe.
const MAX_FRAME_OVERHEAD_BYTES: u64 = 128;
/// The most memory that a packet takes with an ordinary driver: a page of 4 KiB, and the kernel's metadata.
const MAX_ORDINARY_PACKET_BYTES: u64 = 5 << 10;
/// With this much memory per packet, an honest peer can close the window between two polls.
pub(crate) const LARGE_PAGE_BYTES: usize = 16 << 10;
/// It cannot if the buffer has this many pages: an honest peer of 64 sends about 860 packets in Δ/2.
const MIN_BUFFER_PAGE_COUNT: usize = 1_536;

/// Returns the receive buffer that a control socket requests.
pub(crate) fn compute_control_buffer_bytes(page_bytes: usize) -> usize {
    (2_048 * page_bytes).max(16 << 20)
}

/// Returns whether an honest peer can close the window between two polls, with a page per packet.
pub(crate) fn can_fill_between_polls(buffer_bytes: usize, page_bytes: usize) -> bool {
    page_bytes >= LARGE_PAGE_BYTES && buffer_bytes < MIN_BUFFER_PAGE_COUNT * page_bytes
}

/// Returns whether a socket is three quarters full. The kernel closes the window at 15/16.
pub(crate) fn is_nearly_full(allocated_bytes: u64, buffer_bytes: u64) -> bool {
    allocated_bytes >= buffer_bytes / 4 * 3
}

/// Returns whether a socket holds too little to affect [`has_oversized_packets`] once it is nearly full.
pub(crate) fn is_nearly_empty(allocated_bytes: u64, buffer_bytes: u64) -> bool {
    allocated_bytes < buffer_bytes / 16
}

/// Returns whether the `segment_count` segments since a socket was nearly empty take more memory than
/// with an ordinary driver. Only then can an honest peer close the window between two polls.
pub(crate) fn has_oversized_packets(allocated_bytes: u64, segment_count: u64) -> bool {
    allocated_bytes > segment_count * MAX_ORDINARY_PACKET_BYTES
}

/// The input of a connection since some instant, and what the peer's budget has covered since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InputPeriod {
    /// Includes the unread bytes.
    pub(crate) byte_count: u64,
    pub(crate) segment_count: u64,
    pub(crate) charged_bytes: u64,
}

/// A control socket before it is read.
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
    /// Whether the buffer is three quarters full, and an honest peer could have filled it.
    pub(crate) fn is_at_risk(&self) -> bool {
        let covered_bytes = (self.balance_bytes).saturating_add(self.period.charged_bytes);
        is_nearly_full(self.allocated_bytes, self.buffer_bytes)
            && (is_nearly_full(self.balance_bytes, self.buffer_bytes)
                || self.compute_min_cost() <= covered_bytes)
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

    /// Otherwise a Byzantine peer could interrupt the input without any stall.
    #[test]
    fn packets_of_a_page_are_not_oversized_whatever_a_nearly_empty_socket_held() {
        let earlier_bytes = BUFFER_BYTES / 16 - 1;
        assert!(is_nearly_empty(earlier_bytes, BUFFER_BYTES));
        for (packet_memory_bytes, is_oversized) in [(2_304, false), (4_352, false), (8_448, true)] {
            let segment_count =
                (BUFFER_BYTES / 4 * 3 - earlier_bytes).div_ceil(packet_memory_bytes);
            let allocated_bytes = earlier_bytes + segment_count * packet_memory_bytes;
            assert_eq!(
                has_oversized_packets(allocated_bytes, segment_count),
                is_oversized
            );
        }
    }

    /// Otherwise its IP fragments would interrupt the input of a host with large pages at any time.
    #[test]
    fn only_a_byzantine_peer_fills_the_requested_buffer_between_polls() {
        const HONEST_PACKET_COUNT: usize = 860;
        for page_bytes in [4 << 10, 16 << 10, 64 << 10] {
            let buffer_bytes = compute_control_buffer_bytes(page_bytes);
            let honest_bytes = HONEST_PACKET_COUNT * (page_bytes + (1 << 10));
            assert!(!is_nearly_full(honest_bytes as u64, buffer_bytes as u64));
            assert!(!can_fill_between_polls(buffer_bytes, page_bytes));
        }
        assert!(can_fill_between_polls(32 << 20, 64 << 10));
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

    /// Open bug: see `journal/bugs/bug-fragments-force-recovery.md`. The driver and the balance are those of
    /// the previous test. A reassembled segment counts once, and keeps the memory of all its fragments.
    #[test]
    #[should_panic(expected = "IP fragments put the window at risk")]
    fn fragmented_segments_do_not_put_the_window_at_risk_after_a_stall() {
        const SEGMENT_BYTES: u64 = 32 << 10;
        const FRAGMENT_BYTES: u64 = 512;
        let (mut state, fragment_count) = fill_socket(FRAGMENT_BYTES, 2_304);
        state.balance_bytes = 10_450_000;
        assert!(!state.is_at_risk(), "{state:?}");
        state.period.segment_count = fragment_count.div_ceil(SEGMENT_BYTES / FRAGMENT_BYTES);
        assert!(!state.is_at_risk(), "IP fragments put the window at risk");
    }
}
