//! Rates and delays at the ledger's full rate, on links of 2 Gbit/s.

mod cluster;

use std::time::Duration;

use cluster::load::{Load, PACED_BYTES_PER_SECOND, get_percentile};
use vatrena_lanes::{Input, Message};
use vatrena_types::{Height, PeerIndex};

const LEDGER_BYTES_PER_SECOND: f64 = 77e6;
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// From 25 to 55 ms.
fn get_delay_ms(node: usize, peer: usize) -> u64 {
    25 + ((node * 7 + peer * 13 + node * peer) % 31) as u64
}

/// Divides `bytes_per_second` among the first `lane_count` lanes by Zipf's law.
fn set_rates(load: &mut Load, lane_count: usize, exponent: f64, bytes_per_second: f64) {
    let get_weight = |lane: usize| (lane as f64 + 1.0).powf(-exponent);
    let weight_sum: f64 = (0..lane_count).map(get_weight).sum();
    for (lane, owner) in load.owners.iter_mut().enumerate().take(lane_count) {
        owner.bytes_per_second = bytes_per_second * get_weight(lane) / weight_sum;
    }
}

fn list_honest_assembly_delays(load: &Load, start: Duration) -> Vec<Duration> {
    let nodes = 0..load.honest_count;
    nodes
        .flat_map(|node| load.list_assembly_delays(node, start))
        .collect()
}

/// Makes 15 of 32 validators Byzantine. Each delivers its lane to the two holders that `get_holder`
/// starts, serves nothing, and reports `assembled_height`, if any.
fn create_withholding_load(
    bytes_per_second: f64,
    get_holder: impl Fn(usize) -> usize,
    assembled_height: Option<Height>,
) -> Load {
    let mut load = Load::new(32, get_delay_ms);
    load.honest_count = 17;
    load.cluster.filter = Box::new(|sender, _, message| (sender < 17).then_some(message));
    load.cluster.muted_count = 15;
    for lane in 17..32 {
        load.owners[lane].bytes_per_second = bytes_per_second;
        load.owners[lane].receivers = vec![get_holder(lane), get_holder(lane) + 1];
    }
    assembled_height
        .into_iter()
        .for_each(|height| load.cluster.set_false_height(height));
    load
}

#[test]
fn a_hot_lane_is_held_within_two_hops_from_its_first_batch_on() {
    let mut load = Load::new(64, get_delay_ms);
    set_rates(&mut load, 64, 1.6, LEDGER_BYTES_PER_SECOND);
    load.run_for_ms(1_500);
    let delays = load.list_holding_delays(0, Duration::ZERO);
    let median = get_percentile(delays.clone(), 50);
    assert!(median < 110 * MILLISECOND, "{median:?}");
    let longest = get_percentile(delays, 100);
    assert!(longest < 160 * MILLISECOND, "{longest:?}");
}

#[test]
fn false_reports_of_lag_do_not_slow_a_hot_lane() {
    let [true_delays, false_delays] = [false, true].map(|is_lying| {
        let mut load = create_withholding_load(0.0, |_| 0, None);
        load.cluster.muted_count = 0;
        load.cluster.non_signers = if is_lying { 17..32 } else { 0..0 };
        load.cluster.filter = Box::new(move |sender, _, mut message| {
            if let Message::Status(status) = &mut message
                && is_lying
                && sender >= 17
            {
                status.assembled_height = Height(0);
            }
            Some(message)
        });
        set_rates(&mut load, 17, 1.6, LEDGER_BYTES_PER_SECOND);
        load.run_for_ms(6_000);
        assert!(load.owners[0].ordered_bytes as f64 > 5.7 * load.owners[0].bytes_per_second);
        load.list_holding_delays(0, SECOND)
    });
    let [true_longest, false_longest] =
        [true_delays, false_delays].map(|delays| get_percentile(delays, 100));
    assert!(
        false_longest < 120 * MILLISECOND && false_longest <= true_longest,
        "{false_longest:?} against {true_longest:?}"
    );
}

/// Returns the p99 of the time from finality to assembly, at a low rate of withheld batches.
fn measure_withholding_delay() -> Duration {
    let mut load = create_withholding_load(1e6, |lane| lane - 17, None);
    set_rates(&mut load, 17, 0.5, 20e6);
    load.run_for_ms(5_000);
    let delays = list_honest_assembly_delays(&load, 3 * SECOND);
    get_percentile(delays, 99)
}

#[test]
fn withheld_batches_arrive_within_two_round_trips_of_finality() {
    assert!(measure_withholding_delay() < 160 * MILLISECOND);
}

