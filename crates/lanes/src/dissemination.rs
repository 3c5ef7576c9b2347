//! The routes of the own lane's batches.
//!
//! A second hop costs a bulk delay, so the owner sends as many copies itself as its uplink allows,
//! to the peers that acknowledge soonest. Those forward the remaining copies. A relay whose targets
//! do not report the delivery is excluded for a while.

use std::{collections::VecDeque, time::Duration};

use vatrena_flow::{PeerScores, RateLimit, RateLimiter, RateMeter};
use vatrena_types::{PeerIndex, ValidatorIndex, ValidatorSet};

/// The share of the egress rate for own batches while the direct copies reach half a quorum.
const DIRECT_EGRESS_SHARE: f64 = 0.8;
/// The share once they cannot: further direct copies would then gain no latency.
const RELAYED_EGRESS_SHARE: f64 = 0.5;
/// The copies of a burst that the rate estimate has not seen yet may queue for this long.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(40);
const MIN_RELAY_COUNT: usize = 2;
/// An owner whose median round trip exceeds its shortest by this much sends through its nearest
/// peers. Directly, its batches would be ordered long before half the validators received them, and
/// the execution of every block would wait for their fetch.
const DISTANT_OWNER_ROUND_TRIP: Duration = Duration::from_millis(400);
/// How often a validator reports relayed batches to their owners.
pub(crate) const DELIVERY_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Added to three median round trips to give the time in which a delivery is reported.
const REPORT_MARGIN: Duration = DELIVERY_REPORT_INTERVAL.saturating_mul(2);
/// The exclusion of a relay doubles with every failure.
const MIN_EXCLUSION: Duration = Duration::from_secs(10);
const MAX_EXCLUSION: Duration = Duration::from_secs(600);

/// A direct receiver, and the validators to which it forwards the batch.
pub(crate) type Route = (PeerIndex, Vec<ValidatorIndex>);

#[derive(Debug, Clone, Copy)]
struct FanOut {
    /// The direct copies, if more than the relays; the additional ones go to the nearest targets.
    direct_count: usize,
    relay_count: usize,
    /// The number of nearest fit targets among which the relays rotate.
    candidate_count: usize,
    /// Whether each relay forwards to all targets, not to a share of them.
    is_redundant: bool,
}

#[derive(Debug, Clone, Default)]
struct Receiver {
    acknowledged_height: u64,
    reported_height: u64,
    excluded_until: Duration,
    exclusion: Duration,
}

#[derive(Debug)]
struct SentBatch {
    height: u64,
    sent_at: Duration,
    relays: Vec<Route>,
    delivered: ValidatorSet,
}

#[derive(Debug)]
pub(crate) struct Disseminator {
    egress_bytes_per_second: f64,
    quorum: usize,
    receivers: Vec<Receiver>,
    rate: RateMeter,
    /// Models the send queue: it is empty while the limiter is full.
    egress: RateLimiter,
    /// The batches whose acknowledgements and delivery reports are not due yet.
    recent_batches: VecDeque<SentBatch>,
    /// A peer that has not acknowledged this height is lagging.
    due_height: u64,
    rotation: usize,
}

fn create_egress_limit(bytes_per_second: f64) -> RateLimit {
    RateLimit::with_burst_duration(bytes_per_second as u64, MAX_QUEUE_TIME)
}

impl Disseminator {
    pub fn new(egress_bytes_per_second: f64, validator_count: usize, quorum: usize) -> Self {
        Self {
            egress_bytes_per_second,
            quorum,
            receivers: vec![Receiver::default(); validator_count],
            rate: RateMeter::default(),
            egress: RateLimiter::new(create_egress_limit(egress_bytes_per_second)),
            recent_batches: VecDeque::new(),
            due_height: 0,
            rotation: 0,
        }
    }

    pub fn set_egress_rate(&mut self, now: Duration, bytes_per_second: f64) {
        self.egress
            .set_limit(now, create_egress_limit(bytes_per_second));
        self.egress_bytes_per_second = bytes_per_second;
    }

