//! One thread per validator: starts and stops its process, applies its faults and samples it.

use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rustix::process::Signal;
use vatrena_node::operator::StatusReport;
use vatrena_runtime::{ThreadHandle, spawn_thread};

use super::HostState;
use super::disk::{DeferredCopy, capture_directory, measure_directory, remove_path};
use super::monitor::Monitor;
use super::process::ChildProcess;
use super::status::StatusClient;
use crate::result::ValidatorResult;
use crate::schedule::{CpuLimit, ScheduledFault};
use crate::system::{MinutePeaks, USAGE_INTERVAL, UsageMeter, read_rss_bytes};
use crate::validator::read_lie_counts;
use crate::workload::FaultKind;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

pub enum Instruction {
    /// Brings the process into the state that these active faults require.
    ApplyFaults(Vec<ScheduledFault>),
    SnapshotDisk {
        fault_index: usize,
    },
    WipeDisk,
    RestoreDisk {
        fault_index: usize,
    },
    /// Sets whether CPU time counts from now on.
    CountCpu(bool),
}

/// What the host's main thread sees of a validator.
#[derive(Clone, Debug, Default)]
pub struct ValidatorState {
    /// The current process's last report.
    pub status: Option<Arc<StatusReport>>,
    /// Describes an exit that no fault caused.
    pub unexpected_exit: Option<String>,
}

pub struct SupervisorHandle {
    pub validator: usize,
    instructions: Sender<Instruction>,
    state: Arc<Mutex<ValidatorState>>,
    thread: ThreadHandle<Result<ValidatorResult>>,
}

impl SupervisorHandle {
    /// Starts the thread. The process starts with the first [`Instruction::ApplyFaults`].
    pub fn spawn_supervisor(host: &Arc<HostState>, validator: usize) -> Result<Self> {
        let (instructions, receiver) = channel();
        let state = Arc::<Mutex<ValidatorState>>::default();
        let supervisor = Supervisor {
            status_client: StatusClient::new(&host.directory.get_node_directory(validator))?,
            host: host.clone(),
            validator,
            state: state.clone(),
            process: None,
            is_paused: false,
            cpu_limit: None,
            counts_cpu: false,
            meter: UsageMeter::default(),
            disk_bytes: MinutePeaks::default(),
            checker_rss_bytes: MinutePeaks::default(),
            monitor: Monitor::new(validator),
        };
        Ok(Self {
            validator,
            instructions,
            state,
            thread: spawn_thread(&format!("supervisor-{validator}"), move || {
                supervisor.run_until_closed(&receiver)
            })?,
        })
    }

    pub fn send_instruction(&self, instruction: Instruction) {
        // If the thread has failed, joining it reports the cause.
        _ = self.instructions.send(instruction);
    }

    pub fn get_state(&self) -> ValidatorState {
        self.state.lock().clone()
    }

    pub fn has_failed(&self) -> bool {
        self.thread.is_finished()
    }

    /// Stops all validators concurrently and returns their results.
    pub fn stop_validators(handles: Vec<Self>) -> Result<Vec<ValidatorResult>> {
        let threads: Vec<_> = (handles.into_iter())
            .map(|handle| (handle.validator, handle.thread))
            .collect();
        (threads.into_iter())
            .map(|(validator, thread)| {
                (thread
                    .join()
                    .unwrap_or_else(|_| Err(anyhow!("its thread panicked"))))
                .with_context(|| format!("cannot supervise validator {validator}"))
            })
            .collect()
    }
}

struct Supervisor {
    host: Arc<HostState>,
    validator: usize,
    state: Arc<Mutex<ValidatorState>>,
    status_client: StatusClient,
    process: Option<ChildProcess>,
    is_paused: bool,
    cpu_limit: Option<CpuLimit>,
    counts_cpu: bool,
    meter: UsageMeter,
    disk_bytes: MinutePeaks,
    checker_rss_bytes: MinutePeaks,
    monitor: Monitor,
}

