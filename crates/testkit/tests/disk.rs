//! The fault model of the disk in memory.

use std::{collections::BTreeSet, io::ErrorKind, path::Path};

use vatrena_storage::disk::{Disk as _, DiskFile, LockMode, OpenMode};
use vatrena_testkit::MemoryDisk;

fn create_durable_file(disk: &MemoryDisk, path: &str, content: &[u8]) -> Box<dyn DiskFile> {
    let file = disk.get_path(path).open_file(OpenMode::Truncate).unwrap();
    file.write_all_at(content, 0).unwrap();
    file.sync_data().unwrap();
    disk.sync_directory(Path::new("/")).unwrap();
    file
}

/// Returns the contents that `path` has after a power loss, over many seeds.
fn list_outcomes(disk: &MemoryDisk, path: &str) -> BTreeSet<Option<Vec<u8>>> {
    let read_after_power_loss = |seed| {
        let copy = disk.copy_disk(seed);
        copy.lose_power();
        copy.get_path(path).read_file(u64::MAX).ok()
    };
    (0..300).map(read_after_power_loss).collect()
}

#[test]
fn power_loss_keeps_synced_bytes_and_drops_tears_or_reorders_the_others() {
    let disk = MemoryDisk::new(0);
    let file = create_durable_file(&disk, "/log", &[1; 512]);
    file.write_all_at(&[2; 1_024], 512).unwrap();
    let outcomes = list_outcomes(&disk, "/log");
    for content in &outcomes {
        assert_eq!(content.as_ref().unwrap()[..512], [1; 512]);
    }
    for sectors in [&[1][..], &[1, 2, 2], &[1, 2, 0], &[1, 0, 2]] {
        let content = sectors.iter().flat_map(|&byte| [byte; 512]).collect();
        assert!(outcomes.contains(&Some(content)), "no outcome {sectors:?}");
    }
    assert_eq!(outcomes, list_outcomes(&disk, "/log"));
}

#[test]
fn rename_is_atomic_and_durable_only_after_a_directory_sync() {
    let disk = MemoryDisk::new(0);
    create_durable_file(&disk, "/file", b"old");
    create_durable_file(&disk, "/temporary", b"new");
    disk.rename_file(Path::new("/temporary"), Path::new("/file"))
        .unwrap();
    let [old, new] = [b"old", b"new"].map(|content| Some(content.to_vec()));
    assert_eq!(list_outcomes(&disk, "/file"), [old, new.clone()].into());
    disk.sync_directory(Path::new("/")).unwrap();
    assert_eq!(list_outcomes(&disk, "/file"), [new].into());
}

#[test]
fn synced_file_is_lost_with_its_unsynced_directory() {
    let disk = MemoryDisk::new(0);
    disk.create_directory(Path::new("/data")).unwrap();
    disk.get_path("/data/file")
        .open_file(OpenMode::Truncate)
        .unwrap();
    disk.sync_directory(Path::new("/data")).unwrap();
    assert_eq!(
        list_outcomes(&disk, "/data/file"),
        [None, Some(Vec::new())].into()
    );
}

#[test]
fn crash_fails_every_operation_until_the_process_is_killed() {
    let disk = MemoryDisk::new(0);
    let file = create_durable_file(&disk, "/file", b"a");
    let lock_root = || disk.lock_directory(Path::new("/"), LockMode::Exclusive);
    let _lock = lock_root().unwrap();
    assert_eq!(lock_root().unwrap_err().kind(), ErrorKind::WouldBlock);
    disk.crash_after(1);
    file.write_all_at(b"b", 1).unwrap();
    assert!(!disk.has_crashed());
    file.write_all_at(b"c", 2).unwrap_err();
    file.read_metadata().unwrap_err();
    disk.kill_process();
    file.write_all_at(b"c", 2).unwrap_err();
    lock_root().unwrap();
    assert_eq!(disk.get_path("/file").read_file(9).unwrap(), b"ab");
}

#[test]
fn injects_corruption_read_errors_and_a_full_disk() {
    let disk = MemoryDisk::new(0);
    let file = create_durable_file(&disk, "/file", &[1; 8_192]);
    disk.create_link("/link", "file").unwrap();
    disk.corrupt_range("/link", 1..2);
    disk.fail_reads("/file", 5_000..5_001);
    let mut buffer = [0; 8_192];
    assert_eq!(file.read_at(&mut buffer, 0).unwrap(), 4_096);
    assert_eq!(buffer[..3], [1, !1, 1]);
    file.read_at(&mut buffer, 4_096).unwrap_err();

    disk.set_capacity(12_288);
    let error = file.write_all_at(&buffer, 8_192).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    disk.remove_file(Path::new("/file")).unwrap();
    assert_eq!(disk.measure_used_bytes(), 12_288);
    drop(file);
    assert_eq!(disk.measure_used_bytes(), 0);
}
