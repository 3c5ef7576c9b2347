//! The share of CPU time that the hypervisor withholds from this host.

/// The weight of a new sample. With four samples a second, a burst is remembered for some seconds.
const SAMPLE_WEIGHT: f64 = 0.125;
/// The position of `steal` among the counters of the `cpu` line; see proc_stat(5).
const STEAL_INDEX: usize = 7;

#[derive(Default)]
pub(crate) struct StealMeter {
    /// Stolen and total clock ticks.
    previous_ticks: Option<(u64, u64)>,
    share: f64,
}

impl StealMeter {
    /// Returns the smoothed share, which stays 0 where `/proc/stat` cannot be read.
    pub(crate) fn measure_share(&mut self) -> f64 {
        self.add_sample(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn add_sample(&mut self, statistics: &str) -> f64 {
        let counters = statistics.split_whitespace().skip(1).take(STEAL_INDEX + 1);
        let counters: Vec<u64> = counters.map_while(|counter| counter.parse().ok()).collect();
        if let Some(&stolen) = counters.get(STEAL_INDEX)
            && let total = counters.iter().sum::<u64>()
            && let Some((previous_stolen, previous_total)) =
                self.previous_ticks.replace((stolen, total))
            && total > previous_total
        {
            let sample =
                stolen.saturating_sub(previous_stolen) as f64 / (total - previous_total) as f64;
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
        let mut meter = StealMeter::default();
        assert_eq!(meter.add_sample(""), 0.0);
        assert_eq!(
            meter.add_sample("cpu  10 0 10 80 0 0 0 900 5 0\ncpu0 1 2"),
            0.0
        );
        assert_eq!(
            meter.add_sample("cpu  30 0 20 100 0 0 0 950 9 0\ncpu0 1 2"),
            SAMPLE_WEIGHT * 0.5
        );
    }
}
