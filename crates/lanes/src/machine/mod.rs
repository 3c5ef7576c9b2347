//! The state machine. Its handlers are grouped by topic in the submodules.

mod assembly;
mod reception;
mod sending;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatrena_flow::RateMeter;
use vatrena_types::{BatchId, BlockHeader, Committee, LaneEntry, ValidatorIndex, ValidatorSet};

use crate::{
    Action, Config, Input, LaneProgress, Message, PeerIndex, Priority, Recovered,
    dissemination::Disseminator,
    fetcher::Fetcher,
    lane::{Entry, Lane, Sender},
    peers::Peers,
    resumption::Resumption,
    server::Server,
};

/// How often work that waits for a rate limit is reconsidered.
const RATE_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// How often the slow timers of the own lane are checked.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What arrives of one lane.
#[derive(Debug, Clone, Default)]
struct LaneTraffic {
    live_rate: RateMeter,
    relay_rate: RateMeter,
    /// Whether the lane's last needed batch had to be fetched, and none has arrived in time since.
    is_late: bool,
    /// The heights that relays delivered since the last report to the owner.
    delivered_heights: Vec<u64>,
}

/// The data plane of one node. `L` is the driver's storage location of a batch.
///
/// After any number of [`Lanes::handle_input`] calls, and at [`Lanes::get_next_deadline`], the
/// driver calls [`Lanes::handle_timers`] and then drains [`Lanes::poll_action`].
#[derive(Debug)]
pub struct Lanes<L> {
    config: Config,
    committee: Arc<Committee>,
    lanes: Vec<Lane<L>>,
    traffic: Vec<LaneTraffic>,
    live_rate: RateMeter,
    next_delivery_report: Duration,
    next_gap_scan: Duration,
    peers: Peers,
    /// Until when a sender's batches of a lane are ignored, after an invalid one.
    bans: BTreeMap<(Sender, ValidatorIndex), Duration>,
    fetcher: Fetcher,
    server: Server,
    disseminator: Disseminator,
    /// `Some` until the tip of the own lane is known.
    resumption: Option<Resumption>,
    /// The own lane in the newest finalized block.
    own_entry: LaneEntry,
    last_sealed: Option<BatchId>,
    /// The peers that reported a higher tip of the own lane after the resumption had ended.
    late_tip_senders: ValidatorSet,
    /// When the own lane last had nothing unfinalized, advanced, or was sent again.
    own_progress_at: Duration,
    /// The finalized blocks after the assembled one, without gaps.
    blocks: VecDeque<BlockHeader>,
    assembled_height: u64,
    finalized_timestamp_ms: u64,
    actions: VecDeque<Action<L>>,
}

impl<L: Copy> Lanes<L> {
    pub fn new(config: Config, committee: Arc<Committee>, recovered: Recovered<L>) -> Self {
        let (peer_count, link_rate) = (config.sources.len(), config.link_bytes_per_second);
        let lanes = committee.iter_validators().zip(recovered.lane_heights);
        let mut machine = Self {
            lanes: lanes
                .map(|(index, height)| Lane::new(index, height))
                .collect(),
            traffic: vec![LaneTraffic::default(); committee.get_size()],
            live_rate: RateMeter::default(),
            next_gap_scan: Duration::ZERO,
            next_delivery_report: Duration::ZERO,
            peers: Peers::new(&config.sources),
            bans: BTreeMap::new(),
            fetcher: Fetcher::new(peer_count, link_rate),
            server: Server::new(&config.sources, link_rate),
            disseminator: Disseminator::new(
                config.dissemination,
                link_rate,
                peer_count,
                committee.get_quorum(),
            ),
            resumption: config.own_lane.map(|_| Resumption::default()),
            own_entry: LaneEntry::default(),
            last_sealed: None,
            late_tip_senders: ValidatorSet::default(),
            own_progress_at: Duration::ZERO,
            blocks: VecDeque::new(),
            assembled_height: recovered.assembled_height,
            finalized_timestamp_ms: 0,
            actions: VecDeque::new(),
            config,
            committee,
        };
        for (signed_header, location) in recovered.pending {
            let id = signed_header.header.compute_id();
            let lane = &mut machine.lanes[usize::from(id.lane)];
            if lane.get_entry(&id).is_none() {
                lane.insert_entry(&id, Entry::new_local(signed_header));
                machine.actions.extend(
                    lane.mark_stored(&id, location)
                        .into_iter()
                        .map(Action::Held),
                );
            }
        }
        machine
    }

