//! The report as a few lines of text.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use super::{Report, ValidatorReport, ViewChange};
use crate::histogram::Percentiles;
use crate::load::TailReport;

/// The timeline is summarized in at most this many columns.
const TIMELINE_COLUMN_COUNT: usize = 40;

/// The number of entries in a list of the worst validators, seconds or hosts.
const WORST_ENTRY_COUNT: usize = 4;

const VIEW_CHANGE_ROW_COUNT: usize = 12;

/// Lists the keys of `entries` with the highest percentages.
fn format_highest<Key: Display>(
    entries: impl Iterator<Item = (Key, f64)>,
    precision: usize,
) -> String {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by(|left, right| right.1.total_cmp(&left.1));
    let texts: Vec<_> = (entries.iter().take(WORST_ENTRY_COUNT))
        .map(|(key, percent)| format!("{key}: {percent:.precision$}%"))
        .collect();
    texts.join(", ")
}

impl Display for TailReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let (tail, all) = (self.stages_ms, self.overall_stages_ms);
        write!(
            formatter,
            "mean ms (all payments): generator {} ({}), failover {} ({}), ordering {} ({}), receipt {} ({})",
            tail.generator,
            all.generator,
            tail.failover,
            all.failover,
            tail.ordering,
            all.ordering,
            tail.receipt,
            all.receipt
        )
    }
}

impl TailReport {
    fn format_distributions(&self) -> String {
        let convert_to_percent = |count| 100.0 * count as f64 / self.payment_count.max(1) as f64;
        let [validators, copies, seconds, processes] = [
            &self.by_first_validator,
            &self.by_copy_count,
            &self.by_second,
            &self.by_load_process,
        ]
        .map(|counts| {
            format_highest(
                counts
                    .iter()
                    .map(|(key, &count)| (key, convert_to_percent(count))),
                0,
            )
        });
        let rerouted_percent = convert_to_percent(self.rerouted_count);
        format!(
            "ingress {validators}; copies {copies}; {rerouted_percent:.0}% rerouted; second {seconds}; load process {processes}"
        )
    }
}

impl Display for ViewChange {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(
            formatter,
            "{:.1} s: {} leader {}, {} faulty; {}",
            self.time_s,
            if self.is_leader_faulty {
                "faulty"
            } else if self.is_leader_slow {
                "slow"
            } else {
                "timely"
            },
            self.leader
                .map_or("unknown".to_owned(), |leader| leader.to_string()),
            self.faulty_count,
            self.blames
        )
    }
}

