//! A reference ledger for the generated payments, independent of the product's.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::feeds::ExpectedFeeds;
use super::payments::{BUCKET_SIZE, PaymentRecorder, StreamHistory};
use super::reservations::Reservations;
use super::serials::Approximation;
use super::{LogEntry, PaymentClass, PaymentRecord, PaymentTag, StoredState, Verdict, Violations};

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
    pub reserved: u64,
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
    reservations: Reservations,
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
    pub fn new(account_count: u32, member_count: usize, instant_timeout_ms: u64) -> Self {
        let initial_state = AccountState {
            balance: INITIAL_BALANCE,
            reserved: 0,
            changed_height: 0,
        };
        Self {
            accounts: vec![initial_state; account_count as usize],
            reservations: Reservations::new(member_count, instant_timeout_ms),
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

    /// Applies a block of payments in one phase. `None` stands for a foreign transaction.
    #[cfg(test)]
    pub fn apply_payments(&mut self, payments: impl IntoIterator<Item = Option<PaymentRecord>>) {
        let entries = payments.into_iter();
        self.apply_block(
            0,
            entries.map(|payment| payment.map_or(LogEntry::Foreign, LogEntry::Payment)),
        );
    }

    /// Applies the next block.
    pub fn apply_block(&mut self, timestamp_ms: u64, entries: impl IntoIterator<Item = LogEntry>) {
        self.height += 1;
        for payment in self.reservations.expire_reservations(timestamp_ms) {
            self.accounts[payment.payer as usize].reserved -= payment.amount;
        }
        for entry in entries {
            match entry {
                LogEntry::Payment(payment) => self.apply_payment(&payment, None, timestamp_ms),
                LogEntry::Reserve(payment, key) => {
                    self.apply_payment(&payment, Some(key), timestamp_ms)
                }
                LogEntry::Answer {
                    signer,
                    key,
                    accepts,
                } => self.apply_answer(signer, key, accepts, timestamp_ms),
                LogEntry::Foreign => self.foreign_count += 1,
            }
        }
        for (payment, verdict) in self.reservations.take_resolutions() {
            self.feeds.record_outcome(&payment, self.height, verdict);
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

    /// Only an instant payment has a `key`.
    fn apply_payment(&mut self, payment: &PaymentRecord, key: Option<[u8; 16]>, timestamp_ms: u64) {
        if payment.payer.max(payment.payee) as usize >= self.accounts.len() {
            return self.foreign_count += 1;
        }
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
        let verdict = match key {
            _ if payer.balance - payer.reserved < payment.amount => Verdict::InsufficientFunds,
            None => {
                self.move_funds(payment);
                Verdict::Settled
            }
            Some(key)
                if self
                    .reservations
                    .open_reservation(*payment, key, timestamp_ms) =>
            {
                payer.reserved += payment.amount;
                Verdict::Reserved
            }
            Some(_) => Verdict::MemberLimit,
        };
        self.payments.record_outcome(payment, self.height, verdict);
        self.feeds.record_outcome(payment, self.height, verdict);
    }

    fn apply_answer(&mut self, signer: u32, key: [u8; 16], accepts: bool, timestamp_ms: u64) {
        let verdict = if accepts {
            Verdict::Settled
        } else {
            Verdict::Declined
        };
        if let Some(payment) =
            self.reservations
                .answer_reservation(signer, key, verdict, timestamp_ms)
        {
            self.accounts[payment.payer as usize].reserved -= payment.amount;
            if accepts {
                self.move_funds(&payment);
            }
        }
    }

    fn move_funds(&mut self, payment: &PaymentRecord) {
        self.accounts[payment.payer as usize].balance -= payment.amount;
        self.accounts[payment.payee as usize].balance += payment.amount;
        for index in [payment.payer, payment.payee] {
            self.accounts[index as usize].changed_height = self.height;
        }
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
    fn only_a_timely_acceptance_by_the_payee_moves_reserved_funds() {
        let create_reserve = |serial: u8, amount| {
            let tag = PaymentTag {
                process: 0,
                class: PaymentClass::Funded,
                serial: serial.into(),
            };
            let payment = PaymentRecord {
                tag,
                payer: 0,
                payee: 1,
                amount,
                sequence: 0,
                fingerprint: 0,
            };
            LogEntry::Reserve(payment, [serial; 16])
        };
        let create_answer = |signer, serial, accepts| LogEntry::Answer {
            signer,
            key: [serial; 16],
            accepts,
        };
        let mut replayer = Replayer::new(2, 1, 100);
        let amounts = [1, 10, 100, 1_000, INITIAL_BALANCE];
        replayer.apply_block(
            0,
            (0..)
                .zip(amounts)
                .map(|(serial, amount)| create_reserve(serial, amount)),
        );
        assert_eq!(replayer.accounts[0].reserved, 1_111);
        let answers = [
            (1, 0, true),
            (1, 1, false),
            (1, 1, true),
            (0, 2, true),
            (1, 4, true),
        ];
        replayer.apply_block(
            100,
            answers.map(|(signer, serial, accepts)| create_answer(signer, serial, accepts)),
        );
        replayer.apply_block(101, [create_answer(1, 3, true)]);
        assert_eq!(
            (replayer.accounts[0].reserved, replayer.accounts[1].balance),
            (0, INITIAL_BALANCE + 1)
        );
    }

    #[test]
    fn block_times_out_the_reservations_in_the_lowest_100_000_slots() {
        let create_key = |serial: u32| u128::from(serial).to_le_bytes();
        let create_reserve = |serial, payer| {
            let tag = PaymentTag {
                process: 0,
                class: PaymentClass::Funded,
                serial,
            };
            let payment = PaymentRecord {
                tag,
                payer,
                payee: 3,
                amount: 1,
                sequence: 0,
                fingerprint: 0,
            };
            LogEntry::Reserve(payment, create_key(serial))
        };
        let create_acceptance = |serial| LogEntry::Answer {
            signer: 3,
            key: create_key(serial),
            accepts: true,
        };
        let list_reserved =
            |replayer: &Replayer| [0, 1, 2].map(|index| replayer.accounts[index].reserved);
        let mut replayer = Replayer::new(4, 2, 100);
        let reserves = (0..=100_000).map(|serial| create_reserve(serial, serial % 2));
        replayer.apply_block(0, reserves);
        // The newest reservation takes slot 0.
        replayer.apply_block(1, [create_acceptance(0), create_reserve(100_001, 2)]);
        replayer.apply_block(200, [create_acceptance(100_000)]);
        assert_eq!(list_reserved(&replayer), [1, 0, 0]);
        replayer.apply_block(201, []);
        assert_eq!(list_reserved(&replayer), [0, 0, 0]);
        assert_eq!(replayer.accounts[3].balance, INITIAL_BALANCE + 1);
    }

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
        let (mut replayer, payment_count) = (Replayer::new(2, 1, 0), MAX_BUCKET_COUNT as u32 + 1);
        replayer.apply_payments((0..payment_count).map(|index| create_payment(index, 1)));
        replayer.apply_payments([create_payment(1, 1), create_payment(1, 2)]);
        assert_eq!((replayer.repeated_count, replayer.foreign_count), (1, 1));
        assert!(!replayer.has_uncompared_copy);

        replayer.apply_payments([create_payment(0, 1)]);
        assert!(replayer.has_uncompared_copy);
        assert_eq!(
            replayer.accounts[1].balance,
            INITIAL_BALANCE + u64::from(payment_count)
        );
    }
}
