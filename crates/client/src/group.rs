//! The clients of one process.

use std::{
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep_until};
use vatrena_payload::Keyring;
use vatrena_types::{Committee, Genesis, MAX_VALIDATORS, PublicKey, ValidatorIndex};

use crate::{
    Client, ClientOptions, Credential, Grant, NodeIndex, Scope, ValidatorHealth,
    connection::Connection, context::GroupContext, current_height::HeightRounds,
    epochs::KnownEpoch, read_limiter::ReadLimiter,
};

/// A failed shared connection is not replaced until it is this old, which bounds the rate of
/// connection attempts to a validator that is down.
const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// A connection for failover is closed once nothing has used it for this long. Otherwise each small group would
/// keep one to every validator that a past failover has reached.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A connection, and when it was last requested.
type ConnectionSlot = Mutex<Option<(Arc<Connection>, Instant)>>;

/// Clients that share verified certificates, knowledge of the validators' health, and two connections
/// per validator: one for reads, and one for hedges and failover. Cloning is cheap.
#[derive(Clone)]
pub struct ClientGroup {
    pub(crate) context: Arc<GroupContext>,
    shared_connections: Arc<[ConnectionSlot]>,
    pub(crate) read_queue: Arc<ReadQueue>,
    /// Set if the group's nodes are not the committee. The fault limit says nothing about them, so
    /// only this group is believed without a proof.
    pub(crate) committee_group: Option<Box<ClientGroup>>,
}

/// The resources for which the reads of a group wait.
pub(crate) struct ReadQueue {
    pub limiter: ReadLimiter,
    pub height_rounds: HeightRounds,
    /// All reads share these, so that they share packets and no receipt waits behind them.
    connections: Box<[ConnectionSlot]>,
}

impl ReadQueue {
    fn new() -> Self {
        Self {
            limiter: ReadLimiter::new(),
            height_rounds: HeightRounds::default(),
            connections: (0..MAX_VALIDATORS).map(|_| Mutex::new(None)).collect(),
        }
    }
}

/// What the clients of a group have done beyond one copy per transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct GroupStatistics {
    pub connection_count: u64,
    /// Submissions of displaced clients that began on a shared connection.
    pub shared_first_attempt_count: u64,
    /// Copies sent because a commit was overdue.
    pub hedge_count: u64,
    /// Copies sent because another one was refused or its connection failed.
    pub retry_count: u64,
    pub refusal_count: u64,
    /// Duplicates sent to demoted validators.
    pub probe_count: u64,
    /// Settlements that were looked up because they were overdue or their connection failed.
    pub settlement_lookup_count: u64,
    /// Omitted certificates that no other connection delivered in time.
    pub certificate_fetch_count: u64,
}

impl ClientGroup {
    /// Creates a group for the network of `genesis`, whose `api_address` fields locate the
    /// validators. Those addresses are not trusted, and changing them keeps the chain id.
    /// The group follows the changes of the committee by their proofs.
    pub fn new(genesis: &Genesis) -> Self {
        Self::create_groups(genesis, None, None, Arc::default())
    }

    /// Creates a group that reads from `nodes`, given by key and API address, such as
    /// followers, which serve reads but accept no transactions. Its validator indexes are positions
    /// in `nodes`. Proofs are verified against `genesis` all the same. Only
    /// [`Client::read_scoped_log`] with `read-own` has no proof, and asks q validators instead.
    ///
    /// # Panics
    ///
    /// Unless there are 1 to [`MAX_VALIDATORS`] nodes.
    pub fn with_nodes(genesis: &Genesis, nodes: &[(PublicKey, &str)]) -> Self {
        let node_count = nodes.len();
        assert!(
            (1..=MAX_VALIDATORS).contains(&node_count),
            "{node_count} nodes, expected 1 to {MAX_VALIDATORS}"
        );
        let nodes = nodes
            .iter()
            .map(|&(key, address)| (key, address.to_owned()));
        Self::create_groups(genesis, Some(nodes.collect()), None, Arc::default())
    }

