//! Rules C0 to C4, and A3.

use std::sync::Arc;

use vatrena_consensus::{
    Action, Attestation, Complaint, Event, Input, Message, Poll, SignedAttestation, SignedFastVote,
    Violation, VoteCertificate, WalRecord,
};
use vatrena_types::{
    BatchId, BlockHeader, CommitVote, Digest, Height, Signature, ValidatorIndex, Vote, VoteSetting,
};

use crate::subject::{Subject, build_rival, edit_block};

const BATCH: BatchId = BatchId {
    lane: ValidatorIndex(2),
    height: 3,
    digest: Digest([9; 32]),
};

/// Returns a subject that has received round 0 of view 1, and that block.
pub fn propose_first_block() -> (Subject, BlockHeader) {
    let mut subject = Subject::start_in_view_one();
    let block = subject.build_block(None, 1, 0);
    subject.receive_proposal(&block);
    (subject, block)
}

/// Proposes a round 0 that orders `BATCH`.
fn propose_batch(subject: &mut Subject) -> BlockHeader {
    let block = edit_block(&subject.build_block(None, 1, 0), |fields| {
        fields.lanes[2] = fields.lanes[2].advance_tip(&BATCH).unwrap();
    });
    subject.receive_proposal(&block);
    block
}

/// Sends an availability certificate for `BATCH` after applying `edit` to its q attestations.
fn send_availability(
    subject: &mut Subject,
    age_ms: u64,
    edit: impl FnOnce(&mut Vec<SignedAttestation>),
) {
    let poll = Poll {
        timestamp_ms: subject.get_time().wall_ms - age_ms,
        candidates: vec![BATCH],
    };
    let statement = Attestation::attest_all(&poll);
    let mut attestations = (0..4)
        .map(|signer| SignedAttestation {
            signer: ValidatorIndex(signer),
            held: statement.held.clone(),
            signature: subject.sign_statement(ValidatorIndex(signer), &statement),
        })
        .collect();
    edit(&mut attestations);
    subject.receive_from_leader(Message::CertifiedPoll(poll));
    subject.receive_from_leader(Message::Availability {
        poll: statement.poll,
        attestations,
    });
}

/// Returns a subject that has confirmed round 0, and an unproposed child in the wide setting.
pub fn prepare_wide_block() -> (Subject, BlockHeader) {
    let (mut subject, parent) = propose_first_block();
    subject.receive_lock(&parent);
    subject.actions.clear();
    let child = subject.build_block(Some(&parent), 1, 1);
    (subject, child)
}

#[test]
fn round_zero_is_narrow_and_the_parent_selects_the_setting_of_its_child() {
    for (setting, is_fast, expected_delay_ms) in [
        (VoteSetting::Narrow, false, 51),
        (VoteSetting::Wide, true, 102),
    ] {
        let mut subject = Subject::start_in_view_one();
        let parent = edit_block(&subject.build_block(None, 1, 0), |fields| {
            fields.child_setting = setting
        });
        subject.receive_proposal(&parent);
        subject.receive_echoes(6, &parent);
        assert_eq!(
            subject.measure_delay(|subject| subject.has_voted(&parent)),
            Some(51)
        );
        assert!(!subject.has_fast_voted(&parent));
        subject.receive_lock(&parent);
        let child = subject.build_block(Some(&parent), 1, 1);
        subject.receive_proposal(&child);
        assert_eq!(subject.has_fast_voted(&child), is_fast);
        assert_eq!(
            subject.measure_delay(|subject| subject.has_voted(&child)),
            Some(expected_delay_ms)
        );
    }
}

#[test]
fn a_fast_certificate_needs_three_quarters_of_the_validators() {
    let (mut subject, block) = prepare_wide_block();
    subject.receive_proposal(&block);
    for peer in subject.list_peers().into_iter().take(5) {
        assert!(!subject.has_commit_voted(&block));
        let message = Message::Echo {
            proposal: subject.sign_proposal(&block),
            finalized_height: Height(0),
            fast_vote: Some(SignedFastVote::sign_block(
                &subject.network.signers[peer],
                block.get_ref(),
                None,
            )),
        };
        subject.apply_input(Input::Message { peer, message });
    }
    assert!(subject.has_commit_voted(&block));
}

