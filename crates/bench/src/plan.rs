//! The plan of a run: the workload, and which host runs which validators and load processes.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vatrena_node::config::NodeDirectory;
use vatrena_node::setup::PortBlock;

use crate::workload::Workload;

/// The version of `plan.json` and of result files.
pub const FORMAT_VERSION: u32 = 4;

/// A process may be limited to 20,000 open files, and a migrating client briefly has two connections.
const MAX_CLIENTS_PER_PROCESS: usize = 9_000;

/// A client that shares nothing opens its own connection to each validator that it hedges to.
const MAX_UNSHARED_CLIENTS_PER_PROCESS: usize = 1_000;

/// Payments and lookups per second. Keeps each load process's threads and statistics lock lightly loaded.
const MAX_RATE_PER_PROCESS: f64 = 26_000.0;

/// Returns the peak of the payments and lookups per second.
fn compute_peak_load(workload: &Workload) -> f64 {
    // An instant payment has an answer, and five feed entries that cost as much again.
    let payment_cost = workload.traffic.instant.map_or(1.0, |_| 3.0);
    payment_cost * workload.get_peak_rate() + workload.traffic.lookups_per_second
}

/// A line of the host list.
#[derive(Clone, Debug, PartialEq)]
pub struct HostEntry {
    pub name: String,
    pub runs_validators: bool,
    pub runs_load: bool,
    /// Runs log readers and nothing else. Without such a host, the load hosts run them.
    pub runs_readers: bool,
}

/// Parses lines of the form `NAME ROLE`. Empty lines and `#` comments are skipped.
pub fn parse_host_list(text: &str) -> Result<Vec<HostEntry>> {
    let mut hosts: Vec<HostEntry> = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let content = line.split('#').next().unwrap_or_default();
        let (name, runs_validators, runs_load) = match *content
            .split_whitespace()
            .collect::<Vec<_>>()
        {
            [] => continue,
            [name, "validators"] => (name, true, false),
            [name, "load"] => (name, false, true),
            [name, "both"] => (name, true, true),
            [name, "readers"] => (name, false, false),
            _ => bail!(
                "line {number} is {line:?}; expected a name and validators, load, both or readers"
            ),
        };
        let is_new = hosts.iter().all(|host| host.name != name);
        ensure!(is_new, "line {number} repeats host {name}");
        hosts.push(HostEntry {
            name: name.into(),
            runs_validators,
            runs_load,
            runs_readers: !runs_validators && !runs_load,
        });
    }
    Ok(hosts)
}

/// One host's share of a run.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct HostShare {
    /// The host name or IP address at which the others reach it.
    pub name: String,
    pub validators: Range<usize>,
    pub load_processes: Range<usize>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Plan {
    pub version: u32,
    pub workload: Workload,
    pub base_port: u16,
    pub hosts: Vec<HostShare>,
    /// The processes that send payments and lookups.
    pub load_process_count: usize,
    /// Further load processes, with the following indexes, that only read the log.
    pub reader_process_count: usize,
}

impl Plan {
    /// Spreads validators and load processes evenly over `entries`, in contiguous index ranges.
    pub fn new(workload: Workload, entries: &[HostEntry], base_port: u16) -> Result<Self> {
        let validator_host_count = entries.iter().filter(|host| host.runs_validators).count();
        let load_host_count = entries.iter().filter(|host| host.runs_load).count();
        ensure!(
            (1..=workload.get_node_count()).contains(&validator_host_count),
            "{validator_host_count} hosts have role validators or both; expected 1 to {}",
            workload.get_node_count()
        );
        ensure!(
            (1..=workload.clients).contains(&load_host_count),
            "{load_host_count} hosts have role load or both; expected 1 to {}",
            workload.clients
        );
        let peak_rate = compute_peak_load(&workload);
        let max_client_count = match workload.share_certificates {
            true => MAX_CLIENTS_PER_PROCESS,
            false => MAX_UNSHARED_CLIENTS_PER_PROCESS,
        };
        let load_process_count = (workload.clients.div_ceil(max_client_count))
            .max((peak_rate / MAX_RATE_PER_PROCESS).ceil() as usize)
            .next_multiple_of(load_host_count)
            .min(workload.clients);

        let mut validator_ranges = split_evenly(workload.get_node_count(), validator_host_count);
        let mut process_ranges = split_evenly(load_process_count, load_host_count);
        let reader_process_count = entries.iter().filter(|host| host.runs_readers).count();
        let mut reader_ranges = (load_process_count..).map(|process| process..process + 1);
        let hosts = entries.iter().map(|entry| HostShare {
            name: entry.name.clone(),
            validators: take_range(&mut validator_ranges, entry.runs_validators),
            load_processes: match entry.runs_readers {
                true => take_range(&mut reader_ranges, true),
                false => take_range(&mut process_ranges, entry.runs_load),
            },
        });
        Ok(Self {
            version: FORMAT_VERSION,
            hosts: hosts.collect(),
            workload,
            base_port,
            load_process_count,
            reader_process_count,
        })
    }

    /// Returns one load process's share of the peak of the payments and lookups per second.
    pub fn get_process_rate(&self) -> f64 {
        compute_peak_load(&self.workload) / self.load_process_count as f64
    }

    pub fn find_host(&self, name: &str) -> Result<&HostShare> {
        (self.hosts.iter().find(|host| host.name == name))
            .with_context(|| format!("host {name} is not in the host list"))
    }

