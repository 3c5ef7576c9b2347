//! CPU time and memory of a process, accumulated over its restarts, and CPU time of the host.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use procfs::process::{Process, Stat};
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};

use crate::clock::RunClock;

/// The CPU time of a killed process is known only up to its last sample.
pub const USAGE_INTERVAL: Duration = Duration::from_secs(2);

/// The highest sample of each minute of the run.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct MinutePeaks(BTreeMap<usize, u64>);

impl MinutePeaks {
    /// A sample before the start counts in minute 0.
    pub fn record_value(&mut self, clock: &RunClock, value: u64) {
        self.raise_peak((clock.get_time_s() / 60.0) as usize, value);
    }

    pub fn get_peak(&self, minute: usize) -> u64 {
        self.0.get(&minute).copied().unwrap_or(0)
    }

    fn raise_peak(&mut self, minute: usize, value: u64) {
        self.0.insert(minute, self.get_peak(minute).max(value));
    }
}

/// Returns the resident memory of a process, or 0 if it has exited.
pub fn read_rss_bytes(process_id: u32) -> u64 {
    let statm = Process::new(process_id as i32).and_then(|process| process.statm());
    statm.map_or(0, |statm| statm.resident * procfs::page_size())
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    /// Keyed by thread name without a numeric suffix.
    pub thread_cpu_seconds: BTreeMap<String, f64>,
    /// How often the threads were given a core, with the same keys.
    pub thread_switch_counts: BTreeMap<String, f64>,
    /// The time for which threads were runnable but had no core. It shows an overloaded host.
    pub run_queue_seconds: f64,
    pub peak_rss_bytes: u64,
    pub rss_bytes: MinutePeaks,
}

impl ResourceUsage {
    pub fn merge_from(&mut self, other: &Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.run_queue_seconds += other.run_queue_seconds;
        for (name, cpu_seconds) in &other.thread_cpu_seconds {
            *self.thread_cpu_seconds.entry(name.clone()).or_default() += cpu_seconds;
        }
        for (name, switch_count) in &other.thread_switch_counts {
            *self.thread_switch_counts.entry(name.clone()).or_default() += switch_count;
        }
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
        for (&minute, &size_bytes) in &other.rss_bytes.0 {
            self.rss_bytes.raise_peak(minute, size_bytes);
        }
    }
}

#[derive(Default)]
pub struct UsageMeter {
    pub usage: ResourceUsage,
    process_ticks: HashMap<i32, u64>,
    thread_ticks: HashMap<i32, u64>,
    thread_run_queue_ns: HashMap<i32, u64>,
    thread_switch_counts: HashMap<i32, u64>,
}

impl UsageMeter {
    /// Samples `process_id`. The CPU time since its previous sample is added if `counts_cpu` is set.
    pub fn sample_process(&mut self, process_id: u32, counts_cpu: bool) {
        // The process or one of its threads may exit at any time; the previous sample then stands.
        let _ = self.read_process(process_id as i32, counts_cpu);
    }

    fn read_process(&mut self, process_id: i32, counts_cpu: bool) -> ProcResult<()> {
        let take_increase = |previous: &mut HashMap<i32, u64>, id, value: u64| {
            let increase = value.saturating_sub(previous.insert(id, value).unwrap_or(0));
            f64::from(counts_cpu) * increase as f64
        };
        let take_cpu_seconds = |previous: &mut HashMap<i32, u64>, stat: &Stat| {
            take_increase(previous, stat.pid, stat.utime + stat.stime)
                / procfs::ticks_per_second() as f64
        };
        let (process, usage) = (Process::new(process_id)?, &mut self.usage);
        usage.cpu_seconds += take_cpu_seconds(&mut self.process_ticks, &process.stat()?);
        usage.peak_rss_bytes = usage
            .peak_rss_bytes
            .max(process.status()?.vmhwm.unwrap_or(0) * 1024);
        for task in process.tasks()?.flatten() {
            let Ok(stat) = task.stat() else {
                continue;
            };
            let name = (stat.comm).trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
            *usage.thread_cpu_seconds.entry(name.into()).or_default() +=
                take_cpu_seconds(&mut self.thread_ticks, &stat);
            if let Ok(schedstat) = task.schedstat() {
                *usage.thread_switch_counts.entry(name.into()).or_default() +=
                    take_increase(&mut self.thread_switch_counts, task.tid, schedstat.pcount);
                usage.run_queue_seconds +=
                    take_increase(&mut self.thread_run_queue_ns, task.tid, schedstat.run_delay)
                        / 1e9;
            }
        }
        Ok(())
    }
}

/// Shares of a host's CPU time, and its traffic, during the phases.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CpuShares {
    /// Used by any process or by the kernel.
    pub busy_percent: f64,
    /// Withheld by the hypervisor.
    pub steal_percent: f64,
    /// Sent by any process, acknowledgements included.
    pub tcp_segments_per_second: f64,
}

/// The host's CPU time and TCP segments since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTicks {
    busy: u64,
    steal: u64,
    idle: u64,
    segment_count: u64,
}

/// Reads `Tcp: OutSegs`. `procfs::net::snmp` fails on a kernel that lacks any other counter.
fn read_segment_count() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut rows = text.lines().filter_map(|line| line.strip_prefix("Tcp: "));
    let mut columns = rows.next()?.split(' ').zip(rows.next()?.split(' '));
    columns.find(|(name, _)| *name == "OutSegs")?.1.parse().ok()
}

impl CpuTicks {
    /// Returns zeros if `/proc/stat` cannot be read.
    pub fn read_current() -> Self {
        KernelStats::current().map_or_else(
            |_| Self::default(),
            |KernelStats { total, .. }| Self {
                busy: total.user
                    + total.nice
                    + total.system
                    + total.irq.unwrap_or(0)
                    + total.softirq.unwrap_or(0),
                steal: total.steal.unwrap_or(0),
                idle: total.idle + total.iowait.unwrap_or(0),
                segment_count: read_segment_count().unwrap_or(0),
            },
        )
    }

    pub fn compute_shares_since(&self, earlier: &Self, duration: Duration) -> CpuShares {
        let [busy, steal, idle] = [
            (self.busy, earlier.busy),
            (self.steal, earlier.steal),
            (self.idle, earlier.idle),
        ]
        .map(|(current, previous)| current.saturating_sub(previous));
        let convert_to_percent =
            |ticks| (1000 * ticks / (busy + steal + idle).max(1)) as f64 / 10.0;
        CpuShares {
            busy_percent: convert_to_percent(busy),
            steal_percent: convert_to_percent(steal),
            tcp_segments_per_second: (self.segment_count.saturating_sub(earlier.segment_count)
                as f64
                / duration.as_secs_f64())
            .round(),
        }
    }
}
