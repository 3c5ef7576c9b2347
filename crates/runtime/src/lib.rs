//! What the threads of one node are built from. It contains no protocol logic.
//!
//! | Type | Carries |
//! |---|---|
//! | [`Supervisor`] | The stop signal, the first failure, and the statistics of every queue |
//! | [`QueueSender`], [`QueueReceiver`] | Items from thread to thread, bounded in bytes |
//! | [`WatchWriter`], [`WatchReader`], [`SharedWatch`] | The latest value of something that another thread acts on |
//! | [`Gauge`], [`stages::StageLatencies`] | Metrics, on which no thread acts |

mod gauge;
pub mod latency;
#[cfg(target_os = "linux")]
pub mod ports;
mod queue;
mod scheduling;
pub mod stages;
mod supervisor;
mod thread;
pub mod watch;

use std::time::SystemTime;

pub use gauge::{Gauge, GaugeWriter};
pub use queue::{QueueFull, QueueReceiver, QueueSender, QueueStatistics};
pub use scheduling::{get_thread_cpu_time, lower_thread_priority, try_raise_thread_priority};
pub use supervisor::{STOP_CHECK_INTERVAL, Supervisor};
pub use thread::{ThreadHandle, spawn_thread};
pub use watch::{SharedWatch, WatchReader, WatchWriter};

/// Returns the wall clock as Unix time.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
