//! The memory that this process may use, and the node's bounds within it.

use std::path::Path;

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{Current, Meminfo};

use crate::config::NodeConfig;

/// The sum of the bounds that no setting changes: the queues between threads, and the cached results.
const FIXED_BOUNDS_MIB: u64 = 2_500;
/// The batch cache, and the batches that it keeps in addition for a lagging execution and for instant payments.
const BATCH_CACHE_FACTOR: u64 = 13;

/// Returns the least of the host's memory and the limits of this process's control groups.
pub fn read_memory_limit_mib() -> Result<u64> {
    let host_bytes = Meminfo::current()
        .context("cannot read the host's memory")?
        .mem_total;
    let groups = Process::myself().and_then(|process| process.cgroups());
    let mut limit_bytes = host_bytes;
    for group in groups.into_iter().flatten() {
        let (root, file_name) = match group.controllers.iter().any(|name| name == "memory") {
            true => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            false if group.hierarchy == 0 => ("/sys/fs/cgroup", "memory.max"),
            false => continue,
        };
        // Each ancestor's limit applies too, and a container has its own group at the root.
        for path in Path::new(group.pathname.trim_start_matches('/')).ancestors() {
            let text = std::fs::read_to_string(Path::new(root).join(path).join(file_name));
            let group_bytes = text.ok().and_then(|text| text.trim().parse().ok());
            limit_bytes = limit_bytes.min(group_bytes.unwrap_or(u64::MAX));
        }
    }
    Ok(limit_bytes >> 20)
}

/// Lowers the memory settings of `config` by one factor, until all bounds together leave a quarter of `limit_mib`
/// to the accounts and the kernel. None of the settings affects a result.
pub(crate) fn fit_memory_bounds(config: &mut NodeConfig, limit_mib: u64) {
    let (cache_mib, buffer_mib) = (config.batch_cache_mib as u64, config.api_buffer_mib as u64);
    let configured_mib = config.id_filter_mib + BATCH_CACHE_FACTOR * cache_mib + buffer_mib;
    let available_mib = (limit_mib * 3 / 4).saturating_sub(FIXED_BOUNDS_MIB);
    let budget_mib = available_mib.max(limit_mib / 8);
    if budget_mib > available_mib {
        tracing::warn!(
            limit_mib,
            "the memory limit is below the 4 GiB that the node's queues can need under overload"
        );
    }
    if configured_mib > budget_mib {
        let scale_bound = |bound_mib: u64| (bound_mib * budget_mib / configured_mib).max(1);
        config.id_filter_mib = scale_bound(config.id_filter_mib);
        config.batch_cache_mib = scale_bound(cache_mib) as usize;
        config.api_buffer_mib = scale_bound(buffer_mib) as usize;
        tracing::info!(
            limit_mib,
            id_filter_mib = config.id_filter_mib,
            batch_cache_mib = config.batch_cache_mib,
            api_buffer_mib = config.api_buffer_mib,
            "the memory settings are lowered to fit the memory limit"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_fit_a_small_host_and_stay_on_a_large_one() {
        for limit_mib in [4_096, 8_192, 16_384, 32_768] {
            let mut config = NodeConfig::default();
            fit_memory_bounds(&mut config, limit_mib);
            let sum_mib = FIXED_BOUNDS_MIB
                + config.id_filter_mib
                + BATCH_CACHE_FACTOR * config.batch_cache_mib as u64
                + config.api_buffer_mib as u64;
            assert!(sum_mib <= limit_mib * 3 / 4, "{sum_mib} of {limit_mib}");
            assert_eq!(config == NodeConfig::default(), limit_mib == 32_768);
        }
    }
}
