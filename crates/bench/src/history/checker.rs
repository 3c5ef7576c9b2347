//! Compares the clients' history with the honest validators' logs.

use serde::{Deserialize, Serialize};

use super::payments::{BUCKET_SIZE, StreamHistory};
use super::{ClientHistory, LogSummary, PaymentClass, Replay, Violations};

/// How much the checker compared. A run without violations means little if these are zero.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct CheckCoverage {
    pub log_count: usize,
    pub log_height: u64,
    pub client_block_count: usize,
    /// Outcomes whose content, verdict and height were compared with the replay.
    pub outcome_count: u64,
    pub balance_count: usize,
    #[serde(default)]
    pub feed_entry_count: u64,
    #[serde(default)]
    pub absence_count: usize,
    /// Copies of a payment in the log after its first, none of which may move money.
    pub repeated_count: u64,
    /// Snapshots of validators that lost their disks, whose every balance was compared with the replay.
    #[serde(default)]
    pub snapshot_count: usize,
    pub audited_validators: Vec<usize>,
    /// Set if scattered unresolved payments made the checker compare only part of the receipts,
    /// or if it no longer had the first occurrence of a copy.
    pub is_approximate: bool,
}

/// Checks P1, P2, P3, P5 and P6. `logs` and `replay` come from validators that never lied;
/// `replay` is of the longest complete log.
pub fn check_history(
    clients: &ClientHistory,
    logs: &[&LogSummary],
    replay: &Replay,
) -> (Violations, CheckCoverage) {
    let mut checker = Checker {
        clients,
        replay,
        violations: Violations::default(),
        coverage: CheckCoverage {
            log_count: logs.len(),
            log_height: replay.height,
            repeated_count: replay.repeated_count,
            is_approximate: replay.has_uncompared_copy,
            client_block_count: clients.blocks.len(),
            ..CheckCoverage::default()
        },
    };
    checker.check_logs(logs);
    checker.check_authorization();
    (clients.streams.iter()).for_each(|stream| checker.check_receipts(stream));
    checker.check_balances();
    checker.check_feeds();
    checker.violations.merge_from(&clients.violations);
    (checker.violations, checker.coverage)
}

struct Checker<'a> {
    clients: &'a ClientHistory,
    replay: &'a Replay,
    violations: Violations,
    coverage: CheckCoverage,
}

