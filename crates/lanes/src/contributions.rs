//! What each peer has delivered: the first valid copies of batches. No peer can fake that.
//!
//! Answers that outrank the spare share are paid from a credit that only such deliveries earn. So the
//! Byzantine peers get them only in proportion to what they have saved the honest ones.

use std::time::Duration;

use vatrena_flow::RateMeter;
use vatrena_types::PeerIndex;

/// The time constant of the rates. A credit starts at its maximum: what an equal part of the link earns in this time.
const AVERAGING_TIME: Duration = Duration::from_millis(500);
/// A contributor delivers at least this share of the mean.
const MIN_CONTRIBUTION_SHARE: f64 = 0.25;

/// How useful a validator has recently been to this node, from most to least.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Contributor,
    /// It acknowledges this node's lane, as an honest validator without clients does.
    Holder,
    Idle,
}

#[derive(Debug)]
pub(crate) struct Contributions {
    rates: Vec<RateMeter>,
    /// When each peer last delivered or acknowledged a batch.
    activity_times: Vec<Duration>,
    total_rate: RateMeter,
    credit_bytes: Vec<i64>,
    max_credit_bytes: i64,
    source_count: usize,
}

impl Contributions {
    /// `sources` has, for each peer, whether it may deliver batches. The others never have credit.
    pub fn new(sources: &[bool], link_bytes_per_second: f64) -> Self {
        let source_count = sources
            .iter()
            .filter(|&&is_source| is_source)
            .count()
            .max(1);
        let max_credit_bytes =
            (AVERAGING_TIME.as_secs_f64() * link_bytes_per_second / source_count as f64) as i64;
        let get_credit = |&is_source| i64::from(is_source) * max_credit_bytes;
        Self {
            rates: vec![RateMeter::new(AVERAGING_TIME); sources.len()],
            activity_times: vec![Duration::ZERO; sources.len()],
            total_rate: RateMeter::new(AVERAGING_TIME),
            credit_bytes: sources.iter().map(get_credit).collect(),
            max_credit_bytes,
            source_count,
        }
    }

    /// A new source starts with the full credit.
    pub fn set_sources(&mut self, previous: &[bool], sources: &[bool], link_bytes_per_second: f64) {
        let earlier = std::mem::replace(self, Self::new(sources, link_bytes_per_second));
        self.total_rate = earlier.total_rate;
        for peer in (0..previous.len()).filter(|&peer| previous[peer] == sources[peer]) {
            self.rates[peer] = earlier.rates[peer];
            self.activity_times[peer] = earlier.activity_times[peer];
            self.credit_bytes[peer] = earlier.credit_bytes[peer];
        }
    }

    /// The `owner` of a hot lane delivers through relays, so it is a contributor too, without credit.
    pub fn record_delivery(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        owner: Option<PeerIndex>,
        size_bytes: usize,
    ) {
        for contributor in owner
            .filter(|&owner| owner != peer)
            .into_iter()
            .chain([peer])
        {
            self.rates[contributor].add_bytes(now, size_bytes);
            self.activity_times[contributor] = now;
        }
        self.total_rate.add_bytes(now, size_bytes);
        let credit_bytes = &mut self.credit_bytes[peer];
        *credit_bytes = (*credit_bytes + size_bytes as i64).min(self.max_credit_bytes);
    }

    pub fn record_acknowledgement(&mut self, now: Duration, peer: PeerIndex) {
        self.activity_times[peer] = now;
    }

    pub fn get_activity_time(&self, peer: PeerIndex) -> Duration {
        self.activity_times[peer]
    }

    /// `lag` is for how long the own lane has been final beyond the peer's acknowledgement.
    pub fn get_standing(&self, now: Duration, peer: PeerIndex, lag: Duration) -> Standing {
        let mean_rate = self.total_rate.get_rate(now) / self.source_count as f64;
        if self.rates[peer].get_rate(now) >= MIN_CONTRIBUTION_SHARE * mean_rate {
            Standing::Contributor
        } else if lag < AVERAGING_TIME {
            Standing::Holder
        } else {
            Standing::Idle
        }
    }

    /// Half of a credit is reserved for batches that this node has not served to anyone yet.
    pub fn has_credit(&self, peer: PeerIndex, is_first_copy: bool) -> bool {
        self.credit_bytes[peer] > i64::from(!is_first_copy) * self.max_credit_bytes / 2
    }

    /// The last batch may leave a debt.
    pub fn charge_credit(&mut self, peer: PeerIndex, size_bytes: usize) {
        self.credit_bytes[peer] -= size_bytes as i64;
    }
}