impl Display for Percentiles {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let [p50, p99, p999, max] =
            [self.p50, self.p99, self.p999, self.max].map(|ms| ms.unwrap_or(f64::INFINITY));
        write!(
            formatter,
            "p50 {p50:.1}  p99 {p99:.1}  p99.9 {p999:.1}  max {max:.1} ms"
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let mut write_row = |label: &str, text: String| writeln!(formatter, "{label:<14}{text}");
        let (workload, load) = (&self.workload, &self.load);
        write_row(
            "workload",
            format!(
                "{}: {} validators in `{}`, {} clients, {:?}",
                self.name,
                workload.validators,
                self.validator_program,
                workload.clients,
                workload.get_duration()
            ),
        )?;
        for group in &self.hardware {
            let hardware = &group.hardware;
            write_row(
                "hardware",
                format!(
                    "{} x {}, {} cores, {} GiB, {}",
                    group.host_count,
                    hardware.cpu_model,
                    hardware.core_count,
                    hardware.memory_gib,
                    hardware.file_system
                ),
            )?;
        }
        write_row(
            "payments",
            format!(
                "{} submitted, {} committed ({:.0}/s), {} unresolved, {} repeated in the log",
                self.submitted,
                self.committed,
                self.committed_per_second,
                self.unresolved,
                self.checked.repeated_count
            ),
        )?;
        write_row("commit", self.commit_ms.to_string())?;
        write_row("settle", self.settle_ms.to_string())?;
        if self.steady_commit_ms.max != Some(0.0) {
            write_row("steady commit", self.steady_commit_ms.to_string())?;
            write_row("steady settle", self.steady_settle_ms.to_string())?;
        }
        write_row("commit p99", self.format_timeline())?;
        write_row("worst second", self.format_worst_second())?;
        for (label, tail) in [
            ("slowest 1%", &self.slowest_payments),
            ("in first 5 s", &self.slowest_warm_up_payments),
        ] {
            if tail.payment_count > 0 {
                write_row(label, tail.to_string())?;
                write_row("", tail.format_distributions())?;
            }
        }
        write_row(
            "blocks",
            format!(
                "{}, p50 {} bytes, max {} bytes; timestamp to receipt {}",
                self.checked.log_height,
                self.block_bytes.p50,
                self.block_bytes.max,
                self.block_to_receipt_ms
            ),
        )?;
        write_row(
            "control",
            format!(
                "{} view changes, {} messages, max delay {:.1} ms, {} over Δ",
                self.view_changes,
                self.control_messages,
                self.control_delay_max_ms,
                self.delta_breaches
            ),
        )?;
        if self.delta_breaches > 0 {
            write_row("untimely", self.format_untimely())?;
        }
        for change in self.ended_views.iter().take(VIEW_CHANGE_ROW_COUNT) {
            write_row("view change", change.to_string())?;
        }
        let stages = self
            .stages_ms
            .iter()
            .map(|(name, stage)| format!("{name} {}/{}", stage.p50, stage.p99));
        write_row("p50/p99 ms", stages.collect::<Vec<_>>().join(", "))?;
        write_row("validators", self.format_resources())?;
        write_row("x ledger", self.format_batch_bytes())?;
        write_row("packets/s", self.format_traffic(&["control.", "bulk."]))?;
        write_row("messages/s", self.format_traffic(&["messages."]))?;
        write_row("mean cores", self.format_threads())?;
        write_row("switches/s", self.format_switches())?;
        write_row(
            "load",
            format!(
                "{} processes, {:.2} cores, {:.2} waiting for a core, lag {}",
                load.process_count, load.cpu_cores, load.run_queue_cores, load.scheduling_lag_ms
            ),
        )?;
        if load.is_generator_limited {
            let lag = load.lookup_scheduling_lag_ms;
            write_row(
                "warning",
                format!(
                    "the generator was the limit; its lag counts as latency (lookup lag {lag})"
                ),
            )?;
        }
        write_row("hosts", self.format_hosts())?;
        let segment_rates = (self.hosts.values()).map(|shares| shares.tcp_segments_per_second);
        write_row(
            "TCP segments",
            format!(
                "{:.0}/s sent by all hosts, at most {:.0}/s by one",
                segment_rates.clone().sum::<f64>(),
                segment_rates.fold(0.0, f64::max)
            ),
        )?;
        write_row("clients", load.counters.to_string())?;
        let compute_rate =
            |name| load.counters.get_count(name) as f64 / workload.get_duration().as_secs_f64();
        let format_latencies = |total, steady| format!("{total}; steady {steady}");
        if workload.traffic.lookups_per_second > 0.0 {
            write_row(
                "reads",
                format!(
                    "{:.0}/s answered, {:.0}/s refused at once, {:.0}/s timed out",
                    compute_rate("lookups_answered"),
                    compute_rate("lookups_refused"),
                    compute_rate("lookup_timeouts")
                ),
            )?;
            write_row(
                "lookups",
                format_latencies(load.payment_lookup_ms, load.steady_payment_lookup_ms),
            )?;
            write_row(
                "balances",
                format_latencies(load.balance_lookup_ms, load.steady_balance_lookup_ms),
            )?;
        }
        if let reader_count @ 1.. = workload.traffic.log_readers {
            let rate_mb_s = compute_rate("log_bytes_read") / 1e6 / reader_count as f64;
            write_row(
                "log readers",
                format!("{reader_count}, each {rate_mb_s:.1} MB/s"),
            )?;
            write_row(
                "log lag",
                format_latencies(load.log_read_lag_ms, load.steady_log_read_lag_ms),
            )?;
        }
        if let Some(instant) = &load.instant {
            let [settled, declined, timed_out] =
                ["instant_settled", "instant_declined", "instant_timed_out"]
                    .map(|name| load.counters.get_count(name));
            let unresolved = instant.unresolved;
            write_row(
                "instant",
                format!(
                    "{settled} settled, {declined} declined, {timed_out} timed out, {unresolved} unresolved"
                ),
            )?;
            write_row(
                "creditor",
                format_latencies(instant.creditor_ms, instant.steady_creditor_ms),
            )?;
            write_row(
                "final status",
                format_latencies(instant.final_status_ms, instant.steady_final_status_ms),
            )?;
        }
        if let Some(feeds) = &load.feeds {
            write_row(
                "feed readers",
                format!(
                    "{}, together {:.0} entries/s in {:.0} pages/s; at most {:.0} ms behind at the end",
                    workload.traffic.feed_readers,
                    compute_rate("feed_entries"),
                    compute_rate("feed_pages"),
                    feeds.backlog_ms.max.unwrap_or(f64::INFINITY),
                ),
            )?;
            for (name, total, steady) in [
                ("member lag", feeds.lag_ms, feeds.steady_lag_ms),
                (
                    "account lag",
                    feeds.account_lag_ms,
                    feeds.steady_account_lag_ms,
                ),
                (
                    "receipt lag",
                    feeds.settlement_lag_ms,
                    feeds.steady_settlement_lag_ms,
                ),
                (
                    "absence",
                    feeds.absence_lookup_ms,
                    feeds.steady_absence_lookup_ms,
                ),
            ] {
                write_row(name, format_latencies(total, steady))?;
            }
        }
        if let Some(text) = self.format_catch_up() {
            write_row("catch-up", text)?;
        }
        for validator in self
            .validators
            .iter()
            .filter(|v| self.faults.is_byzantine(v.index))
        {
            if let Some(message) = &validator.unexpected_exit {
                write_row("warning", format!("Byzantine {message}"))?;
            }
        }
        for entry in self.minutes.iter().filter(|_| self.minutes.len() > 1) {
            write_row(&format!("minute {}", entry.minute), entry.to_string())?;
        }
        if !self.lies.is_empty() {
            write_row("lies", self.lies.to_string())?;
        }
        write_row(
            "checked",
            format!(
                "{} logs, {} outcomes, {} balances, {} feed entries, {} absences: {} violations",
                self.checked.log_count,
                self.checked.outcome_count,
                self.checked.balance_count,
                self.checked.feed_entry_count,
                self.checked.absence_count,
                self.violations.len()
            ),
        )?;
        (self.violations.iter()).try_for_each(|violation| write_row("VIOLATION", violation.clone()))
    }
}

