//! Attempts of Byzantine validators to make honest leaders fail (A5, C5).

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use vatrena_consensus::{
    Attestation, Blame, Complaint, Config, Input, Message, Poll, VoteCertificate,
};
use vatrena_types::{BlockRef, Certificate, Parameters, Statement, ValidatorIndex, Vote};

use crate::harness::{Cluster, get_batch_id, milliseconds};

pub fn sign_certificate<T: Statement>(cluster: &Cluster, statement: T) -> Certificate<T> {
    let signers = &cluster.signers[..cluster.committee.get_quorum()];
    let signatures = signers
        .iter()
        .map(|signer| (signer.get_index(), signer.sign_statement(&statement)));
    Certificate {
        signatures: signatures.collect(),
        statement,
    }
}

fn inject_message(
    cluster: &mut Cluster,
    peer: ValidatorIndex,
    target: ValidatorIndex,
    message: Message,
) {
    cluster.apply_input(target, Input::Message { peer, message });
}

/// The victim rejects round 0 if the leader has not heard of its lock. The other honest validators
/// vote, which gives the Byzantine ones a higher certificate to hide until the next view.
#[test]
fn hidden_locks_at_a_passive_validator_do_not_fail_every_view() {
    let mut cluster = Cluster::start_loaded(5);
    let first_view = cluster.get_view();
    let byzantine = [cluster.get_leader(0), cluster.get_leader(4)];
    let victim = cluster.get_leader(3);
    let highest_voted_blocks = Rc::new(RefCell::new(BTreeMap::<u64, BlockRef>::new()));
    let is_withholding = Rc::new(RefCell::new(false));
    let (blocks, withholds) = (highest_voted_blocks.clone(), is_withholding.clone());
    cluster.filter = Box::new(move |sender, _, message| {
        let withholds = *withholds.borrow();
        let is_byzantine = byzantine.contains(&sender);
        match message {
            // The victim is stalled until the first view ends, and so counts as passive.
            Message::CommitVote { block, .. } if sender == victim && block.view == first_view => {
                return None;
            }
            Message::Echo { .. } if is_byzantine && withholds => return None,
            Message::Echo { fast_vote, .. } => *fast_vote = None,
            Message::Vote { block, .. } if withholds => {
                if !is_byzantine {
                    blocks.borrow_mut().insert(block.view, *block);
                }
                // The votes of the first view arrive after its end.
                if is_byzantine || block.view == first_view {
                    return None;
                }
            }
            // Byzantine validators assemble certificates with their own votes, and reveal none.
            Message::Lock(_) | Message::CommitVote { .. } if is_byzantine && withholds => {
                return None;
            }
            Message::Status { lock, .. } | Message::NewView { lock, .. } if is_byzantine => {
                *lock = None;
            }
            Message::ParentCertificate(_) | Message::Proposal { .. }
                if is_byzantine && withholds =>
            {
                return None;
            }
            _ => {}
        }
        Some(milliseconds(if sender == victim { 5 } else { 0 }))
    });
    cluster.run_for(milliseconds(600));
    *is_withholding.borrow_mut() = true;
    cluster.run_for(milliseconds(110));
    let expected_view = cluster.committee.find_led_view(2, cluster.get_leader(1));
    let view = expected_view - 1;
    let blames = Arc::new(sign_certificate(&cluster, Blame { view }));
    for target in cluster.list_validators() {
        let sender = byzantine[usize::from(target == byzantine[0])];
        let message = Message::BlameCertificate(blames.clone());
        inject_message(&mut cluster, sender, target, message);
    }

    let (height, deadline) = (cluster.chain.len(), cluster.now + milliseconds(20_000));
    let mut attacked_view = first_view;
    while cluster.chain.len() == height {
        let view = cluster.get_status(victim).view;
        assert!(cluster.now < deadline, "no commit up to view {view}");
        if view > attacked_view
            && cluster.committee.has_leader(view)
            && !byzantine.contains(&cluster.committee.get_leader(view))
        {
            attacked_view = view;
            // After the victim's status, and before its activation.
            cluster.run_for(milliseconds(50));
            let block = *highest_voted_blocks.borrow().values().next_back().unwrap();
            let lock = VoteCertificate::Ordinary(Arc::new(sign_certificate(&cluster, Vote(block))));
            inject_message(&mut cluster, byzantine[0], victim, Message::Lock(lock));
        }
        cluster.run_for(milliseconds(1));
    }
    assert_eq!(cluster.get_view(), expected_view);
}