    /// Returns whether the acknowledgement completes a quorum for `height`.
    pub fn record_acknowledgement(&mut self, peer: PeerIndex, height: u64) -> bool {
        let receiver = &mut self.receivers[peer];
        receiver.acknowledged_height = receiver.acknowledged_height.max(height);
        self.receivers
            .iter()
            .filter(|receiver| receiver.acknowledged_height >= height)
            .count()
            + 1
            == self.quorum
    }

    pub fn record_deliveries(&mut self, peer: PeerIndex, heights: &[u64]) {
        let Some(validator) = peer.to_validator(self.receivers.len()) else {
            return;
        };
        for &height in heights {
            if let Ok(index) = self
                .recent_batches
                .binary_search_by_key(&height, |batch| batch.height)
            {
                self.recent_batches[index].delivered.insert(validator);
                let receiver = &mut self.receivers[peer];
                receiver.reported_height = receiver.reported_height.max(height);
            }
        }
    }

    /// Forgets the acknowledgements of a peer that may have restarted; it sends them again.
    pub fn reset_receiver(&mut self, peer: PeerIndex) {
        self.receivers[peer].acknowledged_height = 0;
    }

    pub fn has_acknowledged(&self, peer: PeerIndex, height: u64) -> bool {
        self.receivers[peer].acknowledged_height >= height
    }

    /// Returns the routes of a new batch, in sending order. `get_lane_rate` gives the byte rate of a
    /// peer's own lane.
    pub fn plan_routes(
        &mut self,
        now: Duration,
        height: u64,
        size_bytes: usize,
        peers: &PeerScores,
        get_lane_rate: impl Fn(PeerIndex) -> f64,
    ) -> Vec<Route> {
        self.review_relays(now, peers);
        self.rate.add_bytes(now, size_bytes);
        let mut targets: Vec<_> = peers.iter_sources().collect();
        targets.sort_by_key(|&peer| {
            (
                !self.has_acknowledged(peer, self.due_height),
                peers.get_round_trip(peer),
            )
        });

        let mut routes = match self.select_fan_out(now, size_bytes, &targets, peers) {
            None => targets.iter().map(|&peer| (peer, Vec::new())).collect(),
            Some(fan_out) => {
                let spare_rate =
                    RELAYED_EGRESS_SHARE * self.egress_bytes_per_second / targets.len() as f64;
                let candidates = self.list_relay_candidates(now, &targets, fan_out, |peer| {
                    get_lane_rate(peer) < spare_rate
                });
                self.assign_relays(&targets, fan_out, &candidates)
            }
        };
        self.egress
            .consume_tokens(now, (routes.len() * size_bytes) as u64);
        // The quorum completes when its most distant member has the batch, so that copy leaves first.
        let quorum_length = routes.len().min(self.quorum);
        routes[..quorum_length].reverse();
        let relays = routes
            .iter()
            .filter(|(_, targets)| !targets.is_empty())
            .cloned()
            .collect();
        self.recent_batches.push_back(SentBatch {
            height,
            sent_at: now,
            relays,
            delivered: ValidatorSet::default(),
        });
        routes
    }

    /// Returns `None` if every copy should be sent directly.
    fn select_fan_out(
        &self,
        now: Duration,
        size_bytes: usize,
        targets: &[PeerIndex],
        peers: &PeerScores,
    ) -> Option<FanOut> {
        let nearest_round_trip = peers.get_round_trip(*targets.first()?);
        let get_copy_count = |egress_share: f64| {
            let sustained = egress_share * self.egress_bytes_per_second / self.rate.get_rate(now);
            (sustained as usize).min(self.egress.get_available_tokens(now) as usize / size_bytes)
        };
        let (direct_count, relay_count) = (
            get_copy_count(DIRECT_EGRESS_SHARE),
            get_copy_count(RELAYED_EGRESS_SHARE).max(MIN_RELAY_COUNT),
        );
        if peers.get_median_round_trip() > nearest_round_trip + DISTANT_OWNER_ROUND_TRIP {
            // As few relays as can carry the lane, so that only the shortest links are used.
            let relay_count = (2 * targets.len())
                .div_ceil(relay_count)
                .max(MIN_RELAY_COUNT)
                .min(relay_count);
            return Some(FanOut {
                direct_count: 0,
                relay_count,
                candidate_count: relay_count,
                // A light lane then reaches everyone at the pace of the faster relay.
                is_redundant: relay_count == MIN_RELAY_COUNT,
            });
        }
        (direct_count < targets.len()).then_some(FanOut {
            direct_count: if 2 * direct_count >= self.quorum {
                direct_count
            } else {
                0
            },
            relay_count,
            candidate_count: targets.len().div_ceil(2).max(MIN_RELAY_COUNT),
            is_redundant: false,
        })
    }

