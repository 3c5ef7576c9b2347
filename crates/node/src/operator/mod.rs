//! The operator's HTTP endpoints: status, status page, metrics, and health checks.
//!
//! They are read-only and unauthenticated, and listen on loopback by default. `docs/monitoring.md`
//! describes them.

mod collector;
mod diagnosis;
pub mod logging;
mod metrics;
mod report;

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use axum::{
    Json, Router,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use tokio::time::{Instant, MissedTickBehavior};

pub(crate) use self::collector::OperatorContext;
pub use self::{
    collector::StatusCollector,
    diagnosis::{RECENT_SECONDS, summarize_recent},
    report::{
        BlockReport, EvidenceReport, Finding, LogPosition, MemberReport, STATUS_VERSION, Severity,
        StatusReport,
    },
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The age of the control thread's report at which the process counts as hung.
const MAX_CONTROL_SILENCE_MS: u64 = 10_000;
/// Allows only the page's own files, so that text from the network can never run as a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";

type HandlerResult<T> = Result<T, (StatusCode, String)>;

/// Binds `operator_listen` and starts the thread that serves it.
pub(crate) fn start_thread(context: &Arc<OperatorContext>) -> Result<()> {
    let address = context.config.operator_listen;
    let listener = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on operator_listen {address}"))?;
    listener.set_nonblocking(true)?;
    let context = context.clone();
    context
        .supervisor
        .clone()
        .spawn_thread("operator", move |supervisor| {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            runtime.block_on(async {
                let collector = Arc::new(StatusCollector::new(context.clone()));
                let listener = tokio::net::TcpListener::from_std(listener)?;
                tokio::select! {
                    result = axum::serve(listener, build_router(collector.clone())) => result?,
                    () = sample_periodically(&collector) => {}
                    () = supervisor.wait_for_stop() => {}
                }
                Ok(())
            })
        })
}

async fn sample_periodically(collector: &StatusCollector) {
    let mut interval = tokio::time::interval_at(Instant::now() + SAMPLE_INTERVAL, SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        collector.sample_throughput();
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
        .route("/health", get(get_health))
        .route("/ready", get(get_readiness))
        .with_state(collector)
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

async fn get_status(
    State(collector): State<Arc<StatusCollector>>,
) -> HandlerResult<Json<StatusReport>> {
    let report = collector.collect_report();
    report
        .map(Json)
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}\n")))
}

async fn get_metrics(collector: State<Arc<StatusCollector>>) -> HandlerResult<Response> {
    let Json(report) = get_status(collector).await?;
    Ok((
        [(header::CONTENT_TYPE, metrics::CONTENT_TYPE)],
        metrics::encode_metrics(report),
    )
        .into_response())
}

/// Fails only if a restart of this process would help.
async fn get_health(collector: State<Arc<StatusCollector>>) -> HandlerResult<&'static str> {
    let Json(report) = get_status(collector).await?;
    let get_silence_ms = |updated_at_ms| report.unix_time_ms.saturating_sub(updated_at_ms);
    match report
        .control
        .as_ref()
        .map(|control| get_silence_ms(control.updated_at_ms))
    {
        Some(silence_ms) if silence_ms > MAX_CONTROL_SILENCE_MS => {
            let message = format!("the control thread has not run for {silence_ms} ms\n");
            Err((StatusCode::SERVICE_UNAVAILABLE, message))
        }
        _ => Ok("healthy\n"),
    }
}

/// Fails while the node cannot serve current data.
async fn get_readiness(collector: State<Arc<StatusCollector>>) -> HandlerResult<&'static str> {
    let Json(report) = get_status(collector).await?;
    match report
        .findings
        .iter()
        .find(|finding| finding.severity == Severity::Critical)
    {
        Some(finding) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{finding}\n"))),
        None if report.finalized.timestamp_ms == 0 => Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "no block was finalized since start-up\n".to_owned(),
        )),
        None => Ok("ready\n"),
    }
}
