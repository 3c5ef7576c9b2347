//! Validators that are behind: after an outage, on a narrow link, or because bodies are withheld.

mod cluster;

use std::{cell::Cell, rc::Rc, time::Duration};

use cluster::{
    Cluster,
    load::{Load, PACED_SHARE},
};
use vatrena_lanes::{BatchRange, Cause, Input, Message, PacedRates, Ticket};
use vatrena_types::{Height, PeerIndex, SignedBatchHeader, ValidatorIndex};

#[test]
fn validator_whose_lane_is_full_gets_no_more_pushes() {
    const LAGGING: usize = 2;
    const BATCH_BYTES: usize = 16 << 10;
    let mut load = Load::new(3, |_, _| 10);
    // It misses the first batch, and so assembles nothing.
    let mut is_first = true;
    load.cluster.filter = Box::new(move |_, receiver, message| match message {
        Message::Batch { .. } if receiver == LAGGING && std::mem::take(&mut is_first) => None,
        Message::Fetched { .. } if receiver == LAGGING => None,
        message => Some(message),
    });
    for _ in 0..19_000 {
        load.seal_batch(0, BATCH_BYTES);
        load.run_for_ms(1);
    }
    let traffic = load.cluster.nodes[LAGGING].machine.get_traffic();
    let discarded_count = traffic.get_bytes(Cause::Discarded) as usize / BATCH_BYTES;
    assert!(
        discarded_count < 500,
        "{discarded_count} batches were discarded"
    );

    load.cluster.filter = Box::new(|_, _, message| Some(message));
    load.run_for_ms(5_000);
    load.seal_batch(0, BATCH_BYTES);
    load.run_for_ms(200);
    let [height, expected] = [LAGGING, 0].map(|node| load.cluster.nodes[node].assembled_height);
    assert_eq!(height, expected);
    let pushed_bytes = (load.cluster.nodes[LAGGING].machine.get_traffic()).get_bytes(Cause::Pushed);
    assert!(pushed_bytes > traffic.get_bytes(Cause::Pushed));
}

#[test]
fn pushes_to_a_validator_on_a_narrow_link_do_not_queue_without_bound() {
    const NARROW: usize = 3;
    let mut load = Load::with_link(4, 25e6, 0, |_, _| 25);
    load.owners[0].bytes_per_second = 4e6;
    load.cluster.links.narrow_ingress = Some((NARROW, 2_000));
    load.run_for_ms(30_000);
    let queued_bytes =
        (0..NARROW).map(|sender| load.cluster.links.get_queued_bytes(sender, NARROW));
    let queued_bytes: usize = queued_bytes.sum();
    assert!(queued_bytes < 20_000_000, "{queued_bytes} bytes are queued");

    load.cluster.links.narrow_ingress = None;
    load.run_for_ms(15_000);
    let delays = load.list_assembly_delays(NARROW, Duration::from_secs(44));
    assert!(delays.into_iter().max().unwrap() < Duration::from_millis(100));
}

#[test]
fn lanes_advance_while_two_validators_of_a_bare_quorum_fill_their_gaps() {
    const SIZE: usize = 32;
    const QUORUM: usize = 17;
    const LAGGING: usize = 0;
    const OTHER_LAGGING: usize = 1;
    let mut load = Load::with_link(SIZE, 250e6, 30, |node, peer| {
        10 + (node * 7 + peer * 13 + node * peer) as u64 % 31
    });
    let set_rates = |load: &mut Load, lane_count: usize, ingress: f64| {
        for (lane, owner) in load.owners.iter_mut().enumerate().skip(2) {
            owner.bytes_per_second = f64::from(lane < lane_count) * 77e6 / (lane_count - 2) as f64;
        }
        load.cluster.links.narrow_ingress = Some((LAGGING, ingress as usize / 1_000));
        let rates = PacedRates {
            ingress,
            catch_up_ingress: ingress,
            ..PacedRates::from_link_rate(PACED_SHARE * 250e6)
        };
        (load.cluster.links.slow_nodes).insert(OTHER_LAGGING, ingress as usize / 1_000);
        for node in [LAGGING, OTHER_LAGGING] {
            (load.cluster).deliver_input(node, Input::PacedRates(rates));
        }
    };
    set_rates(&mut load, SIZE, 45e6);
    load.run_for_ms(8_000);
    let start = load.cluster.now;
    (load.honest_count, load.cluster.muted_count) = (QUORUM, SIZE - QUORUM);
    set_rates(&mut load, QUORUM, 150e6);
    for peer in QUORUM..SIZE {
        load.cluster.links.isolated_nodes.insert(peer);
        for node in 0..QUORUM {
            (load.cluster).deliver_input(node, Input::Disconnected(PeerIndex(peer)));
        }
    }
    load.run_for_ms(8_000);
    let delays = (2..QUORUM).flat_map(|lane| load.list_holding_delays(lane, start));
    let longest_delay = delays.max().unwrap();
    println!("{longest_delay:?}");
    assert!(longest_delay < Duration::from_secs(1), "{longest_delay:?}");
    let delays = load.list_assembly_delays(LAGGING, start + Duration::from_millis(7_500));
    assert!(delays.into_iter().max().unwrap() < Duration::from_millis(200));
}

