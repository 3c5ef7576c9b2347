//! Seeded recoveries from disks and object stores, which are old, lost, damaged or slow.

use std::{collections::BTreeSet, io::ErrorKind, ops::RangeInclusive, sync::Arc, time::Duration};

use rand::{prelude::*, rngs::StdRng};
use vatrena_ledger::{Certificates, create_state_header};
use vatrena_node::recovery::{StoppedNode, apply_decision, inspect_node};
use vatrena_recovery::{
    Decision, DecisionError, Report, decide_recovery, decide_without_unverified,
};
use vatrena_storage::{
    BatchStore, BatchWriter, BlockStore, DiskSpace, FinalizedLog, LogCursor, ResultStore,
    SealedLog, StoreOwner, TierConfig, TierWorker, create_directory, initialize_store,
    inspect_store, restore_node, write_atomically,
};
use vatrena_testkit::MemoryStore;
use vatrena_types::{BatchId, Digest, Height, encode, testing::derive_key};

use crate::{
    create_chain, create_continued_block,
    history::{Block, MAX_VALIDATOR_COUNT, VALIDATOR_COUNT, extend_chain},
    node_disk::NodeDisk,
};

const SEGMENT_BYTES: u32 = 4_000;

struct StoringNode {
    files: NodeDisk,
    store: Arc<MemoryStore>,
}

struct RunningNode {
    log: Arc<FinalizedLog>,
    writer: BatchWriter,
    results: ResultStore,
    unassembled_ids: BTreeSet<BatchId>,
    worker: TierWorker,
}

fn create_owner() -> StoreOwner {
    StoreOwner {
        member: None,
        key: derive_key("node").get_public_key(),
    }
}

fn parse_heights(segment_name: &str) -> RangeInclusive<u64> {
    let file_name = segment_name.rsplit('/').next().unwrap();
    let mut fields = file_name.split('-').map(str::parse::<u64>);
    fields.next().unwrap().unwrap()..=fields.next().unwrap().unwrap()
}

impl StoringNode {
    fn create_empty(seed: u64, index: usize) -> Self {
        let node = Self {
            files: NodeDisk::create_empty(seed, index),
            store: Arc::default(),
        };
        initialize_store(&node.open_sealed_log()).unwrap();
        node
    }

    fn open_sealed_log(&self) -> Arc<SealedLog> {
        let chain_id = Block::create_genesis().network.genesis.compute_chain_id();
        SealedLog::open(self.files.get_path("data"), self.store.clone(), chain_id).unwrap()
    }

    fn get_stopped(&self) -> StoppedNode {
        StoppedNode {
            store: Some(self.store.clone()),
            owner: Some(create_owner()),
            ..self.files.get_stopped()
        }
    }

    fn start_node(&self) -> RunningNode {
        let get_path = |name| self.files.get_path("data").join(name);
        let blocks =
            BlockStore::open_with_segment_bytes(get_path("blocks"), SEGMENT_BYTES).unwrap();
        let (writer, reader, recovered) = BatchStore::open_with_segment_bytes(
            get_path("batches"),
            MAX_VALIDATOR_COUNT,
            SEGMENT_BYTES,
        )
        .unwrap();
        let unassembled = recovered
            .pending
            .into_iter()
            .chain(reader.list_quarantined());
        let log = Arc::new(FinalizedLog::new(
            blocks,
            reader,
            recovered.assembled_height,
            0,
        ));
        let (results, sealed_log) = (
            ResultStore::open(get_path("results")).unwrap(),
            self.open_sealed_log(),
        );
        log.attach_sealed_log(Some(&sealed_log));
        results
            .get_height_store()
            .attach_sealed_log(Some(&sealed_log));
        let config = TierConfig {
            owner: create_owner(),
            segment_bytes: SEGMENT_BYTES.into(),
            seal_interval: Duration::from_secs(1),
            backup_interval: Duration::from_secs(1),
            verify_interval: Duration::from_secs(1 << 20),
        };
        RunningNode {
            worker: TierWorker::new(log.clone(), config).unwrap(),
            unassembled_ids: unassembled
                .map(|(signed, _)| signed.header.compute_id())
                .collect(),
            log,
            writer,
            results,
        }
    }

    /// Stores `blocks`. Only with `is_assembled` do they continue the node's log.
    fn write_blocks(&self, blocks: &[Block], is_assembled: bool) {
        let mut node = self.start_node();
        for block in blocks {
            self.files.write_changes("data/changes", block);
            node.log
                .get_block_store()
                .put_block(&block.to_finalized())
                .unwrap();
            for batch in &block.batches {
                let (location, id) = (node.writer.append_batch(batch).unwrap(), batch.get_id());
                if is_assembled {
                    node.writer.mark_ordered(id.lane, id.height, location);
                }
            }
            if is_assembled {
                let cursor = LogCursor::from(&block.header);
                node.writer
                    .write_checkpoint(cursor.height, &cursor.lane_heights)
                    .unwrap();
                let certificates = Certificates {
                    results: block.certify_results().into(),
                    state: None,
                };
                node.results.write_record(&certificates, &[]).unwrap();
            }
        }
        node.writer.sync_batches().unwrap();
        node.log.get_block_store().sync_blocks().unwrap();
        node.results.sync_records().unwrap();
    }

    /// Makes a restart begin at `block`, which allows the eviction of the earlier ones.
    fn write_snapshot(&self, block: &Block) {
        let state = block
            .network
            .certify_statement(create_state_header(&block.header, Digest::ZERO));
        let names = [
            "snapshots/current".to_owned(),
            format!("sequence-index/1-{}.run", block.header.height),
            format!("feed-index/1-{}-0.run", block.header.height),
        ];
        for path in names.map(|name| self.files.get_path("data").join(name)) {
            create_directory(path.get_parent()).unwrap();
            write_atomically(path, &encode(&(0_u8, &state))).unwrap();
        }
    }

