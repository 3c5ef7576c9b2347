//! The order in which the transactions of authentic batches are checked.
//!
//! Only a quorum needs to check a batch: finality waives the check at every other validator. So each lane
//! ranks the validators differently, and a validator outside the lane's first quorum defers the check. It
//! checks deferred batches while none is due, so the order matters only under a backlog.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use vatrena_flow::FairScheduler;
use vatrena_types::{Committee, PeerIndex, ValidatorIndex};

/// The delay of a lane's last rank, in units of Δ. Several times the time to finality, so that finality
/// overtakes most deferred checks. It bounds what the order costs a lane whose first quorum is silent.
const MAX_DELAY_DELTAS: u32 = 8;
/// Further threads join only for due checks. A load that needs them leaves the other threads too few
/// cores for checks that a quorum does not need; see `journal/packets-and-wake-ups.md`.
const MAX_DEFERRED_CHECK_THREADS: usize = 2;
/// 2^32 divided by the golden ratio. Its multiples scatter adjacent indexes evenly.
const FIBONACCI_MULTIPLIER: u32 = 0x9e37_79b9;

/// Returns, for each lane, for how long `validator` may defer a check: zero in the lane's first quorum, and
/// up to [`MAX_DELAY_DELTAS`] times `delta` in its last rank. Every validator has each rank in exactly one lane, and the first in
/// its own.
pub(super) fn compute_check_delays(
    committee: &Committee,
    validator: ValidatorIndex,
    delta: Duration,
) -> Vec<Duration> {
    let (size, quorum) = (committee.get_voter_count(), committee.get_quorum());
    let own_position = committee.count_voters_below(validator);
    let hash_distance = |distance: usize| (distance as u32).wrapping_mul(FIBONACCI_MULTIPLIER);
    let compute_delay = |lane| {
        let lane_position = committee.count_voters_below(lane);
        let own_hash = hash_distance((own_position + size - lane_position) % size);
        let rank = (0..size).filter(|&other| hash_distance(other) <= own_hash);
        let excess = rank.count().saturating_sub(quorum);
        delta * MAX_DELAY_DELTAS * excess as u32 / (size - quorum).max(1) as u32
    };
    committee.iter_validators().map(compute_delay).collect()
}

struct Entry<T> {
    sender: PeerIndex,
    cost: usize,
    item: T,
}

pub(super) struct CheckQueue<T> {
    /// No sender's backlog delays another's batches.
    due: FairScheduler<PeerIndex, T>,
    /// By due time, and then by arrival.
    deferred: BTreeMap<(Instant, u64), Entry<T>>,
    arrival_count: u64,
    /// The threads that are checking items which they have removed.
    pub busy_thread_count: usize,
}

impl<T> Default for CheckQueue<T> {
    fn default() -> Self {
        Self {
            due: FairScheduler::default(),
            deferred: BTreeMap::new(),
            arrival_count: 0,
            busy_thread_count: 0,
        }
    }
}

impl<T> CheckQueue<T> {
    pub fn push_item(&mut self, due_at: Instant, sender: PeerIndex, cost: usize, item: T) {
        self.arrival_count += 1;
        (self.deferred).insert((due_at, self.arrival_count), Entry { sender, cost, item });
    }

    /// Removes a due item in fair order or, if there is none and `has_spare_time`, the one that is due next.
    pub fn pop_item(&mut self, now: Instant, has_spare_time: bool) -> Option<T> {
        while let Some(first) = self.deferred.first_entry()
            && first.key().0 <= now
        {
            let Entry { sender, cost, item } = first.remove();
            self.due.push_item(sender, cost as u64, item);
        }
        let has_spare_time = has_spare_time && self.has_spare_thread();
        let pop_deferred = || {
            Some(
                self.deferred
                    .first_entry()
                    .filter(|_| has_spare_time)?
                    .remove()
                    .item,
            )
        };
        self.due.pop_item().or_else(pop_deferred)
    }

    pub fn remove_deferred_items(&mut self, is_selected: impl Fn(&T) -> bool) -> Vec<T> {
        (self.deferred)
            .extract_if(.., |_, entry| is_selected(&entry.item))
            .map(|(_, entry)| entry.item)
            .collect()
    }

