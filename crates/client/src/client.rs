//! A client: one connection, one high-water mark.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use vatrena_load_control::Route;
use vatrena_types::{Height, Transaction};

use crate::{
    ClientGroup, LogContent, LogReader, NodeError, NodeIndex, ReadError, Submission,
    clock::get_unix_time_ms, connection::Connection, reads::Freshness,
};

/// A displaced client uses the group's shared connection for a random time in this range before it
/// moves its own. A short displacement thus costs no handshake, and a mass failure causes no burst.
const MIGRATION_DELAY_MS: Range<u64> = 5_000..20_000;
/// The same, for a move back to the preferred validator.
const RETURN_DELAY_MS: Range<u64> = 1..3_000;
/// How long reads begin at the node that has answered in place of a silent or unavailable one.
const DETOUR_DURATION: Duration = Duration::from_secs(10);
/// A longer timeout could overflow the deadline of a call.
const MAX_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 86_400);

#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The validator to use while it is healthy. Default: a random one.
    pub preferred_validator: Option<NodeIndex>,
    /// The time limit of each read and each submission. Default: 30 s.
    pub timeout: Duration,
    /// The value of [`Client::get_high_water_mark`] from an earlier run. Default: 0.
    pub high_water_mark: u64,
    /// A balance, an absence or a head is accepted only from a block whose timestamp is at most this
    /// much older than the call, by this machine's clock. Default:
    /// [`crate::get_max_state_age_ms`].
    pub max_answer_age: Option<Duration>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            preferred_validator: None,
            timeout: Duration::from_secs(30),
            high_water_mark: 0,
            max_answer_age: None,
        }
    }
}

/// Submits transactions and reads the ledger. Clones are cheap, and are the same client.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    group: ClientGroup,
    timeout: Duration,
    max_answer_age: Option<Duration>,
    preferred_validator: NodeIndex,
    high_water_mark: Arc<AtomicU64>,
    /// The latest timestamp of a verified head, account or absence.
    latest_timestamp_ms: Arc<AtomicU64>,
    /// A client of `group.committee_group`, with the same high-water mark.
    committee_client: Option<Client>,
    routing: Mutex<Routing>,
}

struct Routing {
    route: Route,
    own_connection: Option<Arc<Connection>>,
    migrate_at: Option<Instant>,
    /// The node at which reads begin instead of that of `route`, and until when. Only submissions move `route`.
    read_detour: Option<(NodeIndex, Instant)>,
}

impl Client {
    pub(crate) fn new(group: ClientGroup, options: ClientOptions) -> Self {
        Self::with_high_water_mark(
            group,
            options,
            AtomicU64::new(options.high_water_mark).into(),
            Arc::default(),
        )
    }

    /// Returns a client with the same high-water mark and verified time, whose reads have their own limits and
    /// connections. So a few urgent reads do not wait behind the others of the group.
    pub fn clone_with_read_queue(&self) -> Self {
        let options = ClientOptions {
            preferred_validator: Some(self.0.preferred_validator),
            timeout: self.0.timeout,
            high_water_mark: self.get_high_water_mark(),
            max_answer_age: self.0.max_answer_age,
        };
        Self::with_high_water_mark(
            self.0.group.clone_with_read_queue(),
            options,
            self.0.high_water_mark.clone(),
            self.0.latest_timestamp_ms.clone(),
        )
    }

    fn with_high_water_mark(
        group: ClientGroup,
        options: ClientOptions,
        high_water_mark: Arc<AtomicU64>,
        latest_timestamp_ms: Arc<AtomicU64>,
    ) -> Self {
        let committee_client = group.committee_group.as_deref().map(|group| {
            let options = ClientOptions {
                preferred_validator: None,
                ..options
            };
            Self::with_high_water_mark(
                group.clone(),
                options,
                high_water_mark.clone(),
                Arc::default(),
            )
        });
        let validators = group.iter_nodes();
        let preferred_validator = options
            .preferred_validator
            .unwrap_or_else(|| group.context.draw_value(validators.clone()));
        assert!(
            validators.contains(&preferred_validator),
            "preferred_validator is {preferred_validator}, expected {validators:?}"
        );
        Self(Arc::new(ClientState {
            max_answer_age: options.max_answer_age,
            group,
            timeout: options.timeout.min(MAX_TIMEOUT),
            preferred_validator,
            high_water_mark,
            latest_timestamp_ms,
            committee_client,
            routing: Mutex::new(Routing {
                route: Route::new(preferred_validator),
                own_connection: None,
                migrate_at: None,
                read_detour: None,
            }),
        }))
    }

    pub fn get_group(&self) -> &ClientGroup {
        &self.0.group
    }

    /// Returns the highest height that this client has verified. No read returns an older state.
    pub fn get_high_water_mark(&self) -> u64 {
        self.0.high_water_mark.load(Ordering::Acquire)
    }

    pub fn raise_high_water_mark(&self, height: impl Into<Height>) {
        let height = u64::from(height.into());
        self.0.high_water_mark.fetch_max(height, Ordering::AcqRel);
    }

    /// Returns the Unix time from which a transaction's validity should count: this machine's, or that of
    /// the last verified head, account or absence if the log is dated ahead.
    pub fn get_ledger_time_ms(&self) -> u64 {
        get_unix_time_ms().max(self.get_verified_time_ms())
    }

