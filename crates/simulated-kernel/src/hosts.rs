//! Hosts, their processes and links, and the crashes that end those processes.

use std::{net::Ipv4Addr, ops::RangeInclusive, path::Path, time::Duration};

use vatrena_testkit::MemoryDisk;

use crate::Kernel;

/// In the block that RFC 2544 reserves for tests.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(pub usize);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(pub(crate) usize);

impl HostId {
    pub fn get_address(self) -> Ipv4Addr {
        (FIRST_ADDRESS.to_bits() + self.0 as u32).into()
    }
}

pub struct Host {
    /// Replace it only while the host has no process.
    pub disk: MemoryDisk,
    pub sync_delays: RangeInclusive<Duration>,
    /// The Unix time that the wall clock would have shown at the start of the simulation.
    pub wall_clock_origin: Duration,
    pub crash_trigger: Option<CrashTrigger>,
    /// Until this time, the host sends and receives nothing.
    pub unpowered_until: Duration,
}

/// One direction of the path between two hosts.
#[derive(Debug, Clone)]
pub struct Link {
    pub delays: RangeInclusive<Duration>,
    /// What is sent before this time arrives after it.
    pub blocked_until: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Crash {
    /// The host closes the connections of its processes, and keeps their unsynced writes.
    Kill,
    PowerLoss {
        downtime: Duration,
    },
}

/// Crashes hosts immediately before a write, sync, rename or removal on the host that has the trigger.
#[derive(Debug, Clone)]
pub struct CrashTrigger {
    /// Only operations on paths that contain this text count.
    pub path_part: String,
    /// The number of such operations that succeed first.
    pub skipped_count: u64,
    pub victims: Vec<HostId>,
    pub crash: Crash,
}

pub(crate) struct Process {
    host: HostId,
    is_alive: bool,
}

impl Host {
    pub const DEFAULT_SYNC_DELAYS: RangeInclusive<Duration> =
        Duration::from_micros(200)..=Duration::from_millis(2);

    pub(crate) fn new(disk: MemoryDisk, wall_clock_origin: Duration) -> Self {
        Self {
            disk,
            sync_delays: Self::DEFAULT_SYNC_DELAYS,
            wall_clock_origin,
            crash_trigger: None,
            unpowered_until: Duration::ZERO,
        }
    }
}

impl Kernel {
    /// The new host's wall clock agrees with the caller's.
    pub fn add_host(&mut self, disk: MemoryDisk) -> HostId {
        let wall_clock_origin = self.get_current_host().wall_clock_origin;
        self.hosts.push(Host::new(disk, wall_clock_origin));
        HostId(self.hosts.len() - 1)
    }

    pub fn get_host(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[host.0]
    }

    /// Returns the host of the calling thread.
    pub fn get_current_host_id(&self) -> HostId {
        self.processes[self.scheduler.current_process.0].host
    }

    pub(crate) fn get_current_host(&mut self) -> &mut Host {
        self.get_host(self.get_current_host_id())
    }

    pub(crate) fn find_host(&self, address: Ipv4Addr) -> Option<HostId> {
        if address.is_loopback() || address.is_unspecified() {
            return Some(self.get_current_host_id());
        }
        let index = address.to_bits().checked_sub(FIRST_ADDRESS.to_bits())? as usize;
        (index < self.hosts.len()).then_some(HostId(index))
    }

    pub fn get_link(&mut self, source: HostId, destination: HostId) -> &mut Link {
        self.links.entry((source, destination)).or_insert(Link {
            delays: Duration::from_micros(100)..=Duration::from_millis(1),
            blocked_until: Duration::ZERO,
        })
    }

    pub(crate) fn create_process(&mut self, host: HostId) -> ProcessId {
        self.processes.push(Process {
            host,
            is_alive: true,
        });
        ProcessId(self.processes.len() - 1)
    }

    pub fn is_process_alive(&self, process: ProcessId) -> bool {
        self.processes[process.0].is_alive
    }

    /// No thread of `process` runs another instruction. Its memory is never freed.
    pub fn kill_process(&mut self, process: ProcessId) {
        self.processes[process.0].is_alive = false;
        self.scheduler.remove_threads(process);
        self.close_process_descriptors(process);
    }

    pub fn crash_host(&mut self, host: HostId, crash: Crash) {
        if let Crash::PowerLoss { downtime } = crash {
            self.hosts[host.0].unpowered_until = self.now + downtime;
            self.statistics.torn_inode_count += self.hosts[host.0].disk.lose_power() as u64;
        }
        for process in (0..self.processes.len()).map(ProcessId) {
            if self.processes[process.0].host == host && self.is_process_alive(process) {
                self.kill_process(process);
            }
        }
    }

    /// Counts a mutation of `path` by the current thread.
    pub(crate) fn check_crash_trigger(&mut self, path: &Path) {
        let trigger = self.get_current_host().crash_trigger.take_if(|trigger| {
            let is_match = path.to_string_lossy().contains(&trigger.path_part);
            let is_due = is_match && trigger.skipped_count == 0;
            trigger.skipped_count = trigger.skipped_count.saturating_sub(is_match.into());
            is_due
        });
        if let Some(trigger) = trigger {
            self.statistics.triggered_crash_count += 1;
            for victim in trigger.victims {
                self.crash_host(victim, trigger.crash);
            }
        }
    }
}
