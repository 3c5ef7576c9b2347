//! The bulk plane: the lanes machine, and everything between it and the mesh, the workers and the
//! other machines. It divides frames among the channels, feeds finalized headers to assembly, decides
//! when a batch counts as held, and pushes back on peers. It touches no batch body.

mod epoch_entry;
mod forwarding;
mod in_flight;
mod interface;
#[cfg(test)]
mod tests;
mod verification;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatrena_lanes::{self as lanes, Config, Lanes, Message, Priority, Recovered};
use vatrena_types::{
    BatchId, BlockHeader, Committee, Digest, Height, PeerIndex, ValidatorIndex, ValidatorSet,
};

pub use self::{
    forwarding::is_answer_frame,
    interface::{Action, BatchToken, Input, VerificationJob},
    verification::authenticate_batches,
};
use self::{
    forwarding::{Forwarder, is_request},
    in_flight::InFlightBatches,
};
use crate::{
    header_sync::HeaderStore,
    routing::{BulkInput, Channel, ControlInput, PeerEvent},
};

/// While this many received bytes await verification or a sync, TCP pushes back on the peers. The
/// lanes machine keeps a minority of the peers below it, so only a slow disk or CPU reaches it.
const MAX_IN_FLIGHT_BYTES: usize = 192 << 20;
/// How often the other machines get a copy of the table of sources.
const SCORES_INTERVAL: Duration = Duration::from_millis(250);
/// No batch is read for a peer whose send queue is this long.
const CONGESTED_QUEUE_BYTES: usize = 512 << 10;
/// How often a congested send queue, or a request that waits for the budget, is checked.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Finalized headers that are kept for assembly until the block store has them.
const MAX_RECENT_HEADERS: usize = 64;

/// `L` is the driver's storage location of a batch.
pub struct BulkPlane<L> {
    lanes: Lanes<L>,
    own_lane: Option<ValidatorIndex>,
    in_flight: InFlightBatches,
    /// Whether batches with a replaced own key may still be in the driver's queue.
    expects_stale_batches: bool,
    /// The copies in flight whose key a change has replaced. The lanes machine has forgotten them.
    abandoned_tokens: BTreeSet<BatchToken>,
    is_paused: bool,
    /// The peers whose send queues are checked: `true` if congested, `false` if recently sent a batch.
    served_peers: BTreeMap<PeerIndex, bool>,
    forwarder: Forwarder,
    next_scores_at: Duration,
    recent_headers: VecDeque<BlockHeader>,
    /// The hash of the last header that assembly was given.
    last_header_hash: Option<Digest>,
    /// Whether the look-ahead of assembly filled up before the headers ran out.
    has_more_headers: bool,
    forked_lanes: ValidatorSet,
    /// Retried in order. The lanes' windows bound them.
    deferred_reports: Vec<Action<L>>,
    actions: VecDeque<Action<L>>,
}

impl<L: Copy> BulkPlane<L> {
    pub fn new(config: Config, committee: Arc<Committee>, mut recovered: Recovered<L>) -> Self {
        // A change may have retired the key of an unordered batch, or a recovery may have abandoned it.
        recovered
            .pending
            .retain(|(signed, _)| signed.verify_signature(&committee));
        Self {
            own_lane: config.get_own_lane(),
            in_flight: InFlightBatches::default(),
            expects_stale_batches: false,
            abandoned_tokens: BTreeSet::new(),
            is_paused: false,
            served_peers: BTreeMap::new(),
            forwarder: Forwarder::new(config.sources.len()),
            next_scores_at: Duration::ZERO,
            recent_headers: VecDeque::new(),
            last_header_hash: None,
            has_more_headers: false,
            forked_lanes: ValidatorSet::default(),
            deferred_reports: Vec::new(),
            actions: VecDeque::new(),
            lanes: Lanes::new(config, committee, recovered),
        }
    }

