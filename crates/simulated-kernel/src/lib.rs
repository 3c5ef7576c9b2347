//! Runs unmodified threads, sockets and files deterministically, by answering their system calls.
//!
//! After [`start_kernel`], Linux passes every system call of the process to this crate. All threads then
//! share one real thread, and take turns in an order that follows from the seed. Time is virtual, TCP
//! connections are queues in memory, and each host's files are on a [`MemoryDisk`]. No call reaches a real
//! socket or file, and an unknown call aborts the process.
//!
//! The simulated processes share one address space, and so their `static` variables.
#![cfg(all(target_os = "linux", target_arch = "x86_64"))]
#![deny(unsafe_code)]

mod descriptors;
mod dispatch;
mod files;
mod hosts;
mod scheduler;
mod sockets;
mod tcp;
#[expect(unsafe_code, reason = "it handles registers and pointer arguments")]
mod trap;

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use vatrena_testkit::MemoryDisk;

pub use self::{
    hosts::{Crash, CrashTrigger, Host, HostId, Link, ProcessId},
    trap::{access_kernel, remove_entropy_sources, stop_trapping},
};

/// The state of every host. [`access_kernel`] lends it to a simulated thread.
pub struct Kernel {
    now: Duration,
    random: ChaCha8Rng,
    scheduler: scheduler::Scheduler,
    descriptors: descriptors::Descriptors,
    network: tcp::Network,
    hosts: Vec<Host>,
    processes: Vec<hosts::Process>,
    links: BTreeMap<(HostId, HostId), Link>,
    statistics: Statistics,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    pub call_count: u64,
    /// Covers the time, the thread and the result of every system call.
    pub trace_digest: u64,
    /// The files and directories that a power loss has left with less than was written.
    pub torn_inode_count: u64,
    pub triggered_crash_count: u64,
}

/// Makes the calling thread the first one of a simulation, on a host of its own. Every wall clock starts at
/// `unix_time`.
///
/// # Panics
///
/// If the process has another thread.
pub fn start_kernel(seed: u64, unix_time: Duration) -> std::io::Result<HostId> {
    let thread_count = std::fs::read_dir("/proc/self/task")?.count();
    assert_eq!(thread_count, 1, "a simulation needs a process of its own");
    let mut kernel = Kernel {
        now: Duration::ZERO,
        random: ChaCha8Rng::seed_from_u64(seed),
        scheduler: scheduler::Scheduler::new(),
        descriptors: Default::default(),
        network: Default::default(),
        hosts: vec![Host::new(MemoryDisk::new(seed), unix_time)],
        processes: Vec::new(),
        links: BTreeMap::new(),
        statistics: Statistics::default(),
    };
    kernel.create_process(HostId(0));
    trap::start_trapping(kernel)?;
    Ok(HostId(0))
}

/// Runs `main` in a new process on `host`, which ends when `main` returns.
///
/// `main` gets the path at which the host's disk is mounted. That path differs in each process, so what a
/// killed one has left under it in a `static` variable does not affect its successor.
pub fn spawn_process(host: HostId, main: impl FnOnce(PathBuf) + Send + 'static) -> ProcessId {
    let process = access_kernel(|kernel| {
        let process = kernel.create_process(host);
        *kernel.scheduler.starting_process.insert(process)
    });
    std::mem::forget(std::thread::spawn(move || {
        main(files::get_mount_point(process));
        access_kernel(|kernel| kernel.kill_process(process));
        std::thread::yield_now();
    }));
    process
}

/// Returns the virtual time since [`start_kernel`].
pub fn get_elapsed_time() -> Duration {
    access_kernel(|kernel| kernel.now)
}

impl Kernel {
    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }
}
