//! Rules C0 to C4, and A3.

use std::sync::Arc;

use vatrena_consensus::{
    Action, Attestation, Event, Input, Message, Poll, SignedAttestation, Violation,
};
use vatrena_types::{BatchId, BlockHeader, CommitRule, Digest, Signature, VoteSetting};

use crate::probe::{Probe, build_rival, edit_block};

const BATCH: BatchId = BatchId {
    lane: 2,
    height: 3,
    digest: Digest([9; 32]),
};

/// Returns a probe that has received round 0 of view 1, and that block.
fn propose_first_block(commit_rule: CommitRule) -> (Probe, BlockHeader) {
    let mut probe = Probe::start_in_view_one(commit_rule);
    let block = probe.build_block(None, 1, 0);
    probe.receive_proposal(&block);
    (probe, block)
}

/// Proposes a round 0 that orders `BATCH`.
fn propose_batch(probe: &mut Probe) -> BlockHeader {
    let block = edit_block(&probe.build_block(None, 1, 0), |fields| {
        fields.lanes[2] = fields.lanes[2].advance_tip(&BATCH).unwrap();
    });
    probe.receive_proposal(&block);
    block
}

/// Sends an availability certificate for `BATCH` after applying `edit` to its q attestations.
fn send_availability(
    probe: &mut Probe,
    age_ms: u64,
    edit: impl FnOnce(&mut Vec<SignedAttestation>),
) {
    let poll = Poll {
        timestamp_ms: probe.get_time().wall_ms - age_ms,
        candidates: vec![BATCH],
    };
    let statement = Attestation::attest_all(&poll);
    let mut attestations = (0..4)
        .map(|signer| SignedAttestation {
            signer,
            held: statement.held.clone(),
            signature: probe.sign_statement(signer, &statement),
        })
        .collect();
    edit(&mut attestations);
    probe.receive_from_leader(Message::CertifiedPoll(poll));
    probe.receive_from_leader(Message::Availability {
        poll: statement.poll,
        attestations,
    });
}

#[test]
fn a_vote_needs_the_echo_threshold_or_the_wait() {
    let cases = [
        (CommitRule::Wide, 4, 102),
        (CommitRule::Wide, 5, 0),
        (CommitRule::Narrow, 5, 51),
        (CommitRule::Narrow, 6, 0),
        (CommitRule::Adaptive, 4, 102),
        (CommitRule::AlterBft, 0, 0),
    ];
    for (rule, peer_echo_count, expected_delay_ms) in cases {
        let (mut probe, block) = propose_first_block(rule);
        probe.receive_echoes(peer_echo_count, &block);
        assert_eq!(
            probe.measure_delay(|probe| probe.has_voted(&block)),
            Some(expected_delay_ms),
            "{rule:?}"
        );
    }
}

#[test]
fn the_parent_selects_the_setting_of_its_child() {
    let mut probe = Probe::start_in_view_one(CommitRule::Adaptive);
    let parent = edit_block(&probe.build_block(None, 1, 0), |fields| {
        fields.child_setting = VoteSetting::Narrow
    });
    probe.receive_proposal(&parent);
    assert_eq!(
        probe.measure_delay(|probe| probe.has_voted(&parent)),
        Some(102)
    );
    let child = probe.build_block(Some(&parent), 1, 1);
    probe.receive_proposal(&child);
    probe.receive_echoes(5, &child);
    assert_eq!(
        probe.measure_delay(|probe| probe.has_voted(&child)),
        Some(51)
    );
}

#[test]
fn votes_are_cast_in_round_order() {
    let (mut probe, parent) = propose_first_block(CommitRule::Wide);
    let child = probe.build_block(Some(&parent), 1, 1);
    probe.receive_proposal(&child);
    probe.receive_echoes(6, &child);
    assert!(probe.has_echoed(&child) && !probe.has_voted(&child));
    probe.receive_quorum_certificate(&parent);
    assert!(probe.has_voted(&child));
}

#[test]
fn the_wait_starts_at_the_flush_and_restarts_after_a_stall() {
    let mut probe = Probe::start_in_view_one(CommitRule::Narrow);
    probe.completes_flushes = false;
    let block = probe.build_block(None, 1, 0);
    probe.receive_proposal(&block);
    probe.advance_time(80);
    probe.completes_flushes = true;
    probe.complete_operations();
    probe.advance_time(50);
    probe.apply_input(Input::Stalled);
    assert_eq!(
        probe.measure_delay(|probe| probe.has_voted(&block)),
        Some(51)
    );
}

#[test]
fn the_child_of_a_block_whose_rival_is_certified_gets_no_vote() {
    let (mut probe, parent) = propose_first_block(CommitRule::Wide);
    let child = probe.build_block(Some(&parent), 1, 1);
    probe.receive_proposal(&child);
    probe.receive_quorum_certificate(&build_rival(&parent));
    probe.receive_echoes(6, &child);
    assert!(probe.has_echoed(&child) && !probe.has_voted(&child));
}

#[test]
fn echoes_are_sent_again_on_a_new_connection() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    probe.actions.clear();
    probe.apply_input(Input::Connected(probe.list_peers()[0]));
    assert!(probe.has_echoed(&block));
}

