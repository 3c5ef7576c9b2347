//! Validators that are behind: after an outage, on a narrow link, or because bodies are withheld.

mod cluster;

use std::time::Duration;

use cluster::load::Load;
use vatrena_lanes::{Cause, Message};
use vatrena_types::Height;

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

/// The f Byzantine owners offer more than their windows allow, deliver it to `holder_count` honest
/// validators, and report every block. Returns the longest lag of an honest validator every 6 s
/// for a minute.
fn list_withholding_delays(size: usize, holder_count: usize) -> [Duration; 10] {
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
    [(); 10].map(|()| {
        load.run_for_ms(6_000);
        let get_lag = |node: &cluster::Node| {
            let finalized_at = load.finality_times.get(node.assembled_height.0 as usize);
            finalized_at.map_or(Duration::ZERO, |&time| load.cluster.now - time)
        };
        load.cluster.nodes[..honest_count]
            .iter()
            .map(get_lag)
            .max()
            .unwrap()
    })
}

#[test]
fn lag_behind_withheld_batches_stops_growing() {
    for (size, holder_count) in [(3, 1), (7, 1), (11, 1), (16, 2)] {
        let lags = list_withholding_delays(size, holder_count);
        assert!(
            lags.iter().all(|&lag| lag < Duration::from_secs(8)),
            "{size} validators, {holder_count} holders: {lags:?}"
        );
    }
}
