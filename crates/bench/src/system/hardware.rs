//! A description of the host, for the report.

use std::path::Path;

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{CpuInfo, Current, Meminfo};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Hardware {
    pub cpu_model: String,
    pub core_count: usize,
    pub memory_gib: u64,
    /// The type of the file system that holds the run's directory.
    pub file_system: String,
}

impl Hardware {
    pub fn detect_hardware(directory: &Path) -> Result<Self> {
        let directory = directory.canonicalize()?;
        let mount = (Process::myself()?.mountinfo()?.into_iter())
            .filter(|mount| directory.starts_with(&mount.mount_point))
            .max_by_key(|mount| mount.mount_point.components().count())
            .with_context(|| format!("no mount point contains {}", directory.display()))?;
        Ok(Self {
            cpu_model: CpuInfo::current()?
                .model_name(0)
                .unwrap_or("unknown")
                .into(),
            core_count: std::thread::available_parallelism()?.get(),
            memory_gib: Meminfo::current()?.mem_total.div_ceil(1 << 30),
            file_system: mount.fs_type,
        })
    }
}
