//! A simulated machine, and the validator process on it.

use std::{collections::BTreeMap, time::Duration};

use vatrena_consensus::{Config, Consensus, Input, Now};
use vatrena_lanes::{Lanes, Recovered};
use vatrena_types::{BatchId, BlockHeader, Signer, ValidatorIndex};

use super::{
    World,
    disk::{Disk, Location, iter_wal_records},
    event::{Event, ProcessEvent},
    faults::Health,
    network::{Connection, Plane},
    random::Random,
    scenario::Scenario,
};

/// An index into [`World::hosts`]. It equals the validator index, except for a Byzantine validator's second twin.
pub(super) type HostIndex = usize;

/// Unix time at the start of a run.
const START_WALL_MS: u64 = 1_800_000_000_000;
/// Monotonic clocks run up to 1.5% fast or slow, which the safety waits must tolerate.
const MAX_DRIFT_PPM: u64 = 15_000;
const MILLION: u64 = 1_000_000;

/// Returns the true Unix time.
pub(super) fn get_true_wall_ms(now: Duration) -> u64 {
    START_WALL_MS + now.as_millis() as u64
}

pub(super) struct HostClock {
    rate_ppm: u64,
    /// At most half of `max_clock_skew` either way.
    wall_offset_ms: i64,
    /// Nonzero during a [`super::FaultKind::ClockJump`].
    pub wall_jump_ms: i64,
}

impl HostClock {
    pub fn read_time(&self, now: Duration) -> Now {
        Now {
            monotonic: Duration::from_nanos(now.as_nanos() as u64 * self.rate_ppm / MILLION),
            wall_ms: get_true_wall_ms(now)
                .saturating_add_signed(self.wall_offset_ms + self.wall_jump_ms),
        }
    }

    /// Returns the simulated time at which the monotonic clock reaches `deadline`.
    pub fn convert_deadline(&self, deadline: Duration) -> Duration {
        Duration::from_nanos((deadline.as_nanos() as u64 * MILLION).div_ceil(self.rate_ppm))
    }
}

pub(super) struct Host {
    pub signer: Signer,
    pub is_byzantine: bool,
    pub is_twin: bool,
    /// One of two. A twin is connected only to the hosts of its own group.
    pub group: bool,
    pub clock: HostClock,
    /// The delay of timers, of flushes, and of the queues between threads.
    pub scheduling_delay: Duration,
    pub max_sync_latency: Duration,
    pub disk: Disk,
    pub health: Health,
    /// Counts the crashes.
    pub incarnation: u32,
    pub process: Option<Box<Process>>,
}

/// Everything that a crash erases.
pub(super) struct Process {
    pub consensus: Consensus,
    /// The monotonic time of the scheduled [`ProcessEvent::ConsensusTimer`].
    pub consensus_deadline: Duration,
    pub wal_busy_until: Duration,
    /// Per peer, the last value in [`Input::LinkMeasured`].
    pub round_trips: Vec<Option<Duration>>,
    /// Per plane and peer, the connection as this process knows it.
    pub connections: [Vec<Option<Connection>>; 2],

    pub lanes: Lanes<Location>,
    pub lanes_deadline: Duration,
    pub ordered_batches: BTreeMap<(ValidatorIndex, u64), Location>,
    /// `None` until start-up has found the tip of the own lane.
    pub own_tip: Option<BatchId>,

