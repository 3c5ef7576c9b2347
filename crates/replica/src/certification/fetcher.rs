//! When to ask which peers for missing certificates. It performs no IO.
//!
//! For the lowest missing height, one peer is asked at a time, in rotation. Each attempt that leaves
//! that height missing asks four times as many, because after a crash of all validators no certificate
//! exists, and the missing signatures come from q different peers. During catch-up the later heights
//! are requested from further peers at once, so that its rate does not depend on the round trip.

use std::time::Duration;

use vatrena_flow::{Outcome, RequestTracker};
use vatrena_types::{Height, PeerIndex};

use super::messages::MAX_RESPONSE_BLOCKS;
use crate::{routing::PeerEvent, sources::Sources};

/// Added to a peer's response timeout to give the time after which it may be asked again.
const EXPIRY_MARGIN: Duration = Duration::from_secs(5);
const FANOUT_FACTOR: usize = 4;
const MIN_REQUEST_BLOCKS: u16 = 8;
/// The rotation skips a source that costs this many times the cheapest idle one.
const MAX_COST_RATIO: f64 = 4.0;

/// The lowest height whose certificates are missing.
#[derive(Debug, Clone, Copy)]
pub struct MissingHeight {
    pub height: Height,
    /// How long to wait for signatures on the control plane before the first attempt.
    pub initial_delay: Duration,
    /// The certificates up to this height are missing too, and old enough for peers to have them.
    pub prefetch_height: Height,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeightRange {
    pub first_height: Height,
    pub block_count: u16,
}

impl HeightRange {
    pub fn get_end_height(&self) -> Height {
        self.first_height + u64::from(self.block_count)
    }
}

struct Target {
    height: Height,
    missing_since: Duration,
    /// `None` before the first attempt.
    next_attempt_at: Option<Duration>,
    fanout: usize,
}

pub struct Fetcher {
    pub(super) table: Sources,
    /// At most one per peer, with the time at which it was sent.
    requests: RequestTracker<(HeightRange, Duration)>,
    last_peer: PeerIndex,
    /// The pause after an answer that left the same height missing.
    retry_delay: Duration,
    target: Option<Target>,
    /// The lowest height that has never been requested.
    next_prefetch_height: Height,
}

impl Fetcher {
    /// `rotation` spreads the first requests of different nodes over the sources.
    pub fn new(sources: &[bool], rotation: usize, retry_delay: Duration) -> Self {
        Self {
            table: Sources::new(sources),
            requests: RequestTracker::new(sources.len()),
            last_peer: PeerIndex(rotation),
            retry_delay,
            target: None,
            next_prefetch_height: Height(0),
        }
    }

    /// Replaces those arguments of [`Self::new`].
    pub fn set_sources(&mut self, sources: &[bool], retry_delay: Duration) {
        self.table.set_sources(sources);
        self.requests.set_peer_count(sources.len());
        self.retry_delay = retry_delay;
    }

    pub fn handle_event(&mut self, now: Duration, event: &PeerEvent) {
        self.table.handle_event(now, event);
        if let &(PeerEvent::Connected(peer) | PeerEvent::Disconnected(peer)) = event {
            self.requests.remove_peer(peer);
        }
    }

    /// Returns the range for which `peer` owed an answer. Any other answer must be ignored, which
    /// bounds the signature checks that a peer can cause.
    pub fn accept_response(&mut self, peer: PeerIndex, now: Duration) -> Option<HeightRange> {
        let (range, sent_at) = self.requests.remove_peer(peer).pop()?;
        self.table.record_answer_time(peer, now - sent_at);
        if let Some(target) = &mut self.target
            && let Some(next_attempt_at) = &mut target.next_attempt_at
            && range.first_height <= target.height
        {
            *next_attempt_at = (now + self.retry_delay).min(*next_attempt_at);
        }
        Some(range)
    }

    /// Returns the requests to send now.
    pub fn poll_requests(
        &mut self,
        missing: Option<MissingHeight>,
        now: Duration,
    ) -> Vec<(PeerIndex, HeightRange)> {
        while let Some((peer, _)) = self.requests.pop_expired(now) {
            self.table.record_outcome(now, peer, Outcome::TimedOut);
        }
        (self.target)
            .take_if(|target| missing.is_none_or(|missing| missing.height != target.height));
        let Some(missing) = missing else {
            return Vec::new();
        };
        let mut requests = self.poll_attempt(missing, now);
        self.next_prefetch_height = self.next_prefetch_height.max(missing.height);
        while self.next_prefetch_height <= missing.prefetch_height {
            let range = HeightRange {
                first_height: self.next_prefetch_height,
                block_count: MAX_RESPONSE_BLOCKS,
            };
            let Some(request) = self.request_range(now, range, MAX_COST_RATIO) else {
                break;
            };
            requests.push(request);
        }
        requests
    }

