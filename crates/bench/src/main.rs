//! The `vatrena-bench` command line.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use vatrena_bench::capacity::{CapacityOptions, check_workload, measure_capacity};
use vatrena_bench::gateway::{GatewayOptions, run_load};
use vatrena_bench::generate::generate_network;
use vatrena_bench::host::{HostOptions, run_host};
use vatrena_bench::plan::{HostEntry, Plan, RunDirectory, parse_host_list};
use vatrena_bench::plot::{ChartKind, draw_chart};
use vatrena_bench::report::{Report, merge_results};
use vatrena_bench::result::HostResult;
use vatrena_bench::switch::{SwitchOptions, run_switch};
use vatrena_bench::workload::{Overrides, Workload};
use vatrena_bench::{load, system, validator};
use vatrena_node::setup::PortBlock;
use vatrena_runtime::ports::PortReservation;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOOPBACK_HOST: &str = "127.0.0.1";

/// Load generator, fault injector and history checker for the Vatrena ledger.
///
/// Exit status: 0 on success, 1 on an error, 2 on invalid usage, 3 on a violation.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a workload on this machine, checks the history and writes the report
    Run(RunArguments),
    /// Measures the throughput, the start time and the memory of one validator, without clients
    Capacity(CapacityArguments),
    /// Writes the network for a run on many hosts; every host can run this by itself
    Generate(GenerateArguments),
    /// Runs one host's share of a generated network and writes its result file
    Host(HostArguments),
    /// Checks the hosts' result files and writes the report
    Merge(MergeArguments),
    /// Sends payments through two gateways of a running devnet, and prints a JSON report
    Gateway(GatewayOptions),
    /// Forwards packets between TUN devices, with a delay and random loss
    Switch(SwitchOptions),
    /// Draws an SVG chart from reports
    Plot(PlotArguments),
    #[command(flatten)]
    Internal(InternalCommand),
}

/// The child processes of a host.
#[derive(Subcommand)]
enum InternalCommand {
    #[command(hide = true)]
    Validator(ChildArguments),
    #[command(hide = true)]
    Load(ChildArguments),
}

#[derive(Args)]
struct RunArguments {
    #[command(flatten)]
    network: LocalArguments,
    #[command(flatten)]
    options: HostOptions,
}

#[derive(Args)]
struct CapacityArguments {
    #[command(flatten)]
    network: LocalArguments,
    #[command(flatten)]
    options: CapacityOptions,
}

#[derive(Args)]
struct LocalArguments {
    /// The workload file
    workload: PathBuf,
    /// Directory for the network and its logs; an earlier run's files in it are replaced
    #[arg(long)]
    dir: PathBuf,
    /// The JSON report to write
    #[arg(long)]
    report: PathBuf,
    /// First of four ports per validator [default: a free range]
    #[arg(long)]
    base_port: Option<u16>,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(Args)]
struct GenerateArguments {
    /// The workload file
    workload: PathBuf,
    /// Host list: lines of a host name and a role (validators, load, both or readers)
    #[arg(long)]
    hosts: PathBuf,
    /// Directory for the network and its logs; an earlier run's files in it are replaced
    #[arg(long)]
    dir: PathBuf,
    /// Write only this host's validator directories [default: all]
    #[arg(long)]
    name: Option<String>,
    /// First of four ports per validator
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(Args)]
struct HostArguments {
    /// The directory that `generate` wrote
    #[arg(long)]
    dir: PathBuf,
    /// This host's name in the host list
    #[arg(long)]
    name: String,
    /// Unix time in seconds at which the first phase starts, the same on every host
    #[arg(long)]
    start_at: u32,
    /// The result file to write
    #[arg(long)]
    result: PathBuf,
    #[command(flatten)]
    options: HostOptions,
}

#[derive(Args)]
struct MergeArguments {
    /// The result file of every host
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// The JSON report to write
    #[arg(long)]
    report: PathBuf,
}

#[derive(Args)]
struct PlotArguments {
    kind: ChartKind,
    /// JSON reports
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// The SVG file to write
    #[arg(long)]
    output: PathBuf,
}

