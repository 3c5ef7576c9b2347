//! Damage to the header of a segment or of a record costs no intact payload.

use std::ops::Range;

use vatrena_consensus::WalRecord;
use vatrena_storage::{DirectReader, HeightStore, Position, RecordLog, Wal, write_atomically};
use vatrena_testkit::MemoryDisk;
use vatrena_types::Height;

const PAGE_BYTES: usize = 4096;
const SEGMENT_HEADER_BYTES: u64 = 20;
/// The record's header and its height take 24 of these.
const RECORD_BYTES: u64 = 1024;
/// The first page of a segment overlaps 4 of its 10 records.
const SEGMENT_BYTES: u32 = 10 * RECORD_BYTES as u32;
const RECORD_COUNT: u64 = 30;
const FAULTS: [fn(&MemoryDisk, String, Range<u64>); 2] =
    [MemoryDisk::corrupt_range, MemoryDisk::fail_reads];

fn get_segment_path(number: u64) -> String {
    format!("/data/results/segments/{number:010}.segment")
}

fn read_segment(disk: &MemoryDisk, number: u64) -> Vec<u8> {
    let path = disk.get_path(get_segment_path(number));
    path.read_file(u64::MAX).unwrap()
}

fn open_store(disk: &MemoryDisk) -> HeightStore {
    HeightStore::open_with_segment_bytes(disk.get_path("/data/results"), SEGMENT_BYTES).unwrap()
}

fn create_value(height: u64) -> Vec<u8> {
    vec![height as u8; RECORD_BYTES as usize - 24]
}

fn create_disk(seed: u64, create_value: impl Fn(u64) -> Vec<u8>) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    let store = open_store(&disk);
    for height in 1..=RECORD_COUNT {
        store
            .put_record(Height(height), &create_value(height))
            .unwrap();
    }
    store.sync_records().unwrap();
    disk
}

/// Rebuilds the index, and returns the heights that do not have their value afterwards.
fn list_lost_heights(disk: &MemoryDisk) -> Vec<u64> {
    disk.lose_power();
    _ = disk.remove_tree("/data/results/checkpoint");
    let store = open_store(disk);
    let is_lost = |height: &u64| {
        let value = store.get_record(Height(*height)).ok().flatten();
        value
            .inspect(|value| assert!(*value == create_value(*height), "height {height}"))
            .is_none()
    };
    (1..=RECORD_COUNT).filter(is_lost).collect()
}

fn scan_store(disk: &MemoryDisk, reader: &mut DirectReader) {
    let store = open_store(disk);
    reader.clear_windows();
    for height in 1..=RECORD_COUNT {
        assert!(store.verify_record(reader, Height(height)));
    }
    store.sync_records().unwrap();
}

/// Returns the path of the copy.
fn archive_first_segment(disk: &MemoryDisk) -> std::path::PathBuf {
    let copy = disk.archive_segment(get_segment_path(0).as_ref(), "/archive".as_ref());
    copy.to_path_buf()
}

#[test]
fn a_bad_first_page_costs_only_its_own_records_in_a_rebuild() {
    for damage_range in FAULTS {
        for (number, is_imported) in [(0, false), (1, false), (2, false), (1, true), (2, true)] {
            let disk = create_disk(0, create_value);
            if is_imported {
                disk.remove_tree("/data/manifest").unwrap();
                open_store(&disk);
            }
            damage_range(&disk, get_segment_path(number), 0..PAGE_BYTES as u64);
            let expected = Vec::from_iter(10 * number + 1..=10 * number + 4);
            assert_eq!(list_lost_heights(&disk), expected);
        }
    }
}

#[test]
fn a_bad_first_page_costs_only_its_own_records_in_an_uncommitted_segment() {
    for damage_range in FAULTS {
        let (disk, mut numbers) = (MemoryDisk::new(0), Vec::new());
        let mut open_log = || {
            let directory = disk.get_path("/data/results");
            RecordLog::open(directory, SEGMENT_BYTES, Position::START, |_, payload| {
                numbers.push(payload[0]);
                Ok(())
            })
        };
        let (mut log, _) = open_log().unwrap();
        for number in 0..20 {
            log.append_record(&[number; RECORD_BYTES as usize - 16])
                .unwrap();
        }
        log.sync_records().unwrap();
        drop(log);
        disk.lose_power();
        damage_range(&disk, get_segment_path(1), 0..PAGE_BYTES as u64);
        assert_eq!(open_log().unwrap().1.len(), 1);
        assert_eq!(numbers, Vec::from_iter((0..10).chain(14..20)));
    }
}

