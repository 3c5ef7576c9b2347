//! The shard threads, and the accept loop that distributes connections over them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result};
use tokio::{
    net::TcpListener,
    runtime::Runtime,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_network::bind_tcp_listener;

use crate::{
    context::ApiContext,
    fair_pool::{FairPool, Lease},
    server::connection::serve_connection,
    socket_budget::MAX_HANDSHAKES,
    state::ApiState,
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A handshake takes a shard about 0.2 ms, so this leaves most of its time to established connections.
const HANDSHAKES_PER_SHARD_SECOND: u64 = 1_500;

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
        let _guard = runtimes[0].enter();
        Acceptor::bind_port(context, MAX_HANDSHAKES)?
    };
    api.shards[0].spawn_task(api.buffer_budget.clone().enforce_limit());
    api.shards[0].spawn_task(accept_connections(api.clone(), acceptor));
    let schedule = (
        std::time::Instant::now(),
        context.config.submission_pool_time,
    );
    for (shard_index, runtime) in runtimes.into_iter().enumerate() {
        let api = api.clone();
        context.supervisor.spawn_responsive_thread(
            &format!("api-{shard_index}"),
            move |supervisor| {
                api.shards[shard_index].run_until(&runtime, schedule, supervisor.wait_for_stop());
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
        api.shards[shard_index].spawn_task(async move {
            if let Err(error) =
                serve_connection(&connection_api, shard_index, stream, source, lease).await
            {
                log_connection_error(address, &error);
            }
            drop(permit);
        });
    }
}

/// Warns about a refused TLS handshake at most once a minute, since anyone who reaches the port can cause one.
fn log_connection_error(address: impl std::fmt::Display, error: &anyhow::Error) {
    static LAST_WARNING_MINUTE: AtomicU64 = AtomicU64::new(0);
    let cause = error.downcast_ref().and_then(std::io::Error::get_ref);
    let minute = vatrena_runtime::get_unix_time_ms() / 60_000;
    if cause.is_some_and(|cause| cause.is::<tokio_rustls::rustls::Error>())
        && LAST_WARNING_MINUTE.swap(minute, Relaxed) != minute
    {
        tracing::warn!("the TLS handshake of a client at {address} has failed: {error:#}");
    } else {
        tracing::debug!("client connection from {address} ended: {error:#}");
    }
}
