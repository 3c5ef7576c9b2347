//! The state that all clients and connections of one group share.

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{
    RngExt,
    distr::uniform::{SampleRange, SampleUniform},
};
use tokio::time::Instant;
use vatrena_load_control::FailoverPolicy;
use vatrena_types::{
    CommitVote, Committee, Genesis, Operation, Outcome, ResultHeader, SettlementReceipt,
    StateHeader, Transaction, Validator,
};

use crate::{
    NodeError, NodeIndex, backlog::Backlog, certificates::CertificateCache,
    read_limiter::ReadLimiter, transport::Endpoint,
};

pub(crate) struct GroupContext {
    pub committee: Arc<Committee>,
    /// The account whose record holds the directory of members.
    pub directory_holder: vatrena_types::AccountId,
    member_names: Vec<vatrena_types::AccountId>,
    revocation_delay: Duration,
    pub max_clock_skew: Duration,
    pub max_state_age: Duration,
    pub checkpoint_window: Duration,
    pub id_retention: vatrena_types::IdRetention,
    pub has_only_checked_ids: bool,
    pub endpoints: Vec<Endpoint>,
    /// Whether a node's index is its validator index.
    are_endpoints_validators: bool,
    pub commit_certificates: CertificateCache<CommitVote>,
    pub result_certificates: CertificateCache<ResultHeader>,
    pub state_certificates: CertificateCache<StateHeader>,
    pub policy: Mutex<FailoverPolicy>,
    /// The origin of the policy's time.
    created_at: Instant,
    pub backlog: Backlog,
    /// The latest failure that sent a submission to the backlog, for those that wait behind it.
    pub backlog_cause: Mutex<Option<(NodeIndex, NodeError)>>,
    pub read_limiter: ReadLimiter,
    pub counters: Counters,
}

/// The sources of [`crate::GroupStatistics`].
#[derive(Default)]
pub(crate) struct Counters {
    pub connections: AtomicU64,
    pub shared_first_attempts: AtomicU64,
    pub hedges: AtomicU64,
    pub retries: AtomicU64,
    pub refusals: AtomicU64,
    pub probes: AtomicU64,
    pub settlement_lookups: AtomicU64,
    pub certificate_fetches: AtomicU64,
}

impl GroupContext {
    pub fn new(genesis: &Genesis, endpoints: Vec<Endpoint>) -> Self {
        let committee = Arc::new(genesis.build_committee());
        let policy = FailoverPolicy::new(
            endpoints.len(),
            Duration::from_millis(genesis.parameters.block_interval_ms),
            rand::random(),
        );
        Self {
            commit_certificates: CertificateCache::new(committee.clone()),
            result_certificates: CertificateCache::new(committee.clone()),
            state_certificates: CertificateCache::new(committee.clone()),
            policy: Mutex::new(policy),
            created_at: Instant::now(),
            backlog: Backlog::default(),
            backlog_cause: Mutex::default(),
            read_limiter: ReadLimiter::new(),
            max_clock_skew: Duration::from_millis(genesis.parameters.max_clock_skew_ms),
            max_state_age: Duration::from_millis(crate::get_max_state_age_ms(&genesis.parameters)),
            checkpoint_window: Duration::from_millis(genesis.get_checkpoint_window_ms()),
            counters: Counters::default(),
            id_retention: genesis.parameters.id_retention_days,
            has_only_checked_ids: genesis.has_only_checked_ids(),
            directory_holder: genesis.validators[0].name,
            member_names: genesis.validators.iter().map(|entry| entry.name).collect(),
            revocation_delay: crate::get_revocation_delay(&genesis.parameters),
            are_endpoints_validators: (endpoints.iter().map(|endpoint| endpoint.key))
                .eq(genesis.validators.iter().map(Validator::get_transport_key)),
            committee,
            endpoints,
        }
    }

    /// Decodes a transaction that a node supplies with a settlement. The proof covers only its id,
    /// so a receipt with an unchecked signature could fail a later offline verification.
    pub fn decode_settled_transaction(&self, encoded: &Bytes) -> Result<Transaction, NodeError> {
        let transaction = Transaction::decode(encoded.clone())?;
        transaction.verify_signature(self.committee.get_chain_id())?;
        Ok(transaction)
    }

    /// Returns [`crate::get_revocation_delay`] if the transaction of `receipt` has ended credentials.
    pub fn find_revocation_delay(&self, receipt: &SettlementReceipt) -> Option<Duration> {
        let ends_credentials = match &receipt.transaction.get_body().operation {
            Operation::RevokeCredential { .. } => true,
            Operation::RotateKey { account, .. } => self.member_names.contains(account),
            _ => false,
        };
        (ends_credentials && receipt.proof.outcome == Outcome::Settled)
            .then_some(self.revocation_delay)
    }

    pub fn find_dedicated_leader(&self, view: u64) -> Option<NodeIndex> {
        let leader = self.committee.get_dedicated_leader(view)?;
        self.are_endpoints_validators.then_some(leader.0)
    }

    /// Draws from `range` with the group's generator. The caller must not hold the policy's lock.
    pub fn draw_value<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.policy.lock().generator.random_range(range)
    }

    /// Converts `instant` to the policy's time.
    pub fn get_time(&self, instant: Instant) -> Duration {
        instant - self.created_at
    }

    pub fn get_instant(&self, time: Duration) -> Instant {
        self.created_at + time
    }

    /// Demotes the validator if `error` shows that it is faulty.
    pub fn record_error(&self, validator_index: NodeIndex, error: &NodeError) {
        if error.is_protocol_violation() {
            let now = self.get_time(Instant::now());
            self.policy.lock().record_fault(validator_index, now);
        }
    }
}
