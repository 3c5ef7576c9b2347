//! The errors of the client library.

use std::time::Duration;

use vatrena_types::{
    BatchError, CertificateError, DecodeError, Outcome, ProofError, TransactionError,
    ValidatorIndex,
};

use crate::proto::Refusal;

/// Why one validator did not deliver a verified answer. It says nothing about the others.
#[derive(Debug, Clone, thiserror::Error)]
pub enum NodeError {
    #[error("connection failed: {0}")]
    Connection(String),
    #[error("call failed with {code:?}: {message}")]
    Call { code: tonic::Code, message: String },
    #[error("transaction refused: {}", .0.message)]
    Refused(Refusal),
    #[error("invalid answer: {0}")]
    InvalidAnswer(String),
    #[error("stale answer at height {height}, expected at least {minimum_height}")]
    Stale { height: u64, minimum_height: u64 },
    #[error("no answer")]
    NoAnswer,
}

impl NodeError {
    /// Whether a correct validator never causes this error.
    pub(crate) fn is_protocol_violation(&self) -> bool {
        matches!(self, Self::InvalidAnswer(_) | Self::Stale { .. })
    }

    pub(crate) fn create_invalid_answer(reason: impl ToString) -> Self {
        Self::InvalidAnswer(reason.to_string())
    }

    pub(crate) fn check_height(height: u64, minimum_height: u64) -> Result<(), Self> {
        (height >= minimum_height).then_some(()).ok_or(Self::Stale {
            height,
            minimum_height,
        })
    }
}

impl From<tonic::Status> for NodeError {
    fn from(status: tonic::Status) -> Self {
        Self::Call {
            code: status.code(),
            message: status.message().to_owned(),
        }
    }
}

macro_rules! convert_to_invalid_answer {
    ($($source:ty),*) => {$(
        impl From<$source> for NodeError {
            fn from(error: $source) -> Self {
                Self::create_invalid_answer(error)
            }
        }
    )*};
}
convert_to_invalid_answer!(
    BatchError,
    CertificateError,
    DecodeError,
    ProofError,
    TransactionError
);

/// A submission ended without a receipt.
#[derive(Debug, Clone, thiserror::Error)]
pub enum SubmitError {
    /// The client has checked that no validator can accept these bytes.
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    /// The transaction is in the log, but consumed no sequence, as f + 1 validators confirm. The
    /// same bytes can still take effect later unless `is_expired`.
    #[error(
        "the transaction had no effect ({}); {}",
        reported_outcome.map_or("no validator reported why".to_owned(), |outcome| format!("a validator reports {outcome}")),
        if *is_expired { "it has expired and never will" } else { "that is not final until it expires" }
    )]
    NoEffect {
        reported_outcome: Option<Outcome>,
        is_expired: bool,
    },
    /// The transaction may have taken effect, or still may. Look it up, or submit it again.
    #[error(
        "the outcome is unknown after {elapsed:.1?}; last from validator {validator_index}: {last_error}"
    )]
    Unknown {
        elapsed: Duration,
        validator_index: ValidatorIndex,
        last_error: NodeError,
    },
}

/// No validator delivered a verified answer in time.
#[derive(Debug, Clone, thiserror::Error)]
#[error(
    "no verified answer within {timeout:.1?}; last from validator {validator_index}: {last_error}"
)]
pub struct ReadError {
    pub timeout: Duration,
    pub validator_index: ValidatorIndex,
    pub last_error: NodeError,
}
