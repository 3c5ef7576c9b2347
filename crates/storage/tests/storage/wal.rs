use std::fs;
use std::path::Path;

use bytes::Bytes;
use vatrena_consensus::WalRecord;
use vatrena_storage::{Wal, write_atomically};
use vatrena_testkit::MemoryDisk;

use crate::flip_byte;

const RECORDS: [&[u8]; 3] = [b"header", b"lock", b"blames"];
const SEGMENT_PATH: &str = "/wal/wal.segment";
const SEGMENT_HEADER_BYTES: usize = 20;

/// Writes [`RECORDS`] and returns the offset at which each ends.
fn write_records(directory: &Path) -> [usize; 3] {
    let (mut wal, _) = Wal::open(directory).unwrap();
    RECORDS.map(|record| {
        wal.append_record(record).unwrap();
        wal.sync_records().unwrap();
        wal.get_size_bytes() as usize
    })
}

fn open_wal(disk: &MemoryDisk) -> (Wal, Vec<Bytes>) {
    Wal::open(disk.get_path("/wal")).unwrap()
}

fn has_loss_record(records: &[Bytes]) -> bool {
    records.contains(&WalRecord::DataLost.encode_record().into())
}

/// Returns a disk whose log has a checkpoint and two synced records, and the size of that log.
fn create_synced_log() -> (MemoryDisk, usize) {
    let disk = MemoryDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    wal.rewrite_records(&RECORDS[..1]).unwrap();
    for record in &RECORDS[1..] {
        wal.append_record(record).unwrap();
        wal.sync_records().unwrap();
    }
    wal.sync_watermark().unwrap();
    let size_bytes = wal.get_size_bytes() as usize;
    drop(wal);
    disk.lose_power();
    (disk, size_bytes)
}

fn edit_segment(disk: &MemoryDisk, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = disk.get_path(SEGMENT_PATH);
    let mut contents = path.read_file(u64::MAX).unwrap();
    contents.truncate(512);
    edit(&mut contents);
    write_atomically(path, &contents).unwrap();
}

#[test]
fn write_torn_at_any_offset_of_the_preallocated_file_leaves_a_prefix() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, _) = Wal::open(directory.path()).unwrap();
    let end_offsets = RECORDS.map(|record| {
        wal.append_record(record).unwrap();
        wal.get_size_bytes() as usize
    });
    drop(wal);
    let [path, watermark_path] =
        ["wal.segment", "watermark"].map(|name| directory.path().join(name));
    let [contents, watermark] = [&path, &watermark_path].map(|path| fs::read(path).unwrap());
    for length in SEGMENT_HEADER_BYTES..=end_offsets[2] {
        fs::write(&path, [&contents[..length], &[0; 200]].concat()).unwrap();
        fs::write(&watermark_path, &watermark).unwrap();
        Wal::open(directory.path())
            .unwrap()
            .0
            .append_record(b"next")
            .unwrap();
        let intact_count = end_offsets.partition_point(|end| *end <= length);
        assert_eq!(
            Wal::open(directory.path()).unwrap().1,
            [&RECORDS[..intact_count], &[b"next"]].concat(),
            "length {length}"
        );
    }
}

#[test]
fn power_loss_at_any_step_is_no_loss_of_data() {
    let mut gap_count = 0;
    for seed in 0..600 {
        let (disk, mut synced_record) = (MemoryDisk::new(seed), None);
        for run in 0..3 {
            let (mut wal, records) = open_wal(&disk);
            assert!(!has_loss_record(&records), "seed {seed}");
            assert!(
                synced_record
                    .as_ref()
                    .is_none_or(|record| records.contains(record))
            );
            // The first record may be that of the checkpoint.
            let pairs = records.windows(2).skip(1);
            gap_count += pairs.filter(|pair| pair[0][0] + 1 < pair[1][0]).count();
            disk.crash_after(seed / 3_u64.pow(run) % 150);
            _ = (0..30_u8).try_for_each(|number| {
                let record = Bytes::from(vec![number; 700]);
                match number {
                    12 => wal.rewrite_records(&synced_record)?,
                    _ => wal.append_record(&record)?,
                }
                if number % 10 == 9 {
                    wal.sync_records()?;
                    synced_record = Some(record);
                }
                Ok::<_, vatrena_storage::StorageError>(())
            });
            drop(wal);
            disk.lose_power();
        }
    }
    assert!(
        gap_count > 0,
        "no power loss has kept a record after a lost one"
    );
}