    /// Seals the whole log, which ends with `last`. With `evicts`, a restart begins at that block.
    fn seal_blocks(&self, last: &Block, evicts: bool) {
        let height = last.header.height;
        if evicts {
            self.write_snapshot(last);
        }
        let mut node = self.start_node();
        for second in 0..3 * height.0 + 6 {
            let results = Some(node.results.get_height_store());
            node.worker
                .run_round(Duration::from_secs(second), results, DiskSpace::default());
        }
        assert_eq!(
            node.worker.create_report(Duration::ZERO).sealed_height,
            height
        );
    }

    fn delete_data(&self) {
        self.files.disk.remove_tree("/node/data").unwrap();
    }

    /// Returns false if the store has no block.
    fn restore_data(&self) -> bool {
        let (sealed_log, directory) = (self.open_sealed_log(), self.files.get_path("data"));
        let inspection = inspect_store(&directory, &sealed_log).unwrap();
        restore_node(directory, &sealed_log, inspection).is_ok()
    }

    fn inspect_files(&self, verified_bytes: u64) -> anyhow::Result<Report> {
        inspect_node(&self.get_stopped(), self.files.member, verified_bytes, &[])
    }

    fn apply_decision(&self, decision: &Decision) -> anyhow::Result<()> {
        apply_decision(
            &self.get_stopped(),
            self.files.member,
            decision.clone(),
            false,
        )
        .map(drop)
    }

    /// Deletes or damages up to two segments, and perhaps checkpoints. Returns the heights of the intact segments.
    fn damage_store(&self, random: &mut StdRng, allows_bit_flips: bool) -> BTreeSet<u64> {
        let mut names = self.store.list_names("log/");
        names.shuffle(random);
        let mut damaged_names = names.split_off(
            names
                .len()
                .saturating_sub(*[0, 0, 1, 2].choose(random).unwrap()),
        );
        let checkpoint_names = self.store.list_names("checkpoints/").into_iter().rev();
        damaged_names.extend(checkpoint_names.take(*[0, 0, 1, 4].choose(random).unwrap()));
        for name in damaged_names {
            println!("damaging {name}");
            match allows_bit_flips && random.random() {
                true => self
                    .store
                    .damage_object(&name, random.random_range(0..1 << 20)),
                false => _ = self.store.objects.lock().remove(&name),
            }
        }
        names.iter().flat_map(|name| parse_heights(name)).collect()
    }

    /// Gives the node a random part of `chain`. Returns the heights that its disk or its store has intact.
    fn draw_history(
        &mut self,
        random: &mut StdRng,
        chain: &[Block],
        allows_bit_flips: bool,
    ) -> BTreeSet<u64> {
        let last_height = chain.len() - 1;
        let sealed_height = last_height.saturating_sub(random.random_range(0..5)).max(1);
        let copied_height = random.random_range(1..=sealed_height);
        self.write_blocks(&chain[1..=copied_height], true);
        if random.random() {
            self.seal_blocks(&chain[copied_height], false);
        }
        let old_disk = self.files.disk.copy_disk(random.random());
        self.write_blocks(&chain[copied_height + 1..=sealed_height], true);
        self.seal_blocks(&chain[sealed_height], random.random());
        let evicted_height = self.start_node().log.get_evicted_cursor().height.0;
        let later_blocks =
            &chain[sealed_height + 1..=random.random_range(sealed_height..=last_height)];
        let mut heights =
            BTreeSet::from_iter(later_blocks.iter().map(|block| block.header.height.0));
        let disk_fault = random.random_range(0..4);
        println!(
            "copied {copied_height}, evicted {evicted_height}, sealed {sealed_height}, {} later blocks, disk fault {disk_fault}",
            later_blocks.len()
        );
        match disk_fault {
            0 => {
                self.files.disk = old_disk;
                self.write_blocks(later_blocks, false);
                // These blocks have no results, so only a commit certificate proves them.
                let unproven = later_blocks
                    .iter()
                    .rev()
                    .take_while(|block| !block.is_certified);
                unproven.for_each(|block| _ = heights.remove(&block.header.height.0));
                heights.extend(1..=copied_height as u64);
            }
            1 => heights.clear(),
            _ => {
                self.write_blocks(later_blocks, true);
                heights.extend(evicted_height + 1..=sealed_height as u64);
            }
        }
        heights.extend(self.damage_store(random, allows_bit_flips));
        match disk_fault {
            1 => {
                self.delete_data();
                self.restore_data();
            }
            2 => self.files.disk.remove_tree("/node/data/manifest").unwrap(),
            _ => {}
        }
        heights
    }

    /// Returns the hashes of the headers and the digests of the batches of `chain` that the started node can serve.
    fn list_served_digests(&self, chain: &[Block]) -> BTreeSet<Digest> {
        let mut node = self.start_node();
        node.worker
            .run_round(Duration::ZERO, None, DiskSpace::default());
        let mut digests = BTreeSet::from_iter(node.unassembled_ids.iter().map(|id| id.digest));
        for block in chain {
            digests.extend(
                node.log
                    .get_header(block.header.height)
                    .unwrap()
                    .map(|header| header.get_hash()),
            );
            let read_batch = |id: BatchId| node.log.read_batch(id.lane, id.height).ok();
            let batches = block
                .batches
                .iter()
                .filter_map(|batch| read_batch(batch.get_id()));
            digests.extend(batches.map(|batch| batch.get_id().digest));
        }
        digests
    }
}

fn create_nodes(seed: u64) -> Vec<StoringNode> {
    (0..VALIDATOR_COUNT)
        .map(|index| StoringNode::create_empty(seed + index as u64, index))
        .collect()
}

fn inspect_nodes(nodes: &[StoringNode]) -> Vec<Report> {
    nodes
        .iter()
        .map(|node| node.inspect_files(u64::MAX).unwrap())
        .collect()
}

