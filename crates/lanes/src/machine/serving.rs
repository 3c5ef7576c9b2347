//! What this node sends of other lanes: the copies that it relays, and its answers to requests.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_types::{BatchId, BlockHeader, PeerIndex, SignedBatchHeader};

use super::Lanes;
use crate::{
    Action, BatchRange, Cause, Message, Priority, ReadRequest, Routes, Ticket,
    budget::{MAX_PUSH_SHARE, MAX_QUEUE_TIME, READ_TIME, get_queue_time},
    contributions::Standing,
    routing::DISTANT_ROUND_TRIP,
    uplink::{Class, Content, Transfer},
};

/// A busy uplink relays at most this many copies for each batch of a lane on average, or
/// one for an eighth of the validators.
const MIN_RELAYED_COPY_LIMIT: usize = 3;

impl<L: Copy> Lanes<L> {
    /// Forwards a batch, once, before verifying it. The targets ban a relay only for this owner's
    /// unordered batches, so an owner that has an invalid batch relayed delays only its own lane.
    pub(super) fn relay_batch(
        &mut self,
        now: Duration,
        id: BatchId,
        routes: &Arc<Routes>,
        bytes: &Bytes,
    ) {
        let Some(own_lane) = self.config.get_own_lane() else {
            return;
        };
        // A near target fetches a finalized batch before this copy arrives. A distant one would lose a round trip.
        let is_finalized = id.height <= self.lanes[id.lane].progress.finalized_height;
        let distant_round_trip = self.peers.get_median_round_trip() + DISTANT_ROUND_TRIP;
        let targets: Vec<_> = (routes.iter_targets(own_lane.into()))
            .filter(|&target| usize::from(target) < self.lanes.len() && target != id.lane)
            .map(PeerIndex::from)
            .filter(|&peer| self.accepts_push(now, peer, id.lane))
            .filter(|&peer| !is_finalized || self.peers.get_round_trip(peer) > distant_round_trip)
            .collect();
        if targets.is_empty() || !self.lanes[id.lane].mark_relayed(&id) {
            return;
        }
        let size_bytes = targets.len() * bytes.len();
        let is_excessive = self.record_relay_request(now, id, size_bytes);
        if is_excessive && self.uplink.is_busy(now) {
            return self.traffic.add_bytes(Cause::Shed, size_bytes);
        }
        let deadline = self.get_push_deadline(now, size_bytes);
        for receiver in targets {
            let class = match self.get_standing(now, receiver) {
                // A Byzantine target refuses no relay, so it could get each batch from all of them.
                Standing::Contributor if self.contributions.has_credit(receiver, false) => {
                    self.contributions.charge_credit(receiver, bytes.len());
                    Class::Relay
                }
                Standing::Contributor | Standing::Holder => Class::UnpaidRelay,
                Standing::Idle => Class::IdlePush,
            };
            let content = Content::Batch(Cause::Relayed, Some(routes.clone()), bytes.clone());
            self.queue_transfer(Transfer::new(receiver, content, class, deadline));
        }
    }

    /// Returns whether the owner of `id` has recently asked this relay for more copies than a correct one
    /// needs, which is about two for each batch. Other relays may have been given the same targets.
    fn record_relay_request(&mut self, now: Duration, id: BatchId, size_bytes: usize) -> bool {
        let max_copy_count = (self.lanes.len() / 8).max(MIN_RELAYED_COPY_LIMIT) as f64;
        let lane = &mut self.lanes[id.lane];
        let relayed_rate = lane.relayed_rate.get_rate(now);
        lane.relayed_rate.add_bytes(now, size_bytes);
        relayed_rate > max_copy_count * lane.rate.get_rate(now)
    }

    /// Returns when the targets of queued copies of `size_bytes` in all fetch them.
    pub(super) fn get_push_deadline(&self, now: Duration, size_bytes: usize) -> Duration {
        let send_seconds = size_bytes as f64 / ((1.0 - MAX_PUSH_SHARE) * self.uplink.get_rate());
        now + self.peers.get_median_round_trip()
            + MAX_QUEUE_TIME
            + Duration::from_secs_f64(send_seconds)
    }

    /// Queues the batches of an assembled block for each subscriber, as if it had requested them.
    pub(super) fn push_block(&mut self, now: Duration, header: &BlockHeader) {
        for peer in self.subscribers.list_peers(now) {
            for (lane, entry) in header.iter_advanced_lanes() {
                let range = BatchRange {
                    tip: entry.get_tip_id(lane),
                    first_height: *entry.get_heights().start(),
                };
                self.queue_range(now, peer, (Ticket::SUBSCRIBED, range), false);
            }
        }
    }

