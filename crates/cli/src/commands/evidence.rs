//! `vatrena evidence`: checks stored evidence of equivocation offline.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_node::config::read_genesis;
use vatrena_node::control::evidence::verify_file;

use crate::output::{Exit, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file data/evidence/equivocation-INDEX.evidence of any node
    evidence: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let genesis = read_genesis(&arguments.genesis)?;
    let (validator, evidence) = verify_file(&arguments.evidence, &genesis.build_committee())?;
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
