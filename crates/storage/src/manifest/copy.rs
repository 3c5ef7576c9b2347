//! One copy of the manifest: a segment file with one record per commit.

use std::io::ErrorKind;

use borsh::BorshDeserialize;

use super::state::Edit;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::discard_cached_pages;
use crate::segment::{SegmentScan, SegmentWriter, scan_segment};

/// The version of the data directory as a whole. Each commit begins with it and [`OLDEST_RELEASE`].
const STORAGE_VERSION: u32 = 1;
/// The oldest release that opens [`STORAGE_VERSION`].
const OLDEST_RELEASE: &str = "0.6.0";

/// A sequence number, and edits that take effect together.
pub(super) type Commit = (u64, Vec<Edit>);

pub(super) fn encode_commit(sequence: u64, edits: &[Edit]) -> Vec<u8> {
    vatrena_types::encode(&(STORAGE_VERSION, OLDEST_RELEASE, sequence, edits))
}

fn decode_commit(path: &DiskPath, mut record: &[u8]) -> Result<Commit> {
    let (version, oldest_release) =
        <(u32, String)>::deserialize(&mut record).with_path("decode", path)?;
    if version != STORAGE_VERSION {
        return Err(StorageError::NewerStorage {
            path: path.to_path_buf(),
            version,
            oldest_release,
        });
    }
    borsh::from_slice(record).with_path("decode", path)
}

#[derive(Debug)]
pub(super) struct ManifestCopy {
    path: DiskPath,
    /// `None` if the file is absent. While it is open, no replacement gets its inode.
    contents: Option<(Box<dyn DiskFile>, SegmentScan)>,
    /// Whether commits before the last intact one may be missing.
    has_damage: bool,
    pub last_sequence: u64,
}

impl ManifestCopy {
    pub fn new(path: DiskPath) -> Self {
        Self {
            path,
            contents: None,
            has_damage: false,
            last_sequence: 0,
        }
    }

    /// Makes the next [`Self::read_new_commits`] read the whole file.
    pub fn reset_position(&mut self) {
        *self = Self::new(self.path.clone());
    }

    pub fn get_scan(&self) -> Option<&SegmentScan> {
        self.contents.as_ref().map(|(_, scan)| scan)
    }

    /// Returns whether the file has every commit up to `last_sequence`, and can take another.
    pub fn is_intact(&self) -> bool {
        self.last_sequence > 0 && !self.has_damage
    }

    /// Returns the commits that were appended since the last call, or all of them if the file was replaced.
    pub fn read_new_commits(&mut self) -> Result<Vec<Commit>> {
        let path = &self.path.clone();
        let file = match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.reset_position();
                return Ok(Vec::new());
            }
            result => result.with_path("open", path)?,
        };
        let metadata = file.read_metadata().with_path("inspect", path)?;
        let is_same_file = self.contents.as_ref().is_some_and(|(previous, scan)| {
            scan.end_offset <= metadata.size_bytes
                && previous
                    .read_metadata()
                    .is_ok_and(|previous| previous.inode == metadata.inode)
        });
        if !is_same_file {
            self.reset_position();
        } else if self
            .get_scan()
            .is_some_and(|scan| [scan.end_offset, scan.file_bytes] == [metadata.size_bytes; 2])
        {
            return Ok(Vec::new());
        }
        let mut commits = Vec::new();
        let start_offset = self.get_scan().map_or(0, |scan| scan.end_offset);
        let scan = scan_segment(&*file, path, start_offset, None, |_, record| {
            decode_commit(path, record).map(|commit| commits.push(commit))
        })?;
        self.has_damage |= !scan.damaged.is_empty() || !scan.can_append();
        self.last_sequence = commits.last().map_or(self.last_sequence, |commit| commit.0);
        self.contents = Some((file, scan));
        Ok(commits)
    }

    /// Makes what a killed writer has left durable, and has the file read again from the device.
    pub fn sync_file(&mut self) -> Result<()> {
        if let Some((file, _)) = &self.contents {
            discard_cached_pages(&**file, &self.path)?;
        }
        self.reset_position();
        Ok(())
    }

    /// Durably replaces any torn tail of an intact copy with `record`.
    pub fn append_record(&self, record: &[u8]) -> Result<()> {
        let scan = self.get_scan().expect("an intact copy exists");
        let mut writer =
            SegmentWriter::reopen_file(&self.path, scan)?.expect("an intact copy takes records");
        writer.append_record(&[record])?;
        writer.sync_file()
    }

    pub fn replace_records(&self, records: &[Vec<u8>]) -> Result<()> {
        SegmentWriter::create_file(&self.path, records).map(drop)
    }
}
