//! Recoveries on simulated disks. `crates/cli/tests/epoch_recovery` has those of running networks.

mod abandoned_certificates;
mod history;
mod node_disk;
mod random_faults;
mod stores;

use rand::{SeedableRng, rngs::StdRng};
use vatrena_consensus::WalRecord;
use vatrena_node::recovery::{Application, apply_decision, inspect_node, resume_recovery};
use vatrena_recovery::{Decision, DecisionError, decide_recovery};
use vatrena_storage::{BatchStore, BlockStore, Wal, write_atomically};
use vatrena_types::{BlockFields, BlockHeader, Height, RecoveryPoint};

use self::{
    history::{Block, VALIDATOR_COUNT, create_network},
    node_disk::{DurableData, NodeDisk, Progress},
};

/// Returns a chain without changes, each of whose blocks has a batch and a commit certificate.
fn create_chain(block_count: usize) -> Vec<Block> {
    let random = &mut StdRng::seed_from_u64(0);
    let create_child = |parent: &Block| {
        let child = std::iter::repeat_with(|| parent.create_child(random, false))
            .find(|child| !child.batches.is_empty());
        Some(Block {
            is_certified: true,
            ..child?
        })
    };
    std::iter::successors(Some(Block::create_genesis()), create_child)
        .take(block_count + 1)
        .collect()
}

/// Returns the first block that is proposed after `decision`, whose agreed block is `agreed`.
fn create_continued_block(agreed: &Block, decision: &Decision, random: &mut StdRng) -> Block {
    let child = agreed.create_child(random, false);
    Block {
        header: BlockHeader::new(BlockFields {
            view: (1 << 32) + 1,
            ..BlockFields::clone(&child.header)
        }),
        network: create_network(decision.build_genesis(&agreed.network.genesis).unwrap()).into(),
        ..child
    }
}

/// Returns all validators. Those without an entry in `progress` are empty.
fn create_nodes(chain: &[Block], progress: &[Progress]) -> Vec<NodeDisk> {
    let nodes = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| NodeDisk::create_empty(0, index)));
    for (node, &progress) in nodes.iter().zip(progress) {
        node.write_chain(chain, progress, &mut DurableData::default());
    }
    nodes
}

fn decide_from_nodes(nodes: &[NodeDisk]) -> Result<Decision, DecisionError> {
    let reports = Vec::from_iter(nodes.iter().map(|node| node.inspect_files(u64::MAX)));
    Ok(decide_recovery(&Block::create_genesis().network.genesis, &reports, None)?.0)
}

fn has_lost_data(node: &NodeDisk) -> bool {
    let records = Wal::read_records(node.get_path("data/wal")).unwrap();
    WalRecord::shows_lost_data(&Vec::from_iter(
        records
            .iter()
            .map(|bytes| WalRecord::decode_record(bytes).unwrap()),
    ))
}

#[test]
fn blocks_that_only_the_write_ahead_log_has_are_kept_although_the_checkpoint_is_above_the_headers()
{
    let chain = create_chain(12);
    let progress = Progress {
        synced_headers: 5,
        headers: 5,
        assembled: 9,
        ..Progress::create_uniform(12)
    };
    assert_eq!(
        decide_from_nodes(&create_nodes(&chain, &[progress]))
            .unwrap()
            .agreed,
        chain[12].header
    );
}

#[test]
fn log_ends_before_a_corrupt_batch_unless_another_node_has_it() {
    let nodes = create_nodes(
        &create_chain(12),
        &[12, 0, 0, 9].map(Progress::create_uniform),
    );
    let path = "/node/data/batches/segments/0000000000.segment";
    let offset = nodes[0].disk.list_written_ranges(path).last().unwrap().end / 2;
    nodes[0].disk.corrupt_range(path, offset..offset + 64);
    assert!((1..9).contains(&decide_from_nodes(&nodes[..3]).unwrap().agreed.height.0));
    assert_eq!(decide_from_nodes(&nodes).unwrap().agreed.height, 12);
}

