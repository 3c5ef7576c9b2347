//! Reduction of the bulk rates when control messages meet a standing queue.
//!
//! Pacing alone protects control messages only if the configured link rate is right. When the link
//! is slower, a queue builds in front of it and delays every probe of every control connection in
//! that direction. So the signal is the median over the peers, which a lying minority cannot move,
//! of each peer's minimum over an update interval, which scheduling noise does not raise.
//!
//! A queue of bulk data drains once the rate is below what the link was carrying. A delay that
//! survives such reductions has another cause, so they are undone.

use std::time::{Duration, Instant};

use crate::mesh::Mesh;
use crate::steal_time::StealMeter;

/// Leaves room for packet headers, acknowledgements and control messages.
const MAX_PERCENT: u64 = 85;
const MIN_PERCENT: u64 = 10;
/// A host that is short of CPU also delays every probe, but moderately, whereas a link's queue grows
/// until it is full. Throttled below the ledger's rate, such a host would fall behind for good. So
/// the share goes below this only after a delay of `SEVERE_DELAY_THRESHOLDS` thresholds.
const MODERATE_MIN_PERCENT: u64 = 55;
const SEVERE_DELAY_THRESHOLDS: u32 = 3;
/// A host that loses this share of its CPU time to the hypervisor sees severe delays without any queue.
const STARVED_STEAL_SHARE: f64 = 0.1;
const REDUCTION_FACTOR: f64 = 0.75;
/// Once the queue is gone, the rate resumes at this multiple of what the link carried.
const RESUMPTION_FACTOR: f64 = 0.9;
/// Reductions that must lower the delay to be kept.
const TRIAL_REDUCTION_COUNT: u32 = 3;
/// After a reduction, probes need this many updates to show its effect, plus twice the delay.
const SETTLING_UPDATE_COUNT: u32 = 2;
/// Updates without a queue after which the rate rises quickly, since the cause has probably ended.
const RECOVERY_UPDATE_COUNT: u32 = 40;
/// Updates for which a delay with another cause is ignored.
const IGNORING_UPDATE_COUNT: u32 = 480;
/// The used rate is the highest of this many update intervals.
const USAGE_WINDOW: usize = 4;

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

/// The totals of the bulk mesh.
#[derive(Clone, Copy, Debug, Default)]
pub struct BulkUsage {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Consecutive reductions.
#[derive(Clone, Copy)]
struct Trial {
    initial_percent: f64,
    /// What the link carried when the queue appeared.
    carried_percent: f64,
    reduction_count: u32,
    peak_delay: Duration,
}

/// The share of one direction: it falls quickly under a queue and rises slowly without one.
struct ShareController {
    threshold: Duration,
    percent: f64,
    used_percents: [f64; USAGE_WINDOW],
    updates_since_reduction: u32,
    /// `MIN_PERCENT` from a severe delay until the share has recovered.
    min_percent: u64,
    /// Whether even a severe delay leaves the share at `MODERATE_MIN_PERCENT`.
    keeps_moderate_share: bool,
    trial: Option<Trial>,
    /// The part of the delay that reductions did not remove.
    ignored_delay: Duration,
}

impl ShareController {
    fn new(threshold: Duration) -> Self {
        Self {
            threshold,
            percent: MAX_PERCENT as f64,
            used_percents: [0.0; USAGE_WINDOW],
            updates_since_reduction: u32::MAX,
            min_percent: MODERATE_MIN_PERCENT,
            keeps_moderate_share: false,
            trial: None,
            ignored_delay: Duration::ZERO,
        }
    }

    fn update_share(&mut self, delay: Duration, used_percent: f64) -> u64 {
        self.used_percents.rotate_right(1);
        self.used_percents[0] = used_percent;
        self.updates_since_reduction = self.updates_since_reduction.saturating_add(1);
        self.ignored_delay = match self.updates_since_reduction > IGNORING_UPDATE_COUNT {
            true => Duration::ZERO,
            false => self.ignored_delay.min(delay),
        };
        let excess = delay - self.ignored_delay;
        if !self.keeps_moderate_share && excess > SEVERE_DELAY_THRESHOLDS * self.threshold {
            self.min_percent = MIN_PERCENT;
        } else if self.keeps_moderate_share || self.percent >= MAX_PERCENT as f64 {
            self.min_percent = MODERATE_MIN_PERCENT;
        }
        let delay_updates = 2.0 * delay.div_duration_f64(BulkBackoff::UPDATE_INTERVAL);
        let settling_updates = SETTLING_UPDATE_COUNT.saturating_add(delay_updates as u32);
        if excess > self.threshold && self.updates_since_reduction > settling_updates {
            self.reduce_share(delay);
        } else if excess <= self.threshold / 2 {
            if let Some(trial) = self.trial.take() {
                self.percent = self.percent.max(RESUMPTION_FACTOR * trial.carried_percent);
            }
            let is_recovering = self.updates_since_reduction > RECOVERY_UPDATE_COUNT;
            self.percent *= if is_recovering { 1.03 } else { 1.005 };
        }
        self.percent = self
            .percent
            .clamp(self.min_percent as f64, MAX_PERCENT as f64);
        self.percent as u64
    }

