//! Control of the bulk rates by the queueing delay of control messages.
//!
//! Pacing protects control messages only if the configured link rate is right. On a slower link a
//! queue builds, which delays the probes of every control connection in that direction. Each
//! direction has one limit per [`Priority`](crate::Priority), which covers that priority and all
//! lower ones. A lower priority has a lower target delay, so it yields first. The total includes the
//! clients, each of whose classes has a further limit.

mod delay_shape;
mod limit;
mod signal;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::limit::{
    CLIENT_TUNINGS, INGRESS_TUNINGS, Limit, MAX_SHARE, MIN_BACKGROUND_RATIO, TUNINGS,
};
pub use self::signal::{DelaySample, QueueingDelay};
use crate::frame::PRIORITY_COUNT;
use crate::link_budget::{ClientClass, Direction};
use crate::mesh::Mesh;
use crate::pacer::Rates;
use crate::usage::BulkUsage;

/// The shares of the configured link rate that the bulk plane and the clients may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulkShares {
    /// For all priorities and the clients together.
    pub egress_percent: u64,
    pub ingress_percent: u64,
    /// For repair and catch-up together, and for catch-up alone.
    pub background_egress_percents: [u64; PRIORITY_COUNT - 1],
    pub background_ingress_percents: [u64; PRIORITY_COUNT - 1],
    /// In thousandths, indexed by [`Direction`] and [`ClientClass`].
    pub client_permilles: [[u64; ClientClass::COUNT]; 2],
}

impl Default for BulkShares {
    fn default() -> Self {
        Self::from_shares(
            [MAX_SHARE; PRIORITY_COUNT],
            [MAX_SHARE; PRIORITY_COUNT],
            [[MAX_SHARE; ClientClass::COUNT]; 2],
        )
    }
}

impl BulkShares {
    fn from_shares(
        egress: [f64; PRIORITY_COUNT],
        ingress: [f64; PRIORITY_COUNT],
        clients: [[f64; ClientClass::COUNT]; 2],
    ) -> Self {
        let [
            [egress_percent, background_egress_percents @ ..],
            [ingress_percent, background_ingress_percents @ ..],
        ] = [egress, ingress].map(|shares| shares.map(|share| (100.0 * share).round() as u64));
        Self {
            egress_percent,
            ingress_percent,
            background_egress_percents,
            background_ingress_percents,
            client_permilles: clients
                .map(|shares| shares.map(|share| (1e3 * share).round() as u64)),
        }
    }

    /// Sets the egress and ingress rates of `bulk_mesh` and of its clients, for a link of `link_mbit_s` each way.
    pub fn apply_to(self, bulk_mesh: &mut Mesh, link_mbit_s: u64) {
        let get_rates = |total, [repair, catch_up]: [u64; 2]| -> Rates {
            [total, repair, catch_up].map(|percent| Some(link_mbit_s * 1_250 * percent))
        };
        bulk_mesh.set_egress_rates(get_rates(
            self.egress_percent,
            self.background_egress_percents,
        ));
        bulk_mesh.set_ingress_rates(get_rates(
            self.ingress_percent,
            self.background_ingress_percents,
        ));
        for (direction, percent) in [
            (Direction::Egress, self.egress_percent),
            (Direction::Ingress, self.ingress_percent),
        ] {
            let client_rates = self.client_permilles[direction as usize]
                .map(|permille| link_mbit_s * 125 * permille);
            (bulk_mesh.get_link_budget()).set_rates(
                direction,
                link_mbit_s * 1_250 * percent,
                client_rates,
            );
        }
    }
}

/// Derives the [`BulkShares`] from the probes of the control mesh. It performs no IO.
pub struct RateController {
    link_bytes_per_second: f64,
    previous_usage: BulkUsage,
    egress: [Limit; PRIORITY_COUNT],
    ingress: [Limit; PRIORITY_COUNT],
    /// Indexed by [`Direction`] and [`ClientClass`].
    clients: [[Limit; ClientClass::COUNT]; 2],
}

