//! One machine under random inputs, with a slow disk and changing connections, in every role and in
//! committees of extreme sizes. It must not panic, and must assemble every block from one honest source.

use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use vatrena_lanes::{
    Action, BatchRange, Config, Input, Lanes, Message, PacedRates, Recovered, Routes, Status,
    Ticket,
};
use vatrena_types::{
    BatchHeader, BatchId, BlockHeader, Digest, Height, PeerIndex, Signature, SignedBatchHeader,
    ValidatorIndex, encode,
    testing::{TestNetwork, extend_block},
};

const EXTREME_VALUES: [u64; 5] = [0, 1, 1 << 40, u64::MAX - 1, u64::MAX];
const LINK_BYTES_PER_SECOND: f64 = 20e6;
const STEP_COUNT: u64 = 1_500;

type TestBatch = (SignedBatchHeader, Bytes);

struct Driver {
    machine: Lanes<usize>,
    random: StdRng,
    now: Duration,
    /// The validators come first, then two followers.
    peer_count: usize,
    /// The one source that follows the protocol.
    honest_peer: PeerIndex,
    /// The valid ones. An index is a storage location.
    batches: Vec<TestBatch>,
    chain: Vec<BlockHeader>,
    assembled_height: Height,
    /// Completed in random order.
    pending_inputs: Vec<Input<usize>>,
    /// The honest peer's, in order.
    answers: std::collections::VecDeque<Message>,
    last_ticket: Ticket,
}

impl Driver {
    fn create_batch(&mut self, lane: usize, parent: Option<BatchId>) -> BatchId {
        let size_bytes = *[146, 200, 5_000, 40_000].choose(&mut self.random).unwrap();
        let header = BatchHeader {
            lane: ValidatorIndex::from_usize(lane),
            height: parent.map_or(1, |parent| parent.height + 1),
            parent: parent.map_or(Digest::ZERO, |parent| parent.digest),
            transactions_root: Digest(self.random.random()),
            transaction_count: 0,
            size_bytes,
        };
        let signature = Signature([1; 64]);
        let signed_header = SignedBatchHeader { header, signature };
        let mut bytes = encode(&signed_header).to_vec();
        bytes.resize(size_bytes as usize, 0);
        self.batches.push((signed_header, bytes.into()));
        header.compute_id()
    }

    fn find_batch(&self, id: BatchId) -> Option<usize> {
        self.batches.iter().position(|(signed, _)| {
            (signed.header.lane, signed.header.height) == (id.lane, id.height)
                && signed.header.compute_id() == id
        })
    }

