//! The client API: gRPC over TLS. `docs/api.md` describes it.
//!
//! ```text
//!          admission           screening, signatures, sealing   finalized blocks     certified results
//! api-N  ------------>  ingress  ---------------------------->  commits  ----------->  settlements
//!  ^ |                     | refusals, replays                     | commit proofs          | settlement proofs
//!  +-|---------------------+---------------------------------------+------------------------+
//!    +-- reads, in turns --> api-read-N, api-store-N   api-monitor: revocations, quotas, disk
//! ```
//!
//! Each `api-N` thread is a *shard*, which owns a share of the connections.
//!
//! The directories are layers, and each imports only from the ones before it: `transport`, `access`, `state`,
//! `reads`, `submission` and `server`. The files beside this one precede them all, except for `monitor`.

mod access;
mod context;
mod drain;
mod fair_pool;
mod filter;
mod freshness;
mod limits;
mod metrics;
mod monitor;
mod own_lane;
mod reads;
mod refusals;
mod server;
mod shard;
mod socket_budget;
mod state;
mod submission;
mod transport;

use std::{sync::Arc, time::Duration};

pub use self::{
    context::{ApiConfig, ApiContext},
    drain::Drain,
    filter::ApiFilter,
    freshness::{Freshness, FreshnessInput, FreshnessQueues},
    metrics::{ApiMetrics, ApiReport, CredentialExpiry},
    own_lane::{OwnLane, TARGET_BATCH_BYTES},
    server::offer_listener::OfferListener,
    socket_budget::SocketBudget,
    transport::paced_stream::{PacedStream, ReadBacklog},
};
use anyhow::Result;
use futures_util::FutureExt;
use vatrena_execution::Settlements;

use crate::{
    access::{principals::Principals, quota::VolumeQuotas},
    fair_pool::FairPool,
    server::listener,
    shard::Shard,
    state::{
        ApiState,
        admission::Admission,
        disk_shortage::DiskShortage,
        ingress_queue::IngressQueue,
        log_permits::LogPermits,
        own_batches::CommittedBatches,
        read_pool::{ReadPool, ReadTier},
        recent_blocks::RecentBlocks,
        session::CertificateGroups,
    },
    submission::{commits, ingress, settlements},
    transport::{
        buffers::BufferBudget, handover::HandoverService, standard_services::StandardServices,
        tls::TlsAcceptor,
    },
};

/// At the connection limit, a connection without a request for this long yields to a new one.
const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Reads also wait for the disk, so they have more threads than their share of the CPU.
const READ_THREADS_PER_SHARD: usize = 2;

/// Binds `api_listen` and starts the threads of the API. A follower serves only reads.
pub fn start_threads(
    context: &Arc<ApiContext>,
    settlements: Settlements,
    filter: Option<Arc<dyn ApiFilter>>,
) -> Result<()> {
    let (shards, runtimes) = (0..context.config.api_threads)
        .map(|_| Shard::new())
        .collect::<std::io::Result<_>>()?;
    let (config, membership) = (&context.config, context.membership.get_value());
    let connection_limit = config.socket_budget.connection_count;
    context
        .metrics
        .update_report(|report| report.connection_limit = connection_limit as u64);
    let api = Arc::new(ApiState {
        context: context.clone(),
        settlements,
        any_certificate: tokio::sync::OnceCell::new(),
        filter,
        tls_acceptor: TlsAcceptor::new(context.membership.clone(), !config.anonymous_access)?,
        principals: Principals::new(membership.genesis.clone())
            .with_admin_keys_file(context.config.admin_keys_path.clone()),
        connections: FairPool::new(connection_limit, CONNECTION_IDLE_TIMEOUT),
        buffer_budget: BufferBudget::new(config.api_buffer_mib << 20),
        freshness: context.freshness.clone(),
        volume_quotas: VolumeQuotas::new(
            membership.genesis.clone(),
            config.member_quota_mib_s << 20,
        ),
        disk_shortage: DiskShortage::default(),
        read_pool: ReadPool::new(config.api_threads),
        admission: Admission::new(membership.role.is_validator()),
        certificate_groups: CertificateGroups::default(),
        recent_blocks: RecentBlocks::new(&context.log)?.into(),
        ingress_queue: IngressQueue::new(config.batch_total_wait),
        committed_batches: CommittedBatches::default(),
        log_permits: LogPermits::default(),
        handover: HandoverService::create_server(context),
        standard_services: (StandardServices::new().now_or_never())
            .expect("nothing else holds the new reporter's lock")?,
        shards,
    });
    listener::start_shards(&api, runtimes)?;

    let spawn_thread = |name: &str, run_thread: fn(&Arc<ApiState>) -> Result<()>| {
        let api = api.clone();
        context
            .supervisor
            .spawn_responsive_thread(name, move |_| run_thread(&api))
    };
    spawn_thread("commits", |api| commits::run_commit_thread(api))?;
    spawn_thread("api-monitor", |api| monitor::run_monitor_thread(api))?;
    for index in 0..READ_THREADS_PER_SHARD * config.api_threads {
        spawn_thread(&format!("api-read-{index}"), |api| {
            while !api.context.supervisor.is_stopping() {
                api.read_pool.run_next_read(ReadTier::Local, api);
            }
            Ok(())
        })?;
        if context.log.get_sealed_log().is_some() {
            spawn_thread(&format!("api-store-{index}"), |api| {
                while !api.context.supervisor.is_stopping() {
                    api.read_pool.run_next_read(ReadTier::Store, api);
                }
                Ok(())
            })?;
        }
    }
    if membership.member.is_some() {
        spawn_thread("ingress", ingress::run_ingress_thread)?;
        spawn_thread("settlements", settlements::run_settlement_thread)?;
    }
    Ok(())
}
