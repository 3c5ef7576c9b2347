//! The nodes of a run, and the service manager that restarts them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, Result};
use tracing::info;
use vatrena_bench::{validator::Adversary, workload::Behavior};
use vatrena_node::{
    Hooks,
    config::{NodeDirectory, read_genesis},
    epochs::apply_stored_changes,
    run_node,
};
use vatrena_simulated_kernel::{Crash, ProcessId, access_kernel, get_elapsed_time, spawn_process};
use vatrena_types::{Genesis, MemberStatus, ValidatorIndex, ValidatorSet};

use crate::{
    history::SharedHistory,
    network::{KEY_SEED, choose_value, get_node_directory, get_node_host, install_node},
    report::exit_with_report,
    votes::VoteRecorder,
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
    snapshot_interval_blocks: u64,
}

impl Cluster {
    pub fn new(genesis: Genesis, coalition: Option<Coalition>) -> Result<Self> {
        let mut cluster = Self {
            genesis,
            nodes: Vec::new(),
            coalition,
            history: SharedHistory::default(),
            snapshot_interval_blocks: choose_value(&[8, 32, 4_096]),
        };
        cluster.install_new_members()?;
        Ok(cluster)
    }

    pub fn install_new_members(&mut self) -> Result<()> {
        for member in self.nodes.len()..self.genesis.validators.len() {
            install_node(member, &self.genesis, self.snapshot_interval_blocks)?;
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
            (0..self.nodes.len()).for_each(|member| self.start_if_due(member));
            std::thread::sleep(remaining.min(SUPERVISION_INTERVAL) + Duration::from_nanos(1));
        }
    }

    pub fn crash_node(&mut self, member: usize, crash: Crash, downtime: Duration) {
        access_kernel(|kernel| kernel.crash_host(get_node_host(member), crash));
        self.nodes[member].stopped_until = get_elapsed_time() + downtime;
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
        let (history, may_fail) = (self.history.clone(), node.may_fail.clone());
        node.process = Some(spawn_process(host, move |root| {
            let directory = get_node_directory(&root);
            let result = match coalition {
                Some(coalition) => run_byzantine_node(&directory, member, coalition),
                None => run_node(
                    &directory.0,
                    || VoteRecorder::create_hooks(member, &history),
                    |_| {},
                ),
            };
            match result {
                Err(error) if may_fail.load(Relaxed) => {
                    info!(error = format!("{error:#}"), "the node has exited")
                }
                result => exit_with_report(
                    result
                        .and(None.context("no error"))
                        .context(format!("node {member} has exited")),
                ),
            }
        }));
    }
}

fn run_byzantine_node(
    directory: &NodeDirectory,
    member: usize,
    coalition: Coalition,
) -> Result<()> {
    let first_genesis = read_genesis(&directory.get_genesis_path())?;
    let latest_adversary = parking_lot::Mutex::new(None);
    let create_hooks = || {
        let (mut genesis, mut hooks) = (first_genesis.clone(), Hooks::default());
        apply_stored_changes(directory, &mut genesis)
            .expect("the disk of a Byzantine node is intact");
        let adversary = Adversary::new(&genesis, KEY_SEED, member, Default::default());
        adversary.set_behavior(Some((coalition.behavior, coalition.members)));
        adversary.install_hooks(&mut hooks);
        *latest_adversary.lock() = Some(adversary);
        hooks
    };
    run_node(&directory.0, create_hooks, |node| {
        latest_adversary
            .lock()
            .iter()
            .for_each(|adversary| adversary.attach_node(node.get_status()));
    })
}
