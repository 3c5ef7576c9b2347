//! Exhaustive searches that finish in seconds. `README.md` of this crate lists the larger ones.

use vatrena_simulator::model::{ModelConfig, ModelMutation, check_model};

fn build_config(validator_count: usize, round_counts: &[usize]) -> ModelConfig {
    ModelConfig {
        validator_count,
        byzantine_count: (validator_count - 1) / 2,
        round_counts: round_counts.to_vec(),
        has_wide_start: true,
        has_voter_sets: false,
        has_stalls: true,
        has_early_echoes: true,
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

fn assert_mutations_fork(config: &ModelConfig, mutations: &[ModelMutation]) {
    for &mutation in mutations {
        assert_fork(&ModelConfig {
            mutation: Some(mutation),
            ..config.clone()
        });
    }
}

#[test]
fn three_validators_with_one_byzantine_never_fork() {
    assert_no_fork(&build_config(3, &[2, 1]));
    assert_no_fork(&build_config(3, &[1, 2]));
    assert_no_fork(&build_config(3, &[1, 1, 1]));
}

#[test]
fn four_validators_with_one_byzantine_never_fork() {
    assert_no_fork(&build_config(4, &[1, 1]));
}

/// Five is the smallest committee in which a fast and an ordinary certificate can conflict.
#[test]
fn five_validators_with_two_byzantine_never_fork() {
    assert_no_fork(&build_config(5, &[1, 1]));
    assert_no_fork(&ModelConfig {
        has_wide_start: false,
        ..build_config(5, &[2])
    });
}

/// With early echoes, this search takes many minutes.
#[test]
fn seven_validators_with_three_byzantine_never_fork() {
    assert_no_fork(&ModelConfig {
        has_early_echoes: false,
        ..build_config(7, &[1, 1])
    });
}

#[test]
fn elections_cause_no_fork_even_if_they_are_split() {
    for round_counts in [&[1, 0, 1][..], &[0, 1, 1]] {
        assert_no_fork(&build_config(5, round_counts));
    }
    assert_no_fork(&build_config(3, &[1, 0, 1, 1]));
}

#[test]
fn view_change_wait_during_the_election_forks_only_if_that_is_split() {
    let mutation = Some(ModelMutation::WaitDuringElection);
    assert_no_fork(&ModelConfig {
        mutation,
        ..build_config(3, &[1, 0, 1])
    });
    assert_fork(&ModelConfig {
        mutation,
        ..build_config(3, &[0, 1, 1])
    });
}

#[test]
fn sender_above_the_receive_budget_forks_even_without_a_stall() {
    for validator_count in [3, 5] {
        let config = ModelConfig {
            has_stalls: false,
            ..build_config(validator_count, &[1, 1])
        };
        assert_mutations_fork(&config, &[ModelMutation::NoSendBudget]);
    }
}

#[test]
fn unbounded_delays_cause_no_fork_without_a_byzantine_validator() {
    for (validator_count, round_counts) in [(3, [2, 1]), (4, [1, 1])] {
        assert_no_fork(&ModelConfig {
            byzantine_count: 0,
            has_unbounded_delays: true,
            ..build_config(validator_count, &round_counts)
        });
    }
}

#[test]
fn unbounded_delays_tolerate_one_byzantine_validator_only_in_an_even_committee() {
    let build_unbounded_config = |validator_count| ModelConfig {
        has_unbounded_delays: true,
        ..build_config(validator_count, &[1, 1])
    };
    assert_no_fork(&build_unbounded_config(4));
    assert_fork(&build_unbounded_config(3));
}

#[test]
fn previous_rules_fork_only_with_a_stall() {
    for validator_count in [3, 5] {
        let config = ModelConfig {
            mutation: Some(ModelMutation::PreviousRules),
            ..build_config(validator_count, &[1, 1])
        };
        assert_fork(&config);
        assert_no_fork(&ModelConfig {
            has_stalls: false,
            ..config
        });
    }
}

#[test]
fn weakening_a_wait_a_threshold_or_a_lock_rule_forks() {
    use ModelMutation::*;
    let mutations = [
        NoNarrowWait,
        ShortWideWait,
        LowFastQuorum,
        ShortViewChangeWait,
        NoLockRule,
        NoSecondLockCheck,
        SelfSelectedSetting,
        FastVoteForNarrowBlock,
        NoTieBreak,
        NoRivalCheck,
    ];
    assert_mutations_fork(&build_config(5, &[1, 1]), &mutations);
}

#[test]
fn removing_a_barrier_or_moving_it_before_the_write_forks() {
    use ModelMutation::*;
    let mutations = [
        NoVoteBarrier,
        NoConfirmationBarrier,
        NoActivationBarrier,
        NoLockFirst,
        VoteWaitBeforeWrite,
        ConfirmationBeforeWrite,
        ViewChangeWaitBeforeWrite,
        NoResynchronization,
    ];
    assert_mutations_fork(&build_config(5, &[1, 1]), &mutations);
}

#[test]
fn votes_out_of_round_order_fork() {
    use ModelMutation::*;
    let mutations = [VoteOutOfOrder, VoteAfterParentFastVote];
    assert_mutations_fork(&build_config(3, &[2, 1]), &mutations);
}

#[test]
fn fast_votes_out_of_round_order_fork() {
    assert_mutations_fork(&build_config(5, &[2]), &[ModelMutation::FastVoteOutOfOrder]);
}

#[test]
fn fast_vote_without_a_barrier_after_the_parent_forks() {
    assert_mutations_fork(&build_config(5, &[2]), &[ModelMutation::NoFastVoteBarrier]);
}

#[test]
fn vote_on_an_unconfirmed_parent_forks() {
    assert_mutations_fork(&build_config(5, &[2]), &[ModelMutation::UnconfirmedParent]);
}

fn build_voter_set_config(validator_count: usize, round_counts: &[usize]) -> ModelConfig {
    ModelConfig {
        has_voter_sets: true,
        ..build_config(validator_count, round_counts)
    }
}

#[test]
fn voter_sets_of_three_validators_never_fork() {
    assert_no_fork(&build_voter_set_config(3, &[2, 1]));
    assert_no_fork(&build_voter_set_config(3, &[1, 2]));
}

#[test]
fn voter_sets_of_four_validators_never_fork() {
    assert_no_fork(&build_voter_set_config(4, &[1, 1]));
}

/// The leader can name a single honest member, and stall the other two.
#[test]
fn voter_sets_of_five_validators_never_fork() {
    assert_no_fork(&build_voter_set_config(5, &[1, 1]));
    assert_no_fork(&ModelConfig {
        has_wide_start: false,
        ..build_voter_set_config(5, &[2])
    });
}

#[test]
fn weakening_a_rule_of_voter_sets_forks() {
    use ModelMutation::*;
    let config = ModelConfig {
        has_early_echoes: false,
        ..build_voter_set_config(5, &[1, 1])
    };
    let mutations = [
        LowVoterSetThreshold,
        NonMemberFastVote,
        UnsignedVoterSet,
        ShortNonMemberWait,
    ];
    assert_mutations_fork(&config, &mutations);
    assert_mutations_fork(
        &build_voter_set_config(3, &[2]),
        &[UnconfirmedVoterSetChange],
    );
}

#[test]
fn unbounded_delays_fork_only_with_a_voter_set_below_a_quorum() {
    let config = ModelConfig {
        has_unbounded_delays: true,
        ..build_voter_set_config(4, &[2])
    };
    assert_no_fork(&config);
    assert_mutations_fork(&config, &[ModelMutation::SmallVoterSet]);
}

#[test]
fn configuration_outside_the_bounds_is_refused() {
    let error = check_model(&build_config(64, &[1])).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("64 validators with 31 Byzantine")
    );
    let error = check_model(&build_config(3, &[9])).unwrap_err();
    assert!(error.to_string().contains("rounds [9]"));
}
