//! Drives one state machine per validator in virtual time, with an instant disk.

#![allow(dead_code, reason = "each test crate uses a part")]

pub mod hosts;
pub mod links;
pub mod load;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use vatrena_lanes::{Action, Config, Input, Lanes, Message, Priority, Recovered, Status, Ticket};
use vatrena_types::{
    Batch, BatchId, BlockHeader, Digest, Height, PeerIndex, Transaction, ValidatorIndex,
    testing::{TestNetwork, extend_block},
};

use self::{
    hosts::{SlowDisk, SlowReader},
    links::Links,
};

pub const LINK_DELAY: Duration = Duration::from_millis(20);
const TICK: Duration = Duration::from_millis(1);
const CERTIFICATION_INTERVAL_MS: u128 = 10;
const STALL_PERIOD_MS: u128 = 500;
/// The answer to a request for 256 headers.
const HEADER_CHUNK_BYTES: usize = 129_000;

/// Returns what the receiver gets of a message, given the sender and the receiver.
pub type Filter = Box<dyn FnMut(usize, usize, Message) -> Option<Message>>;

pub struct Node {
    pub machine: Lanes<usize>,
    pub disk: Vec<Bytes>,
    pub ordered: BTreeMap<(ValidatorIndex, u64), usize>,
    /// With the time at which each became held.
    pub held: BTreeMap<BatchId, Duration>,
    /// For each block from height 1, when it was assembled.
    pub assembly_times: Vec<Duration>,
    pub assembled_height: Height,
    pub own_tip: Option<BatchId>,
    pub fork_count: usize,
    pub sent_bytes: usize,
    pub sent_header_bytes: usize,
}

pub struct Cluster {
    pub network: TestNetwork,
    pub nodes: Vec<Node>,
    pub filter: Filter,
    pub chain: Vec<BlockHeader>,
    pub links: Links,
    /// The machines of this many validators, from the last, do not run.
    pub muted_count: usize,
    /// The validators that request headers from all others without pause.
    pub header_requesters: Range<usize>,
    /// From a request for a stored batch until its bytes are available.
    pub read_delay: Duration,
    /// For each of these validators, for how long of every [`STALL_PERIOD_MS`] it does not run.
    pub stall_times_ms: BTreeMap<usize, u128>,
    /// The validators that read their sockets more slowly than their links deliver.
    pub slow_readers: BTreeMap<usize, SlowReader>,
    /// The validators on which a received batch is not stored at once.
    pub slow_disks: BTreeMap<usize, SlowDisk>,
    /// The batches that have an invalid transaction.
    pub invalid_batches: BTreeSet<BatchId>,
    /// The addresses of the batches whose bodies are padding, which pass verification unread.
    padded_batches: BTreeSet<usize>,
    false_height: Option<Height>,
    /// The validators that sign no results, whatever they report.
    pub non_signers: Range<usize>,
    /// For each validator, the highest block whose results it has signed.
    signed_heights: Vec<Height>,
    pub certified_height: Height,
    link_bytes_per_second: f64,
    payment: Transaction,
    pub now: Duration,
    in_flight: BTreeMap<Duration, Vec<(usize, Input<usize>)>>,
}

impl Cluster {
    pub fn new(size: usize) -> Self {
        Self::with_link(size, 250e6)
    }

    pub fn with_link(size: usize, link_bytes_per_second: f64) -> Self {
        let network = TestNetwork::new(size);
        let mut cluster = Self {
            nodes: Vec::new(),
            filter: Box::new(|_, _, message| Some(message)),
            chain: vec![BlockHeader::create_genesis(&network.committee)],
            payment: network.sign_payment("alice", 0, "bob", 1),
            now: Duration::ZERO,
            in_flight: BTreeMap::new(),
            network,
            links: Links::new(size),
            muted_count: 0,
            read_delay: Duration::ZERO,
            stall_times_ms: BTreeMap::new(),
            slow_readers: BTreeMap::new(),
            slow_disks: BTreeMap::new(),
            header_requesters: 0..0,
            false_height: None,
            non_signers: 0..0,
            signed_heights: vec![Height(0); size],
            certified_height: Height(0),
            invalid_batches: BTreeSet::new(),
            padded_batches: BTreeSet::new(),
            link_bytes_per_second,
        };
        cluster.nodes = (0..size).map(|index| cluster.create_node(index)).collect();
        (0..size).for_each(|index| cluster.connect_node(index, 0..index));
        cluster
    }