    pub blocks: BTreeMap<u64, BlockHeader>,
    pub contiguous_height: u64,
    pub emitted_height: u64,
    pub maintenance_count: u64,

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
        let max_skew_ms = scenario.parameters.max_clock_skew_ms;
        let drifts_ppm = [0, 2 * MAX_DRIFT_PPM, random.draw_below(2 * MAX_DRIFT_PPM)];
        Self {
            signer,
            is_byzantine,
            is_twin: false,
            group: !is_byzantine && random.draw_percent(50),
            clock: HostClock {
                rate_ppm: MILLION - MAX_DRIFT_PPM + random.choose_item(&drifts_ppm),
                wall_offset_ms: random.draw_below(max_skew_ms) as i64 - max_skew_ms as i64 / 2,
                wall_jump_ms: 0,
            },
            scheduling_delay: Duration::from_micros(1)
                + random.draw_scaled_duration(scenario.get_delta() / 50, 8),
            max_sync_latency: random.draw_scaled_duration(scenario.get_delta() / 2, 6),
            disk: Disk::default(),
            health: Health::default(),
            incarnation: 0,
            process: None,
        }
    }

    pub fn get_validator(&self) -> ValidatorIndex {
        self.signer.get_index()
    }

    fn recover_process(&mut self, scenario: &Scenario, nonce: u64, now: Duration) -> Process {
        let validator_count = scenario.validator_count;
        let config = Config {
            checkpoint_record_count: scenario.checkpoint_record_count,
            removed_rule: scenario.removed_rule,
            vote_routing: scenario.vote_routing,
            ..Config::new(scenario.parameters)
        };
        let records: Vec<_> = iter_wal_records(self.disk.wal.iter_entries()).collect();
        let consensus = Consensus::new(
            config,
            self.signer.clone(),
            records.into_iter().rev().cloned(),
            nonce,
            self.clock.read_time(now),
        );

        // Opening the batch store syncs it.
        self.disk.batches.sync_all();
        let mut recovered = Recovered {
            assembled_height: 0,
            lane_heights: vec![0; validator_count],
            pending: Vec::new(),
        };
        let mut ordered_batches = BTreeMap::new();
        for (header, locations) in self.disk.assembled.iter_entries() {
            recovered.assembled_height = header.height;
            recovered.lane_heights = header.lanes.iter().map(|entry| entry.height).collect();
            for &location in locations {
                let id = self.disk.batches.get_entry(location).id;
                ordered_batches.insert((id.lane, id.height), location);
            }
        }
        for (location, batch) in self.disk.batches.iter_entries().enumerate() {
            if batch.id.height > recovered.lane_heights[usize::from(batch.id.lane)] {
                recovered.pending.push((batch.signed_header, location));
            }
        }
        let own_index = usize::from(self.get_validator());
        let config = vatrena_lanes::Config {
            own_lane: Some(self.get_validator()),
            sources: (0..validator_count).map(|peer| peer != own_index).collect(),
            link_bytes_per_second: scenario.link_bytes_per_second,
        };

        let blocks: BTreeMap<_, _> = (self.disk.blocks.iter_entries())
            .map(|header| (header.height, header.clone()))
            .collect();
        Process {
            consensus,
            consensus_deadline: Duration::MAX,
            wal_busy_until: now,
            round_trips: vec![None; validator_count],
            connections: [(); 2].map(|()| vec![None; validator_count]),
            lanes: Lanes::new(config, self.signer.get_committee().clone(), recovered),
            lanes_deadline: Duration::MAX,
            ordered_batches,
            own_tip: None,
            contiguous_height: (1..)
                .take_while(|height| blocks.contains_key(height))
                .count() as u64,
            blocks,
            emitted_height: 0,
            maintenance_count: 0,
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

    pub fn schedule_start(&mut self, host: HostIndex, time: Duration) {
        let incarnation = self.hosts[host].incarnation;
        self.queue
            .push_event(time, Event::StartHost { host, incarnation });
    }

    pub fn start_host(&mut self, host: HostIndex) {
        let nonce = self.random.draw_below(u64::MAX);
        let process = self.hosts[host].recover_process(&self.scenario, nonce, self.now);
        self.hosts[host].process = Some(Box::new(process));
        self.sync_block_store(host);
        self.run_lanes(host);
        self.post_process_event(host, ProcessEvent::Maintenance);
        self.schedule_next_batch(host);
        self.reconcile_links(host);
    }

    /// Ends the process, if there is one, and cancels any scheduled start.
    pub fn stop_host(&mut self, host: HostIndex) {
        self.hosts[host].process = None;
        self.hosts[host].incarnation += 1;
        self.reconcile_links(host);
    }

    pub fn resume_host(&mut self, host: HostIndex) {
        let process = self.hosts[host].process.as_mut();
        if let Some(events) = process.and_then(|process| process.deferred_events.take()) {
            self.apply_consensus_input(host, Input::Stalled);
            for event in events {
                self.handle_process_event(host, event);
            }
        }
    }

    pub fn handle_process_event(&mut self, host: HostIndex, event: ProcessEvent) {
        if let Some(deferred_events) = &mut self.get_process(host).deferred_events {
            return deferred_events.push(event);
        }
        match event {
            ProcessEvent::Link {
                plane,
                connection,
                event,
            } => self.handle_link_event(host, plane, connection, event),
            ProcessEvent::Injection { sender, message } => {
                if self.get_connection(host, Plane::Control, sender).is_some() {
                    self.receive_control_message(host, sender, message);
                }
            }
            ProcessEvent::ConsensusInput(input) => self.apply_consensus_input(host, input),
            ProcessEvent::ConsensusTimer => self.handle_consensus_timer(host),
            ProcessEvent::WalSynced { token, length } => {
                self.hosts[host].disk.wal.sync_prefix(length);
                self.apply_consensus_input(host, Input::Synced(token));
            }
            ProcessEvent::LanesInput(input) => self.apply_lanes_input(host, input),
            ProcessEvent::LanesTimer => self.handle_lanes_timer(host),
            ProcessEvent::BatchSynced(id, location) => {
                self.hosts[host].disk.batches.sync_prefix(location + 1);
                self.apply_lanes_input(host, vatrena_lanes::Input::Stored(id, location));
            }
            ProcessEvent::SealBatch => self.handle_batch_timer(host),
            ProcessEvent::Maintenance => self.run_maintenance(host),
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
