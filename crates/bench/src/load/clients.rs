//! The clients of one load process.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use vatrena_client::{Client, ClientGroup, ClientOptions};
use vatrena_types::{Claim, Genesis, Outcome, ValidatorIndex};

use super::traffic::ZipfIndex;
use super::{StartSignal, run_until_start};
use crate::counters::Counters;
use crate::identity::create_client_group;
use crate::plan::Plan;
use crate::random::{Stream, create_generator};

/// Over all load processes. A longer queue can make clients judge the busiest validators as slow.
const MAX_CONCURRENT_HANDSHAKES: usize = 256;
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
pub const VALIDATOR_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Clients connect this long before the start at the latest, even if some validator is not up.
const CONNECT_LEAD_S: f64 = 4.0;

/// A verified outcome that a later lookup must reproduce.
#[derive(Clone, Debug, PartialEq)]
pub struct KnownOutcome {
    pub claim: Claim,
    pub height: u64,
    pub outcome: Outcome,
}

/// A client, and what it has returned so far, tracked independently of the library.
pub struct TrackedClient {
    /// The index among the clients of all processes.
    pub index: usize,
    pub shard_index: usize,
    pub client: Client,
    pub preferred_validator: usize,
    pub last_outcome: Mutex<Option<KnownOutcome>>,
    seen_height: AtomicU64,
}

impl TrackedClient {
    pub fn get_seen_height(&self) -> u64 {
        self.seen_height.load(Ordering::Acquire)
    }

    pub fn raise_seen_height(&self, height: u64) {
        self.seen_height.fetch_max(height, Ordering::AcqRel);
    }
}

pub struct ClientPool {
    pub clients: Vec<TrackedClient>,
    /// Runtimes with one thread each. A client's connection and all its tasks run on one of them, since a
    /// hand-over between threads costs more than the task.
    pub shards: Vec<Handle>,
    groups: Vec<ClientGroup>,
    connect_error_count: AtomicU64,
}

/// `client_index` is an index into [`ClientPool::clients`].
pub fn select_shard(client_index: usize, shard_count: usize) -> usize {
    client_index % shard_count
}

impl ClientPool {
    pub fn new(plan: &Plan, process: usize, genesis: &Genesis, shards: Vec<Handle>) -> Self {
        let workload = &plan.workload;
        let ingress = ZipfIndex::new(workload.validators as u32, workload.traffic.ingress_zipf);
        let mut groups = Vec::new();
        let create_client = |(client_index, index): (usize, usize)| {
            if groups.is_empty() || !workload.share_certificates {
                groups.push(create_client_group(
                    genesis,
                    workload.seed,
                    workload.select_member(index),
                ));
            }
            let mut generator = create_generator(workload.seed, Stream::Ingress, index as u64);
            let preferred_validator = ingress.draw_index(&mut generator) as usize;
            TrackedClient {
                index,
                shard_index: select_shard(client_index, shards.len()),
                client: create_client(&groups[groups.len() - 1], preferred_validator),
                preferred_validator,
                last_outcome: Mutex::default(),
                seen_height: AtomicU64::new(0),
            }
        };
        let indexes = plan.list_process_share(process, workload.clients);
        Self {
            clients: indexes.into_iter().enumerate().map(create_client).collect(),
            shards,
            groups,
            connect_error_count: AtomicU64::new(0),
        }
    }

    pub async fn connect_clients(&self, process_count: usize) {
        let connect_client = async |tracked: &TrackedClient| {
            let client = tracked.client.clone();
            let task =
                self.shards[tracked.shard_index].spawn(async move { client.connect().await });
            if !matches!(task.await, Ok(Ok(()))) {
                self.connect_error_count.fetch_add(1, Ordering::Relaxed);
            }
        };
        let concurrency = MAX_CONCURRENT_HANDSHAKES.div_ceil(process_count);
        stream::iter(&self.clients)
            .for_each_concurrent(concurrency, &connect_client)
            .await;
    }

    pub fn get_connection_count(&self) -> u64 {
        (self.groups.iter())
            .map(|group| group.get_statistics().connection_count)
            .sum()
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        counters.add_count(
            "connect_errors",
            self.connect_error_count.load(Ordering::Relaxed),
        );
        counters.add_count("connections", self.get_connection_count());
        for statistics in self.groups.iter().map(ClientGroup::get_statistics) {
            counters.add_count("displaced", statistics.shared_first_attempt_count);
            counters.add_count("hedges", statistics.hedge_count);
            counters.add_count("retries", statistics.retry_count);
            counters.add_count("refusals", statistics.refusal_count);
            counters.add_count("probes", statistics.probe_count);
            counters.add_count("settlement_lookups", statistics.settlement_lookup_count);
            counters.add_count("certificate_fetches", statistics.certificate_fetch_count);
        }
    }
}

pub fn create_client(group: &ClientGroup, preferred_validator: usize) -> Client {
    group.create_client(ClientOptions {
        preferred_validator: Some(ValidatorIndex::from_usize(preferred_validator).into()),
        ..ClientOptions::default()
    })
}

/// Waits until every validator accepts payments, so that clients connect to their first choice.
pub async fn wait_for_validators(genesis: &Genesis, seed: u64, start: &StartSignal) {
    // A separate group keeps these failed attempts out of the clients' judgment of the validators.
    let client = create_client(&create_client_group(genesis, seed, 0), 0);
    let wait_for_validator = async |validator| {
        while !client
            .get_status(validator)
            .await
            .is_ok_and(|status| status.settled_height > 0 && status.refusal.is_none())
        {
            tokio::time::sleep(VALIDATOR_POLL_INTERVAL).await;
        }
    };
    let validators = client.get_group().get_committee().iter_validators();
    let wait_for_all = async { drop(join_all(validators.map(&wait_for_validator)).await) };
    run_until_start(start, CONNECT_LEAD_S, wait_for_all).await;
}
