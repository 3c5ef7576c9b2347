//! The errors of the client library.

use std::time::Duration;

use vatrena_types::{
    BatchError, CertificateError, DecodeError, Outcome, ProofError, TransactionError,
};

use crate::proto::{Refusal, RefusalCause};
use crate::{ClientGroup, NodeIndex, transport::ConnectError, witnesses::Witnesses};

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
    /// The node is behind, the network is not finalizing, or this machine's clock is ahead.
    #[error(
        "outdated answer from a block with timestamp {timestamp_ms} ms, expected at least {minimum_timestamp_ms} ms by this machine's clock"
    )]
    Outdated {
        timestamp_ms: u64,
        minimum_timestamp_ms: u64,
    },
    #[error("no answer")]
    NoAnswer,
    /// The client group has refused the read at once, and asked no node.
    #[error("not sent: {queued_count} reads of this process are queued, the first for {delay:.1?}")]
    TooManyReads {
        queued_count: usize,
        delay: Duration,
    },
    /// A quorum of validators, or of the listed followers, has denied access. It holds the reason that the last one gave.
    #[error("access denied: {0}")]
    AccessDenied(String),
    /// A certified change has activated a protocol version that this library lacks, so no node can help.
    #[error("{0}")]
    UnsupportedProtocol(String),
    /// The answer decides nothing, through no fault of the node. For example, it concerns an id that
    /// the network may have forgotten.
    #[error("{0}")]
    Inconclusive(String),
}

impl From<ConnectError> for NodeError {
    fn from(error: ConnectError) -> Self {
        Self::Connection(error.0)
    }
}

impl NodeError {
    /// Whether a correct validator never causes this error.
    pub(crate) fn is_protocol_violation(&self) -> bool {
        matches!(self, Self::InvalidAnswer(_) | Self::Stale { .. })
    }

    pub(crate) fn create_invalid_answer(reason: impl ToString) -> Self {
        Self::InvalidAnswer(reason.to_string())
    }
}

/// The nodes that have denied access to one call. Any f of them may be Byzantine.
#[derive(Default)]
pub(crate) struct Denials(Witnesses);

impl Denials {
    pub fn get_nodes(&self, group: &ClientGroup) -> vatrena_types::ValidatorSet {
        self.0.get_nodes(group)
    }

    /// Returns [`NodeError::AccessDenied`] if `error` is a denial and completes a quorum of them.
    /// [`NodeError::UnsupportedProtocol`] is proven, so it is returned at once.
    pub fn record_error(
        &mut self,
        group: &ClientGroup,
        validator_index: NodeIndex,
        error: &NodeError,
    ) -> Option<NodeError> {
        use tonic::Code::{PermissionDenied, Unauthenticated};
        let reason = match error {
            NodeError::UnsupportedProtocol(_) => return Some(error.clone()),
            NodeError::Call {
                code: Unauthenticated | PermissionDenied,
                message,
            } => message,
            NodeError::Refused(refusal) if refusal.cause() == RefusalCause::NotPermitted => {
                &refusal.message
            }
            _ => return None,
        };
        self.0.add_node(group, validator_index);
        (self.0.has_quorum(group)).then(|| NodeError::AccessDenied(reason.clone()))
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
    /// The client has checked that no validator can accept these bytes now. That says nothing about earlier
    /// submissions of the same payment.
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    /// This submission gave the transaction to no validator, and never will unless it gets a new
    /// deadline. It says nothing about other submissions of the same payment.
    #[error("not sent: the network was overloaded or unreachable for {elapsed:.1?} ({last_error})")]
    NotSent {
        elapsed: Duration,
        last_error: NodeError,
    },
    /// There is no commit receipt, because a different transaction has consumed the sequence.
    /// [`crate::Submission::wait_for_settlement`] returns the receipt of that one.
    #[error("the transaction was not ordered, because a different one has consumed its sequence")]
    NotOrdered,
    /// The transaction has consumed no sequence, as q validators confirm. The same bytes can
    /// still take effect later unless `is_expired`.
    #[error(
        "the transaction had no effect ({}); {}",
        reported_outcome.map_or("no validator reported why".to_owned(), |outcome| format!("a validator reports {outcome}")),
        if *is_expired { "it has expired and never will" } else { "that is not final until it expires" }
    )]
    NoEffect {
        reported_outcome: Option<Outcome>,
        is_expired: bool,
    },
    /// A quorum of validators refuses the credential. One that has received the signed
    /// transaction can still order it until it expires.
    #[error(transparent)]
    AccessDenied(NodeError),
    /// A quorum of validators expects the ledger to reject the transaction, and the quota
    /// of those is exhausted. One that has received it can still order it until it expires.
    #[error("refused as likely to be rejected, for example for insufficient funds: {0}")]
    QuotaExceeded(String),
    /// The transaction may have taken effect, or still may. Look it up, or submit it again.
    #[error(
        "the outcome is unknown after {elapsed:.1?}; last from validator {validator_index}: {last_error}"
    )]
    Unknown {
        elapsed: Duration,
        validator_index: NodeIndex,
        last_error: NodeError,
    },
}

/// No validator delivered a verified answer in time, access is denied, this library is outdated, or too many reads are queued.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{}", match self.is_immediate() {
    true => last_error.to_string(),
    false => format!("no verified answer within {timeout:.1?}; last from validator {validator_index}: {last_error}"),
})]
pub struct ReadError {
    pub timeout: Duration,
    pub validator_index: NodeIndex,
    pub last_error: NodeError,
}

impl ReadError {
    /// Whether the error ends a read before its timeout.
    pub(crate) fn is_immediate(&self) -> bool {
        matches!(
            self.last_error,
            NodeError::AccessDenied(_)
                | NodeError::TooManyReads { .. }
                | NodeError::UnsupportedProtocol(_)
        )
    }

    /// Whether the credential is missing, invalid or insufficient, so that a retry cannot succeed.
    pub fn is_access_denied(&self) -> bool {
        matches!(self.last_error, NodeError::AccessDenied(_))
    }
}
