//! Inputs that cost a Byzantine validator little, and must not cost honest ones much.

mod cluster;

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use cluster::{
    Cluster,
    load::{Load, get_percentile},
};
use vatrena_lanes::{Action, Config, Input, Lanes, Message, Recovered, Ticket};
use vatrena_types::{BatchId, Height, PeerIndex, SignedBatchHeader, testing::extend_block};

const EMPTY_BATCH_BYTES: usize = SignedBatchHeader::ENCODED_BYTES;
const MIB: usize = 1 << 20;

/// Delivers the next batch of `lane` to `receivers`, as if from its owner.
fn push_padded_batch(
    cluster: &mut Cluster,
    (lane, parent): (usize, Option<BatchId>),
    size_bytes: usize,
    receivers: Range<usize>,
) -> BatchId {
    let (signed_header, bytes) = cluster.create_padded_batch(lane, parent, size_bytes);
    receivers.for_each(|receiver| cluster.push_bytes(lane, receiver, bytes.clone()));
    signed_header.header.compute_id()
}

/// Returns the highest cost that validator 0 assigns to one of `peers`, relative to no penalty.
fn get_penalty_factor(cluster: &mut Cluster, peers: Range<usize>) -> f64 {
    let (now, scores) = (cluster.now, cluster.nodes[0].machine.get_peer_scores());
    let get_factor = |peer| scores.get_cost(now, peer) / scores.get_cost(Duration::MAX, peer);
    peers.map(PeerIndex).map(get_factor).fold(1.0, f64::max)
}

/// A validator cannot know the size of an ordered batch that it lacks. 15 of 32 validators report the
/// blocks of their empty batches early, so that they are released at an estimate, and then report lag.
fn assert_open_windows(byzantine_delay_ms: u64) {
    let mut load = Load::new(
        32,
        |node, _| if node < 17 { 25 } else { byzantine_delay_ms },
    );
    (load.honest_count, load.cluster.muted_count) = (17, 15);
    load.owners[0].bytes_per_second = 36e6;
    for _ in 0..2 {
        load.cluster.set_false_height(Height::MAX);
        load.run_for_ms(500);
        for lane in 17..21 {
            load.owners[lane].receivers = vec![1, 2];
            (0..500).for_each(|_| load.seal_batch(lane, EMPTY_BATCH_BYTES));
        }
        load.run_for_ms(1_500);
    }
    load.cluster.set_false_height(Height(0));
    load.run_for_ms(10_000);
    let owner = &load.owners[0];
    let ordered_seconds = owner.ordered_bytes as f64 / owner.bytes_per_second;
    assert!(ordered_seconds > 13.5, "{ordered_seconds} s of 14 s");
    let delays = owner.holding_delays.iter().map(|delay| delay.1).collect();
    let longest_delay = get_percentile(delays, 100);
    assert!(
        longest_delay < Duration::from_millis(150),
        "a batch is held after {longest_delay:?}"
    );
}

#[test]
fn withheld_empty_batches_do_not_close_the_windows_of_honest_lanes() {
    // They are too distant to be relays.
    assert_open_windows(200);
}

/// A known issue: an owner learns only from failures that a relay is Byzantine.
#[test]
#[should_panic(expected = "a batch is held after")]
fn near_validators_that_withhold_and_do_not_relay_do_not_delay_a_hot_lane() {
    assert_open_windows(25);
}

#[test]
fn a_long_run_of_withheld_empty_batches_takes_few_round_trips() {
    let mut load = Load::new(16, |_, _| 40);
    (load.honest_count, load.cluster.muted_count) = (15, 1);
    let (cluster, mut tip) = (&mut load.cluster, None);
    for _ in 0..900 {
        tip = Some(push_padded_batch(
            cluster,
            (15, tip),
            EMPTY_BATCH_BYTES,
            0..8,
        ));
    }
    cluster.run_for_ms(10);
    assert_eq!(cluster.count_holders(tip.unwrap()), 8);
    cluster.finalize_tips(&[tip.unwrap()]);
    cluster.run_for_ms(5_000);
    let assembly_times = cluster.nodes[..15]
        .iter()
        .map(|node| node.assembly_times[0]);
    let latest = assembly_times.max().unwrap();
    // A source of this cluster reads one batch of a range per millisecond.
    assert!(latest < Duration::from_millis(1_400), "{latest:?}");
}

