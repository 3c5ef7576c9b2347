//! Replacement of leaders that crash, equivocate, censor or stall (C0, C5, C6, A5).

use std::time::Duration;

use vatrena_consensus::{BlameReason, Input, Message, Phase, RemovedRule};
use vatrena_types::{BlockFields, BlockHeader, Height, Proposal};

use crate::harness::{Cluster, get_batch_id, milliseconds};

/// P, its budget of Δ, and the time for a batch and the blames.
const DELIVERY_TIMEOUT: Duration = milliseconds(250);

/// Applies `filter` to the leader's messages. Expects a view change within `timeout` and progress
/// after it, and returns the reasons of the blames.
#[track_caller]
fn replace_leader(
    timeout: Duration,
    mut filter: impl FnMut(&mut Message) -> Option<Duration> + 'static,
) -> Vec<BlameReason> {
    let mut cluster = Cluster::start_loaded(5);
    let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
    cluster.filter = Box::new(move |sender, _, message| {
        if sender == leader {
            filter(message)
        } else {
            Some(Duration::ZERO)
        }
    });
    cluster.wait_until(timeout, |cluster| cluster.get_view() > view);
    cluster.kill_validators(&[leader]);
    cluster.wait_for_new_block(milliseconds(400));
    cluster.list_blame_reasons(view)
}

#[test]
fn a_crashed_leader_costs_the_view_change_wait_and_little_more() {
    let mut cluster = Cluster::start_loaded(16);
    cluster.kill_validators(&[cluster.get_leader(0)]);
    assert!(cluster.measure_latency(milliseconds(500)) < milliseconds(220));
}

#[test]
fn killing_the_next_31_leaders_of_64_takes_one_view_change() {
    let mut cluster = Cluster::new(64);
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(600));
    let view = cluster.get_view();
    cluster.kill_validators(
        &(0..31)
            .map(|offset| cluster.get_leader(offset))
            .collect::<Vec<_>>(),
    );
    cluster.wait_for_new_block(milliseconds(400));
    assert_eq!(cluster.get_term(), cluster.committee.get_term(view) + 1);
}

#[test]
fn a_silent_leader_with_open_connections_is_replaced() {
    assert!(replace_leader(milliseconds(170), |_| None).contains(&BlameReason::Silence));
}

#[test]
fn a_leader_that_sends_only_heartbeats_is_replaced() {
    let reasons = replace_leader(DELIVERY_TIMEOUT, |message| {
        // An echo doubles as a heartbeat.
        if let Message::Echo {
            proposal,
            finalized_height,
            ..
        } = *message
        {
            let (view, phase) = (proposal.block.view, Phase::Voting);
            *message = Message::Heartbeat {
                view,
                finalized_height,
                phase,
            };
        }
        matches!(message, Message::Heartbeat { .. }).then_some(Duration::ZERO)
    });
    assert!(reasons.contains(&BlameReason::NoProposal), "{reasons:?}");
}

#[test]
fn a_leader_that_withholds_its_votes_and_certificates_delays_nothing() {
    let mut cluster = Cluster::start_loaded(7);
    let leader = cluster.get_leader(0);
    cluster.filter = Box::new(move |sender, _, message| {
        let is_withheld = matches!(
            message,
            Message::Echo { .. }
                | Message::Vote { .. }
                | Message::Lock(_)
                | Message::CommitVote { .. }
                | Message::CommitCertificate(_)
        );
        (sender != leader || !is_withheld).then_some(Duration::ZERO)
    });
    assert!(cluster.measure_latency(milliseconds(2_000)) < milliseconds(70));
}

#[test]
fn a_leader_whose_proposals_cannot_be_accepted_is_replaced() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
    let signer = cluster.signers[leader].clone();
    cluster.filter = Box::new(move |sender, _, message| {
        match message {
            Message::Proposal { header, signature } if sender == leader => {
                let mut fields = BlockFields::clone(header);
                fields.parent.0[0] ^= 1;
                *header = BlockHeader::new(fields);
                *signature = signer.sign_statement(&Proposal(header.get_ref()));
            }
            Message::Echo { .. } if sender == leader => return None,
            _ => {}
        }
        Some(Duration::ZERO)
    });
    cluster.wait_until(DELIVERY_TIMEOUT, |cluster| cluster.get_view() > view);
    assert!(
        cluster
            .list_blame_reasons(view)
            .contains(&BlameReason::NoProposal)
    );
}

