//! Latency and stability under an honest leader.

use std::time::Duration;

use vatrena_consensus::{Input, Message, VoteRouting};
use vatrena_types::{CommitRule, Signature, VoteSetting};

use crate::harness::{Cluster, get_batch_id, milliseconds};

const ALL_RULES: [CommitRule; 4] = [
    CommitRule::Adaptive,
    CommitRule::Wide,
    CommitRule::Narrow,
    CommitRule::AlterBft,
];
/// Bulk delay, one block interval, ten message delays and two syncs.
const LATENCY_WITHOUT_WAIT: Duration = milliseconds(10 + 25 + 30 + 2);

/// Returns how many Δ the commit rule adds while `down_count` of 16 validators are down.
fn count_waited_deltas(rule: CommitRule, down_count: usize) -> u128 {
    let mut cluster = Cluster::start_loaded(16, rule);
    let view = cluster.get_view();
    cluster.kill_validators(&cluster.list_last_leaders(down_count));
    cluster.run_for(milliseconds(400));
    let latency = cluster.measure_latency(milliseconds(400));
    assert_eq!(cluster.get_view(), view);
    (latency + milliseconds(25))
        .saturating_sub(LATENCY_WITHOUT_WAIT)
        .as_millis()
        / 50
}

fn count_narrow_blocks(cluster: &Cluster) -> usize {
    let blocks = cluster
        .get_validator(cluster.get_leader(0))
        .stored_blocks
        .values();
    blocks
        .filter(|header| header.child_setting == VoteSetting::Narrow)
        .count()
}

#[test]
fn every_rule_finalizes_without_a_wait_when_all_are_up() {
    for rule in ALL_RULES {
        for validator_count in [1, 2, 3, 4, 7] {
            let mut cluster = Cluster::start_loaded(validator_count, rule);
            let latency = cluster.measure_latency(milliseconds(500));
            assert!(
                latency <= LATENCY_WITHOUT_WAIT,
                "{rule:?}, n = {validator_count}: {latency:?}"
            );
            assert_eq!(cluster.get_view(), 1);
        }
    }
}

#[test]
fn each_rule_waits_as_specified_when_validators_are_down() {
    let expected_waits = [
        (CommitRule::Adaptive, [0, 0, 1]),
        (CommitRule::Wide, [0, 0, 2]),
        (CommitRule::Narrow, [0, 1, 1]),
        (CommitRule::AlterBft, [2, 2, 2]),
    ];
    for (rule, expected) in expected_waits {
        assert_eq!(
            [1, 4, 7].map(|down_count| count_waited_deltas(rule, down_count)),
            expected,
            "{rule:?}"
        );
    }
}

#[test]
fn early_announcements_save_three_message_delays_and_cost_little_when_they_are_wrong() {
    let mut cluster = Cluster::start_loaded(7, CommitRule::Adaptive);
    cluster.control_delay = milliseconds(8);
    for first in cluster.list_validators() {
        (0..first).for_each(|second| cluster.connect_validators(first, second));
    }
    let get_bound =
        |bulk_ms: u64, delay_count: u64| milliseconds(bulk_ms + 25 + 8 * delay_count + 2);
    cluster.bulk_delay = milliseconds(60);
    cluster.run_for(milliseconds(1_000));
    assert!(cluster.measure_latency(milliseconds(500)) <= get_bound(60, 7));

    // The forecast is now 200 ms too early, and then varies from batch to batch.
    cluster.bulk_delay = milliseconds(260);
    assert!(cluster.measure_latency(milliseconds(1_000)) <= get_bound(260 + 20, 10));
    cluster.bulk_jitter = milliseconds(100);
    assert!(cluster.measure_latency(milliseconds(1_000)) <= get_bound(360 + 20, 10));
    assert_eq!(cluster.list_blame_reasons(cluster.get_view()), []);
}

#[test]
fn each_broadcast_of_votes_saves_one_message_delay() {
    let latencies = [
        VoteRouting::Leader,
        VoteRouting::BroadcastCommitVotes,
        VoteRouting::BroadcastAll,
    ]
    .map(|routing| {
        let mut cluster = Cluster::new(7, CommitRule::Adaptive);
        cluster.config.vote_routing = routing;
        cluster.start_validators(&cluster.list_validators());
        cluster.wait_for_new_block(milliseconds(600));
        cluster.run_for(milliseconds(100));
        let height = cluster.chain.len() as u64 + 1;
        let follower = cluster.get_leader(1);
        cluster.wait_until(milliseconds(1_000), |cluster| {
            cluster.get_status(follower).finalized_height == height
        });
        cluster.get_time().wall_ms
            - cluster.get_validator(follower).stored_blocks[&height].timestamp_ms
    });
    assert_eq!(latencies, [6 * 3 + 1, 5 * 3 + 1, 4 * 3 + 1]);
}

#[test]
fn an_idle_leader_proposes_one_block_a_second_and_keeps_its_view() {
    let mut cluster = Cluster::new(4, CommitRule::Adaptive);
    cluster.start_validators(&cluster.list_validators());
    cluster.run_for(milliseconds(10_000));
    assert_eq!((cluster.chain.len(), cluster.get_view()), (10, 1));
}

