//! The snapshot writer beside the background scan.

use vatrena_storage::snapshot_store::write_snapshot;
use vatrena_testkit::MemoryDisk;

#[test]
fn writer_succeeds_while_the_scan_deletes_a_corrupt_snapshot() {
    let directory = MemoryDisk::new(0).get_path("/snapshots");
    std::thread::scope(|scope| {
        let writer = scope
            .spawn(|| (0..20_000).try_for_each(|_| write_snapshot(&directory, b"state", || true)));
        while !writer.is_finished() {
            directory.join("current").remove_file().unwrap();
        }
        writer.join().unwrap().unwrap();
    });
}
