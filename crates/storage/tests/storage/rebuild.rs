//! When an index is rebuilt, and what a rebuild requires.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use vatrena_storage::{
    BatchSearch, BatchStore, BlockStore, FinalizedLog, HeightStore, Location, LogCursor, LogGap,
    read_checksummed, write_checksummed,
};
use vatrena_types::testing::{TestNetwork, derive_key, extend_block};
use vatrena_types::{
    Batch, BlockHeader, CertifiedChange, Change, Digest, FinalizedBlock, Height, ResultHeader,
    Signer, ValidatorIndex,
};

use crate::{StoreDirectory, archive_store, flip_byte};

/// Each lane's entries span three pages of the index.
const LANE_HEIGHT: u64 = 450;
const SEGMENT_BYTES: u32 = 1 << 15;
const INDEX_FILE: &str = "0000000000.index";

/// Opens the store with `lane_count` lanes, and orders [`LANE_HEIGHT`] batches in each new lane.
fn fill_lanes(directory: &Path, lane_count: usize) {
    let network = TestNetwork::new(lane_count);
    let (mut writer, _, recovered) =
        BatchStore::open_with_segment_bytes(directory, lane_count, SEGMENT_BYTES).unwrap();
    for (signer, lane_height) in network.signers.iter().zip(recovered.lane_heights) {
        for height in lane_height + 1..=LANE_HEIGHT {
            let batch = Batch::seal_transactions(signer, height, Digest::ZERO, Vec::new());
            let location = writer.append_batch(&batch).unwrap();
            writer.mark_ordered(batch.get_id().lane, height, location);
        }
    }
    (writer.write_checkpoint(Height(9), &vec![LANE_HEIGHT; lane_count])).unwrap();
}

#[track_caller]
fn assert_opens_without_rebuild(directory: &Path, lane_count: usize, filled_lane_count: u16) {
    let (_writer, reader, recovered) = BatchStore::open(directory, lane_count).unwrap();
    assert_eq!(
        (recovered.assembled_height, recovered.pending.len()),
        (Height(9), 0)
    );
    for lane in (0..filled_lane_count).map(ValidatorIndex) {
        for height in 1..=LANE_HEIGHT {
            let bytes = reader.read_ordered(lane, height).unwrap().unwrap();
            let id = Batch::decode(bytes).unwrap().get_id();
            assert_eq!((id.lane, id.height), (lane, height));
        }
    }
}

#[test]
fn added_lanes_need_no_rebuild() {
    let directory = StoreDirectory::new();
    fill_lanes(directory.path(), 2);
    for (filled_lane_count, lane_count) in [(2, 3), (3, 5)] {
        assert_opens_without_rebuild(directory.path(), lane_count, filled_lane_count);
        fill_lanes(directory.path(), lane_count);
    }
    assert_opens_without_rebuild(directory.path(), 5, 5);
}

/// Version 1 interleaves all lanes of its checkpoint, also those that a change has added.
#[test]
fn a_checkpoint_of_version_1_needs_no_rebuild() {
    type Version1 = ((u32, u32), Height, Vec<u64>, Vec<[u8; 26]>);
    for lane_count in [3, 4] {
        let directory = StoreDirectory::new();
        fill_lanes(directory.path(), 3);
        let path = directory.path().join("checkpoint");
        let (_, checkpoint): (u32, Version1) = read_checksummed(&path, 3).unwrap().unwrap();
        write_checksummed(&path, 1, &checkpoint).unwrap();
        assert_opens_without_rebuild(directory.path(), lane_count, 3);
        fill_lanes(directory.path(), lane_count);
        assert_opens_without_rebuild(directory.path(), lane_count, lane_count as u16);
    }
}

