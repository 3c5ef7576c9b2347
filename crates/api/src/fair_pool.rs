//! A fixed number of leases, such as connections, shared so that no holder can exclude another.
//!
//! While leases are free, anyone gets one. A full pool takes one from its largest holder instead of
//! refusing a smaller one, which converges to max-min fairness without any limit per holder.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// An eviction considers about this many evenly spaced leases, so its cost is independent of the
/// capacity. A holder of a large share is among them.
const SAMPLE_SIZE: usize = 256;
const LEVEL_COUNT: usize = 3;

/// Keys from the coarsest level to the finest, such as member, credential and connection.
pub(crate) type Holder = [u64; LEVEL_COUNT];

pub(crate) struct FairPool {
    capacity: usize,
    /// A lease that was inactive for this long yields to any holder.
    idle_timeout: Duration,
    origin: Instant,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    entries: Vec<Arc<Entry>>,
    /// The number of leases per level and key.
    counts: HashMap<(usize, u64), usize>,
}

struct Entry {
    holder: Holder,
    /// The index in `PoolState::entries`, until the eviction. Accessed under the pool's lock.
    index: AtomicUsize,
    active_at_ms: AtomicU64,
    eviction: SetOnce<()>,
}

impl PoolState {
    fn get_counts(&self, holder: &Holder) -> [usize; LEVEL_COUNT] {
        std::array::from_fn(|level| *self.counts.get(&(level, holder[level])).unwrap_or(&0))
    }

    fn remove_entry(&mut self, entry: &Entry) {
        let index = entry.index.load(Relaxed);
        self.entries.swap_remove(index);
        if let Some(moved) = self.entries.get(index) {
            moved.index.store(index, Relaxed);
        }
        for key in entry.holder.into_iter().enumerate() {
            let count = self.counts.get_mut(&key).expect("an entry is counted");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&key);
            }
        }
    }

    /// Returns the least recently active lease of the largest holder in a sample.
    fn select_victim(&self) -> Option<Arc<Entry>> {
        let step = self.entries.len().div_ceil(SAMPLE_SIZE).max(1);
        let sample = self.entries.iter().skip(rand::random_range(0..step));
        let rank_entry = |entry: &&Arc<Entry>| {
            let active_at_ms = entry.active_at_ms.load(Relaxed);
            (self.get_counts(&entry.holder), u64::MAX - active_at_ms)
        };
        sample.step_by(step).max_by_key(rank_entry).cloned()
    }

    /// Whether moving a lease from `victim` to `requester` makes their shares more equal.
    fn is_transfer_fair(&self, victim: &Holder, requester: &Holder) -> bool {
        let level = (0..LEVEL_COUNT).find(|&level| victim[level] != requester[level]);
        level.is_some_and(|level| {
            self.get_counts(victim)[level] > self.get_counts(requester)[level] + 1
        })
    }
}

impl FairPool {
    pub fn new(capacity: usize, idle_timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            idle_timeout,
            origin: Instant::now(),
            state: Mutex::default(),
        })
    }

    pub fn get_lease_count(&self) -> usize {
        self.state.lock().entries.len()
    }

    /// Returns `None` if the pool is full of active leases and `holder` has its fair share.
    pub fn acquire_lease(self: &Arc<Self>, holder: Holder) -> Option<Lease> {
        let now_ms = self.get_time_ms();
        let mut state = self.state.lock();
        if state.entries.len() >= self.capacity {
            let victim = state.select_victim()?;
            let idle_ms = now_ms.saturating_sub(victim.active_at_ms.load(Relaxed));
            if Duration::from_millis(idle_ms) < self.idle_timeout
                && !state.is_transfer_fair(&victim.holder, &holder)
            {
                return None;
            }
            state.remove_entry(&victim);
            _ = victim.eviction.set(());
        }
        let entry = Arc::new(Entry {
            holder,
            index: state.entries.len().into(),
            active_at_ms: now_ms.into(),
            eviction: SetOnce::new(),
        });
        state.entries.push(entry.clone());
        for key in holder.into_iter().enumerate() {
            *state.counts.entry(key).or_default() += 1;
        }
        Some(Lease {
            pool: self.clone(),
            entry,
        })
    }

    fn get_time_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

/// Its owner must release the resource once the lease is evicted.
pub(crate) struct Lease {
    pool: Arc<FairPool>,
    entry: Arc<Entry>,
}

impl Lease {
    pub fn record_activity(&self) {
        let now_ms = self.pool.get_time_ms();
        self.entry.active_at_ms.store(now_ms, Relaxed);
    }

    pub fn is_evicted(&self) -> bool {
        self.entry.eviction.initialized()
    }

    pub async fn wait_for_eviction(&self) {
        self.entry.eviction.wait().await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        if !self.is_evicted() {
            state.remove_entry(&self.entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(pool: &Arc<FairPool>, holder: Holder) -> Vec<Lease> {
        std::iter::from_fn(|| pool.acquire_lease(holder)).collect()
    }

    fn count_held(leases: &[Lease]) -> usize {
        leases.iter().filter(|lease| !lease.is_evicted()).count()
    }

    #[test]
    fn shares_become_equal_at_each_level() {
        let pool = FairPool::new(120, Duration::MAX);
        let first_credential = acquire_all(&pool, [1, 1, 1]);
        assert_eq!(count_held(&first_credential), 120);
        let other_member = acquire_all(&pool, [2, 2, 2]);
        assert_eq!(count_held(&other_member), 60);
        // Further credentials of a member take nothing from the other member.
        let second_credential = acquire_all(&pool, [2, 3, 3]);
        assert!(count_held(&first_credential) >= 59);
        assert!(count_held(&second_credential) + count_held(&other_member) <= 61);
        drop((first_credential, other_member, second_credential));
        assert_eq!(pool.get_lease_count(), 0);
        assert!(pool.state.lock().counts.is_empty());
    }

    #[test]
    fn an_idle_lease_yields_to_its_own_holder() {
        let pool = FairPool::new(2, Duration::ZERO);
        let [active, idle] = [(); 2].map(|()| pool.acquire_lease([1; 3]).unwrap());
        active.entry.active_at_ms.store(u64::MAX, Relaxed);
        assert!(pool.acquire_lease([1; 3]).is_some());
        assert!(idle.is_evicted() && !active.is_evicted());
    }
}
