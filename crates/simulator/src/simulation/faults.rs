//! Injects faults into honest validators, as many at a time as the fault model allows.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use vatrena_consensus::{Blame, Message, Phase};
use vatrena_types::{Certificate, Height, ValidatorIndex, ValidatorSet};

use super::{
    FaultKind, FaultModel, Mark, World,
    clock::get_true_wall_ms,
    event::{Event, ProcessEvent},
    host::HostIndex,
    network::{MAX_SLOW_BULK_DELAY, Plane},
    queues::Overflow,
    stalls::STATE_EXCHANGE_DELTAS,
};

/// A validator is faulty until this many Δ after its last reconnection: one for the state exchange,
/// two by the fault model, and one because the next victim loses what it sent in its last Δ.
const RECOVERY_DELTAS: u32 = 4;
/// Consensus follows a forward step of the wall clock by at most this fraction of its uptime: 1/64 by
/// slewing, and less than that by the drift of its monotonic clock.
const CLOCK_SLEW_DIVISOR: u64 = 32;
/// It accepts a step at once after waiting for 1/100 of it, on a clock that drifts by up to 1.5%.
const CLOCK_CONFIRMATION_FACTORS: RangeInclusive<u64> = 98..=102;
/// A start-up accepts this much at once.
const ORDINARY_OUTAGE_MS: u64 = 600_000;
/// These stalls are of any length up to the bound, and half of them reach it.
const LONG_STALL_PERCENT: u64 = 10;
/// Restarts after a quorum outage are spread over this time.
const MAX_RESTART_STAGGER: Duration = Duration::from_secs(20);

pub(super) struct SlowControl {
    pub until: Duration,
    pub max_extra_delay: Duration,
    /// The peers whose messages to this validator are slow.
    pub senders: ValidatorSet,
    pub receivers: ValidatorSet,
}

#[derive(Clone, Copy)]
enum DiskRecovery {
    /// Availability certificates that the lost disk signed are valid until this time.
    ValidAttestations(Duration),
    /// This many blocks were proposed by then. Each may still be committed, until a later one is.
    PendingCommit(usize),
    /// The validator must store every body up to this block height.
    MissingBodies(Height),
}

/// The faults of one host.
#[derive(Default)]
pub(super) struct Health {
    /// `None` while the validator counts as faulty.
    pub timely_since: Option<Duration>,
    /// The end of the last fault or of the reconnections after it.
    disturbed_until: Duration,
    disk_recovery: Option<DiskRecovery>,
    /// From a start until the validator first votes again (C7).
    is_rejoining: bool,
    /// How far the wall clock was stepped back when the process started.
    pub startup_lag_ms: u64,
    /// By when ledger time follows the correction of that step, or has followed it.
    pub ledger_time_lags_until: Duration,
    /// 0 is the majority's side.
    pub partition_side: u8,
    pub reaches_byzantine: bool,
    pub slow_control: Option<SlowControl>,
    /// By then every delayed control message has arrived, also those of a fault that `slow_control` has replaced.
    pub control_backlog_end: Option<Duration>,
    pub slow_bulk_until: Duration,
    pub slow_disk_until: Duration,
    pub overflow: Option<Overflow>,
}

impl World {
    /// Starts all hosts as after a total power loss.
    pub fn start_all_hosts(&mut self) {
        for host in 0..self.hosts.len() {
            let delay = self.draw_common_restart_delay() / 4;
            self.restart_host(host, delay);
        }
    }

    /// Returns a delay short enough for the host to answer every peer before `startup_timeout`.
    fn draw_common_restart_delay(&mut self) -> Duration {
        let maximum = self.scenario.get_startup_timeout() - STATE_EXCHANGE_DELTAS * self.delta;
        self.random.draw_scaled_duration(maximum, 3)
    }

    pub fn restart_host(&mut self, host: HostIndex, delay: Duration) {
        self.stop_host(host);
        self.hosts[host].health.is_rejoining = true;
        let time = self.now.max(self.get_earliest_exchange_time()) + delay;
        self.schedule_start(host, time);
        self.mark_faulty(host, time);
    }

