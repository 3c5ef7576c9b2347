//! If Byzantine validators withhold their attestations, every poll depends on honest answers that take up to 2Δ (A4, A5).

use std::time::Duration;

use vatrena_consensus::{Config, Message};
use vatrena_types::{Parameters, ValidatorIndex};

use crate::harness::{Cluster, get_batch_id, milliseconds};

fn start_idle_cluster(delta_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.config = Config {
        is_lottery_rigged: true,
        ..Config::new(Parameters::recommend_values(delta_ms, 5))
    };
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(10 * delta_ms));

    cluster.run_for(milliseconds(3_000));
    cluster
}

/// Returns a delay of `delay_ms` between two honest validators, and none to or from a Byzantine one.
fn get_link_delay(
    byzantine: &[ValidatorIndex],
    ends: [ValidatorIndex; 2],
    delay_ms: u64,
) -> Duration {
    milliseconds(delay_ms * u64::from(!ends.iter().any(|end| byzantine.contains(end))))
}

#[test]
fn honest_leader_orders_a_lane_whose_quorum_answers_after_many_later_polls() {
    for (delta_ms, delay_ms) in [(200, 120), (200, 190), (500, 490)] {
        let mut cluster = start_idle_cluster(delta_ms);
        let (view, byzantine) = (cluster.get_view(), cluster.list_last_leaders(2));
        cluster.active_lanes = vec![cluster.get_leader(1)];
        cluster.filter = Box::new(move |sender, target, message| match message {
            Message::Attest { .. } if byzantine.contains(&sender) => None,
            // The leader's own polls must suffice.
            Message::OwnerPoll(_) => None,
            _ => Some(get_link_delay(&byzantine, [sender, target], delay_ms)),
        });
        cluster.run_for(milliseconds(10 * delta_ms));
        let latency = cluster.measure_latency(milliseconds(10 * delta_ms));
        // The announcement, the poll and its answers, an earlier poll's, and the proposal.
        let limit = milliseconds(6 * delay_ms + 100);
        assert!(latency <= limit, "{latency:?} with hops of {delay_ms} ms");
        assert_eq!(cluster.get_view(), view);
    }
}

#[test]
fn censoring_leader_is_replaced_although_the_answers_to_the_owner_follow_its_next_poll() {
    for (delta_ms, delay_ms) in [(100, 55), (100, 95), (500, 490)] {
        let mut cluster = start_idle_cluster(delta_ms);
        let [leader, owner] = [0, 1].map(|offset| cluster.get_leader(offset));
        let (view, byzantine) = (cluster.get_view(), [leader, cluster.get_leader(4)]);
        cluster.active_lanes = vec![leader, owner];
        cluster.filter = Box::new(move |sender, target, message| match message {
            Message::Attest { .. } if byzantine.contains(&sender) && target != leader => None,
            Message::Announce(_)
            | Message::AnnounceEarly(_)
            | Message::Complaint(_)
            | Message::ComplaintNotice(_)
                if target == leader =>
            {
                None
            }
            _ => Some(get_link_delay(&byzantine, [sender, target], delay_ms)),
        });
        // T of Theorem 5 with h = g = Δ.
        let timeout = milliseconds(23 * delta_ms + 100);
        cluster.wait_until(timeout, |cluster| cluster.get_view() > view);
        cluster.wait_until(2 * timeout, |cluster| {
            !cluster.get_validator(owner).latencies.is_empty()
        });
    }
}

/// The Byzantine validators acknowledge each batch long before the honest ones hold it, so every poll
/// for the announced tip fails. The lane seals ten times as many batches as its owner can poll for.
#[test]
fn complaints_keep_up_with_a_lane_whose_false_acknowledgers_do_not_attest() {
    const BULK_DELAY_MS: u64 = 500;
    /// The batches that the lane seals during the bulk delay, less one.
    const LEAD_BATCH_COUNT: u64 = 24;
    let mut cluster = start_idle_cluster(100);
    let [leader, owner] = [0, 1].map(|offset| cluster.get_leader(offset));
    let byzantine = [leader, cluster.get_leader(4)];
    cluster.active_lanes = vec![leader, owner];
    cluster.bulk_delay = milliseconds(BULK_DELAY_MS);
    cluster.filter = Box::new(move |sender, target, message| {
        match message {
            Message::Acknowledge(batch) if byzantine.contains(&sender) && target == owner => {
                *batch = get_batch_id(target, batch.height + LEAD_BATCH_COUNT);
            }
            Message::Attest { .. } if byzantine.contains(&sender) && target == owner => {
                return None;
            }
            Message::Announce(_) | Message::AnnounceEarly(_) if target == leader => return None,
            _ => {}
        }
        Some(Duration::ZERO)
    });
    let view = cluster.get_view();
    let latency = cluster.measure_latency(milliseconds(10_000));
    assert_eq!(cluster.get_view(), view);
    // The sustained bound of docs/protocol.md counts from the time at which all hold a batch.
    assert!(latency < milliseconds(BULK_DELAY_MS + 600), "{latency:?}");
}

/// The polls reach one of the three needed validators 60 ms late. The batches that the other two receive in
/// that time must not wait for a later poll.
#[test]
fn poll_with_exactly_a_quorum_certifies_the_batches_that_arrive_while_it_is_open() {
    let mut cluster = start_idle_cluster(100);
    let (absent, distant) = (cluster.list_last_leaders(2), cluster.get_leader(2));
    cluster.active_lanes = vec![cluster.get_leader(1)];
    cluster.bulk_delay = milliseconds(100);
    cluster.filter = Box::new(move |sender, target, message| match message {
        _ if absent.contains(&sender) => None,
        Message::Poll { .. } if target == distant => Some(milliseconds(60)),
        _ => Some(Duration::ZERO),
    });
    cluster.run_for(milliseconds(3_000));
    let latency = cluster.measure_latency(milliseconds(1_000));
    assert!(latency <= milliseconds(300), "{latency:?}");
}
