//! Settings of a [`Mesh`](crate::Mesh).

use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use vatrena_types::{Digest, PublicKey, SecretKey};

use crate::budget::ReceiveLimit;
use crate::flow_relay::FlowRelay;
use crate::frame::{MAX_BULK_FRAME_BYTES, PRIORITY_COUNT};
use crate::tls::Identity;
use crate::usage::UsageMeter;
use crate::window_risk::compute_control_buffer_bytes;

/// The class of traffic that a mesh carries. A connection between different planes is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Plane {
    /// Small messages whose delay is bounded by Δ.
    Control = 0,
    /// Batches, headers and snapshots, with no delay bound.
    Bulk = 1,
}

impl fmt::Display for Plane {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Control => "control",
            Self::Bulk => "bulk",
        })
    }
}

/// One entry of the peer list. Its index in the list identifies the peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerConfig {
    /// The key that the peer must prove in the TLS handshake.
    pub key: PublicKey,
    /// `host:port` if this node dials the peer, `None` if the peer dials this node. Exactly one
    /// side of each pair must dial.
    pub dial_address: Option<String>,
}

impl PeerConfig {
    /// Builds the peer list of member `own_index` of a full mesh, in which each member dials the
    /// members with a lower index. Peer indexes equal member indexes.
    pub fn list_full_mesh<A: ToString>(
        own_index: usize,
        members: impl IntoIterator<Item = (PublicKey, A)>,
    ) -> Vec<Self> {
        let to_peer = |(index, (key, address)): (usize, (PublicKey, A))| Self {
            key,
            dial_address: (index < own_index).then(|| address.to_string()),
        };
        members.into_iter().enumerate().map(to_peer).collect()
    }
}

/// Settings of a mesh. Start from [`MeshConfig::new_control`] or [`MeshConfig::new_bulk`].
#[derive(Clone, Debug)]
pub struct MeshConfig {
    pub plane: Plane,
    pub chain_id: Digest,
    pub identity: Identity,
    /// The versions of the chunk format and of the frames that this node offers.
    pub transport_versions: RangeInclusive<u8>,
    /// `None` for a node that only dials.
    pub listen_address: Option<SocketAddr>,
    /// Entries with the node's own key are allowed, and never connect. Another key may have one
    /// entry with a dial address and one without.
    pub peers: Vec<PeerConfig>,
    /// The `host:port` that each of these peers has published. Until the peer has authenticated, a
    /// handshake from that host outranks those of strangers.
    pub published_addresses: Vec<(usize, String)>,
    /// Largest frame in either direction. Reassembly holds at most three frames per peer.
    pub max_frame_bytes: usize,
    /// Replaces `max_frame_bytes` for input, if a peer may be reconfigured with a higher limit before this node.
    pub max_received_frame_bytes: Option<usize>,
    /// Capacity of each peer's send queue, indexed by [`Priority`](crate::Priority). An empty
    /// queue accepts any valid frame. Peers share the memory of a frame sent to several of them.
    pub queue_capacity_bytes: [usize; PRIORITY_COUNT],
    /// The input, at the costs of [`ReceiveLimit`], after which the next peer is read.
    pub turn_budget_bytes: usize,
    /// The input of all peers after which [`poll_events`](crate::Mesh::poll_events) returns.
    pub poll_budget_bytes: usize,
    /// The least time between two wake-ups during a burst of events, each of which may wait that long.
    /// Waking a thread costs more than handling a small frame; see `journal/packets-and-wake-ups.md`.
    pub wake_interval: Duration,
    /// After a longer time without a poll, the mesh checks whether to report
    /// [`InputInterrupted`](crate::Event::InputInterrupted).
    pub stall_threshold: Option<Duration>,
    /// The kernel memory for each peer's unread control input. `net.ipv4.tcp_rmem` caps it. A stall
    /// interrupts no input while the receive limit admits less than three quarters of it.
    pub control_receive_buffer_bytes: usize,
    /// The host's page size, which is the memory that an ordinary network driver takes per packet at most.
    pub page_bytes: usize,
    /// A connection is closed if its socket occupies more kernel memory with input that cannot be read:
    /// the peer has exhausted its receive limit, or the segments are out of order.
    pub max_excess_input_bytes: usize,
    /// Initial receive limit of every peer.
    pub receive_limit: Option<ReceiveLimit>,
    /// Counts the frame bytes of this mesh, and has the budget that handshakes and bulk frames share with clients.
    pub usage_meter: UsageMeter,
    /// Shared by the two meshes of a validator. Without it, grants travel only on the bulk plane.
    pub flow_relay: Option<FlowRelay>,
    /// Time from the TCP connection to the end of authentication.
    pub handshake_timeout: Duration,
    /// A probe accompanies the first write after this interval, or is sent alone after twice
    /// this interval. Probes measure round trips and clock offsets, and prove liveness.
    pub probe_interval: Duration,
    /// A connection that delivers no byte for this long is closed.
    pub idle_timeout: Duration,
    /// A second connection with one key replaces the first only after this much silence.
    pub replacement_silence: Duration,
    /// A connection whose socket does not accept all pending bytes for this long is closed.
    pub write_stall_timeout: Option<Duration>,
    /// The time after a write within which datagrams repeat its bytes, unless TCP has delivered them. `None` opens
    /// no socket for datagrams.
    pub repair_duration: Option<Duration>,
    /// Differentiated services code point of outgoing packets.
    pub dscp: u8,
}