#[test]
fn the_wide_child_of_a_narrow_block_gets_no_fast_vote_before_its_parent_is_confirmed() {
    let (mut subject, parent) = propose_first_block();
    let child = subject.build_block(Some(&parent), 1, 1);
    subject.receive_proposal(&child);
    subject.passes_barriers = false;
    subject.receive_lock(&parent);
    assert!(subject.has_echoed(&child) && !subject.has_fast_voted(&child));
    subject.passes_barriers = true;
    subject.complete_operations();
    assert!(subject.has_fast_voted(&child));
}

#[test]
fn the_child_of_a_block_whose_rival_is_certified_gets_no_vote() {
    let (mut subject, parent) = propose_first_block();
    let child = subject.build_block(Some(&parent), 1, 1);
    subject.receive_proposal(&child);
    subject.receive_lock(&build_rival(&parent));
    subject.advance_time(200);
    assert!(subject.has_echoed(&child));
    assert!(!subject.has_voted(&child) && !subject.has_fast_voted(&child));
}

#[test]
fn echoes_are_sent_again_on_a_new_connection() {
    let (mut subject, block) = propose_first_block();
    subject.actions.clear();
    subject.apply_input(Input::Connected(subject.list_peers()[0]));
    assert!(subject.has_echoed(&block));
}

#[test]
fn a_rival_echo_that_is_handled_before_the_barrier_prevents_the_vote() {
    let (mut subject, block) = propose_first_block();
    subject.passes_barriers = false;
    subject.skip_time(120);
    subject.receive_echoes(2, &block);
    subject.receive_echoes(1, &build_rival(&block));
    subject.receive_echoes(6, &block);
    subject.passes_barriers = true;
    subject.receive_lock(&block);
    subject.advance_time(200);
    assert!(!subject.has_voted(&block) && !subject.has_commit_voted(&block));
    assert!(subject.has_sent(|message| matches!(message, Message::Blame { .. })));
    let evidence = subject.actions.iter().find_map(|action| match action {
        Action::Equivocation(evidence) => Some(evidence),
        _ => None,
    });
    let committee = &subject.network.committee;
    assert_eq!(
        evidence.unwrap().verify_evidence(committee),
        Ok(committee.get_leader(1))
    );
}

#[test]
fn evidence_about_a_later_view_changes_nothing() {
    let (mut subject, block) = propose_first_block();
    let future = subject.build_block(None, 2, 0);
    subject.receive_echoes(1, &future);
    subject.receive_echoes(1, &build_rival(&future));
    subject.advance_time(51);
    assert!(subject.has_voted(&block));
}

#[test]
fn a_signature_too_far_ahead_to_record_makes_the_validator_abstain() {
    let (mut subject, block) = propose_first_block();
    subject.receive_echoes(1, &subject.build_block(None, 1, 5_000));
    let parent = subject.build_block(Some(&block), 1, 4_999);
    subject.receive_lock(&parent);
    subject.receive_from_leader(Message::Header(parent.clone()));
    let rival = subject.build_block(Some(&parent), 1, 5_000);
    subject.receive_proposal(&rival);
    assert_eq!(
        subject.measure_delay(|subject| subject.has_echoed(&rival) || subject.has_voted(&rival)),
        None
    );
}

#[test]
fn no_vote_or_blame_is_cast_on_a_timer_after_a_long_time_without_a_timely_quorum() {
    let (mut subject, first) = propose_first_block();
    for peer in subject.list_peers().into_iter().take(4) {
        subject.apply_input(Input::LinkMeasured {
            peer,
            round_trip: Some(std::time::Duration::from_millis(101)),
        });
    }
    subject.advance_time(750);
    assert!(subject.has_voted(&first));
    let block = subject.build_block(Some(&first), 1, 1);
    subject.receive_proposal(&block);
    subject.advance_time(800);
    assert!(!subject.has_voted(&block));
    subject.connect_peers();
    assert!(subject.has_voted(&block));
    assert!(!subject.has_sent(|message| matches!(message, Message::Blame { .. })));
}