    fn create_machine(&self, index: usize, recovered: Recovered<usize>) -> Lanes<usize> {
        let size = self.network.committee.get_size();
        let config = Config {
            signer: Some(self.network.signers[index].clone()),
            sources: (0..size).map(|peer| peer != index).collect(),
            link_bytes_per_second: self.link_bytes_per_second,
        };
        Lanes::new(config, self.network.committee.clone(), recovered)
    }

    fn create_node(&self, index: usize) -> Node {
        let recovered = Recovered {
            assembled_height: Height(0),
            lane_heights: vec![0; self.network.committee.get_size()],
            pending: Vec::new(),
        };
        Node {
            machine: self.create_machine(index, recovered),
            disk: Vec::new(),
            ordered: BTreeMap::new(),
            held: BTreeMap::new(),
            assembly_times: Vec::new(),
            assembled_height: Height(0),
            own_tip: None,
            fork_count: 0,
            sent_bytes: 0,
            sent_header_bytes: 0,
        }
    }

    pub fn connect_node(&mut self, index: usize, peers: impl Iterator<Item = usize>) {
        for (node, peer) in peers.flat_map(|peer| [(index, peer), (peer, index)]) {
            self.deliver_input(node, Input::Connected(PeerIndex(peer)));
            self.deliver_input(
                node,
                Input::RoundTrip(PeerIndex(peer), self.links.get_round_trip(node, peer)),
            );
        }
    }

    /// Restarts a validator on an empty disk.
    pub fn wipe_node(&mut self, index: usize) {
        self.nodes[index] = self.create_node(index);
        self.connect_node(
            index,
            (0..self.nodes.len()).filter(move |&peer| peer != index),
        );
    }

    /// Restarts a validator that has assembled every batch on its disk.
    pub fn restart_node(&mut self, index: usize) {
        let (node, size) = (&self.nodes[index], self.nodes.len());
        let mut lane_heights = vec![0; size];
        (node.ordered.keys()).for_each(|&(lane, height)| lane_heights[lane] = height);
        let recovered = Recovered {
            assembled_height: node.assembled_height,
            lane_heights,
            pending: Vec::new(),
        };
        self.nodes[index].machine = self.create_machine(index, recovered);
        self.connect_node(index, (0..size).filter(move |&peer| peer != index));
    }

    pub fn deliver_input(&mut self, index: usize, input: Input<usize>) {
        if index < self.nodes.len() - self.muted_count {
            self.nodes[index].machine.handle_input(self.now, input);
        }
    }

    /// Delivers a status as if `sender` had sent it to `receiver`.
    pub fn report_height(&mut self, sender: usize, receiver: usize, assembled_height: Height) {
        let message = Message::Status(Status {
            assembled_height,
            ..Status::default()
        });
        self.deliver_input(receiver, Input::Message(PeerIndex(sender), message));
    }

    /// Has the muted validators report `assembled_height` from now on, as their only message on the
    /// bulk plane, and sign the results up to it.
    pub fn set_false_height(&mut self, assembled_height: Height) {
        self.false_height = Some(assembled_height);
        self.send_false_heights();
    }

    fn send_false_heights(&mut self) {
        let honest_count = self.nodes.len() - self.muted_count;
        for sender in honest_count..self.nodes.len() {
            for (receiver, height) in (0..honest_count).zip(self.false_height.into_iter().cycle()) {
                self.report_height(sender, receiver, height);
            }
        }
    }

    pub fn create_batch(
        &self,
        lane: usize,
        parent: Option<BatchId>,
        transaction_count: usize,
    ) -> Batch {
        let (height, parent) = parent.map_or((1, Digest::ZERO), |parent| {
            (parent.height + 1, parent.digest)
        });
        Batch::seal_transactions(
            &self.network.signers[lane],
            height,
            parent,
            vec![self.payment.clone(); transaction_count],
        )
    }

    /// Has the owner seal, store and send a batch.
    pub fn append_batch(
        &mut self,
        lane: usize,
        parent: Option<BatchId>,
        transaction_count: usize,
    ) -> BatchId {
        let batch = self.create_batch(lane, parent, transaction_count);
        self.deliver_input(
            lane,
            Input::OwnBatch(*batch.get_signed_header(), batch.get_bytes().clone()),
        );
        self.store_batch(lane, batch.get_id(), batch.get_bytes().clone());
        batch.get_id()
    }

