//! Collects the certificates that this node's clients and followers ask for.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatrena_types::{
    Assertion, AssertionCertificate, Committee, Digest, PeerIndex, Signature, SignatureCollector,
    ValidatorIndex,
};

use super::{
    MAX_FOLLOWER_REQUESTS, MAX_MESSAGE_ITEMS, Message, Query, REQUEST_TIMEOUT, Request,
    SEND_INTERVAL, quota::RequestQuota,
};
use crate::{Membership, Peer, Role};

#[derive(Debug)]
pub enum Action<R> {
    /// A validator also sends its requests to itself.
    Send(PeerIndex, Bytes),
    Reply(R, Arc<AssertionCertificate>),
}

/// The work on one query. Equal requests share it. That of a block outlives its certification, since it
/// is requested before any client waits for it. So does one that a follower has relayed, which ends a
/// request's circulation among followers that are each other's upstreams.
struct Round<R> {
    expires_at: Duration,
    requester: ValidatorIndex,
    query: Query,
    state: RoundState,
    /// Each with the requester that it named.
    followers: Vec<(PeerIndex, ValidatorIndex)>,
    replies: Vec<R>,
}

enum RoundState {
    /// This validator has not executed the block yet. There is at most one signature per validator.
    Early(Vec<(ValidatorIndex, Signature)>),
    Collecting(SignatureCollector<Assertion>),
    /// This follower has verified one certificate of each of these upstreams.
    Relayed(Vec<PeerIndex>),
    Certified(Arc<AssertionCertificate>),
}

/// `R` delivers a certificate to a local client. It is dropped if there is none in time.
pub struct Collector<R> {
    committee: Arc<Committee>,
    /// Whether peers take this node for a validator, so that it collects the signatures itself.
    is_validator: bool,
    /// The validators, or a follower's upstreams.
    recipients: Vec<PeerIndex>,
    rounds: BTreeMap<Digest, Round<R>>,
    /// The rounds in order of expiry. Those that have ended remain until then.
    expiries: VecDeque<(Duration, Digest)>,
    /// For each peer, the uncertified rounds in which it is a follower.
    quotas: Vec<RequestQuota>,
    unsent_requests: Vec<Request>,
    next_send_at: Duration,
    actions: VecDeque<Action<R>>,
}

/// A suspended member's node counts as a follower.
fn find_voter(committee: &Committee, peer: PeerIndex) -> Option<ValidatorIndex> {
    (peer.to_validator(committee.get_size())).filter(|&member| committee.get_key(member).is_some())
}

impl<R> Collector<R> {
    pub fn new(committee: Arc<Committee>, role: &Role, peers: &[Peer]) -> Self {
        let is_recipient = |&peer: &PeerIndex| match role {
            Role::Validator(_) => find_voter(&committee, peer).is_some(),
            Role::Follower => peers[peer].is_source,
        };
        Self {
            is_validator: role.is_validator(),
            recipients: (PeerIndex::iter_below(peers.len()).filter(is_recipient)).collect(),
            rounds: BTreeMap::new(),
            expiries: VecDeque::new(),
            quotas: Vec::from_iter(
                peers
                    .iter()
                    .map(|_| RequestQuota::new(MAX_FOLLOWER_REQUESTS)),
            ),
            unsent_requests: Vec::new(),
            next_send_at: Duration::ZERO,
            actions: VecDeque::new(),
            committee,
        }
    }

    pub fn from_membership(membership: &Membership) -> Self {
        let mut collector = Self::new(
            membership.committee.clone(),
            &membership.role,
            &membership.peers,
        );
        if let Some(member) = membership.get_connectable_member() {
            collector.enable_direct_collection(member);
        }
        collector
    }

    /// Makes the node of `member` collect the signatures of the other voters, even if it lacks its voting key.
    /// They drop a voter's [`Message::Collect`]. Has no effect unless `member` is a voter.
    pub fn enable_direct_collection(&mut self, member: ValidatorIndex) {
        if find_voter(&self.committee, member.into()).is_some() {
            self.is_validator = true;
            self.recipients
                .retain(|&peer| find_voter(&self.committee, peer).is_some());
        }
    }

