//! Whether payments commit and settle in time. It runs last, and takes its causes from the other findings.

use super::{Diagnosis, format_milliseconds};
use crate::{
    control::Phase,
    operator::{
        finding::{Finding, FindingCode as Code, MemberState, Party, Verdict},
        report::Waits,
    },
};

/// The findings that can explain a lack of finality, most decisive first.
const FINALITY_CAUSES: [Code; 13] = [
    Code::ControlHung,
    Code::NoQuorum,
    Code::DataLost,
    Code::ClockUnconfirmed,
    Code::UpstreamsAbsent,
    Code::OwnStall,
    Code::OwnClockOffset,
    Code::ClockOffset,
    Code::OwnDeltaBreach,
    Code::ValidatorStorage,
    Code::Abstaining,
    Code::ToleranceExceeded,
    Code::SlowDisk,
];
/// Ordering needs bulk links to a quorum, and polls whose timestamps a quorum accepts.
const ORDERING_CAUSES: [Code; 6] = [
    Code::BulkAbsent,
    Code::ValidatorLag,
    Code::OwnClockOffset,
    Code::ClockOffset,
    Code::SlowBulk,
    Code::BulkBackoff,
];
/// Settlement needs a quorum that stores and executes the blocks, and exchanges its signatures.
const SETTLEMENT_CAUSES: [Code; 3] = [Code::ValidatorLag, Code::BulkAbsent, Code::ValidatorStorage];
/// Withheld batches are reported once a finalized block has waited this long for its data.
const MIN_WITHHOLDING_LAG_MS: u64 = 1_000;
/// A lane below this share of the most withheld one does not explain that lag.
const MIN_WITHHELD_SHARE: f64 = 1.0 / 64.0;

