//! From a received batch to a held one.

use std::time::Duration;

use bytes::Bytes;
use vatrena_types::{BatchId, SignedBatchHeader, ValidatorIndex, ValidatorSet};

use super::Lanes;
use crate::{
    Action, Message, PeerIndex, Priority,
    dissemination::DELIVERY_REPORT_INTERVAL,
    fetcher::{Need, Purpose},
    lane::{BatchState, Entry, Sender},
    message::MAX_LIST_LENGTH,
};

const BAN_DURATION: Duration = Duration::from_secs(10);
/// The share of the uplink that one owner can make this validator spend on relaying.
const RELAY_LINK_SHARE: f64 = 0.5;
/// An owner that signs batches with unobtainable parents causes at most this many requests.
const MAX_ANCESTOR_REQUESTS: usize = 32;
/// How often the lanes are scanned for gaps that no request covers.
const GAP_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// Added to the median round trip to give the time for which an absent batch may still be in flight.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(10);
/// How much sooner the batches of a late lane are fetched. On a node whose own links take seconds,
/// every lane is late and waiting remains cheaper than receiving everything twice.
const LATE_LANE_ADVANCE: Duration = Duration::from_millis(250);

impl<L: Copy> Lanes<L> {
    pub(super) fn receive_live_batch(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        relay_targets: &[ValidatorIndex],
        bytes: Bytes,
    ) {
        let Some((id, signed_header)) = self.decode_header(&bytes) else {
            return;
        };
        let lane = usize::from(id.lane);
        self.live_rate.add_bytes(now, bytes.len());
        if peer != lane && self.traffic[lane].delivered_heights.len() < MAX_LIST_LENGTH {
            self.traffic[lane].delivered_heights.push(id.height);
        }
        let sender = Sender {
            peer,
            serves_ordered_batch: false,
        };
        if !self.accept_batch(now, sender, id, signed_header, &bytes) {
            return;
        }
        self.traffic[lane].live_rate.add_bytes(now, bytes.len());
        self.traffic[lane].is_late &= id.height <= self.lanes[lane].progress.finalized_height;
        if peer == lane {
            self.relay_batch(now, lane, relay_targets, &bytes);
        }
    }

    pub(super) fn receive_fetched_batch(&mut self, now: Duration, peer: PeerIndex, bytes: Bytes) {
        self.fetcher.count_bytes(now, bytes.len());
        let Some((id, signed_header)) = self.decode_header(&bytes) else {
            return;
        };
        let need = self.fetcher.get_need(&id);
        let sender = Sender {
            peer,
            serves_ordered_batch: need.is_some_and(|need| need.purpose != Purpose::Ancestor),
        };
        if self.accept_batch(now, sender, id, signed_header, &bytes) && need.is_some() {
            self.fetcher.record_answer(peer, &id, bytes.len());
            self.traffic[usize::from(id.lane)].is_late |=
                need.is_some_and(|need| !need.is_catch_up());
        }
    }

    fn decode_header(&self, bytes: &[u8]) -> Option<(BatchId, SignedBatchHeader)> {
        let signed_header = SignedBatchHeader::decode_prefix(bytes).ok()?;
        (usize::from(signed_header.header.lane) < self.lanes.len())
            .then(|| (signed_header.header.compute_id(), signed_header))
    }

    /// Starts to verify the batch, and returns true, unless it is known, banned or over the quota.
    fn accept_batch(
        &mut self,
        now: Duration,
        sender: Sender,
        id: BatchId,
        signed_header: SignedBatchHeader,
        bytes: &Bytes,
    ) -> bool {
        let lane = &mut self.lanes[usize::from(id.lane)];
        let need = self.fetcher.get_need(&id);
        let is_ordered = need.is_some_and(|need| need.purpose != Purpose::Ancestor);
        let is_banned = self
            .bans
            .get(&(sender, id.lane))
            .is_some_and(|&until| now < until);
        if is_banned
            || lane.get_entry(&id).is_some()
            || !(is_ordered || lane.admits_batch(&signed_header.header))
        {
            return false;
        }
        lane.insert_entry(
            &id,
            Entry {
                signed_header,
                state: BatchState::Verifying {
                    sender: Some(sender),
                    need,
                },
            },
        );
        self.actions.push_back(Action::Verify {
            id,
            bytes: bytes.clone(),
            checks_transactions: id.height > lane.progress.finalized_height,
            is_catch_up: need.is_some_and(|need| need.is_catch_up()),
        });
        // The digest authenticates the header, and so its parent, before the body is verified.
        if let Some(mut request) = self.fetcher.take_request(&id) {
            if !is_ordered {
                request.need.first_height = request
                    .need
                    .first_height
                    .max(lane.progress.finalized_height + 1);
            }
            if let Some(next_id) =
                lane.find_absent_batch(signed_header.header.get_parent_id(), request.need)
            {
                self.fetcher
                    .continue_request(now, next_id, request, &self.peers);
            }
        }
        true
    }

