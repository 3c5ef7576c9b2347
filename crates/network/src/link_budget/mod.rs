//! One budget per direction for the traffic that shares a node's link with its control messages.
//!
//! The bulk mesh and the client connections of every thread draw on it. The control mesh does not: it
//! has the rest of the link.

mod scheduler;
#[cfg(test)]
mod tests;

use std::fmt;
use std::net::IpAddr;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use self::scheduler::{CLIENT_ASSURED_PERCENTS, Scheduler};
use crate::clock::Clock;

/// The period of the dispatcher while requests wait.
const DISPATCH_INTERVAL: Duration = Duration::from_micros(500);
/// How often an idle dispatcher checks whether to stop.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Egress = 0,
    Ingress = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientClass {
    /// All input, and the output of a connection that has no answer to a read in its buffers.
    Payments = 0,
    /// Log streams, feeds, lookups and the operator port.
    Reads = 1,
}

impl ClientClass {
    pub const COUNT: usize = 2;
    pub const ALL: [Self; Self::COUNT] = [Self::Payments, Self::Reads];
}

/// Within a class, the members share the rate equally, and so do the credentials of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientKey {
    pub member: u64,
    pub credential: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct ClientRequest {
    pub direction: Direction,
    pub class: ClientClass,
    pub key: ClientKey,
    /// Includes packet headers.
    pub byte_count: usize,
}

/// The bytes that clients were charged, indexed by [`Direction`] and [`ClientClass`].
pub type ClientUsage = [[u64; ClientClass::COUNT]; 2];

type PermitCallback = Box<dyn FnOnce(Permit) + Send>;

#[derive(Default)]
struct State {
    /// Indexed by [`Direction`].
    schedulers: [Scheduler<PermitCallback>; 2],
    usage: ClientUsage,
}

impl State {
    fn record_usage(&mut self, request: ClientRequest) {
        self.usage[request.direction as usize][request.class as usize] += request.byte_count as u64;
    }

    fn has_requests(&self) -> bool {
        self.schedulers.iter().any(Scheduler::has_requests)
    }
}

struct Shared {
    clock: Clock,
    has_remote_peers: bool,
    state: Mutex<State>,
    request_queued: Condvar,
}

/// Clones share the budget. It has no limit until it is given rates.
#[derive(Clone)]
pub struct LinkBudget(Arc<Shared>);

impl fmt::Debug for LinkBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LinkBudget").finish_non_exhaustive()
    }
}

impl Default for LinkBudget {
    fn default() -> Self {
        Self::new(true)
    }
}

impl LinkBudget {
    /// `has_remote_peers` is false for a node whose peer ports listen only on loopback.
    pub fn new(has_remote_peers: bool) -> Self {
        Self(Arc::new(Shared {
            clock: Clock::new(Instant::now()),
            has_remote_peers,
            state: Mutex::default(),
            request_queued: Condvar::new(),
        }))
    }

    /// Whether a client at `address` draws on the budget. One on loopback may be a proxy for remote
    /// clients, so it is exempt only if no control message uses the link.
    pub fn is_client_paced(&self, address: IpAddr) -> bool {
        self.0.has_remote_peers || !address.to_canonical().is_loopback()
    }

    /// `total_rate` covers peers and clients. All rates are in bytes per second.
    pub fn set_rates(
        &self,
        direction: Direction,
        total_rate: u64,
        client_rates: [u64; ClientClass::COUNT],
    ) {
        let (mut state, now) = self.lock_state();
        state.schedulers[direction as usize].set_rates(now, total_rate, client_rates);
    }

    /// Returns the current limit on the output of all reads, in bytes per second.
    pub fn get_read_rate(&self) -> f64 {
        let (state, _) = self.lock_state();
        state.schedulers[Direction::Egress as usize].get_ceiling_rate(ClientClass::Reads)
    }

    pub fn get_client_usage(&self) -> ClientUsage {
        self.lock_state().0.usage
    }

    /// Reduces `request` to one quantum, and charges it if it need not wait. Returns whether it did.
    pub fn try_charge_request(&self, request: &mut ClientRequest) -> bool {
        let (mut state, now) = self.lock_state();
        let scheduler = &mut state.schedulers[request.direction as usize];
        request.byte_count = (request.byte_count).min(scheduler.get_quantum_bytes(request.class));
        let is_charged = scheduler.try_charge_request(now, *request);
        if is_charged {
            state.record_usage(*request);
        }
        is_charged
    }

    /// Queues a request that [`Self::try_charge_request`] has refused. The dispatcher calls
    /// `deliver_permit` once it is charged.
    pub fn enqueue_request(
        &self,
        request: ClientRequest,
        deliver_permit: impl FnOnce(Permit) + Send + 'static,
    ) {
        let (mut state, _) = self.lock_state();
        if !state.has_requests() {
            self.0.request_queued.notify_one();
        }
        state.schedulers[request.direction as usize]
            .push_request(request, Box::new(deliver_permit));
    }

    /// Issues the permits of queued requests until `is_stopping` returns true.
    pub fn run_dispatcher(&self, is_stopping: impl Fn() -> bool) {
        let mut admitted_requests = Vec::new();
        while !is_stopping() {
            let (mut state, now) = self.lock_state();
            if !state.has_requests() {
                drop((self.0.request_queued).wait_timeout(state, STOP_CHECK_INTERVAL));
                continue;
            }
            for scheduler in &mut state.schedulers {
                admitted_requests.extend(std::iter::from_fn(|| scheduler.pop_request(now)));
            }
            for (request, _) in &admitted_requests {
                state.record_usage(*request);
            }
            drop(state);
            for (request, deliver_permit) in admitted_requests.drain(..) {
                let budget = self.clone();
                deliver_permit(Permit { budget, request });
            }
            std::thread::sleep(DISPATCH_INTERVAL);
        }
    }

    /// Returns when the bulk mesh may write again, or `None` if it may at once.
    pub(crate) fn get_peer_resume_time(&self) -> Option<Instant> {
        let (state, now) = self.lock_state();
        let ready_time = state.schedulers[Direction::Egress as usize].get_peer_ready_time();
        (ready_time > now).then(|| self.0.clock.get_instant(ready_time))
    }

    pub(crate) fn is_ingress_overloaded(&self) -> bool {
        let (state, now) = self.lock_state();
        state.schedulers[Direction::Ingress as usize].is_overloaded(now)
    }

    pub(crate) fn charge_peers(&self, direction: Direction, byte_count: u64) {
        if byte_count > 0 {
            let (mut state, now) = self.lock_state();
            state.schedulers[direction as usize].charge_peers(now, byte_count);
        }
    }

    /// Returns the part of `total_rate` that peers may be granted while clients upload at `client_rate`.
    /// Uploads above their assured share are borrowed, and yield to the peers' input.
    pub(crate) fn compute_peer_ingress_rate(total_rate: u64, client_rate: u64) -> u64 {
        let assured_percent = CLIENT_ASSURED_PERCENTS[ClientClass::Payments as usize];
        total_rate - client_rate.min(total_rate * assured_percent / 100)
    }

    fn lock_state(&self) -> (MutexGuard<'_, State>, Duration) {
        let state = (self.0.state.lock()).unwrap_or_else(PoisonError::into_inner);
        (state, self.0.clock.get_elapsed(Instant::now()))
    }
}

/// A queued request that has been charged. Its holder drops it when it writes the bytes, and few
/// further permits are issued until then.
pub struct Permit {
    budget: LinkBudget,
    request: ClientRequest,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (mut state, now) = self.budget.lock_state();
        state.schedulers[self.request.direction as usize].release_permit(now, self.request);
    }
}
