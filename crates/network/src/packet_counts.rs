//! Counts of the TCP segments and the wake-ups of a mesh.

use std::os::fd::AsFd;

use crate::send_window::read_tcp_info;

/// Totals since the mesh was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketCounts {
    /// Sent segments with data, including retransmissions.
    pub data_segment_count: u64,
    /// Sent segments without data, which are nearly all acknowledgements.
    pub ack_segment_count: u64,
    pub retransmitted_segment_count: u64,
    /// Sent datagrams, which repeat segments that may be lost.
    pub datagram_count: u64,
    /// Received datagrams with bytes that TCP had not delivered.
    pub useful_datagram_count: u64,
    /// The waits of the mesh's thread.
    pub wake_up_count: u64,
}

/// The kernel's counters of one socket at the last reading. They have 32 bits, and wrap.
#[derive(Clone, Copy, Default)]
pub(crate) struct SegmentCounter {
    all_count: u32,
    data_count: u32,
    retransmitted_count: u32,
}

impl SegmentCounter {
    /// Adds the segments that `socket` has sent since the last call to `totals`.
    pub(crate) fn add_new_segments(&mut self, socket: &impl AsFd, totals: &mut PacketCounts) {
        let Ok((info, _)) = read_tcp_info(socket) else {
            return;
        };
        let take_increase = |last: &mut u32, count: u32| {
            u64::from(count.wrapping_sub(std::mem::replace(last, count)))
        };
        let data_count = take_increase(&mut self.data_count, info.tcpi_data_segs_out);
        totals.data_segment_count += data_count;
        totals.ack_segment_count +=
            take_increase(&mut self.all_count, info.tcpi_segs_out).saturating_sub(data_count);
        totals.retransmitted_segment_count +=
            take_increase(&mut self.retransmitted_count, info.tcpi_total_retrans);
    }
}