#[test]
fn a_stale_first_page_of_another_segment_yields_no_record() {
    let other_disk = create_disk(1, |height| create_value(height + 100));
    let disk = create_disk(0, create_value);
    let mut contents = read_segment(&disk, 2);
    contents[..PAGE_BYTES].copy_from_slice(&read_segment(&other_disk, 2)[..PAGE_BYTES]);
    write_atomically(disk.get_path(get_segment_path(2)), &contents).unwrap();
    assert_eq!(list_lost_heights(&disk), [21, 22, 23, 24]);
}

#[test]
fn a_segment_embedded_in_a_payload_after_a_bad_first_page_yields_no_record() {
    let embedded = read_segment(&create_disk(1, |height| create_value(height + 100)), 0);
    let disk = create_disk(0, |height| match height {
        1 => [&[0; PAGE_BYTES], &embedded[..PAGE_BYTES]].concat(),
        _ => create_value(height),
    });
    disk.fail_reads(get_segment_path(0), 0..1);
    assert_eq!(list_lost_heights(&disk), [1]);
}

#[test]
fn damage_to_any_part_of_a_record_header_costs_no_record_in_a_rebuild() {
    let original = create_disk(0, create_value);
    for (number, record_index) in [(0, 0), (1, 4), (1, 9), (2, 9)] {
        let start = SEGMENT_HEADER_BYTES + record_index * RECORD_BYTES;
        for range in (0..16).map(|index| index..index + 1).chain(Some(0..16)) {
            let disk = original.copy_disk(1);
            disk.corrupt_range(
                get_segment_path(number),
                start + range.start..start + range.end,
            );
            assert_eq!(
                list_lost_heights(&disk),
                [0; 0],
                "segment {number}, {range:?}"
            );
        }
    }
}

/// Returns a disk on which this release has once opened the segments of an earlier one, which have no tables.
fn create_upgraded_disk() -> MemoryDisk {
    let disk = create_disk(0, create_value);
    for number in 0..3 {
        _ = disk.remove_tree(format!("/data/results/{number:010}.table"));
    }
    disk.remove_tree("/data/manifest").unwrap();
    open_store(&disk);
    _ = disk.remove_tree("/data/results/0000000002.table");
    disk
}

#[test]
fn a_damaged_marker_or_size_costs_no_record_of_an_earlier_release() {
    let original = create_upgraded_disk();
    for (number, record_index) in [(0, 0), (1, 4), (1, 9), (2, 9)] {
        let start = SEGMENT_HEADER_BYTES + record_index * RECORD_BYTES;
        for offset in start..start + 12 {
            let disk = original.copy_disk(1);
            disk.corrupt_range(get_segment_path(number), offset..offset + 1);
            assert_eq!(
                list_lost_heights(&disk),
                [0; 0],
                "segment {number}, offset {offset}"
            );
        }
    }
}

#[test]
fn a_record_that_a_rebuild_cannot_verify_is_reported_as_damaged() {
    let (disk, start) = (create_upgraded_disk(), SEGMENT_HEADER_BYTES + RECORD_BYTES);
    disk.corrupt_range(get_segment_path(1), start..start + 16);
    assert_eq!(list_lost_heights(&disk), [12]);
    let store = open_store(&disk);
    assert!(
        store
            .get_record(Height(12))
            .is_err_and(|error| error.is_corruption())
    );
}

#[test]
fn the_scan_writes_the_tables_that_an_earlier_release_lacks() {
    let (disk, start) = (create_upgraded_disk(), SEGMENT_HEADER_BYTES + RECORD_BYTES);
    scan_store(&disk, &mut DirectReader::new(drop));
    disk.corrupt_range(get_segment_path(1), start..start + 16);
    assert_eq!(list_lost_heights(&disk), [0; 0]);
}

#[test]
fn the_scan_repairs_any_byte_of_the_header_of_a_segment_or_a_record() {
    let original = create_disk(0, create_value);
    // This writes a checkpoint. The scan verifies only indexed records.
    open_store(&original);
    for number in [0, 2] {
        for offset in 0..SEGMENT_HEADER_BYTES + 16 {
            let (disk, reader) = (original.copy_disk(1), &mut DirectReader::new(drop));
            disk.corrupt_range(get_segment_path(number), offset..offset + 1);
            scan_store(&disk, reader);
            disk.lose_power();
            let is_repaired = read_segment(&disk, number) == read_segment(&original, number);
            assert!(is_repaired, "segment {number}, offset {offset}");
            assert_eq!(reader.take_framing_damage_count(), 1);
        }
    }
}

