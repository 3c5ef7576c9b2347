//! Rules C5 and C7, and the lock rule of C1.

use vatrena_consensus::{Blame, Input, Message, Phase};
use vatrena_types::{BlockHeader, CommitRule};

use crate::probe::{Probe, build_rival};

/// Returns a probe that is locked on round 1 of view 1, with the blocks of rounds 0 and 1.
fn lock_second_block() -> (Probe, BlockHeader, BlockHeader) {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let first = probe.build_block(None, 1, 0);
    let second = probe.build_block(Some(&first), 1, 1);
    probe.receive_proposal(&first);
    probe.receive_proposal(&second);
    probe.receive_quorum_certificate(&second);
    probe.actions.clear();
    (probe, first, second)
}

fn is_view_active(probe: &Probe) -> bool {
    probe.machine.get_status().is_view_active
}

#[test]
fn only_a_quorum_of_blames_ends_a_view() {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let leader = probe.machine.get_status().leader;
    for peer in probe
        .list_peers()
        .into_iter()
        .filter(|peer| *peer != leader)
        .take(4)
    {
        assert_eq!(probe.machine.get_status().view, 1);
        let message = Message::Blame {
            view: 1,
            signature: probe.sign_statement(peer, &Blame { view: 1 }),
        };
        probe.apply_input(Input::Message {
            peer,
            message: message.clone(),
        });
        probe.apply_input(Input::Message { peer, message });
    }
    assert_eq!(probe.machine.get_status().view, 2);
}

#[test]
fn activation_needs_two_delta_and_a_quorum_of_statuses() {
    for (peer_status_count, expected_delay_ms) in [(2, None), (3, Some(102))] {
        let mut probe = Probe::start_in_view_one(CommitRule::Wide);
        probe.enter_view(2);
        probe.receive_from_peers(
            6,
            &Message::Status {
                view: 1,
                lock: None,
            },
        );
        probe.receive_from_peers(
            peer_status_count,
            &Message::Status {
                view: 2,
                lock: None,
            },
        );
        assert_eq!(probe.measure_delay(is_view_active), expected_delay_ms);
    }
}

#[test]
fn the_lock_is_sent_at_once_and_the_status_only_after_the_sync() {
    let (mut probe, _, locked) = lock_second_block();
    probe.completes_syncs = false;
    probe.enter_view(2);
    let lock = probe.certify_block(&locked);
    let status = Message::Status {
        view: 2,
        lock: Some(lock.clone()),
    };
    assert!(probe.has_sent(|message| *message == Message::QuorumCertificate(lock.clone())));
    assert!(!probe.has_sent(|message| *message == status));
    probe.completes_syncs = true;
    probe.complete_operations();
    assert!(probe.has_sent(|message| *message == status));
}

#[test]
fn a_view_that_ends_during_the_sync_gets_no_commit_vote() {
    let (mut probe, _, locked) = lock_second_block();
    let block = probe.build_block(Some(&locked), 1, 2);
    probe.receive_proposal(&block);
    probe.completes_syncs = false;
    probe.receive_quorum_certificate(&block);
    probe.enter_view(2);
    probe.completes_syncs = true;
    probe.receive_from_peers(
        6,
        &Message::Status {
            view: 2,
            lock: None,
        },
    );
    assert_eq!(
        probe.measure_delay(|probe| probe.has_commit_voted(&block)),
        None
    );
    assert!(is_view_active(&probe));
}

#[test]
fn an_earlier_certificate_raises_the_lock_only_before_activation() {
    let (mut probe, _, locked) = lock_second_block();
    let third = probe.build_block(Some(&locked), 1, 2);
    probe.enter_view(2);
    probe.receive_quorum_certificate(&third);
    probe.activate_view(2);
    probe.receive_quorum_certificate(&probe.build_block(Some(&third), 1, 3));
    assert_eq!(probe.machine.get_status().lock, Some(third.get_ref()));
}

#[test]
fn round_zero_must_extend_a_certificate_that_ranks_at_least_as_high_as_the_lock() {
    for (parent_round, is_accepted) in [(0, false), (1, true), (2, true)] {
        let (mut probe, first, second) = lock_second_block();
        let third = probe.build_block(Some(&second), 1, 2);
        probe.receive_proposal(&third);
        probe.activate_view(2);
        let parent = [&first, &second, &third][parent_round];
        let block = probe.build_block(Some(parent), 2, 0);
        probe.receive_proposal(&block);
        probe.receive_from_leader(Message::ParentCertificate(probe.certify_block(parent)));
        assert_eq!(probe.has_echoed(&block), is_accepted);
        assert_eq!(
            probe.machine.get_status().lock,
            Some(parent.get_ref().max(second.get_ref()))
        );
    }
}

