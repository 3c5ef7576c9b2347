//! The shard threads, and the accept loop that distributes connections over them.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_network::bind_tcp_listener;

use crate::{
    ApiContext, ApiState,
    connection::serve_connection,
    fair_pool::{FairPool, Lease},
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Connections that have not presented a valid credential. The address with the most loses one first.
const MAX_HANDSHAKES: usize = 4_096;
const HANDSHAKE_SHARE_DIVISOR: usize = 12;
/// A handshake takes a shard about 0.2 ms, so this leaves most of its time to established connections.
const HANDSHAKES_PER_SHARD_SECOND: u64 = 1_500;
/// A failed `open` in storage stops the node, so clients never get the descriptors that its files,
/// the operator port and the two planes of each peer may need.
const RESERVED_DESCRIPTORS: usize = 1_024;
const RESERVED_DESCRIPTORS_PER_PEER: usize = 8;
/// The smallest limit on open files with which a node starts, before two connections per peer.
const MIN_DESCRIPTORS: usize = 192;

/// How many sockets the API may have open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SocketBudget {
    pub(crate) handshake_count: usize,
    pub(crate) connection_count: usize,
}

impl SocketBudget {
    /// Raises the process's limit on open files as far as it may, and takes the API's share of it.
    /// A node calls this before it opens its stores.
    pub fn reserve_descriptors(max_api_connections: usize, peer_count: usize) -> Result<Self> {
        let limits = getrlimit(Resource::Nofile);
        // If raising the soft limit fails, it stays in force.
        _ = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: limits.maximum,
                ..limits
            },
        );
        let limit = getrlimit(Resource::Nofile)
            .current
            .and_then(|limit| usize::try_from(limit).ok());
        let budget =
            Self::divide_limit(limit.unwrap_or(usize::MAX), max_api_connections, peer_count)?;
        if budget.connection_count < max_api_connections {
            tracing::warn!(
                limit,
                connection_count = budget.connection_count,
                "the limit on open files allows fewer client connections than max_api_connections"
            );
        }
        Ok(budget)
    }

    fn divide_limit(limit: usize, max_api_connections: usize, peer_count: usize) -> Result<Self> {
        let minimum = MIN_DESCRIPTORS + 2 * peer_count;
        ensure!(
            limit >= minimum,
            "the limit on open files is {limit}, expected at least {minimum}"
        );
        let reserved_count = RESERVED_DESCRIPTORS + RESERVED_DESCRIPTORS_PER_PEER * peer_count;
        let socket_count = limit.saturating_sub(reserved_count).max(limit / 8);
        let handshake_count = (socket_count / HANDSHAKE_SHARE_DIVISOR).min(MAX_HANDSHAKES);
        Ok(Self {
            handshake_count,
            connection_count: (socket_count - handshake_count).min(max_api_connections),
        })
    }
}

pub(crate) fn create_runtimes(shard_count: usize) -> io::Result<Vec<Runtime>> {
    (0..shard_count)
        .map(|_| Builder::new_current_thread().enable_all().build())
        .collect()
}

fn hash_source(hasher: &RandomState, address: SocketAddr) -> u64 {
    match address.ip().to_canonical() {
        IpAddr::V4(address) => hasher.hash_one(address),
        // One host can have a whole /64.
        IpAddr::V6(address) => hasher.hash_one(address.to_bits() >> 64),
    }
}

pub(crate) fn start_shards(api: &Arc<ApiState>, runtimes: Vec<Runtime>) -> Result<()> {
    let context = &api.context;
    let acceptor = {
        let _guard = api.shards[0].enter();
        Acceptor::bind_port(context, MAX_HANDSHAKES)?
    };
    api.shards[0].spawn(api.buffer_budget.clone().enforce_limit());
    api.shards[0].spawn(accept_connections(api.clone(), acceptor));
    for (shard_index, runtime) in runtimes.into_iter().enumerate() {
        let api = api.clone();
        context.supervisor.spawn_responsive_thread(
            &format!("api-{shard_index}"),
            move |supervisor| {
                runtime.block_on(supervisor.wait_for_stop());
                api.read_pool.wake_for_stop();
                Ok(())
            },
        )?;
    }
    Ok(())
}

