//! Rule C6: Byzantine validators can neither postpone a blame nor obtain one for an honest leader.

use std::sync::Arc;

use vatrena_consensus::{Action, Attestation, Complaint, Event, Input, Message, Poll, StateSource};
use vatrena_types::{BatchId, Digest, ValidatorIndex};

use crate::{subject::Subject, voting::propose_first_block};

fn list_blamed_views(subject: &Subject) -> Vec<u64> {
    let views = subject.actions.iter().filter_map(|action| match action {
        Action::Send {
            message: Message::Blame { view, .. },
            ..
        } => Some(*view),
        _ => None,
    });
    views.collect()
}

#[test]
fn an_echo_beyond_the_window_starts_the_commit_timer() {
    let (mut subject, mut parent) = propose_first_block();
    subject.receive_commit_certificate(&parent);
    // A peer has accepted this block, and so does not complain about the batches in it.
    let round = 1 + subject.network.genesis.parameters.window_rounds;
    subject.receive_echoes(1, &subject.build_block(Some(&parent), 1, round));
    for round in 1..=3 {
        subject.advance_time(200);
        parent = subject.build_block(Some(&parent), 1, round);
        subject.receive_proposal(&parent);
        subject.receive_commit_certificate(&parent);
    }
    assert_eq!(list_blamed_views(&subject).len(), 1);
}

#[test]
fn repeated_recoveries_do_not_postpone_a_blame() {
    let (mut subject, _) = propose_first_block();
    for nonce in 1..=4 {
        subject.apply_input(Input::InputInterrupted);
        let source = StateSource::Current;
        subject.receive_from_peers(6, &Message::StateEnd { nonce, source });
        subject.advance_time(150);
    }
    let is_finish = |action: &&Action| matches!(action, Action::Report(Event::RecoveryFinished));
    assert_eq!(subject.actions.iter().filter(is_finish).count(), 4);
    assert_eq!(list_blamed_views(&subject).len(), 1);
}

#[test]
fn late_answers_to_an_expired_poll_do_not_displace_a_complaint() {
    let mut subject = Subject::start_in_view_one();
    subject.activate_view(6);
    subject.advance_time(200);
    let peers = subject.list_peers();
    let announce_early = |subject: &mut Subject, lane, height| {
        let digest = Digest::ZERO;
        let batch = BatchId {
            lane,
            height,
            digest,
        };
        let message = Message::AnnounceEarly(batch);
        subject.apply_input(Input::Message {
            peer: lane,
            message,
        });
        batch
    };
    let tip = announce_early(&mut subject, peers[0], 2);
    let old_poll = subject.actions.iter().find_map(|action| match action {
        Action::Send {
            message: Message::Poll { poll, .. },
            ..
        } => Some(poll.clone()),
        _ => None,
    });
    subject.advance_time(9_500);
    let attestation = Attestation::attest_all(&old_poll.unwrap());
    for &peer in &peers[..4] {
        let message = Message::Attest {
            attestation: attestation.clone(),
            signature: subject.sign_statement(peer, &attestation),
        };
        subject.apply_input(Input::Message { peer, message });
    }
    // The complaint arrives during a poll, whose conclusion looks at the late answers.
    announce_early(&mut subject, peers[1], 1);
    let poll = Poll {
        timestamp_ms: subject.get_time().wall_ms,
        candidates: vec![BatchId { height: 1, ..tip }],
    };
    let certificate = subject
        .network
        .certify_statement(Attestation::attest_all(&poll));
    subject.receive_from_peers(
        6,
        &Message::Complaint(Arc::new(Complaint { poll, certificate })),
    );
    subject.advance_time(200);
    assert!(subject.has_sent(|message| {
        matches!(message, Message::Proposal { header, .. } if header.lanes[usize::from(tip.lane)].height == 1)
    }));
}

fn build_complaint(subject: &Subject, lane: ValidatorIndex) -> Arc<Complaint> {
    let (height, digest) = (1, Digest::ZERO);
    let poll = Poll {
        timestamp_ms: subject.get_time().wall_ms,
        candidates: vec![BatchId {
            lane,
            height,
            digest,
        }],
    };
    let certificate = subject
        .network
        .certify_statement(Attestation::attest_all(&poll));
    Arc::new(Complaint { poll, certificate })
}

fn receive_complaints(subject: &mut Subject) {
    for peer in subject.list_peers() {
        let message = Message::Complaint(build_complaint(subject, peer));
        subject.apply_input(Input::Message { peer, message });
    }
}

