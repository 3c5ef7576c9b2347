//! Rules C5 and C7, and the lock rule of C1.

use vatrena_consensus::{Action, Blame, Input, Message, Phase, StateSource};
use vatrena_types::BlockHeader;

use crate::subject::{Subject, build_rival};

/// Returns a subject that is locked on round 1 of view 1, with the blocks of rounds 0 and 1.
fn lock_second_block() -> (Subject, BlockHeader, BlockHeader) {
    let mut subject = Subject::start_in_view_one();
    let first = subject.build_block(None, 1, 0);
    let second = subject.build_block(Some(&first), 1, 1);
    subject.receive_proposal(&first);
    subject.receive_proposal(&second);
    subject.receive_lock(&second);
    subject.actions.clear();
    (subject, first, second)
}

fn is_view_active(subject: &Subject) -> bool {
    subject.machine.get_status().is_view_active
}

#[test]
fn only_a_quorum_of_blames_ends_a_view() {
    let mut subject = Subject::start_in_view_one();
    let leader = subject.machine.get_status().leader;
    for peer in subject
        .list_peers()
        .into_iter()
        .filter(|peer| *peer != leader)
        .take(4)
    {
        assert_eq!(subject.machine.get_status().view, 1);
        let message = Message::Blame {
            view: 9,
            signature: subject.sign_statement(peer, &Blame { view: 9 }),
        };
        subject.apply_input(Input::Message {
            peer,
            message: message.clone(),
        });
        subject.apply_input(Input::Message { peer, message });
    }
    assert_eq!(subject.machine.get_status().view, 10);
}

#[test]
fn activation_needs_two_delta_and_a_quorum_of_statuses() {
    for (peer_status_count, expected_delay_ms) in [(2, None), (3, Some(102))] {
        let mut subject = Subject::start_in_view_one();
        subject.enter_view(2);
        subject.receive_from_peers(
            6,
            &Message::Status {
                view: 1,
                lock: None,
            },
        );
        subject.receive_from_peers(
            peer_status_count,
            &Message::Status {
                view: 2,
                lock: None,
            },
        );
        assert_eq!(subject.measure_delay(is_view_active), expected_delay_ms);
    }
}

#[test]
fn the_status_is_sent_only_after_the_sync() {
    let (mut subject, _, locked) = lock_second_block();
    subject.completes_syncs = false;
    subject.enter_view(2);
    let lock = subject.certify_block(&locked);
    let status = Message::Status {
        view: 2,
        lock: Some(lock),
    };
    assert!(!subject.has_sent(|message| *message == status));
    subject.completes_syncs = true;
    subject.complete_operations();
    assert!(subject.has_sent(|message| *message == status));
}

#[test]
fn a_view_that_ends_during_the_sync_gets_no_commit_vote() {
    let (mut subject, _, locked) = lock_second_block();
    let block = subject.build_block(Some(&locked), 1, 2);
    subject.receive_proposal(&block);
    subject.completes_syncs = false;
    subject.receive_lock(&block);
    subject.enter_view(2);
    subject.completes_syncs = true;
    subject.receive_from_peers(
        6,
        &Message::Status {
            view: 2,
            lock: None,
        },
    );
    assert_eq!(
        subject.measure_delay(|subject| subject.has_commit_voted(&block)),
        None
    );
    assert!(is_view_active(&subject));
}

#[test]
fn an_earlier_certificate_raises_the_lock_only_before_activation() {
    let (mut subject, _, locked) = lock_second_block();
    let third = subject.build_block(Some(&locked), 1, 2);
    subject.enter_view(2);
    subject.receive_lock(&third);
    subject.activate_view(2);
    subject.receive_lock(&subject.build_block(Some(&third), 1, 3));
    assert_eq!(subject.machine.get_status().lock, Some(third.get_ref()));
}

#[test]
fn round_zero_must_extend_a_certificate_that_ranks_at_least_as_high_as_the_lock() {
    for (parent_round, is_accepted) in [(0, false), (1, true), (2, true)] {
        let (mut subject, first, second) = lock_second_block();
        let third = subject.build_block(Some(&second), 1, 2);
        subject.receive_proposal(&third);
        subject.activate_view(2);
        let parent = [&first, &second, &third][parent_round];
        let block = subject.build_block(Some(parent), 2, 0);
        subject.receive_proposal(&block);
        subject.receive_from_leader(Message::ParentCertificate(subject.certify_block(parent)));
        assert_eq!(subject.has_echoed(&block), is_accepted);
        assert_eq!(
            subject.machine.get_status().lock,
            Some(parent.get_ref().max(second.get_ref()))
        );
    }
}

#[test]
fn round_zero_cannot_restart_from_the_genesis_block_or_an_uncertified_parent() {
    for extends_genesis in [true, false] {
        let (mut subject, _, locked) = lock_second_block();
        let uncertified = subject.build_block(Some(&locked), 1, 2);
        subject.receive_proposal(&uncertified);
        subject.activate_view(2);
        let block = subject.build_block((!extends_genesis).then_some(&uncertified), 2, 0);
        subject.receive_proposal(&block);
        assert!(!subject.has_echoed(&block));
    }
}

#[test]
fn a_new_leader_extends_the_highest_reported_lock() {
    let (mut subject, _, locked) = lock_second_block();
    let higher = subject.build_block(Some(&locked), 1, 2);
    subject.receive_proposal(&higher);
    subject.activate_view(6);
    subject.receive_from_peers(
        1,
        &Message::NewView {
            view: 6,
            lock: Some(subject.certify_block(&higher)),
        },
    );
    let has_proposed = |subject: &Subject| {
        subject.has_sent(|message| matches!(message, Message::Proposal { header, .. } if header.parent == higher.get_hash()))
    };
    // Five live peers have not reported, so it waits for three hop allowances.
    assert_eq!(subject.measure_delay(has_proposed), Some(60));
}

