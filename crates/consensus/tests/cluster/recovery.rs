//! Start-up, restarts, lost disks and partitions (C7, C8).

use std::sync::Arc;

use vatrena_consensus::{DiskCheck, Input, Message, Phase};
use vatrena_types::{CommitCertificate, CommitVote, Height, ValidatorIndex};

use crate::{
    harness::{Cluster, milliseconds},
    honest_leaders::sign_certificate,
};

#[test]
fn a_staggered_cold_start_finalizes_soon_after_the_last_validator_is_up() {
    for gap_ms in [0, 7, 40, 110] {
        let mut cluster = Cluster::new(7);
        for index in cluster.list_validators() {
            cluster.run_for(milliseconds(gap_ms));
            cluster.start_validators(&[index]);
        }
        cluster.wait_for_new_block(milliseconds(300));
    }
}

#[test]
fn a_bare_quorum_starts_after_the_startup_timeout() {
    for offset in 0..7 {
        let mut cluster = Cluster::new(7);
        let quorum: Vec<_> = (offset..offset + 4)
            .map(|view| cluster.committee.get_leader(view))
            .collect();
        cluster.start_validators(&quorum);
        assert!(cluster.wait_for_new_block(milliseconds(5_700)) > milliseconds(5_000));
    }
}

#[test]
fn a_rolling_restart_never_stalls_for_long() {
    for (is_loaded, pause_ms) in [(true, 150), (true, 600), (false, 150), (false, 600)] {
        let mut cluster = Cluster::start_loaded(4);
        if !is_loaded {
            cluster.active_lanes.clear();
        }
        for index in [0, 1, 2, 3, 3, 2, 1, 0] {
            cluster.kill_validators(&[ValidatorIndex(index)]);
            cluster.run_for(milliseconds(30));
            cluster.start_validators(&[ValidatorIndex(index)]);
            cluster.run_for(milliseconds(pause_ms));
            cluster.wait_for_new_block(milliseconds(if is_loaded { 400 } else { 1_200 }));
        }
    }
}

