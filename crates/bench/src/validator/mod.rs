//! A validator process with hooks: the unchanged node library, emulated links and lies.
//!
//! Each line on its standard input is the JSON list of the faults that are active from then on.

mod byzantine;
mod shaping;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use vatrena_node::config::read_genesis;
use vatrena_node::operator::logging::{LogFormat, install_logger};
use vatrena_node::{Hooks, run_node};

pub use self::byzantine::Adversary;
use self::shaping::Shaper;
use crate::counters::Counters;
use crate::plan::{Plan, RunDirectory};
use crate::schedule::{FaultSchedule, ScheduledFault};

/// A killed validator loses the lie counts of at most this interval.
const LIE_COUNT_SAVE_INTERVAL: Duration = Duration::from_millis(250);

/// Runs `validator` of the plan in `directory` until SIGTERM.
pub fn run_validator(directory: &RunDirectory, validator: usize) -> Result<()> {
    vatrena_node::configure_allocator();
    let _logger = install_logger(LogFormat::Text)?;
    let workload = Plan::read_file(directory)?.workload;
    let genesis = read_genesis(&directory.get_genesis_path())?;
    let shaper = Shaper::new(&workload, validator);
    let adversary = Adversary::new(
        &genesis,
        workload.seed,
        validator,
        read_lie_counts(directory, validator),
    );

    let may_lie = (FaultSchedule::new(&workload).faults.iter()).any(|fault| {
        fault.behavior.is_some()
            && (fault.validators.is_none() || fault.affects_validator(validator))
    });
    if may_lie {
        let (adversary, path) = (adversary.clone(), directory.get_lie_counts_path(validator));
        spawn_thread(move || save_lie_counts(&adversary, path))?;
    }

    let (fault_adversary, fault_shaper) = (adversary.clone(), shaper.clone());
    let apply_faults = move |faults: Vec<ScheduledFault>| {
        fault_shaper.apply_faults(&faults);
        fault_adversary.apply_faults(&faults);
    };
    // A validator that restarts during a fault is affected from its first message.
    apply_faults(read_faults().context("no list of faults on standard input")?);
    spawn_thread(move || std::iter::from_fn(read_faults).for_each(apply_faults))?;
    let create_hooks = || {
        let mut hooks = Hooks {
            paces_loopback_clients: workload
                .network
                .as_ref()
                .is_some_and(|network| network.pace_api),
            ..Hooks::default()
        };
        if shaper.is_needed() {
            hooks.control.link_layer = Some(Box::new(shaper.clone()));
            hooks.bulk.link_layer = Some(Box::new(shaper.clone()));
        }
        if may_lie {
            adversary.install_hooks(&mut hooks);
        }
        hooks
    };
    run_node(
        &directory.get_node_directory(validator).0,
        create_hooks,
        |node| adversary.attach_node(node),
    )
}

fn spawn_thread(body: impl FnOnce() + Send + 'static) -> Result<()> {
    vatrena_runtime::spawn_thread("faults", body)?;
    Ok(())
}

fn read_faults() -> Option<Vec<ScheduledFault>> {
    serde_json::from_str(&std::io::stdin().lines().next()?.ok()?).ok()
}

fn save_lie_counts(adversary: &Adversary, path: PathBuf) {
    let mut saved_counts = Counters::default();
    loop {
        std::thread::sleep(LIE_COUNT_SAVE_INTERVAL);
        let counts = adversary.get_lie_counts();
        let bytes = serde_json::to_vec(&counts).expect("a map with string keys");
        if counts != saved_counts && vatrena_storage::write_atomically(&path, &bytes).is_ok() {
            saved_counts = counts;
        }
    }
}

/// Returns the lies that `validator` has sent in this run.
pub fn read_lie_counts(directory: &RunDirectory, validator: usize) -> Counters {
    // An honest validator has no such file.
    let bytes = std::fs::read(directory.get_lie_counts_path(validator)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}
