//! Collects the certificates that this node's clients and followers ask for.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatrena_types::{
    Assertion, AssertionCertificate, Certificate, Committee, Digest, PeerIndex, Signature,
    SignatureCollector, ValidatorIndex,
};

use super::{
    MAX_MESSAGE_ITEMS, MAX_PEER_REQUESTS, Message, REQUEST_TIMEOUT, Request, SEND_INTERVAL,
};
use crate::{Peer, Role};

#[derive(Debug)]
pub enum Action<R> {
    /// A validator also sends its requests to itself.
    Send(PeerIndex, Bytes),
    Reply(R, Arc<AssertionCertificate>),
}

/// The work on one assertion. Equal requests share it.
struct Round<R> {
    expires_at: Duration,
    assertion: Assertion,
    /// Used by a validator.
    signatures: SignatureCollector<Assertion>,
    /// Used by a follower: each upstream can cause one verification.
    answered_upstreams: Vec<PeerIndex>,
    followers: Vec<PeerIndex>,
    replies: Vec<R>,
}

/// `R` delivers a certificate to a local client. It is dropped if there is none in time.
pub struct Collector<R> {
    committee: Arc<Committee>,
    is_validator: bool,
    /// The validators, or a follower's upstreams.
    recipients: Vec<PeerIndex>,
    rounds: BTreeMap<Digest, Round<R>>,
    /// The rounds in order of expiry. Those that have ended remain until then.
    expiries: VecDeque<(Duration, Digest)>,
    /// For each peer, the rounds in which it is a follower.
    request_counts: Vec<usize>,
    unsent_requests: Vec<Request>,
    next_send_at: Duration,
    actions: VecDeque<Action<R>>,
}

impl<R> Collector<R> {
    pub fn new(committee: Arc<Committee>, role: &Role, peers: &[Peer]) -> Self {
        let is_recipient = |&peer: &PeerIndex| match role {
            Role::Validator(_) => usize::from(peer) < committee.get_size(),
            Role::Follower => peers[peer].is_source,
        };
        Self {
            is_validator: role.is_validator(),
            recipients: (PeerIndex::iter_below(peers.len()).filter(is_recipient)).collect(),
            rounds: BTreeMap::new(),
            expiries: VecDeque::new(),
            request_counts: vec![0; peers.len()],
            unsent_requests: Vec::new(),
            next_send_at: Duration::ZERO,
            actions: VecDeque::new(),
            committee,
        }
    }

    /// Handles a request of a local client. The caller bounds how many are unanswered.
    pub fn handle_request(&mut self, now: Duration, request: Request, reply: R) {
        self.open_round(now, request).replies.push(reply);
    }

    /// Handles any message but [`Message::Sign`] from the authenticated `peer`.
    pub fn handle_message(&mut self, now: Duration, peer: PeerIndex, message: Message) {
        match (message, peer.to_validator(self.committee.get_size())) {
            (Message::Signatures(signatures), Some(signer)) if self.is_validator => {
                for (digest, signature) in signatures {
                    self.add_signature(digest, signer, signature);
                }
            }
            (Message::Certificate(digest, signatures), _)
                if !self.is_validator && self.recipients.contains(&peer) =>
            {
                self.add_certificate(digest, peer, signatures)
            }
            // A validator collects for itself. Its request here would be sent on to all others.
            (Message::Collect(requests), None) => {
                let spare_count = MAX_PEER_REQUESTS - self.request_counts[peer];
                for request in requests.into_iter().take(spare_count) {
                    let followers = &mut self.open_round(now, request).followers;
                    if !followers.contains(&peer) {
                        followers.push(peer);
                        self.request_counts[peer] += 1;
                    }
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

    fn open_round(&mut self, now: Duration, request: Request) -> &mut Round<R> {
        let digest = request.assertion.compute_digest();
        self.rounds.entry(digest).or_insert_with(|| {
            let (assertion, expires_at) = (request.assertion.clone(), now + REQUEST_TIMEOUT);
            self.expiries.push_back((expires_at, digest));
            self.unsent_requests.push(request);
            let threshold = Assertion::get_threshold(&self.committee);
            Round {
                expires_at,
                signatures: SignatureCollector::with_threshold(assertion.clone(), threshold),
                assertion,
                answered_upstreams: Vec::new(),
                followers: Vec::new(),
                replies: Vec::new(),
            }
        })
    }

    fn add_signature(&mut self, digest: Digest, signer: ValidatorIndex, signature: Signature) {
        if let Some(round) = self.rounds.get_mut(&digest)
            && let Some(certificate) =
                (round.signatures).add_signature(&self.committee, signer, signature)
        {
            self.finish_round(digest, certificate);
        }
    }

    fn add_certificate(
        &mut self,
        digest: Digest,
        upstream: PeerIndex,
        signatures: Vec<(ValidatorIndex, Signature)>,
    ) {
        if let Some(round) = self.rounds.get_mut(&digest)
            && !round.answered_upstreams.contains(&upstream)
        {
            round.answered_upstreams.push(upstream);
            let certificate = Certificate {
                statement: round.assertion.clone(),
                signatures,
            };
            if certificate.verify_witnesses(&self.committee).is_ok() {
                self.finish_round(digest, certificate);
            }
        }
    }

    fn finish_round(&mut self, digest: Digest, certificate: AssertionCertificate) {
        let (round, certificate) = (self.remove_round(digest), Arc::new(certificate));
        for peer in round.followers {
            let message = Message::Certificate(digest, certificate.signatures.clone());
            (self.actions).push_back(Action::Send(peer, message.encode_payload()));
        }
        let replies = round.replies.into_iter();
        (self.actions).extend(replies.map(|reply| Action::Reply(reply, certificate.clone())));
    }

    fn remove_round(&mut self, digest: Digest) -> Round<R> {
        let round = self.rounds.remove(&digest).expect("the round is open");
        for &peer in &round.followers {
            self.request_counts[peer] -= 1;
        }
        round
    }
}