/// Returns whether the decision has abandoned a block that some node has.
fn check_seed(seed: u64) -> bool {
    let random = &mut StdRng::seed_from_u64(seed);
    let block_count = random.random_range(2..20);
    let chain = extend_chain(random, vec![Block::create_genesis()], block_count);
    let (mut nodes, mut heights) = (create_nodes(random.random::<u32>().into()), BTreeSet::new());
    // Only a read finds a flipped bit.
    let verified_bytes = *[0, u64::MAX].choose(random).unwrap();
    for node in &mut nodes[..random.random_range(1..=2)] {
        heights.extend(node.draw_history(random, &chain, verified_bytes > 0));
    }
    let mut reports = Vec::new();
    for node in &nodes {
        let (objects, mutation_count) = (
            node.store.objects.lock().clone(),
            node.files.disk.get_mutation_count(),
        );
        let report = node.inspect_files(verified_bytes).unwrap();
        *node.store.timeout_countdown.lock() = Some(random.random_range(0..40));
        let slow_report = node.inspect_files(verified_bytes).ok();
        *node.store.timeout_countdown.lock() = None;
        assert!(
            slow_report.is_none_or(|slow_report| slow_report == report),
            "a timeout has changed the report"
        );
        assert!(
            *node.store.objects.lock() == objects
                && node.files.disk.get_mutation_count() == mutation_count
        );
        reports.push(report);
    }
    let required_height = (1..).take_while(|height| heights.contains(height)).count();
    let (decision, abandoned, unverified) =
        match decide_without_unverified(&chain[0].network.genesis, &reports, None) {
            Err(DecisionError::NoBlock) if required_height == 0 => return true,
            result => result.unwrap(),
        };
    let agreed_chain = &chain[1..=decision.agreed.height.0 as usize];
    assert!(
        agreed_chain.len() >= required_height,
        "{} of {required_height} blocks are kept",
        agreed_chain.len()
    );
    let is_abandoning = heights
        .last()
        .is_some_and(|&height| decision.agreed.height < height);
    assert!(
        !is_abandoning || !abandoned.is_empty() || !unverified.is_empty(),
        "a block is abandoned silently"
    );
    let mut digests = BTreeSet::new();
    for node in &nodes {
        node.apply_decision(&decision).unwrap();
        node.files.disk.lose_power();
        digests.extend(node.list_served_digests(agreed_chain));
    }
    for block in agreed_chain {
        let mut expected = block
            .batches
            .iter()
            .map(|batch| batch.get_id().digest)
            .chain([block.header.get_hash()]);
        assert!(
            expected.all(|digest| digests.contains(&digest)),
            "no node serves block {}",
            block.header.height
        );
    }
    is_abandoning
}

/// `RECOVERY_SEED_FACTOR` multiplies the number of seeds.
#[test]
fn recovery_keeps_every_block_that_a_disk_or_a_store_has() {
    let factor = std::env::var("RECOVERY_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    let seeds = (0..150 * factor).inspect(|seed| println!("seed {seed}"));
    let abandoning_count = seeds.filter(|&seed| check_seed(seed)).count() as u64;
    assert!(
        (5 * factor..75 * factor).contains(&abandoning_count),
        "{abandoning_count}"
    );
}

/// Returns nodes of which the first has sealed `chain`, and has lost its disk.
fn lose_sealed_disk(chain: &[Block]) -> Vec<StoringNode> {
    let nodes = create_nodes(0);
    nodes[0].write_blocks(&chain[1..], true);
    nodes[0].seal_blocks(chain.last().unwrap(), false);
    nodes[0].delete_data();
    nodes
}

#[test]
fn blocks_of_an_unknown_epoch_are_refused_and_named() {
    let (random, mut chain) = (&mut StdRng::seed_from_u64(0), create_chain(3));
    for is_boundary in [true, false, false, false] {
        chain.push(chain.last().unwrap().create_child(random, is_boundary));
    }
    let nodes = lose_sealed_disk(&chain);
    // As in a store of 0.6.0.
    nodes[0]
        .store
        .objects
        .lock()
        .retain(|name, _| !name.starts_with("changes/"));
    assert!(nodes[0].restore_data());
    let error =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("member-0: no known committee has signed its certificate of block 7"),
        "{error}"
    );
}

#[test]
fn unreadable_last_segment_is_refused_and_named() {
    let chain = create_chain(8);
    let nodes = lose_sealed_disk(&chain);
    let (store, name) = (
        &nodes[0].store,
        nodes[0].store.list_names("log/").pop().unwrap(),
    );
    store
        .objects
        .lock()
        .retain(|name, _| !name.starts_with("checkpoints/"));
    store.damage_object(&name, 9);
    assert!(nodes[0].restore_data());
    let error =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap_err();
    assert!(error.to_string().contains(&name), "{error}");
}

#[test]
fn node_whose_store_has_unreported_blocks_is_refused() {
    let chain = create_chain(8);
    let nodes = lose_sealed_disk(&chain);
    nodes[1].write_blocks(&chain[1..=5], true);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes[1..]), None).unwrap();
    assert!(
        nodes[0]
            .apply_decision(&decision)
            .unwrap_err()
            .to_string()
            .contains("--abandon-unreported")
    );
}

/// The last node has sealed 8 blocks, and abandons those above 4. Returns the agreed height of a second decision.
fn decide_after_abandoning_sealed_blocks(evicts: bool) -> Height {
    let (chain, nodes) = (create_chain(8), create_nodes(0));
    let decide_from_nodes = |nodes: &[StoringNode]| {
        let (decision, _) =
            decide_recovery(&chain[0].network.genesis, &inspect_nodes(nodes), None).unwrap();
        decision
    };
    let late = &nodes[3];
    nodes[0].write_blocks(&chain[1..=4], true);
    late.write_blocks(&chain[1..], true);
    late.seal_blocks(&chain[8], evicts);
    assert_eq!(decide_from_nodes(&nodes).agreed.height, 8);
    let first = decide_from_nodes(&nodes[..3]);
    apply_decision(&late.get_stopped(), late.files.member, first, true).unwrap();
    decide_from_nodes(&nodes).agreed.height
}

/// A known issue: `inspect` reads abandoned blocks only from the disk.
#[test]
#[should_panic(expected = "the second decision ends at block")]
fn second_recovery_restores_abandoned_blocks_that_are_evicted() {
    assert_eq!(decide_after_abandoning_sealed_blocks(false), 8);
    let height = decide_after_abandoning_sealed_blocks(true);
    assert!(height == 8, "the second decision ends at block {height}");
}

