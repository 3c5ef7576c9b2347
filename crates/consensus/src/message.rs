//! Control messages and their bounded encoding: a version byte, then Borsh.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::VariantNames;
use vatrena_types::{
    BatchId, BlockHeader, BlockRef, Certificate, CommitCertificate, DecodeError, Digest, Height,
    Signature, Statement, Ticket, ValidatorIndex, decode, encode,
};

use crate::{
    Attestation, Complaint, Equivocation, Poll, SignedAttestation, SignedFastVote, SignedProposal,
    VoteCertificate,
};

pub const MESSAGE_VERSION: u8 = 4;

/// Returns the largest encoded message: 4,096 bytes per 64 validators or part thereof.
pub fn get_message_limit(validator_count: usize) -> usize {
    4_096 * validator_count.div_ceil(64)
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("control message has {size_bytes} bytes, the limit is {limit_bytes}")]
    TooLarge {
        size_bytes: usize,
        limit_bytes: usize,
    },
    #[error("control message version {0} is not supported, expected {MESSAGE_VERSION}")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// The signer wants `view` and all earlier ones to end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blame {
    pub view: u64,
}

impl Statement for Blame {
    const DOMAIN: &'static str = "vatrena/1/blame";
}

/// Ends its view and all earlier ones.
pub type BlameCertificate = Certificate<Blame>;

/// What a validator signs at present (C7).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// Nothing.
    Starting,
    /// Everything except echoes and votes.
    Abstaining,
    Voting,
}

/// What a validator's state is based on (C7), from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StateSource {
    /// It has lost its write-ahead log, and has not finished a start-up since.
    Lost,
    /// It has its log, but may have missed messages.
    Stored,
    Current,
}

