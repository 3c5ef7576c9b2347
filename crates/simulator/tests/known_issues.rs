//! Seeds that break a time bound. Neither forks or loses a payment.

#[allow(dead_code, reason = "each test crate uses a part")]
mod common;

use common::run_passing_scenario;
use vatrena_simulator::simulation::Scenario;

#[test]
#[should_panic(expected = "blamed the timely leader of view")]
fn timely_leader_is_not_blamed_for_a_complaint() {
    run_passing_scenario(&Scenario::generate(610_026_642));
}

#[test]
#[should_panic(expected = "did not reach Commit within")]
fn batch_commits_within_its_bound_under_a_byzantine_leader_after_a_power_loss() {
    run_passing_scenario(&Scenario::generate(610_035_222));
}