#[derive(Args)]
struct ChildArguments {
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    index: usize,
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    system::raise_open_file_limit()?;
    match command {
        Command::Run(arguments) => return run_on_one_host(arguments),
        Command::Capacity(arguments) => run_capacity(arguments)?,
        Command::Generate(arguments) => generate_for_hosts(arguments)?,
        Command::Host(arguments) => {
            let (directory, start_unix_s) =
                (RunDirectory(arguments.dir), arguments.start_at.into());
            run_host(
                &directory,
                &arguments.name,
                Some(start_unix_s),
                &arguments.options,
            )?
            .write_file(&arguments.result)?;
        }
        Command::Merge(arguments) => {
            let results = arguments
                .results
                .iter()
                .map(|path| HostResult::read_file(path));
            return publish_report(&results.collect::<Result<Vec<_>>>()?, &arguments.report);
        }
        Command::Gateway(options) => {
            let report = tokio::runtime::Runtime::new()?.block_on(run_load(options))?;
            println!("{report}");
            return Ok(ExitCode::from(if report["violation_count"] == 0 {
                0
            } else {
                3
            }));
        }
        Command::Switch(options) => run_switch(options)?,
        Command::Plot(arguments) => {
            let reports = arguments.reports.iter().map(|path| Report::read_file(path));
            draw_chart(
                arguments.kind,
                &reports.collect::<Result<Vec<_>>>()?,
                &arguments.output,
            )?;
        }
        Command::Internal(InternalCommand::Validator(child)) => {
            validator::run_validator(&RunDirectory(child.dir), child.index)?;
        }
        Command::Internal(InternalCommand::Load(child)) => {
            load::run_load_process(&RunDirectory(child.dir), child.index)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn run_on_one_host(RunArguments { network, options }: RunArguments) -> Result<ExitCode> {
    let workload = Workload::read_file(&network.workload, &network.overrides)?;
    let (directory, _ports) = generate_on_loopback(workload, &network)?;
    let result = run_host(&directory, LOOPBACK_HOST, None, &options)?;
    publish_report(&[result], &network.report)
}

fn run_capacity(CapacityArguments { network, options }: CapacityArguments) -> Result<()> {
    let workload = Workload::read_file(&network.workload, &network.overrides)?;
    check_workload(&workload)?;
    let (directory, _ports) = generate_on_loopback(workload, &network)?;
    let report = measure_capacity(&directory, &options)?;
    print!("{report}");
    std::fs::write(&network.report, serde_json::to_vec_pretty(&report)?)
        .with_context(|| format!("cannot write {}", network.report.display()))
}

/// The ports stay reserved until the second result is dropped.
fn generate_on_loopback(
    workload: Workload,
    arguments: &LocalArguments,
) -> Result<(RunDirectory, Option<PortReservation>)> {
    let (base_port, reservation) = match arguments.base_port {
        Some(base_port) => (base_port, None),
        None => {
            let reservation = PortReservation::reserve_ports(
                workload.get_node_count() as u16 * PortBlock::PORT_COUNT,
            )
            .context("cannot choose ports; pass --base-port")?;
            (reservation.base_port, Some(reservation))
        }
    };
    let host = HostEntry {
        name: LOOPBACK_HOST.into(),
        runs_validators: true,
        runs_load: true,
        runs_readers: false,
    };
    let directory = RunDirectory(arguments.dir.clone());
    generate_network(&Plan::new(workload, &[host], base_port)?, &directory, None)?;
    Ok((directory, reservation))
}

fn generate_for_hosts(arguments: GenerateArguments) -> Result<()> {
    let workload = Workload::read_file(&arguments.workload, &arguments.overrides)?;
    let plan = std::fs::read_to_string(&arguments.hosts)
        .map_err(anyhow::Error::from)
        .and_then(|text| Plan::new(workload, &parse_host_list(&text)?, arguments.base_port))
        .with_context(|| format!("cannot use host list {}", arguments.hosts.display()))?;
    generate_network(
        &plan,
        &RunDirectory(arguments.dir),
        arguments.name.as_deref(),
    )
}

fn publish_report(results: &[HostResult], path: &Path) -> Result<ExitCode> {
    let report = merge_results(results)?;
    print!("{report}");
    report.write_file(path)?;
    Ok(if report.violations.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::from(3)
    })
}
