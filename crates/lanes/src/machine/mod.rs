//! The state machine. Its handlers are grouped by topic in the submodules.

mod assembly;
mod reception;
mod relaying;
mod sending;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use vatrena_flow::{PeerScores, RateMeter, ServingBudget};
use vatrena_types::{
    BatchId, BlockHeader, Committee, Height, LaneEntry, PeerIndex, ValidatorIndex, ValidatorSet,
};

use self::{assembly::PartialBody, relaying::Relaying};
use crate::{
    Action, Config, Input, LaneProgress, Message, Priority, Recovered,
    dissemination::Disseminator,
    fetcher::{Environment, Fetcher},
    intake::Intake,
    interface::RemovedRule,
    lane::{Entry, Lane},
    resumption::Resumption,
    server::Server,
    window::Windows,
};

/// How often work that waits for a rate limit is reconsidered.
const RATE_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// How often the slow timers of the own lane are checked.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The data plane of one node. `L` is the driver's storage location of a batch.
///
/// After any number of [`Lanes::handle_input`] calls, and at [`Lanes::get_next_deadline`], the
/// driver calls [`Lanes::handle_timers`] and then drains [`Lanes::poll_action`].
#[derive(Debug)]
pub struct Lanes<L> {
    config: Config,
    committee: Arc<Committee>,
    lanes: Vec<Lane<L>>,
    /// For each lane, the rate at which its owner delivers it.
    lane_rates: Vec<RateMeter>,
    next_gap_scan: Duration,
    peers: PeerScores,
    budget: ServingBudget,
    intake: Intake,
    windows: Windows,
    /// When the windows are next released, and the assembled height is next reported.
    next_window_update: Duration,
    next_report: Duration,
    reported_height: Height,
    relaying: Relaying,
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
    /// The stored batches of the first of `blocks`.
    partial_body: PartialBody<L>,
    assembled_height: Height,
    finalized_timestamp_ms: u64,
    removed_rules: Vec<RemovedRule>,
    actions: VecDeque<Action<L>>,
}

impl<L: Copy> Lanes<L> {
    pub fn new(config: Config, committee: Arc<Committee>, recovered: Recovered<L>) -> Self {
        let (peer_count, link_rate) = (config.sources.len(), config.link_bytes_per_second);
        let (lane_count, quorum) = (committee.get_size(), committee.get_quorum());
        let windows = Windows::new(&recovered.lane_heights, peer_count, quorum, link_rate);
        let lanes = committee.iter_validators().zip(recovered.lane_heights);
        let mut machine = Self {
            lanes: lanes
                .map(|(index, height)| Lane::new(index, height))
                .collect(),
            lane_rates: vec![RateMeter::default(); lane_count],
            next_gap_scan: Duration::ZERO,
            peers: PeerScores::new(&config.sources),
            budget: ServingBudget::new(&config.sources, link_rate),
            intake: Intake::new(peer_count),
            windows,
            next_window_update: Duration::ZERO,
            next_report: Duration::ZERO,
            reported_height: recovered.assembled_height,
            relaying: Relaying::new(lane_count, link_rate),
            fetcher: Fetcher::new(lane_count, peer_count, link_rate),
            server: Server::new(peer_count),
            disseminator: Disseminator::new(link_rate, peer_count, quorum),
            resumption: config.own_lane.map(|_| Resumption::default()),
            own_entry: LaneEntry::default(),
            last_sealed: None,
            late_tip_senders: ValidatorSet::default(),
            own_progress_at: Duration::ZERO,
            blocks: VecDeque::new(),
            assembled_height: recovered.assembled_height,
            finalized_timestamp_ms: 0,
            partial_body: PartialBody::default(),
            removed_rules: Vec::new(),
            actions: VecDeque::new(),
            config,
            committee,
        };
        for (signed_header, location) in recovered.pending {
            let id = signed_header.header.compute_id();
            let lane = &mut machine.lanes[id.lane];
            if lane.get_entry(&id).is_none() {
                lane.insert_entry(&id, Entry::new_local(signed_header));
                lane.mark_stored(&id, location);
            }
        }
        for lane in ValidatorIndex::iter_below(lane_count) {
            machine.hold_batches(Duration::ZERO, lane);
        }
        machine
    }

    /// Makes the protocol lose liveness, to show that the simulator finds it.
    #[cfg(feature = "simulation")]
    pub fn remove_rule(&mut self, rule: RemovedRule) {
        self.removed_rules.push(rule);
        self.fetcher.separates_ancestors = self.has_rule(RemovedRule::SeparateAncestorBudget);
    }

