//! From a received batch to a held one.

use std::time::Duration;

use bytes::Bytes;
use vatrena_flow::Outcome;
use vatrena_types::{BatchId, PeerIndex, SignedBatchHeader, ValidatorIndex};

use super::Lanes;
use crate::{
    Action,
    fetcher::MAX_ANCESTOR_REQUESTS,
    intake::{Delivery, Sender},
    interface::RemovedRule,
    lane::{BatchState, Entry},
    need::{Need, Purpose},
};

/// How often the lanes are scanned for gaps that no request covers.
const GAP_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// Added to the median round trip to give the time for which an absent batch may still be in flight.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(10);
/// How much sooner the batches of an undelivered lane are fetched. On a node whose own links take
/// seconds, every lane is late and waiting remains cheaper than receiving everything twice.
const UNDELIVERED_LANE_ADVANCE: Duration = Duration::from_millis(250);

impl<L: Copy> Lanes<L> {
    /// Handles a message with a batch. The parameters are the fields of a [`Delivery`].
    pub(super) fn receive_batch(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        is_pushed: bool,
        targets: Vec<ValidatorIndex>,
        bytes: Bytes,
    ) {
        let Ok(signed_header) = SignedBatchHeader::decode_prefix(&bytes) else {
            return;
        };
        let (id, lane) = (signed_header.header.compute_id(), signed_header.header.lane);
        let need = self.fetcher.get_need(&id);
        if usize::from(lane) >= self.lanes.len()
            || !(need.is_some() || self.intake.admit_message(now, peer, 0))
        {
            return;
        }
        let is_ordered = need.is_some_and(|need| need.is_ordered());
        let delivery = Delivery {
            sender: Sender {
                peer,
                serves_ordered_batch: is_ordered && !is_pushed,
            },
            bytes,
            is_pushed,
            targets,
        };
        if self.lanes[lane].get_entry(&id).is_some() {
            // Another peer's copy, genuine or not, may have overtaken the owner's.
            if is_pushed && peer == PeerIndex::from(lane) {
                self.relay_batch(now, lane, &delivery.targets, &delivery.bytes);
            }
            return self.receive_duplicate(now, id, delivery);
        }
        if need.is_some() && !is_ordered && !self.lanes[lane].admits_ancestor(now, id.height) {
            self.fetcher.cancel_request(id);
        }
        let need = self.fetcher.get_need(&id);
        if !(is_ordered || self.lanes[lane].admits_batch(now, &signed_header.header, peer))
            || !self.intake.admit_delivery(now, id.lane, &delivery)
        {
            return;
        }
        let size_bytes = delivery.bytes.len();
        if delivery.sender.serves_ordered_batch {
            (self.fetcher.pacer).record_ordered_batch(now, id.lane, size_bytes);
        } else {
            self.fetcher.pacer.record_live_batch(now, size_bytes);
        }
        if is_pushed && peer == PeerIndex::from(lane) {
            self.relay_batch(now, lane, &delivery.targets, &delivery.bytes);
        }
        self.start_verification(id, &delivery, need);
        let state = BatchState::Verifying {
            deliveries: vec![delivery],
            need,
        };
        let lane = &mut self.lanes[lane];
        lane.insert_entry(
            &id,
            Entry {
                signed_header,
                state,
            },
        );
        // A needed digest authenticates the header, and so its parent, before the body is verified.
        if let Some(mut need) = need {
            if !is_ordered {
                need.first_height = need.first_height.max(lane.progress.finalized_height + 1);
            }
            let next_id = lane.find_absent_batch(signed_header.header.get_parent_id(), need);
            let (fetcher, environment) = self.borrow_fetcher(now);
            let next = next_id.map(|next_id| (next_id, need));
            fetcher.continue_request(&environment, (id, size_bytes, peer), next);
        }
    }

