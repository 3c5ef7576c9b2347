//! Faults of this node's own threads, disks and client API.

use super::{Diagnosis, format_milliseconds};
use crate::control::StartupWait;
use crate::operator::{
    collector::estimate_network_time_ms,
    finding::{Finding, FindingCode as Code, Party, Verdict},
    report::RECENT_SECONDS,
};

const MAX_CONTROL_SILENCE_MS: u64 = 10_000;
/// Beyond the skew, for the error of the measured clock offsets.
const MIN_LOG_LEAD_MS: u64 = 1_000;
const CREDENTIAL_WARNING_DAYS: u64 = 14;
/// At the main workload, this is 15,000 random reads a second.
const MAX_READS_PER_THOUSAND_IDS: u64 = 50;
/// The members need time to agree on a change.
const ID_FORECAST_WARNING_DAYS: u64 = 90;
const HOUR_MS: u64 = 3_600_000;

impl Diagnosis<'_> {
    pub(super) fn check_local_resources(&mut self) {
        if self.report.control_silence_ms > MAX_CONTROL_SILENCE_MS {
            let duration = format_milliseconds(self.report.control_silence_ms);
            self.add_finding(Finding::new(
                Code::ControlHung,
                Verdict::NotServing,
                format!(
                    "The control thread has not run for {duration}, although the process runs."
                ),
                "Restart this node, and report the fault with its log.",
            ));
        }
        self.check_startup();
        self.check_log_date();
        self.check_transfer();
        self.check_queues();
        self.check_disks();
        self.check_damage();
        self.check_index();
        self.check_clients();
        self.check_credentials();
    }

    fn check_startup(&mut self) {
        let (code, message, action) = match self.report.control.as_ref().and_then(|control| control.startup_wait) {
            None => return,
            Some(StartupWait::DataLost) => (
                Code::DataLost,
                "This validator has no write-ahead log, or an incomplete one, so it waits for half of the committee to supply the chain.".to_owned(),
                "Check that its data volume is mounted. After a disk replacement, wait; if a majority has lost its disks, follow docs/recovery.md. Only if the network has never run, stop the node and run `vatrena member join --first-start`.",
            ),
            Some(StartupWait::ClockUnconfirmed { gap_ms, wait_ms }) => (
                Code::ClockUnconfirmed,
                format!(
                    "This node's clock was {} past the last block, so its start-up takes {}.",
                    format_milliseconds(gap_ms),
                    format_milliseconds(wait_ms)
                ),
                "Correct the clock. If it is right, wait, or stop the node and run `vatrena member confirm-clock`.",
            ),
        };
        self.add_finding(Finding::new(code, Verdict::NotServing, message, action));
    }

    fn check_log_date(&mut self) {
        let report = &self.report;
        let lead_ms =
            (report.finalized.timestamp_ms).saturating_sub(estimate_network_time_ms(report));
        if lead_ms > 2 * report.max_clock_skew_ms + MIN_LOG_LEAD_MS {
            self.add_finding(Finding::new_degraded(
                Code::LogDatedAhead,
                format!(
                    "The newest block is dated {} ahead of the validators' clocks, so earlier deadlines count as passed.",
                    format_milliseconds(lead_ms)
                ),
                "Check the time source. If the clocks are right, pay without deadlines until they have caught up.",
            ));
        }
    }

    fn check_transfer(&mut self) {
        if let Some(transfer) = self.report.transfer {
            let progress = match transfer.height.0 {
                0 => "is asking its peers for a snapshot".to_owned(),
                height => format!(
                    "has verified {} of {} accounts of the snapshot at height {height}",
                    transfer.verified_account_count, transfer.account_count
                ),
            };
            self.add_finding(Finding::new(
                Code::StateTransfer,
                Verdict::NotServing,
                format!("This node started without data, and {progress}."),
                "Wait. If nothing advances, check its bulk connections.",
            ));
        }
        if let Some(heights) = &self.report.missing_heights {
            self.add_finding(Finding::new_degraded(
                Code::IncompleteLog,
                format!(
                    "This node started from a peer's snapshot, and is still fetching the blocks {} to {}. Until it has them, it counts as faulty.",
                    heights.start(),
                    heights.end()
                ),
                "Wait, and delete no other node's data meanwhile. The fetch pauses while the disk is nearly full; an object store frees space.",
            ));
        } else if self.report.transfer.is_none()
            && (self.report.control.as_ref()).is_some_and(|control| {
                control.storage_faults.is_log_incomplete && control.startup_wait.is_none()
            })
        {
            self.add_finding(Finding::new_degraded(
                Code::IncompleteLog,
                "This validator has lost its write-ahead log, or some of its batches or headers. It counts as faulty until it has fetched them and, if the newest were among them, holds the log up to a block dated availability_ttl_ms after its start-up.",
                "Wait, and delete no other node's data meanwhile.",
            ));
        }
    }

    fn check_credentials(&mut self) {
        let mut expiries = Vec::from_iter(&self.report.api.credential_expiries);
        expiries.sort_by_key(|&(_, expiry)| expiry);
        let members = expiries.into_iter().filter_map(|(member, expiry)| {
            let hour_count = expiry
                .expires_at_ms
                .saturating_sub(self.report.unix_time_ms)
                / HOUR_MS;
            (hour_count < 24 * CREDENTIAL_WARNING_DAYS).then(|| Party {
                name: member.clone(),
                detail: format!("serial {} has {hour_count} h left", expiry.serial),
            })
        });
        let finding = Finding::new_degraded(
            Code::CredentialExpiry,
            format!(
                "A connected system of each of these members has a credential that expires within {CREDENTIAL_WARNING_DAYS} days."
            ),
            "Ask these members to find the serial with `vatrena credential list`, and to replace that credential with `vatrena credential issue`.",
        );
        self.add_about(members.collect(), finding);
    }

    fn check_damage(&mut self) {
        let kinds = (self.report.scan.damage.iter())
            .filter(|(_, counts)| counts.unrepaired_count > 0)
            .map(|(kind, counts)| Party {
                name: kind.to_string(),
                detail: format!(
                    "{} of {} not repaired",
                    counts.unrepaired_count, counts.found_count
                ),
            });
        let finding = Finding::new_degraded(
            Code::DamagedData,
            "The scan has found damaged data on this node's disk that is not repaired yet.",
            "Check the disk. If this persists, connect the node to a peer that has the data.",
        );
        self.add_about(kinds.collect(), finding);
    }

    fn check_index(&mut self) {
        let index = self.report.index;
        if index.missing_block_count > 0 {
            self.add_finding(Finding::new_degraded(
                Code::IndexRebuild,
                format!(
                    "The index of ids and sequences lacks {} blocks and is being rebuilt from the log. Until then, this node executes a payment with an id only after its peers have certified the result.",
                    index.missing_block_count
                ),
                "Wait, and keep any object store or archive available. If the count does not fall, connect the node to a peer that has the log.",
            ));
        }
        if index.repaired_page_count > 0
            && self.report.unix_time_ms < index.last_repair_ms + HOUR_MS
        {
            self.add_finding(Finding::new_degraded(
                Code::IndexRepaired,
                format!(
                    "A damaged page of the index was restored from its parity within the last hour; {} since start-up. No answer was affected.",
                    index.repaired_page_count
                ),
                "Check the disk. The log names the file.",
            ));
        }
        if let Some(day_count @ ..ID_FORECAST_WARNING_DAYS) = self.report.days_until_ids_fill_disk {
            self.add_finding(Finding::new_degraded(
                Code::IdsFillDisk,
                format!("The network forgets no payment id. At their recent rate, new ids alone fill this node's disk in {day_count} days."),
                "Have the members set an id window with `vatrena change propose --set id_retention_days=DAYS`, or enlarge the disk.",
            ));
        }
        if index.reads_per_thousand_ids > MAX_READS_PER_THOUSAND_IDS {
            self.add_finding(Finding::new_degraded(
                Code::IdFilterMemory,
                format!(
                    "The filters of {} payment ids exceed id_filter_mib, so a thousand new ids take {} disk reads.",
                    index.id_count, index.reads_per_thousand_ids
                ),
                "Raise id_filter_mib to one byte per id or more, unless the disk keeps up.",
            ));
        }
    }

    fn check_queues(&mut self) {
        let recent_count = self.report.recent_counts.dropped_queue_items;
        let queues = (self.report.queues.iter())
            .filter(|queue| recent_count > 0 && queue.dropped_count > 0)
            .map(|queue| Party {
                name: queue.name.clone(),
                detail: format!("{} since start-up", queue.dropped_count),
            });
        let finding = Finding::new_degraded(
            Code::QueueOverflow,
            format!(
                "Full queues between this node's threads dropped {recent_count} items in the last {RECENT_SECONDS} s, which must be fetched or sent again."
            ),
            "Give this node more CPU or a faster disk.",
        );
        self.add_about(queues.collect(), finding);
    }

    fn check_disks(&mut self) {
        let sync = (self.report.control.as_ref())
            .map(|control| self.report.summarize_recent(&control.wal_sync))
            .filter(|sync| {
                sync.breach_count > 0 && sync.max_us / 1_000 > 2 * self.report.own_stall_ms
            });
        let blocked_wal_ms = (self.report.control.as_ref())
            .filter(|control| control.wal_wait_ms > self.report.delta_ms)
            .map(|control| control.wal_wait_ms);
        // Other files may be synced slowly under load, since no vote waits for them.
        let open_sync = self.report.find_blocked_sync();
        if let Some(wait_ms) = blocked_wal_ms {
            let duration = format_milliseconds(wait_ms);
            self.add_finding(Finding::new_degraded(
                Code::SlowDisk,
                format!("A sync of this node's write-ahead log has not returned for {duration}, so it cannot vote."),
                "Check the volume of data/wal, and the kernel's log.",
            ));
        } else if let Some(sync) = open_sync {
            let duration = format_milliseconds(sync.wait_ms);
            self.add_finding(Finding::new_degraded(
                Code::SlowDisk,
                format!(
                    "A write or sync of {} has not returned for {duration}.",
                    sync.path
                ),
                "Check that volume, and the kernel's log.",
            ));
        } else if let Some(sync) = sync {
            let duration = format_milliseconds(sync.max_us / 1_000);
            self.add_finding(Finding::new_degraded(
                Code::SlowDisk,
                format!(
                    "A sync of this node's write-ahead log took {duration}, which delays its votes."
                ),
                "Move data/wal to a disk of its own, or remove other load from this disk.",
            ));
        }
        if !self.report.disk_errors.is_empty() {
            let errors = self.report.disk_errors.join("; ");
            self.add_finding(Finding::new_degraded(
                Code::DiskUnreadable,
                format!("A read of this node's data directory failed, so this report is incomplete: {errors}."),
                "Check the disk, and the owner and the mode of the directory.",
            ));
        }
        if self.report.disk_available_bytes < self.report.disk_warning_bytes {
            self.add_finding(Finding::new_degraded(
                Code::DiskSpace,
                format!(
                    "The data disk has {} MiB left. Below {} MiB, this node refuses payments.",
                    self.report.disk_available_bytes >> 20,
                    self.report.disk_refusal_bytes >> 20
                ),
                "Give the node a working object store (docs/object-store.md), or enlarge the disk.",
            ));
        } else if !self.report.low_space_volumes.is_empty() {
            let volumes = self.report.low_space_volumes.join(", ");
            self.add_finding(Finding::new_degraded(
                Code::DiskSpace,
                format!("A volume of the data directory is nearly full, and this node exits when it is: {volumes}."),
                "Enlarge the volume.",
            ));
        }
        let finding = Finding::new_degraded(
            Code::ArchiveUnavailable,
            "Archived segments cannot be read, so this node cannot serve the old part of the log.",
            "Mount the archive at this path, and give its files to the node's user. The node needs no restart. If the archive is lost, give the node an object store, which it fills from its peers (docs/object-store.md).",
        );
        self.add_about(self.report.unavailable_archives.clone(), finding);
        self.check_store();
    }

    fn check_store(&mut self) {
        const MAX_BACKLOG_MS: u64 = 10_000;
        let Some(store) = self.report.store.clone() else {
            return;
        };
        if let Some(failure) = &store.failure {
            self.add_finding(Finding::new_degraded(
                Code::StoreUnavailable,
                format!("The blocks after {} stay on the local disk, since {failure}.", store.sealed_height),
                "Repair the store or the link to it before the disk is full. The node then continues by itself.",
            ));
        } else if store.backlog_ms > MAX_BACKLOG_MS {
            self.add_finding(Finding::new_degraded(
                Code::StoreUnavailable,
                format!("The uploads to {} have been behind the log for {} s, and are at block {}.", store.location, store.backlog_ms / 1_000, store.sealed_height),
                "Wait if the node is catching up after an outage. Otherwise give the store a faster link, or one of its own.",
            ));
        }
        if let Some(damage) = &store.damage {
            self.add_finding(Finding::new_degraded(
                Code::StoreDamaged,
                format!("The sealed log awaits a repair: {damage}."),
                "Wait. If the height does not advance, connect the node to a peer that has the log, or restore the file.",
            ));
        }
    }

    fn check_clients(&mut self) {
        let (api, recent) = (&self.report.api, self.report.recent_counts);
        if recent.dropped_connections > 0 || api.connection_count >= api.connection_limit.max(1) {
            self.add_finding(Finding::new_degraded(
                Code::ApiFull,
                format!(
                    "The API has {} of at most {} connections, and closed {} in the last {RECENT_SECONDS} s for lack of capacity.",
                    api.connection_count, api.connection_limit, recent.dropped_connections
                ),
                "Find the client that holds them, or raise max_api_connections, api_buffer_mib and the limit on open files.",
            ));
        }
        let (overload_count, denial_count) =
            (recent.overload_refusals, recent.unauthenticated_calls);
        if overload_count + denial_count > 0 {
            let action = match overload_count > denial_count {
                true => {
                    "Spread clients over more validators, lower their rate, or check member_quota_mib_s. If api_refusals_total counts expected_rejection, a client sends too many payments that fail."
                }
                false => {
                    "Check the clients for an expired or revoked credential. With RUST_LOG=vatrena_api=debug, the log has their addresses."
                }
            };
            let message = format!(
                "In the last {RECENT_SECONDS} s the API refused {overload_count} payments for overload or quota, \
                 and {denial_count} calls whose credential, which a member issued, is no longer valid."
            );
            self.add_finding(Finding::new_degraded(Code::ClientsRefused, message, action));
        }
    }
}
