//! What the control thread publishes for operators.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use vatrena_consensus::Event;
use vatrena_types::{Height, Parameters, ValidatorIndex};

use crate::latency::LatencyStatistics;

/// The consensus state of a validator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Learning the state of its peers, and signing nothing.
    #[default]
    Starting,
    /// Waiting for a new view to become active.
    ChangingView,
    /// Following the view without voting, because it may have voted there before a restart.
    Abstaining,
    Voting,
}

/// What delays start-up, other than absent peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartupWait {
    /// There is no write-ahead log.
    DataLost,
    /// The wall clock is `gap_ms` past the last block, so start-up takes `wait_ms`.
    ClockUnconfirmed { gap_ms: u64, wait_ms: u64 },
}

impl StartupWait {
    /// Returns the wait that follows `event`, given the `previous` one.
    pub(super) fn apply_event(previous: Option<Self>, event: Event) -> Option<Self> {
        match event {
            Event::DataLost => Some(Self::DataLost),
            Event::ClockUnconfirmed { gap_ms, wait } => Some(Self::ClockUnconfirmed {
                gap_ms,
                wait_ms: wait.as_millis() as u64,
            }),
            Event::StartupFinished { .. } => None,
            _ => previous,
        }
    }
}

/// Returns how long one stage of a payment, or one sync, may last before it counts as blocked.
pub(crate) fn compute_progress_timeout_ms(delta_ms: u64, block_interval_ms: u64) -> u64 {
    3_000 + block_interval_ms + 20 * delta_ms
}

/// Returns whether a sync that has been open for `wait_ms` is blocked, and not merely slow.
pub(crate) fn is_wal_blocked(wait_ms: u64, delta_ms: u64, block_interval_ms: u64) -> bool {
    wait_ms > compute_progress_timeout_ms(delta_ms, block_interval_ms)
}

/// In a fault report: its indexes cover the last 10 s. Those of release 0.7.0 cover only the present.
const BREACH_HISTORY_FLAG: u8 = 1 << 6;
/// In a fault report: it ends with [`TimingBounds`].
const RAISED_BOUNDS_FLAG: u8 = 1 << 7;

/// The parameters that a validator's `node.toml` can raise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimingBounds {
    pub delta_ms: u64,
    pub max_clock_skew_ms: u64,
}

impl TimingBounds {
    pub(super) const ENCODED_BYTES: usize = 16;

    /// Returns the bounds of `timing` if they differ from those of `parameters`.
    pub(super) fn find_raised(timing: &Parameters, parameters: &Parameters) -> Option<Self> {
        let [raised, original] = [timing, parameters].map(|values| Self {
            delta_ms: values.delta_ms,
            max_clock_skew_ms: values.max_clock_skew_ms,
        });
        (raised != original).then_some(raised)
    }
}

/// The faults that a validator finds in itself. Its messages stay timely, so only it can tell its peers of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageFaults {
    /// A sync has been open for the progress timeout, so the validator casts no commit vote.
    pub is_wal_blocked: bool,
    /// The validator has lost data, and lacks blocks.
    pub is_log_incomplete: bool,
    /// A write or sync of blocks, batches or results has been open for the progress timeout.
    #[serde(default)]
    pub is_store_blocked: bool,
    /// The validator is behind in storing, executing or indexing the finalized blocks, so it signs no current results.
    #[serde(default)]
    pub is_lagging: bool,
    /// The validator refuses payments for lack of disk space. It still votes, and stores the batches of lanes that have a share left.
    #[serde(default)]
    pub lacks_disk_space: bool,
    /// The validator may have missed messages in a stall, and votes again only once its peers have answered.
    #[serde(default)]
    pub is_recovering: bool,
}

impl StorageFaults {
    /// Returns whether there is a fault besides a lag and a lack of space.
    pub fn has_disk_fault(self) -> bool {
        self.is_wal_blocked || self.is_log_incomplete || self.is_store_blocked
    }

    /// Returns a byte of flags, `unlinked_indexes` and `raised_bounds`, or `None` if there is nothing to report.
    ///
    /// Release 0.7.0 reads one index per peer, so the bounds follow padding up to `peer_count` indexes.
    pub(crate) fn encode_message(
        self,
        unlinked_indexes: &[u8],
        raised_bounds: Option<TimingBounds>,
        peer_count: usize,
    ) -> Option<Vec<u8>> {
        let flags = u8::from(self.is_wal_blocked)
            | u8::from(self.is_log_incomplete) << 1
            | u8::from(self.is_store_blocked) << 2
            | u8::from(self.is_lagging) << 3
            | u8::from(self.lacks_disk_space) << 4
            | u8::from(self.is_recovering) << 5;
        let mut message = [&[flags | BREACH_HISTORY_FLAG], unlinked_indexes].concat();
        if let Some(bounds) = raised_bounds {
            message[0] |= RAISED_BOUNDS_FLAG;
            message.resize(1 + peer_count, u8::MAX);
            message.put_u64_le(bounds.delta_ms);
            message.put_u64_le(bounds.max_clock_skew_ms);
        }
        (message != [BREACH_HISTORY_FLAG]).then_some(message)
    }

