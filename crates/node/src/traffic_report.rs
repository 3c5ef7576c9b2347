//! The packets and messages that one plane has sent since the node started.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatrena_network::PacketCounts;
use vatrena_replica::control_plane::MessageCounts;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficReport {
    /// Sent TCP segments: those with `data`, those that were `retransmitted` among them, and those with only an `ack`.
    /// Also each sent `datagram`, and the received ones that `repaired` a loss.
    pub segment_counts: BTreeMap<String, u64>,
    pub wake_up_count: u64,
    /// By type. Only the control plane counts messages.
    pub message_counts: BTreeMap<String, u64>,
    pub message_bytes: BTreeMap<String, u64>,
}

impl TrafficReport {
    pub(crate) fn new(packets: PacketCounts, messages: &MessageCounts) -> Self {
        let segment_counts = [
            ("data", packets.data_segment_count),
            ("ack", packets.ack_segment_count),
            ("retransmitted", packets.retransmitted_segment_count),
            ("datagram", packets.datagram_count),
            ("repaired", packets.useful_datagram_count),
        ];
        let messages = (messages.0.iter()).map(|(&name, entry)| (name.to_owned(), entry));
        Self {
            segment_counts: segment_counts
                .map(|(kind, count)| (kind.into(), count))
                .into(),
            wake_up_count: packets.wake_up_count,
            message_counts: (messages.clone().map(|(name, entry)| (name, entry.count))).collect(),
            message_bytes: (messages.map(|(name, entry)| (name, entry.size_bytes))).collect(),
        }
    }
}
