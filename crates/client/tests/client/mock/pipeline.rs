//! The time that the mock network takes to commit a transaction: none, unless blocks are scheduled.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, interval, sleep},
};
use vatrena_client::{
    NodeIndex,
    proto::{Commit, ReadLogRequest},
};
use vatrena_types::Transaction;

use super::ledger::MockLedger;

pub const SETTLEMENT_DELAY: Duration = Duration::from_millis(15);
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);
/// Sealing and storage at a quorum.
const DISSEMINATION_DELAY_MS: Range<u64> = 50..110;
const MAX_ADMISSION_DELAY: Duration = Duration::from_millis(800);
const FINALITY_DELAY: Duration = Duration::from_millis(25);

type PendingLanes = BTreeMap<NodeIndex, (Vec<Transaction>, Vec<oneshot::Sender<Commit>>)>;

pub struct Pipeline {
    ledger: Arc<Mutex<MockLedger>>,
    /// `None` while every transaction is committed at once, in a block of its own.
    pending_lanes: Mutex<Option<PendingLanes>>,
    paused_until: Mutex<Instant>,
    /// The time that each transaction occupies the network, and when the admitted ones are done.
    capacity: Mutex<(Duration, Instant)>,
    /// The sequences of all transactions that any validator has received.
    pub received_sequences: Mutex<HashSet<u64>>,
    pub refused_read_count: AtomicUsize,
    pub head_count: AtomicUsize,
    pub unanswered_read_count: AtomicUsize,
    /// With the validator that received each.
    pub log_requests: Mutex<Vec<(NodeIndex, ReadLogRequest)>>,
}

impl Pipeline {
    pub fn new(ledger: Arc<Mutex<MockLedger>>) -> Self {
        Self {
            ledger,
            pending_lanes: Mutex::default(),
            paused_until: Mutex::new(Instant::now()),
            capacity: Mutex::new((Duration::ZERO, Instant::now())),
            received_sequences: Mutex::default(),
            refused_read_count: AtomicUsize::new(0),
            head_count: AtomicUsize::new(0),
            unanswered_read_count: AtomicUsize::new(0),
            log_requests: Mutex::default(),
        }
    }

    /// From now on, a commit takes 75 to 160 ms.
    pub fn schedule_blocks(self: &Arc<Self>) {
        *self.pending_lanes.lock() = Some(PendingLanes::new());
        let pipeline = self.clone();
        tokio::spawn(async move {
            let mut ticks = interval(BLOCK_INTERVAL);
            loop {
                if ticks.tick().await >= *pipeline.paused_until.lock() {
                    pipeline.append_pending_block();
                }
            }
        });
    }

    /// Finalizes nothing for `duration`, as in a view change.
    pub fn pause_blocks(&self, duration: Duration) {
        *self.paused_until.lock() = Instant::now() + duration;
    }

    pub fn limit_rate(&self, transactions_per_second: u32) {
        self.capacity.lock().0 = Duration::from_secs(1) / transactions_per_second;
    }

    /// Returns when a new transaction leaves the admission queue, or `None` if that queue is full.
    pub fn admit_transaction(&self) -> Option<Instant> {
        let (now, (service_time, idle_at)) = (Instant::now(), &mut *self.capacity.lock());
        (*idle_at < now + MAX_ADMISSION_DELAY).then(|| {
            *idle_at = now.max(*idle_at) + *service_time;
            *idle_at
        })
    }

    pub async fn commit_transaction(&self, lane: NodeIndex, transaction: Transaction) -> Commit {
        if self.pending_lanes.lock().is_none() {
            return self.ledger.lock().append_transaction(lane, transaction);
        }
        let spread_ms = u64::from(transaction.get_id().0[0])
            * (DISSEMINATION_DELAY_MS.end - DISSEMINATION_DELAY_MS.start)
            / 256;
        sleep(Duration::from_millis(
            DISSEMINATION_DELAY_MS.start + spread_ms,
        ))
        .await;
        let (sender, receiver) = oneshot::channel();
        if let Some(lanes) = &mut *self.pending_lanes.lock() {
            let (transactions, senders) = lanes.entry(lane).or_default();
            transactions.push(transaction);
            senders.push(sender);
        }
        let commit = receiver.await.expect("the pipeline outlives its callers");
        sleep(FINALITY_DELAY).await;
        commit
    }

    fn append_pending_block(&self) {
        let lanes = self
            .pending_lanes
            .lock()
            .replace(PendingLanes::new())
            .unwrap_or_default();
        if lanes.is_empty() {
            return;
        }
        let (transactions, senders): (_, Vec<_>) = lanes
            .into_iter()
            .map(|(lane, (transactions, senders))| ((lane, transactions), senders))
            .unzip();
        let commits = self.ledger.lock().append_block(transactions);
        for (sender, commit) in senders
            .into_iter()
            .flatten()
            .zip(commits.into_values().flatten())
        {
            _ = sender.send(commit);
        }
    }
}