#[test]
fn neither_vote_precedes_its_sync() {
    let mut subject = Subject::start_in_view_one();
    let block = subject.build_block(None, 1, 0);
    subject.completes_syncs = false;
    subject.receive_proposal(&block);
    subject.advance_time(60);
    assert!(subject.has_echoed(&block) && !subject.has_voted(&block));
    subject.completes_syncs = true;
    subject.complete_operations();
    assert!(subject.has_voted(&block));

    subject.completes_syncs = false;
    subject.receive_lock(&block);
    assert!(!subject.has_commit_voted(&block));
    subject.completes_syncs = true;
    subject.complete_operations();
    assert!(subject.has_commit_voted(&block));

    subject.completes_syncs = false;
    let child = subject.build_block(Some(&block), 1, 1);
    subject.receive_proposal(&child);
    assert!(!subject.has_fast_voted(&child));
    subject.completes_syncs = true;
    subject.complete_operations();
    assert!(subject.has_fast_voted(&child));
}

#[test]
fn proposals_beyond_the_window_wait_for_the_lock() {
    let (mut subject, first) = propose_first_block();
    let mut tip = first.clone();
    for round in 1..=32 {
        assert!(subject.has_echoed(&tip));
        tip = subject.build_block(Some(&tip), 1, round);
        subject.receive_proposal(&tip);
    }
    assert!(!subject.has_echoed(&tip));
    subject.receive_lock(&first);
    assert!(subject.has_echoed(&tip));
}

#[test]
fn a_future_timestamp_is_deferred_and_an_old_one_is_rejected() {
    for (offset_ms, expected_delay_ms) in [
        (1_000, Some(0)),
        (1_040, Some(40)),
        (-1_700, Some(0)),
        (-1_701, None),
    ] {
        let mut subject = Subject::start_in_view_one();
        let block = edit_block(&subject.build_block(None, 1, 0), |fields| {
            fields.timestamp_ms = fields.timestamp_ms.strict_add_signed(offset_ms);
        });
        subject.receive_proposal(&block);
        assert_eq!(
            subject.measure_delay(|subject| subject.has_echoed(&block)),
            expected_delay_ms
        );
    }
}

#[test]
fn committed_timestamps_do_not_draw_the_ledger_clock_after_a_stepped_wall_clock() {
    let mut subject = Subject::start_in_view_one();
    let start_ms = subject.get_time().wall_ms;
    subject.wall_step_ms = 3_600_000;
    let mut parent = None;
    for (round, is_accepted) in [(0, true), (1, false)] {
        let block = edit_block(&subject.build_block(parent.as_ref(), 1, round), |fields| {
            fields.timestamp_ms = start_ms + 1_000 * (round + 1);
        });
        subject.receive_proposal(&block);
        subject.advance_time(1);
        assert_eq!(subject.has_echoed(&block), is_accepted);
        subject.receive_commit_certificate(&block);
        parent = Some(block);
    }
}

/// With f Byzantine votes, the own one suffices for a block of any age.
#[test]
fn block_that_is_ahead_of_the_own_clock_does_not_confirm_the_ledger_time() {
    for (lead_ms, is_confirmed) in [(0, true), (20_000, false)] {
        let mut subject = Subject::start_in_view_one();
        let timestamp_ms = subject.get_time().wall_ms + lead_ms;
        let block = edit_block(&subject.build_block(None, 1, 0), |fields| {
            fields.timestamp_ms = timestamp_ms;
        });
        subject.receive_proposal(&block);
        subject.receive_commit_certificate(&block);
        let status = subject.machine.get_status();
        assert_eq!(status.finalized_height, block.height);
        assert_eq!(status.is_ledger_time_confirmed, is_confirmed);
    }
}

