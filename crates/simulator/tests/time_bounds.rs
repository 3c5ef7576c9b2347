//! Seeds that broke a time bound, and generated scenarios with Byzantine validators near everyone.

#[allow(dead_code, reason = "each test crate uses a part")]
mod common;

use common::{assert_seeds_pass, run_passing_scenario};
use vatrena_simulator::simulation::{
    Behavior, DelayProfile, FIRST_NEAR_BYZANTINE_SEED, FaultKind, LeaderStrategy, Mark, Scenario,
};

/// A validator starts 16 minutes behind, and commits a block of that date with the Byzantine ones.
#[test]
fn commits_resume_after_a_clock_correction_that_no_recent_block_confirms() {
    run_passing_scenario(&Scenario::generate(610_026_642));
}

/// A slow disk recovers just as the view of a silent leader becomes active.
#[test]
fn batch_commits_within_its_bound_under_a_byzantine_leader_after_a_power_loss() {
    run_passing_scenario(&Scenario::generate(610_035_222));
}

/// The Byzantine leader acknowledges each batch, and attests to none before a distant holder has it.
#[test]
fn censored_lane_keeps_up_although_each_poll_for_its_tip_fails() {
    run_passing_scenario(&Scenario::generate(831_005_291));
}

#[test]
fn generated_scenarios_with_byzantine_validators_near_everyone_pass() {
    let scenarios: Vec<_> = (FIRST_NEAR_BYZANTINE_SEED..FIRST_NEAR_BYZANTINE_SEED + 900)
        .map(Scenario::generate)
        .filter(|scenario| scenario.delay_profile == DelayProfile::NearByzantine)
        .collect();
    assert!(scenarios.len() >= 100, "{} scenarios", scenarios.len());
    assert_seeds_pass(0..100, &[], |index| scenarios[index as usize].clone());
}

/// Junk headers must not displace the fetches of an honest lane's unordered batches.
#[test]
fn honest_lanes_settle_on_narrow_links_under_junk_headers_and_false_acknowledgements() {
    use Behavior::*;
    assert_seeds_pass(0..200, &[Mark::JunkHeadersSent], |seed| Scenario {
        link_bytes_per_second: 2e5,
        transactions_per_batch: 16,
        delay_profile: DelayProfile::Uniform,
        has_final_load: false,
        fault_kinds: vec![FaultKind::BulkReset, FaultKind::SlowBulk],
        reactive_stall_percent: 20,
        behaviors: vec![
            Silent,
            FalseAck,
            WithholdBody,
            VaryBody,
            BadSync,
            JunkHeaders,
        ],
        leader_strategies: vec![
            LeaderStrategy::Genuine,
            LeaderStrategy::CensorUntilComplaint,
        ],
        ..Scenario::create_default(seed, 8, 3)
    });
}

/// An owner seals its last batch while the statuses of a validator that the quorum needs are late.
#[test]
fn batch_reaches_a_validator_soon_after_its_bulk_link_recovers() {
    run_passing_scenario(&Scenario::generate(832_006_931));
}

/// A leader dates round 0 before its clock's correction takes effect, and only it votes for that block.
#[test]
fn commits_resume_after_a_view_whose_first_block_was_dated_in_the_past() {
    run_passing_scenario(&Scenario::generate(910_013_844));
}
