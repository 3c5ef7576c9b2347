//! One host's share of a run: its validators, its load processes and its faults.

mod archiver;
mod disk;
mod drain;
mod logs;
mod monitor;
mod process;
mod status;
mod supervisor;
mod throttle;
mod traffic;

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;
use vatrena_node::config::read_genesis;
use vatrena_types::Genesis;

pub use disk::remove_path;
pub use logs::{LogInspection, LogSizes};
pub use monitor::{ControlDelays, Observations, VIEWS_PER_EPOCH};
pub(crate) use process::ChildProcess;
pub(crate) use status::{StatusClient, is_ready};

use self::archiver::ArchiverHandle;
pub(crate) use self::archiver::create_store_config;
use self::supervisor::{Instruction, SupervisorHandle};
use crate::clock::{RunClock, get_unix_time_s};
use crate::load::{LoadReady, LoadResult};
use crate::plan::{HostShare, Plan, RunDirectory};
use crate::result::HostResult;
use crate::schedule::{FaultEvent, FaultSchedule, ScheduledFault, Transition};
use crate::system::{CpuTicks, Hardware};
use crate::workload::FaultKind;

const READY_TIMEOUT: Duration = Duration::from_secs(90);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Time between the choice of a start time and the start, for the processes to receive it.
const START_DELAY_S: f64 = 0.3;

#[derive(Clone, Debug, clap::Args)]
pub struct HostOptions {
    /// Time for validators to catch up after the load has ended
    #[arg(long, default_value_t = 180.0)]
    pub catch_up_timeout_s: f64,
    /// Minimum time for which validators keep running after the last phase
    #[arg(long, default_value_t = 0.0)]
    pub linger_s: f64,
    /// Do not restart validators that are down until the last phase ends; P5 is not checked for them
    #[arg(long)]
    pub leave_down: bool,
    /// Run validators in this program even if the workload needs no hook [default: run the
    /// `vatrena` binary next to this one]
    #[arg(long)]
    pub embedded_nodes: bool,
}

/// What the threads of a host share.
struct HostState {
    plan: Plan,
    directory: RunDirectory,
    /// The `vatrena` binary, if the workload needs no hooks and the binary is next to this one.
    node_program: Option<PathBuf>,
    leaves_down: bool,
    clock: OnceLock<RunClock>,
    schedule: RwLock<FaultSchedule>,
    has_stopped_measuring: AtomicBool,
}

impl HostState {
    fn uses_hooks(&self) -> bool {
        self.node_program.is_none()
    }

    fn is_measuring(&self) -> bool {
        !self.has_stopped_measuring.load(Ordering::Relaxed)
    }

    fn stop_measuring(&self) {
        self.has_stopped_measuring.store(true, Ordering::Relaxed);
    }

    /// Returns whether `fault` is never undone.
    fn is_permanent(&self, fault: &ScheduledFault) -> bool {
        let run_end_s = self.plan.workload.get_duration().as_secs_f64();
        self.leaves_down && fault.kind.stops_process() && fault.end_s >= run_end_s
    }

    /// Returns whether `validator` cannot have the end of the log.
    fn is_left_down(&self, validator: usize) -> bool {
        let is_permanent =
            |fault: &ScheduledFault| self.is_permanent(fault) && fault.affects_validator(validator);
        self.plan.workload.is_removed(validator)
            || self.schedule.read().faults.iter().any(is_permanent)
    }
}

struct Host {
    state: Arc<HostState>,
    share: HostShare,
    supervisors: Vec<SupervisorHandle>,
    archivers: Vec<ArchiverHandle>,
    /// At the start of the first phase and at the end of the last.
    cpu_ticks: [OnceLock<CpuTicks>; 2],
}

