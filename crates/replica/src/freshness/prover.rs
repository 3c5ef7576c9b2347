//! Starts the rounds of a node, and passes their proofs to its lease, its clients and its followers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatrena_consensus::Urgency;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{
    Committee, Digest, HeadBound, HeadProof, Height, PeerIndex, Signature, ValidatorIndex, encode,
};

use super::{
    Action, BulkMessage, ControlMessage, Lease, get_min_round_interval,
    round::{MAX_PATH_LENGTH, NonceTree, Recipient, Round},
};
use crate::{Membership, Peer, Role};

/// The rounds that a node starts within the duration of its lease, if nobody asks for one.
const RENEWALS_PER_LEASE: u32 = 8;
/// A follower passes the nonces of its own followers on after at most this fraction of a renewal interval.
const FORWARDING_DIVISOR: u32 = 4;
/// A validator repeats a round that no quorum has answered after this many Δ, if blocks are finalized meanwhile.
const RETRY_DELTAS: u32 = 4;
/// A follower waits this much longer, since its requests take the bulk plane.
const FOLLOWER_RETRY_MARGIN: Duration = Duration::from_secs(1);
/// A lease of fewer Δ, which only `min_delta_ms` causes, may end before an ordinary proof is usable.
const MIN_LEASE_DELTAS: u32 = 16;
/// While this many rounds are unfinished, clients wait for the next renewal.
pub(super) const MAX_URGENT_ROUNDS: usize = 32;
/// This many rounds may start without the least interval, so that few reads wait for one.
const ROUND_BURST_COUNT: u64 = 8;
/// The followers in a row through which a client's nonce is forwarded without a delay.
const MAX_URGENT_HOP_COUNT: u8 = 8;

pub(super) struct Prover<R> {
    committee: Arc<Committee>,
    /// `None` on a validator.
    upstreams: Option<Vec<PeerIndex>>,
    renewal_interval: Duration,
    retry_interval: Duration,
    needs_immediate_proofs: bool,
    round_timeout: Duration,
    finalized_height: Height,
    /// The unfinished rounds, oldest first.
    rounds: VecDeque<Round<R>>,
    last_started_at: Option<Duration>,
    /// Whether a block was finalized after the last round started, which shows that the peers are reachable.
    has_finalized_since_round: bool,
    round_limiter: RateLimiter,
    /// A follower's first requests precede its connections, so it repeats them sooner, and as urgent ones.
    awaits_first_proof: bool,
    waiting_clients: Vec<(Digest, R)>,
    /// The newest nonce of a follower covers its earlier ones.
    waiting_followers: BTreeMap<PeerIndex, Digest>,
    /// The greatest one among the waiting nonces.
    urgent_hop_count: u8,
}

impl<R> Prover<R> {
    pub fn new(
        committee: Arc<Committee>,
        role: &Role,
        peers: &[Peer],
        lease: &Lease,
        delta: Duration,
    ) -> Self {
        let sources = PeerIndex::iter_below(peers.len()).filter(|&peer| peers[peer].is_source);
        Self {
            upstreams: (!role.is_validator()).then(|| sources.collect()),
            renewal_interval: lease.get_duration() / RENEWALS_PER_LEASE,
            retry_interval: RETRY_DELTAS * delta
                + u32::from(!role.is_validator()) * FOLLOWER_RETRY_MARGIN,
            needs_immediate_proofs: lease.get_duration() < MIN_LEASE_DELTAS * delta,
            round_timeout: lease.get_duration(),
            finalized_height: committee.get_first_height(),
            rounds: VecDeque::new(),
            last_started_at: None,
            has_finalized_since_round: false,
            round_limiter: RateLimiter::new(RateLimit::per_interval(
                get_min_round_interval(committee.get_size()),
                ROUND_BURST_COUNT,
            )),
            awaits_first_proof: !role.is_validator(),
            waiting_clients: Vec::new(),
            waiting_followers: BTreeMap::new(),
            urgent_hop_count: 0,
            committee,
        }
    }

    /// Only the new committee's signatures count. Its first round starts at once, and covers the unfinished ones.
    pub fn enter_epoch(&mut self, membership: &Membership, lease: &Lease) {
        let next = Self::new(
            membership.committee.clone(),
            &membership.role,
            &membership.peers,
            lease,
            Duration::from_millis(membership.timing.delta_ms),
        );
        let previous = std::mem::replace(self, next);
        self.record_finalized(previous.finalized_height);
        self.rounds = previous.rounds;
        self.rounds.iter_mut().for_each(Round::discard_answers);
        self.waiting_clients = previous.waiting_clients;
        self.waiting_followers = previous.waiting_followers;
    }

    pub fn add_client(&mut self, nonce: Digest, reply: R) {
        self.waiting_clients.push((nonce, reply));
        self.urgent_hop_count = MAX_URGENT_HOP_COUNT;
    }

    pub fn add_follower(&mut self, peer: PeerIndex, nonce: Digest, urgent_hop_count: u8) {
        self.waiting_followers.insert(peer, nonce);
        self.urgent_hop_count = urgent_hop_count.clamp(self.urgent_hop_count, MAX_URGENT_HOP_COUNT);
    }

    pub fn record_finalized(&mut self, height: Height) {
        self.has_finalized_since_round |= height > self.finalized_height;
        self.finalized_height = self.finalized_height.max(height);
    }

