//! What this node sends: the batches of its own lane.

use std::time::Duration;

use bytes::Bytes;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use vatrena_types::{BatchId, PeerIndex, SignedBatchHeader, ValidatorIndex};

use super::Lanes;
use crate::{
    Action, Cause, Message, Priority, Ticket,
    budget::MAX_QUEUE_TIME,
    lane::Entry,
    resumption::Step,
    routing::{Rates, Target},
    uplink::{Class, Content, Transfer},
};

/// An unfinalized tip is sent again after this many round trips without progress.
const RESEND_ROUND_TRIP_COUNT: u32 = 4;

impl<L: Copy> Lanes<L> {
    pub(super) fn send_own_batch(
        &mut self,
        now: Duration,
        signed_header: SignedBatchHeader,
        bytes: &Bytes,
    ) {
        let id = signed_header.header.compute_id();
        let lane = &mut self.lanes[id.lane];
        if id.height <= lane.progress.finalized_height || lane.get_entry(&id).is_some() {
            return;
        }
        if id.height == lane.progress.finalized_height + 1 {
            self.own_progress_at = now;
        }
        self.last_sealed = Some(id);
        lane.insert_entry(&id, Entry::new_local(signed_header));
        self.ledger_rate.add_bytes(now, bytes.len());
        let rates = Rates {
            egress: self.uplink.get_rate(),
            ledger: self.ledger_rate.get_rate(now),
        };
        let targets = self.list_targets(now);
        for (peer, relay_targets) in
            (self.router).plan_routes(now, &signed_header.header, targets, rates)
        {
            self.uplink.charge_live_bytes(now, bytes.len());
            self.traffic.add_bytes(Cause::Direct, bytes.len());
            self.statuses.join_batch(now, peer);
            let message = Message::Batch {
                relay_targets,
                bytes: bytes.clone(),
            };
            self.actions
                .push_back(Action::Send(peer, Priority::Live, message));
        }
    }

    /// Returns the responsive validators. If they are no quorum, the silence may be this node's own
    /// fault, and it needs the others in any case.
    fn list_targets(&self, now: Duration) -> Vec<Target> {
        let mut peers = self.statuses.list_responsive_peers(now, &self.peers);
        if peers.len() + 1 < self.committee.get_quorum() {
            peers = self.peers.iter_sources().collect();
        }
        // A dedicated leader delivers no batches, and should relay none.
        let is_leader = |peer| self.dedicated_leader == Some(peer);
        let create_target = |peer| Target {
            peer,
            is_contributor: is_leader(peer) || self.contributions.is_contributor(now, peer),
            round_trip: self.peers.get_round_trip(peer),
            spare_bytes_per_second: if is_leader(peer) {
                0.0
            } else {
                self.statuses.get_spare_rate(peer)
            },
        };
        peers.into_iter().map(create_target).collect()
    }

    pub(super) fn handle_acknowledgement(&mut self, peer: ValidatorIndex, height: u64) {
        let heights = &mut self.acknowledged_heights;
        heights[peer] = heights[peer].max(height);
        let holder_count = 1 + heights.iter().filter(|&&other| other >= height).count();
        if holder_count == self.committee.get_quorum() {
            self.actions.push_back(Action::Disseminated(height));
        }
    }

    /// Tells a validator the tip of its lane, and sends it the own tip, whose ancestors it fetches.
    pub(super) fn handle_connection(&mut self, now: Duration, peer: PeerIndex) {
        self.peers.set_connected(peer, true);
        self.statuses.set_connected(now, peer, true);
        if self.config.own_lane.is_some() && self.peers.is_source(peer) {
            // The peer may have restarted, and acknowledges again.
            self.acknowledged_heights[peer] = 0;
            let tip = self.lanes[peer].get_held_tip().map(Box::new);
            self.actions
                .push_back(Action::Send(peer, Priority::Live, Message::Tip(tip)));
            if let Some(own_tip) = self.get_own_tip() {
                self.queue_range(now, peer, (Ticket::NONE, own_tip.into()), true);
            }
        }
    }