    pub(super) fn queue_range(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        (ticket, range): (Ticket, BatchRange),
        is_urgent: bool,
    ) {
        let deadline = now
            + get_queue_time(
                is_urgent && !ticket.is_deferrable(),
                self.peers.get_round_trip(peer),
            );
        let content = Content::Range(ticket, range);
        let class = self.select_first_class(range.tip, is_urgent);
        let transfer = Transfer::new(peer, content, class, deadline);
        let is_known = self
            .lanes
            .get(usize::from(range.tip.lane))
            .is_some_and(|lane| {
                range.tip.height <= lane.progress.assembled_height
                    || self.find_location(&range.tip).is_some()
            });
        // That ticket would make the answer exempt from credit.
        if is_known && ticket != Ticket::NONE {
            self.queue_transfer(transfer);
        } else {
            self.drop_transfer(transfer);
        }
    }

    pub(super) fn queue_transfer(&mut self, transfer: Transfer) {
        if let Err(transfer) = self.uplink.push_transfer(transfer) {
            self.drop_transfer(transfer);
        }
    }

    fn drop_transfer(&mut self, transfer: Transfer) {
        match transfer.content {
            Content::Batch(_, _, bytes) => self.traffic.add_bytes(Cause::Shed, bytes.len()),
            Content::Range(ticket, range) => {
                self.decline_range(transfer.receiver, ticket, range.tip)
            }
        }
    }

    fn decline_range(&mut self, peer: PeerIndex, ticket: Ticket, id: BatchId) {
        if ticket != Ticket::NONE {
            (self.actions).push_back(Action::Send(
                peer,
                Priority::Live,
                Message::Declined {
                    ticket,
                    holders: self.uplink.list_holders(id),
                },
            ));
        }
    }

    pub(super) fn start_transfers(&mut self, now: Duration) {
        for transfer in self.uplink.take_expired(now) {
            self.drop_transfer(transfer);
        }
        while let Some(result) = self.uplink.pop_transfer(now, &mut self.contributions) {
            match result {
                Ok(transfer) => self.start_transfer(transfer),
                Err(transfer) => self.drop_transfer(transfer),
            }
        }
    }

    fn start_transfer(&mut self, transfer: Transfer) {
        self.actions.push_back(match transfer.content {
            Content::Batch(cause, routes, bytes) => {
                self.traffic.add_bytes(cause, bytes.len());
                let message = Message::Batch { routes, bytes };
                Action::Send(transfer.receiver, transfer.class.get_priority(), message)
            }
            Content::Range(ticket, range) => Action::Read(ReadRequest {
                range,
                location: self.find_location(&range.tip),
                ticket,
                transfer: Box::new(transfer),
            }),
        });
    }

    pub(super) fn send_read_batch(
        &mut self,
        now: Duration,
        request: ReadRequest<L>,
        bytes: Option<Bytes>,
    ) {
        let ReadRequest {
            range,
            ticket,
            transfer,
            ..
        } = request;
        let (peer, transfer) = (transfer.receiver, *transfer);
        // The batch ordered at the requested height may be another fork.
        let batch = bytes.and_then(|bytes| {
            let header = SignedBatchHeader::decode_prefix(&bytes).ok()?.header;
            (header.compute_id() == range.tip).then_some((header.get_parent_id(), bytes))
        });
        let size_bytes = batch.as_ref().map_or(0, |(_, bytes)| bytes.len());
        let cause = if transfer.class.is_spare() {
            self.uplink.finish_spare_read(now, &transfer, size_bytes);
            Cause::ServedSpare
        } else {
            Cause::Served
        };
        self.traffic.add_bytes(cause, size_bytes);
        let Some((parent, bytes)) = batch else {
            return self.drop_transfer(transfer);
        };
        // A validator's gaps must not rank below the newer batches that are pushed to it.
        let priority = match ticket.is_live() && self.is_voter(peer) {
            true => Priority::Live,
            false => transfer.class.get_priority(),
        };
        (self.actions).push_back(Action::Send(
            peer,
            priority,
            Message::Fetched { ticket, bytes },
        ));
        if parent.height >= range.first_height.max(1) {
            let remainder = Transfer {
                content: Content::Range(
                    ticket,
                    BatchRange {
                        tip: parent,
                        ..range
                    },
                ),
                class: self.select_first_class(parent, transfer.is_urgent),
                is_started: true,
                deadline: transfer.deadline + READ_TIME,
                ..transfer
            };
            self.queue_transfer(remainder);
        }
    }

    /// Sets the height of each lane up to which a read of a batch waits for the object store.
    pub fn set_evicted_heights(&mut self, lane_heights: Vec<u64>) {
        self.evicted_heights = lane_heights;
    }

    /// Returns the class in which a request starts. The uplink moves it on if it does not qualify.
    fn select_first_class(&self, id: BatchId, is_urgent: bool) -> Class {
        if self.evicted_heights.get(usize::from(id.lane)) >= Some(&id.height) {
            Class::Evicted
        } else if !is_urgent {
            Class::Spare
        } else if self.config.get_own_lane() == Some(id.lane) && id.height > self.own_entry.height {
            Class::OwnLane
        } else {
            Class::FirstCopy
        }
    }
}
