//! What is known about each peer: its connection, liveness, timeliness and rate limits.

use std::time::Duration;

use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{Height, ValidatorIndex, ValidatorSet};

use crate::{
    Phase,
    clock::Clock,
    config::{COMPLAINT_INTERVAL, Settings},
    timeouts::RoundTrips,
};

/// How long a peer is ignored after a provable violation. It bounds wasted signature checks.
const MUTE_DURATION: Duration = Duration::from_secs(10);

/// Work that a peer can cause. Refusing any of it is safe, and an honest peer stays below every limit.
///
/// The limits also bound what a Byzantine validator can make an honest one send. Whatever exceeds the
/// driver's send budget delays that validator's barriers (S5).
#[derive(Debug, Clone, Copy)]
pub(crate) enum Work {
    /// Accepting a proposal of this leader, which causes an echo to every peer.
    Acceptance,
    /// Charged to this validator itself.
    LockPublication,
    /// Acknowledging a batch of this peer's lane.
    Acknowledgement,
    LeaderPoll,
    OwnerPoll,
    Complaint,
    /// Asking this peer for complaints.
    ComplaintRequest,
    /// Sending a complaint to this leader. An honest one lacks only those of Byzantine owners.
    ComplaintForwarding,
    /// Sending one message of an availability certificate on request.
    CertificateRelay,
    /// Looking up the certificates that this peer asks for.
    AvailabilityRequest,
    /// Answering the nomination of an equivocator.
    Evidence,
    ParentCertificate,
    OldCommitCertificate,
    State,
    ViewRepair,
    CommitRequest,
    HeaderRequest,
}

impl Work {
    const KIND_COUNT: usize = Self::HeaderRequest as usize + 1;

    fn get_limit(self, settings: &Settings) -> RateLimit {
        let delta = settings.delta;
        let (interval, burst) = match self {
            Self::Acceptance => (
                settings.get_acceptance_interval(),
                2 * settings.window_rounds,
            ),
            Self::LockPublication => (settings.get_min_block_interval() / 2, 4),
            Self::Acknowledgement => (settings.get_min_block_interval() / 8, 32),
            Self::LeaderPoll => (settings.block_interval / 2, 64),
            Self::OwnerPoll | Self::Complaint => (COMPLAINT_INTERVAL, 3),
            Self::ComplaintRequest => (settings.hop / 4, 4),
            Self::ComplaintForwarding => (
                COMPLAINT_INTERVAL / (settings.fault_limit as u32 + 1),
                settings.validator_count as u64,
            ),
            Self::CertificateRelay => (settings.get_min_block_interval() / 6, 32),
            Self::AvailabilityRequest => (settings.get_acceptance_interval(), 32),
            Self::Evidence => (delta, settings.validator_count as u64),
            Self::ParentCertificate => (delta, 8),
            Self::OldCommitCertificate => (Duration::from_secs(1), 2),
            Self::State => (4 * delta, 4),
            Self::ViewRepair => (4 * delta, 1),
            Self::CommitRequest => (delta / 4, 4),
            Self::HeaderRequest => (settings.get_min_block_interval() / 2, 32),
        };
        RateLimit::per_interval(interval, burst)
    }
}

#[derive(Debug, Clone, Default)]
struct Peer {
    heard_at: Duration,
    /// From then on, a disconnected peer is faulty even if it is only stalled.
    absent_at: Duration,
    disconnected_at: Duration,
    was_timely_at_disconnection: bool,
    /// Whether a message has arrived since the last connection opened. Only then does the peer know of it.
    has_used_connection: bool,
    muted_until: Duration,
    has_started: bool,
    round_trip: Option<Duration>,
    commit_vote_height: Height,
    /// When this view first committed a block above the peer's last commit vote.
    commit_vote_awaited_since: Option<Duration>,
    limiters: [Option<RateLimiter>; Work::KIND_COUNT],
}

#[derive(Debug)]
pub(crate) struct Peers {
    settings: Settings,
    peers: Vec<Peer>,
    connected: ValidatorSet,
    live: ValidatorSet,
    timely: ValidatorSet,
    /// The peers that let blocks be committed without their commit votes.
    passive: ValidatorSet,
    /// The disconnected peers whose connection closed after the last recovery, and so not for an own stall.
    departed: ValidatorSet,
    /// See [`Self::get_stalled`].
    stalled: ValidatorSet,
    quorum_round_trip: Duration,
}

impl Peers {
    pub fn new(settings: Settings) -> Self {
        let mut peers = Self {
            settings,
            peers: vec![Peer::default(); settings.validator_count],
            connected: ValidatorSet::default(),
            live: ValidatorSet::default(),
            timely: ValidatorSet::default(),
            passive: ValidatorSet::default(),
            departed: ValidatorSet::default(),
            stalled: ValidatorSet::default(),
            quorum_round_trip: Duration::ZERO,
        };
        peers.update_quorum_round_trip();
        peers
    }

