//! Load generator, fault injector and history checker for the Vatrena ledger.
//!
//! A run has three steps: [`generate`] writes the network from a [`plan`], each [`host`] runs its
//! [`validator`] and [`load`] processes and writes a [`result`], and the results are merged into a
//! [`report`]. A run on one machine is the same three steps with one host. `docs/benchmark.md` is
//! the manual.

pub mod capacity;
mod clock;
pub mod counters;
pub mod gateway;
pub mod generate;
mod histogram;
mod history;
pub mod host;
pub mod identity;
pub mod load;
pub mod old_ids;
pub mod plan;
pub mod plot;
pub mod random;
pub mod report;
pub mod result;
mod schedule;
pub mod stages;
pub mod switch;
pub mod system;
pub mod validator;
pub mod workload;
