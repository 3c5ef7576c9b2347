//! The result file of one host: gzip-compressed JSON whose size does not depend on the rate.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::host::{LogInspection, Observations};
use crate::load::LoadResult;
use crate::plan::Plan;
use crate::schedule::FaultSchedule;
use crate::system::{CpuShares, Hardware, MinutePeaks, ResourceUsage};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ValidatorResult {
    pub index: usize,
    pub usage: ResourceUsage,
    pub disk_bytes: MinutePeaks,
    /// Of the host's process, which checks the log.
    pub checker_rss_bytes: MinutePeaks,
    pub observations: Observations,
    pub lie_counts: Counters,
    pub unexpected_exit: Option<String>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HostResult {
    pub plan: Plan,
    pub name: String,
    pub hardware: Hardware,
    pub cpu_shares: CpuShares,
    /// Set if the host started after the first phase did, as it does after a power cut.
    pub is_restart: bool,
    /// Unset if the validators ran in the `vatrena` binary.
    pub uses_hooks: bool,
    /// With the roles that this host resolved.
    pub schedule: FaultSchedule,
    pub validators: Vec<ValidatorResult>,
    pub logs: LogInspection,
    pub load: Option<LoadResult>,
}

impl HostResult {
    /// Writes the file atomically, so that its presence signals that the host has finished.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut bytes = Vec::new();
        GzEncoder::new(&serde_json::to_vec(self)?[..], Compression::default())
            .read_to_end(&mut bytes)?;
        Ok(vatrena_storage::write_atomically(
            &std::path::absolute(path)?,
            &bytes,
        )?)
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let read_result = || -> Result<Self> {
            let mut json = Vec::new();
            GzDecoder::new(std::fs::File::open(path)?).read_to_end(&mut json)?;
            let result: Self = serde_json::from_slice(&json)?;
            result.plan.check_version()?;
            Ok(result)
        };
        read_result().with_context(|| format!("cannot read result file {}", path.display()))
    }
}
