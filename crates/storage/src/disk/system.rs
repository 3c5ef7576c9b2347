//! The operating system's file system.

use std::ffi::OsString;
use std::fmt::Debug;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, AtFlags, CWD, Dir, FallocateFlags, FileType, Mode, OFlags, Stat};
use rustix::io::retry_on_intr;

use super::path::get_parent;
use super::pins::{PinnedTree, find_pinned_tree};
use super::{Disk, DiskFile, FileMetadata, LockMode, OpenMode};

/// The real disk. Below [`PinnedDirectories`](super::PinnedDirectories), every call is relative to the
/// descriptor of a pinned directory, so none reaches a volume that was mounted later.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemDisk;

/// Passes a directory, and `path` relative to it, to `call`.
fn call_in_parent<T>(
    path: &Path,
    call: impl Fn(BorrowedFd<'_>, &Path) -> rustix::io::Result<T>,
) -> io::Result<T> {
    let parent = get_parent(path);
    let Some((tree, name)) = find_pinned_tree(parent).zip(path.file_name()) else {
        return Ok(retry_on_intr(|| call(CWD, path))?);
    };
    let directory = tree.verify_directory(parent)?;
    Ok(retry_on_intr(|| call(directory.as_fd(), name.as_ref()))?)
}

fn open_path(path: &Path, flags: OFlags) -> io::Result<File> {
    call_in_parent(path, |directory, name| {
        rustix::fs::openat(directory, name, flags | OFlags::CLOEXEC, Mode::from(0o666))
    })
    .map(File::from)
}

fn open_directory(path: &Path) -> io::Result<File> {
    let result = open_path(path, OFlags::RDONLY | OFlags::DIRECTORY);
    if let Some(tree) = find_pinned_tree(path) {
        tree.verify_directory(path)?;
    }
    result
}

impl Disk for SystemDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::ReadDirect => OFlags::RDONLY | OFlags::DIRECT,
            OpenMode::Write => OFlags::RDWR,
            OpenMode::WriteDirect => OFlags::RDWR | OFlags::DIRECT,
            OpenMode::WriteOrCreate => OFlags::RDWR | OFlags::CREATE,
            OpenMode::Truncate => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
        };
        let directory = get_parent(path);
        Ok(Box::new(SystemFile {
            file: open_path(path, flags)?,
            pinned_directory: find_pinned_tree(directory).map(|tree| (tree, directory.to_owned())),
        }))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        call_in_parent(path, |directory, name| {
            rustix::fs::statat(directory, name, AtFlags::empty()).map(convert_metadata)
        })
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in Dir::new(open_directory(path)?)? {
            names.push(OsString::from_vec(entry?.file_name().to_bytes().to_vec()));
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let tree = find_pinned_tree(path);
        if let Some(tree) = &tree {
            tree.unpin_if_deleted(path)?;
        }
        call_in_parent(path, |directory, name| {
            rustix::fs::mkdirat(directory, name, Mode::from(0o777))
        })?;
        tree.map_or(Ok(()), |tree| tree.verify_directory(path).map(drop))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        open_directory(path)?.sync_all()
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        assert_eq!(get_parent(source), get_parent(destination));
        let new_name = destination.file_name().ok_or(ErrorKind::InvalidInput)?;
        call_in_parent(source, |directory, name| {
            rustix::fs::renameat(directory, name, directory, name.with_file_name(new_name))
        })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        call_in_parent(path, |directory, name| {
            rustix::fs::unlinkat(directory, name, AtFlags::empty())
        })
    }

    fn lock_directory(
        &self,
        path: &Path,
        mode: LockMode,
    ) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let directory = open_directory(path)?;
        match mode {
            LockMode::Shared => directory.try_lock_shared()?,
            LockMode::Exclusive => directory.try_lock()?,
        }
        Ok(Box::new(SystemLock(directory)))
    }

    fn measure_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let volume = rustix::fs::statvfs(path)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        let target = call_in_parent(path, |directory, name| {
            rustix::fs::readlinkat(directory, name, Vec::new())
        })?;
        Ok(OsString::from_vec(target.into_bytes()).into())
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn allows_threads(&self) -> bool {
        true
    }
}

fn convert_metadata(status: Stat) -> FileMetadata {
    FileMetadata {
        size_bytes: status.st_size as u64,
        inode: status.st_ino,
        is_directory: FileType::from_raw_mode(status.st_mode).is_dir(),
        is_deleted: status.st_nlink == 0,
    }
}

#[derive(Debug)]
struct SystemLock(File);

impl Drop for SystemLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process shares the descriptor between fork and exec.
        let _ = self.0.unlock();
    }
}

#[derive(Debug)]
struct SystemFile {
    file: File,
    pinned_directory: Option<(Arc<PinnedTree>, PathBuf)>,
}

impl DiskFile for SystemFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_parts_at(&self, parts: &[&[u8]], mut offset: u64) -> io::Result<()> {
        let parts = parts.iter().filter(|part| !part.is_empty());
        let mut slices = Vec::from_iter(parts.map(|part| IoSlice::new(part)));
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            let written_bytes = retry_on_intr(|| rustix::io::pwritev(&self.file, slices, offset))?;
            if written_bytes == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += written_bytes as u64;
            IoSlice::advance_slices(&mut slices, written_bytes);
        }
        Ok(())
    }

    /// Also fails if a restart would not find the file, so nothing is confirmed from a hidden directory.
    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()?;
        match &self.pinned_directory {
            Some((tree, directory)) => tree.check_directory(directory),
            None => Ok(()),
        }
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes)
    }

    fn read_metadata(&self) -> io::Result<FileMetadata> {
        Ok(convert_metadata(rustix::fs::fstat(&self.file)?))
    }

    fn discard_range(&self, range: std::ops::Range<u64>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        _ = rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start);
    }

    fn evict_pages(&self) {
        _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
    }
}