/// Bounds the descriptors and the CPU time that unauthenticated callers can take.
pub(crate) struct Acceptor {
    listener: TcpListener,
    socket_permits: Arc<Semaphore>,
    handshakes: Arc<FairPool>,
    hasher: RandomState,
    limiter: RateLimiter,
    origin: Instant,
}

pub(crate) struct AcceptedConnection {
    pub stream: std::net::TcpStream,
    pub address: SocketAddr,
    /// Identifies the caller's host.
    pub source: u64,
    pub lease: Lease,
}

impl Acceptor {
    /// Must be called within a runtime.
    pub fn bind_port(context: &ApiContext, max_handshake_count: usize) -> Result<Self> {
        let (address, budget) = (context.config.api_listen, context.config.socket_budget);
        let rate = HANDSHAKES_PER_SHARD_SECOND * context.config.api_threads as u64;
        Ok(Self {
            listener: (bind_tcp_listener(address).and_then(TcpListener::from_std))
                .with_context(|| format!("cannot listen on api_listen {address}"))?,
            // An evicted connection closes a moment later. The extra socket is the one that evicts it.
            socket_permits: Arc::new(Semaphore::new(
                budget.handshake_count + budget.connection_count + 1,
            )),
            handshakes: FairPool::new(
                budget.handshake_count.min(max_handshake_count),
                Duration::ZERO,
            ),
            hasher: RandomState::new(),
            limiter: RateLimiter::new(RateLimit::per_second(rate, rate)),
            origin: Instant::now(),
        })
    }

    /// The caller must hold the permit until it has closed the stream.
    pub async fn accept_connection(&mut self) -> (AcceptedConnection, OwnedSemaphorePermit) {
        if !self.limiter.has_tokens(self.origin.elapsed()) {
            sleep_until(self.origin + self.limiter.get_ready_time(1)).await;
        }
        self.limiter.consume_tokens(self.origin.elapsed(), 1);
        let permit = self.socket_permits.clone().acquire_owned().await;
        let (stream, address) = loop {
            let accepted = self.listener.accept().await;
            match accepted.and_then(|(stream, address)| Ok((stream.into_std()?, address))) {
                Ok(accepted) => break accepted,
                Err(error) => tracing::warn!("cannot accept a client connection: {error}"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        };
        let source = hash_source(&self.hasher, address);
        let lease = (self.handshakes.acquire_lease([source; 3]))
            .expect("without an idle timeout, any lease yields");
        let connection = AcceptedConnection {
            stream,
            address,
            source,
            lease,
        };
        (connection, permit.expect("the semaphore is never closed"))
    }
}

async fn accept_connections(api: Arc<ApiState>, mut acceptor: Acceptor) {
    for shard_index in (0..api.shards.len()).cycle() {
        let (connection, permit) = acceptor.accept_connection().await;
        let AcceptedConnection {
            stream,
            address,
            source,
            lease,
        } = connection;
        let connection_api = api.clone();
        api.shards[shard_index].spawn(async move {
            if let Err(error) =
                serve_connection(&connection_api, shard_index, stream, source, lease).await
            {
                tracing::debug!("client connection from {address} ended: {error:#}");
            }
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_never_get_the_reserved_descriptors() {
        let count_sockets = |limit| {
            let budget = SocketBudget::divide_limit(limit, 50_000, 64)?;
            anyhow::Ok((budget.handshake_count, budget.connection_count))
        };
        assert_eq!(count_sockets(usize::MAX).unwrap(), (4_096, 50_000));
        assert_eq!(count_sockets(4_096).unwrap(), (213, 2_347));
        assert_eq!(count_sockets(1_024).unwrap(), (10, 118));
        let error = count_sockets(256).unwrap_err().to_string();
        assert!(error.contains("expected at least 320"), "{error}");
    }
}
