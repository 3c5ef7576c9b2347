//! The state that all clients and connections of one group share.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rand::{
    RngExt,
    distr::uniform::{SampleRange, SampleUniform},
};
use tokio::{sync::watch, time::Instant};
use vatrena_load_control::FailoverPolicy;
use vatrena_payload::Keyring;
use vatrena_types::{
    CertifiedChange, ChangeError, CommitVote, Committee, Digest, Genesis, Operation, Outcome,
    PublicKey, ResultHeader, SettlementReceipt, StateHeader, Transaction, ValidatorIndex,
};

use crate::{
    Credential, NodeError, NodeIndex, account_members::MemberCache, backlog::Backlog,
    certificates::CertificateCache, demotions::Demotions, epochs::KnownEpoch, transport::Endpoint,
};

pub(crate) struct GroupContext {
    pub chain_id: Digest,
    epochs: Arc<KnownEpoch>,
    /// The other group with the same `epochs`: a group of followers has one of the committee.
    pub sibling: OnceLock<Weak<Self>>,
    /// Changes with the endpoints.
    pub epoch_number: watch::Sender<u64>,
    /// The account whose record holds the directory of members.
    pub directory_holder: vatrena_types::AccountId,
    pub has_only_checked_ids: bool,
    /// The nodes to connect to, by key and API address, if they are not the validators.
    pub other_nodes: Option<Vec<(PublicKey, String)>>,
    pub credential: Option<Credential>,
    pub keyring: Arc<Keyring>,
    pub account_members: MemberCache,
    /// Whether a quorum has answered the last read without a proof before the own member's validator did.
    pub is_trusted_validator_late: AtomicBool,
    /// A Unix time at which the latest known epoch was still in force.
    pub epoch_confirmed_at_ms: AtomicU64,
    /// `None` for a member that is not active. It is never locked together with `policy`.
    endpoints: RwLock<Vec<Option<Arc<Endpoint>>>>,
    pub commit_certificates: CertificateCache<CommitVote>,
    pub result_certificates: CertificateCache<ResultHeader>,
    pub state_certificates: CertificateCache<StateHeader>,
    pub policy: Mutex<FailoverPolicy>,
    /// The origin of the policy's time.
    created_at: Instant,
    pub demotions: Demotions,
    pub backlog: Backlog,
    /// The latest failure that sent a submission to the backlog, for those that wait behind it.
    pub backlog_cause: Mutex<Option<(NodeIndex, NodeError)>>,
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

fn create_policy(genesis: &Genesis, node_count: usize, seed: u64) -> FailoverPolicy {
    let block_interval = Duration::from_millis(genesis.parameters.block_interval_ms);
    FailoverPolicy::new(node_count, block_interval, seed)
}

impl GroupContext {
    pub fn new(
        epochs: Arc<KnownEpoch>,
        other_nodes: Option<Vec<(PublicKey, String)>>,
        credential: Option<Credential>,
        keyring: Arc<Keyring>,
    ) -> Self {
        let genesis = &epochs.get_latest().genesis;
        let policy = create_policy(genesis, 1, rand::random());
        let context = Self {
            commit_certificates: CertificateCache::new(epochs.clone()),
            result_certificates: CertificateCache::new(epochs.clone()),
            state_certificates: CertificateCache::new(epochs.clone()),
            policy: Mutex::new(policy),
            created_at: Instant::now(),
            demotions: Demotions::new(),
            backlog: Backlog::default(),
            backlog_cause: Mutex::default(),
            counters: Counters::default(),
            has_only_checked_ids: genesis.has_only_checked_ids(),
            directory_holder: genesis.validators[0].name,
            chain_id: epochs.committee.get_chain_id(),
            epoch_number: watch::Sender::new(genesis.get_epoch()),
            epochs,
            sibling: OnceLock::new(),
            other_nodes,
            credential,
            keyring,
            account_members: MemberCache::default(),
            is_trusted_validator_late: AtomicBool::new(false),
            epoch_confirmed_at_ms: AtomicU64::new(0),
            endpoints: RwLock::default(),
        };
        context.enter_latest_epoch();
        context
    }

    /// Returns the network in the latest epoch that the group has verified.
    pub fn get_genesis(&self) -> &Genesis {
        &self.epochs.get_latest().genesis
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.epochs.get_latest().committee
    }

    /// Verifies `changes`, and moves the group and its sibling to the validators of the last one.
    pub fn apply_changes(&self, changes: &[Arc<CertifiedChange>]) -> Result<(), ChangeError> {
        let _guard = self.epochs.update_lock.lock();
        if self.epochs.apply_changes(changes)? {
            self.enter_latest_epoch();
            if let Some(sibling) = self.sibling.get().and_then(Weak::upgrade) {
                sibling.enter_latest_epoch();
            }
        }
        Ok(())
    }

