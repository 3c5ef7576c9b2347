//! Latency and stability under an honest leader.

use std::time::Duration;

use vatrena_consensus::{Input, Message, SignedFastVote};
use vatrena_types::{Height, Signature, ValidatorIndex, VoteSetting};

use crate::harness::{Cluster, get_batch_id, milliseconds};

/// Bulk delay, one block interval, seven message delays and two syncs.
const LATENCY_WITHOUT_WAIT: Duration = milliseconds(10 + 25 + 21 + 2);

/// Returns how many Δ the vote's wait adds while `down_count` of 16 validators are down.
fn count_waited_deltas(down_count: usize) -> u128 {
    let mut cluster = Cluster::start_loaded(16);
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
fn blocks_finalize_without_a_wait_when_all_are_up() {
    for validator_count in [1, 2, 3, 4, 7] {
        let mut cluster = Cluster::start_loaded(validator_count);
        let latency = cluster.measure_latency(milliseconds(500));
        assert!(
            latency <= LATENCY_WITHOUT_WAIT,
            "n = {validator_count}: {latency:?}"
        );
        assert_eq!(cluster.get_term(), 1);
    }
}

#[test]
fn only_the_loss_of_over_a_quarter_of_the_validators_costs_a_delta() {
    assert_eq!([1, 4, 7].map(count_waited_deltas), [0, 0, 1]);
}

#[test]
fn early_announcements_save_three_message_delays_and_cost_little_when_they_are_wrong() {
    let mut cluster = Cluster::start_loaded(7);
    cluster.control_delay = milliseconds(8);
    for first in cluster.list_validators() {
        ValidatorIndex::iter_below(first.into())
            .for_each(|second| cluster.connect_validators(first, second));
    }
    let get_bound =
        |bulk_ms: u64, delay_count: u64| milliseconds(bulk_ms + 25 + 8 * delay_count + 2);
    cluster.bulk_delay = milliseconds(60);
    cluster.run_for(milliseconds(1_000));
    assert!(cluster.measure_latency(milliseconds(500)) <= get_bound(60, 4));

    // The forecast is now 200 ms too early, and then varies from batch to batch.
    cluster.bulk_delay = milliseconds(260);
    assert!(cluster.measure_latency(milliseconds(1_000)) <= get_bound(260 + 20, 7));
    cluster.bulk_jitter = milliseconds(100);
    assert!(cluster.measure_latency(milliseconds(1_000)) <= get_bound(360 + 20, 7));
    assert_eq!(cluster.list_blame_reasons(cluster.get_view()), []);
}

#[test]
fn a_block_is_final_three_message_delays_and_two_syncs_after_its_proposal() {
    let mut cluster = Cluster::new(7);
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(600));
    cluster.run_for(milliseconds(100));
    let height = cluster.chain.len() as u64 + 1;
    let voter = cluster.get_leader(1);
    cluster.wait_until(milliseconds(1_000), |cluster| {
        cluster.get_status(voter).finalized_height == height
    });
    let proposed_at_ms = cluster.get_validator(voter).stored_blocks[&Height(height)].timestamp_ms;
    assert_eq!(cluster.get_time().wall_ms - proposed_at_ms, 3 * 3 + 2);
}

#[test]
fn a_forward_step_of_every_clock_neither_stops_ordering_nor_enters_the_log() {
    let mut cluster = Cluster::start_loaded(4);
    for offset_ms in [365 * 86_400_000, 0] {
        for validator in &mut cluster.validators {
            validator.clock_offset_ms = offset_ms;
        }
        assert!(cluster.measure_latency(milliseconds(10_000)) < milliseconds(150));
        let tip = cluster
            .get_validator(ValidatorIndex(0))
            .stored_blocks
            .values()
            .next_back()
            .unwrap();
        assert!(tip.timestamp_ms.abs_diff(cluster.get_time().wall_ms) < 200);
    }
}

#[test]
fn an_idle_leader_proposes_one_block_a_second_and_keeps_its_view() {
    let mut cluster = Cluster::new(4);
    cluster.start_validators(&cluster.list_validators());
    cluster.run_for(milliseconds(10_000));
    assert_eq!((cluster.chain.len(), cluster.get_term()), (10, 1));
}

#[test]
fn one_empty_block_follows_the_last_batches_after_a_checkpoint_window() {
    let mut cluster = Cluster::start_loaded(4);
    cluster.run_for(milliseconds(500));
    cluster.active_lanes.clear();
    cluster.run_for(milliseconds(800));
    let stored_blocks = &cluster.get_validator(ValidatorIndex(0)).stored_blocks;
    let [last, previous] = [0, 1].map(|index| stored_blocks.values().nth_back(index).unwrap());
    assert_eq!(
        [last, previous].map(|block| block.iter_advanced_lanes().next().is_some()),
        [false, true]
    );
    assert!((100..120).contains(&(last.timestamp_ms - previous.timestamp_ms)));
}

