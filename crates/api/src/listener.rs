//! The shard threads, and the accept loop that distributes connections over them.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, bail};
use hyper::{Request, body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::{Builder, Runtime},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tonic::codegen::Service;
use vatrena_client::{proto::ledger_server::LedgerServer, transport::configure_socket};
use vatrena_types::MAX_TRANSACTION_BYTES;

use crate::{
    ApiState,
    buffers::{BufferBudget, ChargedBody},
    service::LedgerService,
    tls::TlsAcceptor,
};

const LISTEN_BACKLOG: u32 = 4_096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Threads per shard for reads from the disk.
const MAX_BLOCKING_THREADS: usize = 4;
/// The request bytes of a connection that no stream has read. [`BufferBudget`] bounds the others.
const RECEIVE_WINDOW_BYTES: u32 = 256 << 10;
/// A stream is not polled for further responses while this much of it is unsent.
const SEND_BUFFER_BYTES: usize = 256 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 1_024;
const MAX_HEADER_BYTES: u32 = 4 << 10;
/// Above the transaction limit, so that a slightly oversized one is refused and its stream survives.
pub(crate) const MAX_SUBMIT_REQUEST_BYTES: usize = 2 * MAX_TRANSACTION_BYTES;
/// Unfinished requests are buffered, so the many streams for reads get a small limit.
const MAX_READ_REQUEST_BYTES: usize = 1 << 10;
const SUBMIT_PATH: &str = "/vatrena.v1.Ledger/Submit";

pub(crate) fn create_runtimes(shard_count: usize) -> io::Result<Vec<Runtime>> {
    let create_runtime = |_| {
        Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("api-disk")
            .build()
    };
    (0..shard_count).map(create_runtime).collect()
}

pub(crate) fn start_shards(api: &Arc<ApiState>, runtimes: Vec<Runtime>) -> Result<()> {
    let context = &api.context;
    let address = context.config.api_listen;
    let listener = {
        let _guard = api.shards[0].enter();
        bind_listener(address).with_context(|| format!("cannot listen on api_listen {address}"))?
    };
    let acceptor = Arc::new(TlsAcceptor::new(&context.secret_key)?);
    let max_connections = limit_connections(context.config.max_api_connections);
    context
        .metrics
        .update_report(|report| report.connection_limit = max_connections as u64);
    api.shards[0].spawn(accept_connections(
        api.clone(),
        listener,
        acceptor,
        max_connections,
    ));
    for (shard_index, runtime) in runtimes.into_iter().enumerate() {
        context
            .supervisor
            .spawn_thread(&format!("api-{shard_index}"), move |supervisor| {
                runtime.block_on(supervisor.wait_for_stop());
                Ok(())
            })?;
    }
    Ok(())
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Leaves an eighth of the file descriptors to storage and peers, since a failed `open` there would
/// stop the node.
fn limit_connections(configured_limit: usize) -> usize {
    let limits = getrlimit(Resource::Nofile);
    // If raising the soft limit fails, it stays in force.
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limits.maximum,
            ..limits
        },
    );
    let descriptor_limit = getrlimit(Resource::Nofile)
        .current
        .and_then(|limit| usize::try_from(limit).ok());
    descriptor_limit.map_or(configured_limit, |limit| {
        configured_limit.min(limit / 8 * 7)
    })
}

async fn accept_connections(
    api: Arc<ApiState>,
    listener: TcpListener,
    acceptor: Arc<TlsAcceptor>,
    max_connections: usize,
) {
    let connection_permits = Arc::new(Semaphore::new(max_connections));
    let budget = BufferBudget::new(api.context.config.api_buffer_mib << 20);
    tokio::spawn(budget.clone().enforce_limit());
    for shard_index in (0..api.shards.len()).cycle() {
        let stream = match listener
            .accept()
            .await
            .and_then(|(stream, _)| stream.into_std())
        {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a client connection: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Closing at once lets the client fail over at once.
        let Ok(permit) = connection_permits.clone().try_acquire_owned() else {
            api.context.metrics.count_closed_connection("limit");
            continue;
        };
        let (connection_api, acceptor, budget) = (api.clone(), acceptor.clone(), budget.clone());
        api.shards[shard_index].spawn(async move {
            if let Err(error) =
                serve_connection(&connection_api, shard_index, &acceptor, &budget, stream).await
            {
                tracing::debug!("client connection ended: {error:#}");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    api: &Arc<ApiState>,
    shard_index: usize,
    acceptor: &TlsAcceptor,
    budget: &Arc<BufferBudget>,
    stream: std::net::TcpStream,
) -> Result<()> {
    let stream = TcpStream::from_std(stream)?;
    configure_socket(&stream)?;
    // The handshake's state is large, and would otherwise stay allocated as part of this task.
    let stream = timeout(HANDSHAKE_TIMEOUT, Box::pin(acceptor.accept_stream(stream))).await??;
    let server = LedgerServer::new(LedgerService::new(api.clone(), shard_index));
    let service = service_fn(move |request: Request<ChargedBody<Incoming>>| {
        let limit_bytes = if request.uri().path() == SUBMIT_PATH {
            MAX_SUBMIT_REQUEST_BYTES
        } else {
            MAX_READ_REQUEST_BYTES
        };
        server
            .clone()
            .max_decoding_message_size(limit_bytes)
            .call(request)
    });
    let buffers = budget.register_connection();
    let call_service = |request| buffers.call_service(&service, request);
    let connection = http2::Builder::new(TokioExecutor::new())
        .initial_stream_window_size(RECEIVE_WINDOW_BYTES)
        .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
        .max_send_buf_size(SEND_BUFFER_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // A hedged read cancels its losing calls, possibly before they are accepted.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(MAX_HEADER_BYTES)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), service_fn(call_service));
    tokio::select! {
        result = connection => Ok(result?),
        () = buffers.wait_for_eviction() => bail!("the buffers of all connections exceed api_buffer_mib"),
    }
}
