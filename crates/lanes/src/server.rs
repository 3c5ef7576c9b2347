//! Scheduling of the batches that peers ask for: fair among peers, within the serving budget.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatrena_flow::{FairScheduler, ServingBudget};
use vatrena_types::{BatchId, PeerIndex, ValidatorIndex};

use crate::{BatchRange, Demand};

/// The ranges that one peer may have queued, about 500 kB of memory.
const MAX_QUEUED_RANGES: usize = 4_096;
/// At most 32 MiB of batches are being read.
const MAX_CONCURRENT_READS: usize = 32;
/// The seek and the system calls of a read.
const MIN_READ_COST_BYTES: usize = 16 << 10;
/// An urgent range that has waited this long is dropped, since the peer has asked others by then.
const MAX_URGENT_WAIT: Duration = Duration::from_secs(1);
/// A delegate may be Byzantine, so a peer that keeps asking for a batch is served directly.
const MAX_DELEGATIONS: usize = 2;
/// While a peer waits for ordered batches, its ancestors get one of this many turns.
const TURNS_PER_ANCESTOR: usize = 8;
const DELEGATION_HISTORY_LENGTH: usize = 256;

/// The lane and the first height of a range. Neither changes while the range is served.
type RangeKey = (ValidatorIndex, u64);

fn get_key(range: &BatchRange) -> RangeKey {
    (range.tip.lane, range.first_height)
}

#[derive(Debug, Clone, Copy)]
struct QueuedRange {
    range: BatchRange,
    demand: Demand,
    /// When it was queued or last advanced; `None` while its tip is being read.
    waiting_since: Option<Duration>,
}

#[derive(Debug, Default)]
struct Client {
    /// The ranges that are queued or being read. They do not overlap.
    ranges: BTreeMap<RangeKey, QueuedRange>,
    /// The batches that were last delegated to other peers, oldest first.
    delegated_ids: VecDeque<BatchId>,
    /// By [`Demand`].
    queues: [VecDeque<RangeKey>; 4],
    turn_count: usize,
    /// The cost of the peer's next turn, since the size of a batch is known only once it is read.
    last_read_bytes: usize,
    read_count: usize,
    is_congested: bool,
    is_scheduled: bool,
}

impl Client {
    fn pop_key(&mut self) -> Option<RangeKey> {
        self.turn_count += 1;
        let is_ancestor_turn = self.turn_count.is_multiple_of(TURNS_PER_ANCESTOR);
        (is_ancestor_turn.then(|| self.get_queue(Demand::Ancestor).pop_front()))
            .flatten()
            .or_else(|| self.queues.iter_mut().find_map(VecDeque::pop_front))
    }

    fn start_read(&mut self, now: Duration, key: RangeKey) -> Option<(BatchRange, Demand)> {
        let queued = self.ranges.get_mut(&key)?;
        let waited = now - queued.waiting_since.take()?;
        if queued.demand != Demand::CatchUp && waited > MAX_URGENT_WAIT {
            self.ranges.remove(&key);
            return None;
        }
        Some((queued.range, queued.demand))
    }

    fn get_queue(&mut self, demand: Demand) -> &mut VecDeque<RangeKey> {
        &mut self.queues[demand as usize]
    }
}

#[derive(Debug)]
pub(crate) struct Server {
    clients: Vec<Client>,
    schedule: FairScheduler<PeerIndex, PeerIndex>,
    read_count: usize,
}

impl Server {
    pub fn new(peer_count: usize) -> Self {
        Self {
            clients: (0..peer_count).map(|_| Client::default()).collect(),
            schedule: FairScheduler::default(),
            read_count: 0,
        }
    }

