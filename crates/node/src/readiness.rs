//! What a member's node reports to `vatrena change submit` about its ability to enter the next epoch.
//!
//! It is derived from the operator's diagnosis. Links are reported as measurements, since only the
//! command knows the next committee and its bounds.

use std::{
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatrena_proto::{MemberLink, Readiness};
use vatrena_replica::Membership;
use vatrena_runtime::{SharedWatch, latency::LatencyStatistics};
use vatrena_types::{MemberStatus, ValidatorIndex};

use crate::{
    config::NodeConfig,
    operator::{FindingCode, MemberReport, ProbeResult, StatusCollector, StatusReport},
    protocol::ProtocolReport,
    status::Status,
};

/// Limits how often clients can cause a diagnosis.
const CACHE_LIFETIME: Duration = Duration::from_millis(20);

/// The source of every field but `has_complete_log`, `is_caught_up` and `lacks_disk_space`, which the API fills in.
pub(crate) struct ReadinessReader {
    collector: OnceLock<Weak<StatusCollector>>,
    config: NodeConfig,
    membership: SharedWatch<Membership>,
    status: Arc<Status>,
    cache: Mutex<Option<(Instant, Readiness)>>,
}

impl ReadinessReader {
    pub fn new(
        config: NodeConfig,
        membership: SharedWatch<Membership>,
        status: Arc<Status>,
    ) -> Self {
        Self {
            collector: OnceLock::new(),
            config,
            membership,
            status,
            cache: Mutex::default(),
        }
    }

    fn describe_settings(&self, membership: &Membership) -> Readiness {
        let protocol = ProtocolReport::new(&self.config, &membership.genesis);
        Readiness {
            lacks_key: membership.lacks_key,
            release: protocol.release,
            protocol_version: protocol.version.0.into(),
            ready_protocol_version: protocol.ready_version.0.into(),
            min_delta_ms: self.config.min_delta_ms.unwrap_or(0),
            min_clock_skew_ms: self.config.min_clock_skew_ms.unwrap_or(0),
            ..Readiness::default()
        }
    }

    /// Until this is called, the node reports that it is starting.
    pub fn set_collector(&self, collector: Weak<StatusCollector>) {
        self.collector.get_or_init(|| collector);
    }

    pub fn read_readiness(&self) -> Readiness {
        let Some(collector) = self.collector.get().and_then(Weak::upgrade) else {
            return Readiness {
                blocking_findings: vec![FindingCode::Starting.to_string()],
                ..self.describe_settings(&self.membership.get_value())
            };
        };
        let mut cache = self.cache.lock();
        cache.take_if(|(created_at, _)| created_at.elapsed() > CACHE_LIFETIME);
        let (_, readiness) = cache.get_or_insert_with(|| {
            let readiness = self.derive_readiness(&collector);
            (Instant::now(), readiness)
        });
        readiness.clone()
    }

    fn derive_readiness(&self, collector: &StatusCollector) -> Readiness {
        // This is read first, so that `report` has the result that it refers to.
        let has_recent_archive_check = collector.has_recent_archive_check();
        let epoch = collector.get_epoch_status();
        let Membership {
            genesis,
            committee,
            member: own_member,
            ..
        } = &*epoch.membership;
        let report = &collector.diagnose_memory(&epoch);
        let voters = committee.get_voters();
        let faults = (report.control.as_ref())
            .map(|control| control.storage_faults)
            .unwrap_or_default();
        let codes = report.findings.iter().map(|finding| finding.code);
        let is_upstream = |member: &MemberReport| {
            (report.upstreams.iter()).any(|upstream| upstream.name == member.name)
        };
        let links = voters
            .iter()
            .enumerate()
            .filter(|&(_, voter)| Some(voter) != *own_member)
            .filter(|&(index, _)| report.control.is_some() || is_upstream(&report.members[index]))
            .map(|(index, voter)| (voter, describe_link(report, index, voter)));
        let suspended_links = committee
            .iter_validators()
            .filter(|&member| {
                genesis.get_member_status(member) == MemberStatus::Suspended
                    && own_member.is_some_and(|own| own != member)
            })
            .map(|member| (member, describe_suspended_link(collector, member)));
        let links = links.chain(suspended_links).map(|(member, mut link)| {
            match epoch.control_probe.get_result(member) {
                Some(ProbeResult::Unreachable) => link.lacks_control = true,
                Some(ProbeResult::Reachable { round_trip }) => {
                    link.delay_ms = round_trip.as_micros().div_ceil(2_000) as u64;
                    link.is_late = link.delay_ms > report.delta_ms;
                }
                None => {}
            }
            link
        });
        Readiness {
            blocking_findings: (codes.filter(|&code| is_blocking_finding(code)))
                .map(|code| code.to_string())
                .collect(),
            has_blocked_storage: faults.is_wal_blocked || report.find_blocked_sync().is_some(),
            has_lost_data: self.status.lacks_first_start_mark.load(Relaxed)
                || report.get_finding(FindingCode::DataLost).is_some(),
            has_unreadable_blocks: report.has_lost_records
                || report.scan.has_unrepaired_blocks()
                || report.store.as_ref().is_some_and(|store| {
                    store.evicted_height > 0 && (!store.is_readable || store.damage.is_some())
                })
                || !has_recent_archive_check
                || !report.unavailable_archives.is_empty(),
            links: links.collect(),
            ..self.describe_settings(&epoch.membership)
        }
    }
}

/// Returns whether a node with the finding counts toward no quorum, whatever the change does.
///
/// The match has no wildcard, so that each new finding must be classified. A faulty minority must be
/// unable to cause a blocking finding at a correct node, or it could prevent its own removal.
fn is_blocking_finding(code: FindingCode) -> bool {
    use FindingCode::*;
    match code {
        // The node does not vote, or does not certify results.
        NodeRetired | NoFinality | PaymentsNotSettled | NoQuorum | ControlHung | DataLost
        | ClockUnconfirmed | StateTransfer | LaneLag | ExecutionLag | IndexRebuild => true,
        // `links` has their measurements.
        OwnDeltaBreach | OwnClockOffset | UpstreamsAbsent | ValidatorsAbsent | DeltaBreach
        | DeltaMargin | PacketLoss | ClockOffset | BulkAbsent | InvalidMessages => false,
        // `has_blocked_storage`, `has_complete_log` and `is_caught_up` have their lasting cases.
        SlowDisk | IncompleteLog | ApiRefusing => false,
        // `has_unreadable_blocks` has these, which matter only if a holder of the log leaves.
        ArchiveUnavailable | StoreUnavailable | StoreDamaged | DamagedData => false,
        // These end without an operator, at the latest with the start-up of the next epoch.
        Starting | Abstaining | OwnStall | MemberSuspended => false,
        // These concern other validators, which report their own state.
        ToleranceExceeded | ToleranceLow | Equivocation | DuplicateKey | ValidatorStall
        | ValidatorStorage | ValidatorLag | ValidatorDisksFull | PeerLinkDown | LeaderChurn
        | LaneStuck | BatchesWithheld | LaneFork | TimingMismatch => false,
        // The node votes and certifies despite these, and a change of a quota may be their remedy.
        // `lacks_disk_space` has the case in which it refuses every payment until an operator acts.
        PaymentsNotOrdered | LogDatedAhead | SlowBulk | BulkBackoff | DiskUnreadable
        | DiskSpace | IndexRepaired | IdFilterMemory | IdsFillDisk | QueueOverflow | ApiFull
        | ClientsRefused | CredentialExpiry => false,
    }
}

/// Describes the links to `voter`, which has the position `index` in `report`.
fn describe_link(report: &StatusReport, index: usize, voter: ValidatorIndex) -> MemberLink {
    let member = &report.members[index];
    let mut link = MemberLink {
        member: voter.0.into(),
        lacks_bulk: !member.is_bulk_connected,
        clock_offset_ms: member.clock_offset_ms.map(i64::unsigned_abs),
        ..MemberLink::default()
    };
    if let Some(control) = report.control.as_ref().map(|control| &control.links[index]) {
        let is_ignored = !control.is_live && member.recent_invalid_count > 0;
        link.lacks_control = !control.is_connected || is_ignored;
        if control.is_connected {
            let delays = report.summarize_recent(&control.sender_delay);
            link.is_late = 2 * delays.breach_count > delays.count;
            link.delay_ms = get_usual_delay_us(&control.delay).div_ceil(1_000);
        }
    }
    link
}

/// Describes the bulk link to the suspended `member`, which a [`StatusReport`] does not list.
fn describe_suspended_link(collector: &StatusCollector, member: ValidatorIndex) -> MemberLink {
    let bulk_link = collector.get_bulk_link(member);
    MemberLink {
        member: member.0.into(),
        lacks_bulk: !bulk_link.is_connected,
        clock_offset_ms: bulk_link.clock_offset_ms.map(i64::unsigned_abs),
        ..MemberLink::default()
    }
}

/// Returns the median of the recent seconds' greatest delays, which a single stall does not affect.
fn get_usual_delay_us(statistics: &LatencyStatistics) -> u64 {
    let mut maxima_us = Vec::from_iter(statistics.history.iter().map(|second| second.max_us));
    maxima_us.sort_unstable();
    let median_index = maxima_us.len().saturating_sub(1) / 2;
    maxima_us.get(median_index).copied().unwrap_or(0)
}