/// Returns when the last honest validator has a batch of two holders. The 31 Byzantine validators are
/// the nearest peers, report its block and never answer.
fn measure_search_among_false_reporters() -> Duration {
    let mut cluster = Cluster::new(64);
    cluster.muted_count = 31;
    cluster.set_false_height(Height::MAX);
    for (node, peer) in (0..33).flat_map(|node| (33..64).map(move |peer| (node, peer))) {
        cluster.deliver_input(
            node,
            Input::RoundTrip(PeerIndex(peer), Duration::from_millis(1)),
        );
    }
    let id = push_padded_batch(&mut cluster, (63, None), 1_000, 0..2);
    cluster.finalize_tips(&[id]);
    cluster.run_for_ms(6_000);
    let assembly_times = cluster.nodes[..33]
        .iter()
        .map(|node| node.assembly_times[0]);
    assembly_times.max().unwrap()
}

#[test]
fn false_reporters_are_not_asked_one_timeout_at_a_time() {
    let latest = measure_search_among_false_reporters();
    assert!(latest < Duration::from_millis(1_200), "{latest:?}");
}

/// Has lane 7 store 32 MiB at the validators 1 to 6, and its child at validator 0, which `prepare`
/// has made refuse the parent. Returns the bytes that the others send from 2 s to 9 s, and their penalty.
fn measure_refused_ancestors(prepare: impl FnOnce(&mut Cluster, BatchId)) -> (usize, f64) {
    let (mut cluster, mut tips) = (Cluster::new(8), vec![None]);
    cluster.muted_count = 1;
    for index in 0..32 {
        tips.push(Some(push_padded_batch(
            &mut cluster,
            (7, tips[index]),
            MIB,
            1..7,
        )));
        cluster.run_for_ms(1);
    }
    prepare(&mut cluster, tips[31].unwrap());
    push_padded_batch(&mut cluster, (7, tips[32]), EMPTY_BATCH_BYTES, 0..1);
    let count_bytes = |cluster: &Cluster| -> usize {
        cluster.nodes[1..].iter().map(|node| node.sent_bytes).sum()
    };
    cluster.run_for_ms(2_000);
    let initial_bytes = count_bytes(&cluster);
    cluster.run_for_ms(7_000);
    (
        count_bytes(&cluster) - initial_bytes,
        get_penalty_factor(&mut cluster, 1..7),
    )
}

#[test]
fn an_ancestor_for_which_its_lane_has_no_room_is_not_requested() {
    let result = measure_refused_ancestors(|cluster, mut grandparent| {
        grandparent.digest.0[0] ^= 1;
        for _ in 0..4 {
            push_padded_batch(cluster, (7, Some(grandparent)), EMPTY_BATCH_BYTES, 0..1);
        }
        cluster.run_for_ms(1);
    });
    assert!(result.0 < MIB && result.1 == 1.0, "{result:?}");
}

#[test]
fn an_ancestor_is_not_requested_from_a_relay_that_is_banned_for_its_lane() {
    let result = measure_refused_ancestors(|cluster, _| {
        for relay in 1..7 {
            let (signed_header, bytes) = cluster.create_padded_batch(7, None, EMPTY_BATCH_BYTES);
            cluster
                .invalid_batches
                .insert(signed_header.header.compute_id());
            cluster.request_relay(relay, 0..1, bytes);
        }
        cluster.run_for_ms(50);
    });
    assert!(result.0 < MIB && result.1 == 1.0, "{result:?}");
}

