//! The verifying client library of the Vatrena ledger.
//!
//! The library trusts only the genesis file. It verifies every answer, never returns a state older
//! than one that it has returned before or than the call, and moves to another validator when one is down, slow or
//! lying. It needs a Tokio runtime. `docs/api.md` describes the protocol and the failover rules.
//!
//! ```no_run
//! # use vatrena_client::{ClientGroup, ClientOptions};
//! # use vatrena_types::{Genesis, Transaction};
//! # async fn pay(genesis: &Genesis, payment: Transaction) -> Result<(), vatrena_client::SubmitError> {
//! let client = ClientGroup::new(genesis).create_client(ClientOptions::default());
//! let mut submission = client.submit(payment);
//! let committed = submission.wait_for_commit().await?;
//! println!("in the log at height {}, not yet paid", committed.get_height());
//! let settled = submission.wait_for_settlement().await?;
//! println!("outcome: {}", settled.get_outcome());
//! # Ok(())
//! # }
//! ```

mod account_members;
mod backlog;
mod certificates;
pub mod change_check;
mod client;
mod clock;
mod connection;
mod context;
mod current_height;
mod demotions;
mod encryption;
mod epochs;
mod error;
mod feed;
mod follow_ups;
mod group;
mod log_reader;
mod payer_confirmation;
mod probe;
mod quorum_reads;
mod read_limiter;
mod reads;
mod receipts;
mod scoped_log;
mod settlement_reads;
mod statement;
mod submission;
mod witnesses;

pub use client::{Client, ClientOptions};
pub use encryption::EncryptionError;
pub use error::{NodeError, ReadError, SubmitError};
pub use feed::{FeedPage, FeedReader};
pub use group::{ClientGroup, GroupStatistics};
pub use log_reader::{LogReader, OpenReservations, VerifiedBlock};
pub use receipts::{Committed, Settled};
pub use scoped_log::ScopedLogReader;
pub use statement::StatementReader;
pub use submission::{Submission, SubmissionHistory};
pub use vatrena_load_control::{NodeIndex, ValidatorHealth};
pub use vatrena_payload::{Keyring, Payload, PayloadError};
pub use vatrena_proto::{
    self as proto, Credential, CredentialCertificate, CredentialError, Grant, LogContent,
    MAX_ACCOUNT_MEMBER_NAMES, MAX_READ_QUEUE_DELAY, Scope, compute_revocation_delay,
    get_lease_duration, get_max_state_age_ms, get_revocation_delay, host_check, transport,
};