/// A known issue: only a read finds the corruption, and `inspect` reads only the last `verified_bytes`.
#[test]
#[should_panic(expected = "the decision keeps a block that no node can serve")]
fn log_ends_before_a_corrupt_batch_below_the_verified_bytes() {
    let nodes = create_nodes(&create_chain(12), &[Progress::create_uniform(12)]);
    let path = "/node/data/batches/segments/0000000000.segment";
    let offset = nodes[0].disk.list_written_ranges(path).last().unwrap().end / 2;
    nodes[0].disk.corrupt_range(path, offset..offset + 1);
    let intact_height = decide_from_nodes(&nodes).unwrap().agreed.height;
    assert!((1..9).contains(&intact_height.0));
    let reports = Vec::from_iter(nodes.iter().map(|node| node.inspect_files(1)));
    let genesis = &Block::create_genesis().network.genesis;
    let (decision, _) = decide_recovery(genesis, &reports, None).unwrap();
    assert!(
        decision.agreed.height <= intact_height,
        "the decision keeps a block that no node can serve"
    );
}

#[test]
fn node_that_is_far_behind_keeps_its_log_up_to_a_common_sample() {
    let nodes = create_nodes(
        &create_chain(5_000),
        &[5_000, 1_003].map(Progress::create_uniform),
    );
    assert!(vatrena_types::encode(&nodes[0].inspect_files(u64::MAX)).len() < 400_000);
    let decision = decide_from_nodes(&nodes).unwrap();
    assert_eq!(decision.agreed.height, 5_000);
    assert_eq!(
        nodes[1].apply_decision(&decision).unwrap(),
        Application::KeptUpTo(Height(1_000))
    );
}

#[test]
fn hashes_of_a_fork_far_below_the_agreed_block_come_from_a_second_inspection() {
    let (chain, random) = (create_chain(5_000), &mut StdRng::seed_from_u64(1));
    let sibling = Block {
        is_certified: true,
        ..chain[1_003].create_child(random, false)
    };
    let abandoned_chain = [&chain[..=1_003], std::slice::from_ref(&sibling)].concat();
    let nodes = create_nodes(&chain, &[Progress::create_uniform(5_000)]);
    nodes[1].write_chain(
        &abandoned_chain,
        Progress::create_uniform(1_004),
        &mut DurableData::default(),
    );
    let genesis = &chain[0].network.genesis;
    let decide_with_hashes = |ranges: &[(Height, Height)]| {
        let reports =
            Vec::from_iter(nodes.iter().map(|node| {
                inspect_node(&node.get_stopped(), node.member, u64::MAX, ranges).unwrap()
            }));
        let decision = decide_recovery(genesis, &reports, Some(chain[5_000].header.get_hash()))
            .unwrap()
            .0;
        let committee = decision.build_genesis(genesis).unwrap().build_committee();
        let verdicts = [&sibling, &chain[1_003], &chain[1_004], &chain[1_005]]
            .map(|block| block.certify_results().verify_finality(&committee).is_ok());
        (verdicts, decision.list_incomplete_ranges())
    };
    let (verdicts, ranges) = decide_with_hashes(&[]);
    // Only block 1,004 is among the samples.
    assert_eq!(verdicts, [false, false, true, false]);
    assert_eq!(ranges, [(Height(1_001), Height(2_028))]);
    assert_eq!(
        decide_with_hashes(&ranges),
        ([false, true, true, true], Vec::new())
    );
}

/// Returns whether a decision lists the hash of each kept block of a fork of `block_count` blocks.
fn lists_all_kept_blocks(block_count: u64) -> bool {
    let nodes = create_nodes(&create_chain(1), &[Progress::create_uniform(1)]);
    let mut decision = decide_from_nodes(&nodes).unwrap();
    let (last_height, hash) = (Height(block_count), decision.agreed.get_hash());
    decision.chain = Height::iter_range(Height(1)..=last_height)
        .map(|height| (height, hash))
        .collect();
    decision.disputed_ranges = vec![(Height(1), last_height)];
    decision.list_incomplete_ranges().is_empty()
}

/// A known issue: the genesis file lists each hash, and its size is limited.
#[test]
#[should_panic(expected = "no client can verify the last kept block")]
fn every_kept_block_of_a_long_fork_stays_verifiable() {
    assert!(lists_all_kept_blocks(40_000));
    assert!(
        lists_all_kept_blocks(40_001),
        "no client can verify the last kept block"
    );
}

