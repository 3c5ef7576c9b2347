//! The wall clock, which block timestamps and expiry times are compared with.

use std::time::UNIX_EPOCH;

pub(crate) fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
