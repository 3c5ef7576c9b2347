//! The ingress thread: verifies the signatures of admitted transactions and seals them into batches.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use vatrena_client::proto::{Refusal, RefusalCause};
use vatrena_runtime::stages::Stage;
use vatrena_types::{Batch, Transaction, TransactionError, find_invalid_signatures};

use crate::{
    ApiState,
    admission::{
        AdmissionController, refuse_as_overloaded, refuse_as_unavailable, refuse_permanently,
    },
    own_lane::{AppendError, TARGET_BATCH_BYTES},
    session::{Deliveries, Ticket},
};

/// The thread is woken before the sealing time once this many transactions wait, so that little
/// verification remains to be done then. Larger groups are cheaper per signature, but more often
/// contain an invalid one.
const VERIFICATION_GROUP_SIZE: usize = 128;
const MAX_VERIFICATION_THREADS: usize = 3;
/// About 100 ms of verification, and a bound in bytes for large transactions.
const MAX_QUEUED_TRANSACTIONS: usize = 16_384;
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// How often an idle thread renews the admission limits.
const IDLE_WAKE_INTERVAL: Duration = Duration::from_millis(50);

/// Admitted transactions whose signatures are not verified yet.
#[derive(Default)]
pub(crate) struct IngressQueue {
    state: Mutex<QueueState>,
    wake_condition: Condvar,
    is_congested: AtomicBool,
}

#[derive(Default)]
struct QueueState {
    entries: Vec<(Transaction, Ticket)>,
    size_bytes: usize,
    first_admitted_at: Option<Instant>,
    /// The sealing time has passed, so the next transaction is sealed at once.
    is_idle: bool,
}

impl QueueState {
    fn has_full_group(&self) -> bool {
        self.entries.len() >= VERIFICATION_GROUP_SIZE || self.size_bytes >= TARGET_BATCH_BYTES
    }
}

impl IngressQueue {
    /// Whether the queue is over half full.
    pub fn is_congested(&self) -> bool {
        self.is_congested.load(Relaxed)
    }

    pub fn push_transaction(
        &self,
        transaction: Transaction,
        ticket: Ticket,
    ) -> Result<(), Refusal> {
        let mut state = self.state.lock();
        let (count, size_bytes) = (state.entries.len(), state.size_bytes);
        if count >= MAX_QUEUED_TRANSACTIONS || size_bytes >= MAX_QUEUED_BYTES {
            return Err(refuse_as_overloaded(format!(
                "{count} transactions of {size_bytes} bytes wait for signature verification"
            )));
        }
        if count >= MAX_QUEUED_TRANSACTIONS / 2 || size_bytes >= MAX_QUEUED_BYTES / 2 {
            self.is_congested.store(true, Relaxed);
        }
        state.size_bytes += transaction.get_bytes().len();
        state.first_admitted_at.get_or_insert_with(Instant::now);
        state.entries.push((transaction, ticket));
        let should_wake = std::mem::take(&mut state.is_idle) || state.has_full_group();
        drop(state);
        if should_wake {
            self.wake_condition.notify_one();
        }
        Ok(())
    }

    /// Waits for a full group or for `seal_at`. If that has passed with nothing to seal, waits for
    /// the first transaction. Then swaps the queue's entries with the empty `entries`, and
    /// returns when the first was admitted.
    fn take_entries(
        &self,
        entries: &mut Vec<(Transaction, Ticket)>,
        seal_at: Instant,
        has_open_batch: bool,
    ) -> Option<Instant> {
        let mut state = self.state.lock();
        self.wake_condition
            .wait_while_until(&mut state, |state| !state.has_full_group(), seal_at);
        if state.entries.is_empty() && !has_open_batch {
            state.is_idle = true;
            self.wake_condition.wait_for(&mut state, IDLE_WAKE_INTERVAL);
            state.is_idle = false;
        }
        std::mem::swap(&mut state.entries, entries);
        state.size_bytes = 0;
        self.is_congested.store(false, Relaxed);
        state.first_admitted_at.take()
    }
}

/// The verified transactions of the next batch.
struct Sealer<'a> {
    api: &'a ApiState,
    deliveries: Deliveries<'a>,
    transactions: Vec<Transaction>,
    tickets: Vec<Ticket>,
    size_bytes: usize,
    seal_at: Instant,
    first_admitted_at: Option<Instant>,
}

