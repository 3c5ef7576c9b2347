//! The batches of other lanes that this validator passes on: as a relay that the owner names, and to
//! subscribers to which the owner does not deliver.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{BatchId, PeerIndex, ValidatorIndex, ValidatorSet};

use super::Lanes;
use crate::{
    Action, BatchRange, Demand, Message, Priority, dissemination::DELIVERY_REPORT_INTERVAL,
};

/// The share of the uplink that all owners together can make this validator spend on relaying.
const RELAY_LINK_SHARE: f64 = 0.6;
/// Of that, each lane has its share of the log reserved, so other owners cannot displace a hot one.
const RESERVED_LINK_SHARE: f64 = 0.5;
const RELAY_BURST: Duration = Duration::from_millis(50);
/// Admits the copies of a full batch of an honest owner for a large committee.
const MIN_RELAY_BURST_BYTES: u64 = 8 << 20;
/// How long a subscription lasts, and how often it is renewed.
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(1);
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(300);
/// After this many requested batches in a row without a pushed copy, a lane is subscribed to.
const MIN_UNDELIVERED_COUNT: u32 = 3;

fn create_relay_limit(link_share: f64, link_bytes_per_second: f64) -> RateLimit {
    let rate = link_share * link_bytes_per_second;
    let burst_bytes = (rate * RELAY_BURST.as_secs_f64()) as u64;
    let min_burst_bytes = (MIN_RELAY_BURST_BYTES as f64 * link_share / RELAY_LINK_SHARE) as u64;
    RateLimit::per_second(rate as u64, burst_bytes.max(min_burst_bytes))
}

#[derive(Debug)]
pub(super) struct Relaying {
    total: RateLimiter,
    lanes: Vec<LaneRelaying>,
    next_delivery_report: Duration,
}

#[derive(Debug, Clone)]
struct LaneRelaying {
    reserved: RateLimiter,
    /// The heights that relays delivered since the last report to the owner.
    delivered_heights: Vec<u64>,
    /// The peers that get the lane's new batches, and until when.
    subscribers: BTreeMap<PeerIndex, Duration>,
    /// The batches that peers had to serve since the owner or a relay last delivered a needed one.
    undelivered_count: u32,
    /// The peer to which this node has subscribed, and whether a batch has come unasked since.
    subscription: Option<(PeerIndex, bool)>,
    next_subscription: Duration,
}

impl Relaying {
    pub fn new(lane_count: usize, link_bytes_per_second: f64) -> Self {
        let lane = LaneRelaying {
            reserved: RateLimiter::new(create_relay_limit(0.0, link_bytes_per_second)),
            delivered_heights: Vec::new(),
            subscribers: BTreeMap::new(),
            undelivered_count: 0,
            subscription: None,
            next_subscription: Duration::ZERO,
        };
        Self {
            total: RateLimiter::new(create_relay_limit(RELAY_LINK_SHARE, link_bytes_per_second)),
            lanes: vec![lane; lane_count],
            next_delivery_report: Duration::ZERO,
        }
    }

    /// Notes that a relay delivered a batch that is verified.
    pub fn record_delivery(&mut self, id: BatchId) {
        let heights = &mut self.lanes[id.lane].delivered_heights;
        if heights.len() < crate::message::MAX_LIST_LENGTH && !heights.contains(&id.height) {
            heights.push(id.height);
        }
    }

    /// Notes that the lane's owner delivers, directly or through a relay.
    pub fn record_push(&mut self, lane: ValidatorIndex) {
        self.lanes[lane].undelivered_count = 0;
    }

    pub fn is_undelivered(&self, lane: ValidatorIndex) -> bool {
        self.lanes[lane].undelivered_count > 0
    }
}