impl RateController {
    /// The period at which [`RateController::update_shares`] expects to be called.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

    pub fn new(link_mbit_s: u64) -> Self {
        Self {
            link_bytes_per_second: link_mbit_s as f64 * 1e6 / 8.0,
            previous_usage: BulkUsage::default(),
            egress: TUNINGS.map(Limit::new),
            ingress: INGRESS_TUNINGS.map(Limit::new),
            clients: [(); 2].map(|()| CLIENT_TUNINGS.map(Limit::new)),
        }
    }

    /// `elapsed` is the time since the previous call, and `samples` has one entry per validator, as
    /// [`Mesh::take_delay_samples`] returns them. A change may replace `delta` between two calls.
    pub fn update_shares(
        &mut self,
        delta: Duration,
        elapsed: Duration,
        samples: &[Option<DelaySample>],
        usage: BulkUsage,
    ) -> BulkShares {
        let limits = self.egress.iter_mut().chain(&mut self.ingress);
        (limits.chain(self.clients.iter_mut().flatten())).for_each(|limit| limit.set_delta(delta));
        let delay = signal::estimate_own_delay(samples);
        let previous = std::mem::replace(&mut self.previous_usage, usage);
        let link_bytes =
            elapsed.max(Self::UPDATE_INTERVAL).as_secs_f64() * self.link_bytes_per_second;
        let client_shares = [Direction::Egress, Direction::Ingress].map(|direction| {
            let [previous, current] =
                [previous, usage].map(|usage| usage.client_bytes[direction as usize]);
            compute_used_shares(previous, current, link_bytes)
        });
        let mut sent_shares =
            compute_used_shares(previous.sent_bytes, usage.sent_bytes, link_bytes);
        let mut received_shares =
            compute_used_shares(previous.received_bytes, usage.received_bytes, link_bytes);
        let [client_sent_shares, client_received_shares] = client_shares;
        sent_shares[0] += client_sent_shares.iter().sum::<f64>();
        received_shares[0] += client_received_shares.iter().sum::<f64>();
        let [client_egress, client_ingress] = &mut self.clients;
        let shares = BulkShares::from_shares(
            update_peer_limits(&mut self.egress, delay.outbound, sent_shares),
            update_peer_limits(&mut self.ingress, delay.inbound, received_shares),
            [
                update_client_limits(
                    client_egress,
                    delay.outbound,
                    client_sent_shares,
                    sent_shares[0],
                ),
                update_client_limits(
                    client_ingress,
                    delay.inbound,
                    client_received_shares,
                    received_shares[0],
                ),
            ],
        );
        tracing::debug!(?delay, ?shares, ?usage, "updated the bulk rates");
        shares
    }
}

fn compute_used_shares<const N: usize>(
    previous_bytes: [u64; N],
    current_bytes: [u64; N],
    link_bytes: f64,
) -> [f64; N] {
    std::array::from_fn(|index| (current_bytes[index] - previous_bytes[index]) as f64 / link_bytes)
}

/// Each of `used_shares` includes the lower priorities.
fn update_peer_limits(
    limits: &mut [Limit; PRIORITY_COUNT],
    delay: Duration,
    used_shares: [f64; PRIORITY_COUNT],
) -> [f64; PRIORITY_COUNT] {
    let live_share = used_shares[0] - used_shares[1];
    std::array::from_fn(|index| {
        // Repair and catch-up share their lowest limit.
        let repair_share = used_shares[index.min(1)] - used_shares[index];
        let other_share = (live_share - repair_share / MIN_BACKGROUND_RATIO).max(0.0);
        limits[index].update_share(delay, used_shares[index], other_share)
    })
}

fn update_client_limits<const N: usize>(
    limits: &mut [Limit; N],
    delay: Duration,
    used_shares: [f64; N],
    total_share: f64,
) -> [f64; N] {
    std::array::from_fn(|index| {
        let used_share = used_shares[index];
        limits[index].update_share(delay, used_share, total_share - used_share)
    })
}
