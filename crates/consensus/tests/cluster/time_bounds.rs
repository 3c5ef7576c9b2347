//! Earlier faults and Byzantine leaders must not extend the deadlines of Theorem 5, or keep a validator
//! with a correct clock from voting.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatrena_consensus::{BlameReason, Config, Input, Message, Phase};
use vatrena_types::{Parameters, ValidatorIndex};

use crate::harness::{Cluster, milliseconds};

/// The bounds of Theorem 5 at Δ = 100 ms with h = Δ: for the current term, and for each later one.
const MAX_FIRST_TERM: Duration = milliseconds(2_400);
const MAX_LATER_TERM: Duration = milliseconds(2_300);

/// Returns a loaded cluster with Δ = 100 ms.
pub fn start_settled_cluster(validator_count: usize) -> Cluster {
    settle_cluster(Cluster::new(validator_count))
}

/// Starts and loads the new `cluster` with Δ = 100 ms.
pub fn settle_cluster(mut cluster: Cluster) -> Cluster {
    cluster.config = Config {
        is_lottery_rigged: true,
        ..Config::new(Parameters::recommend_values(100, cluster.validators.len()))
    };
    cluster.start_validators(&cluster.list_validators());
    cluster.run_for(milliseconds(3_000));
    cluster.active_lanes = cluster.list_validators();
    cluster.run_for(milliseconds(200));
    cluster
}

/// Makes `byzantine` send only heartbeats and tickets, so that they stay live and can win elections.
pub fn silence_validators(cluster: &mut Cluster, byzantine: Vec<ValidatorIndex>) {
    cluster.filter = Box::new(move |sender, _, message| {
        if !byzantine.contains(&sender) {
            return Some(Duration::ZERO);
        }
        // An echo doubles as a heartbeat.
        if let Message::Echo {
            proposal,
            finalized_height,
            ..
        } = *message
        {
            *message = Message::Heartbeat {
                view: proposal.block.view,
                finalized_height,
                phase: Phase::Voting,
            };
        }
        matches!(message, Message::Heartbeat { .. } | Message::Ticket { .. })
            .then_some(Duration::ZERO)
    });
}

/// Every honest blame is needed.
#[test]
fn completed_slow_sync_does_not_delay_the_replacement_of_a_silent_leader() {
    let mut cluster = start_settled_cluster(5);
    let [first_leader, second_leader, slow] = [0, 1, 2].map(|offset| cluster.get_leader(offset));
    cluster.active_lanes = vec![slow];
    cluster.validators[slow].sync_delay = milliseconds(10_000);
    cluster.run_for(milliseconds(10_100));
    cluster.validators[slow].sync_delay = Duration::ZERO;
    silence_validators(&mut cluster, vec![first_leader, second_leader]);
    for (term, timeout) in (cluster.get_term()..).zip([MAX_FIRST_TERM, MAX_LATER_TERM]) {
        cluster.wait_until(timeout, |cluster| {
            cluster.committee.get_term(cluster.get_status(slow).view) > term
        });
    }
}

#[test]
fn persistently_slow_disks_replace_no_leader() {
    for (sync_delay_ms, is_idle) in [(300, false), (300, true), (1_500, true)] {
        let mut cluster = start_settled_cluster(5);
        if is_idle {
            cluster.active_lanes.clear();
        }
        for validator in &mut cluster.validators {
            validator.sync_delay = milliseconds(sync_delay_ms);
        }

        cluster.run_for(milliseconds(20_000));
        let view = cluster.get_view();
        cluster.run_for(milliseconds(10_000));
        assert_eq!(
            cluster.list_blame_reasons(view),
            [],
            "syncs of {sync_delay_ms} ms"
        );
    }
}

#[test]
fn f_silent_leaders_in_a_row_each_stay_within_the_bound_of_a_term() {
    const FAULT_LIMIT: u64 = 16;
    let mut cluster = start_settled_cluster(2 * FAULT_LIMIT as usize + 1);
    let byzantine = (0..FAULT_LIMIT).map(|offset| cluster.get_leader(offset));
    let byzantine: Vec<_> = byzantine.collect();
    let owner = cluster.list_last_leaders(1)[0];
    cluster.active_lanes = vec![owner];
    silence_validators(&mut cluster, byzantine);
    let (height, first_term) = (cluster.chain.len(), cluster.get_term());
    for term in first_term..first_term + FAULT_LIMIT {
        cluster.wait_until(MAX_LATER_TERM, |cluster| {
            cluster.committee.get_term(cluster.get_status(owner).view) > term
        });
    }
    // The blocks that were in flight at the start of the attack may have been committed.
    assert!(cluster.chain.len() <= height + 2);
    cluster.wait_for_new_block(MAX_LATER_TERM);
}

