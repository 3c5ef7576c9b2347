//! What the API counts for operators. No decision depends on it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tonic::Code;
use vatrena_proto::RefusalCause;

use crate::freshness::NOT_CAUGHT_UP_MESSAGE;

/// Counts start with the process.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiReport {
    pub connection_count: u64,
    /// `max_api_connections`, or less if the limit on open files demands it.
    pub connection_limit: u64,
    pub log_stream_count: u64,
    /// Connections that the node closed or refused, by cause.
    pub closed_connection_counts: BTreeMap<String, u64>,
    pub submitted_count: u64,
    /// Submissions that were answered from the log instead of being stored again.
    pub replay_count: u64,
    /// Refused submissions, by the lowercase name of their `RefusalCause`.
    pub refusal_counts: BTreeMap<String, u64>,
    /// Of the `expected_rejection` refusals, those for an exhausted quota.
    #[serde(default)]
    pub failure_quota_refusal_count: u64,
    /// Calls by method, and then by gRPC status.
    pub call_counts: BTreeMap<String, BTreeMap<String, u64>>,
    /// Of the `Unauthenticated` calls, those whose credential a member has signed.
    #[serde(default)]
    pub refused_credential_count: u64,
    /// Why the node now refuses every transaction, if it does.
    pub submission_refusal: Option<String>,
    /// Whether the disk, or the own lane's share of the disks, has no room for payments.
    #[serde(default)]
    pub lacks_disk_space: bool,
    /// Why the node now refuses reads, if it does.
    pub read_refusal: Option<String>,
    /// Whether no quorum has confirmed the node's state since it started.
    #[serde(default)]
    pub is_catching_up: bool,
    /// By member, the connected credential that expires first, if any expires.
    #[serde(default)]
    pub credential_expiries: BTreeMap<String, CredentialExpiry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CredentialExpiry {
    /// Unix time.
    pub expires_at_ms: u64,
    pub serial: u64,
}

#[derive(Debug)]
pub struct ApiMetrics {
    /// Apart from the report, since every payment increments it.
    submitted_count: AtomicU64,
    report: Mutex<ApiReport>,
}

impl Default for ApiMetrics {
    /// The API starts only after a state transfer, or after the decision against one.
    fn default() -> Self {
        let refusal = Some(NOT_CAUGHT_UP_MESSAGE.to_owned());
        Self {
            submitted_count: 0.into(),
            report: Mutex::new(ApiReport {
                submission_refusal: refusal.clone(),
                read_refusal: refusal,
                is_catching_up: true,
                ..ApiReport::default()
            }),
        }
    }
}

impl ApiMetrics {
    pub fn get_report(&self) -> ApiReport {
        ApiReport {
            submitted_count: self.submitted_count.load(Relaxed),
            ..self.report.lock().clone()
        }
    }

    pub(crate) fn update_report(&self, update: impl FnOnce(&mut ApiReport)) {
        update(&mut self.report.lock());
    }

    pub(crate) fn count_submission(&self) {
        self.submitted_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_refusal(&self, cause: RefusalCause) {
        let name = cause.as_str_name().trim_start_matches("REFUSAL_CAUSE_");
        let name = name.to_ascii_lowercase();
        *self.report.lock().refusal_counts.entry(name).or_default() += 1;
    }

    pub(crate) fn count_failure_quota_refusal(&self) {
        self.report.lock().failure_quota_refusal_count += 1;
    }

    pub(crate) fn count_closed_connection(&self, cause: &str) {
        let counts = &mut self.report.lock().closed_connection_counts;
        *counts.entry(cause.to_owned()).or_default() += 1;
    }

    pub(crate) fn count_refused_credential(&self, code: Code) {
        self.report.lock().refused_credential_count += u64::from(code == Code::Unauthenticated);
    }

    pub(crate) fn count_call(&self, method: &str, code: Code) {
        let (method, code) = (method.to_owned(), format!("{code:?}"));
        let counts = &mut self.report.lock().call_counts;
        *counts.entry(method).or_default().entry(code).or_default() += 1;
    }
}
