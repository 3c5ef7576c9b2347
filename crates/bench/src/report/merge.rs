//! Combines the hosts' results, checks the history and builds the report.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::minutes::build_minutes;
use super::views::{FaultHistory, check_leader_stability};
use super::{BlockBytes, HardwareGroup, LoadReport, Report, TimelineEntry, ValidatorReport};
use crate::counters::Counters;
use crate::histogram::LatencyHistogram;
use crate::history::{Replayer, Violations, check_history};
use crate::host::{ControlDelays, LogSizes};
use crate::load::{LoadResult, LoadStatistics};
use crate::plan::Plan;
use crate::result::{HostResult, ValidatorResult};
use crate::schedule::FaultSchedule;
use crate::stages::StageHistograms;
use crate::system::ResourceUsage;

/// The generator was the limit if the p99 of its scheduling lag exceeds both this time and this
/// fraction of the p99 of the latency that it measures.
const MAX_SCHEDULING_LAG_MS: f64 = 10.0;
const MAX_SCHEDULING_LAG_FRACTION: f64 = 0.1;

pub fn merge_results(hosts: &[HostResult]) -> Result<Report> {
    let plan = check_plans(hosts)?;
    let workload = &plan.workload;
    let duration_s = workload.get_duration().as_secs_f64();
    let schedule = merge_schedules(hosts);
    let load = hosts
        .iter()
        .filter_map(|host| host.load.clone())
        .reduce(LoadResult::merge_with);
    let load = load.context("no result file has a load result")?;
    let validators = list_validators(hosts, load.statistics.get_end_s().max(duration_s));
    let honest: Vec<_> = (validators.iter())
        .filter(|validator| !schedule.is_byzantine(validator.index))
        .collect();

    let empty_replay = (
        Replayer::new(0, workload.validators, 0).build_replay(0),
        LogSizes::default(),
    );
    let replays = hosts.iter().filter_map(|host| host.logs.replay.as_ref());
    let (replay, sizes) = replays
        .max_by_key(|(replay, _)| replay.height)
        .unwrap_or(&empty_replay);
    let logs: Vec<_> = hosts.iter().flat_map(|host| &host.logs.summaries).collect();
    let (mut violations, mut checked) = check_history(&load.history, &logs, replay);
    for host in hosts {
        violations.merge_from(&host.logs.violations);
        checked
            .audited_validators
            .extend(&host.logs.audited_validators);
        checked.snapshot_count +=
            (host.logs.replay.as_ref()).map_or(0, |(replay, _)| replay.snapshot_count);
    }
    for message in honest
        .iter()
        .filter_map(|validator| validator.unexpected_exit.as_ref())
    {
        violations.add_violation("exit", message);
    }

    let faults = FaultHistory::new(
        workload,
        &schedule,
        &validators,
        list_failed_validators(hosts),
    );
    let ended_views = faults.list_view_changes(&honest);
    check_leader_stability(&ended_views, workload, &mut violations);
    let mut view_change_times_s: Vec<_> = ended_views.iter().map(|change| change.time_s).collect();
    view_change_times_s.dedup();
    let untimely_by_second: Vec<_> = (0..load.statistics.seconds.len())
        .map(|second| faults.late_links.find_untimely(second..=second, None))
        .collect();
    let control_delays: ControlDelays = honest
        .iter()
        .map(|validator| sum_control_delays(validator))
        .sum();
    let (total, steady) = (&load.statistics.total, &load.statistics.steady);
    let mut report = Report {
        name: workload.name.clone(),
        submitted: total.submitted_count,
        committed: total.commit.get_finite_count(),
        unresolved: total.submitted_count - total.settle.get_finite_count(),
        offered_per_second: total.submitted_count as f64 / duration_s,
        committed_per_second: load.statistics.timely_commit_count as f64 / duration_s,
        commit_ms: total.commit.get_percentiles(),
        settle_ms: total.settle.get_percentiles(),
        steady_commit_ms: steady.commit.get_percentiles(),
        steady_settle_ms: steady.settle.get_percentiles(),
        block_to_receipt_ms: load.statistics.block_to_receipt.get_percentiles(),
        slowest_payments: load.statistics.steady_tail.build_report(),
        slowest_warm_up_payments: load.statistics.warm_up_tail.build_report(),
        stages_ms: StageHistograms::compute_percentiles(
            honest
                .iter()
                .filter(|validator| !workload.has_slow_bulk_links(validator.index))
                .map(|validator| &validator.observations.stages),
        ),
        block_bytes: BlockBytes {
            p50: sizes.block_bytes_p50,
            max: sizes.block_bytes_max,
        },
        ledger_bytes: sizes.ledger_bytes,
        view_changes: ended_views.len() as u64,
        ended_views,
        view_change_times_s,
        control_delay_max_ms: control_delays.get_max_delay_ms(),
        delta_breaches: control_delays.breach_count,
        control_messages: control_delays.message_count,
        violations: Vec::new(),
        checked,
        lies: sum_lie_counts(&validators),
        faults: schedule.clone(),
        restarted_hosts: hosts
            .iter()
            .filter(|host| host.is_restart)
            .map(|host| host.name.clone())
            .collect(),
        load: build_load_report(&load, plan),
        hardware: group_hardware(hosts),
        hosts: hosts
            .iter()
            .map(|host| (host.name.clone(), host.cpu_shares))
            .collect(),
        validator_program: match hosts
            .iter()
            .any(|host| host.uses_hooks && !host.validators.is_empty())
        {
            true => "vatrena-bench validator".into(),
            false => "vatrena node".into(),
        },
        workload: workload.clone(),
        minutes: build_minutes(&load, &honest),
        timeline: build_timeline(&load.statistics, &honest, &faults, &untimely_by_second),
        validators: validators
            .iter()
            .map(|result| build_validator_report(result, plan, &honest, &untimely_by_second))
            .collect(),
    };
    check_longest_wait(&report, &mut violations);
    report.violations = violations.0;
    Ok(report)
}

