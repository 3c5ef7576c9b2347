use std::fs;
use std::path::Path;

use vatrena_storage::{
    BatchReader, BatchStore, BatchWriter, LocalSegmentMeter, Location, Recovered, StorageError,
};
use vatrena_types::testing::TestNetwork;
use vatrena_types::{Batch, Digest, Height, ValidatorIndex};

use crate::{StoreDirectory, archive_store, damage_derived_files, flip_byte, get_segment_path};

const LANE_COUNT: usize = 2;
const BATCH_COUNT: u64 = 20;
const ORDERED_HEIGHT: u64 = 8;

fn open_store(directory: &Path) -> (BatchWriter, BatchReader, Recovered) {
    BatchStore::open_with_segment_bytes(directory, LANE_COUNT, 2000).unwrap()
}

/// Returns heights 1 to 10 of both lanes, interleaved.
fn create_batches() -> Vec<Batch> {
    let network = TestNetwork::new(LANE_COUNT);
    let create_batch = |index: u64| {
        let transactions = vec![network.sign_payment("alice", index, "bob", 1)];
        Batch::seal_transactions(
            &network.signers[index as usize % 2],
            index / 2 + 1,
            Digest::default(),
            transactions,
        )
    };
    (0..BATCH_COUNT).map(create_batch).collect()
}

/// Orders heights 1 to 8 in block 5. Height 9 precedes the checkpoint and height 10 follows it.
fn write_store(directory: &Path) -> Vec<Location> {
    let (mut writer, ..) = open_store(directory);
    let mut locations = Vec::new();
    for batch in create_batches() {
        let (id, location) = (batch.get_id(), writer.append_batch(&batch).unwrap());
        locations.push(location);
        if id.height <= ORDERED_HEIGHT {
            writer.mark_ordered(id.lane, id.height, location);
        }
        if (id.lane, id.height) == (ValidatorIndex(1), ORDERED_HEIGHT + 1) {
            writer
                .write_checkpoint(Height(5), &[ORDERED_HEIGHT; 2])
                .unwrap();
        }
    }
    writer.sync_batches().unwrap();
    locations
}

fn corrupt_record(directory: &Path, location: Location) {
    let path = get_segment_path(directory, location.position.segment);
    flip_byte(&path, u64::from(location.position.offset) + 100);
}

fn list_pending(recovered: &Recovered) -> Vec<(ValidatorIndex, u64)> {
    recovered
        .pending
        .iter()
        .map(|(signed, _)| (signed.header.lane, signed.header.height))
        .collect()
}

fn assert_ordered_batches(reader: &BatchReader) {
    for batch in create_batches() {
        let id = batch.get_id();
        let expected = (id.height <= ORDERED_HEIGHT).then_some(batch.get_bytes());
        assert_eq!(
            reader.read_ordered(id.lane, id.height).unwrap().as_ref(),
            expected,
            "{id:?}"
        );
    }
}

#[test]
fn restart_recovers_the_checkpoint_and_the_tail() {
    let directory = StoreDirectory::new();
    write_store(directory.path());
    for _ in 0..2 {
        let (mut writer, reader, recovered) = open_store(directory.path());
        assert_eq!(
            (recovered.assembled_height, &recovered.lane_heights[..]),
            (Height(5), &[8, 8][..])
        );
        assert_eq!(
            list_pending(&recovered),
            [
                (ValidatorIndex(0), 9),
                (ValidatorIndex(1), 9),
                (ValidatorIndex(0), 10),
                (ValidatorIndex(1), 10)
            ]
        );
        assert_ordered_batches(&reader);
        for (lane, height) in [(0, 0), (2, 1), (0, u64::MAX)] {
            assert_eq!(
                reader.read_ordered(ValidatorIndex(lane), height).unwrap(),
                None
            );
        }
        writer
            .write_checkpoint(Height(5), &recovered.lane_heights)
            .unwrap();
    }
}

/// The validator may have attested it. An ordered batch is repaired from its index entry instead.
#[test]
fn corrupt_unordered_batch_counts_as_lost() {
    let directory = StoreDirectory::new();
    let locations = write_store(directory.path());
    for (index, is_lost) in [(0, false), (2 * ORDERED_HEIGHT as usize, true)] {
        corrupt_record(directory.path(), locations[index]);
        assert_eq!(
            BatchStore::lacks_pending_batch(directory.path()).unwrap(),
            is_lost
        );
    }
}

#[test]
fn corrupt_batch_is_never_served_and_its_repair_is_durable() {
    let directory = StoreDirectory::new();
    let locations = write_store(directory.path());
    corrupt_record(directory.path(), locations[0]);
    corrupt_record(directory.path(), locations[16]);
    let (mut writer, reader, recovered) = open_store(directory.path());
    assert_eq!(
        list_pending(&recovered),
        [
            (ValidatorIndex(1), 9),
            (ValidatorIndex(0), 10),
            (ValidatorIndex(1), 10)
        ]
    );
    assert!(
        reader
            .read_ordered(ValidatorIndex(0), 1)
            .unwrap_err()
            .is_corruption()
    );

    let location = writer.append_batch(&create_batches()[0]).unwrap();
    writer.mark_ordered(ValidatorIndex(0), 1, location);
    assert_ordered_batches(&reader);
    writer
        .write_checkpoint(Height(5), &recovered.lane_heights)
        .unwrap();
    drop(writer);
    assert_ordered_batches(&open_store(directory.path()).1);
}

