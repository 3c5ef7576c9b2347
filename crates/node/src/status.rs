//! Gauges and counters that the threads of a node publish to operators. No thread acts on them.

use std::sync::{Arc, atomic::AtomicBool};

use parking_lot::Mutex;
pub use vatrena_runtime::Gauge;

use crate::control::ControlReport;

/// What the bulk thread knows about one lane and its owner.
#[derive(Debug, Default)]
pub struct LaneStatus {
    pub is_connected: AtomicBool,
    /// The round trip of the bulk connection; 0 until measured.
    pub round_trip_us: Gauge,
    pub held_height: Gauge,
    pub finalized_height: Gauge,
    pub assembled_height: Gauge,
    pub fork_count: Gauge,
}

/// Each field is written by the thread named in its section.
#[derive(Debug, Default)]
pub struct Status {
    // Control thread.
    pub view: Gauge,
    pub finalized_height: Gauge,
    pub finalized_timestamp_ms: Gauge,
    /// `None` on a follower. The control thread never waits for this lock.
    pub control: Mutex<Option<Arc<ControlReport>>>,

    // Bulk thread.
    pub lanes: Vec<LaneStatus>,
    /// The height up to which the node stores every block with its body.
    pub assembled_height: Gauge,
    pub assembled_timestamp_ms: Gauge,
    /// Counted since the process started.
    pub assembled_transaction_count: Gauge,
    pub assembled_bytes: Gauge,
    pub bulk_bytes_sent: Gauge,
    pub bulk_bytes_received: Gauge,

    // Every thread but control, which keeps its own statistics.
    pub api: Arc<vatrena_api::ApiMetrics>,
    pub stages: Arc<crate::stages::StageLatencies>,

    // Execution thread.
    pub executed_height: Gauge,
    pub executed_timestamp_ms: Gauge,
    /// Counted since the process started.
    pub executed_transaction_count: Gauge,
    /// The height up to which every block's results have a certificate.
    pub certified_height: Gauge,
    /// The height after which execution would resume on a restart.
    pub snapshot_height: Gauge,
}

impl Status {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: (0..lane_count).map(|_| LaneStatus::default()).collect(),
            ..Self::default()
        }
    }
}
