//! The reports, receipts and state files of a client, which keep their old content unless the new one is complete.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Seek, Write};
use std::os::fd::{AsFd, FromRawFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{Access, OFlags, XattrFlags, fcntl_getfl};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

/// The mode of a new file without payment data, before the umask.
const DEFAULT_MODE: u32 = 0o666;
const OWNER_MODE: u32 = 0o600;
/// The limit of Linux on the symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// The limit of Linux on the value of an extended attribute.
const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;

/// The open files that one write needs. Opening them changes nothing, so it also serves as the check.
enum Destination {
    /// A device, a pipe or the file of an inherited descriptor.
    Stream(File),
    /// A temporary file beside `target`, with the same access, that is renamed to it.
    Replacement {
        file: NamedTempFile,
        target: PathBuf,
    },
    /// A file that cannot be replaced, or only with other access, and that is overwritten from `spool`.
    InPlace { spool: File, target: PathBuf },
}

impl Destination {
    /// A file that does not exist yet gets `new_mode`.
    fn open_path(path: &Path, new_mode: u32) -> io::Result<Self> {
        let metadata = read_optional_metadata(path)?;
        if let Some(metadata) = &metadata {
            if metadata.is_file()
                && let Some(file) = open_inherited_file(path, metadata)?
            {
                return Ok(Self::Stream(file));
            }
            let file = File::options().write(true).open(path)?;
            if !metadata.is_file() {
                return Ok(Self::Stream(file));
            }
        }
        let target = follow_links(path)?;
        if target.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(ErrorKind::IsADirectory.into());
        }
        match (
            create_replacement(&target, metadata.as_ref(), new_mode),
            metadata,
        ) {
            (Ok(file), _) => Ok(Self::Replacement { file, target }),
            (Err(_), Some(_)) => tempfile::tempfile().map(|spool| Self::InPlace { spool, target }),
            (Err(error), None) => Err(error),
        }
    }

    fn get_file(&mut self) -> &mut File {
        match self {
            Self::Stream(file) | Self::InPlace { spool: file, .. } => file,
            Self::Replacement { file, .. } => file.as_file_mut(),
        }
    }

    fn commit_content(self) -> io::Result<()> {
        match self {
            Self::Stream(_) => Ok(()),
            Self::InPlace { spool, target } => overwrite_file(&spool, &target),
            Self::Replacement { file, target } => {
                file.as_file().sync_all()?;
                let file = match file.persist(&target) {
                    Ok(file) => file,
                    // A mount point cannot be renamed over.
                    Err(failure) if target.exists() => {
                        return overwrite_file(failure.file.as_file(), &target);
                    }
                    Err(failure) => return Err(failure.error),
                };
                match File::open(target.with_file_name("")) {
                    Ok(directory) => directory.sync_all(),
                    // A directory may be writable without being readable.
                    Err(_) => Ok(rustix::fs::syncfs(file)?),
                }
            }
        }
    }
}