/// A control message. The sender is known from the connection, so only transferable content is signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    /// To all, whenever Δ passes without an echo.
    Heartbeat {
        view: u64,
        finalized_height: Height,
        phase: Phase,
    },

    /// A1, to the lane's owner: the sender holds the batch.
    Acknowledge(BatchId),
    /// A1, from the lane's owner to the leader: a quorum acknowledged the batch.
    Announce(BatchId),
    /// A2, from the leader to all. The leader proposes a block when the poll concludes.
    Poll {
        poll: Poll,
    },
    /// A3, to the sender of a poll.
    Attest {
        attestation: Attestation,
        signature: Signature,
    },
    /// A4, from the leader or on request: an earlier poll on which a proposal relies.
    CertifiedPoll(Poll),
    /// A4, from the leader or on request: a part of the availability certificate of the poll with digest `poll`.
    Availability {
        poll: Digest,
        attestations: Vec<SignedAttestation>,
    },
    /// A5, from a lane's owner to all: a poll of one batch of that lane.
    OwnerPoll(Poll),
    /// A5, from a lane's owner to all, and from them to the leader on request.
    Complaint(Arc<Complaint>),

    /// C1, from the leader before round 0: the certificate of its parent.
    ParentCertificate(VoteCertificate),
    /// C1, from the leader to all, with its signature on [`vatrena_types::Proposal`].
    Proposal {
        header: BlockHeader,
        signature: Signature,
    },
    /// C2, to all: the sender accepted the proposal.
    Echo {
        proposal: SignedProposal,
        finalized_height: Height,
        #[borsh(
            serialize_with = "SignedFastVote::serialize_option",
            deserialize_with = "SignedFastVote::deserialize_option"
        )]
        fast_vote: Option<SignedFastVote>,
    },
    /// C0, to all.
    Equivocation(Box<Equivocation>),
    /// C2, to all, with a signature on [`vatrena_types::Vote`].
    Vote {
        block: BlockRef,
        signature: Signature,
    },
    /// S2, to all: the sender's lock.
    Lock(VoteCertificate),
    /// C3, to all, with a signature on [`vatrena_types::CommitVote`].
    CommitVote {
        block: BlockRef,
        signature: Signature,
    },
    /// C8, in answer to a request, and before a round 0 that extends it.
    CommitCertificate(Arc<CommitCertificate>),

    /// C6 and C9, to all, with a signature on [`Blame`].
    Blame {
        view: u64,
        signature: Signature,
    },
    /// C5, from everyone who enters a view.
    BlameCertificate(Arc<BlameCertificate>),
    /// C5, to all: the sender has durably left every view below `view`.
    Status {
        view: u64,
        lock: Option<VoteCertificate>,
    },
    /// C5, to the leader: the sender's wait for the locks of earlier views has ended.
    NewView {
        view: u64,
        lock: Option<VoteCertificate>,
    },

    /// C7: asks for the receiver's state, which is a sequence of ordinary messages.
    StateRequest {
        nonce: u64,
    },
    /// C7: ends that sequence.
    StateEnd {
        nonce: u64,
        source: StateSource,
    },

    /// C8: asks for the receiver's latest commit certificate, if it is above `finalized_height`.
    CommitRequest {
        finalized_height: Height,
    },
    /// C8: asks for the header with this hash.
    HeaderRequest(Digest),
    Header(BlockHeader),

    /// A1, from the lane's owner to the leader: the owner has sealed the batch and holds it.
    AnnounceEarly(BatchId),
    /// A2: leading candidates of the sender's next `Poll` or `CertifiedPoll`.
    PollPart(Vec<BatchId>),
    /// A5, to the leader: the tips of the complaints that the sender times.
    ComplaintNotice(Vec<BatchId>),
    /// A5, from the leader: asks for the complaints of these lanes.
    ComplaintRequest(Vec<ValidatorIndex>),
    /// A5, from the leader: a complaint on which the next proposal relies.
    CertifiedComplaint(Arc<Complaint>),
    /// C9, to all: the sender's ticket for one of the next two terms.
    Ticket {
        term: u64,
        ticket: Ticket,
    },
    /// C9, to all, before a blame that would make `owner` the leader of `term`.
    Nomination {
        term: u64,
        owner: ValidatorIndex,
        ticket: Ticket,
    },
    /// C8, to the senders of an echo: asks for the availability certificates of these tips of its block.
    AvailabilityRequest(Vec<BatchId>),
    /// C0, to all: a leader signature that keeps the sender from voting, since it is too far ahead.
    FarProposal(SignedProposal),
    /// C11, to the leader of `view`, behind the status: the sender has voted for no block above `block`.
    HighestVote {
        view: u64,
        block: Option<BlockRef>,
    },
}

impl Message {
    /// Encodes the message for a committee of `validator_count`. Every message that the state
    /// machine emits is within the limit.
    pub fn encode_bounded(&self, validator_count: usize) -> Result<Vec<u8>, MessageError> {
        let bytes = encode(&(MESSAGE_VERSION, self));
        check_size(bytes.len(), validator_count)?;
        Ok(bytes)
    }

    /// Returns the name of the variant that `bytes` encode, without decoding them.
    pub fn get_type_name(bytes: &[u8]) -> Option<&'static str> {
        Self::VARIANTS.get(usize::from(*bytes.get(1)?)).copied()
    }

    /// Decodes a message. Signatures and indexes are checked later, by the state machine.
    pub fn decode_bounded(bytes: &[u8], validator_count: usize) -> Result<Self, MessageError> {
        check_size(bytes.len(), validator_count)?;
        match bytes.split_first() {
            Some((&MESSAGE_VERSION, body)) => Ok(decode(body)?),
            Some((&version, _)) => Err(MessageError::UnsupportedVersion(version)),
            None => Err(DecodeError::new::<Self>("no bytes").into()),
        }
    }
}

fn check_size(size_bytes: usize, validator_count: usize) -> Result<(), MessageError> {
    let limit_bytes = get_message_limit(validator_count);
    if size_bytes > limit_bytes {
        return Err(MessageError::TooLarge {
            size_bytes,
            limit_bytes,
        });
    }
    Ok(())
}