/// Damages the index entry at `lane_height`, opens the store as a node without peers does, and reads that batch.
#[track_caller]
fn assert_damaged_entry_is_restored(lane_height: u64) {
    let root = StoreDirectory::new();
    let directory = root.path().join("batches");
    let blocks = BlockStore::open(&root.path().join("blocks")).unwrap();
    let batches = store_forked_log(&directory, &blocks);
    BatchStore::rebuild_lost_index(&directory, &TestNetwork::new(2).committee, &blocks).unwrap();
    flip_byte(&directory.join(INDEX_FILE), lane_height * 20);
    BatchStore::rebuild_lost_index(&directory, &TestNetwork::new(2).committee, &blocks).unwrap();
    let (_writer, reader, _) = BatchStore::open(&directory, 2).unwrap();
    let lane = ValidatorIndex(0);
    if let Some(mut search) = BatchSearch::start_around(&reader, (lane, lane_height)) {
        let committee = TestNetwork::new(2).committee;
        while search.scan_next_segment(&committee).unwrap() {}
        let block = blocks.get_block(Height(lane_height.div_ceil(2))).unwrap();
        search.restore_entries(&block.unwrap().header.get_lane_entry(lane));
    }
    let (expected, _) = (batches.iter())
        .find(|(batch, _)| batch.get_id().height == lane_height)
        .unwrap();
    let actual = reader.read_ordered(ValidatorIndex(0), lane_height);
    assert!(
        actual.ok().flatten().as_ref() == Some(expected.get_bytes()),
        "the entry is not restored from the segments"
    );
}

#[test]
fn a_damaged_last_entry_is_restored_from_the_segments() {
    assert_damaged_entry_is_restored(60);
}

#[test]
fn a_damaged_inner_entry_is_restored_from_the_segments() {
    // The tip of a block, and its parent.
    assert_damaged_entry_is_restored(58);
    assert_damaged_entry_is_restored(57);
}

#[test]
fn one_damaged_entry_at_the_end_of_a_lane_needs_no_rebuild() {
    let directory = StoreDirectory::new();
    fill_lanes(directory.path(), 1);
    let offset = LANE_HEIGHT / 204 * 4096 + LANE_HEIGHT % 204 * 20;
    flip_byte(&directory.path().join(INDEX_FILE), offset);
    let (_writer, _, recovered) = BatchStore::open(directory.path(), 1).unwrap();
    assert!(
        recovered.assembled_height == 9,
        "one damaged entry discards the whole index"
    );
}

#[test]
fn a_rebuilt_height_index_is_saved_when_the_store_opens() {
    for lost_file in [INDEX_FILE, "checkpoint"] {
        let root = StoreDirectory::new();
        let [directory, archive, unmounted] =
            ["results", "archive", "unmounted"].map(|name| root.path().join(name));
        let store = HeightStore::open_with_segment_bytes(&directory, SEGMENT_BYTES).unwrap();
        (1..=2_000).for_each(|height| store.put_record(Height(height), &[7; 50]).unwrap());
        store.sync_records().unwrap();
        drop(store);
        archive_store(&directory, &archive);
        fs::remove_file(directory.join(lost_file)).unwrap();
        drop(HeightStore::open(&directory).unwrap());
        fs::rename(&archive, &unmounted).unwrap();
        let store = HeightStore::open(&directory).unwrap();
        assert_eq!(store.get_contiguous_height(), 2_000);
        fs::rename(&unmounted, &archive).unwrap();
        assert_eq!(store.get_record(Height(1)).unwrap().unwrap(), [7; 50][..]);
    }
}

#[test]
fn a_rebuild_of_the_batch_index_requires_the_archive() {
    for lost_file in [INDEX_FILE, "checkpoint"] {
        let root = StoreDirectory::new();
        let [directory, archive, unmounted] =
            ["batches", "archive", "unmounted"].map(|name| root.path().join(name));
        fill_lanes(&directory, 2);
        archive_store(&directory, &archive);
        fs::remove_file(directory.join(lost_file)).unwrap();
        // The second time, a checkpoint of the unfinished rebuild lists the archived batches.
        for _ in 0..2 {
            fs::rename(&archive, &unmounted).unwrap();
            let error = BatchStore::open(&directory, 2).map(drop).unwrap_err();
            assert!(error.is_archive_unavailable(), "{error}");
            fs::rename(&unmounted, &archive).unwrap();
            let (mut writer, _, recovered) = BatchStore::open(&directory, 2).unwrap();
            assert_eq!(recovered.pending.len() as u64, 2 * LANE_HEIGHT);
            writer.write_checkpoint(Height(0), &[0, 0]).unwrap();
        }
    }
}

