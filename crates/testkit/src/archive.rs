//! Archives as release 0.5.0 wrote them.

use std::path::Path;

use crc_fast::CrcAlgorithm;
use vatrena_storage::disk::DiskPath;
use vatrena_storage::{SEGMENT_DIRECTORY, create_directory, sync_directory, write_atomically};

use crate::MemoryDisk;

/// Returns the segment files of the store in `directory` but the last, without links.
pub fn list_closed_segments(directory: impl Into<DiskPath>) -> Vec<DiskPath> {
    let directory = directory.into().join(SEGMENT_DIRECTORY);
    let mut paths = directory.list_directory().unwrap();
    paths.retain(|path| {
        path.extension() == Some("segment".as_ref()) && path.get_disk().read_link(path).is_err()
    });
    paths.pop();
    paths
}

/// Replaces the segment at `path` with a link to a copy in `archive_directory`, and returns that copy.
pub fn archive_segment(path: &Path, archive_directory: &Path) -> DiskPath {
    move_segment(&path.into(), archive_directory, |target| {
        std::os::unix::fs::symlink(target, path)
    })
}

impl MemoryDisk {
    /// Like [`archive_segment`], on this disk.
    pub fn archive_segment(&self, path: &Path, archive_directory: &Path) -> DiskPath {
        move_segment(&self.get_path(path), archive_directory, |target| {
            self.create_link(path, target)
        })
    }
}

fn move_segment(
    path: &DiskPath,
    archive_directory: &Path,
    create_link: impl FnOnce(&Path) -> std::io::Result<()>,
) -> DiskPath {
    let contents = path.read_file(u64::MAX).unwrap();
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &contents);
    let number = path.file_stem().unwrap().display();
    let directory = path.replace_path(archive_directory);
    let target = directory.join(format!("{number}-{checksum:016x}.segment"));
    create_directory(directory).unwrap();
    write_atomically(&target, &contents).unwrap();
    write_atomically(target.with_extension("marker"), &[]).unwrap();
    path.remove_file().unwrap();
    create_link(&target).unwrap();
    sync_directory(path.get_parent()).unwrap();
    target
}
