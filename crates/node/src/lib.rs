//! Validator and follower of the Vatrena ledger: threads, queues and their wiring.
//!
//! `docs/architecture.md` shows the path of one payment, and this crate's README lists the threads.

mod allocator;
mod archive_wait;
mod bulk;
mod chain;
mod change_poller;
pub mod config;
pub mod control;
pub mod descriptor;
mod epoch_switch;
pub mod epochs;
pub mod evidence_file;
mod finality;
pub mod first_start;
pub mod fork;
mod hooks;
pub mod host;
mod identity;
mod lost_disk;
mod node;
pub mod node_user;
pub mod operator;
pub mod planned_stop;
pub mod protocol;
mod readiness;
pub mod recovery;
pub mod scan;
mod service;
pub mod setup;
pub mod signals;
pub mod status;
pub mod store;
pub mod survey;
mod traffic_report;
pub mod transfer;
mod upstream_poller;
mod wiring;

pub use vatrena_keys::file as key_file;

pub use allocator::configure_allocator;
pub use hooks::Hooks;
pub use identity::read_transport_key;
pub use node::{Node, run_node};
pub use service::run_service;
pub use traffic_report::TrafficReport;
pub use vatrena_runtime::{get_unix_time_ms, latency, stages};
