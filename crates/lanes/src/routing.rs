//! The routes of the own lane's batches.
//!
//! A second hop costs a bulk delay, so the owner sends as many copies itself as its budget allows:
//! to the contributors, nearest first. Relays forward the remaining copies. They are chosen by their
//! spare capacity, their distance and their record.

use std::time::Duration;

use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatrena_flow::RateMeter;
use vatrena_types::{BatchHeader, PeerIndex, ValidatorIndex};

use crate::{
    budget::{MAX_PUSH_SHARE, MAX_QUEUE_TIME, MIN_BUDGET_SHARE, get_budget_rate},
    contributions::Standing,
    relay_record::RelayRecord,
};

/// An owner whose median round trip exceeds its shortest by this much sends through its nearest
/// peers. Directly, its batches would be ordered long before half the validators received them, and
/// the execution of every block would wait for their fetch.
pub(crate) const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(400);
/// A relay's weight falls with this power of its expected delay divided by the square of its reliability.
const WEIGHT_EXPONENT: i32 = 6;
/// A relay counts as having at least this share of the egress rate to spare.
const MIN_SPARE_SHARE: f64 = 0.125;
/// An owner exceeds its budget to send copies to a quorum, and to one more of this many validators.
const LATE_TARGET_DIVISOR: usize = 8;

/// A direct receiver, and the validators to which it forwards the batch.
pub(crate) type Route = (Target, Vec<ValidatorIndex>);

/// A validator that is to get a batch.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Target {
    pub peer: PeerIndex,
    pub standing: Standing,
    pub round_trip: Duration,
    pub spare_bytes_per_second: f64,
    /// Whether it has just delivered or acknowledged a batch. One that stops does so long before its standing falls.
    pub is_active: bool,
    /// Whether it is the last of its standing to get its copy from a relay, or to be one.
    pub prefers_direct_copy: bool,
}

impl Target {
    fn is_contributor(&self) -> bool {
        self.standing == Standing::Contributor
    }

    /// Returns how long it needs to relay `size_bytes`, on a link like the owner's.
    fn get_send_time(&self, size_bytes: f64, egress_rate: f64) -> Duration {
        let rate = (self.spare_bytes_per_second)
            .clamp(MIN_SPARE_SHARE * egress_rate, MAX_PUSH_SHARE * egress_rate);
        Duration::from_secs_f64(size_bytes / rate)
    }
}

/// The rates from which the routes of a batch follow, in bytes per second.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rates {
    /// To which the uplink is paced.
    pub egress: f64,
    pub ledger: f64,
}

#[derive(Debug)]
pub(crate) struct Router {
    validator_count: usize,
    quorum: usize,
    own_rate: RateMeter,
    /// When the copies sent so far will have left, at the lane's share of the paced rate.
    idle_at: Duration,
    /// The same for each relay and the copies that it was given.
    relay_idle_times: Vec<Duration>,
    pub record: RelayRecord,
}

impl Router {
    pub fn new(validator_count: usize, quorum: usize) -> Self {
        Self {
            validator_count,
            quorum,
            own_rate: RateMeter::default(),
            idle_at: Duration::ZERO,
            relay_idle_times: vec![Duration::ZERO; validator_count],
            record: RelayRecord::new(validator_count),
        }
    }

    pub fn set_counts(&mut self, validator_count: usize, quorum: usize) {
        (self.validator_count, self.quorum) = (validator_count, quorum);
        self.relay_idle_times
            .resize(validator_count, Duration::ZERO);
        self.record.set_validator_count(validator_count);
    }

