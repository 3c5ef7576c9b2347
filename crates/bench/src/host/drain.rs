//! Decides when a host may stop its validators, without any message between hosts.
//!
//! A host that runs everything knows when its load has ended. Any other infers from its own
//! validators that the others no longer need them: no transaction has been ordered, and no history
//! has been served, for a while.

use std::sync::Arc;
use std::time::Duration;

use vatrena_node::operator::StatusReport;

use super::supervisor::SupervisorHandle;
use super::{HostOptions, HostState};
use crate::clock::RunClock;
use crate::load::{FEED_IDLE_S, RECEIPT_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Covers a client's retry interval and its final balance reads.
const IDLE_WINDOW_S: f64 = 4.0;

/// Time for a validator that restarts on another host to begin fetching from this one.
const RESTART_ALLOWANCE_S: f64 = 10.0;

/// Waiting is abandoned if the lagging validators make no progress for this long.
const STALL_TIMEOUT_S: f64 = 20.0;

/// Returns once every validator of `supervisors` has executed the whole log and is not needed by
/// another host, or on a timeout. The checker reports a validator that is still behind.
pub fn wait_for_drain(
    host: &HostState,
    supervisors: &[&SupervisorHandle],
    clock: &RunClock,
    options: &HostOptions,
) {
    let workload = &host.plan.workload;
    let run_end_s = workload.get_duration().as_secs_f64();
    let round_trip_s = 2.0 * workload.get_max_bulk_delay().as_secs_f64();
    let start_s = clock.get_time_s();
    let mut earliest_exit_s = run_end_s + options.linger_s;
    let mut idle_window_s = 0.0;
    let mut deadline_s = start_s + options.catch_up_timeout_s;
    if host.plan.hosts.len() > 1 {
        let schedule = host.schedule.read();
        let recoveries = schedule
            .faults
            .iter()
            .filter(|fault| !host.is_permanent(fault));
        let last_recovery_s = recoveries.map(|fault| fault.end_s).fold(f64::MIN, f64::max);
        earliest_exit_s = earliest_exit_s.max(last_recovery_s + RESTART_ALLOWANCE_S);
        idle_window_s = IDLE_WINDOW_S + round_trip_s / 2.0;
        if workload.traffic.instant.is_some() {
            // A reservation expires without a transaction.
            idle_window_s += workload.get_instant_timeout_ms() as f64 / 1e3 + FEED_IDLE_S;
        }
        deadline_s += RECEIPT_TIMEOUT.as_secs_f64();
    } else {
        host.stop_measuring();
    }

    let mut previous = vec![Arc::<StatusReport>::default(); supervisors.len()];
    let (mut last_order_s, mut last_serve_s, mut last_progress_s) = (start_s, start_s, start_s);
    loop {
        let time_s = clock.get_time_s();
        let mut is_caught_up = true;
        for (supervisor, previous) in supervisors.iter().zip(&mut previous) {
            let state = supervisor.get_state();
            let Some(status) = state.status else {
                is_caught_up &= state.unexpected_exit.is_some();
                continue;
            };
            if idle_window_s > 0.0 {
                if status.assembled_transaction_count != previous.assembled_transaction_count {
                    last_order_s = time_s;
                }
                if count_served_bytes(&status) > count_served_bytes(previous) {
                    last_serve_s = time_s;
                }
            }
            // An idle leader proposes a block each second, so a later block follows unless other
            // hosts have exited and taken the quorum with them.
            let executed_s = clock.convert_timestamp(status.executed.timestamp_ms);
            let has_executed_all = idle_window_s > 0.0
                && executed_s >= run_end_s
                && status.executed.height == status.finalized.height;
            if executed_s < last_order_s && !has_executed_all {
                is_caught_up = false;
                if status.executed.timestamp_ms != previous.executed.timestamp_ms {
                    last_progress_s = time_s;
                }
            }
            if status.transfer.is_some() || status.missing_heights.is_some() {
                is_caught_up = false;
                if (status.transfer, &status.missing_heights)
                    != (previous.transfer, &previous.missing_heights)
                {
                    last_progress_s = time_s;
                }
            }
            *previous = status;
        }
        if time_s >= last_order_s + idle_window_s / 2.0 {
            // Hosts that exit from here on would appear as faults.
            host.stop_measuring();
        }
        let last_activity_s = last_order_s.max(last_serve_s);
        let is_idle = time_s >= last_activity_s + idle_window_s;
        let is_stalled =
            time_s >= last_activity_s.max(last_progress_s) + STALL_TIMEOUT_S + round_trip_s;
        if time_s >= earliest_exit_s
            && (is_caught_up && is_idle || is_stalled || time_s >= deadline_s)
        {
            return;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn count_served_bytes(status: &StatusReport) -> u64 {
    let causes = status.batch_bytes.iter();
    causes
        .filter(|(cause, _)| cause.starts_with("served"))
        .map(|(_, size_bytes)| size_bytes)
        .sum()
}
