//! The bulk traffic of a dedicated leader, whose clients have left.

mod cluster;

use cluster::load::Load;
use vatrena_lanes::Cause;

const SIZE: usize = 32;

#[test]
fn dedicated_leader_relays_little_although_its_lane_is_idle() {
    // The last two validators have slow links and no clients, so they are no contributors either.
    let mut load = Load::new(SIZE, |node, peer| match node {
        30.. => 1_000,
        _ => 25 + ((node * 7 + peer * 13 + node * peer) % 31) as u64,
    });
    let committee = &load.cluster.network.committee;
    let leader = usize::from(committee.get_dedicated_leader(0).unwrap());
    assert!(leader < 30);
    let owners = || (0..30).filter(|&owner| owner != leader);
    for (rank, owner) in owners().enumerate() {
        load.owners[owner].bytes_per_second = 15e6 / (rank + 1) as f64;
    }
    load.run_for_ms(4_000);
    let count_relayed_bytes =
        |node: usize| (load.cluster.nodes[node].machine.get_traffic()).get_bytes(Cause::Relayed);
    let mean_bytes = owners().map(count_relayed_bytes).sum::<u64>() / 29;
    let leader_bytes = count_relayed_bytes(leader);
    assert!(
        leader_bytes < mean_bytes / 2,
        "{leader_bytes} against {mean_bytes}"
    );
}
