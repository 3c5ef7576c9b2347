//! The share of the uplink for answers to peers' requests.

use std::time::Duration;

use vatrena_types::PeerIndex;

use crate::{RateLimit, RateLimiter};

/// For all answers, whoever asks and however often.
const LINK_SHARE: f64 = 0.5;
/// What each validator may take whatever the others do. Repairs and catch-up from a large committee
/// stay below it.
const PEER_SHARE: f64 = 0.01;
/// For all validators together beyond [`PEER_SHARE`], so that requests without pause cost little.
/// In a small committee it rises until the sources together can fill a link.
const MIN_EXCESS_SHARE: f64 = 0.15;
const SCARCE_DATA_FACTOR: u64 = 2;
const BURST_DURATION: Duration = Duration::from_millis(200);
/// An answer counts as at least this many bytes, so that requests for absent data are bounded too.
pub const MIN_ANSWER_BYTES: usize = 4_096;

fn is_below_half(limiter: &RateLimiter, now: Duration) -> bool {
    2 * limiter.get_available_tokens(now) < limiter.get_limit().get_burst_tokens()
}

/// Decides whose request may be answered now.
#[derive(Debug)]
pub struct ServingBudget {
    total: RateLimiter,
    excess: RateLimiter,
    /// `None` for a follower: it needs the ledger's whole rate from one node, whose operator admitted it.
    peers: Vec<Option<RateLimiter>>,
}

impl ServingBudget {
    /// `sources` has, for each peer, whether this node may ask it for data, and so it is no follower.
    pub fn new(sources: &[bool], link_bytes_per_second: f64) -> Self {
        let create_limiter = |link_share: f64| {
            let rate = (link_share * link_bytes_per_second) as u64;
            RateLimiter::new(RateLimit::with_burst_duration(rate, BURST_DURATION))
        };
        let source_count = sources.iter().filter(|&&is_source| is_source).count();
        Self {
            total: create_limiter(LINK_SHARE),
            excess: create_limiter(MIN_EXCESS_SHARE.max(1.0 / source_count.max(1) as f64)),
            peers: sources
                .iter()
                .map(|is_source| is_source.then(|| create_limiter(PEER_SHARE)))
                .collect(),
        }
    }

    pub fn admits_peer(&self, now: Duration, peer: PeerIndex) -> bool {
        self.total.has_tokens(now)
            && self.peers[peer].is_none_or(|own| own.has_tokens(now) || self.excess.has_tokens(now))
    }

    /// Returns whether the validators together ask for more than the budget sustains.
    pub fn is_contended(&self, now: Duration) -> bool {
        is_below_half(&self.excess, now)
    }

    /// Returns whether all peers together, followers included, ask for more than the budget sustains.
    pub fn is_nearly_exhausted(&self, now: Duration) -> bool {
        is_below_half(&self.total, now)
    }

    pub fn charge_answer(&mut self, now: Duration, peer: PeerIndex, size_bytes: usize) {
        self.charge_bytes(now, peer, size_bytes, 1);
    }

    /// Charges an answer with data that few peers have yet, of which a validator may take more.
    pub fn charge_scarce_answer(&mut self, now: Duration, peer: PeerIndex, size_bytes: usize) {
        self.charge_bytes(now, peer, size_bytes, SCARCE_DATA_FACTOR);
    }

    fn charge_bytes(&mut self, now: Duration, peer: PeerIndex, size_bytes: usize, divisor: u64) {
        let charged_bytes = size_bytes.max(MIN_ANSWER_BYTES) as u64;
        self.total.consume_tokens(now, charged_bytes);
        match &mut self.peers[peer] {
            Some(own) if own.has_tokens(now) => own.consume_tokens(now, charged_bytes),
            Some(_) => self.excess.consume_tokens(now, charged_bytes / divisor),
            None => {}
        }
    }
}
