//! The connections of the operator port. They are bounded in number, and a new one is never refused.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{net::TcpListener, task::JoinHandle};
use vatrena_api::{PacedStream, ReadBacklog};
use vatrena_network::{ClientKey, LinkBudget};

/// Within the descriptors that the API leaves to the rest of the node. Beyond it, the oldest is closed.
const MAX_CONNECTIONS: usize = 64;
/// How long a connection may take to send its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BUFFER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The port shares the rate of reads as one further member.
const CLIENT_KEY: ClientKey = ClientKey {
    member: u64::MAX,
    credential: 0,
};

pub(super) async fn serve_connections(
    listener: TcpListener,
    router: Router,
    link_budget: &LinkBudget,
) {
    let mut connections: Vec<JoinHandle<_>> = Vec::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an operator connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // It fails if the client has already reset the connection.
        let Ok(stream) = PacedStream::new(
            stream,
            link_budget,
            CLIENT_KEY,
            ReadBacklog::create_permanent(),
        ) else {
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == MAX_CONNECTIONS {
            let oldest = connections.remove(0);
            oldest.abort();
            // Its socket is closed once the task has ended.
            _ = oldest.await;
        }
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_TIMEOUT)
            .half_close(true)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                TowerToHyperService::new(router.clone()),
            );
        connections.push(tokio::spawn(connection));
        // A request that has arrived is answered before later connections can displace it.
        tokio::task::yield_now().await;
    }
}
