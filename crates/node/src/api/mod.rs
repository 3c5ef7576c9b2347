//! The client API: gRPC over TLS.

mod filter;

pub use self::filter::{ApiFilter, SubmissionAction};
