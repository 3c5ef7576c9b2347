//! Helpers for the tests that run real nodes. Networks with known keys are in `vatrena_types::testing`,
//! behind that crate's `testing` feature.

mod archive;
mod disk;
mod memory_store;
mod restored_log;

use std::time::{Duration, Instant};

use vatrena_runtime::ports::PortReservation;

pub use self::archive::{archive_segment, list_closed_segments};
pub use self::disk::MemoryDisk;
pub use self::memory_store::MemoryStore;
pub use self::restored_log::create_restored_log;

/// Bounds a hung test. It asserts nothing about speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `is_done` until it returns true.
#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timeout of {WAIT_TIMEOUT:?} while waiting until {description}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the first of `port_count` consecutive ports that no other test or benchmark takes until
/// this process exits.
pub fn reserve_ports(port_count: u16) -> u16 {
    let reservation = PortReservation::reserve_ports(port_count).expect("enough ports are free");
    Box::leak(Box::new(reservation)).base_port
}
