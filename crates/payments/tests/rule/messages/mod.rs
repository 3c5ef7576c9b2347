//! Which payment a message selects, and what the other bank's hub reads.

mod banks;
mod delivery;
mod lookups;
mod search;
mod selection;
mod xml;
