//! The scan in a process that has run out of descriptors. The limit needs a test binary of its own.

use std::fs::{self, File};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vatrena_storage::DirectReader;
use vatrena_storage::feed_index::{BlockPostings, FeedIndex};
use vatrena_storage::sequence_index::ScanStep;
use vatrena_storage::snapshot_store::{SnapshotFaults, verify_snapshots};
use vatrena_types::Height;

#[test]
fn a_file_that_cannot_be_opened_is_not_damaged() {
    let (snapshots, feeds) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let checksum = crc_fast::crc32_iscsi(&[4]).to_le_bytes();
    fs::write(
        snapshots.path().join("current"),
        [&[4], &checksum[..]].concat(),
    )
    .unwrap();
    let index = FeedIndex::open(feeds.path(), Height(2)).unwrap();
    index
        .fill_gap(Height(1), &[BlockPostings::default()])
        .unwrap();
    let reader = &mut DirectReader::new(|_| {});

    let limit = Rlimit {
        current: Some(64),
        ..getrlimit(Resource::Nofile)
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let step = index.scan_pages(&mut (Height(0), 0), reader).unwrap();
    // The scan holds one descriptor of a snapshot, and reads it through another.
    files.pop();
    let faults = verify_snapshots(snapshots.path(), reader, || false);
    drop(files);
    assert_eq!(
        (step, faults),
        (
            ScanStep::Verified { repaired_count: 0 },
            SnapshotFaults::default()
        )
    );
    assert_eq!(index.list_gaps(), []);
}
