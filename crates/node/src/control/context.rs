//! What the node gives to the control threads.

use std::sync::Arc;

use parking_lot::Mutex;
use vatrena_network::{BulkShares, FlowRelay, UsageMeter, Waker};
use vatrena_replica::{
    Membership,
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput},
};
use vatrena_runtime::{
    QueueReceiver, QueueSender, SharedWatch, Supervisor, WatchReader, watch::FinalizedHeight,
};
use vatrena_storage::FinalizedLog;

use crate::{
    config::{NodeConfig, NodeDirectory},
    finality::FinalityPublisher,
    status::Status,
};

pub(crate) struct ControlContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub membership: SharedWatch<Membership>,
    pub log: Arc<FinalizedLog>,
    pub queues: ControlQueues,
    pub finalized_height: WatchReader<FinalizedHeight>,
    pub finality: Arc<FinalityPublisher>,
    pub bulk_usage: UsageMeter,
    pub flow_relay: FlowRelay,
    /// That of the latest mesh. The senders of `queues.control` call it.
    pub waker: Arc<Mutex<Option<Waker>>>,
    pub status: Arc<Status>,
}

pub(crate) struct ControlQueues {
    pub control: QueueReceiver<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
    /// The shares of the link that leave room for control messages.
    pub bulk_shares: QueueSender<BulkShares>,
    pub changes: QueueSender<vatrena_types::CertifiedChange>,
    pub chain: QueueSender<ChainInput>,
    pub execution: QueueSender<ExecutionInput>,
    pub freshness: QueueSender<vatrena_api::FreshnessInput>,
}
