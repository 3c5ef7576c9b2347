//! Authenticated transports between the nodes of one network.
//!
//! A [`Mesh`] holds at most one TCP connection to each configured peer. A node runs two meshes,
//! one per [`Plane`], on separate threads and ports, so that bulk data never queues in front of a
//! control message. The owner of a mesh drives it: [`Mesh::send_frame`] queues frames,
//! [`Mesh::flush_frames`] writes them, and [`Mesh::poll_events`] waits for input. There is no runtime;
//! only handshakes run on a thread of the mesh's own.
//!
//! A connection has three layers:
//!
//! 1. a plaintext preface that names the wire version, plane, chain and dialer;
//! 2. TLS 1.3, in which both sides prove the Ed25519 key that the peer list pins ([`tls`]);
//! 3. frames, split into chunks so that a higher [`Priority`] overtakes a partly sent frame.
//!
//! Frames of one priority arrive in order and at most once. Frames that are queued when a
//! connection closes are lost; [`Event::Connected`] is the signal to send current state again.

mod budget;
mod challenge;
mod clock;
mod config;
mod congestion;
mod connection;
mod connector;
mod decoder;
mod encoder;
mod error;
mod flow_relay;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod grant;
mod hooks;
mod link_budget;
mod listen;
mod mesh;
mod pacer;
mod packet_counts;
mod peer;
mod preface;
mod probe;
mod rate_control;
mod receiver;
mod record;
mod repair;
mod send_queue;
mod send_window;
mod socket;
mod socket_input;
mod socket_options;
pub mod tls;
mod usage;
mod window_risk;

pub use budget::ReceiveLimit;
pub use challenge::Challenge;
pub use config::{
    CONTROL_POLL_BUDGET_BYTES, CONTROL_TURN_BUDGET_BYTES, MeshConfig, PeerConfig, Plane,
    TRANSPORT_VERSION,
};
pub use congestion::CongestionSelector;
pub use error::{BindError, SendError};
pub use flow_relay::FlowRelay;
pub use frame::{Frame, MAX_BULK_FRAME_BYTES, Priority};
pub use hooks::{FilterOutput, FrameFilter, Link, LinkLayer, MeshHooks};
pub use link_budget::{
    ClientClass, ClientKey, ClientRequest, ClientUsage, Direction, LinkBudget, Permit,
};
pub use listen::bind_tcp_listener;
pub use mesh::{CONNECTION_LIMIT, Event, Mesh, Waker};
pub use pacer::Rates;
pub use packet_counts::PacketCounts;
pub use peer::PeerStatistics;
pub use preface::encode_dialer_preface;
pub use rate_control::{BulkShares, DelaySample, QueueingDelay, RateController};
pub use send_window::{SEGMENT_HEADER_BYTES, SendWindow};
pub use socket::Socket;
pub use usage::{BulkUsage, UsageMeter};
