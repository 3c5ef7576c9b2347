//! Depth-first search of the model's state graph.

use std::collections::HashSet;

use super::fingerprint::Fingerprinter;
use super::state::{NARROW, State};
use super::{ModelConfig, ModelConfigError};

/// The result of [`check_model`].
#[derive(Debug)]
pub struct ModelReport {
    /// Distinct states visited. Without a fork, these are all reachable states.
    pub state_count: usize,
    /// Highest number of blocks with commit certificates in one state. A search that never commits
    /// would prove nothing.
    pub max_committed_count: usize,
    /// The steps from the initial state to a fork, if one is reachable.
    pub fork_trace: Option<Vec<String>>,
}

struct Search<'a> {
    config: &'a ModelConfig,
    fingerprinter: Fingerprinter,
    visited: HashSet<u128, foldhash::fast::FixedState>,
    max_committed_count: usize,
}

/// Visits every state that is reachable under `config`, or stops at the first fork.
pub fn check_model(config: &ModelConfig) -> Result<ModelReport, ModelConfigError> {
    config.validate_fields()?;
    let mut search = Search {
        config,
        fingerprinter: Fingerprinter::new(config.get_honest_count()),
        visited: HashSet::default(),
        max_committed_count: 0,
    };
    let first_sets = match config.has_wide_start {
        true => config.iter_voter_sets().collect(),
        false => vec![NARROW],
    };
    let fork_trace = first_sets.into_iter().find_map(|members| {
        let mut trace = search.visit_state(&State::new(config, members))?;
        trace.push(format!(
            "The first round's honest fast voters are {members:#b}"
        ));
        trace.reverse();
        Some(trace)
    });
    Ok(ModelReport {
        state_count: search.visited.len(),
        max_committed_count: search.max_committed_count,
        fork_trace,
    })
}

impl Search<'_> {
    /// Returns the reversed trace to a fork. No step can be repeated, so the recursion depth is
    /// bounded by a few steps per validator and round.
    fn visit_state(&mut self, state: &State) -> Option<Vec<String>> {
        let fingerprint = self.fingerprinter.compute_fingerprint(self.config, state);
        if !self.visited.insert(fingerprint) {
            return None;
        }
        if let Some((first, second)) = state.find_fork(self.config) {
            return Some(vec![format!(
                "Blocks {first} and {second} conflict and both have commit certificates"
            )]);
        }
        let committed_count = state.list_committed_blocks(self.config).count();
        self.max_committed_count = self.max_committed_count.max(committed_count);
        let mut successor = state.clone();
        for step in state.list_steps(self.config) {
            successor.blocks.clone_from(&state.blocks);
            successor.validators.clone_from(&state.validators);
            successor.deadlines.clone_from(&state.deadlines);
            successor.arrived_view = state.arrived_view;
            if successor.apply_step(self.config, step)
                && let Some(mut trace) = self.visit_state(&successor)
            {
                trace.push(state.describe_step(step).to_string());
                return Some(trace);
            }
        }
        None
    }
}
