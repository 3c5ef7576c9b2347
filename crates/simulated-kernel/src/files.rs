//! The system calls on files and directories, which go to the disk of the caller's host.

use std::{
    collections::VecDeque,
    ffi::OsString,
    fmt::Debug,
    io,
    ops::RangeInclusive,
    os::unix::ffi::OsStrExt as _,
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::io::Errno;
use vatrena_storage::disk::{Disk as _, DiskFile, FileMetadata, LockMode, OpenMode};
use vatrena_testkit::MemoryDisk;

use crate::{
    Kernel, ProcessId,
    descriptors::Kind,
    scheduler::{Continuation, Outcome},
    trap::{Address, Call},
};

/// Has one mount point of the host's disk per process.
const MOUNT_DIRECTORY: &str = "/simulated";
/// The host's disk is mounted here too. No other path exists.
const TEMPORARY_DIRECTORY: &str = "/tmp";
const BLOCK_BYTES: u64 = 4_096;
/// The time of an operation on the page cache.
const WRITE_DELAYS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_micros(50);

pub(crate) struct OpenFile {
    /// On the host's disk, at the time of opening.
    path: PathBuf,
    inode: u64,
    /// `None` for a directory.
    content: Option<Box<dyn DiskFile>>,
    offset: u64,
    unread_names: Option<VecDeque<OsString>>,
    lock: Option<Box<dyn Debug + Send + Sync>>,
}

pub(crate) fn get_mount_point(process: ProcessId) -> PathBuf {
    Path::new(MOUNT_DIRECTORY).join(process.0.to_string())
}

/// Converts a call that takes plain paths to its equivalent with directory descriptors.
fn normalize_call(call: Call) -> Call {
    const CURRENT: u64 = libc::AT_FDCWD as u64;
    let [path, second, third, ..] = call.arguments;
    let (number, third, fourth) = match call.number {
        libc::SYS_open => (libc::SYS_openat, second, third),
        libc::SYS_mkdir => (libc::SYS_mkdirat, second, 0),
        libc::SYS_rename => (libc::SYS_renameat, CURRENT, second),
        libc::SYS_unlink => (libc::SYS_unlinkat, 0, 0),
        libc::SYS_rmdir => (libc::SYS_unlinkat, libc::AT_REMOVEDIR as u64, 0),
        libc::SYS_stat | libc::SYS_lstat => (libc::SYS_newfstatat, second, 0),
        libc::SYS_statfs => (libc::SYS_statfs, second, 0),
        libc::SYS_readlink => (libc::SYS_readlinkat, second, third),
        _ => return call,
    };
    Call {
        number,
        arguments: [CURRENT, path, third, fourth, 0, 0],
    }
}

fn is_sync(call: Call) -> bool {
    matches!(call.number, libc::SYS_fsync | libc::SYS_fdatasync)
}

impl Kernel {
    /// Other threads run, and the host may crash, before the mutation takes effect.
    pub(crate) fn begin_disk_mutation(&mut self, call: Call) -> Outcome {
        let call = normalize_call(call);
        let path = match call.number {
            libc::SYS_mkdirat
            | libc::SYS_renameat
            | libc::SYS_renameat2
            | libc::SYS_unlinkat
            | libc::SYS_linkat => self.resolve_path(call, 0),
            _ => self
                .find_file(call.get_integer(0))
                .map(|file| file.path.clone()),
        };
        if let Ok(path) = path {
            self.check_crash_trigger(&path);
        }
        Outcome::Suspend(
            Continuation::AccessDisk(call),
            Some(self.draw_disk_deadline(call)),
        )
    }

    /// A sync takes effect between two such delays, so it omits some writes that were made during it.
    fn draw_disk_deadline(&mut self, call: Call) -> Duration {
        let delays = if is_sync(call) {
            self.get_current_host().sync_delays.clone()
        } else {
            WRITE_DELAYS
        };
        self.now + self.draw_duration(delays) / 2
    }

    pub(crate) fn access_disk(&mut self, call: Call) -> io::Result<Outcome> {
        let (call, disk) = (normalize_call(call), self.get_current_host().disk.clone());
        let value = match call.number {
            libc::SYS_openat => {
                let file = OpenFile::open(&disk, self.resolve_path(call, 0)?, call.get_integer(2))?;
                self.open_object(Kind::File(Box::new(file)))
            }
            libc::SYS_renameat | libc::SYS_renameat2 => {
                let destination = self.resolve_path(call, 2)?;
                let may_replace = call.number == libc::SYS_renameat || call.get_integer(4) == 0;
                if !may_replace && disk.read_metadata(&destination).is_ok() {
                    return Err(Errno::EXIST.into());
                }
                disk.rename_file(&self.resolve_path(call, 0)?, &destination)?;
                0
            }
            // The disk has one name per file. Programs link only a synced file that they do not write again.
            libc::SYS_linkat => {
                let (source, destination) =
                    (self.resolve_path(call, 0)?, self.resolve_path(call, 2)?);
                if disk.read_metadata(&destination).is_ok() {
                    return Err(Errno::EXIST.into());
                }
                let copy = disk.get_path(source.with_added_extension("link"));
                let file = copy.open_file(OpenMode::Truncate)?;
                file.write_all_at(&disk.get_path(source).read_file(u64::MAX)?, 0)?;
                file.sync_data()?;
                copy.rename_file(&destination)?;
                0
            }
            libc::SYS_newfstatat if call.get_address(1).get_path().as_os_str().is_empty() => {
                write_status(
                    call.get_address(2),
                    self.find_file(call.get_integer(0))?.read_metadata(&disk)?,
                    None,
                );
                0
            }
            libc::SYS_mkdirat
            | libc::SYS_unlinkat
            | libc::SYS_newfstatat
            | libc::SYS_statfs
            | libc::SYS_readlinkat => operate_path(&disk, &self.resolve_path(call, 0)?, call)?,
            _ => self
                .find_file(call.get_integer(0))?
                .operate_file(&disk, call)?,
        };
        if is_sync(call) {
            return Ok(Outcome::Suspend(
                Continuation::Return(value),
                Some(self.draw_disk_deadline(call)),
            ));
        }
        Ok(self.return_or_preempt(value))
    }

    fn find_file(&mut self, descriptor: i32) -> io::Result<&mut OpenFile> {
        match self.descriptors.find_kind(descriptor)? {
            Kind::File(file) => Ok(file),
            _ => Err(Errno::INVAL.into()),
        }
    }

    /// Converts the directory descriptor in argument `index`, and the path after it, to a path on the disk.
    fn resolve_path(&mut self, call: Call, index: usize) -> io::Result<PathBuf> {
        let (descriptor, path) = (
            call.get_integer(index),
            call.get_address(index + 1).get_path(),
        );
        if path.is_relative() && descriptor != libc::AT_FDCWD {
            return Ok(self.find_file(descriptor)?.path.join(path));
        }
        if let Ok(name) = path.strip_prefix(TEMPORARY_DIRECTORY) {
            return Ok(Path::new("/").join(name));
        }
        let path = path
            .strip_prefix(MOUNT_DIRECTORY)
            .map_err(|_| Errno::NOENT)?;
        Ok(Path::new("/").iter().chain(path.iter().skip(1)).collect())
    }
}

fn operate_path(disk: &MemoryDisk, path: &Path, call: Call) -> io::Result<u64> {
    match call.number {
        libc::SYS_mkdirat => disk.create_directory(path)?,
        libc::SYS_unlinkat if call.get_integer(2) != libc::AT_REMOVEDIR => {
            disk.remove_file(path)?
        }
        libc::SYS_unlinkat if disk.list_directory(path)?.is_empty() => disk.remove_tree(path)?,
        libc::SYS_unlinkat => return Err(Errno::NOTEMPTY.into()),
        libc::SYS_newfstatat => {
            let metadata = disk.read_metadata(path)?;
            let allocated_bytes = match metadata.is_directory {
                true => 0,
                false => disk.measure_allocated_bytes(path),
            };
            write_status(call.get_address(2), metadata, Some(allocated_bytes));
        }
        libc::SYS_statfs => {
            let free_block_count = disk.measure_free_bytes(path)? / BLOCK_BYTES;
            call.get_address(2)
                .write_fields(|volume: &mut libc::statfs| {
                    (volume.f_bsize, volume.f_frsize) = (BLOCK_BYTES as i64, BLOCK_BYTES as i64);
                    (volume.f_bfree, volume.f_bavail) = (free_block_count, free_block_count);
                    volume.f_blocks = disk.get_capacity_bytes() / BLOCK_BYTES;
                });
        }
        libc::SYS_readlinkat => {
            let target = disk.read_link(path)?;
            let mut buffer = call.get_address(2).get_buffer(call.arguments[3] as usize);
            return Ok(io::Write::write(&mut buffer, target.as_os_str().as_bytes())? as u64);
        }
        number => unreachable!("system call {number} takes no path"),
    }
    Ok(0)
}

/// Without `allocated_bytes`, the file's holes count as allocated. A disk budget measures files by path.
fn write_status(address: Address, metadata: FileMetadata, allocated_bytes: Option<u64>) {
    let allocated_bytes = allocated_bytes.unwrap_or(metadata.size_bytes);
    address.write_fields(|status: &mut libc::stat| {
        status.st_ino = metadata.inode;
        status.st_mode = if metadata.is_directory {
            libc::S_IFDIR | 0o700
        } else {
            libc::S_IFREG | 0o600
        };
        status.st_nlink = (!metadata.is_deleted).into();
        status.st_size = metadata.size_bytes as i64;
        status.st_blocks = allocated_bytes.div_ceil(512) as i64;
        status.st_blksize = BLOCK_BYTES as i64;
    });
}

impl OpenFile {
    fn open(disk: &MemoryDisk, path: PathBuf, flags: i32) -> io::Result<Self> {
        let has_flag = |flag| flags & flag != 0;
        let mode = match flags & libc::O_ACCMODE {
            libc::O_RDONLY => OpenMode::Read,
            _ if has_flag(libc::O_TRUNC) => OpenMode::Truncate,
            _ if has_flag(libc::O_CREAT) => OpenMode::WriteOrCreate,
            _ => OpenMode::Write,
        };
        let content = match disk.read_metadata(&path) {
            Ok(_) if has_flag(libc::O_EXCL) => return Err(Errno::EXIST.into()),
            Ok(metadata) if metadata.is_directory && mode == OpenMode::Read => None,
            Ok(metadata) if !metadata.is_directory && has_flag(libc::O_DIRECTORY) => {
                return Err(Errno::NOTDIR.into());
            }
            _ => Some(disk.open_file(&path, mode)?),
        };
        let inode = disk.read_metadata(&path)?.inode;
        Ok(Self {
            path,
            inode,
            content,
            offset: 0,
            unread_names: None,
            lock: None,
        })
    }

    fn get_content(&self) -> io::Result<&dyn DiskFile> {
        Ok(self.content.as_deref().ok_or(Errno::ISDIR)?)
    }

    fn read_metadata(&self, disk: &MemoryDisk) -> io::Result<FileMetadata> {
        if let Some(content) = &self.content {
            return content.read_metadata();
        }
        let is_named = disk
            .read_metadata(&self.path)
            .is_ok_and(|named| named.inode == self.inode);
        Ok(FileMetadata {
            size_bytes: 0,
            inode: self.inode,
            is_directory: true,
            is_deleted: !is_named,
        })
    }

    fn operate_file(&mut self, disk: &MemoryDisk, call: Call) -> io::Result<u64> {
        match call.number {
            libc::SYS_pread64 => return self.read_buffers(call, call.arguments[3]),
            libc::SYS_pwrite64 | libc::SYS_pwritev => {
                return self.write_buffers(call, call.arguments[3]);
            }
            libc::SYS_read | libc::SYS_readv => {
                return self
                    .read_buffers(call, self.offset)
                    .inspect(|count| self.offset += count);
            }
            libc::SYS_write | libc::SYS_writev => {
                return self
                    .write_buffers(call, self.offset)
                    .inspect(|count| self.offset += count);
            }
            libc::SYS_getdents64 => return self.read_entries(disk, call),
            libc::SYS_lseek => {
                let origin = match call.get_integer(2) {
                    libc::SEEK_SET => 0,
                    libc::SEEK_CUR => self.offset,
                    _ => self.read_metadata(disk)?.size_bytes,
                };
                (self.offset, self.unread_names) = (origin.wrapping_add(call.arguments[1]), None);
                return Ok(self.offset);
            }
            libc::SYS_ftruncate => self.get_content()?.set_size(call.arguments[1])?,
            libc::SYS_fstat => write_status(call.get_address(1), self.read_metadata(disk)?, None),
            libc::SYS_flock => {
                self.lock = match call.get_integer(1) & !libc::LOCK_NB {
                    libc::LOCK_SH => Some(disk.lock_directory(&self.path, LockMode::Shared)?),
                    libc::LOCK_EX => Some(disk.lock_directory(&self.path, LockMode::Exclusive)?),
                    _ => None,
                }
            }
            libc::SYS_fsync | libc::SYS_fdatasync => match &self.content {
                Some(content) => content.sync_data()?,
                None => disk.sync_directory(&self.path)?,
            },
            number => unreachable!("system call {number} takes no open file"),
        }
        Ok(0)
    }

    /// Fills only the first buffer, as a short read may.
    fn read_buffers(&self, call: Call, offset: u64) -> io::Result<u64> {
        let (address, length) = call.list_buffers()[0];
        Ok(self
            .get_content()?
            .read_at(address.get_buffer(length), offset)? as u64)
    }

    fn write_buffers(&self, call: Call, offset: u64) -> io::Result<u64> {
        let bytes = call.gather_bytes();
        self.get_content()?.write_all_at(&bytes, offset)?;
        Ok(bytes.len() as u64)
    }

    /// Returns one `linux_dirent64` per call.
    fn read_entries(&mut self, disk: &MemoryDisk, call: Call) -> io::Result<u64> {
        let names = match &mut self.unread_names {
            Some(names) => names,
            empty => empty.insert(disk.list_directory(&self.path)?.into()),
        };
        let Some(name) = names.pop_front() else {
            return Ok(0);
        };
        let name_offset = std::mem::offset_of!(libc::dirent64, d_name);
        let size_bytes = (name_offset + name.len() + 1).next_multiple_of(8);
        let metadata = disk.read_metadata(&self.path.join(&name));
        call.get_address(1)
            .write_fields(|entry: &mut libc::dirent64| {
                entry.d_ino = metadata.map_or(u64::MAX, |metadata| metadata.inode);
                entry.d_reclen = size_bytes as u16;
            });
        call.get_address(1).get_buffer(size_bytes)[name_offset..][..name.len()]
            .copy_from_slice(name.as_bytes());
        Ok(size_bytes as u64)
    }
}