/// The leader must not take a complaint that expires before its proposal in place of a fresh one.
#[test]
fn a_complaint_that_is_about_to_expire_deposes_no_leader() {
    for age_ms in (8_400..=8_910).rev().step_by(5) {
        let mut cluster = Cluster::new(5);
        cluster.start_validators(&cluster.list_validators());
        cluster.wait_for_new_block(milliseconds(600));
        let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
        let owner = cluster.get_leader(1);
        cluster.active_lanes = vec![leader];
        cluster.run_for(milliseconds(100));
        // The next proposal is a few milliseconds away.
        let height = cluster.chain.len();
        cluster.wait_until(milliseconds(100), |cluster| cluster.chain.len() > height);

        let [old, fresh] = [age_ms, 0].map(|age_ms| {
            let poll = Poll {
                timestamp_ms: cluster.get_time().wall_ms - age_ms,
                candidates: vec![get_batch_id(owner, 1)],
            };
            let certificate = sign_certificate(&cluster, Attestation::attest_all(&poll));
            Message::Complaint(Arc::new(Complaint { poll, certificate }))
        });
        inject_message(&mut cluster, owner, leader, old);
        for target in cluster.list_last_leaders(3) {
            inject_message(&mut cluster, owner, target, fresh.clone());
        }
        cluster.run_for(Duration::from_millis(400));
        assert_eq!(cluster.list_blame_reasons(view), [], "age {age_ms} ms");
    }
}

/// Every commit needs the slow validator, and the others' timeouts know only their own disks.
#[test]
fn timeouts_outgrow_a_slow_disk_when_every_view_fails() {
    let mut cluster = Cluster::start_loaded(5);
    let (byzantine, slow) = (cluster.list_last_leaders(2), cluster.get_leader(1));
    cluster.validators[usize::from(slow)].sync_delay = milliseconds(300);
    cluster.filter = Box::new(move |sender, _, message| {
        let is_needed = matches!(
            message,
            Message::Heartbeat { .. } | Message::Blame { .. } | Message::Status { lock: None, .. }
        );
        (is_needed || !byzantine.contains(&sender)).then_some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(1_000));
    let get_height = |cluster: &Cluster| cluster.get_status(slow).finalized_height;
    let height = get_height(&cluster);
    cluster.wait_until(milliseconds(30_000), |cluster| get_height(cluster) > height);
}

/// The others have measured their links long before the leader has.
#[test]
fn first_leader_that_started_last_does_not_outwait_its_followers() {
    let mut cluster = Cluster::new(5);
    cluster.config = Config {
        is_lottery_rigged: true,
        ..Config::new(Parameters::recommend_values(200, 5))
    };
    let [leader, byzantine @ .., _, _] =
        [1, 2, 3, 4, 5].map(|view| cluster.committee.get_leader(view));
    cluster.filter = Box::new(move |sender, _, message| {
        let is_withheld = byzantine.contains(&sender) && matches!(message, Message::NewView { .. });
        (!is_withheld).then_some(Duration::ZERO)
    });
    let mut followers = cluster.list_validators();
    followers.retain(|index| *index != leader);
    cluster.start_validators(&followers);
    cluster.run_for(milliseconds(3_000));
    cluster.start_validators(&[leader]);
    cluster.wait_for_new_block(milliseconds(3_000));
    assert_eq!(cluster.get_leader(0), leader);
    assert_eq!(cluster.list_blame_reasons(cluster.get_view()), []);
}

/// A holder takes a lane's batches only within a window above the lane's finalized height.
#[test]
fn lane_advances_although_false_acknowledgements_announce_a_tip_beyond_the_windows() {
    const WINDOW_LENGTH: u64 = 4;
    const BACKLOG_LENGTH: u64 = 64;
    let mut cluster = Cluster::new(5);
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(600));
    let view = cluster.get_view();
    let [leader, owner, holder] = [0, 1, 2].map(|offset| cluster.get_leader(offset));
    for height in 1..=BACKLOG_LENGTH {
        cluster.apply_input(owner, Input::Held(get_batch_id(owner, height)));
    }
    for peer in cluster.list_last_leaders(2) {
        let message = Message::Acknowledge(get_batch_id(owner, BACKLOG_LENGTH));
        inject_message(&mut cluster, peer, owner, message);
    }
    let (mut held_height, deadline) = (0, cluster.now + milliseconds(10_000));
    loop {
        let blocks = &cluster.get_validator(holder).stored_blocks;
        let finalized_height = blocks.values().next_back().unwrap().lanes[owner].height;
        if finalized_height == BACKLOG_LENGTH {
            break;
        }
        assert!(
            cluster.now < deadline,
            "the lane stopped at height {finalized_height}"
        );
        while held_height < BACKLOG_LENGTH.min(finalized_height + WINDOW_LENGTH) {
            held_height += 1;
            for index in [leader, holder] {
                cluster.apply_input(index, Input::Held(get_batch_id(owner, held_height)));
            }
        }
        cluster.run_for(milliseconds(1));
    }
    assert_eq!(cluster.get_view(), view);
}
