//! The file system as the stores see it.
//!
//! Every store opens a [`DiskPath`], which is a path on a [`Disk`]. A plain path converts to one on the
//! [`SystemDisk`]. A simulation supplies a disk that loses, tears and corrupts writes.

mod bad_sectors;
mod path;
mod pins;
mod system;

use std::ffi::OsString;
use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub(crate) use self::bad_sectors::write_over_bad_sectors;
pub use self::path::DiskPath;
pub use self::pins::PinnedDirectories;
pub use self::system::SystemDisk;

/// How [`Disk::open_file`] opens a file. Every mode allows reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, read-only.
    Read,
    /// Like `Read`, bypassing the page cache. Offsets, lengths and buffers must be aligned to 4,096 bytes.
    ReadDirect,
    /// An existing file, writable.
    Write,
    /// Like `Write`, bypassing the page cache, with the alignment of `ReadDirect`.
    WriteDirect,
    /// Like `Write`, but an absent file is created.
    WriteOrCreate,
    /// Like `WriteOrCreate`, but an existing file is truncated.
    Truncate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    Shared,
    Exclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileMetadata {
    pub size_bytes: u64,
    /// Differs between two files that exist, or are open, at the same time.
    pub inode: u64,
    pub is_directory: bool,
    /// The file is open, but has no name any more.
    pub is_deleted: bool,
}

/// A file system with POSIX semantics and error kinds. A read of a bad sector fails with `EIO`.
///
/// A file's content is durable after [`DiskFile::sync_data`], and its name after [`Disk::sync_directory`].
pub trait Disk: Debug + Send + Sync {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>>;

    /// Follows symbolic links.
    fn read_metadata(&self, path: &Path) -> io::Result<FileMetadata>;

    /// Returns the names in the directory, in any order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>>;

    /// Creates one directory, whose parent must exist.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Makes the creations, renames and removals in the directory durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Atomically replaces `destination`, which is in the same directory as `source`.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;

    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Locks the directory until the result is dropped. A conflict is [`ErrorKind::WouldBlock`].
    fn lock_directory(
        &self,
        path: &Path,
        mode: LockMode,
    ) -> io::Result<Box<dyn Debug + Send + Sync>>;

    /// Returns the bytes that the file system of the directory has free for an ordinary user.
    fn measure_free_bytes(&self, path: &Path) -> io::Result<u64>;

    /// Returns the target of a symbolic link. Any other file is [`ErrorKind::InvalidInput`].
    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        self.read_metadata(path)
            .and(Err(ErrorKind::InvalidInput.into()))
    }

    /// Returns a number for a record marker, an identity or a temporary name. A simulation seeds it.
    fn generate_random(&self) -> u64;

    /// If this is false, the stores do their background work in the calls that cause it, and never sleep.
    fn allows_threads(&self) -> bool;
}

/// An open file. It stays usable after it is renamed or removed.
pub trait DiskFile: Debug + Send + Sync {
    /// Returns the number of bytes read, which is 0 at the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes the concatenation of `parts`. The bytes between the end of the file and `offset` read as zeros.
    fn write_parts_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()>;

    /// Makes the content and the size durable.
    fn sync_data(&self) -> io::Result<()>;

    fn set_size(&self, size_bytes: u64) -> io::Result<()>;

    fn read_metadata(&self) -> io::Result<FileMetadata>;

    /// Drops the file's clean pages from the cache, so that the next read shows what the device has.
    fn evict_pages(&self) {}

    /// Frees the blocks of `range`, which then reads as zeros, if the file system can.
    fn discard_range(&self, _range: std::ops::Range<u64>) {}

    /// Fills `buffer`, or fails with [`ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.read_at(buffer, offset) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(read_bytes) => {
                    buffer = &mut buffer[read_bytes..];
                    offset += read_bytes as u64;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_parts_at(&[bytes], offset)
    }
}
