//! The share of CPU time that the hypervisor withholds from this host.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use tracing::warn;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The weight of a new sample, with which a burst is remembered for some seconds.
const SAMPLE_WEIGHT: f64 = 0.125;

/// Samples on a thread of its own, since reading `/proc/stat` sums counters over all CPUs and
/// interrupts. The thread ends after the meter is dropped.
pub(crate) struct StealMeter {
    share_bits: Arc<AtomicU64>,
}

impl StealMeter {
    pub(crate) fn start() -> Self {
        let share_bits = Arc::new(AtomicU64::new(0));
        let output = Arc::downgrade(&share_bits);
        let run_sampler = move || {
            let mut average = StealAverage::default();
            while let Some(output) = output.upgrade() {
                if let Some((stolen_ticks, total_ticks)) = read_ticks() {
                    let share = average.add_sample(stolen_ticks, total_ticks);
                    output.store(share.to_bits(), Ordering::Relaxed);
                }
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        };
        let builder = std::thread::Builder::new().name("steal-meter".into());
        if let Err(error) = builder.spawn(run_sampler) {
            warn!(%error, "cannot start the thread that measures steal time");
        }
        Self { share_bits }
    }

    /// Returns the smoothed share, which stays 0 where `/proc/stat` cannot be read.
    pub(crate) fn get_share(&self) -> f64 {
        f64::from_bits(self.share_bits.load(Ordering::Relaxed))
    }
}

/// Returns the stolen and the total clock ticks of all CPUs.
fn read_ticks() -> Option<(u64, u64)> {
    let time = KernelStats::current().ok()?.total;
    let optional_ticks = [time.iowait, time.irq, time.softirq, time.steal];
    let optional_sum: u64 = optional_ticks.into_iter().flatten().sum();
    Some((
        time.steal?,
        time.user + time.nice + time.system + time.idle + optional_sum,
    ))
}

#[derive(Default)]
struct StealAverage {
    previous_ticks: Option<(u64, u64)>,
    share: f64,
}

impl StealAverage {
    fn add_sample(&mut self, stolen_ticks: u64, total_ticks: u64) -> f64 {
        let previous = self.previous_ticks.replace((stolen_ticks, total_ticks));
        if let Some((previous_stolen, previous_total)) = previous
            && total_ticks > previous_total
        {
            let sample = stolen_ticks.saturating_sub(previous_stolen) as f64
                / (total_ticks - previous_total) as f64;
            self.share += SAMPLE_WEIGHT * (sample - self.share);
        }
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_follows_the_growth_of_the_steal_counter() {
        let mut average = StealAverage::default();
        assert_eq!(average.add_sample(900, 1_000), 0.0);
        assert_eq!(average.add_sample(950, 1_100), SAMPLE_WEIGHT * 0.5);
        assert!(read_ticks().is_some_and(|(stolen, total)| stolen < total));
    }
}
