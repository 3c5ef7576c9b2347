//! Exhaustive searches that finish in seconds. `docs/testing.md` lists the larger ones.

use vatrena_simulator::model::ModelCommitRule::{
    Baseline, Narrow, ParentSelected, SelfSelected, Wide,
};
use vatrena_simulator::model::{ModelCommitRule, ModelConfig, ModelMutation, check_model};

const ALL_COMMIT_RULES: [ModelCommitRule; 4] = [Baseline, Wide, Narrow, ParentSelected];

fn build_config(
    validator_count: usize,
    liar_count: usize,
    round_counts: &[usize],
    commit_rule: ModelCommitRule,
) -> ModelConfig {
    ModelConfig {
        validator_count,
        liar_count,
        round_counts: round_counts.to_vec(),
        commit_rule,
        has_unbounded_delays: false,
        mutation: None,
    }
}

fn assert_no_fork(config: &ModelConfig) {
    let report = check_model(config).unwrap();
    assert_eq!(report.fork_trace, None, "{config}");
    let total_round_count: usize = config.round_counts.iter().sum();
    assert_eq!(
        report.max_committed_count, total_round_count,
        "{config}: no execution commits every round"
    );
}

fn assert_fork(config: &ModelConfig) {
    let report = check_model(config).unwrap();
    assert!(report.fork_trace.is_some(), "{config}: no fork found");
}

#[test]
fn three_validators_with_one_liar_never_fork() {
    assert_no_fork(&build_config(3, 1, &[1, 1], Baseline));
    for commit_rule in [Wide, Narrow, ParentSelected] {
        assert_no_fork(&build_config(3, 1, &[2, 2], commit_rule));
        assert_no_fork(&build_config(3, 1, &[1, 1, 1], commit_rule));
    }
}

#[test]
fn four_validators_with_one_liar_never_fork() {
    assert_no_fork(&build_config(4, 1, &[1], Baseline));
    for commit_rule in [Wide, Narrow, ParentSelected] {
        assert_no_fork(&build_config(4, 1, &[1, 1], commit_rule));
        assert_no_fork(&build_config(4, 1, &[2], commit_rule));
    }
}

/// Five is the smallest committee in which the wide and narrow echo thresholds differ.
#[test]
fn five_validators_with_two_liars_never_fork() {
    for commit_rule in [Wide, Narrow, ParentSelected] {
        assert_no_fork(&build_config(5, 2, &[1, 1], commit_rule));
        assert_no_fork(&build_config(5, 2, &[2], commit_rule));
    }
}

#[test]
fn unbounded_delays_cause_no_fork_without_a_liar() {
    for commit_rule in ALL_COMMIT_RULES {
        for (validator_count, round_counts) in [(3, [2, 1]), (4, [1, 1])] {
            assert_no_fork(&ModelConfig {
                has_unbounded_delays: true,
                ..build_config(validator_count, 0, &round_counts, commit_rule)
            });
        }
    }
}

#[test]
fn unbounded_delays_tolerate_one_liar_only_in_an_even_committee() {
    let build_unbounded_config = |validator_count| ModelConfig {
        has_unbounded_delays: true,
        ..build_config(validator_count, 1, &[1, 1], ParentSelected)
    };
    assert_no_fork(&build_unbounded_config(4));
    assert_fork(&build_unbounded_config(3));
}

#[test]
fn removing_a_wait_or_the_lock_rule_forks() {
    for commit_rule in ALL_COMMIT_RULES {
        for mutation in [
            ModelMutation::NoCommitWait,
            ModelMutation::NoViewChangeWait,
            ModelMutation::NoLockRule,
        ] {
            assert_fork(&ModelConfig {
                mutation: Some(mutation),
                ..build_config(3, 1, &[1, 1], commit_rule)
            });
        }
    }
}

#[test]
fn shortening_a_wait_or_lowering_the_echo_threshold_forks() {
    for commit_rule in [Wide, Narrow, ParentSelected] {
        for mutation in [
            ModelMutation::ShortCommitWait,
            ModelMutation::ShortViewChangeWait,
            ModelMutation::LowEchoThreshold,
        ] {
            assert_fork(&ModelConfig {
                mutation: Some(mutation),
                ..build_config(5, 2, &[1, 1], commit_rule)
            });
        }
    }
}

#[test]
fn block_that_selects_its_own_setting_forks() {
    assert_fork(&build_config(5, 2, &[1], SelfSelected));
}

#[test]
fn configuration_outside_the_bounds_is_refused() {
    let error = check_model(&build_config(64, 31, &[1], Wide)).unwrap_err();
    assert!(error.to_string().contains("64 validators with 31 liars"));
    let error = check_model(&build_config(3, 1, &[9], Wide)).unwrap_err();
    assert!(error.to_string().contains("rounds [9]"));
}