    pub fn add_signature(
        &mut self,
        signer: ValidatorIndex,
        bound: HeadBound,
        signature: Signature,
    ) {
        if let Some(round) = self
            .rounds
            .iter_mut()
            .find(|round| round.root == bound.root)
        {
            round.add_signature(&self.committee, signer, bound, signature);
        }
    }

    pub fn add_proof(&mut self, peer: PeerIndex, root: Digest, proof: HeadProof) {
        if self
            .upstreams
            .iter()
            .flatten()
            .any(|&upstream| upstream == peer)
            && let Some(round) = self.rounds.iter_mut().find(|round| round.root == root)
        {
            round.add_proof(&self.committee, peer, proof);
        }
    }

    pub fn handle_timers(
        &mut self,
        now: Duration,
        create_nonce: impl FnOnce() -> Digest,
        actions: &mut VecDeque<Action<R>>,
    ) {
        let is_expired = |round: &mut Round<R>| round.started_at + self.round_timeout < now;
        while self.rounds.pop_front_if(is_expired).is_some() {}
        self.finish_rounds(actions);
        if now >= self.get_next_round_time() {
            self.start_round(now, create_nonce(), actions);
        }
    }

    pub fn get_next_round_time(&self) -> Duration {
        let interval = if self.urgent_hop_count > 0 && self.rounds.len() < MAX_URGENT_ROUNDS {
            Duration::ZERO
        } else if self.awaits_first_proof
            || (self.upstreams.is_some() && !self.waiting_followers.is_empty())
        {
            self.renewal_interval / FORWARDING_DIVISOR
        } else {
            self.renewal_interval
        };
        let needs_retry = self.has_finalized_since_round
            && (self.rounds.back())
                .is_some_and(|round| !round.is_answered(self.committee.get_quorum()));
        let interval = match needs_retry {
            true => interval.min(self.retry_interval),
            false => interval,
        };
        self.last_started_at
            .map_or(Duration::ZERO, |started_at| started_at + interval)
            .max(self.round_limiter.get_ready_time(1))
    }

    fn start_round(&mut self, now: Duration, own_nonce: Digest, actions: &mut VecDeque<Action<R>>) {
        let clients = self.waiting_clients.drain(..);
        let followers = std::mem::take(&mut self.waiting_followers).into_iter();
        let (mut nonces, recipients): (Vec<_>, Vec<_>) = clients
            .map(|(nonce, reply)| (nonce, Recipient::Client(reply)))
            .chain(followers.map(|(peer, nonce)| (nonce, Recipient::Follower(peer))))
            .unzip();
        nonces.push(own_nonce);
        let previous_root = self.rounds.back().map(|round| round.root);
        let round = Round::new(now, NonceTree::new(nonces), recipients, previous_root);
        if self.awaits_first_proof || self.needs_immediate_proofs {
            self.urgent_hop_count = MAX_URGENT_HOP_COUNT;
        }
        let is_urgent = self.urgent_hop_count > 0;
        let urgent_hop_count = std::mem::take(&mut self.urgent_hop_count).saturating_sub(1);
        if let Some(upstreams) = &self.upstreams {
            let payload = Bytes::from(encode(&BulkMessage::Prove {
                nonce: round.root,
                urgent_hop_count,
            }));
            actions.extend(
                upstreams
                    .iter()
                    .map(|&peer| Action::SendBulk(peer, payload.clone())),
            );
        } else {
            let payload = encode(&ControlMessage::Sign {
                root: round.root,
                is_urgent,
            });
            actions.push_back(Action::SendControl(
                self.committee.get_voters(),
                payload.into(),
                if is_urgent {
                    Urgency::Urgent
                } else {
                    Urgency::Lazy
                },
            ));
        }
        self.rounds.push_back(round);
        (self.last_started_at, self.has_finalized_since_round) = (Some(now), false);
        self.round_limiter.consume_tokens(now, 1);
    }

    /// Finishes the newest round that has a proof, and all earlier ones.
    pub fn finish_rounds(&mut self, actions: &mut VecDeque<Action<R>>) {
        let quorum = self.committee.get_quorum();
        let find_proof = |(index, round): (usize, &Round<R>)| {
            Some((index, round.find_proof(quorum, self.finalized_height)?))
        };
        let Some((index, mut proof)) = self.rounds.iter().enumerate().rev().find_map(find_proof)
        else {
            return;
        };
        self.awaits_first_proof = false;
        actions.push_back(Action::RenewLease {
            started_at: self.rounds[index].started_at,
            height: proof.get_height(),
        });
        let mut answered_followers = BTreeSet::new();
        for round in self.rounds.drain(..=index).rev() {
            for (leaf_index, recipient) in round.recipients.into_iter().enumerate() {
                let siblings = round
                    .tree
                    .iter_siblings(leaf_index)
                    .chain(round.previous_root);
                let proof = HeadProof {
                    path: siblings.chain(proof.path.iter().copied()).collect(),
                    signatures: proof.signatures.clone(),
                    is_immediate: proof.is_immediate,
                };
                match recipient {
                    Recipient::Client(reply) => actions.push_back(Action::Reply(reply, proof)),
                    Recipient::Follower(peer) if answered_followers.insert(peer) => {
                        let nonce = round.tree.get_leaf(leaf_index);
                        let payload = encode(&BulkMessage::Proof { nonce, proof });
                        actions.push_back(Action::SendBulk(peer, payload.into()));
                    }
                    Recipient::Follower(_) => {}
                }
            }
            if proof.path.len() >= MAX_PATH_LENGTH {
                break;
            }
            proof.path.insert(0, round.tree.get_root());
        }
    }
}