    /// Returns the requests for the lowest missing height.
    fn poll_attempt(
        &mut self,
        missing: MissingHeight,
        now: Duration,
    ) -> Vec<(PeerIndex, HeightRange)> {
        let (height, scores) = (missing.height, self.table.get_scores());
        let hedge_delay = 2 * scores.get_median_round_trip() + self.table.get_hedge_margin();
        let source_count = scores.iter_sources().count();
        let target = self.target.get_or_insert_with(|| {
            let pending = scores
                .iter_sources()
                .flat_map(|peer| self.requests.iter_keys(peer));
            let covering = pending.filter(|(range, _)| {
                (range.first_height..range.get_end_height()).contains(&height)
            });
            Target {
                height,
                missing_since: now,
                next_attempt_at: covering.map(|(_, sent_at)| sent_at + hedge_delay).max(),
                fanout: 1,
            }
        });
        let due_at = target
            .next_attempt_at
            .unwrap_or(target.missing_since + missing.initial_delay);
        if now < due_at || source_count == 0 {
            return Vec::new();
        }
        let fanout = target.fanout;
        target.fanout = (fanout * FANOUT_FACTOR).min(source_count);
        target.next_attempt_at = Some(now + hedge_delay);
        let range = HeightRange {
            first_height: height,
            block_count: ((usize::from(MAX_RESPONSE_BLOCKS) / fanout) as u16)
                .max(MIN_REQUEST_BLOCKS),
        };
        let max_cost_ratio = if fanout >= source_count {
            f64::INFINITY
        } else {
            MAX_COST_RATIO
        };
        (0..fanout)
            .map_while(|_| self.request_range(now, range, max_cost_ratio))
            .collect()
    }

    /// Assigns `range` to the next idle source in the rotation.
    fn request_range(
        &mut self,
        now: Duration,
        range: HeightRange,
        max_cost_ratio: f64,
    ) -> Option<(PeerIndex, HeightRange)> {
        let scores = self.table.get_scores();
        let iter_idle = || {
            scores
                .iter_sources()
                .filter(|&peer| self.requests.get_peer_weight(peer) == 0)
        };
        let min_cost = iter_idle()
            .map(|peer| scores.get_cost(now, peer))
            .reduce(f64::min)?;
        let peer = iter_idle()
            .filter(|&peer| scores.get_cost(now, peer) <= max_cost_ratio * min_cost)
            .min_by_key(|&peer| (peer <= self.last_peer, peer))?;
        let deadline = now + scores.get_response_timeout(peer) + EXPIRY_MARGIN;
        self.requests.add_request(peer, (range, now), deadline, 1);
        self.last_peer = peer;
        self.next_prefetch_height = self.next_prefetch_height.max(range.get_end_height());
        Some((peer, range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETRY_DELAY: Duration = Duration::from_millis(100);
    /// With the initial estimate of the round trip.
    const HEDGE_DELAY: Duration = Duration::from_millis(300);

    fn create_fetcher(source_count: usize) -> Fetcher {
        let mut fetcher = Fetcher::new(&vec![true; source_count], 0, RETRY_DELAY);
        for peer in 0..source_count {
            fetcher.handle_event(Duration::ZERO, &PeerEvent::Connected(PeerIndex(peer)));
        }
        fetcher
    }

    fn create_missing(height: Height, prefetch_height: Height) -> MissingHeight {
        MissingHeight {
            height,
            initial_delay: Duration::ZERO,
            prefetch_height,
        }
    }

    fn poll_peers(fetcher: &mut Fetcher, height: Height, now: Duration) -> Vec<PeerIndex> {
        let requests = fetcher.poll_requests(Some(create_missing(height, Height(0))), now);
        requests.into_iter().map(|(peer, _)| peer).collect()
    }

    #[test]
    fn waits_for_the_initial_delay_of_each_height() {
        let mut fetcher = create_fetcher(4);
        let mut is_due = |height, elapsed_ms| {
            let initial_delay = Duration::from_millis(200);
            let missing = MissingHeight {
                initial_delay,
                ..create_missing(height, Height(0))
            };
            !fetcher
                .poll_requests(Some(missing), Duration::from_millis(elapsed_ms))
                .is_empty()
        };
        assert_eq!(
            [
                is_due(Height(1), 0),
                is_due(Height(2), 150),
                is_due(Height(2), 300),
                is_due(Height(2), 350)
            ],
            [false, false, false, true]
        );
    }

    #[test]
    fn widens_without_progress_and_narrows_with_it() {
        let mut fetcher = create_fetcher(10);
        fetcher.handle_event(Duration::ZERO, &PeerEvent::Disconnected(PeerIndex(2)));
        assert_eq!(poll_peers(&mut fetcher, Height(1), Duration::ZERO), [1]);
        assert!(poll_peers(&mut fetcher, Height(1), RETRY_DELAY).is_empty());
        assert_eq!(
            poll_peers(&mut fetcher, Height(1), HEDGE_DELAY),
            [3, 4, 5, 6]
        );
        assert_eq!(
            poll_peers(&mut fetcher, Height(1), 2 * HEDGE_DELAY),
            [7, 8, 9, 0]
        );
        assert!(
            fetcher
                .accept_response(PeerIndex(8), 2 * HEDGE_DELAY)
                .is_some()
        );
        assert!(
            fetcher
                .accept_response(PeerIndex(8), 2 * HEDGE_DELAY)
                .is_none()
        );
        assert_eq!(poll_peers(&mut fetcher, Height(129), 2 * HEDGE_DELAY), [8]);
    }

    #[test]
    fn catch_up_requests_each_range_once_and_avoids_a_penalized_source() {
        let mut fetcher = create_fetcher(10);
        fetcher
            .table
            .record_outcome(Duration::ZERO, PeerIndex(2), Outcome::Invalid);
        let requests =
            fetcher.poll_requests(Some(create_missing(Height(1), Height(300))), Duration::ZERO);
        let starts: Vec<_> = requests
            .iter()
            .map(|(peer, range)| (*peer, range.first_height))
            .collect();
        assert_eq!(
            starts,
            [
                (PeerIndex(1), Height(1)),
                (PeerIndex(3), Height(129)),
                (PeerIndex(4), Height(257))
            ]
        );
        fetcher.accept_response(PeerIndex(1), RETRY_DELAY);
        assert_eq!(
            fetcher.poll_requests(Some(create_missing(Height(129), Height(300))), RETRY_DELAY),
            []
        );
    }
}