    pub fn handle_input(&mut self, now: Duration, input: Input<L>) {
        match input {
            Input::Connected(peer) => self.handle_connection(peer),
            Input::Disconnected(peer) => {
                self.peers.set_connected(peer, false);
                self.fetcher.handle_disconnection(peer);
                self.server.clear_client(peer);
            }
            Input::RoundTrip(peer, round_trip) => self.peers.set_round_trip(peer, round_trip),
            Input::PacedRates { egress, ingress } => {
                self.disseminator.set_egress_rate(egress);
                self.fetcher.set_ingress_rate(ingress);
            }
            Input::Congested(peer, is_congested) => self.server.set_congested(peer, is_congested),
            Input::Message(peer, message) => self.handle_message(now, peer, message),
            Input::OwnBatch(signed_header, bytes) => {
                self.send_own_batch(now, signed_header, &bytes)
            }
            Input::Acknowledged(peer, height) => {
                if self
                    .disseminator
                    .record_acknowledgement(peer.into(), height)
                {
                    self.actions.push_back(Action::Disseminated(height));
                }
            }
            Input::Finalized(header) => self.handle_finality(now, &header),
            Input::NextBlock(header) => self.add_block(now, header),
            Input::Stored(id, location) => self.handle_stored(now, id, location),
            Input::Invalid(id) => self.handle_invalid(now, id),
            Input::Read(request, bytes) => self.send_read_batch(now, request, bytes),
            Input::Repair(range) => self.start_repair(now, range),
        }
    }

    /// Assembles blocks, and starts the fetches and reads that are due.
    pub fn handle_timers(&mut self, now: Duration) {
        self.assemble_blocks();
        self.advance_resumption(now);
        self.resend_stuck_lane(now);
        self.request_absent_parents(now);
        self.report_deliveries(now);
        let get_gap =
            |id: BatchId, first_height| self.lanes[usize::from(id.lane)].get_gap(id, first_height);
        let requests =
            self.fetcher
                .issue_requests(now, &self.peers, self.live_rate.get_rate(now), get_gap);
        self.actions.extend(
            requests
                .into_iter()
                .map(|(peer, message)| Action::Send(peer, Priority::Live, message)),
        );
        self.start_reads(now);
    }

    pub fn poll_action(&mut self) -> Option<Action<L>> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self, now: Duration) -> Duration {
        let is_throttled = self.fetcher.has_ready_requests() || self.server.has_backlog();
        let poll_at = now
            + if is_throttled {
                RATE_POLL_INTERVAL
            } else {
                IDLE_POLL_INTERVAL
            };
        self.fetcher
            .get_next_deadline()
            .map_or(poll_at, |deadline| deadline.min(poll_at))
    }

    pub fn get_lane_progress(&self, lane: ValidatorIndex) -> LaneProgress {
        self.lanes[usize::from(lane)].progress
    }

    /// Returns the median round trip of the bulk connections to the sources.
    pub fn get_median_round_trip(&self) -> Duration {
        self.peers.get_median_round_trip()
    }

    fn handle_message(&mut self, now: Duration, peer: PeerIndex, message: Message) {
        match message {
            Message::Fetch { ranges, is_urgent } => {
                let priority = if is_urgent {
                    Priority::Repair
                } else {
                    Priority::CatchUp
                };
                for range in ranges
                    .into_iter()
                    .filter(|range| usize::from(range.tip.lane) < self.lanes.len())
                {
                    self.server.add_range(peer, range, priority);
                }
            }
            // A follower may only ask.
            _ if !self.peers.is_source(peer) => {}
            Message::Batch {
                relay_targets,
                bytes,
            } => self.receive_live_batch(now, peer, &relay_targets, bytes),
            Message::Fetched { bytes } => self.receive_fetched_batch(now, peer, bytes),
            Message::Missing(id) => self.fetcher.handle_missing(now, peer, id, &self.peers),
            Message::Delivered(heights) => self.disseminator.record_deliveries(peer, &heights),
            Message::Tip(tip) => self.handle_own_tip(now, peer as ValidatorIndex, tip.as_deref()),
        }
    }
}