impl Supervisor {
    fn run_until_closed(mut self, instructions: &Receiver<Instruction>) -> Result<ValidatorResult> {
        let (mut status_deadline, mut usage_deadline) = (Instant::now(), Instant::now());
        loop {
            let timeout = status_deadline.saturating_duration_since(Instant::now());
            match instructions.recv_timeout(timeout) {
                Ok(instruction) => self.handle_instruction(instruction)?,
                Err(RecvTimeoutError::Disconnected) => return self.stop_validator(),
                Err(RecvTimeoutError::Timeout) => {
                    self.check_exit()?;
                    self.sample_status();
                    status_deadline = Instant::now() + STATUS_INTERVAL;
                    if Instant::now() >= usage_deadline {
                        self.sample_usage();
                        usage_deadline = Instant::now() + USAGE_INTERVAL;
                    }
                }
            }
        }
    }

    fn handle_instruction(&mut self, instruction: Instruction) -> Result<()> {
        self.check_exit()?;
        let directory = self.host.directory.clone();
        let data_directory = (directory.get_node_directory(self.validator)).get_data_directory();
        match instruction {
            Instruction::ApplyFaults(faults) => self.apply_faults(&faults)?,
            Instruction::SnapshotDisk { fault_index } => {
                let image = directory.get_snapshot_directory(self.validator, fault_index);
                let was_paused = self.is_paused;
                self.set_paused(true)?;
                if let Some(process) = &mut self.process {
                    process.wait_until_stopped()?;
                }
                std::fs::create_dir_all(&data_directory)?;
                let deferred = capture_directory(&data_directory, &image)?;
                self.set_paused(was_paused)?;
                deferred
                    .into_iter()
                    .try_for_each(DeferredCopy::finish_copy)?;
            }
            Instruction::WipeDisk => {
                self.kill_process();
                remove_path(&data_directory)?;
            }
            Instruction::RestoreDisk { fault_index } => {
                self.kill_process();
                remove_path(&data_directory)?;
                let image = directory.get_snapshot_directory(self.validator, fault_index);
                std::fs::rename(&image, &data_directory)
                    .with_context(|| format!("cannot restore {}", image.display()))?;
            }
            Instruction::CountCpu(counts_cpu) => {
                self.sample_usage();
                self.counts_cpu = counts_cpu;
            }
        }
        Ok(())
    }

    fn apply_faults(&mut self, faults: &[ScheduledFault]) -> Result<()> {
        let own_faults = faults
            .iter()
            .filter(|fault| fault.affects_validator(self.validator));
        let own_kinds: Vec<_> = own_faults.clone().map(|fault| fault.kind).collect();
        self.cpu_limit = own_faults.rev().find_map(|fault| fault.cpu_limit);
        if own_kinds.contains(&FaultKind::Stop) {
            self.terminate_process()?;
        }
        if own_kinds.iter().any(|kind| kind.stops_process()) {
            self.kill_process();
            return Ok(());
        }
        if self.process.is_none() && self.state.lock().unexpected_exit.is_none() {
            self.start_process()?;
        }
        if let Some(process) = &mut self.process
            && self.host.uses_hooks()
        {
            // The write fails only if the process has exited, which `check_exit` reports.
            _ = process.send_message(&faults);
        }
        self.set_paused(own_kinds.contains(&FaultKind::Pause))
    }

    fn start_process(&mut self) -> Result<()> {
        let directory = &self.host.directory;
        let mut command;
        if let Some(program) = &self.host.node_program {
            command = Command::new(program);
            command.args(["node", "--dir"]);
            command.arg(directory.get_node_directory(self.validator).0);
        } else {
            command = Command::new(std::env::current_exe()?);
            command.args(["validator", "--index", &self.validator.to_string(), "--dir"]);
            command.arg(&directory.0);
        }
        let log_path = directory.get_log_path(self.validator);
        self.process = Some(ChildProcess::spawn_with_log(command, &log_path)?);
        self.is_paused = false;
        self.monitor.handle_restart();
        Ok(())
    }

