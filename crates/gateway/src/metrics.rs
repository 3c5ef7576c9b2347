//! The Prometheus metrics.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use vatrena_payment_file::{MessageType, TransferStatus};
use vatrena_payments::Stream;
use vatrena_types::{Account, Currency};

type Labels<const N: usize> = [(&'static str, &'static str); N];
type FundsGauge = Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>;

pub struct Metrics {
    registry: Registry,
    is_ready: Gauge,
    available_funds: FundsGauge,
    reserved_funds: FundsGauge,
    responses: Family<[(&'static str, u16); 1], Counter>,
    submission_seconds: Histogram,
    transactions: Family<Labels<2>, Counter>,
    late_answers: Counter,
    incoming_messages: Family<Labels<1>, Counter>,
    skipped_pages: Family<Labels<1>, Counter>,
    pub unreadable_payloads: Counter,
    pub connections: Gauge,
    failed_handshakes: Family<Labels<1>, Counter>,
    expiries: Family<Labels<1>, Gauge>,
    failed_reloads: Family<Labels<1>, Gauge>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut metrics = Self {
            registry: Registry::with_prefix("vatrena_gateway"),
            is_ready: Gauge::default(),
            available_funds: Family::default(),
            reserved_funds: Family::default(),
            responses: Family::default(),
            submission_seconds: Histogram::new(exponential_buckets(0.025, 2.0, 11)),
            transactions: Family::default(),
            late_answers: Counter::default(),
            incoming_messages: Family::default(),
            skipped_pages: Family::default(),
            unreadable_payloads: Counter::default(),
            connections: Gauge::default(),
            failed_handshakes: Family::default(),
            expiries: Family::default(),
            failed_reloads: Family::default(),
        };
        let registry = &mut metrics.registry;
        registry.register(
            "ready",
            "Whether /ready answers 200",
            metrics.is_ready.clone(),
        );
        registry.register(
            "available_funds",
            "The balance of the settlement account without its reserved funds, in major units",
            metrics.available_funds.clone(),
        );
        registry.register(
            "reserved_funds",
            "The sum of the bank's open instant payments, in major units",
            metrics.reserved_funds.clone(),
        );
        registry.register(
            "responses",
            "The answers to /v1/messages",
            metrics.responses.clone(),
        );
        registry.register(
            "submission_seconds",
            "The time from a POST to its pacs.002",
            metrics.submission_seconds.clone(),
        );
        registry.register(
            "transactions",
            "The statuses of the hub's transactions",
            metrics.transactions.clone(),
        );
        registry.register(
            "late_answers",
            "The hub's answers to instant payments that had expired",
            metrics.late_answers.clone(),
        );
        registry.register(
            "incoming_messages",
            "The messages for the hub that the feed has yielded since the start",
            metrics.incoming_messages.clone(),
        );
        registry.register(
            "skipped_pages",
            "The pages of the feed whose messages were not cached, because the queue of their stream was full",
            metrics.skipped_pages.clone(),
        );
        registry.register(
            "unreadable_payloads",
            "The incoming payloads that were undecryptable or invalid",
            metrics.unreadable_payloads.clone(),
        );
        registry.register(
            "connections",
            "The open connections",
            metrics.connections.clone(),
        );
        registry.register(
            "failed_handshakes",
            "The connections whose TLS handshake has failed",
            metrics.failed_handshakes.clone(),
        );
        registry.register(
            "expiry_timestamp_seconds",
            "The Unix time at which a certificate, a revocation list or the credential expires",
            metrics.expiries.clone(),
        );
        registry.register(
            "reload_failed",
            "Whether the files of this kind have changed and cannot be used, so that the previous ones are in force",
            metrics.failed_reloads.clone(),
        );
        // An alert on an increase needs the series before its first event.
        for status in [
            StatusCode::OK,
            StatusCode::BAD_REQUEST,
            StatusCode::TOO_MANY_REQUESTS,
            StatusCode::SERVICE_UNAVAILABLE,
        ] {
            _ = metrics
                .responses
                .get_or_create(&[("code", status.as_u16())]);
        }
        metrics
    }

    pub fn record_funds(&self, account: &Account, currency: &Currency) {
        let (labels, unit) = (
            [("currency", currency.code.to_string())],
            10f64.powi(currency.decimals.into()),
        );
        self.available_funds
            .get_or_create(&labels)
            .set(account.get_available_balance() as f64 / unit);
        self.reserved_funds
            .get_or_create(&labels)
            .set(account.status.get_reserved_amount() as f64 / unit);
    }

    pub fn count_failed_handshake(&self, cause: &'static str) {
        self.failed_handshakes
            .get_or_create(&[("cause", cause)])
            .inc();
    }

    /// Takes each kind, and the Unix time in seconds at which it expires.
    pub fn replace_expiries<'a>(&self, expiries: impl Iterator<Item = &'a (&'static str, i64)>) {
        self.expiries.clear();
        for &(kind, expires_at_s) in expiries {
            (self.expiries.get_or_create(&[("kind", kind)])).set(expires_at_s);
        }
    }

    pub fn record_reload(&self, kind: &'static str, is_loaded: bool) {
        (self.failed_reloads.get_or_create(&[("kind", kind)])).set((!is_loaded).into());
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses
            .get_or_create(&[("code", status.as_u16())])
            .inc();
    }

    pub fn record_submission(&self, duration: Duration) {
        self.submission_seconds.observe(duration.as_secs_f64());
    }

    pub fn count_transaction(&self, message_type: MessageType, status: &TransferStatus) {
        self.transactions
            .get_or_create(&[
                ("type", message_type.get_name()),
                ("status", status.get_code()),
            ])
            .inc();
        if message_type == MessageType::StatusReport
            && matches!(status, TransferStatus::Rejected(reason) if reason.code == vatrena_payment_file::ReasonCode::CreditorTimeout)
        {
            self.late_answers.inc();
        }
    }

    pub fn count_incoming(&self, message_type: MessageType) {
        self.incoming_messages
            .get_or_create(&[("type", message_type.get_name())])
            .inc();
    }

    pub fn count_skipped_page(&self, stream: Stream) {
        (self
            .skipped_pages
            .get_or_create(&[("stream", stream.get_name())]))
        .inc();
    }

    pub fn format_text(&self, is_ready: bool) -> String {
        self.is_ready.set(is_ready.into());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("a string accepts every write");
        text
    }
}
