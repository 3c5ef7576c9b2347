//! The upstream from which a distant follower has the bodies pushed. A fetch takes at least a round trip
//! after the header, which would make such a follower's state older than its lease allows.

use std::time::Duration;

use vatrena_flow::{PeerScores, SUBSCRIPTION_RENEWAL_INTERVAL, SUBSCRIPTION_TIMEOUT};
use vatrena_types::PeerIndex;

/// A nearer follower fetches, which spreads the load over its upstreams.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(200);
/// A follower whose state is older than this many round trips, plus the margin, first catches up.
const MAX_LAG_ROUND_TRIPS: u32 = 6;
const MAX_LAG_MARGIN: Duration = Duration::from_secs(2);
/// An upstream is judged after this many round trips, plus [`SUBSCRIPTION_TIMEOUT`]. During the first ones,
/// the earlier fetches are still answered.
const TRIAL_ROUND_TRIPS: u32 = 6;

#[derive(Debug, Clone, Copy)]
struct Trial {
    upstream: PeerIndex,
    ends_at: Duration,
    /// The batches that it has pushed first, minus those that had to be fetched.
    score: i64,
}

#[derive(Debug, Default)]
pub(crate) struct Subscription {
    trial: Option<Trial>,
    next_renewal_at: Duration,
}

impl Subscription {
    /// Returns the upstream to which to repeat the subscription now. `lag` is the age of the assembled block,
    /// relative to the newest finalized one.
    pub fn poll_renewal(
        &mut self,
        now: Duration,
        peers: &PeerScores,
        lag: Duration,
    ) -> Option<PeerIndex> {
        if now < self.next_renewal_at {
            return None;
        }
        let nearest = peers
            .iter_sources()
            .min_by_key(|&peer| peers.get_round_trip(peer))?;
        self.next_renewal_at = now + SUBSCRIPTION_RENEWAL_INTERVAL;
        let round_trip = peers.get_round_trip(nearest);
        if round_trip < MIN_ROUND_TRIP || lag > MAX_LAG_ROUND_TRIPS * round_trip + MAX_LAG_MARGIN {
            self.trial = None;
            return None;
        }
        let upstream = match self
            .trial
            .filter(|trial| peers.is_connected(trial.upstream) && peers.is_source(trial.upstream))
        {
            None => nearest,
            Some(trial) if now < trial.ends_at => return Some(trial.upstream),
            Some(trial) if trial.score >= 0 => trial.upstream,
            Some(trial) => peers
                .iter_sources()
                .min_by_key(|&peer| (peer <= trial.upstream, peer))?,
        };
        self.trial = Some(Trial {
            upstream,
            ends_at: now + TRIAL_ROUND_TRIPS * round_trip + SUBSCRIPTION_TIMEOUT,
            score: 0,
        });
        Some(upstream)
    }

    /// Records the first copy of a batch.
    pub fn record_batch(&mut self, is_subscribed: bool) {
        if let Some(trial) = &mut self.trial {
            trial.score += if is_subscribed { 1 } else { -1 };
        }
    }

    /// Returns for how long after its header a batch is expected to be pushed.
    pub fn get_arrival_time(&self, peers: &PeerScores) -> Option<Duration> {
        self.trial
            .map(|_| peers.get_median_round_trip() / 4 + MIN_ROUND_TRIP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connect_upstreams(round_trips_ms: [u64; 2]) -> PeerScores {
        let mut peers = PeerScores::new(&[true; 2]);
        for (peer, round_trip_ms) in PeerIndex::enumerate(round_trips_ms) {
            peers.set_connected(peer, true);
            peers.record_round_trip(peer, Duration::from_millis(round_trip_ms));
        }
        peers
    }

    #[test]
    fn only_a_distant_follower_that_has_caught_up_subscribes() {
        for (round_trips_ms, lag_s, expected) in [
            ([900, 20], 0, None),
            ([900, 800], 60, None),
            ([900, 800], 3, Some(PeerIndex(1))),
        ] {
            let (peers, lag) = (
                connect_upstreams(round_trips_ms),
                Duration::from_secs(lag_s),
            );
            assert_eq!(
                Subscription::default().poll_renewal(Duration::ZERO, &peers, lag),
                expected
            );
        }
    }

    #[test]
    fn an_upstream_that_pushes_a_minority_of_the_batches_is_replaced() {
        let (peers, mut subscription) = (connect_upstreams([900, 800]), Subscription::default());
        let upstreams = Vec::from_iter((0..60).map(|time_s| {
            let upstream =
                subscription.poll_renewal(Duration::from_secs(time_s), &peers, Duration::ZERO);
            subscription.record_batch(upstream == Some(PeerIndex(0)) || time_s % 3 == 0);
            upstream.unwrap()
        }));
        assert_eq!(upstreams[0], PeerIndex(1));
        assert_eq!(upstreams[12..], [PeerIndex(0); 48]);
    }
}