    fn create_message(&mut self) -> Message {
        let random = &mut self.random;
        let recent_batches = &self.batches[self.batches.len().saturating_sub(60)..];
        let (mut signed_header, mut bytes) = recent_batches.choose(random).unwrap().clone();
        if random.random_bool(0.1) {
            let mut forged_bytes = bytes.to_vec();
            forged_bytes[SignedBatchHeader::ENCODED_BYTES - 1] = 0;
            bytes = forged_bytes.into();
        }
        let value = *EXTREME_VALUES.choose(random).unwrap();
        let mut validators: Vec<_> = (0..random.random_range(0..6))
            .map(|_| ValidatorIndex::from_usize(random.random_range(0..self.peer_count + 1)))
            .collect();
        validators.push(ValidatorIndex(u16::MAX));
        if random.random_bool(0.2) {
            (signed_header.header.lane, signed_header.header.height) = (validators[0], value);
            let mut forged_bytes = encode(&signed_header).to_vec();
            forged_bytes.resize(bytes.len(), 0);
            bytes = forged_bytes.into();
        }
        let tip = signed_header.header.compute_id();
        let ticket = Ticket(self.last_ticket.0.saturating_sub(random.random_range(0..8)));
        let range = BatchRange {
            tip,
            first_height: value,
        };
        match random.random_range(0..8) {
            0 | 1 => Message::Batch {
                routes: Some(
                    Routes {
                        entries: validators
                            .iter()
                            .copied()
                            .zip(validators.iter().copied().rev())
                            .collect(),
                        signature: Signature([1; 64]),
                    }
                    .into(),
                ),
                bytes,
            },
            2 => Message::Fetched { ticket, bytes },
            3 => Message::Fetch {
                ranges: vec![(ticket, range)],
                is_urgent: random.random(),
            },
            4 => Message::Declined {
                ticket,
                holders: validators,
            },
            5 => Message::Tip(Some(Box::new(signed_header))),
            _ => Message::Status(Status {
                assembled_height: Height(value),
                spare_bytes_per_second: value,
                fetched_lanes: validators.clone(),
                stored_ids: vec![tip.into()],
                missed_heights: vec![tip.height, value],
                refused_lanes: validators,
            }),
        }
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(2);
        let status = Status {
            assembled_height: self.chain.last().unwrap().height,
            ..Status::default()
        };
        if self.now.as_millis().is_multiple_of(100) {
            self.answers.push_front(Message::Status(status));
        }
        for message in self.answers.drain(..self.answers.len().min(8)) {
            self.machine
                .handle_input(self.now, Input::Message(self.honest_peer, message));
        }
        while !self.pending_inputs.is_empty() && self.random.random_bool(0.85) {
            let index = self.random.random_range(0..self.pending_inputs.len());
            self.machine
                .handle_input(self.now, self.pending_inputs.swap_remove(index));
        }
        while let Some(header) = (self.machine.get_next_block_height())
            .and_then(|height| self.chain.get(height.0 as usize))
        {
            self.machine
                .handle_input(self.now, Input::NextBlock(header.clone()));
        }
        self.machine.handle_timers(self.now);
        self.machine.get_next_deadline(self.now);
        while let Some(action) = self.machine.poll_action() {
            self.perform_action(action);
        }
    }

    fn perform_action(&mut self, action: Action<usize>) {
        match action {
            Action::Verify { id, bytes, .. } => {
                let location = self
                    .find_batch(id)
                    .filter(|&index| self.batches[index].1 == bytes);
                (self.pending_inputs).push(
                    location.map_or(Input::Invalid(id), |location| Input::Stored(id, location)),
                );
            }
            Action::Read(request) => {
                let bytes = self
                    .find_batch(request.range.tip)
                    .map(|index| self.batches[index].1.clone());
                self.pending_inputs.push(Input::Read(request, bytes));
            }
            Action::Send(peer, _, Message::Fetch { ranges, .. }) => {
                self.last_ticket = ranges[0].0;
                if peer == self.honest_peer {
                    ranges
                        .into_iter()
                        .for_each(|(ticket, range)| self.answer_range(ticket, range));
                }
            }
            Action::Send(peer, _, message) => {
                assert!(peer.0 < self.peer_count);
                let mut head = Vec::new();
                message.encode_parts(&mut head);
                Message::decode(head.into()).unwrap();
            }
            Action::Assembled(header, _) => self.assembled_height = header.height,
            _ => {}
        }
    }

    fn answer_range(&mut self, ticket: Ticket, mut range: BatchRange) {
        while range.tip.height >= range.first_height.max(1) {
            let Some(index) = self.find_batch(range.tip) else {
                let holders = Vec::new();
                return self
                    .answers
                    .push_back(Message::Declined { ticket, holders });
            };
            let (signed_header, bytes) = self.batches[index].clone();
            self.answers.push_back(Message::Fetched { ticket, bytes });
            range.tip = signed_header.header.get_parent_id();
        }
    }
}

