//! The division of one direction of the link. It performs no IO and reads no clock.
//!
//! It is a hierarchical token bucket. Each class has an assured share of the total rate, and may borrow
//! what the others leave. Every byte is charged to the total, and the assured shares add up to 1, so
//! all classes together exceed the total rate only by their bursts.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use vatrena_flow::{FairScheduler, RateLimit, RateLimiter};

use super::{ClientClass, ClientKey, ClientRequest};
use crate::grant::LIVE_ADVANCE;
use crate::pacer::PACING_BURST;

/// In bytes per second. It stands for no limit.
const UNLIMITED_RATE: u64 = 1 << 40;
const PEER_ASSURED_PERCENT: u64 = 65;
/// Indexed by [`ClientClass`].
pub(super) const CLIENT_ASSURED_PERCENTS: [u64; ClientClass::COUNT] = [25, 10];
/// A class borrows only while the total has more than this share of its burst. So the peers borrow
/// first, and reads last.
const BORROWING_RESERVE_PERCENTS: [u64; ClientClass::COUNT] = [25, 50];
/// Peers are charged for input that has already arrived. Their excess stops borrowing for at most this long.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(100);
/// One request is for the bytes of this time at its class's rate, within the two limits below.
const QUANTUM_DURATION: Duration = Duration::from_millis(1);
const MIN_QUANTUM_BYTES: usize = 4 << 10;
const MAX_QUANTUM_BYTES: usize = 64 << 10;
/// The share of the total rate at which permits are issued while the earlier ones stay unused.
const UNUSED_PERMIT_PERCENT: u64 = 1;
/// Reads may burst for at least this time at the total rate, which is less than the peers may. With only
/// [`PACING_BURST`] at their own rate, a thread that waits for a core loses tokens, and an unused limit never grows.
const MIN_READ_BURST: Duration = Duration::from_millis(2);

fn create_limit(bytes_per_second: u64) -> RateLimit {
    RateLimit::with_burst_duration(bytes_per_second, PACING_BURST)
}

fn create_unlimited_bucket() -> RateLimiter {
    RateLimiter::new(create_limit(UNLIMITED_RATE))
}

/// Gives each member an equal share of the bytes, and each credential an equal share of its member's.
struct RequestQueue<T> {
    /// The first request of each member.
    first_requests: FairScheduler<u64, (ClientRequest, T)>,
    /// The further requests of each member that has a first one.
    later_requests: HashMap<u64, FairScheduler<u64, (ClientRequest, T)>>,
}

impl<T> RequestQueue<T> {
    fn push_request(&mut self, request: ClientRequest, item: T) {
        let (ClientKey { member, credential }, cost) = (request.key, request.byte_count as u64);
        match self.later_requests.entry(member) {
            Entry::Occupied(entry) => {
                (entry.into_mut()).push_item(credential, cost, (request, item))
            }
            Entry::Vacant(entry) => {
                entry.insert(FairScheduler::default());
                self.first_requests.push_item(member, cost, (request, item));
            }
        }
    }

    fn pop_request(&mut self) -> Option<(ClientRequest, T)> {
        let first = self.first_requests.pop_item()?;
        let member = first.0.key.member;
        match (self.later_requests.get_mut(&member)).and_then(FairScheduler::pop_item) {
            Some(next) => (self.first_requests).push_item(member, next.0.byte_count as u64, next),
            None => _ = self.later_requests.remove(&member),
        }
        Some(first)
    }

    fn is_empty(&self) -> bool {
        self.first_requests.is_empty()
    }
}

struct ClassState<T> {
    assured: RateLimiter,
    /// The limit of the rate control, which borrowing does not exceed.
    ceiling: RateLimiter,
    queue: RequestQueue<T>,
}

/// `T` identifies a queued request to its caller.
pub(super) struct Scheduler<T> {
    total: RateLimiter,
    peer_assured: RateLimiter,
    classes: [ClassState<T>; ClientClass::COUNT],
    /// Bounds the bytes that were permitted but are not yet written. A stalled thread would otherwise
    /// collect permits, and use them all at once.
    unused_permits: RateLimiter,
}

impl<T> Default for Scheduler<T> {
    fn default() -> Self {
        Self {
            total: create_unlimited_bucket(),
            peer_assured: create_unlimited_bucket(),
            classes: std::array::from_fn(|_| ClassState {
                assured: create_unlimited_bucket(),
                ceiling: create_unlimited_bucket(),
                queue: RequestQueue {
                    first_requests: FairScheduler::default(),
                    later_requests: HashMap::new(),
                },
            }),
            unused_permits: create_unlimited_bucket(),
        }
    }
}

