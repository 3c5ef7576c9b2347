//! The logic of a Vatrena node as IO-free state machines, which both the node's threads and the
//! simulator drive.
//!
//! Each machine has the same shape. Its driver calls `handle_input` any number of times, then
//! `handle_timers`, then `poll_action` until that returns `None`, and repeats this no later than
//! `get_next_deadline`. Time is an argument: the duration since the machine's process started. A
//! machine reads and writes the page cache through a small trait; a sync is always an action.
//! `crates/node/README.md` shows which thread runs which machine.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod assertions;
pub mod bulk_plane;
pub mod certification;
pub mod change_sync;
pub mod control_plane;
pub mod fork_evidence;
pub mod freshness;
pub mod header_sync;
pub mod role;
pub mod routing;
mod sources;
pub mod state_transfer;

pub use role::{Membership, Peer, Role};