    fn kill_process(&mut self) {
        self.sample_usage();
        self.process = None;
        self.state.lock().status = None;
    }

    /// Also applies `cpu_limit`, but not during a pause, which its SIGCONT would end.
    fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        process.set_cpu_limit(self.validator, self.cpu_limit.filter(|_| !is_paused))?;
        if self.is_paused != is_paused {
            process.send_signal(if is_paused {
                Signal::STOP
            } else {
                Signal::CONT
            })?;
            self.is_paused = is_paused;
        }
        Ok(())
    }

    fn check_exit(&mut self) -> Result<()> {
        if let Some(process) = &mut self.process
            && let Some(status) = process.poll_exit()?
        {
            self.process = None;
            self.record_exit(&format!("exited unasked with {status}"));
        }
        Ok(())
    }

    fn read_log(&self) -> String {
        let log_path = self.host.directory.get_log_path(self.validator);
        std::fs::read_to_string(log_path).unwrap_or_default()
    }

    fn record_exit(&self, description: &str) {
        let log_path = self.host.directory.get_log_path(self.validator);
        let log = self.read_log();
        let last_lines: Vec<_> = log.lines().rev().take(3).collect();
        let log_tail = last_lines.into_iter().rev().collect::<Vec<_>>().join(" | ");
        *self.state.lock() = ValidatorState {
            status: None,
            unexpected_exit: Some(format!(
                "validator {} {description}; {} ends with: {log_tail}",
                self.validator,
                log_path.display(),
            )),
        };
    }

    fn sample_status(&mut self) {
        if self.process.is_none() || self.is_paused {
            return;
        }
        // A starting validator does not answer yet.
        let Ok(status) = self.status_client.fetch_status() else {
            return;
        };
        match self
            .host
            .clock
            .get()
            .filter(|clock| clock.get_time_s() >= 0.0)
        {
            Some(clock) => {
                if self.host.is_measuring() {
                    self.monitor.measure_status(&status, clock);
                }
                self.monitor.track_recovery(
                    &status,
                    clock,
                    &self.host.schedule.read(),
                    self.host.plan.workload.get_max_bulk_delay(),
                );
            }
            None => self.monitor.handle_early_status(&status),
        }
        self.state.lock().status = Some(Arc::new(status));
    }

    fn sample_usage(&mut self) {
        if let Some(process) = &self.process {
            self.meter.sample_process(process.get_id(), self.counts_cpu);
            if let Some(clock) = self.host.clock.get() {
                let node = self.host.directory.get_node_directory(self.validator);
                (self.meter.usage.rss_bytes).record_value(clock, read_rss_bytes(process.get_id()));
                (self.disk_bytes)
                    .record_value(clock, measure_directory(&node.get_data_directory()));
                (self.checker_rss_bytes).record_value(clock, read_rss_bytes(std::process::id()));
            }
        }
    }

    fn terminate_process(&mut self) -> Result<()> {
        self.sample_usage();
        self.set_paused(false)?;
        if let Some(process) = self.process.take() {
            match process.terminate_process(SHUTDOWN_TIMEOUT)? {
                Some(status) if status.success() => {}
                Some(status) => self.record_exit(&format!("ended with {status} after SIGTERM")),
                None => self.record_exit(&format!("still ran {SHUTDOWN_TIMEOUT:?} after SIGTERM")),
            }
        }
        Ok(())
    }

    fn stop_validator(mut self) -> Result<ValidatorResult> {
        self.check_exit()?;
        self.sample_status();
        self.terminate_process()?;
        let log = self.read_log();
        Ok(ValidatorResult {
            index: self.validator,
            usage: self.meter.usage,
            disk_bytes: self.disk_bytes,
            checker_rss_bytes: self.checker_rss_bytes,
            observations: self
                .monitor
                .build_observations(&self.host.schedule.read(), &log),
            lie_counts: read_lie_counts(&self.host.directory, self.validator),
            unexpected_exit: self.state.lock().unexpected_exit.take(),
        })
    }
}
