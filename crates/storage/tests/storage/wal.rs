use std::fs;
use std::path::Path;

use vatrena_storage::Wal;

use crate::flip_byte;

const RECORDS: [&[u8]; 3] = [b"header", b"lock", b"blames"];

/// Writes [`RECORDS`] and returns the offset at which each ends.
fn write_records(directory: &Path) -> [usize; 3] {
    let (mut wal, _) = Wal::open(directory).unwrap();
    RECORDS.map(|record| {
        wal.append_record(record).unwrap();
        wal.sync_records().unwrap();
        wal.get_size_bytes() as usize
    })
}

#[test]
fn write_torn_at_any_offset_of_the_preallocated_file_leaves_a_prefix() {
    let directory = tempfile::tempdir().unwrap();
    let end_offsets = write_records(directory.path());
    let path = directory.path().join("wal.segment");
    let contents = fs::read(&path).unwrap();
    for length in 0..=end_offsets[2] {
        fs::write(&path, [&contents[..length], &[0; 200]].concat()).unwrap();
        Wal::open(directory.path())
            .unwrap()
            .0
            .append_record(b"next")
            .unwrap();
        let (wal, records) = Wal::open(directory.path()).unwrap();
        let intact_count = end_offsets.partition_point(|end| *end <= length);
        assert_eq!(
            records,
            [&RECORDS[..intact_count], &[b"next"]].concat(),
            "length {length}"
        );
        assert_eq!(wal.get_damage(), []);
    }
}

#[test]
fn corrupt_record_is_reported_and_later_records_are_kept() {
    let directory = tempfile::tempdir().unwrap();
    let end_offsets = write_records(directory.path());
    flip_byte(
        &directory.path().join("wal.segment"),
        end_offsets[1] as u64 - 1,
    );
    let (wal, records) = Wal::open(directory.path()).unwrap();
    assert_eq!(records, [RECORDS[0], RECORDS[2]]);
    assert_eq!(
        wal.get_damage()[0].byte_range,
        end_offsets[0] as u64..end_offsets[1] as u64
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