#[test]
fn a_lost_last_segment_needs_no_archive_if_the_checkpoint_is_intact() {
    let root = StoreDirectory::new();
    let [directory, archive, unmounted] =
        ["batches", "archive", "unmounted"].map(|name| root.path().join(name));
    fill_lanes(&directory, 2);
    let lost_number = vatrena_testkit::list_closed_segments(&directory).len() as u32;
    archive_store(&directory, &archive);
    fs::remove_file(crate::get_segment_path(&directory, lost_number)).unwrap();
    fs::rename(&archive, &unmounted).unwrap();
    let (mut writer, _, recovered) = BatchStore::open(&directory, 2).unwrap();
    assert_eq!(recovered.assembled_height, Height(9));
    let signer = &TestNetwork::new(2).signers[0];
    let batch = Batch::seal_transactions(signer, LANE_HEIGHT + 1, Digest::ZERO, Vec::new());
    assert!(writer.append_batch(&batch).unwrap().position.segment > lost_number);
}

#[test]
fn a_rebuild_of_a_height_index_requires_the_archive() {
    let root = StoreDirectory::new();
    let [directory, archive, unmounted] =
        ["blocks", "archive", "unmounted"].map(|name| root.path().join(name));
    let store = HeightStore::open_with_segment_bytes(&directory, SEGMENT_BYTES).unwrap();
    (1..=2_000).for_each(|height| store.put_record(Height(height), &[7; 50]).unwrap());
    store.sync_records().unwrap();
    drop(store);
    let copies = archive_store(&directory, &archive);
    fs::remove_file(directory.join(INDEX_FILE)).unwrap();
    fs::rename(&archive, &unmounted).unwrap();
    let error = HeightStore::open(&directory).map(drop).unwrap_err();
    assert!(error.is_archive_unavailable(), "{error}");

    // A file that a mounted archive has lost is damage, which peers repair.
    fs::rename(&unmounted, &archive).unwrap();
    fs::remove_file(&copies[1]).unwrap();
    let store = HeightStore::open(&directory).unwrap();
    assert_eq!(store.get_contiguous_height(), 2_000);
    let mut is_corrupt = Vec::from_iter((1..=2_000).map(|height| store.is_corrupt(Height(height))));
    is_corrupt.dedup();
    assert_eq!(is_corrupt, [false, true, false]);
}

/// Assembly skips the blocks below a transferred snapshot, so only the backfill indexes their batches.
#[test]
fn a_rebuild_during_a_backfill_restarts_the_backfill() {
    let root = StoreDirectory::new();
    let directory = root.path().join("batches");
    fill_lanes(&directory, 2);
    let open_log = || {
        let blocks = BlockStore::open(&root.path().join("blocks")).unwrap();
        FinalizedLog::new(
            blocks,
            BatchStore::open(&directory, 2).unwrap().1,
            Height(9),
            0,
        )
    };
    let [filled, base] = [4, 8].map(|height| LogCursor {
        height: Height(height),
        lane_heights: vec![50 * height; 2],
    });
    open_log().store_gap(LogGap::Open { filled, base }).unwrap();
    assert_eq!(
        open_log().get_missing_heights(),
        Some(Height(5)..=Height(8))
    );
    fs::remove_file(directory.join(INDEX_FILE)).unwrap();
    let expected = Some(Height(1)..=Height(8));
    assert_eq!(open_log().get_missing_heights(), expected);
    let stored_gap = LogGap::read_file(&directory).unwrap();
    assert_eq!(stored_gap.get_missing_heights(), expected);
}

#[test]
fn a_lost_height_index_is_rebuilt_although_the_first_heights_are_absent() {
    let directory = StoreDirectory::new();
    let store = HeightStore::open(directory.path()).unwrap();
    (500..=2_000).for_each(|height| store.put_record(Height(height), &[7]).unwrap());
    store.sync_records().unwrap();
    drop(store);
    fs::remove_file(directory.path().join(INDEX_FILE)).unwrap();
    let store = HeightStore::open(directory.path()).unwrap();
    assert_eq!(store.get_record(Height(500)).unwrap().unwrap(), [7][..]);
}

