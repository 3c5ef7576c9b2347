//! `vatrena status`: says whether a node and its network are healthy, and if not, why.

use std::cmp::Reverse;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vatrena_node::config::{NodeConfig, NodeDirectory, read_genesis};
use vatrena_node::control::Phase;
use vatrena_node::key_file::read_secret_key;
use vatrena_node::operator::{
    Finding, MemberReport, RECENT_SECONDS, STATUS_VERSION, Standing, StatusReport,
    format_milliseconds,
};
use vatrena_types::{PublicKey, ValidatorIndex};

use crate::output::{Exit, print_line};
use crate::table::{format_microseconds, print_table};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeSelection,
    /// Print the node's whole report as JSON
    #[arg(long)]
    json: bool,
    /// Only tell whether the network tolerates a stop of this node now, and exit with 1 if not
    #[arg(long, conflicts_with = "json")]
    check_stop: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct NodeSelection {
    /// The directory of a node that runs on this machine
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The node's operator_listen address
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
}

impl NodeSelection {
    fn find_address(&self) -> Result<SocketAddr> {
        let Some(directory) = self.dir.clone() else {
            return self.address.context("expected --dir or --address");
        };
        let address =
            NodeConfig::read_file(&NodeDirectory(directory).get_config_path())?.operator_listen;
        // A listener on `[::]` accepts IPv4 too.
        Ok(match address.ip().is_unspecified() {
            true => (Ipv4Addr::LOCALHOST, address.port()).into(),
            false => address,
        })
    }
}

/// Exits with an error if the node is not ready.
pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let address = arguments.node.find_address()?;
    let document = fetch_document(address)
        .with_context(|| format!("cannot get the status from {address}; is the node running?"))?;
    let (report, findings) = parse_report(document.clone())
        .with_context(|| format!("cannot read the status from {address}"))?;
    if let Some(directory) = &arguments.node.dir {
        check_identity(&report, directory).with_context(|| {
            format!(
                "cannot confirm that the node of {} runs at {address}",
                directory.display()
            )
        })?;
    }
    if arguments.check_stop {
        vatrena_node::planned_stop::check_planned_stop(&report)?;
        print_line(format_args!("{} can stop now", get_own_name(&report)))?;
        return Ok(Exit::Success);
    } else if arguments.json {
        print_line(document)?;
    } else {
        print_summary(&report)?;
        print_peers(&report)?;
        print_findings(&report, &findings)?;
    }
    Ok(match report.verdict.is_ready() {
        true => Exit::Success,
        false => Exit::Error,
    })
}

/// Fails unless `report` is that of the node in `directory`. Another node may have taken its port.
fn check_identity(report: &StatusReport, directory: &Path) -> Result<()> {
    let genesis = read_genesis(&NodeDirectory(directory.to_owned()).get_genesis_path())?;
    let (actual, expected) = (report.chain_id, genesis.compute_chain_id());
    ensure!(
        actual == expected,
        "another node answers there: it has the chain id {actual}, expected {expected}"
    );
    // During an upgrade, the node may be of a version that reports no key.
    let Some(key) = report.transport_key else {
        return Ok(());
    };
    ensure!(
        has_key_file(directory, key)?,
        "another node answers there: {} has the key {key}, which is in no readable key file of this directory",
        get_own_name(report)
    );
    Ok(())
}

fn has_key_file(directory: &Path, key: PublicKey) -> Result<bool> {
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "key")
            && read_secret_key(&path).is_ok_and(|secret_key| secret_key.get_public_key() == key)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn fetch_document(address: SocketAddr) -> Result<serde_json::Value> {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let mut response = config
        .build()
        .new_agent()
        .get(format!("http://{address}/status"))
        .call()?;
    let text = response.body_mut().read_to_string()?;
    ensure!(
        response.status().is_success(),
        "{}: {:?}",
        response.status(),
        text.trim()
    );
    Ok(serde_json::from_str(&text)?)
}

/// Returns the findings separately, since a node of a later version may have further codes.
fn parse_report(mut document: serde_json::Value) -> Result<(StatusReport, Vec<Finding<String>>)> {
    let version = &document["version"];
    ensure!(
        *version == STATUS_VERSION,
        "the report has version {version}, expected {STATUS_VERSION}"
    );
    let findings = std::mem::replace(&mut document["findings"], serde_json::json!([]));
    Ok((
        serde_json::from_value(document)?,
        serde_json::from_value(findings)?,
    ))
}

