//! The routes of the own lane's batches.
//!
//! A second hop costs a bulk delay, so the owner sends as many copies itself as its uplink allows,
//! to the peers that acknowledge soonest. Those forward the remaining copies. A relay whose targets
//! do not report the delivery is excluded for a while.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{ValidatorIndex, ValidatorSet};

use crate::{Dissemination, PeerIndex, peers::Peers, rate::RateMeter};

/// The share of the egress rate for own batches while the direct copies still reach a quorum.
const DIRECT_EGRESS_SHARE: f64 = 0.8;
/// The share once they cannot: further direct copies would then gain no latency.
const RELAYED_EGRESS_SHARE: f64 = 0.5;
const MIN_RELAY_COUNT: usize = 2;
/// How often a validator reports relayed batches to their owners.
pub(crate) const DELIVERY_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Added to three median round trips to give the time in which a delivery is reported.
const REPORT_MARGIN: Duration = DELIVERY_REPORT_INTERVAL.saturating_mul(2);
/// The exclusion of a relay doubles with every failure.
const MIN_EXCLUSION: Duration = Duration::from_secs(10);
const MAX_EXCLUSION: Duration = Duration::from_secs(600);

/// A direct receiver, and the validators to which it forwards the batch.
pub(crate) type Route = (PeerIndex, Vec<ValidatorIndex>);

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
    mode: Dissemination,
    egress_bytes_per_second: f64,
    quorum: usize,
    receivers: Vec<Receiver>,
    rate: RateMeter,
    /// The batches whose acknowledgements and delivery reports are not due yet.
    recent_batches: VecDeque<SentBatch>,
    /// A peer that has not acknowledged this height is lagging.
    due_height: u64,
    rotation: usize,
}

impl Disseminator {
    pub fn new(
        mode: Dissemination,
        egress_bytes_per_second: f64,
        validator_count: usize,
        quorum: usize,
    ) -> Self {
        Self {
            mode,
            egress_bytes_per_second,
            quorum,
            receivers: vec![Receiver::default(); validator_count],
            rate: RateMeter::default(),
            recent_batches: VecDeque::new(),
            due_height: 0,
            rotation: 0,
        }
    }

    pub fn set_egress_rate(&mut self, bytes_per_second: f64) {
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
        for &height in heights {
            if let Ok(index) = self
                .recent_batches
                .binary_search_by_key(&height, |batch| batch.height)
            {
                self.recent_batches[index]
                    .delivered
                    .insert(peer as ValidatorIndex);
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

    /// Returns whether a new batch must be sent as shards, and if so accounts for it.
    pub fn select_erasure(&mut self, now: Duration, size_bytes: usize, peers: &Peers) -> bool {
        let direct_rate = self.rate.get_rate(now) * peers.iter_sources().count() as f64;
        let is_selected = self.mode == Dissemination::Erasure
            && direct_rate > DIRECT_EGRESS_SHARE * self.egress_bytes_per_second;
        if is_selected {
            self.rate.add_bytes(now, size_bytes);
        }
        is_selected
    }

    /// Returns the routes of a new batch, in sending order. `get_lane_rate` gives the byte rate of a
    /// peer's own lane.
    pub fn plan_routes(
        &mut self,
        now: Duration,
        height: u64,
        size_bytes: usize,
        peers: &Peers,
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

        let get_copy_count = |egress_share: f64| {
            (egress_share * self.egress_bytes_per_second / self.rate.get_rate(now)) as usize
        };
        let mut routes = match get_copy_count(DIRECT_EGRESS_SHARE) {
            copy_count if copy_count >= targets.len() || self.mode != Dissemination::Relay => {
                targets.iter().map(|&peer| (peer, Vec::new())).collect()
            }
            copy_count => {
                let has_spare_uplink = |peer| {
                    get_lane_rate(peer) * (targets.len() as f64)
                        < RELAYED_EGRESS_SHARE * self.egress_bytes_per_second
                };
                let direct_count = if copy_count + 1 >= self.quorum {
                    copy_count
                } else {
                    0
                };
                let relay_count = get_copy_count(RELAYED_EGRESS_SHARE).max(MIN_RELAY_COUNT);
                let candidates =
                    self.list_relay_candidates(now, &targets, direct_count, has_spare_uplink);
                self.assign_relays(&targets, direct_count, &candidates, relay_count)
            }
        };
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

    /// Returns the nearer half of the targets that are fit to relay; never an empty list.
    fn list_relay_candidates(
        &self,
        now: Duration,
        targets: &[PeerIndex],
        direct_count: usize,
        has_spare_uplink: impl Fn(PeerIndex) -> bool,
    ) -> Vec<PeerIndex> {
        let pool = if direct_count > 0 {
            &targets[..direct_count]
        } else {
            targets
        };
        let is_fit = |&peer: &PeerIndex| {
            self.receivers[peer].excluded_until <= now && has_spare_uplink(peer)
        };
        let mut candidates: Vec<_> = pool.iter().copied().filter(is_fit).collect();
        if candidates.len() < MIN_RELAY_COUNT {
            candidates = pool.to_vec();
        }
        candidates.truncate(targets.len().div_ceil(2).max(MIN_RELAY_COUNT));
        candidates
    }

    /// Routes directly to the first `direct_count` targets and to `relay_count` rotating candidates,
    /// and deals the other targets to those relays.
    fn assign_relays(
        &mut self,
        targets: &[PeerIndex],
        direct_count: usize,
        candidates: &[PeerIndex],
        relay_count: usize,
    ) -> Vec<Route> {
        let relay_count = relay_count.min(candidates.len());
        let relays: Vec<_> = (0..relay_count)
            .map(|offset| candidates[(self.rotation + offset) % candidates.len()])
            .collect();
        self.rotation = (self.rotation + relay_count) % candidates.len();

        let is_direct =
            |&(rank, peer): &(usize, PeerIndex)| rank < direct_count || relays.contains(&peer);
        let (direct, relayed): (Vec<_>, Vec<_>) =
            targets.iter().copied().enumerate().partition(is_direct);
        let get_share = |relay_rank: usize| {
            relayed
                .iter()
                .skip(relay_rank)
                .step_by(relay_count)
                .map(|&(_, peer)| peer as ValidatorIndex)
                .collect()
        };
        let create_route = |(_, peer)| {
            (
                peer,
                relays
                    .iter()
                    .position(|&relay| relay == peer)
                    .map_or_else(Vec::new, get_share),
            )
        };
        direct.into_iter().map(create_route).collect()
    }

    /// Excludes each relay most of whose targets reported a later batch, but not the one it was given.
    /// A target that reports nothing is down, slow or lying, and says nothing about its relay.
    fn review_relays(&mut self, now: Duration, peers: &Peers) {
        let timeout = 3 * peers.get_median_round_trip() + REPORT_MARGIN;
        while let Some(batch) = self
            .recent_batches
            .pop_front_if(|batch| batch.sent_at + timeout <= now)
        {
            self.due_height = batch.height;
            for (relay, mut targets) in batch.relays {
                targets.retain(|&target| {
                    self.receivers[usize::from(target)].reported_height >= batch.height
                });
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