/// Returns the validators' results without the views and control delays after `end_s`. A host cannot
/// know when the load ended, and may have seen other hosts exit.
fn list_validators(hosts: &[HostResult], end_s: f64) -> Vec<ValidatorResult> {
    let mut validators: Vec<_> = hosts
        .iter()
        .flat_map(|host| host.validators.clone())
        .collect();
    validators.sort_by_key(|validator| validator.index);
    for observations in validators
        .iter_mut()
        .map(|validator| &mut validator.observations)
    {
        observations
            .view_times_s
            .retain(|_, time_s| *time_s <= end_s);
        observations
            .control_delays
            .retain(|&second, _| (second as f64) < end_s);
        observations
            .late_senders
            .retain(|&second, _| (second as f64) < end_s);
    }
    validators
}

/// Returns the plan, if every one of its hosts has exactly one result for it.
fn check_plans(hosts: &[HostResult]) -> Result<&Plan> {
    let first = hosts.first().context("there is no result file")?;
    for host in hosts {
        ensure!(
            host.plan == first.plan,
            "hosts {} and {} ran different workloads or host lists",
            first.name,
            host.name
        );
    }
    for share in &first.plan.hosts {
        let result_count = hosts.iter().filter(|host| host.name == share.name).count();
        ensure!(
            result_count == 1,
            "host {} has {result_count} result files; expected 1",
            share.name
        );
    }
    Ok(&first.plan)
}

/// Each host resolved `"leader"` by itself. A fault affected the validators that their own hosts chose.
fn merge_schedules(hosts: &[HostResult]) -> FaultSchedule {
    let mut schedule = hosts[0].schedule.clone();
    for (fault_index, fault) in schedule.faults.iter_mut().enumerate() {
        let affected = hosts.iter().flat_map(|host| {
            let indexes = host.validators.iter().map(|validator| validator.index);
            indexes.filter(|&index| host.schedule.faults[fault_index].affects_validator(index))
        });
        let mut affected: Vec<_> = affected.collect();
        affected.sort_unstable();
        fault.validators = Some(affected);
    }
    schedule
}

/// Returns the validators that exited unasked, or whose host was restarted.
fn list_failed_validators(hosts: &[HostResult]) -> BTreeSet<usize> {
    let failed = hosts.iter().flat_map(|host| {
        (host.validators.iter())
            .filter(|result| host.is_restart || result.unexpected_exit.is_some())
    });
    failed.map(|result| result.index).collect()
}

/// P9: no payment waits longer for its settlement than the workload allows.
fn check_longest_wait(report: &Report, violations: &mut Violations) {
    let wait_ms = report.settle_ms.max.unwrap_or(f64::INFINITY);
    if let Some(max_wait_ms) = report.workload.max_wait_ms
        && wait_ms > max_wait_ms
    {
        let message = format!(
            "a payment waited {wait_ms:.0} ms for its settlement; max_wait_ms is {max_wait_ms}"
        );
        violations.add_violation("P9", message);
    }
}

