//! Reduction of the bulk rates when control messages meet a standing queue.
//!
//! Pacing alone protects control messages only if the configured link rate is right. When the link
//! is slower, or shared with other traffic, a queue builds in front of it and delays every control
//! connection in that direction. The signal is therefore the median over the peers, which neither
//! one slow peer nor a lying minority can move.

use std::time::Duration;

use crate::mesh::Mesh;

/// Leaves room for packet headers, acknowledgements and control messages.
const MAX_PERCENT: u64 = 85;
const MIN_PERCENT: u64 = 10;
/// After a reduction, probes need this many updates to show its effect.
const SETTLING_UPDATE_COUNT: u32 = 2;
/// Updates without a queue after which the rate rises quickly, since the cause has probably ended.
const RECOVERY_UPDATE_COUNT: u32 = 40;

/// The shares of the configured link rate that the bulk plane may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulkShares {
    pub egress_percent: u64,
    pub ingress_percent: u64,
}

impl Default for BulkShares {
    fn default() -> Self {
        Self {
            egress_percent: MAX_PERCENT,
            ingress_percent: MAX_PERCENT,
        }
    }
}

impl BulkShares {
    /// Sets the egress and ingress rates of `bulk_mesh` for a link of `link_mbit_s` each way.
    pub fn apply_to(self, bulk_mesh: &mut Mesh, link_mbit_s: u64) {
        let get_rate = |percent| Some(link_mbit_s * (1_000_000 / 8 / 100) * percent);
        bulk_mesh.set_egress_rate(get_rate(self.egress_percent));
        bulk_mesh.set_ingress_rate(get_rate(self.ingress_percent));
    }
}

/// The share of one direction: it falls quickly under a queue and rises slowly without one.
struct ShareController {
    percent: f64,
    updates_since_reduction: u32,
}

impl ShareController {
    fn new() -> Self {
        Self {
            percent: MAX_PERCENT as f64,
            updates_since_reduction: u32::MAX,
        }
    }

    fn update_share(&mut self, mut delays: Vec<Duration>, threshold: Duration) -> u64 {
        delays.sort_unstable();
        let lower_median = delays
            .get(delays.len().saturating_sub(1) / 4)
            .copied()
            .unwrap_or_default();
        self.updates_since_reduction = self.updates_since_reduction.saturating_add(1);
        if lower_median > threshold && self.updates_since_reduction > SETTLING_UPDATE_COUNT {
            self.percent *= 0.75;
            self.updates_since_reduction = 0;
        } else if lower_median <= threshold / 2 {
            let is_recovering = self.updates_since_reduction > RECOVERY_UPDATE_COUNT;
            self.percent *= if is_recovering { 1.03 } else { 1.005 };
        }
        self.percent = self.percent.clamp(MIN_PERCENT as f64, MAX_PERCENT as f64);
        self.percent as u64
    }
}

/// Derives the [`BulkShares`] from the probes of the control mesh.
pub struct BulkBackoff {
    threshold: Duration,
    egress: ShareController,
    ingress: ShareController,
}

impl BulkBackoff {
    /// The period at which [`BulkBackoff::update_shares`] expects to be called.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

    /// Backs off when the queueing delay exceeds half of `delta`.
    pub fn new(delta: Duration) -> Self {
        Self {
            threshold: delta / 2,
            egress: ShareController::new(),
            ingress: ShareController::new(),
        }
    }

    pub fn update_shares(&mut self, control_mesh: &mut Mesh) -> BulkShares {
        let (outbound, inbound) = (0..control_mesh.get_peer_count())
            .filter_map(|peer| control_mesh.take_queueing_delay(peer))
            .map(|delay| (delay.outbound, delay.inbound))
            .unzip();
        BulkShares {
            egress_percent: self.egress.update_share(outbound, self.threshold),
            ingress_percent: self.ingress.update_share(inbound, self.threshold),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_updates(controller: &mut ShareController, delays_ms: &[u64], update_count: u32) -> u64 {
        let delays: Vec<_> = delays_ms
            .iter()
            .copied()
            .map(Duration::from_millis)
            .collect();
        let threshold = Duration::from_millis(12);
        (0..update_count).fold(0, |_, _| controller.update_share(delays.clone(), threshold))
    }

    #[test]
    fn only_a_majority_of_delayed_peers_reduces_the_share() {
        let mut controller = ShareController::new();
        assert_eq!(run_updates(&mut controller, &[], 10), MAX_PERCENT);
        assert_eq!(
            run_updates(&mut controller, &[900, 900, 1, 1], 10),
            MAX_PERCENT
        );
        assert_eq!(run_updates(&mut controller, &[0, 20, 20], 100), MIN_PERCENT);
        assert_eq!(run_updates(&mut controller, &[1, 1, 1], 120), MAX_PERCENT);
    }
}
