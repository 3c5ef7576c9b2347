//! Answers on the operator port while the node's threads do not: before they have started, and once they stop.
//!
//! A start can take minutes, and a liveness probe that fails meanwhile would restart it for ever.

use std::net::{SocketAddr, TcpListener};

use anyhow::Result;
use axum::Router;
use axum::http::{StatusCode, Uri, header};
use tokio::sync::oneshot;
use vatrena_network::LinkBudget;
use vatrena_runtime::{Supervisor, spawn_thread};

use super::server::serve_connections;

/// The listener of the operator port, which stays open until the process exits.
pub(crate) struct EarlyPort {
    pub listener: TcpListener,
    /// Takes the supervisor of the node's threads once those run.
    pub start_sender: oneshot::Sender<Supervisor>,
}

impl EarlyPort {
    pub fn open_port(address: SocketAddr) -> Result<Self> {
        let listener = vatrena_network::bind_tcp_listener(address)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (start_sender, start_receiver) = oneshot::channel::<Supervisor>();
        let own_listener = listener.try_clone()?;
        let serve_phases = async move {
            let supervisor = tokio::select! {
                result = serve_phase(&own_listener, "starting") => return result,
                supervisor = start_receiver => supervisor?,
            };
            supervisor.wait_for_stop().await;
            serve_phase(&own_listener, "stopping").await
        };
        spawn_thread("early-port", move || runtime.block_on(serve_phases))?;
        Ok(Self {
            listener,
            start_sender,
        })
    }
}

/// Passes `/health`, and fails every other path with the name of `phase`.
async fn serve_phase(listener: &TcpListener, phase: &'static str) -> Result<()> {
    let handle_request = async move |uri: Uri| {
        let status = match uri.path() {
            "/health" => StatusCode::OK,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        // An open connection would outlast the phase.
        let headers = [(header::CONNECTION, "close")];
        (status, headers, format!("the node is {phase}\n"))
    };
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    let router = Router::new().fallback(handle_request);
    serve_connections(listener, router, &LinkBudget::default()).await;
    Ok(())
}
