//! The followers to which a node pushes new data, so that they need no round trip per block.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::PeerIndex;

/// A follower repeats its subscription this often, and it ends this long after the last repetition.
pub const SUBSCRIPTION_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
pub const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Subscribers {
    expiry_times: BTreeMap<PeerIndex, Duration>,
}

impl Subscribers {
    pub fn renew_subscription(&mut self, now: Duration, peer: PeerIndex) {
        self.expiry_times.insert(peer, now + SUBSCRIPTION_TIMEOUT);
    }

    /// Returns the peers whose subscriptions have not expired.
    pub fn list_peers(&mut self, now: Duration) -> Vec<PeerIndex> {
        self.expiry_times.retain(|_, expires_at| now < *expires_at);
        self.expiry_times.keys().copied().collect()
    }
}