/// Stores 30 blocks, each of which orders two batches of lane 0, the batches in descending height. Lane 1
/// has one unordered batch. Every height of lane 0 also has a fork, stored before or after the ordered batch.
/// Returns the ordered batches with their locations.
fn store_forked_log(directory: &Path, blocks: &BlockStore) -> Vec<(Batch, Location)> {
    let network = TestNetwork::new(2);
    let (mut header, mut batches) = (
        BlockHeader::create_genesis(&network.committee),
        Vec::<Batch>::new(),
    );
    for height in 1..=60 {
        let parent = batches
            .last()
            .map_or(Digest::ZERO, |batch| batch.get_id().digest);
        batches.push(Batch::seal_transactions(
            &network.signers[0],
            height,
            parent,
            Vec::new(),
        ));
        if height % 2 == 0 {
            header = extend_block(&header, &[batches.last().unwrap().get_id()]);
            let (header, certificate) = (header.clone(), None);
            blocks
                .put_block(&FinalizedBlock {
                    header,
                    certificate,
                })
                .unwrap();
        }
    }
    let (mut writer, ..) = BatchStore::open(directory, 2).unwrap();
    let unordered = Batch::seal_transactions(&network.signers[1], 1, Digest::ZERO, Vec::new());
    writer.append_batch(&unordered).unwrap();
    let stored = batches.into_iter().rev().map(|batch| {
        let (height, payment) = (
            batch.get_id().height,
            network.sign_payment("alice", 1, "bob", 1),
        );
        let fork =
            Batch::seal_transactions(&network.signers[0], height, Digest::ZERO, vec![payment]);
        if height % 3 == 0 {
            writer.append_batch(&fork).unwrap();
        }
        let location = writer.append_batch(&batch).unwrap();
        writer.append_batch(&fork).unwrap();
        (batch, location)
    });
    stored.collect()
}

#[test]
fn a_rebuild_leaves_only_the_unordered_batches_pending_and_indexes_no_fork() {
    // The damaged batches; the assembled height; the absent batches; the number of pending ones.
    let cases: [(&[u64], u64, &[u64], usize); 3] = [
        (&[], 30, &[], 1),
        (&[7, 20], 30, &[7, 19, 20], 1),
        (&[60], 29, &[59, 60], 4),
    ];
    for (damaged_heights, assembled_height, absent_heights, pending_count) in cases {
        let root = StoreDirectory::new();
        let directory = root.path().join("batches");
        let blocks = BlockStore::open(&root.path().join("blocks")).unwrap();
        let batches = store_forked_log(&directory, &blocks);
        for (batch, location) in &batches {
            if damaged_heights.contains(&batch.get_id().height) {
                let path = crate::get_segment_path(&directory, 0);
                flip_byte(&path, u64::from(location.position.offset) + 20);
            }
        }
        BatchStore::rebuild_lost_index(&directory, &TestNetwork::new(2).committee, &blocks)
            .unwrap();
        let (_writer, reader, recovered) = BatchStore::open(&directory, 2).unwrap();
        assert_eq!(
            (recovered.assembled_height.0, recovered.pending.len()),
            (assembled_height, pending_count)
        );
        for (batch, _) in &batches {
            let id = batch.get_id();
            let actual = reader.read_ordered(id.lane, id.height).ok().flatten();
            let expected = (!absent_heights.contains(&id.height)).then_some(batch.get_bytes());
            assert_eq!(actual.as_ref(), expected, "height {}", id.height);
        }
    }
}

#[test]
fn a_rebuild_uses_the_headers_below_a_damaged_last_one() {
    let root = StoreDirectory::new();
    let [directory, blocks_directory] = ["batches", "blocks"].map(|name| root.path().join(name));
    let blocks = BlockStore::open(&blocks_directory).unwrap();
    store_forked_log(&directory, &blocks);
    // The repair writes a checkpoint, without which the damaged header would be a torn tail.
    fs::write(blocks_directory.join("checkpoint"), "damaged").unwrap();
    assert!(blocks.repair_checkpoint().unwrap());
    drop(blocks);
    let path = crate::get_segment_path(&blocks_directory, 0);
    flip_byte(&path, path.metadata().unwrap().len() - 1);
    let blocks = BlockStore::open(&blocks_directory).unwrap();
    BatchStore::rebuild_lost_index(&directory, &TestNetwork::new(2).committee, &blocks).unwrap();
    let (_, _, recovered) = BatchStore::open(&directory, 2).unwrap();
    assert!(
        recovered.assembled_height == 29,
        "the damaged last header prevents the rebuild"
    );
}

