//! The operating system's view of a host and of its processes.

mod hardware;
mod usage;

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit};

pub use hardware::Hardware;
pub use usage::{ResourceUsage, UsageMeter};

/// Raises the soft limit of open files to the hard limit. Child processes inherit it.
pub fn raise_open_file_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit of open files")
}

/// Makes the kernel kill the child of `command` when the spawning thread exits, so that an
/// interrupted run leaves no process behind.
pub fn bind_child_to_parent(command: &mut Command) {
    // SAFETY: the closure makes one system call, which is async-signal-safe, and does not allocate.
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
}
