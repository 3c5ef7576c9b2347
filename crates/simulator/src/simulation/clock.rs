//! A host's monotonic clock, which drifts, and its wall clock, which is slewed and can be stepped.

use std::{ops::Range, time::Duration};

use vatrena_consensus::Now;

use super::{random::Random, scenario::Scenario};

/// Unix time at the start of a run.
const START_WALL_MS: u64 = 1_800_000_000_000;
/// The node's monotonic clock is the raw oscillator. The safety waits must tolerate this drift.
const MAX_DRIFT_PPM: u64 = 15_000;
/// The default limit of chrony, rounded up.
const MAX_SLEW_PPM: u64 = 84_000;
const MILLION: u64 = 1_000_000;

/// Returns the true Unix time.
pub(super) fn get_true_wall_ms(now: Duration) -> u64 {
    START_WALL_MS + now.as_millis() as u64
}

pub(super) struct HostClock {
    rate_ppm: u64,
    /// The wall clock's error sweeps back and forth over this range, centered on zero, at `slew_ppm`.
    max_skew_ms: u64,
    slew_ppm: u64,
    slew_phase_ms: u64,
    /// Nonzero while the wall clock is stepped.
    pub wall_step_ms: i64,
    /// Since when a running process has seen it stepped by more than a correction.
    pub stepped_at: Duration,
    /// The latest span in which the monotonic clock stands still, and the length of the earlier ones.
    suspension: Range<Duration>,
    earlier_suspended_time: Duration,
}

impl HostClock {
    pub fn new(scenario: &Scenario, random: &mut Random) -> Self {
        let max_skew_ms = scenario.parameters.max_clock_skew_ms;
        let drifts_ppm = [0, 2 * MAX_DRIFT_PPM, random.draw_below(2 * MAX_DRIFT_PPM)];
        Self {
            rate_ppm: MILLION - MAX_DRIFT_PPM + random.choose_item(&drifts_ppm),
            max_skew_ms,
            slew_ppm: random.choose_item(&[0, 0, MAX_SLEW_PPM]),
            slew_phase_ms: random.draw_below(2 * max_skew_ms),
            wall_step_ms: 0,
            stepped_at: Duration::ZERO,
            suspension: Range::default(),
            earlier_suspended_time: Duration::ZERO,
        }
    }

    pub fn suspend_clock(&mut self, span: Range<Duration>) {
        self.earlier_suspended_time = self.get_suspended_time(span.start);
        self.suspension = span;
    }

    /// Ends a suspension early, as a restart does.
    pub fn resume_clock(&mut self, now: Duration) {
        self.suspension.end = self.suspension.end.min(now);
    }

    pub fn is_suspended(&self, now: Duration) -> bool {
        self.suspension.contains(&now)
    }

    pub fn get_resume_time(&self) -> Duration {
        self.suspension.end
    }

    fn get_suspended_time(&self, now: Duration) -> Duration {
        self.earlier_suspended_time
            + now
                .min(self.suspension.end)
                .saturating_sub(self.suspension.start)
    }

    pub fn read_monotonic_time(&self, now: Duration) -> Duration {
        let running_time = now - self.get_suspended_time(now);
        Duration::from_nanos(running_time.as_nanos() as u64 * self.rate_ppm / MILLION)
    }

    pub fn read_time(&self, now: Duration) -> Now {
        let phase_ms = self.slew_phase_ms + now.as_millis() as u64 * self.slew_ppm / MILLION;
        let error_ms = (phase_ms % (2 * self.max_skew_ms)).abs_diff(self.max_skew_ms);
        Now {
            monotonic: self.read_monotonic_time(now),
            suspended: self.get_suspended_time(now),
            wall_ms: (get_true_wall_ms(now) + error_ms - self.max_skew_ms / 2)
                .saturating_add_signed(self.wall_step_ms),
        }
    }

    /// Returns the simulated time at which the monotonic clock reaches `deadline`.
    pub fn convert_deadline(&self, deadline: Duration) -> Duration {
        let deadline_ns = deadline.as_nanos().min(u128::from(u64::MAX / MILLION)) as u64;
        Duration::from_nanos((deadline_ns * MILLION).div_ceil(self.rate_ppm))
            + self.get_suspended_time(Duration::MAX)
    }
}
