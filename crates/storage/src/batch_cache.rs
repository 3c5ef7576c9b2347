//! The decoded batches in memory: the recent ones, and older ones that execution or the receipts of resolutions need.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use vatrena_types::{Batch, Operation, SignedBatchHeader};

use crate::LanePosition;

/// Live readers follow within milliseconds, so older batches only occupy memory.
const MAX_RECENT_AGE: Duration = Duration::from_secs(3);
/// The capacity of the backlog, as a multiple of that for recent batches. Without it, a node whose execution lags
/// by two seconds reads every batch from its disk again, which may be slower than the ledger grows.
const BACKLOG_CAPACITY_FACTOR: usize = 8;
/// A batch that no block has ordered by then may never be executed.
const MAX_UNORDERED_AGE: Duration = Duration::from_secs(60);
/// The receipt of a resolution contains its `Reserve`, so feeds read such a batch again until its payments have timed
/// out. From the disk, each resolution costs a whole batch, and one late creditor would slow down every feed.
const MAX_RESERVE_AGE: Duration = Duration::from_secs(10);
/// The capacity for executed batches with a `Reserve`, as a multiple of that for recent batches.
const RESERVE_CAPACITY_FACTOR: usize = 4;

struct CacheEntry {
    batch: Arc<Batch>,
    is_ordered: bool,
}

#[derive(Clone, Copy)]
struct Insertion {
    position: LanePosition,
    inserted_at: Instant,
    size_bytes: usize,
    has_reserve: bool,
}

/// Of two forks at one position it keeps the first. The methods that evict batches return them, so that the
/// caller can free them outside of its lock.
#[derive(Default)]
pub(crate) struct BatchCache {
    entries: HashMap<LanePosition, CacheEntry>,
    /// Oldest first.
    recent: VecDeque<Insertion>,
    recent_bytes: usize,
    capacity_bytes: usize,
    /// The batches that are no longer recent, and not executed. Once it is full it keeps the oldest, which
    /// execution needs first.
    backlog: Vec<Insertion>,
    backlog_bytes: usize,
    /// The executed batches with a `Reserve` that are no longer recent, in the order of their arrival here.
    reserves: VecDeque<Insertion>,
    reserve_bytes: usize,
    /// By lane. Empty until execution has read a block.
    executed_heights: Vec<u64>,
}

impl BatchCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            ..Self::default()
        }
    }

    pub fn get_batch(&self, position: LanePosition) -> Option<Arc<Batch>> {
        Some(self.entries.get(&position)?.batch.clone())
    }

    pub fn get_ordered(&self, position: LanePosition) -> Option<Arc<Batch>> {
        let entry = self.entries.get(&position)?;
        entry.is_ordered.then(|| entry.batch.clone())
    }

    pub fn mark_ordered(&mut self, signed: &SignedBatchHeader) {
        let position = (signed.header.lane, signed.header.height);
        if let Some(entry) = self.entries.get_mut(&position) {
            entry.is_ordered = entry.batch.get_signed_header() == signed;
        }
    }

    pub fn insert_batch(&mut self, batch: Arc<Batch>, now: Instant) -> Vec<Arc<Batch>> {
        let position = (batch.get_id().lane, batch.get_id().height);
        self.entries.entry(position).or_insert_with(|| {
            let size_bytes = batch.get_memory_bytes();
            self.recent_bytes += size_bytes;
            self.recent.push_back(Insertion {
                position,
                inserted_at: now,
                size_bytes,
                has_reserve: (batch.get_transactions().iter()).any(|transaction| {
                    matches!(transaction.get_body().operation, Operation::Reserve { .. })
                }),
            });
            CacheEntry {
                batch,
                is_ordered: false,
            }
        });
        let mut evicted = Vec::new();
        while let Some(oldest) = self.recent.pop_front_if(|oldest| {
            self.recent_bytes > self.capacity_bytes || now - oldest.inserted_at > MAX_RECENT_AGE
        }) {
            self.recent_bytes -= oldest.size_bytes;
            if awaits_execution(&self.executed_heights, oldest.position)
                && self.backlog_bytes + oldest.size_bytes
                    <= BACKLOG_CAPACITY_FACTOR * self.capacity_bytes
            {
                self.backlog_bytes += oldest.size_bytes;
                self.backlog.push(oldest);
            } else {
                evicted.extend(self.release_batch(oldest));
            }
        }
        self.evict_reserves(now, &mut evicted);
        evicted
    }

    /// Evicts and returns a batch that has left `recent` and `backlog`, unless it belongs in `reserves`.
    fn release_batch(&mut self, insertion: Insertion) -> Option<Arc<Batch>> {
        if insertion.has_reserve && !awaits_execution(&self.executed_heights, insertion.position) {
            self.reserve_bytes += insertion.size_bytes;
            self.reserves.push_back(insertion);
            return None;
        }
        Some(self.entries.remove(&insertion.position)?.batch)
    }

    fn evict_reserves(&mut self, now: Instant, evicted: &mut Vec<Arc<Batch>>) {
        while let Some(oldest) = self.reserves.pop_front_if(|oldest| {
            self.reserve_bytes > RESERVE_CAPACITY_FACTOR * self.capacity_bytes
                || now - oldest.inserted_at > MAX_RESERVE_AGE
        }) {
            self.reserve_bytes -= oldest.size_bytes;
            evicted.extend((self.entries.remove(&oldest.position)).map(|entry| entry.batch));
        }
    }

    /// Evicts the batches of the backlog up to `lane_heights`.
    pub fn release_executed(&mut self, lane_heights: Vec<u64>, now: Instant) -> Vec<Arc<Batch>> {
        self.executed_heights = lane_heights;
        let mut evicted = Vec::new();
        for insertion in std::mem::take(&mut self.backlog) {
            let is_needed = awaits_execution(&self.executed_heights, insertion.position)
                && (now - insertion.inserted_at <= MAX_UNORDERED_AGE
                    || self.entries[&insertion.position].is_ordered);
            if is_needed {
                self.backlog.push(insertion);
            } else {
                self.backlog_bytes -= insertion.size_bytes;
                evicted.extend(self.release_batch(insertion));
            }
        }
        self.evict_reserves(now, &mut evicted);
        evicted
    }

    pub fn retain_batches(&mut self, is_valid: impl Fn(LanePosition) -> bool) {
        self.entries.retain(|&position, _| is_valid(position));
        self.recent.retain(|insertion| is_valid(insertion.position));
        self.backlog
            .retain(|insertion| is_valid(insertion.position));
        self.reserves
            .retain(|insertion| is_valid(insertion.position));
        let get_size_bytes = |insertion: &Insertion| insertion.size_bytes;
        self.recent_bytes = self.recent.iter().map(get_size_bytes).sum();
        self.backlog_bytes = self.backlog.iter().map(get_size_bytes).sum();
        self.reserve_bytes = self.reserves.iter().map(get_size_bytes).sum();
    }
}