#[test]
fn other_chain_of_a_store_is_a_fork_and_supplies_no_record() {
    let (random, chain) = (&mut StdRng::seed_from_u64(1), create_chain(8));
    let mut own_chain = chain[..=4].to_vec();
    for _ in 0..2 {
        own_chain.push(own_chain.last().unwrap().create_child(random, false));
    }
    let (nodes, genesis) = (lose_sealed_disk(&chain), &chain[0].network.genesis);
    nodes[0].write_blocks(&own_chain[1..], true);
    let mut node = nodes[0].start_node();
    (0..2).for_each(|_| {
        _ = node
            .worker
            .run_round(Duration::ZERO, None, DiskSpace::default())
    });
    let certificate = node.worker.get_fork().unwrap().certificate.clone().unwrap();
    assert_eq!(certificate.statement.block_hash, chain[6].header.get_hash());
    assert_eq!(
        node.log.get_sealed_log().unwrap().get_sealed_height(),
        Height(0)
    );
    drop(node);

    let reports = inspect_nodes(&nodes);
    let Err(DecisionError::Fork(chains)) = decide_recovery(genesis, &reports, None) else {
        panic!("the store's chain is not in the report");
    };
    assert_eq!(
        Vec::from_iter(chains.iter().map(|chain| chain.height.0)),
        [8, 6]
    );
    let (decision, abandoned) = decide_recovery(genesis, &reports, Some(chains[1].hash)).unwrap();
    assert_eq!((decision.agreed.height, abandoned.len()), (Height(6), 1));
    nodes[0].apply_decision(&decision).unwrap();
    // The recovery has settled this fork, so the node does not stop again.
    let mut node = nodes[0].start_node();
    (0..2).for_each(|_| {
        _ = node
            .worker
            .run_round(Duration::ZERO, None, DiskSpace::default())
    });
    assert!(node.worker.get_fork().unwrap().certificate.is_none());
    assert_eq!(node.worker.is_disk_outdated(), Some(false));
}

#[test]
fn decision_completes_the_directory_of_a_node_that_was_restored_after_it() {
    let (random, chain) = (&mut StdRng::seed_from_u64(0), create_chain(4));
    let nodes = create_nodes(0);
    nodes[0].write_blocks(&chain[1..], true);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    nodes[0].apply_decision(&decision).unwrap();
    nodes[0].seal_blocks(&chain[4], false);
    let restored = StoringNode {
        files: NodeDisk::create_empty(random.random(), 0),
        store: nodes[0].store.clone(),
    };
    assert!(restored.restore_data());
    restored.apply_decision(&decision).unwrap();
    assert_eq!(
        restored.files.read_genesis().recoveries.to_vec(),
        decision.list_records()
    );
    assert!(crate::has_lost_data(&restored.files));
}

/// Returns the first decision, and nodes that have lost their hosts after it. Their directories are from the launch,
/// and the store has `continued_count` blocks of the continued chain.
fn restore_recovered_nodes(continued_count: usize) -> (Decision, Vec<StoringNode>) {
    let (random, mut chain) = (&mut StdRng::seed_from_u64(0), create_chain(4));
    let (nodes, mut restored) = (create_nodes(0), create_nodes(1));
    nodes[0].write_blocks(&chain[1..], true);
    nodes[0].seal_blocks(&chain[4], false);
    let (genesis, reports) = (&chain[0].network.genesis.clone(), inspect_nodes(&nodes));
    let (first, _) = decide_recovery(genesis, &reports, None).unwrap();
    let repeated = decide_recovery(&first.build_genesis(genesis).unwrap(), &reports, None);
    assert_eq!(repeated.unwrap().0, first);
    if continued_count > 0 {
        nodes[0].apply_decision(&first).unwrap();
        chain.push(crate::create_continued_block(&chain[4], &first, random));
        for _ in 1..continued_count {
            chain.push(Block {
                is_certified: true,
                ..chain.last().unwrap().create_child(random, false)
            });
        }
        nodes[0].write_blocks(&chain[5..], true);
        nodes[0].seal_blocks(chain.last().unwrap(), false);
    }
    for node in &mut restored {
        node.files.member.as_mut().unwrap().directory_id = vatrena_types::Digest([1; 32]);
    }
    restored[0].store = nodes[0].store.clone();
    assert!(restored[0].restore_data());
    (first, restored)
}

#[test]
fn recovery_of_restored_nodes_continues_the_recovery_that_only_the_genesis_file_lists() {
    let launch_genesis = &Block::create_genesis().network.genesis;
    for continued_count in [3, 0] {
        let (first, nodes) = restore_recovered_nodes(continued_count);
        let genesis = first.build_genesis(launch_genesis).unwrap();
        let (second, abandoned) = decide_recovery(&genesis, &inspect_nodes(&nodes), None).unwrap();
        assert_eq!(
            (second.number, second.agreed.height, abandoned),
            (2, Height(4 + continued_count as u64), Vec::new())
        );
        assert_eq!(second.earlier_recoveries, first.list_records());
        for node in &nodes {
            node.apply_decision(&second).unwrap();
            assert_eq!(
                node.files.read_genesis().recoveries.to_vec(),
                second.list_records()
            );
        }
    }
}

#[test]
fn recovery_that_no_file_lists_is_named() {
    let (_, nodes) = restore_recovered_nodes(3);
    let genesis = &Block::create_genesis().network.genesis;
    assert_eq!(
        decide_recovery(genesis, &inspect_nodes(&nodes), None),
        Err(DecisionError::UnknownRecovery(1))
    );
}