#[test]
fn an_idle_leader_passes_the_rounds_from_which_a_restarted_validator_abstains() {
    let mut cluster = Cluster::start_loaded(4);
    let (view, voter) = (cluster.get_view(), cluster.get_leader(1));
    cluster.active_lanes.clear();
    cluster.kill_validators(&[voter]);
    cluster.start_validators(&[voter]);
    cluster.wait_until(milliseconds(150), |cluster| {
        cluster.get_status(voter).phase == Phase::Abstaining
    });
    cluster.wait_until(milliseconds(1_700), |cluster| {
        cluster.get_status(voter).phase == Phase::Voting
    });
    cluster.run_for(cluster.control_delay);
    cluster.kill_validators(&[cluster.get_leader(2)]);
    cluster.wait_for_new_block(milliseconds(1_200));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn a_validator_with_an_empty_disk_jumps_to_the_newest_certificate() {
    let mut cluster = Cluster::start_loaded(4);
    let voter = cluster.get_leader(1);
    cluster.kill_validators(&[voter]);
    cluster.validators[voter].synced_records.clear();
    cluster.truncate_block_store(voter, Height(0));
    cluster.run_for(milliseconds(5_000));
    cluster.start_validators(&[voter]);
    cluster.wait_for_new_block(milliseconds(200));
    assert!(
        *cluster
            .get_validator(voter)
            .stored_blocks
            .keys()
            .next()
            .unwrap()
            > 150
    );
    cluster.wait_until(milliseconds(2_000), |cluster| {
        cluster.get_status(voter).phase == Phase::Voting
    });
}

#[test]
fn a_total_power_loss_at_any_moment_loses_no_finalized_block() {
    for delay_ms in 0..50 {
        let mut cluster = Cluster::start_loaded(3);
        // Nothing is reported as stored above this height, as if the block stores never synced.
        let stored_height = cluster.chain.len() as u64 - 1;
        cluster.stored_height_limit = Height(stored_height);
        cluster.run_for(milliseconds(1_000 + delay_ms));
        let all = cluster.list_validators();
        cluster.kill_validators(&all);
        for &index in &all {
            cluster.truncate_block_store(index, Height(stored_height));
        }
        cluster.stored_height_limit = Height::MAX;
        cluster.start_validators(&all);
        cluster.wait_for_new_block(milliseconds(500));
        for &index in &all {
            let blocks = &cluster.get_validator(index).stored_blocks;
            assert_eq!(blocks.len() as u64, *blocks.keys().next_back().unwrap());
        }
    }
}

#[test]
fn a_header_that_only_a_peer_has_is_recovered_by_hash() {
    let mut cluster = Cluster::start_loaded(4);
    let voter = cluster.get_leader(1);
    cluster.kill_validators(&[voter]);
    cluster.stored_height_limit = Height(cluster.chain.len() as u64);
    cluster.run_for(milliseconds(5_000));
    cluster.start_validators(&[voter]);
    let hash = cluster.chain[&(cluster.stored_height_limit + 10)];
    cluster.apply_input(voter, Input::RequestHeader(hash));
    cluster.wait_until(milliseconds(250), |cluster| {
        !cluster.get_validator(voter).recovered_headers.is_empty()
    });
    assert_eq!(
        cluster.get_validator(voter).recovered_headers[0].get_hash(),
        hash
    );
}

#[test]
fn commits_resume_at_once_after_a_long_loss_of_the_quorum() {
    let mut cluster = Cluster::start_loaded(5);
    let all = cluster.list_validators();
    let pairs: Vec<_> = all
        .iter()
        .flat_map(|&first| {
            ValidatorIndex::iter_below(first.into()).map(move |second| (first, second))
        })
        .collect();
    for &(first, second) in &pairs {
        cluster.disconnect_validators(first, second);
    }
    cluster.active_lanes.clear();
    cluster.run_for(milliseconds(60_000));
    cluster.active_lanes = all;
    for &(first, second) in &pairs {
        cluster.connect_validators(first, second);
    }
    cluster.wait_for_new_block(milliseconds(300));
}

#[test]
fn reconnections_lose_nothing_that_a_bare_quorum_needs() {
    let mut cluster = Cluster::start_loaded(5);
    let (view, leader, voter) = (
        cluster.get_view(),
        cluster.get_leader(0),
        cluster.get_leader(1),
    );
    cluster.kill_validators(&cluster.list_last_leaders(2));
    for delay_ms in 1..60 {
        cluster.run_for(milliseconds(delay_ms));
        // Replacing a connection drops the messages in flight.
        cluster.connect_validators(leader, voter);
        cluster.wait_for_new_block(milliseconds(200));
    }
    assert_eq!(cluster.get_view(), view);
}

/// Silences `validators`, except for what keeps them live and lets their peers start.
fn withhold_votes(cluster: &mut Cluster, validators: Vec<ValidatorIndex>) {
    cluster.filter = Box::new(move |sender, _, message| {
        let is_sent = !validators.contains(&sender)
            || matches!(
                message,
                Message::Heartbeat { .. } | Message::StateEnd { .. }
            );
        is_sent.then_some(milliseconds(0))
    });
}

#[test]
fn a_needed_validator_that_started_behind_votes_as_soon_as_its_clock_is_corrected() {
    for lag_ms in [3_000, 60_000, 3_600_000] {
        for has_seen_blocks in [false, true] {
            let mut cluster = Cluster::start_loaded(5);
            let (voter, others) = (cluster.get_leader(2), cluster.list_last_leaders(2));
            let all = cluster.list_validators();
            cluster.active_lanes = vec![voter];
            cluster.kill_validators(&all);
            cluster.run_for(milliseconds(6_000));
            cluster.validators[voter].clock_offset_ms = -lag_ms;
            if !has_seen_blocks {
                withhold_votes(&mut cluster, others.clone());
            }
            cluster.start_validators(&all);
            cluster.run_for(milliseconds(600));
            cluster.filter = Box::new(move |sender, _, _| {
                (!others.contains(&sender)).then_some(milliseconds(0))
            });
            cluster.validators[voter].clock_offset_ms = 0;
            // The step starts a recovery, and a view change may be under way.
            cluster.wait_for_new_block(milliseconds(1_500));
            cluster.run_for(milliseconds(500));
            let latency = cluster.measure_latency(milliseconds(1_000));
            assert!(latency < milliseconds(150), "{latency:?}, lag {lag_ms} ms");
        }
    }
}

/// Returns three stopped validators, and the last certificate that the first two formed before they returned to old
/// disks. The third has missed it.
pub fn restore_two_old_disks() -> (Cluster, [ValidatorIndex; 3], Arc<CommitCertificate>) {
    let mut cluster = Cluster::start_loaded(3);
    let all = [0, 1, 2].map(ValidatorIndex);
    cluster.active_lanes.clear();
    cluster.run_for(milliseconds(500));
    cluster.kill_validators(&all);
    let old_height = *cluster.chain.keys().next_back().unwrap();
    let old_records = all.map(|index| cluster.get_validator(index).synced_records.clone());
    cluster.start_validators(&all[..2]);
    cluster.run_for(milliseconds(8_000));
    cluster.kill_validators(&all);
    let tip = cluster
        .get_validator(all[1])
        .stored_blocks
        .values()
        .next_back()
        .unwrap();
    assert!(tip.height > old_height);
    let certificate = Arc::new(sign_certificate(&cluster, CommitVote(tip.get_ref())));
    for (index, records) in all.into_iter().zip(old_records) {
        cluster.validators[index].synced_records = records;
        cluster.truncate_block_store(index, old_height);
    }
    (cluster, all, certificate)
}

pub fn start_with_disk_check(cluster: &mut Cluster, index: ValidatorIndex, check: DiskCheck) {
    cluster.start_validators(&[index]);
    cluster.apply_input(index, Input::DiskChecked(DiskCheck::Pending));
    cluster.apply_input(index, Input::DiskChecked(check));
}

/// The delays end before the answers, during the last wait of a start-up without the timeout, and during that with it.
#[test]
fn certificate_of_a_store_keeps_an_unchecked_old_disk_from_starting_beside_a_lagging_peer() {
    for delay_ms in [0, 50, 2_000, 5_050] {
        let (mut cluster, [unchecked, outdated, lagging], certificate) = restore_two_old_disks();
        start_with_disk_check(&mut cluster, unchecked, DiskCheck::Failed);
        start_with_disk_check(&mut cluster, outdated, DiskCheck::Pending);
        cluster.start_validators(&[lagging]);
        cluster.run_for(milliseconds(delay_ms));
        cluster.apply_input(outdated, Input::DiskChecked(DiskCheck::Outdated));
        cluster.apply_input(outdated, Input::StoredCertificate(certificate));
        cluster.run_for(milliseconds(20_000));
        assert_eq!(
            cluster.get_status(unchecked).phase,
            Phase::Starting,
            "delay_ms = {delay_ms}"
        );
    }
}

#[test]
fn certificate_of_a_store_does_not_keep_an_intact_unchecked_disk_from_starting() {
    let mut cluster = Cluster::start_loaded(3);
    let all @ [unchecked, outdated, intact] = [0, 1, 2].map(ValidatorIndex);
    cluster.kill_validators(&all);
    let tip = cluster
        .get_validator(outdated)
        .stored_blocks
        .values()
        .next_back()
        .unwrap();
    let certificate = Arc::new(sign_certificate(&cluster, CommitVote(tip.get_ref())));
    cluster.validators[outdated].synced_records.clear();
    cluster.truncate_block_store(outdated, Height(0));
    start_with_disk_check(&mut cluster, unchecked, DiskCheck::Failed);
    start_with_disk_check(&mut cluster, outdated, DiskCheck::Outdated);
    cluster.start_validators(&[intact]);
    cluster.apply_input(outdated, Input::StoredCertificate(certificate));
    cluster.wait_for_new_block(milliseconds(7_000));
}