    fn mark_faulty(&mut self, host: HostIndex, until: Duration) {
        let health = &mut self.hosts[host].health;
        health.timely_since = None;
        health.disturbed_until = health.disturbed_until.max(until);
        self.progress.postpone_fault_end(until);
    }

    /// A faulty validator that connects to an honest one has a state exchange ahead of it.
    pub fn record_reconnection(&mut self, first: HostIndex, second: HostIndex) {
        for (host, peer_host) in [(first, second), (second, first)] {
            if self.hosts[host].health.timely_since.is_none() && !self.hosts[peer_host].is_byzantine
            {
                let health = &mut self.hosts[host].health;
                health.disturbed_until = health.disturbed_until.max(self.now);
            }
        }
    }

    /// Returns the number of faulty validators, after releasing those that have recovered.
    pub fn count_faulty_validators(&mut self) -> usize {
        let mut faulty_count = self.byzantine.len();
        for host in self.honest.iter().map(usize::from) {
            if self.hosts[host].health.timely_since.is_some() {
                continue;
            }
            if self.has_recovered(host) {
                self.hosts[host].health.timely_since = Some(self.now);
            } else {
                faulty_count += 1;
            }
        }
        faulty_count
    }

    fn has_recovered(&mut self, host: HostIndex) -> bool {
        let (now, committed_height) = (self.now, self.checker.get_committed_height());
        // A state exchange with a stalled peer ends only when that peer runs again.
        let last_stall_end = self.get_last_stall_end();
        let committed_hash = self.checker.chain[committed_height.0 as usize].get_hash();
        let committed_position = self.transcript.get_header_position(&committed_hash);
        let state = &mut self.hosts[host];
        let Some(process) = &state.process else {
            return false;
        };
        let health = &mut state.health;
        if health.is_rejoining && process.status.phase != Phase::Voting {
            // Peers learn of the end of the abstention within Δ.
            health.disturbed_until = health.disturbed_until.max(now.saturating_sub(self.delta));
            return false;
        }
        health.is_rejoining = false;
        let stored_height = state.disk.assembled.iter_synced_entries().count() as u64;
        health.disk_recovery = match health.disk_recovery {
            Some(DiskRecovery::ValidAttestations(time)) if time <= now => {
                Some(DiskRecovery::PendingCommit(self.transcript.headers.len()))
            }
            Some(DiskRecovery::PendingCommit(count)) if count <= committed_position => {
                Some(DiskRecovery::MissingBodies(committed_height))
            }
            Some(DiskRecovery::MissingBodies(height)) if height <= stored_height => None,
            unchanged => unchanged,
        };
        health.disk_recovery.is_none()
            && health.disturbed_until.max(last_stall_end) + RECOVERY_DELTAS * self.delta <= now
            && self.honest.iter().map(usize::from).all(|peer| {
                self.hosts[peer].health.timely_since.is_none()
                    || (self.is_connected(host, Plane::Control, peer)
                        && self.is_connected(peer, Plane::Control, host))
            })
    }

    /// Returns whether at most f validators are faulty if `host` is.
    fn is_within_fault_limit(&mut self, host: HostIndex) -> bool {
        let faulty_count = self.count_faulty_validators();
        let is_timely = self.hosts[host].health.timely_since.is_some();
        faulty_count + usize::from(is_timely) <= self.committee.get_fault_limit()
    }

    fn permits_fault(&mut self, kind: FaultKind, host: HostIndex) -> bool {
        match (kind, self.scenario.fault_model) {
            (
                FaultKind::TotalPowerLoss
                | FaultKind::Stall
                | FaultKind::Pause
                | FaultKind::QueueOverflow
                | FaultKind::BulkReset
                | FaultKind::SlowBulk
                | FaultKind::SlowDisk
                | FaultKind::ForcedViewChange,
                _,
            ) => true,
            // Wall clocks never affect agreement.
            (FaultKind::ClockStep | FaultKind::QuorumClockStep, _) => true,
            (_, FaultModel::Hybrid) => self.is_within_fault_limit(host),
            (FaultKind::OldDisk | FaultKind::EmptyDisk, FaultModel::Asynchronous) => {
                self.is_amnesic(host)
            }
            (_, FaultModel::Asynchronous) => true,
        }
    }

