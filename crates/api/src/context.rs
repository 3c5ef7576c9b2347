//! What the node gives to the client API.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use vatrena_network::LinkBudget;
use vatrena_replica::Membership;
use vatrena_runtime::{
    QueueReceiver, SharedWatch, Supervisor, WatchReader,
    stages::StageLatencies,
    watch::{
        BulkRoundTripMicros, ConnectedValidatorCount, ExecutedHeight, FinalizedHeight,
        OwnUncertifiedBytes, OwnWindowBytes,
    },
};
use vatrena_storage::FinalizedLog;
use vatrena_types::FinalizedBlock;

use crate::{
    drain::Drain, freshness::Freshness, metrics::ApiMetrics, own_lane::OwnLane,
    socket_budget::SocketBudget,
};

/// The API's settings from `node.toml`.
pub struct ApiConfig {
    pub api_listen: SocketAddr,
    pub api_threads: usize,
    pub anonymous_access: bool,
    /// The keys of the admitted followers, which may call `GetChanges`.
    pub followers: Vec<vatrena_types::PublicKey>,
    pub socket_budget: SocketBudget,
    pub member_quota_mib_s: u64,
    pub batches_directory: PathBuf,
    pub admin_keys_path: PathBuf,
    pub api_buffer_mib: usize,
    /// The default depends on the size of the committee.
    pub get_batch_interval: Box<dyn Fn(&vatrena_types::Genesis) -> Duration + Send + Sync>,
    pub batch_total_wait: Duration,
    pub submission_pool_time: Duration,
}

pub struct ApiContext {
    pub supervisor: Supervisor,
    pub config: ApiConfig,
    pub membership: SharedWatch<Membership>,
    pub enter_epoch: vatrena_execution::EnterEpoch,
    pub log: Arc<FinalizedLog>,
    pub own_lane: Arc<OwnLane>,
    pub drain: Arc<Drain>,
    pub link_budget: LinkBudget,
    pub freshness: Arc<Freshness>,
    /// In ascending height, possibly with gaps.
    pub finalized_blocks: QueueReceiver<FinalizedBlock>,
    pub finalized_height: WatchReader<FinalizedHeight>,
    pub executed_height: WatchReader<ExecutedHeight>,
    pub connected_count: WatchReader<ConnectedValidatorCount>,
    pub bulk_round_trip: WatchReader<BulkRoundTripMicros>,
    pub own_window: WatchReader<OwnWindowBytes>,
    pub own_uncertified: WatchReader<OwnUncertifiedBytes>,
    pub stages: Arc<StageLatencies>,
    pub metrics: Arc<ApiMetrics>,
    /// Supplies every field but `has_complete_log`, `is_caught_up` and `lacks_disk_space`.
    pub read_readiness: Box<dyn Fn() -> vatrena_proto::Readiness + Send + Sync>,
}