impl Checker<'_> {
    /// All logs are prefixes of the longest, which holds every block that a client verified.
    fn check_logs(&mut self, logs: &[&LogSummary]) {
        let Some(longest) = logs.iter().max_by_key(|log| log.block_hashes.len()) else {
            return;
        };
        let receipt_height = self.clients.max_receipt_height;
        for log in logs {
            let mut hash_pairs = log.block_hashes.iter().zip(&longest.block_hashes);
            if let Some(index) = hash_pairs.position(|(left, right)| left != right) {
                let message = format!(
                    "validators {} and {} finalized different blocks at height {}",
                    log.validator,
                    longest.validator,
                    index + 1
                );
                self.violations.add_violation("P2", message);
            }
            if !log.is_left_down && log.has_gap {
                let message = format!(
                    "validator {} still lacks the log below its transferred snapshot",
                    log.validator
                );
                self.violations.add_violation("P5", message);
            } else if !log.is_left_down && log.complete_height < receipt_height {
                let message = format!(
                    "validator {} holds the log up to height {}; receipts reach {receipt_height}",
                    log.validator, log.complete_height
                );
                self.violations.add_violation("P5", message);
            }
        }
        let mismatch = self.clients.blocks.iter().find(|&(&height, hash)| {
            let index = (height as usize).checked_sub(1);
            index.is_some_and(|index| longest.block_hashes.get(index) != Some(hash))
        });
        if let Some((height, hash)) = mismatch {
            let message = format!(
                "a client verified block {hash:08x} at height {height}, which the longest log \
                 (validator {}, height {}) does not contain",
                longest.validator,
                longest.block_hashes.len()
            );
            self.violations.add_violation("P1", message);
        }
    }

    /// The log holds only payments that their payers signed.
    fn check_authorization(&mut self) {
        if self.replay.foreign_count > 0 {
            let count = self.replay.foreign_count;
            let message = format!("the log holds {count} transactions that no client sent");
            self.violations.add_violation("P6", message);
        }
        for logged in &self.replay.streams {
            let sent = find_stream(&self.clients.streams, logged);
            if logged.class == PaymentClass::InvalidSignature {
                let message = format!(
                    "the log holds a payment of load process {} with an invalid signature",
                    logged.process
                );
                self.violations.add_violation("P6", message);
            } else if logged.committed.get_upper_bound() > sent.map_or(0, |s| s.submitted_count) {
                let message = format!("the log holds {} that were not sent", name_stream(logged));
                self.violations.add_violation("P6", message);
            }
        }
    }

    /// Every receipt of `received` is in the log, with the outcome that the replay computes.
    fn check_receipts(&mut self, received: &StreamHistory) {
        let empty_stream = StreamHistory {
            committed: Default::default(),
            settled: Default::default(),
            rejected: Default::default(),
            outcomes: Vec::new(),
            ..*received
        };
        let logged = find_stream(&self.replay.streams, received).unwrap_or(&empty_stream);
        self.coverage.is_approximate |= received.is_approximate() || logged.is_approximate();
        for (promise, description, received_set, logged_set) in [
            (
                "P1",
                "have a commit receipt but are not in the log",
                &received.committed,
                &logged.committed,
            ),
            (
                "P6",
                "have a receipt as settled but do not settle in a replay",
                &received.settled,
                &logged.settled,
            ),
            (
                "P6",
                "have a receipt as rejected but are not rejected in a replay",
                &received.rejected,
                &logged.rejected,
            ),
        ] {
            if let Some((serial, count)) = received_set.find_missing_from(logged_set) {
                let name = name_stream(received);
                let message = format!("{count} {name} {description}; the first is serial {serial}");
                self.violations.add_violation(promise, message);
            }
        }
        let bucket_pairs = received.outcomes.iter().zip(&logged.outcomes).enumerate();
        // A bucket with an unresolved payment has no comparable checksum.
        for (index, (actual, expected)) in bucket_pairs.filter(|(_, (a, e))| a.count == e.count) {
            self.coverage.outcome_count += u64::from(actual.count);
            if actual.checksum != expected.checksum {
                let message = format!(
                    "settlement receipts of {} from serial {} differ from a replay in content, \
                     outcome or height",
                    name_stream(received),
                    index as u32 * BUCKET_SIZE
                );
                self.violations.add_violation("P6", message);
            }
        }
    }

    /// Each feed has exactly the replay's entries in their order, and no settled payment was absent.
    fn check_feeds(&mut self) {
        let (expected, violations) = (&self.replay.feeds, &mut self.violations);
        for feed in &self.clients.feeds {
            self.coverage.feed_entry_count +=
                expected.check_feed(feed, self.replay.height, violations);
        }
        (self.clients.absences.iter()).for_each(|read| expected.check_absence(read, violations));
        self.coverage.absence_count = self.clients.absences.len();
    }

    /// Certified balances equal the replay's, so no payment moved money twice or not at all.
    fn check_balances(&mut self) {
        for read in &self.clients.balances {
            let Some(expected) = self.replay.accounts.get(&read.account) else {
                continue;
            };
            if !(expected.changed_height..=self.replay.height).contains(&read.height) {
                continue;
            }
            self.coverage.balance_count += 1;
            if i128::from(read.balance) != i128::from(expected.balance) {
                let message = format!(
                    "account {} has certified balance {} at height {}; a replay gives {}",
                    read.account, read.balance, read.height, expected.balance
                );
                self.violations.add_violation("P6", message);
            }
        }
    }
}

fn find_stream<'a>(streams: &'a [StreamHistory], key: &StreamHistory) -> Option<&'a StreamHistory> {
    (streams.iter()).find(|stream| (stream.process, stream.class) == (key.process, key.class))
}

fn name_stream(stream: &StreamHistory) -> String {
    format!(
        "payments (class {:?}, load process {})",
        stream.class, stream.process
    )
}