#[test]
fn a_passive_next_leader_is_skipped_without_a_second_timeout() {
    let mut cluster = Cluster::start_loaded(7);
    let (view, passive) = (
        cluster.get_view(),
        [cluster.get_leader(1), cluster.get_leader(2)],
    );
    cluster.active_lanes.retain(|lane| !passive.contains(lane));
    cluster.filter = Box::new(move |sender, _, message| {
        if passive.contains(&sender) && !matches!(message, Message::Ticket { .. }) {
            *message = Message::Heartbeat {
                view,
                finalized_height: Height(0),
                phase: Phase::Voting,
            };
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(1_000));
    let expected_view = cluster.committee.find_led_view(2, cluster.get_leader(3));
    cluster.kill_validators(&[cluster.get_leader(0)]);
    cluster.wait_until(milliseconds(60), |cluster| {
        cluster.get_view() == expected_view
    });
}

#[test]
fn a_leader_whose_proposals_are_persistently_late_is_replaced() {
    let reasons = replace_leader(milliseconds(2_000), |message| {
        let is_proposal = matches!(message, Message::Proposal { .. });
        Some(milliseconds(200) * u32::from(is_proposal))
    });
    // The first delayed proposal also holds back the heartbeats behind it.
    assert_eq!(reasons, [BlameReason::Silence; 4]);
}

/// The delay grows too slowly for a silence.
#[test]
fn a_leader_whose_proposals_become_gradually_late_is_replaced_for_its_lateness() {
    let mut delay = Duration::ZERO;
    let reasons = replace_leader(milliseconds(2_000), move |message| {
        let is_proposal = matches!(message, Message::Proposal { .. });
        delay = (delay + milliseconds(5) * u32::from(is_proposal)).min(milliseconds(500));
        Some(delay * u32::from(is_proposal))
    });
    let is_lateness = |reason: &&BlameReason| {
        matches!(reason, BlameReason::Censorship(_) | BlameReason::NoProgress)
    };
    assert!(
        reasons.iter().filter(is_lateness).count() >= 3,
        "{reasons:?}"
    );
}

#[test]
fn a_validator_that_the_leader_skips_follows_through_its_peers() {
    let mut cluster = Cluster::start_loaded(5);
    let (leader, victim) = (cluster.get_leader(0), cluster.get_leader(1));
    cluster.filter = Box::new(move |sender, target, _| {
        ((sender, target) != (leader, victim)).then_some(Duration::ZERO)
    });
    assert!(cluster.measure_latency(milliseconds(3_000)) < milliseconds(250));
    let blocks = &cluster.get_validator(victim).stored_blocks;
    assert_eq!(
        blocks.len() as u64,
        *blocks.keys().next_back().unwrap(),
        "the victim skipped a height"
    );
}

#[test]
fn a_complaint_gets_a_lane_ordered_whose_announcements_are_lost() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, victim) = (cluster.get_view(), cluster.get_leader(1));
    cluster.filter = Box::new(move |sender, _, message| {
        (sender != victim || !matches!(message, Message::Announce(_) | Message::AnnounceEarly(_)))
            .then_some(Duration::ZERO)
    });
    assert!(cluster.measure_latency(milliseconds(3_000)) < milliseconds(1_100));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn a_leader_that_ignores_a_complaint_is_replaced() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, leader, victim) = (
        cluster.get_view(),
        cluster.get_leader(0),
        cluster.get_leader(2),
    );
    cluster.filter = Box::new(move |sender, target, message| {
        let is_censored = matches!(message, Message::Complaint(_))
            || (sender == victim
                && matches!(message, Message::Announce(_) | Message::AnnounceEarly(_)));
        (target != leader || !is_censored).then_some(Duration::ZERO)
    });
    assert!(cluster.measure_latency(milliseconds(2_000)) < milliseconds(1_400));
    assert!(
        cluster
            .list_blame_reasons(view)
            .contains(&BlameReason::Censorship(victim))
    );
    assert_eq!(cluster.get_term(), cluster.committee.get_term(view) + 1);
}

