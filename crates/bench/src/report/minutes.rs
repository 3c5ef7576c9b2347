//! Latency, memory and disk space by minute, which show whether a long run stays flat.

use std::fmt::{Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::histogram::Percentiles;
use crate::load::{LoadResult, PaymentLatencies};
use crate::result::ValidatorResult;
use crate::system::MinutePeaks;

/// The payments scheduled in one minute, and the highest values of any one process in it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct MinuteEntry {
    pub minute: usize,
    pub submitted: u64,
    pub commit_ms: Percentiles,
    pub settle_ms: Percentiles,
    pub validator_rss_bytes: u64,
    /// Without the object store.
    pub validator_disk_bytes: u64,
    pub load_rss_bytes: u64,
    pub checker_rss_bytes: u64,
}

pub(super) fn build_minutes(
    load: &LoadResult,
    validators: &[&ValidatorResult],
) -> Vec<MinuteEntry> {
    let build_entry = |(minute, seconds): (usize, &[PaymentLatencies])| {
        let mut total = PaymentLatencies::default();
        seconds.iter().for_each(|second| total.merge_from(second));
        let find_peak = |select: fn(&ValidatorResult) -> &MinutePeaks| {
            let peaks = validators
                .iter()
                .map(|result| select(result).get_peak(minute));
            peaks.max().unwrap_or(0)
        };
        MinuteEntry {
            minute,
            submitted: total.submitted_count,
            commit_ms: total.commit.get_percentiles(),
            settle_ms: total.settle.get_percentiles(),
            validator_rss_bytes: find_peak(|result| &result.usage.rss_bytes),
            validator_disk_bytes: find_peak(|result| &result.disk_bytes),
            load_rss_bytes: load.usage.rss_bytes.get_peak(minute),
            checker_rss_bytes: find_peak(|result| &result.checker_rss_bytes),
        }
    };
    (load.statistics.seconds.chunks(60).enumerate())
        .map(build_entry)
        .collect()
}

impl Display for MinuteEntry {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "commit {}; MiB: validator {}, its disk {}, load {}, checker {}",
            self.commit_ms,
            self.validator_rss_bytes >> 20,
            self.validator_disk_bytes >> 20,
            self.load_rss_bytes >> 20,
            self.checker_rss_bytes >> 20
        )
    }
}
