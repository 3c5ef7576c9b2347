//! What the threads of the API share.

use std::sync::Arc;

use anyhow::Result;
use tonic::Status;
use vatrena_execution::Settlements;
use vatrena_proto::Refusal;
use vatrena_storage::StorageError;
use vatrena_types::{FinalizedBlock, Height};

use crate::{
    access::{principal::Principal, principals::Principals, quota::VolumeQuotas},
    context::ApiContext,
    fair_pool::FairPool,
    filter::ApiFilter,
    freshness::Freshness,
    refusals::{refuse_as_unavailable, refuse_over_quota},
    state::{
        admission::Admission, disk_shortage::DiskShortage, ingress_queue::IngressQueue,
        log_permits::LogPermits, own_batches::CommittedBatches, read_pool::ReadPool,
        recent_blocks::RecentBlocks, session::CertificateGroups,
    },
    transport::{
        buffers::BufferBudget, handover::HandoverService, standard_services::StandardServices,
        tls::TlsAcceptor,
    },
};

const DISK_SHARE_MESSAGE: &str = "the validator's lane has used its share of the disks; submit to another validator, or give all validators an object store";

pub(crate) struct ApiState {
    pub context: Arc<ApiContext>,
    pub settlements: Settlements,
    /// The result of `read_any_certificate`, once there is one.
    pub any_certificate: tokio::sync::OnceCell<bytes::Bytes>,
    pub filter: Option<Arc<dyn ApiFilter>>,
    pub tls_acceptor: TlsAcceptor,
    pub principals: Principals,
    pub connections: Arc<FairPool>,
    pub buffer_budget: Arc<BufferBudget>,
    pub freshness: Arc<Freshness>,
    pub volume_quotas: VolumeQuotas,
    pub disk_shortage: DiskShortage,
    pub read_pool: ReadPool<Self>,
    pub admission: Admission,
    pub certificate_groups: CertificateGroups,
    pub recent_blocks: Arc<RecentBlocks>,
    pub ingress_queue: IngressQueue,
    pub committed_batches: CommittedBatches,
    pub log_permits: LogPermits,
    pub standard_services: StandardServices,
    pub handover: vatrena_proto::handover_server::HandoverServer<HandoverService>,
    pub shards: Vec<crate::shard::Shard>,
}

impl ApiState {
    /// Fails unless the principal's credential is valid in a current state. Call it after a request
    /// has arrived. A node that lacks a revocation thus serves the credential no longer than its
    /// state stays current, which `vatrena credential revoke` waits for.
    pub(crate) fn check_access(&self, principal: &Principal) -> Result<(), Status> {
        // The monitor denies the credentials that a block revokes before it publishes its timestamp.
        let freshness = self.freshness.check_node();
        principal.check_validity().and(freshness)
    }

    /// The same for a submission, for which the state needs no certificate.
    pub(crate) fn check_submission_access(&self, principal: &Principal) -> Result<(), Status> {
        let freshness = self.freshness.check_revocations();
        principal.check_validity().and(freshness)
    }

    /// Returns why the node refuses every new payment, if it does.
    pub(crate) fn get_submission_refusal(&self) -> Option<Refusal> {
        let refusal = self.admission.get_refusal();
        let staleness = self.freshness.check_revocations().err();
        let staleness = staleness.filter(|_| !self.context.config.anonymous_access);
        refusal
            .or_else(|| staleness.map(|status| refuse_as_unavailable(status.message())))
            .or_else(|| self.find_disk_shortage().map(refuse_over_quota))
    }

    /// Returns why the disk or the own lane has no room for payments, if it has none.
    pub(crate) fn find_disk_shortage(&self) -> Option<String> {
        self.disk_shortage.get_reason().or_else(|| {
            (self.context.own_lane.is_disk_share_exhausted()).then(|| DISK_SHARE_MESSAGE.to_owned())
        })
    }

    /// Returns a finalized block, or `None` while the node lacks it. It may block on the disk.
    pub(crate) fn get_block(&self, height: Height) -> Result<Option<FinalizedBlock>, StorageError> {
        let recent_block = self.recent_blocks.get_block(height);
        recent_block.map_or_else(
            || self.context.log.get_block(height),
            |block| Ok(Some(block)),
        )
    }
}
