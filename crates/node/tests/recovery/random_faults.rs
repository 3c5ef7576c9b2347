//! Seeded recoveries from power losses, lost stores and forks, across changes.

use std::{collections::BTreeSet, sync::Arc};

use rand::{prelude::*, rngs::StdRng};
use vatrena_recovery::{ChainSummary, Decision, DecisionError, Report, decide_recovery};
use vatrena_storage::{BatchStore, BlockStore, read_checksummed};
use vatrena_types::{CertifiedChange, Digest, Genesis, Height};

use crate::{
    history::{Block, MAX_VALIDATOR_COUNT, VALIDATOR_COUNT, extend_chain},
    node_disk::{DurableData, NodeDisk, Progress},
};

/// Seeds above the usual range that have found a fault.
const REGRESSION_SEEDS: [u64; 2] = [1_023, 1_099];

struct Scenario {
    /// Equal unless there is a fork.
    chains: [Vec<Block>; 2],
    nodes: Vec<NodeDisk>,
    durable: DurableData,
}

impl Scenario {
    fn draw_random(random: &mut StdRng, has_last_boundary: bool) -> Self {
        let block_count = random.random_range(2..14);
        let mut prefix = extend_chain(random, vec![Block::create_genesis()], block_count);
        if has_last_boundary && prefix.last().unwrap().header.lanes.len() < MAX_VALIDATOR_COUNT {
            prefix.push(prefix.last().unwrap().create_child(random, true));
        }
        let max_branch_length = if random.random() { 10 } else { 0 };
        let chains = [0, 1].map(|_| {
            let block_count = random.random_range(0..=max_branch_length);
            extend_chain(random, prefix.clone(), block_count)
        });
        let nodes = Vec::from_iter(
            (0..VALIDATOR_COUNT).map(|index| NodeDisk::create_empty(random.random(), index)),
        );
        let mut durable = DurableData::default();
        let written_count = random.random_range(1..=VALIDATOR_COUNT);
        for node in &nodes[..written_count] {
            let chain = chains.choose(random).unwrap();
            let height = (chain.len() - 1).saturating_sub(random.random_range(0..6));
            node.write_changes(
                ["data/changes", "genesis.toml"].choose(random).unwrap(),
                &chain[height],
            );
            node.write_chain(chain, Progress::draw_random(random, height), &mut durable);
            let unlinked = chains.choose(random).unwrap().last().unwrap();
            if unlinked.header.height > height as u64 + 1 && random.random() {
                node.write_changes("known-changes", unlinked);
                node.write_unlinked_block(unlinked);
            }
        }
        // An idle network whose last block is a boundary stores all of it.
        if has_last_boundary && written_count < VALIDATOR_COUNT {
            let (node, last) = (&nodes[written_count], prefix.last().unwrap());
            node.write_changes("data/changes", last);
            node.write_chain(
                &prefix,
                Progress::create_uniform(prefix.len() - 1),
                &mut durable,
            );
        }
        Self {
            chains,
            nodes,
            durable,
        }
    }

    /// Returns the highest block of `chain` in `certified` up to which everything is durable somewhere.
    fn find_required_height(&self, chain: &[Block], certified: &BTreeSet<Digest>) -> Height {
        let is_durable = |block: &&Block| {
            self.durable.headers.contains(&block.header.get_hash())
                && block
                    .batches
                    .iter()
                    .all(|batch| self.durable.batches.contains(&batch.get_id()))
        };
        let headers = chain[1..]
            .iter()
            .take_while(is_durable)
            .map(|block| &block.header);
        headers
            .filter(|header| certified.contains(&header.get_hash()))
            .last()
            .map_or(Height(0), |header| header.height)
    }

