//! The control plane of a validator: the thread that drives consensus, and its write-ahead log.
//!
//! The control thread owns the control mesh and the state machine. It never waits for a lock, a
//! disk or another thread; all of its other input and output goes through non-blocking queues.

mod context;
mod driver;
pub mod evidence;
mod links;
mod own_stalls;
pub(crate) mod report;
mod wal_thread;

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use vatrena_consensus::get_message_limit;
use vatrena_network::{Mesh, MeshConfig, MeshHooks, PeerConfig, UsageMeter};
use vatrena_replica::control_plane::ENVELOPE_BYTES;
use vatrena_types::ValidatorIndex;

pub(crate) use self::context::{ControlContext, ControlQueues};
use self::driver::Driver;
pub use self::report::{
    BlameReport, ControlLinkReport, ControlReport, Phase, StartupWait, StorageFaults,
};
pub(crate) use self::wal_thread::open_wal;

/// The nice value of the control and write-ahead log threads.
const THREAD_NICE_VALUE: i32 = -15;

/// Replays the write-ahead log and starts the control threads.
pub(crate) fn start_threads(context: &Arc<ControlContext>, hooks: MeshHooks) -> Result<()> {
    // The mesh never connects an entry with the node's own key, which stands for those that do not vote.
    let own_key = context.transport_key.get_public_key();
    let members =
        ValidatorIndex::enumerate(&context.genesis.validators).map(|(member, validator)| {
            let key =
                (context.genesis.is_active_member(member)).then(|| validator.get_transport_key());
            (key.unwrap_or(own_key), &validator.control_address)
        });
    let mut config = MeshConfig::new_control(
        context
            .committee
            .derive_peer_network_id(context.committee.get_epoch_id()),
        &context.transport_key,
        Some(context.config.control_listen),
        PeerConfig::list_full_mesh(context.signer.get_index().into(), members),
        ENVELOPE_BYTES + get_message_limit(context.committee.get_size()),
        Duration::from_millis(context.timing.delta_ms),
    );
    config.published_addresses = (context.genesis.validators.iter())
        .map(|validator| validator.control_address.clone())
        .enumerate()
        .filter(|&(peer, _)| config.peers[peer].key != own_key)
        .collect();
    config.wake_interval = context.config.get_wake_interval(&context.genesis);
    config.usage_meter = UsageMeter::with_link_budget(context.bulk_usage.get_link_budget().clone());
    let max_stall = config.get_max_stall();
    let mesh = Mesh::bind(config, hooks).context("cannot use control_listen")?;
    let waker = mesh.get_waker();
    context.queues.control.set_waker(move || waker.wake());
    let (wal, records) = wal_thread::start_thread(context, mesh.get_waker())?;
    let mut driver = Driver::new(context.clone(), mesh, max_stall, wal, records)?;
    context
        .supervisor
        .spawn_responsive_thread("control", move |supervisor| {
            raise_thread_priority();
            while !supervisor.is_stopping() {
                driver.run_iteration()?;
            }
            Ok(())
        })
}

/// Lets the calling thread run ahead of bulk work on a busy machine, if the process may do so.
fn raise_thread_priority() {
    // On Linux, the nice value is an attribute of a thread, and `None` selects the calling one.
    if let Err(error) = rustix::process::setpriority_process(None, THREAD_NICE_VALUE) {
        tracing::info!(%error, "keeping the default thread priority; raising it needs RLIMIT_NICE");
    }
}
