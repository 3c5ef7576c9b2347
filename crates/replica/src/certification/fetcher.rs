//! When to ask which peers for missing certificates. It performs no IO.
//!
//! One peer is asked at a time, in rotation. Each attempt that leaves the same height missing asks four
//! times as many, because after a crash of all validators no certificate exists, and the missing
//! signatures come from q different peers.

use std::time::Duration;

use super::messages::MAX_RESPONSE_BLOCKS;
use crate::PeerIndex;

/// How long an attempt waits for its answers before more peers are asked.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// After this long without an answer, the same peer may be asked again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const FANOUT_FACTOR: usize = 4;
const MIN_REQUEST_BLOCKS: u16 = 8;

/// The lowest height whose certificates are missing.
#[derive(Debug, Clone, Copy)]
pub struct MissingHeight {
    pub height: u64,
    /// How long to wait for signatures on the control plane before the first attempt.
    pub initial_delay: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Attempt {
    pub peers: Vec<PeerIndex>,
    pub first_height: u64,
    pub block_count: u16,
}

struct Source {
    peer: PeerIndex,
    is_connected: bool,
    /// Set while a request is unanswered.
    requested_at: Option<Duration>,
}

struct Target {
    height: u64,
    missing_since: Duration,
    /// `None` before the first attempt.
    next_attempt_at: Option<Duration>,
    fanout: usize,
}

pub struct Fetcher {
    sources: Vec<Source>,
    next_source_index: usize,
    /// The pause after an answer that left the same height missing.
    retry_delay: Duration,
    target: Option<Target>,
}

impl Fetcher {
    /// `rotation` spreads the first requests of different nodes over the sources.
    pub fn new(
        sources: impl Iterator<Item = PeerIndex>,
        rotation: usize,
        retry_delay: Duration,
    ) -> Self {
        // A connection event can be lost in a full queue, so a source counts as connected until told otherwise.
        let sources = sources.map(|peer| Source {
            peer,
            is_connected: true,
            requested_at: None,
        });
        Self {
            sources: sources.collect(),
            next_source_index: rotation,
            retry_delay,
            target: None,
        }
    }

    pub fn set_connected(&mut self, peer: PeerIndex, is_connected: bool) {
        if let Some(source) = self.sources.iter_mut().find(|source| source.peer == peer) {
            (source.is_connected, source.requested_at) = (is_connected, None);
        }
    }

    /// Returns whether `peer` owed an answer. Any other answer must be ignored, which bounds the
    /// signature checks that a peer can cause.
    pub fn accept_response(&mut self, peer: PeerIndex, now: Duration) -> bool {
        let source = self.sources.iter_mut().find(|source| source.peer == peer);
        let was_requested = source.is_some_and(|source| source.requested_at.take().is_some());
        if was_requested
            && let Some(Target {
                next_attempt_at: Some(next_attempt_at),
                ..
            }) = &mut self.target
        {
            *next_attempt_at = (now + self.retry_delay).min(*next_attempt_at);
        }
        was_requested
    }

    /// Returns the requests to send now.
    pub fn poll_attempt(
        &mut self,
        missing: Option<MissingHeight>,
        now: Duration,
    ) -> Option<Attempt> {
        self.target
            .take_if(|target| missing.is_none_or(|missing| missing.height != target.height));
        let MissingHeight {
            height,
            initial_delay,
        } = missing?;
        let target = self.target.get_or_insert(Target {
            height,
            missing_since: now,
            next_attempt_at: None,
            fanout: 1,
        });
        if now
            < target
                .next_attempt_at
                .unwrap_or(target.missing_since + initial_delay)
        {
            return None;
        }
        let fanout = target.fanout;
        target.fanout = (fanout * FANOUT_FACTOR).min(self.sources.len().max(1));
        target.next_attempt_at = Some(now + HEDGE_DELAY);
        Some(Attempt {
            peers: self.select_peers(fanout, now),
            first_height: height,
            block_count: ((usize::from(MAX_RESPONSE_BLOCKS) / fanout) as u16)
                .max(MIN_REQUEST_BLOCKS),
        })
    }

    fn select_peers(&mut self, fanout: usize, now: Duration) -> Vec<PeerIndex> {
        let (source_count, mut peers) = (self.sources.len(), Vec::new());
        for _ in 0..source_count {
            self.next_source_index = (self.next_source_index + 1) % source_count;
            let source = &mut self.sources[self.next_source_index];
            let is_idle = source
                .requested_at
                .is_none_or(|requested_at| now >= requested_at + REQUEST_TIMEOUT);
            // The last attempt asks every source, so a lost connection event cannot exclude one forever.
            if is_idle && (source.is_connected || fanout == source_count) {
                source.requested_at = Some(now);
                peers.push(source.peer);
                if peers.len() == fanout {
                    break;
                }
            }
        }
        peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETRY_DELAY: Duration = Duration::from_millis(100);

    fn poll_peers(fetcher: &mut Fetcher, height: u64, now: Duration) -> Vec<PeerIndex> {
        let missing = MissingHeight {
            height,
            initial_delay: Duration::ZERO,
        };
        fetcher
            .poll_attempt(Some(missing), now)
            .map_or_else(Vec::new, |attempt| attempt.peers)
    }

    #[test]
    fn waits_for_the_initial_delay_of_each_height() {
        let (mut fetcher, start) = (Fetcher::new(0..4, 0, RETRY_DELAY), Duration::ZERO);
        let mut is_due = |height, elapsed_ms| {
            let missing = MissingHeight {
                height,
                initial_delay: Duration::from_millis(200),
            };
            fetcher
                .poll_attempt(Some(missing), start + Duration::from_millis(elapsed_ms))
                .is_some()
        };
        assert_eq!(
            [is_due(1, 0), is_due(2, 150), is_due(2, 300), is_due(2, 350)],
            [false, false, false, true]
        );
    }

    #[test]
    fn widens_without_progress_and_narrows_with_it() {
        let (mut fetcher, start) = (Fetcher::new(0..10, 0, RETRY_DELAY), Duration::ZERO);
        fetcher.set_connected(2, false);
        assert_eq!(poll_peers(&mut fetcher, 1, start), [1]);
        assert!(poll_peers(&mut fetcher, 1, start + RETRY_DELAY).is_empty());
        assert_eq!(
            poll_peers(&mut fetcher, 1, start + HEDGE_DELAY),
            [3, 4, 5, 6]
        );
        assert_eq!(
            poll_peers(&mut fetcher, 1, start + 2 * HEDGE_DELAY),
            [7, 8, 9, 0, 2]
        );
        assert!(fetcher.accept_response(8, start + 2 * HEDGE_DELAY));
        assert!(!fetcher.accept_response(8, start + 2 * HEDGE_DELAY));
        assert_eq!(poll_peers(&mut fetcher, 129, start + 2 * HEDGE_DELAY), [8]);
    }
}