#[test]
fn an_equivocating_leader_is_replaced() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
    let (signer, victims) = (
        cluster.signers[leader].clone(),
        cluster.list_last_leaders(2),
    );
    cluster.filter = Box::new(move |sender, target, message| {
        if let Message::Proposal { header, signature } = message
            && sender == leader
            && victims.contains(&target)
        {
            let timestamp_ms = header.timestamp_ms + 1;
            *header = BlockHeader::new(BlockFields {
                timestamp_ms,
                ..BlockFields::clone(header)
            });
            *signature = signer.sign_statement(&Proposal(header.get_ref()));
        }
        Some(Duration::ZERO)
    });
    cluster.wait_until(milliseconds(60), |cluster| cluster.get_view() > view);
    cluster.wait_for_new_block(milliseconds(400));
    assert!(
        cluster
            .list_blame_reasons(view)
            .iter()
            .all(|reason| *reason == BlameReason::Equivocation)
    );
}

#[test]
fn a_leader_that_delays_all_messages_is_replaced() {
    replace_leader(milliseconds(2_000), |_| Some(milliseconds(110)));
}

#[test]
fn a_leader_that_delays_only_proposals_is_replaced() {
    replace_leader(milliseconds(3_000), |message| {
        Some(milliseconds(140) * u32::from(matches!(message, Message::Proposal { .. })))
    });
}

#[test]
fn a_leader_that_resigns_hands_over_to_another_without_a_timeout() {
    let mut cluster = Cluster::start_loaded(7);
    let (term, leader) = (cluster.get_term(), cluster.get_leader(0));
    for index in cluster.list_validators() {
        cluster.apply_input(index, Input::Resign);
    }
    let latency = cluster.measure_latency(milliseconds(1_000));
    assert!(latency < milliseconds(220), "{latency:?}");
    assert_eq!(cluster.get_term(), term + 1);
    assert_ne!(cluster.get_leader(0), leader);
}

/// Returns whether a batch commits in its view, although one of three correct validators gets neither it
/// nor its certificate from the Byzantine ones, which do not vote.
fn commits_withheld_batch(removed_rules: &'static [RemovedRule]) -> bool {
    let mut cluster = Cluster::new(5);
    cluster.config.removed_rules = removed_rules;
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(600));
    let [leader, victim, accomplice] = [0, 1, 4].map(|offset| cluster.get_leader(offset));
    cluster.filter = Box::new(move |sender, target, message| {
        let is_withheld = match message {
            Message::Availability { .. } | Message::CertifiedComplaint(_) => target == victim,
            Message::Vote { .. } | Message::Lock(_) | Message::CommitVote { .. } => true,
            Message::Echo { fast_vote, .. } => {
                *fast_vote = None;
                false
            }
            _ => false,
        };
        (!is_withheld || ![leader, accomplice].contains(&sender)).then_some(Duration::ZERO)
    });
    let view = cluster.get_view();
    for index in cluster
        .list_validators()
        .into_iter()
        .filter(|index| *index != victim)
    {
        cluster.apply_input(index, Input::Held(get_batch_id(leader, 1)));
    }
    cluster.run_for(milliseconds(250));
    let mut blocks = cluster.get_validator(victim).stored_blocks.values();
    blocks.any(|header| header.view == view && header.lanes[leader].height == 1)
}

#[test]
fn a_certificate_that_the_leader_withholds_comes_from_the_sender_of_an_echo() {
    assert!(commits_withheld_batch(&[]));
    assert!(!commits_withheld_batch(&[RemovedRule::CertificateRelay]));
}
