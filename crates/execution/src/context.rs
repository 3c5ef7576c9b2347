//! What the node gives to the execution threads.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use vatrena_replica::{
    Membership,
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput},
};
use vatrena_runtime::{
    GaugeWriter, QueueReceiver, QueueSender, SharedWatch, Supervisor, WatchReader, WatchWriter,
    stages::StageLatencies,
    watch::{ExecutedHeight, FinalizedHeight, IsFinalityRestored},
};
use vatrena_storage::{FinalizedLog, NodeDirectory, sequence_index::IndexReport};
use vatrena_types::Genesis;

pub struct ExecutionContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub membership: SharedWatch<Membership>,
    /// The most blocks between two snapshots.
    pub snapshot_interval_blocks: u64,
    /// The memory for the filters of the payment ids.
    pub id_filter_bytes: u64,
    /// For the payments' signatures, while the node is a validator.
    pub signature_verifier: crate::SignatureVerifier,
    pub verification_queue: Arc<crate::VerificationQueue>,
    pub log: Arc<FinalizedLog>,
    pub finalized_height: WatchReader<FinalizedHeight>,
    pub is_finality_restored: WatchReader<IsFinalityRestored>,
    pub executed_height: WatchWriter<ExecutedHeight>,
    pub metrics: ExecutionMetrics,
    pub enter_epoch: crate::EnterEpoch,
}

/// The queue ends of certification.
pub struct ExecutionQueues {
    pub input: QueueReceiver<ExecutionInput>,

    pub control: QueueSender<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
    pub chain: QueueSender<ChainInput>,
}

#[derive(Default)]
pub struct ExecutionMetrics {
    pub executed_height: GaugeWriter,
    pub executed_timestamp_ms: GaugeWriter,
    pub executed_transaction_count: GaugeWriter,
    pub skipped_signature_count: GaugeWriter,
    pub certified_height: GaugeWriter,
    pub snapshot_height: GaugeWriter,
    pub index: Arc<Mutex<IndexReport>>,
    pub stages: Arc<StageLatencies>,
}

impl ExecutionContext {
    pub(crate) fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let context = self.clone();
        self.supervisor.spawn_thread(name, move |_| body(&context))
    }

    /// For a thread through which every block passes in turn. It preempts the `verify` threads when it wakes.
    pub(crate) fn spawn_responsive_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let context = self.clone();
        (self.supervisor).spawn_responsive_thread(name, move |_| body(&context))
    }

    /// Returns the network in the latest known epoch.
    pub(crate) fn get_genesis(&self) -> Arc<Genesis> {
        self.membership.get_value().genesis.clone()
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.supervisor.is_stopping()
    }
}
