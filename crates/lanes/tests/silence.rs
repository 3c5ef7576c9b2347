//! Peers whose statuses are late, while their connections stay open.

mod cluster;

use cluster::load::Load;

/// A quorum may need that peer, and the owner sends a stuck tip again only after four round trips.
#[test]
fn peer_that_becomes_responsive_again_gets_the_batch_that_it_missed() {
    const SILENT: usize = 4;
    const DELAY_MS: u64 = 200;
    let mut cluster = Load::new(5, |_, _| DELAY_MS).cluster;
    cluster.filter = Box::new(|sender, _, message| (sender != SILENT).then_some(message));
    cluster.run_for_ms(2_000);
    let id = cluster.append_batch(0, None, 1);
    cluster.run_for_ms(DELAY_MS + 50);
    assert!(!cluster.nodes[SILENT].held.contains_key(&id));
    cluster.filter = Box::new(|_, _, message| Some(message));
    // The wait for its next status, that status, and the batch.
    cluster.run_for_ms(200 + 2 * DELAY_MS + 50);
    assert!(cluster.nodes[SILENT].held.contains_key(&id));
}
