//! Rules S1 to S4: a stalled thread costs time, never safety.

use vatrena_consensus::{Action, Input, Message, StateSource};

use crate::{
    subject::{Subject, build_rival},
    voting::{prepare_wide_block, propose_first_block},
};

fn pass_barriers(subject: &mut Subject) {
    subject.passes_barriers = true;
    subject.complete_operations();
}

fn find_lock_recipients(subject: &Subject) -> Option<usize> {
    subject.actions.iter().find_map(|action| match action {
        Action::Send {
            recipients,
            message: Message::Lock(_),
            ..
        } => Some(recipients.len()),
        _ => None,
    })
}

#[test]
fn a_vote_waits_for_a_barrier_after_its_deadline() {
    for has_rival in [false, true] {
        let (mut subject, block) = propose_first_block();
        subject.passes_barriers = false;
        subject.advance_time(200);
        assert!(!subject.has_voted(&block));
        if has_rival {
            subject.receive_echoes(1, &build_rival(&block));
        }
        pass_barriers(&mut subject);
        assert_eq!(subject.has_voted(&block), !has_rival);
    }
}

#[test]
fn the_lock_is_written_to_the_peers_before_the_commit_vote() {
    for view_ends in [false, true] {
        let (mut subject, block) = propose_first_block();
        subject.passes_barriers = false;
        subject.receive_lock(&block);
        // The leader sent the lock, and so does not need it.
        assert_eq!(find_lock_recipients(&subject), Some(5));
        assert!(!subject.has_commit_voted(&block));
        if view_ends {
            subject.enter_view(2);
        }
        pass_barriers(&mut subject);
        assert_eq!(subject.has_commit_voted(&block), !view_ends);
    }
}

#[test]
fn a_peer_with_a_fast_lock_on_the_rival_still_gets_the_ordinary_lock() {
    let (mut subject, block) = prepare_wide_block();
    subject.receive_proposal(&block);
    let rival_lock = Message::Lock(subject.fast_certify_block(&build_rival(&block)));
    subject.receive_from_peers(6, &rival_lock);
    subject.actions.clear();
    subject.receive_lock(&block);
    assert_eq!(subject.machine.get_status().lock, Some(block.get_ref()));
    assert_eq!(find_lock_recipients(&subject), Some(5));
    subject.receive_from_peers(6, &rival_lock);
    assert_eq!(subject.machine.get_status().lock, Some(block.get_ref()));
}

#[test]
fn a_fast_lock_whose_rival_was_echoed_is_neither_committed_nor_extended() {
    let (mut subject, block) = prepare_wide_block();
    subject.passes_barriers = false;
    subject.receive_from_leader(Message::Lock(subject.fast_certify_block(&block)));
    subject.receive_from_leader(Message::Header(block.clone()));
    let child = subject.build_block(Some(&block), 1, 2);
    subject.receive_proposal(&child);
    subject.receive_echoes(1, &build_rival(&block));
    pass_barriers(&mut subject);
    subject.advance_time(200);
    assert!(!subject.has_commit_voted(&block));
    assert!(!subject.has_fast_voted(&child) && !subject.has_voted(&child));
}

#[test]
fn a_second_fast_vote_waits_for_the_barrier_after_the_first() {
    let (mut subject, first) = prepare_wide_block();
    let second = subject.build_block(Some(&first), 1, 2);
    subject.passes_barriers = false;
    subject.receive_proposal(&first);
    subject.receive_proposal(&second);
    assert!(subject.has_fast_voted(&first) && !subject.has_fast_voted(&second));
    pass_barriers(&mut subject);
    assert!(subject.has_fast_voted(&second));
}

#[test]
fn the_ancestors_of_a_confirmed_lock_get_commit_votes_too() {
    let (mut subject, parent) = propose_first_block();
    let child = subject.build_block(Some(&parent), 1, 1);
    subject.receive_proposal(&child);
    subject.receive_lock(&child);
    assert!(subject.has_commit_voted(&parent) && subject.has_commit_voted(&child));
}

