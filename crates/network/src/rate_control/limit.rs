//! The limit of one priority in one direction, as a share of the configured link rate.
//!
//! Without a queue the limit is an estimate of the capacity, which grows faster the longer no queue
//! is seen, and not while the delay rises. A queue above the target lowers the estimate to the rate that the link has delivered,
//! and the limit stays below it until the queue has drained. A delay that does not drain has another
//! cause: it becomes the base delay, and the previous estimate is restored.
//!
//! A delay with another cause can also end by itself, which looks like a drained queue. So every limit
//! but the total keeps a lowered estimate only on evidence: the queue grew large, or
//! it returned when the previous estimate was tried again. The total is the last defence of Δ, so it keeps a lowered
//! estimate unless there is evidence against it: the delay [ended abruptly](super::delay_shape), or it began while
//! the link carried less than it had carried before.
//! Queues that grow or drain gradually, one after the other, prove a narrow link, and lower its target.
//!
//! A host that stalls has a large queue and delivers little, which says nothing about its link. So after a deep
//! cut, the total *probes*: it doubles until it is back at the previous estimate, or the queue has returned.

use std::collections::VecDeque;
use std::time::Duration;

use super::RateController;
use super::delay_shape::{Fall, classify_fall, has_preceding_ramp, has_steady_fall};
use crate::frame::{PRIORITY_COUNT, Priority};
use crate::link_budget::ClientClass;

/// Leaves room for packet headers, acknowledgements and control messages.
pub(super) const MAX_SHARE: f64 = 0.85;
/// Keeps every priority moving. Traffic below it is not the cause of a queue.
const MIN_SHARE: f64 = 0.02;
/// A host whose delays are noisy falls behind most easily, and would get the least for catching up. So repair
/// and catch-up keep this multiple of the live traffic. If the link lacks that room, the total's limit holds the queue.
pub(super) const MIN_BACKGROUND_RATIO: f64 = 0.25;
/// The estimate grows quickly up to this multiple of the traffic, or up to `RECOVERY_SHARE`. An unused
/// estimate is untested, so beyond both it grows slowly, and a pause in a flood does not restore it.
/// For the total, that holds only for `SLOW_GROWTH_UPDATE_COUNT` updates after the queue of a steady link.
const HEADROOM: f64 = 1.5;
const RECOVERY_SHARE: f64 = 0.5;
const SLOW_GROWTH_UPDATE_COUNT: u32 = 200;
/// Traffic below this share of the delivered rate builds no queue on a steady link.
const MIN_ONSET_RATIO: f64 = 0.85;
/// When f validators fail, the clients of each other one double at once, and bring their backlog.
const FAILOVER_FACTOR: f64 = 4.0;
/// The delivered rate is the highest mean of `MEAN_UPDATE_COUNT` consecutive updates in the history.
const HISTORY_UPDATE_COUNT: usize = 100;
const MEAN_UPDATE_COUNT: usize = 5;
/// A burst of this many updates proves its rate if no queue is seen during it and the further updates in which
/// its probes return.
const BURST_UPDATE_COUNT: usize = 2;
const FEEDBACK_UPDATE_COUNT: usize = 2;
/// Lets the estimate of bursty traffic follow its bound by about 15% per update.
const MAX_BURSTY_GROWTH_COUNT: u32 = 40;
/// The updates after which a queue of bulk data would have drained or be draining. The delay itself is added,
/// since it postpones the feedback.
const MAX_DRAIN_UPDATE_COUNT: u32 = 15;
/// A queue that drains for longer was deep. Late feedback then overstates the delivered rate, but the link was
/// busy throughout, so the mean rate of that time is its capacity.
const DEEP_DRAIN_UPDATE_COUNT: u32 = 25;
/// Bounds the traffic that a delay with another cause can hold back.
const MAX_DECREASE_COUNT: u32 = 5;
/// A queue that returns this much sooner than it took to drain shows that the capacity has fallen.
const RECURRENCE_MARGIN_UPDATE_COUNT: u32 = 2;
/// The updates for which a previous estimate is tried again, without growth.
const RETRY_UPDATE_COUNT: u32 = 6;
/// The factor on the estimate for each step of a probe. A smaller cut is not probed, since its queue would
/// return too slowly to be told from a new one.
const PROBE_FACTOR: f64 = 2.0;
/// The lowest step of a probe. Catch-up may start at this share at any time.
const MIN_PROBE_SHARE: f64 = 0.25;
/// A delay above this share of Δ that grew in several updates needs no second try.
const MAX_RETRIED_DELAY_SHARE: f64 = 0.5;
/// Two queues of a steady link within this many updates prove that it is narrow, for as many further updates.
const NARROW_LINK_UPDATE_COUNT: u32 = 100;
/// The factor on the total's target on such a link. At the full target, each of its queues peaks near Δ.
const NARROW_TARGET_FACTOR: f64 = 0.7;
/// The total's jitter is at least this multiple of the median of this many updates.
const RECENT_JITTER_FACTOR: f64 = 2.0;
const RECENT_JITTER_UPDATE_COUNT: usize = 9;
/// Per update, so that a queue that was mistaken for the base delay is found again.
const BASE_DELAY_DECAY: f64 = 0.998;

