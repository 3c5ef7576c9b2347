//! One client connection, from its TLS handshake to its end.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, bail};
use futures_util::{FutureExt, future::Either};
use hyper::{Request, Response, body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{
    net::TcpStream,
    sync::SetOnce,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::server::TlsStream;
use tonic::{Code, Status, body::Body, codegen::Service};
use vatrena_network::ClientKey;
use vatrena_proto::{
    EPOCH_KEY, RECOVERY_KEY, ledger_server::LedgerServer, transport::configure_socket,
};

use crate::{
    access::{principal::Principal, principals::AuthenticationError},
    context::ApiContext,
    fair_pool::Lease,
    limits::{MAX_READ_REQUEST_BYTES, MAX_SUBMIT_REQUEST_BYTES},
    reads::changes::{answer_node, find_readable_epoch},
    server::service::LedgerService,
    state::{ApiState, connection::Connection},
    transport::{
        handover::is_handover_call,
        paced_stream::{PacedStream, ReadBacklog},
        retention::{MeteredStream, RequestBody, TrackedBody, UnreadInput},
        standard_services::{is_health_call, is_standard_call},
        write_buffer::run_connection,
    },
};

/// All connections without a valid credential share the link and the buffers as one further member.
const UNAUTHENTICATED_MEMBER: u64 = u64::MAX;
/// How long a connection may stay without a valid credential.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// After a revocation, how long the connection stays open for the answers that it is owed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The request bytes that a stream has not read. [`crate::transport::retention`] charges their memory.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The HTTP/2 library closes a connection once its unread small frames, at up to 256 bytes each,
/// exceed half of this window. It admits one on every stream, and a quarter more.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAMS_PER_CONNECTION / 4 * 5 * 256 * 2;
/// A stream is not polled for further responses while this much of it is unsent.
const SEND_BUFFER_BYTES: usize = 256 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 1_024;
const MAX_UNAUTHENTICATED_STREAMS: u32 = 8;
pub(crate) const MAX_HEADER_BYTES: u32 = 4 << 10;
const METHODS: &[&str] = &[
    "Submit",
    "SubmitBatches",
    "GetFeed",
    "FollowFeed",
    "GetCertificate",
    "GetSettlement",
    "GetAccount",
    "GetAccountMembers",
    "GetBalanceSample",
    "GetHead",
    "ReadLog",
    "GetStatus",
    "GetChanges",
];

/// Serves a connection. Until it is authenticated, `handshake_lease` covers it, and its traffic counts
/// toward `source`, which identifies its address.
pub(crate) async fn serve_connection(
    api: &Arc<ApiState>,
    shard_index: usize,
    stream: std::net::TcpStream,
    source: u64,
    handshake_lease: Lease,
) -> Result<()> {
    let close_connection = |cause: &str| {
        api.context.metrics.count_closed_connection(cause);
        bail!("closed by the node: {cause}")
    };
    // The handshake's state is large, and would otherwise stay allocated as part of this task.
    let authentication = Box::pin(timeout(
        HANDSHAKE_TIMEOUT,
        authenticate_client(api, stream, source),
    ));
    let (mut stream, principal) = tokio::select! {
        result = authentication => match result {
            Ok(Ok(accepted)) => accepted,
            Ok(Err(error)) => return close_connection("unauthenticated").map_err(|_| error),
            Err(_) => return close_connection("unauthenticated"),
        },
        () = handshake_lease.wait_for_eviction() => return close_connection("handshake_limit"),
    };
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    let holder = [
        principal.member.index.into(),
        principal.id,
        NEXT_ID.fetch_add(1, Relaxed),
    ];
    // Closing at once lets the client fail over at once.
    let Some(lease) = api.connections.acquire_lease(holder) else {
        return close_connection("limit");
    };
    drop(handshake_lease);
    let [member, credential, _] = holder;
    stream.get_mut().0.set_key(ClientKey { member, credential });
    let connection = Arc::new(Connection {
        shard_index,
        principal,
        holder,
        lease,
        buffers: api.buffer_budget.register_connection(member, credential),
        closure: SetOnce::new(),
    });
    serve_calls(api, &connection, stream)
        .await?
        .map_or(Ok(()), close_connection)
}

/// Charges the traffic of `stream` to the address that `source` identifies.
pub(crate) fn pace_unauthenticated_stream(
    context: &ApiContext,
    stream: TcpStream,
    source: u64,
) -> Result<PacedStream> {
    configure_socket(&stream)?;
    let key = ClientKey {
        member: UNAUTHENTICATED_MEMBER,
        credential: source,
    };
    Ok(PacedStream::new(
        stream,
        &context.link_budget,
        key,
        ReadBacklog::default(),
    )?)
}

/// Answers every call but a health check of a client without a valid credential with the reason, and never succeeds then.
async fn authenticate_client(
    api: &Arc<ApiState>,
    stream: std::net::TcpStream,
    source: u64,
) -> Result<(TlsStream<PacedStream>, Arc<Principal>)> {
    // GOAWAY lets a health checker finish its calls and reconnect before the connection is closed.
    let goaway_time = Instant::now() + HANDSHAKE_TIMEOUT / 2;
    let stream = pace_unauthenticated_stream(&api.context, TcpStream::from_std(stream)?, source)?;
    let stream = api.tls_acceptor.accept_stream(stream).await?;
    if api.context.config.anonymous_access {
        return Ok((stream, api.principals.create_anonymous()));
    }
    let freshness = api.freshness.check_node();
    let certificate = stream
        .get_ref()
        .1
        .peer_certificates()
        .and_then(<[_]>::first);
    let status = match certificate.map(|der| api.principals.authenticate_certificate(der)) {
        Some(Ok(principal)) => return Ok((stream, principal)),
        Some(Err(AuthenticationError::Invalid(reason))) => Status::unauthenticated(reason),
        Some(Err(AuthenticationError::WrongSigner(reason))) => freshness
            .err()
            .unwrap_or_else(|| Status::unauthenticated(reason)),
        None => Status::unauthenticated(
            "the client presented no credential; a member issues one with `vatrena credential issue`",
        ),
    };
    let metrics = api.context.metrics.clone();
    let reason = status.message().to_owned();
    let routes = api.standard_services.routes.clone();
    let (genesis, handover) = (
        &api.context.membership.get_value().genesis.clone(),
        api.handover.clone(),
    );
    let readable_epoch = certificate
        .and_then(|der| find_readable_epoch(genesis, &api.context.config.followers, der))
        .map(|epoch| Arc::new(epoch.clone()));
    let node_api = api.clone();
    let is_member_client = certificate.is_some_and(|der| api.principals.is_signed_by_member(der));
    let refuse_call = service_fn(move |request: Request<RequestBody>| {
        if is_health_call(&request) {
            return Either::Left(routes.clone().call(request).boxed());
        }
        if is_handover_call(&request) {
            return Either::Left(handover.clone().call(request));
        }
        if let Some(genesis) = &readable_epoch
            && find_method(&request) == "GetChanges"
        {
            return Either::Left(
                answer_node(node_api.clone(), genesis.clone(), request)
                    .map(Ok)
                    .boxed(),
            );
        }
        metrics.count_call(find_method(&request), status.code());
        if is_member_client {
            metrics.count_refused_credential(status.code());
        }
        Either::Right(std::future::ready(Ok(status.clone().into_http::<Body>())))
    });
    let buffers = api
        .buffer_budget
        .register_connection(UNAUTHENTICATED_MEMBER, source);
    let unread_input = UnreadInput::new(&buffers);
    let stream = MeteredStream::new(stream, &buffers, unread_input.clone());
    let call_service = |request: Request<Incoming>| {
        let request = request.map(|body| TrackedBody::new(body, &unread_input));
        buffers.call_service(&refuse_call, request, None)
    };
    let mut calls = pin!(
        http2::Builder::new(TokioExecutor::new())
            .initial_connection_window_size(u32::from(u16::MAX))
            .max_concurrent_streams(MAX_UNAUTHENTICATED_STREAMS)
            .max_header_list_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service_fn(call_service))
    );
    let wait_for_end = pin!(async {
        if let Ok(result) = timeout_at(goaway_time, &mut calls).await {
            return result;
        }
        calls.as_mut().graceful_shutdown();
        calls.await
    });
    tokio::select! {
        result = unread_input.track_polls(wait_for_end) => result?,
        () = buffers.wait_for_eviction() => {}
    }
    bail!(reason)
}

fn find_method<B>(request: &Request<B>) -> &'static str {
    if is_standard_call(request) {
        return "standard";
    } else if is_handover_call(request) {
        return "OfferChange";
    }
    let name = request.uri().path().strip_prefix("/vatrena.v1.Ledger/");
    METHODS
        .iter()
        .copied()
        .find(|method| Some(*method) == name)
        .unwrap_or("unknown")
}