/// Starts a network of which f validators are down, and one has a clock that is an hour behind. Every
/// commit needs that validator. Returns the time from the clock's correction to the first commit.
pub fn measure_first_commit_after_clock_correction(validator_count: usize) -> Duration {
    let mut cluster = Cluster::new(validator_count);
    let running: Vec<_> = (1..=cluster.committee.get_quorum() as u64)
        .map(|view| cluster.committee.get_leader(view))
        .collect();
    let lagging = running[running.len() - 1];
    cluster.validators[lagging].clock_offset_ms = -3_600_000;
    cluster.start_validators(&running);
    cluster.run_for(milliseconds(6_000));
    assert!(cluster.chain.is_empty());
    cluster.validators[lagging].clock_offset_ms = 0;
    cluster.wait_for_new_block(milliseconds(60_000))
}

#[test]
fn corrected_clock_votes_once_f_plus_one_peers_have_echoed_a_block_of_that_time() {
    for validator_count in [4, 6] {
        let delay = measure_first_commit_after_clock_correction(validator_count);
        assert!(
            delay < MAX_FIRST_TERM,
            "{delay:?} with n = {validator_count}"
        );
    }
}

/// C1.4 makes every peer refuse the proposal, and C0 forbids a second one for its round.
#[test]
fn leader_resigns_once_its_corrected_clock_shows_a_proposal_to_be_stale() {
    let mut cluster = Cluster::new(5);
    let leader = cluster.committee.get_leader(1);
    cluster.validators[leader].clock_offset_ms = -60_000;
    let has_proposed = Rc::new(Cell::new(false));
    let flag = has_proposed.clone();
    let byzantine = [4, 5].map(|view| cluster.committee.get_leader(view));
    cluster.filter = Box::new(move |sender, _, message| {
        flag.set(flag.get() || (sender == leader && matches!(message, Message::Proposal { .. })));
        // The view change then needs the leader's own blame.
        let is_withheld = flag.get() && byzantine.contains(&sender);
        (!is_withheld || matches!(message, Message::Heartbeat { .. })).then_some(Duration::ZERO)
    });
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_until(milliseconds(10_000), |_| has_proposed.get());
    let view = cluster.get_view();
    cluster.validators[leader].clock_offset_ms = 0;
    cluster.wait_for_new_block(MAX_FIRST_TERM);
    let reasons = cluster.list_blame_reasons(view);
    assert!(
        reasons.contains(&BlameReason::StaleTimestamp)
            && !reasons.contains(&BlameReason::NoProgress),
        "the blames of view {view} are {reasons:?}"
    );
}

/// Loaded hosts have a long round trip to every peer, and single messages take several times as long.
#[test]
fn late_proposals_replace_no_leader_if_a_quorum_is_slow_to_answer_the_probes() {
    for (round_trip_ms, keeps_leader) in [(90, true), (10, false)] {
        let mut cluster = start_settled_cluster(5);
        let view = cluster.get_view();
        for index in cluster.list_validators() {
            for peer in cluster
                .list_validators()
                .into_iter()
                .filter(|peer| *peer != index)
            {
                let round_trip = Some(milliseconds(round_trip_ms));
                cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
            }
        }
        // The delay grows too slowly for a silence.
        let mut delay = Duration::ZERO;
        cluster.filter = Box::new(move |_, _, message| {
            let is_proposal = matches!(message, Message::Proposal { .. });
            delay = (delay + milliseconds(is_proposal.into())).min(milliseconds(250));
            Some(delay * u32::from(is_proposal))
        });
        cluster.run_for(milliseconds(10_000));
        assert_eq!(
            cluster.get_view() == view,
            keeps_leader,
            "round trips of {round_trip_ms} ms"
        );
    }
}
