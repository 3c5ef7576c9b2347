//! The fault `slow_cpu`: withholds a part of a process's CPU time, as a hypervisor does.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fd::OwnedFd;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use vatrena_runtime::{ThreadHandle, spawn_thread};

use crate::schedule::CpuLimit;

/// The process is stopped once in each period.
const PERIOD: Duration = Duration::from_millis(20);

/// Applies a [`CpuLimit`] to a process until it is dropped.
pub struct CpuThrottle {
    pub limit: CpuLimit,
    process_id: Pid,
    stop_sender: Sender<()>,
    thread: Option<ThreadHandle<()>>,
}

impl CpuThrottle {
    /// `validator` selects the cores, so that validators with adjacent indexes share none.
    pub fn new(process_id: Pid, validator: usize, limit: CpuLimit) -> Result<Self> {
        let process = pidfd_open(process_id, PidfdFlags::empty()).context("pidfd_open failed")?;
        if let Some(core_count) = limit.core_count {
            set_process_affinity(process_id, &select_cores(validator, core_count)?);
        }
        let (stop_sender, stop_receiver) = channel();
        let withheld_share = limit.withheld_percent / 100.0;
        let thread = spawn_thread(&format!("throttle-{validator}"), move || {
            run_duty_cycle(&process, withheld_share, &stop_receiver);
        })?;
        Ok(Self {
            limit,
            process_id,
            stop_sender,
            thread: Some(thread),
        })
    }
}

impl Drop for CpuThrottle {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        _ = self.thread.take().map(ThreadHandle::join);
        if let Ok(cores) = sched_getaffinity(None) {
            set_process_affinity(self.process_id, &cores);
        }
    }
}

/// A sleep can overrun on a busy host, so each stop lasts what the total still lacks of `withheld_share`.
fn run_duty_cycle(process: &OwnedFd, withheld_share: f64, stop_receiver: &Receiver<()>) {
    let (started_at, mut withheld_time) = (Instant::now(), Duration::ZERO);
    let running_time = PERIOD.mul_f64(1.0 - withheld_share);
    while stop_receiver.recv_timeout(running_time) == Err(RecvTimeoutError::Timeout) {
        let stopped_at = Instant::now();
        let expected_time = (stopped_at - started_at).mul_f64(withheld_share);
        if expected_time > withheld_time {
            // A signal fails only if the process has exited.
            _ = pidfd_send_signal(process, Signal::STOP);
            std::thread::sleep((expected_time - withheld_time).min(PERIOD));
            _ = pidfd_send_signal(process, Signal::CONT);
            withheld_time += stopped_at.elapsed();
        }
    }
}

fn select_cores(validator: usize, core_count: usize) -> Result<CpuSet> {
    let allowed = sched_getaffinity(None).context("sched_getaffinity failed")?;
    let allowed_cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut cores = CpuSet::new();
    for core in allowed_cores
        .cycle()
        .skip(validator * core_count)
        .take(core_count)
    {
        cores.set(core);
    }
    Ok(cores)
}

/// Skips the threads that have exited meanwhile. A new thread inherits the affinity of its creator.
fn set_process_affinity(process_id: Pid, cores: &CpuSet) {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", process_id.as_raw_nonzero()));
    for task in tasks.into_iter().flatten().flatten() {
        let thread_id = task.file_name().to_str().and_then(|name| name.parse().ok());
        if let Some(thread_id) = thread_id.and_then(Pid::from_raw) {
            _ = sched_setaffinity(Some(thread_id), cores);
        }
    }
}