#[test]
fn the_scan_finds_a_marker_that_the_first_page_and_the_manifest_have_lost() {
    let (disk, reader) = (create_disk(0, create_value), &mut DirectReader::new(drop));
    open_store(&disk);
    disk.remove_tree("/data/manifest").unwrap();
    disk.corrupt_range(get_segment_path(0), 0..PAGE_BYTES as u64);
    let store = open_store(&disk);
    for height in 5..=RECORD_COUNT {
        assert!(store.verify_record(reader, Height(height)));
    }
    store.sync_records().unwrap();
    drop(store);
    assert_eq!(list_lost_heights(&disk), [1, 2, 3, 4]);
}

#[test]
fn the_scan_reports_the_damaged_header_of_an_archived_segment_once() {
    let (disk, reader) = (create_disk(0, create_value), &mut DirectReader::new(drop));
    scan_store(&disk, reader);
    disk.corrupt_range(archive_first_segment(&disk), 0..SEGMENT_HEADER_BYTES);
    scan_store(&disk, reader);
    scan_store(&disk, reader);
    assert_eq!(reader.take_framing_damage_count(), 1);
    assert!(list_lost_heights(&disk).is_empty());
}

#[test]
fn a_damaged_record_header_in_an_archive_costs_no_record() {
    let disk = create_disk(0, create_value);
    open_store(&disk);
    let offset = SEGMENT_HEADER_BYTES + RECORD_BYTES;
    disk.corrupt_range(archive_first_segment(&disk), offset..offset + 1);
    scan_store(&disk, &mut DirectReader::new(drop));
    assert!(
        list_lost_heights(&disk).is_empty(),
        "the rebuild has skipped an intact payload"
    );
}

#[test]
fn a_bad_first_page_costs_only_its_own_records_without_manifest_and_index() {
    let disk = create_disk(0, create_value);
    disk.remove_tree("/data/manifest").unwrap();
    disk.fail_reads(get_segment_path(0), 0..1);
    assert!(
        list_lost_heights(&disk) == [1, 2, 3, 4],
        "the rebuild has dropped the whole segment"
    );
}

#[test]
fn a_bad_first_page_of_the_write_ahead_log_costs_only_its_own_records() {
    for damage_range in FAULTS {
        // The marker file is replaced after 1,024 rewrites.
        for rewrite_count in [1, 2, 1_024, 1_025, 1_026] {
            let disk = MemoryDisk::new(0);
            let open_wal = || Wal::open(disk.get_path("/wal")).unwrap();
            let (mut wal, _) = open_wal();
            for _ in 0..rewrite_count {
                wal.rewrite_records([[1; PAGE_BYTES], [2; PAGE_BYTES]])
                    .unwrap();
            }
            drop(wal);
            damage_range(&disk, "/wal/wal.segment".into(), 0..PAGE_BYTES as u64);
            let expected = [vec![2; PAGE_BYTES], WalRecord::DataLost.encode_record()];
            assert!(Wal::read_records(disk.get_path("/wal")).unwrap() == expected);
            assert!(open_wal().1 == expected, "rewrite_count {rewrite_count}");
        }
    }
}

#[test]
fn a_bad_sector_of_an_index_or_a_record_table_is_overwritten() {
    let table_path = format!("/data/results/{:010}.table", (RECORD_COUNT - 1) / 10);
    for path in ["/data/results/0000000000.index", &table_path] {
        let disk = MemoryDisk::new(0);
        let put_records = |heights: Range<u64>| {
            let store = open_store(&disk);
            for height in heights {
                (store.put_record(Height(height), &create_value(height))).unwrap();
            }
            // The repair of the checkpoint flushes the index and the table.
            store.sync_records().unwrap();
            write_atomically(disk.get_path("/data/results/checkpoint"), b"damaged").unwrap();
            assert!(store.repair_checkpoint().unwrap());
        };
        put_records(1..RECORD_COUNT - 1);
        disk.fail_reads(path, 0..1);
        put_records(RECORD_COUNT - 1..RECORD_COUNT);
        disk.get_path(path).read_file(u64::MAX).unwrap();
        let store = open_store(&disk);
        for height in 1..RECORD_COUNT {
            let value = store.get_record(Height(height)).unwrap();
            assert_eq!(value.unwrap(), create_value(height), "{path}");
        }
    }
}
