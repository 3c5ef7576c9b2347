//! The backoff of reads of one object, while the store answers others. It performs no IO and reads no clock.

use std::time::{Duration, Instant};

use hashlink::LruCache;
use vatrena_types::Digest;

use crate::StorageError;

const MAX_ENTRY_COUNT: usize = 1_024;
const MIN_DELAY: Duration = Duration::from_millis(250);
/// A damaged object is not requested again for each of its records.
const MIN_DAMAGE_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY: Duration = Duration::from_secs(8);

/// The digest of a catalog or of a segment's index, and for a chunk of that segment its index.
pub(super) type ReadKey = (Digest, Option<u64>);

#[derive(Debug)]
struct Failure {
    error: StorageError,
    failed_at: Instant,
    delay: Duration,
}

#[derive(Debug)]
pub(super) struct FailedReads(LruCache<ReadKey, Failure>);

impl Default for FailedReads {
    fn default() -> Self {
        Self(LruCache::new(MAX_ENTRY_COUNT))
    }
}

impl FailedReads {
    /// Returns the last error of `key`, until its next attempt is due.
    pub fn check_attempt(&mut self, key: ReadKey, now: Instant) -> Result<(), StorageError> {
        match self.0.get(&key) {
            Some(failure) if now < failure.failed_at + failure.delay => Err(failure.error.clone()),
            _ => Ok(()),
        }
    }

    /// A single failed request delays nothing. The delay then doubles with each failure.
    pub fn record_attempt(&mut self, key: ReadKey, now: Instant, error: Option<&StorageError>) {
        let previous = self.0.remove(&key);
        let Some(error) = error else {
            return;
        };
        let delay = match previous {
            // Concurrent attempts count once.
            Some(previous) if now < previous.failed_at + previous.delay => previous.delay,
            Some(previous) => (2 * previous.delay).clamp(MIN_DELAY, MAX_DELAY),
            None => Duration::ZERO,
        };
        let failure = Failure {
            error: error.clone(),
            failed_at: now,
            delay: delay.max(u32::from(error.is_corruption()) * MIN_DAMAGE_DELAY),
        };
        self.0.insert(key, failure);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_doubles_up_to_its_limit_and_ends_with_a_success() {
        let (mut reads, key, origin) =
            (FailedReads::default(), (Digest::ZERO, None), Instant::now());
        let error = StorageError::StoreUnavailable {
            location: "memory".into(),
            cause: "503".into(),
        };
        let attempt_times_ms = Vec::from_iter((0..30_000).step_by(10).filter(|&time_ms| {
            let now = origin + Duration::from_millis(time_ms);
            let is_due = reads.check_attempt(key, now).is_ok();
            if is_due {
                reads.record_attempt(key, now, Some(&error));
            }
            is_due
        }));
        assert_eq!(
            attempt_times_ms,
            [0, 10, 260, 760, 1_760, 3_760, 7_760, 15_760, 23_760]
        );
        reads.record_attempt(key, origin, None);
        assert!(reads.check_attempt(key, origin).is_ok());
    }
}
