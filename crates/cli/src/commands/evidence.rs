//! `vatrena evidence`: checks stored evidence of an equivocation or a fork offline.

use std::path::PathBuf;

use anyhow::{Context, Result};
use vatrena_node::config::read_genesis;
use vatrena_node::control::evidence::verify_file;
use vatrena_node::fork;

use crate::output::{Exit, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file data/evidence/equivocation-INDEX.evidence or chain-fork.evidence of any node
    evidence: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let genesis = read_genesis(&arguments.genesis)?;
    if let Some(evidence) = fork::read_file(&arguments.evidence)? {
        let [own_hash, conflicting_hash] = evidence
            .verify_evidence(&genesis.build_committee())
            .with_context(|| format!("{} is not valid evidence", arguments.evidence.display()))?;
        print_line(format_args!(
            "valid: two blocks are finalized at height {}: {own_hash} on this node, and {conflicting_hash}",
            evidence.height
        ))?;
        return Ok(Exit::Success);
    }
    // The signatures are valid only in their own epoch.
    let committee = genesis.build_committee();
    let results =
        (committee.iter_epochs()).map(|committee| verify_file(&arguments.evidence, committee));
    let (validator, evidence) = results.reduce(Result::or).expect("there is an epoch 0")?;
    let (first, second) = (evidence.first.block, evidence.second.block);
    print_line(format_args!(
        "valid: {} signed two proposals for round {} of view {}: {} and {}",
        genesis.validators[usize::from(validator)].name,
        first.round,
        first.view,
        first.hash,
        second.hash
    ))?;
    Ok(Exit::Success)
}
