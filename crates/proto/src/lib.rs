//! What the servers and the clients of the API share: the code that is generated from
//! `proto/vatrena/v1/ledger.proto`, the limits of its calls, credentials, and the transport. It verifies no answer.

mod call_stream;
mod credential;
mod feed_proofs;
mod freshness;
pub mod host_check;
mod messages;
pub mod transport;

pub use credential::{Credential, CredentialCertificate, CredentialError, Grant, Scope};
pub use freshness::{
    compute_revocation_delay, get_lease_duration, get_max_state_age_ms, get_revocation_delay,
};
pub use messages::*;
