//! A follower's subscriptions to the certificates of its upstreams. The fetcher only repairs losses.

use std::{collections::BTreeMap, time::Duration};

use vatrena_flow::SUBSCRIPTION_RENEWAL_INTERVAL;
use vatrena_types::{Height, PeerIndex};

/// A push is ignored for this long after an invalid one, which may only be of a later epoch.
const INVALID_PUSH_BACKOFF: Duration = Duration::from_secs(1);
/// A push is expected for this many blocks after the last pushed one.
const MAX_EXPECTED_BLOCK_COUNT: u64 = 32;

#[derive(Default)]
pub struct Subscription {
    next_renewal_at: Duration,
    pushed_height: Option<Height>,
    ignored_until: BTreeMap<PeerIndex, Duration>,
}

impl Subscription {
    /// Returns whether to repeat the subscriptions now.
    pub fn poll_renewal(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_renewal_at;
        if is_due {
            self.next_renewal_at = now + SUBSCRIPTION_RENEWAL_INTERVAL;
        }
        is_due
    }

    pub fn admits_push(&self, now: Duration, peer: PeerIndex) -> bool {
        self.ignored_until
            .get(&peer)
            .is_none_or(|&time| now >= time)
    }

    pub fn record_invalid_push(&mut self, now: Duration, peer: PeerIndex) {
        self.ignored_until.insert(peer, now + INVALID_PUSH_BACKOFF);
    }

    /// The certificates at `height` have been verified.
    pub fn record_push(&mut self, height: Height) {
        self.pushed_height = self.pushed_height.max(Some(height));
    }

    pub fn expects_push(&self, height: Height) -> bool {
        self.pushed_height
            .is_some_and(|pushed| pushed < height && height <= pushed + MAX_EXPECTED_BLOCK_COUNT)
    }
}