    /// Returns whether `host` is the one validator that P7 allows to lose its disk.
    pub fn is_amnesic(&self, host: HostIndex) -> bool {
        self.scenario.fault_model == FaultModel::Asynchronous
            && self.scenario.validator_count.is_multiple_of(2)
            && self.byzantine.is_empty()
            && host == 0
    }

    /// Prefers the leader, whose faults have the most consequences.
    fn choose_victim(&mut self) -> HostIndex {
        let leader = self.committee.get_leader(self.checker.highest_view);
        if self.honest.contains(leader) && self.random.draw_percent(35) {
            return leader.into();
        }
        let hosts: Vec<_> = self.honest.iter().map(usize::from).collect();
        self.random.choose_item(&hosts)
    }

    pub fn inject_fault(&mut self) {
        self.check_durability();
        if self.now >= self.scenario.fault_period {
            self.start_final_suspension();
            return self.start_quorum_outage();
        }
        let time = self.now + self.random.draw_duration(2 * self.scenario.fault_interval);
        self.queue
            .push_event(time.min(self.scenario.fault_period), Event::InjectFault);
        if !self.scenario.fault_kinds.is_empty() {
            let host = self.choose_victim();
            let duration = self.random.draw_scaled_duration(60 * self.delta, 6);
            self.attempt_fault(host, duration);
        }
    }

    /// The moments after a signature, when the disk and the peers may not know of it yet, are too
    /// short for faults at random times.
    pub fn schedule_reactive_fault(&mut self, host: HostIndex, message: &Message) {
        let is_binding = matches!(
            message,
            Message::Echo { .. }
                | Message::Vote { .. }
                | Message::CommitVote { .. }
                | Message::Status { .. }
        );
        // The rate of faults should not grow with the committee.
        if is_binding
            && self.random.draw_below(25 * self.honest.len() as u64)
                < self.scenario.reactive_fault_percent
        {
            let time = self.now + self.random.draw_scaled_duration(self.delta, 10);
            self.queue
                .push_event(time, Event::InjectReactiveFault(host));
        }
    }

    pub fn inject_reactive_fault(&mut self, host: HostIndex) {
        if self.now < self.scenario.fault_period && !self.scenario.fault_kinds.is_empty() {
            let duration = self.random.draw_scaled_duration(8 * self.delta, 6);
            self.attempt_fault(host, duration);
        }
    }

    fn attempt_fault(&mut self, host: HostIndex, duration: Duration) {
        let kind = self.random.choose_item(&self.scenario.fault_kinds);
        // These kinds, if frequent, would leave no time to commit anything.
        let is_skipped = match kind {
            FaultKind::TotalPowerLoss | FaultKind::QuorumClockStep => self.random.draw_percent(75),
            FaultKind::ForcedViewChange => self.random.draw_percent(40),
            _ => false,
        };
        if !is_skipped && self.permits_fault(kind, host) {
            self.trace_item(host, &kind);
            self.coverage.add_mark(Mark::FaultInjected(kind));
            self.apply_fault(kind, host, duration);
            self.review_fault_count();
            self.check_durability();
        }
    }