#[test]
fn back_off_ends_the_view_changes_on_links_that_are_slower_than_the_hop_allowance() {
    let mut cluster = Cluster::start_loaded(5);
    cluster.control_delay = milliseconds(50);
    cluster.kill_validators(&cluster.list_last_leaders(2));
    cluster.run_for(milliseconds(60_000));
    let view = cluster.get_view();
    assert!(cluster.measure_latency(milliseconds(30_000)) < milliseconds(600));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn links_as_slow_as_delta_cause_no_view_change() {
    let mut cluster = Cluster::new(5);
    cluster.control_delay = milliseconds(50);
    cluster.start_validators(&cluster.list_validators());
    cluster.active_lanes = cluster.list_validators();
    cluster.wait_for_new_block(milliseconds(1_500));
    cluster.kill_validators(&cluster.list_last_leaders(2));
    cluster.measure_latency(milliseconds(5_000));
    assert_eq!(cluster.list_blame_reasons(cluster.get_view()), []);
    assert_eq!(cluster.get_term(), 1);
}

#[test]
fn slow_bulk_data_and_false_acknowledgements_neither_starve_a_lane_nor_depose_the_leader() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, byzantine) = (cluster.get_view(), cluster.list_last_leaders(2));
    cluster.bulk_delay = milliseconds(3_000);
    let byzantine_senders = byzantine.clone();
    cluster.filter = Box::new(move |sender, _, message| {
        (!byzantine_senders.contains(&sender) || !matches!(message, Message::Attest { .. }))
            .then_some(Duration::ZERO)
    });
    // The owner and the two byzantine are a quorum, so each batch is announced 3 s before it is held.
    for _ in 0..400 {
        let height = cluster.now.as_millis() as u64 / 20 - 12;
        for lane in cluster.list_validators() {
            for &peer in byzantine.iter().filter(|&&index| index != lane) {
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
    let mut cluster = Cluster::start_loaded(7);
    let (view, byzantine) = (cluster.get_view(), cluster.list_last_leaders(3));
    cluster
        .active_lanes
        .retain(|lane| !byzantine.contains(lane));
    cluster.filter = Box::new(move |sender, _, message| {
        if let Message::Vote { signature, .. }
        | Message::CommitVote { signature, .. }
        | Message::Echo {
            fast_vote: Some(SignedFastVote { signature, .. }),
            ..
        }
        | Message::Attest { signature, .. } = message
            && byzantine.contains(&sender)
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
    let mut cluster = Cluster::start_loaded(7);
    let (leader, byzantine) = (cluster.get_leader(0), cluster.list_last_leaders(3));
    cluster.filter = Box::new(move |sender, target, message| {
        let is_withheld = match message {
            Message::Echo { fast_vote, .. } => {
                *fast_vote = None;
                target != leader
            }
            _ => matches!(message, Message::Vote { .. }),
        };
        if is_withheld && byzantine.contains(&sender) {
            *message = Message::CommitRequest {
                finalized_height: Height::MAX,
            };
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(20_000));
    assert!(count_narrow_blocks(&cluster) * 10 > cluster.chain.len() * 9);
}

#[test]
fn occasional_stalls_of_the_network_do_not_select_the_narrow_setting() {
    let mut cluster = Cluster::start_loaded(7);
    let narrow_count = count_narrow_blocks(&cluster);
    for _ in 0..10 {
        cluster.filter = Box::new(|_, _, message| {
            Some(milliseconds(if matches!(message, Message::Echo { .. }) {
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
    let mut cluster = Cluster::start_loaded(4);
    cluster.run_for(milliseconds(20_000));
    assert!(cluster.chain.len() > 750);
    assert!(cluster.get_status(ValidatorIndex(0)).header_count < 140);
    assert!(
        cluster
            .get_validator(ValidatorIndex(0))
            .synced_records
            .len()
            < 80
    );
}

#[test]
fn messages_of_large_committees_fit_the_limit_when_nobody_holds_every_tip() {
    for validator_count in [64, 65] {
        let mut cluster = Cluster::new(validator_count);
        cluster.start_validators(&cluster.list_validators());
        cluster.wait_for_new_block(milliseconds(600));
        // Each batch is held by a different quorum, so the certificate needs every attestation.
        let size = validator_count as u16;
        for lane in 0..size {
            for offset in 0..cluster.committee.get_quorum() as u16 {
                cluster.apply_input(
                    ValidatorIndex((lane + offset) % size),
                    Input::Held(get_batch_id(ValidatorIndex(lane), 1)),
                );
            }
        }
        for (peer, height) in (0..size).flat_map(|lane| [(lane, 2), (lane, 3)]) {
            let (leader, message) = (
                cluster.get_leader(0),
                Message::AnnounceEarly(get_batch_id(ValidatorIndex(peer), height)),
            );
            if peer != leader {
                cluster.apply_input(
                    leader,
                    Input::Message {
                        peer: ValidatorIndex(peer),
                        message,
                    },
                );
            }
        }
        cluster.wait_until(milliseconds(100), |cluster| {
            let tip = cluster
                .get_validator(ValidatorIndex(0))
                .stored_blocks
                .values()
                .next_back()
                .unwrap();
            tip.lanes.iter().all(|entry| entry.height == 1)
        });
    }
}

#[test]
fn slow_answers_of_a_bare_quorum_do_not_delay_the_next_poll() {
    let mut cluster = Cluster::start_loaded(5);
    cluster.kill_validators(&cluster.list_last_leaders(2));
    cluster.run_for(milliseconds(500));
    let baseline = cluster.measure_latency(milliseconds(1_000));
    let (slow, delay) = (cluster.get_leader(1), milliseconds(45));
    let (leader, round_trip) = (
        cluster.get_leader(0),
        Some(delay + 2 * cluster.control_delay),
    );
    for (index, peer) in [(leader, slow), (slow, leader)] {
        cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
    }
    cluster.filter = Box::new(move |sender, target, _| {
        Some(delay * u32::from(sender == slow && target == leader))
    });
    cluster.active_lanes = vec![cluster.get_leader(2)];
    cluster.run_for(milliseconds(500));
    let latency = cluster.measure_latency(milliseconds(2_000));
    // The leader learns of the certificate through the third validator, which takes one more hop.
    let expected = baseline + delay + 2 * cluster.control_delay;
    assert!(latency <= expected, "{latency:?} exceeds {expected:?}");
}
