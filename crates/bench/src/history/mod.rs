//! The history of a run, and its check against promises P1 to P6.
//!
//! Clients record what they sent and got back ([`ClientRecorder`]). After the run, each host reads
//! its validators' logs ([`LogSummary`]) and replays one of them on a ledger that shares no code
//! with the product's ([`Replayer`]). Both sides reduce their records to ranges, checksums and hash
//! prefixes, so a result file stays small at any number of payments. [`check_history`] compares them.

mod checker;
mod client;
mod feeds;
mod payments;
mod replay;
mod reservations;
mod serials;
mod state;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use checker::{CheckCoverage, check_history};
pub use client::{BalanceRead, ClientHistory, ClientRecorder, ReadMonitor};
pub use feeds::{AbsenceRead, FeedHistory, FeedOwner, is_sampled_payment};
pub use payments::{LogEntry, PaymentClass, PaymentRecord, PaymentTag, Verdict};
pub use replay::{INITIAL_BALANCE, Replay, Replayer, list_tracked_accounts};
pub use state::StoredState;

/// Bounds the violations that one source reports; further ones add no information.
const MAX_VIOLATIONS: usize = 50;

/// The first four bytes of a block hash. Logs are hash chains, so a fork escapes detection only
/// if the prefixes collide at every compared height above it.
pub type HashPrefix = u32;

pub fn get_hash_prefix(hash: &[u8; 32]) -> HashPrefix {
    u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]])
}

/// What one stopped validator's disk holds.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LogSummary {
    pub validator: usize,
    /// The gap-free, correctly linked headers; element 0 is height 1.
    pub block_hashes: Vec<HashPrefix>,
    /// The height up to which every body is present and matches its header.
    pub complete_height: u64,
    /// Set if the validator started from a transferred snapshot, and has not fetched all blocks below it.
    #[serde(default)]
    pub has_gap: bool,
    /// Set if the run ended without restarting the validator, so that it cannot have caught up.
    pub is_left_down: bool,
}

/// Breaches of promises, each a message that starts with the promise's name.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(transparent)]
pub struct Violations(pub Vec<String>);

impl Violations {
    pub fn add_violation(&mut self, promise: &str, message: impl std::fmt::Display) {
        if self.0.len() < MAX_VIOLATIONS {
            self.0.push(format!("{promise}: {message}"));
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }
}