/// The f Byzantine owners offer more than their windows allow, deliver it to `holder_count` honest
/// validators, report every block and sign its results.
fn create_withholding_load(size: usize, holder_count: usize) -> Load {
    let honest_count = size / 2 + 1;
    let mut load = Load::with_link(size, 25e6, 0, |node, peer| {
        25 + (node * 7 + peer * 13) as u64 % 31
    });
    load.honest_count = honest_count;
    load.cluster.muted_count = size - honest_count;
    load.cluster.filter =
        Box::new(move |sender, _, message| (sender < honest_count).then_some(message));
    load.cluster.set_false_height(Height::MAX);
    for (lane, owner) in load.owners.iter_mut().enumerate() {
        owner.bytes_per_second = 2e6 / honest_count as f64;
        if lane >= honest_count {
            (owner.bytes_per_second, owner.receivers) = (20e6, (0..holder_count).collect());
        }
    }
    load
}

/// Runs `load` for `duration_s`, and returns the longest lag of an honest validator in that time.
fn measure_longest_lag(load: &mut Load, duration_s: u64) -> Duration {
    let lags = (0..10 * duration_s).map(|_| {
        load.run_for_ms(100);
        let nodes = load.cluster.nodes[..load.honest_count].iter();
        let height = nodes.map(|node| node.assembled_height).min().unwrap();
        let finalized_at = load.finality_times.get(height.0 as usize);
        finalized_at.map_or(Duration::ZERO, |&time| load.cluster.now - time)
    });
    lags.max().unwrap()
}

/// Returns the longest lag of an honest validator in each 6 s of a minute.
fn list_longest_lags(mut load: Load) -> [Duration; 10] {
    let lags = [(); 10].map(|()| measure_longest_lag(&mut load, 6));
    println!("{} validators: {lags:?}", load.owners.len());
    lags
}

/// The windows take 2.5 s of the link rate, and the fewest holders spread a quarter of that rate.
#[test]
fn windows_bound_the_lag_behind_withheld_batches_while_their_owners_sign_no_results() {
    for (size, holder_count, limit_s) in [
        (3, 1, 6),
        (5, 2, 6),
        (7, 1, 11),
        (7, 3, 6),
        (11, 1, 11),
        (16, 2, 11),
        (16, 7, 6),
    ] {
        let mut load = create_withholding_load(size, holder_count);
        load.cluster.non_signers = load.honest_count..size;
        let lags = list_longest_lags(load);
        assert!(
            lags.iter().all(|&lag| lag < Duration::from_secs(limit_s)),
            "{size} validators, {holder_count} holders: {lags:?}"
        );
    }
}

/// Each case has the committee's size, the number of holders, and the limit of the lag after 30 s.
fn assert_lag_stops_growing(cases: &[(usize, usize, u64)], are_results_signed: bool) {
    for &(size, holder_count, final_limit_s) in cases {
        let mut load = create_withholding_load(size, holder_count);
        if !are_results_signed {
            load.cluster.non_signers = load.honest_count..size;
        }
        let lags = list_longest_lags(load);
        let final_limit = Duration::from_secs(final_limit_s);
        assert!(
            lags.iter().all(|&lag| lag < Duration::from_secs(8))
                && lags[5..].iter().all(|&lag| lag < final_limit),
            "the lag is too long with {size} validators and {holder_count} holders: {lags:?}"
        );
    }
}

