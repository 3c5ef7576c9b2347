//! The document served at `/status`.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Deserializer, Serialize};
use vatrena_api::ApiReport;
use vatrena_consensus::IDLE_BLOCK_INTERVAL;
use vatrena_runtime::QueueStatistics;
use vatrena_types::{Digest, Height, PublicKey, ValidatorIndex, ValidatorSet};

use super::fault_set::BreachGraph;
use super::finding::{Finding, FindingCode, MemberState, Party, Verdict};
use crate::control::report::compute_progress_timeout_ms;
use crate::{
    control::{ControlLinkReport, ControlReport, Phase, StorageFaults},
    latency::{LatencySecond, LatencyStatistics},
    stages::Stage,
};

/// Raised when a field is removed or changes its meaning.
pub const STATUS_VERSION: u32 = 2;
/// How far back a field or a finding about recent events looks.
pub const RECENT_SECONDS: u64 = 10;

/// One node's own view of the network. Nothing in it is proven.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StatusReport {
    pub version: u32,
    pub verdict: Verdict,
    /// Worst first. Empty if the node is healthy.
    pub findings: Vec<Finding>,
    /// `None` on a follower, which cannot observe the validators.
    pub tolerance: Option<Tolerance>,
    pub network_name: String,
    pub chain_id: Digest,
    /// The number of changes that the node knows.
    #[serde(default)]
    pub epoch: u64,
    #[serde(default)]
    pub protocol: crate::protocol::ProtocolReport,
    /// `None` on a follower.
    pub own_index: Option<ValidatorIndex>,
    /// The member that runs this node, also if the node does not vote.
    #[serde(default)]
    pub membership: Option<Membership>,
    /// The key with which the node authenticates its connections.
    #[serde(default)]
    pub transport_key: Option<PublicKey>,
    /// Whether the validators have yet to finalize a block in this epoch, and their start-up is not overdue.
    #[serde(default)]
    pub is_entering_epoch: bool,
    /// Whether that held at the time of `control`, which can predate the epoch's first block.
    #[serde(skip)]
    pub was_entering_epoch: bool,
    pub unix_time_ms: u64,
    pub uptime_ms: u64,
    /// The time since this process has started or entered its epoch.
    pub epoch_age_ms: u64,
    pub delta_ms: u64,
    pub block_interval_ms: u64,
    pub max_clock_skew_ms: u64,
    pub quorum: usize,
    /// On a follower, that of the newest block.
    pub view: u64,
    /// `None` on a follower that has no block of this epoch's leaders, or gets no further blocks.
    pub leader: Option<ValidatorIndex>,
    /// The newest block with a commit certificate.
    pub finalized: LogPosition,
    /// The newest block up to which every body is stored, except those of `missing_heights`.
    pub assembled: LogPosition,
    pub executed: LogPosition,
    /// The transactions whose signatures this process has taken from the statements of other validators.
    #[serde(default)]
    pub skipped_signature_count: u64,
    /// The height up to which the results of every block have a certificate.
    pub certified_height: Height,
    /// The height after which execution would resume on a restart.
    pub snapshot_height: Height,
    /// Whether a batch or a header of a missing segment is not yet fetched again.
    #[serde(default)]
    pub has_lost_records: bool,
    /// Present while a node that started without data has no state to execute from.
    #[serde(default)]
    pub transfer: Option<crate::transfer::TransferReport>,
    /// The blocks below a transferred snapshot that the node has yet to fetch.
    #[serde(default)]
    pub missing_heights: Option<std::ops::RangeInclusive<Height>>,
    /// Whether the node has learned of a finalized block since it started.
    pub has_finalized: bool,
    /// The time since the finalized height last rose, or since the node started.
    pub finality_age_ms: u64,
    /// The time since a batch of any lane was last ordered, or since the node started.
    pub ordering_age_ms: u64,
    pub waits: Waits,
    /// The longest recent interval in which the process or its control thread did not run.
    pub own_stall_ms: u64,
    /// How long the process has run without a report from its control thread.
    pub control_silence_ms: u64,
    pub recent_counts: RecentCounts,
    /// Counted since the process started.
    pub assembled_transaction_count: u64,
    pub assembled_bytes: u64,
    /// Ordered transactions in each second of the last minute, by block timestamp, oldest first.
    pub throughput_history: Vec<u64>,
    pub bulk_bytes_sent: u64,
    pub bulk_bytes_received: u64,
    #[serde(default)]
    pub bulk_traffic: crate::TrafficReport,
    /// The bytes of batches that were sent or received, by cause.
    #[serde(default)]
    pub batch_bytes: std::collections::BTreeMap<String, u64>,
    /// How long due requests for batches have waited, by the limit that bound them.
    #[serde(default)]
    pub fetch_waits_ms: std::collections::BTreeMap<String, u64>,
    /// The requests for batches that a source has neither answered nor declined.
    #[serde(default)]
    pub pending_fetch_count: u64,
    /// This and the next three fields describe the volume of `data/batches`.
    pub disk_available_bytes: u64,
    pub disk_total_bytes: u64,
    /// The available space below which it is reported.
    pub disk_warning_bytes: u64,
    /// The available space below which payments are refused.
    #[serde(default)]
    pub disk_refusal_bytes: u64,
    /// The other volumes of the data directory that are nearly full.
    #[serde(default)]
    pub low_space_volumes: Vec<String>,
    /// Why the free space, the evidence files or the recent blocks are missing from this report.
    #[serde(default)]
    pub disk_errors: Vec<String>,
    /// The oldest sync in the data directory that has not returned.
    #[serde(default)]
    pub open_sync: Option<OpenSync>,
    pub unavailable_archives: Vec<Party>,
    /// `None` if the node has no object store.
    #[serde(default)]
    pub store: Option<vatrena_storage::TierReport>,
    #[serde(default)]
    pub scan: crate::scan::ScanReport,
    /// The index of payment ids and sequences.
    #[serde(default)]
    pub index: vatrena_storage::sequence_index::IndexReport,
    /// The id window, or the retention before protocol version 2. It is absent if no id is forgotten.
    #[serde(default)]
    pub id_window_days: Option<u16>,
    /// Without a window: the days until new payment ids have filled the volume of the index, at their recent rate.
    #[serde(default)]
    pub days_until_ids_fill_disk: Option<u64>,
    pub api: ApiReport,
    pub queues: Vec<QueueStatistics>,
    /// Counted since the process started. A stage without samples has no entry.
    pub stages: BTreeMap<Stage, LatencyStatistics>,
    /// `None` on a follower.
    pub control: Option<ControlReport>,
    /// By validator index.
    pub members: Vec<MemberReport>,
    /// The names of the members that are missing from `members` until a change resumes them.
    #[serde(default)]
    pub suspended_members: Vec<String>,
    /// Empty on a validator.
    pub upstreams: Vec<UpstreamReport>,
    /// Newest first.
    pub recent_blocks: Vec<BlockReport>,
    pub evidence: Vec<EvidenceReport>,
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

    /// Returns whether both connections to the other validator at `index` are open, and the bulk connection is not silent.
    pub(super) fn is_linked(&self, index: usize) -> bool {
        let member = &self.members[index];
        let link = self.control.as_ref().map(|control| &control.links[index]);
        link.is_some_and(|link| link.is_connected)
            && member.is_bulk_connected
            && !member.is_bulk_silent
    }

    /// Returns whether the control connection to the other validator at `index` is open and not silent.
    pub(super) fn is_heard(&self, index: usize) -> bool {
        (self.control.as_ref().map(|control| &control.links[index]))
            .is_some_and(|link| link.is_connected && link.silence_ms <= 2 * self.delta_ms)
    }

    /// Returns whether the link to the other validator at `index` was missing, silent or late in the last
    /// [`RECENT_SECONDS`]. A stall of this node breaches all its links.
    pub(super) fn has_recent_breach(&self, index: usize) -> bool {
        let member = &self.members[index];
        !self.is_linked(index)
            || !self.is_heard(index)
            || member.has_recent_outage
            || member.compute_worst_delay_us(self.delta_ms) > Some(1_000 * self.delta_ms)
            || self.own_stall_ms > 0
    }

    /// Returns the indexes of the peers for which [`Self::has_recent_breach`] holds.
    pub(super) fn iter_own_breaches(&self) -> impl Iterator<Item = usize> {
        (self.iter_control_links().map(|(index, _)| index))
            .filter(|&index| self.has_recent_breach(index))
    }

    /// Returns each breach that a peer reports, as its index and that of the other end.
    pub(super) fn iter_peer_breaches(&self) -> impl Iterator<Item = (usize, usize)> {
        self.iter_control_links().flat_map(|(index, link)| {
            (link.unlinked_indexes.iter()).map(move |&other| (index, other.into()))
        })
    }

    /// Returns whether the validator at `index` may have measured breaches that have not arrived here.
    /// A peer sends no report while it has none, but a closed connection is one for both ends.
    pub(crate) fn is_peer_report_missing(&self, index: usize) -> bool {
        let has_report = (self.control.as_ref())
            .is_some_and(|control| !control.links[index].unlinked_indexes.is_empty());
        !self.is_own_index(index)
            && (!self.is_heard(index) || (self.members[index].has_recent_outage && !has_report))
    }

    pub(crate) fn build_breach_graph(&self) -> BreachGraph {
        let own_breaches = (self.own_index.into_iter())
            .flat_map(|own| self.iter_own_breaches().map(move |peer| (own.into(), peer)));
        let breaches = own_breaches.chain(self.iter_peer_breaches());
        BreachGraph::new(self.members.len(), self.own_index, breaches)
    }

    /// Returns the indexes of the entries of `members` for which `predicate` holds.
    pub(crate) fn select_validators(
        &self,
        predicate: impl Fn(usize, &MemberReport) -> bool,
    ) -> ValidatorSet {
        ValidatorIndex::enumerate(&self.members)
            .filter(|&(validator, member)| predicate(validator.into(), member))
            .map(|(validator, _)| validator)
            .collect()
    }

    pub fn get_leader_name(&self) -> Option<&str> {
        Some(&self.members.get(usize::from(self.leader?))?.name)
    }

    /// Sets `is_entering_epoch` and `was_entering_epoch`, for an epoch whose first proposed block has `first_height`.
    pub(super) fn detect_epoch_entry(&mut self, first_height: Height, startup_timeout_ms: u64) {
        let is_in_time = self.epoch_age_ms <= startup_timeout_ms + self.get_progress_timeout_ms();
        self.is_entering_epoch = is_in_time && self.finalized.height < first_height;
        self.was_entering_epoch = is_in_time
            && (self.control.as_ref()).is_some_and(|control| {
                (Height(1)..first_height).contains(&control.finalized_height)
            });
    }

    /// Returns whether a peer may still be connecting. A change closes the connections of the validators that it affects.
    pub fn is_reconnecting(&self) -> bool {
        let timeout_ms = self.get_reconnection_timeout_ms();
        let boundary_age_ms = (self.control.as_ref()).and_then(|control| control.boundary_age_ms);
        (self.is_entering_epoch && self.epoch_age_ms <= timeout_ms)
            || boundary_age_ms.is_some_and(|age_ms| age_ms <= timeout_ms)
    }

    fn get_reconnection_timeout_ms(&self) -> u64 {
        (8 * self.delta_ms).max(2_000)
    }

    /// Returns whether the reports of the peers may describe the start of this process or of an epoch.
    pub(super) fn is_epoch_starting(&self) -> bool {
        self.epoch_age_ms <= self.get_reconnection_timeout_ms() || self.is_reconnecting()
    }

    /// Returns whether a change has left this node without a source of blocks.
    pub fn is_detached(&self) -> bool {
        self.control.is_none()
            && self.upstreams.is_empty()
            && self
                .membership
                .as_ref()
                .is_some_and(|membership| membership.standing != Standing::Active)
    }

    /// Returns `None` on a follower.
    pub fn get_phase(&self) -> Option<Phase> {
        self.control.as_ref().map(|control| control.phase)
    }

    pub fn get_finding(&self, code: FindingCode) -> Option<&Finding> {
        self.findings.iter().find(|finding| finding.code == code)
    }

    /// Returns how long a payment may wait at one stage. It covers the replacement of a leader: an
    /// idle one proposes every second, and is blamed after 1 s + 14Δ without finality.
    pub fn get_progress_timeout_ms(&self) -> u64 {
        compute_progress_timeout_ms(self.delta_ms, self.block_interval_ms)
    }

    /// Returns whether this node has executed too little of the finalized log to help settle a new payment.
    pub fn is_lagging(&self) -> bool {
        let timeout_ms = self.get_progress_timeout_ms();
        let wait_ms = self.waits.assembly_ms + self.waits.execution_ms;
        // After a restart, the waits start from zero however old the executed block is.
        let lag_ms = self
            .finalized
            .timestamp_ms
            .saturating_sub(self.executed.timestamp_ms);
        wait_ms > timeout_ms || (wait_ms > 0 && lag_ms > timeout_ms && !self.is_at_start_of_log())
    }

    /// Returns whether every validator is still starting. The first lease of a new network follows its first
    /// blocks, and an idle leader proposes this many within the progress timeout.
    fn is_at_start_of_log(&self) -> bool {
        let block_count = self.get_progress_timeout_ms() / IDLE_BLOCK_INTERVAL.as_millis() as u64;
        self.is_entering_epoch || (1..=block_count).contains(&self.finalized.height.0)
    }

    /// Returns whether this node could help to certify a new payment's result now.
    pub fn can_certify_results(&self) -> bool {
        // A node whose index has a gap executes an id only after a quorum of others has certified it.
        let is_restoring = self.api.is_catching_up || self.index.missing_block_count > 0;
        !self.is_lagging() && (!is_restoring || self.is_at_start_of_log())
    }

    /// Returns what the validator at `index`, which may be this one, reports about itself.
    pub fn get_faults(&self, index: usize) -> StorageFaults {
        match &self.control {
            Some(control) if self.is_own_index(index) => control.storage_faults,
            Some(control) => control.links[index].storage_faults,
            None => StorageFaults::default(),
        }
    }

    /// Returns whether the validator at `index` reports that it has no disk space for payments.
    pub fn lacks_disk_space(&self, index: usize) -> bool {
        match &self.control {
            _ if self.is_own_index(index) => self.api.lacks_disk_space,
            Some(control) => control.links[index].storage_faults.lacks_disk_space,
            None => false,
        }
    }

    /// Returns the indexes of the validators that are timely, and have disk space for payments.
    pub fn iter_accepting_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&index| {
            self.members[index].state == MemberState::Timely && !self.lacks_disk_space(index)
        })
    }

    /// Returns the open sync if it has lasted the progress timeout. A shorter one is only slow.
    pub fn find_blocked_sync(&self) -> Option<&OpenSync> {
        (self.open_sync.as_ref())
            .filter(|sync| sync.wait_ms > self.get_progress_timeout_ms() + self.own_stall_ms)
    }

    /// Merges the last [`RECENT_SECONDS`] of `statistics`.
    pub fn summarize_recent(&self, statistics: &LatencyStatistics) -> LatencySecond {
        let now_s = self.unix_time_ms / 1_000;
        statistics.summarize_seconds(now_s.saturating_sub(RECENT_SECONDS)..=now_s)
    }

    pub fn is_own_index(&self, index: usize) -> bool {
        self.own_index.map(usize::from) == Some(index)
    }

    /// Returns the name and the traffic of each plane that the node runs.
    pub fn iter_traffic(&self) -> impl Iterator<Item = (&'static str, &crate::TrafficReport)> {
        let control = (self.control.iter()).map(|control| ("control", &control.traffic));
        control.chain([("bulk", &self.bulk_traffic)])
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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub name: String,
    pub standing: Standing,
}

