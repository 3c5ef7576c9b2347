//! Byzantine validators that are near everyone keep the quorum's round trip short, and choose the time
//! to each certificate. The deadlines must still cover the links to a correct leader (C6).

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use vatrena_consensus::{Attestation, BlameReason, Complaint, Config, Input, Message, Poll};
use vatrena_types::{Parameters, ValidatorIndex};

use crate::{
    harness::{Cluster, get_batch_id, milliseconds},
    honest_leaders::sign_certificate,
    time_bounds::start_settled_cluster,
};

/// What the Byzantine validators withhold.
#[derive(Debug, Clone, Copy)]
enum Withholding {
    Attestations,
    /// Attestations, and votes of every kind in one second of four.
    AttestationsAndSomeVotes,
}

/// Runs five validators with a short burst of batches each second. The links of the first
/// `distant_count` honest validators to the other honest ones take `delay_ms`; the leader is the last
/// of the three. Returns the honest validators' blames of that leader.
fn list_blames_of_correct_leader(
    delta_ms: u64,
    delay_ms: u64,
    distant_count: usize,
    withholding: Withholding,
) -> Vec<BlameReason> {
    let mut cluster = Cluster::new(5);
    cluster.config = Config {
        is_lottery_rigged: true,
        ..Config::new(Parameters::recommend_values(delta_ms, 5))
    };
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(10 * delta_ms));
    let (view, byzantine) = (cluster.get_view(), cluster.list_last_leaders(2));
    let honest = [2, 1, 0].map(|offset| cluster.get_leader(offset));
    let is_long_link = move |ends: [ValidatorIndex; 2]| {
        ends.iter().all(|end| honest.contains(end))
            && ends.iter().any(|end| honest[..distant_count].contains(end))
    };
    for index in honest {
        for peer in honest
            .into_iter()
            .filter(|&peer| peer != index && is_long_link([index, peer]))
        {
            let round_trip = Some(milliseconds(2 * delay_ms));
            cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
        }
    }
    let extra_delay = milliseconds(delay_ms) - cluster.control_delay;
    let withholds_votes = Rc::new(Cell::new(false));
    let (filter_byzantine, filter_withholds_votes) = (byzantine.clone(), withholds_votes.clone());
    cluster.filter = Box::new(move |sender, target, message| {
        if !filter_byzantine.contains(&sender) {
            return Some(extra_delay * u32::from(is_long_link([sender, target])));
        }
        let is_withheld = match message {
            Message::Attest { .. } | Message::Blame { .. } | Message::BlameCertificate(_) => true,
            Message::Heartbeat { .. } => false,
            _ => filter_withholds_votes.get(),
        };
        (!is_withheld).then_some(Duration::ZERO)
    });
    for second in 0..30 {
        withholds_votes
            .set(matches!(withholding, Withholding::AttestationsAndSomeVotes) && second % 4 == 3);
        cluster.active_lanes = vec![honest[1]];
        cluster.run_for(milliseconds(20));
        cluster.active_lanes.clear();
        cluster.run_for(milliseconds(980));
    }
    for index in byzantine {
        cluster.validators[index].events.clear();
    }
    cluster.list_blame_reasons(view)
}

#[test]
fn byzantine_validators_near_everyone_cause_no_blame_of_a_distant_correct_leader() {
    use Withholding::*;
    for (delta_ms, delay_ms, withholding) in [
        (100, 70, AttestationsAndSomeVotes),
        (200, 80, AttestationsAndSomeVotes),
        (200, 190, Attestations),
        (500, 200, Attestations),
        (500, 475, AttestationsAndSomeVotes),
    ] {
        let blames = list_blames_of_correct_leader(delta_ms, delay_ms, 3, withholding);
        assert_eq!(blames, [], "Δ = {delta_ms} ms, links of {delay_ms} ms");
    }
}

#[test]
fn byzantine_validators_that_make_commits_wait_for_a_distant_voter_cause_no_blame() {
    for (delta_ms, delay_ms) in [(100, 40), (100, 99), (200, 190)] {
        let withholding = Withholding::AttestationsAndSomeVotes;
        let blames = list_blames_of_correct_leader(delta_ms, delay_ms, 1, withholding);
        assert_eq!(blames, [], "Δ = {delta_ms} ms, links of {delay_ms} ms");
    }
}

/// The notice, the request, its answer and the proposal each cross the link to the leader.
#[test]
fn complaints_that_their_owner_keeps_from_a_distant_leader_cause_no_blame() {
    let mut cluster = start_settled_cluster(5);
    let view = cluster.get_view();
    let [leader, victim, owner] = [0, 1, 2].map(|offset| cluster.get_leader(offset));
    cluster.active_lanes.clear();
    cluster.run_for(milliseconds(500));
    let (delay, peer) = (milliseconds(99), leader);
    let round_trip = Some(2 * delay);
    cluster.apply_input(victim, Input::LinkMeasured { peer, round_trip });
    let extra_delay = delay - cluster.control_delay;
    // The victim's other round trips stay short, as if Byzantine validators answered its probes.
    cluster.filter = Box::new(move |sender, target, _| {
        Some(extra_delay * u32::from([sender, target].contains(&victim)))
    });
    for height in 100..130 {
        let poll = Poll {
            timestamp_ms: cluster.get_time().wall_ms,
            candidates: vec![get_batch_id(owner, height)],
        };
        let certificate = sign_certificate(&cluster, Attestation::attest_all(&poll));
        let message = Message::Complaint(Arc::new(Complaint { poll, certificate }));
        cluster.apply_input(
            victim,
            Input::Message {
                peer: owner,
                message,
            },
        );
        cluster.run_for(milliseconds(500));
    }
    assert_eq!(cluster.list_blame_reasons(view), []);
}