#[test]
fn adopted_blocks_stay_on_the_disk_until_the_store_has_them() {
    let chain = create_chain(24);
    for (is_old_disk, lost_index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut nodes = create_nodes(0);
        nodes[0].write_blocks(&chain[1..=20], true);
        let old_disk = nodes[0].files.disk.copy_disk(0);
        nodes[0].write_blocks(&chain[21..], true);
        nodes[0].seal_blocks(&chain[24], false);
        let lost_name = nodes[0].store.list_names("log/").remove(lost_index);
        (nodes[0].store.objects.lock()).retain(|name, _| {
            *name != lost_name && (is_old_disk || !name.starts_with("checkpoints/"))
        });
        if is_old_disk {
            nodes[0].files.disk = old_disk;
        }
        let (decision, _) =
            decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
        assert_eq!(decision.agreed.height, 24);
        nodes[0].apply_decision(&decision).unwrap();
        nodes[0].seal_blocks(&chain[24], true);
        nodes[0].delete_data();
        assert!(nodes[0].restore_data());
        let sealed_log = nodes[0].open_sealed_log();
        sealed_log.check_store().unwrap();
        for block in &chain[1..] {
            let sealed = sealed_log.read_block(block.header.height).unwrap();
            assert_eq!(sealed.header, block.header);
        }
    }
}

#[test]
fn adopted_blocks_of_an_old_disk_repair_a_damaged_segment() {
    let (chain, mut nodes) = (create_chain(24), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=20], true);
    let old_disk = nodes[0].files.disk.copy_disk(0);
    nodes[0].write_blocks(&chain[21..], true);
    nodes[0].seal_blocks(&chain[24], false);
    nodes[0].files.disk = old_disk;
    let name = nodes[0].store.list_names("log/").remove(1);
    let contents = nodes[0].store.objects.lock()[&name].clone();
    nodes[0].store.damage_object(&name, contents.len() / 2);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    nodes[0].apply_decision(&decision).unwrap();
    nodes[0].seal_blocks(&chain[24], true);
    assert!(nodes[0].store.objects.lock()[&name] == contents);
}

#[test]
fn partly_evicted_segment_is_read_back_before_its_local_blocks_are_deleted() {
    let (chain, mut straddling_count) = (create_chain(44), 0);
    for restart_height in 8..40 {
        let mut nodes = create_nodes(0);
        nodes[0].write_blocks(&chain[1..=40], true);
        nodes[0].seal_blocks(&chain[40], false);
        nodes[0].write_snapshot(&chain[restart_height]);
        nodes[0].seal_blocks(&chain[40], false);
        let evicted_height = nodes[0].start_node().log.get_evicted_cursor().height.0;
        let Some(name) = (nodes[0].store.list_names("log/").into_iter()).find(|name| {
            let heights = parse_heights(name);
            heights.contains(&evicted_height) && heights.contains(&(evicted_height + 1))
        }) else {
            continue;
        };
        straddling_count += 1;
        let old_disk = nodes[0].files.disk.copy_disk(0);
        for height in 41..=44 {
            nodes[0].write_blocks(&chain[height..=height], true);
            nodes[0].seal_blocks(&chain[height], false);
        }
        nodes[0].files.disk = old_disk;
        let contents = nodes[0].store.objects.lock()[&name].clone();
        let record = encode(&chain[evicted_height as usize + 1].to_finalized());
        let offset = (contents.windows(record.len())).position(|bytes| *bytes == *record);
        nodes[0].store.damage_object(&name, offset.unwrap());
        let (decision, _) =
            decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
        assert_eq!(decision.agreed.height, 44);
        nodes[0].apply_decision(&decision).unwrap();
        nodes[0].seal_blocks(&chain[44], true);
        let is_repaired = nodes[0].store.objects.lock()[&name] == contents;
        assert!(is_repaired, "{name}, evicted height {evicted_height}");
    }
    assert!(straddling_count > 0);
}

#[test]
fn refill_of_adopted_segments_frees_the_files_of_the_rewritten_ones() {
    let (chain, mut nodes) = (create_chain(44), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=40], true);
    nodes[0].seal_blocks(&chain[40], false);
    let old_disk = nodes[0].files.disk.copy_disk(0);
    nodes[0].write_blocks(&chain[41..], true);
    nodes[0].seal_blocks(&chain[44], false);
    nodes[0].files.disk = old_disk;
    let (store, names) = (&nodes[0].store, nodes[0].store.list_names("log/"));
    let lost_names = names.iter().filter(|name| *parse_heights(name).end() <= 40);
    let lost_objects =
        Vec::from_iter(lost_names.map(|name| store.objects.lock().remove_entry(name).unwrap()));
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    nodes[0].apply_decision(&decision).unwrap();
    let mut node = nodes[0].start_node();
    let directory = nodes[0].files.get_path("data/batches");
    let count_files = || directory.list_directory().unwrap().len();
    let (initial_count, mut last_count) = (count_files(), 0);
    for round in 0..200 {
        if store.list_names("log/") == names {
            break;
        }
        last_count = count_files();
        let (now, results) = (
            Duration::from_secs(10 * round),
            node.results.get_height_store(),
        );
        (node.worker).run_round(now, Some(results), DiskSpace::default());
    }
    for (name, contents) in lost_objects {
        assert!(store.objects.lock().get(&name) == Some(&contents), "{name}");
    }
    assert!(
        last_count <= initial_count / 2,
        "{last_count} of {initial_count} files remain before the last upload"
    );
}

#[test]
fn unavailable_segment_leaves_the_age_of_a_disk_unknown() {
    let (chain, nodes) = (create_chain(8), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=4], true);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    nodes[0].apply_decision(&decision).unwrap();
    let later_store = lose_sealed_disk(&chain).remove(0).store;
    for name in later_store.list_names("log/") {
        let (store, contents) = (&nodes[0].store, later_store.objects.lock()[&name].clone());
        store.objects.lock().insert(name.clone(), contents);
        (store.unreadable_objects.lock()).insert(name, ErrorKind::Other);
    }
    let mut node = nodes[0].start_node();
    (node.worker).run_round(Duration::ZERO, None, DiskSpace::default());
    assert_eq!(node.worker.is_disk_outdated(), None);
    // These segments precede the recovery.
    nodes[0].store.unreadable_objects.lock().clear();
    (node.worker).run_round(Duration::from_secs(9), None, DiskSpace::default());
    assert_eq!(node.worker.is_disk_outdated(), Some(false));
}

