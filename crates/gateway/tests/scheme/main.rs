//! The gateways of three banks, on the real ledger in memory: which payment a message selects, and what the other
//! bank's hub reads. `model` checks random histories, and the other modules have examples.

mod banks;
mod delivery;
mod keys;
mod model;
mod node;
mod selection;
mod short_forms;
mod status_requests;
mod windows;
mod xml;
