//! Validator and follower of the Vatrena ledger: threads, queues and their wiring.
//!
//! `docs/architecture.md` shows the threads and the path of one payment.

pub mod api;
pub mod audit;
pub mod bulk;
pub mod chain;
pub mod config;
pub mod context;
pub mod control;
pub mod execution;
mod hooks;
pub mod key_file;
pub mod latency;
pub mod log;
mod node;
pub mod operator;
pub mod queue;
pub mod setup;
pub mod signals;
pub mod stages;
pub mod status;

pub use hooks::Hooks;
pub use node::{Node, run_node};
