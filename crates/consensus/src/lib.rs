//! Availability and consensus of the Vatrena ledger, as a deterministic state machine without IO.
//!
//! `docs/protocol.md` states the rules (A1-A5, C0-C8) and their proofs; the code cites them by number.
//!
//! # Driving the machine
//!
//! The driver passes each event to [`Consensus::handle_input`], then executes every
//! [`Consensus::poll_action`] in order, and delivers [`Input::Tick`] at
//! [`Consensus::get_next_deadline`]. Safety depends on four obligations:
//!
//! 1. Links are authenticated and FIFO. A message is lost only together with its connection, and
//!    the next connection is reported with [`Input::Connected`] on both sides.
//! 2. [`Input::Tick`] carries a time at which every received message had already been handled.
//! 3. [`Input::Flushed`] and [`Input::Synced`] are never reported early.
//! 4. [`Input::Stalled`] precedes the first tick after a stall of the process or of its sockets.

mod availability;
mod clock;
mod config;
mod evidence;
mod fetcher;
mod header_store;
mod interface;
mod machine;
mod message;
mod outbox;
mod peers;
mod setting_selector;
mod turnaround;
mod wal;

pub use availability::{Attestation, Bitmap, Complaint, Poll, SignedAttestation};
pub use clock::Now;
#[cfg(feature = "simulation")]
pub use config::RemovedRule;
pub use config::{Config, VoteRouting};
pub use evidence::{Equivocation, EvidenceError, SignedProposal};
pub use interface::{
    Action, BlameReason, ConsensusStatus, Event, FlushToken, Input, SyncToken, Urgency, Violation,
};
pub use machine::Consensus;
pub use message::{
    Blame, BlameCertificate, MESSAGE_VERSION, Message, MessageError, Phase, get_message_limit,
};
pub use turnaround::LeaderStage;
pub use wal::{WAL_VERSION, WalRecord};
