//! The file systems and the mode of `data/`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use procfs::process::{MountInfo, Process};

use super::deployment::is_local_network;
use crate::config::{NodeDirectory, read_genesis};

/// Fails if `fsync` persists nothing in a part of the data directory. With `is_volatility_allowed`, or on a
/// network that has only loopback addresses, it warns instead.
pub(crate) fn check_durability(
    directory: &NodeDirectory,
    is_volatility_allowed: bool,
) -> Result<()> {
    let mounts = (Process::myself().and_then(|process| process.mountinfo()))
        .context("cannot read the mounts of this process")?;
    let paths = [
        directory.get_wal_directory(),
        directory.get_blocks_directory(),
        directory.get_batches_directory(),
    ];
    let Some(mount) = (paths.iter().filter_map(|path| find_mount(&mounts.0, path)))
        .find(|mount| is_volatile(mount))
    else {
        return Ok(());
    };
    let cause = format!(
        "the node's data is on the volatile {} at {}, so a power loss erases its votes and confirmed payments",
        mount.fs_type,
        mount.mount_point.display()
    );
    let genesis = read_genesis(&directory.get_genesis_path())?;
    ensure!(
        is_volatility_allowed || is_local_network(&genesis),
        "{cause}; move it to a disk, or pass --allow-volatile-data for a test"
    );
    tracing::warn!("{cause}");
    Ok(())
}

/// Returns the mount on which `path` is, or would be created.
fn find_mount<'a>(mounts: &'a [MountInfo], path: &Path) -> Option<&'a MountInfo> {
    let path = std::path::absolute(path).ok()?;
    let path = path.ancestors().find_map(|path| path.canonicalize().ok())?;
    let covering = mounts
        .iter()
        .filter(|mount| path.starts_with(&mount.mount_point));
    // Of the mounts on one directory, the last hides the others.
    covering.max_by_key(|mount| mount.mount_point.components().count())
}

fn is_volatile(mount: &MountInfo) -> bool {
    let options = &mount.super_options;
    match mount.fs_type.as_str() {
        "tmpfs" | "ramfs" | "devtmpfs" | "rootfs" => true,
        "overlay" => {
            options.contains_key("volatile")
                || options.get("fsync") == Some(&Some("volatile".to_owned()))
        }
        _ => false,
    }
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
