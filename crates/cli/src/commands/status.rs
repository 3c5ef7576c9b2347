//! `vatrena status`: says whether a node and its network are healthy, and if not, why.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::control::Phase;
use vatrena_node::operator::{
    RECENT_SECONDS, STATUS_VERSION, Severity, StatusReport, summarize_recent,
};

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
    fn find_address(self) -> Result<SocketAddr> {
        let Some(directory) = self.dir else {
            return self.address.context("expected --dir or --address");
        };
        let address =
            NodeConfig::read_file(&NodeDirectory(directory).get_config_path())?.operator_listen;
        Ok(match address {
            _ if !address.ip().is_unspecified() => address,
            SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
            SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
        })
    }
}

/// Exits with an error if the node has a critical finding.
pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let address = arguments.node.find_address()?;
    let report = fetch_report(address)
        .with_context(|| format!("cannot get the status from {address}; is the node running?"))?;
    if arguments.json {
        print_line(serde_json::to_string(&report)?)?;
    } else {
        print_summary(&report)?;
        print_members(&report)?;
        print_findings(&report)?;
    }
    let is_critical = report
        .findings
        .iter()
        .any(|finding| finding.severity == Severity::Critical);
    Ok(if is_critical {
        Exit::Error
    } else {
        Exit::Success
    })
}

fn fetch_report(address: SocketAddr) -> Result<StatusReport> {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let mut response = config
        .build()
        .new_agent()
        .get(format!("http://{address}/status"))
        .call()?;
    let report: StatusReport = serde_json::from_str(&response.body_mut().read_to_string()?)?;
    let version = report.version;
    ensure!(
        version == STATUS_VERSION,
        "the report has version {version}, expected {STATUS_VERSION}"
    );
    Ok(report)
}

fn print_summary(report: &StatusReport) -> Result<()> {
    let get_name = |index: u16| {
        report
            .members
            .get(usize::from(index))
            .map_or("?", |member| &member.name)
    };
    let phase = match report.control.as_ref().map(|control| control.phase) {
        None => "following",
        Some(Phase::Starting) => "starting",
        Some(Phase::ChangingView) => "changing view",
        Some(Phase::Abstaining) => "abstaining",
        Some(Phase::Voting) => "voting",
    };
    let own_name = report.own_index.map_or("a follower", get_name);
    print_line(format_args!(
        "{own_name} of {:?} is {phase}",
        report.network_name
    ))?;
    print_line(format_args!(
        "view {}, led by {}",
        report.view,
        get_name(report.leader)
    ))?;
    print_line(format_args!(
        "height {} finalized, {} stored, {} executed; {} transactions/s\n",
        report.finalized.height,
        report.assembled.height,
        report.executed.height,
        report.throughput_history.last().unwrap_or(&0)
    ))
}

fn print_members(report: &StatusReport) -> Result<()> {
    let delay_heading = format!(
        "worst delay of {RECENT_SECONDS} s (Δ = {} ms)",
        report.delta_ms
    );
    let headings = [
        "validator",
        "control",
        &delay_heading,
        "breaches",
        "bulk round trip",
        "lane lag",
    ];
    let rows = report.iter_control_links().filter_map(|(index, link)| {
        let (member, recent) = (
            report.members.get(index)?,
            summarize_recent(report, &link.delay),
        );
        Some([
            member.name.clone(),
            if link.is_connected { "up" } else { "down" }.to_owned(),
            format_microseconds((recent.count > 0).then_some(recent.max_us)),
            link.delay.breach_count.to_string(),
            format_microseconds(
                member
                    .bulk_round_trip_us
                    .filter(|_| member.is_bulk_connected),
            ),
            member.lane_lag.to_string(),
        ])
    });
    print_table(headings, rows.collect())?;
    for (index, link) in report
        .iter_control_links()
        .filter(|(_, link)| !link.is_connected)
    {
        if let (Some(member), Some(error)) = (report.members.get(index), &link.last_error) {
            print_line(format_args!("{}: {error}", member.name))?;
        }
    }
    Ok(())
}

fn print_findings(report: &StatusReport) -> Result<()> {
    if report.findings.is_empty() {
        return print_line("\nhealthy");
    }
    report
        .findings
        .iter()
        .try_for_each(|finding| match finding.severity {
            Severity::Critical => print_line(format_args!("\ncritical: {finding}")),
            Severity::Warning => print_line(format_args!("\nwarning: {finding}")),
        })
}