    fn apply_fault(&mut self, kind: FaultKind, host: HostIndex, duration: Duration) {
        let until = self.now + duration;
        match kind {
            FaultKind::Crash => self.restart_host(host, duration),
            FaultKind::PowerLoss => {
                self.hosts[host].disk.lose_power(&mut self.random);
                self.restart_host(host, duration);
            }
            FaultKind::TotalPowerLoss => self.cut_all_power(host),
            FaultKind::OldDisk => {
                let age = self.random.draw_scaled_duration(self.now, 5);
                self.restore_backup(host, self.now - age, duration);
            }
            FaultKind::EmptyDisk => self.restore_backup(host, Duration::ZERO, duration),
            FaultKind::Stall | FaultKind::Pause => {
                let duration = match self.random.draw_percent(LONG_STALL_PERCENT) {
                    true => self.random.draw_duration(2 * self.scenario.max_stall),
                    false => duration,
                };
                match kind {
                    FaultKind::Stall => self.plan_stall(host, duration),
                    // A shorter suspension goes unnoticed, and counts as network delay.
                    _ if self.random.draw_percent(50) => {
                        self.pause_host(host, duration.max(self.delta), true)
                    }
                    _ => self.pause_host(host, duration, false),
                }
            }
            FaultKind::QueueOverflow => {
                self.start_overflow(host, until);
                self.progress.excuse_blames(until);
                self.progress.postpone_fault_end(until);
            }
            FaultKind::Partition => {
                let health = &mut self.hosts[host].health;
                health.partition_side = self.random.choose_item(&[1, 1, 2]);
                health.reaches_byzantine = self.random.draw_percent(75);
                self.queue.push_event(until, Event::EndPartition(host));
                self.mark_faulty(host, until);
                self.reconcile_links(host);
            }
            FaultKind::SlowControl => {
                let mut choose_peers = || {
                    let percent = self.random.choose_item(&[0, 50, 100]);
                    self.random.choose_subset(self.honest, percent)
                };
                self.hosts[host].health.slow_control = Some(SlowControl {
                    senders: choose_peers(),
                    receivers: choose_peers(),
                    until,
                    max_extra_delay: self.random.draw_scaled_duration(60 * self.delta, 6),
                });
                let backlog_end = &mut self.hosts[host].health.control_backlog_end;
                *backlog_end = Some(until).max(*backlog_end);
                self.mark_faulty(host, until + self.delta);
            }
            FaultKind::ControlReset => {
                self.reset_link(Plane::Control, host);
                self.mark_faulty(host, self.now + 2 * self.delta);
            }
            FaultKind::ClockStep => {
                let sign = self.random.choose_item(&[-1, 1]);
                self.step_clocks(
                    ValidatorSet::from_iter([ValidatorIndex::from_usize(host)]),
                    sign,
                    duration,
                );
            }
            FaultKind::QuorumClockStep => self.step_clocks(self.honest, 1, duration),
            FaultKind::ForcedViewChange => {
                self.force_view_change(host);
                self.progress.postpone_fault_end(self.now);
            }
            FaultKind::BulkReset => {
                self.reset_link(Plane::Bulk, host);
                self.progress.postpone_fault_end(self.now + 8 * self.delta);
            }
            FaultKind::SlowBulk => {
                self.hosts[host].health.slow_bulk_until = until;
                self.progress
                    .extend_disturbance(until + MAX_SLOW_BULK_DELAY);
                self.progress.postpone_fault_end(until);
            }
            FaultKind::SlowDisk => {
                self.hosts[host].health.slow_disk_until = until;
                self.progress.excuse_blames(until + 20 * self.delta);
                self.progress.postpone_fault_end(until);
            }
        }
    }

    fn pause_host(&mut self, host: HostIndex, duration: Duration, is_suspended: bool) {
        if self.hosts[host].process.is_some() && self.hosts[host].stall.span.end <= self.now {
            let until = self.now + self.begin_stall(host, self.now, duration);
            if is_suspended && until >= self.now + self.delta {
                self.coverage.add_mark(Mark::HostSuspended);
                self.hosts[host].clock.suspend_clock(self.now..until);
            }
            self.get_process(host)
                .deferred_events
                .get_or_insert_default();
            self.schedule_process_event(host, until, ProcessEvent::EndPause);
        }
    }

    /// Steps the wall clocks of `validators` by up to an hour, and corrects them after `duration`.
    fn step_clocks(&mut self, validators: ValidatorSet, sign: i64, duration: Duration) {
        let size = (self.random).draw_scaled_duration(Duration::from_secs(3_600), 14);
        let until = self.now + duration;
        for host in validators.iter().map(usize::from) {
            let clock = &mut self.hosts[host].clock;
            if clock.wall_step_ms <= 0 {
                clock.stepped_at = self.now;
            }
            clock.wall_step_ms = sign * size.as_millis() as i64;
            self.queue.push_event(until, Event::EndClockStep(host));
        }
        let slewed_ms = &mut self.checker.slewed_step_ms;
        *slewed_ms = (*slewed_ms).max(until.as_millis() as u64 / CLOCK_SLEW_DIVISOR + 1);
        self.review_clock_steps();
        self.progress.excuse_clock(until);
        self.progress.postpone_fault_end(until);
    }