    /// Creates the group of the committee, or one of `other_nodes` that shares its epochs with that.
    fn create_groups(
        genesis: &Genesis,
        other_nodes: Option<Vec<(PublicKey, String)>>,
        credential: Option<Credential>,
        keyring: Arc<Keyring>,
    ) -> Self {
        let epochs = Arc::new(KnownEpoch::new(genesis.clone()));
        let create_group = |nodes| {
            Self::from_context(GroupContext::new(
                epochs.clone(),
                nodes,
                credential.clone(),
                keyring.clone(),
            ))
        };
        let committee_group = create_group(None);
        if other_nodes.is_none() {
            return committee_group;
        }
        let group = create_group(other_nodes);
        for (first, second) in [(&group, &committee_group), (&committee_group, &group)] {
            (first.context.sibling).get_or_init(|| Arc::downgrade(&second.context));
        }
        Self {
            committee_group: Some(Box::new(committee_group)),
            ..group
        }
    }

    fn from_context(context: GroupContext) -> Self {
        Self {
            context: Arc::new(context),
            shared_connections: (0..MAX_VALIDATORS).map(|_| Mutex::new(None)).collect(),
            read_queue: Arc::new(ReadQueue::new()),
            committee_group: None,
        }
    }

    /// Returns a clone whose reads do not wait behind those of `self`.
    pub(crate) fn clone_with_read_queue(&self) -> Self {
        Self {
            read_queue: Arc::new(ReadQueue::new()),
            committee_group: (self.committee_group.as_ref())
                .map(|group| Box::new(group.clone_with_read_queue())),
            ..self.clone()
        }
    }

    /// Makes every connection of the group present `credential`. Only a node with
    /// `anonymous_access` serves a group that has none. The group's keyring becomes that of `credential`.
    ///
    /// # Panics
    ///
    /// If the group has a clone or a client.
    pub fn with_credential(self, credential: Credential) -> Self {
        let keyring = credential.get_keyring().clone();
        self.replace_secrets(Some(credential), keyring)
    }

    /// Makes the group encrypt and decrypt payloads with `keyring`. Call it after [`Self::with_credential`].
    ///
    /// # Panics
    ///
    /// If the group has a clone or a client.
    pub fn with_keyring(self, keyring: Keyring) -> Self {
        let credential = self.context.credential.clone();
        self.replace_secrets(credential, keyring.into())
    }

    pub fn get_keyring(&self) -> &Keyring {
        &self.context.keyring
    }

    fn replace_secrets(self, credential: Option<Credential>, keyring: Arc<Keyring>) -> Self {
        let context = Arc::into_inner(self.context).expect("the group has no clone or client");
        let nodes = context.other_nodes.clone();
        let group = Self::create_groups(context.get_genesis(), nodes, credential, keyring);
        group.context.policy.lock().generator = context.policy.into_inner().generator;
        group
    }

    /// Makes the group's random choices of validators and delays reproducible, for tests.
    pub fn with_seed(self, seed: u64) -> Self {
        self.context.policy.lock().generator = SmallRng::seed_from_u64(seed);
        self
    }

    /// Returns the terms of the group's credential.
    pub fn get_grant(&self) -> Option<&Grant> {
        Some(self.get_credential()?.get_grant())
    }

    pub fn get_credential(&self) -> Option<&Credential> {
        self.context.credential.as_ref()
    }

    /// A node that serves a group without a credential gives it every scope.
    pub fn has_scope(&self, scope: Scope) -> bool {
        self.get_grant().is_none_or(|grant| grant.has_scope(scope))
    }

    /// Returns whether the credential may read every claim of `member`, so that no correct node denies
    /// such a lookup while the credential is valid.
    pub fn can_read_member(&self, member: ValidatorIndex) -> bool {
        let granted = self
            .get_grant()
            .and_then(|grant| self.get_genesis().find_member(&grant.member));
        self.has_scope(Scope::ReadAll)
            || (self.has_scope(Scope::ReadOwn) && granted == Some(member))
    }

    /// Creates a client, which connects on first use.
    ///
    /// # Panics
    ///
    /// If `options.preferred_validator` is not in the committee.
    pub fn create_client(&self, options: ClientOptions) -> Client {
        Client::new(self.clone(), options)
    }

    /// Returns the committee of [`Self::get_genesis`]. It also verifies the receipts of earlier epochs.
    pub fn get_committee(&self) -> &Arc<Committee> {
        self.context.get_committee()
    }

    /// Returns the network in the latest epoch that the group has verified. Store its
    /// [`Genesis::format_toml`] for the next start: the first validators may be gone by then.
    pub fn get_genesis(&self) -> &Genesis {
        self.context.get_genesis()
    }

