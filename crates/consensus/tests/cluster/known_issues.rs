//! Each test asserts the right behavior, and all but the controls are expected to fail. The journal has the reasons.

use std::{
    cell::Cell,
    rc::Rc,
    sync::{Arc, mpsc},
    time::Duration,
};

use vatrena_consensus::{Blame, DiskCheck, Input, Message, VoteCertificate};
use vatrena_types::{Vote, testing::TestNetwork};

use crate::{
    harness::{Cluster, milliseconds},
    honest_leaders::sign_certificate,
    recovery::{restore_two_old_disks, start_with_disk_check},
    time_bounds::{
        measure_first_commit_after_clock_correction, settle_cluster, silence_validators,
        start_settled_cluster,
    },
};

const MAX_FINALITY: Duration = Duration::from_secs(1);

#[track_caller]
fn assert_subsecond_finality(latency: Duration) {
    assert!(latency < MAX_FINALITY, "finality took {latency:?}");
}

#[test]
#[should_panic(expected = "finality took")]
fn finality_takes_under_a_second_with_two_silent_leaders_in_a_row() {
    let mut cluster = start_settled_cluster(5);
    let [first_leader, second_leader, owner] = [0, 1, 2].map(|offset| cluster.get_leader(offset));
    cluster.active_lanes = vec![owner];
    silence_validators(&mut cluster, vec![first_leader, second_leader]);
    assert_subsecond_finality(cluster.measure_latency(milliseconds(5_000)));
}

/// S4: the peers that hang up may be correct ones that have committed a block and then stalled.
#[test]
#[should_panic(expected = "finality took")]
fn finality_takes_under_a_second_after_a_stall_at_whose_end_f_peers_hang_up() {
    let mut cluster = start_settled_cluster(5);
    let stalled = cluster.get_leader(1);
    cluster.apply_input(stalled, Input::InputInterrupted);
    cluster.kill_validators(&cluster.list_last_leaders(2));
    cluster.active_lanes.clear();
    assert_subsecond_finality(cluster.wait_for_new_block(milliseconds(70_000)));
}

/// Returns whether a block is finalized while one validator is interrupted every 30 s for 180 s. Before the first
/// interruption, one peer has been silent for each of `silences_ms`, which descend. With `None`, it is disconnected only
/// after that interruption.
fn finalizes_between_interruptions(silences_ms: &[Option<u64>]) -> bool {
    let network = TestNetwork::with_payment_ids(2 * silences_ms.len() + 1, None);
    let mut cluster = settle_cluster(Cluster::with_network(&network));
    let stalled = cluster.get_leader(1);
    let silent_peers = cluster.list_last_leaders(silences_ms.len());
    cluster.active_lanes.clear();
    let interrupted_at = cluster.now + milliseconds(silences_ms[0].unwrap_or(0));
    for (&peer, silence_ms) in silent_peers.iter().zip(silences_ms) {
        let silent_at = interrupted_at - milliseconds(silence_ms.unwrap_or(0));
        cluster.run_for(silent_at.saturating_sub(cluster.now));
        cluster.kill_validators(silence_ms.map(|_| peer).as_slice());
    }
    cluster.run_for(interrupted_at.saturating_sub(cluster.now));
    let block_counts = [(); 6].map(|()| {
        cluster.apply_input(stalled, Input::InputInterrupted);
        cluster.kill_validators(&silent_peers);
        cluster.run_for(milliseconds(30_000));
        cluster.get_validator(stalled).stored_blocks.len()
    });
    block_counts.last() > block_counts.first()
}

#[track_caller]
fn assert_finality_between_interruptions(silences_ms: &[Option<u64>]) {
    assert!(
        finalizes_between_interruptions(silences_ms),
        "no block was finalized between the interruptions after silences of {silences_ms:?} ms"
    );
}

/// S4: the peer is absent after 100 s, and known to be stalled after 7 s.
#[test]
fn repeated_stalls_do_not_restart_the_timeout_for_a_silent_peer() {
    for silence_ms in [100_000, 20_000, 7_000] {
        assert_finality_between_interruptions(&[Some(silence_ms)]);
    }
}

/// S4: the peer had no time to reconnect, but no other correct peer can have answered it.
#[test]
fn repeated_stalls_do_not_halt_a_network_whose_peer_fell_silent_at_the_first() {
    assert_finality_between_interruptions(&[Some(1_000)]);
}

/// S4: absence does not prove that the peer is one of the f faulty ones, so f current answers do not suffice.
#[test]
#[should_panic(expected = "no block was finalized between the interruptions")]
fn repeated_stalls_do_not_halt_a_network_with_an_absent_peer() {
    assert_finality_between_interruptions(&[Some(100_000), None]);
}

/// S4: the peer may have committed a block during the first stall, and may run only during the later ones.
#[test]
#[should_panic(expected = "no block was finalized between the interruptions")]
fn repeated_stalls_do_not_halt_a_network_whose_peer_fell_silent_during_the_first() {
    assert_finality_between_interruptions(&[None]);
}

