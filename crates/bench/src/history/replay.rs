//! A reference ledger for the generated payments, independent of the product's.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::feeds::ExpectedFeeds;
use super::payments::{BUCKET_SIZE, PaymentRecorder, StreamHistory};
use super::serials::Approximation;
use super::{PaymentClass, PaymentRecord, PaymentTag, StoredState, Verdict, Violations};

/// Every account's genesis balance in minor units. It covers all funded payments of a run.
pub const INITIAL_BALANCE: u64 = 100_000_000_000;

/// How many of the busiest accounts, and how many evenly spaced ones, have their balance checked.
const TRACKED_ACCOUNT_COUNT: u32 = 128;

/// Bounds the checksums that a replay keeps of one stream, to minutes of its highest rate.
const MAX_BUCKET_COUNT: usize = 256;

/// Returns the accounts whose final balance clients read and the replay reports.
pub fn list_tracked_accounts(account_count: u32) -> impl Iterator<Item = u32> {
    let stride = account_count.div_ceil(TRACKED_ACCOUNT_COUNT);
    (0..account_count).filter(move |index| *index < TRACKED_ACCOUNT_COUNT || index % stride == 0)
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(super) struct AccountState {
    pub balance: u64,
    pub changed_height: u64,
}

/// The result of replaying one validator's log up to `height`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Replay {
    pub validator: usize,
    pub height: u64,
    /// Occurrences of a payment after its first: planned duplicates, retries and hedged copies.
    pub repeated_count: u64,
    /// Transactions that no load process can have generated, including those that repeat the tag of
    /// an earlier payment with other content.
    pub(super) foreign_count: u64,
    /// Set if a copy came so late that its content was not compared with the first occurrence.
    pub(super) has_uncompared_copy: bool,
    pub(super) streams: Vec<StreamHistory>,
    pub(super) accounts: BTreeMap<u32, AccountState>,
    pub(super) feeds: ExpectedFeeds,
    /// The snapshots that were compared with the replay, and their differences from it.
    #[serde(default)]
    pub snapshot_count: usize,
    #[serde(default)]
    pub snapshot_violations: Violations,
}

pub struct Replayer {
    accounts: Vec<AccountState>,
    payments: PaymentRecorder,
    feeds: ExpectedFeeds,
    /// By stream, bucket and serial: the checksum of the first occurrence of each recent tag.
    checksums: BTreeMap<(u16, PaymentClass), BTreeMap<u32, Vec<u64>>>,
    has_uncompared_copy: bool,
    height: u64,
    repeated_count: u64,
    foreign_count: u64,
    /// Those above `height`.
    states: Vec<StoredState>,
    snapshot_count: usize,
    snapshot_violations: Violations,
}

impl Replayer {
    pub fn new(account_count: u32, member_count: usize) -> Self {
        let initial_state = AccountState {
            balance: INITIAL_BALANCE,
            changed_height: 0,
        };
        Self {
            accounts: vec![initial_state; account_count as usize],
            payments: PaymentRecorder::default(),
            feeds: ExpectedFeeds::new(member_count),
            checksums: BTreeMap::new(),
            has_uncompared_copy: false,
            height: 0,
            repeated_count: 0,
            foreign_count: 0,
            states: Vec::new(),
            snapshot_count: 0,
            snapshot_violations: Violations::default(),
        }
    }

    /// Applies the next block. `None` stands for a transaction that is not a generated payment.
    pub fn apply_block(&mut self, transactions: impl IntoIterator<Item = Option<PaymentRecord>>) {
        self.height += 1;
        for transaction in transactions {
            let account_count = self.accounts.len() as u32;
            match transaction.filter(|payment| payment.payer.max(payment.payee) < account_count) {
                Some(payment) => self.apply_payment(&payment),
                None => self.foreign_count += 1,
            }
        }
        let height = self.height;
        for state in Vec::from_iter(self.states.extract_if(.., |state| state.height == height)) {
            self.compare_state(&state);
        }
    }

    /// Has each of `states` compared with the replay when that reaches its height.
    pub fn add_states(&mut self, states: Vec<StoredState>) {
        self.states.extend(states);
    }