    /// Waits until the group has verified an epoch after `epoch`, and returns [`Self::get_genesis`].
    /// It asks no node: the group learns of a change when one of its clients connects.
    pub async fn wait_for_change(&self, epoch: u64) -> &Genesis {
        let mut epoch_number = self.context.epoch_number.subscribe();
        // The sender lives as long as the context.
        _ = epoch_number.wait_for(|&number| number > epoch).await;
        self.get_genesis()
    }

    /// Returns the group's judgment of each validator, in committee order.
    pub fn get_validator_health(&self) -> Vec<ValidatorHealth> {
        let nodes = self.iter_nodes();
        let policy = self.context.policy.lock();
        nodes.map(|index| policy.get_health(index)).collect()
    }

    pub fn get_statistics(&self) -> GroupStatistics {
        let counters = &self.context.counters;
        GroupStatistics {
            connection_count: counters.connections.load(Ordering::Relaxed),
            shared_first_attempt_count: counters.shared_first_attempts.load(Ordering::Relaxed),
            hedge_count: counters.hedges.load(Ordering::Relaxed),
            retry_count: counters.retries.load(Ordering::Relaxed),
            refusal_count: counters.refusals.load(Ordering::Relaxed),
            probe_count: counters.probes.load(Ordering::Relaxed),
            settlement_lookup_count: counters.settlement_lookups.load(Ordering::Relaxed),
            certificate_fetch_count: counters.certificate_fetches.load(Ordering::Relaxed),
        }
    }

    /// Returns how many nodes must agree on a claim that has no proof: q. A shorter list of
    /// followers can only deny access.
    pub(crate) fn get_witness_count(&self) -> usize {
        let quorum = self.get_committee().get_quorum();
        (self.context.other_nodes.as_ref()).map_or(quorum, |nodes| quorum.min(nodes.len()))
    }

    pub(crate) fn iter_nodes(&self) -> std::ops::Range<NodeIndex> {
        0..self.context.get_node_count() as NodeIndex
    }

    pub(crate) fn get_shared_connection(
        &self,
        validator_index: NodeIndex,
        now: Instant,
    ) -> Arc<Connection> {
        let connection = self.open_slot(&self.shared_connections, validator_index, now);
        if !connection.has_idle_timer.swap(true, Ordering::Relaxed) {
            let slots = Arc::downgrade(&self.shared_connections);
            tokio::spawn(close_when_idle(slots, Arc::downgrade(&connection), now));
        }
        connection
    }

    pub(crate) fn get_read_connection(
        &self,
        validator_index: NodeIndex,
        now: Instant,
    ) -> Arc<Connection> {
        self.open_slot(&self.read_queue.connections, validator_index, now)
    }

    fn open_slot(
        &self,
        slots: &[ConnectionSlot],
        validator_index: NodeIndex,
        now: Instant,
    ) -> Arc<Connection> {
        let mut slot = slots[usize::from(validator_index)].lock();
        slot.take_if(|(connection, _)| {
            now >= connection.opened_at + MIN_RECONNECT_INTERVAL && connection.has_failed()
        });
        let (connection, requested_at) =
            slot.get_or_insert_with(|| (Connection::open(&self.context, validator_index), now));
        *requested_at = now;
        connection.clone()
    }
}

/// Empties the slot of `connection` after [`IDLE_TIMEOUT`] without a request, unless a call still uses it.
async fn close_when_idle(
    slots: Weak<[ConnectionSlot]>,
    connection: Weak<Connection>,
    opened_at: Instant,
) -> Option<()> {
    let mut deadline = opened_at + IDLE_TIMEOUT;
    loop {
        sleep_until(deadline).await;
        let index = usize::from(connection.upgrade()?.validator_index);
        let slots = slots.upgrade()?;
        let mut slot = slots[index].lock();
        let (current, requested_at) = slot
            .as_ref()
            .filter(|entry| Arc::as_ptr(&entry.0) == connection.as_ptr())?;
        let now = Instant::now();
        deadline = match Arc::strong_count(current) {
            1 => *requested_at + IDLE_TIMEOUT,
            _ => now + IDLE_TIMEOUT,
        };
        if deadline <= now {
            return slot.take().map(drop);
        }
    }
}