#[test]
fn restore_fails_while_the_checkpoints_are_unavailable() {
    let nodes = lose_sealed_disk(&create_chain(8));
    let (store, directory) = (&nodes[0].store, nodes[0].files.get_path("data"));
    let names = store.list_names("checkpoints/").into_iter();
    (store.unreadable_objects.lock()).extend(names.map(|name| (name, ErrorKind::Other)));
    let error = inspect_store(directory, &nodes[0].open_sealed_log()).err();
    assert!(error.is_some_and(|error| !error.is_corruption()));
}

#[test]
fn segments_of_two_chains_are_not_joined_without_a_checkpoint() {
    let (random, chain) = (&mut StdRng::seed_from_u64(1), create_chain(8));
    let mut other_chain = chain[..=4].to_vec();
    for _ in 0..30 {
        other_chain.push(other_chain.last().unwrap().create_child(random, false));
    }
    let (nodes, other_nodes) = (lose_sealed_disk(&chain), lose_sealed_disk(&other_chain));
    let (store, other_store) = (&nodes[0].store, &other_nodes[0].store);
    // Without the other chain's first blocks, the abandoned ones come first.
    for name in other_store.list_names("log/") {
        if *name > *"log/000000/000000000006" {
            let contents = other_store.objects.lock()[&name].clone();
            store.objects.lock().insert(name, contents);
        }
    }
    (store.objects.lock()).retain(|name, _| !name.starts_with("checkpoints/"));
    let directory = nodes[0].files.get_path("data");
    let inspection = inspect_store(directory, &nodes[0].open_sealed_log()).unwrap();
    assert!(inspection.get_last_block().height <= 8);
    assert_eq!(inspection.unreadable.last().unwrap().last_height, 34);
}

#[test]
fn changes_of_a_store_without_their_objects_come_from_its_backup() {
    let (random, mut chain) = (&mut StdRng::seed_from_u64(0), create_chain(3));
    for is_boundary in [true, false, false, false] {
        chain.push(chain.last().unwrap().create_child(random, is_boundary));
    }
    let (nodes, last) = (create_nodes(0), chain.last().unwrap());
    nodes[0].write_blocks(&chain[1..], true);
    nodes[0].seal_blocks(last, true);
    let mut node = nodes[0].start_node();
    node.worker.set_snapshot_height(last.header.height);
    for second in 0..10 {
        let results = Some(node.results.get_height_store());
        (node.worker).run_round(Duration::from_secs(second), results, DiskSpace::default());
    }
    drop(node);
    nodes[0].delete_data();
    // As in a store of 0.6.0.
    (nodes[0].store.objects.lock()).retain(|name, _| !name.starts_with("changes/"));
    let directory = nodes[0].files.get_path("data");
    let inspection = inspect_store(directory, &nodes[0].open_sealed_log()).unwrap();
    assert_eq!(inspection.changes, last.network.genesis.list_changes(0));
}

fn assert_unassembled_block_replaces_a_lost_segment(has_batch_checkpoint: bool) {
    let (chain, mut nodes) = (create_chain(8), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=3], true);
    nodes[0].seal_blocks(&chain[3], false);
    let old_disk = nodes[0].files.disk.copy_disk(0);
    for heights in [4..=4, 5..=8] {
        nodes[0].write_blocks(&chain[heights.clone()], true);
        nodes[0].seal_blocks(&chain[*heights.end()], false);
    }
    nodes[0].files.disk = old_disk;
    nodes[0].write_blocks(&chain[4..=4], false);
    if !has_batch_checkpoint {
        let path = nodes[0].files.get_path("data/batches/checkpoint");
        path.remove_file().unwrap();
    }
    let lost_name = format!("/{0:012}-{0:012}-", 4);
    nodes[0]
        .store
        .objects
        .lock()
        .retain(|name, _| !name.contains(&lost_name));
    let (decision, abandoned) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    assert_eq!(abandoned.is_empty(), decision.agreed.height == 8);
    assert!(
        decision.agreed.height == 8,
        "the decision ends at block {}",
        decision.agreed.height
    );
    nodes[0].apply_decision(&decision).unwrap();
    nodes[0].files.disk.lose_power();
    nodes[0].seal_blocks(&chain[8], true);
    let digests = nodes[0].list_served_digests(&chain[1..]);
    let mut batches = chain.iter().flat_map(|block| &block.batches);
    assert!(batches.all(|batch| digests.contains(&batch.get_id().digest)));
}

#[test]
fn unassembled_block_of_an_old_disk_replaces_a_lost_segment() {
    assert_unassembled_block_replaces_a_lost_segment(true);
}

/// A known issue: the checkpoint defines the layout of the index, so `inspect` indexes no batch without it.
#[test]
#[should_panic(expected = "the decision ends at block")]
fn unassembled_block_replaces_a_lost_segment_without_the_checkpoint_of_its_batches() {
    assert_unassembled_block_replaces_a_lost_segment(false);
}

/// Returns the check's result for a disk from just after a recovery. No checkpoint lists its store's later segments.
fn check_old_disk_after_a_recovery(damages_segments: bool) -> Option<bool> {
    let (random, mut chain) = (&mut StdRng::seed_from_u64(0), create_chain(4));
    let mut nodes = create_nodes(0);
    nodes[0].write_blocks(&chain[1..], true);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    nodes[0].apply_decision(&decision).unwrap();
    nodes[0].seal_blocks(&chain[4], false);
    let store = nodes[0].store.clone();
    let (old_disk, listed_objects) = (
        nodes[0].files.disk.copy_disk(0),
        store.objects.lock().clone(),
    );
    chain.push(create_continued_block(&chain[4], &decision, random));
    nodes[0].write_blocks(&chain[5..], true);
    nodes[0].seal_blocks(&chain[5], false);
    nodes[0].files.disk = old_disk;
    let later_objects = std::mem::replace(&mut *store.objects.lock(), listed_objects);
    for (name, contents) in later_objects {
        if name.starts_with("log/") && parse_heights(&name).contains(&5) {
            store.objects.lock().insert(name.clone(), contents);
            if damages_segments {
                store.damage_object(&name, 9);
            }
        }
    }
    let mut node = nodes[0].start_node();
    (node.worker).run_round(Duration::ZERO, None, DiskSpace::default());
    node.worker.is_disk_outdated()
}

