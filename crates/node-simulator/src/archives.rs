//! Each operator's scheduled `vatrena archive`, and outages of the archive.

use std::{path::Path, time::Duration};

use anyhow::Result;
use rand::random_range;
use tracing::info;
use vatrena_simulated_kernel::{ProcessId, access_kernel, get_elapsed_time, spawn_process};
use vatrena_storage::{Archive, create_directory, disk::Disk as _, plan_archive};

use crate::{
    cluster::Cluster,
    network::{get_disk, get_node_directory, get_node_host},
};

pub const MOUNT_POINT: &str = "archive";
/// Where the archive is while it is not mounted.
const DETACHED_DIRECTORY: &str = "detached-archive";

#[derive(Default)]
pub struct Archiver {
    process: Option<ProcessId>,
    next_start: Duration,
}

impl Archiver {
    pub fn start_if_due(&mut self, member: usize) {
        let is_running = self
            .process
            .is_some_and(|process| access_kernel(|kernel| kernel.is_process_alive(process)));
        let (host, now) = (get_node_host(member), get_elapsed_time());
        let unpowered_until = access_kernel(|kernel| kernel.get_host(host).unpowered_until);
        if is_running || now < self.next_start.max(unpowered_until) {
            return;
        }
        self.next_start = now + Duration::from_millis(random_range(0..4_000));
        let is_mounted = is_mounted(member);
        self.process = Some(spawn_process(host, move |root| {
            if let Err(error) = archive_segments(&root, is_mounted) {
                info!(error = format!("{error:#}"), "archiving has failed");
            }
        }));
    }
}

fn archive_segments(root: &Path, is_mounted: bool) -> Result<()> {
    let (node, directory) = (get_node_directory(root), root.join(MOUNT_POINT));

    // Like the command, it needs a node that has started, and that has no store.
    if vatrena_node::config::NodeConfig::read_file(&node.get_config_path())?
        .store
        .is_some()
    {
        return Ok(());
    }
    node.get_batches_directory().metadata()?;
    create_directory(&directory)?;
    let archive = match is_mounted {
        true => Archive::initialize(node.get_data_directory(), directory)?,
        false => Archive::open(node.get_data_directory(), directory)?,
    };
    let segments = plan_archive(&node, 0)?.segments;
    if segments.is_empty() {
        return Ok(());
    }
    let failure_count = archive.move_readable_segments(segments.iter())?.len();
    info!(
        segment_count = segments.len(),
        failure_count, "archived segments"
    );
    Ok(())
}

fn is_mounted(member: usize) -> bool {
    get_disk(member)
        .read_metadata(Path::new(DETACHED_DIRECTORY))
        .is_err()
}

/// Leaves an empty mount point for `duration`. Whatever is written there is lost afterwards.
pub fn unmount_archive(cluster: &mut Cluster, member: usize, duration: Duration) {
    let (disk, [mount_point, detached]) = (
        get_disk(member),
        [MOUNT_POINT, DETACHED_DIRECTORY].map(Path::new),
    );
    if !is_mounted(member) || disk.rename_file(mount_point, detached).is_err() {
        return;
    }
    info!(member, "unmounted an archive");
    create_directory(disk.get_path(mount_point)).expect("a directory takes no space");
    if let Some(process) = cluster.nodes[member].archiver.process {
        access_kernel(|kernel| kernel.kill_process(process));
    }
    cluster.schedule_action(duration, move |_| {
        // A restored disk has its archive mounted.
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