const WITHHOLDING_CASES: [(usize, usize, u64); 7] = [
    (7, 1, 4),
    (3, 1, 8),
    (5, 2, 4),
    (7, 3, 4),
    (11, 1, 4),
    (16, 2, 4),
    (16, 7, 4),
];

/// A known issue: the owners and the holders certify the results without the victims, and a holder cannot tell
/// those from Byzantine validators that feign lag.
#[test]
#[should_panic(expected = "the lag is too long")]
fn lag_behind_withheld_batches_stops_growing() {
    assert_lag_stops_growing(&WITHHOLDING_CASES, true);
}

/// A known issue: the windows are sized to outlast the catch-up of a validator that a bare quorum needs.
#[test]
#[should_panic(expected = "the lag is too long")]
fn lag_behind_withheld_batches_falls_below_four_seconds_while_their_owners_sign_no_results() {
    assert_lag_stops_growing(&WITHHOLDING_CASES, false);
}

#[test]
fn victim_names_only_the_owners_that_withhold_their_batches() {
    let mut load = create_withholding_load(7, 1);
    let list_named_lanes = |load: &Load, node: usize| {
        let (machine, now) = (&load.cluster.nodes[node].machine, load.cluster.now);
        let lanes = ValidatorIndex::iter_below(7);
        Vec::from_iter(
            lanes
                .filter(|&lane| machine.get_withheld_rate(now, lane) > 0.0)
                .map(usize::from),
        )
    };
    load.run_for_ms(20_000);
    assert_eq!(list_named_lanes(&load, 3), [4, 5, 6]);
}

#[test]
fn validator_that_catches_up_names_no_owner() {
    let mut load = Load::with_link(5, 12.5e6, 0, |_, _| 10);
    load.owners[0].bytes_per_second = 4e6;
    load.run_for_ms(2_000);
    load.cluster.links.isolated_nodes.insert(4);
    (0..4).for_each(|peer| {
        load.cluster
            .deliver_input(4, Input::Disconnected(PeerIndex(peer)))
    });
    load.run_for_ms(20_000);
    load.cluster.links.isolated_nodes.clear();
    load.cluster.connect_node(4, 0..4);
    for _ in 0..10 {
        load.run_for_ms(1_000);
        let machine = &load.cluster.nodes[4].machine;
        assert_eq!(
            machine.get_withheld_rate(load.cluster.now, ValidatorIndex(0)),
            0.0
        );
    }
    let traffic = load.cluster.nodes[4].machine.get_traffic();
    assert!(
        traffic.get_bytes(Cause::Fetched) > 40_000_000,
        "{traffic:?}"
    );
}

/// The Byzantine pushes fill the holders' downlinks, so their queues of answers to each other stand.
#[test]
fn lane_reaches_a_backlogged_validator_that_its_quorum_needs() {
    let mut load = create_withholding_load(16, 4);
    load.run_for_ms(20_000);
    let delays = (0..4).flat_map(|lane| load.list_holding_delays(lane, Duration::ZERO));
    let longest_delay = delays.max().unwrap();
    println!("{longest_delay:?}");
    assert!(longest_delay < Duration::from_secs(3), "{longest_delay:?}");
}

#[test]
fn batches_sent_far_ahead_do_not_demote_the_answers_for_ordered_ones() {
    let (mut cluster, mut ids) = (Cluster::with_link(3, 1e6), Vec::new());
    cluster.muted_count = 1;
    for _ in 0..1_500 {
        let (signed_header, bytes) = cluster.create_padded_batch(2, ids.last().copied(), 16 << 10);
        ids.push(signed_header.header.compute_id());
        cluster.push_bytes(2, 0, bytes);
        cluster.run_for_ms(1);
    }
    assert_eq!(cluster.nodes[0].disk.len(), ids.len());
    cluster.finalize_tips(&ids[..1]);
    cluster.run_for_ms(500);
    assert_eq!(cluster.nodes[1].assembled_height, 1);
    let traffic = cluster.nodes[0].machine.get_traffic();
    assert_eq!(traffic.get_bytes(Cause::Served), 16 << 10, "{traffic:?}");
}

const SLOW_LINK_BYTES_PER_SECOND: f64 = 25e6 / 8.0;

