//! The faults of hosts, links and disks.

use std::{
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use anyhow::Result;
use rand::{random, random_bool, random_range, seq::IndexedRandom as _};
use tracing::info;
use vatrena_simulated_kernel::{Crash, CrashTrigger, access_kernel, get_elapsed_time};
use vatrena_testkit::MemoryDisk;

use crate::{
    cluster::Cluster,
    network::{
        CLIENT_COUNT, DATA_DIRECTORY, NODE_DIRECTORY, choose_value, get_client_host, get_disk,
        get_node_host, iter_hosts,
    },
};

/// The directories that the manual lets every operator delete at once.
const DERIVED_DIRECTORIES: [&str; 4] = ["results", "snapshots", "sequence-index", "feed-index"];
/// The files before whose mutations a crash is triggered, each with the most mutations that it skips.
const CRASH_POINTS: [(&str, u64); 9] = [
    ("", 10),
    ("", 300),
    ("changes", 12),
    ("wal", 30),
    ("manifest", 10),
    ("checkpoint", 10),
    ("snapshots", 6),
    ("results", 20),
    ("index", 10),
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
    DeletedDerivedData,
    EmptyDisk,
    OldDisk,
    CorruptSectors,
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
        Self::DeletedDerivedData,
    ];
    /// These make a validator forget what it has confirmed.
    pub const DATA_LOSSES: &[Self] = &[
        Self::EmptyDisk,
        Self::OldDisk,
        Self::CorruptSectors,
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
            Self::SlowDisk => slow_disks(cluster, victims, duration),
            Self::FullDisk => fill_disks(cluster, victims, duration),
            _ => {
                let mut derived_directories = DERIVED_DIRECTORIES.to_vec();
                derived_directories.retain(|_| random_bool(0.6));
                for &member in victims {
                    self.interrupt_node(cluster, member, duration);
                    self.damage_disk(member, &derived_directories, &backups[member])?;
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
            (Self::CorruptSectors, _) if random_bool(0.5) => {}
            _ => cluster.crash_node(member, Crash::Kill, duration),
        }
    }

    fn damage_disk(
        self,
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
            Self::CorruptSectors => choose_files(&disk, 5)
                .iter()
                .for_each(|path| corrupt_file(&disk, path)),
            Self::DeletedFiles => {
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
    (path_part, max_skipped_count): (&str, u64),
    downtime: Duration,
) {
    let trigger = CrashTrigger {
        path_part: path_part.to_owned(),
        skipped_count: random_range(0..max_skipped_count),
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

fn slow_disks(cluster: &mut Cluster, victims: &[usize], duration: Duration) {
    let replace_delays = |member, delays| {
        access_kernel(|kernel| {
            std::mem::replace(
                &mut kernel.get_host(get_node_host(member)).sync_delays,
                delays,
            )
        })
    };
    let previous_delays = Vec::from_iter(
        victims
            .iter()
            .map(|&member| replace_delays(member, Duration::ZERO..=duration / 3)),
    );
    cluster.run_for(duration);
    for (&member, delays) in victims.iter().zip(previous_delays) {
        replace_delays(member, delays);
    }
}

fn fill_disks(cluster: &mut Cluster, victims: &[usize], duration: Duration) {
    let capacity_bytes = get_disk(victims[0]).get_capacity_bytes();
    for &member in victims {
        cluster.nodes[member].may_fail.store(true, Relaxed);
        let disk = get_disk(member);
        disk.set_capacity(disk.measure_used_bytes() + random_range(0..50_000));
    }
    cluster.run_for(duration);
    for &member in victims {
        // The running process keeps the previous flag, since it may already be stopping.
        cluster.nodes[member].may_fail = Default::default();
        get_disk(member).set_capacity(capacity_bytes);
    }
}

fn choose_files(disk: &MemoryDisk, max_count: usize) -> Vec<PathBuf> {
    let file_count = random_range(1..=max_count);
    disk.list_files(DATA_DIRECTORY)
        .sample(&mut rand::rng(), file_count)
        .cloned()
        .collect()
}

/// Deletes a file or a directory, or only the content of a directory.
fn delete_path(disk: &MemoryDisk, path: &Path) -> Result<()> {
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

/// Replaces the data directory with that of `backup`, and keeps the keys and the other files beside it.
fn restore_data_directory(member: usize, backup: &MemoryDisk) -> Result<()> {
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