    fn compare_state(&mut self, state: &StoredState) {
        self.snapshot_count += 1;
        let expected =
            |index: usize| Some((index as u32, self.accounts.get(index)?.balance as i64));
        let mut indexes = 0..self.accounts.len().max(state.balances.len());
        if let Some(index) =
            indexes.find(|&index| state.balances.get(index).copied() != expected(index))
        {
            let message = format!(
                "the snapshot of validator {} at height {} has (account, balance) {:?}; a replay gives {:?}",
                state.validator,
                state.height,
                state.balances.get(index),
                expected(index)
            );
            self.snapshot_violations.add_violation("P5", message);
        }
    }

    fn apply_payment(&mut self, payment: &PaymentRecord) {
        // The generator assigns tags and (payer, sequence) pairs one to one.
        let checksum = payment.compute_checksum();
        let PaymentTag {
            process,
            class,
            serial,
        } = payment.tag;
        let (bucket_index, offset) = (serial / BUCKET_SIZE, (serial % BUCKET_SIZE) as usize);
        let buckets = self.checksums.entry((process, class)).or_default();
        if !self.payments.record_commit(payment.tag) {
            let first_checksum = buckets.get(&bucket_index).map(|bucket| bucket[offset]);
            self.has_uncompared_copy |= first_checksum.is_none();
            return match first_checksum {
                Some(first_checksum) if first_checksum != checksum => self.foreign_count += 1,
                _ => self.repeated_count += 1,
            };
        }
        let bucket = buckets
            .entry(bucket_index)
            .or_insert_with(|| vec![0; BUCKET_SIZE as usize]);
        bucket[offset] = checksum;
        if buckets.len() > MAX_BUCKET_COUNT {
            buckets.pop_first();
        }
        let payer = &mut self.accounts[payment.payer as usize];
        let verdict = if payer.balance < payment.amount {
            Verdict::InsufficientFunds
        } else {
            payer.balance -= payment.amount;
            payer.changed_height = self.height;
            let payee = &mut self.accounts[payment.payee as usize];
            payee.balance += payment.amount;
            payee.changed_height = self.height;
            Verdict::Settled
        };
        self.payments.record_outcome(payment, self.height, verdict);
        self.feeds.record_outcome(payment, self.height, verdict);
    }

    pub fn build_replay(&self, validator: usize) -> Replay {
        Replay {
            validator,
            height: self.height,
            repeated_count: self.repeated_count,
            foreign_count: self.foreign_count,
            snapshot_count: self.snapshot_count,
            snapshot_violations: self.snapshot_violations.clone(),
            has_uncompared_copy: self.has_uncompared_copy,
            feeds: self.feeds.clone(),
            streams: self.payments.build_history(Approximation::Superset),
            accounts: list_tracked_accounts(self.accounts.len() as u32)
                .map(|index| (index, self.accounts[index as usize]))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_beyond_the_retained_checksums_moves_no_money_and_is_reported() {
        let create_payment = |bucket_index: u32, amount| {
            let tag = PaymentTag {
                process: 0,
                class: PaymentClass::Funded,
                serial: bucket_index * BUCKET_SIZE,
            };
            Some(PaymentRecord {
                tag,
                payer: 0,
                payee: 1,
                amount,
                sequence: 0,
                fingerprint: 0,
            })
        };
        let (mut replayer, payment_count) = (Replayer::new(2, 1), MAX_BUCKET_COUNT as u32 + 1);
        replayer.apply_block((0..payment_count).map(|index| create_payment(index, 1)));
        replayer.apply_block([create_payment(1, 1), create_payment(1, 2)]);
        assert_eq!((replayer.repeated_count, replayer.foreign_count), (1, 1));
        assert!(!replayer.has_uncompared_copy);

        replayer.apply_block([create_payment(0, 1)]);
        assert!(replayer.has_uncompared_copy);
        assert_eq!(
            replayer.accounts[1].balance,
            INITIAL_BALANCE + u64::from(payment_count)
        );
    }
}
