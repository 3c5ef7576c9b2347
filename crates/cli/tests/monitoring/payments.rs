//! Payments that wait at one stage while blocks are finalized.

use vatrena_node::operator::{FindingCode as Code, Verdict};

use crate::faults::HungThread;
use crate::harness::cluster::Cluster;
use crate::network::get_node_name;

fn hang_thread(cluster: &Cluster, index: usize, name: &str) -> HungThread {
    HungThread::stop_thread(&cluster.processes[&get_node_name(index)], name)
}

#[test]
fn payment_that_waits_at_any_stage_makes_the_node_unready() {
    let cluster = Cluster::start_healthy(5);
    let wait_until_ready = |index| {
        cluster.wait_for_report(&get_node_name(index), "readiness", |report| {
            report.verdict.is_ready()
        });
    };

    // Two disks are no quorum, so only empty blocks are finalized.
    let [first_writer, other_writers @ ..] =
        [2, 3, 4].map(|index| hang_thread(&cluster, index, "batch-writer"));
    let payment = cluster.submit_payment(0);
    cluster.wait_for_finding("validator-1", Code::LaneStuck, &[0]);
    let report = cluster.wait_for_finding("validator-0", Code::PaymentsNotOrdered, &[]);
    assert_eq!(report.verdict, Verdict::Stopped);
    assert_eq!(cluster.fetch_status_code("validator-0", "/ready"), 503);

    drop(other_writers);
    payment.join().unwrap();
    wait_until_ready(0);
    let executors = [3, 4].map(|index| hang_thread(&cluster, index, "executor"));
    let lagging = cluster.wait_for_finding("validator-2", Code::LaneLag, &[]);
    let executing = cluster.wait_for_finding("validator-3", Code::ExecutionLag, &[]);
    assert_eq!(
        [lagging.verdict, executing.verdict],
        [Verdict::NotServing; 2]
    );
    let report = cluster.wait_for_finding("validator-0", Code::PaymentsNotSettled, &[2, 3, 4]);
    assert_eq!(report.verdict, Verdict::Stopped);

    drop((first_writer, executors));
    (0..5).for_each(wait_until_ready);
}
