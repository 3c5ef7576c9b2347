//! The bulk plane: dissemination, verification, storage and retrieval of batches.
//!
//! The `bulk` thread drives the mesh and the lanes state machine. It authenticates received batches while it has the
//! time, and otherwise the `batch-check` threads do. The `batch-writer` stores them, and the `batch-reader` loads them for peers.

mod driver;
mod pipeline;
mod quarantine;
mod read_delay;
mod repair;
mod rounds;
mod verifier;
mod writer;

use std::sync::Arc;

use anyhow::Result;
use vatrena_api::OwnLane;
use vatrena_network::{BulkShares, FlowRelay, UsageMeter};
use vatrena_replica::{
    Membership,
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput, PeerEvent},
};
use vatrena_runtime::{
    QueueReceiver, QueueSender, SharedWatch, Supervisor, WatchWriter,
    watch::{BulkRoundTripMicros, ConnectedValidatorCount, OwnUncertifiedBytes, OwnWindowBytes},
};
use vatrena_storage::FinalizedLog;
use vatrena_types::{Batch, Committee};

pub(crate) use self::driver::start_threads;
use crate::{
    config::{NodeConfig, NodeDirectory},
    epoch_switch::EpochSwitch,
    status::Status,
};

/// What the node gives to the bulk thread and its workers.
pub(crate) struct BulkContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub membership: SharedWatch<Membership>,
    pub epochs: Arc<EpochSwitch>,
    pub log: Arc<FinalizedLog>,
    pub own_lane: Arc<OwnLane>,
    pub status: Arc<Status>,
    pub verification_queue: Arc<vatrena_execution::VerificationQueue>,
}

pub(crate) struct BulkQueues {
    pub input: QueueReceiver<BulkInput>,
    pub own_batches: QueueReceiver<Arc<Batch>>,
    pub shares: QueueReceiver<BulkShares>,
    /// The repair thread's end of `input`.
    pub repairs: QueueSender<BulkInput>,
    pub control: QueueSender<ControlInput>,
    pub chain: QueueSender<ChainInput>,
    pub execution: QueueSender<ExecutionInput>,
    pub transfer: QueueSender<PeerEvent>,
    pub assertions: QueueSender<vatrena_execution::AssertionInput>,
    pub freshness: QueueSender<vatrena_api::FreshnessInput>,
}

pub(crate) struct BulkWatches {
    pub own_window: WatchWriter<OwnWindowBytes>,
    pub own_uncertified: WatchWriter<OwnUncertifiedBytes>,
    pub connected_count: WatchWriter<ConnectedValidatorCount>,
    pub round_trip: WatchWriter<BulkRoundTripMicros>,
    pub usage: UsageMeter,
    pub flow_relay: FlowRelay,
}

impl BulkContext {
    fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let context = self.clone();
        self.supervisor.spawn_thread(name, move |_| body(&context))
    }

    /// Returns the latest committee. The bulk thread may not have switched to it yet.
    fn get_committee(&self) -> Arc<Committee> {
        self.membership.get_value().committee.clone()
    }

    fn is_stopping(&self) -> bool {
        self.supervisor.is_stopping()
    }
}