    fn has_rule(&self, rule: RemovedRule) -> bool {
        !self.removed_rules.contains(&rule)
    }

    fn borrow_fetcher(&mut self, now: Duration) -> (&mut Fetcher, Environment<'_>) {
        let environment = Environment {
            now,
            peers: &mut self.peers,
            intake: &self.intake,
            reported_heights: self.windows.get_reported_heights(),
        };
        (&mut self.fetcher, environment)
    }

    pub fn handle_input(&mut self, now: Duration, input: Input<L>) {
        match input {
            Input::Connected(peer) => self.handle_connection(now, peer),
            Input::Disconnected(peer) => {
                self.peers.set_connected(peer, false);
                self.fetcher.handle_disconnection(peer);
                self.server.clear_client(peer);
            }
            Input::RoundTrip(peer, round_trip) => self.peers.record_round_trip(peer, round_trip),
            Input::PacedRates { egress, ingress } => {
                self.disseminator.set_egress_rate(now, egress);
                self.fetcher.pacer.set_ingress_rate(ingress);
            }
            Input::FreeDiskBytes(free_bytes) => self.windows.set_free_disk_bytes(free_bytes),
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
        self.assemble_blocks(now);
        self.update_windows(now);
        self.advance_resumption(now);
        self.resend_stuck_lane(now);
        self.request_absent_parents(now);
        self.report_deliveries(now);
        let get_gap = |id: BatchId, first_height| self.lanes[id.lane].get_gap(id, first_height);
        let mut environment = Environment {
            now,
            peers: &mut self.peers,
            intake: &self.intake,
            reported_heights: self.windows.get_reported_heights(),
        };
        self.fetcher.next_block_height = self.assembled_height + 1;
        let unverified_bytes = self.intake.get_ordered_bytes();
        let requests = (self.fetcher).issue_requests(&mut environment, unverified_bytes, get_gap);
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
        self.lanes[lane].progress
    }

    /// Returns the median round trip of the bulk connections to the sources.
    pub fn get_median_round_trip(&self) -> Duration {
        self.peers.get_median_round_trip()
    }

    /// Returns the table by which every protocol of the bulk plane selects its sources.
    pub fn get_peer_scores(&mut self) -> &mut PeerScores {
        &mut self.peers
    }

    /// Returns the budget from which every protocol of the bulk plane answers requests.
    pub fn get_serving_budget(&mut self) -> &mut ServingBudget {
        &mut self.budget
    }

    fn handle_message(&mut self, now: Duration, peer: PeerIndex, message: Message) {
        let item_count = match &message {
            Message::Fetch { ranges, .. } => Some(ranges.len()),
            Message::Delivered(heights) => Some(heights.len()),
            Message::Batch { .. } | Message::Fetched { .. } | Message::Delegated { .. } => None,
            _ => Some(0),
        };
        if item_count.is_some_and(|count| !self.intake.admit_message(now, peer, count)) {
            return;
        }
        match message {
            Message::Fetch { ranges, demand } => {
                for range in ranges
                    .into_iter()
                    .filter(|range| usize::from(range.tip.lane) < self.lanes.len())
                {
                    self.server.add_range(now, peer, range, demand);
                }
            }
            // A follower may only ask.
            _ if !self.peers.is_source(peer) => {}
            Message::Batch {
                relay_targets,
                bytes,
            } => self.receive_batch(now, peer, true, relay_targets, bytes),
            Message::Fetched { bytes } => self.receive_batch(now, peer, false, Vec::new(), bytes),
            Message::Delegated {
                waiting_peers,
                bytes,
            } => self.receive_batch(now, peer, false, waiting_peers, bytes),
            Message::Missing(id) => {
                let (fetcher, mut environment) = self.borrow_fetcher(now);
                fetcher.handle_missing(&mut environment, peer, id);
            }
            Message::Assembled(height) => self.windows.record_report(peer, height),
            // The sources of a follower are its upstreams, which have no lanes.
            _ if self.config.own_lane.is_none() => {}
            Message::Subscribe(lane) => self.add_subscriber(now, peer, lane),
            Message::Delivered(heights) => self.disseminator.record_deliveries(peer, &heights),
            Message::Tip(tip) => {
                if let Some(validator) = peer.to_validator(self.lanes.len()) {
                    self.handle_own_tip(now, validator, tip.as_deref());
                }
            }
        }
    }
}
