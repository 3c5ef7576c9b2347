//! The operator's HTTP endpoints: status, status page, metrics, and health checks.
//!
//! They are read-only and unauthenticated, and listen on loopback by default. `docs/monitoring.md`
//! describes them.

mod archive_check;
mod collector;
mod control_probe;
mod diagnosis;
mod disk_reader;
mod early_port;
mod fault_set;
mod finding;
mod id_forecast;
mod log_recovery;
pub mod logging;
mod metrics;
mod port_probe;
mod report;
mod server;
mod trends;

use std::sync::{Arc, Weak};

use anyhow::{Context as _, Result};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::map_request_with_state,
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use tokio::time::MissedTickBehavior;
use vatrena_proto::host_check::check_operator_host;

pub(crate) use self::collector::{OperatorContext, StatusCollector};
pub(crate) use self::control_probe::ProbeResult;
pub(crate) use self::early_port::EarlyPort;
use self::trends::SAMPLE_INTERVAL;
pub use self::{
    diagnosis::format_milliseconds,
    finding::{Finding, FindingCode, MemberState, Party, Verdict},
    report::{
        BlockReport, EvidenceReport, LogPosition, MemberReport, Membership, OpenSync,
        RECENT_SECONDS, RecentCounts, STATUS_VERSION, Standing, StatusReport, Tolerance,
        UpstreamReport, Waits,
    },
};

/// Allows only the page's own files, so that text from the network can never run as a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";

type HandlerResult<T> = Result<T, (StatusCode, String)>;

/// Starts the thread that serves `operator_listen`, which it binds unless there is a `listener`.
pub(crate) fn start_thread(
    context: &Arc<OperatorContext>,
    listener: Option<std::net::TcpListener>,
) -> Result<Weak<StatusCollector>> {
    let address = context.config.operator_listen;
    let listener = listener
        .map_or_else(|| vatrena_network::bind_tcp_listener(address), Ok)
        .with_context(|| format!("cannot listen on operator_listen {address}"))?;
    let collector = Arc::new(StatusCollector::new(context.clone())?);
    let weak_collector = Arc::downgrade(&collector);
    let host_names: Arc<[String]> = context.config.operator_hosts.clone().into();
    let router =
        build_router(collector.clone()).layer(map_request_with_state(host_names, check_host));
    let link_budget = context.link_budget.clone();
    context
        .supervisor
        .spawn_thread("operator", move |supervisor| {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let result = runtime.block_on(async {
                let listener = tokio::net::TcpListener::from_std(listener)?;
                tokio::select! {
                    () = server::serve_connections(listener, router, &link_budget) => {}
                    () = sample_periodically(&collector) => {}
                    () = collector.probe_silent_peers() => {}
                    () = collector.probe_suspended_members() => {}
                    () = supervisor.wait_for_stop() => {}
                }
                Ok(())
            });
            // A pending DNS lookup must not delay the stop.
            runtime.shutdown_background();
            result
        })?;
    Ok(weak_collector)
}

async fn sample_periodically(collector: &StatusCollector) {
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        collector.sample_status(&collector.get_epoch_status());
    }
}

fn build_router(collector: Arc<StatusCollector>) -> Router {
    Router::new()
        .route(
            "/",
            serve_file("text/html; charset=utf-8", include_str!("page/index.html")),
        )
        .route(
            "/page.css",
            serve_file("text/css; charset=utf-8", include_str!("page/page.css")),
        )
        .route(
            "/page.js",
            serve_file(
                "text/javascript; charset=utf-8",
                include_str!("page/page.js"),
            ),
        )
        .route("/status", get(get_status))
        .route("/metrics", get(get_metrics))
        // `OPTIONS` is the default method of HAProxy's checks.
        .route("/health", get(get_health).options(get_health))
        .route("/ready", get(get_readiness).options(get_readiness))
        .with_state(collector)
}

async fn check_host(
    State(names): State<Arc<[String]>>,
    request: Request,
) -> HandlerResult<Request> {
    check_operator_host(&request, &names)
        .map_err(|text| (StatusCode::MISDIRECTED_REQUEST, text.to_owned()))?;
    Ok(request)
}

fn serve_file(
    content_type: &'static str,
    content: &'static str,
) -> MethodRouter<Arc<StatusCollector>> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    get(async move || (headers, content))
}

async fn get_status(State(collector): State<Arc<StatusCollector>>) -> Json<StatusReport> {
    Json(collector.collect_report().await)
}

async fn get_metrics(State(collector): State<Arc<StatusCollector>>) -> Response {
    let text = metrics::encode_metrics(collector.collect_report().await);
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response()
}

/// Fails only if a restart of this process would help.
async fn get_health(State(collector): State<Arc<StatusCollector>>) -> HandlerResult<&'static str> {
    match collector
        .diagnose_memory(&collector.get_epoch_status())
        .get_finding(FindingCode::ControlHung)
    {
        Some(finding) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{finding}\n"))),
        None => Ok("healthy\n"),
    }
}

/// Fails while payments do not commit and settle through this node.
async fn get_readiness(
    State(collector): State<Arc<StatusCollector>>,
) -> HandlerResult<&'static str> {
    match collector.collect_report().await.findings.first() {
        Some(finding) if !finding.impact.is_ready() => {
            Err((StatusCode::SERVICE_UNAVAILABLE, format!("{finding}\n")))
        }
        _ => Ok("ready\n"),
    }
}
