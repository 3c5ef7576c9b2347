//! Range checks of a parsed workload.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

use super::{Fault, FaultKind, FaultTarget, Network, Traffic, Workload};

const MAX_VALIDATORS: usize = 256;
const MAX_ACCOUNTS: u32 = 500_000_000;
const MAX_OLD_ID_COUNT: u64 = 1_000_000_000_000;
const MAX_CLIENTS: usize = 1_000_000;
const MAX_DURATION_S: f64 = 86_400.0;
const MAX_RATE: f64 = 1e7;
const DELAY_RANGE_MS: RangeInclusive<f64> = 0.0..=600_000.0;
const BANDWIDTH_RANGE_MBIT_S: RangeInclusive<f64> = 0.1..=1e6;
const PAYMENT_SIZE_RANGE: RangeInclusive<usize> = 200..=65_536;
/// The payment details do not fit in the smallest payment.
const DETAILED_PAYMENT_SIZE_RANGE: RangeInclusive<usize> = 256..=65_536;

pub(super) fn validate_workload(workload: &Workload) -> Result<()> {
    check_range("validators", workload.validators, 1..=MAX_VALIDATORS)?;
    check_range("clients", workload.clients, 1..=MAX_CLIENTS)?;
    check_range("accounts", workload.accounts, 2..=MAX_ACCOUNTS)?;
    check_range("old_id_count", workload.old_id_count, 0..=MAX_OLD_ID_COUNT)?;
    check_indexes(&workload.audit, workload.get_node_count()).context("invalid audit list")?;
    check_range(
        "max_wait_ms",
        workload.max_wait_ms.unwrap_or(0.0),
        DELAY_RANGE_MS,
    )?;
    ensure!(
        !workload.archive
            || workload.audit.is_empty()
                && (workload.faults.iter()).all(|fault| fault.kind == FaultKind::Kill),
        "archive discards the old log, so it excludes audit and every fault but kill"
    );
    validate_traffic(&workload.traffic)?;
    ensure!(!workload.phases.is_empty(), "there is no [[phase]]");
    for phase in &workload.phases {
        check_range("phase duration_s", phase.duration_s, 0.001..=MAX_DURATION_S)?;
        check_range("phase rate", phase.rate, 0.0..=MAX_RATE)?;
        check_range("end_rate", phase.end_rate.unwrap_or(0.0), 0.0..=MAX_RATE)?;
    }
    for (index, change) in workload.changes.iter().enumerate() {
        change
            .validate_fields(workload)
            .with_context(|| format!("invalid [[change]] number {}", index + 1))?;
    }
    check_range(
        "validators with add_count",
        workload.get_node_count(),
        1..=MAX_VALIDATORS,
    )?;
    ensure!(
        workload.iter_permanent_members().count() > workload.get_node_count() / 2,
        "the changes add or remove half of the validators; expected that the others can approve each one"
    );
    if let Some(network) = &workload.network {
        validate_network(network, workload.validators).context("invalid [network]")?;
    }
    for (index, fault) in workload.faults.iter().enumerate() {
        validate_fault(fault, workload)
            .with_context(|| format!("invalid [[fault]] number {}", index + 1))?;
    }
    Ok(())
}

fn validate_traffic(traffic: &Traffic) -> Result<()> {
    check_range("payer_zipf", traffic.payer_zipf, 0.0..=10.0)?;
    check_range("payee_zipf", traffic.payee_zipf, 0.0..=10.0)?;
    check_range("ingress_zipf", traffic.ingress_zipf, 0.0..=10.0)?;
    check_range("duplicate_percent", traffic.duplicate_percent, 0.0..=100.0)?;
    check_range("overdraft_percent", traffic.overdraft_percent, 0.0..=100.0)?;
    let max_invalid_percent = 100.0 - traffic.overdraft_percent;
    check_range(
        "invalid_percent",
        traffic.invalid_percent,
        0.0..=max_invalid_percent,
    )?;
    check_range("feed_readers", traffic.feed_readers, 0..=10_000)?;
    for &count in &traffic.feed_partitions {
        check_range(
            "feed_partitions",
            count,
            1..=vatrena_types::MAX_FEED_PARTITION_COUNT,
        )?;
    }
    check_range("log_readers", traffic.log_readers, 0..=10_000)?;
    check_range(
        "lookups_per_second",
        traffic.lookups_per_second,
        0.0..=MAX_RATE,
    )?;
    check_range("payment_ids", traffic.payment_ids, 0..=3)?;
    if let Some(instant) = traffic.instant {
        check_range("with instant, payment_ids", traffic.payment_ids, 1..=2)?;
        check_range("reject_percent", instant.reject_percent, 0.0..=100.0)?;
        check_range(
            "ignore_percent",
            instant.ignore_percent,
            0.0..=100.0 - instant.reject_percent,
        )?;
    }
    for entry in &traffic.payment_bytes {
        check_range("payment_bytes size", entry.size, PAYMENT_SIZE_RANGE)?;
        if traffic.payment_ids > 0 {
            let name = "with payment_ids, payment_bytes size";
            check_range(name, entry.size, DETAILED_PAYMENT_SIZE_RANGE)?;
        }
        check_range("payment_bytes weight", entry.weight, 0.0..=1e9)?;
    }
    ensure!(
        traffic.payment_bytes.iter().any(|entry| entry.weight > 0.0),
        "payment_bytes has no entry with a positive weight"
    );
    Ok(())
}

