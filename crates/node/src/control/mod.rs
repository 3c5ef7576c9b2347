//! The control plane of a validator: the thread that drives consensus, and its write-ahead log.
//!
//! The control thread owns the control mesh and the state machine. It never waits for a lock, a
//! disk or another thread; all of its other input and output goes through non-blocking queues.

mod context;
mod driver;
pub mod evidence;
mod forwarder;
mod links;
mod own_stalls;
pub(crate) mod report;
mod wal_thread;

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_consensus::get_message_limit;
use vatrena_network::{MeshConfig, MeshHooks, PeerConfig, UsageMeter, Waker};
use vatrena_replica::{Membership, control_plane::ENVELOPE_BYTES};
use vatrena_types::{MAX_VALIDATORS, ValidatorIndex};

pub(crate) use self::context::{ControlContext, ControlQueues};
use self::driver::Driver;
pub use self::report::{
    BlameReport, ControlLinkReport, ControlReport, Phase, StartupWait, StorageFaults, TimingBounds,
};
pub(crate) use self::wal_thread::open_wal;
use crate::first_start::InactiveMemberMark;

/// The nice value of the control and write-ahead log threads.
const THREAD_NICE_VALUE: i32 = -15;

/// How long a resumed member's node waits for its control probe to release `control_listen`.
const BIND_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Starts the control thread of a member's node. It runs consensus in the epochs in which that member votes.
pub(crate) fn start_thread(context: Arc<ControlContext>, mut hooks: MeshHooks) -> Result<()> {
    let waker = context.waker.clone();
    context
        .queues
        .control
        .set_waker(move || waker.lock().iter().for_each(Waker::wake));
    let mut updates = context.membership.clone();
    let mut membership = updates.take_value();
    // A failure at the start of the node is reported by that start.
    let mut driver = Driver::start_validator(&context, &updates, &membership, &mut hooks)?;
    context
        .supervisor
        .clone()
        .spawn_responsive_thread("control", move |supervisor| {
            raise_thread_priority();
            loop {
                match driver {
                    Some(driver) => hooks = driver.run_loop()?,
                    None => wait_for_epoch(&context, &membership)?,
                }
                if supervisor.is_stopping() {
                    return Ok(());
                }
                membership = updates.take_value();
                if membership.role.is_validator() {
                    wait_for_port(context.config.control_listen);
                }
                driver = Driver::start_validator(&context, &updates, &membership, &mut hooks)?;
            }
        })
}

/// Returns when the epoch of `membership`, in which the node does not vote, has ended, or when the node stops.
fn wait_for_epoch(context: &ControlContext, membership: &Membership) -> Result<()> {
    *context.status.control.lock() = None;
    context.status.reset_view(membership.get_epoch());
    let mut mark = InactiveMemberMark::find_missing_mark(&context.directory, membership)?;
    while !context.supervisor.is_stopping()
        && context.membership.get_value().get_epoch() == membership.get_epoch()
    {
        if let Some(missing) = &mark
            && missing.try_write_mark(
                context.log.get_block_store(),
                context.finalized_height.get_value().0,
            )?
        {
            mark = None;
        }
        context
            .status
            .lacks_first_start_mark
            .store(mark.is_some(), Relaxed);
        std::thread::sleep(POLL_INTERVAL);
    }
    context.status.lacks_first_start_mark.store(false, Relaxed);
    Ok(())
}

fn wait_for_port(address: SocketAddr) {
    let deadline = Instant::now() + BIND_TIMEOUT;
    while vatrena_network::bind_tcp_listener(address).is_err() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// `membership` is that of a validator.
fn create_mesh_config(context: &ControlContext, membership: &Membership) -> MeshConfig {
    let Membership {
        genesis,
        committee,
        transport_key,
        ..
    } = membership;
    // The mesh never connects an entry with the node's own key, which stands for those that do not vote.
    let own_key = transport_key.get_public_key();
    let members = ValidatorIndex::enumerate(&genesis.validators).map(|(member, validator)| {
        let key = genesis
            .is_active_member(member)
            .then(|| validator.get_transport_key());
        (key.unwrap_or(own_key), &validator.control_address)
    });
    let mut config = MeshConfig::new_control(
        committee.derive_peer_network_id(committee.get_chain_id()),
        transport_key,
        Some(context.config.control_listen),
        PeerConfig::list_full_mesh(membership.member.map_or(0, usize::from), members),
        ENVELOPE_BYTES + get_message_limit(committee.get_size()),
        Duration::from_millis(membership.timing.delta_ms),
    );
    config.max_received_frame_bytes = Some(ENVELOPE_BYTES + get_message_limit(MAX_VALIDATORS));
    config.published_addresses = genesis
        .validators
        .iter()
        .map(|validator| validator.control_address.clone())
        .enumerate()
        .filter(|&(peer, _)| config.peers[peer].key != own_key)
        .collect();
    (config.repair_duration).take_if(|_| context.config.tcp_only_control);
    config.wake_interval = context.config.get_wake_interval(genesis);
    config.usage_meter = UsageMeter::with_link_budget(context.bulk_usage.get_link_budget().clone());
    config.flow_relay = Some(context.flow_relay.clone());
    config
}

/// Lets the calling thread run ahead of bulk work on a busy machine, if the process may do so.
fn raise_thread_priority() {
    if let Err(error) = vatrena_runtime::try_raise_thread_priority(THREAD_NICE_VALUE) {
        tracing::info!(%error, "keeping the default thread priority; raising it needs RLIMIT_NICE");
    }
}