    /// Returns the decision and the agreed chain, unless no block has survived. After a fork, the first chain continues.
    fn decide_recovery(&self, random: &mut StdRng) -> Option<(Decision, &[Block])> {
        let genesis = &self.chains[0][0].network.genesis;
        let inspect_node =
            |node: &NodeDisk| node.inspect_files(*[0, u64::MAX].choose(random).unwrap());
        let mut reports = Vec::from_iter(self.nodes.iter().map(inspect_node));
        let contains_hash =
            |chain: &[Block], hash| chain.iter().any(|block| block.header.get_hash() == hash);
        let required_height = self.find_required_height(&self.chains[0], &self.durable.committed);
        let mut chosen_hash = None;
        if let Err(DecisionError::Fork(tips)) = decide_recovery(genesis, &reports, None) {
            assert!(
                tips.iter()
                    .any(|tip| !contains_hash(&self.chains[0], tip.hash)),
                "there is no fork"
            );
            // If a header below a tip is lost, the common blocks may be linked only to the other chain.
            let is_preferred = |tip: &ChainSummary| {
                tip.complete_height >= required_height && contains_hash(&self.chains[0], tip.hash)
            };
            chosen_hash = tips
                .iter()
                .max_by_key(|tip| (is_preferred(tip), tip.complete_height))
                .map(|tip| tip.hash);
        }
        let result = decide_recovery(genesis, &reports, chosen_hash);
        reports.shuffle(random);
        assert_eq!(result, decide_recovery(genesis, &reports, chosen_hash));
        if result == Err(DecisionError::NoBlock) {
            assert_eq!(
                self.find_required_height(&self.chains[0], &self.durable.committed),
                0
            );
            return None;
        }
        let (decision, abandoned) = result.unwrap();
        let chain = self
            .chains
            .iter()
            .find(|chain| contains_hash(chain, decision.agreed.get_hash()))
            .unwrap();
        let agreed_chain = &chain[..=decision.agreed.height.0 as usize];
        let required_block = &self.chains[0][required_height.0 as usize];
        assert!(contains_hash(
            agreed_chain,
            required_block.header.get_hash()
        ));
        if self.chains[0].last().unwrap().header == self.chains[1].last().unwrap().header {
            assert!(
                decision.agreed.height >= self.find_required_height(chain, &self.durable.locked)
            );
        }
        let keeps_all = self
            .durable
            .committed
            .iter()
            .all(|&hash| contains_hash(agreed_chain, hash));
        assert!(
            keeps_all || !abandoned.is_empty(),
            "a committed block is abandoned silently"
        );
        self.assert_clients_accept_only_agreed_blocks(&decision, agreed_chain, &reports);
        Some((decision, agreed_chain))
    }

    /// Asserts that a client with the decision accepts the results of each block of `agreed_chain`, and those of
    /// no other finalized block of a node's own chain.
    fn assert_clients_accept_only_agreed_blocks(
        &self,
        decision: &Decision,
        agreed_chain: &[Block],
        reports: &[Report],
    ) {
        let genesis = decision
            .build_genesis(&agreed_chain[0].network.genesis)
            .unwrap();
        let committee = genesis.build_committee();
        for block in self.chains.iter().flat_map(|chain| &chain[1..]) {
            let (height, hash) = (block.header.height, block.header.get_hash());
            let is_agreed = (agreed_chain.get(height.0 as usize))
                .is_some_and(|agreed| agreed.header == block.header);
            let is_reported = self.durable.committed.contains(&hash)
                && (reports.iter()).any(|report| report.own_chain.get(&height) == Some(&hash));
            let result = block.certify_results().verify_finality(&committee);
            if is_agreed || is_reported {
                assert_eq!(result.is_ok(), is_agreed, "block {height}: {result:?}");
            }
        }
    }
}

/// Asserts that `node` can start on `chain`, and has nothing else in use. Returns the heights of its headers.
fn assert_follows_chain(node: &NodeDisk, chain: &[Block]) -> Vec<Height> {
    let last = chain.last().unwrap();
    let store = BlockStore::open(node.get_path("data/blocks")).unwrap();
    let heights = Height::iter_range(Height(1)..=store.get_heights().get_highest_height());
    let headers =
        Vec::from_iter(heights.filter_map(|height| Some(store.get_block(height).unwrap()?.header)));
    assert_eq!(headers.last(), Some(&last.header));
    assert!(
        headers
            .iter()
            .all(|header| *header == chain[header.height.0 as usize].header)
    );
    let (_, _, recovered) =
        BatchStore::open(node.get_path("data/batches"), last.header.lanes.len()).unwrap();
    assert!(recovered.assembled_height <= last.header.height);
    for (signed, _) in recovered.pending {
        let is_final =
            signed.header.height <= last.header.get_lane_entry(signed.header.lane).height;
        assert!(is_final, "a batch from before the recovery can be ordered");
    }
    let expected_changes = last.network.genesis.list_changes(0);
    for name in ["data/changes", "known-changes"] {
        let changes: Option<Vec<Arc<CertifiedChange>>> =
            read_checksummed(node.get_path(name), 1).unwrap();
        assert_eq!(changes.unwrap_or_default(), expected_changes);
    }
    let text =
        String::from_utf8(node.get_path("genesis.toml").read_file(1 << 20).unwrap()).unwrap();
    assert!(expected_changes.starts_with(&Genesis::parse_toml(&text).unwrap().list_changes(0)));
    assert!(!crate::has_lost_data(node));
    headers.iter().map(|header| header.height).collect()
}

