//! Leaders that make the links look as slow as Δ = 100 ms, with f colluding validators (C6).
//!
//! The leader keeps one honest validator from commit-voting in time, so the Byzantine validators
//! choose when each commit certificate forms.

use std::{collections::VecDeque, time::Duration};

use vatrena_consensus::{Config, Event, Input, Message, SignedFastVote, SignedProposal};
use vatrena_types::{
    BlockFields, BlockHeader, BlockRef, CommitVote, Height, Parameters, Proposal, ValidatorIndex,
    VoteSetting, testing::extend_block,
};

use crate::harness::{Cluster, get_batch_id, milliseconds};

const VALIDATOR_COUNT: usize = 9;
const BYZANTINE_COUNT: u64 = 4;
const ATTACK_DURATION_MS: u64 = 8_000;
const PROPOSAL_INTERVAL_MS: u64 = 50;
/// The interval at which the harness seals the batches of a lane.
const BATCH_INTERVAL_MS: u64 = 20;
const MIN_ORDER_DELAY_MS: u64 = 40;
/// Just below T.
const MAX_COMMIT_DELAY_MS: u64 = 480;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Attack {
    /// The victim gets an echo of a round that is too far ahead to record, and confirms no fast lock.
    FarEcho,
    /// The victim gets no proposal, and has to fetch each header.
    WithheldProposal,
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(VALIDATOR_COUNT);
    cluster.config = Config {
        is_lottery_rigged: true,
        ..Config::new(Parameters::recommend_values(100, 64))
    };
    cluster.control_delay = milliseconds(8);
    cluster.start_validators(&cluster.list_validators());
    cluster.run_for(milliseconds(4_000));
    cluster
}

fn inject_message(
    cluster: &mut Cluster,
    peer: ValidatorIndex,
    recipients: &[ValidatorIndex],
    message: &Message,
) {
    for &recipient in recipients {
        let message = message.clone();
        cluster.apply_input(recipient, Input::Message { peer, message });
    }
}

/// Ramps up the delay of the Byzantine commit votes, and the leader's delay in ordering to
/// `order_delay_ms`. Returns the longest recent latency, or `None` if the leader is replaced.
fn measure_sustained_latency(attack: Attack, order_delay_ms: u64) -> Option<Duration> {
    let mut cluster = start_cluster();
    let (view, leader) = (cluster.get_view(), cluster.get_leader(0));
    let byzantine: Vec<_> = (0..BYZANTINE_COUNT)
        .map(|offset| cluster.get_leader(offset))
        .collect();
    let mut honest = cluster.list_validators();
    honest.retain(|index| !byzantine.contains(index));
    let victim = honest[0];
    cluster.wait_for_new_block(milliseconds(2_500));
    let silenced = byzantine.clone();
    cluster.filter =
        Box::new(move |sender, _, _| (!silenced.contains(&sender)).then_some(Duration::ZERO));
    cluster.active_lanes = honest.clone();
    let stored_blocks = &cluster.get_validator(victim).stored_blocks;
    let mut parent = stored_blocks.values().next_back().unwrap().clone();
    let signers = cluster.signers.clone();
    let sign_proposal = |block| SignedProposal {
        block,
        signature: signers[leader].sign_statement(&Proposal(block)),
    };
    let build_echo = |proposal, fast_vote| Message::Echo {
        proposal,
        finalized_height: Height(0),
        fast_vote,
    };

    let proposal_recipients = match attack {
        Attack::FarEcho => {
            let proposal = sign_proposal(BlockRef {
                round: 1 << 40,
                ..parent.get_ref()
            });
            inject_message(&mut cluster, leader, &[victim], &build_echo(proposal, None));
            &honest[..]
        }
        Attack::WithheldProposal => &honest[1..],
    };
    let mut delayed_votes = VecDeque::new();
    for elapsed_ms in 0..ATTACK_DURATION_MS {
        if elapsed_ms % PROPOSAL_INTERVAL_MS == 0 {
            let mut fields = BlockFields::clone(&extend_block(&parent, &[]));
            let ramp_ms = elapsed_ms.saturating_sub(1_000).min(3_000);
            for &lane in &honest {
                let delay_ms = MIN_ORDER_DELAY_MS
                    + u64::from(lane != victim) * order_delay_ms * ramp_ms / 3_000;
                let height = elapsed_ms.saturating_sub(delay_ms) / BATCH_INTERVAL_MS;
                if let Some(entry) = parent.lanes[lane].advance_tip(&get_batch_id(lane, height)) {
                    fields.lanes[lane] = entry;
                }
            }
            fields.timestamp_ms = cluster.get_time().wall_ms;
            fields.child_setting = VoteSetting::Wide;
            parent = BlockHeader::new(fields);
            let proposal = sign_proposal(parent.get_ref());
            let message = Message::Proposal {
                header: parent.clone(),
                signature: proposal.signature,
            };
            inject_message(&mut cluster, leader, proposal_recipients, &message);
            for &peer in &byzantine {
                let fast_vote = SignedFastVote::sign_block(&signers[peer], proposal.block, None);
                let echo = build_echo(proposal, Some(fast_vote));
                inject_message(&mut cluster, peer, &honest, &echo);
            }
            let delay_ms = MAX_COMMIT_DELAY_MS.min(150 + elapsed_ms / 10);
            delayed_votes.push_back((elapsed_ms + delay_ms, proposal.block));
        }
        while let Some((_, block)) = delayed_votes.pop_front_if(|(due_ms, _)| *due_ms <= elapsed_ms)
        {
            for &peer in &byzantine {
                let signature = signers[peer].sign_statement(&CommitVote(block));
                let vote = Message::CommitVote { block, signature };
                inject_message(&mut cluster, peer, &honest, &vote);
            }
        }
        cluster.run_for(milliseconds(1));
        if cluster.get_status(victim).view != view {
            return None;
        }
    }
    (honest.iter())
        .flat_map(|&lane| cluster.get_validator(lane).latencies.iter().rev().take(100))
        .copied()
        .max()
}

