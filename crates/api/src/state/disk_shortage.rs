//! Whether the disk has room for payments.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Release},
};

use parking_lot::Mutex;
use vatrena_storage::{DiskBudget, DiskSpace};

/// Why the disk has no room for payments, if it has none.
pub(crate) struct DiskShortage {
    reason: Mutex<Option<String>>,
    usable_bytes: AtomicU64,
}

impl Default for DiskShortage {
    fn default() -> Self {
        Self {
            reason: Mutex::default(),
            usable_bytes: u64::MAX.into(),
        }
    }
}

impl DiskShortage {
    pub fn get_reason(&self) -> Option<String> {
        self.reason.lock().clone()
    }

    /// Returns the free space above `min_free_disk_mib`.
    pub fn get_usable_bytes(&self) -> u64 {
        self.usable_bytes.load(Acquire)
    }

    pub fn measure_free_space(&self, budget: &DiskBudget) {
        // The stores report a file system that fails.
        let Ok(DiskSpace {
            free_bytes,
            min_free_bytes,
            ..
        }) = budget.measure_space()
        else {
            return;
        };
        self.usable_bytes
            .store(free_bytes.saturating_sub(min_free_bytes), Release);
        *self.reason.lock() = (free_bytes < min_free_bytes).then(|| {
            format!(
                "the disk is nearly full: {} MiB are free, and min_free_disk_mib is {}",
                free_bytes >> 20,
                min_free_bytes >> 20
            )
        });
    }
}