fn count_sent(subject: &Subject, predicate: fn(&Message) -> bool) -> usize {
    let is_match =
        |action: &&Action| matches!(action, Action::Send { message, .. } if predicate(message));
    subject.actions.iter().filter(is_match).count()
}

#[test]
fn complaints_reach_the_leader_as_two_notices_and_in_full_only_on_request() {
    let mut subject = Subject::start_in_view_one();
    receive_complaints(&mut subject);
    subject.advance_time(50);
    let is_complaint = |message: &Message| matches!(message, Message::Complaint(_));
    assert_eq!(
        count_sent(&subject, |message| matches!(
            message,
            Message::ComplaintNotice(_)
        )),
        2
    );
    assert_eq!(count_sent(&subject, is_complaint), 0);
    subject.receive_from_leader(Message::ComplaintRequest(vec![subject.list_peers()[2]]));
    assert_eq!(count_sent(&subject, is_complaint), 1);
}

#[test]
fn a_stalled_leader_requests_only_the_complaints_that_it_does_not_find_in_its_sockets() {
    for (has_originals, expected_count) in [(true, 0), (false, 6)] {
        let mut subject = Subject::start_in_view_one();
        subject.activate_view(6);
        subject.passes_barriers = false;
        let get_tip = |lane| build_complaint(&subject, lane).poll.candidates[0];
        let notice =
            Message::ComplaintNotice(subject.list_peers().into_iter().map(get_tip).collect());
        subject.receive_from_peers(6, &notice);
        if has_originals {
            receive_complaints(&mut subject);
        }
        subject.passes_barriers = true;
        subject.complete_operations();
        let is_request = |message: &Message| matches!(message, Message::ComplaintRequest(_));
        assert_eq!(count_sent(&subject, is_request), expected_count);
    }
}

#[test]
fn only_a_valid_complaint_that_is_ignored_ends_in_a_blame() {
    for is_valid in [true, false] {
        let (mut subject, block) = propose_first_block();
        subject.receive_commit_certificate(&block);
        let peer = subject.list_peers()[2];
        let mut complaint = Arc::unwrap_or_clone(build_complaint(&subject, peer));
        complaint.certificate.signatures[0].1.0[0] ^= u8::from(!is_valid);
        let message = Message::Complaint(Arc::new(complaint));
        subject.apply_input(Input::Message { peer, message });
        subject.advance_time(800);
        assert_eq!(list_blamed_views(&subject).len(), usize::from(is_valid));
    }
}

/// A holder that restarts can have a smaller window than the one in which it acknowledged the tip.
#[test]
fn an_owner_polls_lower_batches_while_no_quorum_attests_its_announced_tip() {
    let mut subject = Subject::start_in_view_one();
    let lane = subject.index;
    let create_id = |height| BatchId {
        lane,
        height,
        digest: Digest::ZERO,
    };
    for height in 1..=8 {
        subject.apply_input(Input::Held(create_id(height)));
    }
    subject.receive_from_peers(6, &Message::Acknowledge(create_id(8)));
    subject.advance_time(700);
    let polled_heights = subject.actions.iter().filter_map(|action| match action {
        Action::Send {
            message: Message::OwnerPoll(poll),
            ..
        } => Some(poll.candidates[0].height),
        _ => None,
    });
    assert_eq!(Vec::from_iter(polled_heights.take(5)), [8, 4, 2, 1, 8]);
}

/// After a long stall, old messages keep the other peers live while the closure of the leader's connection is read.
#[test]
fn leader_that_disconnects_during_a_recovery_is_blamed_only_if_it_does_not_return() {
    for returns in [true, false] {
        let (mut subject, block) = propose_first_block();
        subject.receive_lock(&block);
        subject.receive_commit_certificate(&block);
        subject.advance_time(200);
        let leader = subject.machine.get_status().leader;
        subject.skip_time(3_000);
        subject.receive_echoes(6, &block);
        subject.apply_input(Input::Disconnected(leader));
        subject.advance_time(10);
        subject.connect_peers();
        let answer = Message::StateEnd {
            nonce: 1,
            source: StateSource::Current,
        };
        subject.receive_from_peers(6, &answer);
        if !returns {
            subject.apply_input(Input::Disconnected(leader));
            subject.silent_peer = Some(leader);
        }
        subject.advance_time(250);
        assert!(!subject.machine.get_status().is_recovering);
        assert_eq!(list_blamed_views(&subject).is_empty(), returns);
    }
}
