//! The manifest under crashes and damage, and the import of earlier releases' directories.

use vatrena_storage::{
    KnownDamage, Manifest, RecordKey, SegmentMonitor, StorageError, Wal, create_directory,
    write_atomically, write_checksummed,
};
use vatrena_testkit::MemoryDisk;
use vatrena_types::Height;

use crate::memory_node::{
    Node, STORE_NAMES, archive_segments, crash_at_every_write, create_chain, create_disk,
};

const COPY_PATHS: [&str; 2] = ["/data/manifest/first.log", "/data/manifest/second.log"];

fn open_manifest(disk: &MemoryDisk) -> Manifest {
    Manifest::open(disk.get_path("/data")).unwrap()
}

fn create_damage(record_count: u64) -> KnownDamage {
    (1..=record_count)
        .map(|height| (RecordKey::Header(Height(height)), None))
        .collect()
}

/// Returns a disk whose manifest has three commits, each of which adds a damaged record.
fn commit_damage() -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    for record_count in 1..=3 {
        open_manifest(&disk)
            .store_damage(&create_damage(record_count))
            .unwrap();
    }
    disk
}

fn measure_copy(disk: &MemoryDisk) -> u64 {
    disk.get_path(COPY_PATHS[0])
        .read_metadata()
        .unwrap()
        .size_bytes
}

#[test]
fn no_crash_loses_a_stored_block() {
    let chain = &create_chain(0)[..6];
    let count_stored = |disk: &MemoryDisk| {
        Node::open(disk).map_or(0, |mut node| {
            chain
                .chunks(1)
                .take_while(|block| node.store_blocks(block).is_ok())
                .count()
        })
    };
    crash_at_every_write(&MemoryDisk::new(0), count_stored, |disk, &stored_count| {
        assert!(Node::open(disk).unwrap().has_blocks(&chain[..stored_count]));
        for name in STORE_NAMES {
            let mut monitor = SegmentMonitor::open(disk.get_path("/data").join(name)).unwrap();
            assert_eq!(monitor.check_segments().unwrap(), Default::default());
        }
    });
}

#[test]
fn any_damaged_byte_of_either_copy_is_repaired_from_the_other() {
    let original = commit_damage();
    for (path, other_path) in [
        (COPY_PATHS[0], COPY_PATHS[1]),
        (COPY_PATHS[1], COPY_PATHS[0]),
    ] {
        for offset in 0..measure_copy(&original) {
            let disk = original.copy_disk(offset + 1);
            disk.corrupt_range(path, offset..offset + 1);
            open_manifest(&disk).repair_copies().unwrap();
            disk.remove_tree(other_path).unwrap();
            assert_eq!(
                open_manifest(&disk).get_damage(),
                create_damage(3),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn copies_with_different_damage_are_merged_despite_a_crash() {
    let disk = commit_damage();
    let size_bytes = measure_copy(&disk);
    disk.corrupt_range(COPY_PATHS[0], size_bytes - 60..size_bytes - 59);
    disk.corrupt_range(COPY_PATHS[1], size_bytes - 120..size_bytes - 119);
    crash_at_every_write(
        &disk,
        |disk| open_manifest(disk).store_damage(&create_damage(5)),
        |disk, result| {
            let damage = open_manifest(disk).get_damage();
            assert!(damage == create_damage(5) || (result.is_err() && damage == create_damage(3)));
        },
    );
}

#[test]
fn a_commit_that_both_copies_have_lost_is_an_error() {
    let original = commit_damage();
    // A damaged segment header costs no record.
    for offset in 20..measure_copy(&original) {
        for damage_range in [MemoryDisk::corrupt_range, MemoryDisk::fail_reads] {
            let disk = original.copy_disk(1);
            COPY_PATHS
                .into_iter()
                .for_each(|path| damage_range(&disk, path, offset..offset + 1));
            let result = Manifest::open(disk.get_path("/data"));
            assert!(
                matches!(result, Err(StorageError::ManifestDamaged { .. })),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn a_running_node_restores_a_deleted_manifest() {
    let disk = commit_damage();
    let manifest = open_manifest(&disk);
    disk.remove_tree("/data/manifest").unwrap();
    assert!(manifest.repair_copies().unwrap());
    assert_eq!(open_manifest(&disk).get_damage(), create_damage(3));
}

#[test]
fn a_later_storage_version_is_refused_with_the_release_that_it_needs() {
    let disk = create_disk(&[]);
    // The write-ahead log has the same framing.
    let (mut wal, _) = Wal::open(disk.get_path("/wal")).unwrap();
    wal.rewrite_records([vatrena_types::encode(&(2_u32, "0.9.0"))])
        .unwrap();
    let contents = disk
        .get_path("/wal/wal.segment")
        .read_file(u64::MAX)
        .unwrap();
    write_atomically(disk.get_path(COPY_PATHS[0]), &contents).unwrap();
    let mutation_count = disk.get_mutation_count();
    let error = Node::open(&disk).err().unwrap().to_string();
    assert!(error.contains("needs release 0.9.0"), "{error}");
    assert_eq!(disk.get_mutation_count(), mutation_count);
}

/// Returns a disk as 0.5.0 leaves it: with links to its archive, a file of known damage, and no manifest.
fn create_linked_disk() -> MemoryDisk {
    let disk = create_disk(&create_chain(0));
    archive_segments(&disk);
    disk.remove_tree("/data/manifest").unwrap();
    create_directory(disk.get_path("/data/scan")).unwrap();
    write_checksummed(disk.get_path("/data/scan/unrepaired"), 1, &create_damage(2)).unwrap();
    disk
}

#[test]
fn links_are_imported_despite_a_crash_at_any_write_even_if_they_dangle() {
    let (disk, chain) = (create_linked_disk(), create_chain(0));
    let read_copy = |path| (disk.get_path(&path).read_file(u64::MAX).unwrap(), path);
    let copies = Vec::from_iter(disk.list_files("/mount").into_iter().map(read_copy));
    disk.remove_tree("/mount").unwrap();
    crash_at_every_write(
        &disk,
        |disk| Node::open(disk).map(drop),
        |disk, _| {
            let node = Node::open(disk).unwrap();
            create_directory(disk.get_path("/mount/archive")).unwrap();
            for (contents, path) in &copies {
                write_atomically(disk.get_path(path), contents).unwrap();
            }
            assert!(node.has_blocks(&chain));
            assert_eq!(open_manifest(disk).get_damage(), create_damage(2));
            assert_eq!(
                disk.get_path("/data/batches/segments")
                    .list_directory()
                    .unwrap()
                    .len(),
                1
            );
        },
    );
}

#[test]
fn a_manifest_that_is_lost_after_any_write_of_the_import_regains_the_archived_segments() {
    crash_at_every_write(
        &create_linked_disk(),
        |disk| Node::open(disk).map(drop),
        |disk, _| {
            _ = disk.remove_tree("/data/manifest");
            assert!(Node::open(disk).unwrap().has_blocks(&create_chain(0)));
        },
    );
}

#[test]
fn a_paused_writer_of_the_manifest_delays_no_block() {
    let (chain, disk) = (create_chain(0), create_disk(&[]));
    let mut node = Node::open(&disk).unwrap();
    let lock =
        vatrena_storage::DirectoryLock::acquire_exclusive(disk.get_path("/data/manifest")).unwrap();
    node.store_blocks(&chain).unwrap();
    drop((node, lock));
    disk.lose_power();
    assert!(Node::open(&disk).unwrap().has_blocks(&chain));
}