    pub fn handle_input(&mut self, now: Duration, input: Input<L>) {
        let lanes_input = match input {
            Input::Peer(event) => self.route_peer_event(now, event),
            Input::Local(input) => self.route_local_input(now, input),
            Input::Rejected(token) | Input::Synced(token, _)
                if self.abandoned_tokens.remove(&token) =>
            {
                self.in_flight.remove_batch(token);
                None
            }
            Input::OwnBatch(batch) if self.is_stale_batch(&batch) => None,
            Input::OwnBatch(batch) => {
                let input =
                    lanes::Input::OwnBatch(*batch.get_signed_header(), batch.get_bytes().clone());
                self.actions.push_back(Action::Store(
                    self.in_flight.insert_batch(batch.get_id(), 0),
                    batch,
                ));
                Some(input)
            }
            Input::RoundTrip(peer, round_trip) => Some(lanes::Input::RoundTrip(peer, round_trip)),
            Input::ReadDelay(delay) => Some(lanes::Input::ReadDelay(delay)),
            Input::PacedRates(rates) => Some(lanes::Input::PacedRates(rates)),
            Input::DiskSpace(space) => Some(lanes::Input::DiskSpace(space)),
            Input::DiskFull(is_full) => Some(lanes::Input::DiskFull(is_full)),
            Input::MemberQuota(rate) => Some(lanes::Input::MemberQuota(rate)),
            Input::Quarantined(batches) => Some(lanes::Input::Quarantined(batches)),
            Input::Rejected(token) => {
                Some(lanes::Input::Invalid(self.in_flight.remove_batch(token)))
            }
            Input::Synced(token, location) => Some(lanes::Input::Stored(
                self.in_flight.remove_batch(token),
                location,
            )),
            Input::Read(request, bytes) => Some(lanes::Input::Read(request, bytes)),
        };
        if let Some(input) = lanes_input {
            self.lanes.handle_input(now, input);
        }
    }

