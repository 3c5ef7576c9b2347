//! Scheduling of the batches that peers ask for: round-robin, within a share of the uplink.

use std::{collections::VecDeque, time::Duration};

use crate::{BatchRange, PeerIndex, Priority, rate::RateMeter};

/// The share of the uplink for answers, whoever asks and however often.
const LINK_SHARE: f64 = 0.5;
/// Per peer: 230 kB. An honest peer's window stays below it.
const MAX_QUEUED_RANGES: usize = 4_096;
/// At most 32 MiB of batches are being read.
const MAX_CONCURRENT_READS: usize = 32;
/// A read counts as at least this many bytes, so that requests for absent batches are bounded too.
const MIN_READ_BYTES: usize = 4_096;

#[derive(Debug, Default)]
struct Client {
    ranges: VecDeque<(BatchRange, Priority)>,
    is_congested: bool,
    is_scheduled: bool,
}

#[derive(Debug)]
pub(crate) struct Server {
    clients: Vec<Client>,
    schedule: VecDeque<PeerIndex>,
    read_count: usize,
    rate: RateMeter,
    limit_bytes_per_second: f64,
}

impl Server {
    pub fn new(peer_count: usize, link_bytes_per_second: f64) -> Self {
        Self {
            clients: (0..peer_count).map(|_| Client::default()).collect(),
            schedule: VecDeque::new(),
            read_count: 0,
            rate: RateMeter::default(),
            limit_bytes_per_second: LINK_SHARE * link_bytes_per_second,
        }
    }

    /// Queues a range, or drops it if the peer's queue is full.
    pub fn add_range(&mut self, peer: PeerIndex, range: BatchRange, priority: Priority) {
        if self.clients[peer].ranges.len() < MAX_QUEUED_RANGES {
            self.clients[peer].ranges.push_back((range, priority));
            self.schedule_client(peer);
        }
    }

    pub fn set_congested(&mut self, peer: PeerIndex, is_congested: bool) {
        self.clients[peer].is_congested = is_congested;
        self.schedule_client(peer);
    }

    pub fn clear_client(&mut self, peer: PeerIndex) {
        self.clients[peer].ranges.clear();
    }

    /// Returns whether ranges are waiting for the rate limit or for reads to finish.
    pub fn has_backlog(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// Returns the next range whose tip should be read.
    pub fn start_read(&mut self, now: Duration) -> Option<(PeerIndex, BatchRange, Priority)> {
        while self.read_count < MAX_CONCURRENT_READS
            && self.has_backlog()
            && self.rate.get_rate(now) < self.limit_bytes_per_second
        {
            let peer = self.schedule.pop_front()?;
            let client = &mut self.clients[peer];
            client.is_scheduled = false;
            if !client.is_congested
                && let Some((range, priority)) = client.ranges.pop_front()
            {
                self.schedule_client(peer);
                self.read_count += 1;
                return Some((peer, range, priority));
            }
        }
        None
    }

    /// Accounts for a finished read, and puts the rest of its range first in the peer's queue.
    pub fn finish_read(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        size_bytes: usize,
        remainder: Option<(BatchRange, Priority)>,
    ) {
        self.read_count -= 1;
        self.rate.add_bytes(now, size_bytes.max(MIN_READ_BYTES));
        if let Some(remainder) = remainder {
            self.clients[peer].ranges.push_front(remainder);
            self.schedule_client(peer);
        }
    }

    fn schedule_client(&mut self, peer: PeerIndex) {
        let client = &mut self.clients[peer];
        if !client.is_scheduled && !client.is_congested && !client.ranges.is_empty() {
            client.is_scheduled = true;
            self.schedule.push_back(peer);
        }
    }
}