/// Three of seven validators have links of 25 Mbit/s. The others have 100 Mbit/s, and are offered 32.
fn create_slow_minority_load() -> Load {
    let mut load = Load::with_link(7, 100e6 / 8.0, 0, |_, _| 3);
    (4..7).for_each(|node| load.set_slow_link(node, SLOW_LINK_BYTES_PER_SECOND));
    (load.owners[..4].iter_mut()).for_each(|owner| owner.bytes_per_second = 1e6);
    load.own_quota_bytes = 1_000_000;
    load
}

#[test]
fn slow_minority_does_not_slow_the_ledger() {
    let mut load = create_slow_minority_load();
    load.run_for_ms(20_000);
    let share = measure_ordered_share(&mut load, |load| load.run_for_ms(40_000));
    assert!(share > 0.99, "the slow links leave {share} of the load");
}

#[test]
fn slow_minority_catches_up_once_the_load_fits_its_links() {
    let mut load = create_slow_minority_load();
    load.run_for_ms(20_000);
    let lag = measure_longest_lag(&mut load, 1);
    assert!(lag > Duration::from_secs(5), "the lag is only {lag:?}");
    (load.owners[..4].iter_mut()).for_each(|owner| owner.bytes_per_second = 0.25e6);
    load.run_for_ms(40_000);
    let lag = measure_longest_lag(&mut load, 5);
    assert!(lag < Duration::from_millis(500), "the lag is {lag:?}");
}

#[test]
fn one_false_report_of_lag_does_not_slow_the_ledger() {
    let [baseline_bytes, attack_bytes] = [Height::MAX, Height(0)].map(|reported_height| {
        let mut load = Load::with_link(7, 25e6, 0, |_, _| 10);
        (load.honest_count, load.cluster.muted_count) = (6, 1);
        (load.owners[..6].iter_mut()).for_each(|owner| owner.bytes_per_second = 3e6);
        load.cluster.set_false_height(reported_height);
        load.run_for_ms(30_000);
        (load.owners.iter().map(|owner| owner.ordered_bytes)).sum::<usize>()
    });
    assert!(
        attack_bytes >= baseline_bytes / 10 * 9,
        "a false report lowered the ordered bytes from {baseline_bytes} to {attack_bytes}"
    );
}

/// Runs `load` for `duration_s` while every message from and to `node` is dropped.
fn run_with_isolated_node(load: &mut Load, node: usize, duration_s: u64) {
    load.cluster.links.isolated_nodes.insert(node);
    load.run_for_ms(1_000 * duration_s);
    load.cluster.links.isolated_nodes.remove(&node);
}

/// Returns the bytes that are ordered during `run_load`, as a share of the offered bytes.
fn measure_ordered_share(load: &mut Load, run_load: impl FnOnce(&mut Load)) -> f64 {
    let sum_bytes =
        |load: &Load| -> usize { load.owners.iter().map(|owner| owner.ordered_bytes).sum() };
    let (start, first_bytes) = (load.cluster.now, sum_bytes(load));
    run_load(load);
    let offered_rate: f64 = load.owners.iter().map(|owner| owner.bytes_per_second).sum();
    (sum_bytes(load) - first_bytes) as f64
        / (offered_rate * (load.cluster.now - start).as_secs_f64())
}

/// Runs `load` for `duration_s`, while each muted validator urgently requests the first batch of lane 0
/// from every honest one, once per second.
fn run_with_false_starvation(load: &mut Load, duration_s: u64) {
    for _ in 0..duration_s {
        load.run_for_ms(1_000);
        let cluster = &mut load.cluster;
        let tip = *cluster.nodes[0].held.keys().next().unwrap();
        for sender in load.honest_count..cluster.nodes.len() {
            for receiver in 0..load.honest_count {
                let range = BatchRange {
                    tip,
                    first_height: tip.height,
                };
                let message = Message::Fetch {
                    ranges: vec![(Ticket(cluster.now.as_secs()), range)],
                    is_urgent: true,
                };
                cluster.deliver_input(receiver, Input::Message(PeerIndex(sender), message));
            }
        }
    }
}

#[test]
fn f_validators_that_imitate_starvation_do_not_slow_the_ledger() {
    let mut load = Load::with_link(7, 12.5e6, 0, |_, _| 10);
    (load.honest_count, load.cluster.muted_count) = (4, 3);
    load.cluster.set_false_height(Height(0));
    (load.owners[..4].iter_mut()).for_each(|owner| owner.bytes_per_second = 0.75e6);
    load.own_quota_bytes = 1_000_000;
    let share = measure_ordered_share(&mut load, |load| load.run_for_ms(10_000));
    assert!(share > 0.9, "false heights alone leave {share} of the load");

    run_with_false_starvation(&mut load, 10);
    let share = measure_ordered_share(&mut load, |load| run_with_false_starvation(load, 10));
    assert!(share > 0.9, "false starvation leaves {share} of the load");
}