    /// Keeps a differing copy of a batch in verification, so that a forged one cannot displace it.
    fn receive_duplicate(&mut self, now: Duration, id: BatchId, delivery: Delivery) {
        let is_pushed = delivery.is_pushed;
        match self.lanes[id.lane].get_state_mut(&id) {
            Some(BatchState::Verifying { deliveries, .. }) if !deliveries.is_empty() => {
                if let Some(equal) = deliveries
                    .iter_mut()
                    .find(|known| known.bytes == delivery.bytes)
                {
                    equal.is_pushed |= is_pushed;
                } else if deliveries
                    .iter()
                    .all(|known| known.sender != delivery.sender)
                    && self.intake.admit_delivery(now, id.lane, &delivery)
                {
                    deliveries.push(delivery);
                }
            }
            _ if is_pushed => self.record_push(id, delivery.sender.peer),
            _ => {}
        }
    }

    fn record_push(&mut self, id: BatchId, peer: PeerIndex) {
        if peer != usize::from(id.lane) {
            self.relaying.record_delivery(id);
        }
        if self.lanes[id.lane].find_rival(&id).is_none() {
            self.relaying.record_push(id.lane);
        }
    }

    fn start_verification(&mut self, id: BatchId, delivery: &Delivery, need: Option<Need>) {
        let finalized_height = self.lanes[id.lane].progress.finalized_height;
        self.actions.push_back(Action::Verify {
            id,
            sender: delivery.sender.peer,
            bytes: delivery.bytes.clone(),
            checks_transactions: id.height > finalized_height,
            is_catch_up: need.is_some_and(|need| need.is_catch_up()),
        });
    }

    pub(super) fn handle_stored(&mut self, now: Duration, id: BatchId, location: L) {
        let index = id.lane;
        let Some(BatchState::Verifying { deliveries, need }) = self.lanes[index].get_state_mut(&id)
        else {
            return;
        };
        let (deliveries, need) = (std::mem::take(deliveries), *need);
        for delivery in &deliveries {
            self.intake.release_delivery(delivery);
        }
        let is_catch_up = need.is_some_and(|need| need.is_catch_up());
        let mut waiting_peers: &[_] = &[];
        match deliveries.first() {
            Some(delivery) if delivery.is_pushed => {
                self.lane_rates[index].add_bytes(now, delivery.bytes.len());
                self.record_push(id, delivery.sender.peer);
            }
            Some(delivery) => {
                if need.is_some() {
                    let (fetcher, mut environment) = self.borrow_fetcher(now);
                    fetcher.record_answer(&mut environment, delivery.sender.peer, id);
                }
                if !is_catch_up {
                    self.renew_subscription(now, delivery.sender.peer, id, need.is_some());
                    if need.is_some() || self.relaying.is_undelivered(id.lane) {
                        waiting_peers = &delivery.targets;
                    }
                }
            }
            None => {}
        }

        let lane = &mut self.lanes[index];
        let signed_header = lane
            .get_entry(&id)
            .expect("the entry was found")
            .signed_header;
        if id.height <= lane.progress.assembled_height {
            lane.remove_entry(&id);
            if need.is_some_and(|need| need.purpose == Purpose::Repair) {
                self.actions.push_back(Action::Repaired(id, location));
            } else {
                lane.record_abandoned(now, signed_header.header.size_bytes.into());
            }
            return;
        }
        if let Some(rival) = lane.find_rival(&id) {
            self.actions
                .push_back(Action::Fork(Box::new([rival, signed_header])));
        }
        if self.config.own_lane.is_some() && id.height <= lane.progress.finalized_height {
            self.windows.record_batch(&signed_header.header);
        }
        if let Some(parent) = lane.mark_stored(&id, location) {
            self.request_ancestors(now, parent, self.get_arrival_time(id.lane));
        }
        self.hold_batches(now, index);
        if !is_catch_up {
            self.serve_waiting_peers(now, id, waiting_peers);
            if id.height <= self.lanes[index].progress.finalized_height {
                self.serve_subscribers(now, id);
            }
        }
    }

    /// Holds the stored batches of a lane, parents first, as far as its window allows.
    pub(super) fn hold_batches(&mut self, now: Duration, lane: ValidatorIndex) {
        // Admission bounds the own lane, and a follower attests nothing.
        let has_window = self.config.own_lane.is_some() && self.has_rule(RemovedRule::SpreadWindow);
        let is_own_lane = self.config.own_lane == Some(lane);
        while let Some(id) = self.lanes[lane].hold_next_batch(|header| {
            if is_own_lane {
                self.windows.record_batch(header);
            }
            is_own_lane || !has_window || self.windows.admit_batch(now, header)
        }) {
            self.actions.push_back(Action::Held(id));
            self.serve_subscribers(now, id);
        }
    }