    /// Forwards a batch before verifying it. The targets ban a relay only for this owner's
    /// unordered batches, so an owner that has an invalid batch relayed delays only its own lane.
    fn relay_batch(
        &mut self,
        now: Duration,
        lane: usize,
        relay_targets: &[ValidatorIndex],
        bytes: &Bytes,
    ) {
        let relay_rate = &mut self.traffic[lane].relay_rate;
        if relay_targets.is_empty()
            || relay_rate.get_rate(now) > RELAY_LINK_SHARE * self.config.link_bytes_per_second
        {
            return;
        }
        let mut served = ValidatorSet::default();
        for &target in relay_targets {
            if usize::from(target) < self.lanes.len()
                && self.peers.is_source(target.into())
                && served.insert(target)
            {
                relay_rate.add_bytes(now, bytes.len());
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
        if now < self.next_delivery_report {
            return;
        }
        self.next_delivery_report = now + DELIVERY_REPORT_INTERVAL;
        for (owner, traffic) in self.traffic.iter_mut().enumerate() {
            if !traffic.delivered_heights.is_empty() {
                let message = Message::Delivered(std::mem::take(&mut traffic.delivered_heights));
                self.actions
                    .push_back(Action::Send(owner, Priority::Live, message));
            }
        }
    }

    pub(super) fn handle_stored(&mut self, now: Duration, id: BatchId, location: L) {
        let lane = &mut self.lanes[usize::from(id.lane)];
        let Some(signed_header) = lane.get_entry(&id).map(|entry| entry.signed_header) else {
            return;
        };
        if id.height <= lane.progress.assembled_height {
            // Only a repair admits a batch at an assembled height.
            lane.remove_entry(&id);
            return self.actions.push_back(Action::Repaired(id, location));
        }
        if let Some(rival) = lane.find_rival(&id) {
            self.actions
                .push_back(Action::Fork(Box::new([rival, signed_header])));
        }
        self.actions.extend(
            lane.mark_stored(&id, location)
                .into_iter()
                .map(Action::Held),
        );

        let parent = signed_header.header.get_parent_id();
        if parent.height > lane.progress.finalized_height && lane.get_entry(&parent).is_none() {
            self.request_ancestors(parent, now + self.get_arrival_time(id.lane));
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
            .flat_map(|lane| lane.iter_absent_parents().take(MAX_ANCESTOR_REQUESTS))
            .filter(|parent| self.fetcher.get_need(parent).is_none())
            .collect();
        for parent in parents {
            self.request_ancestors(parent, now);
        }
    }

    /// Fetches the unfinalized `tip` and its ancestors from time `due` on.
    pub(super) fn request_ancestors(&mut self, tip: BatchId, due: Duration) {
        if self.config.own_lane.is_some()
            && self.fetcher.count_ancestors(tip.lane) < MAX_ANCESTOR_REQUESTS
        {
            let first_height = self.lanes[usize::from(tip.lane)].progress.finalized_height + 1;
            self.request_batches(
                tip,
                Need {
                    purpose: Purpose::Ancestor,
                    first_height,
                },
                due,
            );
        }
    }

    /// Fetches whatever is absent of `tip` and its needed ancestors from time `due` on.
    pub(super) fn request_batches(&mut self, tip: BatchId, need: Need, due: Duration) {
        if let Some(absent) = self.lanes[usize::from(tip.lane)].find_absent_batch(tip, need) {
            self.fetcher.add_need(absent, need, due);
        }
    }

    pub(super) fn handle_invalid(&mut self, now: Duration, id: BatchId) {
        let lane = &mut self.lanes[usize::from(id.lane)];
        let Some(&Entry {
            state:
                BatchState::Verifying {
                    sender: Some(sender),
                    need,
                },
            ..
        }) = lane.get_entry(&id)
        else {
            return;
        };
        lane.remove_entry(&id);
        self.bans.insert((sender, id.lane), now + BAN_DURATION);
        self.fetcher.penalize_source(sender.peer, 4);
        // A valid copy that arrived meanwhile was dropped as a duplicate, so fetch it at once.
        match need {
            Some(need) if need.purpose != Purpose::Ancestor => self.fetcher.add_need(id, need, now),
            _ if sender.peer != usize::from(id.lane)
                && id.height > lane.progress.finalized_height =>
            {
                self.request_ancestors(id, now)
            }
            _ => {}
        }
    }

    /// Returns for how long an absent batch of `lane` is expected to arrive unasked.
    pub(super) fn get_arrival_time(&self, lane: ValidatorIndex) -> Duration {
        if self.config.own_lane.is_none_or(|own_lane| own_lane == lane) {
            return Duration::ZERO;
        }
        let advance = if self.traffic[usize::from(lane)].is_late {
            LATE_LANE_ADVANCE
        } else {
            Duration::ZERO
        };
        (self.peers.get_median_round_trip() + ARRIVAL_MARGIN).saturating_sub(advance)
    }
}
