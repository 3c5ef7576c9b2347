use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
    time::Duration,
};

use vatrena_types::{
    BlockHeader, ChangeAction, CommitVote, Digest, FinalizedBlock, Height, HeightSet, PeerIndex,
    decode, encode,
    testing::{TestNetwork, extend_block},
};

use super::{MemoryStore, create_chain, find_block, forge_block};
use crate::{
    Membership,
    fork_evidence::ForkEvidence,
    header_sync::{
        Action, HeaderStore, HeaderSync, Server,
        fetcher::Fetcher,
        message::{Message, Query, get_chunk_length},
        verify::MAX_UNCERTIFIED_RUN,
    },
    routing::{BulkInput, ChainInput, ControlInput, PeerEvent},
    state_transfer::tests::list_sources,
};

const BLOCK_COUNT: u64 = 2000;
const CHUNK_LENGTH: u64 = 16;
const ROUND_TRIP: Duration = Duration::from_millis(40);
const TICK: Duration = Duration::from_millis(10);

pub(super) static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(3));
static CHAIN: LazyLock<Vec<FinalizedBlock>> =
    LazyLock::new(|| create_chain(&NETWORK, BLOCK_COUNT as usize, |height| height % 5 == 0));

#[derive(Debug, Clone, Copy)]
pub(super) enum Behavior {
    Honest,
    Silent,
    /// Answers correctly, just before the request times out.
    Slow,
    /// Answers with only the last block.
    Trickling,
    Empty,
    Forging,
    FalseTip,
    Stripping,
}

impl Behavior {
    /// Returns the delay and the content of the response.
    fn alter_response(self, mut blocks: Vec<FinalizedBlock>) -> (Duration, Vec<FinalizedBlock>) {
        match self {
            Self::Honest => return (ROUND_TRIP, blocks),
            Self::Silent => return (Duration::MAX / 4, blocks),
            Self::Slow => return (Duration::from_secs(9), blocks),
            Self::Trickling => _ = blocks.drain(..blocks.len().saturating_sub(1)),
            Self::Empty => blocks.clear(),
            Self::Forging => blocks
                .iter_mut()
                .for_each(|block| *block = forge_block(block, block.header.height)),
            Self::FalseTip => blocks = vec![forge_block(&CHAIN[4], Height(1 << 40))],
            Self::Stripping => blocks.iter_mut().for_each(|block| block.certificate = None),
        }
        (Duration::ZERO, blocks)
    }
}

/// One node that catches up, and its peers, which all store `chain`.
pub(super) struct Simulation<'a> {
    chain: &'a [FinalizedBlock],
    pub store: MemoryStore,
    machine: HeaderSync,
    peers: Vec<(Behavior, Server)>,
    responses: BTreeMap<(Duration, usize, u64), Vec<u8>>,
    now: Duration,
    request_count: usize,
    header_requests: Vec<(Height, Digest)>,
    pub evidence: Option<Box<ForkEvidence>>,
}

impl<'a> Simulation<'a> {
    pub fn new(
        store: MemoryStore,
        chain: &'a [FinalizedBlock],
        behaviors: &[Behavior],
        is_follower: bool,
    ) -> Self {
        Self::with_chunk_length(store, chain, behaviors, is_follower, CHUNK_LENGTH)
    }

    fn with_chunk_length(
        store: MemoryStore,
        chain: &'a [FinalizedBlock],
        behaviors: &[Behavior],
        is_follower: bool,
        chunk_length: u64,
    ) -> Self {
        let now = Duration::ZERO;
        let fetcher = Fetcher::new(
            now,
            &vec![true; behaviors.len()],
            chunk_length,
            is_follower,
            1,
        );
        let peers = behaviors
            .iter()
            .map(|behavior| (*behavior, Server::new(chunk_length)))
            .collect();
        let mut simulation = Self {
            chain,
            store,
            machine: HeaderSync::with_fetcher(
                now,
                NETWORK.committee.clone(),
                !is_follower,
                fetcher,
            ),
            peers,
            responses: BTreeMap::new(),
            now,
            request_count: 0,
            header_requests: Vec::new(),
            evidence: None,
        };
        for peer in 0..behaviors.len() {
            simulation.handle_input(ChainInput::Peer(PeerEvent::Connected(PeerIndex(peer))));
        }
        simulation
    }

