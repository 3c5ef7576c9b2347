//! Which payment a message selects, and what the other bank's hub reads.

mod banks;
mod delivery;
mod lookups;
mod model;
mod node;
mod search;
mod selection;
mod short_forms;
mod status_requests;
mod statuses;
mod windows;
mod xml;