/// S4: the first peer may have ended its recovery with an answer of the second.
#[test]
#[should_panic(expected = "no block was finalized between the interruptions")]
fn repeated_stalls_do_not_halt_a_network_whose_two_peers_fell_silent_at_the_first() {
    assert_finality_between_interruptions(&[Some(20_000), Some(1_000)]);
}

/// With an odd n, only f peers can echo.
#[test]
#[should_panic(expected = "finality took")]
fn corrected_clock_votes_at_once_while_f_validators_of_an_odd_committee_are_down() {
    assert_subsecond_finality(measure_first_commit_after_clock_correction(5));
}

#[track_caller]
fn assert_leader_stays(cluster: &mut Cluster, view: u64) {
    cluster.run_for(milliseconds(3_000));
    assert_eq!(cluster.get_view(), view, "a correct leader was replaced");
}

#[test]
#[should_panic(expected = "a correct leader was replaced")]
fn byzantine_validators_cannot_use_the_blame_of_a_validator_that_has_reconnected() {
    let mut cluster = start_settled_cluster(5);
    let view = cluster.get_view();
    let [leader, victim] = [0, 1].map(|offset| cluster.get_leader(offset));
    cluster.disconnect_validators(leader, victim);
    cluster.run_for(milliseconds(50));
    cluster.connect_validators(leader, victim);
    cluster.run_for(milliseconds(3_000));
    assert_eq!(cluster.get_view(), view);
    let last_view = cluster
        .committee
        .find_led_view(cluster.get_term() + 1, victim)
        - 1;
    for peer in cluster.list_last_leaders(2) {
        let message = Message::Blame {
            view: last_view,
            signature: cluster.signers[peer].sign_statement(&Blame { view: last_view }),
        };
        cluster.apply_input(victim, Input::Message { peer, message });
    }
    assert_leader_stays(&mut cluster, view);
}

/// Returns whether a new leader stays in office if f validators crash at its first proposal. Until that
/// proposal, the messages of one other validator are delayed, and with them its lock if `has_hidden_lock`.
fn keeps_leader_after_delayed_status(has_hidden_lock: bool) -> bool {
    let mut cluster = start_settled_cluster(5);
    let (first_view, validators) = (cluster.get_view(), cluster.list_validators());
    let [first_leader, leader, delayed, crashed] =
        [0, 1, 3, 4].map(|offset| cluster.get_leader(offset));
    let voted_block = Rc::new(Cell::new(None));
    let last_voted_block = voted_block.clone();
    // The last votes of the first view arrive after its end.
    cluster.filter = Box::new(move |_, _, message| {
        match message {
            Message::Echo { fast_vote, .. } => *fast_vote = None,
            Message::Vote { block, .. } => {
                last_voted_block.set(Some(*block));
                return None;
            }
            _ => {}
        }
        Some(Duration::ZERO)
    });
    cluster.wait_until(milliseconds(1_000), |_| voted_block.get().is_some());
    cluster.run_for(milliseconds(10));

    let has_proposed = Rc::new(Cell::new(false));
    let (is_released, (delay_queue, delayed_messages)) = (has_proposed.clone(), mpsc::channel());
    cluster.filter = Box::new(move |sender, recipient, message| {
        if sender == leader && matches!(message, Message::Proposal { .. }) {
            is_released.set(true);
        }
        if matches!(message, Message::Vote { block, .. } if block.view == first_view) {
            return None;
        }
        if sender == delayed && !is_released.get() {
            delay_queue.send((recipient, message.clone())).unwrap();
            return None;
        }
        Some(Duration::ZERO)
    });
    if has_hidden_lock {
        let votes = Arc::new(sign_certificate(&cluster, Vote(voted_block.get().unwrap())));
        let (peer, message) = (
            first_leader,
            Message::Lock(VoteCertificate::Ordinary(votes)),
        );
        cluster.apply_input(delayed, Input::Message { peer, message });
    }
    let view = cluster
        .committee
        .find_led_view(cluster.get_term() + 1, leader)
        - 1;
    let blames = Arc::new(sign_certificate(&cluster, Blame { view }));
    for recipient in validators {
        let peer = if recipient == crashed {
            first_leader
        } else {
            crashed
        };
        let message = Message::BlameCertificate(blames.clone());
        cluster.apply_input(recipient, Input::Message { peer, message });
    }
    cluster.wait_until(milliseconds(3_000), |_| has_proposed.get());
    assert_eq!(cluster.get_leader(0), leader);
    for (recipient, message) in delayed_messages.try_iter() {
        cluster.apply_input(
            recipient,
            Input::Message {
                peer: delayed,
                message,
            },
        );
    }
    cluster.kill_validators(&[first_leader, crashed]);
    let term = cluster.get_term();
    cluster.wait_for_new_block(milliseconds(20_000));
    cluster.get_term() == term
}

#[test]
#[should_panic(expected = "a correct leader was replaced")]
fn lock_that_a_recovered_validator_reports_late_replaces_no_leader() {
    assert!(keeps_leader_after_delayed_status(false));
    assert!(
        keeps_leader_after_delayed_status(true),
        "a correct leader was replaced"
    );
}

#[test]
fn owners_that_only_complain_at_most_double_the_control_traffic_of_a_leader_of_64() {
    assert_traffic_at_most_doubles(false);
}