impl Report {
    /// Lists the worst per-second commit p99 of each interval.
    fn format_timeline(&self) -> String {
        let interval_s = self.timeline.len().div_ceil(TIMELINE_COLUMN_COUNT).max(1);
        let columns: Vec<_> = (self.timeline.chunks(interval_s))
            .map(|entries| {
                let latencies = entries
                    .iter()
                    .map(|entry| entry.commit_p99_ms.unwrap_or(f64::INFINITY));
                format!("{:.0}", latencies.fold(0.0, f64::max))
            })
            .collect();
        format!("per {interval_s} s: {}", columns.join(" "))
    }

    fn format_worst_second(&self) -> String {
        let (second, p99_ms) = (self.timeline.iter())
            .map(|entry| (entry.second, entry.commit_p99_ms.unwrap_or(f64::INFINITY)))
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .unwrap_or_default();
        format!("commit p99 {p99_ms:.1} ms in second {second}")
    }

    fn format_untimely(&self) -> String {
        let counts = self.timeline.iter().map(|entry| entry.untimely_count);
        let late_percents = self.validators.iter().map(|validator| {
            (
                validator.index,
                validator
                    .late_received_percent
                    .max(validator.late_sent_percent),
            )
        });
        format!(
            "up to {} validators, in {} of {} s; messages over Δ by validator {}",
            counts.clone().max().unwrap_or(0),
            counts.filter(|&count| count > 0).count(),
            self.timeline.len(),
            format_highest(late_percents, 3)
        )
    }

    fn format_hosts(&self) -> String {
        let hosts = self.hosts.iter();
        format!(
            "busy {}; steal mean {:.1}%, {}",
            format_highest(
                hosts
                    .clone()
                    .map(|(name, shares)| (name, shares.busy_percent)),
                0
            ),
            hosts
                .clone()
                .map(|(_, shares)| shares.steal_percent)
                .sum::<f64>()
                / self.hosts.len() as f64,
            format_highest(hosts.map(|(name, shares)| (name, shares.steal_percent)), 0),
        )
    }