#[test]
fn a_complaint_that_the_parent_of_round_zero_resolves_gets_the_commit_timeout() {
    let mut subject = Subject::start_in_view_one();
    let tip = BatchId {
        lane: subject.list_peers()[0],
        ..BATCH
    };
    let poll = Poll {
        timestamp_ms: subject.get_time().wall_ms,
        candidates: vec![tip],
    };
    let certificate = subject
        .network
        .certify_statement(Attestation::attest_all(&poll));
    subject.receive_from_peers(
        1,
        &Message::Complaint(Arc::new(Complaint { poll, certificate })),
    );
    let block = edit_block(&subject.build_block(None, 1, 0), |fields| {
        fields.lanes[tip.lane] = fields.lanes[tip.lane].advance_tip(&tip).unwrap();
    });
    subject.receive_proposal(&block);
    subject.receive_lock(&block);
    subject.activate_view(9);
    subject.receive_proposal(&subject.build_block(Some(&block), 9, 0));
    let has_blamed =
        |subject: &Subject| subject.has_sent(|message| matches!(message, Message::Blame { .. }));
    let commit_timeout_ms = subject.config.parameters.block_interval_ms + 6 * 20 + 102;
    subject.advance_time(commit_timeout_ms);
    let budget_ms = 5 * subject.config.parameters.delta_ms;
    assert_eq!(subject.measure_delay(has_blamed), Some(budget_ms));
}

#[test]
fn a_block_is_accepted_once_its_tip_is_held_or_certified() {
    let mut subject = Subject::start_in_view_one();
    let block = propose_batch(&mut subject);
    subject.apply_input(Input::Held(BatchId {
        digest: Digest::ZERO,
        ..BATCH
    }));
    assert!(!subject.has_echoed(&block));
    subject.apply_input(Input::Held(BATCH));
    assert!(subject.has_echoed(&block));

    let mut subject = Subject::start_in_view_one();
    let block = propose_batch(&mut subject);
    send_availability(&mut subject, 10_000, |_| ());
    assert!(subject.has_echoed(&block));
}

#[test]
fn a_short_repeated_forged_or_expired_availability_certificate_is_refused() {
    type Edit = fn(&mut Vec<SignedAttestation>);
    let cases: [(u64, Edit); 6] = [
        (10_001, |_| ()),
        (0, |attestations| attestations.truncate(3)),
        (0, |attestations| attestations[3] = attestations[0].clone()),
        (0, |attestations| attestations[3].signer = ValidatorIndex(5)),
        (0, |attestations| {
            attestations[3].signer = ValidatorIndex(60_000)
        }),
        (0, |attestations| attestations[3].held.0[0] = 0),
    ];
    for (age_ms, edit) in cases {
        let mut subject = Subject::start_in_view_one();
        let block = propose_batch(&mut subject);
        send_availability(&mut subject, age_ms, edit);
        assert!(!subject.has_echoed(&block));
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
        let mut subject = Subject::start_in_view_one();
        subject.apply_input(Input::Held(BATCH));
        let candidates = vec![
            BatchId {
                lane: ValidatorIndex(1),
                ..BATCH
            },
            BATCH,
        ];
        let poll = Poll {
            timestamp_ms: subject.get_time().wall_ms.strict_add_signed(offset_ms),
            candidates,
        };
        subject.receive_from_leader(Message::Poll { poll });
        let has_answer = subject.has_sent(|message| matches!(message, Message::Attest { attestation, .. } if attestation.held.0 == [0b10]));
        assert_eq!(has_answer, is_answered);
    }
}

