//! The sustained budget of C6: links that flap neither protect a censor nor replace a correct leader. Δ is 100 ms.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatrena_consensus::{BlameReason, Config, Input, Message, RemovedRule};
use vatrena_types::{Parameters, ValidatorIndex};

use crate::harness::{Cluster, milliseconds};

/// The links of a flapping host are timely for the first part of each period.
const FLAP_PERIOD_MS: u64 = 300;
const TIMELY_MS: u64 = 200;

fn start_cluster(removed_rules: &'static [RemovedRule]) -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.config = Config {
        is_lottery_rigged: true,
        removed_rules,
        ..Config::new(Parameters::recommend_values(100, 7))
    };
    cluster.start_validators(&cluster.list_validators());
    cluster.run_for(milliseconds(3_000));
    cluster.active_lanes = cluster.list_validators();
    cluster.run_for(milliseconds(200));
    cluster
}

/// Reports at both ends whether each link of `host` is timely, except those to `skipped_peers`.
fn measure_links(
    cluster: &mut Cluster,
    host: ValidatorIndex,
    skipped_peers: &[ValidatorIndex],
    is_timely: bool,
) {
    let round_trip = is_timely.then_some(2 * cluster.control_delay);
    for other in cluster.list_validators() {
        if other != host && !skipped_peers.contains(&other) {
            for (index, peer) in [(host, other), (other, host)] {
                cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
            }
        }
    }
}

/// Lets the links of `host` flap for up to 20 s. Returns after how long the view has ended.
fn measure_term(
    cluster: &mut Cluster,
    host: ValidatorIndex,
    skipped_peers: &[ValidatorIndex],
) -> Option<Duration> {
    let (view, start) = (cluster.get_view(), cluster.now);
    for elapsed_ms in (0..20_000).step_by(50) {
        measure_links(
            cluster,
            host,
            skipped_peers,
            elapsed_ms % FLAP_PERIOD_MS < TIMELY_MS,
        );
        cluster.run_for(milliseconds(50));
        if cluster.get_view() > view {
            return Some(cluster.now - start);
        }
    }
    None
}

/// The f Byzantine validators include the leader and never blame it, so the flapping host's blame is needed.
fn measure_term_of_censor(
    removed_rules: &'static [RemovedRule],
    answers_probes: bool,
) -> Option<Duration> {
    let mut cluster = start_cluster(removed_rules);
    let [leader, victim, flapping_host] = [0, 1, 2].map(|offset| cluster.get_leader(offset));
    let byzantine = [cluster.list_last_leaders(2), vec![leader]].concat();
    let late_peers = if answers_probes {
        Vec::new()
    } else {
        byzantine.clone()
    };
    for &peer in &late_peers {
        measure_links(&mut cluster, peer, &[], false);
    }
    let view = cluster.get_view();
    cluster.filter = Box::new(move |sender, target, message| {
        let is_dropped = match message {
            Message::Announce(_) | Message::AnnounceEarly(_) => {
                sender == victim && target == leader
            }
            Message::Complaint(_) => target == leader,
            Message::Blame { .. } => byzantine.contains(&sender) || byzantine.contains(&target),
            _ => false,
        };
        (!is_dropped).then_some(Duration::ZERO)
    });
    let term = measure_term(&mut cluster, flapping_host, &late_peers);
    assert!(
        term.is_none()
            || cluster
                .list_blame_reasons(view)
                .contains(&BlameReason::Censorship(victim))
    );
    term
}

/// The complaint, its deadline and the budget take 1.4 s, and the flapping host counts two thirds of the time.
#[test]
fn censor_is_replaced_while_the_links_of_a_needed_validator_flap() {
    for answers_probes in [true, false] {
        let term = measure_term_of_censor(&[], answers_probes);
        assert!(
            term.is_some_and(|term| term < milliseconds(2_200)),
            "{term:?}"
        );
        assert_eq!(
            measure_term_of_censor(&[RemovedRule::SustainedBudget], answers_probes),
            None
        );
    }
}

/// Its links really are slow: it receives everything 400 ms late, and the leader's messages 900 ms late.
#[test]
fn validator_without_a_timely_link_does_not_blame_for_its_own_delay() {
    let mut cluster = start_cluster(&[]);
    let (view, [leader, slow_host]) = (
        cluster.get_view(),
        [0, 1].map(|offset| cluster.get_leader(offset)),
    );
    // Every announcement is lost, so every batch is ordered on a complaint.
    let mut delay_percent = 0.0_f64;
    cluster.filter = Box::new(move |sender, target, message| {
        // The delay grows too slowly for a silence.
        delay_percent = (delay_percent + 0.005).min(100.0);
        let delay_ms = if sender == leader { 900 } else { 400 } * u64::from(target == slow_host);
        let is_announcement = matches!(message, Message::Announce(_) | Message::AnnounceEarly(_));
        (!is_announcement).then_some(milliseconds(delay_ms).mul_f64(delay_percent / 100.0))
    });
    measure_links(&mut cluster, slow_host, &[], false);
    cluster.run_for(milliseconds(20_000));
    assert_eq!(cluster.list_blame_reasons(view), []);
}

#[test]
fn correct_leader_stays_while_links_flap_and_every_batch_needs_a_complaint() {
    let mut cluster = start_cluster(&[]);
    let (view, flapping_host, late_peers) = (
        cluster.get_view(),
        cluster.get_leader(1),
        cluster.list_last_leaders(3),
    );
    for &peer in &late_peers {
        measure_links(&mut cluster, peer, &[], false);
    }
    cluster.bulk_jitter = milliseconds(500);
    cluster.filter = Box::new(|_, _, message| {
        (!matches!(message, Message::Announce(_) | Message::AnnounceEarly(_)))
            .then_some(Duration::ZERO)
    });
    assert_eq!(measure_term(&mut cluster, flapping_host, &late_peers), None);
    assert_eq!(cluster.list_blame_reasons(view), []);
}

/// Each validator has a timely link within its site. Wide rounds still commit, but round 0 of another view would not.
#[test]
fn correct_leader_stays_while_the_links_between_three_sites_are_late() {
    let mut cluster = start_cluster(&[]);
    let is_remote = |first: ValidatorIndex, second: ValidatorIndex| first.0 % 3 != second.0 % 3;
    let (view, delay) = (cluster.get_view(), Rc::new(Cell::new(Duration::ZERO)));
    let link_delay = delay.clone();
    cluster.filter = Box::new(move |sender, target, _| {
        Some(link_delay.get() * u32::from(is_remote(sender, target)))
    });
    for delay_ms in (0..=220).step_by(10) {
        delay.set(milliseconds(delay_ms));
        let round_trip = Some(2 * (cluster.control_delay + delay.get()));
        for index in cluster.list_validators() {
            for peer in
                (cluster.list_validators().into_iter()).filter(|&peer| is_remote(index, peer))
            {
                cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
            }
        }
        cluster.run_for(milliseconds(20));
    }
    cluster.run_for(milliseconds(30_000));
    assert_eq!(cluster.get_view(), view);
    cluster.wait_for_new_block(milliseconds(3_000));
}
