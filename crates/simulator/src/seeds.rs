//! Runs a range of seeds in parallel, and summarizes their reports.

use std::{
    cell::Cell,
    num::NonZeroUsize,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use vatrena_consensus::RemovedRule;
use vatrena_simulator::simulation::{Coverage, Report, Scenario, run_scenario, trace_scenario};

thread_local! {
    /// Lets the panic hook name the seed.
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RuleName {
    CommitWait,
    ViewChangeWait,
    Lock,
    LockFirst,
    VerificationLimit,
    FinalityBound,
    ComplaintLimit,
    ComplaintRenewal,
    StallTimeout,
    CertificateRelay,
    VoterSetChange,
}

impl RuleName {
    pub fn get_rules(self) -> &'static [RemovedRule] {
        match self {
            Self::CommitWait => &[RemovedRule::CommitWait],
            Self::ViewChangeWait => &[RemovedRule::ViewChangeWait],
            Self::Lock => &[RemovedRule::Lock],
            Self::LockFirst => &[RemovedRule::LockFirst],
            Self::VerificationLimit => &[RemovedRule::VerificationLimit],
            Self::FinalityBound => &[RemovedRule::FinalityBound],
            Self::ComplaintLimit => &[RemovedRule::ComplaintLimit],
            Self::ComplaintRenewal => &[RemovedRule::ComplaintRenewal],
            Self::StallTimeout => &[RemovedRule::StallTimeout],
            Self::CertificateRelay => &[RemovedRule::CertificateRelay],
            Self::VoterSetChange => &[RemovedRule::VoterSetChange],
        }
    }
}

/// Selects the optional rules that a run has.
#[derive(clap::Args)]
pub struct RuleSwitches {
    /// Votes as under protocol version 3.
    #[arg(long = "no-voter-sets", action = clap::ArgAction::SetFalse)]
    has_voter_sets: bool,
    /// The node's `staggered_locks`.
    #[arg(long = "staggered-locks")]
    staggers_locks: bool,
}

impl RuleSwitches {
    pub fn apply_switches(&self, scenario: Scenario) -> Scenario {
        Scenario {
            has_voter_sets: self.has_voter_sets,
            staggers_locks: self.staggers_locks,
            ..scenario
        }
    }
}

#[derive(clap::Args)]
pub struct SeedArguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of consecutive seeds.
    #[arg(long = "seeds", default_value_t = 1)]
    seed_count: u64,
    /// Default: the number of cores.
    #[arg(long = "threads")]
    thread_count: Option<NonZeroUsize>,
    /// Rule to remove, which must cause failures.
    #[arg(long = "remove-rule", value_enum)]
    removed_rule: Option<RuleName>,
    /// Ends the epoch of every run with a change.
    #[arg(long = "change")]
    has_change: bool,
    #[command(flatten)]
    switches: RuleSwitches,
    /// Prints every event of the first seed, and runs no other.
    #[arg(long = "trace")]
    is_traced: bool,
}

#[derive(Default)]
struct Summary {
    failure_count: u64,
    event_count: u64,
    block_count: u64,
    simulated_time: Duration,
    /// Of the runs that passed, with their seeds.
    recovery_times: Vec<(Duration, u64)>,
    /// Each with its seed.
    max_commit_delay: (Duration, u64),
    max_settlement_delay: (Duration, u64),
    max_iteration_time: (Duration, u64),
    coverage: Coverage,
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: &Report) {
        match &report.outcome {
            Ok(recovery_time) => self.recovery_times.push((*recovery_time, seed)),
            Err(failure) => {
                self.failure_count += 1;
                println!("seed {seed} at {:.3?}: {failure}", report.simulated_time);
            }
        }
        let delays = report.max_payment_delays;
        self.max_commit_delay = self.max_commit_delay.max((delays.commit, seed));
        self.max_settlement_delay = self.max_settlement_delay.max((delays.settlement, seed));
        self.max_iteration_time = self
            .max_iteration_time
            .max((report.max_iteration_time, seed));
        self.event_count += report.event_count;
        self.block_count += report.committed_height.0;
        self.simulated_time += report.simulated_time;
        self.coverage.add_coverage(&report.coverage);
    }

    fn print_totals(&mut self, elapsed: Duration) {
        for (mark, count) in &self.coverage.0 {
            println!("{count:>12} {mark:?}");
        }
        for (name, (time, seed)) in [
            ("commit without faults", self.max_commit_delay),
            ("settlement without faults", self.max_settlement_delay),
            ("iteration of a control thread", self.max_iteration_time),
        ] {
            println!("longest {name}: {time:.2?} (seed {seed})");
        }
        self.recovery_times.sort_unstable();
        if let Some((worst, worst_seed)) = self.recovery_times.last() {
            let get_percentile =
                |percent: usize| self.recovery_times[self.recovery_times.len() * percent / 100].0;
            println!(
                "recovery after the last fault: p50 {:.2?}, p99 {:.2?}, worst {worst:.2?} (seed {worst_seed})",
                get_percentile(50),
                get_percentile(99),
            );
        }
        println!(
            "{} seeds passed, {} failed; {} events, {} blocks and {:.0?} of simulated time in {elapsed:.1?}",
            self.recovery_times.len(),
            self.failure_count,
            self.event_count,
            self.block_count,
            self.simulated_time,
        );
    }
}

impl SeedArguments {
    fn build_scenario(&self, seed: u64) -> Scenario {
        let scenario = Scenario {
            removed_rules: self.removed_rule.map_or(&[], RuleName::get_rules),
            ..self.switches.apply_switches(Scenario::generate(seed))
        };
        match self.has_change {
            true => scenario.add_change(),
            false => scenario,
        }
    }

    /// Returns whether every seed passed.
    pub fn run_seeds(&self) -> bool {
        if self.is_traced {
            let report = trace_scenario(&self.build_scenario(self.first_seed));
            println!("{report:?}");
            return report.outcome.is_ok();
        }
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            println!("seed {} panicked", CURRENT_SEED.get());
            default_hook(information);
        }));
        let thread_count = self
            .thread_count
            .or_else(|| std::thread::available_parallelism().ok());
        let (started_at, started_count) = (Instant::now(), AtomicU64::new(0));
        let summary = Mutex::new(Summary::default());
        let run_worker = || {
            while let offset = started_count.fetch_add(1, Ordering::Relaxed)
                && offset < self.seed_count
            {
                let seed = self.first_seed.wrapping_add(offset);
                CURRENT_SEED.set(seed);
                let report = run_scenario(&self.build_scenario(seed));
                let mut summary = summary.lock().expect("no thread panics with the lock");
                summary.add_report(seed, &report);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..thread_count.map_or(1, NonZeroUsize::get) {
                scope.spawn(run_worker);
            }
        });
        let mut summary = summary
            .into_inner()
            .expect("no thread panics with the lock");
        summary.print_totals(started_at.elapsed());
        summary.failure_count == 0
    }
}
