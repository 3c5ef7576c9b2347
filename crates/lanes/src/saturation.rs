//! What relays can carry while the ledger's rate fills most uplinks.
//!
//! A relay with a full uplink sheds its copies. Their targets fetch them a round trip later, partly twice,
//! and acknowledge nothing of the lane meanwhile. So an owner then sends those copies itself, and its
//! batches wait for its own uplink, in a queue that admission bounds. See `journal/saturated-uplinks.md`.

use crate::{
    contributions::Standing,
    routing::{Rates, Target},
};

/// The share of the paced rate up to which the own lane then fills an uplink. With more, the ledger's rate
/// would exceed what a validator without clients can receive.
pub(crate) const SATURATED_SHARE: f64 = 0.85;
/// Below this share of the paced rate, full uplinks are an attack's effect, and a hot lane still needs its relays.
const MIN_LEDGER_SHARE: f64 = 0.6;
/// An uplink with less than this share of the paced rate to spare is full.
const MIN_RELAY_SPARE_SHARE: f64 = 0.3;
/// A report excludes the copies that its sender relays already, so without a gain
/// it would settle at half of its capacity.
const SPARE_RATE_GAIN: f64 = 1.5;

fn is_full(spare_rate: f64, rates: Rates) -> bool {
    spare_rate < MIN_RELAY_SPARE_SHARE * rates.egress
}

/// Returns whether the ledger's rate is high, and the uplinks of at least half of `targets` are full.
pub(crate) fn is_saturated(targets: &[Target], rates: Rates) -> bool {
    let full_targets =
        (targets.iter()).filter(|target| is_full(target.spare_bytes_per_second, rates));
    rates.ledger > MIN_LEDGER_SHARE * rates.egress && 2 * full_targets.count() >= targets.len()
}

/// Returns how many copies of each batch of every lane `relay` can forward on average. It is 0 for one that is
/// idle, or full after its spare rate is scaled by its `reliability`.
pub(crate) fn get_relay_capacity(relay: &Target, reliability: f64, rates: Rates) -> f64 {
    let spare_rate = reliability * relay.spare_bytes_per_second;
    match relay.standing == Standing::Idle || is_full(spare_rate, rates) {
        true => 0.0,
        false => SPARE_RATE_GAIN * spare_rate / rates.ledger,
    }
}