#[test]
fn round_zero_cannot_restart_from_the_genesis_block_or_an_uncertified_parent() {
    for extends_genesis in [true, false] {
        let (mut probe, _, locked) = lock_second_block();
        let uncertified = probe.build_block(Some(&locked), 1, 2);
        probe.receive_proposal(&uncertified);
        probe.activate_view(2);
        let block = probe.build_block((!extends_genesis).then_some(&uncertified), 2, 0);
        probe.receive_proposal(&block);
        assert!(!probe.has_echoed(&block));
    }
}

#[test]
fn a_new_leader_extends_the_highest_reported_lock() {
    let (mut probe, _, locked) = lock_second_block();
    let higher = probe.build_block(Some(&locked), 1, 2);
    probe.receive_proposal(&higher);
    probe.activate_view(6);
    probe.receive_from_peers(
        1,
        &Message::NewView {
            view: 6,
            lock: Some(probe.certify_block(&higher)),
        },
    );
    let has_proposed = |probe: &Probe| {
        probe.has_sent(|message| matches!(message, Message::Proposal { header, .. } if header.parent == higher.get_hash()))
    };
    // Five live peers have not reported, so it waits until 5Δ after entering the view.
    assert_eq!(probe.measure_delay(has_proposed), Some(250 - 102));
}

#[test]
fn a_restarted_validator_keeps_its_view_and_lock_and_abstains_for_two_windows() {
    let (mut probe, _, locked) = lock_second_block();
    let pending = probe.build_block(Some(&locked), 1, 2);
    probe.receive_proposal(&pending);
    probe.restart_machine();
    probe.receive_from_peers(
        3,
        &Message::Status {
            view: 1,
            lock: None,
        },
    );
    probe.finish_startup(1);
    let status = probe.machine.get_status();
    assert_eq!(
        (status.view, status.lock, status.phase),
        (1, Some(locked.get_ref()), Phase::Abstaining)
    );
    assert!(status.is_view_active);

    let mut parent = locked;
    for round in 2..=66 {
        let block = build_rival(&probe.build_block(Some(&parent), 1, round));
        probe.receive_proposal(&block);
        probe.receive_echoes(6, &block);
        assert_eq!(
            (probe.has_echoed(&block), probe.has_voted(&block)),
            (round == 66, round == 66)
        );
        probe.receive_quorum_certificate(&block);
        parent = block;
    }
}

#[test]
fn startup_waits_for_enough_fresh_answers() {
    // (nonce, answer count, the responders' phase, the time at which start-up has finished)
    let cases = [
        (0, 6, Phase::Starting, Some(102)),
        (0, 4, Phase::Voting, Some(102)),
        (0, 3, Phase::Voting, Some(5_102)),
        (0, 5, Phase::Starting, Some(5_102)),
        (0, 2, Phase::Voting, None),
        (7, 6, Phase::Voting, None),
    ];
    for (nonce, answer_count, phase, expected_ms) in cases {
        let mut probe = Probe::new(CommitRule::Wide);
        probe.connect_peers();
        probe.receive_from_peers(answer_count, &Message::StateEnd { nonce, phase });
        probe.advance_time(expected_ms.unwrap_or(20_000) - 1);
        assert_eq!(probe.machine.get_status().phase, Phase::Starting);
        assert!(!probe.has_sent(|message| matches!(message, Message::Blame { .. })));
        probe.advance_time(1);
        assert_eq!(
            probe.machine.get_status().phase == Phase::Abstaining,
            expected_ms.is_some()
        );
    }
}

#[test]
fn a_leader_never_proposes_in_the_view_in_which_it_started() {
    let mut probe = Probe::new(CommitRule::Wide);
    probe.enter_view(6);
    probe.receive_from_peers(
        6,
        &Message::Status {
            view: 6,
            lock: None,
        },
    );
    probe.finish_startup(0);
    probe.receive_from_peers(
        6,
        &Message::NewView {
            view: 6,
            lock: None,
        },
    );
    probe.advance_time(2_000);
    assert!(probe.has_sent(|message| matches!(message, Message::Blame { view: 6, .. })));
    assert!(!probe.has_sent(|message| matches!(message, Message::Proposal { .. })));
}