    pub fn handle_input(&mut self, input: ChainInput) {
        let Ok(()) = self.machine.handle_input(self.now, input, &mut self.store);
    }

    pub fn run_tick(&mut self) {
        self.now += TICK;
        while let Some(entry) = self
            .responses
            .first_entry()
            .filter(|entry| entry.key().0 <= self.now)
        {
            let ((_, peer, request_id), blocks) = entry.remove_entry();
            let payload = Message::Response {
                request_id,
                blocks: blocks.into(),
            }
            .encode();
            self.handle_input(ChainInput::Peer(PeerEvent::Message(
                PeerIndex(peer),
                payload,
            )));
        }
        self.machine.handle_timers(self.now, &self.store);
        while let Some(action) = self.machine.poll_action() {
            assert!(self.evidence.is_none(), "{action:?} follows the halt");
            match action {
                Action::Bulk(BulkInput::Send { peer, payload, .. }) => {
                    let Ok(Message::Request(request)) = Message::decode(&payload) else {
                        panic!("expected a request")
                    };
                    self.request_count += 1;
                    self.peers[peer]
                        .1
                        .handle_request(self.now, PeerIndex(0), request);
                }
                Action::Control(ControlInput::RequestHeader { height, hash }) => {
                    self.header_requests.push((height, hash))
                }
                Action::Halt(evidence) => self.evidence = Some(evidence),
                _ => {}
            }
        }
        for (peer, (behavior, server)) in self.peers.iter_mut().enumerate() {
            for (_, response) in
                server.poll_responses(self.now, Height(self.chain.len() as u64), |height| {
                    find_block(self.chain, height)
                })
            {
                let Message::Response { request_id, blocks } = response else {
                    panic!("expected a response")
                };
                let (delay, blocks) = behavior.alter_response(decode(&blocks).unwrap());
                self.responses
                    .insert((self.now + delay, peer, request_id), encode(&blocks));
            }
        }
    }

    /// Runs until the store holds blocks 1 to `height` intact, and returns the virtual time taken.
    fn run_until_height(&mut self, height: Height) -> Duration {
        let start = self.now;
        while self.store.get_contiguous_height() < height
            || !self.store.get_corrupt_heights().is_empty()
        {
            assert!(
                self.now - start < Duration::from_secs(60),
                "stuck at {:?}",
                self.store.get_heights()
            );
            self.run_tick();
        }
        for block in &self.chain[..height.0 as usize] {
            assert_eq!(
                self.store.get_block(block.header.height).unwrap().header,
                block.header
            );
        }
        self.now - start
    }
}

fn measure_catch_up(behaviors: &[Behavior]) -> Duration {
    let mut simulation = Simulation::new(MemoryStore::default(), &CHAIN, behaviors, false);
    simulation.store.put_block(CHAIN.last().unwrap()).unwrap();
    let duration = simulation.run_until_height(Height(BLOCK_COUNT));
    println!(
        "{:?}: {duration:?}, {} requests",
        behaviors[0], simulation.request_count
    );
    duration
}

#[test]
fn thirty_one_byzantine_peers_at_most_triple_the_catch_up_time() {
    use Behavior::*;
    let honest_duration = measure_catch_up(&[Honest; 63]);
    for behavior in [Silent, Slow, Trickling, Empty, Forging, FalseTip, Stripping] {
        let duration = measure_catch_up(&[&[behavior; 31][..], &[Honest; 32]].concat());
        assert!(
            duration <= 3 * honest_duration,
            "{behavior:?}: {duration:?}, honest: {honest_duration:?}"
        );
    }
}

#[test]
fn follower_ignores_a_false_tip_and_resumes_after_a_restart() {
    let behaviors = [Behavior::FalseTip, Behavior::Silent, Behavior::Honest];
    let mut simulation = Simulation::new(MemoryStore::default(), &CHAIN, &behaviors, true);
    simulation.run_until_height(Height(BLOCK_COUNT / 2));
    assert_eq!(
        simulation.store.get_heights().get_highest_height(),
        BLOCK_COUNT
    );

    let mut simulation = Simulation::new(simulation.store, &CHAIN, &behaviors, true);
    simulation.run_until_height(Height(BLOCK_COUNT));
    assert!((simulation.request_count as u64) < BLOCK_COUNT / CHUNK_LENGTH * 2 / 3);
}