#[test]
fn rate_under_attack_returns_after_a_correct_validator_has_caught_up() {
    const LAGGING: usize = 4;
    let mut load = Load::with_link(7, 12.5e6, 0, |_, _| 10);
    (load.honest_count, load.cluster.muted_count) = (5, 2);
    load.cluster.set_false_height(Height(0));
    (load.owners[..LAGGING].iter_mut()).for_each(|owner| owner.bytes_per_second = 0.75e6);
    load.own_quota_bytes = 1_000_000;
    run_with_false_starvation(&mut load, 10);
    let share = measure_ordered_share(&mut load, |load| run_with_false_starvation(load, 10));
    assert!(share > 0.9, "the attack alone leaves {share} of the load");

    run_with_isolated_node(&mut load, LAGGING, 5);
    run_with_false_starvation(&mut load, 15);
    let lag = measure_longest_lag(&mut load, 1);
    assert!(lag < Duration::from_millis(500), "the lag is {lag:?}");
    let share = measure_ordered_share(&mut load, |load| run_with_false_starvation(load, 10));
    assert!(
        share > 0.9,
        "a past outage still lowers the ordered rate: {share} of the load"
    );
}

/// Validator 0 of `size` is isolated for 12 s, and then all but a quorum crash. Returns the share of the
/// load that is ordered while validator 0 catches up.
fn measure_ordered_share_of_bare_quorum(size: usize) -> f64 {
    const LAGGING: usize = 0;
    let mut load = Load::with_link(size, 12.5e6, 0, |_, _| 10);
    (load.owners[1..3].iter_mut()).for_each(|owner| owner.bytes_per_second = 2e6);
    load.run_for_ms(2_000);
    run_with_isolated_node(&mut load, LAGGING, 12);
    load.cluster.muted_count = size - load.cluster.network.committee.get_quorum();
    load.run_for_ms(3_000);
    let share = measure_ordered_share(&mut load, |load| load.run_for_ms(3_000));
    let lag = measure_longest_lag(&mut load, 1);
    assert!(
        lag > Duration::from_secs(3),
        "the survivor's lag is only {lag:?}"
    );
    share
}

#[test]
fn small_bare_quorum_orders_the_load_while_a_survivor_catches_up() {
    let share = measure_ordered_share_of_bare_quorum(9);
    assert!(share > 0.8, "9 validators order {share} of the load");
    let share = measure_ordered_share_of_bare_quorum(5);
    assert!(
        share > 0.8,
        "ordering waits for the catch-up of a survivor: 5 validators order {share} of the load"
    );
}

/// Returns whether a validator, after an outage of `outage_s`, reports a lost push of a new batch to its
/// owner within 1 s. After that time, the owner counts the copy as delivered.
fn is_lost_push_reported(outage_s: u64) -> bool {
    const LAGGING: usize = 4;
    const OWNER: usize = 1;
    let mut load = Load::with_link(5, 12.5e6, 0, |_, _| 10);
    load.owners[0].bytes_per_second = 4e6;
    load.run_for_ms(2_000);
    run_with_isolated_node(&mut load, LAGGING, outage_s);
    load.run_for_ms(1_000);

    let is_reported = Rc::new(Cell::new(false));
    let report_flag = is_reported.clone();
    load.cluster.filter = Box::new(move |sender, receiver, message| {
        match &message {
            Message::Batch { bytes, .. } if receiver == LAGGING => {
                let header = SignedBatchHeader::decode_prefix(bytes).unwrap().header;
                if header.lane == ValidatorIndex::from_usize(OWNER) {
                    return None;
                }
            }
            Message::Status(status) if (sender, receiver) == (LAGGING, OWNER) => {
                report_flag.set(report_flag.get() || status.missed_heights.contains(&1));
            }
            _ => {}
        }
        Some(message)
    });
    load.seal_batch(OWNER, 64 << 10);
    load.run_for_ms(300);
    assert_eq!(load.cluster.chain.last().unwrap().lanes[OWNER].height, 1);
    load.run_for_ms(1_000);
    is_reported.get()
}

