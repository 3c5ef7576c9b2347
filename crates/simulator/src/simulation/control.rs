//! Drives the consensus state machine, as the node's control thread does.

use std::time::Duration;

use vatrena_consensus::{Action, Input, Message};
use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::{
    Failure, Mark, World,
    disk::WalWrite,
    event::{LinkEvent, ProcessEvent},
    host::HostIndex,
    network::Plane,
};

impl World {
    pub fn receive_control_message(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
        message: Message,
    ) {
        if !(self.hosts[host].is_byzantine && self.is_censored(host, &message)) {
            self.apply_consensus_input(host, Input::Message { peer, message });
        }
    }

    pub fn apply_consensus_input(&mut self, host: HostIndex, input: Input) {
        let now = self.hosts[host].clock.read_time(self.now);
        self.get_process(host).consensus.handle_input(now, input);
        let mut finalized_blocks = Vec::new();
        while let Some(action) = self.get_process(host).consensus.poll_action() {
            self.trace_item(host, &action);
            if let Action::Finalized(block) = &action {
                finalized_blocks.push(block.clone());
            }
            self.perform_consensus_action(host, action);
        }
        if !self.hosts[host].is_byzantine {
            self.check_finalized_blocks(host, &finalized_blocks);
        }
        let process = self.get_process(host);
        let deadline = process.consensus.get_next_deadline();
        if deadline < process.consensus_deadline {
            process.consensus_deadline = deadline;
            self.schedule_timer(host, deadline, ProcessEvent::ConsensusTimer);
        }
    }

    /// Schedules `event` for just after the monotonic clock of `host` reaches `deadline`.
    pub fn schedule_timer(&mut self, host: HostIndex, deadline: Duration, event: ProcessEvent) {
        let time = self.hosts[host].clock.convert_deadline(deadline);
        let time = time.max(self.now) + self.hosts[host].scheduling_delay;
        self.schedule_process_event(host, time, event);
    }

    pub fn handle_consensus_timer(&mut self, host: HostIndex) {
        let now = self.hosts[host].clock.read_time(self.now).monotonic;
        let process = self.get_process(host);
        if process.consensus_deadline <= now {
            process.consensus_deadline = Duration::MAX;
            self.apply_consensus_input(host, Input::Tick);
        }
    }

    /// Reports the round trip to `peer` if it has changed.
    pub fn measure_link(&mut self, host: HostIndex, peer: ValidatorIndex) {
        let Some(connection) = self.get_connection(host, Plane::Control, peer) else {
            return;
        };
        let peer_host = connection.peer_host;
        let is_timely = self.is_connected(host, Plane::Control, peer_host)
            && self.get_process(peer_host).deferred_events.is_none()
            && self.find_slow_control(host, peer_host).is_none()
            && self.find_slow_control(peer_host, host).is_none();
        let round_trip = self.network.get_round_trip(Plane::Control, host, peer_host);
        let round_trip = is_timely.then_some(round_trip);
        let reported = &mut self.get_process(host).round_trips[usize::from(peer)];
        if std::mem::replace(reported, round_trip) != round_trip {
            self.apply_consensus_input(host, Input::LinkMeasured { peer, round_trip });
        }
    }

    fn perform_consensus_action(&mut self, host: HostIndex, action: Action) {
        let (now, is_honest) = (self.now, !self.hosts[host].is_byzantine);
        match action {
            Action::Send {
                recipients,
                message,
                ..
            } => self.send_control_message(host, recipients, message),
            Action::AwaitFlush(token) => {
                self.post_process_event(host, ProcessEvent::ConsensusInput(Input::Flushed(token)));
            }
            Action::AppendWal(record) => {
                let wal = &mut self.hosts[host].disk.wal;
                wal.append_entry(now, WalWrite::Append(record));
            }
            Action::RewriteWal(records) => {
                self.coverage.add_mark(Mark::WalRewritten);
                let wal = &mut self.hosts[host].disk.wal;
                wal.append_entry(now, WalWrite::Rewrite(records));
            }
            Action::SyncWal(token) => {
                let length = self.hosts[host].disk.wal.get_length();
                let latency = self.draw_sync_latency(host);
                let process = self.get_process(host);
                let time = process.wal_busy_until.max(now + latency);
                process.wal_busy_until = time;
                self.schedule_process_event(host, time, ProcessEvent::WalSynced { token, length });
            }
            Action::Finalized(block) => self.store_finalized_header(host, block.header),
            Action::HeaderRecovered(header) => self.store_recovered_header(host, header),
            Action::Acknowledged { peer, batch } => {
                let input = vatrena_lanes::Input::Acknowledged(peer, batch.height);
                self.post_process_event(host, ProcessEvent::LanesInput(input));
            }
            _ if !is_honest => {}
            Action::Equivocation(evidence) => self.check_evidence(&evidence),
            Action::SafetyViolation {
                finalized,
                conflicting,
            } => self.report_failure(Failure::Fork(finalized, conflicting)),
            Action::Report(event) => {
                self.check_report(host, event);
                self.react_to_report(host, event);
            }
        }
    }

    fn send_control_message(
        &mut self,
        host: HostIndex,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if let Message::Proposal { header, .. } = &message {
            self.transcript.record_header(header);
        }
        if self.hosts[host].is_byzantine {
            return self.send_as_byzantine(host, recipients, &message);
        }
        self.check_message(host, &message);
        self.react_to_message(host, recipients, &message);
        self.schedule_reactive_fault(host, &message);
        for peer in recipients.iter() {
            let event = LinkEvent::Control(message.clone());
            self.send_link_event(host, Plane::Control, peer, 0, event);
        }
    }
}