    /// Returns the name of the host that runs `validator`.
    pub fn get_validator_host(&self, validator: usize) -> &str {
        let mut hosts = self.hosts.iter();
        let host = hosts.find(|host| host.validators.contains(&validator));
        &host.expect("every validator has a host").name
    }

    /// Returns the ports of `validator`. They differ between all validators, on any host.
    pub fn get_ports(&self, validator: usize) -> Result<PortBlock> {
        PortBlock::select_block(self.base_port, validator)
    }

    /// Returns the indexes out of `0..item_count` that load process `process` is responsible for.
    pub fn list_process_share(&self, process: usize, item_count: usize) -> Vec<usize> {
        let indexes = (process..item_count).step_by(self.load_process_count);
        indexes
            .filter(|_| process < self.load_process_count)
            .collect()
    }

    /// Returns the indexes of the log readers of `process`. They are spread over the hosts.
    pub fn list_log_readers(&self, process: usize) -> Vec<usize> {
        self.list_readers(process, self.workload.traffic.log_readers)
    }

    /// Like [`Self::list_log_readers`], for `reader_count` readers of any kind.
    pub fn list_readers(&self, process: usize, reader_count: usize) -> Vec<usize> {
        let (first_process, process_count) = match self.reader_process_count {
            0 => (0, self.load_process_count),
            count => (self.load_process_count, count),
        };
        // The readers of the busiest feeds are neighbors, so neighbors get different processes.
        let select_process = |reader: usize| match reader_count > process_count {
            true => reader % process_count,
            false => reader * process_count / reader_count,
        };
        (0..reader_count)
            .filter(|&reader| first_process + select_process(reader) == process)
            .collect()
    }

    pub fn read_file(directory: &RunDirectory) -> Result<Self> {
        let path = directory.get_plan_path();
        let plan: Self = std::fs::read(&path)
            .map_err(anyhow::Error::from)
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .with_context(|| format!("cannot read {}; run `generate` first", path.display()))?;
        plan.check_version()?;
        Ok(plan)
    }

    pub fn check_version(&self) -> Result<()> {
        ensure!(
            self.version == FORMAT_VERSION,
            "the plan has format version {}; expected {FORMAT_VERSION}",
            self.version
        );
        Ok(())
    }
}

fn split_evenly(item_count: usize, part_count: usize) -> impl Iterator<Item = Range<usize>> {
    let get_boundary = move |part| item_count * part / part_count;
    (0..part_count).map(move |part| get_boundary(part)..get_boundary(part + 1))
}

fn take_range(ranges: &mut impl Iterator<Item = Range<usize>>, has_role: bool) -> Range<usize> {
    has_role.then(|| ranges.next()).flatten().unwrap_or(0..0)
}

/// The layout of the directory that holds a run's network and logs.
#[derive(Clone, Debug)]
pub struct RunDirectory(pub PathBuf);

impl RunDirectory {
    pub fn get_plan_path(&self) -> PathBuf {
        self.0.join("plan.json")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.toml")
    }

    pub fn get_accounts_path(&self) -> PathBuf {
        self.0.join("accounts.csv")
    }

    pub fn get_lie_counts_path(&self, validator: usize) -> PathBuf {
        self.0.join(format!("validator-{validator}.lies.json"))
    }

    pub fn get_node_directory(&self, validator: usize) -> NodeDirectory {
        NodeDirectory(self.0.join(format!("validator-{validator}")))
    }

    pub fn get_log_path(&self, validator: usize) -> PathBuf {
        self.0.join(format!("validator-{validator}.log"))
    }

    pub fn get_snapshot_directory(&self, validator: usize, fault_index: usize) -> PathBuf {
        (self.0).join(format!("validator-{validator}.snapshot-{fault_index}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::build_workload;

    #[test]
    fn shares_cover_every_validator_and_client_once() {
        let text = "a validators\n\n# comment\nb both # trailing\nc validators\r\nd load";
        let plan = Plan::new(build_workload(""), &parse_host_list(text).unwrap(), 7000).unwrap();
        let shares: Vec<_> = (plan.hosts.iter())
            .map(|host| (host.validators.clone(), host.load_processes.clone()))
            .collect();
        assert_eq!(
            shares,
            [(0..2, 0..0), (2..5, 0..1), (5..8, 0..0), (0..0, 1..2)]
        );
        assert_eq!(plan.get_validator_host(4), "b");
        assert_eq!(plan.list_process_share(1, 5), [1, 3]);
    }

    #[test]
    fn reader_hosts_run_every_log_reader_and_no_client() {
        let mut workload = build_workload("");
        workload.traffic.log_readers = 3;
        let hosts = parse_host_list("a readers\nb both\nc readers").unwrap();
        let plan = Plan::new(workload, &hosts, 7000).unwrap();
        let shares = plan
            .hosts
            .iter()
            .map(|host| host.load_processes.start)
            .map(|process| {
                (
                    plan.list_log_readers(process),
                    plan.list_process_share(process, 4).len(),
                )
            });
        assert_eq!(
            shares.collect::<Vec<_>>(),
            [(vec![0, 2], 0), (vec![], 4), (vec![1], 0)]
        );
    }

    #[test]
    fn invalid_host_lists_are_named() {
        for (text, expected) in [
            ("a server", "line 1 is \"a server\""),
            ("a both\na load", "line 2 repeats host a"),
            ("a validators", "0 hosts have role load"),
        ] {
            let plan =
                parse_host_list(text).and_then(|hosts| Plan::new(build_workload(""), &hosts, 1));
            let message = plan.unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