    /// To a process that started behind, the correction is a forward step. If it knows no block
    /// of the last ten minutes, it has no reference for one of more than that, and waits for 1/100 of it.
    pub fn end_clock_step(&mut self, host: HostIndex) {
        self.hosts[host].clock.wall_step_ms = 0;
        let lag_ms = std::mem::take(&mut self.hosts[host].health.startup_lag_ms);
        if lag_ms > ORDINARY_OUTAGE_MS && self.lacks_recent_block(host) {
            let wait = Duration::from_millis(lag_ms / CLOCK_CONFIRMATION_FACTORS.start());
            self.hosts[host].health.ledger_time_lags_until = self.now + wait;
            self.review_ledger_time_lags();
        }
    }

    /// Returns whether `host` runs, and has finalized no block of the last ten minutes.
    pub fn lacks_recent_block(&self, host: HostIndex) -> bool {
        self.hosts[host].process.as_ref().is_some_and(|process| {
            // The checker learns of a commit only when the votes for it are written.
            let height = (process.status.finalized_height).min(self.checker.get_committed_height());
            let tip = &self.checker.chain[height.0 as usize];
            tip.timestamp_ms + ORDINARY_OUTAGE_MS < get_true_wall_ms(self.now)
        })
    }

    /// Consensus follows a step that can be a correction, any step after `startup_timeout` without
    /// finality, and one that has lasted that long and for 1/100 of its size. `docs/protocol.md` states
    /// these limits.
    pub fn review_clock_steps(&mut self) {
        let timeout = self.scenario.get_startup_timeout() - 3 * self.delta;
        let parameters = self.scenario.parameters;
        for host in self.honest.iter().map(usize::from) {
            let (state, checker) = (&mut self.hosts[host], &mut self.checker);
            let Some(process) = &state.process else {
                state.clock.stepped_at = self.now;
                continue;
            };
            let max_correction_ms = match process.status.is_ledger_time_confirmed {
                true => 2 * (parameters.max_clock_skew_ms + 14 * parameters.delta_ms),
                false => ORDINARY_OUTAGE_MS,
            };
            // The host's clock has an error of its own before and after the step.
            let credible_ms =
                checker.trusted_step_ms + checker.slewed_step_ms + parameters.max_clock_skew_ms;
            let step_ms = state.clock.wall_step_ms.max(0) as u64;
            let step_duration = self.now - state.clock.stepped_at;
            let lasting_ms = match step_duration >= timeout {
                true => {
                    (step_duration + 3 * self.delta).as_millis() as u64
                        * CLOCK_CONFIRMATION_FACTORS.end()
                }
                false => 0,
            };
            if step_ms <= max_correction_ms {
                state.clock.stepped_at = self.now;
            }
            if step_ms <= credible_ms + max_correction_ms.max(lasting_ms) {
                checker.trusted_step_ms = checker.trusted_step_ms.max(step_ms);
            } else if process.finalized_at + timeout <= self.now {
                self.allow_clock_step(host);
            }
        }
    }

    /// Lets timestamps follow the wall clock of `host`: without limit if it knows no block, and
    /// otherwise in proportion to the time that it may have waited.
    pub fn allow_clock_step(&mut self, host: HostIndex) {
        let mut step_ms = self.hosts[host].clock.wall_step_ms.max(0) as u64;
        if self.get_process(host).status.finalized_height > 0 {
            let confirmed_ms =
                ORDINARY_OUTAGE_MS + self.now.as_millis() as u64 * CLOCK_CONFIRMATION_FACTORS.end();
            step_ms = step_ms.min(self.checker.trusted_step_ms + confirmed_ms);
        }
        self.checker.trusted_step_ms = self.checker.trusted_step_ms.max(step_ms);
    }