    /// Returns the routes of a new batch, in sending order.
    pub fn plan_routes(
        &mut self,
        now: Duration,
        header: &BatchHeader,
        mut targets: Vec<Target>,
        rates: Rates,
    ) -> Vec<Route> {
        self.own_rate.add_bytes(now, header.size_bytes as usize);
        let own_rate = self.own_rate.get_rate(now);
        targets.sort_by_key(|target| target.round_trip);
        // With exactly a quorum, the slowest target decides. One that its clients have left is probably
        // that one, so it should neither wait for a relay nor be one.
        if targets.len() < self.quorum {
            for target in targets.iter_mut().filter(|target| !target.is_contributor()) {
                (target.standing, target.prefers_direct_copy) = (Standing::Contributor, true);
            }
        }
        let Some(median) = targets.get(targets.len().saturating_sub(1) / 2) else {
            return Vec::new();
        };
        let copy_count = self
            .count_copies(now, header.size_bytes, rates)
            .min(targets.len());
        let mut draw = Draw {
            record: &self.record,
            random: ChaCha8Rng::from_seed(header.compute_id().digest.0),
            now,
            idle_times: &self.relay_idle_times,
            min_round_trip: median.round_trip / 2,
            egress_rate: rates.egress,
            batch_bytes: f64::from(header.size_bytes),
        };
        let routes = if median.round_trip > targets[0].round_trip + DISTANT_ROUND_TRIP {
            // As few relays as can carry the lane, so that all targets get a batch at the same time.
            let relay_count = own_rate * targets.len() as f64 / (MIN_BUDGET_SHARE * rates.egress);
            let get_cost = |relay: &Target| {
                relay
                    .round_trip
                    .div_f64(draw.get_reliability(relay, &targets).max(0.01))
            };
            let mut relays = targets.clone();
            relays.sort_by_cached_key(get_cost);
            let mut relayed = relays.split_off((relay_count.ceil() as usize).min(copy_count));
            // A very near relay stays the cheapest even if it fails most targets.
            let is_unserved = |target: &mut Target| {
                (relays.iter()).all(|relay| self.record.has_failed(relay.peer, target.peer))
            };
            let direct_routes: Vec<Route> = (relayed.extract_if(.., is_unserved))
                .take(copy_count - relays.len())
                .map(|target| (target, Vec::new()))
                .collect();
            [self.assign_targets(&relays, &relayed), direct_routes].concat()
        } else {
            let [relays, other_relays] = draw.take_relays(&mut targets, copy_count);
            self.arrange_routes(targets, &relays, &other_relays, copy_count)
        };
        let copy_time = Duration::from_secs_f64(f64::from(header.size_bytes) / rates.egress);
        let live_count = routes
            .iter()
            .filter(|route| route.0.standing != Standing::Idle)
            .count();
        self.idle_at =
            self.idle_at.max(now) + live_count as u32 * copy_time.div_f64(MAX_PUSH_SHARE);
        for (relay, targets) in routes.iter().filter(|route| !route.1.is_empty()) {
            let idle_at = &mut self.relay_idle_times[relay.peer];
            *idle_at = now.max(*idle_at) + targets.len() as u32 * copy_time.div_f64(MAX_PUSH_SHARE);
        }
        self.record.add_routes(header.compute_id(), &routes);
        routes
    }

    /// Gives the copies that the relays leave of `copy_count` to the first `targets` by standing. The
    /// other targets get one of `relays`, which serve the contributors, or of `other_relays`.
    fn arrange_routes(
        &self,
        mut targets: Vec<Target>,
        relays: &[Target],
        other_relays: &[Target],
        copy_count: usize,
    ) -> Vec<Route> {
        // A target that one non-contributor has failed as a relay tries no further one.
        let others: Vec<_> = (targets.iter().chain(other_relays))
            .filter(|other| !other.is_contributor())
            .map(|other| other.peer)
            .collect();
        let list_usable_groups = |target: &Target| {
            let has_failed = |relay| self.record.has_failed(relay, target.peer);
            [
                relays.iter().any(|relay| !has_failed(relay.peer)),
                !target.is_contributor() && !others.iter().copied().any(has_failed),
            ]
        };
        targets.sort_by_cached_key(|target| {
            let has_relay = list_usable_groups(target).contains(&true);
            (
                target.standing,
                !target.prefers_direct_copy,
                !target.is_active,
                has_relay,
            )
        });
        let relayed = targets.split_off(copy_count - relays.len() - other_relays.len());
        let is_in_first_group = |target: &Target| match target.is_contributor() {
            _ if other_relays.is_empty() => true,
            true => !relays.is_empty(),
            false => list_usable_groups(target) == [true, false],
        };
        let (relayed, other_relayed): (Vec<_>, Vec<_>) =
            relayed.into_iter().partition(is_in_first_group);
        // The quorum completes when its most distant member has the batch, so that copy leaves first.
        let quorum_length = targets.len().min(self.quorum);
        targets[..quorum_length].reverse();
        let mut routes = self.assign_targets(relays, &relayed);
        routes.extend(targets.into_iter().map(|target| (target, Vec::new())));
        routes.extend(self.assign_targets(other_relays, &other_relayed));
        routes
    }

    /// Returns how many copies of a batch the owner may send. No other traffic changes that.
    fn count_copies(&self, now: Duration, size_bytes: u32, rates: Rates) -> usize {
        let count_within = |rate: f64| (rate / self.own_rate.get_rate(now)) as usize;
        let mut copy_count = count_within(get_budget_rate(rates.egress, rates.ledger));
        // Copies beyond the budget save a hop only if they reach a quorum. Some of their targets are late.
        let max_count = count_within(MAX_PUSH_SHARE * rates.egress);
        if max_count + 1 >= self.quorum {
            let late_count = self.validator_count / LATE_TARGET_DIVISOR;
            copy_count = copy_count.max(max_count.min(self.quorum - 1 + late_count));
        }
        // The rate lags behind a burst. The copies of one very large batch leave soonest with the
        // same fan-out on both hops.
        let free_time = (now + MAX_QUEUE_TIME).saturating_sub(self.idle_at.max(now));
        let min_count = if free_time.is_zero() {
            2
        } else {
            self.validator_count.isqrt()
        };
        let burst_count = (free_time.as_secs_f64() * MAX_PUSH_SHARE * rates.egress
            / f64::from(size_bytes)) as usize;
        copy_count.min(burst_count.max(min_count)).max(1)
    }