#[derive(Clone, Copy)]
pub(super) struct Tuning {
    /// The target delay as a share of Δ. The jitter of the delay is added to it.
    target_share: f64,
    /// The consecutive updates above the target that count as a queue.
    filter_update_count: usize,
    /// The factor on the limit for each update above the target. Its square root is the estimate's
    /// margin below the delivered rate.
    decrease_factor: f64,
    /// The growth of the estimate per update rises by this much with each update without a queue.
    growth_step: f64,
    /// The highest estimate of an idle priority, from which new traffic starts.
    initial_share: f64,
    /// The highest estimate above `initial_share`, as a multiple of the delivered rate.
    max_overshoot: f64,
    /// Up to this share, the estimate may instead be [`FAILOVER_FACTOR`] times the delivered rate.
    max_failover_share: f64,
    /// Whether the traffic comes in bursts, as pages do. The rate of a burst then counts as delivered, and
    /// the overshoot is measured on all traffic of the link, since only that determines a queue.
    is_bursty: bool,
    /// The lowest limit, as a multiple of the link's other traffic.
    min_other_ratio: f64,
    /// Whether the previous estimate is tried again after a small queue.
    retries_estimate: bool,
}

/// Indexed by priority. A false alarm costs catch-up nothing, and live traffic its latency.
pub(super) const TUNINGS: [Tuning; PRIORITY_COUNT] = [
    Tuning {
        target_share: 0.5,
        filter_update_count: 3,
        decrease_factor: 0.92,
        growth_step: 0.001,
        initial_share: MAX_SHARE,
        max_overshoot: HEADROOM,
        max_failover_share: 0.0,
        is_bursty: false,
        min_other_ratio: 0.0,
        retries_estimate: false,
    },
    Tuning {
        target_share: 0.25,
        filter_update_count: 2,
        decrease_factor: 0.75,
        growth_step: 0.002,
        initial_share: 0.4,
        max_overshoot: HEADROOM,
        max_failover_share: 0.0,
        is_bursty: false,
        min_other_ratio: MIN_BACKGROUND_RATIO,
        retries_estimate: true,
    },
    Tuning {
        target_share: 0.1,
        filter_update_count: 1,
        decrease_factor: 0.7,
        growth_step: 0.004,
        initial_share: 0.25,
        max_overshoot: HEADROOM,
        max_failover_share: 0.0,
        is_bursty: false,
        min_other_ratio: MIN_BACKGROUND_RATIO,
        retries_estimate: true,
    },
];

/// A node that catches up has no latency of its own to protect, and on a loaded host the lower target of
/// [`TUNINGS`] is exceeded without any queue. The grants still put repair first.
pub(super) const INGRESS_TUNINGS: [Tuning; PRIORITY_COUNT] = [
    TUNINGS[Priority::Live as usize],
    TUNINGS[Priority::Repair as usize],
    Tuning {
        initial_share: TUNINGS[Priority::CatchUp as usize].initial_share,
        growth_step: TUNINGS[Priority::CatchUp as usize].growth_step,
        ..TUNINGS[Priority::Repair as usize]
    },
];

/// Indexed by [`ClientClass`]. Any client can start a burst, so it starts far below
/// a configured rate that may be overstated, and exceeds a proven rate by little. Payments keep
/// capacity for a failover, up to the share that the link budget assures them.
pub(super) const CLIENT_TUNINGS: [Tuning; ClientClass::COUNT] = [
    Tuning {
        target_share: 0.15,
        growth_step: 0.01,
        initial_share: 0.1,
        max_overshoot: 1.12,
        max_failover_share: 0.25,
        min_other_ratio: 0.0,
        ..TUNINGS[Priority::Repair as usize]
    },
    Tuning {
        decrease_factor: 0.6,
        initial_share: 0.05,
        max_overshoot: 1.15,
        is_bursty: true,
        min_other_ratio: 0.0,
        ..TUNINGS[Priority::CatchUp as usize]
    },
];

