//! The thread that drives [`FreshnessMachine`], and the lease that it shares with the API.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
    time::Duration,
};

use anyhow::Result;
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use tonic::Status;
use vatrena_proto::get_lease_duration;
use vatrena_replica::{
    Membership,
    freshness::{Action, FreshnessMachine, Input, Lease},
    routing::{BulkInput, Channel, ControlInput},
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, SharedWatch, Supervisor};
use vatrena_types::{Digest, HeadProof, Height, Parameters};

pub(crate) const NOT_CAUGHT_UP_MESSAGE: &str = "the node has not caught up since it started";
/// The inputs after which the thread runs the machine's timers.
const MAX_INPUTS_PER_PASS: usize = 256;

pub type FreshnessInput = Input<oneshot::Sender<HeadProof>>;

pub struct FreshnessQueues {
    pub input: QueueReceiver<FreshnessInput>,
    pub control: QueueSender<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
}

/// Whether the node's state is recent enough to answer from. The lease is evaluated at each check, so
/// a process that resumes after a pause is not mistaken for current.
pub struct Freshness {
    lease: RwLock<Lease>,
    /// A certified height up to which the revocations are in force. It is 0 until the node has caught up.
    applied_height: AtomicU64,
    /// The same for an executed height, which may have no certificate yet.
    executed_height: AtomicU64,
    inputs: QueueSender<FreshnessInput>,
}

/// Returns the time of the monotonic clock that also counts suspensions of the host.
fn read_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the uptime is not negative")
}

impl Freshness {
    /// `parameters` must be those of the ledger, without the node's lower bounds: a revocation waits only
    /// for the former.
    pub fn new(parameters: &Parameters, inputs: QueueSender<FreshnessInput>) -> Arc<Self> {
        let lease = Lease::new(get_lease_duration(parameters));
        Arc::new(Self {
            lease: lease.into(),
            applied_height: 0.into(),
            executed_height: 0.into(),
            inputs,
        })
    }

    /// Starts the thread that renews the lease and, on a validator, signs for the leases of the others.
    pub fn start_thread(
        self: &Arc<Self>,
        supervisor: &Supervisor,
        mut updates: SharedWatch<Membership>,
        queues: FreshnessQueues,
    ) -> Result<()> {
        let Membership {
            committee,
            role,
            peers,
            timing,
            ..
        } = &*updates.take_value();
        let delta = Duration::from_millis(timing.delta_ms);
        let mut machine =
            FreshnessMachine::new(committee.clone(), role, peers, &self.lease.read(), delta);
        let freshness = self.clone();
        supervisor.spawn_responsive_thread("freshness", move |supervisor| {
            while !supervisor.is_stopping() {
                let timeout = machine.get_next_deadline().saturating_sub(read_clock());
                let first_input = queues
                    .input
                    .pop_with_timeout(timeout.min(STOP_CHECK_INTERVAL));
                let inputs = first_input.into_iter().chain(queues.input.drain_items());
                let inputs = Vec::from_iter(inputs.take(MAX_INPUTS_PER_PASS));
                if let Some(membership) = updates.take_update() {
                    let mut lease = freshness.lease.write();
                    lease.set_duration(get_lease_duration(&membership.genesis.parameters));
                    machine.enter_epoch(&membership, &lease);
                }
                for input in inputs {
                    machine.handle_input(read_clock(), input);
                }
                machine.handle_timers(read_clock(), || Digest(rand::random()));
                while let Some(action) = machine.poll_action() {
                    freshness.execute_action(&queues, action);
                }
            }
            Ok(())
        })
    }

    fn execute_action(&self, queues: &FreshnessQueues, action: Action<oneshot::Sender<HeadProof>>) {
        match action {
            Action::SendControl(recipients, payload, urgency) => {
                let heap_bytes = payload.len();
                queues.control.push_or_drop(
                    ControlInput::SendFreshness(recipients, payload, urgency),
                    heap_bytes,
                );
            }
            Action::RequestReadIndex(number) => queues
                .control
                .push_or_drop(ControlInput::RequestReadIndex(number), 0),
            Action::RequestImmediateReadIndex(number) => queues
                .control
                .push_or_drop(ControlInput::RequestImmediateReadIndex(number), 0),
            Action::SendBulk(peer, payload) => {
                let (channel, heap_bytes) = (Channel::Freshness, payload.len());
                queues.bulk.push_or_drop(
                    BulkInput::Send {
                        peer,
                        channel,
                        payload,
                    },
                    heap_bytes,
                );
            }
            // The client may have cancelled its call.
            Action::Reply(reply, proof) => _ = reply.send(proof),
            Action::RenewLease { started_at, height } => {
                self.lease.write().record_proof(started_at, height)
            }
        }
    }

    /// The receiver gets an error if no quorum signs in time.
    pub(crate) fn request_proof(&self, nonce: Digest) -> oneshot::Receiver<HeadProof> {
        let (reply, proof) = oneshot::channel();
        self.inputs.push_or_drop(Input::Prove(nonce, reply), 0);
        proof
    }

    /// Records that the revocations up to the certified `height` are in force. Balances are proven from the
    /// state at `state_height`, so the node has caught up only once the lease has covered that too.
    pub(crate) fn record_applied(&self, height: Height, state_height: Height) {
        if self.applied_height.load(Acquire) > 0
            || (state_height > 0
                && self
                    .lease
                    .read()
                    .covers_height(read_clock(), height.min(state_height)))
        {
            self.applied_height.store(height.0, Release);
        }
    }

    /// Returns whether the node has been current at any time since it started.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.applied_height.load(Acquire) > 0
    }

    /// Records that the revocations up to the executed `height` are in force.
    pub(crate) fn record_executed(&self, height: Height) {
        self.executed_height.store(height.0, Release);
    }

    /// Fails with a retryable status if the node may lack a revocation. Its own execution tells it those,
    /// so a submission does not wait for the result certificates, which need the slowest of a quorum.
    pub(crate) fn check_revocations(&self) -> Result<(), Status> {
        match self.applied_height.load(Acquire) {
            0 => Err(Status::unavailable(NOT_CAUGHT_UP_MESSAGE)),
            height => self.check_height(Height(height.max(self.executed_height.load(Acquire)))),
        }
    }

    /// Fails with a retryable status unless the node is current.
    pub(crate) fn check_node(&self) -> Result<(), Status> {
        match self.applied_height.load(Acquire) {
            0 => Err(Status::unavailable(NOT_CAUGHT_UP_MESSAGE)),
            height => self.check_height(Height(height)),
        }
    }

    /// Fails with a retryable status if an answer as of the block at `height` may be outdated.
    pub(crate) fn check_height(&self, height: Height) -> Result<(), Status> {
        let lease = self.lease.read();
        if lease.covers_height(read_clock(), height) {
            return Ok(());
        }
        Err(Status::unavailable(format!(
            "the node is behind: no quorum has confirmed its certified state within the last {} ms",
            lease.get_duration().as_millis()
        )))
    }
}