    /// Returns the timestamp of the last verified head, account or absence, or 0 if there is none.
    pub fn get_verified_time_ms(&self) -> u64 {
        self.0.latest_timestamp_ms.load(Ordering::Acquire)
    }

    pub(crate) fn record_timestamp(&self, timestamp_ms: u64) {
        self.confirm_epoch(timestamp_ms);
        (self.0.latest_timestamp_ms).fetch_max(timestamp_ms, Ordering::AcqRel);
    }

    /// Sends a transaction. The returned handle retries and hedges while it is awaited.
    pub fn submit(&self, transaction: Transaction) -> Submission {
        Submission::start(self.clone(), transaction, Instant::now())
    }

    /// Returns a reader of the finalized log from `from_height`. The first block has height 1.
    pub fn read_log(&self, from_height: impl Into<Height>, content: LogContent) -> LogReader {
        LogReader::new(self.clone(), from_height.into().max(Height(1)), content)
    }

    /// Returns what a read that starts now demands of its answer.
    pub(crate) fn get_freshness(&self, minimum_height: u64) -> Freshness<'_> {
        Freshness {
            client: self,
            minimum_height,
            started_at_ms: get_unix_time_ms(),
            minimum_timestamp_ms: None,
        }
    }

    pub(crate) fn get_max_answer_age_ms(&self) -> u64 {
        match self.0.max_answer_age {
            Some(age) => age.as_millis().try_into().unwrap_or(u64::MAX),
            None => crate::get_max_state_age_ms(&self.get_group().get_genesis().parameters),
        }
    }

    /// Returns once a quorum of validators denies the credential of a client that reads from followers, and
    /// otherwise never. It asks them once. Run it beside a read that is repeated: while a follower is down,
    /// the denials of the others end no read.
    pub async fn wait_for_committee_denial(&self) -> ReadError {
        if let Some(client) = self.get_committee_client()
            && self.get_group().get_credential().is_some()
            && let Err(error) = client.get_head_height().await
            && error.is_access_denied()
        {
            return error;
        }
        std::future::pending().await
    }

    /// Returns the client that asks the validators, if this one reads from other nodes.
    pub(crate) fn get_committee_client(&self) -> Option<&Self> {
        self.0.committee_client.as_ref()
    }

    /// Returns the time limit of each read and each submission.
    pub fn get_timeout(&self) -> Duration {
        self.0.timeout
    }

    /// Returns the time at which a read that starts now ends.
    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.0.timeout
    }

    pub(crate) fn create_timeout_error(&self) -> ReadError {
        ReadError {
            timeout: self.0.timeout,
            validator_index: self.0.preferred_validator,
            last_error: NodeError::NoAnswer,
        }
    }

    pub(crate) fn get_preferred_validator(&self) -> NodeIndex {
        self.0.preferred_validator
    }

    /// Returns the connection for a first attempt, or `None` while all good validators are busy.
    pub(crate) fn select_connection(&self, now: Instant) -> Option<Arc<Connection>> {
        let group = self.get_group();
        let mut routing = self.0.routing.lock();
        let time = group.context.get_time(now);
        let validator_index =
            (group.context.policy.lock()).choose_route(&mut routing.route, time)?;
        if let Some(connection) = routing.own_connection.clone() {
            if connection.validator_index == validator_index && !connection.has_failed() {
                routing.migrate_at = None;
                return Some(connection);
            }
            let is_return = validator_index == self.0.preferred_validator;
            let delays_ms = if is_return {
                RETURN_DELAY_MS
            } else {
                MIGRATION_DELAY_MS
            };
            let draw_time = || now + Duration::from_millis(group.context.draw_value(delays_ms));
            // Handshakes can wait until an overload has passed.
            routing
                .migrate_at
                .take_if(|_| group.context.backlog.is_active());
            if now < *routing.migrate_at.get_or_insert_with(draw_time) {
                group
                    .context
                    .counters
                    .shared_first_attempts
                    .fetch_add(1, Ordering::Relaxed);
                return Some(group.get_shared_connection(validator_index, now));
            }
        }
        routing.migrate_at = None;
        Some(
            routing
                .own_connection
                .insert(Connection::open(&group.context, validator_index))
                .clone(),
        )
    }

    /// Like [`Self::select_connection`], among the group's connections for reads.
    pub(crate) fn select_read_connection(&self, now: Instant) -> Option<Arc<Connection>> {
        let (group, mut routing) = (self.get_group(), self.0.routing.lock());
        if let Some((node_index, _)) = routing.read_detour.filter(|&(_, until)| now < until) {
            return Some(group.get_read_connection(node_index, now));
        }
        let time = group.context.get_time(now);
        let validator_index =
            (group.context.policy.lock()).choose_route(&mut routing.route, time)?;
        Some(group.get_read_connection(validator_index, now))
    }

    /// Records that the first node of a read has not answered, and that the one at `node_index` has.
    pub(crate) fn divert_reads(&self, node_index: NodeIndex) {
        self.0.routing.lock().read_detour = Some((node_index, Instant::now() + DETOUR_DURATION));
    }

    /// Makes the next [`Self::select_connection`] replace an own connection that is of no use.
    pub(crate) fn migrate_immediately(&self, now: Instant) {
        self.0.routing.lock().migrate_at = Some(now);
    }
}
