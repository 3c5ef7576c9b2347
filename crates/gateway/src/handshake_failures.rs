//! Tells the operator why a hub's TLS handshake has failed.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use rustls::{CertificateError, Error};

/// Anyone who reaches the port can fail a handshake, so each cause is logged at most once in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The peer has closed the connection, as the TCP check of a load balancer does.
const CLOSED_CAUSE: &str = "closed";

#[derive(Default)]
pub struct HandshakeFailureLog {
    /// By cause.
    last_logged_at: Mutex<HashMap<&'static str, Instant>>,
}

impl HandshakeFailureLog {
    /// Logs `error`, and returns its cause, which is the label of its metric.
    pub fn record_failure(&self, peer: SocketAddr, error: &io::Error) -> &'static str {
        let (cause, now) = (classify_error(error), Instant::now());
        let mut last_logged_at = self.last_logged_at.lock();
        let is_due = (last_logged_at.get(cause)).is_none_or(|&time| now - time >= LOG_INTERVAL);
        if is_due && cause != CLOSED_CAUSE {
            last_logged_at.insert(cause, now);
            tracing::warn!(%peer, cause, "a TLS handshake has failed: {error}");
        }
        cause
    }
}

fn classify_error(error: &io::Error) -> &'static str {
    let Some(tls_error) = error.get_ref().and_then(|inner| inner.downcast_ref()) else {
        return match error.kind() {
            io::ErrorKind::TimedOut => "timeout",
            _ => CLOSED_CAUSE,
        };
    };
    match tls_error {
        Error::PeerIncompatible(_) => "incompatible_protocol",
        Error::NoCertificatesPresented => "no_certificate",
        Error::AlertReceived(_) => "refused_by_hub",
        Error::InvalidCertificate(error) => match error {
            CertificateError::Expired
            | CertificateError::ExpiredContext { .. }
            | CertificateError::NotValidYet
            | CertificateError::NotValidYetContext { .. } => "expired_certificate",
            CertificateError::Revoked => "revoked_certificate",
            CertificateError::UnknownRevocationStatus => "no_revocation_list",
            CertificateError::UnknownIssuer => "unknown_authority",
            CertificateError::InvalidPurpose | CertificateError::InvalidPurposeContext { .. } => {
                "no_client_auth_purpose"
            }
            _ => "invalid_certificate",
        },
        _ => "invalid_message",
    }
}
