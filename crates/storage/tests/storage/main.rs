//! Recovery tests: each one damages files as a crash or a failing disk would, and reopens them.

mod archive;
mod batch_store;
mod block_store;
mod framing;
mod manifest;
mod memory_node;
mod pinned_directories;
mod quarantine;
mod rebuild;
mod record_log;
mod restored_segments;
mod result_store;
mod snapshots;
mod store_checks;
mod store_requests;
mod tiering;
mod wal;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vatrena_testkit::{archive_segment, list_closed_segments};

/// A temporary directory with a parent of its own, which receives the manifest.
struct StoreDirectory {
    path: PathBuf,
    _parent: tempfile::TempDir,
}

impl StoreDirectory {
    fn new() -> Self {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("store");
        fs::create_dir_all(path.join("segments")).unwrap();
        Self {
            path,
            _parent: parent,
        }
    }

    fn path(&self) -> &Path {
        &self.path
    }
}

/// Archives every closed segment of the store in `directory` as 0.5.0 did, and returns the paths of the copies.
fn archive_store(directory: &Path, archive_directory: &Path) -> Vec<PathBuf> {
    let segments = list_closed_segments(directory);
    assert!(!segments.is_empty());
    segments
        .iter()
        .map(|path| archive_segment(path, archive_directory).to_path_buf())
        .collect()
}

/// Inverts the byte at `offset`. A second call restores it.
fn flip_byte(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

fn get_segment_path(store_directory: &Path, number: u32) -> PathBuf {
    store_directory.join(format!("segments/{number:010}.segment"))
}

fn get_file_bytes(path: &Path) -> u64 {
    fs::metadata(path).unwrap().len()
}

/// Applies each kind of damage to the derived files of the store that `create_store` writes.
fn damage_derived_files(create_store: impl Fn(&Path), check_store: impl Fn(&Path)) {
    let faults: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, b"").unwrap(),
        |path| fs::write(path, vec![0x5a; get_file_bytes(path) as usize]).unwrap(),
    ];
    for file_name in ["checkpoint", "0000000000.index"] {
        for apply_fault in faults {
            let directory = StoreDirectory::new();
            create_store(directory.path());
            apply_fault(&directory.path().join(file_name));
            check_store(directory.path());
        }
    }
}
