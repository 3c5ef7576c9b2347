//! The document served at `/status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatrena_runtime::QueueStatistics;
use vatrena_types::{Digest, ValidatorIndex};

use crate::{
    control::{ControlLinkReport, ControlReport},
    latency::LatencyStatistics,
    stages::Stage,
};

/// Raised when a field is removed or changes its meaning.
pub const STATUS_VERSION: u32 = 1;

/// One node's own view of the network. Nothing in it is proven.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StatusReport {
    pub version: u32,
    pub network_name: String,
    pub chain_id: Digest,
    /// `None` on a follower.
    pub own_index: Option<ValidatorIndex>,
    pub unix_time_ms: u64,
    pub uptime_ms: u64,
    pub delta_ms: u64,
    pub block_interval_ms: u64,
    pub max_clock_skew_ms: u64,
    pub quorum: usize,
    pub view: u64,
    pub leader: ValidatorIndex,
    /// The newest block with a commit certificate.
    pub finalized: LogPosition,
    /// The newest block up to which every body is stored.
    pub assembled: LogPosition,
    pub executed: LogPosition,
    /// The height up to which the results of every block have a certificate.
    pub certified_height: u64,
    /// The height after which execution would resume on a restart.
    pub snapshot_height: u64,
    /// The time since the finalized height last rose, to within a second.
    pub finality_age_ms: u64,
    /// Counted since the process started.
    pub assembled_transaction_count: u64,
    pub assembled_bytes: u64,
    /// Assembled transactions per second over the last minute, oldest first.
    pub throughput_history: Vec<u64>,
    pub bulk_bytes_sent: u64,
    pub bulk_bytes_received: u64,
    pub disk_available_bytes: u64,
    pub disk_total_bytes: u64,
    /// Counted since the process started. A stage without samples has no entry.
    pub stages: BTreeMap<Stage, LatencyStatistics>,
    /// The queues between the threads.
    #[serde(default)]
    pub queues: Vec<QueueStatistics>,
    /// `None` on a follower.
    pub control: Option<ControlReport>,
    /// By validator index.
    pub members: Vec<MemberReport>,
    /// Newest first.
    pub recent_blocks: Vec<BlockReport>,
    pub evidence: Vec<EvidenceReport>,
    /// Why the node or the network is slow or stalled, most severe first. Empty if it is healthy.
    pub findings: Vec<Finding>,
}

impl StatusReport {
    /// Returns the control link to each other validator. A follower has none.
    pub fn iter_control_links(&self) -> impl Iterator<Item = (usize, &ControlLinkReport)> + Clone {
        let links = self
            .control
            .iter()
            .flat_map(|control| control.links.iter().enumerate());
        links.filter(|(index, _)| !self.is_own_index(*index))
    }

    pub fn is_own_index(&self, index: usize) -> bool {
        self.own_index.map(usize::from) == Some(index)
    }

    /// Returns the TCP payload bytes sent to peers on both planes.
    pub fn get_bytes_sent(&self) -> u64 {
        self.bulk_bytes_sent
            + self
                .control
                .as_ref()
                .map_or(0, |control| control.bytes_sent)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub height: u64,
    /// The block's timestamp; 0 until the node has processed a block.
    pub timestamp_ms: u64,
}

/// A validator's lane and bulk connection.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    pub name: String,
    pub is_bulk_connected: bool,
    pub bulk_round_trip_us: Option<u64>,
    pub lane_held_height: u64,
    pub lane_finalized_height: u64,
    /// Batches of the lane that are finalized and that this node does not hold yet.
    pub lane_lag: u64,
    pub lane_fork_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReport {
    pub height: u64,
    pub hash: Digest,
    pub view: u64,
    pub timestamp_ms: u64,
    pub batch_count: u64,
}

/// A stored proof that a validator signed two conflicting proposals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceReport {
    pub validator: ValidatorIndex,
    /// The name of the file in `data/evidence`.
    pub file_name: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The node cannot serve current data.
    Critical,
    Warning,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub severity: Severity,
    /// A stable identifier, such as `no_quorum`.
    pub code: String,
    pub message: String,
    /// The names of the validators concerned.
    pub validators: Vec<String>,
}

impl std::fmt::Display for Finding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.validators.is_empty() {
            true => write!(formatter, "{}.", self.message),
            false => write!(
                formatter,
                "{}: {}.",
                self.message,
                self.validators.join(", ")
            ),
        }
    }
}
