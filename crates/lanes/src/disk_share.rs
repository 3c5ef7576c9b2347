//! The part of this node's disk that one lane may take.
//!
//! Quotas apply where a transaction is admitted, so they do not bind a validator's own lane. Every
//! ordered batch has an honest holder, and holders stop a lane that would leave the others no space.
//!
//! Holders differ in their disks and in the usage that they have counted, so their shares alone could
//! stop every lane at some holder. A lane therefore also has room while [`RoundRobin`] admits it.

use std::time::Duration;

use vatrena_types::ValidatorIndex;

use crate::{DiskSpace, round_robin::RoundRobin};

/// A lane may have recently stored this multiple of the space that is still usable. A member may have
/// stored once as much, so that one member's clients cannot stop the lane of an honest validator.
const RECENT_USAGE_RATIO: f64 = 1.5;
/// The time constant with which stored bytes cease to be recent.
const USAGE_LIFETIME: Duration = Duration::from_secs(24 * 3_600);
/// Once the log has taken this multiple of the space that is still usable, the remainder is reserved
/// for the lanes that have used less than an equal part.
const DISK_RESERVE_RATIO: f64 = 9.0;
/// An owner refuses payments as if it had only this share of its free space. The remainder is for
/// those in flight, for exempt transactions, and for holders whose disks are a little fuller.
const OWNER_SPACE_SHARE: f64 = 0.8;

#[derive(Debug, Clone, Default)]
struct LaneUsage {
    /// What was assembled since this node started, and is not evicted.
    total_bytes: f64,
    /// The same, with each byte weighted down by its age.
    recent_bytes: f64,
}

#[derive(Debug, Clone, Copy)]
struct Limits {
    /// A lane with fewer `total_bytes` always has room.
    equal_part_bytes: f64,
    max_recent_bytes: f64,
}

impl Limits {
    const UNLIMITED: Self = Self {
        equal_part_bytes: f64::INFINITY,
        max_recent_bytes: f64::INFINITY,
    };

    fn admits_usage(&self, usage: &LaneUsage, extra_bytes: u64) -> bool {
        usage.total_bytes + (extra_bytes as f64) < self.equal_part_bytes
            || usage.recent_bytes + (extra_bytes as f64) < self.max_recent_bytes
    }
}

#[derive(Debug)]
pub(crate) struct DiskShares {
    lanes: Vec<LaneUsage>,
    /// The lanes of suspended and removed members get no part.
    active_count: usize,
    /// The part of the log that no lane is charged for, such as what preceded this node's start.
    unattributed_bytes: f64,
    measured_at: Duration,
    holder_limits: Limits,
    owner_limits: Limits,
    round_robin: RoundRobin,
}

impl DiskShares {
    pub fn new(lane_count: usize, active_count: usize, fault_limit: usize) -> Self {
        Self {
            lanes: vec![LaneUsage::default(); lane_count],
            active_count,
            unattributed_bytes: 0.0,
            measured_at: Duration::ZERO,
            holder_limits: Limits::UNLIMITED,
            owner_limits: Limits::UNLIMITED,
            round_robin: RoundRobin::new(lane_count, fault_limit),
        }
    }

    pub fn set_counts(&mut self, lane_count: usize, active_count: usize, fault_limit: usize) {
        self.lanes.resize(lane_count, LaneUsage::default());
        self.active_count = active_count;
        self.round_robin.set_counts(lane_count, fault_limit);
    }

    /// Charges the next batch of the log to `lane`.
    pub fn add_bytes(&mut self, lane: ValidatorIndex, size_bytes: u64) {
        self.round_robin.add_batch(lane, size_bytes);
        self.lanes[lane].total_bytes += size_bytes as f64;
        self.lanes[lane].recent_bytes += size_bytes as f64;
    }

    /// `pending_bytes` are the held or ordered bytes of `lane` that [`Self::add_bytes`] may not have charged yet.
    pub fn has_room(&self, lane: ValidatorIndex, pending_bytes: u64) -> bool {
        self.holder_limits.admits_usage(&self.lanes[lane], 0)
            || self.round_robin.admits_lane(lane, pending_bytes)
    }

    /// Like [`Self::has_room`] with a margin, for the owner of `lane`. The round robin has none, so
    /// that the owner of the lane that every holder admits accepts payments.
    pub fn has_room_for_payments(&self, lane: ValidatorIndex, pending_bytes: u64) -> bool {
        self.owner_limits
            .admits_usage(&self.lanes[lane], pending_bytes)
            || self.round_robin.admits_lane(lane, pending_bytes)
    }

