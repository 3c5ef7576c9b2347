//! The wait before a fetch, which includes the measured delay in the peers' send queues.

mod cluster;

use std::time::Duration;

use cluster::{Cluster, LINK_DELAY};
use vatrena_types::BatchId;

const VICTIM: usize = 3;
/// One is finalized every 200 ms while the messages are delayed.
const BLOCK_COUNT: usize = 40;

/// Finalizes a child of `parent` in lane 0 that every validator but [`VICTIM`] receives.
fn finalize_withheld_batch(cluster: &mut Cluster, parent: Option<BatchId>) -> BatchId {
    let batch = cluster.create_batch(0, parent, 1);
    (0..VICTIM).for_each(|receiver| cluster.push_batch(&batch, receiver));
    cluster.run_for_ms(100);
    cluster.finalize_tips(&[batch.get_id()]);
    batch.get_id()
}

/// Delays the messages of [`VICTIM`] by `delay` for 8 s, without a change of the reported round trips. Returns how
/// long it takes to assemble a withheld batch that is finalized 3 s after that period.
fn measure_later_assembly_time(delay: Duration) -> Duration {
    let mut cluster = Cluster::new(VICTIM + 1);
    (0..VICTIM).for_each(|peer| cluster.links.set_delay(VICTIM, peer, delay));
    let mut tip = None;
    for _ in 0..BLOCK_COUNT {
        tip = Some(finalize_withheld_batch(&mut cluster, tip));
        cluster.run_for_ms(100);
    }
    (0..VICTIM).for_each(|peer| cluster.links.set_delay(VICTIM, peer, LINK_DELAY));
    // The last delayed answers arrive within a round trip.
    cluster.run_for_ms(3_000);
    finalize_withheld_batch(&mut cluster, tip);
    let finalized_at = cluster.now;
    cluster.run_for_ms(10_000);
    cluster.nodes[VICTIM].assembly_times[BLOCK_COUNT] - finalized_at
}

/// A known issue: the estimate of the delay falls only with time.
#[test]
#[should_panic(expected = "a past queue delays the fetch")]
fn withheld_batch_is_fetched_within_a_second_after_the_send_queues_have_drained() {
    let baseline = measure_later_assembly_time(LINK_DELAY);
    assert!(
        baseline < Duration::from_millis(200),
        "assembly took {baseline:?} without a queue"
    );
    let time = measure_later_assembly_time(Duration::from_millis(1_400));
    assert!(
        time < Duration::from_secs(1),
        "a past queue delays the fetch: assembly took {time:?} instead of {baseline:?}"
    );
}
