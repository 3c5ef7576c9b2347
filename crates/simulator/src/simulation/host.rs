//! A simulated machine, and the validator process on it.

use std::{ops::Range, sync::Arc, time::Duration};

use vatrena_consensus::{Config, ConsensusStatus};
use vatrena_replica::{
    Peer, Role, bulk_plane,
    control_plane::{ControlEvent, ControlPlane},
    header_sync::HeaderStore,
};
use vatrena_types::{Height, Signer, ValidatorIndex};

use super::{
    World,
    bulk::BulkThread,
    chain::ChainThread,
    clock::HostClock,
    control::ControlThread,
    disk::{Disk, iter_wal_records},
    event::{Event, Machine, ProcessEvent},
    execution::ExecutionThread,
    faults::Health,
    network::Connection,
    random::Random,
    scenario::Scenario,
    stalls::{LONG_STALL_DELTAS, StallState},
};

/// An index into [`World::hosts`]. It equals the validator index, except for a second twin.
pub(super) type HostIndex = usize;

const STEAL_PERIOD: Duration = Duration::from_millis(120);

pub(super) struct Host {
    pub signer: Signer,
    pub is_byzantine: bool,
    pub is_twin: bool,
    /// One of two. A twin is connected only to the hosts of its own group.
    pub group: bool,
    pub clock: HostClock,
    /// The delay of wake-ups, and of the queues between threads.
    pub scheduling_delay: Duration,
    /// For this part of each [`STEAL_PERIOD`], the hypervisor does not run the control thread.
    pub stolen_time: Range<Duration>,
    pub max_sync_latency: Duration,
    /// Of all iterations so far.
    pub control_cpu_time: Duration,
    pub disk: Disk,
    pub health: Health,
    pub stall: StallState,
    /// Counts the crashes.
    pub incarnation: u32,
    pub process: Option<Box<Process>>,
}

/// Everything that a crash erases.
pub(super) struct Process {
    /// `None` during its own iteration.
    pub control: Option<Box<ControlThread>>,
    /// As of the last iteration.
    pub status: ConsensusStatus,
    /// Since when the validator waits for its peers' states after an interruption (S4).
    pub recovering_since: Option<Duration>,
    /// Whether execution has reported the approved change to consensus (E2).
    pub has_executed_approval: bool,
    /// The true time of the last finalization, or else of the start.
    pub finalized_at: Duration,
    pub bulk: BulkThread,
    pub chain: ChainThread,
    pub execution: ExecutionThread,
    /// By [`Machine`], the monotonic time of its scheduled [`ProcessEvent::Timer`].
    deadlines: [Duration; 3],
    /// Per plane and peer, the connection as this process knows it.
    pub connections: [Vec<Option<Connection>>; 2],
    /// `Some` while the process is paused.
    pub deferred_events: Option<Vec<ProcessEvent>>,
}

impl Host {
    pub fn new(
        scenario: &Scenario,
        signer: Signer,
        is_byzantine: bool,
        random: &mut Random,
    ) -> Self {
        let index = usize::from(signer.get_index());
        let stolen_time = match index % 8 < scenario.starved_eighths {
            true => {
                let start = random.draw_duration(STEAL_PERIOD / 2);
                start..start + STEAL_PERIOD / 4 + random.draw_duration(STEAL_PERIOD / 4)
            }
            false => Range::default(),
        };
        Self {
            stolen_time,
            signer,
            is_byzantine,
            is_twin: false,
            group: !is_byzantine && random.draw_percent(50),
            clock: HostClock::new(scenario, random),
            scheduling_delay: Duration::from_micros(1)
                + random.draw_scaled_duration(scenario.get_delta() / 50, 8),
            max_sync_latency: random.draw_scaled_duration(scenario.max_sync_latency, 6),
            control_cpu_time: Duration::ZERO,
            disk: Disk::create_for_first_start(),
            health: Health::default(),
            stall: StallState::default(),
            incarnation: 0,
            process: None,
        }
    }

    /// Returns the first time from `time` on at which the control thread can run.
    pub fn skip_stolen_time(&self, time: Duration) -> Duration {
        let phase = Duration::from_nanos((time.as_nanos() % STEAL_PERIOD.as_nanos()) as u64);
        match self.stolen_time.contains(&phase) {
            true => time - phase + self.stolen_time.end,
            false => time,
        }
    }

