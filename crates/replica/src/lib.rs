//! The logic of a Vatrena node as IO-free state machines, which both the node's threads and the
//! simulator drive.
//!
//! Each machine has the same shape: `handle_input(now, input)`, then `poll_action()` until it returns
//! `None`, and another call no later than `get_next_deadline()`. Time is an argument: the duration
//! since any fixed instant. `docs/architecture.md` shows which thread runs which machine.

pub mod role;
pub mod routing;

pub use role::{Peer, Role};
pub use vatrena_lanes::PeerIndex;