    /// Appends `batch_count` batches, one every 20 ms, and returns the last.
    pub fn append_chain(
        &mut self,
        lane: usize,
        parent: Option<BatchId>,
        batch_count: usize,
        transaction_count: usize,
    ) -> BatchId {
        let tip = (0..batch_count).fold(parent, |parent, _| {
            let id = self.append_batch(lane, parent, transaction_count);
            self.run_for_ms(20);
            Some(id)
        });
        tip.expect("batch_count is positive")
    }

    /// Delivers a batch as if its owner had sent it to `receiver` alone.
    pub fn push_batch(&mut self, batch: &Batch, receiver: usize) {
        let message = Message::Batch {
            routes: None,
            bytes: batch.get_bytes().clone(),
        };
        self.deliver_input(
            receiver,
            Input::Message(batch.get_id().lane.into(), message),
        );
    }

    pub fn finalize_tips(&mut self, tips: &[BatchId]) {
        let header = extend_block(
            self.chain.last().expect("the chain starts with genesis"),
            tips,
        );
        (0..self.nodes.len())
            .for_each(|index| self.deliver_input(index, Input::Finalized(header.clone())));
        self.chain.push(header);
    }

    pub fn count_holders(&self, id: BatchId) -> usize {
        self.nodes
            .iter()
            .filter(|node| node.held.contains_key(&id))
            .count()
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            for (index, input) in self.in_flight.remove(&self.now).unwrap_or_default() {
                match self.get_stall_time(index) {
                    Duration::ZERO => self.receive_input(index, input),
                    time => {
                        (self.in_flight.entry(self.now + time).or_default()).push((index, input))
                    }
                }
            }
            for index in 0..self.nodes.len() - self.muted_count {
                if self.get_stall_time(index).is_zero() {
                    self.step_node(index);
                }
            }
            for (arrival, receiver, input) in self.links.transmit_frames(self.now) {
                self.in_flight
                    .entry(arrival)
                    .or_default()
                    .push((receiver, input));
            }
            self.now += TICK;
            if self
                .now
                .as_millis()
                .is_multiple_of(CERTIFICATION_INTERVAL_MS)
            {
                self.certify_blocks();
            }
            if self.now.as_millis().is_multiple_of(200) {
                self.send_false_heights();
            }
        }
    }

    /// Execution takes no time, so a block has a certificate once a quorum of signers has assembled it.
    fn certify_blocks(&mut self) {
        let running_count = self.nodes.len() - self.muted_count;
        for (index, signed_height) in self.signed_heights.iter_mut().enumerate() {
            if self.non_signers.contains(&index) || self.links.isolated_nodes.contains(&index) {
                continue;
            }
            *signed_height = match index < running_count {
                true => self.nodes[index].assembled_height,
                false => self.false_height.unwrap_or(*signed_height),
            };
        }
        let mut heights = self.signed_heights.clone();
        heights.sort_unstable();
        let quorum_height = heights[heights.len() - self.network.committee.get_quorum()];
        self.certified_height = self.certified_height.max(quorum_height);
        for index in 0..running_count {
            if !self.links.isolated_nodes.contains(&index) {
                self.deliver_input(index, Input::Certified(self.certified_height));
            }
        }
    }

    fn receive_input(&mut self, index: usize, input: Input<usize>) {
        match (self.slow_readers.get_mut(&index), input) {
            (Some(reader), Input::Message(peer, message)) => {
                reader.push_message(self.now, peer, message)
            }
            (_, input) => self.deliver_input(index, input),
        }
    }

    /// Returns how much longer a validator does not run.
    fn get_stall_time(&self, index: usize) -> Duration {
        let phase_ms = (self.now.as_millis() + 137 * index as u128) % STALL_PERIOD_MS;
        let stall_ms = self.stall_times_ms.get(&index).copied().unwrap_or(0);
        TICK * stall_ms.saturating_sub(phase_ms) as u32
    }

    /// As the bulk plane does: it releases all admitted requests before any answer is charged, and
    /// before the lanes run.
    fn answer_header_requests(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let budget = node.machine.get_serving_budget();
        let peers: Vec<_> = (self.header_requesters.clone())
            .filter(|&peer| peer != index && budget.admits_peer(self.now, PeerIndex(peer)))
            .collect();
        for peer in peers {
            budget.charge_answer(self.now, PeerIndex(peer), HEADER_CHUNK_BYTES);
            node.sent_header_bytes += HEADER_CHUNK_BYTES;
            // A message that the receiver ignores stands for the headers.
            let (ticket, holders) = (Ticket::NONE, Vec::new());
            let message = Message::Declined { ticket, holders };
            (self.links).send_frame(index, peer, Priority::Repair, HEADER_CHUNK_BYTES, message);
        }
    }

    fn step_node(&mut self, index: usize) {
        let get_round_trip = |peer: PeerIndex| self.links.get_round_trip(index, peer.into());
        let inputs = (self.slow_readers.get_mut(&index))
            .map(|reader| reader.read_inputs(self.now, get_round_trip));
        for input in inputs.into_iter().flatten() {
            self.deliver_input(index, input);
        }
        self.answer_header_requests(index);
        while let Some(header) = self.nodes[index]
            .machine
            .get_next_block_height()
            .and_then(|height| self.chain.get(height.0 as usize))
        {
            self.deliver_input(index, Input::NextBlock(header.clone()));
        }
        self.nodes[index].machine.handle_timers(self.now);
        while let Some(action) = self.nodes[index].machine.poll_action() {
            self.perform_action(index, action);
        }
    }

    fn perform_action(&mut self, index: usize, action: Action<usize>) {
        let node = &mut self.nodes[index];
        match action {
            Action::Send(peer, priority, message) => {
                let mut head = Vec::new();
                let size_bytes = message.clone().encode_parts(&mut head).len() + head.len();
                node.sent_bytes += size_bytes;
                if size_bytes == head.len() {
                    assert_eq!(Message::decode(head.into()).unwrap(), message);
                }
                if let Some(message) = (self.filter)(index, usize::from(peer), message) {
                    self.links
                        .send_frame(index, usize::from(peer), priority, size_bytes, message);
                }
            }
            Action::Verify { id, .. } if self.invalid_batches.contains(&id) => {
                self.deliver_input(index, Input::Invalid(id))
            }
            Action::Verify { id, bytes, .. }
                if self.padded_batches.contains(&bytes.as_ptr().addr()) =>
            {
                self.store_batch(index, id, bytes)
            }
            Action::Verify { id, bytes, .. } => match Batch::decode(bytes.clone()) {
                Ok(batch) if batch.get_signed_header().signature.0 != [0; 64] => {
                    self.store_batch(index, id, bytes)
                }
                _ => self.deliver_input(index, Input::Invalid(id)),
            },
            Action::Held(id) => {
                node.held.insert(id, self.now);
                let acknowledgement = (
                    id.lane.into(),
                    Input::Acknowledged(ValidatorIndex::from_usize(index), id.height),
                );
                self.in_flight
                    .entry(self.now + TICK)
                    .or_default()
                    .push(acknowledgement);
            }
            Action::Assembled(header, batches) => {
                assert_eq!(header.height, node.assembled_height + 1);
                assert_eq!(batches.len(), header.iter_batches().count());
                node.assembled_height = header.height;
                node.assembly_times.push(self.now);
                node.ordered
                    .extend(batches.iter().map(|(signed, location)| {
                        ((signed.header.lane, signed.header.height), *location)
                    }));
            }
            Action::Repaired(id, location) => {
                _ = node.ordered.insert((id.lane, id.height), location)
            }
            Action::Read(request) => {
                let tip = request.range.tip;
                let location = request
                    .location
                    .or(node.ordered.get(&(tip.lane, tip.height)).copied());
                let bytes = location.map(|location| node.disk[location].clone());
                let input = Input::Read(request, bytes);
                match self.read_delay {
                    Duration::ZERO => self.deliver_input(index, input),
                    delay => {
                        (self.in_flight.entry(self.now + delay).or_default()).push((index, input))
                    }
                }
            }
            Action::OwnTip(tip) => node.own_tip = Some(tip),
            Action::Disseminated(_) => {}
            Action::Fork(_) => node.fork_count += 1,
        }
    }

    pub fn store_batch(&mut self, index: usize, id: BatchId, bytes: Bytes) {
        let synced_at =
            (self.slow_disks.get_mut(&index)).map(|disk| disk.write_bytes(self.now, bytes.len()));
        self.nodes[index].disk.push(bytes);
        let input = Input::Stored(id, self.nodes[index].disk.len() - 1);
        match synced_at {
            None => self.deliver_input(index, input),
            Some(time) => self.in_flight.entry(time).or_default().push((index, input)),
        }
    }

    /// Returns the bytes that a validator has as ordered at a position.
    pub fn read_ordered(&self, index: usize, lane: ValidatorIndex, height: u64) -> &Bytes {
        let node = &self.nodes[index];
        &node.disk[node.ordered[&(lane, height)]]
    }
}
