//! The leader's selection of voter sets (L1), and faults of their members.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
    time::Duration,
};

use vatrena_consensus::Message;
use vatrena_types::{
    Height, Signature, ValidatorIndex, ValidatorSet, VoteSetting, testing::TestNetwork,
};

use crate::harness::{Cluster, draw_fraction, milliseconds};

/// Bulk delay, one block interval, seven message delays and two syncs.
const LATENCY_WITHOUT_WAIT: Duration = milliseconds(10 + 25 + 21 + 2);

fn start_cluster(validator_count: usize) -> Cluster {
    let mut cluster = Cluster::with_network(&TestNetwork::with_payment_ids(validator_count, None));
    cluster.config.parameters.block_interval_ms = 25;
    cluster.start_validators(&cluster.list_validators());
    cluster.wait_for_new_block(milliseconds(600));
    cluster.active_lanes = cluster.list_validators();
    cluster.run_for(milliseconds(200));
    cluster
}

/// Returns the setting that each finalized block above `height` names.
fn list_settings(cluster: &Cluster, height: Height) -> Vec<VoteSetting> {
    let blocks = &cluster.get_validator(cluster.get_leader(0)).stored_blocks;
    (blocks
        .range(height + 1..)
        .map(|(_, header)| header.child_setting))
    .collect()
}

fn get_setting(cluster: &Cluster) -> VoteSetting {
    *list_settings(cluster, Height(0)).last().unwrap()
}

fn get_height(cluster: &Cluster) -> Height {
    cluster.get_status(cluster.get_leader(0)).finalized_height
}