#[test]
fn follower_fetches_at_once_from_an_upstream_whose_epoch_it_has_just_learned() {
    let mut network = TestNetwork::new(3);
    let action = ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    };
    network.apply_change(vec![action], Height(1), 1_000);
    let boundary = network
        .committee
        .get_last_change()
        .unwrap()
        .boundary
        .clone();
    let first = BlockHeader::create_genesis(&network.committee);
    let last = extend_block(&first, &[]);
    let certificate = network.certify_statement(CommitVote(last.get_ref()));
    let chain = [
        (boundary, None),
        (first, None),
        (last, Some(certificate.into())),
    ]
    .map(|(header, certificate)| FinalizedBlock {
        header,
        certificate,
    });
    let mut simulation = Simulation::new(MemoryStore::default(), &chain, &[Behavior::Honest], true);
    (0..100).for_each(|_| simulation.run_tick());
    assert_eq!(simulation.store.get_heights().get_highest_height(), 0);
    assert_eq!(simulation.request_count, 1, "the back-off is missing");
    let scores = simulation.machine.fetcher.table.get_scores();
    let [cost, final_cost] =
        [simulation.now, Duration::MAX].map(|time| scores.get_cost(time, PeerIndex(0)));

    let membership = Membership::create_follower(&network, &list_sources(1));
    simulation.machine.enter_epoch(&membership);
    (0..10).for_each(|_| simulation.run_tick());
    assert_eq!(simulation.store.get_heights().get_highest_height(), 3);
    assert!(cost <= 2.0 * final_cost, "the upstream ranks as a liar");
}

#[test]
fn validator_without_consensus_progress_fetches_the_tail() {
    Simulation::new(
        MemoryStore::default(),
        &CHAIN[..50],
        &[Behavior::Empty, Behavior::Honest],
        false,
    )
    .run_until_height(Height(50));
}

#[test]
fn uncertified_run_longer_than_the_window_is_fetched_from_its_top() {
    let chain = create_chain(&NETWORK, 300, |height| height == 300);
    let mut simulation = Simulation::new(
        MemoryStore::default(),
        &chain,
        &[Behavior::Honest; 2],
        false,
    );
    simulation.store.put_block(&chain[299]).unwrap();
    simulation.run_until_height(Height(300));
}

/// Returns a follower that has fetched `chain` with the chunk length of a real node, and the time taken.
fn fetch_with_full_chunks<'a>(
    chain: &'a [FinalizedBlock],
    behaviors: &[Behavior],
) -> (Simulation<'a>, Duration) {
    let chunk_length = get_chunk_length(&NETWORK.committee);
    let store = MemoryStore::new(&chain[chain.len() - 1..]);
    let mut simulation = Simulation::with_chunk_length(store, chain, behaviors, true, chunk_length);
    let duration = simulation.run_until_height(Height(chain.len() as u64));
    (simulation, duration)
}

#[test]
fn long_uncertified_run_does_not_increase_the_backoff_of_honest_peers() {
    const RUN_LENGTH: usize = 1_600;
    let chain = create_chain(&NETWORK, RUN_LENGTH, |height| height == RUN_LENGTH as u64);
    let response_count = (RUN_LENGTH / MAX_UNCERTIFIED_RUN) as u32;
    let max_duration = response_count * (ROUND_TRIP + Duration::from_millis(50) + TICK);
    for peer_count in [1, 2, 3, 7] {
        let (_, duration) = fetch_with_full_chunks(&chain, &vec![Behavior::Honest; peer_count]);
        println!("{peer_count} peers: {duration:?}");
        assert!(duration <= max_duration, "{peer_count} peers: {duration:?}");
    }
}

#[test]
fn faster_peer_that_strips_certificates_supplies_no_long_run() {
    let behaviors = [Behavior::Stripping, Behavior::Honest, Behavior::Honest];
    let (simulation, _) = fetch_with_full_chunks(&CHAIN, &behaviors);
    let blocks = Vec::from_iter(simulation.store.blocks.values());
    let runs = blocks.split(|block| block.certificate.is_some());
    let max_run_length = runs.map(<[_]>::len).max().unwrap();
    assert!(
        max_run_length <= 2 * MAX_UNCERTIFIED_RUN,
        "{max_run_length} consecutive blocks have no certificate"
    );
}

