//! The operating system's view of a host and of its processes.

mod hardware;
mod usage;

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{
    Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit, setsid,
};

pub use hardware::Hardware;
pub use usage::{
    CpuShares, CpuTicks, MinutePeaks, ResourceUsage, USAGE_INTERVAL, UsageMeter, read_rss_bytes,
};

/// Raises the soft limit of open files to the hard limit. Child processes inherit it.
pub fn raise_open_file_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit of open files")
}

/// Gives the child of `command` a session of its own, and makes the kernel kill it when the spawning
/// thread exits, so that an interrupted run leaves no process behind.
///
/// Linux's autogroup scheduling divides CPU time between sessions first. In one session, a whole
/// network and its load would together get the share of any single other job on the machine.
pub fn isolate_child(command: &mut Command) {
    // SAFETY: the closure makes two async-signal-safe system calls, and does not allocate.
    unsafe {
        command.pre_exec(|| {
            setsid()?;
            Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
        });
    }
}

/// Gives this process's session about nine times the default CPU weight, if it is privileged to.
/// Otherwise a load process on a saturated host gets no more CPU time than one of many validators.
pub fn raise_session_priority() {
    // The report's run queue time and scheduling lag show when this was needed and not possible.
    _ = std::fs::write("/proc/self/autogroup", "-10");
}