fn validate_network(network: &Network, validator_count: usize) -> Result<()> {
    check_delay_range("control_delay_ms", network.control_delay_ms)?;
    check_delay_range("bulk_delay_ms", network.bulk_delay_ms)?;
    check_range("bulk_jitter_ms", network.bulk_jitter_ms, DELAY_RANGE_MS)?;
    check_delay_range("region_delay_ms", network.region_delay_ms)?;
    check_range("regions", network.regions.unwrap_or(1), 1..=MAX_VALIDATORS)?;
    for slow in &network.slow {
        check_indexes(&slow.validators, validator_count)?;
        check_delay_range("slow bulk_delay_ms", slow.bulk_delay_ms.unwrap_or_default())?;
    }
    let slow_caps = network.slow.iter().filter_map(|slow| slow.bulk_mbit_s);
    slow_caps
        .chain(network.bulk_mbit_s)
        .try_for_each(|cap| check_range("bulk_mbit_s", cap, BANDWIDTH_RANGE_MBIT_S))
}

fn validate_fault(fault: &Fault, workload: &Workload) -> Result<()> {
    let run_duration_s = workload.get_duration().as_secs_f64();
    check_range("at_s", fault.at_s, 0.0..=run_duration_s)?;
    let duration_s = fault.duration_s.unwrap_or(0.0);
    check_range("duration_s", duration_s, 0.0..=MAX_DURATION_S)?;
    check_range("delay_ms", fault.delay_ms.unwrap_or(0.0), DELAY_RANGE_MS)?;
    match &fault.validators {
        FaultTarget::List(indexes) => check_indexes(indexes, workload.validators)?,
        FaultTarget::Random { random } => check_range("random", *random, 0..=workload.validators)?,
        FaultTarget::Role(_) => {}
    }
    ensure!(
        fault.delay_ms.is_some()
            == matches!(fault.kind, FaultKind::SlowBulk | FaultKind::SlowControl),
        "delay_ms is required for kinds slow_bulk and slow_control, and invalid for any other"
    );
    let is_slow_cpu = fault.kind == FaultKind::SlowCpu;
    ensure!(
        fault.withheld_percent.is_some() == is_slow_cpu,
        "withheld_percent is required for kind slow_cpu, and invalid for any other"
    );
    ensure!(
        fault.core_count.is_none() || is_slow_cpu,
        "core_count is valid only for kind slow_cpu"
    );
    check_range(
        "withheld_percent",
        fault.withheld_percent.unwrap_or(0.0),
        0.0..=90.0,
    )?;
    check_range("core_count", fault.core_count.unwrap_or(1), 1..=1_024)?;
    ensure!(
        !fault.except_byzantine || fault.kind == FaultKind::Partition,
        "except_byzantine is valid only for kind partition"
    );
    ensure!(
        fault.behavior.is_some() == (fault.kind == FaultKind::Byzantine),
        "behavior is required for kind byzantine, and invalid for any other"
    );
    Ok(())
}

pub(super) fn check_indexes(indexes: &[usize], validator_count: usize) -> Result<()> {
    indexes
        .iter()
        .try_for_each(|&index| check_range("validator index", index, 0..=validator_count - 1))
}

fn check_delay_range(name: &str, [min, max]: [f64; 2]) -> Result<()> {
    check_range(&format!("{name} maximum"), max, DELAY_RANGE_MS)?;
    check_range(&format!("{name} minimum"), min, 0.0..=max)
}

fn check_range<T: Display + PartialOrd>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{name} is {value}; expected {} to {}",
        range.start(),
        range.end()
    );
    Ok(())
}
