//! The faults of hosts, links and disks.

use std::{
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use anyhow::Result;
use rand::{random, random_bool, random_range, seq::IndexedRandom as _};
use tracing::info;
use vatrena_simulated_kernel::{Crash, CrashTrigger, Host, access_kernel, get_elapsed_time};
use vatrena_testkit::MemoryDisk;

use crate::{
    cluster::{Cluster, Node},
    network::{
        CLIENT_COUNT, DATA_DIRECTORY, DISK_BYTES, MIN_FREE_DISK_BYTES, NODE_DIRECTORY,
        choose_value, get_client_host, get_disk, get_node_host, iter_hosts,
    },
    store_volume::unmount_store,
    wal_damage::{damage_wal_record, list_wal_records},
};

/// With this free space, a node accepts payments, but pauses its backfill and its repairs.
pub const LOW_FREE_BYTES: u64 = MIN_FREE_DISK_BYTES * 3 / 2;
/// In the header of a segment. Each record begins with the same bytes.
const MARKER_RANGE: Range<usize> = 8..16;
/// The directories that the manual lets every operator delete at once.
const DERIVED_DIRECTORIES: [&str; 4] = ["results", "snapshots", "sequence-index", "feed-index"];
/// The files before whose mutations a crash is triggered, each with the numbers of mutations that it may skip.
const CRASH_POINTS: [(&str, RangeInclusive<u64>); 9] = [
    ("", 0..=10),
    ("", 0..=300),
    ("changes", 0..=12),
    ("wal", 0..=30),
    ("manifest", 0..=10),
    ("checkpoint", 0..=10),
    ("snapshots", 0..=6),
    ("results", 0..=20),
    ("index", 0..=10),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// A kill or a power loss of all victims, immediately before a chosen disk operation of the first.
    TriggeredCrash,
    Partition,
    Pause,
    ThreadStall,
    SlowDisk,
    FullDisk,
    LowDiskSpace,
    UnmountedStore,
    DeletedDerivedData,
    EmptyDisk,
    OldDisk,
    CorruptSectors,
    DamagedWal,
    DeletedFiles,
}

impl Fault {
    /// Without a Byzantine validator or a lost disk, any number of nodes may have these.
    pub const BENIGN: &[Self] = &[
        Self::Kill,
        Self::PowerLoss,
        Self::TriggeredCrash,
        Self::TriggeredCrash,
        Self::Partition,
        Self::Pause,
        Self::ThreadStall,
        Self::SlowDisk,
        Self::FullDisk,
        Self::LowDiskSpace,
        Self::UnmountedStore,
        Self::DeletedDerivedData,
    ];
    /// These make a validator forget what it has confirmed.
    pub const DATA_LOSSES: &[Self] = &[
        Self::EmptyDisk,
        Self::OldDisk,
        Self::CorruptSectors,
        Self::DamagedWal,
        Self::DeletedFiles,
    ];

    /// Applies the fault to `victims` for about `duration`. `backups` has an earlier disk of each member.
    pub fn inject(
        self,
        cluster: &mut Cluster,
        victims: &[usize],
        duration: Duration,
        backups: &[MemoryDisk],
    ) -> Result<()> {
        info!(?victims, ?duration, "fault: {self:?}");
        match self {
            Self::TriggeredCrash => arm_crash(victims, choose_value(&CRASH_POINTS), duration),
            Self::Partition => partition_hosts(victims, duration),
            _ => {
                let mut derived_directories = DERIVED_DIRECTORIES.to_vec();
                derived_directories.retain(|_| random_bool(0.6));
                for &member in victims {
                    self.interrupt_node(cluster, member, duration);
                    self.damage_disk(
                        &mut cluster.nodes[member],
                        member,
                        &derived_directories,
                        &backups[member],
                    )?;
                }
            }
        }
        Ok(())
    }

    fn interrupt_node(self, cluster: &mut Cluster, member: usize, duration: Duration) {
        match (self, cluster.nodes[member].process) {
            (Self::Pause, Some(process)) => {
                access_kernel(|kernel| kernel.stall_threads(process, "", duration))
            }
            (Self::ThreadStall, Some(process)) => {
                let names = access_kernel(|kernel| kernel.list_thread_names(process));
                for name in names.sample(&mut rand::rng(), 4) {
                    info!(member, name, "stalling a thread");
                    access_kernel(|kernel| kernel.stall_threads(process, name, duration));
                }
            }
            (Self::PowerLoss, _) => {
                cluster.crash_node(member, Crash::PowerLoss { downtime: duration }, duration)
            }
            (Self::SlowDisk, _) => delay_syncs(cluster, member, duration),
            (Self::FullDisk, _) => fill_disk(cluster, member, random_range(0..50_000), duration),
            (Self::LowDiskSpace, _) => fill_disk(cluster, member, LOW_FREE_BYTES, duration),
            (Self::UnmountedStore, _) => unmount_store(cluster, member, duration),
            (Self::CorruptSectors, _) if random_bool(0.5) => {}
            _ => cluster.crash_node(member, Crash::Kill, duration),
        }
    }

    fn damage_disk(
        self,
        node: &mut Node,
        member: usize,
        derived_directories: &[&str],
        backup: &MemoryDisk,
    ) -> Result<()> {
        let disk = get_disk(member);
        match self {
            Self::DeletedDerivedData => {
                for name in derived_directories {
                    delete_path(&disk, &Path::new(DATA_DIRECTORY).join(name))?;
                }
            }
            Self::EmptyDisk => delete_path(&disk, Path::new(DATA_DIRECTORY))?,
            Self::OldDisk => restore_data_directory(member, backup)?,
            Self::CorruptSectors => {
                (node.has_corrupt_files, node.may_have_damaged_wal) = (true, true);
                for path in choose_files(&disk, 5) {
                    node.has_corrupt_manifest
                        .fetch_or(path.iter().any(|name| name == "manifest"), Relaxed);
                    corrupt_file(&disk, &path);
                }
            }
            Self::DamagedWal => {
                node.may_have_damaged_wal = true;
                if let Some(record) = list_wal_records(member).choose(&mut rand::rng()) {
                    damage_wal_record(member, record.clone())?;
                }
            }
            Self::DeletedFiles => {
                // Without its watermark, a torn tail counts as damage.
                node.may_have_damaged_wal = true;
                for file in choose_files(&disk, 3) {
                    let paths = file
                        .ancestors()
                        .take_while(|path| *path != Path::new(DATA_DIRECTORY));
                    delete_path(&disk, choose_value(&Vec::from_iter(paths)))?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

pub fn arm_crash(
    victims: &[usize],
    (path_part, skipped_counts): (&str, RangeInclusive<u64>),
    downtime: Duration,
) {
    let trigger = CrashTrigger {
        path_part: path_part.to_owned(),
        skipped_count: random_range(skipped_counts),
        victims: victims.iter().copied().map(get_node_host).collect(),
        crash: if random_bool(0.8) {
            Crash::PowerLoss { downtime }
        } else {
            Crash::Kill
        },
    };
    info!(?trigger, "arming a crash");
    access_kernel(|kernel| {
        kernel.get_host(get_node_host(victims[0])).crash_trigger = Some(trigger)
    });
}

pub fn disarm_crashes() {
    access_kernel(|kernel| {
        iter_hosts().for_each(|host| kernel.get_host(host).crash_trigger = None)
    });
}

/// Separates the victims and some clients from all other hosts, in one direction or in both.
pub fn partition_hosts(victims: &[usize], duration: Duration) {
    let clients = (0..CLIENT_COUNT)
        .filter(|_| random_bool(0.4))
        .map(get_client_host);
    let side = Vec::from_iter(victims.iter().copied().map(get_node_host).chain(clients));
    let blocked_sources = choose_value(&[&[true][..], &[false], &[true, false], &[true, false]]);
    let end = get_elapsed_time() + duration;
    for source in iter_hosts().filter(|host| blocked_sources.contains(&side.contains(host))) {
        for destination in iter_hosts().filter(|host| side.contains(host) != side.contains(&source))
        {
            access_kernel(|kernel| kernel.get_link(source, destination).blocked_until = end);
        }
    }
}

fn delay_syncs(cluster: &mut Cluster, member: usize, duration: Duration) {
    let set_delays = move |delays| {
        access_kernel(|kernel| kernel.get_host(get_node_host(member)).sync_delays = delays)
    };
    set_delays(Duration::ZERO..=duration / 3);
    cluster.schedule_action(duration, move |_| set_delays(Host::DEFAULT_SYNC_DELAYS));
}

fn fill_disk(cluster: &mut Cluster, member: usize, free_bytes: u64, duration: Duration) {
    if free_bytes < MIN_FREE_DISK_BYTES {
        cluster.nodes[member].may_fail.store(true, Relaxed);
    }
    set_free_bytes(member, free_bytes);
    cluster.schedule_action(duration, move |_| set_free_bytes(member, DISK_BYTES));
}

pub fn set_free_bytes(member: usize, free_bytes: u64) {
    let disk = get_disk(member);
    disk.set_capacity(disk.measure_used_bytes() + free_bytes);
}

fn choose_files(disk: &MemoryDisk, max_count: usize) -> Vec<PathBuf> {
    let file_count = random_range(1..=max_count);
    disk.list_files(DATA_DIRECTORY)
        .sample(&mut rand::rng(), file_count)
        .cloned()
        .collect()
}

/// Deletes a file or a directory, or only the content of a directory.
pub fn delete_path(disk: &MemoryDisk, path: &Path) -> Result<()> {
    info!(?path, "deleting a path");
    let path = disk.get_path(path);
    match path.list_directory() {
        Ok(entries) if random_bool(0.3) => entries
            .iter()
            .try_for_each(|entry| disk.remove_tree(&**entry))?,
        _ if path.try_exists()? => disk.remove_tree(&*path)?,
        _ => {}
    }
    Ok(())
}

fn corrupt_file(disk: &MemoryDisk, path: &Path) {
    let Some(written_range) = disk
        .list_written_ranges(path)
        .choose(&mut rand::rng())
        .cloned()
    else {
        return;
    };
    let (start, is_unreadable) = (random_range(written_range), random_bool(0.4));
    let range = start..start + choose_value(&[1, 512, 8_192]);
    info!(?path, ?range, is_unreadable, "corrupting a file");
    match is_unreadable {
        true => disk.fail_reads(path, range),
        false => disk.corrupt_range(path, range),
    }
}

/// Returns where the marker of the segment `content` occurs: in its header, and at the start of each record.
pub fn list_record_offsets(content: &[u8]) -> Vec<u64> {
    let marker = content.get(MARKER_RANGE);
    (0..)
        .zip(content.windows(MARKER_RANGE.len()))
        .filter_map(|(offset, bytes)| (Some(bytes) == marker).then_some(offset))
        .collect()
}

/// Replaces the data directory with that of `backup`, and keeps the keys and the other files beside it.
pub fn restore_data_directory(member: usize, backup: &MemoryDisk) -> Result<()> {
    let (current, restored) = (get_disk(member), backup.copy_disk(random()));
    restored.lose_power();
    for path in current.list_files(NODE_DIRECTORY) {
        if path.parent() == Some(Path::new(NODE_DIRECTORY)) {
            let content = current.get_path(&path).read_file(u64::MAX)?;
            vatrena_storage::write_atomically(&restored.get_path(&path), &content)?;
        }
    }
    access_kernel(|kernel| kernel.get_host(get_node_host(member)).disk = restored);
    Ok(())
}
