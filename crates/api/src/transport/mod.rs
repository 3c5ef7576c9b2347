//! TLS and HTTP/2 with bounds on their memory and their rate, and the services that need no ledger state.

pub(crate) mod buffers;
mod certificate;
pub(crate) mod handover;
pub(crate) mod paced_stream;
pub(crate) mod retention;
pub(crate) mod standard_services;
pub(crate) mod tls;
pub(crate) mod write_buffer;
