//! The nodes of a run, and the service manager that restarts them.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::Result;
use vatrena_bench::workload::Behavior;
use vatrena_simulated_kernel::{Crash, ProcessId, access_kernel, get_elapsed_time, spawn_process};
use vatrena_types::{Genesis, MemberStatus, ValidatorIndex, ValidatorSet};

use crate::{
    history::SharedHistory,
    network::{MIN_FREE_DISK_BYTES, get_disk, get_node_directory, get_node_host, install_node},
    node_process::NodeProcess,
};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);

/// The validators that lie throughout a run, and how.
#[derive(Clone, Copy, Debug)]
pub struct Coalition {
    pub behavior: Behavior,
    pub members: ValidatorSet,
}

#[derive(Default)]
pub struct Node {
    pub process: Option<ProcessId>,
    /// Whether a fault has ever corrupted one of its files.
    pub has_corrupt_files: bool,
    /// Whether a fault has ever been able to damage its write-ahead log. No crash is such a fault.
    pub may_have_damaged_wal: bool,
    /// Whether a fault has ever corrupted a copy of the manifest. Only then may a start need its removal.
    pub has_corrupt_manifest: Arc<AtomicBool>,
    /// The node is not started before this time.
    pub stopped_until: Duration,
    /// Whether its present process may exit with an error.
    pub may_fail: Arc<AtomicBool>,
}

pub struct Cluster {
    /// In the last epoch that the scenario has seen begin.
    pub genesis: Genesis,
    /// By member index.
    pub nodes: Vec<Node>,
    pub coalition: Option<Coalition>,
    pub history: SharedHistory,
    /// With which a node has an object store.
    store_probability: f64,
    snapshot_interval_blocks: u64,
    scheduled_actions: Vec<(Duration, Action)>,
}

type Action = Box<dyn FnOnce(&mut Cluster)>;

impl Cluster {
    pub fn new(
        genesis: Genesis,
        coalition: Option<Coalition>,
        snapshot_interval_blocks: u64,
        store_probability: f64,
    ) -> Result<Self> {
        let mut cluster = Self {
            genesis,
            nodes: Vec::new(),
            coalition,
            history: SharedHistory::default(),
            store_probability,
            scheduled_actions: Vec::new(),
            snapshot_interval_blocks,
        };
        cluster.install_new_members()?;
        Ok(cluster)
    }

    pub fn install_new_members(&mut self) -> Result<()> {
        for member in self.nodes.len()..self.genesis.validators.len() {
            let has_store =
                self.store_probability > 0.0 && rand::random_bool(self.store_probability);
            install_node(
                member,
                &self.genesis,
                self.snapshot_interval_blocks,
                has_store,
            )?;
            self.nodes.push(Node::default());
        }
        Ok(())
    }

    pub fn is_byzantine(&self, member: usize) -> bool {
        self.coalition.is_some_and(|coalition| {
            coalition
                .members
                .contains(ValidatorIndex::from_usize(member))
        })
    }

    pub fn get_member_status(&self, member: usize) -> MemberStatus {
        self.genesis
            .get_member_status(ValidatorIndex::from_usize(member))
    }

    /// Returns the members that are neither Byzantine nor removed.
    pub fn list_honest_members(&self) -> Vec<usize> {
        let is_honest = |&member: &usize| {
            !self.is_byzantine(member) && self.get_member_status(member) != MemberStatus::Removed
        };
        (0..self.nodes.len()).filter(is_honest).collect()
    }

    /// Lets `duration` pass, and starts every node that is due.
    pub fn run_for(&mut self, duration: Duration) {
        let end = get_elapsed_time() + duration;
        while let Some(remaining) = end.checked_sub(get_elapsed_time()) {
            let now = get_elapsed_time();
            for (_, action) in Vec::from_iter(
                self.scheduled_actions
                    .extract_if(.., |(time, _)| *time <= now),
            ) {
                action(self);
            }
            for member in 0..self.nodes.len() {
                self.start_if_due(member);
            }
            std::thread::sleep(remaining.min(SUPERVISION_INTERVAL) + Duration::from_nanos(1));
        }
    }

    pub fn schedule_action(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.scheduled_actions
            .push((get_elapsed_time() + delay, Box::new(action)));
    }

    pub fn crash_node(&mut self, member: usize, crash: Crash, downtime: Duration) {
        access_kernel(|kernel| kernel.crash_host(get_node_host(member), crash));
        self.nodes[member].stopped_until = get_elapsed_time() + downtime;
    }

    /// Kills the node, and keeps it down until [`Self::start_node`].
    pub fn stop_node(&mut self, member: usize) {
        self.crash_node(member, Crash::Kill, Duration::ZERO);
        self.nodes[member].stopped_until = Duration::MAX;
    }

    pub fn start_node(&mut self, member: usize) {
        self.nodes[member].stopped_until = Duration::ZERO;
    }

    fn start_if_due(&mut self, member: usize) {
        let coalition = self.coalition.filter(|_| self.is_byzantine(member));
        let (node, host, now) = (
            &mut self.nodes[member],
            get_node_host(member),
            get_elapsed_time(),
        );
        let is_due = access_kernel(|kernel| {
            !node
                .process
                .is_some_and(|process| kernel.is_process_alive(process))
                && now
                    >= node
                        .stopped_until
                        .max(kernel.get_host(host).unpowered_until)
        });
        if !is_due {
            return;
        }
        let free_bytes = get_disk(member).get_path("/").measure_free_bytes();
        node.may_fail = Arc::new(
            free_bytes
                .is_ok_and(|bytes| bytes < MIN_FREE_DISK_BYTES)
                .into(),
        );
        let process = NodeProcess {
            member,
            coalition,
            history: self.history.clone(),
            may_fail: node.may_fail.clone(),
            has_corrupt_manifest: node.has_corrupt_manifest.clone(),
        };
        node.process = Some(spawn_process(host, move |root| {
            process.run_main(&get_node_directory(&root))
        }));
    }
}
