//! Compares the manifest with the files that exist.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use crate::disk::{DiskPath, OpenMode};
use crate::error::{Result, is_bad_sector};
use crate::segment_store::SegmentStore;

/// Opening every archived segment in one check could take hours on a network file system.
const SAMPLED_COPY_COUNT: usize = 16;

/// What a store lacks at present.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentReport {
    /// The segments that are missing from the node's disk or from a mounted archive.
    pub missing_numbers: BTreeSet<u32>,
    /// The archives with a segment that cannot be read, each with the cause.
    pub unavailable_archives: BTreeMap<PathBuf, String>,
}

/// Checks the segments of one store. It takes no lock and modifies no file.
#[derive(Debug)]
pub struct SegmentMonitor {
    store: Arc<SegmentStore>,
    next_number: u32,
    /// The archived segments whose last probe failed. Each check probes a sample of them again.
    failures: BTreeMap<u32, (PathBuf, io::Error)>,
    next_failed_number: u32,
}

impl SegmentMonitor {
    /// Returns whether a segment may have neither a local file nor an archived copy. It accesses no archive.
    pub fn has_absent_segment(&self) -> bool {
        !(self.store.list_absent_numbers()).is_ok_and(|numbers| numbers.is_empty())
    }

    /// Reads the manifest. The `create_monitor` of an open store shares it instead.
    pub fn open(store_directory: impl Into<DiskPath>) -> Result<Self> {
        SegmentStore::open_read_only(&store_directory.into()).map(Self::new)
    }

    pub(crate) fn new(store: Arc<SegmentStore>) -> Self {
        Self {
            store,
            next_number: 0,
            failures: BTreeMap::new(),
            next_failed_number: 0,
        }
    }

    /// Checks that every local segment exists. Of the archived ones it probes the newest of each archive, and
    /// a few others in turn.
    pub fn check_segments(&mut self) -> Result<SegmentReport> {
        let mut report = SegmentReport {
            missing_numbers: self.store.list_absent_numbers()?,
            ..SegmentReport::default()
        };
        self.probe_copies();
        for (&number, (directory, error)) in &self.failures {
            if error.kind() == ErrorKind::NotFound {
                report.missing_numbers.insert(number);
            } else {
                report
                    .unavailable_archives
                    .insert(directory.clone(), error.to_string());
            }
        }
        Ok(report)
    }

    fn probe_copies(&mut self) {
        let mut numbers = take_sample(self.failures.keys().copied(), &mut self.next_failed_number);
        self.store.read_state(|state| {
            let mut newest = BTreeMap::new();
            for (number, copy) in state.iter_copies() {
                newest.insert(&copy.directory, number);
            }
            numbers.extend(newest.into_values());
            let archived_numbers = state.iter_copies().map(|(number, _)| number);
            numbers.extend(take_sample(archived_numbers, &mut self.next_number));
        });
        // One unreadable segment per archive is enough to tell when that is available again.
        let is_unreadable =
            |_: &u32, (_, error): &mut (_, io::Error)| error.kind() != ErrorKind::NotFound;
        let unreadable = self.failures.extract_if(.., is_unreadable);
        let unreadable =
            BTreeMap::from_iter(unreadable.map(|(number, (directory, _))| (directory, number)));
        numbers.extend(unreadable.into_values());
        for number in numbers {
            match (self.probe_copy(number), self.store.get_copy(number)) {
                (Err(error), Some(copy)) if !is_bad_sector(&error) => {
                    let directory = copy.directory.as_path().to_owned();
                    self.failures.insert(number, (directory, error));
                }
                _ => _ = self.failures.remove(&number),
            }
        }
    }

    fn probe_copy(&self, number: u32) -> io::Result<()> {
        let file = self.store.open_uncached(number, OpenMode::Read)?;
        file.evict_pages();
        file.read_at(&mut [0], 0).map(drop)
    }
}

/// Returns the first few of the ascending `numbers` from `next_number` on, and advances that cyclically.
fn take_sample(numbers: impl Iterator<Item = u32>, next_number: &mut u32) -> BTreeSet<u32> {
    let first_number = *next_number;
    let mut numbers = numbers.skip_while(|number| *number < first_number);
    let sample = numbers.by_ref().take(SAMPLED_COPY_COUNT).collect();
    *next_number = numbers.next().unwrap_or(0);
    sample
}
