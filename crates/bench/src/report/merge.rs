//! Combines the hosts' results, checks the history and builds the report.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{BlockBytes, HardwareGroup, LoadReport, Report, TimelineEntry, ValidatorReport};
use crate::counters::Counters;
use crate::history::{Replayer, Violations, check_history};
use crate::host::{ControlDelays, LogSizes};
use crate::load::{LoadResult, LoadStatistics};
use crate::plan::Plan;
use crate::result::{HostResult, ValidatorResult};
use crate::schedule::FaultSchedule;
use crate::stages::StageHistograms;
use crate::system::ResourceUsage;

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

    let empty_replay = (Replayer::new(0).build_replay(0), LogSizes::default());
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
    }
    for message in honest
        .iter()
        .filter_map(|validator| validator.unexpected_exit.as_ref())
    {
        violations.add_violation("exit", message);
    }

    let (view_changes, view_change_times_s) = count_view_changes(&honest);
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
        stages_ms: StageHistograms::compute_percentiles(
            honest
                .iter()
                .map(|validator| &validator.observations.stages),
        ),
        block_bytes: BlockBytes {
            p50: sizes.block_bytes_p50,
            max: sizes.block_bytes_max,
        },
        ledger_bytes: sizes.ledger_bytes,
        view_changes,
        view_change_times_s,
        control_delay_max_ms: control_delays.get_max_delay_ms(),
        delta_breaches: control_delays.breach_count,
        control_messages: control_delays.message_count,
        violations: Vec::new(),
        checked,
        lies: sum_lie_counts(&validators),
        faults: schedule,
        restarted_hosts: hosts
            .iter()
            .filter(|host| host.is_restart)
            .map(|host| host.name.clone())
            .collect(),
        load: build_load_report(&load, plan),
        hardware: group_hardware(hosts),
        validator_program: match hosts
            .iter()
            .any(|host| host.uses_hooks && !host.validators.is_empty())
        {
            true => "vatrena-bench validator".into(),
            false => "vatrena node".into(),
        },
        workload: workload.clone(),
        timeline: build_timeline(&load.statistics, &honest),
        validators: validators
            .iter()
            .map(|result| build_validator_report(result, plan))
            .collect(),
    };
    check_leader_stability(&report, &mut violations);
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

/// Returns the number of views that ended, and the times at which a new view was first seen.
fn count_view_changes(validators: &[&ValidatorResult]) -> (u64, Vec<f64>) {
    let mut view_times_s = BTreeMap::new();
    for (&view, &time_s) in validators.iter().flat_map(|v| &v.observations.view_times_s) {
        let earliest_s = view_times_s.entry(view).or_insert(time_s);
        *earliest_s = time_s.min(*earliest_s);
    }
    let initial_views = validators
        .iter()
        .filter_map(|v| v.observations.initial_view);
    let initial_view = initial_views.max().unwrap_or(0);
    view_times_s.retain(|&view, _| view > initial_view);
    let last_view = view_times_s.keys().last().copied().unwrap_or(initial_view);
    (
        last_view - initial_view,
        view_times_s.into_values().collect(),
    )
}

/// P4: if no validator was faulty and every control message met Δ, no bulk delay changes the leader.
fn check_leader_stability(report: &Report, violations: &mut Violations) {
    let has_faulty_validator = report
        .faults
        .faults
        .iter()
        .any(|fault| fault.kind.counts_as_faulty())
        || !report.restarted_hosts.is_empty()
        || report.delta_breaches > 0;
    if report.view_changes > 0 && !has_faulty_validator {
        let message = format!(
            "{} view changes without a faulty validator or a breach of Δ",
            report.view_changes
        );
        violations.add_violation("P4", message);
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
            control_delay_max_ms: sum_second(second).get_max_delay_ms(),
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

fn build_validator_report(result: &ValidatorResult, plan: &Plan) -> ValidatorReport {
    let (usage, observations) = (&result.usage, &result.observations);
    let control_delays = sum_control_delays(result);
    ValidatorReport {
        index: result.index,
        host: plan.get_validator_host(result.index).into(),
        cpu_seconds: (usage.cpu_seconds * 100.0).round() / 100.0,
        cpu_cores: convert_to_cores(usage.cpu_seconds, plan),
        run_queue_cores: convert_to_cores(usage.run_queue_seconds, plan),
        thread_cpu_cores: list_thread_cores(usage, plan),
        stages_ms: StageHistograms::compute_percentiles([&observations.stages]),
        peak_rss_bytes: usage.peak_rss_bytes,
        bytes_sent: observations.bulk_bytes_sent + observations.control_bytes_sent,
        control_bytes_sent: observations.control_bytes_sent,
        control_delay_max_ms: control_delays.get_max_delay_ms(),
        delta_breaches: control_delays.breach_count,
        catch_up_s: observations.catch_up_s,
        rejoin_s: observations.rejoin_s,
        unexpected_exit: result.unexpected_exit.clone(),
    }
}

fn build_load_report(load: &LoadResult, plan: &Plan) -> LoadReport {
    let statistics = &load.statistics;
    LoadReport {
        process_count: plan.load_process_count,
        cpu_cores: convert_to_cores(load.usage.cpu_seconds, plan),
        run_queue_cores: convert_to_cores(load.usage.run_queue_seconds, plan),
        thread_cpu_cores: list_thread_cores(&load.usage, plan),
        scheduling_lag_ms: statistics.scheduling_lag.get_percentiles(),
        payment_lookup_ms: statistics.payment_lookup.get_percentiles(),
        balance_lookup_ms: statistics.balance_lookup.get_percentiles(),
        log_read_lag_ms: statistics.log_read_lag.get_percentiles(),
        counters: statistics.counters.clone(),
    }
}
