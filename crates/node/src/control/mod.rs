//! The control plane: the thread that drives consensus, and its write-ahead log.

pub mod evidence;
mod latency;
mod report;
pub mod wire;

pub use self::{
    latency::{BUCKET_BOUNDS_MS, HISTORY_SECONDS, LatencySecond, LatencyStatistics},
    report::{ControlLinkReport, ControlReport, Phase},
};
