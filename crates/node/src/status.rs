//! Gauges and counters that the threads of a node publish to operators. No thread acts on them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
pub use vatrena_runtime::Gauge;
use vatrena_runtime::get_unix_time_ms;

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
    /// See [`vatrena_lanes::Lanes::get_withheld_rate`].
    pub withheld_bytes_per_second: Gauge,
}

/// The bulk connection to one peer, which may be a follower.
#[derive(Debug, Clone, Default)]
pub struct BulkLinkStatus {
    pub is_connected: bool,
    /// Whether the connection is open, but its probes have stopped returning.
    pub is_silent: bool,
    pub clock_offset_ms: Option<i64>,
    pub last_error: Option<String>,
}

/// Transactions by the second of their block's timestamp, so that catch-up is not taken for load.
#[derive(Debug, Default)]
pub struct Throughput {
    counts: Mutex<BTreeMap<u64, u64>>,
    /// The validators' median clock minus this node's. The operator thread writes it.
    pub clock_offset_ms: AtomicI64,
}

impl Throughput {
    const HISTORY_SECONDS: u64 = 60;

    /// A block that is dated ahead of the validators' clocks counts for the present second.
    pub fn record_block(&self, timestamp_ms: u64, transaction_count: u64) {
        let now_ms = get_unix_time_ms().saturating_add_signed(self.clock_offset_ms.load(Relaxed));
        let mut counts = self.counts.lock();
        *counts.entry(timestamp_ms.min(now_ms) / 1_000).or_default() += transaction_count;
        if counts.len() as u64 > 2 * Self::HISTORY_SECONDS {
            counts.pop_first();
        }
    }

    /// Returns the counts of the whole seconds before `unix_time_ms`, oldest first.
    pub fn list_rates(&self, unix_time_ms: u64) -> Vec<u64> {
        let (counts, end) = (self.counts.lock(), unix_time_ms / 1_000);
        (end.saturating_sub(Self::HISTORY_SECONDS)..end)
            .map(|second| counts.get(&second).copied().unwrap_or(0))
            .collect()
    }
}

/// Each field is written by the thread named in its section.
#[derive(Debug, Default)]
pub struct Status {
    // Control thread.
    pub view: Gauge,
    /// The control thread enters an epoch after the node, and views start again there.
    view_epoch: Gauge,
    pub finalized_height: Gauge,
    pub finalized_timestamp_ms: Gauge,
    pub finalized_view: Gauge,
    /// Whether the validator had not recovered from a lost disk when the node started.
    pub has_lost_data: AtomicBool,
    /// Whether the node of an inactive member would count as having lost its disk if it were resumed.
    pub lacks_first_start_mark: AtomicBool,
    /// The thread `tiering` writes it too, and the control thread acts on it.
    pub(crate) disk_check: crate::store::SharedDiskCheck,
    /// `None` on a follower. The control thread never waits for this lock.
    pub control: Mutex<Option<Arc<ControlReport>>>,

    // Bulk thread.
    /// One per possible member.
    pub lanes: Vec<LaneStatus>,
    /// The height up to which the node stores every block with its body.
    pub assembled_height: Gauge,
    pub assembled_timestamp_ms: Gauge,
    /// Counted since the process started.
    pub assembled_transaction_count: Gauge,
    pub assembled_bytes: Gauge,
    pub throughput: Throughput,
    /// By peer index.
    pub bulk_links: Mutex<Vec<BulkLinkStatus>>,
    pub bulk_bytes_sent: Gauge,
    pub bulk_bytes_received: Gauge,
    pub bulk_packets: Mutex<vatrena_network::PacketCounts>,
    pub batch_traffic: Mutex<vatrena_lanes::Traffic>,

    // Every thread but control, which keeps its own statistics.
    pub api: Arc<vatrena_api::ApiMetrics>,
    pub stages: Arc<crate::stages::StageLatencies>,

    // Operator thread.
    /// Whether the node has lost data, and still lacks a snapshot or blocks.
    pub is_log_incomplete: AtomicBool,
    /// Whether a sync in the data directory has been open for the progress timeout.
    pub is_store_blocked: AtomicBool,
    /// The opposite of [`StatusReport::can_certify_results`](crate::operator::StatusReport::can_certify_results).
    pub is_lagging: AtomicBool,
    /// Whether the API refuses payments for lack of disk space.
    pub lacks_disk_space: AtomicBool,
    /// The voters to which a connection was recently missing, late or silent. The control thread never waits for this lock.
    pub unlinked_indexes: Mutex<Vec<u8>>,
    // Scan threads.
    pub store: Mutex<Option<vatrena_storage::TierReport>>,
    pub scan: Mutex<crate::scan::ScanReport>,
    /// Whether a batch or a header of a missing segment is not yet fetched again.
    pub has_lost_records: AtomicBool,

    // Readiness thread.
    pub protocol: Mutex<crate::protocol::ProtocolReport>,

    // Transfer thread.
    pub transfer: Mutex<Option<crate::transfer::TransferReport>>,

    // Execution thread.
    pub executed_height: Gauge,
    pub executed_timestamp_ms: Gauge,
    /// Counted since the process started.
    pub executed_transaction_count: Gauge,
    /// The transactions whose signatures were taken from the statements of other validators, since the process started.
    pub skipped_signature_count: Gauge,
    /// The height up to which every block's results have a certificate.
    pub certified_height: Gauge,
    /// The height after which execution would resume on a restart.
    pub snapshot_height: Gauge,
    pub index: Arc<Mutex<vatrena_storage::sequence_index::IndexReport>>,
}

impl Status {
    pub(crate) fn reset_view(&self, epoch: u64) {
        self.view.set(0);
        self.view_epoch.set(epoch);
    }

    /// Returns `None` while the control thread is in another epoch.
    pub(crate) fn find_view(&self, epoch: u64) -> Option<u64> {
        let is_in_epoch = || self.view_epoch.get() == epoch;
        is_in_epoch()
            .then(|| self.view.get())
            .filter(|_| is_in_epoch())
    }

    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: (0..lane_count).map(|_| LaneStatus::default()).collect(),
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn view_of_one_epoch_is_not_reported_for_another() {
        let status = Status::new(1);
        status.view.set(125);
        assert_eq!(
            (status.find_view(0), status.find_view(1)),
            (Some(125), None)
        );
        status.reset_view(1);
        assert_eq!((status.find_view(0), status.find_view(1)), (None, Some(0)));
    }
}
