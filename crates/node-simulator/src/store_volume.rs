//! Outages of the volume of a node's object store.

use std::{path::Path, time::Duration};

use tracing::info;
use vatrena_storage::{create_directory, disk::Disk as _};

use crate::{cluster::Cluster, network::get_disk};

pub const MOUNT_POINT: &str = "volume";
/// Where the volume is while it is not mounted.
const DETACHED_DIRECTORY: &str = "detached-volume";

fn is_mounted(member: usize) -> bool {
    get_disk(member)
        .read_metadata(Path::new(DETACHED_DIRECTORY))
        .is_err()
}

/// Leaves an empty mount point for `duration`. Whatever is written there is lost afterwards.
pub fn unmount_store(cluster: &mut Cluster, member: usize, duration: Duration) {
    let (disk, [mount_point, detached]) = (
        get_disk(member),
        [MOUNT_POINT, DETACHED_DIRECTORY].map(Path::new),
    );
    if !is_mounted(member) || disk.rename_file(mount_point, detached).is_err() {
        return;
    }
    info!(member, "unmounted a store");
    create_directory(disk.get_path(mount_point)).expect("a directory takes no space");
    cluster.schedule_action(duration, move |_| {
        // A restored disk has its store mounted.
        if !is_mounted(member) {
            let disk = get_disk(member);
            let result = disk
                .remove_tree(mount_point)
                .and(disk.rename_file(detached, mount_point));
            result
                .and(disk.sync_directory(Path::new("/")))
                .expect("both directories exist");
        }
    });
}