    /// Only the latest committee's assertions count, so this repeats every unanswered request.
    pub fn enter_epoch(&mut self, now: Duration, membership: &Membership) {
        let previous = std::mem::replace(self, Self::from_membership(membership));
        for round in previous.rounds.into_values() {
            if matches!(round.state, RoundState::Certified(_)) {
                continue;
            }
            let create_request = |requester| Request {
                requester,
                query: round.query.clone(),
            };
            for (peer, requester) in round.followers {
                self.add_follower(now, peer, create_request(requester));
            }
            self.open_round(now, create_request(round.requester))
                .1
                .replies = round.replies;
        }
    }

    /// Handles a request of a local client. The caller bounds how many are unanswered. Without a `reply`,
    /// it only prepares the certificate.
    pub fn handle_request(&mut self, now: Duration, request: Request, reply: Option<R>) {
        let round = self.open_round(now, request).1;
        match (&round.state, reply) {
            (RoundState::Certified(certificate), Some(reply)) => {
                let action = Action::Reply(reply, certificate.clone());
                self.actions.push_back(action);
            }
            (_, reply) => round.replies.extend(reply),
        }
    }

    /// Handles the assertion with which this validator's own witness answers a [`Query::Block`].
    pub fn handle_answer(&mut self, digest: Digest, assertion: Assertion) {
        if let Some(round) = self.rounds.get_mut(&digest)
            && let RoundState::Early(signatures) = &mut round.state
        {
            let signatures = std::mem::take(signatures);
            round.state = RoundState::Collecting(SignatureCollector::new(assertion));
            for (signer, signature) in signatures {
                self.add_signature(digest, signer, signature);
            }
        }
    }

    /// Handles any message but [`Message::Sign`] from the authenticated `peer`.
    pub fn handle_message(&mut self, now: Duration, peer: PeerIndex, message: Message) {
        match (message, find_voter(&self.committee, peer)) {
            (Message::Signatures(signatures), Some(signer)) => {
                for (digest, signature) in signatures {
                    self.add_signature(digest, signer, signature);
                }
            }
            (Message::Certificate(digest, certificate), _) if self.recipients.contains(&peer) => {
                self.add_certificate(digest, peer, certificate)
            }
            // A validator collects for itself. Its request here would be sent on to all others.
            (Message::Collect(requests), None) => {
                for request in requests {
                    self.add_follower(now, peer, request);
                }
            }
            _ => tracing::debug!(peer = peer.0, "unexpected assertion message"),
        }
    }

