//! The answers other than 200.

use std::fmt::Display;

use hyper::StatusCode;
use vatrena_client::{EncryptionError, ReadError, SubmitError};
use vatrena_sender::SendError;
use vatrena_types::TransactionError;

#[derive(Debug)]
pub struct HttpError {
    pub status: StatusCode,
    pub message: String,
    /// The outcome of one transaction is unknown, and no resending would decide it. A report has it as `PDNG`.
    pub is_pending: bool,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self {
            status,
            message: format!("{message:#}"),
            is_pending: false,
        }
    }

    /// Nothing was sent, and the same request would fail again.
    pub fn create_invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn create_overloaded(message: impl Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, message)
    }

    /// The request may have taken effect.
    pub fn create_unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// Returns whether the client should resend the request unchanged.
    pub fn is_transient(&self) -> bool {
        matches!(
            self.status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
        )
    }
}

impl From<ReadError> for HttpError {
    fn from(error: ReadError) -> Self {
        Self::create_unavailable(error)
    }
}

impl From<SendError> for HttpError {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Submit(SubmitError::Invalid(
                TransactionError::TooLarge(_) | TransactionError::FollowUpTooLarge(_),
            ))
            | SendError::Deferred(_)
            | SendError::Encryption(EncryptionError::Payload(_)) => Self::create_invalid(error),
            SendError::Submit(SubmitError::QuotaExceeded(_)) => Self::create_overloaded(error),
            SendError::UsedUuid => Self {
                is_pending: true,
                ..Self::create_unavailable(error)
            },
            _ => Self::create_unavailable(error),
        }
    }
}