    pub(crate) fn decode_flags(payload: &[u8]) -> Self {
        let flags = payload.first().copied().unwrap_or(0);
        Self {
            is_wal_blocked: flags & 1 != 0,
            is_log_incomplete: flags & 2 != 0,
            is_store_blocked: flags & 4 != 0,
            is_lagging: flags & 8 != 0,
            lacks_disk_space: flags & 16 != 0,
            is_recovering: flags & 32 != 0,
        }
    }
}

/// The control connection to one validator.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlLinkReport {
    pub is_connected: bool,
    pub round_trip_us: Option<u64>,
    /// The lost packets among the last thousand or so to the validator.
    #[serde(default)]
    pub loss_permille: u32,
    /// The delay of the validator's consensus messages, from its decision to their handling here.
    pub delay: LatencyStatistics,
    /// The same without what this node's own stalls explain.
    pub sender_delay: LatencyStatistics,
    /// The gaps of over 2Δ between its consensus messages, without what this node's own stalls
    /// explain. A running validator sends one every Δ.
    pub message_gaps: LatencyStatistics,
    /// The gap that is still open, measured in the same way.
    pub silence_ms: u64,
    /// Whether it has finished start-up, and consensus has accepted a recent message of it.
    pub is_live: bool,
    pub is_abstaining: bool,
    /// The wall clock that it reports, minus this node's.
    pub clock_offset_ms: Option<i64>,
    /// Messages that could not be decoded or verified.
    pub invalid_message_count: u64,
    /// Connections that were refused because another one already used the validator's key.
    pub duplicate_connection_count: u64,
    /// Why the last connection or dial attempt ended.
    pub last_error: Option<String>,
    /// Whether `last_error` is a timeout, as opposed to a closed or refused connection.
    #[serde(default)]
    pub has_timed_out: bool,
    /// What the validator has recently reported about itself.
    #[serde(default)]
    pub storage_faults: StorageFaults,
    /// The validators to which it reports a missing, late or silent connection, as indexes among the voters.
    #[serde(default)]
    pub unlinked_indexes: Vec<u8>,
    /// Whether the validator's report of those covers the last 10 s, and not only the present.
    #[serde(default)]
    pub has_breach_history: bool,
    /// Present if it reports other bounds than the network's.
    #[serde(default)]
    pub raised_bounds: Option<TimingBounds>,
    /// The connections that were opened since this process started.
    #[serde(default)]
    pub connection_count: u64,
}

impl ControlLinkReport {
    /// Copies the content of a `message` of [`StorageFaults::encode_message`].
    pub(crate) fn apply_fault_message(&mut self, message: &[u8]) {
        let (&flags, mut indexes) = message.split_first().unwrap_or((&0, &[]));
        self.storage_faults = StorageFaults::decode_flags(message);
        self.has_breach_history = flags & BREACH_HISTORY_FLAG != 0;
        if flags & RAISED_BOUNDS_FLAG != 0
            && let Some((padded, bounds)) =
                indexes.split_last_chunk::<{ TimingBounds::ENCODED_BYTES }>()
        {
            let mut bounds = &bounds[..];
            self.raised_bounds = Some(TimingBounds {
                delta_ms: bounds.get_u64_le(),
                max_clock_skew_ms: bounds.get_u64_le(),
            });
            indexes = padded;
        }
        self.unlinked_indexes = indexes.to_vec();
        // The padding is the index of a validator only in the largest committee, where it then counts as a breach.
        self.unlinked_indexes.dedup();
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlameReport {
    pub view: u64,
    pub leader: ValidatorIndex,
    pub reason: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlReport {
    /// The Unix time of this report. The control thread renews it several times a second.
    pub updated_at_ms: u64,
    pub phase: Phase,
    pub startup_wait: Option<StartupWait>,
    /// The finalized height at the time of this report; 0 until this process has finalized a block.
    #[serde(default)]
    pub finalized_height: Height,
    /// The time since the block that ends this epoch was finalized.
    #[serde(default)]
    pub boundary_age_ms: Option<u64>,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    #[serde(default)]
    pub traffic: crate::TrafficReport,
    /// The intervals of over Δ in which the control thread did not run.
    pub stalls: LatencyStatistics,
    /// The last leader that this validator blamed.
    pub last_blame: Option<BlameReport>,
    /// From a block's timestamp to its finalization here. It includes the skew of the two clocks.
    pub finality: LatencyStatistics,
    pub wal_sync: LatencyStatistics,
    /// The age of the oldest open sync of the write-ahead log, without this node's stalls; 0 if none is open.
    #[serde(default)]
    pub wal_wait_ms: u64,
    #[serde(default)]
    pub storage_faults: StorageFaults,
    /// Present if `node.toml` raises a bound of the network.
    #[serde(default)]
    pub raised_bounds: Option<TimingBounds>,
    /// The shares of `bulk_mbit_s` that the bulk plane may currently use.
    pub bulk_egress_percent: u64,
    pub bulk_ingress_percent: u64,
    /// By validator index. The own entry stays empty.
    pub links: Vec<ControlLinkReport>,
}