#[test]
fn round_zero_is_followed_by_the_header_of_its_locked_parent() {
    let (mut subject, _, locked) = lock_second_block();
    subject.activate_view(6);
    subject.advance_time(100);
    let mut messages = subject.actions.iter().filter_map(|action| match action {
        Action::Send { message, .. } => Some(message),
        _ => None,
    });
    assert!(messages.any(|message| matches!(message, Message::Proposal { .. })));
    assert!(
        messages.any(|message| matches!(message, Message::Header(header) if *header == locked)),
        "the parent's header does not follow the proposal"
    );
}

#[test]
fn a_restarted_validator_keeps_its_view_and_lock_and_abstains_for_two_windows() {
    let (mut subject, _, locked) = lock_second_block();
    let pending = subject.build_block(Some(&locked), 1, 2);
    subject.receive_proposal(&pending);
    subject.restart_machine();
    subject.receive_from_peers(
        3,
        &Message::Status {
            view: 1,
            lock: None,
        },
    );
    subject.finish_startup(1);
    let status = subject.machine.get_status();
    assert_eq!(
        (status.view, status.lock, status.phase),
        (1, Some(locked.get_ref()), Phase::Abstaining)
    );
    assert!(status.is_view_active);

    let mut parent = locked;
    for round in 2..=66 {
        let block = build_rival(&subject.build_block(Some(&parent), 1, round));
        subject.receive_proposal(&block);
        subject.receive_echoes(6, &block);
        assert_eq!(
            (subject.has_echoed(&block), subject.has_fast_voted(&block)),
            (round == 66, round == 66)
        );
        subject.receive_commit_certificate(&block);
        parent = block;
    }
}

#[test]
fn startup_waits_for_enough_fresh_answers() {
    // (nonce, answer count, the responders' phase, the time at which start-up has finished)
    let cases = [
        (0, 6, StateSource::Stored, Some(102)),
        (0, 4, StateSource::Current, Some(102)),
        (0, 3, StateSource::Current, Some(5_102)),
        (0, 5, StateSource::Stored, Some(5_102)),
        (0, 2, StateSource::Current, None),
        (7, 6, StateSource::Current, None),
    ];
    for (nonce, answer_count, source, expected_ms) in cases {
        let mut subject = Subject::new();
        subject.connect_peers();
        subject.receive_from_peers(answer_count, &Message::StateEnd { nonce, source });
        subject.advance_time(expected_ms.unwrap_or(20_000) - 1);
        assert_eq!(subject.machine.get_status().phase, Phase::Starting);
        assert!(!subject.has_sent(|message| matches!(message, Message::Blame { .. })));
        subject.advance_time(1);
        assert_eq!(
            subject.machine.get_status().phase == Phase::Abstaining,
            expected_ms.is_some()
        );
    }
}

#[test]
fn a_leader_never_proposes_in_the_view_in_which_it_started() {
    let mut subject = Subject::new();
    subject.enter_view(6);
    subject.receive_from_peers(
        6,
        &Message::Status {
            view: 6,
            lock: None,
        },
    );
    subject.finish_startup(0);
    subject.receive_from_peers(
        6,
        &Message::NewView {
            view: 6,
            lock: None,
        },
    );
    subject.advance_time(2_000);
    assert!(subject.has_sent(|message| matches!(message, Message::Blame { .. })));
    assert!(!subject.has_sent(|message| matches!(message, Message::Proposal { .. })));
}

#[test]
fn a_series_of_rising_locks_postpones_activation_by_one_sync_only() {
    let (mut subject, _, mut block) = lock_second_block();
    subject.enter_view(2);
    let (view, lock) = (2, None);
    subject.receive_from_peers(6, &Message::Status { view, lock });
    subject.advance_time(100);
    subject.completes_syncs = false;
    let mut raise_lock = |subject: &mut Subject| {
        block = subject.build_block(Some(&block), 1, block.round + 1);
        subject.receive_lock(&block);
    };
    raise_lock(&mut subject);
    subject.advance_time(5);
    assert!(!is_view_active(&subject));
    assert!(subject.has_sent(|message| matches!(message, Message::NewView { .. })));
    let reported_lock = subject.machine.get_status().lock;
    let token = subject.pending_sync.take().unwrap();
    raise_lock(&mut subject);
    subject.apply_input(Input::Synced(token));
    assert!(is_view_active(&subject));
    assert_eq!(subject.machine.get_status().lock, reported_lock);
}

#[test]
fn a_current_signature_shown_to_a_lagging_validator_does_not_prolong_its_abstention() {
    let mut subject = Subject::start_in_view_one();
    let round = 100_000;
    let current = subject.build_block(None, 1, round);
    subject.receive_echoes(1, &current);
    assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
    subject.receive_proposal(&current);
    subject.receive_lock(&current);
    assert_eq!(subject.machine.get_status().phase, Phase::Voting);
}

#[test]
fn abstention_covers_a_far_signature_that_arrived_during_an_earlier_abstention() {
    let mut subject = Subject::start_in_view_one();
    let [near, far] = [100_000, 100_500].map(|round| subject.build_block(None, 1, round));
    subject.receive_echoes(1, &near);
    subject.receive_echoes(1, &far);
    subject.receive_lock(&near);
    assert_eq!(subject.machine.get_status().phase, Phase::Abstaining);
    subject.receive_lock(&far);
    assert_eq!(subject.machine.get_status().phase, Phase::Voting);
}
