//! Scheduling of the batches that peers ask for: round-robin, within a share of the uplink.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatrena_flow::RateMeter;
use vatrena_types::{BatchId, ValidatorIndex};

use crate::{BatchRange, PeerIndex, Priority};

/// The share of the uplink for answers, whoever asks and however often.
const LINK_SHARE: f64 = 0.5;
/// A validator that is served more than this share is a heavy client. Catch-up from a large
/// committee and repairs stay below it; a liar that requests history without pause does not.
const LIGHT_CLIENT_SHARE: f64 = 0.01;
/// The share of the uplink for all heavy clients together. Followers need the ledger's whole rate
/// from one node, and are admitted by its operator, so they never count as heavy.
const HEAVY_CLIENTS_SHARE: f64 = 0.15;
/// Per peer: 500 kB. An honest peer's window stays below it.
const MAX_QUEUED_RANGES: usize = 4_096;
/// At most 32 MiB of batches are being read.
const MAX_CONCURRENT_READS: usize = 32;
/// A read counts as at least this many bytes, so that requests for absent batches are bounded too.
const MIN_READ_BYTES: usize = 4_096;

/// The lane and the first height of a range. Neither changes while the range is served.
type RangeKey = (ValidatorIndex, u64);

fn get_key(range: &BatchRange) -> RangeKey {
    (range.tip.lane, range.first_height)
}

#[derive(Debug, Default)]
struct Client {
    /// The ranges that are queued or being read. They do not overlap.
    ranges: BTreeMap<RangeKey, (BatchRange, Priority)>,
    queue: VecDeque<RangeKey>,
    rate: RateMeter,
    is_congested: bool,
    is_scheduled: bool,
}

#[derive(Debug)]
pub(crate) struct Server {
    clients: Vec<Client>,
    schedule: VecDeque<PeerIndex>,
    read_count: usize,
    rate: RateMeter,
    heavy_rate: RateMeter,
    link_bytes_per_second: f64,
    /// For each peer, whether it is a source of this node, and so not a follower.
    sources: Vec<bool>,
}

impl Server {
    pub fn new(sources: &[bool], link_bytes_per_second: f64) -> Self {
        Self {
            clients: sources.iter().map(|_| Client::default()).collect(),
            schedule: VecDeque::new(),
            read_count: 0,
            rate: RateMeter::default(),
            heavy_rate: RateMeter::default(),
            link_bytes_per_second,
            sources: sources.to_vec(),
        }
    }

    /// Queues a range, unless the peer's queue is full or overlaps it. A peer repeats a request that
    /// times out; serving the repeats too would lengthen the queue until every request timed out.
    pub fn add_range(&mut self, peer: PeerIndex, mut range: BatchRange, priority: Priority) {
        range.first_height = range.first_height.min(range.tip.height);
        let client = &mut self.clients[peer];
        let lower_keys = (range.tip.lane, 0)..=(range.tip.lane, range.tip.height);
        let is_overlapping = (client.ranges.range(lower_keys).next_back())
            .is_some_and(|(_, (queued, _))| queued.tip.height >= range.first_height);
        if !is_overlapping && client.ranges.len() < MAX_QUEUED_RANGES {
            client.ranges.insert(get_key(&range), (range, priority));
            client.queue.push_back(get_key(&range));
            self.schedule_client(peer);
        }
    }

    pub fn set_congested(&mut self, peer: PeerIndex, is_congested: bool) {
        self.clients[peer].is_congested = is_congested;
        self.schedule_client(peer);
    }

    pub fn clear_client(&mut self, peer: PeerIndex) {
        self.clients[peer].ranges.clear();
        self.clients[peer].queue.clear();
    }

    /// Returns whether ranges are waiting for the rate limit or for reads to finish.
    pub fn has_backlog(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// Returns the next range whose tip should be read.
    pub fn start_read(&mut self, now: Duration) -> Option<(PeerIndex, BatchRange, Priority)> {
        while self.read_count < MAX_CONCURRENT_READS
            && self.has_backlog()
            && self.is_within_share(now, &self.rate, LINK_SHARE)
        {
            let admits_heavy = self.is_within_share(now, &self.heavy_rate, HEAVY_CLIENTS_SHARE);
            let position = self
                .schedule
                .iter()
                .position(|&peer| admits_heavy || !self.is_heavy(now, peer))?;
            let peer = self.schedule.remove(position)?;
            let client = &mut self.clients[peer];
            client.is_scheduled = false;
            if !client.is_congested
                && let Some(key) = client.queue.pop_front()
            {
                let queued = client.ranges.get(&key).copied();
                self.schedule_client(peer);
                if let Some((range, priority)) = queued {
                    self.read_count += 1;
                    return Some((peer, range, priority));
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
        let charged_bytes = size_bytes.max(MIN_READ_BYTES);
        self.rate.add_bytes(now, charged_bytes);
        if self.is_heavy(now, peer) {
            self.heavy_rate.add_bytes(now, charged_bytes);
        }
        self.clients[peer].rate.add_bytes(now, charged_bytes);
        let (client, key) = (&mut self.clients[peer], get_key(&range));
        if let (Some((_, priority)), Some(tip)) = (client.ranges.remove(&key), next_tip) {
            client
                .ranges
                .insert(key, (BatchRange { tip, ..range }, priority));
            client.queue.push_front(key);
            self.schedule_client(peer);
        }
    }

    fn is_heavy(&self, now: Duration, peer: PeerIndex) -> bool {
        self.sources[peer]
            && !self.is_within_share(now, &self.clients[peer].rate, LIGHT_CLIENT_SHARE)
    }

    fn is_within_share(&self, now: Duration, rate: &RateMeter, link_share: f64) -> bool {
        rate.get_rate(now) < link_share * self.link_bytes_per_second
    }

    fn schedule_client(&mut self, peer: PeerIndex) {
        let client = &mut self.clients[peer];
        if !client.is_scheduled && !client.is_congested && !client.queue.is_empty() {
            client.is_scheduled = true;
            self.schedule.push_back(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatrena_types::Digest;

    use super::*;

    fn build_range(first_height: u64, height: u64) -> BatchRange {
        let tip = BatchId {
            lane: 0,
            height,
            digest: Digest::ZERO,
        };
        BatchRange { tip, first_height }
    }

    #[test]
    fn retries_of_a_range_in_service_cause_no_further_read() {
        let (mut server, now) = (Server::new(&[true], 1e9), Duration::ZERO);
        server.add_range(0, build_range(3, 5), Priority::Repair);
        server.add_range(0, build_range(1, 2), Priority::Repair);
        let mut read_heights = Vec::new();
        while let Some((peer, range, priority)) = server.start_read(now) {
            read_heights.push(range.tip.height);
            assert!(read_heights.len() <= 5, "read {read_heights:?}");
            server.add_range(peer, range, priority);
            let next_tip = Some(build_range(0, range.tip.height - 1).tip)
                .filter(|tip| tip.height >= range.first_height);
            server.finish_read(now, peer, range, 0, next_tip);
        }
        assert_eq!(read_heights, [5, 4, 3, 2, 1]);
    }
}
