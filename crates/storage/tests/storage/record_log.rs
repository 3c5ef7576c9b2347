use std::fs;
use std::path::Path;

use proptest::prelude::*;
use vatrena_storage::{
    Damage, Location, Position, RecordLog, StorageError, read_checksummed, write_checksummed,
};

use crate::{StoreDirectory, flip_byte, get_file_bytes, get_segment_path};

const RECORD_HEADER_BYTES: u32 = 16;
const LARGE_SEGMENT_BYTES: u32 = 1 << 20;

fn open_log(directory: &Path, segment_bytes: u32) -> (RecordLog, Vec<Vec<u8>>, Vec<Damage>) {
    let mut payloads = Vec::new();
    let (log, damage) = RecordLog::open(directory, segment_bytes, Position::START, |_, payload| {
        payloads.push(payload.to_vec());
        Ok(())
    })
    .unwrap();
    (log, payloads, damage)
}

fn write_log(directory: &Path, segment_bytes: u32, payloads: &[Vec<u8>]) -> Vec<Location> {
    let (mut log, ..) = open_log(directory, segment_bytes);
    let locations = payloads
        .iter()
        .map(|payload| log.append_record(payload).unwrap())
        .collect();
    log.sync_records().unwrap();
    locations
}

fn create_payloads() -> Vec<Vec<u8>> {
    vec![vec![1; 9], vec![], vec![0; 20], vec![4; 5]]
}

fn get_end_offset(location: &Location) -> usize {
    (location.position.offset + RECORD_HEADER_BYTES + location.length) as usize
}

#[test]
fn tail_torn_at_any_offset_leaves_a_prefix_that_can_be_extended() {
    let directory = StoreDirectory::new();
    let payloads = create_payloads();
    let locations = write_log(directory.path(), LARGE_SEGMENT_BYTES, &payloads);
    let contents = fs::read(get_segment_path(directory.path(), 0)).unwrap();
    for length in 0..=contents.len() {
        let directory = StoreDirectory::new();
        fs::write(get_segment_path(directory.path(), 0), &contents[..length]).unwrap();
        write_log(directory.path(), LARGE_SEGMENT_BYTES, &[vec![7; 3]]);

        let intact_count = locations.partition_point(|location| get_end_offset(location) <= length);
        let expected = [&payloads[..intact_count], &[vec![7; 3]]].concat();
        let (_, actual, damage) = open_log(directory.path(), LARGE_SEGMENT_BYTES);
        assert_eq!((actual, damage), (expected, vec![]), "length {length}");
    }
}

#[test]
fn any_flipped_byte_loses_at_most_its_own_record() {
    let directory = StoreDirectory::new();
    let payloads = create_payloads();
    let locations = write_log(directory.path(), LARGE_SEGMENT_BYTES, &payloads);
    let path = get_segment_path(directory.path(), 0);
    let contents = fs::read(&path).unwrap();
    for offset in 0..contents.len() {
        fs::write(&path, &contents).unwrap();
        flip_byte(&path, offset as u64);
        // The marker and the size, which take 12 bytes, follow from the neighboring records.
        let damaged_index = locations.iter().position(|location| {
            (location.position.offset as usize + 12..get_end_offset(location)).contains(&offset)
        });
        let mut expected = payloads.clone();
        damaged_index.map(|index| expected.remove(index));

        let (log, actual, damage) = open_log(directory.path(), LARGE_SEGMENT_BYTES);
        assert_eq!(actual, expected, "offset {offset}");
        let is_before_tail = damaged_index.is_some_and(|index| index + 1 < payloads.len());
        assert_eq!(damage.len(), usize::from(is_before_tail), "offset {offset}");
        for (location, payload) in locations.iter().zip(&payloads) {
            match log.get_reader().read_record(*location) {
                Ok(actual) => assert_eq!(&actual, payload),
                Err(error) => assert!(error.is_corruption()),
            }
        }
    }
}

