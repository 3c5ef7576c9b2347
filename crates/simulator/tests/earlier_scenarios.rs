//! The scenarios of three seeds that failed at 6ce8c64. The generator has changed since, so those seeds
//! now draw other scenarios.

#[allow(dead_code, reason = "each test crate uses a part")]
mod common;

use std::time::Duration;

use common::{assert_seeds_pass, run_passing_scenario};
use vatrena_simulator::simulation::{
    AttackSettings, Behavior::*, DelayProfile, FaultKind, LeaderStrategy, Mark, Scenario,
};
use vatrena_types::Parameters;

const SEED_COUNT: u64 = 20;

/// Returns the settings that at least two of the scenarios share.
fn build_base_scenario(seed: u64, validator_count: usize, byzantine_count: usize) -> Scenario {
    let scenario = Scenario::create_default(seed, validator_count, byzantine_count);
    Scenario {
        parameters: Parameters {
            block_interval_ms: 25,
            window_rounds: 8,
            startup_timeout_ms: 2_000,
            max_clock_skew_ms: 200,
            ..scenario.parameters
        },
        checkpoint_record_count: 4,
        link_bytes_per_second: 2e5,
        transactions_per_batch: 16,
        max_sync_latency: Duration::from_millis(25),
        delay_profile: DelayProfile::Uniform,
        has_final_load: false,
        fault_interval: Duration::from_millis(100),
        reactive_stall_percent: 3,
        ..scenario
    }
}

fn build_narrow_links_with_all_faults(seed: u64) -> Scenario {
    use LeaderStrategy::{Censor, Equivocate, Silent, SlowLeader};
    let scenario = build_base_scenario(seed, 4, 0);
    Scenario {
        first_byzantine_view: None,
        parameters: Parameters {
            window_rounds: 16,
            startup_timeout_ms: 500,
            availability_ttl_ms: 2_050,
            max_clock_skew_ms: 100,
            ..scenario.parameters
        },
        checkpoint_record_count: 32,
        max_bulk_delay: Duration::from_nanos(12_973_404),
        fault_kinds: [&FaultKind::ALL[..], &[FaultKind::ForcedViewChange; 6]].concat(),
        fault_period: Duration::from_nanos(6_042_743_032),
        behaviors: vec![Blame, VaryBody],
        leader_strategies: vec![Censor, SlowLeader, Silent, Equivocate, Equivocate],
        attack: AttackSettings {
            victim_count: 4,
            leader_delay: Duration::from_nanos(23_214_675),
            release_interval: Duration::from_nanos(419_351_133),
            edge_percent: 100,
            flood_frame_count: 512,
            hoard_depth: 24,
            ..scenario.attack
        },
        ..scenario
    }
}

fn build_narrow_links_with_flood(seed: u64) -> Scenario {
    use LeaderStrategy::{CensorUntilComplaint, Genuine};
    let scenario = build_base_scenario(seed, 8, 3);
    Scenario {
        parameters: Parameters {
            availability_ttl_ms: 2_250,
            ..scenario.parameters
        },
        max_bulk_delay: Duration::from_nanos(9_466_943),
        fault_kinds: vec![FaultKind::BulkReset, FaultKind::SlowBulk],
        reactive_fault_percent: 3,
        reactive_stall_percent: 20,
        fault_period: Duration::from_nanos(3_838_680_301),
        behaviors: vec![
            Silent,
            TimeCertificates,
            FalseAck,
            WithholdBody,
            VaryBody,
            UnderstateHistory,
            Flood,
            BadSync,
            JunkHeaders,
        ],
        leader_strategies: vec![Genuine, CensorUntilComplaint],
        attack: AttackSettings {
            victim_count: 2,
            leader_delay: Duration::from_nanos(56_766_879),
            release_interval: Duration::from_nanos(224_580_252),
            edge_percent: 100,
            flood_frame_count: 512,
            hoard_depth: 2,
            ..scenario.attack
        },
        ..scenario
    }
}

fn build_forced_view_changes(seed: u64) -> Scenario {
    use LeaderStrategy::{DelayFinality, Equivocate};
    let scenario = build_base_scenario(seed, 4, 1);
    Scenario {
        parameters: Parameters {
            block_interval_ms: 50,
            availability_ttl_ms: 2_300,
            ..scenario.parameters
        },
        link_bytes_per_second: 1e8,
        transactions_per_batch: 1,
        delay_profile: DelayProfile::Maximal,
        max_bulk_delay: Duration::from_nanos(84_001_787),
        batch_interval: Duration::from_millis(200),
        has_final_load: true,
        fault_kinds: vec![FaultKind::ForcedViewChange],
        reactive_fault_percent: 20,
        fault_period: Duration::from_nanos(4_294_441_605),
        behaviors: vec![
            DropMessages,
            TimeCertificates,
            WithholdBody,
            Flood,
            BadSync,
            JunkHeaders,
            ComplaintFlood,
        ],
        leader_strategies: vec![DelayFinality, Equivocate, Equivocate],
        attack: AttackSettings {
            victim_count: 3,
            leader_delay: Duration::from_nanos(35_902_033),
            release_interval: Duration::from_nanos(527_972_677),
            edge_percent: 30,
            flood_frame_count: 32,
            hoard_depth: 8,
            ..scenario.attack
        },
        ..scenario
    }
}

#[test]
fn lanes_settle_on_narrow_links_after_every_kind_of_fault() {
    let seeds = 4_072_238..4_072_238 + SEED_COUNT;
    assert_seeds_pass(
        seeds,
        &[Mark::QueueItemDropped],
        build_narrow_links_with_all_faults,
    );
}

#[test]
fn lanes_settle_on_narrow_links_under_junk_headers_and_a_flood() {
    let seeds = 4_095_840..4_095_840 + SEED_COUNT;
    assert_seeds_pass(
        seeds,
        &[Mark::JunkHeadersSent],
        build_narrow_links_with_flood,
    );
}

#[test]
fn lanes_settle_under_a_byzantine_leader_after_forced_view_changes() {
    let seeds = 4_017_225..4_017_225 + SEED_COUNT;
    assert_seeds_pass(seeds, &[Mark::ViewChanged], build_forced_view_changes);
}

/// The validator misses about 2,000 small blocks, each with a batch of one payment.
#[test]
fn suspended_validator_catches_up_within_the_recovery_timeout_on_narrow_links() {
    for seed in 0..SEED_COUNT {
        let report = run_passing_scenario(&Scenario {
            fault_kinds: Vec::new(),
            reactive_stall_percent: 0,
            has_final_load: true,
            transactions_per_batch: 1,
            final_suspension: Some(Duration::from_secs(57)),
            ..build_narrow_links_with_all_faults(seed)
        });
        let recovery_time = report.outcome.unwrap();
        assert!(
            recovery_time <= Duration::from_secs(10),
            "catch-up took {recovery_time:?} in seed {seed}"
        );
    }
}