    /// Requests the gaps that storing their children did not: those found on disk at start-up, and
    /// those beyond [`MAX_ANCESTOR_REQUESTS`]. A gap that stayed open would stop its lane for good.
    pub(super) fn request_absent_parents(&mut self, now: Duration) {
        if now < self.next_gap_scan {
            return;
        }
        self.next_gap_scan = now + GAP_SCAN_INTERVAL;
        let parents: Vec<_> = (self.lanes.iter())
            .flat_map(|lane| lane.iter_gaps().take(MAX_ANCESTOR_REQUESTS))
            .filter(|parent| self.fetcher.get_need(parent).is_none())
            .collect();
        for parent in parents {
            self.request_ancestors(now, parent, Duration::ZERO);
        }
    }

    /// Fetches `tip`, which a verified header names, and its unfinalized ancestors after `delay`.
    /// An answer that the lane would refuse is not requested; the gap scan tries again.
    pub(super) fn request_ancestors(&mut self, now: Duration, tip: BatchId, delay: Duration) {
        let lane = &self.lanes[tip.lane];
        let has_room = self.has_rule(RemovedRule::AuthenticatedAncestors)
            || !self.fetcher.is_ancestor_budget_full(tip.lane);
        if self.config.own_lane.is_some() && has_room && lane.admits_ancestor(now, tip.height) {
            let need = Need {
                purpose: Purpose::Ancestor,
                first_height: lane.progress.finalized_height + 1,
            };
            self.request_batches(tip, need, now + delay);
        }
    }

    /// Fetches whatever is absent of `tip` and its needed ancestors from time `due` on.
    pub(super) fn request_batches(&mut self, tip: BatchId, need: Need, due: Duration) {
        if let Some(absent) = self.lanes[tip.lane].find_absent_batch(tip, need) {
            self.fetcher.add_need(absent, need, due);
        }
    }

    /// Bans the sender, and continues with the next copy. Without one, the batch is requested only if
    /// it was needed: nothing has authenticated the header of an invalid copy.
    pub(super) fn handle_invalid(&mut self, now: Duration, id: BatchId) {
        let lane = &mut self.lanes[id.lane];
        let Some(BatchState::Verifying { deliveries, need }) = lane.get_state_mut(&id) else {
            return;
        };
        if deliveries.is_empty() {
            return;
        }
        let (invalid, next, need) = (deliveries.remove(0), deliveries.first().cloned(), *need);
        self.intake.release_delivery(&invalid);
        self.intake.ban_sender(now, invalid.sender, id.lane);
        // An honest peer relays a batch before it verifies it, and does not check the transactions of
        // a branch at a height that it knows to be finalized. Only an ordered batch is certain to be valid.
        if invalid.sender.serves_ordered_batch {
            (self.peers).record_outcome(now, invalid.sender.peer, Outcome::Invalid);
        }
        if let Some(next) = next {
            return self.start_verification(id, &next, need);
        }
        lane.remove_entry(&id);
        let is_unfinalized = id.height > lane.progress.finalized_height;
        match need {
            Some(need) if need.is_ordered() || is_unfinalized => {
                self.fetcher.add_need(id, need, now)
            }
            None if is_unfinalized && !self.has_rule(RemovedRule::AuthenticatedAncestors) => {
                self.request_ancestors(now, id, Duration::ZERO);
            }
            _ => {}
        }
    }

    /// Returns for how long an absent batch of `lane` is expected to arrive unasked.
    pub(super) fn get_arrival_time(&self, lane: ValidatorIndex) -> Duration {
        if self.config.own_lane.is_none_or(|own_lane| own_lane == lane) {
            return Duration::ZERO;
        }
        let advance = if self.relaying.is_undelivered(lane) {
            UNDELIVERED_LANE_ADVANCE
        } else {
            Duration::ZERO
        };
        (self.peers.get_median_round_trip() + ARRIVAL_MARGIN).saturating_sub(advance)
    }
}
