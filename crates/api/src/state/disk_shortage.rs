//! Whether the disk has room for payments.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Release},
};

use parking_lot::Mutex;
use vatrena_storage::DiskBudget;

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
        let Ok(space) = budget.measure_space() else {
            return;
        };
        self.usable_bytes.store(space.get_usable_bytes(), Release);
        // Clients read the message, so it has no full path.
        let other_volumes = budget
            .measure_other_volumes()
            .into_iter()
            .map(|(path, space)| {
                let name = path.file_name().unwrap_or_default();
                (format!("the volume of {}/", name.display()), space)
            });
        let mut volumes = std::iter::once(("the disk".to_owned(), space)).chain(other_volumes);
        let full_volume = volumes.find(|(_, space)| space.free_bytes < space.min_free_bytes);
        *self.reason.lock() = full_volume.map(|(name, space)| {
            format!(
                "{name} is nearly full: {} MiB are free, and min_free_disk_mib is {}",
                space.free_bytes >> 20,
                space.min_free_bytes >> 20
            )
        });
    }
}
