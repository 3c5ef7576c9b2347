//! The byte budget of an uplink, and the time for which anything may wait for it.
//! `docs/lanes.md` has the argument that rests on these values.

use std::time::Duration;

/// The share of the paced rate for batches. The remainder is for other messages and for framing.
pub(crate) const BATCH_SHARE: f64 = 0.95;
/// The share of the paced rate that the own lane takes at most, and so do relayed copies.
pub(crate) const MAX_PUSH_SHARE: f64 = 2.0 / 3.0;
/// The budget of an uplink is this share of the paced rate, or this multiple of the ledger's rate.
pub(crate) const MIN_BUDGET_SHARE: f64 = 0.45;
const LEDGER_RATE_FACTOR: f64 = 1.25;
/// A shorter time would let a stall lower the budget, which prolongs the stall.
pub(crate) const LEDGER_AVERAGING_TIME: Duration = Duration::from_secs(1);
/// A source declines an urgent request that it has not answered within this time.
pub(crate) const MAX_QUEUE_TIME: Duration = Duration::from_millis(40);
/// The same for a request for an old block, plus the round trip that asking again would cost.
pub(crate) const MAX_CATCH_UP_QUEUE_TIME: Duration = Duration::from_millis(500);
/// Each batch of a range adds this to that time, since they are read one after another.
pub(crate) const READ_TIME: Duration = Duration::from_millis(1);

/// Returns the rate up to which an uplink carries the own lane, and answers that nobody has paid for.
pub(crate) fn get_budget_rate(paced_rate: f64, ledger_rate: f64) -> f64 {
    (LEDGER_RATE_FACTOR * ledger_rate)
        .clamp(MIN_BUDGET_SHARE * paced_rate, MAX_PUSH_SHARE * paced_rate)
}

pub(crate) fn get_queue_time(is_urgent: bool, round_trip: Duration) -> Duration {
    if is_urgent {
        MAX_QUEUE_TIME
    } else {
        MAX_CATCH_UP_QUEUE_TIME + round_trip
    }
}