fn run_seed(network: &TestNetwork, is_follower: bool, seed: u64) {
    let size = network.committee.get_size();
    let (peer_count, mut random) = (size + 2, StdRng::seed_from_u64(seed));
    let own_lane = (!is_follower).then_some(ValidatorIndex(0));
    // A follower's sources are its upstreams, and these may be followers too.
    let is_source = |peer| {
        if is_follower {
            peer <= size
        } else {
            (1..size).contains(&peer)
        }
    };
    let config = Config {
        signer: own_lane.map(|_| network.signers[0].clone()),
        sources: (0..peer_count).map(is_source).collect(),
        link_bytes_per_second: LINK_BYTES_PER_SECOND,
    };
    let recovered = Recovered {
        assembled_height: Height(0),
        lane_heights: vec![0; size],
        pending: Vec::new(),
    };
    let mut driver = Driver {
        machine: Lanes::new(config, network.committee.clone(), recovered),
        random: StdRng::seed_from_u64(random.random()),
        now: Duration::ZERO,
        peer_count,
        honest_peer: PeerIndex(1),
        batches: Vec::new(),
        chain: vec![BlockHeader::create_genesis(&network.committee)],
        assembled_height: Height(0),
        pending_inputs: Vec::new(),
        answers: Default::default(),
        last_ticket: Ticket::NONE,
    };
    let first_peer = usize::from(!is_follower);
    for peer in (first_peer..peer_count).map(PeerIndex) {
        driver
            .machine
            .handle_input(driver.now, Input::Connected(peer));
    }
    let other_peers: Vec<_> = (first_peer..peer_count)
        .map(PeerIndex)
        .filter(|&peer| peer != driver.honest_peer)
        .collect();
    let mut tips = vec![None::<BatchId>; size];
    for step in 0..STEP_COUNT {
        let lane = *[0, size - 1, random.random_range(0..size)]
            .choose(&mut random)
            .unwrap();
        let is_own_lane = own_lane == Some(ValidatorIndex::from_usize(lane));
        let id = driver.create_batch(lane, tips[lane]);
        if is_own_lane {
            let (signed_header, bytes) = driver.batches.last().unwrap().clone();
            driver
                .machine
                .handle_input(driver.now, Input::OwnBatch(signed_header, bytes));
            driver
                .pending_inputs
                .push(Input::Stored(id, driver.batches.len() - 1));
        }
        if is_own_lane || random.random_bool(0.8) {
            tips[lane] = Some(id);
        }
        for _ in 0..4 {
            let peer = *[
                other_peers.choose(&mut random).unwrap(),
                &other_peers[other_peers.len().saturating_sub(3)],
            ]
            .choose(&mut random)
            .unwrap()
            .to_owned();
            let inputs = match random.random_range(0..100) {
                0 => vec![Input::Disconnected(peer)],
                1..=3 => vec![Input::Disconnected(peer), Input::Connected(peer)],
                4..=9 => vec![Input::RoundTrip(
                    peer,
                    Duration::from_millis(*[0, 0, 1, 30, 900].choose(&mut random).unwrap()),
                )],
                10 => vec![Input::Congested(peer, random.random())],
                11 => vec![Input::PacedRates(PacedRates::from_link_rate(
                    LINK_BYTES_PER_SECOND * random.random_range(0.05..1.0),
                ))],
                _ => vec![Input::Message(peer, driver.create_message())],
            };
            inputs
                .into_iter()
                .for_each(|input| driver.machine.handle_input(driver.now, input));
        }
        if step % 15 == 0 {
            let parent = driver.chain.last().unwrap();
            let is_new = |tip: &BatchId| tip.height > parent.lanes[tip.lane].height;
            let new_tips: Vec<_> = tips.iter().flatten().copied().filter(is_new).collect();
            let header = extend_block(parent, &new_tips);
            driver
                .machine
                .handle_input(driver.now, Input::Finalized(header.clone()));
            driver.chain.push(header);
        }
        driver.run_step();
    }
    let height = driver.chain.last().unwrap().height;
    while driver.assembled_height < height {
        assert!(
            driver.now < Duration::from_secs(60),
            "size {size}, is_follower {is_follower}, seed {seed}: assembled {} of {height}",
            driver.assembled_height
        );
        driver.run_step();
    }
}

#[test]
fn every_block_is_assembled_in_every_role_and_committee() {
    for size in [1, 2, 3, 7, 256] {
        let network = TestNetwork::new(size);
        for is_follower in [false, true] {
            (0..2).for_each(|seed| run_seed(&network, is_follower, seed));
        }
    }
}