    pub fn set_space(&mut self, now: Duration, space: DiskSpace) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.measured_at, now));
        let decay = (-elapsed.div_duration_f64(USAGE_LIFETIME)).exp();
        let charged_bytes: f64 = self.lanes.iter().map(|lane| lane.total_bytes).sum();
        let mut used_bytes = charged_bytes;
        if let Some(local_log_bytes) = space.local_log_bytes {
            used_bytes = charged_bytes.min(local_log_bytes as f64);
            self.unattributed_bytes = local_log_bytes as f64 - used_bytes;
        }
        // An eviction reduces the usage of all lanes in equal proportion.
        let local_share = used_bytes / charged_bytes.max(1.0);
        for lane in &mut self.lanes {
            lane.total_bytes *= local_share;
            lane.recent_bytes *= local_share * decay;
        }
        let usable_bytes = space.free_bytes.saturating_sub(space.min_free_bytes) as f64;
        // Once payments are refused, the lanes share the rest for revocations.
        let shared_bytes = match usable_bytes > 0.0 {
            true => usable_bytes,
            false => space.free_bytes as f64,
        };
        // The parts of f faulty validators may stay unused. At least one correct lane has no more than
        // the q-th largest usage, so a part up to that usage is fair.
        let mut totals: Vec<_> = self.lanes.iter().map(|lane| lane.total_bytes).collect();
        totals.sort_unstable_by(|first, second| second.total_cmp(first));
        let active_count = self.active_count as f64;
        let used_part_bytes = (used_bytes / active_count).max(totals[self.active_count / 2]);
        let log_bytes = self.unattributed_bytes + used_bytes;
        [self.holder_limits, self.owner_limits] = [1.0, OWNER_SPACE_SHARE].map(|share| Limits {
            equal_part_bytes: used_part_bytes + share * shared_bytes / active_count,
            max_recent_bytes: match log_bytes > DISK_RESERVE_RATIO * share * usable_bytes {
                true => 0.0,
                false => RECENT_USAGE_RATIO * share * usable_bytes,
            },
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MIB: u64 = 1 << 20;
    const MIN_FREE_MIB: u64 = 500;
    const HOT_LANE: ValidatorIndex = ValidatorIndex(0);

    /// The log of four active and two inactive lanes on a disk with 1,000 usable MiB.
    struct Disk {
        shares: DiskShares,
        log_mib: u64,
        now: Duration,
    }

    impl Disk {
        fn new() -> Self {
            Self {
                shares: DiskShares::new(6, 4, 1),
                log_mib: 0,
                now: Duration::ZERO,
            }
        }

        /// Stores 1 MiB of `lane` after `delay`, unless the lane has no room.
        fn try_store_mib(&mut self, lane: ValidatorIndex, delay: Duration) -> bool {
            self.now += delay;
            let space = DiskSpace {
                local_log_bytes: Some(self.log_mib * MIB),
                free_bytes: (MIN_FREE_MIB + 1_000 - self.log_mib) * MIB,
                min_free_bytes: MIN_FREE_MIB * MIB,
            };
            self.shares.set_space(self.now, space);
            let has_room = self.shares.has_room(lane, 0);
            if has_room {
                self.shares.add_bytes(lane, MIB);
                self.log_mib += 1;
            }
            has_room
        }
    }

    #[test]
    fn one_lane_takes_three_fifths_at_once_and_never_the_last_tenth() {
        let mut disk = Disk::new();
        while disk.try_store_mib(HOT_LANE, Duration::ZERO) {}
        assert_eq!(disk.log_mib, 600);
        while disk.try_store_mib(HOT_LANE, USAGE_LIFETIME) {}
        assert_eq!(disk.log_mib, 901);
        assert!(disk.try_store_mib(ValidatorIndex(1), Duration::ZERO));
    }

    #[test]
    fn owner_refuses_payments_while_its_lane_still_has_room() {
        for (delay, expected_mib) in [(Duration::ZERO, 546), (USAGE_LIFETIME, 879)] {
            let mut disk = Disk::new();
            while disk.shares.has_room_for_payments(HOT_LANE, 0) {
                assert!(disk.try_store_mib(HOT_LANE, delay));
            }
            assert!(
                disk.log_mib.abs_diff(expected_mib) <= 1,
                "{} MiB",
                disk.log_mib
            );
            assert!((0..20).all(|_| disk.try_store_mib(HOT_LANE, delay)));
        }
    }

    #[test]
    fn a_hot_lane_continues_while_the_log_is_evicted() {
        let mut disk = Disk::new();
        for _ in 0..100 {
            assert!((0..400).all(|_| disk.try_store_mib(HOT_LANE, Duration::ZERO)));
            disk.log_mib = 100;
        }
    }

    #[test]
    fn lanes_use_the_whole_disk_although_one_validator_stores_nothing() {
        let mut disk = Disk::new();
        for lane in (0..1_000).map(|index| ValidatorIndex(index % 3)) {
            let log_mib = disk.log_mib;
            assert!(disk.try_store_mib(lane, Duration::ZERO), "{log_mib} MiB");
        }
        assert!(disk.try_store_mib(HOT_LANE, Duration::ZERO));
    }

    #[test]
    fn one_lane_has_room_at_every_holder_after_a_restart() {
        let mut disks = [Disk::new(), Disk::new()];
        for disk in &mut disks {
            assert!((0..420).all(|_| disk.try_store_mib(HOT_LANE, Duration::ZERO)));
        }
        disks[1].shares = DiskShares::new(6, 4, 1);
        while disks[0].log_mib < 1_000 {
            let has_room =
                |&lane: &ValidatorIndex| disks.iter().all(|disk| disk.shares.has_room(lane, 0));
            let lanes = [1, 2, 0].map(ValidatorIndex).into_iter().filter(has_room);
            let lane = lanes.min_by_key(|&lane| disks[0].shares.lanes[lane].total_bytes as u64);
            let lane = lane.expect("no lane has room at both holders");
            for disk in &mut disks {
                disk.try_store_mib(lane, Duration::ZERO);
            }
            disks[1].log_mib = disks[0].log_mib;
        }
    }

    /// Every holder restarts, evicts and loses space at random. The last f lanes are down, or
    /// store whenever one holder has room.
    #[test]
    fn a_correct_lane_has_room_at_every_holder_whatever_each_has_counted() {
        for seed in 0..200 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (lane_count, is_down) = (random.random_range(2..10), random.random_bool(0.5));
            let fault_limit = (lane_count - 1) / 2;
            let correct_count = lane_count - fault_limit;
            let create_shares = || DiskShares::new(lane_count, lane_count, fault_limit);
            let mut holders = Vec::from_iter((0..correct_count).map(|_| create_shares()));
            for _ in 0..2_000 {
                let holder = &mut holders[random.random_range(0..correct_count)];
                if random.random_bool(0.01) {
                    *holder = create_shares();
                }
                let space = DiskSpace {
                    local_log_bytes: random
                        .random_bool(0.01)
                        .then(|| random.random_range(0..500 * MIB)),
                    free_bytes: random.random_range(0..20 * MIB),
                    min_free_bytes: 10 * MIB,
                };
                holder.set_space(Duration::ZERO, space);
                let count_holders = |lane| {
                    holders
                        .iter()
                        .filter(|holder| holder.has_room(lane, 0))
                        .count()
                };
                let mut lanes: Vec<_> = ValidatorIndex::iter_below(correct_count)
                    .filter(|&lane| count_holders(lane) == correct_count)
                    .filter(|&lane| holders[lane].has_room_for_payments(lane, 0))
                    .collect();
                assert!(
                    !lanes.is_empty(),
                    "seed {seed}: no lane has room at every holder"
                );
                let faulty_lanes = ValidatorIndex::iter_below(lane_count).skip(correct_count);
                lanes.extend(faulty_lanes.filter(|&lane| !is_down && count_holders(lane) > 0));
                let (lane, size_bytes) = (
                    *lanes.choose(&mut random).unwrap(),
                    random.random_range(1..=MIB),
                );
                for holder in &mut holders {
                    holder.add_bytes(lane, size_bytes);
                }
            }
        }
    }

    #[test]
    fn equal_lanes_use_the_whole_disk_and_continue_below_the_minimum() {
        let mut disk = Disk::new();
        for lane in (0..1_000).map(|index| ValidatorIndex(index % 4)) {
            assert!(disk.try_store_mib(lane, Duration::ZERO));
        }
        assert!(disk.try_store_mib(HOT_LANE, Duration::ZERO));
    }
}
