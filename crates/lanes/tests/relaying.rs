//! Byzantine owners that use honest relays to send honest validators what they already have.

mod cluster;

use bytes::Bytes;
use cluster::{Cluster, load::Load};
use vatrena_lanes::{Cause, Input, PacedRates};

const SIZE: usize = 16;
const HONEST_COUNT: usize = 9;

fn count_bytes(cluster: &Cluster, node: usize, cause: Cause) -> u64 {
    cluster.nodes[node].machine.get_traffic().get_bytes(cause)
}

/// Returns the duplicates of validator 0, from the second second on, as a share of its first copies.
/// `relay_batch` is called for each batch of a Byzantine owner, `delay_ms` after two validators got it.
fn measure_duplicate_share(delay_ms: u64, relay_batch: impl Fn(&mut Cluster, &Bytes)) -> f64 {
    let mut load = Load::with_link(SIZE, 22e6, 0, |_, _| 20);
    let cluster = &mut load.cluster;
    cluster.muted_count = SIZE - HONEST_COUNT;
    let (mut tips, mut batches, mut initial_bytes) = ([None; SIZE], Vec::new(), [0; 3]);
    let causes = [Cause::Duplicate, Cause::Pushed, Cause::Fetched];
    for round in 0..160_usize {
        let ordered_tips: Vec<_> = tips.into_iter().flatten().collect();
        let create_batch = |owner| {
            let (signed_header, bytes) = cluster.create_padded_batch(owner, tips[owner], 20_000);
            tips[owner] = Some(signed_header.header.compute_id());
            (1..3).for_each(|holder| cluster.push_bytes(owner, holder, bytes.clone()));
            bytes
        };
        batches.push((HONEST_COUNT..SIZE).map(create_batch).collect::<Vec<_>>());
        if let Some(index) = round.checked_sub(delay_ms as usize / 50) {
            for bytes in &batches[index] {
                relay_batch(cluster, bytes);
            }
        }
        cluster.finalize_tips(&ordered_tips);
        cluster.run_for_ms(50);
        if round == 19 {
            initial_bytes = causes.map(|cause| count_bytes(cluster, 0, cause));
        }
    }
    assert!(cluster.nodes[0].assembled_height > 150);
    let [duplicate_bytes, pushed_bytes, fetched_bytes] =
        [0, 1, 2].map(|index| count_bytes(cluster, 0, causes[index]) - initial_bytes[index]);
    duplicate_bytes as f64 / (pushed_bytes + fetched_bytes) as f64
}

#[test]
fn an_owner_cannot_have_a_batch_relayed_after_its_targets_fetched_it() {
    let share = measure_duplicate_share(100, |cluster, bytes| {
        cluster.request_relay(3, 0..HONEST_COUNT, bytes.clone());
    });
    assert!(share < 0.15, "{share}");
}

#[test]
fn an_owner_cannot_have_every_relay_forward_a_batch_to_the_same_targets() {
    let share = measure_duplicate_share(0, |cluster, bytes| {
        for relay in 1..HONEST_COUNT {
            cluster.request_relay(relay, 0..HONEST_COUNT, bytes.clone());
        }
    });
    assert!(share < 0.05, "{share}");
}

/// The relays get their routes just before finality, so their copies arrive after assembly.
#[test]
fn copies_that_arrive_after_assembly_exclude_their_relays() {
    let mut cluster = Cluster::new(SIZE);
    cluster.muted_count = SIZE - HONEST_COUNT;
    let mut tip = None;
    for _ in 0..40 {
        let (signed_header, bytes) = cluster.create_padded_batch(15, tip, 20_000);
        tip = Some(signed_header.header.compute_id());
        (0..HONEST_COUNT).for_each(|holder| cluster.push_bytes(15, holder, bytes.clone()));
        cluster.run_for_ms(100);
        (1..HONEST_COUNT).for_each(|relay| cluster.request_relay(relay, 0..1, bytes.clone()));
        cluster.finalize_tips(tip.as_slice());
    }
    let copy_count = count_bytes(&cluster, 0, Cause::Duplicate) / 20_000;
    assert!(copy_count <= 40 + HONEST_COUNT as u64, "{copy_count}");
}