    fn reduce_share(&mut self, delay: Duration) {
        self.updates_since_reduction = 0;
        let used_percent = self
            .used_percents
            .into_iter()
            .fold(0.0, f64::max)
            .min(self.percent);
        let trial = self.trial.get_or_insert(Trial {
            initial_percent: self.percent,
            carried_percent: used_percent,
            reduction_count: 0,
            peak_delay: delay,
        });
        trial.peak_delay = trial.peak_delay.max(delay);
        trial.reduction_count += 1;
        if trial.reduction_count == 1 {
            // This spares traffic that is well below the share, in case the delay is transient.
            self.percent *= REDUCTION_FACTOR;
        } else if trial.reduction_count <= TRIAL_REDUCTION_COUNT
            || trial.peak_delay - delay >= self.threshold
        {
            self.percent = REDUCTION_FACTOR * used_percent;
        } else {
            (self.percent, self.ignored_delay) = (trial.initial_percent, delay);
            self.trial = None;
        }
    }
}

/// Derives the [`BulkShares`] from the probes of the control mesh.
pub struct BulkBackoff {
    link_mbit_s: u64,
    last_update: (Instant, BulkUsage),
    steal: StealMeter,
    egress: ShareController,
    ingress: ShareController,
}

impl BulkBackoff {
    /// The period at which [`BulkBackoff::update_shares`] expects to be called.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

    /// Backs off when a standing queue exceeds half of `delta`.
    pub fn new(delta: Duration, link_mbit_s: u64) -> Self {
        Self {
            link_mbit_s,
            last_update: (Instant::now(), BulkUsage::default()),
            steal: StealMeter::start(),
            egress: ShareController::new(delta / 2),
            ingress: ShareController::new(delta / 2),
        }
    }

    pub fn update_shares(&mut self, control_mesh: &mut Mesh, usage: BulkUsage) -> BulkShares {
        // Without a validator to spare, the whole network runs at this one's rate.
        let validator_count = control_mesh.get_peer_count();
        let connected_count = (0..validator_count)
            .filter(|&peer| control_mesh.is_connected(peer))
            .count();
        let keeps_moderate_share =
            self.steal.get_share() > STARVED_STEAL_SHARE || connected_count <= validator_count / 2;
        self.egress.keeps_moderate_share = keeps_moderate_share;
        self.ingress.keeps_moderate_share = keeps_moderate_share;
        let (outbound, inbound) = (0..control_mesh.get_peer_count())
            .filter_map(|peer| control_mesh.take_queueing_delay(peer))
            .map(|delay| (delay.outbound, delay.inbound))
            .unzip();
        let (updated_at, previous) =
            std::mem::replace(&mut self.last_update, (Instant::now(), usage));
        let capacity_bytes =
            updated_at.elapsed().as_secs_f64() * self.link_mbit_s as f64 * 1e6 / 8.0;
        let get_percent = |total: u64, previous_total| {
            100.0 * total.saturating_sub(previous_total) as f64 / capacity_bytes
        };
        let sent_percent = get_percent(usage.sent_bytes, previous.sent_bytes);
        let received_percent = get_percent(usage.received_bytes, previous.received_bytes);
        BulkShares {
            egress_percent: self
                .egress
                .update_share(find_lower_median(outbound), sent_percent),
            ingress_percent: self
                .ingress
                .update_share(find_lower_median(inbound), received_percent),
        }
    }
}

fn find_lower_median(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable();
    delays
        .get(delays.len().saturating_sub(1) / 2)
        .copied()
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const THRESHOLD: Duration = Duration::from_millis(25);

    #[test]
    fn half_of_the_peers_cannot_raise_the_signal() {
        let find_median = |delays_ms: &[u64]| {
            find_lower_median(
                delays_ms
                    .iter()
                    .copied()
                    .map(Duration::from_millis)
                    .collect(),
            )
            .as_millis()
        };
        assert_eq!(
            [
                find_median(&[]),
                find_median(&[900, 1, 900, 1]),
                find_median(&[0, 20, 20])
            ],
            [0, 1, 20]
        );
    }

    #[test]
    fn share_stays_near_the_capacity_of_a_slower_link() {
        let (mut controller, capacity_percent) = (ShareController::new(THRESHOLD), 30.0);
        let (mut percent, mut queue_ms) = (MAX_PERCENT as f64, 0.0_f64);
        for update in 0..1_000 {
            queue_ms = (queue_ms + 250.0 * (percent / capacity_percent - 1.0)).clamp(0.0, 200.0);
            let delay = Duration::from_secs_f64(queue_ms / 1e3);
            percent = controller.update_share(delay, percent.min(capacity_percent)) as f64;
            assert!(
                update < 12 || (queue_ms < 50.0 && percent > 15.0),
                "update {update}: {queue_ms} ms at {percent}%"
            );
        }
    }

    #[test]
    fn reductions_that_do_not_lower_the_delay_are_undone() {
        // Only the severe delay takes the share below `MODERATE_MIN_PERCENT`.
        for (delay_ms, keeps_moderate_share, expected_percents) in [
            (40, false, [63, 55, 55]),
            (100, true, [63, 55, 55]),
            (100, false, [63, 30, 22]),
        ] {
            let mut controller = ShareController {
                keeps_moderate_share,
                ..ShareController::new(THRESHOLD)
            };
            let mut update_share =
                |delay_ms| controller.update_share(Duration::from_millis(delay_ms), 40.0);
            let percents: Vec<_> = (0..400).map(|_| update_share(delay_ms)).collect();
            assert_eq!([percents[0], percents[3], percents[6]], expected_percents);
            assert!(percents[10..].iter().all(|&percent| percent == MAX_PERCENT));
            assert_eq!(update_share(delay_ms + 40), 63);
        }
    }
}