/// Starts a cluster of 16 in which 7 validators have no lane, and their echoes pass through `edit_echo`. They send
/// no votes or locks. The result counts the rounds in which the leader has voted, and so has waited.
fn start_with_withholders(
    mut edit_echo: impl FnMut(ValidatorIndex, &mut Message) -> Option<Duration> + 'static,
) -> (Cluster, Rc<RefCell<BTreeSet<u64>>>) {
    let mut cluster = start_cluster(16);
    let (leader, byzantine) = (cluster.get_leader(0), cluster.list_last_leaders(7));
    cluster
        .active_lanes
        .retain(|lane| !byzantine.contains(lane));
    let waited_rounds = Rc::new(RefCell::new(BTreeSet::new()));
    let rounds = waited_rounds.clone();
    cluster.filter = Box::new(move |sender, _, message| match message {
        Message::Echo { .. } if byzantine.contains(&sender) => edit_echo(sender, message),
        Message::Vote { .. } | Message::Lock(_) if byzantine.contains(&sender) => None,
        Message::Vote { block, .. } if sender == leader => {
            rounds.borrow_mut().insert(block.round);
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    (cluster, waited_rounds)
}

fn remove_fast_vote(message: &mut Message) -> Option<Duration> {
    if let Message::Echo { fast_vote, .. } = message {
        *fast_vote = None;
    }
    Some(Duration::ZERO)
}

#[test]
fn no_block_waits_with_up_to_f_validators_down() {
    for (validator_count, down_counts) in [
        (3, &[1][..]),
        (4, &[1]),
        (5, &[1, 2]),
        (7, &[1, 2, 3]),
        (16, &[1, 3, 4, 5, 6, 7]),
        (64, &[17, 31]),
    ] {
        for &down_count in down_counts {
            let mut cluster = start_cluster(validator_count);
            let view = cluster.get_view();
            cluster.kill_validators(&cluster.list_last_leaders(down_count));
            cluster.run_for(milliseconds(250));
            let latency = cluster.measure_latency(milliseconds(300));
            assert!(
                latency <= LATENCY_WITHOUT_WAIT,
                "{down_count} of {validator_count} down: {latency:?}"
            );
            assert_eq!(cluster.get_view(), view);
        }
    }
}

#[test]
fn healthy_cluster_uses_all_voters_despite_jitter() {
    let mut cluster = start_cluster(16);
    let mut message_count = 0;
    cluster.filter = Box::new(move |_, _, _| {
        message_count += 1;
        Some(milliseconds(12).mul_f64(draw_fraction(message_count).powi(4)))
    });
    cluster.run_for(milliseconds(5_000));
    let settings = list_settings(&cluster, Height(0));
    assert!(settings.len() > 150 && settings.iter().all(|setting| *setting == VoteSetting::Wide));
}

#[test]
fn restarted_validators_return_to_the_set() {
    let mut cluster = start_cluster(7);
    let down = cluster.list_last_leaders(3);
    cluster.kill_validators(&down);
    cluster.run_for(milliseconds(300));
    let survivors = ValidatorSet::from_iter(cluster.list_running());
    assert_eq!(get_setting(&cluster), VoteSetting::VoterSet(survivors));
    cluster.start_validators(&down);
    cluster.wait_until(milliseconds(4_000), |cluster| {
        get_setting(cluster) == VoteSetting::Wide
    });
    assert!(cluster.measure_latency(milliseconds(300)) <= LATENCY_WITHOUT_WAIT);
}

/// They look responsive whenever they are not members, so only their growing exclusion keeps them out.
#[test]
fn validators_that_echo_without_fast_votes_delay_under_one_percent_of_the_rounds() {
    let (mut cluster, waited_rounds) =
        start_with_withholders(|_, message| remove_fast_vote(message));
    let (view, height) = (cluster.get_view(), get_height(&cluster));
    cluster.run_for(milliseconds(60_000));
    let (waited_count, round_count) = (
        waited_rounds.borrow().len(),
        list_settings(&cluster, height).len(),
    );
    assert!(
        (1..round_count / 100).contains(&waited_count),
        "{waited_count} of {round_count}"
    );
    assert!(cluster.measure_latency(milliseconds(1_000)) <= LATENCY_WITHOUT_WAIT);
    assert_eq!(cluster.get_view(), view);
}

/// In each set, only as many withhold as make it fail, so that the others stay members.
#[test]
fn validators_that_withhold_in_turns_delay_under_two_percent_of_the_rounds() {
    let byzantine = Rc::new(Cell::new(ValidatorSet::default()));
    let coalition = byzantine.clone();
    let (mut cluster, waited_rounds) = start_with_withholders(move |sender, message| {
        let Message::Echo {
            fast_vote: Some(vote),
            ..
        } = *message
        else {
            return Some(Duration::ZERO);
        };
        let members = vote
            .voter_set
            .unwrap_or(ValidatorIndex::iter_below(16).collect());
        let spare_count = members.len() - ((members.len() + 7) / 2 + 1);
        let mut withholders = coalition
            .get()
            .intersect(&members)
            .iter()
            .take(spare_count + 1);
        match withholders.any(|withholder| withholder == sender) {
            true => remove_fast_vote(message),
            false => Some(Duration::ZERO),
        }
    });
    byzantine.set(cluster.list_last_leaders(7).into_iter().collect());
    let (view, height) = (cluster.get_view(), get_height(&cluster));
    cluster.run_for(milliseconds(60_000));
    let (waited_count, round_count) = (
        waited_rounds.borrow().len(),
        list_settings(&cluster, height).len(),
    );
    assert!(
        (1..round_count / 50).contains(&waited_count),
        "{waited_count} of {round_count}"
    );
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn members_whose_fast_votes_take_nearly_two_deltas_are_excluded() {
    let (mut cluster, _) = start_with_withholders(|_, message| {
        let has_fast_vote = matches!(
            message,
            Message::Echo {
                fast_vote: Some(_),
                ..
            }
        );
        Some(milliseconds(if has_fast_vote { 90 } else { 0 }))
    });
    cluster.run_for(milliseconds(3_000));
    assert!(cluster.measure_latency(milliseconds(10_000)) <= LATENCY_WITHOUT_WAIT);
}

/// Its fast votes are overdue, but the only replacements never send theirs.
#[test]
fn slow_member_of_a_bare_quorum_is_not_replaced_by_a_withholder() {
    let (mut cluster, waited_rounds) =
        start_with_withholders(|_, message| remove_fast_vote(message));
    cluster.run_for(milliseconds(3_000));
    waited_rounds.borrow_mut().clear();
    let (slow_member, height) = (cluster.get_leader(1), get_height(&cluster));
    cluster.validators[slow_member].sync_delay = milliseconds(30);
    cluster.run_for(milliseconds(5_000));
    let settings = list_settings(&cluster, height);
    assert!(
        settings.iter().all(|setting| *setting == settings[0]),
        "{settings:?}"
    );
    assert_eq!(waited_rounds.borrow().len(), 0);
}

#[test]
fn non_members_certify_the_round_in_which_a_member_crashes_or_loses_its_disk() {
    for loses_disk in [false, true] {
        let mut cluster = start_cluster(7);
        let (view, non_members) = (cluster.get_view(), cluster.list_last_leaders(3));
        let silent = non_members.clone();
        cluster.filter = Box::new(move |sender, _, message| match silent.contains(&sender) {
            true => remove_fast_vote(message),
            false => Some(Duration::ZERO),
        });
        cluster.run_for(milliseconds(400));
        cluster.filter = Box::new(|_, _, _| Some(Duration::ZERO));
        let (members, member) = (
            get_setting(&cluster).get_voter_set().unwrap(),
            cluster.get_leader(1),
        );
        assert!(members.len() == 4 && members.contains(member));
        cluster.kill_validators(&[member]);
        if loses_disk {
            cluster.validators[member].synced_records.clear();
            cluster.truncate_block_store(member, Height(0));
            cluster.start_validators(&[member]);
        }
        cluster.wait_for_new_block(milliseconds(200));
        cluster.run_for(milliseconds(200));
        cluster.active_lanes.retain(|lane| *lane != member);
        assert!(cluster.measure_latency(milliseconds(300)) <= LATENCY_WITHOUT_WAIT);
        assert_eq!(cluster.get_view(), view);
    }
}

/// Only the leader remains of the four that signed, and no block store has the last blocks.
#[test]
fn blocks_of_a_set_survive_a_total_power_loss_without_f_of_their_signers() {
    for delay_ms in (0..25).step_by(3) {
        let mut cluster = start_cluster(7);
        let non_members = cluster.list_last_leaders(3);
        cluster.kill_validators(&non_members);
        cluster.run_for(milliseconds(300));
        let (signer, stored_height) = (cluster.get_leader(0), get_height(&cluster));
        cluster.stored_height_limit = stored_height;
        cluster.run_for(milliseconds(100 + delay_ms));
        assert!(get_setting(&cluster).get_voter_set().is_some());
        let (&height, &hash) = cluster.chain.last_key_value().unwrap();
        cluster.kill_validators(&cluster.list_running());
        cluster.truncate_block_store(signer, stored_height);
        cluster.stored_height_limit = Height::MAX;
        cluster.start_validators(&[&non_members[..], &[signer]].concat());
        cluster.wait_for_new_block(milliseconds(7_000));
        assert!(height > stored_height);
        let blocks = &cluster.get_validator(signer).stored_blocks;
        assert_eq!(blocks[&height].get_hash(), hash);
    }
}

/// They are muted for 10 s, and then look responsive again.
#[test]
fn validators_with_invalid_fast_votes_do_not_return_to_the_set() {
    let (mut cluster, waited_rounds) = start_with_withholders(|_, message| {
        if let Message::Echo {
            fast_vote: Some(vote),
            ..
        } = message
        {
            vote.signature = Signature([7; 64]);
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(milliseconds(1_000));
    assert!(!waited_rounds.take().is_empty());
    cluster.run_for(milliseconds(25_000));
    assert_eq!(waited_rounds.borrow().len(), 0);
}
