//! Signs the roots that validators send, each with a read index that was requested after its arrival.

use std::{collections::VecDeque, time::Duration};

use vatrena_consensus::Urgency;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{Digest, HeadBound, Height, Signer, ValidatorIndex, ValidatorSet, encode};

use super::{Action, ControlMessage, get_min_round_interval, prover::MAX_URGENT_ROUNDS};

/// The requests of one validator that wait, or arrive in a burst. A further one displaces the oldest, which
/// costs only time: the root of a round covers those of the earlier ones.
const MAX_PEER_REQUESTS: usize = 2 * MAX_URGENT_ROUNDS;

struct Requester {
    limiter: RateLimiter,
    /// Each with the number of the first read index that may answer it.
    roots: VecDeque<(u64, Digest)>,
    /// The newest urgent root, likewise with the number of an immediate read index.
    urgent_root: Option<(u64, Digest)>,
}

pub(super) struct Witness {
    signer: Signer,
    requesters: Vec<Requester>,
    /// The least time between two requests for the read index, each of which takes two barriers.
    request_interval: Duration,
    next_number: u64,
    next_request_at: Duration,
    has_new_roots: bool,
    next_immediate_number: u64,
    has_new_urgent_roots: bool,
}

impl Witness {
    pub fn new(signer: Signer) -> Self {
        let validator_count = signer.get_committee().get_size();
        let round_interval = get_min_round_interval(validator_count);
        let limit = RateLimit::per_interval(round_interval / 2, MAX_PEER_REQUESTS as u64);
        let create_requester = |_| Requester {
            limiter: RateLimiter::new(limit),
            roots: VecDeque::new(),
            urgent_root: None,
        };
        // The numbers exceed those of every earlier epoch, whose answers may still arrive.
        let first_number = signer.get_committee().get_epoch() << 40;
        Self {
            next_number: first_number,
            next_immediate_number: first_number,
            has_new_urgent_roots: false,
            signer,
            requesters: (0..validator_count).map(create_requester).collect(),
            request_interval: round_interval / 4,
            next_request_at: Duration::ZERO,
            has_new_roots: false,
        }
    }

    /// Takes over the unanswered requests of the previous epoch. Only a read index of this one may answer them.
    pub fn adopt_requests(&mut self, previous: Self) {
        for (requester, earlier) in self.requesters.iter_mut().zip(previous.requesters) {
            let roots = earlier
                .roots
                .into_iter()
                .map(|(_, root)| (self.next_number, root));
            requester.roots = roots.collect();
        }
        self.has_new_roots = true;
    }

    pub fn add_request(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        root: Digest,
        is_urgent: bool,
    ) {
        let requester = &mut self.requesters[peer];
        if requester.limiter.try_consume_tokens(now, 1) {
            if requester.roots.len() == MAX_PEER_REQUESTS {
                requester.roots.pop_front();
            }
            requester.roots.push_back((self.next_number, root));
            self.has_new_roots = true;
            if is_urgent {
                requester.urgent_root = Some((self.next_immediate_number, root));
                self.has_new_urgent_roots = true;
            }
        }
    }

    pub fn sign_requests<R>(
        &mut self,
        number: u64,
        height: Height,
        actions: &mut VecDeque<Action<R>>,
    ) {
        for peer in ValidatorIndex::iter_below(self.requesters.len()) {
            let roots = &mut self.requesters[peer].roots;
            while let Some((_, root)) = roots.pop_front_if(|request| request.0 <= number) {
                let bound = HeadBound {
                    root,
                    height,
                    is_immediate: false,
                };
                actions.push_back(sign_bound(&self.signer, peer, bound));
            }
        }
    }

    pub fn sign_urgent_requests<R>(
        &mut self,
        number: u64,
        height: Height,
        actions: &mut VecDeque<Action<R>>,
    ) {
        for (peer, requester) in ValidatorIndex::enumerate(&mut self.requesters) {
            if let Some((_, root)) = requester.urgent_root.take_if(|request| request.0 <= number) {
                let bound = HeadBound {
                    root,
                    height,
                    is_immediate: true,
                };
                actions.push_back(sign_bound(&self.signer, peer, bound));
            }
        }
    }

    pub fn handle_timers<R>(&mut self, now: Duration, actions: &mut VecDeque<Action<R>>) {
        if std::mem::take(&mut self.has_new_urgent_roots) {
            actions.push_back(Action::RequestImmediateReadIndex(
                self.next_immediate_number,
            ));
            self.next_immediate_number += 1;
        }
        if now >= self.get_next_deadline() {
            actions.push_back(Action::RequestReadIndex(self.next_number));
            self.next_number += 1;
            self.next_request_at = now + self.request_interval;
            self.has_new_roots = false;
        }
    }

    pub fn get_next_deadline(&self) -> Duration {
        match self.has_new_roots {
            _ if self.has_new_urgent_roots => Duration::ZERO,
            true => self.next_request_at,
            false => Duration::MAX,
        }
    }
}

fn sign_bound<R>(signer: &Signer, peer: ValidatorIndex, bound: HeadBound) -> Action<R> {
    let message = ControlMessage::Signature(bound, signer.sign_statement(&bound));
    let urgency = if bound.is_immediate {
        Urgency::Urgent
    } else {
        Urgency::Lazy
    };
    Action::SendControl(
        ValidatorSet::from_iter([peer]),
        encode(&message).into(),
        urgency,
    )
}
