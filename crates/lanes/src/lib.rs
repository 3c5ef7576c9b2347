//! Batch dissemination and retrieval of the Vatrena ledger as an IO-free state machine.

use vatrena_types::BatchHeader;

/// The unfinalized data of one lane that a validator stores unasked.
pub const LANE_QUOTA_BYTES: usize = 128 << 20;
/// The unfinalized data at which an owner stops sealing. The remainder of the quota is slack for
/// peers that learn of finality later, and for a branch that the owner abandoned in a crash.
pub const OWN_LANE_QUOTA_BYTES: usize = 48 << 20;

/// Returns what a batch counts toward a quota. The minimum bounds the number of batches.
pub fn get_quota_charge(header: &BatchHeader) -> usize {
    (header.size_bytes as usize).max(16 << 10)
}
