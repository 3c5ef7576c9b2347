//! Validators whose CPU or disk is slower than their link, and still faster than the ledger.

mod cluster;

use std::time::Duration;

use cluster::{
    hosts::{SlowDisk, SlowReader},
    load::Load,
};
use vatrena_lanes::Cause;

const SIZE: usize = 12;
const LEDGER_BYTES_PER_SECOND: f64 = 78e6;
/// It has no clients.
const LAGGARD: usize = 0;

/// Returns the load of the workload `main`, after the laggard has missed `outage_ms` of it.
fn create_load(outage_ms: u64) -> Load {
    let mut load = Load::with_link(SIZE, 250e6, 30, |node, peer| {
        10 + (node * 7 + peer * 13 + node * peer) as u64 % 31
    });
    (load.owners[1..].iter_mut())
        .for_each(|owner| owner.bytes_per_second = LEDGER_BYTES_PER_SECOND / (SIZE - 1) as f64);
    load.run_for_ms(1_000);
    load.cluster.links.isolated_nodes.insert(LAGGARD);
    load.run_for_ms(outage_ms);
    load.cluster.links.isolated_nodes.clear();
    load
}

/// Asserts that the laggard is current, and that at most `max_bytes` of its input were of no use.
fn assert_caught_up(load: &Load, max_bytes: u64) {
    let traffic = load.cluster.nodes[LAGGARD].machine.get_traffic();
    let lag_block_count =
        load.finality_times.len() as u64 - load.cluster.nodes[LAGGARD].assembled_height.0;
    assert!(
        lag_block_count < 20,
        "the laggard is {lag_block_count} blocks behind: {traffic:?}"
    );
    let unused_bytes = traffic.get_bytes(Cause::Duplicate) + traffic.get_bytes(Cause::Discarded);
    assert!(
        unused_bytes <= max_bytes,
        "{unused_bytes} bytes were duplicates or discarded: {traffic:?}"
    );
}

/// The spare 31 MB/s carry the missed 312 MB in 10 s.
#[test]
fn validator_that_reads_slowly_catches_up_at_its_spare_rate() {
    let mut load = create_load(4_000);
    (load.cluster.slow_readers).insert(LAGGARD, SlowReader::new(110e6));
    load.run_for_ms(12_000);
    assert_caught_up(&load, 10_000_000);
}

#[test]
fn validator_with_a_slow_disk_discards_few_pushes_while_it_catches_up() {
    let mut load = create_load(3_000);
    let disk = SlowDisk::new(100e6, Duration::from_millis(20));
    load.cluster.slow_disks.insert(LAGGARD, disk);
    load.run_for_ms(13_000);
    assert_caught_up(&load, 30_000_000);
}

#[test]
fn validator_that_pauses_its_reading_requests_nothing_that_is_in_its_sockets() {
    let mut load = create_load(0);
    for (bytes_per_second, duration_ms) in [(1e9, 100), (0.0, 350), (160e6, 1_500)] {
        let readers = load.cluster.slow_readers.entry(LAGGARD);
        (readers.or_insert(SlowReader::new(0.0))).bytes_per_second = bytes_per_second;
        load.run_for_ms(duration_ms);
    }
    assert_caught_up(&load, 1_000_000);
}

#[test]
fn owner_that_pauses_its_reading_takes_no_peer_for_silent() {
    const OWNER: usize = 1;
    let mut load = create_load(0);
    for (bytes_per_second, duration_ms) in [(1e9, 100), (0.0, 700), (160e6, 1_500)] {
        let readers = load.cluster.slow_readers.entry(OWNER);
        (readers.or_insert(SlowReader::new(0.0))).bytes_per_second = bytes_per_second;
        load.run_for_ms(duration_ms);
    }
    let nodes = load.cluster.nodes.iter();
    let fetched_bytes = nodes.map(|node| node.machine.get_traffic().get_bytes(Cause::Fetched));
    assert_eq!(fetched_bytes.sum::<u64>(), 0);
}

/// Asserts that a laggard with a disk of 2.5 MB/s fetches no more in any second than its queue admits.
fn assert_bounded_fetch_bursts(mut load: Load) {
    // The queue's 32 MiB, one second of the disk, and one range of 4 MB.
    const MAX_BURST_BYTES: u64 = 40_000_000;
    (load.owners[1..].iter_mut()).for_each(|owner| owner.bytes_per_second = 0.5e6);
    load.run_for_ms(2_000);
    load.cluster.links.isolated_nodes.insert(LAGGARD);
    load.run_for_ms(80_000);
    load.cluster.links.isolated_nodes.clear();
    let disk = SlowDisk::new(2.5e6, Duration::from_millis(20));
    load.cluster.slow_disks.insert(LAGGARD, disk);
    let mut previous_bytes = 0;
    for _ in 0..60 {
        load.run_for_ms(1_000);
        let traffic = load.cluster.nodes[LAGGARD].machine.get_traffic();
        let burst_bytes = traffic.get_bytes(Cause::Fetched) - previous_bytes;
        assert!(
            burst_bytes <= MAX_BURST_BYTES,
            "{burst_bytes} bytes were fetched in one second"
        );
        previous_bytes += burst_bytes;
    }
    assert!(previous_bytes > 0, "the laggard fetched nothing");
}

#[test]
fn validator_with_a_fast_link_fetches_no_more_than_the_queue_of_its_slow_disk_admits() {
    assert_bounded_fetch_bursts(Load::with_link(5, 1_250e6, 0, |_, _| 1));
}

/// A known issue: the requests of one round trip do not count toward the limit until the queue has been full.
#[test]
#[should_panic(expected = "bytes were fetched in one second")]
fn distant_validator_fetches_no_more_than_the_queue_of_its_slow_disk_admits() {
    assert_bounded_fetch_bursts(Load::with_link(5, 250e6, 0, |_, _| 100));
}
