//! Files that commands write for their users, which are complete or absent.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, FromRawFd, RawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{OFlags, fcntl_getfl};

/// The mode of a new file, before the umask.
const DEFAULT_MODE: u32 = 0o666;
/// The limit of Linux on the symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// Replaces the file at `path` with what `write_content` writes, atomically and durably. If it fails,
/// the old file stays. Of concurrent writers, the last one wins.
///
/// A symbolic link is followed, and a replaced file keeps its mode. A device, a pipe and the file of
/// an inherited descriptor, such as `/dev/stdout`, are written directly.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> Result<()>,
) -> Result<()> {
    let write_file = || -> Result<()> {
        let (target, metadata) = match fs::metadata(path) {
            Ok(metadata) if metadata.is_file() => match open_inherited_file(path, &metadata)? {
                Some(mut file) => return write_content(&mut file),
                None => (fs::canonicalize(path)?, Some(metadata)),
            },
            Ok(_) => return write_content(&mut File::options().write(true).open(path)?),
            Err(error) if error.kind() == ErrorKind::NotFound => (std::path::absolute(path)?, None),
            Err(error) => return Err(error.into()),
        };
        let directory = target.with_file_name("");
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(DEFAULT_MODE))
            .tempfile_in(&directory)?;
        if let Some(metadata) = metadata {
            // Only root can keep another user's ownership.
            let _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
            file.as_file().set_permissions(metadata.permissions())?;
        }
        write_content(file.as_file_mut())?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        Ok(vatrena_storage::sync_directory(&directory)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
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
    use crate::client_config::write_file;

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