/// Fails if [`replace_file`] could not write `path`.
pub fn check_writable(path: &Path) -> Result<()> {
    let result = match fs::metadata(path) {
        // Closing a pipe would end its reader's input.
        Ok(metadata) if metadata.file_type().is_fifo() => {
            rustix::fs::access(path, Access::WRITE_OK).map_err(io::Error::from)
        }
        _ => Destination::open_path(path, OWNER_MODE).map(drop),
    };
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Durably replaces the content of the user's file at `path` with what `write_content` writes.
///
/// A symbolic link is followed, and the file keeps its owner, group, mode and ACL. The replacement is
/// atomic unless that access, or the directory, rules out a rename. A new file is private, since it has payment data.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> Result<()>,
) -> Result<()> {
    let write_file = || -> Result<()> {
        let mut destination = Destination::open_path(path, OWNER_MODE)?;
        write_content(destination.get_file())?;
        Ok(destination.commit_content()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// The complete new content of a user's file, which has not replaced the old one yet. Dropping it discards that.
pub struct StagedFile {
    path: PathBuf,
    content: StagedContent,
}

enum StagedContent {
    /// A replacement that is closed, so that any number of them fit the limit on descriptors.
    Closed {
        file: TempPath,
        target: PathBuf,
    },
    Open(Destination),
}

impl StagedFile {
    /// Like [`replace_file`], but only a stream gets the content before [`Self::commit_content`].
    pub fn write_content(
        path: &Path,
        write_content: impl FnOnce(&mut File) -> Result<()>,
    ) -> Result<Self> {
        let write_file = || -> Result<StagedContent> {
            let mut destination = Destination::open_path(path, OWNER_MODE)?;
            write_content(destination.get_file())?;
            Ok(match destination {
                Destination::Replacement { file, target } => {
                    file.as_file().sync_all()?;
                    let file = file.into_temp_path();
                    StagedContent::Closed { file, target }
                }
                destination => StagedContent::Open(destination),
            })
        };
        Ok(Self {
            content: write_file().with_context(|| format!("cannot write {}", path.display()))?,
            path: path.to_owned(),
        })
    }

    /// Deletes the old file, if a rename will replace it.
    pub fn delete_old_file(&self) {
        if let StagedContent::Closed { target, .. } = &self.content {
            // It may not exist, or be a mount point.
            _ = fs::remove_file(target);
        }
    }

    pub fn commit_content(self) -> Result<()> {
        let commit_content = || match self.content {
            StagedContent::Open(destination) => destination.commit_content(),
            StagedContent::Closed { file, target } => {
                let file = NamedTempFile::from_parts(File::open(&file)?, file);
                Destination::Replacement { file, target }.commit_content()
            }
        };
        commit_content().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Atomically and durably replaces a file of the program's own, which other commands may be reading. The
/// file keeps its access if this user can set that.
pub fn write_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> io::Result<()> {
        let mut destination = match Destination::open_path(path, DEFAULT_MODE) {
            Ok(Destination::InPlace { .. }) | Err(_) if path.is_file() => {
                let target = follow_links(path)?;
                let file = create_replacement(&target, None, DEFAULT_MODE)?;
                Destination::Replacement { file, target }
            }
            result => result?,
        };
        destination.get_file().write_all(content)?;
        destination.commit_content()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

fn read_optional_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the absolute path of the file that `path` names, which need not exist.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = path.with_file_name("").join(fs::read_link(&path)?);
    }
    Err(Errno::LOOP.into())
}

/// Creates a temporary file beside `target`, with the access of the file there, which has `metadata`.
fn create_replacement(
    target: &Path,
    metadata: Option<&Metadata>,
    new_mode: u32,
) -> io::Result<NamedTempFile> {
    let mode = metadata.map_or(new_mode, |_| OWNER_MODE);
    let file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(target.with_file_name(""))?;
    if let Some(metadata) = metadata {
        fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
        copy_acl(target, file.as_file())?;
        file.as_file().set_permissions(metadata.permissions())?;
    }
    Ok(file)
}

fn copy_acl(source: &Path, file: &File) -> rustix::io::Result<()> {
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match rustix::fs::getxattr(source, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => {
            rustix::fs::fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty())
        }
        // The new file may have inherited the directory's default ACL.
        Err(Errno::NODATA) => match rustix::fs::fremovexattr(file, ACL_ATTRIBUTE) {
            Err(Errno::NODATA) => Ok(()),
            result => result,
        },
        Err(Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error),
    }
}

fn overwrite_file(mut source: &File, target: &Path) -> io::Result<()> {
    source.rewind()?;
    let mut file = File::options().write(true).truncate(true).open(target)?;
    io::copy(&mut source, &mut file)?;
    file.sync_all()
}

/// Opens the regular file at `path`, which has `metadata`, if the caller has passed it as a descriptor.
fn open_inherited_file(path: &Path, metadata: &Metadata) -> io::Result<Option<File>> {
    // A duplicate shares the offset, so the command's other output does not overwrite the content.
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let file = File::from(descriptor.try_clone_to_owned()?);
        if is_same_file(&file, metadata)? {
            io::stdout().flush()?;
            return Ok(Some(file));
        }
    }
    let Some(descriptor) = find_descriptor(path)? else {
        return Ok(None);
    };
    // `path` may name a descriptor of another process, which this one has not inherited.
    if let Some(file) = duplicate_descriptor(descriptor)
        && is_same_file(&file, metadata)?
        && fcntl_getfl(&file)?.intersects(OFlags::WRONLY | OFlags::RDWR)
    {
        return Ok(Some(file));
    }
    File::options().append(true).open(path).map(Some)
}

fn is_same_file(file: &File, metadata: &Metadata) -> io::Result<bool> {
    let other = file.metadata()?;
    Ok((other.dev(), other.ino()) == (metadata.dev(), metadata.ino()))
}

/// Returns `N` if `path` is `/dev/fd/N` or `/proc/PID/fd/N`, or a symbolic link that leads to one.
fn find_descriptor(path: &Path) -> io::Result<Option<RawFd>> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        let directory = fs::canonicalize(path.with_file_name(""))?;
        if directory == Path::new("/dev/fd")
            || directory.starts_with("/proc") && directory.ends_with("fd")
        {
            return Ok((path.file_name()).and_then(|name| name.to_str()?.parse().ok()));
        }
        if !path.is_symlink() {
            break;
        }
        path = directory.join(fs::read_link(&path)?);
    }
    Ok(None)
}