fn sum_lie_counts(validators: &[ValidatorResult]) -> Counters {
    let mut totals = Counters::default();
    validators
        .iter()
        .for_each(|validator| totals.merge_from(&validator.lie_counts));
    totals
}

fn group_hardware(hosts: &[HostResult]) -> Vec<HardwareGroup> {
    let mut groups: Vec<HardwareGroup> = Vec::new();
    for host in hosts {
        match groups
            .iter_mut()
            .find(|group| group.hardware == host.hardware)
        {
            Some(group) => group.host_count += 1,
            None => groups.push(HardwareGroup {
                host_count: 1,
                hardware: host.hardware.clone(),
            }),
        }
    }
    groups
}

fn sum_control_delays(validator: &ValidatorResult) -> ControlDelays {
    validator
        .observations
        .control_delays
        .values()
        .copied()
        .sum()
}

fn build_timeline(
    statistics: &LoadStatistics,
    validators: &[&ValidatorResult],
    faults: &FaultHistory,
    untimely_by_second: &[BTreeSet<usize>],
) -> Vec<TimelineEntry> {
    let sum_second = |second| -> ControlDelays {
        (validators.iter())
            .filter_map(|validator| validator.observations.control_delays.get(&second).copied())
            .sum()
    };
    (statistics.seconds.iter().enumerate())
        .map(|(second, latencies)| TimelineEntry {
            second,
            submitted: latencies.submitted_count,
            commit_p50_ms: latencies.commit.get_quantile_ms(0.5),
            commit_p99_ms: latencies.commit.get_quantile_ms(0.99),
            commit_max_ms: latencies.commit.get_quantile_ms(1.0),
            settle_p99_ms: latencies.settle.get_quantile_ms(0.99),
            settle_max_ms: latencies.settle.get_quantile_ms(1.0),
            control_delay_max_ms: sum_second(second).get_max_delay_ms(),
            untimely_count: untimely_by_second[second].len(),
            faulty_count: faults
                .find_faulty(second as f64, second as f64 + 1.0, None)
                .len(),
        })
        .collect()
}

/// Converts CPU time during the phases to cores, with three decimals.
fn convert_to_cores(cpu_seconds: f64, plan: &Plan) -> f64 {
    (cpu_seconds / plan.workload.get_duration().as_secs_f64() * 1e3).round() / 1e3
}

fn list_thread_cores(usage: &ResourceUsage, plan: &Plan) -> BTreeMap<String, f64> {
    (usage.thread_cpu_seconds.iter())
        .map(|(name, &cpu_seconds)| (name.clone(), convert_to_cores(cpu_seconds, plan)))
        .collect()
}

fn list_thread_switch_rates(usage: &ResourceUsage, plan: &Plan) -> BTreeMap<String, f64> {
    let duration_s = plan.workload.get_duration().as_secs_f64();
    (usage.thread_switch_counts.iter())
        .map(|(name, count)| (name.clone(), (count / duration_s).round()))
        .collect()
}

fn build_validator_report(
    result: &ValidatorResult,
    plan: &Plan,
    honest: &[&ValidatorResult],
    untimely_by_second: &[BTreeSet<usize>],
) -> ValidatorReport {
    let sent_delays: ControlDelays = (honest.iter())
        .filter_map(|receiver| {
            receiver
                .observations
                .sender_delays
                .get(&result.index)
                .copied()
        })
        .sum();
    let (usage, observations) = (&result.usage, &result.observations);
    let control_delays = sum_control_delays(result);
    ValidatorReport {
        index: result.index,
        host: plan.get_validator_host(result.index).into(),
        cpu_seconds: (usage.cpu_seconds * 100.0).round() / 100.0,
        cpu_cores: convert_to_cores(usage.cpu_seconds, plan),
        run_queue_cores: convert_to_cores(usage.run_queue_seconds, plan),
        thread_cpu_cores: list_thread_cores(usage, plan),
        thread_switches_per_second: list_thread_switch_rates(usage, plan),
        stages_ms: StageHistograms::compute_percentiles([&observations.stages]),
        peak_rss_bytes: usage.peak_rss_bytes,
        bytes_sent: observations.bulk_bytes_sent + observations.control_bytes_sent,
        control_bytes_sent: observations.control_bytes_sent,
        batch_bytes: observations.batch_bytes.clone(),
        traffic_per_second: observations.traffic.compute_rates(),
        control_delay_max_ms: control_delays.get_max_delay_ms(),
        delta_breaches: control_delays.breach_count,
        late_received_percent: control_delays.get_breach_percent(),
        late_sent_percent: sent_delays.get_breach_percent(),
        untimely_seconds: untimely_by_second
            .iter()
            .filter(|untimely| untimely.contains(&result.index))
            .count(),
        catch_up_s: observations.catch_up_s,
        execute_s: observations.execute_s,
        rejoin_s: observations.rejoin_s,
        unexpected_exit: result.unexpected_exit.clone(),
    }
}

