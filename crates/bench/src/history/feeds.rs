//! What feed readers received and which payments were reported as absent, and the same from a replay.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::payments::mix_field;
use super::{PaymentClass, PaymentRecord, PaymentTag, Verdict, Violations};

/// Consecutive heights that share one checksum.
const BUCKET_BLOCK_COUNT: u64 = 16;
/// The busiest accounts, whose feeds a replay computes.
const FEED_ACCOUNT_COUNT: u32 = 16;
/// Each load process looks up one funded payment in this many while it is in flight.
const SAMPLE_INTERVAL: u32 = 1_024;

/// The account at index i belongs to the member at index i modulo the member count.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FeedOwner {
    Member(u32),
    Account(u32),
}

impl FeedOwner {
    /// The first readers follow the members, and further ones the busiest accounts.
    pub fn select_for_reader(reader_index: usize, member_count: usize, account_count: u32) -> Self {
        match reader_index.checked_sub(member_count) {
            None => Self::Member(reader_index as u32),
            Some(index) => Self::Account(index as u32 % FEED_ACCOUNT_COUNT.min(account_count)),
        }
    }
}

/// The count of the entries in one bucket, and a checksum that depends on their order.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
struct BucketDigest(u64, u64);

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FeedHistory {
    pub owner: FeedOwner,
    /// For a reader: every entry below this height has been recorded.
    pub next_height: u64,
    buckets: Vec<BucketDigest>,
}

impl FeedHistory {
    pub fn new(owner: FeedOwner) -> Self {
        Self {
            owner,
            next_height: 0,
            buckets: Vec::new(),
        }
    }

    pub fn record_entry(&mut self, payment: &PaymentRecord, height: u64, verdict: Verdict) {
        let index = (height / BUCKET_BLOCK_COUNT) as usize;
        if index >= self.buckets.len() {
            self.buckets.resize(index + 1, BucketDigest::default());
        }
        let BucketDigest(count, checksum) = &mut self.buckets[index];
        let fields = [payment.compute_checksum(), height, verdict as u64];
        (*count, *checksum) = (*count + 1, fields.into_iter().fold(*checksum, mix_field));
    }

    fn get_bucket(&self, index: u64) -> BucketDigest {
        (self.buckets.get(index as usize).copied()).unwrap_or_default()
    }
}

/// A payment was reported as absent to a client that had seen `height`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct AbsenceRead {
    pub process: u16,
    pub serial: u32,
    pub height: u64,
}

/// Returns whether a replay keeps the height of this payment, so that its absences can be checked.
pub fn is_sampled_payment(tag: PaymentTag) -> bool {
    tag.class == PaymentClass::Funded && tag.serial.is_multiple_of(SAMPLE_INTERVAL)
}

/// The feeds and the sampled payments of a replay.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct ExpectedFeeds {
    members: Vec<FeedHistory>,
    accounts: Vec<FeedHistory>,
    /// By load process and serial.
    sampled_heights: BTreeMap<u16, BTreeMap<u32, u64>>,
}

impl ExpectedFeeds {
    pub fn new(member_count: usize) -> Self {
        let members = (0..member_count as u32).map(FeedOwner::Member);
        let accounts = (0..FEED_ACCOUNT_COUNT).map(FeedOwner::Account);
        Self {
            members: members.map(FeedHistory::new).collect(),
            accounts: accounts.map(FeedHistory::new).collect(),
            sampled_heights: BTreeMap::new(),
        }
    }

    /// Records the first occurrence of `payment` in the log, or its resolution. A rejected one concerns only its payer.
    pub fn record_outcome(&mut self, payment: &PaymentRecord, height: u64, verdict: Verdict) {
        let payee = match verdict {
            Verdict::Settled | Verdict::Reserved | Verdict::Declined | Verdict::TimedOut => {
                payment.payee
            }
            _ => payment.payer,
        };
        let member_count = self.members.len() as u32;
        for (feeds, first, second) in [
            (&mut self.accounts, payment.payer, payee),
            (
                &mut self.members,
                payment.payer % member_count,
                payee % member_count,
            ),
        ] {
            for index in std::iter::once(first).chain((second != first).then_some(second)) {
                if let Some(feed) = feeds.get_mut(index as usize) {
                    feed.record_entry(payment, height, verdict);
                }
            }
        }
        if is_sampled_payment(payment.tag) {
            let heights = self.sampled_heights.entry(payment.tag.process).or_default();
            heights.entry(payment.tag.serial).or_insert(height);
        }
    }

    /// Compares the buckets that both `received` and the replay up to `last_height` cover, and returns
    /// their entry count.
    pub fn check_feed(
        &self,
        received: &FeedHistory,
        last_height: u64,
        violations: &mut Violations,
    ) -> u64 {
        let expected = match received.owner {
            FeedOwner::Member(index) => &self.members[index as usize],
            FeedOwner::Account(index) => &self.accounts[index as usize],
        };
        let bucket_count = received.next_height.min(last_height + 1) / BUCKET_BLOCK_COUNT;
        let check_bucket = |index| {
            let (actual, expected) = (received.get_bucket(index), expected.get_bucket(index));
            if actual != expected {
                let message = format!(
                    "the feed of {:?} differs from a replay in the {BUCKET_BLOCK_COUNT} blocks from \
                     height {}: it has {} entries, and the replay {}",
                    received.owner,
                    index * BUCKET_BLOCK_COUNT,
                    actual.0,
                    expected.0
                );
                violations.add_violation("P3", message);
            }
            expected.0
        };
        (0..bucket_count).map(check_bucket).sum()
    }

    pub fn check_absence(&self, read: &AbsenceRead, violations: &mut Violations) {
        let heights = self.sampled_heights.get(&read.process);
        if let Some(&height) = heights.and_then(|heights| heights.get(&read.serial))
            && height <= read.height
        {
            let message = format!(
                "payment {} of load process {} was reported as absent at height {}, but took effect at \
                 height {height}",
                read.serial, read.process, read.height
            );
            violations.add_violation("P3", message);
        }
    }
}
