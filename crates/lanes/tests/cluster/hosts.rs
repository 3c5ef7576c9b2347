//! Hosts whose CPU or disk is slower than their link. The lanes machine is not told of either rate.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatrena_lanes::{Input, Message};
use vatrena_types::PeerIndex;

use super::TICK;

/// What a message costs besides its batch.
const MESSAGE_COST_BYTES: usize = 500;
/// As the driver reports round trips.
const ROUND_TRIP_INTERVAL_MS: u128 = 100;

/// Reads its peers' sockets in turns. Their buffers are unbounded, so no sender sees congestion.
pub struct SlowReader {
    pub bytes_per_second: f64,
    available_bytes: f64,
    /// With the time of arrival.
    sockets: BTreeMap<PeerIndex, VecDeque<(Duration, Message)>>,
    /// The peers with unread messages.
    turns: VecDeque<PeerIndex>,
    /// For how long the last message of each peer was unread, as a probe would be.
    queue_times: BTreeMap<PeerIndex, Duration>,
    /// The start of the last barrier that has passed, and of the open one.
    barrier_times: [Duration; 2],
}

impl SlowReader {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second,
            available_bytes: 0.0,
            sockets: BTreeMap::new(),
            turns: VecDeque::new(),
            queue_times: BTreeMap::new(),
            barrier_times: [Duration::ZERO; 2],
        }
    }

    pub fn push_message(&mut self, now: Duration, peer: PeerIndex, message: Message) {
        let socket = self.sockets.entry(peer).or_default();
        if socket.is_empty() {
            self.turns.push_back(peer);
        }
        socket.push_back((now, message));
    }

    /// Reads for one tick. `get_round_trip` returns the round trip of a link without any queue.
    pub fn read_inputs(
        &mut self,
        now: Duration,
        get_round_trip: impl Fn(PeerIndex) -> Duration,
    ) -> Vec<Input<usize>> {
        let mut inputs = Vec::new();
        self.available_bytes =
            self.available_bytes.min(0.0) + self.bytes_per_second * TICK.as_secs_f64();
        while self.available_bytes > 0.0
            && let Some(peer) = self.turns.pop_front()
        {
            let socket = self.sockets.get_mut(&peer).unwrap();
            let (arrived_at, message) = socket.pop_front().unwrap();
            if !socket.is_empty() {
                self.turns.push_back(peer);
            }
            let batch_bytes = match &message {
                Message::Batch { bytes, .. } | Message::Fetched { bytes, .. } => bytes.len(),
                _ => 0,
            };
            self.available_bytes -= (MESSAGE_COST_BYTES + batch_bytes) as f64;
            self.queue_times.insert(peer, now - arrived_at);
            inputs.push(Input::Message(peer, message));
        }
        let unread_times = self.sockets.values().filter_map(|socket| socket.front());
        match unread_times.map(|entry| entry.0).min() {
            None => self.barrier_times = [now; 2],
            Some(time) if time > self.barrier_times[1] => {
                self.barrier_times = [self.barrier_times[1], now]
            }
            Some(_) => {}
        }
        inputs.push(Input::ReadDelay(now - self.barrier_times[0]));
        if now.as_millis().is_multiple_of(ROUND_TRIP_INTERVAL_MS) {
            let queue_times = self.queue_times.iter();
            inputs.extend(
                queue_times
                    .map(|(&peer, &time)| Input::RoundTrip(peer, get_round_trip(peer) + time)),
            );
        }
        inputs
    }
}

/// Verifies, writes and syncs batches in the order of their arrival.
pub struct SlowDisk {
    pub bytes_per_second: f64,
    sync_time: Duration,
    idle_at: Duration,
}

impl SlowDisk {
    pub fn new(bytes_per_second: f64, sync_time: Duration) -> Self {
        Self {
            bytes_per_second,
            sync_time,
            idle_at: Duration::ZERO,
        }
    }

    /// Returns the tick at which the bytes are synced.
    pub fn write_bytes(&mut self, now: Duration, size_bytes: usize) -> Duration {
        let write_time = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second);
        self.idle_at = self.idle_at.max(now) + write_time;
        TICK * ((self.idle_at + self.sync_time).as_millis() as u32 + 1)
    }
}