#[test]
fn corrupt_records_are_fetched_again() {
    let mut store = MemoryStore::new(&CHAIN);
    (50..150).for_each(|height| store.corrupt_block(Height(height)));
    let mut simulation =
        Simulation::new(store, &CHAIN, &[Behavior::Forging, Behavior::Honest], false);
    simulation.run_until_height(Height(BLOCK_COUNT));
}

#[test]
fn headers_that_no_store_has_come_from_write_ahead_logs() {
    let mut simulation = Simulation::new(
        MemoryStore::default(),
        &CHAIN[..5],
        &[Behavior::Honest],
        false,
    );
    simulation.store.put_block(&CHAIN[9]).unwrap();
    let mut requested_heights = Vec::new();
    for _ in 0..100 {
        simulation.run_tick();
        if let Some((height, hash)) = simulation.header_requests.pop() {
            let block = find_block(&CHAIN, height).unwrap();
            assert_eq!(hash, block.header.get_hash());
            simulation.handle_input(ChainInput::Header(forge_block(&block, height).header));
            simulation.handle_input(ChainInput::Header(block.header));
            requested_heights.push(height);
        }
    }
    assert_eq!(requested_heights, [9, 8, 7, 6]);
    assert_eq!(simulation.store.get_contiguous_height(), 10);
}

#[test]
fn range_whose_answers_were_dropped_is_requested_again_at_growing_intervals() {
    let mut fetcher = Fetcher::new(Duration::ZERO, &[true], CHUNK_LENGTH, false, 1);
    fetcher.handle_event(Duration::ZERO, &PeerEvent::Connected(PeerIndex(0)));
    let mut stored = HeightSet::default();
    stored.insert_height(Height(2));
    let has_range_request = |&time_s: &u64| {
        let requests = fetcher.poll_requests(
            Duration::from_secs(time_s),
            stored.get_highest_height(),
            &Vec::from_iter(stored.iter_gaps(stored.get_highest_height())),
            &BTreeSet::new(),
        );
        (requests.iter()).any(|(_, request)| matches!(request.query, Query::Range { .. }))
    };
    let times_s: Vec<_> = (0..15).filter(has_range_request).collect();
    assert!(matches!(times_s[..], [0, 1..=3, 6..=14]), "{times_s:?}");
}

#[test]
fn answer_to_an_expired_request_is_accepted_once() {
    let (mut fetcher, peer) = (
        Fetcher::new(Duration::ZERO, &[true], CHUNK_LENGTH, false, 1),
        PeerIndex(0),
    );
    fetcher.handle_event(Duration::ZERO, &PeerEvent::Connected(peer));
    let [expired_id, _] = [0, 2].map(|time_s| {
        let (now, gaps) = (Duration::from_secs(time_s), [Height(1)..=Height(1)]);
        fetcher.poll_requests(now, Height(2), &gaps, &BTreeSet::new())[0]
            .1
            .id
    });
    assert_eq!(
        fetcher.find_range(peer, expired_id),
        Some(Height(1)..=Height(1))
    );
    assert!(fetcher.take_request(peer, expired_id).is_some());
    assert!(fetcher.take_request(peer, expired_id).is_none());
}

#[test]
fn headers_below_a_transferred_snapshot_come_last_and_stay_near_their_bodies() {
    let mut store = MemoryStore {
        base_height: Height(1_000_000),
        ..MemoryStore::default()
    };
    let list_gaps = |store: &MemoryStore| {
        let gaps = crate::header_sync::list_gaps(&store.heights, store).into_iter();
        Vec::from_iter(gaps.map(|gap| (gap.start().0, gap.end().0)))
    };
    let recent_gap = (1_000_001, 1_000_499);
    store.heights.insert_height(Height(1_000_000));
    store.heights.insert_height(Height(1_000_500));
    assert_eq!(list_gaps(&store), [recent_gap, (1, 999_999)]);
    (1..=20_000).for_each(|height| store.heights.insert_height(Height(height)));
    assert_eq!(list_gaps(&store), [recent_gap]);
    store.filled_height = Height(19_000);
    assert_eq!(list_gaps(&store), [recent_gap, (20_001, 999_999)]);
}