/// What the changes so far have made of a member's node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    Suspended,
    Removed,
    /// The member has other keys than this node.
    Replaced,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSync {
    pub path: String,
    pub wait_ms: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub height: Height,
    /// The block's timestamp; 0 until the node has processed a block.
    pub timestamp_ms: u64,
}

/// The validators that count toward f, this one included. Each is counted once.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tolerance {
    /// The counts in words, such as "2 faulty, 11 tolerated: 9 more may fail".
    pub summary: String,
    /// The kinds of fault in words.
    pub breakdown: String,
    /// f.
    pub tolerated_count: usize,
    pub down_count: usize,
    /// Those in any other faulty state.
    pub untimely_count: usize,
    pub byzantine_count: usize,
    /// Those that this node can call neither faulty nor timely.
    pub unknown_count: usize,
    /// How many more may fail, even if all unknown ones are faulty. One with disk space must remain.
    pub spare_count: usize,
    /// The largest [`MemberReport::worst_delay_us`].
    pub worst_delay_us: Option<u64>,
    /// The same within the fastest quorum. Safety needs it to stay within Δ.
    pub quorum_delay_us: Option<u64>,
    /// The worst recent delay of those that are not faulty. It falls when the slowest becomes faulty.
    pub worst_timely_delay_us: Option<u64>,
}

