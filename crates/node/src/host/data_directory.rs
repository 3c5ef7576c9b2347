//! The file systems and the mode of `data/`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use procfs::process::MountInfo;
use rustix::fs::{major, minor, statfs};

use super::deployment::is_local_network;
use crate::config::{NodeDirectory, read_genesis};

/// The values of `f_type` in statfs(2).
const TMPFS_MAGIC: u32 = 0x0102_1994;
const RAMFS_MAGIC: u32 = 0x8584_58f6;
const OVERLAYFS_MAGIC: u32 = 0x794c_7630;

/// Fails if `fsync` persists nothing in a part of the data directory. With `is_volatility_allowed`, or on a
/// network that has only loopback addresses, it warns instead.
pub(crate) fn check_durability(
    directory: &NodeDirectory,
    is_volatility_allowed: bool,
) -> Result<()> {
    let paths = [
        directory.get_wal_directory(),
        directory.get_blocks_directory(),
        directory.get_batches_directory(),
    ];
    let Some((path, file_system)) = paths.iter().find_map(|path| find_volatile_ancestor(path))
    else {
        return Ok(());
    };
    let cause = format!(
        "{} is on a volatile {file_system}, so a power loss erases the node's votes and confirmed payments",
        path.display()
    );
    let genesis = read_genesis(&directory.get_genesis_path())?;
    ensure!(
        is_volatility_allowed || is_local_network(&genesis),
        "{cause}; move it to a disk, or pass --allow-volatile-data for a test"
    );
    tracing::warn!("{cause}");
    Ok(())
}

/// Returns the nearest ancestor of `path` that exists, and the type of its file system, if that is volatile.
fn find_volatile_ancestor(path: &Path) -> Option<(PathBuf, &'static str)> {
    let path = std::path::absolute(path).ok()?;
    let (path, status) = (path.ancestors()).find_map(|path| Some((path, statfs(path).ok()?)))?;
    let file_system = match status.f_type as u32 {
        TMPFS_MAGIC => "tmpfs",
        RAMFS_MAGIC => "ramfs",
        OVERLAYFS_MAGIC if has_volatile_option(path)? => "overlay",
        _ => return None,
    };
    Some((path.to_owned(), file_system))
}

/// Returns whether the overlay of the directory at `path` omits every sync.
fn has_volatile_option(path: &Path) -> Option<bool> {
    let device = path.metadata().ok()?.dev();
    let device_name = format!("{}:{}", major(device), minor(device));
    // The name of another mount need not be UTF-8.
    let bytes = fs::read("/proc/self/mountinfo").ok()?;
    let mount = (String::from_utf8_lossy(&bytes).lines())
        .filter_map(|line| MountInfo::from_line(line).ok())
        .find(|mount| mount.majmin == device_name)?;
    let options = mount.super_options;
    Some(
        options.contains_key("volatile")
            || options.get("fsync") == Some(&Some("volatile".to_owned())),
    )
}

/// Makes the directory at `path` private if every user can enter it, as in releases before 0.8.0.
pub(crate) fn restrict_directory(path: &Path) {
    if let Ok(metadata) = fs::metadata(path)
        && metadata.permissions().mode() & 0o007 != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(0o700))
    {
        let path = path.display();
        tracing::warn!(%error, "every user can read {path}, which has all members' payments");
    }
}