pub(crate) fn run_ingress_thread(api: &ApiState) -> Result<()> {
    let mut sealer = Sealer {
        api,
        deliveries: Deliveries::new(api),
        transactions: Vec::new(),
        tickets: Vec::new(),
        size_bytes: 0,
        seal_at: Instant::now(),
        first_admitted_at: None,
    };
    let mut entries = Vec::new();
    let mut admission_controller = AdmissionController::new(Instant::now());
    while !api.context.supervisor.is_stopping() {
        admission_controller.renew_limits(api, Instant::now());
        let admitted_at = api.ingress_queue.take_entries(
            &mut entries,
            sealer.seal_at,
            !sealer.transactions.is_empty(),
        );
        sealer.first_admitted_at = sealer.first_admitted_at.or(admitted_at);
        let is_due = Instant::now() >= sealer.seal_at;
        let invalid_indexes = find_invalid_entries(&entries);
        for (index, (transaction, ticket)) in entries.drain(..).enumerate() {
            match invalid_indexes.binary_search(&index) {
                Ok(_) => sealer.refuse_signature(ticket),
                Err(_) => sealer.add_transaction(transaction, ticket),
            }
        }
        if is_due && !sealer.transactions.is_empty() {
            sealer.seal_batch();
        }
        sealer.deliveries.flush_answers();
    }
    Ok(())
}

/// Returns the ascending indexes of the invalid signatures. Several groups accumulate only when one
/// thread cannot keep up, and are then verified in parallel.
fn find_invalid_entries(entries: &[(Transaction, Ticket)]) -> Vec<usize> {
    let checks: Vec<_> = entries
        .iter()
        .map(|(transaction, _)| transaction.get_signature_check())
        .collect();
    let group_count = (checks.len() / VERIFICATION_GROUP_SIZE).max(1);
    let thread_count = group_count.min(MAX_VERIFICATION_THREADS);
    let verify_share = &|thread_index: usize| {
        let mut invalid_indexes = Vec::new();
        for group_index in (thread_index..group_count).step_by(thread_count) {
            let [start, end] =
                [group_index, group_index + 1].map(|index| index * checks.len() / group_count);
            invalid_indexes.extend(
                find_invalid_signatures(&checks[start..end])
                    .iter()
                    .map(|index| start + index),
            );
        }
        invalid_indexes
    };
    let mut invalid_indexes = std::thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count)
            .map(|index| scope.spawn(move || verify_share(index)))
            .collect();
        let mut invalid_indexes = verify_share(0);
        invalid_indexes.extend(
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("verification does not panic")),
        );
        invalid_indexes
    });
    invalid_indexes.sort_unstable();
    invalid_indexes
}

impl Sealer<'_> {
    fn refuse_signature(&mut self, ticket: Ticket) {
        let refusal = refuse_permanently(
            RefusalCause::InvalidSignature,
            TransactionError::InvalidSignature,
        );
        self.deliveries.add_refusals([ticket], &refusal);
    }

    fn add_transaction(&mut self, transaction: Transaction, ticket: Ticket) {
        self.size_bytes += Batch::get_encoded_length(&transaction);
        self.transactions.push(transaction);
        self.tickets.push(ticket);
        if self.size_bytes >= TARGET_BATCH_BYTES {
            self.seal_batch();
        }
    }

    fn seal_batch(&mut self) {
        let context = &self.api.context;
        self.seal_at = Instant::now() + context.config.batch_interval;
        if let Some(admitted_at) = self.first_admitted_at.take() {
            context
                .stages
                .record_latency(Stage::Sealing, admitted_at.elapsed());
        }
        self.size_bytes = 0;
        let count = self.tickets.len();
        let transactions = std::mem::replace(&mut self.transactions, Vec::with_capacity(count));
        let tickets = std::mem::replace(&mut self.tickets, Vec::with_capacity(count));
        match self
            .api
            .sealed_batches
            .append_batch(&context.own_lane, transactions, tickets)
        {
            Ok(()) => {}
            Err((error @ AppendError::NotReady, tickets)) => self
                .deliveries
                .add_refusals(tickets, &refuse_as_unavailable(error)),
            Err((error @ (AppendError::LaneFull | AppendError::QueueFull), tickets)) => self
                .deliveries
                .add_refusals(tickets, &refuse_as_overloaded(error)),
        }
    }
}

const _: () =
    assert!(TARGET_BATCH_BYTES + 2 * vatrena_types::MAX_TRANSACTION_BYTES <= Batch::MAX_BODY_BYTES);

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vatrena_types::testing::{TestNetwork, derive_key};

    use super::*;
    use crate::session::Session;

    #[test]
    fn isolates_invalid_signatures_in_any_number_of_groups() {
        let valid = TestNetwork::new(1).sign_payment("alice", 1, "bob", 1);
        let invalid = Transaction::sign_body(*valid.get_body(), &[], &derive_key("bob")).unwrap();
        let session = Arc::new(Session::new(0, Arc::default(), Arc::default()));
        for count in [0, 1, 127, 257, 1_000] {
            let is_invalid = |index: &usize| index.is_multiple_of(101) || index + 1 == count;
            let create_entry = |index| {
                let transaction = if is_invalid(&index) { &invalid } else { &valid };
                (transaction.clone(), Ticket::new(session.clone(), 0, 1))
            };
            let entries: Vec<_> = (0..count).map(create_entry).collect();
            assert_eq!(
                find_invalid_entries(&entries),
                (0..count).filter(is_invalid).collect::<Vec<_>>()
            );
        }
    }
}