#[test]
fn a_commit_certificate_that_overtakes_the_own_commit_vote_releases_it() {
    let (mut subject, block) = propose_first_block();
    subject.receive_commit_certificate(&block);
    assert!(subject.has_commit_voted(&block));
}

#[test]
fn a_view_is_activated_only_after_the_locks_that_arrived_during_a_stall() {
    let (mut subject, block) = propose_first_block();
    subject.enter_view(2);
    subject.receive_from_peers(
        6,
        &Message::Status {
            view: 2,
            lock: None,
        },
    );
    subject.passes_barriers = false;
    subject.skip_time(300);
    subject.apply_input(Input::Tick);
    subject.receive_lock(&block);
    pass_barriers(&mut subject);
    let status = subject.machine.get_status();
    assert_eq!(
        (status.is_view_active, status.lock),
        (true, Some(block.get_ref()))
    );
}

#[test]
fn after_a_long_stall_nothing_is_signed_until_the_peers_have_answered() {
    let (mut subject, block) = propose_first_block();
    subject.skip_time(1_000);
    subject.receive_lock(&block);
    let answer = Message::StateEnd {
        nonce: 1,
        source: StateSource::Current,
    };
    assert!(subject.has_sent(|message| *message == Message::StateRequest { nonce: 1 }));
    subject.receive_from_peers(5, &answer);
    assert_eq!(
        subject.measure_delay(|subject| subject.has_commit_voted(&block)),
        None
    );
    subject.receive_from_peers(6, &answer);
    assert_eq!(
        subject.measure_delay(|subject| subject.has_commit_voted(&block)),
        Some(102)
    );
}

#[test]
fn a_state_request_is_answered_after_a_barrier() {
    let (mut subject, _) = propose_first_block();
    let has_answered =
        |subject: &Subject| subject.has_sent(|message| matches!(message, Message::StateEnd { .. }));
    subject.passes_barriers = false;
    subject.receive_from_peers(1, &Message::StateRequest { nonce: 9 });
    assert!(!has_answered(&subject));
    pass_barriers(&mut subject);
    assert!(has_answered(&subject));
}

#[test]
fn an_unsolicited_header_is_not_hashed() {
    let (mut subject, block) = propose_first_block();
    let status = subject.machine.get_status();
    let peer = (subject.list_peers().into_iter()).find(|&peer| peer != status.leader);
    let (header, signature) = (build_rival(&block), subject.sign_proposal(&block).signature);
    for message in [
        Message::Header(header.clone()),
        Message::Proposal {
            header: header.clone(),
            signature,
        },
    ] {
        let peer = peer.unwrap();
        subject.apply_input(Input::Message { peer, message });
    }
    assert!(!header.is_hashed());
}

#[test]
fn a_short_stall_does_not_shorten_the_recovery_from_a_longer_one() {
    let (mut subject, block) = propose_first_block();
    subject.skip_time(700);
    subject.apply_input(Input::Tick);
    subject.skip_time(70);
    subject.apply_input(Input::InputInterrupted);
    subject.receive_lock(&block);
    let (nonce, source) = (1, StateSource::Current);
    subject.receive_from_peers(3, &Message::StateEnd { nonce, source });
    subject.advance_time(2_000);
    assert!(!subject.has_commit_voted(&block));
    subject.advance_time(2_000);
    assert!(subject.has_commit_voted(&block));
}

#[test]
fn open_connections_get_the_startup_timeout_to_drain_after_a_very_long_stall() {
    let (mut subject, block) = propose_first_block();
    subject.skip_time(3 * subject.config.long_stall.as_millis() as u64);
    subject.receive_lock(&block);
    let (nonce, source) = (1, StateSource::Current);
    subject.receive_from_peers(5, &Message::StateEnd { nonce, source });
    subject.advance_time(subject.config.parameters.startup_timeout_ms);
    assert!(!subject.has_commit_voted(&block));
    subject.advance_time(200);
    assert!(subject.has_commit_voted(&block));
}