#[derive(Clone, Copy, Default)]
struct Measurement {
    delay_s: f64,
    used_share: f64,
    other_share: f64,
}

/// The time from the detection of a queue until it has drained.
#[derive(Clone, Copy)]
struct Drain {
    share: f64,
    update_count: u32,
    /// The decreases while the queue was not growing.
    decrease_count: u32,
    previous_estimate: f64,
    previous_probe_target: Option<f64>,
    previous_growth_update_count: u32,
    /// Whether there is evidence that the previous estimate was too high.
    is_confirmed: bool,
    has_recurred: bool,
    /// Whether the delay began while the traffic was far below the delivered rate.
    has_low_onset: bool,
}

pub(super) struct Limit {
    tuning: Tuning,
    target_s: f64,
    max_retried_delay_s: f64,
    base_delay_s: f64,
    estimate: f64,
    drain: Option<Drain>,
    /// The consecutive updates in which the estimate grew quickly.
    growth_update_count: u32,
    /// The last drain's updates, minus those since it ended.
    recurrence_update_count: u32,
    /// The remaining updates in which a queue confirms the last one.
    retry_update_count: u32,
    /// The estimate at which the current probe ends.
    probe_target: Option<f64>,
    /// The updates since the last queue of a steady link.
    queue_age_update_count: u32,
    is_link_narrow: bool,
    /// Newest first.
    history: VecDeque<Measurement>,
}