#[test]
fn validator_reports_a_lost_push_while_it_catches_up() {
    assert!(
        is_lost_push_reported(0),
        "a current validator sent no report"
    );
    assert!(
        is_lost_push_reported(14),
        "a validator that catches up reported no lost push"
    );
}

/// Returns the duplicates' share of the bytes that a validator receives in the first 20 s of a catch-up.
/// In every 2 s, its ingress limit is the first of `link_shares` for 0.5 s, and then the second.
fn measure_duplicate_share(link_shares: [f64; 2]) -> f64 {
    const LAGGING: usize = 6;
    let mut load = Load::with_link(7, 12.5e6, 0, |_, _| 10);
    (load.owners[..LAGGING].iter_mut()).for_each(|owner| owner.bytes_per_second = 4e6 / 6.0);
    load.run_for_ms(2_000);
    run_with_isolated_node(&mut load, LAGGING, 12);
    (load.owners.iter_mut()).for_each(|owner| owner.bytes_per_second = 0.0);
    // Every absent block becomes old, so no request is urgent.
    run_with_isolated_node(&mut load, LAGGING, 3);
    for (link_share, duration_ms) in link_shares.into_iter().zip([500, 1_500]).cycle().take(20) {
        let ingress = link_share * 12.5e6;
        load.cluster.links.narrow_ingress = Some((LAGGING, ingress as usize / 1_000));
        let rates = PacedRates {
            ingress,
            catch_up_ingress: ingress,
            ..PacedRates::from_link_rate(PACED_SHARE * 12.5e6)
        };
        load.cluster
            .deliver_input(LAGGING, Input::PacedRates(rates));
        load.run_for_ms(duration_ms);
    }
    let traffic = load.cluster.nodes[LAGGING].machine.get_traffic();
    let [fetched_bytes, duplicate_bytes] =
        [Cause::Fetched, Cause::Duplicate].map(|cause| traffic.get_bytes(cause) as f64);
    duplicate_bytes / (fetched_bytes + duplicate_bytes)
}

#[test]
fn catch_up_under_a_varying_ingress_limit_fetches_each_batch_once() {
    let share = measure_duplicate_share([0.1375; 2]);
    assert!(
        share < 0.1,
        "at a constant limit, {share} of the bytes were duplicates"
    );
    let share = measure_duplicate_share([0.4, 0.05]);
    assert!(
        share < 0.1,
        "queued answers were fetched again: {share} of the bytes were duplicates"
    );
}

/// The last correct validator of a network with the link ratio of the workload `main`. It has no clients.
const LAGGARD: usize = 8;
const LAGGARD_LINK_BYTES_PER_SECOND: f64 = 50e6;
const LAGGARD_LEDGER_BYTES_PER_SECOND: f64 = 15.6e6;

/// Nine of 16 validators are correct. The others acknowledge. If `has_liars`, they report height 0 and sign no results.
fn create_laggard_load(has_liars: bool) -> Load {
    let mut load = Load::with_link(16, LAGGARD_LINK_BYTES_PER_SECOND, 30, |node, peer| {
        10 + (node * 7 + peer * 13 + node * peer) as u64 % 31
    });
    (load.owners[..LAGGARD].iter_mut())
        .for_each(|owner| owner.bytes_per_second = LAGGARD_LEDGER_BYTES_PER_SECOND / 8.0);
    load.cluster.filter = create_laggard_filter(has_liars, 0);
    load.cluster.non_signers = if has_liars { LAGGARD + 1..16 } else { 0..0 };
    load.run_for_ms(2_000);
    load
}

/// Also drops `loss_percent` of the batches that are pushed to the laggard. At 100, it drops the answers too.
fn create_laggard_filter(has_liars: bool, loss_percent: usize) -> cluster::Filter {
    let mut push_count = 0;
    Box::new(move |sender, receiver, mut message| {
        match &mut message {
            Message::Status(status) if has_liars && sender > LAGGARD => {
                status.assembled_height = Height(0)
            }
            Message::Fetched { .. } if receiver == LAGGARD && loss_percent == 100 => return None,
            Message::Batch { .. } if receiver == LAGGARD => {
                push_count += 1;
                if push_count * 37 % 100 < loss_percent {
                    return None;
                }
            }
            _ => {}
        }
        Some(message)
    })
}