#[test]
fn a_rebuild_indexes_no_copy_with_the_signature_of_a_retired_key() {
    let network = TestNetwork::new(1);
    let seal_batch = |signer: &Signer, height, parent| {
        Batch::seal_transactions(signer, height, parent, Vec::new())
    };
    let first = seal_batch(&network.signers[0], 1, Digest::ZERO);
    let boundary = extend_block(
        &BlockHeader::create_genesis(&network.committee),
        &[first.get_id()],
    );
    let results = ResultHeader {
        height: boundary.height,
        block_hash: boundary.get_hash(),
        timestamp_ms: boundary.timestamp_ms,
        results_root: Digest::ZERO,
    };
    let change = Arc::new(CertifiedChange {
        change: Change {
            chain_id: network.committee.get_chain_id(),
            epoch: 1,
            expires_at_ms: u64::MAX,
            actions: Vec::new(),
        },
        certificate: Arc::new(network.certify_statement(results)),
        boundary: boundary.clone(),
    });
    let new_key = derive_key("new");
    let keys = vec![Some(new_key.get_public_key())];
    let committee = Arc::new(network.committee.create_successor(change, keys));
    let new_signer = Signer::new(committee.clone(), new_key).unwrap();
    let [retired, valid] = [&network.signers[0], &new_signer]
        .map(|signer| seal_batch(signer, 2, first.get_id().digest));
    assert_eq!(retired.get_id(), valid.get_id());
    let headers = [extend_block(&boundary, &[valid.get_id()]), boundary];

    for (copies, expected) in [
        (vec![&retired], None),
        (vec![&retired, &valid], Some(valid.get_bytes())),
    ] {
        let root = StoreDirectory::new();
        let directory = root.path().join("batches");
        let blocks = BlockStore::open(&root.path().join("blocks")).unwrap();
        for header in headers.clone() {
            let certificate = None;
            (blocks.put_block(&FinalizedBlock {
                header,
                certificate,
            }))
            .unwrap();
        }
        let (mut writer, ..) = BatchStore::open(&directory, 1).unwrap();
        for batch in [&first].into_iter().chain(copies) {
            writer.append_batch(batch).unwrap();
        }
        drop(writer);
        BatchStore::rebuild_lost_index(&directory, &committee, &blocks).unwrap();
        let (_writer, reader, _) = BatchStore::open(&directory, 1).unwrap();
        let read_batch = |height| reader.read_ordered(ValidatorIndex(0), height).unwrap();
        assert_eq!(read_batch(1).as_ref(), Some(first.get_bytes()));
        assert_eq!(read_batch(2).as_ref(), expected);
    }
}

#[test]
fn a_bad_first_page_costs_no_batch_after_the_checkpoint() {
    let disk = vatrena_testkit::MemoryDisk::new(0);
    let (directory, network) = (disk.get_path("/data/batches"), TestNetwork::new(1));
    let (mut writer, ..) = BatchStore::open(&directory, 1).unwrap();
    for height in 1..=103 {
        let batch = Batch::seal_transactions(&network.signers[0], height, Digest::ZERO, Vec::new());
        let location = writer.append_batch(&batch).unwrap();
        if height <= 100 {
            writer.mark_ordered(ValidatorIndex(0), height, location);
            writer.write_checkpoint(Height(height), &[height]).unwrap();
        }
    }
    writer.sync_batches().unwrap();
    disk.lose_power();
    disk.fail_reads("/data/batches/segments/0000000000.segment", 0..1);
    assert_eq!(BatchStore::open(&directory, 1).unwrap().2.pending.len(), 3);
}