    fn get_peer(&mut self, peer: ValidatorIndex) -> &mut Peer {
        &mut self.peers[peer]
    }

    pub fn get_connected(&self) -> ValidatorSet {
        self.connected
    }

    /// Returns the peers that have finished start-up and were heard within the silence timeout.
    pub fn get_live(&self) -> ValidatorSet {
        self.live
    }

    /// Returns the live peers, and the connected ones that have yet to finish start-up.
    pub fn get_live_or_starting(&self) -> ValidatorSet {
        let is_listed =
            |&peer: &ValidatorIndex| self.live.contains(peer) || !self.peers[peer].has_started;
        self.connected.iter().filter(is_listed).collect()
    }

    /// Returns the live peers that take part in commits, and so are worth waiting for.
    pub fn get_participants(&self) -> ValidatorSet {
        self.live.subtract(&self.passive)
    }

    pub fn get_disconnection_time(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer].disconnected_at
    }

    pub fn was_timely_at_disconnection(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer].was_timely_at_disconnection
    }

    pub fn were_heard_since(&self, peers: ValidatorSet, time: Duration) -> bool {
        peers.iter().all(|peer| self.peers[peer].heard_at >= time)
    }

    pub fn get_timely(&self) -> ValidatorSet {
        self.timely
    }

    pub fn has_live_quorum(&self) -> bool {
        self.live.len() + 1 >= self.settings.quorum
    }

    /// Returns whether E validators take part, this one included.
    pub fn has_fast_quorum(&self) -> bool {
        self.get_participants().len() + 1 >= self.settings.fast_quorum
    }

    pub fn has_timely_quorum(&self) -> bool {
        self.timely.len() + 1 >= self.settings.quorum
    }

    pub fn mark_connected(&mut self, peer: ValidatorIndex) {
        self.connected.insert(peer);
        self.departed.remove(peer);
        self.stalled.remove(peer);
        self.get_peer(peer).has_used_connection = false;
    }

    /// S4: returns the peers that are *known to be stalled*. Each is faulty, or is in a recovery that expects
    /// this validator's answer, and all that it signed before that recovery has arrived here.
    pub fn get_stalled(&self) -> ValidatorSet {
        self.stalled
    }

    /// Call if the connection to `peer` has closed while this validator was neither starting nor recovering.
    pub fn mark_departed(&mut self, peer: ValidatorIndex) {
        if self.peers[peer].has_used_connection {
            self.departed.insert(peer);
        }
    }

    /// Call when a recovery starts. The departed peers that were disconnected for `timeout` before `interrupted_at`
    /// become known to be stalled.
    pub fn classify_departed_peers(&mut self, interrupted_at: Duration, timeout: Duration) {
        for peer in std::mem::take(&mut self.departed).iter() {
            if self.peers[peer].disconnected_at + timeout <= interrupted_at {
                self.stalled.insert(peer);
            }
        }
    }

    /// Takes over from the previous epoch's `earlier` until when each of `peers` may be only stalled.
    pub fn inherit_presence(&mut self, earlier: &Self, peers: ValidatorSet) {
        for peer in peers.iter() {
            self.peers[peer].absent_at = earlier.peers[peer].absent_at;
        }
    }

    /// Takes over from the previous epoch's `earlier` which peers have departed, or are known to be stalled.
    pub fn inherit_departures(&mut self, earlier: &Self) {
        (self.departed, self.stalled) = (earlier.departed, earlier.stalled);
        for peer in earlier.departed.iter() {
            self.peers[peer].disconnected_at = earlier.peers[peer].disconnected_at;
        }
    }

    /// Counts the silence of `peers` anew from `now`.
    pub fn extend_presence(&mut self, peers: ValidatorSet, now: Duration) {
        for peer in peers.iter() {
            self.peers[peer].absent_at = now + self.settings.get_absence_timeout();
        }
    }

    pub fn mark_absent(&mut self, peer: ValidatorIndex) {
        self.get_peer(peer).absent_at = Duration::ZERO;
    }

    /// Returns the peers that were not absent at `time`.
    pub fn list_present(&self, time: Duration) -> ValidatorSet {
        let peers = ValidatorIndex::enumerate(&self.peers);
        let present = peers.filter(|(_, state)| state.absent_at > time);
        present
            .map(|(peer, _)| peer)
            .chain(self.connected.iter())
            .collect()
    }

    /// Returns the peers that were not absent at `interrupted_at`. Their silence counts anew from
    /// `now`, since they could not have reached this validator in between.
    pub fn renew_presence(&mut self, interrupted_at: Duration, now: Duration) -> ValidatorSet {
        let present = self.list_present(interrupted_at);
        self.extend_presence(present, now);
        present
    }

    pub fn mark_disconnected(&mut self, peer: ValidatorIndex, now: Duration) {
        self.get_peer(peer).absent_at = now + self.settings.get_absence_timeout();
        self.get_peer(peer).disconnected_at = now;
        self.get_peer(peer).was_timely_at_disconnection = self.timely.contains(peer);
        self.connected.remove(peer);
        self.record_phase(peer, Phase::Starting);
        self.record_round_trip(peer, None);
    }

    /// Notes the arrival of a message, and returns whether it is to be handled.
    pub fn admit_message(&mut self, peer: ValidatorIndex, now: Duration) -> bool {
        let state = self.get_peer(peer);
        if now < state.muted_until {
            return false;
        }
        state.heard_at = now;
        state.has_used_connection = true;
        if state.has_started {
            self.live.insert(peer);
        }
        true
    }

    pub fn record_phase(&mut self, peer: ValidatorIndex, phase: Phase) {
        let has_started = phase != Phase::Starting;
        self.get_peer(peer).has_started = has_started;
        set_membership(&mut self.live, peer, has_started);
    }

    pub fn record_round_trip(&mut self, peer: ValidatorIndex, round_trip: Option<Duration>) {
        let round_trip = round_trip
            .filter(|round_trip| *round_trip <= 2 * self.settings.delta)
            .filter(|_| self.connected.contains(peer));
        self.get_peer(peer).round_trip = round_trip;
        set_membership(&mut self.timely, peer, round_trip.is_some());
        self.update_quorum_round_trip();
    }

    pub fn record_commit_vote(&mut self, peer: ValidatorIndex, height: Height) {
        let state = self.get_peer(peer);
        // The commit votes for a lock's ancestors follow the one for the lock.
        state.commit_vote_height = state.commit_vote_height.max(height);
        state.commit_vote_awaited_since = None;
        self.passive.remove(peer);
    }

    /// Notes a commit of the current view. A correct peer has the lock within Δ, its header within
    /// 2Δ more, and then commit-votes.
    pub fn record_commit(&mut self, height: Height, now: Duration) {
        for (peer, state) in ValidatorIndex::enumerate(&mut self.peers) {
            if state.commit_vote_height < height
                && now
                    >= *state.commit_vote_awaited_since.get_or_insert(now) + 5 * self.settings.delta
            {
                self.passive.insert(peer);
            }
        }
    }

    /// A view's end excuses the commit votes that are outstanding.
    pub fn record_view_change(&mut self) {
        for state in &mut self.peers {
            state.commit_vote_awaited_since = None;
        }
    }

    pub fn mute_peer(&mut self, peer: ValidatorIndex, now: Duration) {
        self.get_peer(peer).muted_until = now + MUTE_DURATION;
        self.live.remove(peer);
    }

    /// Removes the silent peers from the live set.
    pub fn expire_silent_peers(&mut self, clock: &mut Clock) {
        for peer in self.live.iter() {
            let heard_at = self.get_peer(peer).heard_at;
            if clock.has_expired(heard_at + self.settings.get_silence_timeout()) {
                self.live.remove(peer);
            }
        }
    }

    pub fn get_limiter(&mut self, peer: ValidatorIndex, work: Work) -> &mut RateLimiter {
        self.peers[peer].limiters[work as usize]
            .get_or_insert_with(|| RateLimiter::new(work.get_limit(&self.settings)))
    }

    /// Returns the round trip within which a quorum answers; 2Δ without a timely quorum.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// Returns the count of peers whose round trip is at most `max_round_trip`.
    pub fn count_near_peers(&self, max_round_trip: Duration) -> usize {
        let round_trips = self.peers.iter().filter_map(|peer| peer.round_trip);
        round_trips.filter(|time| *time <= max_round_trip).count()
    }

    pub fn get_round_trips(&self, leader: ValidatorIndex) -> RoundTrips {
        RoundTrips {
            quorum: self.quorum_round_trip,
            leader: self.peers[leader].round_trip.unwrap_or_default(),
        }
    }

    fn update_quorum_round_trip(&mut self) {
        let measured = self.peers.iter().filter_map(|peer| peer.round_trip);
        let mut round_trips: Vec<_> = measured.chain([Duration::ZERO]).collect();
        self.quorum_round_trip = if round_trips.len() < self.settings.quorum {
            2 * self.settings.delta
        } else {
            *round_trips.select_nth_unstable(self.settings.quorum - 1).1
        };
    }
}

pub(crate) fn set_membership(set: &mut ValidatorSet, index: ValidatorIndex, is_member: bool) {
    if is_member {
        set.insert(index);
    } else {
        set.remove(index);
    }
}