#[test]
fn unreported_blocks_are_abandoned_only_on_request_and_a_second_recovery_restores_them() {
    let nodes = create_nodes(
        &create_chain(8),
        &[5, 0, 0, 8].map(Progress::create_uniform),
    );
    let (first, late) = (decide_from_nodes(&nodes[..3]).unwrap(), &nodes[3]);
    let report = late.inspect_files(u64::MAX);
    assert!(
        late.apply_decision(&first)
            .unwrap_err()
            .to_string()
            .contains("--abandon-unreported")
    );
    assert_eq!(late.inspect_files(u64::MAX), report);
    apply_decision(&late.get_stopped(), late.member, first.clone(), true).unwrap();
    assert!(has_lost_data(late));

    let second = decide_from_nodes(&nodes).unwrap();
    assert_eq!((second.number, second.agreed.height), (2, Height(8)));
    late.apply_decision(&second).unwrap();
    assert!(
        late.apply_decision(&first)
            .unwrap_err()
            .to_string()
            .contains("has applied recovery 2")
    );
}

/// A known issue: `apply` removes the abandoned change, without which no certificate of the next epoch is valid.
#[test]
#[should_panic(expected = "the second decision ends at block")]
fn second_recovery_restores_abandoned_blocks_that_follow_a_change() {
    let (mut chain, random) = (create_chain(7), &mut StdRng::seed_from_u64(1));
    for height in 8..=12 {
        chain.push(Block {
            is_certified: true,
            ..chain[height - 1].create_child(random, height == 8)
        });
    }
    let nodes = create_nodes(&chain, &[5, 0, 0, 12].map(Progress::create_uniform));
    let (first, late) = (decide_from_nodes(&nodes[..3]).unwrap(), &nodes[3]);
    late.write_changes("data/changes", &chain[12]);
    assert_eq!(decide_from_nodes(&nodes).unwrap().agreed.height, 12);
    apply_decision(&late.get_stopped(), late.member, first, true).unwrap();
    let height = decide_from_nodes(&nodes).unwrap().agreed.height;
    assert!(height == 12, "the second decision ends at block {height}");
}

/// The samples of the continued chain lack the block after the agreed one.
#[test]
fn second_recovery_does_not_restore_abandoned_blocks_once_the_network_has_continued() {
    let (abandoned, random) = (create_chain(1_300), &mut StdRng::seed_from_u64(1));
    for agreed_height in [4, 5] {
        let progress = [agreed_height, 0, 0, 1_300].map(Progress::create_uniform);
        let nodes = create_nodes(&abandoned, &progress);
        let first = decide_from_nodes(&nodes[..3]).unwrap();
        for node in &nodes {
            apply_decision(&node.get_stopped(), node.member, first.clone(), true).unwrap();
        }
        let mut chain = abandoned[..=agreed_height].to_vec();
        chain.push(create_continued_block(
            &chain[agreed_height],
            &first,
            random,
        ));
        while chain.len() <= 1_200 {
            chain.push(Block {
                is_certified: true,
                ..chain.last().unwrap().create_child(random, false)
            });
        }
        let progress = Progress::create_uniform(1_200);
        nodes[0].write_chain(&chain, progress, &mut DurableData::default());
        let second = decide_from_nodes(&nodes).unwrap();
        assert_eq!(second.agreed, chain[1_200].header);
    }
}

/// The samples of the long chain lack the height of the continued one.
#[test]
fn chain_of_a_node_that_has_missed_a_recovery_is_a_fork() {
    let (abandoned, random) = (create_chain(5_000), &mut StdRng::seed_from_u64(1));
    let nodes = create_nodes(&abandoned, &[4, 0, 0, 5_000].map(Progress::create_uniform));
    let first = decide_from_nodes(&nodes[..3]).unwrap();
    nodes[0].apply_decision(&first).unwrap();
    let continued = Block {
        is_certified: true,
        ..create_continued_block(&abandoned[4], &first, random)
    };
    let chain = [&abandoned[..=4], &[continued]].concat();
    let progress = Progress::create_uniform(5);
    nodes[0].write_chain(&chain, progress, &mut DurableData::default());
    let result = decide_from_nodes(&nodes).map(|decision| decision.agreed.height);
    assert!(matches!(result, Err(DecisionError::Fork(_))), "{result:?}");
}