impl Tolerance {
    /// Returns the number of faulty validators, without and with the unknown ones.
    pub fn count_faulty(&self) -> RangeInclusive<usize> {
        let min_count = self.down_count + self.untimely_count + self.byzantine_count;
        min_count..=min_count + self.unknown_count
    }
}

/// How long the oldest block has waited for each stage after its finalization; 0 if none waits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    pub assembly_ms: u64,
    pub execution_ms: u64,
    pub certification_ms: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentCounts {
    /// Over the last minute. A run of views that finalize nothing counts once.
    pub view_changes: u64,
    /// Authenticated connections that were closed for lack of capacity.
    pub dropped_connections: u64,
    /// Only those with a credential that a member has signed.
    pub unauthenticated_calls: u64,
    pub overload_refusals: u64,
    pub dropped_queue_items: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamReport {
    /// A validator's name, or a follower's key.
    pub name: String,
    pub address: String,
    pub is_connected: bool,
    pub last_error: Option<String>,
}

/// What this node knows about one validator and its lane.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    pub name: String,
    #[serde(deserialize_with = "deserialize_state")]
    pub state: MemberState,
    /// The worst recent control delay, without what this node's own stalls explain.
    pub recent_delay_us: Option<u64>,
    /// The longest recent or open gap of over 2Δ between its control messages; 0 if there was none.
    pub recent_gap_ms: u64,
    /// The larger of `recent_delay_us` and the time by which `recent_gap_ms` delayed a heartbeat.
    #[serde(default)]
    pub worst_delay_us: Option<u64>,
    pub recent_duplicate_count: u64,
    pub recent_invalid_count: u64,
    /// The wall clock that it reports, minus this node's.
    pub clock_offset_ms: Option<i64>,
    /// Why its control connection is down, or else its bulk connection.
    pub last_error: Option<String>,
    /// How long the oldest batch of its lane here has waited to be ordered.
    pub ordering_wait_ms: u64,
    /// Whether a connection to it that had been open was recently closed, or its bulk connection silent.
    #[serde(default)]
    pub has_recent_outage: bool,
    pub is_bulk_connected: bool,
    /// Whether the bulk connection is open, but has delivered nothing for longer than its delay explains.
    #[serde(default)]
    pub is_bulk_silent: bool,
    pub bulk_round_trip_us: Option<u64>,
    pub lane_held_height: u64,
    pub lane_finalized_height: u64,
    /// Batches of the lane that are finalized and that this node does not hold yet.
    pub lane_lag: u64,
    pub lane_fork_count: u64,
    /// The rate at which this node fetches the lane's ordered batches, if that is most of the lane.
    #[serde(default)]
    pub withheld_bytes_per_second: u64,
}

impl MemberReport {
    /// A gap consists of up to Δ between two heartbeats, and of their delay.
    pub(super) fn compute_worst_delay_us(&self, delta_ms: u64) -> Option<u64> {
        let gap_delay_ms = self.recent_gap_ms.checked_sub(delta_ms);
        (self.recent_delay_us).max(gap_delay_ms.map(|delay_ms| 1_000 * delay_ms))
    }
}

/// Reads a state of a later version as [`MemberState::Unknown`].
fn deserialize_state<'de, D: Deserializer<'de>>(deserializer: D) -> Result<MemberState, D::Error> {
    let name = String::deserialize(deserializer)?;
    let state = (MemberState::ALL.iter()).find(|state| state.to_string() == name);
    Ok(state.copied().unwrap_or(MemberState::Unknown))
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReport {
    pub height: Height,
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