#[test]
fn record_embedded_in_a_damaged_payload_is_not_replayed() {
    let (other, directory) = (StoreDirectory::new(), StoreDirectory::new());
    write_log(other.path(), LARGE_SEGMENT_BYTES, &create_payloads());
    let embedded = fs::read(get_segment_path(other.path(), 0)).unwrap();
    let locations = write_log(directory.path(), LARGE_SEGMENT_BYTES, &[embedded, vec![9]]);
    // These bytes are in the size and in the checksum.
    for offset in [8, 12] {
        let offset = u64::from(locations[0].position.offset) + offset;
        flip_byte(&get_segment_path(directory.path(), 0), offset);
    }
    assert_eq!(open_log(directory.path(), LARGE_SEGMENT_BYTES).1, [vec![9]]);
}

#[test]
fn unrecognizable_segment_is_kept_and_reported() {
    let directory = StoreDirectory::new();
    let path = get_segment_path(directory.path(), 0);
    fs::write(&path, [0; 500]).unwrap();
    let locations = write_log(directory.path(), LARGE_SEGMENT_BYTES, &[vec![1]]);
    assert_eq!(
        (locations[0].position.segment, get_file_bytes(&path)),
        (1, 500)
    );
    assert_eq!(
        open_log(directory.path(), LARGE_SEGMENT_BYTES).2,
        [Damage {
            path,
            byte_range: 20..500
        }]
    );
}

#[test]
fn positions_before_the_replay_position_are_never_reused() {
    let faults: [fn(&Path); 2] = [
        |path| fs::remove_file(path).unwrap(),
        |path| {
            fs::File::options()
                .write(true)
                .open(path)
                .unwrap()
                .set_len(30)
                .unwrap()
        },
    ];
    for apply_fault in faults {
        let directory = StoreDirectory::new();
        write_log(directory.path(), LARGE_SEGMENT_BYTES, &create_payloads());
        let end = open_log(directory.path(), LARGE_SEGMENT_BYTES).0.get_end();
        apply_fault(&get_segment_path(directory.path(), 0));
        let (mut log, _) =
            RecordLog::open(directory.path(), LARGE_SEGMENT_BYTES, end, |_, _| Ok(())).unwrap();
        assert!(log.append_record(b"new").unwrap().position >= end);
    }
}

#[test]
fn failed_write_is_permanent_until_the_log_is_reopened() {
    let directory = StoreDirectory::new();
    let (mut log, ..) = open_log(directory.path(), 32);
    log.append_record(&[1; 40]).unwrap();
    let obstacle = get_segment_path(directory.path(), 1);
    fs::create_dir(&obstacle).unwrap();
    let message = log.append_record(&[2]).unwrap_err().to_string();
    assert!(message.contains("0000000001.segment"), "{message}");

    fs::remove_dir(&obstacle).unwrap();
    assert_eq!(log.append_record(&[2]).unwrap_err().to_string(), message);
    assert_eq!(log.sync_records().unwrap_err().to_string(), message);
    drop(log);
    write_log(directory.path(), 32, &[vec![3]]);
    assert_eq!(open_log(directory.path(), 32).1, [vec![1; 40], vec![3]]);
}

#[test]
fn second_writer_is_refused() {
    let directory = StoreDirectory::new();
    let _log = open_log(directory.path(), 32);
    let result = RecordLog::open(directory.path(), 32, Position::START, |_, _| Ok(()));
    assert!(matches!(result, Err(StorageError::Locked { .. })));
}

#[test]
fn newer_format_version_is_refused_and_left_intact() {
    let directory = StoreDirectory::new();
    let mut header = [&b"VTRS"[..], &2u32.to_le_bytes(), &[7; 8]].concat();
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    fs::write(get_segment_path(directory.path(), 0), &header).unwrap();
    let result = RecordLog::open(directory.path(), 32, Position::START, |_, _| Ok(()));
    assert!(matches!(
        result,
        Err(StorageError::UnsupportedVersion {
            found: 2,
            expected: 1,
            ..
        })
    ));
    assert_eq!(
        fs::read(get_segment_path(directory.path(), 0)).unwrap(),
        header
    );
}

