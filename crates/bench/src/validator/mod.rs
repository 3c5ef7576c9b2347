//! A validator process with hooks: the unchanged node library, emulated links and lies.
//!
//! Each line on its standard input is the JSON list of the faults that are active from then on.

mod shaping;

use anyhow::{Context, Result};
use vatrena_network::{LinkLayer, MeshHooks};
use vatrena_node::operator::logging::{LogFormat, install_logger};
use vatrena_node::{Hooks, Node};

use self::shaping::Shaper;
use crate::counters::Counters;
use crate::plan::{Plan, RunDirectory};
use crate::schedule::ScheduledFault;

/// Runs `validator` of the plan in `directory` until SIGTERM.
pub fn run_validator(directory: &RunDirectory, validator: usize) -> Result<()> {
    let _logger = install_logger(LogFormat::Text)?;
    let plan = Plan::read_file(directory)?;
    let shaper = Shaper::new(&plan.workload, validator);
    let create_mesh_hooks = || MeshHooks {
        link_layer: shaper
            .is_needed()
            .then(|| Box::new(shaper.clone()) as Box<dyn LinkLayer>),
        frame_filter: None,
    };
    let hooks = Hooks {
        control: create_mesh_hooks(),
        bulk: create_mesh_hooks(),
        api_filter: None,
    };
    let apply_faults = move |faults: Vec<ScheduledFault>| shaper.apply_faults(&faults);
    // A validator that restarts during a fault is affected from its first message.
    apply_faults(read_faults().context("no list of faults on standard input")?);
    std::thread::Builder::new()
        .name("faults".into())
        .spawn(move || {
            std::iter::from_fn(read_faults).for_each(apply_faults);
        })?;
    Node::start_threads(&directory.get_node_directory(validator).0, hooks)?.run_until_stopped()
}

fn read_faults() -> Option<Vec<ScheduledFault>> {
    serde_json::from_str(&std::io::stdin().lines().next()?.ok()?).ok()
}

/// Returns the lies that `validator` has sent in this run.
pub fn read_lie_counts(directory: &RunDirectory, validator: usize) -> Counters {
    // An honest validator has no such file.
    let bytes = std::fs::read(directory.get_lie_counts_path(validator)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}