    /// Sends the new requests, and ends the rounds that have timed out.
    pub fn handle_timers(&mut self, now: Duration) {
        while let Some((_, digest)) = self.expiries.pop_front_if(|(time, _)| *time <= now) {
            if (self.rounds.get(&digest)).is_some_and(|round| round.expires_at <= now) {
                self.remove_round(digest);
            }
        }
        if self.unsent_requests.is_empty() || now < self.next_send_at {
            return;
        }
        self.next_send_at = now + SEND_INTERVAL;
        let create_message = if self.is_validator {
            Message::Sign
        } else {
            Message::Collect
        };
        for requests in std::mem::take(&mut self.unsent_requests).chunks(MAX_MESSAGE_ITEMS) {
            let payload = create_message(requests.to_vec()).encode_payload();
            let sends = (self.recipients.iter()).map(|&peer| Action::Send(peer, payload.clone()));
            self.actions.extend(sends);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<R>> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self) -> Duration {
        if self.unsent_requests.is_empty() {
            self.expiries.front().map_or(Duration::MAX, |next| next.0)
        } else {
            self.next_send_at
        }
    }

    fn open_round(&mut self, now: Duration, request: Request) -> (Digest, &mut Round<R>) {
        let digest = request.query.compute_digest();
        let round = self.rounds.entry(digest).or_insert_with(|| {
            let (query, expires_at) = (request.query.clone(), now + REQUEST_TIMEOUT);
            self.expiries.push_back((expires_at, digest));
            let requester = request.requester;
            self.unsent_requests.push(request);
            Round {
                expires_at,
                requester,
                state: match &query {
                    _ if !self.is_validator => RoundState::Relayed(Vec::new()),
                    Query::Check(assertion) => {
                        RoundState::Collecting(SignatureCollector::new(assertion.clone()))
                    }
                    Query::Block { .. } => RoundState::Early(Vec::new()),
                },
                query,
                followers: Vec::new(),
                replies: Vec::new(),
            }
        });
        (digest, round)
    }

    fn add_follower(&mut self, now: Duration, peer: PeerIndex, request: Request) {
        let Request { requester, query } = request;
        if !self.quotas[peer].has_slot(requester) {
            return;
        }
        // A follower could otherwise take a share for each member that it names.
        let request = Request {
            requester: ValidatorIndex::from_usize(peer.0),
            query: query.clone(),
        };
        let (digest, round) = self.open_round(now, request);
        let is_new = round.followers.iter().all(|(other, _)| *other != peer);
        if is_new {
            round.followers.push((peer, requester));
        }
        // The peer keeps the certificate of a block, but not necessarily another.
        if let RoundState::Certified(certificate) = &round.state {
            if !is_new && matches!(round.query, Query::Block { .. }) {
                return;
            }
            let payload = encode_certificate(digest, certificate);
            self.actions.push_back(Action::Send(peer, payload));
        } else if is_new {
            self.quotas[peer].acquire_slot(requester);
        }
    }

    fn add_signature(&mut self, digest: Digest, signer: ValidatorIndex, signature: Signature) {
        match self.rounds.get_mut(&digest).map(|round| &mut round.state) {
            Some(RoundState::Early(early)) if early.iter().all(|(other, _)| *other != signer) => {
                early.push((signer, signature));
            }
            Some(RoundState::Collecting(collector)) => {
                if let Some(certificate) =
                    collector.add_signature(&self.committee, signer, signature)
                {
                    self.finish_round(digest, certificate);
                }
            }
            _ => {}
        }
    }

    fn add_certificate(
        &mut self,
        digest: Digest,
        upstream: PeerIndex,
        certificate: AssertionCertificate,
    ) {
        if let Some(round) = self.rounds.get_mut(&digest)
            && let RoundState::Relayed(upstreams) = &mut round.state
            && !upstreams.contains(&upstream)
        {
            upstreams.push(upstream);
            if round.query.is_answered_by(&certificate.statement)
                && certificate.verify_quorum(&self.committee).is_ok()
            {
                self.finish_round(digest, certificate);
            }
        }
    }

    fn finish_round(&mut self, digest: Digest, certificate: AssertionCertificate) {
        let (mut round, certificate) = (self.remove_round(digest), Arc::new(certificate));
        for &(peer, _) in &round.followers {
            (self.actions).push_back(Action::Send(peer, encode_certificate(digest, &certificate)));
        }
        let replies = round.replies.drain(..);
        (self.actions).extend(replies.map(|reply| Action::Reply(reply, certificate.clone())));
        let is_relayed = !self.is_validator && !round.followers.is_empty();
        if is_relayed || matches!(round.query, Query::Block { .. }) {
            round.state = RoundState::Certified(certificate);
            self.rounds.insert(digest, round);
        }
    }

    fn remove_round(&mut self, digest: Digest) -> Round<R> {
        let round = self.rounds.remove(&digest).expect("the round is open");
        if !matches!(round.state, RoundState::Certified(_)) {
            for &(peer, requester) in &round.followers {
                self.quotas[peer].release_slot(requester);
            }
        }
        round
    }
}

fn encode_certificate(digest: Digest, certificate: &AssertionCertificate) -> Bytes {
    Message::Certificate(digest, certificate.clone()).encode_payload()
}
