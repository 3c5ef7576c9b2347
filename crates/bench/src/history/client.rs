//! The clients' side of the history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::payments::{PaymentRecorder, StreamHistory};
use super::serials::Approximation;
use super::{AbsenceRead, FeedHistory, HashPrefix, PaymentRecord, PaymentTag, Verdict, Violations};

/// A verified balance of a tracked account, read after the last payment.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct BalanceRead {
    pub account: u32,
    pub height: u64,
    pub balance: i64,
}

/// What the clients of one or more load processes sent and got back.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ClientHistory {
    pub(super) streams: Vec<StreamHistory>,
    /// The block hash at every height for which a client verified a certificate.
    pub(super) blocks: BTreeMap<u64, HashPrefix>,
    /// The highest height of a commit or settlement receipt.
    pub(super) max_receipt_height: u64,
    pub(super) balances: Vec<BalanceRead>,
    pub(super) feeds: Vec<FeedHistory>,
    pub(super) absences: Vec<AbsenceRead>,
    pub(super) violations: Violations,
}

impl ClientHistory {
    pub fn merge_from(&mut self, other: &Self) {
        self.streams.extend_from_slice(&other.streams);
        for (&height, &hash) in &other.blocks {
            self.record_block(height, hash);
        }
        self.max_receipt_height = self.max_receipt_height.max(other.max_receipt_height);
        self.balances.extend_from_slice(&other.balances);
        self.feeds.extend_from_slice(&other.feeds);
        self.absences.extend_from_slice(&other.absences);
        self.violations.merge_from(&other.violations);
    }

    fn record_block(&mut self, height: u64, hash: HashPrefix) {
        let first_hash = *self.blocks.entry(height).or_insert(hash);
        if first_hash != hash {
            self.violations.add_violation(
                "P2",
                format!(
                    "clients verified blocks {first_hash:08x} and {hash:08x} at height {height}"
                ),
            );
        }
    }
}

/// The last block that one log reader received.
#[derive(Default)]
pub struct ReadMonitor {
    height: u64,
    hash: Option<HashPrefix>,
}

#[derive(Default)]
pub struct ClientRecorder {
    payments: PaymentRecorder,
    history: ClientHistory,
}

impl ClientRecorder {
    pub fn record_submission(&mut self, tag: PaymentTag) {
        self.payments.record_submission(tag);
    }

    /// Records a verified commit receipt.
    pub fn record_commit(&mut self, tag: PaymentTag, height: u64, hash: HashPrefix) {
        self.payments.record_commit(tag);
        self.record_receipt(height, hash);
    }

    /// Records a verified settlement receipt. Call it once per payment.
    pub fn record_settlement(
        &mut self,
        payment: &PaymentRecord,
        height: u64,
        hash: HashPrefix,
        verdict: Verdict,
    ) {
        self.payments.record_outcome(payment, height, verdict);
        self.record_receipt(height, hash);
    }

    fn record_receipt(&mut self, height: u64, hash: HashPrefix) {
        self.history.record_block(height, hash);
        self.history.max_receipt_height = self.history.max_receipt_height.max(height);
    }

    /// Records the next block that a reader of the log from height 1 received.
    pub fn record_log_block(
        &mut self,
        reader: &mut ReadMonitor,
        height: u64,
        hash: HashPrefix,
        parent: HashPrefix,
    ) {
        if height != reader.height + 1 {
            let message = format!("a log reader got height {height} after {}", reader.height);
            self.add_violation("P3", message);
        } else if reader.hash.is_some_and(|previous| previous != parent) {
            let message = format!("the block read at height {height} does not extend the previous");
            self.add_violation("P3", message);
        }
        (reader.height, reader.hash) = (height, Some(hash));
        self.history.record_block(height, hash);
    }

    /// Records a read answered at `height` to a client that had seen `seen_height` before it asked.
    pub fn record_read(&mut self, client: usize, seen_height: u64, height: u64) {
        if height < seen_height {
            let message =
                format!("client {client} read height {height} after seeing {seen_height}");
            self.add_violation("P3", message);
        }
    }

    pub fn record_balance(&mut self, read: BalanceRead) {
        self.history.balances.push(read);
    }

    pub fn add_violation(&mut self, promise: &str, message: String) {
        self.history.violations.add_violation(promise, message);
    }

    /// Records all that one reader of a feed from its start has received.
    pub fn record_feed(&mut self, feed: FeedHistory) {
        self.history.feeds.push(feed);
    }

    pub fn record_absence(&mut self, read: AbsenceRead) {
        self.history.absences.push(read);
    }

    pub fn build_history(&self) -> ClientHistory {
        ClientHistory {
            streams: self.payments.build_history(Approximation::Subset),
            ..self.history.clone()
        }
    }
}
