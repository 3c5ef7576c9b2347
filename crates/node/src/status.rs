//! Gauges and counters that the threads of a node publish to each other and to operators.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use parking_lot::Mutex;

use crate::control::ControlReport;

/// A value with no ordering relative to other memory.
#[derive(Debug, Default)]
pub struct Gauge(AtomicU64);

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn add(&self, increment: u64) {
        self.0.fetch_add(increment, Ordering::Relaxed);
    }
}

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

    // Chain thread.
    /// The last block from consensus that was written to the block store.
    pub chain_received_height: Gauge,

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
    /// The median over the connected validators; 0 until measured.
    pub median_bulk_round_trip_us: Gauge,

    // Every thread but control, which keeps its own statistics.
    pub stages: crate::stages::StageLatencies,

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
