//! The path of a transaction from its stream to its receipts.

pub(crate) mod batches;
pub(crate) mod commits;
pub(crate) mod ingress;
pub(crate) mod replay;
pub(crate) mod screening;
pub(crate) mod settlements;
pub(crate) mod stream;
