//! Errors of the mesh and of its connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use thiserror::Error;

use crate::decoder::DecodeError;
use crate::preface::Refusal;

pub(crate) const REDIAL_DELAY: Duration = Duration::from_millis(50);
const REDIAL_DELAY_AFTER_REJECTION: Duration = Duration::from_secs(1);
/// For this long after a new peer list, a peer that expects or has another key is probably about to get that list too.
const EPOCH_ENTRY_PERIOD: Duration = Duration::from_secs(5);

/// Why [`Mesh::bind`](crate::Mesh::bind) failed.
#[derive(Debug, Error)]
pub enum BindError {
    #[error("cannot listen on {address}")]
    Listen {
        address: SocketAddr,
        source: io::Error,
    },
    #[error("peers {first_index} and {second_index} have the same key")]
    DuplicateKey {
        first_index: usize,
        second_index: usize,
    },
    #[error("max_frame_bytes {0} exceeds the wire format's limit of 16777215")]
    FrameLimit(usize),
    #[error("cannot create the event queues or the handshake thread")]
    EventQueue(#[from] io::Error),
}

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub enum SendError {
    #[error("the peer is not connected")]
    NotConnected,
    #[error("the peer's send queue is full")]
    QueueFull,
    #[error("the frame exceeds max_frame_bytes")]
    TooLarge,
}

/// Why a connection or a handshake ended.
#[derive(Debug, Error)]
pub(crate) enum ConnectionError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("TLS failure: {0}")]
    Tls(rustls::Error),
    #[error("the two releases have no common transport version; upgrade the older one")]
    NoCommonTransport,
    #[error("protocol violation: {0}")]
    Decode(#[from] DecodeError),
    #[error("protocol violation: a TLS record of {0} bytes has no data")]
    EmptyRecord(usize),
    #[error(
        "{0} bytes of kernel memory hold input that is out of order or beyond the receive limit"
    )]
    ExcessInput(usize),
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("closed by this node")]
    ClosedLocally,
    #[error("refused by the peer: {0}")]
    RefusedByPeer(Refusal),
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("replaced by a new connection with the same key")]
    Replaced,
    #[error("protocol violation: the handshake is longer than that of any peer")]
    HandshakeTooLong,
    #[error("no handshake within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("nothing received for {0:?}")]
    IdleTimeout(Duration),
    #[error("the socket stayed full for {0:?}")]
    WriteStall(Duration),
}

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol) => {
                Self::NoCommonTransport
            }
            error => Self::Tls(error),
        }
    }
}

impl ConnectionError {
    pub(crate) fn is_closed_by_peer(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset};
        match self {
            Self::Io(error) => matches!(error.kind(), ConnectionReset | BrokenPipe),
            error => matches!(error, Self::ClosedByPeer),
        }
    }

    pub(crate) fn get_redial_delay(&self, peer_list_age: Duration) -> Duration {
        match self {
            Self::RefusedByPeer(Refusal::DuplicateKey | Refusal::TooFrequent) => REDIAL_DELAY,
            Self::RefusedByPeer(Refusal::UnknownKey) | Self::Tls(_)
                if peer_list_age < EPOCH_ENTRY_PERIOD =>
            {
                REDIAL_DELAY
            }
            _ if self.is_rejection() => REDIAL_DELAY_AFTER_REJECTION,
            _ => REDIAL_DELAY,
        }
    }

    pub(crate) fn is_timeout(&self) -> bool {
        match self {
            Self::HandshakeTimeout(_) | Self::IdleTimeout(_) | Self::WriteStall(_) => true,
            Self::Io(error) => error.kind() == io::ErrorKind::TimedOut,
            _ => false,
        }
    }

    /// Whether the error points to a wrong configuration or a misbehaving peer, and not to an
    /// outage.
    pub(crate) fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::Tls(_)
                | Self::NoCommonTransport
                | Self::HandshakeTooLong
                | Self::Decode(_)
                | Self::EmptyRecord(_)
                | Self::ExcessInput(_)
                | Self::Refused(_)
                | Self::RefusedByPeer(_)
        )
    }
}