#[test]
fn checksummed_file_detects_every_flipped_byte_and_another_version() {
    let directory = StoreDirectory::new();
    let path = directory.path().join("value");
    assert_eq!(read_checksummed::<u64>(&path, 1).unwrap(), None);
    write_checksummed(&path, 1, &42u64).unwrap();
    for offset in 0..get_file_bytes(&path) {
        flip_byte(&path, offset);
        assert!(
            read_checksummed::<u64>(&path, 1)
                .unwrap_err()
                .is_corruption()
        );
        flip_byte(&path, offset);
    }
    assert_eq!(read_checksummed::<u64>(&path, 1).unwrap(), Some(42));
    assert!(matches!(
        read_checksummed::<u64>(&path, 2),
        Err(StorageError::UnsupportedVersion { .. })
    ));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn overwritten_ranges_never_yield_a_record_that_was_not_written(
        payloads in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..6000), 1..12),
        overwrites in prop::collection::vec((any::<prop::sample::Index>(), 0..5000usize, any::<u8>()), 0..4),
    ) {
        let directory = StoreDirectory::new();
        let locations = write_log(directory.path(), 20_000, &payloads);
        let path = get_segment_path(directory.path(), 0);
        let mut contents = fs::read(&path).unwrap();
        for (start, length, byte) in &overwrites {
            let start = start.index(contents.len());
            contents[start..].iter_mut().take(*length).for_each(|target| *target = *byte);
        }
        fs::write(&path, contents).unwrap();

        let (_, actual, _) = open_log(directory.path(), 20_000);
        let mut written = payloads.iter();
        prop_assert!(actual.iter().all(|payload| written.any(|candidate| candidate == payload)));
        let first_intact = if overwrites.is_empty() { 0 } else {
            locations.partition_point(|location| location.position.segment == 0)
        };
        prop_assert!(actual.ends_with(&payloads[first_intact..]));
    }
}

/// A read at offset 0 of `/proc/self/mem` fails with `EIO`, as that of a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn a_checksummed_file_with_a_bad_sector_is_corrupt() {
    let error = read_checksummed::<u64>("/proc/self/mem", 1).unwrap_err();
    assert!(error.is_corruption(), "{error}");
}

/// The first group ends at each offset near a page boundary, and the second exceeds the write buffer.
#[test]
fn padding_of_a_group_is_no_damage_and_is_removed() {
    for first_bytes in (4_030..4_070).chain([0]) {
        let (directory, copy) = (StoreDirectory::new(), StoreDirectory::new());
        let payloads = [first_bytes, 3, 2_500_000, 70].map(|size| vec![size as u8 | 1; size]);
        let (mut log, ..) = open_log(directory.path(), 4 << 20);
        for range in [0..1, 1..3, 3..4] {
            let group = &payloads[range.clone()];
            let locations = log.append_group(group.iter().map(Vec::as_slice)).unwrap();
            for (location, payload) in locations.into_iter().zip(group) {
                assert!(log.get_reader().read_record(location).unwrap() == *payload);
            }
            let reader = log.get_reader();
            let damage = reader.scan_records(Position::START, |_, _| Ok(()));
            assert_eq!(damage.unwrap(), []);
        }
        // The copy is what a killed process leaves.
        let path = get_segment_path(directory.path(), 0);
        fs::copy(&path, get_segment_path(copy.path(), 0)).unwrap();
        let end_offset = u64::from(log.get_end().offset);
        drop(log);
        assert_eq!(get_file_bytes(&path), end_offset);

        let (mut log, actual, damage) = open_log(copy.path(), 4 << 20);
        assert!(actual == payloads && damage.is_empty(), "{damage:?}");
        log.append_group([&b"resumed"[..]]).unwrap();
        drop(log);
        let (_, actual, damage) = open_log(copy.path(), 4 << 20);
        assert!(actual[..4] == payloads && actual[4..] == [b"resumed"] && damage.is_empty());
    }
}

#[test]
fn segment_that_is_sealed_within_a_group_has_no_padding() {
    let directory = StoreDirectory::new();
    let payloads = [1, 2, 3].map(|byte| vec![byte; 5_000]);
    let (mut log, ..) = open_log(directory.path(), 8_000);
    let locations = (log.append_group(payloads.iter().map(Vec::as_slice))).unwrap();
    assert_eq!(locations[2].position.segment, 1);
    assert_eq!(
        get_file_bytes(&get_segment_path(directory.path(), 0)),
        get_end_offset(&locations[1]) as u64
    );
}