    /// Lists the validators that took longest to catch up.
    fn format_catch_up(&self) -> Option<String> {
        let mut times: Vec<_> = (self.validators.iter())
            .filter_map(|validator| {
                Some((
                    validator.catch_up_s?,
                    validator.rejoin_s?,
                    validator.execute_s?,
                    validator.index,
                ))
            })
            .collect();
        times.sort_by(|left, right| right.0.total_cmp(&left.0));
        let entries: Vec<_> = (times.iter().take(WORST_ENTRY_COUNT))
            .map(|(catch_up_s, rejoin_s, execute_s, index)| {
                format!(
                    "{index}: {catch_up_s:.1} s (header {rejoin_s:.1} s, state {execute_s:.1} s)"
                )
            })
            .collect();
        (!times.is_empty()).then(|| format!("slowest of {}: {}", times.len(), entries.join(", ")))
    }

    fn format_resources(&self) -> String {
        let validators = self.validators.iter();
        let cores = validators.clone().map(|validator| validator.cpu_cores);
        let run_queue_cores: f64 = validators
            .clone()
            .map(|validator| validator.run_queue_cores)
            .sum();
        let max_rss_bytes = validators
            .clone()
            .map(|validator| validator.peak_rss_bytes)
            .max();
        let max_bytes_sent = validators.map(|validator| validator.bytes_sent).max();
        format!(
            "cores mean {:.2}, max {:.2}, mean {:.2} waiting for a core; max RSS {} MiB; max sent {:.2} x ledger",
            cores.clone().sum::<f64>() / self.validators.len() as f64,
            cores.fold(0.0, f64::max),
            run_queue_cores / self.validators.len() as f64,
            max_rss_bytes.unwrap_or(0) >> 20,
            max_bytes_sent.unwrap_or(0) as f64 / self.ledger_bytes as f64,
        )
    }

    /// Lists, by cause, the mean and the maximum over the validators without a fault.
    fn format_batch_bytes(&self) -> String {
        let mut ratios = BTreeMap::<_, Vec<f64>>::new();
        for validator in &self.validators {
            if !(self.faults).is_faulty_between(validator.index, 0.0, f64::INFINITY) {
                for (cause, &size_bytes) in &validator.batch_bytes {
                    (ratios.entry(cause).or_default())
                        .push(size_bytes as f64 / self.ledger_bytes as f64);
                }
            }
        }
        let entries = ratios.iter().map(|(cause, ratios)| {
            let mean = ratios.iter().sum::<f64>() / ratios.len() as f64;
            format!(
                "{cause} {mean:.2}/{:.2}",
                ratios.iter().copied().fold(0.0, f64::max)
            )
        });
        format!("mean/max {}", entries.collect::<Vec<_>>().join(", "))
    }

    /// Lists the rates whose names have one of `prefixes`, as the mean over the validators without a fault.
    fn format_traffic(&self, prefixes: &[&str]) -> String {
        let validators: Vec<_> = (self.validators.iter())
            .filter(|entry| !(self.faults).is_faulty_between(entry.index, 0.0, f64::INFINITY))
            .collect();
        let mut means = BTreeMap::<_, f64>::new();
        for (name, rate) in validators
            .iter()
            .flat_map(|entry| &entry.traffic_per_second)
        {
            if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                *means
                    .entry(name.trim_start_matches("messages."))
                    .or_default() += rate / validators.len() as f64;
            }
        }
        let entries = means.iter().filter(|(_, mean)| **mean >= 1.0);
        let entries = entries.map(|(name, mean)| format!("{name} {mean:.0}"));
        entries.collect::<Vec<_>>().join(", ")
    }

    /// Returns the mean of the validators for each thread name.
    fn compute_thread_means(
        &self,
        get_values: fn(&ValidatorReport) -> &BTreeMap<String, f64>,
    ) -> BTreeMap<&str, f64> {
        let mut means = BTreeMap::<_, f64>::new();
        for (name, value) in self.validators.iter().flat_map(get_values) {
            *means.entry(name.as_str()).or_default() += value / self.validators.len() as f64;
        }
        means
    }

    fn format_threads(&self) -> String {
        let means = self.compute_thread_means(|validator| &validator.thread_cpu_cores);
        let entries = means.iter().filter(|(_, cores)| **cores >= 0.001);
        Vec::from_iter(entries.map(|(name, cores)| format!("{name} {cores:.3}"))).join(", ")
    }

    fn format_switches(&self) -> String {
        let means = self.compute_thread_means(|validator| &validator.thread_switches_per_second);
        let entries = means.iter().filter(|(_, rate)| **rate >= 50.0);
        let entries = Vec::from_iter(entries.map(|(name, rate)| format!("{name} {rate:.0}")));
        format!(
            "all {:.0}; {}",
            means.values().sum::<f64>(),
            entries.join(", ")
        )
    }
}
