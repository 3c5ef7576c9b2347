//! Where the time of a payment goes: one latency histogram per stage of its path.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{get_unix_time_ms, latency::LatencyStatistics};

/// Stages that start at a block's timestamp include the skew between this clock and the leader's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// From the admission of a batch's first transaction to its sealing.
    Sealing,
    /// From sealing an own batch to its q-th acknowledgement.
    Dissemination,
    /// From receiving a batch to the end of its verification; part of its owner's dissemination.
    Verification,
    /// One group commit of batches; part of their owners' dissemination.
    BatchSync,
    /// From the q-th acknowledgement of an own batch to its finalization.
    Ordering,
    /// From a block's timestamp until its body is complete.
    Assembly,
    /// From a block's timestamp until it is executed.
    Execution,
    /// From a block's timestamp until its results have a certificate.
    Certification,
}

impl std::fmt::Display for Stage {
    /// Writes the snake-case name.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, Default)]
pub struct StageLatencies(Mutex<BTreeMap<Stage, LatencyStatistics>>);

impl StageLatencies {
    pub fn record_latency(&self, stage: Stage, latency: Duration) {
        let unix_time_ms = get_unix_time_ms();
        self.0
            .lock()
            .entry(stage)
            .or_default()
            .record_sample(latency, Duration::MAX, unix_time_ms);
    }

    /// Records the time since a block's timestamp.
    pub fn record_block_age(&self, stage: Stage, timestamp_ms: u64) {
        self.record_latency(
            stage,
            Duration::from_millis(get_unix_time_ms().saturating_sub(timestamp_ms)),
        );
    }

    pub fn copy_statistics(&self) -> BTreeMap<Stage, LatencyStatistics> {
        self.0.lock().clone()
    }
}
