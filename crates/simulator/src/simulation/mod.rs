//! Deterministic simulation of the real consensus and lanes state machines.
//!
//! [`run_scenario`] runs a committee in one thread, on simulated clocks, links and disks. It
//! injects faults within the fault model while Byzantine validators collude, checks safety after every step, and
//! ends when the committee has shown progress after the last fault. A run is a pure function of
//! its [`Scenario`], which is a pure function of a seed.

mod adversary;
mod bulk;
mod chain;
mod checker;
mod control;
mod disk;
mod durability;
mod event;
mod faults;
mod host;
mod network;
mod progress;
mod random;
mod report;
mod scenario;
mod transcript;

use std::{fmt::Debug, sync::Arc, time::Duration};

use vatrena_types::{Committee, Digest, Signer, ValidatorSet, testing::derive_key};

use self::{
    adversary::Adversary,
    checker::Checker,
    event::{Event, EventQueue},
    host::{Host, HostIndex},
    network::Network,
    progress::Progress,
    random::Random,
    transcript::Transcript,
};
pub use self::{
    checker::RoundStatement,
    report::{Coverage, Failure, Mark, Report},
    scenario::{Behavior, DelayProfile, FaultKind, FaultModel, LeaderStrategy, Scenario},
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
    progress: Progress,
    coverage: Coverage,
    failure: Option<Failure>,
}

/// Chooses Byzantine validators at random, or so that they lead the first views in succession.
fn choose_byzantine_validators(
    committee: &Committee,
    count: usize,
    random: &mut Random,
) -> ValidatorSet {
    if random.draw_percent(60) {
        // View 0 always ends at once, because its leader has just started (C7).
        let views = 1..=count as u64;
        views.map(|view| committee.get_leader(view)).collect()
    } else {
        random.choose_members(committee.iter_validators().collect(), count)
    }
}

impl World {
    fn new(scenario: Scenario, is_traced: bool) -> Self {
        let mut random = Random::new(scenario.seed, 1);
        let keys: Vec<_> = (0..scenario.validator_count)
            .map(|index| derive_key(&format!("validator-{index}")))
            .collect();
        let committee = Committee::new(
            Digest::hash_value("vatrena/1/simulation", &scenario.seed),
            keys.iter().map(|key| key.get_public_key()).collect(),
        );
        let committee = Arc::new(committee.with_simulated_signatures());
        let byzantine =
            choose_byzantine_validators(&committee, scenario.byzantine_count, &mut random);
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
            adversary: Adversary::new(&committee, honest, &mut random),
            checker: Checker::new(transcript.genesis.clone()),
            transcript,
            progress: Progress::new(scenario.validator_count, scenario.fault_period),
            coverage: Coverage::default(),
            failure: None,
            random,
            committee,
            scenario,
        }
    }

    fn run_to_end(mut self) -> Report {
        if self.is_traced {
            println!("{:?}\nliars: {:?}", self.scenario, self.byzantine);
        }
        self.start_all_hosts();
        self.start_adversary();
        self.queue.push_event(self.now, Event::InjectFault);
        self.queue.push_event(self.now, Event::Review);
        let mut event_count = 0;
        let outcome = loop {
            if let Some(failure) = self.failure.take() {
                break Err(failure);
            } else if let Some(recovery_time) = self.progress.recovery_time {
                break Ok(recovery_time);
            } else if event_count == MAX_EVENT_COUNT {
                break Err(Failure::EventLimit(MAX_EVENT_COUNT));
            }
            let (time, event) = self.queue.pop_event().expect("a review is always due");
            self.now = time;
            event_count += 1;
            self.handle_event(event);
        };
        let committed_height = self.checker.get_committed_height();
        Report {
            outcome,
            simulated_time: self.now,
            event_count,
            committed_height,
            committed_hash: self.checker.chain[committed_height as usize].get_hash(),
            coverage: self.coverage,
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Process {
                host,
                incarnation,
                event,
            } if incarnation == self.hosts[host].incarnation => {
                self.trace_item(host, &event);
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
            Event::InjectFault => self.inject_fault(),
            Event::InjectReactiveFault(host) => self.inject_reactive_fault(host),
            Event::EndPause(host) => self.resume_host(host),
            Event::EndPartition(host) => self.end_partition(host),
            Event::EndClockJump(host) => self.hosts[host].clock.wall_jump_ms = 0,
            Event::Review => self.review_progress(),
            Event::Adversary(event) => self.handle_adversary_event(event),
        }
    }

    /// Keeps the first failure. With a rule removed, only a fork counts.
    fn report_failure(&mut self, failure: Failure) {
        let is_decisive = matches!(failure, Failure::Fork(..) | Failure::NoProgress { .. });
        if self.scenario.removed_rule.is_none() || is_decisive {
            self.failure.get_or_insert(failure);
        }
    }

    fn trace_item(&self, host: HostIndex, item: &impl Debug) {
        if self.is_traced {
            println!("{:.6} host {host}: {item:?}", self.now.as_secs_f64());
        }
    }
}
