//! Links with a delay, and optionally a rate at each end. Like the mesh, a sender serves its peers
//! round robin, by priority, in chunks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vatrena_lanes::{Input, Message, Priority};
use vatrena_types::PeerIndex;

use super::{LINK_DELAY, TICK};

const CHUNK_BYTES: usize = 32 << 10;
const CONGESTED_BYTES: usize = 512 << 10;

#[derive(Default)]
struct Link {
    delay: Duration,
    last_arrival: Duration,
    /// By priority, the unsent bytes of each message.
    queues: [VecDeque<(usize, Message)>; 3],
    queued_bytes: usize,
    is_congested: bool,
}

pub struct Links {
    links: Vec<Vec<Link>>,
    /// For each sender and priority, the receivers with queued messages, in the order of their turns.
    turns: Vec<[VecDeque<usize>; 3]>,
    /// What each node may send and receive in one tick.
    pub bytes_per_tick: usize,
    /// A node that receives less, and what it may receive in one tick.
    pub narrow_ingress: Option<(usize, usize)>,
    /// A node whose rate control limits [`Priority::CatchUp`], and what it may receive of that in one tick.
    pub catch_up_ingress: Option<(usize, usize)>,
    /// The nodes on slower links, and what each may send and receive in one tick.
    pub slow_nodes: BTreeMap<usize, usize>,
    pub isolated_nodes: BTreeSet<usize>,
    /// The maximum of a uniform random extra delay.
    pub jitter_ms: u64,
    random: StdRng,
    tick_count: usize,
}

impl Links {
    pub fn new(size: usize) -> Self {
        let create_link = |_| Link {
            delay: LINK_DELAY,
            ..Link::default()
        };
        Self {
            links: (0..size)
                .map(|_| (0..size).map(create_link).collect())
                .collect(),
            turns: vec![Default::default(); size],
            bytes_per_tick: usize::MAX,
            narrow_ingress: None,
            catch_up_ingress: None,
            slow_nodes: BTreeMap::new(),
            isolated_nodes: BTreeSet::new(),
            jitter_ms: 0,
            random: StdRng::seed_from_u64(0),
            tick_count: 0,
        }
    }

    pub fn get_delay(&self, sender: usize, receiver: usize) -> Duration {
        self.links[sender][receiver].delay
    }

    /// Includes the mean jitter.
    pub fn get_round_trip(&self, node: usize, peer: usize) -> Duration {
        2 * self.get_delay(node, peer) + TICK * self.jitter_ms as u32
    }

    pub fn get_queued_bytes(&self, sender: usize, receiver: usize) -> usize {
        self.links[sender][receiver].queued_bytes
    }

    /// Sets the delay in both directions. Messages stay in order when it falls.
    pub fn set_delay(&mut self, node: usize, peer: usize, delay: Duration) {
        self.links[node][peer].delay = delay;
        self.links[peer][node].delay = delay;
    }

    pub fn send_frame(
        &mut self,
        sender: usize,
        receiver: usize,
        priority: Priority,
        size_bytes: usize,
        message: Message,
    ) {
        if self.isolated_nodes.contains(&sender) || self.isolated_nodes.contains(&receiver) {
            return;
        }
        let link = &mut self.links[sender][receiver];
        if link.queues[priority as usize].is_empty() {
            self.turns[sender][priority as usize].push_back(receiver);
        }
        link.queues[priority as usize].push_back((size_bytes, message));
        link.queued_bytes += size_bytes;
    }

    /// Transmits for one tick. Returns inputs with the time and the node at which they arrive.
    pub fn transmit_frames(&mut self, now: Duration) -> Vec<(Duration, usize, Input<usize>)> {
        let (size, mut inputs) = (self.links.len(), Vec::new());
        let mut egress_bytes = vec![self.bytes_per_tick; size];
        for (&node, &size_bytes) in &self.slow_nodes {
            egress_bytes[node] = size_bytes;
        }
        let mut ingress_bytes = egress_bytes.clone();
        if let Some((node, size_bytes)) = self.narrow_ingress {
            ingress_bytes[node] = size_bytes;
        }
        self.tick_count += 1;
        for priority in 0..3 {
            if let Some((node, size_bytes)) = self.catch_up_ingress
                && priority == Priority::CatchUp as usize
            {
                ingress_bytes[node] = ingress_bytes[node].min(size_bytes);
            }
            for sender in (0..size).map(|offset| (self.tick_count + offset) % size) {
                let (turns, mut blocked) = (&mut self.turns[sender][priority], Vec::new());
                while egress_bytes[sender] > 0
                    && let Some(receiver) = turns.pop_front()
                {
                    if ingress_bytes[receiver] == 0 {
                        blocked.push(receiver);
                        continue;
                    }
                    let link = &mut self.links[sender][receiver];
                    let queue = &mut link.queues[priority];
                    let sent_bytes = (queue[0].0.min(CHUNK_BYTES))
                        .min(egress_bytes[sender])
                        .min(ingress_bytes[receiver]);
                    egress_bytes[sender] -= sent_bytes;
                    ingress_bytes[receiver] -= sent_bytes;
                    link.queued_bytes -= sent_bytes;
                    queue[0].0 -= sent_bytes;
                    if let Some((_, message)) = queue.pop_front_if(|frame| frame.0 == 0) {
                        let jitter = TICK * self.random.random_range(0..=self.jitter_ms) as u32;
                        link.last_arrival = link.last_arrival.max(now + link.delay + jitter);
                        inputs.push((
                            link.last_arrival,
                            receiver,
                            Input::Message(PeerIndex(sender), message),
                        ));
                    }
                    if !queue.is_empty() {
                        turns.push_back(receiver);
                    }
                    if link.is_congested != (link.queued_bytes >= CONGESTED_BYTES) {
                        link.is_congested = !link.is_congested;
                        let input = Input::Congested(PeerIndex(receiver), link.is_congested);
                        inputs.push((now + TICK, sender, input));
                    }
                }
                turns.extend(blocked);
            }
        }
        inputs
    }
}
