//! The queue between the shards and the ingress thread, which also decides when a batch is due.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex, MutexGuard};
use vatrena_proto::Refusal;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_types::Transaction;

use crate::{own_lane::TARGET_BATCH_BYTES, refusals::refuse_as_overloaded, state::session::Ticket};

/// The thread is woken before the sealing time once this many transactions wait, so that little
/// verification remains to be done then. Larger groups are cheaper per signature, but more often
/// contain an invalid one.
pub(crate) const VERIFICATION_GROUP_SIZE: usize = 128;
/// About 100 ms of verification, and a bound in bytes for large transactions.
const MAX_QUEUED_TRANSACTIONS: usize = 16_384;
const MAX_QUEUED_BYTES: usize = 32 << 20;

pub(crate) type Entry = (Transaction, Ticket);

/// Admitted transactions whose signatures are not verified yet.
pub(crate) struct IngressQueue {
    max_total_wait: Duration,
    state: Mutex<QueueState>,
    wake_condition: Condvar,
    /// The bits of an `f32`.
    fill: AtomicU32,
}

#[derive(Default)]
struct QueueState {
    entries: Vec<Entry>,
    size_bytes: usize,
    first_admitted_at: Option<Instant>,
    /// The sealing time has passed, so the next transaction is sealed at once.
    is_idle: bool,
    /// Covers the transactions since the last seal, including those that have left the queue.
    wait: TotalWait,
}

/// The sum of the times for which some transactions have waited, as of the latest one's arrival.
#[derive(Default)]
struct TotalWait {
    total: Duration,
    transaction_count: u32,
    last_arrival: Option<Instant>,
}

impl TotalWait {
    fn add_arrival(&mut self, now: Instant) {
        let elapsed = now - self.last_arrival.replace(now).unwrap_or(now);
        self.total += elapsed * self.transaction_count;
        self.transaction_count += 1;
    }
}

/// What the ingress thread takes from the queue.
pub(crate) struct Intake {
    pub first_admitted_at: Option<Instant>,
    pub is_sealing_due: bool,
}

impl IngressQueue {
    pub fn new(max_total_wait: Duration) -> Self {
        Self {
            max_total_wait,
            state: Mutex::default(),
            wake_condition: Condvar::new(),
            fill: AtomicU32::default(),
        }
    }

    /// Returns the used fraction of the queue.
    pub fn get_fill(&self) -> f32 {
        f32::from_bits(self.fill.load(Relaxed))
    }

    fn has_work(&self, state: &QueueState) -> bool {
        state.entries.len() >= VERIFICATION_GROUP_SIZE
            || state.size_bytes >= TARGET_BATCH_BYTES
            || state.wait.total >= self.max_total_wait
    }

    pub fn push_transaction(
        &self,
        transaction: Transaction,
        ticket: Ticket,
    ) -> Result<(), Refusal> {
        let state = self.state.lock();
        let (count, size_bytes) = (state.entries.len(), state.size_bytes);
        let fill = (count as f32 / MAX_QUEUED_TRANSACTIONS as f32)
            .max(size_bytes as f32 / MAX_QUEUED_BYTES as f32);
        if fill >= 1.0 && !ticket.is_exempt {
            return Err(refuse_as_overloaded(format!(
                "{count} transactions of {size_bytes} bytes wait for signature verification"
            )));
        }
        self.fill.store(fill.to_bits(), Relaxed);
        self.append_entry(state, (transaction, ticket));
        Ok(())
    }

    /// Takes back a transaction that has passed the queue. Its ticket still bounds its memory.
    pub fn requeue_transaction(&self, transaction: Transaction, ticket: Ticket) {
        self.append_entry(self.state.lock(), (transaction, ticket));
    }

    fn append_entry(&self, mut state: MutexGuard<'_, QueueState>, (transaction, ticket): Entry) {
        let now = Instant::now();
        state.size_bytes += transaction.get_bytes().len();
        state.first_admitted_at.get_or_insert(now);
        state.wait.add_arrival(now);
        state.wait.total += crate::shard::get_pause_delay();
        state.entries.push((transaction, ticket));
        let should_wake = std::mem::take(&mut state.is_idle) || self.has_work(&state);
        drop(state);
        if should_wake {
            self.wake_condition.notify_one();
        }
    }

    /// Waits for a full group, for the total wait or for `seal_at`. If that has passed with nothing
    /// to seal, waits for the first transaction. Then swaps the queue's entries with the empty `entries`.
    pub fn take_entries(
        &self,
        entries: &mut Vec<Entry>,
        seal_at: Instant,
        has_open_batch: bool,
    ) -> Intake {
        let mut state = self.state.lock();
        self.wake_condition
            .wait_while_until(&mut state, |state| !self.has_work(state), seal_at);
        if state.entries.is_empty() && !has_open_batch {
            state.is_idle = true;
            self.wake_condition
                .wait_for(&mut state, STOP_CHECK_INTERVAL);
            state.is_idle = false;
        }
        std::mem::swap(&mut state.entries, entries);
        state.size_bytes = 0;
        self.fill.store(0f32.to_bits(), Relaxed);
        let is_sealing_due = state.wait.total >= self.max_total_wait || Instant::now() >= seal_at;
        if is_sealing_due {
            state.wait = TotalWait::default();
        }
        Intake {
            first_admitted_at: state.first_admitted_at.take(),
            is_sealing_due,
        }
    }

    /// Swaps the queue's entries with the empty `entries`, without waiting, for a batch that is about to be sealed.
    pub fn take_late_entries(&self, entries: &mut Vec<Entry>) {
        let mut state = self.state.lock();
        if state.entries.len() < VERIFICATION_GROUP_SIZE {
            *entries = std::mem::take(&mut *state).entries;
            self.fill.store(0f32.to_bits(), Relaxed);
        }
    }

    /// Restarts the total wait after a batch was sealed for its size.
    pub fn reset_wait(&self) {
        self.state.lock().wait = TotalWait::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_wait_sums_the_wait_of_each_transaction() {
        let (mut wait, origin) = (TotalWait::default(), Instant::now());
        for time_ms in [0, 3, 4, 10] {
            wait.add_arrival(origin + Duration::from_millis(time_ms));
        }
        assert_eq!(wait.total, Duration::from_millis(10 + 7 + 6));
    }
}