#[test]
fn repeated_application_keeps_a_later_lock_and_does_not_vouch_for_a_replaced_disk() {
    let mut chain = create_chain(6);
    // The continued chain has a view from after the recovery.
    chain[6].header = BlockHeader::new(BlockFields {
        view: (1 << 32) + 1,
        ..BlockFields::clone(&chain[6].header)
    });
    let nodes = create_nodes(&chain, &[Progress::create_uniform(5)]);
    let (decision, node) = (decide_from_nodes(&nodes).unwrap(), &nodes[0]);
    node.apply_decision(&decision).unwrap();
    node.write_chain(
        &chain,
        Progress {
            wal: 6,
            ..Progress::default()
        },
        &mut DurableData::default(),
    );
    let read_wal = || Wal::read_records(node.get_path("data/wal")).unwrap();
    let expected = read_wal();
    assert_eq!(
        node.apply_decision(&decision).unwrap(),
        Application::Repeated
    );
    assert_eq!(read_wal(), expected);

    node.disk.remove_tree("/node/data").unwrap();
    assert_eq!(
        node.apply_decision(&decision).unwrap(),
        Application::Repeated
    );
    assert_eq!(
        resume_recovery(node.get_root()).unwrap(),
        Some(decision.compute_point())
    );
    assert!(has_lost_data(node));
}

#[test]
fn decision_needs_a_quorum_of_validators_that_has_the_batches() {
    let mut nodes = create_nodes(&create_chain(8), &[8, 5].map(Progress::create_uniform));
    assert_eq!(
        decide_from_nodes(&nodes[..2]),
        Err(DecisionError::NoQuorum {
            epoch: 0,
            actual: 2,
            expected: 3
        })
    );
    nodes[0].member = None;
    assert_eq!(
        decide_from_nodes(&nodes),
        Err(DecisionError::NoValidatorHasBlock(Height(6)))
    );
}

#[test]
fn block_without_a_certificate_is_neither_agreed_nor_applied() {
    let mut chain = create_chain(6);
    chain[6].is_certified = false;
    let nodes = create_nodes(
        &chain,
        &[Progress {
            wal: 0,
            ..Progress::create_uniform(6)
        }],
    );
    let mut decision = decide_from_nodes(&nodes).unwrap();
    assert_eq!(decision.agreed.height, 5);
    decision.agreed = chain[6].header.clone();
    decision.chain.insert(Height(6), decision.agreed.get_hash());
    decision.headers.push(decision.agreed.clone());
    assert_eq!(
        nodes[0]
            .apply_decision(&decision)
            .unwrap_err()
            .downcast_ref(),
        Some(&DecisionError::Unproven)
    );
}

#[test]
fn recovered_node_refuses_only_the_abandoned_change() {
    let (random, chain) = (&mut StdRng::seed_from_u64(0), create_chain(2));
    let mut boundary = chain[2].create_child(random, true);
    let mut accepts_change = |agreed: &BlockHeader, boundary: &Block| {
        let mut genesis = chain[0].network.genesis.clone();
        genesis.set_recovery(RecoveryPoint {
            id: agreed.get_hash(),
            number: 1,
            agreed: agreed.clone(),
        });
        genesis
            .apply_changes(
                &boundary
                    .create_child(random, false)
                    .network
                    .genesis
                    .list_changes(0),
            )
            .is_ok()
    };
    assert!(!accepts_change(&chain[2].header, &boundary));
    assert!(accepts_change(&boundary.header, &boundary));
    boundary.header = BlockHeader::new(BlockFields {
        view: 5 << 32,
        ..BlockFields::clone(&boundary.header)
    });
    assert!(accepts_change(&chain[2].header, &boundary));
}