/// A batch at a finalized lane height is stored without a check of its transactions. Validator 0 has
/// not learned of that finality yet, so it does check them.
#[test]
fn an_owner_cannot_get_a_source_penalized_with_an_unordered_batch() {
    let mut cluster = Cluster::new(3);
    cluster.muted_count = 1;
    let (ordered, _) = cluster.create_padded_batch(2, None, EMPTY_BATCH_BYTES);
    let header = extend_block(&cluster.chain[0], &[ordered.header.compute_id()]);
    cluster.deliver_input(1, Input::Finalized(header));
    let (rival, bytes) = cluster.create_padded_batch(2, None, EMPTY_BATCH_BYTES);
    cluster.invalid_batches.insert(rival.header.compute_id());
    cluster.request_relay(1, 0..1, bytes);
    cluster.run_for_ms(100);
    assert_eq!(get_penalty_factor(&mut cluster, 1..2), 1.0);
}

#[test]
fn a_copy_that_overtakes_the_owner_does_not_stop_a_relay() {
    let mut cluster = Cluster::new(4);
    let (signed_header, bytes) = cluster.create_padded_batch(0, None, 1_000);
    cluster.push_bytes(3, 1, bytes.clone());
    cluster.request_relay(1, 2..3, bytes);
    cluster.run_for_ms(30);
    assert!(
        cluster.nodes[2]
            .held
            .contains_key(&signed_header.header.compute_id())
    );
}

/// The debug representation lists every entry of every collection.
#[test]
fn the_state_of_a_follower_does_not_grow_with_the_log() {
    let mut cluster = Cluster::new(3);
    let config = Config {
        signer: None,
        sources: vec![true],
        link_bytes_per_second: 250e6,
    };
    let recovered = Recovered {
        assembled_height: Height(0),
        lane_heights: vec![0; 3],
        pending: Vec::new(),
    };
    let mut follower = Lanes::new(config, cluster.network.committee.clone(), recovered);
    follower.handle_input(Duration::ZERO, Input::Connected(PeerIndex(0)));
    let (mut header, mut tip, mut state_lengths) = (cluster.chain[0].clone(), None, Vec::new());
    for now in (0..400).map(|step| step * Duration::from_millis(25)) {
        let (signed_header, bytes): (_, Bytes) = cluster.create_padded_batch(0, tip, MIB);
        let id = signed_header.header.compute_id();
        (header, tip) = (extend_block(&header, &[id]), Some(id));
        follower.handle_input(now, Input::NextBlock(header.clone()));
        follower.handle_input(
            now,
            Input::Message(
                PeerIndex(0),
                Message::Fetched {
                    ticket: Ticket(1),
                    bytes,
                },
            ),
        );
        follower.handle_input(now, Input::Stored(id, ()));
        follower.handle_timers(now);
        let actions = std::iter::from_fn(|| follower.poll_action());
        assert_eq!(
            actions
                .filter(|action| matches!(action, Action::Assembled(..)))
                .count(),
            1
        );
        state_lengths.push(format!("{follower:?}").len());
    }
    let growth = state_lengths[399].saturating_sub(state_lengths[99]);
    assert!(growth < 300, "{growth} characters for 300 batches");
}

/// The forger is banned after its first answer, so the others are discarded.
#[test]
fn forged_answers_do_not_consume_the_fetch_rate() {
    let mut cluster = Cluster::with_link(5, 10e6);
    cluster.muted_count = 2;
    let (signed_header, bytes) = cluster.create_padded_batch(4, None, MIB);
    let forged_bytes = Bytes::copy_from_slice(&bytes);
    cluster.push_bytes(4, 1, bytes);
    cluster.finalize_tips(&[signed_header.header.compute_id()]);
    for _ in 0..40 {
        cluster.run_for_ms(1);
        let (ticket, bytes) = (Ticket(u64::MAX), forged_bytes.clone());
        cluster.deliver_input(
            0,
            Input::Message(PeerIndex(3), Message::Fetched { ticket, bytes }),
        );
    }
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.nodes[0].assembled_height, 1);
}
