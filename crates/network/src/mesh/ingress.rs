//! Periodic division of the ingress rate into grants.

use std::time::{Duration, Instant};

use super::Mesh;
use crate::grant::allocate_grants;

const GRANT_INTERVAL: Duration = Duration::from_millis(90);

impl Mesh {
    /// Asks the peers to keep the sum of their output to this mesh below a rate, or removes the
    /// limit. Peers cooperate; [`Mesh::set_receive_limit`] restrains one that does not.
    pub fn set_ingress_rate(&mut self, bytes_per_second: Option<u64>) {
        self.shared.config.ingress_bytes_per_second = bytes_per_second;
    }

    /// Returns the grant of a new connection, which lasts until the next update.
    pub(super) fn get_initial_grant(&self) -> Option<f64> {
        let total_rate = self.shared.config.ingress_bytes_per_second?;
        Some(total_rate as f64 / self.peers.len() as f64)
    }

    pub(super) fn update_grants(&mut self, now: Instant) {
        let elapsed = now - self.grants_updated_at;
        if elapsed < GRANT_INTERVAL {
            return;
        }
        self.grants_updated_at = now;
        let connections = self
            .peers
            .iter_mut()
            .filter_map(|peer| peer.connection.as_mut());
        let (demands, grants): (Vec<_>, Vec<_>) = connections
            .map(|connection| {
                let received_bytes = connection.receiver.received_bytes;
                let grant = &mut connection.issued_grant;
                (grant.measure_demand(received_bytes, elapsed), grant)
            })
            .unzip();
        let total_rate = self.shared.config.ingress_bytes_per_second;
        let rates = total_rate.map(|total_rate| allocate_grants(total_rate as f64, &demands));
        for (index, grant) in grants.into_iter().enumerate() {
            grant.set_rate(rates.as_ref().map(|rates| rates[index]));
        }
    }
}