#[test]
fn unlisted_segment_shows_an_old_disk_after_a_recovery() {
    assert_eq!(check_old_disk_after_a_recovery(false), Some(true));
}

/// A known issue: a segment's name does not show whether a recovery has abandoned it.
#[test]
#[should_panic(expected = "the old disk passes the check")]
fn damaged_unlisted_segment_shows_an_old_disk_after_a_recovery() {
    let result = check_old_disk_after_a_recovery(true);
    assert_ne!(result, Some(false), "the old disk passes the check");
}

#[test]
fn failed_read_of_an_unlisted_segment_fails_the_application() {
    let (chain, mut nodes) = (create_chain(12), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=2], true);
    let old_disk = nodes[0].files.disk.copy_disk(0);
    nodes[0].write_blocks(&chain[3..], true);
    nodes[0].seal_blocks(&chain[12], false);
    nodes[0].files.disk = old_disk;
    let store = nodes[0].store.clone();
    (store.objects.lock()).retain(|name, _| !name.starts_with("checkpoints/"));
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
    assert_eq!(decision.agreed.height, 12);
    for name in store.list_names("log/") {
        *store.unreadable_objects.lock() = [(name.clone(), ErrorKind::Other)].into();
        let error = nodes[0].apply_decision(&decision).unwrap_err();
        assert!(format!("{error:#}").contains(&name), "{error:#}");
    }
    store.unreadable_objects.lock().clear();
    nodes[0].apply_decision(&decision).unwrap();
    assert!((nodes[0].list_served_digests(&chain[1..])).contains(&chain[12].header.get_hash()));
}

#[test]
fn restore_without_a_checkpoint_takes_the_continued_chain() {
    let (random, chain) = (&mut StdRng::seed_from_u64(2), create_chain(16));
    for agreed_height in 3..12 {
        let (nodes, mut continued) = (create_nodes(0), chain[..=agreed_height].to_vec());
        nodes[0].write_blocks(&continued[1..], true);
        let (decision, _) =
            decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
        nodes[1].write_blocks(&chain[1..], true);
        nodes[1].seal_blocks(&chain[16], false);
        apply_decision(&nodes[1].get_stopped(), None, decision.clone(), true).unwrap();
        continued.push(create_continued_block(
            &chain[agreed_height],
            &decision,
            random,
        ));
        while continued.len() < 14 {
            continued.push(continued.last().unwrap().create_child(random, false));
        }
        nodes[1].write_blocks(&continued[agreed_height + 1..], true);
        nodes[1].seal_blocks(&continued[13], false);
        nodes[1].delete_data();
        (nodes[1].store.objects.lock()).retain(|name, _| !name.starts_with("checkpoints/"));

        let sealed_log = nodes[1].open_sealed_log();
        let inspection = inspect_store(nodes[1].files.get_path("data"), &sealed_log).unwrap();
        assert_eq!(inspection.get_last_block().height, 13, "{agreed_height}");
        for block in &continued[1..] {
            let sealed = sealed_log.read_block(block.header.height).unwrap();
            assert_eq!(sealed.header, block.header);
        }
    }
}

#[test]
fn fetched_records_stay_on_the_disk_until_their_segment_is_repaired() {
    let (chain, nodes) = (create_chain(24), create_nodes(0));
    nodes[0].write_blocks(&chain[1..], true);
    nodes[0].seal_blocks(&chain[24], true);
    (nodes[0].store.objects.lock()).retain(|name, _| name == "identity");
    let mut node = nodes[0].start_node();
    // No peer has block 1 yet, so the refill cannot use these copies.
    let batches = Vec::from_iter(chain[2..=20].iter().flat_map(|block| &block.batches));
    for batch in &batches {
        let (location, id) = (node.writer.append_batch(batch).unwrap(), batch.get_id());
        node.writer.mark_ordered(id.lane, id.height, location);
    }
    let last = LogCursor::from(&chain[24].header);
    (node
        .writer
        .write_checkpoint(last.height, &last.lane_heights))
    .unwrap();
    let space = DiskSpace {
        free_bytes: 4 * u64::from(SEGMENT_BYTES)
            + batches
                .iter()
                .map(|batch| 2 * batch.get_bytes().len() as u64)
                .sum::<u64>(),
        ..DiskSpace::default()
    };
    for second in 0..20 {
        let results = Some(node.results.get_height_store());
        (node.worker).run_round(Duration::from_secs(second), results, space);
    }
    let window = node
        .log
        .get_sealed_log()
        .unwrap()
        .get_repair_window()
        .unwrap();
    assert!(window.start == 1 && window.end < 20, "{window:?}");
    for id in batches.iter().map(|batch| batch.get_id()) {
        assert!(
            node.log.read_batch(id.lane, id.height).is_ok(),
            "{id:?} was evicted"
        );
    }
}

#[test]
fn later_blocks_are_evicted_while_an_adopted_segment_awaits_its_repair() {
    let chain = create_chain(44);
    for has_lost_segment in [false, true] {
        let mut nodes = create_nodes(0);
        nodes[1].write_blocks(&chain[1..=24], true);
        nodes[0].write_blocks(&chain[1..=4], true);
        nodes[0].seal_blocks(&chain[4], false);
        let old_disk = nodes[0].files.disk.copy_disk(0);
        nodes[0].write_blocks(&chain[5..=24], true);
        nodes[0].seal_blocks(&chain[24], false);
        nodes[0].files.disk = old_disk;
        (nodes[0].store.objects.lock()).retain(|name, _| {
            !(has_lost_segment && name.starts_with("log/") && parse_heights(name).contains(&12))
        });
        let (decision, _) =
            decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes), None).unwrap();
        nodes[0].apply_decision(&decision).unwrap();
        nodes[0].write_blocks(&chain[25..], true);
        nodes[0].seal_blocks(&chain[44], true);
        assert!(
            nodes[0].start_node().log.get_evicted_cursor().height > 24,
            "no later block is evicted with has_lost_segment = {has_lost_segment}"
        );
    }
}

