//! The free space of the disk that holds the log.

use vatrena_api::compute_min_free_bytes;
use vatrena_storage::RepairPriority;

use crate::config::NodeDirectory;

/// The margin covers the rest of a requested block, and other writes.
const MAX_REPAIR_MARGIN_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    free_bytes: u64,
    /// Below this, the node refuses payments.
    min_free_bytes: u64,
}

impl DiskSpace {
    pub fn measure_disk(directory: &NodeDirectory, min_free_mib: Option<u64>) -> Option<Self> {
        let disk = rustix::fs::statvfs(directory.get_batches_directory()).ok()?;
        let [total_bytes, free_bytes] =
            [disk.f_blocks, disk.f_bavail].map(|count| count.saturating_mul(disk.f_frsize));
        Some(Self {
            free_bytes,
            min_free_bytes: compute_min_free_bytes(min_free_mib, total_bytes),
        })
    }

    /// Returns the free space above the level at which the node refuses payments.
    pub fn get_usable_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.min_free_bytes)
    }

    /// Returns the space that repairs of `priority` may take.
    pub fn get_repair_bytes(self, priority: RepairPriority) -> u64 {
        let margin_bytes = (self.min_free_bytes / 2).min(MAX_REPAIR_MARGIN_BYTES);
        self.free_bytes.saturating_sub(match priority {
            RepairPriority::Optional => self.min_free_bytes.saturating_mul(2),
            RepairPriority::Index => self.min_free_bytes.saturating_add(margin_bytes),
            RepairPriority::Required => margin_bytes,
        })
    }
}

/// Returns the space that a backfill or a repair may take, or 0 if that is unknown. The old log must not be what
/// makes the node refuse payments.
pub(crate) fn measure_spare_bytes(directory: &NodeDirectory, min_free_mib: Option<u64>) -> u64 {
    DiskSpace::measure_disk(directory, min_free_mib)
        .map_or(0, |space| space.get_repair_bytes(RepairPriority::Optional))
}
