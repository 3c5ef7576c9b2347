//! The times for which clients and nodes rely on a state; see `docs/freshness.md`.

use std::time::Duration;

use vatrena_types::{Genesis, Parameters};

/// Leaves time for execution and a view change on a network with a small Δ.
const MIN_STATE_AGE_LIMIT_MS: u64 = 4_000;

/// Returns the age beyond which a client accepts no answer by default.
///
/// It exceeds what a Byzantine leader can cause without being replaced. That leader dates a block
/// skew + 14Δ before a voter's clock, which is another skew behind the reader's. It delays the
/// commit by 8Δ, and the next one by 1 s + 14Δ. Certification gets the remaining 4Δ.
pub fn get_max_state_age_ms(parameters: &Parameters) -> u64 {
    let skew_ms = parameters.max_clock_skew_ms;
    skew_ms + (1_000 + skew_ms + 40 * parameters.delta_ms).max(MIN_STATE_AGE_LIMIT_MS)
}

/// Returns how long a node answers after the creation of a nonce on which a quorum has confirmed its state.
pub fn get_lease_duration(parameters: &Parameters) -> Duration {
    Duration::from_millis(get_max_state_age_ms(parameters) + parameters.max_clock_skew_ms)
}

/// Returns the time after the settlement of a revocation by which every correct node refuses the
/// credential, even one that has not executed that block. It is the lease's duration, with a margin for
/// the drift of the clocks.
pub fn get_revocation_delay(parameters: &Parameters) -> Duration {
    get_lease_duration(parameters) + Duration::from_millis(parameters.max_clock_skew_ms)
}

/// Returns [`get_revocation_delay`] for a revocation at the Unix time `time_ms`. A node that has missed a
/// change applies the parameters of its own epoch, to a state that is no newer than that epoch's end.
pub fn compute_revocation_delay(genesis: &Genesis, time_ms: u64) -> Duration {
    let remainders = genesis.iter_epochs().filter_map(|epoch| {
        let elapsed_ms = time_ms.saturating_sub(epoch.get_last_change()?.boundary.timestamp_ms);
        let delay = get_revocation_delay(&epoch.get_previous_epoch()?.parameters);
        delay.checked_sub(Duration::from_millis(elapsed_ms))
    });
    remainders.fold(get_revocation_delay(&genesis.parameters), Duration::max)
}