/// Runs `apply`, and asserts that every batch and the content of every replaced file are still there.
fn assert_deletes_nothing(node: &NodeDisk, apply: impl FnOnce()) {
    let read_file = |name: &str| node.get_path(name).read_file(1 << 20).ok();
    let files = [
        "data/wal/wal.segment",
        "data/changes",
        "known-changes",
        "genesis.toml",
    ]
    .map(|name| (name, read_file(name)));
    let batches = node.list_readable_batches();
    apply();
    assert_eq!(node.list_readable_batches(), batches);
    for (name, content) in files {
        let backup = read_file(&format!(
            "data/before-recovery-1/{}",
            name.rsplit('/').next().unwrap()
        ));
        assert!(
            content.is_none() || [read_file(name), backup].contains(&content),
            "{name} is lost"
        );
    }
}

/// Calls `check_recovery` for each seed that leaves a block. `RECOVERY_SEED_FACTOR` multiplies `seed_count`.
/// Every eighth seed runs a second time, with a chain that ends at a boundary block.
fn run_seeds(
    seed_count: u64,
    mut check_recovery: impl FnMut(&mut StdRng, &Scenario, &Decision, &[Block]),
) {
    let factor = std::env::var("RECOVERY_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let seeds = 0..seed_count * factor;
    let boundary_cases = seeds.clone().step_by(8).map(|seed| (seed, true));
    let plain_cases = seeds.chain(REGRESSION_SEEDS).map(|seed| (seed, false));
    for (seed, has_last_boundary) in plain_cases.chain(boundary_cases) {
        println!("seed {seed}, has_last_boundary {has_last_boundary}");
        let random = &mut StdRng::seed_from_u64(seed);
        let scenario = Scenario::draw_random(random, has_last_boundary);
        if let Some((decision, chain)) = scenario.decide_recovery(random) {
            check_recovery(random, &scenario, &decision, chain);
        }
    }
}

#[test]
fn recovery_keeps_every_durable_block() {
    let mut case_counts = [0; 4];
    run_seeds(400, |_, scenario, decision, chain| {
        let (mut heights, mut batches) = (BTreeSet::new(), BTreeSet::new());
        for node in &scenario.nodes {
            assert_deletes_nothing(node, || _ = node.apply_decision(decision).unwrap());
            node.disk.lose_power();
            heights.extend(assert_follows_chain(node, chain));
            batches.extend(node.list_readable_batches());
        }
        assert_eq!(
            heights.len(),
            chain.len() - 1,
            "no node has a header of the agreed chain"
        );
        assert!(
            chain
                .iter()
                .flat_map(|block| &block.batches)
                .all(|batch| batches.contains(&batch.get_id()))
        );
        let agreed = &decision.agreed;
        let has_fork = scenario.chains[1]
            .get(chain.len() - 1)
            .is_some_and(|block| block.header != *agreed);
        let is_only_locked = scenario
            .durable
            .locked
            .difference(&scenario.durable.committed)
            .any(|hash| *hash == agreed.get_hash());
        for (count, is_case) in case_counts.iter_mut().zip([
            has_fork,
            is_only_locked,
            agreed.ends_epoch(),
            agreed.view == 0,
        ]) {
            *count += u32::from(is_case);
        }
    });
    println!("forks, locks, boundaries and first blocks: {case_counts:?}");
    assert!(
        case_counts.iter().all(|&count| count >= 10),
        "{case_counts:?}"
    );
}

#[test]
fn application_survives_a_crash_at_each_write() {
    run_seeds(16, |random, scenario, decision, chain| {
        let original = &scenario.nodes[0];
        for mutation_count in 0.. {
            let node = NodeDisk {
                disk: original.disk.copy_disk(random.random()),
                member: original.member,
            };
            let mut has_crashed = false;
            assert_deletes_nothing(&node, || {
                node.disk.crash_after(mutation_count);
                let result = node.apply_decision(decision);
                has_crashed = node.disk.has_crashed();
                assert!(has_crashed || result.is_ok());
                match random.random() {
                    true => node.disk.kill_process(),
                    false => _ = node.disk.lose_power(),
                }
                // A start finishes the application, unless nothing has changed yet.
                if random.random()
                    || vatrena_node::recovery::resume_recovery(node.get_root())
                        .unwrap()
                        .is_none()
                {
                    node.apply_decision(decision).unwrap();
                }
                node.disk.lose_power();
            });
            assert_follows_chain(&node, chain);
            if !has_crashed {
                assert!(mutation_count > 20);
                break;
            }
        }
    });
}