#[test]
fn a_rival_echo_that_is_handled_before_the_tick_prevents_the_vote() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    probe.skip_time(120);
    probe.receive_echoes(2, &block);
    probe.receive_echoes(1, &build_rival(&block));
    probe.receive_echoes(6, &block);
    probe.receive_quorum_certificate(&block);
    probe.advance_time(200);
    assert!(!probe.has_voted(&block) && !probe.has_commit_voted(&block));
    assert!(probe.has_sent(|message| matches!(message, Message::Blame { view: 1, .. })));
    let evidence = probe.actions.iter().find_map(|action| match action {
        Action::Equivocation(evidence) => Some(evidence),
        _ => None,
    });
    let committee = &probe.network.committee;
    assert_eq!(
        evidence.unwrap().verify_evidence(committee),
        Ok(committee.get_leader(1))
    );
}

#[test]
fn evidence_about_a_later_view_changes_nothing() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    let future = probe.build_block(None, 2, 0);
    probe.receive_echoes(1, &future);
    probe.receive_echoes(1, &build_rival(&future));
    probe.receive_echoes(5, &block);
    assert!(probe.has_voted(&block));
}

#[test]
fn a_signature_too_far_ahead_to_record_makes_the_validator_abstain() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    probe.receive_echoes(1, &probe.build_block(None, 1, 5_000));
    let parent = probe.build_block(Some(&block), 1, 4_999);
    probe.receive_quorum_certificate(&parent);
    probe.receive_from_leader(Message::Header(parent.clone()));
    let rival = probe.build_block(Some(&parent), 1, 5_000);
    probe.receive_proposal(&rival);
    assert_eq!(
        probe.measure_delay(|probe| probe.has_echoed(&rival) || probe.has_voted(&rival)),
        None
    );
}

#[test]
fn no_vote_is_cast_on_a_timer_without_a_timely_quorum() {
    let (mut probe, block) = propose_first_block(CommitRule::Narrow);
    for peer in probe.list_peers().into_iter().take(4) {
        probe.apply_input(Input::LinkMeasured {
            peer,
            round_trip: Some(std::time::Duration::from_millis(101)),
        });
    }
    assert_eq!(probe.measure_delay(|probe| probe.has_voted(&block)), None);
    probe.connect_peers();
    assert_eq!(
        probe.measure_delay(|probe| probe.has_voted(&block)),
        Some(51)
    );
}

#[test]
fn neither_vote_precedes_its_sync() {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let block = probe.build_block(None, 1, 0);
    probe.completes_syncs = false;
    probe.receive_proposal(&block);
    probe.receive_echoes(6, &block);
    assert!(probe.has_echoed(&block) && !probe.has_voted(&block));
    probe.completes_syncs = true;
    probe.complete_operations();
    assert!(probe.has_voted(&block));

    probe.completes_syncs = false;
    probe.receive_quorum_certificate(&block);
    assert!(!probe.has_commit_voted(&block));
    probe.completes_syncs = true;
    probe.complete_operations();
    assert!(probe.has_commit_voted(&block));
}

#[test]
fn the_alter_bft_rule_commit_votes_after_two_delta_or_on_all_echoes() {
    for (peer_echo_count, expected_delay_ms) in [(5, 102), (6, 0)] {
        let (mut probe, block) = propose_first_block(CommitRule::AlterBft);
        probe.receive_echoes(peer_echo_count, &block);
        probe.receive_quorum_certificate(&block);
        assert_eq!(
            probe.measure_delay(|probe| probe.has_commit_voted(&block)),
            Some(expected_delay_ms)
        );
    }
}

#[test]
fn proposals_beyond_the_window_wait_for_the_lock() {
    let (mut probe, first) = propose_first_block(CommitRule::Wide);
    let mut tip = first.clone();
    for round in 1..=32 {
        assert!(probe.has_echoed(&tip));
        tip = probe.build_block(Some(&tip), 1, round);
        probe.receive_proposal(&tip);
    }
    assert!(!probe.has_echoed(&tip));
    probe.receive_quorum_certificate(&first);
    assert!(probe.has_echoed(&tip));
}

#[test]
fn a_future_timestamp_is_deferred_and_an_old_one_is_rejected() {
    for (offset_ms, expected_delay_ms) in [
        (1_000, Some(0)),
        (1_040, Some(40)),
        (-1_700, Some(0)),
        (-1_701, None),
    ] {
        let mut probe = Probe::start_in_view_one(CommitRule::Wide);
        let block = edit_block(&probe.build_block(None, 1, 0), |fields| {
            fields.timestamp_ms = fields.timestamp_ms.strict_add_signed(offset_ms);
        });
        probe.receive_proposal(&block);
        assert_eq!(
            probe.measure_delay(|probe| probe.has_echoed(&block)),
            expected_delay_ms
        );
    }
}