#[test]
fn answer_is_updated_only_without_a_fast_quorum_and_before_the_certificate() {
    for (absent_count, has_certificate, expected_count) in
        [(0, false, 1), (2, false, 2), (2, true, 1)]
    {
        let mut subject = Subject::start_in_view_one();
        let leader = subject.machine.get_status().leader;
        let peers = subject.list_peers().into_iter();
        for peer in peers.filter(|&peer| peer != leader).take(absent_count) {
            subject.apply_input(Input::Disconnected(peer));
        }
        let poll = Poll {
            timestamp_ms: subject.get_time().wall_ms,
            candidates: vec![BATCH],
        };
        let digest = poll.compute_digest();
        subject.receive_from_leader(Message::Poll { poll });
        subject.apply_input(Input::Held(BATCH));
        if has_certificate {
            subject.receive_from_leader(Message::Availability {
                poll: digest,
                attestations: Vec::new(),
            });
        }
        subject.advance_time(100);
        let is_answer = |action: &&Action| {
            matches!(
                action,
                Action::Send {
                    message: Message::Attest { .. },
                    ..
                }
            )
        };
        assert_eq!(
            subject.actions.iter().filter(is_answer).count(),
            expected_count
        );
    }
}

#[test]
fn an_invalid_certificate_mutes_its_sender() {
    let (mut subject, block) = propose_first_block();
    let mut certificate = subject.network.certify_statement(Vote(block.get_ref()));
    certificate.signatures[0].1 = Signature([1; 64]);
    subject.receive_from_leader(Message::Lock(VoteCertificate::Ordinary(Arc::new(
        certificate,
    ))));
    subject.receive_lock(&block);
    let status = subject.machine.get_status();
    assert_eq!(status.lock, None);
    let event = Event::PeerMuted {
        peer: status.leader,
        violation: Violation::Certificate,
    };
    assert!(subject.actions.contains(&Action::Report(event)));
}

#[test]
fn a_flood_of_requests_gets_a_bounded_number_of_answers() {
    let (mut subject, block) = propose_first_block();
    subject.actions.clear();
    for nonce in 0..2_000 {
        subject.receive_from_peers(1, &Message::HeaderRequest(block.get_hash()));
        subject.receive_from_peers(1, &Message::StateRequest { nonce });
    }
    assert!(
        (32..64).contains(&subject.actions.len()),
        "{} actions",
        subject.actions.len()
    );
}

#[test]
fn a_commit_certificate_finalizes_the_ancestors_in_order_whenever_the_headers_arrive() {
    let mut subject = Subject::start_in_view_one();
    let parent = subject.build_block(None, 1, 0);
    let child = subject.build_block(Some(&parent), 1, 1);
    subject.receive_commit_certificate(&child);
    for header in [&child, &parent] {
        subject.advance_time(5);
        assert!(subject.has_sent(|message| *message == Message::HeaderRequest(header.get_hash())));
        subject.receive_from_peers(1, &Message::Header(header.clone()));
    }
    let finalized = subject.actions.iter().filter_map(|action| match action {
        Action::Finalized(block) => Some((block.header.height, block.certificate.is_some())),
        _ => None,
    });
    assert_eq!(
        finalized.collect::<Vec<_>>(),
        [(Height(1), false), (Height(2), true)]
    );
}

#[test]
fn a_certificate_of_another_chain_is_reported_and_not_finalized() {
    let (mut subject, block) = propose_first_block();
    subject.receive_commit_certificate(&block);
    let foreign = subject.build_block(Some(&build_rival(&block)), 1, 1);
    subject.receive_commit_certificate(&foreign);
    subject.receive_from_leader(Message::Header(foreign.clone()));
    assert!(
        subject.actions.contains(&Action::SafetyViolation {
            finalized: block.get_ref(),
            certificate: Arc::new(
                subject
                    .network
                    .certify_statement(CommitVote(foreign.get_ref()))
            ),
            headers: vec![foreign],
        })
    );
    assert_eq!(subject.machine.get_status().finalized_height, 1);
}

