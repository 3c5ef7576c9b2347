//! Deterministic simulation of the state machines of `vatrena-replica`, as the node runs them.
//!
//! [`run_scenario`] runs a committee in one thread, on simulated clocks, CPUs, links and disks. It
//! injects faults within the fault model while Byzantine validators collude, checks safety after
//! every step, and ends when the committee has shown progress after the last fault. A run is a pure
//! function of its [`Scenario`], which is a pure function of a seed.

mod adversary;
mod boundary;
mod bulk;
mod chain;
mod checker;
mod clock;
mod control;
mod disk;
mod durability;
mod event;
mod execution;
mod faults;
mod generation;
mod host;
mod incident;
mod load;
mod network;
mod payments;
mod progress;
mod queues;
mod random;
mod report;
mod scenario;
mod search;
mod stalls;
mod traffic;
mod transcript;

use std::{fmt::Debug, sync::Arc, time::Duration};

use vatrena_types::{
    Committee, Digest, ProtocolVersion, Signer, ValidatorSet,
    simulation::simulate_signatures,
    testing::{TestNetwork, derive_key},
};

use self::{
    adversary::Adversary,
    checker::Checker,
    event::{Event, EventQueue, LinkEvent, ProcessEvent},
    host::{Host, HostIndex},
    load::Load,
    network::Network,
    payments::Payments,
    progress::Progress,
    random::Random,
    traffic::Traffic,
    transcript::Transcript,
};
pub use self::{
    checker::RoundStatement,
    control::{ControlTraffic, CpuModel},
    generation::FIRST_NEAR_BYZANTINE_SEED,
    incident::Incident,
    payments::{BatchCommit, PaymentDelays, PaymentStage},
    report::{Coverage, Failure, Mark, Report},
    scenario::{
        AttackSettings, Behavior, DelayProfile, FaultKind, FaultModel, LeaderStrategy, Scenario,
    },
    search::{DelaySearch, Objective, WorstDelay, measure_outage},
    traffic::{TrafficFault, TrafficReport, TrafficScenario},
};

/// Ends a run in which messages multiply without bound or time stands still.
const MAX_EVENT_COUNT: u64 = 50_000_000;

/// Runs `scenario` until its first failure, or until it has shown progress after the last fault.
pub fn run_scenario(scenario: &Scenario) -> Report {
    World::new(scenario.clone(), false).run_to_end()
}

/// Like [`run_scenario`], and prints every event and action to standard output.
pub fn trace_scenario(scenario: &Scenario) -> Report {
    World::new(scenario.clone(), true).run_to_end()
}

/// The whole state of a run. Each submodule implements one aspect of it.
struct World {
    scenario: Scenario,
    delta: Duration,
    committee: Arc<Committee>,
    honest: ValidatorSet,
    byzantine: ValidatorSet,
    is_traced: bool,

    /// The true time since the start of the run.
    now: Duration,
    random: Random,
    queue: EventQueue,
    hosts: Vec<Host>,
    network: Network,

    transcript: Transcript,
    adversary: Adversary,
    checker: Checker,
    load: Load,
    /// Replaces the random batches, and gives the bulk links a capacity.
    traffic: Option<Box<Traffic>>,
    payments: Payments,
    progress: Progress,
    coverage: Coverage,
    control_traffic: ControlTraffic,
    failure: Option<Failure>,
}

fn choose_byzantine_validators(
    scenario: &Scenario,
    committee: &Committee,
    random: &mut Random,
) -> ValidatorSet {
    let count = scenario.byzantine_count;
    match scenario.first_byzantine_view {
        Some(first_view) => (first_view..)
            .take(count)
            .map(|view| committee.get_leader(view))
            .collect(),
        None => random.choose_members(committee.iter_validators().collect(), count),
    }
}

impl World {
    fn new(scenario: Scenario, is_traced: bool) -> Self {
        simulate_signatures(scenario.cpu_model != CpuModel::Measured);
        let mut random = Random::new(scenario.seed, 1);
        let keys: Vec<_> = (0..scenario.validator_count)
            .map(|index| derive_key(&format!("validator-{index}")))
            .collect();
        let committee = Committee::new(
            Digest::hash_value("vatrena/1/simulation", &scenario.seed),
            keys.iter().map(|key| key.get_public_key()).collect(),
        );
        let committee = Arc::new(
            committee.with_protocol_version(match scenario.has_voter_sets {
                true => ProtocolVersion::LATEST,
                false => ProtocolVersion::VERSION_3,
            }),
        );
        let load = Load::new(&TestNetwork {
            committee: committee.clone(),
            ..TestNetwork::new(1)
        });
        let byzantine = choose_byzantine_validators(&scenario, &committee, &mut random);
        let mut hosts: Vec<_> = (keys.into_iter())
            .filter_map(|key| Signer::new(committee.clone(), key))
            .map(|signer| {
                let is_byzantine = byzantine.contains(signer.get_index());
                Host::new(&scenario, signer, is_byzantine, &mut random)
            })
            .collect();
        let byzantine_signers: Vec<_> = (byzantine.iter())
            .map(|attacker| hosts[usize::from(attacker)].signer.clone())
            .collect();
        for signer in byzantine_signers
            .iter()
            .filter(|_| scenario.has_behavior(Behavior::Twins))
        {
            hosts[usize::from(signer.get_index())].is_twin = true;
            hosts.push(Host {
                is_twin: true,
                group: true,
                ..Host::new(&scenario, signer.clone(), true, &mut random)
            });
        }
        let honest = (committee.iter_validators())
            .filter(|&validator| !byzantine.contains(validator))
            .collect();
        let transcript = Transcript::new(&committee, byzantine_signers);
        Self {
            delta: scenario.get_delta(),
            honest,
            byzantine,
            is_traced,
            now: Duration::ZERO,
            queue: EventQueue::default(),
            network: Network::new(&scenario, hosts.len(), &mut random),
            hosts,
            adversary: Adversary::new(&scenario, &committee, honest, &mut random),
            checker: Checker::new(transcript.genesis.clone()),
            transcript,
            load,
            traffic: None,
            payments: Payments::new(scenario.validator_count),
            progress: Progress::new(scenario.validator_count, scenario.fault_period),
            coverage: Coverage::default(),
            control_traffic: ControlTraffic::default(),
            failure: None,
            random,
            committee,
            scenario,
        }
    }