    /// Divides `targets` among `relays`: evenly, except that a target avoids the relays that fail.
    fn assign_targets(&self, relays: &[Target], targets: &[Target]) -> Vec<Route> {
        let peers = targets.iter().map(|target| target.peer);
        let create_route = |relay: &Target| {
            (
                self.record.get_reliability(relay.peer, peers.clone()),
                (*relay, Vec::new()),
            )
        };
        let mut routes: Vec<(f64, Route)> = relays.iter().map(create_route).collect();
        for target in peers.clone() {
            let get_weight = |(reliability, (relay, assigned)): &(f64, Route)| {
                let pair_reliability = self
                    .record
                    .get_reliability(relay.peer, [target].into_iter());
                reliability.powi(2) * pair_reliability.powi(WEIGHT_EXPONENT)
                    / (assigned.len() + 1) as f64
            };
            let route = (routes.iter_mut())
                .max_by(|left, right| get_weight(left).total_cmp(&get_weight(right)));
            let (_, (_, assigned)) = route.expect("relayed targets have a relay");
            assigned.push(ValidatorIndex::from_usize(target.into()));
        }
        routes.into_iter().map(|(_, route)| route).collect()
    }
}

/// The random choice of one batch's relays.
struct Draw<'a> {
    record: &'a RelayRecord,
    random: ChaCha8Rng,
    now: Duration,
    idle_times: &'a [Duration],
    /// With this bound, claiming a short round trip gains a bounded factor.
    min_round_trip: Duration,
    egress_rate: f64,
    batch_bytes: f64,
}

impl Draw<'_> {
    /// Removes from `targets` the relays for the contributors, and those for the others. The others
    /// preferably relay for each other, which costs the contributors only one copy per relay.
    fn take_relays(&mut self, targets: &mut Vec<Target>, copy_count: usize) -> [Vec<Target>; 2] {
        let contributor_count = targets
            .iter()
            .filter(|target| target.is_contributor())
            .count();
        let other_count = targets.len() - contributor_count.max(copy_count);
        let other_relay_count = other_count.isqrt().min(copy_count / 4).max(usize::from(
            other_count > 0 && copy_count >= contributor_count,
        ));
        let relayed_count = (contributor_count + other_relay_count).saturating_sub(copy_count);
        // A single copy goes to a contributor, since any peer can become one of the others by sending statuses.
        let max_relay_count = (copy_count - other_relay_count).max(1);
        let relay_count = ((relayed_count as f64).sqrt().ceil() as usize).min(max_relay_count);
        let other_relay_count = other_relay_count.min(copy_count - relay_count);
        [
            (true, relay_count, relayed_count),
            (false, other_relay_count, other_count),
        ]
        .map(|group| self.take_group(targets, group))
    }

    /// Each draw heeds the record of those in the group whom no earlier relay suits. Byzantine
    /// targets that report every honest relay therefore decide one draw, and honest ones the next.
    fn take_group(
        &mut self,
        targets: &mut Vec<Target>,
        (is_for_contributors, relay_count, relayed_count): (bool, usize, usize),
    ) -> Vec<Target> {
        let burst_bytes = self.batch_bytes * relayed_count as f64 / relay_count.max(1) as f64;
        let (mut relays, mut witnesses) = (Vec::<Target>::new(), Vec::new());
        for _ in 0..relay_count {
            if witnesses.is_empty() {
                witnesses.extend(targets.iter().filter(|target| {
                    target.standing != Standing::Idle
                        && target.is_contributor() == is_for_contributors
                }));
            }
            let get_weight = |relay: &Target| {
                let busy_time = self.idle_times[relay.peer].saturating_sub(self.now)
                    + relay.get_send_time(burst_bytes, self.egress_rate);
                let delay = relay.round_trip.max(self.min_round_trip) / 2 + busy_time;
                let is_preferred = match is_for_contributors {
                    true => relay.is_active,
                    false => !relay.is_contributor(),
                };
                if relay.prefers_direct_copy
                    || (is_for_contributors && relay.standing == Standing::Idle)
                {
                    return f64::MIN_POSITIVE;
                }
                let delay_seconds = delay.as_secs_f64() * if is_preferred { 1.0 } else { 2.0 };
                (self.get_reliability(relay, &witnesses).powi(2) / delay_seconds)
                    .powi(WEIGHT_EXPONENT)
                    .max(f64::MIN_POSITIVE)
            };
            let mut weighted: Vec<_> = targets
                .iter()
                .map(|relay| (*relay, get_weight(relay)))
                .collect();
            // Only the better half takes part, so that no rare draw delays a lane.
            weighted.sort_by(|left, right| right.1.total_cmp(&left.1));
            weighted.truncate(weighted.len().div_ceil(2));
            let choice = weighted.choose_weighted(&mut self.random, |entry| entry.1);
            let &(relay, _) = choice
                .expect("there are no more relays than targets, and their weights are positive");
            targets.retain(|target| target.peer != relay.peer);
            witnesses.retain(|witness: &Target| self.record.has_failed(relay.peer, witness.peer));
            relays.push(relay);
        }
        relays
    }

    fn get_reliability(&self, relay: &Target, targets: &[Target]) -> f64 {
        (self.record).get_reliability(relay.peer, targets.iter().map(|target| target.peer))
    }
}