/// An old copy may have been restored over the data directory, so the write-ahead log may be old too.
#[test]
fn backup_of_the_manifest_does_not_vouch_for_the_write_ahead_log() {
    let nodes = create_nodes(&create_chain(8), &[Progress::create_uniform(5)]);
    let (decision, node) = (decide_from_nodes(&nodes).unwrap(), &nodes[0]);
    node.apply_decision(&decision).unwrap();
    assert!(!has_lost_data(node));
    node.disk.remove_tree("/node/data/manifest").unwrap();
    assert_eq!(
        resume_recovery(node.get_root()).unwrap(),
        Some(decision.compute_point())
    );
    assert!(has_lost_data(node));
    let mutation_count = node.disk.get_mutation_count();
    resume_recovery(node.get_root()).unwrap();
    assert_eq!(node.disk.get_mutation_count(), mutation_count);
}

#[test]
fn loss_of_the_manifest_and_its_backup_returns_no_abandoned_batch_to_use() {
    let (chain, random) = (create_chain(8), &mut StdRng::seed_from_u64(1));
    let mut abandoned_chain = chain[..=4].to_vec();
    for _ in 0..4 {
        abandoned_chain.push(abandoned_chain.last().unwrap().create_child(random, false));
    }
    let nodes = create_nodes(&chain, &[Progress::create_uniform(8)]);
    nodes[1].write_chain(
        &abandoned_chain,
        Progress::create_uniform(8),
        &mut DurableData::default(),
    );
    let reports = Vec::from_iter(nodes.iter().map(|node| node.inspect_files(u64::MAX)));
    let (genesis, hash) = (&chain[0].network.genesis, chain[8].header.get_hash());
    let (decision, _) = decide_recovery(genesis, &reports, Some(hash)).unwrap();
    assert_eq!(
        nodes[1].apply_decision(&decision).unwrap(),
        Application::KeptUpTo(Height(4))
    );
    for name in ["manifest", "recovery-1.manifest"] {
        nodes[1]
            .disk
            .remove_tree(format!("/node/data/{name}"))
            .unwrap();
    }
    resume_recovery(nodes[1].get_root()).unwrap();
    let (_, _, recovered) =
        BatchStore::open(nodes[1].get_path("data/batches"), VALIDATOR_COUNT).unwrap();
    assert!(
        recovered.assembled_height <= 4,
        "{}",
        recovered.assembled_height
    );
}

#[test]
fn decision_keeps_the_later_changes_of_an_exported_genesis_file() {
    let (chain, random) = (create_chain(4), &mut StdRng::seed_from_u64(0));
    let decision =
        decide_from_nodes(&create_nodes(&chain, &[Progress::create_uniform(4)])).unwrap();
    let parent = create_continued_block(&chain[4], &decision, random);
    let first = parent
        .create_child(random, true)
        .create_child(random, false);
    let node = NodeDisk::create_empty(0, 0);
    for name in ["genesis.toml", "known-changes"] {
        node.write_changes(name, &first);
    }
    let read_known_changes = || node.get_path("known-changes").read_file(1 << 20).unwrap();
    let expected = read_known_changes();
    node.apply_decision(&decision).unwrap();
    assert_eq!(
        (node.read_genesis().get_epoch(), read_known_changes()),
        (1, expected)
    );
}

#[test]
fn damaged_index_entry_hides_no_intact_record() {
    let chain = create_chain(12);
    for name in ["batches", "blocks"] {
        let original = &create_nodes(&chain, &[Progress::create_uniform(12)])[0];
        // A store of headers writes its index with a checkpoint, which a damaged one causes.
        write_atomically(original.get_path("data/blocks/checkpoint"), b"damaged").unwrap();
        assert!(
            BlockStore::open(original.get_path("data/blocks"))
                .unwrap()
                .repair_checkpoint()
                .unwrap()
        );
        let path = format!("/node/data/{name}/0000000000.index");
        let contents = original.disk.get_path(&path).read_file(u64::MAX).unwrap();
        let offsets = (0..).zip(contents).filter(|&(_, byte)| byte != 0);
        for (offset, _) in offsets.step_by(23) {
            let mut nodes = create_nodes(&chain, &[]);
            nodes[0].disk = original.disk.copy_disk(0);
            nodes[0].disk.corrupt_range(&path, offset..offset + 1);
            assert_eq!(
                decide_from_nodes(&nodes).unwrap().agreed.height,
                12,
                "{name}, offset {offset}"
            );
        }
    }
}

