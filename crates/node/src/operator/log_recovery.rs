//! How long a validator that lost its disk counts as faulty (docs/protocol.md, "Model").

use super::{collector::estimate_network_time_ms, report::StatusReport};
use crate::control::Phase;

#[derive(Default)]
pub(super) struct LogRecovery {
    /// The network's time at the end of the start-up without a write-ahead log.
    rejoined_at_ms: Option<u64>,
}

impl LogRecovery {
    /// Returns whether the node lacks a snapshot, evicted blocks, or a body that it may have attested before the loss.
    pub fn is_log_incomplete(
        &mut self,
        report: &StatusReport,
        has_lost_data: bool,
        availability_ttl_ms: u64,
    ) -> bool {
        if has_lost_data
            && report
                .get_phase()
                .is_some_and(|phase| phase != Phase::Starting)
        {
            self.rejoined_at_ms.get_or_insert_with(|| {
                estimate_network_time_ms(report).max(report.finalized.timestamp_ms)
            });
        }
        let has_attested_bodies = self.rejoined_at_ms.is_some_and(|time_ms| {
            report.assembled.timestamp_ms >= time_ms.saturating_add(availability_ttl_ms)
        });
        report.transfer.is_some()
            || report.missing_heights.is_some()
            || (report.store.as_ref())
                .is_some_and(|store| store.evicted_height > 0 && store.damage.is_some())
            || (has_lost_data && !has_attested_bodies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operator::diagnosis::tests::create_report;

    const TTL_MS: u64 = 10_000;

    fn create_lagging_report() -> StatusReport {
        let mut report = create_report(4);
        (report.unix_time_ms, report.assembled.timestamp_ms) = (100_000, 5_000);
        report
    }

    #[test]
    fn lost_store_counts_until_the_evicted_blocks_are_written_again() {
        let (mut report, mut recovery) = (create_report(4), LogRecovery::default());
        for (evicted_height, is_damaged, expected) in
            [(0, true, false), (9, true, true), (9, false, false)]
        {
            report.store = Some(vatrena_storage::TierReport {
                evicted_height: vatrena_types::Height(evicted_height),
                damage: is_damaged.then(|| "the object is missing".to_owned()),
                ..Default::default()
            });
            assert_eq!(recovery.is_log_incomplete(&report, false, TTL_MS), expected);
        }
    }

    #[test]
    fn lost_disk_counts_without_a_snapshot_until_a_later_block_is_assembled() {
        let (mut report, mut recovery) = (create_lagging_report(), LogRecovery::default());
        assert!(!recovery.is_log_incomplete(&report, false, TTL_MS));
        for (timestamp_ms, expected) in [(5_000, true), (109_999, true), (110_000, false)] {
            report.assembled.timestamp_ms = timestamp_ms;
            assert_eq!(recovery.is_log_incomplete(&report, true, TTL_MS), expected);
            report.unix_time_ms += 60_000;
        }
    }
}