/// The highest transport version. [`Mesh::get_transport_version`](crate::Mesh::get_transport_version) returns
/// that of a connection.
pub const TRANSPORT_VERSION: u8 = 3;
/// A release keeps the highest version of its predecessor, so that the two can connect.
const TRANSPORT_VERSIONS: RangeInclusive<u8> = 2..=TRANSPORT_VERSION;
/// Expedited Forwarding (RFC 3246).
const CONTROL_DSCP: u8 = 46;
/// [`MeshConfig::turn_budget_bytes`] of the control plane.
pub const CONTROL_TURN_BUDGET_BYTES: usize = 4 << 10;
/// [`MeshConfig::poll_budget_bytes`] of the control plane. The owner does not poll until it has
/// handled that much input, so verifying it must take less than [`MeshConfig::stall_threshold`].
pub const CONTROL_POLL_BUDGET_BYTES: usize = 48 << 10;

impl MeshConfig {
    /// Returns the longest own stall that cannot make a peer close its connection for silence. The
    /// other half of `idle_timeout` covers the gap between probes and their delay.
    pub fn get_max_stall(&self) -> Duration {
        self.idle_timeout / 2
    }

    /// Settings for the bulk plane, which tolerates one-way delays of several seconds.
    pub fn new_bulk(
        chain_id: Digest,
        secret_key: &SecretKey,
        listen_address: Option<SocketAddr>,
        peers: Vec<PeerConfig>,
    ) -> Self {
        let page_bytes = rustix::param::page_size();
        Self {
            plane: Plane::Bulk,
            chain_id,
            identity: Identity::new(secret_key),
            transport_versions: TRANSPORT_VERSIONS,
            listen_address,
            peers,
            published_addresses: Vec::new(),
            max_frame_bytes: MAX_BULK_FRAME_BYTES,
            max_received_frame_bytes: None,
            queue_capacity_bytes: [16 << 20, 8 << 20, 8 << 20],
            turn_budget_bytes: 256 << 10,
            poll_budget_bytes: 2 << 20,
            wake_interval: Duration::ZERO,
            stall_threshold: None,
            control_receive_buffer_bytes: compute_control_buffer_bytes(page_bytes),
            page_bytes,
            max_excess_input_bytes: 2 << 20,
            receive_limit: None,
            usage_meter: UsageMeter::default(),
            flow_relay: None,
            handshake_timeout: Duration::from_secs(30),
            probe_interval: Duration::from_millis(500),
            idle_timeout: Duration::from_secs(15),
            replacement_silence: Duration::from_millis(1500),
            write_stall_timeout: None,
            repair_duration: None,
            dscp: 0,
        }
    }

    /// Settings for the control plane of a network with the delay bound `delta`.
    pub fn new_control(
        chain_id: Digest,
        secret_key: &SecretKey,
        listen_address: Option<SocketAddr>,
        peers: Vec<PeerConfig>,
        max_frame_bytes: usize,
        delta: Duration,
    ) -> Self {
        Self {
            plane: Plane::Control,
            max_frame_bytes,
            queue_capacity_bytes: [256 * max_frame_bytes; PRIORITY_COUNT],
            turn_budget_bytes: CONTROL_TURN_BUDGET_BYTES,
            poll_budget_bytes: CONTROL_POLL_BUDGET_BYTES,
            stall_threshold: Some(delta / 2),
            handshake_timeout: (20 * delta).max(Duration::from_secs(5)),
            // Slightly below the heartbeat period of Δ, so that probes need no packet of their own.
            probe_interval: (3 * delta / 4).min(Duration::from_millis(100)),
            idle_timeout: (20 * delta).max(Duration::from_secs(2)),
            replacement_silence: 3 * delta,
            write_stall_timeout: Some(delta),
            repair_duration: Some(delta),
            dscp: CONTROL_DSCP,
            ..Self::new_bulk(chain_id, secret_key, listen_address, peers)
        }
    }
}
