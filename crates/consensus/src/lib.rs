//! Availability and consensus of the Vatrena ledger, as a deterministic state machine without IO.
//!
//! `docs/protocol.md` states the rules (A1-A5, C0-C11, L1-L4, S1-S5) and their proofs; the code cites them by number.
//!
//! # Driving the machine
//!
//! The driver passes each event to [`Consensus::handle_input`], then executes every
//! [`Consensus::poll_action`] in order, and delivers [`Input::Tick`] at
//! [`Consensus::get_next_deadline`]. Safety depends on three obligations, and not on how soon
//! the driver does anything:
//!
//! 1. Links are authenticated and FIFO. A message is lost only together with its connection, and
//!    the next connection is reported with [`Input::Connected`] on both sides.
//! 2. [`Input::BarrierPassed`] and [`Input::Synced`] are never reported early, and nothing is written
//!    that exceeds its receiver's budget.
//! 3. If a stall may have kept messages from reaching this host, [`Input::InputInterrupted`]
//!    precedes the next barrier.
//!
//! # Bounds on a peer's cost
//!
//! | Resource | Bound |
//! |---|---|
//! | Message size | 4,096 bytes per 64 validators; the encoder and the decoder enforce it |
//! | Signature checks | A certificate is verified only if it raises the view, the lock or the finalized height, as one batch. A leader signature is verified once. Votes, blames and attestations are verified in batches, when they can form a quorum. A complaint is verified only by the leader, on its request, or when it is overdue |
//! | Header hashes | Only for the leader's proposals, and while a header is being fetched |
//! | Invalid signatures | The sender is ignored for 10 s |
//! | Requests | Per peer, with small bursts: 2 headers and 6 messages of availability certificates per min(I, Δ/2); 4 commit certificates per Δ; one state per 4Δ; one owner poll and complaint per 100 ms; one old certificate a second |
//! | Rounds | 32W leader signatures, and 2W headers and rounds of commit votes, ahead of the certified round; 4W rounds behind it |
//! | Blames | The views of one term |
//! | Tickets | One for each of the next two terms, verified only if it is nominated |
//! | Polls | 2(W + n) from the leader |
//! | Held batches | 16,384 unordered ones per lane |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod availability;
mod clock;
mod config;
mod evidence;
mod fetcher;
mod header_store;
mod interface;
mod lateness;
mod ledger_clock;
mod machine;
mod message;
mod message_summary;
mod peers;
mod setting_selector;
mod timeouts;
mod verification_allowance;
mod vote_certificate;
mod voter_selector;
mod wal;

pub use availability::{Attestation, Bitmap, Complaint, Poll, SignedAttestation};
pub use clock::Now;
#[cfg(feature = "simulation")]
pub use config::RemovedRule;
pub use config::{Config, IDLE_BLOCK_INTERVAL, MAX_STALL};
pub use evidence::{Equivocation, EvidenceError, SignedProposal};
pub use interface::{
    Action, BarrierToken, BlameReason, ConsensusStatus, DiskCheck, Event, Input, SyncToken,
    Urgency, Violation,
};
pub use machine::{
    Consensus,
    epoch_entry::{Continuity, MAX_ENTRY_DELTAS},
};
pub use message::{
    Blame, BlameCertificate, MESSAGE_VERSION, Message, MessageError, Phase, StateSource,
    get_message_limit,
};
pub use message_summary::MessageSummary;
pub use vote_certificate::{
    FastVote, SignedFastVote, VoteCertificate, VoterSetVote, get_fast_quorum, get_fast_threshold,
};
pub use wal::{WAL_VERSION, WalRecord};