    /// Queues a range, unless the peer's queue is full or overlaps it. A peer repeats a request that
    /// times out; serving the repeats too would lengthen the queue until every request timed out.
    /// A more pressing range replaces the waiting ones that it overlaps.
    pub fn add_range(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        mut range: BatchRange,
        demand: Demand,
    ) {
        range.first_height = range.first_height.min(range.tip.height);
        let client = &mut self.clients[peer];
        let lower_keys = (range.tip.lane, 0)..=(range.tip.lane, range.tip.height);
        let mut is_overlapping = false;
        while let Some((&key, queued)) = client.ranges.range(lower_keys.clone()).next_back()
            && queued.range.tip.height >= range.first_height
            && !is_overlapping
        {
            is_overlapping = queued.demand <= demand || queued.waiting_since.is_none();
            if !is_overlapping {
                client.ranges.remove(&key);
            }
        }
        if !is_overlapping && client.get_queue(demand).len() < MAX_QUEUED_RANGES {
            let waiting_since = Some(now);
            client.ranges.insert(
                get_key(&range),
                QueuedRange {
                    range,
                    demand,
                    waiting_since,
                },
            );
            client.get_queue(demand).push_back(get_key(&range));
            self.schedule_client(peer);
        }
    }

    pub fn set_congested(&mut self, peer: PeerIndex, is_congested: bool) {
        self.clients[peer].is_congested = is_congested;
        self.schedule_client(peer);
    }

    pub fn clear_client(&mut self, peer: PeerIndex) {
        self.clients[peer].ranges.clear();
        self.clients[peer].queues = Default::default();
    }