impl<L: Copy> Lanes<L> {
    /// Forwards a batch before verifying it. The targets ban a relay only for this owner's
    /// unordered batches, so an owner that has an invalid batch relayed delays only its own lane.
    pub(super) fn relay_batch(
        &mut self,
        now: Duration,
        lane: ValidatorIndex,
        relay_targets: &[ValidatorIndex],
        bytes: &Bytes,
    ) {
        if relay_targets.is_empty() {
            return;
        }
        let (total, reserved) = (
            &mut self.relaying.total,
            &mut self.relaying.lanes[lane].reserved,
        );
        let link_share = RESERVED_LINK_SHARE * self.windows.get_log_share(lane);
        reserved.set_limit(
            now,
            create_relay_limit(link_share, self.config.link_bytes_per_second),
        );
        let (mut served, size_bytes) = (ValidatorSet::default(), bytes.len() as u64);
        for &target in relay_targets {
            if usize::from(target) < self.lanes.len()
                && self.peers.is_source(target.into())
                && served.insert(target)
                && (reserved.try_consume_tokens(now, size_bytes) || total.has_tokens(now))
            {
                total.consume_tokens(now, size_bytes);
                let message = Message::Batch {
                    relay_targets: Vec::new(),
                    bytes: bytes.clone(),
                };
                self.actions
                    .push_back(Action::Send(target.into(), Priority::Live, message));
            }
        }
    }

    pub(super) fn report_deliveries(&mut self, now: Duration) {
        if now < self.relaying.next_delivery_report {
            return;
        }
        self.relaying.next_delivery_report = now + DELIVERY_REPORT_INTERVAL;
        for (owner, lane) in ValidatorIndex::enumerate(&mut self.relaying.lanes) {
            if !lane.delivered_heights.is_empty() {
                let message = Message::Delivered(std::mem::take(&mut lane.delivered_heights));
                self.actions.push_back(Action::Send(
                    PeerIndex::from(owner),
                    Priority::Live,
                    message,
                ));
            }
        }
    }

    /// Handles a recent batch that `peer` had to serve. If that keeps happening, asks it for the next
    /// ones in advance, which then arrive before their block is finalized.
    pub(super) fn renew_subscription(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        id: BatchId,
        was_requested: bool,
    ) {
        let lane = &mut self.relaying.lanes[id.lane];
        if let Some((_, is_effective)) = &mut lane.subscription {
            *is_effective |= !was_requested;
        }
        lane.undelivered_count = lane.undelivered_count.saturating_add(1);
        if lane.undelivered_count >= MIN_UNDELIVERED_COUNT
            && now >= lane.next_subscription
            && peer != PeerIndex::from(id.lane)
            && self
                .config
                .own_lane
                .is_some_and(|own_lane| own_lane != id.lane)
            && !self.fetcher.pacer.is_saturated(now)
        {
            lane.next_subscription = now + SUBSCRIPTION_INTERVAL;
            let effective = lane.subscription.filter(|&(_, is_effective)| is_effective);
            let peer = effective.map_or(peer, |(peer, _)| peer);
            lane.subscription = Some((peer, false));
            let message = Message::Subscribe(id.lane);
            self.actions
                .push_back(Action::Send(peer, Priority::Live, message));
        }
    }

    pub(super) fn add_subscriber(&mut self, now: Duration, peer: PeerIndex, lane: ValidatorIndex) {
        if let Some(lane) = self.relaying.lanes.get_mut(usize::from(lane)) {
            lane.subscribers.insert(peer, now + SUBSCRIPTION_DURATION);
        }
    }

    /// Serves a newly held or ordered batch as if each subscriber had asked for it, so within the same budget.
    pub(super) fn serve_subscribers(&mut self, now: Duration, id: BatchId) {
        let subscribers = &mut self.relaying.lanes[id.lane].subscribers;
        subscribers.retain(|_, until| now < *until);
        for &peer in subscribers.keys() {
            (self.server).add_range(now, peer, BatchRange::from(id), Demand::Subscription);
        }
    }

    /// Serves a newly stored batch to the validators that its source delegated to this one.
    pub(super) fn serve_waiting_peers(
        &mut self,
        now: Duration,
        id: BatchId,
        waiting_peers: &[ValidatorIndex],
    ) {
        let finalized_height = self.lanes[id.lane].progress.finalized_height;
        let demand = if id.height <= finalized_height {
            Demand::Urgent
        } else {
            Demand::Subscription
        };
        for &validator in waiting_peers {
            let peer = PeerIndex::from(validator);
            if self.config.own_lane.is_some()
                && usize::from(validator) < self.lanes.len()
                && self.peers.is_source(peer)
            {
                self.server
                    .add_range(now, peer, BatchRange::from(id), demand);
            }
        }
    }
}
