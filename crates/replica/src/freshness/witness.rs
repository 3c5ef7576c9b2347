//! Signs the roots that validators send, each with a read index that was requested after its arrival.

use std::{collections::VecDeque, time::Duration};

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
}

pub(super) struct Witness {
    signer: Signer,
    requesters: Vec<Requester>,
    /// The least time between two requests for the read index, each of which takes two barriers.
    request_interval: Duration,
    next_number: u64,
    next_request_at: Duration,
    has_new_roots: bool,
}

impl Witness {
    pub fn new(signer: Signer) -> Self {
        let validator_count = signer.get_committee().get_size();
        let round_interval = get_min_round_interval(validator_count);
        let limit = RateLimit::per_interval(round_interval / 2, MAX_PEER_REQUESTS as u64);
        let create_requester = |_| Requester {
            limiter: RateLimiter::new(limit),
            roots: VecDeque::new(),
        };
        Self {
            // The numbers exceed those of every earlier epoch, whose answers may still arrive.
            next_number: signer.get_committee().get_epoch() << 40,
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

    pub fn add_request(&mut self, now: Duration, peer: ValidatorIndex, root: Digest) {
        let requester = &mut self.requesters[peer];
        if requester.limiter.try_consume_tokens(now, 1) {
            if requester.roots.len() == MAX_PEER_REQUESTS {
                requester.roots.pop_front();
            }
            requester.roots.push_back((self.next_number, root));
            self.has_new_roots = true;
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
                let bound = HeadBound { root, height };
                let message = ControlMessage::Signature(bound, self.signer.sign_statement(&bound));
                let recipients = ValidatorSet::from_iter([peer]);
                actions.push_back(Action::SendControl(recipients, encode(&message).into()));
            }
        }
    }

    pub fn handle_timers<R>(&mut self, now: Duration, actions: &mut VecDeque<Action<R>>) {
        if now >= self.get_next_deadline() {
            actions.push_back(Action::RequestReadIndex(self.next_number));
            self.next_number += 1;
            self.next_request_at = now + self.request_interval;
            self.has_new_roots = false;
        }
    }

    pub fn get_next_deadline(&self) -> Duration {
        match self.has_new_roots {
            true => self.next_request_at,
            false => Duration::MAX,
        }
    }
}
