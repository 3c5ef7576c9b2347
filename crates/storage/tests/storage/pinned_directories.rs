//! A rename replaces a directory as a mount does, and needs no privilege.

use std::fs;

use vatrena_storage::disk::PinnedDirectories;
use vatrena_storage::{Wal, create_directory, write_atomically};

#[test]
fn nothing_is_confirmed_or_written_after_a_directory_is_replaced() {
    for replaced in ["node", "node/data", "node/data/wal"] {
        let root = tempfile::tempdir().unwrap();
        let wal_directory = root.path().join("node/data/wal");
        let pinned = PinnedDirectories::pin_tree(&root.path().join("node/data")).unwrap();
        let (mut wal, _) = Wal::open(&wal_directory).unwrap();
        wal.append_record(b"header").unwrap();
        pinned.check_directories().unwrap();

        fs::rename(root.path().join(replaced), root.path().join("hidden")).unwrap();
        fs::create_dir_all(&wal_directory).unwrap();
        wal.append_record(b"vote").unwrap();
        let error = wal.sync_records().unwrap_err().to_string();
        assert!(error.contains("mounted, unmounted or replaced"), "{error}");
        write_atomically(wal_directory.join("other"), b"").unwrap_err();
        pinned.check_directories().unwrap_err();
        assert_eq!(fs::read_dir(&wal_directory).unwrap().count(), 0);
    }
}

#[test]
fn an_unused_directory_that_is_replaced_is_detected() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("blocks/segments");
    fs::create_dir_all(&path).unwrap();
    let pinned = PinnedDirectories::pin_tree(root.path()).unwrap();
    fs::rename(&path, root.path().join("hidden")).unwrap();
    fs::create_dir(&path).unwrap();
    pinned.check_directories().unwrap_err();
}

#[test]
fn a_deleted_directory_can_be_created_again() {
    let root = tempfile::tempdir().unwrap();
    let pinned = PinnedDirectories::pin_tree(root.path()).unwrap();
    let path = root.path().join("snapshots");
    for _ in 0..2 {
        create_directory(&path).unwrap();
        write_atomically(path.join("current"), b"").unwrap();
        fs::remove_dir_all(&path).unwrap();
        pinned.check_directories().unwrap();
    }
}