    /// Assembles blocks, and starts the fetches and reads that are due. `get_queued_bytes` returns the
    /// length of the send queue to a peer.
    pub fn handle_timers(
        &mut self,
        now: Duration,
        store: &impl HeaderStore,
        get_queued_bytes: impl Fn(PeerIndex) -> usize,
    ) {
        self.actions.extend(self.deferred_reports.drain(..));
        if now >= self.next_scores_at {
            self.next_scores_at = now + SCORES_INTERVAL;
            (self.lanes).set_evicted_heights(store.get_evicted_lane_heights());
            let event = PeerEvent::Scores(Arc::new(self.lanes.get_peer_scores().clone()), now);
            self.actions.extend([
                Action::Chain(event.clone()),
                Action::Transfer(event.clone()),
                Action::Execution(event),
            ]);
        }
        for (peer, channel, payload) in self
            .forwarder
            .release_requests(now, self.lanes.get_serving_budget())
        {
            self.forward_message(peer, channel, payload);
        }
        self.served_peers.retain(|&peer, was_congested| {
            let is_congested = get_queued_bytes(peer) >= CONGESTED_QUEUE_BYTES;
            if std::mem::replace(was_congested, is_congested) != is_congested {
                self.lanes
                    .handle_input(now, lanes::Input::Congested(peer, is_congested));
            }
            is_congested
        });
        self.has_more_headers = self.add_headers(now, store);
        self.lanes.handle_timers(now);
        while let Some(action) = self.lanes.poll_action() {
            let action = self.convert_action(action);
            self.actions.extend(action);
        }
        let limit_bytes = if self.is_paused {
            MAX_IN_FLIGHT_BYTES / 2
        } else {
            MAX_IN_FLIGHT_BYTES
        };
        if self.is_paused != (self.in_flight.get_charged_bytes() > limit_bytes) {
            self.is_paused = !self.is_paused;
            self.actions
                .push_back(Action::PauseReception(self.is_paused));
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<L>> {
        self.actions.pop_front()
    }

    /// Takes back a [`ControlInput::Held`] that the control queue refused, together with the later ones.
    /// A higher batch cannot stand in for it, since the lane's window may end with it.
    pub fn defer_held_batch(&mut self, batch: BatchId) {
        let (later_reports, other_actions): (VecDeque<_>, _) = (self.actions.drain(..))
            .partition(|action| matches!(action, Action::Control(ControlInput::Held { .. })));
        self.actions = other_actions;
        self.deferred_reports.push(self.create_held_report(batch));
        self.deferred_reports.extend(later_reports);
    }

    fn create_held_report(&self, batch: BatchId) -> Action<L> {
        let epoch = self.lanes.get_committee().get_epoch();
        Action::Control(ControlInput::Held { epoch, batch })
    }

    pub fn get_next_deadline(&self, now: Duration) -> Duration {
        let deadline = self.lanes.get_next_deadline(now);
        if self.has_more_headers && self.lanes.get_next_block_height().is_some() {
            now
        } else if self.forwarder.has_waiting_requests()
            || !self.deferred_reports.is_empty()
            || self.served_peers.values().any(|&is_congested| is_congested)
        {
            deadline.min(now + CONGESTION_POLL_INTERVAL)
        } else {
            deadline
        }
    }

    pub fn get_lanes(&self) -> &Lanes<L> {
        &self.lanes
    }

    /// Makes the protocol lose liveness, to show that the simulator finds it.
    #[cfg(feature = "simulation")]
    pub fn remove_rule(&mut self, rule: lanes::RemovedRule) {
        self.lanes.remove_rule(rule);
    }

    fn route_peer_event(&mut self, now: Duration, event: PeerEvent) -> Option<lanes::Input<L>> {
        let input = match event {
            PeerEvent::Message(peer, frame) => return self.route_frame(now, peer, frame),
            PeerEvent::Scores(..) => return None,
            PeerEvent::Connected(peer) => lanes::Input::Connected(peer),
            PeerEvent::Disconnected(peer) => lanes::Input::Disconnected(peer),
        };
        self.actions.extend([
            Action::Chain(event.clone()),
            Action::Transfer(event.clone()),
            Action::Execution(event),
        ]);
        Some(input)
    }

    fn route_frame(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        frame: Bytes,
    ) -> Option<lanes::Input<L>> {
        match frame.first().copied().and_then(Channel::from_tag) {
            Some(Channel::Lanes) => {
                return Message::decode(frame.slice(1..))
                    .inspect_err(
                        |error| tracing::debug!(peer = peer.0, %error, "ignoring a bulk frame"),
                    )
                    .ok()
                    .map(|message| lanes::Input::Message(peer, message));
            }
            Some(channel) => {
                let payload = self
                    .forwarder
                    .admit_frame(now, peer, channel, frame.slice(1..))?;
                self.forward_message(peer, channel, payload);
            }
            None => tracing::debug!(
                peer = peer.0,
                "ignoring a bulk frame with an unknown channel"
            ),
        }
        None
    }

    fn forward_message(&mut self, peer: PeerIndex, channel: Channel, payload: Bytes) {
        self.actions.push_back(match channel {
            Channel::Transfer => Action::Transfer(PeerEvent::Message(peer, payload)),
            Channel::Assertions => Action::Assertions(peer, payload),
            Channel::Freshness => Action::Freshness(peer, payload),
            Channel::Chain => Action::Chain(PeerEvent::Message(peer, payload)),
            Channel::Lanes | Channel::Execution => {
                Action::Execution(PeerEvent::Message(peer, payload))
            }
        });
    }

    fn route_local_input(&mut self, now: Duration, input: BulkInput) -> Option<lanes::Input<L>> {
        match input {
            BulkInput::Finalized(header) => {
                if let Some(own_lane) = self.own_lane {
                    self.actions
                        .push_back(Action::OwnFinalized(header.get_lane_entry(own_lane).height));
                }
                if self.recent_headers.len() == MAX_RECENT_HEADERS {
                    self.recent_headers.pop_front();
                }
                self.recent_headers.push_back(header.clone());
                Some(lanes::Input::Finalized(header))
            }
            BulkInput::Certified(height) => Some(lanes::Input::Certified(height)),
            BulkInput::Forgery {
                batch,
                timestamp_ms,
            } => Some(lanes::Input::Forgery {
                batch,
                timestamp_ms,
            }),
            // Every call of `handle_timers` looks for new blocks.
            BulkInput::BlocksStored => None,
            BulkInput::Repair(range) => Some(lanes::Input::Repair(range)),
            BulkInput::Backfill(range) => Some(lanes::Input::Backfill(range)),
            BulkInput::Acknowledged {
                epoch,
                peer,
                height,
            } => (epoch == self.lanes.get_committee().get_epoch())
                .then_some(lanes::Input::Acknowledged(peer, height)),
            BulkInput::Outcome(peer, outcome) => {
                self.lanes
                    .get_peer_scores()
                    .record_outcome(now, peer, outcome);
                None
            }
            BulkInput::ChargeRead { peer, size_bytes } => {
                (self.lanes.get_serving_budget()).charge_answer(now, peer, size_bytes);
                None
            }
            BulkInput::Send {
                peer,
                channel,
                payload,
            } => {
                let mut priority = Priority::Repair;
                if !matches!(channel, Channel::Assertions | Channel::Freshness)
                    && !is_request(channel, &payload)
                {
                    if channel == Channel::Transfer {
                        priority = Priority::CatchUp;
                    }
                    (self.lanes.get_serving_budget()).charge_answer(now, peer, payload.len());
                }
                self.actions.push_back(Action::Send {
                    peer,
                    priority,
                    head: vec![channel as u8].into(),
                    body: payload,
                });
                None
            }
        }
    }

    /// Feeds consecutive headers to assembly, and returns whether its look-ahead filled up.
    fn add_headers(&mut self, now: Duration, store: &impl HeaderStore) -> bool {
        let Some(base_height) = store.get_base_height() else {
            return false;
        };
        if base_height > 0 && self.lanes.get_next_block_height() == Some(Height(1)) {
            let Some(block) = store.get_block(base_height) else {
                return false;
            };
            self.lanes.skip_blocks(now, block.header);
        }
        let contiguous_height = store.get_contiguous_height();
        while let Some(height) = self.lanes.get_next_block_height() {
            while self
                .recent_headers
                .pop_front_if(|header| header.height < height)
                .is_some()
            {}
            let header = if height <= contiguous_height {
                store.get_block(height).map(|block| block.header)
            } else {
                // A header that does not extend its predecessor is left to header sync, which halts.
                self.recent_headers.pop_front_if(|header| {
                    header.height == height && Some(header.parent) == self.last_header_hash
                })
            };
            // Another thread may already have stored a block of the next epoch.
            let lane_count = self.lanes.get_committee().get_size();
            let Some(header) = header.filter(|header| header.lanes.len() <= lane_count) else {
                return false;
            };
            self.last_header_hash = Some(header.get_hash());
            self.lanes
                .handle_input(now, lanes::Input::NextBlock(header));
        }
        true
    }

    fn convert_action(&mut self, action: lanes::Action<L>) -> Option<Action<L>> {
        Some(match action {
            lanes::Action::Send(peer, priority, message) => {
                if matches!(message, Message::Batch { .. } | Message::Fetched { .. }) {
                    self.served_peers.entry(peer).or_insert(false);
                }
                let mut head = vec![Channel::Lanes as u8];
                let body = message.encode_parts(&mut head);
                Action::Send {
                    peer,
                    priority,
                    head: head.into(),
                    body,
                }
            }
            lanes::Action::Verify {
                id,
                sender,
                bytes,
                is_catch_up,
            } => Action::Verify(VerificationJob {
                token: self.in_flight.insert_batch(id, bytes.len()),
                id,
                sender,
                bytes,
                is_catch_up,
            }),
            lanes::Action::Held(id) => {
                // No block may order a batch of a suspended member.
                self.lanes.get_committee().get_key(id.lane)?;
                return self.own_lane.map(|_| self.create_held_report(id));
            }
            lanes::Action::Assembled(header, batches) => Action::Assembled(header, batches),
            lanes::Action::Repaired(id, location) => Action::Repaired(id, location),
            lanes::Action::Read(request) => Action::Read(request),
            lanes::Action::OwnTip(tip) => Action::OwnTip(tip),
            lanes::Action::Disseminated(height) => Action::OwnDisseminated(height),
            lanes::Action::Fork(headers) => Action::LaneForked {
                is_first: self.forked_lanes.insert(headers[0].header.lane),
                headers,
            },
        })
    }
}
