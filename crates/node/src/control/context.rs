//! What the node gives to the control threads.

use std::sync::Arc;

use vatrena_network::{BulkShares, UsageMeter};
use vatrena_replica::routing::{BulkInput, ChainInput, ControlInput, ExecutionInput};
use vatrena_runtime::{QueueReceiver, QueueSender, Supervisor};
use vatrena_storage::FinalizedLog;
use vatrena_types::{Committee, Genesis, Parameters, SecretKey, Signer};

use crate::{
    config::{NodeConfig, NodeDirectory},
    finality::FinalityPublisher,
    status::Status,
};

pub(crate) struct ControlContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    /// The parameters of `genesis` with the lower bounds of `config`.
    pub timing: Parameters,
    pub committee: Arc<Committee>,
    pub transport_key: SecretKey,
    pub signer: Signer,
    pub log: Arc<FinalizedLog>,
    pub queues: ControlQueues,
    pub finality: FinalityPublisher,
    pub bulk_usage: UsageMeter,
    pub status: Arc<Status>,
}

pub(crate) struct ControlQueues {
    pub control: QueueReceiver<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
    /// The shares of the link that leave room for control messages.
    pub bulk_shares: QueueSender<BulkShares>,
    pub chain: QueueSender<ChainInput>,
    pub execution: QueueSender<ExecutionInput>,
    pub freshness: QueueSender<vatrena_api::FreshnessInput>,
}