#[test]
fn links_as_slow_as_delta_cause_no_view_change() {
    for rule in ALL_RULES {
        let mut cluster = Cluster::new(5, rule);
        cluster.control_delay = milliseconds(50);
        cluster.start_validators(&cluster.list_validators());
        cluster.active_lanes = cluster.list_validators();
        cluster.wait_for_new_block(milliseconds(1_500));
        cluster.kill_validators(&cluster.list_last_leaders(2));
        cluster.measure_latency(milliseconds(5_000));
        assert_eq!(
            cluster.list_blame_reasons(cluster.get_view()),
            [],
            "{rule:?}"
        );
        assert_eq!(cluster.get_view(), 1, "{rule:?}");
    }
}

#[test]
fn slow_bulk_data_and_false_acknowledgements_neither_starve_a_lane_nor_depose_the_leader() {
    let mut cluster = Cluster::start_loaded(5, CommitRule::Adaptive);
    let (view, liars) = (cluster.get_view(), cluster.list_last_leaders(2));
    cluster.bulk_delay = milliseconds(3_000);
    let lying_senders = liars.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        (!lying_senders.contains(&sender) || !matches!(message, Message::Attest { .. }))
            .then_some(Duration::ZERO)
    });
    // The owner and the two liars are a quorum, so each batch is announced 3 s before it is held.
    for _ in 0..400 {
        let height = cluster.now.as_millis() as u64 / 20 - 12;
        for lane in cluster.list_validators() {
            for &peer in liars.iter().filter(|&&liar| liar != lane) {
                let message = Message::Acknowledge(get_batch_id(lane, height));
                cluster.apply_input(lane, Input::Message { peer, message });
            }
        }
        cluster.run_for(milliseconds(20));
    }
    assert!(cluster.measure_latency(milliseconds(4_000)) < milliseconds(6_500));
    assert_eq!(cluster.list_blame_reasons(view), []);
}

#[test]
fn junk_signatures_of_a_minority_do_not_delay_the_rest() {
    let mut cluster = Cluster::start_loaded(7, CommitRule::Adaptive);
    let (view, liars) = (cluster.get_view(), cluster.list_last_leaders(3));
    cluster.active_lanes.retain(|lane| !liars.contains(lane));
    cluster.filter = Box::new(move |sender, _, message| {
        if let Message::Vote { signature, .. }
        | Message::CommitVote { signature, .. }
        | Message::Attest { signature, .. } = message
            && liars.contains(&sender)
        {
            *signature = Signature([7; 64]);
        }
        Some(Duration::ZERO)
    });
    assert!(cluster.measure_latency(milliseconds(1_000)) < milliseconds(200));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn echoing_to_the_leader_alone_does_not_keep_the_wide_setting() {
    let mut cluster = Cluster::start_loaded(7, CommitRule::Adaptive);
    let (leader, liars) = (cluster.get_leader(0), cluster.list_last_leaders(3));
    cluster.filter = Box::new(move |sender, target, message| {
        let is_withheld = match message {
            Message::Echo { .. } => target != leader,
            _ => matches!(message, Message::Vote { .. }),
        };
        if is_withheld && liars.contains(&sender) {
            *message = Message::CommitRequest {
                finalized_height: u64::MAX,
            };
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(20_000));
    assert!(count_narrow_blocks(&cluster) * 10 > cluster.chain.len() * 9);
}

#[test]
fn occasional_stalls_of_the_network_do_not_select_the_narrow_setting() {
    let mut cluster = Cluster::start_loaded(7, CommitRule::Adaptive);
    let narrow_count = count_narrow_blocks(&cluster);
    for _ in 0..10 {
        cluster.filter = Box::new(|_, _, message| {
            Some(milliseconds(if matches!(message, Message::Vote { .. }) {
                110
            } else {
                0
            }))
        });
        cluster.run_for(milliseconds(30));
        cluster.filter = Box::new(|_, _, _| Some(Duration::ZERO));
        cluster.run_for(milliseconds(400));
    }
    assert_eq!(count_narrow_blocks(&cluster), narrow_count);
}

#[test]
fn memory_and_the_write_ahead_log_stay_bounded() {
    let mut cluster = Cluster::start_loaded(4, CommitRule::Adaptive);
    cluster.run_for(milliseconds(20_000));
    assert!(cluster.chain.len() > 750);
    assert!(cluster.get_status(0).header_count < 140);
    assert!(cluster.get_validator(0).synced_records.len() < 80);
}

#[test]
fn messages_of_large_committees_fit_the_limit_when_nobody_holds_every_tip() {
    for validator_count in [64, 65] {
        let mut cluster = Cluster::new(validator_count, CommitRule::Adaptive);
        cluster.start_validators(&cluster.list_validators());
        cluster.wait_for_new_block(milliseconds(600));
        // Each batch is held by a different quorum, so the certificate needs every attestation.
        let size = validator_count as u16;
        for lane in 0..size {
            for offset in 0..cluster.committee.get_quorum() as u16 {
                cluster.apply_input((lane + offset) % size, Input::Held(get_batch_id(lane, 1)));
            }
        }
        for (peer, height) in (0..size).flat_map(|lane| [(lane, 2), (lane, 3)]) {
            let (leader, message) = (
                cluster.get_leader(0),
                Message::AnnounceEarly(get_batch_id(peer, height)),
            );
            if peer != leader {
                cluster.apply_input(leader, Input::Message { peer, message });
            }
        }
        cluster.wait_until(milliseconds(100), |cluster| {
            let tip = cluster
                .get_validator(0)
                .stored_blocks
                .values()
                .next_back()
                .unwrap();
            tip.lanes.iter().all(|entry| entry.height == 1)
        });
    }
}
