//! The calls that read, with their proofs.

pub(crate) mod absence;
pub(crate) mod call;
pub(crate) mod changes;
pub(crate) mod feed;
pub(crate) mod head;
pub(crate) mod log_stream;
pub(crate) mod receipts;
pub(crate) mod unproven;
