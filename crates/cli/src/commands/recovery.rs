//! `vatrena recovery`: continues a network after a fork, or after most validators have lost their disks.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use vatrena_node::{
    config::{NodeDirectory, read_genesis},
    recovery::{Application, FILE_VERSION, apply_decision, inspect_node, read_member},
};
use vatrena_recovery::{Decision, Report, decide_recovery};
use vatrena_storage::{read_checksummed, write_checksummed};
use vatrena_types::Digest;

use crate::{
    node_user::{switch_to_key_owner, switch_to_node_user},
    output::{Exit, format_timestamp, print_line},
};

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
        /// How much of the end of the log to check for damage; older blocks count as intact
        #[arg(long, default_value_t = 16)]
        verify_gib: u32,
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
        /// The reports of all nodes that can be inspected
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Apply the members' decision to a stopped node, deleting nothing
    Apply {
        /// The directory of a stopped node
        #[arg(long)]
        dir: PathBuf,
        /// Apply the decision although the node has finalized blocks that were in no report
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
        } => write_report(&dir, &output, verify_gib)?,
        Command::Decide {
            genesis,
            output,
            chain,
            reports,
        } => write_decision(&genesis, &reports, chain, &output)?,
        Command::Apply {
            dir,
            abandon_unreported,
            decision,
        } => apply_file(&dir, &decision, abandon_unreported)?,
    }
    Ok(Exit::Success)
}

fn write_report(directory: &Path, output: &Path, verify_gib: u32) -> Result<()> {
    vatrena_node::recovery::check_store_coverage(directory)?;
    let report = inspect_node(
        directory.into(),
        read_member(directory)?,
        u64::from(verify_gib) << 30,
    )?;
    write_checksummed(std::path::absolute(output)?, FILE_VERSION, &report)?;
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
    output: &Path,
) -> Result<()> {
    let read_report = |path: &PathBuf| -> Result<Report> {
        let report = read_checksummed(path, FILE_VERSION)
            .context("expected a file of `vatrena recovery inspect`")?;
        report.with_context(|| format!("{} does not exist", path.display()))
    };
    let reports = paths.iter().map(read_report).collect::<Result<Vec<_>>>()?;
    let (decision, abandoned) = decide_recovery(&read_genesis(genesis)?, &reports, chain)?;
    write_checksummed(std::path::absolute(output)?, FILE_VERSION, &decision)?;
    print_decision(&decision)?;
    if abandoned.is_empty() {
        return print_line("it keeps every finalized block in the reports");
    }
    print_line("it ABANDONS the end of these chains, whose payments may be confirmed:")?;
    abandoned
        .iter()
        .try_for_each(|chain| print_line(format_args!("  {chain}")))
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

fn apply_file(directory: &Path, path: &Path, abandons_unreported: bool) -> Result<()> {
    let decision = read_checksummed(path, FILE_VERSION)
        .context("expected a file of `vatrena recovery decide`")?;
    let decision: Decision =
        decision.with_context(|| format!("{} does not exist", path.display()))?;
    let node = NodeDirectory(directory.to_owned());
    if node.get_batches_directory().try_exists()? {
        switch_to_node_user(&node, &node.get_data_directory())?;
    } else {
        switch_to_key_owner(&node)?;
    }
    let member = read_member(directory)?;
    let application = apply_decision(
        directory.into(),
        member,
        decision.clone(),
        abandons_unreported,
    )?;
    print_decision(&decision)?;
    if application != Application::Repeated
        && member.is_some_and(|member| !decision.members.contains(&member))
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