impl Limit {
    pub(super) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            target_s: 0.0,
            max_retried_delay_s: 0.0,
            base_delay_s: 0.0,
            estimate: tuning.initial_share,
            drain: None,
            growth_update_count: 0,
            recurrence_update_count: 0,
            retry_update_count: 0,
            probe_target: None,
            queue_age_update_count: u32::MAX,
            is_link_narrow: false,
            history: vec![Measurement::default(); HISTORY_UPDATE_COUNT].into(),
        }
    }

    /// Must precede [`Self::update_share`].
    pub(super) fn set_delta(&mut self, delta: Duration) {
        self.target_s = self.tuning.target_share * delta.as_secs_f64();
        self.max_retried_delay_s = MAX_RETRIED_DELAY_SHARE * delta.as_secs_f64();
    }

    /// Returns the limit, given the measurements of the last update interval. `other_share` is what the
    /// link has carried besides in that interval.
    pub(super) fn update_share(
        &mut self,
        delay: Duration,
        used_share: f64,
        other_share: f64,
    ) -> f64 {
        self.history.pop_back();
        self.history.push_front(Measurement {
            delay_s: delay.as_secs_f64(),
            used_share,
            other_share,
        });
        self.queue_age_update_count = self.queue_age_update_count.saturating_add(1);
        self.is_link_narrow &= self.queue_age_update_count < NARROW_LINK_UPDATE_COUNT;
        let mut target_s = self.target_s + self.compute_jitter_s();
        if self.is_link_narrow {
            target_s *= NARROW_TARGET_FACTOR;
        }
        let list_delays = |count| self.history.iter().take(count).map(|entry| entry.delay_s);
        let standing_delay_s =
            list_delays(self.tuning.filter_update_count).fold(f64::MAX, f64::min);
        let is_delay_rising = list_delays(3).is_sorted_by(|later, earlier| later > earlier);
        let peak_delay_s = list_delays(MEAN_UPDATE_COUNT).fold(0.0, f64::max);
        self.base_delay_s = peak_delay_s.min(BASE_DELAY_DECAY * self.base_delay_s);
        let target_ratio = (standing_delay_s - self.base_delay_s).max(0.0) / target_s;
        let delivered_share = self.compute_delivered_share();
        if self.drain.is_none() && target_ratio > 1.0 && delivered_share > MIN_SHARE {
            self.start_drain(delivered_share);
        }
        let is_drain_overdue =
            (self.drain).is_some_and(|drain| self.is_drain_overdue(drain, standing_delay_s));
        match &mut self.drain {
            None if self.retry_update_count > 0 => self.retry_update_count -= 1,
            None if self.probe_target.is_some() => self.advance_probe(),
            // A higher rate would only steepen a queue that is beginning.
            None if is_delay_rising => {}
            None => self.raise_estimate(target_ratio, delivered_share),
            // With much jitter a drain ends early, and a real queue may remain.
            Some(drain)
                if target_ratio < 0.5
                    && !drain.is_confirmed
                    && standing_delay_s - self.base_delay_s < self.target_s =>
            {
                self.estimate = drain.previous_estimate;
                self.growth_update_count = drain.previous_growth_update_count;
                self.retry_update_count = RETRY_UPDATE_COUNT;
                self.drain = None;
            }
            Some(drain) if target_ratio < 0.5 => {
                let drain = *drain;
                self.finish_drain(drain, delivered_share);
            }
            Some(drain) if is_drain_overdue => {
                (self.base_delay_s, self.estimate) = (standing_delay_s, drain.previous_estimate);
                (self.drain, self.probe_target) = (None, None);
            }
            Some(drain) => {
                drain.update_count += 1;
                let is_growing = self.history[0].delay_s - self.history[2].delay_s > target_s / 4.0;
                let has_grown = |index: usize| {
                    self.history[index].delay_s - self.history[index + 1].delay_s
                        > self.target_s / 4.0
                };
                drain.is_confirmed |= has_grown(0)
                    && has_grown(1)
                    && standing_delay_s - self.base_delay_s > self.max_retried_delay_s;
                // A limit without a filter reacts to every small delay. A queue would change with the
                // rate, so a constant delay needs no further decrease.
                let change_s = (self.history[0].delay_s - self.history[1].delay_s).abs();
                let is_constant = self.tuning.filter_update_count == 1
                    && !drain.is_confirmed
                    && drain.update_count > 1
                    && change_s < self.target_s / 4.0;
                let may_decrease = is_growing || drain.decrease_count < MAX_DECREASE_COUNT;
                if target_ratio > 1.0 && may_decrease && !is_constant {
                    drain.decrease_count += u32::from(!is_growing);
                    let recent_share = used_share.max(self.history[1].used_share);
                    drain.share = self.tuning.decrease_factor * drain.share.min(recent_share);
                }
            }
        }
        let min_share = MIN_SHARE.max(self.tuning.min_other_ratio * self.compute_other_share());
        min_share.max(self.drain.map_or(self.estimate, |drain| drain.share))
    }

    fn compute_other_share(&self) -> f64 {
        let recent = self.history.iter().take(MEAN_UPDATE_COUNT);
        recent.map(|entry| entry.other_share).sum::<f64>() / MEAN_UPDATE_COUNT as f64
    }

    fn start_drain(&mut self, delivered_share: f64) {
        let (previous_estimate, decrease_factor) = (self.estimate, self.tuning.decrease_factor);
        self.estimate = self.estimate.min(decrease_factor.sqrt() * delivered_share);
        let has_recurred =
            std::mem::take(&mut self.recurrence_update_count) > RECURRENCE_MARGIN_UPDATE_COUNT;
        if has_recurred {
            self.estimate *= decrease_factor.powi(2);
        }
        self.estimate = self.estimate.max(MIN_SHARE);
        let is_retry = std::mem::take(&mut self.retry_update_count) > 0;
        let is_deep_cut = previous_estimate > PROBE_FACTOR * self.estimate;
        let is_probed = !self.tuning.retries_estimate && is_deep_cut && !is_retry;
        let probe_target = is_probed.then_some(previous_estimate);
        self.drain = Some(Drain {
            share: self.estimate,
            update_count: 0,
            decrease_count: 0,
            previous_estimate,
            previous_probe_target: std::mem::replace(&mut self.probe_target, probe_target),
            previous_growth_update_count: std::mem::take(&mut self.growth_update_count),
            is_confirmed: !self.tuning.retries_estimate || is_retry || has_recurred,
            has_recurred,
            has_low_onset: self.compute_used_share(MEAN_UPDATE_COUNT)
                < MIN_ONSET_RATIO * delivered_share,
        });
    }

    /// Returns the mean of the last `update_count` updates.
    fn compute_used_share(&self, update_count: usize) -> f64 {
        let entries = self.history.iter().take(update_count);
        entries.map(|entry| entry.used_share).sum::<f64>() / update_count as f64
    }

    /// Returns the delays above the base delay, newest first.
    fn list_excess_delays_s(&self) -> Vec<f64> {
        Vec::from_iter((self.history.iter()).map(|entry| entry.delay_s - self.base_delay_s))
    }

    /// Returns the updates since the delay exceeded the target, including this one.
    fn count_delayed_updates(&self, drain: Drain) -> usize {
        (drain.update_count as usize + self.tuning.filter_update_count + 1)
            .min(HISTORY_UPDATE_COUNT)
    }

    fn is_drain_overdue(&self, drain: Drain, standing_delay_s: f64) -> bool {
        let feedback_update_count =
            (standing_delay_s / RateController::UPDATE_INTERVAL.as_secs_f64()) as u32;
        if drain.update_count.saturating_sub(feedback_update_count) < MAX_DRAIN_UPDATE_COUNT {
            return false;
        }
        let earlier = (self.history.iter().skip(MEAN_UPDATE_COUNT))
            .take(self.tuning.filter_update_count)
            .map(|entry| entry.delay_s);
        earlier.fold(f64::MAX, f64::min) - standing_delay_s <= self.target_s / 2.0
            || !has_steady_fall(&self.list_excess_delays_s()[..self.count_delayed_updates(drain)])
    }

    /// Ends a confirmed `drain`. The total corrects its estimate by the course of the delay.
    fn finish_drain(&mut self, drain: Drain, delivered_share: f64) {
        (self.drain, self.recurrence_update_count) = (None, drain.update_count);
        if self.tuning.retries_estimate {
            return;
        }
        let (delays_s, update_count) = (
            self.list_excess_delays_s(),
            self.count_delayed_updates(drain),
        );
        let fall = classify_fall(&delays_s[..update_count]);
        let has_ramp = has_preceding_ramp(&delays_s[update_count - 1..], self.target_s);
        let is_deep = drain.update_count > DEEP_DRAIN_UPDATE_COUNT;
        // If the capacity has fallen for good, the queue recurs.
        if fall == Fall::Abrupt || (drain.has_low_onset && !drain.has_recurred && !is_deep) {
            return self.restore_estimate(drain, has_ramp, delivered_share);
        }
        if (fall == Fall::Gradual || has_ramp) && !drain.has_low_onset {
            self.is_link_narrow = self.queue_age_update_count < NARROW_LINK_UPDATE_COUNT;
            self.queue_age_update_count = 0;
        }
        if is_deep {
            self.estimate =
                (self.estimate.min(self.compute_used_share(update_count))).max(MIN_SHARE);
            self.probe_target = None;
        }
    }

    /// Undoes a `drain` that has not measured the capacity, and probes for the part that no traffic has proven.
    /// If `has_ramp`, the delay has covered a real queue, so a small decrease remains.
    fn restore_estimate(&mut self, drain: Drain, has_ramp: bool, delivered_share: f64) {
        let mut estimate = drain.previous_estimate;
        if has_ramp {
            estimate *= self.tuning.decrease_factor;
        } else {
            self.growth_update_count = drain.previous_growth_update_count;
            self.probe_target = drain.previous_probe_target.or(Some(estimate));
        }
        self.estimate = (estimate.min(HEADROOM * delivered_share)).max(self.estimate);
        self.probe_target.take_if(|target| *target <= self.estimate);
        self.retry_update_count = self.probe_target.map_or(0, |_| RETRY_UPDATE_COUNT);
        self.recurrence_update_count = 0;
    }

    fn advance_probe(&mut self) {
        let target = self.probe_target.expect("a probe is in progress");
        self.estimate = target.min((PROBE_FACTOR * self.estimate).max(MIN_PROBE_SHARE));
        self.retry_update_count = RETRY_UPDATE_COUNT;
        self.probe_target = Some(target).filter(|&target| self.estimate < target);
    }

    fn raise_estimate(&mut self, target_ratio: f64, delivered_share: f64) {
        let growth = self.tuning.growth_step * f64::from(self.growth_update_count);
        let mut failover_share = self
            .tuning
            .max_failover_share
            .min(FAILOVER_FACTOR * delivered_share);
        // Traffic that takes all it gets would use that capacity at once, so it gains none.
        if self.tuning.max_overshoot * self.history[0].used_share >= self.estimate {
            failover_share = failover_share.min(self.estimate);
        }
        let overshoot_share = if self.tuning.is_bursty {
            let other_share = self.compute_other_share();
            let total_share = delivered_share.max(self.compute_burst_share()) + other_share;
            self.tuning.max_overshoot * total_share - other_share
        } else {
            self.tuning.max_overshoot * delivered_share
        };
        let max_estimate = overshoot_share
            .max(failover_share)
            .clamp(self.tuning.initial_share, MAX_SHARE);
        self.estimate =
            max_estimate.min(self.estimate * (1.0 + growth * (1.0 - target_ratio).max(0.0)));
        self.growth_update_count = if self.estimate < max_estimate.min(self.compute_needed_share())
        {
            self.growth_update_count.saturating_add(1)
        } else if self.tuning.is_bursty {
            // The overshoot already bounds the estimate, and the next burst may raise that bound.
            (self.growth_update_count + 1).min(MAX_BURSTY_GROWTH_COUNT)
        } else {
            1
        };
        self.recurrence_update_count = self.recurrence_update_count.saturating_sub(1);
    }

    /// Returns the estimate up to which the growth is quick.
    fn compute_needed_share(&self) -> f64 {
        if self.tuning.retries_estimate {
            return RECOVERY_SHARE.max(HEADROOM * self.history[0].used_share);
        }
        if self.queue_age_update_count >= SLOW_GROWTH_UPDATE_COUNT {
            return MAX_SHARE;
        }
        // One update with little traffic must not restart the growth.
        let recent = self.history.iter().take(MEAN_UPDATE_COUNT);
        (recent.map(|entry| HEADROOM * entry.used_share)).fold(RECOVERY_SHARE, f64::max)
    }

    /// Returns the mean second difference of the delay. A queue changes smoothly, and noise does not.
    /// The total keeps its cuts, so it also uses the latest updates alone: a host's noise begins with its load.
    fn compute_jitter_s(&mut self) -> f64 {
        let windows = self.history.make_contiguous().array_windows();
        let differences = windows
            .map(|[third, second, first]| third.delay_s - 2.0 * second.delay_s + first.delay_s);
        let differences = differences.map(f64::abs);
        let mean_s = differences.clone().sum::<f64>() / HISTORY_UPDATE_COUNT as f64;
        if self.tuning.retries_estimate {
            return mean_s;
        }
        // The median ignores the few corners of a queue.
        let mut recent_s = Vec::from_iter(differences.take(RECENT_JITTER_UPDATE_COUNT));
        recent_s.sort_unstable_by(f64::total_cmp);
        mean_s.max(RECENT_JITTER_FACTOR * recent_s[RECENT_JITTER_UPDATE_COUNT / 2])
    }

    /// Returns the highest rate of a burst that has caused no queue.
    fn compute_burst_share(&mut self) -> f64 {
        let max_delay_s = self.base_delay_s + self.target_s / 2.0;
        let windows = self
            .history
            .make_contiguous()
            .windows(FEEDBACK_UPDATE_COUNT + BURST_UPDATE_COUNT);
        windows
            .filter(|window| window.iter().all(|entry| entry.delay_s <= max_delay_s))
            .map(|window| {
                window[FEEDBACK_UPDATE_COUNT..]
                    .iter()
                    .map(|entry| entry.used_share)
                    .sum::<f64>()
            })
            .fold(0.0, f64::max)
            / BURST_UPDATE_COUNT as f64
    }

    /// Bytes that only lengthened the queue do not count as delivered.
    fn compute_delivered_share(&mut self) -> f64 {
        let mean_duration_s =
            MEAN_UPDATE_COUNT as f64 * RateController::UPDATE_INTERVAL.as_secs_f64();
        let compute_rate = |window: &[Measurement]| {
            let used_sum: f64 = window[..MEAN_UPDATE_COUNT]
                .iter()
                .map(|entry| entry.used_share)
                .sum();
            let queue_growth_s = (window[0].delay_s - window[MEAN_UPDATE_COUNT].delay_s).max(0.0);
            used_sum / MEAN_UPDATE_COUNT as f64 / (1.0 + queue_growth_s / mean_duration_s)
        };
        let windows = self
            .history
            .make_contiguous()
            .windows(MEAN_UPDATE_COUNT + 1);
        windows.map(compute_rate).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_of_payments_admits_three_times_their_steady_rate_at_once() {
        for used_share in [0.02, 0.05, 0.08] {
            let tuning = CLIENT_TUNINGS[ClientClass::Payments as usize];
            let mut limit = Limit::new(tuning);
            limit.set_delta(Duration::from_millis(100));
            let shares = Vec::from_iter(
                (0..30).map(|_| limit.update_share(Duration::ZERO, used_share, 0.0)),
            );
            assert!(shares[29] >= 3.0 * used_share, "{shares:?}");
        }
    }
}
