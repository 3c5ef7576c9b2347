//! The archived segments that the index rebuild of a height store could not read completely.
//!
//! A copy that is absent, short or damaged may be restored later. The rebuild therefore lists it in a file before
//! the store writes a checkpoint, and the segment is scanned again at start-up if the copy's metadata has changed.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::archive::{TIMESTAMP_GRANULARITY, is_copy_complete};
use crate::archive_timeout::call_with_timeout;
use crate::disk::DiskPath;
use crate::error::Result;
use crate::files::{read_checksummed, remove_durably, write_checksummed};
use crate::record_log::{Location, Position, RecordReader};
use crate::segment::{SegmentScan, scan_segment_with_timeout};
use crate::{CHECKPOINT_FILE, SEGMENT_DIRECTORY};

const FILE_NAME: &str = "incomplete-segments";
const FORMAT_VERSION: u32 = 1;

/// The metadata that a write or a replacement changes. Times are seconds and nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct FileVersion {
    size_bytes: u64,
    modified_at: (i64, i64),
    changed_at: (i64, i64),
}

impl FileVersion {
    /// Returns `None` if the file is absent, or its archive is unavailable.
    fn read_metadata(path: &Path) -> Option<Self> {
        let owned_path = path.to_owned();
        let metadata = (call_with_timeout(path, move || owned_path.metadata()).ok()?).ok()?;
        Some(Self {
            size_bytes: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }

    /// Returns whether a later write could have the same timestamps.
    fn is_recent(&self) -> bool {
        let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        now_s.abs_diff(self.changed_at.0) <= TIMESTAMP_GRANULARITY.as_secs()
    }
}

/// What a scan has read of a segment. The default describes an absent file.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ScanSummary {
    /// The version before the scan, or `None` if the file must be scanned again in any version.
    version: Option<FileVersion>,
    /// Identifies the set of intact records.
    record_digest: u64,
}

impl ScanSummary {
    /// It must precede the first read of the segment at `path`.
    pub(crate) fn start_scan(path: &Path) -> Self {
        Self {
            version: FileVersion::read_metadata(path).filter(|version| !version.is_recent()),
            record_digest: 0,
        }
    }

    pub(crate) fn add_record(&mut self, location: Location) {
        let value = u64::from(location.checksum) << 32 | u64::from(location.position.offset);
        self.record_digest = self.record_digest.wrapping_add(value);
    }
}

/// Returns whether `scan` has read every record of the archived segment at `path`. A partial copy may end at a
/// record boundary, so the absence of damage is no proof.
pub(crate) fn is_scan_complete(path: &Path, scan: &SegmentScan) -> bool {
    scan.damaged.is_empty()
        && scan.end_offset == scan.file_bytes
        && is_copy_complete(path, scan.file_bytes)
}

/// The list of one store. Only the process that has locked the store may write it.
pub(crate) struct IncompleteSegments {
    path: DiskPath,
    reader: RecordReader,
    summaries: BTreeMap<u32, ScanSummary>,
    /// `None` if the file is corrupt.
    stored_summaries: Option<BTreeMap<u32, ScanSummary>>,
}

impl IncompleteSegments {
    /// If the file is corrupt, every archived segment counts as incomplete.
    pub(crate) fn read_file(store_directory: &DiskPath) -> Result<Self> {
        let path = store_directory.join(FILE_NAME);
        let reader = RecordReader::new(&store_directory.join(SEGMENT_DIRECTORY));
        let stored_summaries: Option<BTreeMap<_, _>> = match read_checksummed(&path, FORMAT_VERSION)
        {
            Err(error) if error.is_corruption() => None,
            result => Some(result?.unwrap_or_default()),
        };
        let summaries = match &stored_summaries {
            Some(summaries) => summaries.clone(),
            None if !crate::has_segments(store_directory)? => BTreeMap::new(),
            None => (reader.files.list_numbers()?.into_iter())
                .filter(|&number| reader.is_archived(number))
                .map(|number| (number, ScanSummary::default()))
                .collect(),
        };
        Ok(Self {
            path,
            reader,
            summaries,
            stored_summaries,
        })
    }

    /// Durably adds `summaries`, the incomplete segments of a scan of the log from `start`.
    pub(crate) fn record_scan(
        mut self,
        start: Position,
        summaries: BTreeMap<u32, ScanSummary>,
    ) -> Result<()> {
        if start == Position::START && !self.summaries.is_empty() {
            // An earlier checkpoint must not be used without the list of what it lacks.
            remove_durably(&self.path.get_parent().join(CHECKPOINT_FILE))?;
            self.summaries.clear();
        }
        self.summaries.extend(summaries);
        self.write_file()
    }

    /// Passes the records of the segments whose files have changed to `visit`. A segment that cannot be read
    /// keeps its summary.
    pub(crate) fn scan_changed_segments(&mut self, mut visit: impl FnMut(Location, &[u8])) {
        for (&number, previous) in &mut self.summaries {
            let path = self.reader.files.get_path(number);
            let version = FileVersion::read_metadata(&path);
            if version.is_none() || version == previous.version {
                continue;
            }
            let mut summary = ScanSummary::start_scan(&path);
            let result = self.reader.files.open_file(number).and_then(|file| {
                scan_segment_with_timeout(&file, &path, |extent, record| {
                    let location = Location::from_extent(number, extent);
                    summary.add_record(location);
                    visit(location, record);
                    Ok(())
                })
            });
            if result.is_ok() {
                *previous = summary;
            }
        }
    }

    pub(crate) fn is_modified(&self) -> bool {
        self.stored_summaries.as_ref() != Some(&self.summaries)
    }

    /// Stores the summaries. The records that they cover are not scanned again.
    pub(crate) fn write_file(self) -> Result<()> {
        match self.is_modified() {
            true => write_checksummed(&self.path, FORMAT_VERSION, &self.summaries),
            false => Ok(()),
        }
    }
}