/// Returns the cause if the node closes the connection.
async fn serve_calls(
    api: &Arc<ApiState>,
    connection: &Arc<Connection>,
    stream: TlsStream<PacedStream>,
) -> Result<Option<&'static str>> {
    let server = LedgerServer::new(LedgerService::new(api.clone(), connection.clone()));
    let (caller, context) = (connection.clone(), api.context.clone());
    let routes = api.standard_services.routes.clone();
    let handover = api.handover.clone();
    let service = service_fn(move |request: Request<RequestBody>| {
        let method = find_method(&request);
        let limit_bytes = if matches!(
            method,
            "Submit" | "SubmitBatches" | "GetSettlement" | "GetAccountMembers"
        ) {
            MAX_SUBMIT_REQUEST_BYTES
        } else {
            MAX_READ_REQUEST_BYTES
        };
        caller.lease.record_activity();
        crate::shard::suspend_pauses();
        let validity = caller.principal.check_validity();
        let call = validity.map(|()| {
            if is_standard_call(&request) {
                return Either::Left(routes.clone().call(request));
            }
            if is_handover_call(&request) {
                return Either::Right(handover.clone().call(request));
            }
            let mut server = server.clone().max_decoding_message_size(limit_bytes);
            Either::Right(server.call(request))
        });
        let context = context.clone();
        async move {
            let metrics = &context.metrics;
            let mut response: Response<Body> = match call {
                Ok(call) => call.await?,
                Err(status) => {
                    metrics.count_refused_credential(status.code());
                    status.into_http()
                }
            };
            // Read after the call, so that this epoch verifies its answer.
            let membership = context.membership.get_value();
            if let number @ 1.. = membership.genesis.get_recovery_number() {
                response.headers_mut().insert(RECOVERY_KEY, number.into());
            }
            let epoch = membership.get_epoch();
            if epoch > 0 {
                response.headers_mut().insert(EPOCH_KEY, epoch.into());
            }
            // A call that fails before its first message has its status in the headers.
            let code = response.headers().get(Status::GRPC_STATUS);
            metrics.count_call(
                method,
                code.map_or(Code::Ok, |code| Code::from_bytes(code.as_bytes())),
            );
            Ok::<_, Infallible>(response)
        }
    });
    let buffers = connection.buffers.clone();
    let read_backlog = stream.get_ref().0.get_read_backlog();
    let unread_input = UnreadInput::new(&buffers);
    let stream = MeteredStream::new(stream, &buffers, unread_input.clone());
    let call_service = |request: Request<Incoming>| {
        let request = request.map(|body| TrackedBody::new(body, &unread_input));
        let is_read = !matches!(find_method(&request), "Submit" | "SubmitBatches");
        buffers.call_service(&service, request, is_read.then(|| read_backlog.clone()))
    };
    let calls = pin!(run_connection(stream, |stream| {
        http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_send_buf_size(SEND_BUFFER_BYTES)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            // A hedged read cancels its losing calls, possibly before they are accepted.
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .max_header_list_size(MAX_HEADER_BYTES)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), service_fn(call_service))
    }));
    // In a task of its own, so that the connection's many wake-ups do not poll these futures.
    let mut closure = tokio::spawn({
        let (connection, buffers) = (connection.clone(), buffers.clone());
        async move {
            let wait_for_drain = async {
                connection.principal.wait_for_denial().await;
                sleep(DRAIN_TIMEOUT).await;
            };
            tokio::select! {
                () = buffers.wait_for_eviction() => "buffer_limit",
                () = connection.lease.wait_for_eviction() => "evicted",
                cause = connection.closure.wait() => cause,
                () = wait_for_drain => "revoked",
            }
        }
    });
    tokio::select! {
        result = unread_input.track_polls(calls) => {
            closure.abort();
            Ok(result?.map(|()| None)?)
        }
        cause = &mut closure => Ok(Some(cause?)),
    }
}
