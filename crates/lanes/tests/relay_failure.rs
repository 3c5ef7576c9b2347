//! Relaying when all validators but a quorum crash.

mod cluster;

use std::time::Duration;

use cluster::load::{Load, get_percentile};
use vatrena_lanes::{Cause, Input};
use vatrena_types::PeerIndex;

const VALIDATOR_COUNT: usize = 64;
const SURVIVOR_COUNT: usize = 33;
const LEDGER_BYTES_PER_SECOND: f64 = 77e6;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Ranks the lanes by Zipf's law, alternating between the survivors and the others.
fn set_rates(load: &mut Load, lane_count: usize) {
    let get_weight = |lane: usize| {
        let rank = 2 * (lane % SURVIVOR_COUNT) + lane / SURVIVOR_COUNT + 1;
        f64::from(lane < lane_count) / (rank as f64).sqrt()
    };
    let weight_sum: f64 = (0..VALIDATOR_COUNT).map(get_weight).sum();
    for (lane, owner) in load.owners.iter_mut().enumerate() {
        owner.bytes_per_second = LEDGER_BYTES_PER_SECOND * get_weight(lane) / weight_sum;
    }
}

#[test]
fn crashed_relays_delay_a_lane_by_less_than_a_fetch() {
    let get_delay_ms = |node, peer| 10 + ((node * 7 + peer * 13 + node * peer) % 31) as u64;
    let mut load = Load::with_link(VALIDATOR_COUNT, 250e6, 30, get_delay_ms);
    set_rates(&mut load, VALIDATOR_COUNT);
    load.run_for_ms(1_500);
    let start = load.cluster.now - 100 * MILLISECOND;
    load.honest_count = SURVIVOR_COUNT;
    load.cluster.muted_count = VALIDATOR_COUNT - SURVIVOR_COUNT;
    set_rates(&mut load, SURVIVOR_COUNT);
    // The end of a connection takes as long as its data.
    load.run_for_ms(50);
    for node in 0..SURVIVOR_COUNT {
        for peer in SURVIVOR_COUNT..VALIDATOR_COUNT {
            (load.cluster).deliver_input(node, Input::Disconnected(PeerIndex(peer)));
        }
    }
    load.run_for_ms(700);
    let delays = (0..SURVIVOR_COUNT).flat_map(|lane| load.list_holding_delays(lane, start));
    let longest_delay = get_percentile(delays.collect(), 100);
    assert!(longest_delay < 250 * MILLISECOND, "{longest_delay:?}");
}

#[test]
fn validators_without_clients_relay_nothing_while_exactly_a_quorum_is_up() {
    let mut load = Load::with_link(16, 25e6, 0, |_, _| 20);
    (load.honest_count, load.cluster.muted_count) = (9, 7);
    for (node, peer) in (0..9).flat_map(|node| (9..16).map(move |peer| (node, peer))) {
        (load.cluster).deliver_input(node, Input::Disconnected(PeerIndex(peer)));
    }
    for (lane, owner) in load.owners.iter_mut().enumerate().take(7) {
        owner.bytes_per_second = if lane == 0 { 2e6 } else { 0.6e6 };
    }
    load.run_for_ms(3_000);
    let count_relayed_bytes =
        |node: usize| (load.cluster.nodes[node].machine.get_traffic()).get_bytes(Cause::Relayed);
    assert!((1..7).map(count_relayed_bytes).sum::<u64>() > 1_000_000);
    assert_eq!([7, 8].map(count_relayed_bytes), [0, 0]);
}
