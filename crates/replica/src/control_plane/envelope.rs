//! The envelope of a control frame: a channel byte and a timestamp, followed by the payload.
//!
//! The wire version of the mesh covers this format.

use bytes::{Buf, BufMut, Bytes, BytesMut};

pub const ENVELOPE_BYTES: usize = 9;

/// The protocols that share a control connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ControlChannel {
    /// A `vatrena_consensus::Message`.
    Consensus = 0,
    /// Signatures on execution results.
    Execution = 1,
    /// The faults that the sender has found in itself. For monitoring only.
    Monitoring = 2,
    /// Requests and signatures for proofs of the current height.
    Freshness = 3,
    /// The epoch of the sender's following frames on this connection. Before the first one, that is 0.
    Epoch = 4,
    /// The approval and the certificate of the change that ends the epoch.
    Change = 5,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ControlFrame {
    pub channel: ControlChannel,
    /// When the sender decided to send, on the clock of its mesh. 0 if Δ does not apply.
    pub timestamp_us: u64,
    pub payload: Bytes,
}

impl ControlFrame {
    /// Returns the envelope, which precedes the payload.
    pub fn encode_head(&self) -> Bytes {
        let mut head = BytesMut::with_capacity(ENVELOPE_BYTES);
        head.put_u8(self.channel as u8);
        head.put_u64_le(self.timestamp_us);
        head.freeze()
    }

    pub fn encode(&self) -> Bytes {
        [&self.encode_head()[..], &self.payload].concat().into()
    }

    /// Returns `None` if the envelope is truncated or names an unknown channel.
    pub fn decode(mut message: Bytes) -> Option<Self> {
        let channel = match message.try_get_u8().ok()? {
            0 => ControlChannel::Consensus,
            1 => ControlChannel::Execution,
            2 => ControlChannel::Monitoring,
            3 => ControlChannel::Freshness,
            4 => ControlChannel::Epoch,
            5 => ControlChannel::Change,
            _ => return None,
        };
        let timestamp_us = message.try_get_u64_le().ok()?;
        Some(Self {
            channel,
            timestamp_us,
            payload: message,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn envelope_encoding_is_stable_and_checked() {
        let payload = Bytes::from_static(b"x");
        let frame = ControlFrame {
            channel: ControlChannel::Execution,
            timestamp_us: 0x0102,
            payload,
        };
        let message = frame.encode();
        assert_eq!(message, b"\x01\x02\x01\0\0\0\0\0\0x"[..]);
        assert_eq!(ControlFrame::decode(message.clone()), Some(frame));
        assert_eq!(
            ControlFrame::decode(message.slice(..ENVELOPE_BYTES - 1)),
            None
        );
        let unknown_channel = [&[u8::MAX], &message[1..]].concat();
        assert_eq!(ControlFrame::decode(unknown_channel.into()), None);
    }
}