#[test]
fn a_block_is_accepted_once_its_tip_is_held_or_certified() {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let block = propose_batch(&mut probe);
    probe.apply_input(Input::Held(BatchId {
        digest: Digest::ZERO,
        ..BATCH
    }));
    assert!(!probe.has_echoed(&block));
    probe.apply_input(Input::Held(BATCH));
    assert!(probe.has_echoed(&block));

    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let block = propose_batch(&mut probe);
    send_availability(&mut probe, 10_000, |_| ());
    assert!(probe.has_echoed(&block));
}

#[test]
fn a_short_repeated_forged_or_expired_availability_certificate_is_refused() {
    type Edit = fn(&mut Vec<SignedAttestation>);
    let cases: [(u64, Edit); 6] = [
        (10_001, |_| ()),
        (0, |attestations| attestations.truncate(3)),
        (0, |attestations| attestations[3] = attestations[0].clone()),
        (0, |attestations| attestations[3].signer = 5),
        (0, |attestations| attestations[3].signer = 60_000),
        (0, |attestations| attestations[3].held.0[0] = 0),
    ];
    for (age_ms, edit) in cases {
        let mut probe = Probe::start_in_view_one(CommitRule::Wide);
        let block = propose_batch(&mut probe);
        send_availability(&mut probe, age_ms, edit);
        assert!(!probe.has_echoed(&block));
    }
}

#[test]
fn only_a_poll_within_the_clock_skew_is_answered() {
    for (offset_ms, is_answered) in [
        (1_000, true),
        (1_001, false),
        (-1_050, true),
        (-1_051, false),
    ] {
        let mut probe = Probe::start_in_view_one(CommitRule::Wide);
        probe.apply_input(Input::Held(BATCH));
        let candidates = vec![BatchId { lane: 1, ..BATCH }, BATCH];
        let poll = Poll {
            timestamp_ms: probe.get_time().wall_ms.strict_add_signed(offset_ms),
            candidates,
        };
        probe.receive_from_leader(Message::Poll { round: 0, poll });
        let has_answer = probe.has_sent(|message| matches!(message, Message::Attest { attestation, .. } if attestation.held.0 == [0b10]));
        assert_eq!(has_answer, is_answered);
    }
}

#[test]
fn an_invalid_certificate_mutes_its_sender() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    let mut certificate = probe.certify_block(&block);
    Arc::make_mut(&mut certificate).signatures[0].1 = Signature([1; 64]);
    probe.receive_from_leader(Message::QuorumCertificate(certificate));
    probe.receive_quorum_certificate(&block);
    let status = probe.machine.get_status();
    assert_eq!(status.lock, None);
    let event = Event::PeerMuted {
        peer: status.leader,
        violation: Violation::Certificate,
    };
    assert!(probe.actions.contains(&Action::Report(event)));
}

#[test]
fn a_flood_of_requests_gets_a_bounded_number_of_answers() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    probe.actions.clear();
    for nonce in 0..2_000 {
        probe.receive_from_peers(1, &Message::HeaderRequest(block.get_hash()));
        probe.receive_from_peers(1, &Message::StateRequest { nonce });
    }
    assert!(
        (32..64).contains(&probe.actions.len()),
        "{} actions",
        probe.actions.len()
    );
}

#[test]
fn a_commit_certificate_finalizes_the_ancestors_in_order_whenever_the_headers_arrive() {
    let mut probe = Probe::start_in_view_one(CommitRule::Wide);
    let parent = probe.build_block(None, 1, 0);
    let child = probe.build_block(Some(&parent), 1, 1);
    probe.receive_commit_certificate(&child);
    for header in [&child, &parent] {
        probe.advance_time(5);
        assert!(probe.has_sent(|message| *message == Message::HeaderRequest(header.get_hash())));
        probe.receive_from_peers(1, &Message::Header(header.clone()));
    }
    let finalized = probe.actions.iter().filter_map(|action| match action {
        Action::Finalized(block) => Some((block.header.height, block.certificate.is_some())),
        _ => None,
    });
    assert_eq!(finalized.collect::<Vec<_>>(), [(1, false), (2, true)]);
}

#[test]
fn a_certificate_of_another_chain_is_reported_and_not_finalized() {
    let (mut probe, block) = propose_first_block(CommitRule::Wide);
    probe.receive_commit_certificate(&block);
    let foreign = probe.build_block(Some(&build_rival(&block)), 1, 1);
    probe.receive_commit_certificate(&foreign);
    probe.receive_from_leader(Message::Header(foreign.clone()));
    assert!(probe.actions.contains(&Action::SafetyViolation {
        finalized: block.get_ref(),
        conflicting: foreign.get_ref()
    }));
    assert_eq!(probe.machine.get_status().finalized_height, 1);
}

#[test]
fn a_leader_cannot_raise_the_echo_rate_above_three_per_block_interval() {
    let (mut probe, mut tip) = propose_first_block(CommitRule::Wide);
    // The burst is 2W = 64 rounds.
    for round in 1..=64 {
        assert!(probe.has_echoed(&tip));
        probe.receive_quorum_certificate(&tip);
        tip = probe.build_block(Some(&tip), 1, round);
        probe.receive_proposal(&tip);
    }
    assert_eq!(probe.measure_delay(|probe| probe.has_echoed(&tip)), Some(9));
}