#[test]
fn a_leader_cannot_raise_the_echo_rate_above_three_per_block_interval() {
    let (mut subject, mut tip) = propose_first_block();
    // The burst is 2W = 64 rounds.
    for round in 1..=64 {
        assert!(subject.has_echoed(&tip));
        subject.receive_commit_certificate(&tip);
        tip = subject.build_block(Some(&tip), 1, round);
        subject.receive_proposal(&tip);
    }
    assert_eq!(
        subject.measure_delay(|subject| subject.has_echoed(&tip)),
        Some(9)
    );
}

#[test]
fn an_old_commit_certificate_for_another_block_is_reported() {
    let (mut subject, first) = propose_first_block();
    let second = subject.build_block(Some(&first), 1, 1);
    subject.receive_proposal(&second);
    subject.receive_commit_certificate(&second);
    subject.receive_commit_certificate(&first);
    let is_violation = |action: &Action| matches!(action, Action::SafetyViolation { .. });
    assert!(!subject.actions.iter().any(is_violation));
    subject.receive_commit_certificate(&build_rival(&first));
    assert!(subject.actions.iter().any(is_violation));
}

/// A leader once released only its oldest commit certificate, which restarted every timer.
#[test]
fn commits_that_lag_behind_the_proposals_stop_acceptance_and_depose_the_leader() {
    let (mut subject, first) = propose_first_block();
    let mut blocks = vec![first];
    for round in 1..=64 {
        let parent = &blocks[blocks.len() - 1];
        assert!(subject.has_echoed(parent));
        subject.receive_lock(parent);
        blocks.push(subject.build_block(Some(parent), 1, round));
        subject.receive_proposal(&blocks[blocks.len() - 1]);
        subject.advance_time(2);
    }
    subject.advance_time(100);
    assert!(
        !subject.has_echoed(&blocks[64]),
        "a block 2W above the committed height was accepted"
    );
    subject.receive_commit_certificate(&blocks[0]);
    assert!(subject.has_echoed(&blocks[64]));
    let has_blamed =
        |subject: &Subject| subject.has_sent(|message| matches!(message, Message::Blame { .. }));
    // T and the budget for commits are 747 ms.
    for block in &blocks[1..16] {
        subject.advance_time(50);
        subject.receive_commit_certificate(block);
    }
    assert!(has_blamed(&subject));
}

/// With f = 3 echoes, the proposal may come from Byzantine validators that exploit a wrong time source.
#[test]
fn a_step_of_the_wall_clock_is_followed_only_after_f_plus_one_echoes_of_that_time() {
    for (echo_count, is_accepted) in [(3, false), (4, true)] {
        let mut subject = Subject::start_in_view_one();
        subject.wall_step_ms = 3_600_000;
        subject.advance_time(1);
        let block = subject.build_block(None, 1, 0);
        subject.receive_proposal(&block);
        subject.receive_echoes(echo_count, &block);
        assert_eq!(subject.has_echoed(&block), is_accepted);
    }
}

/// The second step needs 7 s, and the first has lasted 10 s. No tick occurs while the clock is correct.
#[test]
fn correction_between_two_clock_steps_restarts_their_duration() {
    for is_corrected in [false, true] {
        let mut subject = Subject::start_in_view_one();
        subject.wall_step_ms = 3_600_000;
        let mut parent = None;
        for round in 0..20 {
            subject.advance_time(500);
            let block = edit_block(&subject.build_block(parent.as_ref(), 1, round), |fields| {
                fields.timestamp_ms -= subject.wall_step_ms;
            });
            subject.receive_proposal(&block);
            subject.receive_commit_certificate(&block);
            parent = Some(block);
        }
        if is_corrected {
            subject.wall_step_ms = 0;
            subject.receive_from_peers(1, &Message::HeaderRequest(Digest::ZERO));
        }
        subject.wall_step_ms = 700_000;
        subject.advance_time(1);
        let block = subject.build_block(parent.as_ref(), 1, 20);
        subject.receive_proposal(&block);
        // The step has started a recovery, so only the log shows the acceptance.
        let is_accepted = subject.records.contains(&WalRecord::Header(block));
        assert_eq!(is_accepted, !is_corrected);
    }
}