    /// Returns the highest held, unfinalized batch of the own lane.
    fn get_own_tip(&self) -> Option<BatchId> {
        Some(
            self.lanes[usize::from(self.config.own_lane?)]
                .get_held_tip()?
                .header
                .compute_id(),
        )
    }

    /// Sends the tip again to the peers that lack it, when the lane has stopped advancing. Without
    /// this, nothing would reveal the loss of a lane's last batch.
    pub(super) fn resend_stuck_lane(&mut self, now: Duration) {
        let round_trip = self.peers.get_median_round_trip() + 2 * MAX_QUEUE_TIME;
        let interval = RESEND_ROUND_TRIP_COUNT * round_trip;
        if now < self.own_progress_at + interval {
            return;
        }
        self.own_progress_at = now;
        if let Some(held_tip) = self.get_own_tip() {
            // After a lost disk the tip may have a rival, and acknowledged heights do not tell which
            // of the two a peer holds.
            let is_forked = self.lanes[held_tip.lane].find_rival(&held_tip).is_some();
            let tip = (self.last_sealed)
                .filter(|id| id.height == held_tip.height)
                .unwrap_or(held_tip);
            let stuck_height = self.own_entry.height + 1;
            let mut peers = Vec::new();
            for Target { peer, .. } in self.list_targets(now) {
                // A target cannot report the miss of a batch that it has never heard of.
                if self.acknowledged_heights[peer] < stuck_height {
                    let target = ValidatorIndex::from_usize(peer.into());
                    self.router.record.record_miss(target, stuck_height);
                }
                if is_forked || self.acknowledged_heights[peer] < tip.height {
                    peers.push(peer);
                }
            }
            // If not all copies fit the interval, peers that never acknowledge must not always be first.
            peers.shuffle(&mut ChaCha8Rng::seed_from_u64(now.as_nanos() as u64));
            for peer in peers {
                let transfer = Transfer {
                    receiver: peer,
                    content: Content::Range(Ticket::NONE, tip.into()),
                    class: Class::FirstCopy,
                    is_started: false,
                    is_urgent: true,
                    is_resend: true,
                    deadline: now + interval,
                };
                self.queue_transfer(peer, transfer);
            }
        }
    }

    /// Handles a peer's report of the own lane's tip. A late one is still fetched, once per peer,
    /// because that peer acknowledges nothing below it.
    pub(super) fn handle_own_tip(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        tip: Option<&SignedBatchHeader>,
    ) {
        let Some(own_lane) = self.config.own_lane else {
            return;
        };
        if let Some(resumption) = &mut self.resumption {
            if resumption.add_answer(&self.committee, own_lane, peer, tip) {
                self.fetcher.own_lane_holder = Some(peer.into());
            }
        } else if let Some(tip) = tip
            && tip.header.lane == own_lane
            && tip.header.height > self.lanes[own_lane].progress.held_height
            && self.late_tip_senders.insert(peer)
            && tip.verify_signature(&self.committee)
        {
            self.fetcher.own_lane_holder = Some(peer.into());
            self.request_ancestors(now, tip.header.compute_id(), Duration::ZERO);
        }
    }

    pub(super) fn advance_resumption(&mut self, now: Duration) {
        let (Some(resumption), Some(own_lane)) = (&mut self.resumption, self.config.own_lane)
        else {
            return;
        };
        let progress = self.lanes[own_lane].progress;
        match resumption.get_next_step(
            now,
            &self.committee,
            progress.held_height.max(progress.finalized_height),
        ) {
            Step::Wait => {}
            Step::Fetch(tip) => self.request_ancestors(now, tip, Duration::ZERO),
            Step::Finish => {
                self.resumption = None;
                let tip = self
                    .get_own_tip()
                    .unwrap_or(self.own_entry.get_tip_id(own_lane));
                self.actions.push_back(Action::OwnTip(tip));
            }
        }
    }
}
