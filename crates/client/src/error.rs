//! The errors of the client library.

use std::time::Duration;

use vatrena_types::{
    BatchError, CertificateError, DecodeError, Outcome, ProofError, StaleCursor, TransactionError,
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
    /// A quorum of validators, or of the listed followers, finds the call outside the credential's scope. It holds
    /// the reason that the last one gave.
    #[error("access denied: {0}")]
    AccessDenied(String),
    /// Such a quorum finds the credential missing or invalid. That says nothing about the subject of the call, and
    /// it ends when a suspended member is resumed.
    #[error("access denied: {0}")]
    InvalidCredential(String),
    /// A certified change has activated a protocol version that this library lacks, so no node can help.
    #[error("{0}")]
    UnsupportedProtocol(String),
    /// The feed would skip entries at this cursor, so no node was asked.
    #[error(transparent)]
    StaleCursor(StaleCursor),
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

    pub(crate) fn is_access_denied(&self) -> bool {
        matches!(self, Self::AccessDenied(_) | Self::InvalidCredential(_))
    }

    pub(crate) fn create_invalid_answer(reason: impl ToString) -> Self {
        Self::InvalidAnswer(reason.to_string())
    }
}

/// The nodes that have denied access to one call. Any f of them may be Byzantine, so only denials of one kind add up.
#[derive(Default)]
pub(crate) struct Denials {
    of_scope: Witnesses,
    of_credential: Witnesses,
}

impl Denials {
    pub fn get_nodes(&self, group: &ClientGroup) -> vatrena_types::ValidatorSet {
        let nodes = [self.of_scope, self.of_credential].map(|nodes| nodes.get_nodes(group));
        nodes.iter().flat_map(|nodes| nodes.iter()).collect()
    }

    /// Returns how many calls of one read, counted from its first, repeat no other call. It is twice the nodes that
    /// have denied the scope, up to a quorum. So q denials take about log2(q) round trips, and one false denial adds one call.
    pub fn count_required_calls(&self, group: &ClientGroup) -> usize {
        let denial_count = self.of_scope.get_nodes(group).len();
        (2 * denial_count).min(group.get_witness_count()).max(1)
    }

    /// Returns [`NodeError::AccessDenied`] or [`NodeError::InvalidCredential`] if `error` completes a quorum of
    /// such denials. [`NodeError::UnsupportedProtocol`] is proven, so it is returned at once.
    pub fn record_error(
        &mut self,
        group: &ClientGroup,
        validator_index: NodeIndex,
        error: &NodeError,
    ) -> Option<NodeError> {
        use tonic::Code::{PermissionDenied, Unauthenticated};
        let (witnesses, denial) = match error {
            NodeError::UnsupportedProtocol(_) => return Some(error.clone()),
            NodeError::Call {
                code: Unauthenticated,
                message,
            } => (
                &mut self.of_credential,
                NodeError::InvalidCredential(message.clone()),
            ),
            NodeError::Call {
                code: PermissionDenied,
                message,
            } => (&mut self.of_scope, NodeError::AccessDenied(message.clone())),
            NodeError::Refused(refusal) if refusal.cause() == RefusalCause::NotPermitted => (
                &mut self.of_scope,
                NodeError::AccessDenied(refusal.message.clone()),
            ),
            _ => return None,
        };
        witnesses.add_node(group, validator_index);
        witnesses.has_quorum(group).then_some(denial)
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

/// No validator delivered a verified answer in time, access is denied, this library or a cursor is outdated, or too many reads are queued.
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
                | NodeError::InvalidCredential(_)
                | NodeError::StaleCursor(_)
                | NodeError::TooManyReads { .. }
                | NodeError::UnsupportedProtocol(_)
        )
    }

    /// Whether the credential is valid, and may not read the subject. The subject may or may not exist.
    pub fn is_outside_scope(&self) -> bool {
        matches!(self.last_error, NodeError::AccessDenied(_))
    }

    /// Whether the credential is missing, invalid or insufficient, so that a retry cannot succeed.
    pub fn is_access_denied(&self) -> bool {
        self.last_error.is_access_denied()
    }
}
