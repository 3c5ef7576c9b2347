//! The process of one node, and the exits that are no failure of the run.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Result, anyhow};
use tracing::info;
use vatrena_bench::validator::Adversary;
use vatrena_node::{
    Hooks,
    config::{NodeDirectory, read_genesis},
    run_node,
};

use crate::{
    cluster::Coalition,
    history::SharedHistory,
    network::{DATA_DIRECTORY, KEY_SEED, get_disk},
    report::exit_with_report,
    votes::VoteRecorder,
};

pub struct NodeProcess {
    pub member: usize,
    /// `None` for an honest node.
    pub coalition: Option<Coalition>,
    pub history: SharedHistory,
    pub may_fail: Arc<AtomicBool>,
    pub has_corrupt_manifest: Arc<AtomicBool>,
}

impl NodeProcess {
    pub fn run_main(self, directory: &NodeDirectory) {
        let member = self.member;
        let result = match self.coalition {
            Some(coalition) => run_byzantine_node(directory, member, coalition),
            None => run_node(
                &directory.0,
                || VoteRecorder::create_hooks(member, &self.history),
                |_| {},
            ),
        };
        let error = result.err().unwrap_or(anyhow!("no error"));
        let text = format!("{error:#}");
        if text.contains("both copies of the manifest") && self.has_corrupt_manifest.load(Relaxed) {
            info!("the operator removes a damaged manifest");
            _ = get_disk(member).remove_tree(Path::new(DATA_DIRECTORY).join("manifest"));
        } else if self.may_fail.load(Relaxed) {
            info!(error = text, "the node has exited");
        } else {
            exit_with_report(Err(error.context(format!("node {member} has exited"))));
        }
    }
}

fn run_byzantine_node(
    directory: &NodeDirectory,
    member: usize,
    coalition: Coalition,
) -> Result<()> {
    let genesis = read_genesis(&directory.get_genesis_path())?;
    let adversary = Adversary::new(&genesis, KEY_SEED, member, Default::default());
    adversary.set_behavior(Some((coalition.behavior, coalition.members)));
    let create_hooks = || {
        let mut hooks = Hooks::default();
        adversary.install_hooks(&mut hooks);
        hooks
    };
    run_node(&directory.0, create_hooks, |node| {
        adversary.attach_node(node)
    })
}