#[test]
fn local_copy_of_a_missing_segment_stays_while_an_earlier_one_awaits_its_repair() {
    let (chain, nodes) = (create_chain(44), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=12], true);
    nodes[0].seal_blocks(&chain[12], true);
    nodes[0].write_blocks(&chain[13..], true);
    nodes[0].seal_blocks(&chain[44], false);
    (nodes[0].store.objects.lock()).retain(|name, _| {
        !name.starts_with("log/")
            || [1, 20]
                .iter()
                .all(|height| !parse_heights(name).contains(height))
    });
    let mut node = nodes[0].start_node();
    let mut run_rounds = |seconds: std::ops::Range<u64>| {
        for now in seconds.map(Duration::from_secs) {
            (node.worker).run_round(
                now,
                Some(node.results.get_height_store()),
                DiskSpace::default(),
            );
        }
    };
    run_rounds(0..2);
    (node.log.get_sealed_log().unwrap().read_block(Height(1))).unwrap_err();
    run_rounds(2..3);
    nodes[0].write_snapshot(&chain[44]);
    run_rounds(3..20);
    assert!(node.log.get_evicted_cursor().height > 20);
    for id in chain[20].batches.iter().map(|batch| batch.get_id()) {
        assert!(
            node.log.read_batch(id.lane, id.height).is_ok(),
            "{id:?} is lost"
        );
    }
}

#[test]
fn missing_segment_below_the_suspect_one_is_repaired_before_its_eviction() {
    let (chain, nodes) = (create_chain(44), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=12], true);
    nodes[0].seal_blocks(&chain[12], true);
    nodes[0].write_blocks(&chain[13..], true);
    nodes[0].seal_blocks(&chain[44], false);
    // The suspect segment is truncated, so no listing shows its damage.
    (nodes[0].store.objects.lock()).retain(|name, contents| {
        let has_block = |height| name.starts_with("log/") && parse_heights(name).contains(&height);
        if has_block(40) {
            contents.truncate(1);
        }
        !has_block(20)
    });
    let mut node = nodes[0].start_node();
    let mut run_rounds = |seconds: std::ops::Range<u64>| {
        for now in seconds.map(Duration::from_secs) {
            let results = Some(node.results.get_height_store());
            (node.worker).run_round(now, results, DiskSpace::default());
        }
    };
    run_rounds(0..2);
    let sealed_log = node.log.get_sealed_log().unwrap();
    sealed_log.read_block(Height(40)).unwrap_err();
    run_rounds(2..3);
    nodes[0].write_snapshot(&chain[44]);
    run_rounds(3..60);
    assert!(node.log.get_evicted_cursor().height > 20);
    for height in [20, 40] {
        assert!(
            sealed_log.read_block(Height(height)).is_ok(),
            "block {height} is lost"
        );
    }
}

#[test]
fn corrupt_segment_is_repaired_after_a_restart_during_the_repair_of_an_earlier_one() {
    for restart_second in 3..8 {
        let (chain, nodes) = (create_chain(44), create_nodes(0));
        nodes[0].write_blocks(&chain[1..=12], true);
        nodes[0].seal_blocks(&chain[12], true);
        nodes[0].write_blocks(&chain[13..], true);
        nodes[0].seal_blocks(&chain[44], false);
        (nodes[0].store.objects.lock()).retain(|name, contents| {
            let has_block =
                |height| name.starts_with("log/") && parse_heights(name).contains(&height);
            if has_block(32) {
                contents.truncate(1);
            }
            !has_block(20)
        });
        let mut node = nodes[0].start_node();
        for second in 0..60 {
            if second == 2 {
                (node.log.get_sealed_log().unwrap().read_block(Height(32))).unwrap_err();
            } else if second == restart_second {
                drop(node);
                nodes[0].write_snapshot(&chain[44]);
                node = nodes[0].start_node();
            }
            let results = Some(node.results.get_height_store());
            (node.worker).run_round(Duration::from_secs(second), results, DiskSpace::default());
        }
        assert!(node.log.get_evicted_cursor().height > 32);
        let sealed_log = node.log.get_sealed_log().unwrap();
        for height in [20, 32] {
            assert!(
                sealed_log.read_block(Height(height)).is_ok(),
                "block {height} is lost with restart_second = {restart_second}"
            );
        }
    }
}

#[test]
fn node_whose_store_has_an_unreported_damaged_segment_is_refused() {
    let (chain, mut nodes) = (create_chain(8), create_nodes(0));
    nodes[0].write_blocks(&chain[1..=5], true);
    nodes[0].seal_blocks(&chain[5], false);
    let (old_disk, listed_objects) = (
        nodes[0].files.disk.copy_disk(0),
        nodes[0].store.objects.lock().clone(),
    );
    nodes[0].write_blocks(&chain[6..], true);
    nodes[0].seal_blocks(&chain[8], false);
    nodes[0].files.disk = old_disk;
    let store = &nodes[0].store;
    let later_objects = std::mem::replace(&mut *store.objects.lock(), listed_objects);
    for (name, contents) in later_objects {
        if name.starts_with("log/") && *parse_heights(&name).end() > 5 {
            store.objects.lock().insert(name.clone(), contents);
            store.damage_object(&name, 9);
        }
    }
    nodes[1].write_blocks(&chain[1..=5], true);
    let (decision, _) =
        decide_recovery(&chain[0].network.genesis, &inspect_nodes(&nodes[1..]), None).unwrap();
    let error = nodes[0].apply_decision(&decision).unwrap_err().to_string();
    assert!(
        error.contains(".segment") && error.contains("--abandon-unreported"),
        "{error}"
    );
}