#[test]
fn damaged_copy_of_the_decision_stops_no_start_and_is_written_again() {
    let nodes = create_nodes(&create_chain(4), &[Progress::create_uniform(4)]);
    let (decision, node) = (decide_from_nodes(&nodes).unwrap(), &nodes[0]);
    node.apply_decision(&decision).unwrap();
    node.disk.corrupt_range("/node/recovery-decision", 9..10);
    assert_eq!(
        resume_recovery(node.get_root()).unwrap(),
        Some(decision.compute_point())
    );
    node.apply_decision(&decision).unwrap();
    assert!(!has_lost_data(node));
    node.disk.remove_tree("/node/data").unwrap();
    assert_eq!(
        resume_recovery(node.get_root()).unwrap(),
        Some(decision.compute_point())
    );
}

#[test]
fn loss_of_the_manifest_hides_no_block_of_the_continued_chain() {
    let (mut chain, random) = (create_chain(4), &mut StdRng::seed_from_u64(0));
    let nodes = create_nodes(&chain, &[]);
    let first = decide_from_nodes(&create_nodes(&chain, &[Progress::create_uniform(4)])).unwrap();
    nodes[0].apply_decision(&first).unwrap();
    chain.push(create_continued_block(&chain[4], &first, random));
    for _ in 0..3 {
        chain.push(Block {
            is_certified: true,
            ..chain.last().unwrap().create_child(random, false)
        });
    }
    nodes[0].write_chain(
        &chain,
        Progress::create_uniform(8),
        &mut DurableData::default(),
    );
    let original = nodes[0].disk.copy_disk(0);
    for names in [&["manifest"][..], &["manifest", "recovery-1.manifest"]] {
        for is_started in [false, true] {
            let mut nodes = create_nodes(&chain, &[]);
            nodes[0].disk = original.copy_disk(0);
            for name in names {
                nodes[0]
                    .disk
                    .remove_tree(format!("/node/data/{name}"))
                    .unwrap();
            }
            if is_started {
                resume_recovery(nodes[0].get_root()).unwrap();
            }
            let second = decide_from_nodes(&nodes).unwrap();
            assert_eq!(
                nodes[0].apply_decision(&second).unwrap(),
                Application::KeptUpTo(Height(8))
            );
        }
    }
}

#[test]
fn report_of_a_node_without_its_batch_index_lists_only_recent_batches() {
    let chain = create_chain(600);
    let progress = Progress {
        assembled: 0,
        ..Progress::create_uniform(600)
    };
    let nodes = create_nodes(&chain, &[progress]);
    let recent_count: usize = chain[340..].iter().map(|block| block.batches.len()).sum();
    assert!(nodes[0].inspect_files(u64::MAX).batch_parents.len() <= recent_count);
    assert_eq!(decide_from_nodes(&nodes).unwrap().agreed.height, 600);
}

#[test]
fn decision_is_not_applied_while_a_volume_of_the_log_is_absent() {
    for name in ["batches", "blocks", "results"] {
        let nodes = create_nodes(&create_chain(8), &[Progress::create_uniform(8)]);
        drop(vatrena_storage::ResultStore::open(nodes[0].get_path("data/results")).unwrap());
        let (decision, node) = (decide_from_nodes(&nodes).unwrap(), &nodes[0]);
        node.disk.remove_tree(format!("/node/data/{name}")).unwrap();
        let mutation_count = node.disk.get_mutation_count();
        let error = node.apply_decision(&decision).unwrap_err().to_string();
        assert!(error.contains(name) && error.contains("mount"), "{error}");
        assert_eq!(node.disk.get_mutation_count(), mutation_count);
        apply_decision(&node.get_stopped(), node.member, decision, true).unwrap();
    }
}

#[test]
fn bad_sector_of_a_replaced_file_does_not_stop_the_application() {
    let nodes = create_nodes(&create_chain(8), &[Progress::create_uniform(8)]);
    nodes[0].disk.fail_reads("/node/data/wal/wal.segment", 0..1);
    let (decision, node) = (decide_from_nodes(&nodes).unwrap(), &nodes[0]);
    node.apply_decision(&decision).unwrap();
    let point = resume_recovery(node.get_root()).unwrap();
    assert_eq!(point, Some(decision.compute_point()));
}