impl Diagnosis<'_> {
    pub(super) fn check_payments(&mut self) {
        // A node that gets no blocks knows nothing about payments.
        if self.report.is_detached() {
            return;
        }
        if self.report.finality_age_ms > self.report.get_progress_timeout_ms() {
            self.report_no_finality();
        } else if self.report.get_phase() == Some(Phase::Starting) || !self.report.has_finalized {
            let mut finding = Finding::new(
                Code::Starting,
                Verdict::NotServing,
                "This node is starting, and waits for its peers.",
                "Wait. This ends by itself once enough peers are reachable.",
            );
            self.attach_cause(
                &mut finding,
                &[
                    Code::NoQuorum,
                    Code::DataLost,
                    Code::ClockUnconfirmed,
                    Code::UpstreamsAbsent,
                ],
            );
            self.add_finding(finding);
        } else {
            self.check_ordering();
        }
        self.check_withheld_batches();
        self.check_settlement();
        self.check_refusals();
    }

    /// Adds the first of `causes` that was found to the message of `finding`, with its action.
    fn attach_cause(&self, finding: &mut Finding, causes: &[Code]) -> Option<Code> {
        let is_sufficient = |cause: &&Finding| self.can_stop_payments(cause);
        let cause = (causes.iter())
            .find_map(|&code| self.report.get_finding(code).filter(is_sufficient))?;
        finding.message = format!("{} {}", finding.message, cause.message);
        (finding.parties, finding.action) = (cause.parties.clone(), cause.action.clone());
        Some(cause.code)
    }

    /// A fault that the protocol tolerates explains nothing, although it is present.
    fn can_stop_payments(&self, cause: &Finding) -> bool {
        let report = &*self.report;
        let spare_count = report.members.len() - report.quorum;
        let is_skewed = |offset_ms: &i64| offset_ms.unsigned_abs() > report.max_clock_skew_ms;
        let offsets_ms = report
            .members
            .iter()
            .filter_map(|member| member.clock_offset_ms);
        let skewed_count = offsets_ms.clone().filter(is_skewed).count();
        let down_count = (report.tolerance.as_ref()).map_or(0, |tolerance| tolerance.down_count);
        match cause.code {
            Code::OwnStall => 2 * report.own_stall_ms > report.finality_age_ms,
            // The upstreams of a member's node are all validators.
            Code::UpstreamsAbsent => {
                !cause.impact.is_ready()
                    || (report.membership.is_some() && cause.parties.len() > spare_count)
            }
            Code::OwnClockOffset => 2 * skewed_count > offsets_ms.count(),
            Code::ClockOffset => {
                let leader_offset_ms = (report.leader)
                    .and_then(|leader| report.members[usize::from(leader)].clock_offset_ms);
                skewed_count + down_count > spare_count
                    || leader_offset_ms.as_ref().is_some_and(is_skewed)
            }
            Code::SlowBulk | Code::Abstaining => cause.parties.len() + down_count > spare_count,
            Code::BulkAbsent | Code::ValidatorLag | Code::ValidatorStorage => {
                use MemberState::{BulkDown, Lagging, StorageFault};
                let states = report.members.iter().map(|member| member.state);
                let blocked_count = states
                    .filter(|state| matches!(state, BulkDown | Lagging | StorageFault))
                    .count();
                blocked_count.max(cause.parties.len()) + down_count > spare_count
            }
            _ => true,
        }
    }

    fn report_no_finality(&mut self) {
        let report = &*self.report;
        // A node that has just started knows only from its last block how long the outage has lasted.
        let stored_block = report
            .recent_blocks
            .first()
            .filter(|_| !report.has_finalized);
        let block_age_ms = stored_block.map_or(0, |block| {
            report.unix_time_ms.saturating_sub(block.timestamp_ms)
        });
        let mut finding = Finding::new(
            Code::NoFinality,
            Verdict::Stopped,
            format!(
                "No block was finalized after height {} for {}.",
                report.finalized.height,
                format_milliseconds(report.finality_age_ms.max(block_age_ms))
            ),
            "Compare with the status of other members' validators, and check their disks. A faulty leader is replaced automatically.",
        );
        match self.attach_cause(&mut finding, &FINALITY_CAUSES) {
            // The rest of the network may be finalizing.
            Some(Code::ControlHung | Code::OwnStall | Code::OwnClockOffset) => {
                finding.impact = Verdict::NotServing;
            }
            // That also holds for a node that is cut off. One that reaches only a minority sees a halt.
            Some(code @ (Code::NoQuorum | Code::UpstreamsAbsent)) => {
                if (report.get_finding(code))
                    .is_some_and(|cause| cause.impact == Verdict::NotServing)
                {
                    finding.impact = Verdict::NotServing;
                }
            }
            Some(_) => {}
            None if report.control.is_none() => {
                finding.message += " The connected upstreams deliver none.";
                finding.action =
                    "Read the status of these upstreams, or ask their members for it.".to_owned();
                let connected = report
                    .upstreams
                    .iter()
                    .filter(|upstream| upstream.is_connected);
                finding.parties.extend(connected.map(|upstream| Party {
                    name: upstream.name.clone(),
                    detail: upstream.address.clone(),
                }));
            }
            None => finding.message += " This node sees no fault that explains it.",
        }
        self.add_finding(finding);
    }

    /// One Byzantine owner can leave its batches unordered. So payments count as stopped only if this
    /// validator's own lane is stuck, or more lanes than faulty validators can own.
    fn check_ordering(&mut self) {
        let (report, timeout_ms) = (&*self.report, self.report.get_progress_timeout_ms());
        let (Some(own_index), Some(tolerance)) = (report.own_index, &report.tolerance) else {
            return;
        };
        let stuck = self.select_members(|_, member| {
            let wait_ms = member.ordering_wait_ms;
            (wait_ms > timeout_ms && member.state != MemberState::Down).then(|| {
                (
                    wait_ms,
                    format!("its lane has waited {}", format_milliseconds(wait_ms)),
                )
            })
        });
        let own_wait_ms = report.members[usize::from(own_index)].ordering_wait_ms;
        if own_wait_ms <= timeout_ms && stuck.len() <= tolerance.tolerated_count {
            let finding = Finding::new_degraded(
                Code::LaneStuck,
                "This node holds payments of these validators that are not being ordered.",
                "Ask these members for their status: their batches must reach the disks of a quorum.",
            );
            return self.add_about(stuck, finding);
        }
        // The fault is local if others' payments were ordered meanwhile, or this node stores nothing.
        let is_local = stuck.len() <= tolerance.tolerated_count
            && (report.ordering_age_ms + timeout_ms / 2 < own_wait_ms
                || report.waits.assembly_ms > timeout_ms);
        let waits_ms = report.members.iter().map(|member| member.ordering_wait_ms);
        let (impact, subject, wait_ms, action) = match is_local {
            true => (
                Verdict::NotServing,
                "Other payments are ordered, but those submitted here",
                own_wait_ms,
                "Check this node's disk and bulk link. If the validators' disks are over half full, give each an object store.",
            ),
            false => (
                Verdict::Stopped,
                "Blocks are finalized, but payments",
                waits_ms.max().unwrap_or(0),
                "Check this node's disk and bulk link, and ask the other members to check theirs: a batch is ordered once a quorum has stored it. If the validators' disks are over half full, give each an object store.",
            ),
        };
        let message = format!(
            "{subject} have waited {} to be ordered.",
            format_milliseconds(wait_ms)
        );
        let mut finding = Finding::new(Code::PaymentsNotOrdered, impact, message, action);
        self.attach_cause(&mut finding, &ORDERING_CAUSES);
        self.add_finding(finding);
    }

    /// More lanes than faulty validators can own indicate this node's own link.
    fn check_withheld_batches(&mut self) {
        let members = &self.report.members;
        let rates = members
            .iter()
            .map(|member| member.withheld_bytes_per_second);
        let min_rate = MIN_WITHHELD_SHARE * rates.max().unwrap_or(0) as f64;
        let owners = self.select_peers(|_, member| {
            let rate = member.withheld_bytes_per_second;
            (rate as f64 > min_rate).then(|| (rate, format!("{:.1} MB/s", rate as f64 / 1e6)))
        });
        if self.report.waits.assembly_ms < MIN_WITHHOLDING_LAG_MS
            || 2 * owners.len() >= members.len()
        {
            return;
        }
        let finding = Finding::new_degraded(
            Code::BatchesWithheld,
            "This node lags because it has to fetch most of the ordered batches of these validators.",
            "Compare with the other members' status. If several name the same validators, propose their suspension. Otherwise check this node's bulk links to them.",
        );
        self.add_about(owners, finding);
    }

    fn check_settlement(&mut self) {
        let timeout_ms = self.report.get_progress_timeout_ms();
        let Waits {
            assembly_ms,
            execution_ms,
            certification_ms,
        } = self.report.waits;
        if assembly_ms > timeout_ms {
            let mut finding = Finding::new(
                Code::LaneLag,
                Verdict::NotServing,
                format!(
                    "This node has lacked the data of a finalized block for {}.",
                    format_milliseconds(assembly_ms)
                ),
                "Wait if the stored height is gaining on the finalized one. Otherwise check this node's disk and bulk link.",
            );
            self.attach_cause(
                &mut finding,
                &[
                    Code::BulkAbsent,
                    Code::SlowBulk,
                    Code::BulkBackoff,
                    Code::BatchesWithheld,
                ],
            );
            self.add_finding(finding);
        }
        if execution_ms > timeout_ms {
            self.add_finding(Finding::new(
                Code::ExecutionLag,
                Verdict::NotServing,
                format!("A stored block has waited {} for execution on this node.", format_milliseconds(execution_ms)),
                "Wait if the executed height is gaining on the stored one. Otherwise give this node more CPU or a faster disk.",
            ));
        }
        // Without a quorum, or while this node is behind, missing certificates say nothing new.
        if certification_ms > timeout_ms && self.is_ready_so_far() {
            let mut finding = Finding::new(
                Code::PaymentsNotSettled,
                Verdict::Stopped,
                format!(
                    "Payments do not settle: a block that this node executed has had no result certificate for {}.",
                    format_milliseconds(certification_ms)
                ),
                "Ask the members whose validators report execution_lag or lane_lag to fix them: a certificate needs the same results from a majority.",
            );
            self.attach_cause(&mut finding, &SETTLEMENT_CAUSES);
            self.add_finding(finding);
        }
    }

    /// Reports a refusal of the API that no other finding explains.
    fn check_refusals(&mut self) {
        let api = &self.report.api;
        let submission_refusal = (api.submission_refusal.as_ref())
            .filter(|_| self.report.own_index.is_some())
            .map(|reason| format!("The API refuses every payment: {reason}."));
        let read_refusal =
            (api.read_refusal.as_ref()).map(|reason| format!("The API refuses reads: {reason}."));
        if let Some(message) = submission_refusal.or(read_refusal)
            && self.is_ready_so_far()
        {
            let action = "Send clients to another node. If this lasts, act on the other findings.";
            let mut finding = Finding::new(Code::ApiRefusing, Verdict::NotServing, message, action);
            let own_causes = [Code::OwnClockOffset, Code::OwnStall];
            self.attach_cause(
                &mut finding,
                &[&own_causes[..], &SETTLEMENT_CAUSES].concat(),
            );
            self.add_finding(finding);
        }
    }

    fn is_ready_so_far(&self) -> bool {
        self.report
            .findings
            .iter()
            .all(|finding| finding.impact.is_ready())
    }
}
