//! `vatrena recovery`: continues a network after a fork, or after most validators have lost their disks.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use vatrena_node::node_user::{switch_to_key_owner, switch_to_node_user};
use vatrena_node::{
    config::{NodeDirectory, read_genesis},
    recovery::{
        Application, FILE_VERSION, REPORT_VERSION, StoppedNode, apply_decision, find_member,
        inspect_node, read_member_keys,
    },
};
use vatrena_recovery::{
    Decision, MAX_KEPT_BLOCKS, Report, decide_recovery, decide_without_unverified,
};
use vatrena_sender::output_file::write_file;
use vatrena_storage::{read_checksummed, write_checksummed};
use vatrena_types::{Digest, Height};

use crate::output::{Exit, format_timestamp, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a report on what a stopped node has, without changing the node
    Inspect {
        /// The directory of a stopped node
        #[arg(long)]
        dir: PathBuf,
        /// The report's file
        #[arg(long)]
        output: PathBuf,
        /// How much of the end of the log to check for damage; of older blocks, only that their files exist
        #[arg(long, default_value_t = 16)]
        verify_gib: u32,
        /// Also report the hash of every block in this range, as `decide` may request after a fork
        #[arg(long, value_name = "FIRST-LAST", value_parser = parse_range)]
        hashes: Vec<(Height, Height)>,
    },
    /// Derive from the members' reports the block from which the network continues
    Decide {
        /// The network's genesis file
        #[arg(long)]
        genesis: PathBuf,
        /// The decision's file
        #[arg(long)]
        output: PathBuf,
        /// After a fork, the chain that continues. Without this option, the command lists the chains
        #[arg(long, value_name = "HASH")]
        chain: Option<Digest>,
        /// Decide although clients cannot tell all kept blocks of a fork from the abandoned ones, and refuse both
        #[arg(long)]
        allow_missing_hashes: bool,
        /// Decide although a report names damaged, missing or unverifiable data that may have later blocks
        #[arg(long)]
        abandon_unverified: bool,
        /// The reports of all nodes that can be inspected
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Apply the members' decision to a stopped node, deleting nothing, or to the genesis file of a client
    Apply {
        /// The directory of a stopped node
        #[arg(long, required_unless_present = "genesis")]
        dir: Option<PathBuf>,
        /// The genesis file of a client or a verifier, which then refuses the receipts of abandoned blocks
        #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "abandon_unreported"])]
        genesis: Option<PathBuf>,
        /// Apply the decision although the node has finalized blocks that were in no report, or has lost a directory of its log since its report
        #[arg(long)]
        abandon_unreported: bool,
        /// The decision's file
        decision: PathBuf,
    },
}

pub fn run_command(command: Command) -> Result<Exit> {
    match command {
        Command::Inspect {
            dir,
            output,
            verify_gib,
            hashes,
        } => write_report(&dir, &output, verify_gib, &hashes)?,
        Command::Decide {
            genesis,
            output,
            chain,
            allow_missing_hashes,
            abandon_unverified,
            reports,
        } => write_decision(
            &genesis,
            &reports,
            chain,
            (allow_missing_hashes, abandon_unverified),
            &output,
        )?,
        Command::Apply {
            dir,
            genesis,
            abandon_unreported,
            decision,
        } => match (dir, genesis) {
            (Some(dir), _) => apply_to_node(&dir, read_decision(&decision)?, abandon_unreported)?,
            (None, genesis) => {
                let path = genesis.expect("--dir or --genesis is required");
                apply_to_genesis(&path, &read_decision(&decision)?)?
            }
        },
    }
    Ok(Exit::Success)
}

fn parse_range(text: &str) -> Result<(Height, Height)> {
    let (first, last) = text.split_once('-').context("expected FIRST-LAST")?;
    Ok((first.parse()?, last.parse()?))
}

fn write_report(
    directory: &Path,
    output: &Path,
    verify_gib: u32,
    hashed_ranges: &[(Height, Height)],
) -> Result<()> {
    // If the inspection fails, an earlier report must not pass for its result.
    if read_checksummed::<Report>(output, REPORT_VERSION).is_ok_and(|report| report.is_some()) {
        std::fs::remove_file(output)
            .with_context(|| format!("cannot delete {}", output.display()))?;
    }
    let keys = read_member_keys(directory)?;
    let member = keys
        .as_ref()
        .map_or(Ok(None), |keys| find_member(directory, keys, &[]))?;
    let mut report = inspect_node(
        &StoppedNode::open(directory)?,
        member,
        u64::from(verify_gib) << 30,
        hashed_ranges,
    )?;
    report.unknown_member = keys.filter(|_| member.is_none());
    for omission in &report.omissions {
        crate::output::print_diagnostic(format_args!("warning: {}", omission.description));
    }
    write_checksummed(std::path::absolute(output)?, REPORT_VERSION, &report)?;
    let content = match report.headers.iter().map(|header| header.height).max() {
        Some(height) => format!("headers up to block {height}"),
        None => "no header".to_owned(),
    };
    print_line(format_args!(
        "wrote {}: {} has {content}",
        output.display(),
        report.get_node_name()
    ))
}

fn write_decision(
    genesis: &Path,
    paths: &[PathBuf],
    chain: Option<Digest>,
    (allows_missing_hashes, abandons_unverified): (bool, bool),
    output: &Path,
) -> Result<()> {
    let read_report = |path: &PathBuf| -> Result<Report> {
        let report = read_checksummed(path, REPORT_VERSION)
            .context("expected a file of this release's `vatrena recovery inspect`")?;
        report.with_context(|| format!("{} does not exist", path.display()))
    };
    let reports = paths.iter().map(read_report).collect::<Result<Vec<_>>>()?;
    let genesis = read_genesis(genesis)?;
    let (decision, abandoned, unverified) = match abandons_unverified {
        true => decide_without_unverified(&genesis, &reports, chain)?,
        false => {
            let (decision, abandoned) = decide_recovery(&genesis, &reports, chain)?;
            (decision, abandoned, Vec::new())
        }
    };
    let ranges = decision.list_incomplete_ranges();
    let options = String::from_iter(
        ranges
            .iter()
            .map(|(first, last)| format!(" --hashes {first}-{last}")),
    );
    ensure!(
        ranges.is_empty() || allows_missing_hashes,
        "a reported chain may have forked where the reports lack hashes of the continued one; inspect a node of the \
         continued chain again with{options}, and repeat this command. A network can list {MAX_KEPT_BLOCKS} hashes; \
         with --allow-missing-hashes, clients refuse the other blocks of those ranges for good"
    );
    write_checksummed(std::path::absolute(output)?, FILE_VERSION, &decision)?;
    print_decision(&decision)?;
    if abandoned.is_empty() && unverified.is_empty() {
        return print_line(match decision.number {
            1 => "it keeps every finalized block in the reports",
            _ => {
                "it keeps every finalized block in the reports that no earlier recovery has abandoned"
            }
        });
    }
    print_line("it ABANDONS the end of these chains, whose payments may be confirmed:")?;
    let lines = abandoned.iter().map(ToString::to_string).chain(unverified);
    lines
        .into_iter()
        .try_for_each(|line| print_line(format_args!("  {line}")))
}

fn print_decision(decision: &Decision) -> Result<()> {
    let (point, epoch) = (decision.compute_point(), decision.changes.len());
    print_line(format_args!(
        "recovery {} has id {}\nthe log continues after block {} of epoch {epoch}, dated {}, hash {}",
        point.number,
        point.id,
        point.agreed.height,
        format_timestamp(point.agreed.timestamp_ms),
        point.agreed.get_hash()
    ))
}

fn read_decision(path: &Path) -> Result<Decision> {
    let decision = read_checksummed(path, FILE_VERSION)
        .context("expected a file of `vatrena recovery decide`")?;
    decision.with_context(|| format!("{} does not exist", path.display()))
}

fn apply_to_genesis(path: &Path, decision: &Decision) -> Result<()> {
    let genesis = read_genesis(path)?;
    decision.verify_blocks(&genesis)?;
    let last = genesis.recoveries.last();
    if let Some(last) = last.filter(|last| last.number >= decision.number) {
        ensure!(
            last.id == decision.compute_point().id,
            "{} has recovery {} with id {}, and the decision is not a later one; nothing was changed",
            path.display(),
            last.number,
            last.id
        );
    } else {
        write_file(
            path,
            decision.build_genesis(&genesis)?.format_toml().as_bytes(),
        )?;
    }
    print_decision(decision)?;
    print_line(format_args!(
        "applied: restart the programs that have read {}",
        path.display()
    ))
}

fn apply_to_node(directory: &Path, decision: Decision, abandons_unreported: bool) -> Result<()> {
    let node = NodeDirectory(directory.to_owned());
    if node.get_batches_directory().try_exists()? {
        switch_to_node_user(&node)?;
    } else {
        switch_to_key_owner(&node)?;
    }
    let keys = read_member_keys(directory)?;
    let member = keys.as_ref().map_or(Ok(None), |keys| {
        find_member(directory, keys, &decision.changes)
    })?;
    let application = apply_decision(
        &StoppedNode::open(directory)?,
        member,
        decision.clone(),
        abandons_unreported,
    )?;
    print_decision(&decision)?;
    if application != Application::Repeated
        && keys.is_some()
        && member.is_none_or(|member| decision.find_reported_stores(member).is_none())
    {
        print_line(
            "no report was of this directory, so its validator starts as after a lost disk, and waits for the others",
        )?;
    }
    match application {
        Application::KeptUpTo(height) => print_line(format_args!(
            "applied: this node keeps its log up to block {height}, and can be started"
        )),
        Application::Repeated => {
            print_line("this node has applied the decision before, and can be started")
        }
    }
}
