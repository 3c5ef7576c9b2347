//! The time for which a leader may be past its deadlines (C6).

use std::time::Duration;

use crate::clock::Clock;

/// A leaky bucket over the time during which some duty of the leader is overdue. The leader may be late for one
/// part in `REPAYMENT_DIVISOR` of its term.
#[derive(Debug, Default)]
pub(crate) struct LatenessBudget<const REPAYMENT_DIVISOR: u32 = 100> {
    punctual_at: Duration,
    late_since: Option<Duration>,
    /// When all earlier lateness will have been repaid.
    repaid_at: Duration,
}

impl<const REPAYMENT_DIVISOR: u32> LatenessBudget<REPAYMENT_DIVISOR> {
    /// Notes the leader's earliest open `deadline`. Returns when a budget of `capacity` is exhausted
    /// unless the leader meets it.
    pub fn record_deadline(
        &mut self,
        deadline: Duration,
        capacity: Duration,
        clock: &Clock,
    ) -> Duration {
        let now = clock.now;
        if deadline <= now {
            self.late_since
                .get_or_insert(deadline.max(self.punctual_at));
        } else {
            if let Some(since) = self.late_since.take() {
                let lateness = (now - since).saturating_sub(clock.get_stalled_time(since));
                self.repaid_at = (self.repaid_at.max(since) + lateness * REPAYMENT_DIVISOR)
                    .min(now + capacity * REPAYMENT_DIVISOR);
            }
            self.punctual_at = now;
        }
        let start = self.late_since.unwrap_or(deadline);
        let debt = self.repaid_at.saturating_sub(start) / REPAYMENT_DIVISOR;
        let balance = capacity.saturating_sub(debt);
        start + balance + clock.get_stalled_time(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    fn create_clock(now_ms: u64) -> Clock {
        Clock::new(Now {
            monotonic: Duration::from_millis(now_ms),
            suspended: Duration::ZERO,
            wall_ms: 0,
        })
    }

    /// Applies deadlines at the given times, with a capacity of 200 ms.
    fn list_exhaustion_times_ms<const N: usize>(steps_ms: [(u64, u64); N]) -> [u128; N] {
        let mut budget = <LatenessBudget>::default();
        steps_ms.map(|(now_ms, deadline_ms)| {
            let [deadline, capacity] = [deadline_ms, 200].map(Duration::from_millis);
            let clock = create_clock(now_ms);
            budget
                .record_deadline(deadline, capacity, &clock)
                .as_millis()
        })
    }

    #[test]
    fn lateness_accumulates_across_deadlines_and_is_repaid_slowly() {
        let steps_ms = [
            (100, 200),
            (250, 200),
            (300, 280),
            (350, 400),
            (10_100, 10_200),
        ];
        assert_eq!(
            list_exhaustion_times_ms(steps_ms),
            [400, 400, 400, 452, 10_350]
        );
    }
}