/// Returns whether the generator's `lag` is a substantial part of `latency`, which includes it.
fn is_lag_substantial(lag: &LatencyHistogram, latency: &LatencyHistogram) -> bool {
    let [lag_ms, latency_ms] =
        [lag, latency].map(|histogram| histogram.get_quantile_ms(0.99).unwrap_or(0.0));
    lag_ms > MAX_SCHEDULING_LAG_MS.max(MAX_SCHEDULING_LAG_FRACTION * latency_ms)
}

fn build_load_report(load: &LoadResult, plan: &Plan) -> LoadReport {
    let statistics = &load.statistics;
    LoadReport {
        process_count: plan.load_process_count,
        cpu_cores: convert_to_cores(load.usage.cpu_seconds, plan),
        run_queue_cores: convert_to_cores(load.usage.run_queue_seconds, plan),
        thread_cpu_cores: list_thread_cores(&load.usage, plan),
        is_generator_limited: is_lag_substantial(
            &statistics.scheduling_lag,
            &statistics.total.commit,
        ) || is_lag_substantial(
            &statistics.lookup_scheduling_lag,
            &statistics.payment_lookup.total,
        ),
        lookup_scheduling_lag_ms: statistics.lookup_scheduling_lag.get_percentiles(),
        scheduling_lag_ms: statistics.scheduling_lag.get_percentiles(),
        payment_lookup_ms: statistics.payment_lookup.total.get_percentiles(),
        steady_payment_lookup_ms: statistics.payment_lookup.steady.get_percentiles(),
        balance_lookup_ms: statistics.balance_lookup.total.get_percentiles(),
        steady_balance_lookup_ms: statistics.balance_lookup.steady.get_percentiles(),
        log_read_lag_ms: statistics.log_read_lag.total.get_percentiles(),
        steady_log_read_lag_ms: statistics.log_read_lag.steady.get_percentiles(),
        feeds: (statistics.feed_backlog.get_finite_count() > 0).then(|| super::FeedReport {
            lag_ms: statistics.feed_lag.total.get_percentiles(),
            steady_lag_ms: statistics.feed_lag.steady.get_percentiles(),
            account_lag_ms: statistics.account_feed_lag.total.get_percentiles(),
            steady_account_lag_ms: statistics.account_feed_lag.steady.get_percentiles(),
            settlement_lag_ms: statistics.settlement_lag.total.get_percentiles(),
            steady_settlement_lag_ms: statistics.settlement_lag.steady.get_percentiles(),
            backlog_ms: statistics.feed_backlog.get_percentiles(),
            absence_lookup_ms: statistics.absence_lookup.total.get_percentiles(),
            steady_absence_lookup_ms: statistics.absence_lookup.steady.get_percentiles(),
        }),
        instant: plan
            .workload
            .traffic
            .instant
            .map(|_| build_instant_report(statistics)),
        counters: statistics.counters.clone(),
    }
}

/// One load process submits a payment and another sees its final status, so only their sum shows what is missing.
fn build_instant_report(statistics: &LoadStatistics) -> super::InstantReport {
    let mut final_status = statistics.final_status.clone();
    let unresolved = statistics
        .total
        .submitted_count
        .saturating_sub(final_status.total.get_finite_count());
    final_status
        .total
        .fill_with_infinite(statistics.total.submitted_count);
    final_status
        .steady
        .fill_with_infinite(statistics.steady.submitted_count);
    super::InstantReport {
        unresolved,
        final_status_ms: final_status.total.get_percentiles(),
        steady_final_status_ms: final_status.steady.get_percentiles(),
        creditor_ms: statistics.creditor_notice.total.get_percentiles(),
        steady_creditor_ms: statistics.creditor_notice.steady.get_percentiles(),
    }
}