#[test]
fn corrupt_index_entry_is_reported_as_corruption() {
    let directory = StoreDirectory::new();
    write_store(directory.path());
    flip_byte(&directory.path().join("0000000000.index"), 3 * 20 + 5);
    let (_writer, reader, _) = open_store(directory.path());
    assert!(
        reader
            .read_ordered(ValidatorIndex(0), 3)
            .unwrap_err()
            .is_corruption()
    );
    assert!(reader.read_ordered(ValidatorIndex(0), 4).unwrap().is_some());
}

#[test]
fn lost_index_or_checkpoint_makes_every_batch_pending() {
    damage_derived_files(
        |directory| drop(write_store(directory)),
        |directory| {
            let (_writer, reader, recovered) = open_store(directory);
            assert_eq!(
                (recovered.assembled_height, recovered.pending.len() as u64),
                (Height(0), BATCH_COUNT)
            );
            for ((_, location), batch) in recovered.pending.iter().zip(create_batches()) {
                assert_eq!(&reader.read_batch(*location).unwrap(), batch.get_bytes());
            }
        },
    );
}

#[test]
fn failed_checkpoint_stops_the_writer() {
    let directory = StoreDirectory::new();
    let (mut writer, ..) = open_store(directory.path());
    fs::create_dir(directory.path().join("checkpoint")).unwrap();
    writer.write_checkpoint(Height(0), &[0, 0]).unwrap();
    let error = (0..30_000)
        .find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            writer.sync_batches().err()
        })
        .expect("the checkpoint fails");
    assert!(error.to_string().contains("checkpoint"), "{error}");
    assert!(writer.append_batch(&create_batches()[0]).is_err());
}

#[test]
fn read_only_store_excludes_writers_and_keeps_a_torn_tail() {
    let directory = StoreDirectory::new();
    let last = *write_store(directory.path()).last().unwrap();
    let writer = open_store(directory.path());
    assert!(matches!(
        BatchStore::open_read_only(directory.path(), 2),
        Err(StorageError::Locked { .. })
    ));
    drop(writer);

    corrupt_record(directory.path(), last);
    let path = get_segment_path(directory.path(), last.position.segment);
    let contents = fs::read(&path).unwrap();
    let (reader, recovered) = BatchStore::open_read_only(directory.path(), 2).unwrap();
    assert_eq!(
        list_pending(&recovered),
        [
            (ValidatorIndex(0), 9),
            (ValidatorIndex(1), 9),
            (ValidatorIndex(0), 10)
        ]
    );
    assert_ordered_batches(&reader);
    assert_eq!(fs::read(&path).unwrap(), contents);
    assert!(matches!(
        BatchStore::open(directory.path(), 2),
        Err(StorageError::Locked { .. })
    ));
}

#[test]
fn lanes_can_be_added_but_not_dropped() {
    let directory = StoreDirectory::new();
    write_store(directory.path());
    let (_, _, recovered) = BatchStore::open(directory.path(), 3).unwrap();
    assert_eq!(recovered.lane_heights, [ORDERED_HEIGHT, ORDERED_HEIGHT, 0]);
    let result = BatchStore::open(directory.path(), 1);
    assert!(matches!(
        result,
        Err(StorageError::LaneCountMismatch {
            found: 2,
            expected: 1,
            ..
        })
    ));
}

#[test]
fn the_meter_counts_only_the_segments_that_are_not_archived() {
    let (directory, archive) = (StoreDirectory::new(), StoreDirectory::new());
    write_store(directory.path());
    // The archiving must change this time, however coarse the file system's clock is.
    let segment_directory = fs::File::open(directory.path().join("segments")).unwrap();
    segment_directory
        .set_modified(std::time::UNIX_EPOCH)
        .unwrap();
    let mut meter = LocalSegmentMeter::new(directory.path());
    let total_bytes = meter.measure_after_change().unwrap().unwrap();
    assert_eq!(meter.measure_after_change().unwrap(), None);
    let copies = archive_store(directory.path(), archive.path());
    let archived_bytes: u64 = copies.iter().map(|path| crate::get_file_bytes(path)).sum();
    assert_eq!(
        meter.measure_after_change().unwrap(),
        Some(total_bytes - archived_bytes)
    );
}

#[test]
fn store_never_appends_to_its_archive() {
    let (directory, archive_root) = (StoreDirectory::new(), StoreDirectory::new());
    let archive = archive_root.path().join("archive");
    write_store(directory.path());
    let segments = vatrena_testkit::list_closed_segments(directory.path());
    archive_store(directory.path(), &archive);
    let last_number = segments.len() as u32 - 1;
    fs::remove_file(get_segment_path(directory.path(), last_number + 1)).unwrap();
    for has_checkpoint in [true, false] {
        if !has_checkpoint {
            fs::remove_file(directory.path().join("checkpoint")).unwrap();
        }
        let (mut writer, ..) = open_store(directory.path());
        let location = writer.append_batch(&create_batches()[0]).unwrap();
        assert!(location.position.segment > last_number);
    }
}

#[test]
fn appends_continue_in_a_new_segment_after_the_open_one_is_deleted() {
    let directory = StoreDirectory::new();
    let (mut writer, reader, _) = open_store(directory.path());
    fs::remove_file(get_segment_path(directory.path(), 0)).unwrap();
    let batch = &create_batches()[0];
    let location = writer.append_batch(batch).unwrap();
    assert_eq!(reader.read_batch(location).unwrap(), batch.get_bytes());
}