/// Runs the share of host `name` of the network in `directory`. The first phase starts at
/// `start_unix_s`, or without it once all local processes are ready. After a start time that has
/// passed, validators resume on their existing data.
pub fn run_host(
    directory: &RunDirectory,
    name: &str,
    start_unix_s: Option<f64>,
    options: &HostOptions,
) -> Result<HostResult> {
    let plan = Plan::read_file(directory)?;
    let share = plan.find_host(name)?.clone();
    let genesis = read_genesis(&directory.get_genesis_path())?;
    let is_restart = start_unix_s.is_some_and(|start_unix_s| start_unix_s < get_unix_time_s());
    ensure!(
        !is_restart || share.load_processes.is_empty(),
        "the start time has passed, and host {name} runs load, which cannot be resumed"
    );
    let node_program = std::env::current_exe()?.with_file_name("vatrena");
    let state = Arc::new(HostState {
        node_program: Some(node_program).filter(|path| {
            path.exists() && !plan.workload.needs_hooks() && !options.embedded_nodes
        }),
        schedule: RwLock::new(FaultSchedule::new(&plan.workload)),
        directory: directory.clone(),
        leaves_down: options.leave_down,
        clock: start_unix_s.map_or_else(OnceLock::new, |start| RunClock::new(start).into()),
        has_stopped_measuring: AtomicBool::new(false),
        plan,
    });
    let supervisors = (share.validators.clone())
        .map(|validator| SupervisorHandle::spawn_supervisor(&state, validator));
    let committee = genesis.build_committee();
    let archivers = (share.validators.clone().enumerate())
        .filter(|_| state.plan.workload.archive)
        .map(|(index, validator)| {
            ArchiverHandle::spawn_archiver(&state, validator, &committee, index == 0)
        });
    let host = Host {
        archivers: archivers.collect::<Result<_>>()?,
        supervisors: supervisors.collect::<Result<_>>()?,
        cpu_ticks: Default::default(),
        state,
        share,
    };
    let load = host.run_workload(start_unix_s, options);
    host.collect_result(load, &genesis, is_restart)
}