    fn enter_latest_epoch(&self) {
        let genesis = self.get_genesis();
        let create_endpoint = |key, address: &str| {
            let mut endpoint = Endpoint::new(key, address);
            if let Some(credential) = &self.credential {
                endpoint.set_credential(credential.clone());
            }
            Arc::new(endpoint)
        };
        let create_other = |(key, address): &(PublicKey, String)| {
            // A validator is named by any transport key and address that it has had.
            let member = genesis.iter_epochs().find_map(|epoch| {
                (epoch.validators.iter()).position(|entry| entry.get_transport_key() == *key)
            });
            Some(match member.map(ValidatorIndex::from_usize) {
                Some(member) => create_endpoint(
                    genesis.validators[member].get_transport_key(),
                    genesis.resolve_address(member, address, |entry| &entry.api_address),
                ),
                None => create_endpoint(*key, address),
            })
        };
        let endpoints: Vec<_> = match &self.other_nodes {
            Some(nodes) => nodes.iter().map(create_other).collect(),
            None => (ValidatorIndex::enumerate(&genesis.validators))
                .map(|(member, validator)| {
                    (genesis.is_active_member(member)).then(|| {
                        create_endpoint(validator.get_transport_key(), &validator.api_address)
                    })
                })
                .collect(),
        };
        let members: Vec<_> = endpoints.iter().map(Option::is_some).collect();
        let is_kept = Vec::from_iter(
            self.endpoints
                .read()
                .iter()
                .zip(&endpoints)
                .map(|pair| matches!(pair, (Some(old), Some(new)) if old.key == new.key)),
        );
        // The policy comes first, so that it has an entry for every index below the node count.
        let mut policy = create_policy(genesis, members.len(), self.draw_value(0..=u64::MAX));
        policy.reset_validators(&members);
        let get_interval = |genesis: &Genesis| genesis.parameters.block_interval_ms;
        let mut current = self.policy.lock();
        let previous = std::mem::replace(&mut *current, policy);
        if !is_kept.is_empty()
            && genesis.get_previous_epoch().map(get_interval) == Some(get_interval(genesis))
        {
            current.adopt_measurements(previous, &is_kept);
        }
        drop(current);
        *self.endpoints.write() = endpoints;
        self.epoch_number.send_replace(genesis.get_epoch());
    }

    pub fn get_node_count(&self) -> usize {
        self.endpoints.read().len()
    }

    /// Fails if the node's member is not active.
    pub fn get_endpoint(&self, index: NodeIndex) -> Result<Arc<Endpoint>, NodeError> {
        let endpoint = self.endpoints.read().get(usize::from(index)).cloned();
        endpoint.flatten().ok_or_else(|| {
            NodeError::Connection(format!("validator {index} is not in the committee"))
        })
    }

    /// Decodes a transaction that a node supplies with a settlement. The proof covers only its id,
    /// so a receipt with an unchecked signature could fail a later offline verification.
    pub fn decode_signed_transaction(&self, encoded: &Bytes) -> Result<Transaction, NodeError> {
        let transaction = Transaction::decode(encoded.clone())?;
        transaction.verify_signature(self.chain_id)?;
        Ok(transaction)
    }

    /// Like [`Self::decode_signed_transaction`], and decrypts the payload.
    pub fn decode_settled_transaction(&self, encoded: &Bytes) -> Result<Transaction, NodeError> {
        let transaction = self.decode_signed_transaction(encoded)?;
        self.keyring.try_decrypt(&transaction);
        Ok(transaction)
    }

    /// Returns [`crate::get_revocation_delay`] if the transaction of `receipt` has ended credentials.
    pub fn find_revocation_delay(&self, receipt: &SettlementReceipt) -> Option<Duration> {
        let ends_credentials = match &receipt.transaction.get_body().operation {
            Operation::RevokeCredential { .. } => true,
            Operation::RotateKey { account, .. } => {
                self.get_genesis().find_member(account).is_some()
            }
            _ => false,
        };
        (ends_credentials && receipt.proof.outcome == Outcome::Settled).then(|| {
            crate::compute_revocation_delay(
                self.get_genesis(),
                receipt.certificate.statement.timestamp_ms,
            )
        })
    }

    pub fn find_dedicated_leader(&self, view: u64) -> Option<NodeIndex> {
        let leader = self.get_committee().get_dedicated_leader(view)?;
        self.other_nodes.is_none().then_some(leader.0)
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