    /// Returns whether [`Self::pop_item`] would return an item to a thread with spare time.
    pub fn has_item(&self, now: Instant) -> bool {
        let first_deferred = self.deferred.first_key_value();
        !self.due.is_empty()
            || first_deferred
                .is_some_and(|((due_at, _), _)| self.has_spare_thread() || *due_at <= now)
    }

    fn has_spare_thread(&self) -> bool {
        self.busy_thread_count < MAX_DEFERRED_CHECK_THREADS
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::testing::TestNetwork;

    use super::*;

    const DELTA: Duration = Duration::from_millis(100);

    fn list_delays(size: usize) -> Vec<Vec<Duration>> {
        let committee = TestNetwork::new(size).committee;
        ValidatorIndex::iter_below(size)
            .map(|validator| compute_check_delays(&committee, validator, DELTA))
            .collect()
    }

    #[test]
    fn each_lane_is_due_at_once_at_a_quorum_and_each_validator_has_as_many_lanes() {
        for size in [1, 2, 3, 4, 16, 63, 64] {
            let delays = list_delays(size);
            for index in 0..size {
                let checker_count = delays.iter().filter(|row| row[index].is_zero()).count();
                let lane_count = delays[index].iter().filter(|delay| delay.is_zero()).count();
                assert_eq!([checker_count, lane_count], [size / 2 + 1; 2]);
                assert!(delays[index][index].is_zero());
            }
            assert!(delays.concat().iter().all(|&delay| delay <= 8 * DELTA));
        }
    }

    #[test]
    fn adjacent_silent_validators_remove_about_as_many_checkers_from_every_lane() {
        let delays = list_delays(64);
        for lane in 0..64 {
            let is_checker = |row: &&Vec<Duration>| row[lane].is_zero();
            let silent_count = delays[48..].iter().filter(is_checker).count();
            assert!(
                (6..=10).contains(&silent_count),
                "lane {lane}: {silent_count}"
            );
        }
    }

    #[test]
    fn deferred_items_wait_only_for_due_ones_and_only_until_their_due_time() {
        let (now, mut queue) = (Instant::now(), CheckQueue::default());
        queue.push_item(now + 3 * DELTA, PeerIndex(1), 1, "last");
        queue.push_item(now + 2 * DELTA, PeerIndex(1), 1, "waived");
        queue.push_item(now + DELTA, PeerIndex(2), 1, "deferred");
        for _ in 0..100 {
            queue.push_item(now, PeerIndex(3), 1, "backlog");
        }
        let mut pop_items = |now, count| -> Vec<_> {
            std::iter::from_fn(|| queue.pop_item(now, true))
                .take(count)
                .collect()
        };
        assert_eq!(pop_items(now, 50), ["backlog"; 50]);
        assert_eq!(pop_items(now + DELTA, 2), ["backlog", "deferred"]);
        assert_eq!(pop_items(now + DELTA, 49), ["backlog"; 49]);
        assert_eq!(
            queue.remove_deferred_items(|&item| item == "waived"),
            ["waived"]
        );
        assert_eq!(queue.pop_item(now + DELTA, true), Some("last"));
        assert!(!queue.has_item(now + DELTA));
    }

    #[test]
    fn third_thread_joins_only_for_a_due_item() {
        let (now, mut queue) = (Instant::now(), CheckQueue::default());
        for (busy_thread_count, time, expected) in
            [(1, now, true), (2, now + DELTA, true), (2, now, false)]
        {
            queue.push_item(now + DELTA, PeerIndex(1), 1, ());
            queue.busy_thread_count = busy_thread_count;
            assert_eq!(queue.has_item(time), expected);
            assert_eq!(queue.pop_item(time, true).is_some(), expected);
        }
    }

    #[test]
    fn only_due_items_are_removed_without_spare_time() {
        let (now, mut queue) = (Instant::now(), CheckQueue::default());
        queue.push_item(now + DELTA, PeerIndex(1), 1, "deferred");
        queue.push_item(now, PeerIndex(1), 1, "due");
        let items = [now, now, now + DELTA].map(|now| queue.pop_item(now, false));
        assert_eq!(items, [Some("due"), None, Some("deferred")]);
    }
}