/// Returns a duplicate of `descriptor`, or `None` if this process does not have it open.
fn duplicate_descriptor(descriptor: RawFd) -> Option<File> {
    // SAFETY: `F_DUPFD_CLOEXEC` accesses no memory, and fails for a descriptor that is not open.
    let duplicate = unsafe { libc::fcntl(descriptor, libc::F_DUPFD_CLOEXEC, 0) };
    // SAFETY: `duplicate` is a new descriptor that has no other owner.
    (duplicate >= 0).then(|| unsafe { File::from_raw_fd(duplicate) })
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn concurrent_writers_succeed_and_leave_one_complete_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.csv");
        std::thread::scope(|scope| {
            for byte in 0..8 {
                let path = &path;
                scope.spawn(move || {
                    for _ in 0..20 {
                        write_file(path, &[byte; 1 << 16]).unwrap();
                        let content = fs::read(path).unwrap();
                        assert_eq!(content, [content[0]; 1 << 16]);
                    }
                });
            }
        });
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn failed_write_keeps_the_old_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.csv");
        fs::write(&path, "old").unwrap();
        let result = replace_file(&path, |file| {
            file.write_all(b"new")?;
            anyhow::bail!("the source failed")
        });
        assert!(result.is_err());
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn file_of_a_descriptor_is_appended_to() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(b"old ").unwrap();
        let path = format!("/dev/fd/{}", file.as_raw_fd());
        write_file(Path::new(&path), b"new").unwrap();
        assert_eq!(fs::read(file.path()).unwrap(), b"old new");
    }

    #[test]
    fn dangling_link_is_followed() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("link");
        std::os::unix::fs::symlink("target", &link).unwrap();
        write_file(&link, b"new").unwrap();
        assert_eq!(fs::read(directory.path().join("target")).unwrap(), b"new");
    }

    #[test]
    fn directory_path_is_not_writable() {
        let directory = tempfile::tempdir().unwrap();
        check_writable(&directory.path().join("reports/")).unwrap_err();
        check_writable(&directory.path().join("reports")).unwrap();
    }

    #[test]
    fn socket_is_not_writable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report");
        let _listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
        check_writable(&path).unwrap_err();
    }

    #[test]
    fn acl_is_kept() {
        // Version 2, then the tag, permissions and id of: owner, user 7401, group, mask and others.
        let entries = [
            (1, 6, !0),
            (2, 4, 7401),
            (4, 0, !0),
            (16, 4, !0),
            (32, 0, !0),
        ];
        let acl = borsh::to_vec::<(u32, [(u16, u16, u32); 5])>(&(2, entries)).unwrap();
        let path = NamedTempFile::new().unwrap().into_temp_path();
        rustix::fs::setxattr(&*path, ACL_ATTRIBUTE, &acl, XattrFlags::empty()).unwrap();
        write_file(&path, b"new").unwrap();
        let mut actual = vec![0; acl.len()];
        rustix::fs::getxattr(&*path, ACL_ATTRIBUTE, &mut actual[..]).unwrap();
        assert_eq!(actual, acl);
    }

    #[test]
    fn link_is_followed_and_mode_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        fs::write(&target, "old").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o600)).unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        write_file(&link, b"new").unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read(&target).unwrap(), b"new");
        assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o600);
    }
}
