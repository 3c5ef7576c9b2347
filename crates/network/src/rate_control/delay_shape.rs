//! Tells the queue of a steady link from other delays. Each function takes delays in seconds, newest first.
//!
//! The queue of a steady link is the integral of its excess traffic, so it grows and drains over several
//! updates. A delay that vanishes at once had another cause, or a bottleneck that no longer exists.

/// A delay ends abruptly if it loses this share of its peak in one update.
const ABRUPT_FALL_SHARE: f64 = 2.0 / 3.0;
/// A fall is gradual if no update takes this share of the peak.
const GRADUAL_FALL_SHARE: f64 = 0.5;
/// The rises within a steady fall, as a share of that fall.
const MAX_RISE_PER_FALL: f64 = 0.5;
/// A larger rise in one update, as a share of the target delay, belongs to a step and not to a ramp.
const MAX_RAMP_RISE_SHARE: f64 = 0.5;
/// A ramp rises in this many consecutive updates. Independent noise of any size does so in one case of 24.
const RAMP_UPDATE_COUNT: usize = 3;
/// The least height of a ramp, as a share of the target delay.
const MIN_RAMP_HEIGHT_SHARE: f64 = 0.2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fall {
    Abrupt,
    Ambiguous,
    Gradual,
}

/// Returns whether the delay has fallen since its peak without rising much in between.
pub(super) fn has_steady_fall(delays_s: &[f64]) -> bool {
    let peak_s = delays_s.iter().copied().fold(0.0, f64::max);
    let since_peak = (delays_s.array_windows()).take_while(|[later, _]| *later < peak_s);
    let rise_s: f64 = (since_peak.map(|[later, earlier]| (later - earlier).max(0.0))).sum();
    rise_s <= MAX_RISE_PER_FALL * (peak_s - delays_s[0])
}

pub(super) fn classify_fall(delays_s: &[f64]) -> Fall {
    let peak_s = delays_s.iter().copied().fold(0.0, f64::max);
    let falls_s = (delays_s.array_windows()).map(|[later, earlier]| earlier - later);
    match falls_s.fold(0.0, f64::max) / peak_s {
        ABRUPT_FALL_SHARE.. => Fall::Abrupt,
        GRADUAL_FALL_SHARE.. => Fall::Ambiguous,
        _ => Fall::Gradual,
    }
}

/// Returns whether a queue was growing before the step, if any, that leads to the first of `delays_s`.
pub(super) fn has_preceding_ramp(delays_s: &[f64], target_s: f64) -> bool {
    let step_update_count = (delays_s.array_windows())
        .take_while(|[later, earlier]| later - earlier > MAX_RAMP_RISE_SHARE * target_s)
        .count();
    (delays_s[step_update_count..].get(..=RAMP_UPDATE_COUNT)).is_some_and(|ramp| {
        ramp[0] >= MIN_RAMP_HEIGHT_SHARE * target_s
            && ramp.is_sorted_by(|later, earlier| later > earlier)
    })
}
