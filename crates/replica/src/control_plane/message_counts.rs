//! Counts of control messages, by type.

use std::collections::BTreeMap;

use vatrena_consensus::Message;

use super::{ControlChannel, ControlFrame, ENVELOPE_BYTES};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MessageCount {
    pub count: u64,
    /// With the envelopes, and without the transport's framing.
    pub size_bytes: u64,
}

/// By the name of a consensus message, or of another channel.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MessageCounts(pub BTreeMap<&'static str, MessageCount>);

impl MessageCounts {
    /// Counts `frame` once for each recipient.
    pub fn record_frame(&mut self, frame: &ControlFrame, recipient_count: usize) {
        let name = match frame.channel {
            ControlChannel::Consensus => {
                Message::get_type_name(&frame.payload).unwrap_or("unknown")
            }
            ControlChannel::Execution => "execution",
            ControlChannel::Monitoring => "monitoring",
            ControlChannel::Freshness => "freshness",
            ControlChannel::Epoch => "epoch",
            ControlChannel::Change => "change",
        };
        let entry = self.0.entry(name).or_default();
        entry.count += recipient_count as u64;
        entry.size_bytes += (recipient_count * (ENVELOPE_BYTES + frame.payload.len())) as u64;
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::Digest;

    use super::*;

    #[test]
    fn frames_are_counted_by_message_type_and_recipient() {
        let create_frame = |channel, payload: Vec<u8>| ControlFrame {
            channel,
            timestamp_us: 0,
            payload: payload.into(),
        };
        let request = Message::HeaderRequest(Digest::ZERO).encode_bounded(4);
        let mut counts = MessageCounts::default();
        counts.record_frame(
            &create_frame(ControlChannel::Consensus, request.unwrap()),
            3,
        );
        counts.record_frame(&create_frame(ControlChannel::Execution, vec![1]), 2);
        let rows = (counts.0.iter()).map(|(name, entry)| (*name, entry.count, entry.size_bytes));
        assert_eq!(
            Vec::from_iter(rows),
            [("execution", 2, 20), ("header_request", 3, 129)]
        );
    }
}
