//! Byzantine validators send random well-formed messages, with forks, forgeries and extreme heights.

mod cluster;

use bytes::Bytes;
use cluster::Cluster;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use vatrena_lanes::{BatchRange, Input, Message, Routes, Status, Ticket};
use vatrena_types::{BatchId, Height, PeerIndex, Signature, SignedBatchHeader, ValidatorIndex};

const SIZE: usize = 5;
const HONEST_COUNT: usize = 3;
const EXTREME_HEIGHTS: [u64; 5] = [0, 1, 1 << 40, u64::MAX - 1, u64::MAX];

fn create_message(random: &mut StdRng, batches: &[(BatchId, Bytes)]) -> Message {
    // Recent batches are the ones that are being verified or fetched.
    let (mut id, mut bytes) = batches[batches.len().saturating_sub(40)..]
        .choose(random)
        .unwrap()
        .clone();
    if random.random_bool(0.05) {
        let mut forged = bytes.to_vec();
        forged[SignedBatchHeader::ENCODED_BYTES - 64..].fill(0);
        bytes = forged.into();
    }
    let height = *EXTREME_HEIGHTS.choose(random).unwrap();
    if random.random_bool(0.2) {
        (id.lane, id.height) = (
            ValidatorIndex(*[0, 4, 5, u16::MAX].choose(random).unwrap()),
            height,
        );
    }
    let peers = [
        random.random_range(0..6),
        random.random_range(0..6),
        u16::MAX,
    ]
    .map(ValidatorIndex)
    .to_vec();
    let ticket = Ticket(random.random_range(0..200));
    match random.random_range(0..10) {
        0..=2 => Message::Batch {
            routes: Some(
                Routes {
                    entries: peers
                        .iter()
                        .copied()
                        .zip(peers.iter().copied().rev())
                        .collect(),
                    signature: Signature([1; 64]),
                }
                .into(),
            ),
            bytes,
        },
        3 | 4 => Message::Fetched { ticket, bytes },
        5 => Message::Fetch {
            ranges: vec![(
                ticket,
                BatchRange {
                    tip: id,
                    first_height: height,
                },
            )],
            is_urgent: random.random(),
        },
        6 => Message::Declined {
            ticket,
            holders: peers,
        },
        _ => Message::Status(Status {
            assembled_height: Height(height),
            spare_bytes_per_second: height,
            fetched_lanes: peers.clone(),
            stored_ids: vec![id.into()],
            missed_heights: vec![id.height, height],
            refused_lanes: peers,
        }),
    }
}

fn run_seed(seed: u64) {
    let (mut cluster, mut random) = (Cluster::new(SIZE), StdRng::seed_from_u64(seed));
    cluster.muted_count = SIZE - HONEST_COUNT;
    let (mut batches, mut tips) = (Vec::<(BatchId, Bytes)>::new(), [None::<BatchId>; SIZE]);
    for step in 0..1_000 {
        let lane = random.random_range(0..SIZE);
        let mut parent = tips[lane];
        let is_extreme = lane >= HONEST_COUNT && random.random_bool(0.1);
        if let Some(parent) = parent.as_mut().filter(|_| is_extreme) {
            parent.height = *EXTREME_HEIGHTS[..4].choose(&mut random).unwrap();
        }
        let (signed_header, bytes) = cluster.create_padded_batch(lane, parent, 200);
        let id = signed_header.header.compute_id();
        if lane < HONEST_COUNT {
            cluster.deliver_input(lane, Input::OwnBatch(signed_header, bytes.clone()));
            cluster.store_batch(lane, id, bytes.clone());
        } else {
            cluster.push_bytes(lane, random.random_range(0..HONEST_COUNT), bytes.clone());
        }
        if lane < HONEST_COUNT || (!is_extreme && random.random_bool(0.8)) {
            tips[lane] = Some(id);
        }
        batches.push((id, bytes));
        for _ in 0..4 {
            let sender = random.random_range(HONEST_COUNT..SIZE);
            let input = Input::Message(PeerIndex(sender), create_message(&mut random, &batches));
            cluster.deliver_input(random.random_range(0..HONEST_COUNT), input);
        }
        if step % 10 == 0 {
            // One honest holder and the two Byzantine validators are a quorum.
            let entries = cluster.chain.last().unwrap().lanes.clone();
            let find_held_tip = |lane: usize| {
                let held = cluster.nodes[..HONEST_COUNT]
                    .iter()
                    .flat_map(|node| node.held.keys());
                held.filter(|id| usize::from(id.lane) == lane && id.height > entries[lane].height)
                    .max()
                    .copied()
            };
            let held_tips: Vec<_> = (0..SIZE).filter_map(find_held_tip).collect();
            cluster.finalize_tips(&held_tips);
        }
        cluster.run_for_ms(2);
    }
    cluster.run_for_ms(2_000);
    for node in &cluster.nodes[..HONEST_COUNT] {
        assert_eq!(node.assembled_height, 100, "seed {seed}");
    }
    for &tip in tips[..HONEST_COUNT].iter().flatten() {
        let is_ordered = cluster.chain[100].lanes[usize::from(tip.lane)].tip == tip.digest;
        assert!(
            is_ordered || cluster.count_holders(tip) == HONEST_COUNT,
            "seed {seed}"
        );
    }
}

#[test]
fn every_ordered_block_is_assembled_and_every_honest_lane_is_held() {
    (0..20).for_each(run_seed);
}
