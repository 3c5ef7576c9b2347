//! `vatrena evidence`: checks stored evidence of an equivocation or a fork offline.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use vatrena_node::config::{NodeDirectory, read_genesis};
use vatrena_node::epochs::apply_stored_changes;
use vatrena_node::evidence_file::{Evidence, EvidenceFile};
use vatrena_types::{Genesis, Height, SignedBatchHeader};

use crate::output::{Exit, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file chain-fork.evidence, equivocation-INDEX.evidence or lane-INDEX.fork in data/evidence of any node
    evidence: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let (mut genesis, path) = (read_genesis(&arguments.genesis)?, &arguments.evidence);
    let file = EvidenceFile::read_file(path)?;
    let describe_failure = || format!("{} is not valid evidence", path.display());
    if let Some(changes) = &file.changes {
        // After a fork, the genesis file may have the changes of the other chain.
        genesis = genesis.find_epoch(Height(0)).clone();
        (genesis.apply_changes(changes)).with_context(describe_failure)?;
    } else if let Some(directory) = std::path::absolute(path)?.ancestors().nth(3) {
        apply_stored_changes(&NodeDirectory(directory.to_owned()), &mut genesis)?;
    }
    // A committee may have signed past its boundary, which only its own epoch verifies.
    let results = (genesis.iter_epochs()).map(|epoch| verify_in_epoch(&file.evidence, epoch));
    let result = results.reduce(Result::or).expect("there is an epoch 0");
    let description = result.with_context(|| match file.changes {
        Some(_) => describe_failure(),
        None => format!(
            "{} in the epochs up to {}; for a later one, pass the output of `vatrena change export` as --genesis",
            describe_failure(),
            genesis.get_epoch()
        ),
    })?;
    print_line(format_args!("valid: {description}"))?;
    Ok(Exit::Success)
}

/// Returns what `evidence` proves.
fn verify_in_epoch(evidence: &Evidence, genesis: &Genesis) -> Result<String> {
    let committee = genesis.build_committee();
    Ok(match evidence {
        Evidence::ChainFork(fork) => {
            let [own_hash, conflicting_hash] = fork.verify_evidence(&committee)?;
            format!(
                "two blocks are finalized at height {}: {own_hash} on this node, and {conflicting_hash}",
                fork.height
            )
        }
        Evidence::Equivocation(equivocation) => {
            let validator = equivocation.verify_evidence(&committee)?;
            let (first, second) = (equivocation.first.block, equivocation.second.block);
            format!(
                "{} signed two proposals for round {} of view {}: {} and {}",
                genesis.validators[validator].name,
                first.round,
                first.view,
                first.hash,
                second.hash
            )
        }
        Evidence::LaneFork(headers) => {
            let [first, second] = headers.map(|signed| signed.header);
            ensure!(
                (first.lane, first.height) == (second.lane, second.height) && first != second,
                "the headers are not two different ones for one height of one lane"
            );
            let is_signed = |signed: &SignedBatchHeader| signed.verify_signature(&committee);
            ensure!(
                headers.iter().all(is_signed),
                "a header is not signed by the owner of lane {}",
                first.lane
            );
            format!(
                "{} signed two batches for height {} of its lane, which a lost disk can also cause",
                genesis.validators[first.lane].name, first.height
            )
        }
    })
}