#[test]
fn damage_to_any_synced_byte_is_a_loss_of_data() {
    let (intact_disk, size_bytes) = create_synced_log();
    assert_eq!(open_wal(&intact_disk.copy_disk(0)).1, RECORDS);
    let edits: [fn(&mut Vec<u8>, usize); 3] = [
        |contents, offset| contents[offset] ^= 1,
        |contents, offset| contents[offset..].fill(0),
        |contents, offset| contents.truncate(offset),
    ];
    for offset in SEGMENT_HEADER_BYTES..size_bytes {
        for (edit_index, edit) in edits.iter().enumerate() {
            let disk = intact_disk.copy_disk(0);
            edit_segment(&disk, |contents| edit(contents, offset));
            let records = Wal::read_records(disk.get_path("/wal")).unwrap();
            assert!(has_loss_record(&records), "edit {edit_index} at {offset}");
            assert_eq!(open_wal(&disk).1, records);
        }
    }
}

#[test]
fn loss_of_data_survives_a_power_loss_at_any_step_of_the_opening() {
    let (damaged_disk, size_bytes) = create_synced_log();
    edit_segment(&damaged_disk, |contents| contents[size_bytes - 1] ^= 1);
    let loss_record = WalRecord::DataLost.encode_record();
    for mutation_count in 0..30 {
        let disk = damaged_disk.copy_disk(mutation_count);
        disk.crash_after(mutation_count);
        _ = Wal::open(disk.get_path("/wal")).and_then(|(mut wal, _)| wal.sync_records());
        disk.lose_power();
        assert_eq!(open_wal(&disk).1, [RECORDS[0], RECORDS[1], &loss_record]);
    }
}

#[test]
fn segment_from_before_a_rewrite_is_a_loss_of_data() {
    let (disk, _) = create_synced_log();
    let old_contents = disk.get_path(SEGMENT_PATH).read_file(u64::MAX).unwrap();
    open_wal(&disk).0.rewrite_records([b"checkpoint"]).unwrap();
    edit_segment(&disk, |contents| *contents = old_contents);
    assert!(has_loss_record(&open_wal(&disk).1));
}

#[test]
fn log_without_a_watermark_has_lost_data_only_if_it_has_a_gap() {
    let directory = tempfile::tempdir().unwrap();
    let end_offsets = write_records(directory.path());
    fs::remove_file(directory.path().join("watermark")).unwrap();
    assert_eq!(Wal::open(directory.path()).unwrap().1, RECORDS);
    flip_byte(
        &directory.path().join("wal.segment"),
        end_offsets[1] as u64 - 1,
    );
    assert_eq!(
        Wal::open(directory.path()).unwrap().1,
        [RECORDS[0], RECORDS[2], &WalRecord::DataLost.encode_record()]
    );
}

#[test]
fn rewrite_replaces_all_records_and_an_interrupted_one_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    write_records(directory.path());
    fs::write(directory.path().join("wal.segment.tmp"), b"interrupted").unwrap();
    let (mut wal, records) = Wal::open(directory.path()).unwrap();
    assert_eq!(records, RECORDS);

    let large_record = vec![5; 300_000];
    wal.rewrite_records([b"checkpoint"]).unwrap();
    wal.append_record(&large_record).unwrap();
    wal.append_record(b"last").unwrap();
    wal.sync_records().unwrap();
    drop(wal);
    assert_eq!(
        Wal::open(directory.path()).unwrap().1,
        [&b"checkpoint"[..], &large_record, b"last"]
    );
}

/// A known issue: a power loss can revert the unsynced watermark, and the damage then looks like a torn write.
#[test]
#[should_panic(expected = "the loss of a synced record is undetected")]
fn damage_to_a_record_that_was_synced_just_before_a_power_loss_is_a_loss_of_data() {
    let (intact_disk, _) = create_synced_log();
    for seed in 0..20 {
        let disk = intact_disk.copy_disk(seed);
        let (mut wal, _) = open_wal(&disk);
        wal.append_record(b"vote").unwrap();
        wal.sync_records().unwrap();
        let size_bytes = wal.get_size_bytes() as usize;
        drop(wal);
        disk.lose_power();
        edit_segment(&disk, |contents| contents[size_bytes - 1] ^= 1);
        assert!(
            has_loss_record(&open_wal(&disk).1),
            "the loss of a synced record is undetected with seed {seed}"
        );
    }
}