    /// Ends the highest view's term, and often decides the next election for a Byzantine validator.
    fn force_view_change(&mut self, host: HostIndex) {
        let mut view = self.committee.get_last_view(self.checker.highest_view);
        if !self.byzantine.is_empty() && self.random.draw_percent(70) {
            let leader = self
                .random
                .choose_item(&Vec::from_iter(self.byzantine.iter()));
            view = self
                .committee
                .find_led_view(self.committee.get_term(view) + 1, leader)
                - 1;
        }
        self.inject_blame_certificate(host, view);
    }

    pub fn end_term(&mut self) {
        let view = self.committee.get_last_view(self.checker.highest_view);
        for validator in self.honest.iter() {
            self.inject_blame_certificate(validator.into(), view);
        }
    }

    /// Signs with the keys of the first q hosts, whatever they have sent.
    pub(super) fn create_blame_certificate(&self, view: u64) -> Message {
        let statement = Blame { view };
        let signatures = (self.hosts[..self.committee.get_quorum()].iter())
            .map(|signer| {
                (
                    signer.get_validator(),
                    signer.signer.sign_statement(&statement),
                )
            })
            .collect();
        Message::BlameCertificate(Arc::new(Certificate {
            statement,
            signatures,
        }))
    }

    fn inject_blame_certificate(&mut self, host: HostIndex, view: u64) {
        let message = self.create_blame_certificate(view);
        let sender = ValidatorIndex::from_usize((host + 1) % self.scenario.validator_count);
        let target = ValidatorSet::from_iter([ValidatorIndex::from_usize(host)]);
        self.inject_message(sender, target, Duration::ZERO, &message);
    }

    fn reset_link(&mut self, plane: Plane, host: HostIndex) {
        let hosts = [host, self.random.draw_index(self.hosts.len())];
        self.close_link(plane, hosts);
        self.dial_link(plane, hosts);
    }

    fn restore_backup(&mut self, host: HostIndex, backup_time: Duration, downtime: Duration) {
        let parameters = &self.scenario.parameters;
        let validity_ms = parameters.availability_ttl_ms + 2 * parameters.max_clock_skew_ms;
        let expiry = self.now + Duration::from_millis(validity_ms);
        self.hosts[host].health.disk_recovery = Some(DiskRecovery::ValidAttestations(expiry));
        self.hosts[host].disk.restore_backup(backup_time);
        self.excuse_unheard_status(host);
        self.restart_host(host, downtime);
    }

    /// All return before `startup_timeout`, except that `late_host` may not if f allows it.
    fn cut_all_power(&mut self, late_host: HostIndex) {
        let has_late_host = self.is_within_fault_limit(late_host);
        // A stall defers the restarts, so it must end before the first one is scheduled.
        for host in self.honest.iter().map(usize::from) {
            self.hosts[host].stall = Default::default();
        }
        for host in self.honest.iter().map(usize::from) {
            let mut delay = self.draw_common_restart_delay();
            if host == late_host && has_late_host {
                delay += self.random.draw_duration(100 * self.delta);
            }
            self.hosts[host].disk.lose_power(&mut self.random);
            self.restart_host(host, delay);
        }
    }

    fn start_final_suspension(&mut self) {
        let leader = self.committee.get_leader(self.checker.highest_view);
        if let Some(duration) = self.scenario.final_suspension
            && let Some(validator) = self.honest.iter().find(|&validator| validator != leader)
        {
            self.pause_host(validator.into(), duration, true);
        }
    }

    fn start_quorum_outage(&mut self) {
        let Some(outage) = self.scenario.quorum_outage else {
            return;
        };
        self.coverage.add_mark(Mark::QuorumOutage);
        let min_count = self.scenario.validator_count - self.committee.get_quorum() + 1;
        let count = min_count + self.random.draw_index(self.committee.get_quorum());
        for validator in self.random.choose_members(self.honest, count).iter() {
            let delay = outage + self.random.draw_duration(MAX_RESTART_STAGGER);
            self.restart_host(validator.into(), delay);
        }
    }

    pub fn end_partition(&mut self, host: HostIndex) {
        self.hosts[host].health.partition_side = 0;
        self.reconcile_links(host);
    }
}