    /// Returns whether ranges are waiting for the rate limit or for reads to finish.
    pub fn has_backlog(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// Returns the next range whose tip should be read.
    pub fn start_read(
        &mut self,
        now: Duration,
        budget: &ServingBudget,
    ) -> Option<(PeerIndex, BatchRange, Demand)> {
        while self.read_count < MAX_CONCURRENT_READS {
            // A read is charged when it ends, and all peers wait for the debt that concurrent ones leave.
            let is_admitted = |peer: PeerIndex| {
                budget.admits_peer(now, peer)
                    && (self.clients[peer].read_count == 0 || !budget.is_nearly_exhausted(now))
            };
            let peer = self.schedule.pop_admitted_item(is_admitted)?;
            let client = &mut self.clients[peer];
            client.is_scheduled = false;
            if !client.is_congested
                && let Some(key) = client.pop_key()
            {
                let read = client.start_read(now, key);
                self.schedule_client(peer);
                if let Some((range, demand)) = read {
                    self.read_count += 1;
                    self.clients[peer].read_count += 1;
                    return Some((peer, range, demand));
                }
            }
        }
        None
    }

    /// Accounts for a finished read of `range.tip`. If the range continues with `next_tip`, that is
    /// first in the peer's queue.
    pub fn finish_read(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        range: BatchRange,
        size_bytes: usize,
        next_tip: Option<BatchId>,
    ) {
        self.read_count -= 1;
        let (client, key) = (&mut self.clients[peer], get_key(&range));
        client.last_read_bytes = size_bytes;
        client.read_count -= 1;
        if let (Some(mut queued), Some(tip)) = (client.ranges.remove(&key), next_tip) {
            (queued.range.tip, queued.waiting_since) = (tip, Some(now));
            client.ranges.insert(key, queued);
            // Ancestors take turns, so that a long gap in one lane does not delay the others.
            match queued.demand {
                Demand::Ancestor => client.get_queue(Demand::Ancestor).push_back(key),
                demand => client.get_queue(demand).push_front(key),
            }
            self.schedule_client(peer);
        }
    }

    /// Removes the batch `id` from the urgent ranges of the peers that `is_eligible`, and returns
    /// those peers. Their ranges continue with `parent`.
    pub fn delegate_batch(
        &mut self,
        now: Duration,
        id: BatchId,
        parent: BatchId,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let mut waiting_peers = Vec::new();
        for (validator, client) in ValidatorIndex::enumerate(&mut self.clients) {
            let lower_keys = (id.lane, 0)..=(id.lane, id.height);
            if let Some((&key, queued)) = client.ranges.range_mut(lower_keys).next_back()
                && queued.range.tip == id
                && queued.demand != Demand::CatchUp
                && queued.waiting_since.is_some()
                && is_eligible(validator)
                && client
                    .delegated_ids
                    .iter()
                    .filter(|&&known| known == id)
                    .count()
                    < MAX_DELEGATIONS
            {
                (queued.range.tip, queued.waiting_since) = (parent, Some(now));
                if parent.height < key.1.max(1) {
                    client.ranges.remove(&key);
                }
                if client.delegated_ids.len() == DELEGATION_HISTORY_LENGTH {
                    client.delegated_ids.pop_front();
                }
                client.delegated_ids.push_back(id);
                waiting_peers.push(validator);
            }
        }
        waiting_peers
    }

    fn schedule_client(&mut self, peer: PeerIndex) {
        let client = &mut self.clients[peer];
        let has_ranges = client.queues.iter().any(|queue| !queue.is_empty());
        if !client.is_scheduled && !client.is_congested && has_ranges {
            client.is_scheduled = true;
            let cost = client.last_read_bytes.max(MIN_READ_COST_BYTES);
            self.schedule.push_item(peer, cost as u64, peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::Digest;

    use super::*;

    fn build_range(first_height: u64, height: u64) -> BatchRange {
        let tip = BatchId {
            lane: ValidatorIndex(0),
            height,
            digest: Digest::ZERO,
        };
        BatchRange { tip, first_height }
    }

    #[test]
    fn retries_of_a_range_in_service_cause_no_further_read() {
        let (mut server, now) = (Server::new(1), Duration::ZERO);
        let budget = ServingBudget::new(&[true], 1e9);
        server.add_range(now, PeerIndex(0), build_range(3, 5), Demand::Urgent);
        server.add_range(now, PeerIndex(0), build_range(1, 2), Demand::Urgent);
        let mut read_heights = Vec::new();
        while let Some((peer, range, demand)) = server.start_read(now, &budget) {
            read_heights.push(range.tip.height);
            assert!(read_heights.len() <= 5, "read {read_heights:?}");
            server.add_range(now, peer, range, demand);
            let next_tip = Some(build_range(0, range.tip.height - 1).tip)
                .filter(|tip| tip.height >= range.first_height);
            server.finish_read(now, peer, range, 0, next_tip);
        }
        assert_eq!(read_heights, [5, 4, 3, 2, 1]);
    }

    /// A follower asks for batches of 1 MiB without pause. A read takes one millisecond.
    #[test]
    fn a_follower_cannot_make_a_validator_wait_for_each_batch_of_a_range() {
        const VALIDATOR: PeerIndex = PeerIndex(0);
        const FOLLOWER: PeerIndex = PeerIndex(1);
        let (mut server, now) = (Server::new(2), Duration::ZERO);
        let mut budget = ServingBudget::new(&[true, false], 250e6);
        for first_height in (0..64).map(|index| index * 1_000) {
            let range = build_range(first_height, first_height + 999);
            server.add_range(now, FOLLOWER, range, Demand::CatchUp);
        }
        let mut served_count = 0;
        for time_ms in 0..1_500 {
            let now = Duration::from_millis(time_ms);
            if time_ms == 1_000 {
                server.add_range(now, VALIDATOR, build_range(1, 32), Demand::Urgent);
            }
            let reads: Vec<_> = std::iter::from_fn(|| server.start_read(now, &budget)).collect();
            for (peer, range, _) in reads {
                let size_bytes = if peer == FOLLOWER { 1 << 20 } else { 36_000 };
                served_count += usize::from(peer == VALIDATOR);
                budget.charge_answer(now, peer, size_bytes);
                let next_tip = (range.tip.height > range.first_height)
                    .then(|| build_range(0, range.tip.height - 1).tip);
                server.finish_read(now, peer, range, size_bytes, next_tip);
            }
        }
        assert_eq!(served_count, 32, "batches served in 500 ms");
    }

    #[test]
    fn ordered_batches_overtake_ancestors_without_starving_them() {
        let (mut server, now) = (Server::new(1), Duration::ZERO);
        let budget = ServingBudget::new(&[true], 1e9);
        for (heights, demand) in [(1..=100, Demand::Ancestor), (85..=100, Demand::CatchUp)] {
            heights.for_each(|height| {
                server.add_range(now, PeerIndex(0), build_range(height, height), demand)
            });
        }
        let reads = std::iter::from_fn(|| server.start_read(now, &budget));
        let heights: Vec<_> = reads.take(10).map(|read| read.1.tip.height).collect();
        assert_eq!(heights, [85, 86, 87, 88, 89, 90, 91, 1, 92, 93]);
    }
}
