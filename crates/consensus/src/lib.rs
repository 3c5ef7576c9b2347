//! Availability and consensus of the Vatrena ledger, as a deterministic state machine without IO.
//!
//! `docs/protocol.md` states the rules (A1-A5, C0-C9, S1-S5) and their proofs; the code cites them by number.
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
mod peers;
mod setting_selector;
mod timeouts;
mod verification_allowance;
mod vote_certificate;
mod wal;

pub use availability::{Attestation, Bitmap, Complaint, Poll, SignedAttestation};
pub use clock::Now;
#[cfg(feature = "simulation")]
pub use config::RemovedRule;
pub use config::{Config, IDLE_BLOCK_INTERVAL, MAX_STALL};
pub use evidence::{Equivocation, EvidenceError, SignedProposal};
pub use interface::{
    Action, BarrierToken, BlameReason, ConsensusStatus, Event, Input, SyncToken, Urgency, Violation,
};
pub use machine::{
    Consensus,
    epoch_entry::{Continuity, MAX_ENTRY_DELTAS},
};
pub use message::{
    Blame, BlameCertificate, MESSAGE_VERSION, Message, MessageError, Phase, StateSource,
    get_message_limit,
};

pub use vote_certificate::{FastVote, VoteCertificate, get_fast_quorum};
pub use wal::{WAL_VERSION, WalRecord};