/// A5: each lane whose polls fail makes the leader send a certificate to everyone, ten times a second.
#[test]
#[should_panic(expected = "control messages of the leader")]
fn byzantine_owners_at_most_double_the_control_traffic_of_a_leader_of_64() {
    assert_traffic_at_most_doubles(true);
}

/// If `fails_polls`, the leader gets one attestation too few, as when a correct validator lacks the batches.
fn assert_traffic_at_most_doubles(fails_polls: bool) {
    let mut cluster = start_settled_cluster(64);
    let (leader, byzantine) = (cluster.get_leader(0), cluster.list_last_leaders(31));
    cluster.active_lanes = byzantine.clone();
    let victim = cluster.get_leader(1);
    let [baseline_bytes, attack_bytes] = [false, true].map(|withholds_announcements| {
        let sent_bytes = Rc::new(Cell::new(0));
        let (counter, byzantine) = (sent_bytes.clone(), byzantine.clone());
        cluster.filter = Box::new(move |sender, target, message| {
            if sender == leader {
                counter.set(counter.get() + message.encode_bounded(64).unwrap().len());
            }
            let is_withheld = withholds_announcements
                && match message {
                    Message::Announce(_) | Message::AnnounceEarly(_) => byzantine.contains(&sender),
                    Message::Attest { .. } => {
                        fails_polls
                            && target == leader
                            && (sender == victim || byzantine.contains(&sender))
                    }
                    _ => false,
                };
            (!is_withheld).then_some(Duration::ZERO)
        });
        cluster.run_for(milliseconds(200));
        sent_bytes.set(0);
        cluster.run_for(milliseconds(300));
        sent_bytes.get()
    });
    assert!(
        attack_bytes <= 2 * baseline_bytes,
        "control messages of the leader grew from {baseline_bytes} to {attack_bytes} bytes"
    );
}

/// E2: only the leader has a quorum's statements of the approval, so no one else accepts its boundary block.
#[test]
#[should_panic(expected = "a correct leader was replaced")]
fn execution_that_lags_at_a_change_replaces_no_leader() {
    let mut cluster = start_settled_cluster(5);
    let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
    cluster.apply_input(leader, Input::ChangeApproved(vatrena_types::Digest::ZERO));
    assert_leader_stays(&mut cluster, view);
}

/// C7: no validator can tell this from the outage of one store while another validator is down.
#[test]
#[should_panic(expected = "fork at height")]
fn old_disk_whose_store_is_down_does_not_fork_beside_a_lagging_peer() {
    let (mut cluster, [unchecked, _, lagging], _) = restore_two_old_disks();
    start_with_disk_check(&mut cluster, unchecked, DiskCheck::Failed);
    cluster.start_validators(&[lagging]);
    cluster.run_for(milliseconds(20_000));
}

/// Beyond the fault model: the quorum is in a state that the network had, with f validators crashed.
#[test]
#[should_panic(expected = "fork at height")]
fn quorum_that_is_restored_from_old_disks_does_not_fork() {
    let mut cluster = Cluster::start_loaded(3);
    let all = cluster.list_validators();
    cluster.kill_validators(&all);
    let mut initial_validators = Cluster::new(3).validators;
    cluster.validators[..2].swap_with_slice(&mut initial_validators[..2]);
    cluster.active_lanes.clear();
    cluster.start_validators(&all[..2]);
    // The harness compares each finalized block with the earlier one of its height.
    cluster.run_for(milliseconds(20_000));
}

/// Returns the timestamp of a finalized block minus a deadline that had passed before its proposal. The leader's clock
/// is `leader_lag_ms` behind.
fn measure_timestamp_offset_ms(leader_lag_ms: i64) -> i64 {
    let mut cluster = Cluster::new(5);
    let leader = cluster.committee.get_leader(1);
    cluster.validators[leader].clock_offset_ms = -leader_lag_ms;
    let mut cluster = settle_cluster(cluster);
    assert_eq!(cluster.get_leader(0), leader);
    let (deadline_ms, proposed_height) = (cluster.get_time().wall_ms, Rc::new(Cell::new(None)));
    let first_height = proposed_height.clone();
    cluster.filter = Box::new(move |_, _, message| {
        if let Message::Proposal { header, .. } = message {
            first_height.set(first_height.get().or(Some(header.height)));
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(1_000));
    let block = &cluster.validators[0].stored_blocks[&proposed_height.get().unwrap()];
    block.timestamp_ms.cast_signed() - deadline_ms.cast_signed()
}

#[test]
fn block_that_is_proposed_after_a_deadline_is_dated_after_it_with_exact_clocks() {
    assert!(measure_timestamp_offset_ms(0) >= 0);
}

/// A payment whose `expires_at_ms` is that deadline settles in such a block.
#[test]
#[should_panic(expected = "before the deadline")]
fn block_that_is_proposed_after_a_deadline_is_dated_after_it() {
    let offset_ms = measure_timestamp_offset_ms(400);
    assert!(
        offset_ms >= 0,
        "the block is dated {} ms before the deadline",
        -offset_ms
    );
}