    /// Returns the nearest targets that are fit to relay; never an empty list.
    fn list_relay_candidates(
        &self,
        now: Duration,
        targets: &[PeerIndex],
        fan_out: FanOut,
        has_spare_uplink: impl Fn(PeerIndex) -> bool,
    ) -> Vec<PeerIndex> {
        let is_fit = |&peer: &PeerIndex| {
            self.receivers[peer].excluded_until <= now && has_spare_uplink(peer)
        };
        let mut candidates: Vec<_> = targets.iter().copied().filter(is_fit).collect();
        if candidates.len() < MIN_RELAY_COUNT {
            candidates = targets.to_vec();
        }
        candidates.truncate(fan_out.candidate_count);
        candidates
    }

    /// Picks the next relays among `candidates`, and deals them the targets that get no direct copy.
    fn assign_relays(
        &mut self,
        targets: &[PeerIndex],
        fan_out: FanOut,
        candidates: &[PeerIndex],
    ) -> Vec<Route> {
        let relay_count = fan_out.relay_count.min(candidates.len());
        let relays: Vec<_> = (0..relay_count)
            .map(|offset| candidates[(self.rotation + offset) % candidates.len()])
            .collect();
        self.rotation = (self.rotation + relay_count) % candidates.len();

        let others = targets
            .iter()
            .copied()
            .filter(|peer| !relays.contains(peer));
        let relayed: Vec<_> = others
            .skip(fan_out.direct_count.saturating_sub(relay_count))
            .collect();
        let share_count = if fan_out.is_redundant { 1 } else { relay_count };
        let get_share = |relay_rank: usize| {
            relayed
                .iter()
                .skip(relay_rank % share_count)
                .step_by(share_count)
                .filter_map(|peer| peer.to_validator(self.receivers.len()))
                .collect()
        };
        let create_route = |peer| {
            (
                peer,
                relays
                    .iter()
                    .position(|&relay| relay == peer)
                    .map_or_else(Vec::new, get_share),
            )
        };
        targets
            .iter()
            .copied()
            .filter(|peer| !relayed.contains(peer))
            .map(create_route)
            .collect()
    }

    /// Excludes each relay most of whose targets reported a later batch, but not the one it was given.
    /// A target that reports nothing is down, slow or Byzantine, and says nothing about its relay.
    fn review_relays(&mut self, now: Duration, peers: &PeerScores) {
        let timeout = 3 * peers.get_median_round_trip() + REPORT_MARGIN;
        while let Some(batch) = self
            .recent_batches
            .pop_front_if(|batch| batch.sent_at + timeout <= now)
        {
            self.due_height = batch.height;
            for (relay, mut targets) in batch.relays {
                targets.retain(|&target| self.receivers[target].reported_height >= batch.height);
                let delivered_count = targets
                    .iter()
                    .filter(|&&target| batch.delivered.contains(target))
                    .count();
                let receiver = &mut self.receivers[relay];
                if 2 * delivered_count < targets.len() && receiver.excluded_until <= now {
                    receiver.exclusion =
                        (receiver.exclusion * 2).clamp(MIN_EXCLUSION, MAX_EXCLUSION);
                    receiver.excluded_until = now + receiver.exclusion;
                }
            }
        }
    }
}
