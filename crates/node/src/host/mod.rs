//! What a service checks and restricts on its host before it reads a key or writes a file.

mod data_directory;
mod deployment;
mod memory;

use anyhow::{Context, Result};
use rustix::fs::Mode;
use rustix::process::{DumpableBehavior, set_dumpable_behavior, umask};

pub(crate) use self::data_directory::{check_durability, restrict_directory};
pub(crate) use self::deployment::log_deployment_risks;
pub(crate) use self::memory::fit_memory_bounds;
pub use self::memory::read_memory_limit_mib;

/// Makes every file and directory that this process creates private to its user.
pub fn restrict_new_files() {
    umask(Mode::RWXG | Mode::RWXO);
}

/// Keeps a crash from writing this process's keys to disk.
pub fn disable_core_dumps() -> Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot disable core dumps")
}