impl<T> Scheduler<T> {
    /// The rates are in bytes per second.
    pub(super) fn set_rates(
        &mut self,
        now: Duration,
        total_rate: u64,
        ceiling_rates: [u64; ClientClass::COUNT],
    ) {
        let create_share = |percent: u64| create_limit(total_rate * percent / 100);
        self.total.set_limit(now, create_limit(total_rate));
        (self.peer_assured).set_limit(now, create_share(PEER_ASSURED_PERCENT));
        for (index, class) in self.classes.iter_mut().enumerate() {
            (class.assured).set_limit(now, create_share(CLIENT_ASSURED_PERCENTS[index]));
            let mut burst_bytes = create_limit(ceiling_rates[index]).get_burst_tokens();
            if index == ClientClass::Reads as usize {
                let min_limit = RateLimit::with_burst_duration(total_rate, MIN_READ_BURST);
                burst_bytes = burst_bytes.max(min_limit.get_burst_tokens());
            }
            (class.ceiling).set_limit(
                now,
                RateLimit::per_second(ceiling_rates[index], burst_bytes),
            );
        }
        let burst_bytes = self.total.get_limit().get_burst_tokens();
        let limit = RateLimit::per_second(total_rate * UNUSED_PERMIT_PERCENT / 100, burst_bytes);
        self.unused_permits.set_limit(now, limit);
    }

    /// Returns the limit of the rate control for `class`, in bytes per second.
    pub(super) fn get_ceiling_rate(&self, class: ClientClass) -> f64 {
        let limit = self.classes[class as usize].ceiling.get_limit();
        limit.get_tokens_per_second()
    }

    /// Returns a time from which the peers may use the link.
    pub(super) fn get_peer_ready_time(&self) -> Duration {
        (self.total.get_ready_time(1)).min(self.peer_assured.get_ready_time(1))
    }

    /// Whether the total rate is exceeded by more than the advance that grants allow.
    pub(super) fn is_overloaded(&self, now: Duration) -> bool {
        self.total.get_ready_time(1) > now + LIVE_ADVANCE
    }

    pub(super) fn charge_peers(&mut self, now: Duration, byte_count: u64) {
        if self.peer_assured.has_tokens(now) {
            self.peer_assured.consume_tokens(now, byte_count);
        }
        if self.total.get_ready_time(1) < now + MAX_DEBT_DURATION {
            self.total.consume_tokens(now, byte_count);
        }
    }

    /// Returns the most bytes that one request of `class` should name.
    pub(super) fn get_quantum_bytes(&self, class: ClientClass) -> usize {
        let limits = [self.total, self.classes[class as usize].ceiling];
        let [total_rate, ceiling_rate] =
            limits.map(|entry| entry.get_limit().get_tokens_per_second());
        let quantum_bytes = total_rate.min(ceiling_rate) * QUANTUM_DURATION.as_secs_f64();
        (quantum_bytes as usize).clamp(MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES)
    }

    /// Charges `request` if it need not wait, and returns whether it did.
    pub(super) fn try_charge_request(&mut self, now: Duration, request: ClientRequest) -> bool {
        let is_admitted = self.classes[request.class as usize].queue.is_empty()
            && self.has_tokens(now, request.class);
        if is_admitted {
            self.charge_request(now, request);
        }
        is_admitted
    }

    pub(super) fn push_request(&mut self, request: ClientRequest, item: T) {
        (self.classes[request.class as usize].queue).push_request(request, item);
    }

    pub(super) fn has_requests(&self) -> bool {
        self.classes.iter().any(|class| !class.queue.is_empty())
    }

    /// Charges and returns the next queued request that the rates admit. The caller passes it to
    /// [`Self::release_permit`] once its bytes are written.
    pub(super) fn pop_request(&mut self, now: Duration) -> Option<(ClientRequest, T)> {
        if !self.unused_permits.has_tokens(now) {
            return None;
        }
        let class = ClientClass::ALL.into_iter().find(|&class| {
            !self.classes[class as usize].queue.is_empty() && self.has_tokens(now, class)
        })?;
        let (request, item) = self.classes[class as usize].queue.pop_request()?;
        self.charge_request(now, request);
        (self.unused_permits).consume_tokens(now, request.byte_count as u64);
        Some((request, item))
    }

    pub(super) fn release_permit(&mut self, now: Duration, request: ClientRequest) {
        (self.unused_permits).refund_tokens(now, request.byte_count as u64);
    }

    fn has_tokens(&self, now: Duration, class: ClientClass) -> bool {
        let state = &self.classes[class as usize];
        let reserve_bytes = self.total.get_limit().get_burst_tokens()
            * BORROWING_RESERVE_PERCENTS[class as usize]
            / 100;
        state.ceiling.has_tokens(now)
            && (state.assured.has_tokens(now)
                || self.total.get_available_tokens(now) > reserve_bytes)
    }

    fn charge_request(&mut self, now: Duration, request: ClientRequest) {
        let state = &mut self.classes[request.class as usize];
        let byte_count = request.byte_count as u64;
        if state.assured.has_tokens(now) {
            state.assured.consume_tokens(now, byte_count);
        }
        state.ceiling.consume_tokens(now, byte_count);
        self.total.consume_tokens(now, byte_count);
    }
}