fn awaits_execution(executed_heights: &[u64], (lane, height): LanePosition) -> bool {
    (executed_heights.get(usize::from(lane))).is_some_and(|&executed| height > executed)
}

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Digest, PaymentDetails, Transaction, TransactionBody, ValidatorIndex,
        testing::{TestNetwork, derive_key, get_euro, parse_account},
    };

    use super::*;

    /// Has space for two recent batches, and is offered those at heights 1 to 30.
    fn fill_cache(executed_height: Option<u64>, now: Instant) -> BatchCache {
        let network = TestNetwork::new(1);
        let seal_batch = |height| {
            let payments = vec![network.sign_payment("alice", height, "bob", 1)];
            Batch::seal_transactions(&network.signers[0], height, Digest::ZERO, payments)
        };
        let mut cache = BatchCache::new(2 * seal_batch(1).get_memory_bytes());
        cache.release_executed(executed_height.into_iter().collect(), now);
        for batch in (1..=30).map(seal_batch) {
            let signed = *batch.get_signed_header();
            cache.insert_batch(Arc::new(batch), now);
            if signed.header.height <= 12 {
                cache.mark_ordered(&signed);
            }
        }
        cache
    }

    fn list_heights(cache: &BatchCache) -> Vec<u64> {
        let is_cached = |&height: &u64| cache.get_batch((ValidatorIndex(0), height)).is_some();
        (1..=30).filter(is_cached).collect()
    }

    #[test]
    fn only_recent_batches_stay_unless_execution_lags() {
        for executed_height in [None, Some(30)] {
            let cache = fill_cache(executed_height, Instant::now());
            assert_eq!(list_heights(&cache), [29, 30]);
        }
    }

    #[test]
    fn executed_batches_with_a_reserve_stay_within_their_capacity_and_age() {
        let (network, now) = (TestNetwork::new(1), Instant::now());
        let seal_batch = |height| {
            let operation = Operation::Reserve {
                payee: parse_account("bob"),
                currency: get_euro(),
                amount: 1,
                accepted_at_ms: None,
            };
            let body = TransactionBody {
                operation,
                ..*network.sign_payment("alice", height, "bob", 1).get_body()
            };
            let details = PaymentDetails {
                reference: Some("reference".parse().unwrap()),
                ..PaymentDetails::default()
            };
            let reserve =
                Transaction::sign_with_details(body, Some(&details), &[], &derive_key("alice"));
            let payments = vec![reserve.unwrap()];
            Batch::seal_transactions(&network.signers[0], height, Digest::ZERO, payments)
        };
        let mut cache = BatchCache::new(2 * seal_batch(1).get_memory_bytes());
        cache.release_executed(vec![25], now);
        for batch in (1..=30).map(seal_batch) {
            cache.insert_batch(Arc::new(batch), now);
        }
        assert_eq!(list_heights(&cache), Vec::from_iter(18..=30));
        cache.release_executed(vec![30], now);
        assert_eq!(list_heights(&cache), Vec::from_iter(21..=30));
        cache.release_executed(vec![30], now + 2 * MAX_RESERVE_AGE);
        assert_eq!(
            (list_heights(&cache), cache.reserve_bytes),
            (vec![29, 30], 0)
        );
    }

    #[test]
    fn backlog_keeps_the_next_batches_of_execution_within_its_capacity() {
        let now = Instant::now();
        let mut cache = fill_cache(Some(3), now);
        let append_recent = |heights| Vec::from_iter(Iterator::chain(heights, [29, 30]));
        assert_eq!(list_heights(&cache), append_recent(4..=19));
        assert_eq!(cache.release_executed(vec![10], now).len(), 7);
        assert_eq!(list_heights(&cache), append_recent(11..=19));
        cache.release_executed(vec![10], now + 2 * MAX_UNORDERED_AGE);
        assert_eq!(list_heights(&cache), append_recent(11..=12));
        cache.retain_batches(|(_, height)| height <= 11);
        assert_eq!(list_heights(&cache), [11]);
        cache.release_executed(vec![11], now);
        assert_eq!((cache.recent_bytes, cache.backlog_bytes), (0, 0));
    }
}
