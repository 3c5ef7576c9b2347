//! Frames of the two planes as typed messages.

use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::Message;
use vatrena_network::{Frame, Priority};
use vatrena_replica::control_plane::{ControlChannel, ControlFrame};
use vatrena_replica::header_sync::message::Message as ChainMessage;
use vatrena_replica::routing::Channel;
use vatrena_replica::state_transfer::message::Message as TransferMessage;

use super::Coalition;

pub type LanesMessage = vatrena_lanes::Message;

pub trait WireMessage: Sized + Send + Sync + 'static {
    /// Without that frame, the peers would ignore every lie of the new epoch.
    fn is_epoch_marker(_frame: &Frame) -> bool {
        false
    }

    fn decode_frame(frame: Bytes, coalition: &Coalition) -> Self;

    fn encode_frame(self, coalition: &Coalition) -> (Priority, Frame);

    /// Returns `frame` as it would have been created `delay` later.
    fn postdate_frame(frame: Frame, _delay: Duration) -> Frame {
        frame
    }

    /// Returns whether sending the message would help to depose a leader in the coalition.
    fn harms_coalition(&self, _coalition: &Coalition) -> bool {
        false
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ControlMessage {
    Consensus(Message),
    /// Signatures on execution results, or bytes that do not decode, with their envelope.
    Opaque(Bytes),
}

impl From<Message> for ControlMessage {
    fn from(message: Message) -> Self {
        Self::Consensus(message)
    }
}

impl WireMessage for ControlMessage {
    fn decode_frame(frame: Bytes, coalition: &Coalition) -> Self {
        ControlFrame::decode(frame.clone())
            .filter(|envelope| envelope.channel == ControlChannel::Consensus)
            .and_then(|envelope| {
                Message::decode_bounded(&envelope.payload, coalition.get_committee().get_size())
                    .ok()
            })
            .map_or(Self::Opaque(frame), Self::Consensus)
    }

    fn encode_frame(self, coalition: &Coalition) -> (Priority, Frame) {
        let frame = match self {
            Self::Opaque(frame) => frame.into(),
            Self::Consensus(message) => {
                let payload = message.encode_bounded(coalition.get_committee().get_size());
                wrap_payload(payload.expect("strategies respect the size limit").into())
            }
        };
        (Priority::Live, frame)
    }

    fn is_epoch_marker(frame: &Frame) -> bool {
        ControlFrame::decode(frame.to_bytes())
            .is_some_and(|envelope| envelope.channel == ControlChannel::Epoch)
    }

    fn postdate_frame(frame: Frame, delay: Duration) -> Frame {
        match ControlFrame::decode(frame.to_bytes()) {
            Some(mut envelope) if envelope.timestamp_us > 0 => {
                envelope.timestamp_us += delay.as_micros() as u64;
                envelope.encode().into()
            }
            _ => frame,
        }
    }

    fn harms_coalition(&self, coalition: &Coalition) -> bool {
        match self {
            Self::Consensus(Message::Blame { .. }) => coalition.controls_view(coalition.get_view()),
            Self::Consensus(Message::Equivocation(evidence)) => {
                coalition.controls_view(evidence.get_view())
            }
            _ => false,
        }
    }
}

/// Puts `payload` into a consensus envelope that claims no send time.
pub fn wrap_payload(payload: Bytes) -> Frame {
    let envelope = ControlFrame {
        channel: ControlChannel::Consensus,
        timestamp_us: 0,
        payload,
    };
    envelope.encode().into()
}

#[derive(Clone, Debug, PartialEq)]
pub enum BulkMessage {
    Lanes(LanesMessage),
    Chain(ChainMessage),
    Transfer(TransferMessage),
    /// A message of the execution channel, or bytes that do not decode, with their channel byte.
    Opaque(Bytes),
}

impl From<LanesMessage> for BulkMessage {
    fn from(message: LanesMessage) -> Self {
        Self::Lanes(message)
    }
}

impl From<ChainMessage> for BulkMessage {
    fn from(message: ChainMessage) -> Self {
        Self::Chain(message)
    }
}

impl WireMessage for BulkMessage {
    fn decode_frame(frame: Bytes, _coalition: &Coalition) -> Self {
        let message = match frame.first() {
            Some(&tag) if tag == Channel::Lanes as u8 => {
                LanesMessage::decode(frame.slice(1..)).ok().map(Self::Lanes)
            }
            Some(&tag) if tag == Channel::Chain as u8 => {
                ChainMessage::decode(&frame[1..]).ok().map(Self::Chain)
            }
            Some(&tag) if tag == Channel::Transfer as u8 => {
                TransferMessage::decode(&frame[1..]).map(Self::Transfer)
            }
            _ => None,
        };
        message.unwrap_or(Self::Opaque(frame))
    }

    fn encode_frame(self, _coalition: &Coalition) -> (Priority, Frame) {
        let is_live = matches!(self, Self::Lanes(LanesMessage::Batch { .. }));
        let mut head = Vec::new();
        let body = match self {
            Self::Lanes(message) => {
                head.push(Channel::Lanes as u8);
                message.encode_parts(&mut head)
            }
            Self::Chain(message) => {
                head.push(Channel::Chain as u8);
                message.encode()
            }
            Self::Transfer(message) => {
                head.push(Channel::Transfer as u8);
                message.encode()
            }
            Self::Opaque(frame) => frame,
        };
        let priority = if is_live {
            Priority::Live
        } else {
            Priority::Repair
        };
        (
            priority,
            Frame {
                head: head.into(),
                body,
            },
        )
    }
}

/// Returns `bytes` with one bit of the last byte inverted.
pub fn corrupt_last_byte(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    bytes.into()
}
