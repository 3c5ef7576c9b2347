//! The monitor thread, which follows the ledger and the disk on behalf of the other threads.

use std::time::{Duration, Instant};

use anyhow::Result;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::LocalSegmentMeter;

use crate::state::ApiState;

/// How often the idle streams of expired credentials are ended, and the disk is measured.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn run_monitor_thread(api: &ApiState) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    let config = &api.context.config;
    let mut certified_height = api.settlements.subscribe_height();
    let state_height = api.settlements.subscribe_state_height();
    let mut segment_meter = LocalSegmentMeter::new(&config.batches_directory);
    let mut updates = api.context.membership.clone();
    let (mut review_at, mut was_serving) = (Instant::now(), false);
    while !api.context.supervisor.is_stopping() {
        // Read first, so that the ledger includes every revocation up to them.
        let height = *certified_height.borrow_and_update();
        let executed_height = api.context.executed_height.get_value().0;
        if let Some(membership) = updates.take_update() {
            api.volume_quotas
                .enter_epoch(api.principals.get_time(), membership.genesis.clone());
            api.principals.enter_epoch(membership.genesis.clone());
        }
        let has_changed = api
            .settlements
            .read_ledger(|ledger| api.principals.update_authorities(ledger));
        let is_review_due = Instant::now() >= review_at;
        if has_changed || is_review_due {
            api.principals.review_credentials();
            api.principals.store_admin_keys();
        }
        let is_charged = !config.anonymous_access && api.freshness.check_revocations().is_ok();
        let executed_bytes = api.settlements.list_executed_bytes();
        api.volume_quotas
            .record_totals(api.principals.get_time(), &executed_bytes, is_charged);
        api.freshness.record_executed(executed_height);
        api.freshness.record_applied(height, *state_height.borrow());
        if is_review_due {
            review_at = Instant::now() + REVIEW_INTERVAL;
            api.disk_shortage
                .measure_free_space(api.context.log.get_disk_budget());
            // The next review repeats a listing that has failed.
            if let Ok(Some(local_log_bytes)) = segment_meter.measure_after_change() {
                api.volume_quotas.limit_disk_usage(local_log_bytes);
            }
            let is_serving = publish_report(api);
            if std::mem::replace(&mut was_serving, is_serving) != is_serving {
                runtime.block_on(api.standard_services.report_health(is_serving));
            }
        }
        _ = runtime.block_on(async {
            tokio::time::timeout(STOP_CHECK_INTERVAL, certified_height.changed()).await
        });
    }
    Ok(())
}

/// Returns whether the node serves reads, and submissions unless it is a follower.
fn publish_report(api: &ApiState) -> bool {
    let submission_refusal = api.get_submission_refusal().map(|refusal| refusal.message);
    let read_refusal = api.freshness.check_node().err();
    let is_serving = read_refusal.is_none()
        && (submission_refusal.is_none()
            || !api.context.membership.get_value().role.is_validator());
    let lacks_disk_space = api.find_disk_shortage().is_some();
    let connection_count = api.connections.get_lease_count() as u64;
    let log_stream_count = api.log_permits.get_stream_count() as u64;
    let credential_expiries = api.principals.list_first_expiries();
    api.context.metrics.update_report(|report| {
        report.credential_expiries = credential_expiries;
        report.connection_count = connection_count;
        report.log_stream_count = log_stream_count;
        report.submission_refusal = submission_refusal;
        report.lacks_disk_space = lacks_disk_space;
        report.is_catching_up = !api.freshness.has_caught_up();
        report.read_refusal = read_refusal.map(|status| status.message().to_owned());
    });
    is_serving
}