fn get_own_name(report: &StatusReport) -> &str {
    let get_name = |index: ValidatorIndex| {
        report
            .members
            .get(usize::from(index))
            .map_or("?", |member| &member.name)
    };
    match &report.membership {
        Some(membership) => &membership.name,
        None => report.own_index.map_or("a follower", get_name),
    }
}

fn print_summary(report: &StatusReport) -> Result<()> {
    let phase = match report.get_phase() {
        None => match report
            .membership
            .as_ref()
            .map(|membership| membership.standing)
        {
            Some(Standing::Suspended) => "suspended",
            Some(Standing::Removed) => "removed",
            Some(Standing::Replaced) => "replaced",
            Some(Standing::Active) | None => "following",
        },
        Some(Phase::Starting) => "starting",
        Some(Phase::ChangingView) => "changing view",
        Some(Phase::Abstaining) => "abstaining",
        Some(Phase::Voting) => "voting",
    };
    let own_name = get_own_name(report);
    print_line(format_args!(
        "{own_name} of {:?} is {phase}",
        report.network_name
    ))?;
    print_line(&report.protocol)?;
    if let Some(leader_name) = report.get_leader_name() {
        print_line(format_args!("view {}, led by {leader_name}", report.view))?;
    }
    print_line(format_args!(
        "height {} finalized, {} stored, {} executed, {} settled; {} transactions/s",
        report.finalized.height,
        report.assembled.height,
        report.executed.height,
        report.certified_height,
        report.throughput_history.last().unwrap_or(&0)
    ))?;
    if let Some(tolerance) = &report.tolerance {
        print_line(format_args!(
            "{}\nfaults: {}",
            tolerance.summary, tolerance.breakdown
        ))?;
        print_line(format_args!(
            "worst delay in {RECENT_SECONDS} s: {}, and {} within the fastest quorum, against Δ = {} ms",
            format_microseconds(tolerance.worst_delay_us),
            format_microseconds(tolerance.quorum_delay_us),
            report.delta_ms
        ))?;
    }
    Ok(())
}

fn print_peers(report: &StatusReport) -> Result<()> {
    match report.own_index {
        Some(_) if report.members.len() == 1 => Ok(()),
        Some(_) => print_line("").and_then(|()| print_members(report)),
        None if report.upstreams.is_empty() => Ok(()),
        None => print_line("").and_then(|()| print_upstreams(report)),
    }
}

/// Lists the other validators, worst first.
fn print_members(report: &StatusReport) -> Result<()> {
    let mut members: Vec<_> = (report.iter_control_links())
        .filter_map(|(index, _)| report.members.get(index))
        .collect();
    members.sort_by_key(|member| Reverse((member.state, member.worst_delay_us)));
    let format_row = |member: &MemberReport| {
        [
            member.name.clone(),
            member.state.to_string(),
            format_microseconds(member.worst_delay_us),
            match member.recent_gap_ms {
                0 => "-".to_owned(),
                gap_ms => format_milliseconds(gap_ms),
            },
            (member.clock_offset_ms)
                .map_or("-".to_owned(), |offset_ms| format!("{offset_ms:+} ms")),
            format_microseconds(member.bulk_round_trip_us),
            member.lane_lag.to_string(),
        ]
    };
    let headings = [
        "validator",
        "state",
        "worst delay",
        "silence",
        "clock",
        "bulk round trip",
        "lane lag",
    ];
    print_table(headings, members.into_iter().map(format_row).collect())
}

fn print_upstreams(report: &StatusReport) -> Result<()> {
    let rows = report.upstreams.iter().map(|upstream| {
        let state = if upstream.is_connected {
            "connected"
        } else {
            "down"
        };
        [&upstream.name, &upstream.address, state].map(str::to_owned)
    });
    print_table(["upstream", "address", "state"], rows.collect())
}

/// Comes last, where it stays visible below a long table.
fn print_findings(report: &StatusReport, findings: &[Finding<String>]) -> Result<()> {
    print_line(format_args!(
        "\n{}",
        report.verdict.get_title().to_lowercase()
    ))?;
    findings
        .iter()
        .try_for_each(|finding| print_line(format_args!("\n{finding}")))
}
