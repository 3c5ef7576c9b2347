//! Serves only `OfferChange` on `api_listen`, while a state transfer delays the start of the API.
//!
//! The transfer may need that call, since the node may know no validator that is up.

use std::{
    convert::Infallible,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Result;
use futures_util::future::Either;
use hyper::{Request, body::Incoming, server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{net::TcpStream, sync::oneshot, time::sleep};
use tonic::{Status, body::Body, codegen::Service};

use crate::{
    context::ApiContext,
    server::{
        connection::{HANDSHAKE_TIMEOUT, MAX_HEADER_BYTES, pace_unauthenticated_stream},
        listener::Acceptor,
    },
    transport::{
        handover::{HandoverService, is_handover_call},
        tls::TlsAcceptor,
    },
};

/// A transfer that ends within this time never opens the port early.
const START_DELAY: Duration = Duration::from_secs(3);
/// Bounds the memory that unauthenticated callers can take, since each connection has one stream.
const MAX_CONNECTION_COUNT: usize = 1_024;

/// The port is closed when `drop` returns.
pub struct OfferListener {
    stop_sender: Option<oneshot::Sender<Infallible>>,
    exit_receiver: mpsc::Receiver<Infallible>,
}

impl OfferListener {
    pub fn start_thread(context: &Arc<ApiContext>) -> Result<Self> {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (exit_sender, exit_receiver) = mpsc::channel();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(context.config.api_threads)
            .thread_name("api-offers")
            .enable_all()
            .build()?;
        let server = serve_offers(context.clone());
        (context.supervisor).spawn_thread("api-offers", move |supervisor| {
            let result = runtime.block_on(async {
                tokio::select! {
                    result = server => result,
                    _ = stop_receiver => Ok(()),
                    () = supervisor.wait_for_stop() => Ok(()),
                }
            });
            drop((runtime, exit_sender));
            result
        })?;
        Ok(Self {
            stop_sender: Some(stop_sender),
            exit_receiver,
        })
    }
}

impl Drop for OfferListener {
    fn drop(&mut self) {
        drop(self.stop_sender.take());
        _ = self.exit_receiver.recv();
    }
}

/// Returns only if it cannot start.
async fn serve_offers(context: Arc<ApiContext>) -> Result<()> {
    sleep(START_DELAY).await;
    let mut acceptor = Acceptor::bind_port(&context, MAX_CONNECTION_COUNT)?;
    let tls_acceptor = Arc::new(TlsAcceptor::new(context.membership.clone(), false)?);
    let handover = HandoverService::create_server(&context);
    let service = service_fn(move |request: Request<Incoming>| {
        if is_handover_call(&request) {
            return Either::Left(handover.clone().call(request));
        }
        let status = Status::unavailable("the node is transferring its state from its peers");
        Either::Right(std::future::ready(Ok(status.into_http::<Body>())))
    });
    loop {
        let (connection, permit) = acceptor.accept_connection().await;
        let stream = (TcpStream::from_std(connection.stream).map_err(Into::into))
            .and_then(|stream| pace_unauthenticated_stream(&context, stream, connection.source));
        let (tls_acceptor, service) = (tls_acceptor.clone(), service.clone());
        let calls = async move {
            let stream = tls_acceptor.accept_stream(stream?).await?;
            http2::Builder::new(TokioExecutor::new())
                .initial_connection_window_size(u32::from(u16::MAX))
                .max_concurrent_streams(1)
                .max_header_list_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(stream), service)
                .await?;
            anyhow::Ok(())
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = calls => {}
                () = connection.lease.wait_for_eviction() => {}
                () = sleep(HANDSHAKE_TIMEOUT) => {}
            }
            drop(permit);
        });
    }
}