    fn run_to_end(mut self) -> Report {
        if self.is_traced {
            println!("{:?}\nByzantine: {:?}", self.scenario, self.byzantine);
        }
        self.start_all_hosts();
        self.start_adversary();
        self.queue.push_event(self.now, Event::InjectFault);
        self.queue.push_event(self.now, Event::Review);
        if let Some(time) = self.scenario.outage_start {
            self.queue.push_event(time, Event::EndTerm);
        }
        if let Some((time, incident)) = self.scenario.incident {
            self.queue.push_event(time, Event::StartIncident(incident));
        }
        let mut event_count = 0;
        let outcome = loop {
            if let Some(failure) = self.failure.take() {
                break Err(failure);
            } else if let Some(recovery_time) = self.progress.recovery_time {
                break Ok(recovery_time);
            } else if self
                .scenario
                .time_limit
                .is_some_and(|limit| self.now >= limit)
                || (self.scenario.outage_start.zip(self.payments.commits.last()))
                    .is_some_and(|(start, commit)| commit.sealed_at >= start)
            {
                break Ok(Duration::ZERO);
            } else if event_count >= MAX_EVENT_COUNT
                && event_count >= MAX_EVENT_COUNT + self.get_back_off_event_count()
            {
                break Err(Failure::EventLimit(event_count));
            }
            let (time, event) = self.queue.pop_event().expect("a review is always due");
            self.now = time;
            event_count += 1;
            self.handle_event(event);
        };
        let committed_height = self.checker.get_committed_height();
        Report {
            outcome,
            max_payment_delays: self.payments.max_delays,
            commits: self.payments.commits,
            term_starts: self.payments.term_starts,
            max_iteration_time: self.checker.max_iteration_time,
            max_control_cpu_time: (self.hosts.iter().map(|host| host.control_cpu_time).max())
                .unwrap_or_default(),
            simulated_time: self.now,
            event_count,
            committed_height,
            committed_hash: self.checker.chain[committed_height.0 as usize].get_hash(),
            coverage: self.coverage,
            control_traffic: self.control_traffic,
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Process {
                host,
                incarnation,
                event,
            } if incarnation == self.hosts[host].incarnation => {
                self.trace_process_event(host, &event);
                self.handle_process_event(host, event);
            }
            Event::StartHost { host, incarnation }
                if incarnation == self.hosts[host].incarnation =>
            {
                self.trace_item(host, &event);
                self.start_host(host);
            }
            Event::Process { .. } | Event::StartHost { .. } => {}
            Event::OpenLink { plane, hosts } => self.open_link(plane, hosts),
            Event::EndTerm => self.end_term(),
            Event::StartIncident(incident) => self.start_incident(incident),
            Event::InjectFault => self.inject_fault(),
            Event::InjectReactiveFault(host) => self.inject_reactive_fault(host),
            Event::EndPartition(host) => self.end_partition(host),
            Event::EndClockStep(host) => self.end_clock_step(host),
            Event::Review => self.review_progress(),
            Event::Adversary(event) => self.handle_adversary_event(event),
        }
    }

    /// Keeps the first failure that the scenario looks for.
    fn report_failure(&mut self, failure: Failure) {
        if (self.scenario.failure_filter)(&failure) {
            self.failure.get_or_insert(failure);
        }
    }

    /// Prints control frames as messages, and omits the wake-ups.
    fn trace_process_event(&self, host: HostIndex, event: &ProcessEvent) {
        let (sender, frames) = match event {
            _ if !self.is_traced => return,
            ProcessEvent::ControlWakeUp | ProcessEvent::Timer(..) => return,
            ProcessEvent::Injection { sender, frames } => (usize::from(*sender), frames),
            ProcessEvent::Link {
                connection,
                event: LinkEvent::Control(frames),
                ..
            } => (connection.peer_host, frames),
            _ => return self.trace_item(host, event),
        };
        for frame in frames {
            let message = control::decode_frame(frame, self.scenario.validator_count);
            self.trace_item(host, &("receives", sender, message));
        }
    }

    fn trace_item(&self, host: HostIndex, item: &impl Debug) {
        if self.is_traced {
            println!("{:.6} host {host}: {item:?}", self.now.as_secs_f64());
        }
    }
}
