//! What this node sends: its own lane, and the batches that peers ask for.

use std::time::Duration;

use bytes::Bytes;
use vatrena_types::{BatchId, PeerIndex, SignedBatchHeader, ValidatorIndex};

use super::Lanes;
use crate::{Action, Demand, Message, Priority, ReadRequest, lane::Entry, resumption::Step};

/// Added to four median round trips to give the time after which an unfinalized tip is sent again.
const RESEND_MARGIN: Duration = Duration::from_secs(1);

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
        let get_lane_rate = |peer: PeerIndex| self.lane_rates[peer].get_rate(now);
        for (peer, relay_targets) in
            self.disseminator
                .plan_routes(now, id.height, bytes.len(), &self.peers, get_lane_rate)
        {
            let message = Message::Batch {
                relay_targets,
                bytes: bytes.clone(),
            };
            self.actions
                .push_back(Action::Send(peer, Priority::Live, message));
        }
    }

    /// Tells a validator the tip of its lane, and sends it the own tip, whose ancestors it fetches.
    pub(super) fn handle_connection(&mut self, now: Duration, peer: PeerIndex) {
        self.peers.set_connected(peer, true);
        if self.config.own_lane.is_some() && self.peers.is_source(peer) {
            self.disseminator.reset_receiver(peer);
            let tip = self.lanes[peer].get_held_tip().map(Box::new);
            self.actions
                .push_back(Action::Send(peer, Priority::Live, Message::Tip(tip)));
            let report = Message::Assembled(self.assembled_height);
            self.actions
                .push_back(Action::Send(peer, Priority::Live, report));
            if let Some(own_tip) = self.get_own_tip() {
                self.server
                    .add_range(now, peer, own_tip.into(), Demand::Urgent);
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
        if now < self.own_progress_at + 4 * self.peers.get_median_round_trip() + RESEND_MARGIN {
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
            for peer in self
                .peers
                .iter_sources()
                .filter(|&peer| is_forked || !self.disseminator.has_acknowledged(peer, tip.height))
            {
                self.server.add_range(now, peer, tip.into(), Demand::Urgent);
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
                self.fetcher.record_holder(own_lane, peer.into());
            }
        } else if let Some(tip) = tip
            && tip.header.lane == own_lane
            && tip.header.height > self.lanes[own_lane].progress.held_height
            && self.late_tip_senders.insert(peer)
            && tip.verify_signature(&self.committee)
        {
            self.fetcher.record_holder(own_lane, peer.into());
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

    pub(super) fn start_reads(&mut self, now: Duration) {
        while let Some((peer, range, demand)) = self.server.start_read(now, &self.budget) {
            let priority = match demand {
                Demand::CatchUp => Priority::CatchUp,
                Demand::Urgent | Demand::Ancestor | Demand::Subscription => Priority::Repair,
            };
            let lane = &self.lanes[range.tip.lane];
            let request = ReadRequest {
                peer,
                range,
                priority,
                location: lane.get_location(&range.tip),
            };
            if request.location.is_some() || range.tip.height <= lane.progress.assembled_height {
                self.actions.push_back(Action::Read(request));
            } else {
                self.send_read_batch(now, request, None);
            }
        }
    }

    pub(super) fn send_read_batch(
        &mut self,
        now: Duration,
        request: ReadRequest<L>,
        bytes: Option<Bytes>,
    ) {
        let ReadRequest {
            peer,
            range,
            priority,
            ..
        } = request;
        let header = bytes
            .as_deref()
            .and_then(|bytes| SignedBatchHeader::decode_prefix(bytes).ok())
            .map(|signed| signed.header);
        // The batch ordered at the requested height may be another fork.
        let Some((header, bytes)) = header
            .filter(|header| header.compute_id() == range.tip)
            .zip(bytes)
        else {
            self.budget.charge_answer(now, peer, 0);
            self.server.finish_read(now, peer, range, 0, None);
            return self.actions.push_back(Action::Send(
                peer,
                Priority::Repair,
                Message::Missing(range.tip),
            ));
        };
        let next_tip = Some(header.get_parent_id())
            .filter(|parent| parent.height >= range.first_height.max(1));
        if self.windows.has_spread(range.tip) {
            self.budget.charge_answer(now, peer, bytes.len());
        } else {
            self.budget.charge_scarce_answer(now, peer, bytes.len());
        }
        self.server
            .finish_read(now, peer, range, bytes.len(), next_tip);
        // Two holders cannot send a copy to everyone, but each receiver can pass its copy on.
        let is_validator = |peer| self.config.own_lane.is_some() && self.peers.is_source(peer);
        let waiting_peers = if priority == Priority::Repair
            && is_validator(peer)
            && self.budget.is_contended(now)
        {
            let is_eligible = |validator: ValidatorIndex| is_validator(validator.into());
            (self.server).delegate_batch(now, range.tip, header.get_parent_id(), is_eligible)
        } else {
            Vec::new()
        };
        let message = if waiting_peers.is_empty() {
            Message::Fetched { bytes }
        } else {
            Message::Delegated {
                waiting_peers,
                bytes,
            }
        };
        self.actions
            .push_back(Action::Send(peer, priority, message));
    }
}