/// Validator 0 already has as many branches at each height as it stores.
#[test]
fn copies_that_their_target_discards_exclude_their_relays() {
    let mut cluster = Cluster::new(SIZE);
    cluster.muted_count = SIZE - HONEST_COUNT;
    let mut tip = None;
    for _ in 0..40 {
        for _ in 0..4 {
            let (_, rival_bytes) = cluster.create_padded_batch(15, tip, 200);
            cluster.push_bytes(15, 0, rival_bytes);
        }
        let (signed_header, bytes) = cluster.create_padded_batch(15, tip, 20_000);
        tip = Some(signed_header.header.compute_id());
        (1..HONEST_COUNT).for_each(|relay| cluster.request_relay(relay, 0..1, bytes.clone()));
        cluster.run_for_ms(100);
        cluster.finalize_tips(tip.as_slice());
    }
    let copy_count = count_bytes(&cluster, 0, Cause::Discarded) / 20_000;
    assert!(copy_count <= 40 + HONEST_COUNT as u64, "{copy_count}");
}

/// Validator 3 forwards the first batch unasked, before or after the relay that the owner chose.
#[test]
fn an_unasked_copy_excludes_its_sender_and_not_the_relay() {
    for is_early in [true, false] {
        let mut cluster = Cluster::new(4);
        cluster.filter = Box::new(|sender, _, message| (sender != 0).then_some(message));
        let first = cluster.create_batch(0, None, 1);
        let second = cluster.create_batch(0, Some(first.get_id()), 1);
        cluster.request_relay(1, 2..3, first.get_bytes().clone());
        cluster.run_for_ms(if is_early { 1 } else { 50 });
        cluster.push_bytes(3, 2, first.get_bytes().clone());
        cluster.run_for_ms(100);
        cluster.push_bytes(3, 2, second.get_bytes().clone());
        cluster.run_for_ms(10);
        assert!(!cluster.nodes[2].held.contains_key(&second.get_id()));
        cluster.request_relay(1, 2..3, second.get_bytes().clone());
        cluster.run_for_ms(50);
        assert!(cluster.nodes[2].held.contains_key(&second.get_id()));
    }
}

/// There are more of them than the uplink remembers.
#[test]
fn unordered_batches_are_relayed_once_however_often_they_are_repeated() {
    let (mut cluster, mut tip) = (Cluster::new(3), None);
    cluster.filter = Box::new(|_, _, _| None);
    let create_batch = |_| {
        let (signed_header, bytes) = cluster.create_padded_batch(2, tip, 1_000);
        tip = Some(signed_header.header.compute_id());
        bytes
    };
    let batches: Vec<_> = (0..1_100).map(create_batch).collect();
    for bytes in batches.iter().cycle().take(3 * batches.len()) {
        cluster.request_relay(0, 0..HONEST_COUNT, bytes.clone());
        cluster.run_for_ms(1);
    }
    assert_eq!(count_bytes(&cluster, 0, Cause::Relayed), 1_100_000);
}

#[test]
fn relayed_copies_take_a_share_of_the_paced_rate_and_not_of_the_configured_one() {
    const PACED_RATE: f64 = 50e6;
    let (mut cluster, mut tip) = (Cluster::new(SIZE), None);
    cluster.filter = Box::new(|_, _, _| None);
    cluster.deliver_input(0, Input::PacedRates(PacedRates::from_link_rate(PACED_RATE)));
    for _ in 0..1_000 {
        let (signed_header, bytes) = cluster.create_padded_batch(15, tip, 20_000);
        tip = Some(signed_header.header.compute_id());
        cluster.request_relay(0, 0..HONEST_COUNT, bytes.clone());
        cluster.run_for_ms(1);
    }
    let share = count_bytes(&cluster, 0, Cause::Relayed) as f64 / PACED_RATE;
    assert!(
        (0.5..0.7).contains(&share),
        "relayed {share} of the paced rate"
    );
}