/// Returns how long the laggard takes to be within 500 ms of the head again, or `timeout`.
fn measure_catch_up_time(load: &mut Load, timeout: Duration) -> Duration {
    let start = load.cluster.now;
    while load.cluster.now < start + timeout {
        load.run_for_ms(100);
        let height = load.cluster.nodes[LAGGARD].assembled_height;
        let finalized_at = load.finality_times.get(height.0 as usize);
        if finalized_at.is_none_or(|&time| load.cluster.now - time < Duration::from_millis(500)) {
            break;
        }
    }
    let traffic = load.cluster.nodes[LAGGARD].machine.get_traffic();
    println!("{:?}: {traffic:?}", load.cluster.now - start);
    load.cluster.now - start
}

/// The link carries the missed 6 s in 3.5 s.
#[test]
fn requests_for_headers_do_not_take_the_budget_of_a_catch_up() {
    for has_liars in [false, true] {
        let mut load = create_laggard_load(has_liars);
        load.cluster.header_requesters = 9..13;
        run_with_isolated_node(&mut load, LAGGARD, 6);
        let time = measure_catch_up_time(&mut load, Duration::from_secs(20));
        assert!(
            time < Duration::from_secs(6),
            "has_liars = {has_liars}: the catch-up took {time:?}"
        );
    }
}

/// On a host with noisy delays, rate control leaves catch-up a quarter of the live rate.
#[test]
fn oldest_gap_is_not_bound_by_the_catch_up_limit() {
    for (has_liars, is_isolated) in [(false, true), (true, true), (true, false)] {
        let mut load = create_laggard_load(has_liars);
        let catch_up_ingress = 0.25 * 0.7 * LAGGARD_LEDGER_BYTES_PER_SECOND;
        load.cluster.links.catch_up_ingress = Some((LAGGARD, catch_up_ingress as usize / 1_000));
        let rates = PacedRates {
            catch_up_ingress,
            ..PacedRates::from_link_rate(PACED_SHARE * LAGGARD_LINK_BYTES_PER_SECOND)
        };
        (load.cluster).deliver_input(LAGGARD, Input::PacedRates(rates));
        if is_isolated {
            run_with_isolated_node(&mut load, LAGGARD, 6);
        } else {
            // It hears the liars, so the blocks do not count as spread.
            load.cluster.filter = create_laggard_filter(has_liars, 100);
            load.run_for_ms(6_000);
        }
        load.cluster.filter = create_laggard_filter(has_liars, 30);
        let time = measure_catch_up_time(&mut load, Duration::from_secs(40));
        assert!(
            time < Duration::from_secs(10),
            "has_liars = {has_liars}, is_isolated = {is_isolated}: the catch-up took {time:?}"
        );
    }
}

#[test]
fn ledger_keeps_its_rate_while_a_validator_catches_up_beside_f_liars() {
    let mut load = create_laggard_load(true);
    let share = measure_ordered_share(&mut load, |load| {
        run_with_isolated_node(load, LAGGARD, 6);
        load.run_for_ms(2_000);
    });
    assert!(share > 0.9, "{share} of the load is ordered");
}

/// Validators 0 to 9 have clients. Those that stall have none, so they relay for the two distant ones.
#[test]
fn distant_validators_lag_by_their_delay_although_their_relays_stall() {
    const FIRST_DISTANT: usize = 14;
    let mut load = Load::with_link(16, 50e6, 30, |node, peer| match node >= FIRST_DISTANT {
        true => 1_000 + (node + 7 * peer) as u64 % 5 * 500,
        false => 10 + (node * 7 + peer * 13 + node * peer) as u64 % 31,
    });
    (load.owners[..10].iter_mut()).for_each(|owner| owner.bytes_per_second = 1.8e6);
    load.cluster.stall_times_ms = (10..FIRST_DISTANT).map(|node| (node, 150)).collect();
    load.run_for_ms(30_000);
    for node in FIRST_DISTANT..16 {
        let delays = load.list_assembly_delays(node, Duration::from_secs(5));
        let longest_delay = delays.into_iter().max().unwrap();
        let traffic = load.cluster.nodes[node].machine.get_traffic();
        assert!(
            longest_delay < Duration::from_secs(4),
            "validator {node} lags by {longest_delay:?}: {traffic:?}"
        );
    }
}
