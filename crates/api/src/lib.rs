//! The client API: gRPC over TLS. `docs/api.md` describes it.
//!
//! ```text
//!          admission            signatures, sealing     finalized blocks     certified results
//! api-N  ------------>  ingress  ----------------->  commits  ----------->  settlements
//!   ^                      | refusals                   | commit proofs          | settlement proofs
//!   +----------------------+----------------------------+------------------------+
//! ```
//!
//! Each `api-N` thread is a *shard*: a single-threaded runtime that owns a share of the connections.

mod admission;
mod buffers;
mod commits;
mod context;
mod filter;
mod finality;
mod ingress;
mod listener;
mod log_stream;
mod metrics;
mod own_lane;
mod service;
mod session;
mod settlements;
mod submit_stream;
mod tls;
mod window;

use std::sync::Arc;

use anyhow::Result;
use vatrena_execution::Settlements;

use self::{
    admission::Admission, commits::SealedBatches, finality::RecentBlocks, ingress::IngressQueue,
    log_stream::LogPermits, session::CertificateGroups, settlements::CommittedBatches,
};
pub use self::{
    context::{ApiConfig, ApiContext},
    filter::ApiFilter,
    metrics::{ApiMetrics, ApiReport},
    own_lane::OwnLane,
};

/// What the threads of the API share.
struct ApiState {
    context: Arc<ApiContext>,
    settlements: Settlements,
    filter: Option<Arc<dyn ApiFilter>>,
    admission: Admission,
    certificate_groups: CertificateGroups,
    recent_blocks: RecentBlocks,
    ingress_queue: IngressQueue,
    sealed_batches: SealedBatches,
    committed_batches: CommittedBatches,
    log_permits: LogPermits,
    shards: Vec<tokio::runtime::Handle>,
}

/// Binds `api_listen` and starts the threads of the API. A follower serves only reads.
pub fn start_threads(
    context: &Arc<ApiContext>,
    settlements: Settlements,
    filter: Option<Arc<dyn ApiFilter>>,
) -> Result<()> {
    let runtimes = listener::create_runtimes(context.config.api_threads)?;
    let api = Arc::new(ApiState {
        context: context.clone(),
        settlements,
        filter,
        admission: Admission::new(context.role.is_validator()),
        certificate_groups: CertificateGroups::default(),
        recent_blocks: RecentBlocks::new(&context.log)?,
        ingress_queue: IngressQueue::default(),
        sealed_batches: SealedBatches::default(),
        committed_batches: CommittedBatches::default(),
        log_permits: LogPermits::default(),
        shards: runtimes
            .iter()
            .map(|runtime| runtime.handle().clone())
            .collect(),
    });
    listener::start_shards(&api, runtimes)?;

    let spawn_thread = |name, run_thread: fn(&ApiState) -> Result<()>| {
        let api = api.clone();
        context
            .supervisor
            .spawn_thread(name, move |_| run_thread(&api))
    };
    spawn_thread("commits", commits::run_commit_thread)?;
    if context.role.is_validator() {
        spawn_thread("ingress", ingress::run_ingress_thread)?;
        spawn_thread("settlements", settlements::run_settlement_thread)?;
    }
    Ok(())
}