impl Host {
    fn run_workload(
        &self,
        start_unix_s: Option<f64>,
        options: &HostOptions,
    ) -> Result<Vec<LoadResult>> {
        let launch_time_s = self
            .state
            .clock
            .get()
            .map_or(f64::MIN, RunClock::get_time_s);
        let events = self.state.schedule.read().list_events();
        self.apply_active_faults(launch_time_s);
        if start_unix_s.is_none() {
            self.wait_for_validators()?;
        }
        let mut load_processes = self.spawn_load_processes()?;
        let start_unix_s = match start_unix_s {
            Some(start_unix_s) => start_unix_s,
            None => {
                for process in &mut load_processes {
                    let ready = process.receive_message::<LoadReady>();
                    ready.context("a load process did not start")?;
                }
                let first_event_s = events.first().map_or(0.0, |event| event.time_s);
                // Validators group control delays by whole seconds of Unix time.
                (get_unix_time_s() + START_DELAY_S - first_event_s.min(0.0)).ceil()
            }
        };
        let is_ready_pending = self.state.clock.get().is_some();
        let clock = self.state.clock.get_or_init(|| RunClock::new(start_unix_s));
        for process in &mut load_processes {
            process.send_message(&start_unix_s)?;
        }

        let run_end_s = self.state.plan.workload.get_duration().as_secs_f64();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let samples = [(0.0, true), (run_end_s, false)];
                for ((time_s, counts_cpu), ticks) in samples.into_iter().zip(&self.cpu_ticks) {
                    clock.sleep_until(time_s);
                    ticks.get_or_init(CpuTicks::read_current);
                    (self.supervisors.iter()).for_each(|supervisor| {
                        supervisor.send_instruction(Instruction::CountCpu(counts_cpu))
                    });
                }
            });
            // A disk snapshot that is overdue at the first launch is taken at once.
            let is_pending =
                |event: &&FaultEvent| launch_time_s < 0.0 || event.time_s >= launch_time_s;
            for event in events.iter().filter(is_pending) {
                clock.sleep_until(event.time_s);
                self.handle_event(event);
            }
        });

        let receive_result = |process: &mut ChildProcess| {
            if is_ready_pending {
                process.receive_message::<LoadReady>()?;
            }
            process.receive_message()
        };
        let load: Result<_> = load_processes.iter_mut().map(receive_result).collect();
        let load = load.context("a load process failed")?;
        let running: Vec<_> = (self.supervisors.iter())
            .filter(|supervisor| !self.state.is_left_down(supervisor.validator))
            .collect();
        if !running.is_empty() {
            drain::wait_for_drain(&self.state, &running, clock, options);
        }
        Ok(load)
    }

    /// Waits until every validator has executed a block and is connected to all others.
    fn wait_for_validators(&self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            let mut pending = Vec::new();
            for supervisor in &self.supervisors {
                let state = supervisor.get_state();
                if let Some(message) = state.unexpected_exit {
                    bail!(message);
                }
                ensure!(!supervisor.has_failed(), "a validator did not start");
                let is_added = supervisor.validator >= self.state.plan.workload.validators;
                if !is_added && !state.status.is_some_and(|status| status::is_ready(&status)) {
                    pending.push(supervisor.validator);
                }
            }
            if pending.is_empty() {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "validators {pending:?} are not connected and finalizing after {READY_TIMEOUT:?}; see their logs in {}",
                self.state.directory.0.display()
            );
            std::thread::sleep(READY_POLL_INTERVAL);
        }
    }

    fn spawn_load_processes(&self) -> Result<Vec<ChildProcess>> {
        let spawn_process = |process: usize| {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["load", "--index", &process.to_string(), "--dir"]);
            command.arg(&self.state.directory.0);
            ChildProcess::spawn_with_pipe(command)
        };
        self.share
            .load_processes
            .clone()
            .map(spawn_process)
            .collect()
    }

    fn handle_event(&self, event: &FaultEvent) {
        let fault_index = event.fault_index;
        if event.transition == Transition::Begin {
            let leader = self.find_leader();
            self.state
                .schedule
                .write()
                .resolve_role(fault_index, leader);
        }
        let fault = self.state.schedule.read().faults[fault_index].clone();
        for supervisor in &self.supervisors {
            // Any validator may be the leader when an unresolved fault begins.
            let is_target = fault.affects_validator(supervisor.validator);
            let instruction = match (event.transition, fault.kind) {
                (Transition::SnapshotDisk, _) if is_target || fault.validators.is_none() => {
                    Instruction::SnapshotDisk { fault_index }
                }
                (Transition::Begin, FaultKind::WipeDisk) if is_target => Instruction::WipeDisk,
                (Transition::Begin, FaultKind::RollbackDisk) if is_target => {
                    Instruction::RestoreDisk { fault_index }
                }
                _ => continue,
            };
            supervisor.send_instruction(instruction);
        }
        if event.transition != Transition::SnapshotDisk {
            self.apply_active_faults(event.time_s);
        }
    }

    /// Returns the leader of the highest view among the running local validators.
    fn find_leader(&self) -> Option<usize> {
        let reports =
            (self.supervisors.iter()).filter_map(|supervisor| supervisor.get_state().status);
        let latest = reports.max_by_key(|status| (status.epoch, status.view))?;
        Some(monitor::find_validator(&latest, latest.leader?.into()))
    }

    fn apply_active_faults(&self, time_s: f64) {
        let schedule = self.state.schedule.read().clone();
        let mut faults = schedule.list_active_faults(time_s);
        let is_retained =
            |fault: &ScheduledFault| fault.end_s <= time_s && self.state.is_permanent(fault);
        faults.extend(schedule.faults.into_iter().filter(is_retained));
        for supervisor in &self.supervisors {
            supervisor.send_instruction(Instruction::ApplyFaults(faults.clone()));
        }
    }

    /// Stops the validators, then reads their logs.
    fn collect_result(
        self,
        load: Result<Vec<LoadResult>>,
        genesis: &Genesis,
        is_restart: bool,
    ) -> Result<HostResult> {
        // A supervisor's error is the cause of any other.
        let validators = SupervisorHandle::stop_validators(self.supervisors)?;
        let scanners = self
            .archivers
            .into_iter()
            .map(ArchiverHandle::stop_archiver);
        let scanners = scanners.collect::<Result<_>>()?;
        let load = load?.into_iter().reduce(LoadResult::merge_with);
        let state = &self.state;
        let [start_ticks, end_ticks] = self
            .cpu_ticks
            .map(|ticks| ticks.into_inner().unwrap_or_default());
        Ok(HostResult {
            cpu_shares: end_ticks
                .compute_shares_since(&start_ticks, state.plan.workload.get_duration()),
            logs: logs::inspect_logs(state, self.share.validators, genesis, scanners),
            plan: state.plan.clone(),
            name: self.share.name,
            hardware: Hardware::detect_hardware(&state.directory.0)?,
            is_restart,
            uses_hooks: state.uses_hooks(),
            schedule: state.schedule.read().clone(),
            validators,
            load,
        })
    }
}
