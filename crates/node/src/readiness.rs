//! What a member's node reports to `vatrena change submit` about its ability to enter the next epoch.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use vatrena_client::proto::Readiness;
use vatrena_runtime::latency::LatencyStatistics;

use crate::{control::StartupWait, identity::Identity, status::Status};

/// Returns the source of every field but `has_complete_log`, which the API fills in.
pub(crate) fn create_readiness_reader(
    status: Arc<Status>,
    is_unmarked: Arc<AtomicBool>,
    identity: &Identity,
) -> Box<dyn Fn() -> Readiness + Send + Sync> {
    let (lacks_key, own_index) = (identity.lacks_key, identity.role.get_validator_index());
    let peers = Vec::from_iter(
        (identity.committee.get_voters().iter())
            .filter(|&voter| own_index.is_some_and(|own| own != voter)),
    );
    Box::new(move || {
        let control = status.control.lock().clone().unwrap_or_default();
        let links = control.links.iter().filter(|link| link.is_connected);
        let delays_us = links.clone().map(|link| get_usual_delay_us(&link.delay));
        let offsets_ms = links.filter_map(|link| link.clock_offset_ms);
        let is_connected =
            |peer| (control.links.get(usize::from(peer))).is_some_and(|link| link.is_connected);
        let faults = control.storage_faults;
        Readiness {
            has_blocked_storage: faults.is_wal_blocked || faults.is_store_blocked,
            disconnected_members: (peers.iter().filter(|&&peer| !is_connected(peer)))
                .map(|peer| peer.0.into())
                .collect(),
            has_complete_log: false,
            has_lost_data: is_unmarked.load(Relaxed)
                || control.startup_wait == Some(StartupWait::DataLost),
            lacks_key,
            max_delay_ms: delays_us.max().unwrap_or(0).div_ceil(1_000),
            max_clock_offset_ms: offsets_ms.map(i64::unsigned_abs).max().unwrap_or(0),
        }
    })
}

/// Returns the median of the recent seconds' greatest delays, which a single stall does not affect.
fn get_usual_delay_us(statistics: &LatencyStatistics) -> u64 {
    let mut maxima_us = Vec::from_iter(statistics.history.iter().map(|second| second.max_us));
    maxima_us.sort_unstable();
    let median_index = maxima_us.len().saturating_sub(1) / 2;
    maxima_us.get(median_index).copied().unwrap_or(0)
}
