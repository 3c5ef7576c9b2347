//! Rule C11: round 0 is proposed and echoed during the wait of a view change.

use vatrena_consensus::Message;
use vatrena_types::BlockHeader;

use crate::{
    subject::{Subject, build_rival},
    voting::propose_first_block,
};

/// The view that the subject leads.
const OWN_VIEW: u64 = 6;

/// Returns a subject that has locked a block of view 1, and has entered `view` with `status_count` peers.
fn enter_view(view: u64, status_count: usize) -> (Subject, BlockHeader) {
    let (mut subject, locked) = propose_first_block();
    subject.receive_lock(&locked);
    subject.enter_view(view);
    subject.receive_from_peers(status_count, &Message::Status { view, lock: None });
    (subject, locked)
}

fn report_votes(subject: &mut Subject, peer_count: usize, header: &BlockHeader) {
    let (view, block) = (OWN_VIEW, Some(header.get_ref()));
    subject.receive_from_peers(peer_count, &Message::HighestVote { view, block });
}

fn has_proposed(subject: &Subject) -> bool {
    subject.has_sent(
        |message| matches!(message, Message::Proposal { header, .. } if header.view == OWN_VIEW),
    )
}

#[test]
fn the_vote_for_an_early_round_zero_waits_for_the_activation_and_for_delta() {
    for (proposal_delay_ms, expected_ms) in [(0, 102), (70, 51)] {
        let (mut subject, locked) = enter_view(2, 3);
        subject.advance_time(proposal_delay_ms);
        let block = subject.build_block(Some(&locked), 2, 0);
        subject.receive_proposal(&block);
        assert!(subject.has_echoed(&block));
        assert_eq!(
            subject.measure_delay(|subject| subject.has_voted(&block)),
            Some(expected_ms)
        );
    }
}

#[test]
fn an_early_echo_needs_the_statuses_of_a_quorum() {
    let (mut subject, locked) = enter_view(2, 2);
    let block = subject.build_block(Some(&locked), 2, 0);
    subject.receive_proposal(&block);
    assert!(!subject.has_echoed(&block));
}

#[test]
fn a_higher_lock_or_a_rival_after_the_early_echo_prevents_the_vote() {
    for has_higher_lock in [true, false] {
        let (mut subject, locked) = enter_view(2, 3);
        let block = subject.build_block(Some(&locked), 2, 0);
        subject.receive_proposal(&block);
        subject.advance_time(100);
        assert!(subject.has_echoed(&block));
        match has_higher_lock {
            true => subject.receive_lock(&subject.build_block(Some(&locked), 1, 1)),
            false => subject.receive_echoes(1, &build_rival(&block)),
        }
        assert_eq!(
            subject.measure_delay(|subject| subject.has_voted(&block)),
            None
        );
    }
}

#[test]
fn the_leader_proposes_early_with_the_reports_of_all_live_peers_or_after_three_hops() {
    for (peer_count, expected_ms) in [(6, Some(0)), (3, Some(60)), (2, None)] {
        let (mut subject, locked) = enter_view(OWN_VIEW, 6);
        report_votes(&mut subject, peer_count, &locked);
        let delay_ms = subject.measure_delay(has_proposed);
        assert_eq!(delay_ms.filter(|delay_ms| *delay_ms < 102), expected_ms);
    }
}

#[test]
fn a_vote_that_could_outrank_the_lock_defers_the_proposal_until_the_activation() {
    for is_rival in [true, false] {
        let (mut subject, locked) = enter_view(OWN_VIEW, 6);
        report_votes(&mut subject, 5, &locked);
        let voted = match is_rival {
            true => build_rival(&locked),
            false => subject.build_block(Some(&locked), 1, 1),
        };
        report_votes(&mut subject, 6, &voted);
        assert_eq!(subject.measure_delay(has_proposed), Some(102 + 60));
    }
}
