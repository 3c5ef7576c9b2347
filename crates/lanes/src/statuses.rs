//! The exchange of [`Status`] messages: who is responsive, who has spare capacity, and who stores what.
//!
//! Single batches are announced only for the lanes that a peer has to fetch, so a healthy network
//! pays for nothing but the heartbeats.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    time::Duration,
};

use vatrena_flow::PeerScores;
use vatrena_types::{BatchId, Height, PeerIndex, ValidatorIndex, ValidatorSet};

use crate::{
    BatchRange,
    budget::MAX_QUEUE_TIME,
    message::{MAX_LIST_LENGTH, ShortId, Status},
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// Added to a peer's round trip to give the silence after which it is treated as disconnected.
const SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// How long an announcement waits for a batch to the same peer, with which it shares a packet.
const ANNOUNCEMENT_DELAY: Duration = MAX_QUEUE_TIME.checked_div(2).unwrap();
/// A lane's batches are announced until this long after the last fetch.
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(2);
/// The announcements that are kept per peer, in each direction.
const MAX_ANNOUNCEMENTS: usize = 16 * MAX_LIST_LENGTH;

#[derive(Debug, Clone, Default)]
struct Peer {
    heard_at: Duration,
    assembled_height: Option<Height>,
    spare_bytes_per_second: u64,
    fetched_lanes: ValidatorSet,
    refused_lanes: ValidatorSet,
    /// Until when its disk counts as having no room for the own lane.
    exhausted_until: Duration,
    /// Its announcements, oldest first.
    received_ids: VecDeque<ShortId>,
    /// When it gets the next status; `None` while it is disconnected.
    due_at: Option<Duration>,
    unsent_ids: VecDeque<ShortId>,
    unsent_heights: Vec<u64>,
}

impl Peer {
    fn schedule_status(&mut self, time: Duration) {
        self.due_at = self.due_at.map(|due_at| due_at.min(time));
    }
}

#[derive(Debug)]
pub(crate) struct Statuses {
    peers: Vec<Peer>,
    /// A node that fetches all lanes updates it twice for each batch and peer. Nothing iterates over it.
    announcers: HashMap<ShortId, ValidatorSet>,
    /// For each lane, the start and the end of this node's subscription to its announcements.
    subscriptions: Vec<(Duration, Duration)>,
    /// See [`crate::Input::ReadDelay`]. A peer whose status may be unread is not silent.
    pub read_delay: Duration,
}

impl Statuses {
    pub fn new(peer_count: usize, lane_count: usize) -> Self {
        Self {
            peers: vec![Peer::default(); peer_count],
            announcers: HashMap::new(),
            subscriptions: vec![Default::default(); lane_count],
            read_delay: Duration::ZERO,
        }
    }

    pub fn set_counts(&mut self, lane_count: usize, peer_count: usize) {
        self.peers.resize(peer_count, Peer::default());
        self.subscriptions.resize(lane_count, Default::default());
    }

    pub fn set_connected(&mut self, now: Duration, peer: PeerIndex, is_connected: bool) {
        let peer = &mut self.peers[peer];
        (peer.heard_at, peer.due_at) = (now, is_connected.then_some(now));
        (
            peer.assembled_height,
            peer.fetched_lanes,
            peer.refused_lanes,
        ) = Default::default();
        peer.unsent_ids.clear();
        peer.unsent_heights.clear();
    }

    /// Records the status of a source. Returns the lanes to which it has just subscribed.
    pub fn record_status(
        &mut self,
        now: Duration,
        sender: PeerIndex,
        status: &Status,
    ) -> ValidatorSet {
        let (lane_count, peer) = (self.subscriptions.len(), &mut self.peers[sender]);
        (peer.heard_at, peer.assembled_height) = (now, Some(status.assembled_height));
        peer.spare_bytes_per_second = status.spare_bytes_per_second;
        if let Some(validator) = sender.to_validator(lane_count) {
            for &id in &status.stored_ids {
                if self.announcers.entry(id).or_default().insert(validator) {
                    peer.received_ids.push_back(id);
                }
            }
            let excess_count = peer.received_ids.len().saturating_sub(MAX_ANNOUNCEMENTS);
            for id in peer.received_ids.drain(..excess_count) {
                if let Entry::Occupied(mut announcers) = self.announcers.entry(id) {
                    announcers.get_mut().remove(validator);
                    if announcers.get().is_empty() {
                        announcers.remove();
                    }
                }
            }
        }
        let collect_lanes = |lanes: &[ValidatorIndex]| {
            let lanes = lanes.iter().copied();
            lanes
                .filter(|&lane| usize::from(lane) < lane_count)
                .collect()
        };
        peer.refused_lanes = collect_lanes(&status.refused_lanes);
        let lanes = collect_lanes(&status.fetched_lanes);
        let previous_lanes = std::mem::replace(&mut peer.fetched_lanes, lanes);
        peer.fetched_lanes.subtract(&previous_lanes)
    }

    /// Returns the connected sources that send statuses. The others cost what disconnected ones do.
    pub fn list_responsive_peers(&self, now: Duration, scores: &PeerScores) -> Vec<PeerIndex> {
        let is_responsive = |&peer: &PeerIndex| self.is_responsive(now, peer, scores);
        scores.iter_sources().filter(is_responsive).collect()
    }

    pub fn is_responsive(&self, now: Duration, peer: PeerIndex, scores: &PeerScores) -> bool {
        let timeout = scores.get_round_trip(peer) + SILENCE_TIMEOUT + self.read_delay;
        now < self.peers[peer].heard_at + timeout
    }

    pub fn get_assembled_height(&self, peer: PeerIndex) -> Option<Height> {
        self.peers[peer].assembled_height
    }

    pub fn refuses_lane(&self, peer: PeerIndex, lane: ValidatorIndex) -> bool {
        self.peers[peer].refused_lanes.contains(lane)
    }

    pub fn record_exhausted_share(&mut self, now: Duration, peer: PeerIndex) {
        self.peers[peer].exhausted_until = now + SILENCE_TIMEOUT;
    }

    pub fn is_share_exhausted(&self, now: Duration, peer: PeerIndex) -> bool {
        now < self.peers[peer].exhausted_until
    }

    pub fn schedule_status(&mut self, now: Duration, peer: PeerIndex) {
        self.peers[peer].schedule_status(now);
    }

    pub fn get_spare_rate(&self, peer: PeerIndex) -> f64 {
        self.peers[peer].spare_bytes_per_second as f64
    }

    pub fn get_announcers(&self, id: BatchId) -> ValidatorSet {
        self.announcers.get(&id.into()).copied().unwrap_or_default()
    }

    /// Starts or renews the subscription to the announcements of `lane`, and returns its start.
    pub fn subscribe_to_lane(&mut self, now: Duration, lane: ValidatorIndex) -> Duration {
        let (start, end) = &mut self.subscriptions[lane];
        if *end <= now {
            *start = now;
            (self.peers.iter_mut()).for_each(|peer| peer.schedule_status(now));
        }
        *end = now + SUBSCRIPTION_DURATION;
        *start
    }

    /// Announces a stored batch to those of `peers` that have subscribed to its lane.
    pub fn announce_batch(
        &mut self,
        now: Duration,
        id: BatchId,
        peers: impl Iterator<Item = PeerIndex>,
    ) {
        for peer in peers {
            let peer = &mut self.peers[peer];
            if peer.fetched_lanes.contains(id.lane) && peer.unsent_ids.len() < MAX_ANNOUNCEMENTS {
                peer.unsent_ids.push_back(id.into());
                peer.schedule_status(now + ANNOUNCEMENT_DELAY);
            }
        }
    }

    /// Tells the owner of `range` that no pushed copies have arrived.
    pub fn report_misses(&mut self, now: Duration, range: BatchRange) {
        let owner = &mut self.peers[usize::from(range.tip.lane)];
        let room = MAX_LIST_LENGTH - owner.unsent_heights.len();
        (owner.unsent_heights).extend((range.first_height..=range.tip.height).rev().take(room));
        owner.schedule_status(now + ANNOUNCEMENT_DELAY);
    }

    /// Sends a status in the same packet as a batch for `peer`, unless the last one is very recent.
    pub fn join_batch(&mut self, now: Duration, peer: PeerIndex) {
        let peer = &mut self.peers[peer];
        if peer.due_at <= Some(now + HEARTBEAT_INTERVAL - MAX_QUEUE_TIME) {
            peer.schedule_status(now);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.peers.iter().filter_map(|peer| peer.due_at).min()
    }

    /// Returns the statuses that are due.
    pub fn take_statuses(
        &mut self,
        now: Duration,
        assembled_height: Height,
        spare_bytes_per_second: u64,
        list_refused_lanes: impl Fn(PeerIndex) -> Vec<ValidatorIndex>,
    ) -> Vec<(PeerIndex, Status)> {
        let mut statuses = Vec::new();
        for (index, peer) in PeerIndex::enumerate(&mut self.peers) {
            if peer.due_at.is_none_or(|due_at| due_at > now) {
                continue;
            }
            let subscriptions = ValidatorIndex::enumerate(&self.subscriptions);
            let id_count = peer.unsent_ids.len().min(MAX_LIST_LENGTH);
            let status = Status {
                assembled_height,
                spare_bytes_per_second,
                fetched_lanes: (subscriptions.filter(|(_, (_, end))| now < *end))
                    .map(|(lane, _)| lane)
                    .collect(),
                stored_ids: peer.unsent_ids.drain(..id_count).collect(),
                missed_heights: std::mem::take(&mut peer.unsent_heights),
                refused_lanes: list_refused_lanes(index),
            };
            statuses.push((index, status));
            peer.due_at = Some(now + HEARTBEAT_INTERVAL);
            if !peer.unsent_ids.is_empty() {
                peer.schedule_status(now + ANNOUNCEMENT_DELAY);
            }
        }
        statuses
    }
}