    pub fn get_validator(&self) -> ValidatorIndex {
        self.signer.get_index()
    }

    pub fn get_settled_height(&self) -> Height {
        (self.process.as_ref()).map_or(Height(0), |process| process.execution.certified_height)
    }

    pub fn get_role(&self) -> Role {
        Role::Validator(Arc::new(self.signer.clone()))
    }

    pub fn list_peers(&self) -> Arc<[Peer]> {
        let committee = self.signer.get_committee();
        let create_peer = |validator| Peer {
            key: *committee
                .get_key(validator)
                .expect("the validator is a member"),
            bulk_address: None,
            is_source: validator != self.get_validator(),
        };
        committee.iter_validators().map(create_peer).collect()
    }

    fn recover_process(&mut self, scenario: &Scenario, seed: u64, true_time: Duration) -> Process {
        let (validator_count, now) = (scenario.validator_count, self.clock.read_time(true_time));
        let chain = ChainThread::recover(self, now.monotonic, seed);
        let config = Config {
            checkpoint_record_count: scenario.checkpoint_record_count,
            staggers_locks: scenario.staggers_locks,
            lazy_delay: scenario.lazy_delay.min(scenario.get_delta() / 2),
            long_stall: LONG_STALL_DELTAS * scenario.get_delta(),
            max_stall: scenario.max_stall,
            removed_rules: scenario.removed_rules,
            is_lottery_rigged: scenario.first_byzantine_view.is_some(),
            ..Config::new(scenario.parameters)
        };
        let mut records: Vec<_> = iter_wal_records(self.disk.wal.iter_entries())
            .cloned()
            .collect();
        records.reverse();
        let contiguous_height = chain.blocks.get_contiguous_height();
        let plane = ControlPlane::new(
            config,
            self.signer.clone(),
            records,
            seed,
            contiguous_height,
            now,
        );
        Process {
            status: plane.get_status(),
            control: Some(ControlThread::new(plane, scenario)),
            recovering_since: None,
            has_executed_approval: false,
            finalized_at: true_time,
            bulk: BulkThread::recover(self, scenario),
            chain,
            execution: ExecutionThread::recover(self, scenario),
            deadlines: [Duration::MAX; 3],
            connections: [(); 2].map(|()| vec![None; validator_count]),
            deferred_events: None,
        }
    }
}

impl World {
    /// Returns the process of a host that is known to be running.
    pub fn get_process(&mut self, host: HostIndex) -> &mut Process {
        let process = self.hosts[host].process.as_deref_mut();
        process.expect("events of a stopped process are dropped")
    }

    /// Returns the consensus status of a validator, if it is running.
    pub fn find_status(&self, validator: ValidatorIndex) -> Option<&ConsensusStatus> {
        Some(&self.hosts[validator].process.as_ref()?.status)
    }

    pub fn read_monotonic_time(&self, host: HostIndex) -> Duration {
        self.hosts[host].clock.read_monotonic_time(self.now)
    }

    pub fn schedule_process_event(&mut self, host: HostIndex, time: Duration, event: ProcessEvent) {
        let event = Event::Process {
            host,
            incarnation: self.hosts[host].incarnation,
            event,
        };
        self.queue.push_event(time, event);
    }

    /// Passes `event` to another thread of the same process. Such events stay in order.
    pub fn post_process_event(&mut self, host: HostIndex, event: ProcessEvent) {
        self.schedule_process_event(host, self.now + self.hosts[host].scheduling_delay, event);
    }

    /// Runs `machine` just after the monotonic clock of `host` reaches `deadline`, at the latest.
    pub fn schedule_timer(&mut self, host: HostIndex, machine: Machine, deadline: Duration) {
        let scheduled = &mut self.get_process(host).deadlines[machine as usize];
        if deadline < *scheduled {
            *scheduled = deadline;
            let time = self.hosts[host].clock.convert_deadline(deadline);
            let time = time.max(self.now) + self.hosts[host].scheduling_delay;
            self.schedule_process_event(host, time, ProcessEvent::Timer(machine, deadline));
        }
    }

