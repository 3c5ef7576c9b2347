//! Measures the import and the opening of a store with many archived segments.
//!
//! `cargo run --release -p vatrena-storage --example large_manifest -- DIRECTORY SEGMENT_COUNT`

use std::error::Error;
use std::fs;
use std::time::Instant;

use vatrena_storage::{Archive, SegmentMonitor};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, parent, segment_count] = &arguments[..] else {
        return Err("usage: large_manifest DIRECTORY SEGMENT_COUNT".into());
    };
    let root = tempfile::tempdir_in(parent)?;
    let [store, archive] = ["batches", "archive"].map(|name| root.path().join(name));
    fs::create_dir_all(store.join("segments"))?;
    for number in 0..segment_count.parse::<u32>()? {
        let target = archive.join(format!("{number:010}-{number:016x}.segment"));
        std::os::unix::fs::symlink(target, store.join(format!("segments/{number:010}.segment")))?;
    }
    let start = Instant::now();
    Archive::initialize(root.path(), archive)?;
    let size_bytes = fs::metadata(root.path().join("manifest/first.log"))?.len();
    println!(
        "import: {:.2?}, {size_bytes} bytes per copy",
        start.elapsed()
    );
    let start = Instant::now();
    let mut monitor = SegmentMonitor::open(store)?;
    println!("open: {:.2?}", start.elapsed());
    let start = Instant::now();
    monitor.check_segments()?;
    println!("check: {:.2?}", start.elapsed());
    Ok(())
}
