//! Accepts connections, and serves HTTP/1.1 and HTTP/2 on them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use vatrena_client::host_check::check_operator_host;

use crate::GatewayConfig;
use crate::routes::Audience;
use crate::service::Service;
use crate::tls::HubCertificate;

const LISTEN_BACKLOG: u32 = 4_096;
const MAX_OPERATOR_CONNECTIONS: usize = 64;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// An HTTP/1.1 connection without a request is closed after this time, and an HTTP/2 connection is probed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_HEADER_BYTES: u32 = 16 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 4_096;
/// `h2` closes a connection whose unread short frames, at 256 bytes each, exceed half of its window. In a burst,
/// each stream may have some.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAMS_PER_CONNECTION * 2_048;
/// The pause after a failed `accept`, which usually lacks a file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a stop waits for the requests in progress. An instant payment ends sooner by default.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Listeners {
    hub: TcpListener,
    operator: Option<TcpListener>,
}

impl Listeners {
    pub fn bind_ports(config: &GatewayConfig) -> Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        )?;
        Ok(Self {
            hub: bind_port(config.listen)?,
            operator: config.operator_listen.map(bind_port).transpose()?,
        })
    }

    /// The operator port stays open until the hubs' requests have ended.
    pub async fn serve_connections(
        self,
        service: &Arc<Service>,
        wait_for_signal: impl AsyncFnMut(),
    ) {
        tracing::info!("listening on {}", service.resources.config.listen);
        let serve_operator = async {
            let Some(listener) = &self.operator else {
                return std::future::pending().await;
            };
            let serve_stream =
                |stream, _| serve_http(service.clone(), stream, Audience::Operator, None);
            accept_connections(listener, MAX_OPERATOR_CONNECTIONS, serve_stream).await
        };
        tokio::select! {
            () = serve_hubs(service, self.hub, wait_for_signal) => {}
            () = serve_operator => {}
        }
    }
}

async fn serve_hubs(
    service: &Arc<Service>,
    listener: TcpListener,
    mut wait_for_signal: impl AsyncFnMut(),
) {
    let shutdown = GracefulShutdown::new();
    let serve_stream =
        |stream, peer| serve_tls(service.clone(), (stream, peer), shutdown.watcher());
    let drain_gateway = async {
        wait_for_signal().await;
        service.is_draining.store(true, Relaxed);
        let delay = Duration::from_secs(service.resources.config.drain_delay_s as u64);
        tracing::info!("stopping in {delay:?}, or at a second signal");
        _ = timeout(delay, wait_for_signal()).await;
    };
    tokio::select! {
        () = drain_gateway => {}
        () = accept_connections(&listener, service.resources.config.max_connections, serve_stream) => {}
    }
    drop(listener);
    service.is_stopping.send_replace(true);
    service.get_gateway().is_ending.send_replace(true);
    _ = timeout(STOP_TIMEOUT, shutdown.shutdown()).await;
}

fn bind_port(address: SocketAddr) -> Result<TcpListener> {
    let create_listener = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    create_listener().with_context(|| format!("cannot listen on {address}"))
}

/// Closes a connection beyond `max_count` at once.
async fn accept_connections<F>(
    listener: &TcpListener,
    max_count: usize,
    serve_stream: impl Fn(TcpStream, SocketAddr) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(max_count));
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                if let Ok(permit) = permits.clone().try_acquire_owned() {
                    let connection = serve_stream(stream, peer);
                    tokio::spawn(async move { (connection.await, permit) });
                }
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// The gateway's stop waits until `_watcher` is dropped.
async fn serve_tls(
    service: Arc<Service>,
    (stream, peer): (TcpStream, SocketAddr),
    _watcher: Watcher,
) {
    match timeout(
        HANDSHAKE_TIMEOUT,
        service.get_acceptor().accept_stream(stream),
    )
    .await
    .unwrap_or_else(|error| Err(error.into()))
    {
        Ok((stream, certificate)) => serve_http(service, stream, Audience::Hub, certificate).await,
        Err(error) => {
            let cause = service.handshake_failures.record_failure(peer, &error);
            service.resources.metrics.count_failed_handshake(cause);
        }
    }
}

async fn serve_http(
    service: Arc<Service>,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    audience: Audience,
    certificate: Option<HubCertificate>,
) {
    let mut builder = Builder::new(TokioExecutor::new());
    // The wait for the first bytes, which select the version, has no timeout.
    if audience == Audience::Operator {
        builder = builder.http1_only();
        // Some probes close their sending side after the request.
        builder.http1().half_close(true);
    }
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(4 * MAX_HEADER_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let certificate_refused = Notify::new();
    let certificate = certificate.map(Arc::new);
    let handler = service_fn(|request| {
        let (service, certificate) = (service.clone(), certificate.clone());
        if service.check_certificate(certificate.as_deref()).is_err() {
            certificate_refused.notify_one();
        }
        async move {
            if audience == Audience::Operator
                && let Err(text) =
                    check_operator_host(&request, &service.resources.config.operator_hosts)
            {
                let mut response = Response::new(text.into());
                *response.status_mut() = StatusCode::MISDIRECTED_REQUEST;
                return Ok(response);
            }
            Ok::<_, Infallible>(
                (service.handle_request(request, audience, certificate.as_deref())).await,
            )
        }
    });
    service.resources.metrics.connections.inc();
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), handler));
    let mut is_stopping = service.is_stopping.subscribe();
    let wait_for_end = async {
        tokio::select! {
            _ = is_stopping.wait_for(|&is_stopping| is_stopping), if audience == Audience::Hub => {}
            // The hub presents a renewed certificate only on a new connection.
            () = certificate_refused.notified() => {}
        }
    };
    let result = tokio::select! {
        result = connection.as_mut() => result,
        () = wait_for_end => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!("a connection has failed: {error}");
    }
    service.resources.metrics.connections.dec();
}