/// A known issue: a withheld batch is requested only after its finality.
#[test]
#[should_panic(expected = "withheld batches arrive after")]
fn withheld_batches_arrive_about_when_they_are_finalized() {
    let delay = measure_withholding_delay();
    assert!(
        delay < 80 * MILLISECOND,
        "withheld batches arrive after {delay:?}"
    );
}

/// The Byzantine owners offer 750 MB/s. Returns the most bytes that were ordered and that some honest
/// validator lacked.
fn measure_backlog(load: Load, duration_s: u64) -> usize {
    list_backlogs(load, duration_s).into_iter().max().unwrap()
}

/// Returns those bytes after each block.
fn list_backlogs(mut load: Load, duration_s: u64) -> Vec<usize> {
    set_rates(&mut load, 17, 0.5, 20e6);
    let (mut ordered_totals, mut backlogs) = (vec![0], Vec::new());
    while load.cluster.now.as_secs() < duration_s {
        load.run_for_ms(25);
        let ordered_bytes: usize = load.owners.iter().map(|owner| owner.ordered_bytes).sum();
        ordered_totals.push(ordered_bytes);
        let heights = load.cluster.nodes[..17]
            .iter()
            .map(|node| node.assembled_height);
        let assembled_bytes = ordered_totals[heights.min().unwrap().0 as usize];
        backlogs.push(ordered_bytes - assembled_bytes);
    }
    backlogs
}

/// A known issue: the windows are sized to outlast the catch-up of a validator that a bare quorum needs.
#[test]
#[should_panic(expected = "the backlog is")]
fn byzantine_lanes_order_only_as_fast_as_their_batches_spread() {
    let load = create_withholding_load(50e6, |lane| lane - 17, None);
    let backlog_bytes = measure_backlog(load, 8);
    assert!(
        backlog_bytes < 700_000_000,
        "the backlog is {backlog_bytes} bytes"
    );
}

/// The windows take 625 MB at one time. A lane keeps its bytes when its share falls.
#[test]
fn windows_bound_the_bytes_that_byzantine_lanes_order_without_a_certificate() {
    let load = create_withholding_load(50e6, |lane| lane - 17, None);
    let backlog_bytes = measure_backlog(load, 8);
    assert!(backlog_bytes < 1_000_000_000, "{backlog_bytes} bytes");
}

/// A known issue: the owners sign the results, which they and their holders then certify alone.
#[test]
#[should_panic(expected = "bytes within 10 s")]
fn false_reports_of_progress_do_not_let_byzantine_lanes_outrun_two_holders() {
    let load = create_withholding_load(50e6, |_| 0, Some(Height::MAX));
    let backlogs = list_backlogs(load, 24);
    let early_bytes = *backlogs[..400].iter().max().unwrap();
    assert!(
        early_bytes < 1_100_000_000,
        "{early_bytes} bytes within 10 s"
    );
    let peaks: Vec<_> = (backlogs.chunks(backlogs.len() / 3))
        .map(|part| *part.iter().max().unwrap())
        .collect();
    assert!(peaks[2] <= peaks[0], "the backlog grows: {peaks:?}");
}

#[test]
fn false_reports_of_progress_release_no_window() {
    let mut load = create_withholding_load(50e6, |_| 0, Some(Height::MAX));
    load.cluster.non_signers = 17..32;
    let backlog_bytes = measure_backlog(load, 24);
    assert!(backlog_bytes < 800_000_000, "{backlog_bytes} bytes");
}

#[cfg(feature = "simulation")]
#[test]
fn the_backlog_grows_with_the_offered_rate_without_the_window() {
    let mut load = create_withholding_load(50e6, |lane| lane - 17, None);
    for node in &mut load.cluster.nodes {
        node.machine
            .remove_rule(vatrena_lanes::RemovedRule::LaneWindow);
    }
    assert!(measure_backlog(load, 3) > 1_500_000_000);
}

/// The validator is cut off for 10 s, and then needs 770 MB while the log grows.
#[test]
fn catch_up_uses_the_spare_link_rate_whatever_the_round_trip() {
    const RETURNING: usize = 15;
    for delay_ms in [25, 2_000] {
        let mut load = Load::new(16, |node, peer| match node {
            RETURNING => delay_ms - delay_ms * peer as u64 / 30,
            _ => get_delay_ms(node, peer),
        });
        set_rates(&mut load, RETURNING, 0.5, LEDGER_BYTES_PER_SECOND);
        load.cluster.links.isolated_nodes.insert(RETURNING);
        for peer in 0..RETURNING {
            load.cluster
                .deliver_input(RETURNING, Input::Disconnected(PeerIndex(peer)));
        }
        load.run_for_ms(10_000);
        load.cluster.links.isolated_nodes.clear();
        load.cluster.connect_node(RETURNING, 0..RETURNING);
        let missed_height = load.finality_times.len() as u64;
        let spare_rate = PACED_BYTES_PER_SECOND - LEDGER_BYTES_PER_SECOND;
        let transfer_ms = 10_000.0 * LEDGER_BYTES_PER_SECOND / (0.9 * spare_rate);
        load.run_for_ms(2 * delay_ms + transfer_ms as u64);
        assert!(
            load.cluster.nodes[RETURNING].assembled_height >= missed_height,
            "{delay_ms} ms: height {} of {missed_height}, {:?}",
            load.cluster.nodes[RETURNING].assembled_height,
            load.cluster.nodes[RETURNING].machine.get_traffic()
        );
    }
}