    fn handle_timer(&mut self, host: HostIndex, machine: Machine, deadline: Duration) {
        let scheduled = &mut self.get_process(host).deadlines[machine as usize];
        if *scheduled == deadline {
            *scheduled = Duration::MAX;
            match machine {
                Machine::Bulk => self.run_bulk_plane(host),
                Machine::Chain => self.run_header_sync(host),
                Machine::Execution => self.run_execution(host),
            }
        }
    }

    pub fn schedule_start(&mut self, host: HostIndex, time: Duration) {
        let incarnation = self.hosts[host].incarnation;
        self.hosts[host].stall.startup_at = time;
        self.queue
            .push_event(time, Event::StartHost { host, incarnation });
    }

    pub fn start_host(&mut self, host: HostIndex) {
        let seed = self.random.draw_below(u64::MAX);
        let process = self.hosts[host].recover_process(&self.scenario, seed, self.now);
        self.hosts[host].process = Some(Box::new(process));
        self.wake_control_thread(host, self.now);
        self.run_bulk_plane(host);
        self.run_header_sync(host);
        self.run_execution(host);
        self.schedule_next_batch(host);
        self.reconcile_links(host);
    }

    /// Ends the process, if there is one, and cancels any scheduled start.
    pub fn stop_host(&mut self, host: HostIndex) {
        self.hosts[host].process = None;
        self.hosts[host].incarnation += 1;
        self.hosts[host].stall = StallState::default();
        self.hosts[host].clock.resume_clock(self.now);
        if !self.hosts[host].is_byzantine {
            self.payments.forget_lane(host);
        }
        self.reconcile_links(host);
    }

    fn resume_host(&mut self, host: HostIndex) {
        let process = self.hosts[host].process.as_mut();
        if let Some(events) = process.and_then(|process| process.deferred_events.take()) {
            for event in events {
                self.handle_process_event(host, event);
            }
            self.resume_control_thread(host);
        }
    }

    pub fn handle_process_event(&mut self, host: HostIndex, event: ProcessEvent) {
        if let Some(deferred_events) = &mut self.get_process(host).deferred_events
            && !event.is_in_kernel()
        {
            return deferred_events.push(event);
        }
        match event {
            ProcessEvent::Link {
                plane,
                connection,
                event,
            } => self.handle_link_event(host, plane, connection, event),
            ProcessEvent::Injection { sender, frames } => self.inject_packet(host, sender, frames),
            ProcessEvent::ControlWakeUp => self.handle_control_wake_up(host),
            ProcessEvent::ControlEffects => self.apply_control_effects(host),
            ProcessEvent::Control(event) => self.push_control_event(host, event),
            ProcessEvent::WalSynced { token, length } => {
                self.hosts[host].disk.wal.sync_prefix(length);
                self.push_control_event(host, ControlEvent::Synced(token));
            }
            ProcessEvent::Bulk(input) => self.apply_bulk_input(host, input),
            ProcessEvent::BatchSynced(token, location) => {
                self.hosts[host].disk.batches.sync_prefix(location + 1);
                self.apply_bulk_input(host, bulk_plane::Input::Synced(token, location));
            }
            ProcessEvent::Chain(input) => self.apply_chain_input(host, input),
            ProcessEvent::BlocksSynced { length, report } => {
                self.finish_block_sync(host, length, report)
            }
            ProcessEvent::Execution(input) => {
                self.apply_certifier_input(host, input);
                self.run_execution(host);
            }
            ProcessEvent::Timer(machine, deadline) => self.handle_timer(host, machine, deadline),
            ProcessEvent::EndPause => self.resume_host(host),
            ProcessEvent::SetUnreachable(is_unreachable) => {
                self.set_unreachable(host, is_unreachable)
            }
            ProcessEvent::OpenWindows => self.reopen_windows(host),
            ProcessEvent::SealBatch => self.handle_batch_timer(host),
        }
    }

    pub fn draw_sync_latency(&mut self, host: HostIndex) -> Duration {
        let maximum = if self.now < self.hosts[host].health.slow_disk_until {
            20 * self.delta
        } else {
            self.hosts[host].max_sync_latency
        };
        self.random.draw_duration(maximum)
    }
}