#[test]
fn leader_that_delays_commits_and_orders_late_is_replaced() {
    for (attack, order_delay_ms) in [(Attack::FarEcho, 500), (Attack::WithheldProposal, 580)] {
        let latency = measure_sustained_latency(attack, order_delay_ms);
        assert_eq!(latency, None, "{attack:?}, {order_delay_ms} ms late");
    }
}

/// Runs an honest leader whose links take `far_delay`, while the Byzantine validators withhold their
/// votes and give one honest validator a short quorum round trip. Returns that validator's blames.
fn count_blames_of_near_validator(far_delay: Duration) -> usize {
    let mut cluster = start_cluster();
    let byzantine = cluster.list_last_leaders(BYZANTINE_COUNT as usize);
    let near = cluster.get_leader(1);
    let mut honest = cluster.list_validators();
    honest.retain(|index| !byzantine.contains(index));
    for &index in &honest {
        for peer in cluster.list_validators() {
            if peer != index && (index != near || honest.contains(&peer)) {
                let round_trip = Some(2 * far_delay);
                cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
            }
        }
    }
    cluster.active_lanes = honest;
    let extra_delay = far_delay - cluster.control_delay;
    cluster.filter = Box::new(move |sender, recipient, message| {
        if !byzantine.contains(&sender) {
            let is_short_link = sender == near && byzantine.contains(&recipient);
            return Some(extra_delay * u32::from(!is_short_link));
        }
        let is_sent = matches!(message, Message::Heartbeat { .. })
            || (recipient == near && matches!(message, Message::Attest { .. }));
        is_sent.then_some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(ATTACK_DURATION_MS));
    (cluster.get_validator(near).events.iter())
        .filter(|event| matches!(event, Event::Blamed { .. }))
        .count()
}

#[test]
fn validator_near_the_byzantine_ones_does_not_blame_a_distant_honest_leader() {
    for delay_ms in [40, 85, 95] {
        let blame_count = count_blames_of_near_validator(milliseconds(delay_ms));
        assert_eq!(blame_count, 0, "links of {delay_ms} ms");
    }
}

#[test]
fn byzantine_validators_do_not_extend_the_sustained_latency_bound() {
    let latency = measure_sustained_latency(Attack::FarEcho, 150);
    assert!(
        latency.is_none_or(|latency| latency < milliseconds(600)),
        "the leader sustains a latency of {latency:?}"
    );
}
