//! What is known about each peer: its connection, liveness, timeliness and rate limits.

use std::time::Duration;

use vatrena_types::{ValidatorIndex, ValidatorSet};

use crate::{Phase, clock::Clock, config::Settings};

/// How long a peer is ignored after a provable violation. It bounds wasted signature checks.
const MUTE_DURATION: Duration = Duration::from_secs(10);

/// Work that a peer can cause. Refusing any of it is safe, and an honest peer stays below every limit.
///
/// The limits also bound what a liar can make one honest validator send to another. The driver's
/// receive limit must exceed that, or it would delay honest messages beyond Δ.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Work {
    /// Accepting a proposal of this leader, which causes an echo to every peer.
    Acceptance,
    LeaderPoll,
    OwnerPoll,
    Complaint,
    ParentCertificate,
    State,
    ViewRepair,
    CommitRequest,
    HeaderRequest,
}

impl Work {
    const KIND_COUNT: usize = Self::HeaderRequest as usize + 1;

    /// Returns the sustained interval and the burst size.
    fn get_limit(self, settings: &Settings) -> (Duration, u32) {
        let delta = settings.delta;
        match self {
            Self::Acceptance => (
                settings.get_acceptance_interval(),
                2 * settings.window_rounds as u32,
            ),
            Self::LeaderPoll => (settings.block_interval / 2, 64),
            Self::OwnerPoll | Self::Complaint => (4 * delta, 2),
            Self::ParentCertificate => (delta, 8),
            Self::State => (4 * delta, 4),
            Self::ViewRepair => (4 * delta, 1),
            Self::CommitRequest => (delta / 4, 4),
            Self::HeaderRequest => (settings.get_min_block_interval() / 2, 32),
        }
    }
}

#[derive(Debug, Clone, Default)]
struct Peer {
    heard_at: Duration,
    muted_until: Duration,
    has_started: bool,
    round_trip: Option<Duration>,
    /// Per kind of work, the time at which the peer's full burst is available again.
    limit_recovery_times: [Duration; Work::KIND_COUNT],
}

#[derive(Debug)]
pub(crate) struct Peers {
    settings: Settings,
    peers: Vec<Peer>,
    connected: ValidatorSet,
    live: ValidatorSet,
    timely: ValidatorSet,
}

impl Peers {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            peers: vec![Peer::default(); settings.validator_count],
            connected: ValidatorSet::default(),
            live: ValidatorSet::default(),
            timely: ValidatorSet::default(),
        }
    }

    fn get_peer(&mut self, peer: ValidatorIndex) -> &mut Peer {
        &mut self.peers[usize::from(peer)]
    }

    pub fn get_connected(&self) -> ValidatorSet {
        self.connected
    }

    /// Returns the peers that have finished start-up and were heard within the silence timeout.
    pub fn get_live(&self) -> ValidatorSet {
        self.live
    }

    pub fn get_timely(&self) -> ValidatorSet {
        self.timely
    }

    pub fn has_live_quorum(&self) -> bool {
        self.live.len() + 1 >= self.settings.quorum
    }

    pub fn has_timely_quorum(&self) -> bool {
        self.timely.len() + 1 >= self.settings.quorum
    }

    /// Returns whether `set` contains every live peer.
    pub fn covers_live_peers(&self, set: &ValidatorSet) -> bool {
        set.len() >= self.live.len() && self.live.iter().all(|peer| set.contains(peer))
    }

    pub fn mark_connected(&mut self, peer: ValidatorIndex) {
        self.connected.insert(peer);
    }

    pub fn mark_disconnected(&mut self, peer: ValidatorIndex) {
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
    }

    pub fn mute_peer(&mut self, peer: ValidatorIndex, now: Duration) {
        self.get_peer(peer).muted_until = now + MUTE_DURATION;
        self.live.remove(peer);
    }

    /// Removes the silent peers from the live set. Silence before `stalled_at` does not count.
    pub fn expire_silent_peers(&mut self, clock: &mut Clock, stalled_at: Duration) {
        for peer in self.live.iter() {
            let heard_at = self.get_peer(peer).heard_at.max(stalled_at);
            if clock.has_expired(heard_at + self.settings.get_silence_timeout()) {
                self.live.remove(peer);
            }
        }
    }

    /// Returns whether `peer` is within its rate limit for `work`, and if so charges it.
    pub fn admit_work(&mut self, peer: ValidatorIndex, work: Work, now: Duration) -> bool {
        let (interval, burst) = work.get_limit(&self.settings);
        let recovery_time = &mut self.get_peer(peer).limit_recovery_times[work as usize];
        let charged = now.max(*recovery_time) + interval;
        let is_admitted = charged <= now + burst * interval;
        if is_admitted {
            *recovery_time = charged;
        }
        is_admitted
    }

    /// Returns the round trip within which a quorum answers; 2Δ without a timely quorum.
    pub fn get_quorum_round_trip(&self) -> Duration {
        let mut round_trips: Vec<_> = self
            .peers
            .iter()
            .filter_map(|peer| peer.round_trip)
            .collect();
        round_trips.push(Duration::ZERO);
        if round_trips.len() < self.settings.quorum {
            return 2 * self.settings.delta;
        }
        *round_trips.select_nth_unstable(self.settings.quorum - 1).1
    }
}

pub(crate) fn set_membership(set: &mut ValidatorSet, index: ValidatorIndex, is_member: bool) {
    if is_member {
        set.insert(index);
    } else {
        set.remove(index);
    }
}