#[test]
fn delays_are_normal_3_s_after_all_links_were_2_s_slower() {
    const SIZE: usize = 32;
    let mut load = Load::new(SIZE, get_delay_ms);
    set_rates(&mut load, SIZE, 0.5, LEDGER_BYTES_PER_SECOND);
    let get_extra_ms = |time_ms: u64| u64::from((2_000..7_000).contains(&time_ms)) * 2_000;
    for time_ms in (0..12_000).step_by(100) {
        // A probe is back after its round trip.
        let measured_extra_ms = get_extra_ms(time_ms.max(4_000) - 4_000);
        for (node, peer) in (0..SIZE).flat_map(|node| (0..node).map(move |peer| (node, peer))) {
            let delay_ms = get_delay_ms(node, peer);
            let delay = Duration::from_millis(delay_ms + get_extra_ms(time_ms));
            load.cluster.links.set_delay(node, peer, delay);
            let round_trip = 2 * Duration::from_millis(
                delay_ms + measured_extra_ms * u64::from(time_ms < 9_000),
            );
            load.cluster
                .deliver_input(node, Input::RoundTrip(PeerIndex(peer), round_trip));
            load.cluster
                .deliver_input(peer, Input::RoundTrip(PeerIndex(node), round_trip));
        }
        load.run_for_ms(100);
    }
    let find_longest = |start| {
        (0..SIZE)
            .flat_map(|lane| load.list_holding_delays(lane, start))
            .max()
            .unwrap()
    };
    assert!(find_longest(Duration::ZERO) < 5 * SECOND);
    assert!(find_longest(10 * SECOND) < 150 * MILLISECOND);
    let assembly_delays = list_honest_assembly_delays(&load, 10 * SECOND);
    let longest = get_percentile(assembly_delays, 100);
    assert!(longest < 150 * MILLISECOND, "{longest:?}");
}

#[test]
fn delays_are_normal_a_second_after_31_of_64_validators_crash() {
    let mut load = Load::new(64, get_delay_ms);
    set_rates(&mut load, 64, 0.5, LEDGER_BYTES_PER_SECOND);
    load.owners.swap(1, 40);
    load.run_for_ms(1_000);
    load.cluster.muted_count = 31;
    load.cluster.links.isolated_nodes.extend(33..64);
    for lane in 33..64 {
        let bytes_per_second = std::mem::take(&mut load.owners[lane].bytes_per_second);
        load.owners[lane - 33].bytes_per_second += bytes_per_second;
    }
    load.run_for_ms(50);
    for (node, peer) in (0..33).flat_map(|node| (33..64).map(move |peer| (node, peer))) {
        load.cluster
            .deliver_input(node, Input::Disconnected(PeerIndex(peer)));
    }
    load.run_for_ms(1_500);
    for (start, limit_ms) in [(SECOND, 500), (2 * SECOND, 150)] {
        let holding_delays = (0..33).flat_map(|lane| load.list_holding_delays(lane, start));
        let assembly_delays = (0..33).flat_map(|node| load.list_assembly_delays(node, start));
        assert!(holding_delays.max().unwrap() < limit_ms * MILLISECOND);
        assert!(assembly_delays.max().unwrap() < limit_ms * MILLISECOND);
    }
}

/// Each lane's 16 copies take 112 MB/s, and the budget is 96.
#[test]
fn lanes_beyond_their_budgets_reach_a_bare_quorum_in_one_hop() {
    let mut load = create_withholding_load(0.0, |_| 0, None);
    load.run_for_ms(1_000);
    set_rates(&mut load, 11, 0.0, LEDGER_BYTES_PER_SECOND);
    load.run_for_ms(2_000);
    let delays = (0..11).flat_map(|lane| load.list_holding_delays(lane, 2 * SECOND));
    let longest = get_percentile(delays.collect(), 100);
    assert!(longest < 100 * MILLISECOND, "{longest:?}");
}
