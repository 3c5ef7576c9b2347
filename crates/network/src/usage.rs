//! The traffic of a mesh by priority, readable from another thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::frame::PRIORITY_COUNT;
use crate::link_budget::{ClientUsage, LinkBudget};

/// Frame bytes since the meter was created. Each entry covers its priority and all lower ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct BulkUsage {
    pub sent_bytes: [u64; PRIORITY_COUNT],
    pub received_bytes: [u64; PRIORITY_COUNT],
    /// The traffic of the clients that share the mesh's [`LinkBudget`].
    pub client_bytes: ClientUsage,
}

/// Clones share their counters.
#[derive(Clone, Debug, Default)]
pub struct UsageMeter(Arc<Counters>);

#[derive(Debug, Default)]
struct Counters {
    sent_bytes: [AtomicU64; PRIORITY_COUNT],
    received_bytes: [AtomicU64; PRIORITY_COUNT],
    link_budget: LinkBudget,
}

impl UsageMeter {
    /// Returns a meter for a mesh that shares `link_budget` with clients.
    pub fn with_link_budget(link_budget: LinkBudget) -> Self {
        Self(Arc::new(Counters {
            link_budget,
            ..Counters::default()
        }))
    }

    pub fn get_link_budget(&self) -> &LinkBudget {
        &self.0.link_budget
    }

    pub fn get_usage(&self) -> BulkUsage {
        let load_counters = |counters: &[AtomicU64; PRIORITY_COUNT]| {
            include_lower_priorities(counters.each_ref().map(|counter| counter.load(Relaxed)))
        };
        BulkUsage {
            sent_bytes: load_counters(&self.0.sent_bytes),
            received_bytes: load_counters(&self.0.received_bytes),
            client_bytes: self.0.link_budget.get_client_usage(),
        }
    }

    pub(crate) fn record_sent_bytes(&self, byte_counts: [u64; PRIORITY_COUNT]) {
        add_to_counters(&self.0.sent_bytes, byte_counts);
    }

    pub(crate) fn record_received_bytes(&self, byte_counts: [u64; PRIORITY_COUNT]) {
        add_to_counters(&self.0.received_bytes, byte_counts);
    }
}

fn add_to_counters(counters: &[AtomicU64; PRIORITY_COUNT], byte_counts: [u64; PRIORITY_COUNT]) {
    for (counter, byte_count) in counters.iter().zip(byte_counts) {
        if byte_count > 0 {
            counter.fetch_add(byte_count, Relaxed);
        }
    }
}

/// Adds to each priority's count the counts of all lower priorities.
fn include_lower_priorities(counts: [u64; PRIORITY_COUNT]) -> [u64; PRIORITY_COUNT] {
    std::array::from_fn(|index| counts[index..].iter().sum())
}
