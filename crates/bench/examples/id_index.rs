//! Measures what payment ids cost the executor and the index's threads on an old ledger.
//!
//! `cargo run --release -p vatrena-bench --example id_index -- DIRECTORY OLD_MILLIONS NEW_MILLIONS FILTER_MIB`

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use rand::RngExt;
use vatrena_bench::old_ids::{link_old_ids, prepare_old_ids};
use vatrena_storage::NodeDirectory;
use vatrena_storage::sequence_index::{Entry, IdSearch, Key, Position, SequenceIndex};
use vatrena_types::{Day, Height, IdDigest};

const BLOCK_ID_COUNT: u32 = 4_000;
const REPORT_COUNT: u64 = 10;
const IDLE_INTERVAL: Duration = Duration::from_millis(10);

fn main() -> Result<()> {
    let [directory, old_millions, new_millions, filter_mib] =
        &env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        bail!("expected DIRECTORY OLD_MILLIONS NEW_MILLIONS FILTER_MIB");
    };
    let count_ids = |millions: &str| millions.parse::<f64>().map(|value| (value * 1e6) as u64);
    let run_path = prepare_old_ids(directory.as_ref(), count_ids(old_millions)?, false)?;
    let node_directory = tempfile::tempdir_in(directory)?;
    let node = NodeDirectory(node_directory.path().to_owned());
    link_old_ids(&run_path, &node)?;

    let opened_at = Instant::now();
    let filter_bytes = filter_mib.parse::<u64>()? << 20;
    let index = SequenceIndex::open(
        node.get_sequence_index_directory(),
        (Height(1), Day::MIN),
        filter_bytes,
    )?;
    println!("opened in {:.2?}", opened_at.elapsed());
    while index.perform_maintenance(|| false)? {}
    println!(
        "filters loaded after {:.2?}: {:?}",
        opened_at.elapsed(),
        index.get_report()
    );

    let block_count = count_ids(new_millions)? / u64::from(BLOCK_ID_COUNT);
    let has_finished = AtomicBool::new(false);
    let is_done = || has_finished.load(Ordering::Relaxed);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done() {
                index
                    .flush_frozen_table(IDLE_INTERVAL)
                    .expect("the directory is writable");
            }
        });
        scope.spawn(|| {
            while !is_done() {
                if !index
                    .perform_maintenance(is_done)
                    .expect("the directory is writable")
                {
                    thread::sleep(IDLE_INTERVAL);
                }
            }
        });
        let result = insert_blocks(&index, block_count);
        has_finished.store(true, Ordering::Relaxed);
        result
    })
}

/// Looks up and inserts new ids as fast as the index takes them.
fn insert_blocks(index: &SequenceIndex, block_count: u64) -> Result<()> {
    let process = procfs::process::Process::myself()?;
    let read_usage = || -> Result<[f64; 3]> {
        let (status, io) = (process.stat()?, process.io()?);
        let cpu_ns = (status.utime + status.stime) as f64 * 1e9 / procfs::ticks_per_second() as f64;
        Ok([cpu_ns, io.syscr as f64, io.wchar as f64])
    };
    let (mut generator, mut oldest_digest) = (rand::rng(), None);
    let report_block_count = block_count.div_ceil(REPORT_COUNT);
    let (mut busy_time, mut started_at, mut start_usage) =
        (Duration::ZERO, Instant::now(), read_usage()?);
    let mut search_time = Duration::ZERO;
    for height in Height::iter_range(Height(1)..=Height(block_count)) {
        let digests: Vec<_> = (0..BLOCK_ID_COUNT)
            .map(|_| IdDigest(generator.random::<u128>() >> 1))
            .collect();
        let search_started_at = Instant::now();
        let mut search = IdSearch::new(digests.iter().copied(), height, Day::MIN);
        index.start_search(&mut search)?;
        search_time += search_started_at.elapsed();
        let block_started_at = Instant::now();
        let used_ids = index.finish_search(&mut search)?;
        ensure!(used_ids == Some(Vec::new()), "a new id counts as used");
        let entries = (digests.iter().zip(0..)).map(|(&digest, index)| Entry {
            key: Key::from_id(digest),
            position: Position {
                height,
                ordinal: index / 2,
            },
            last_day: Day::MAX,
        });
        index.insert_block(height, &entries.collect::<Vec<_>>());
        busy_time += block_started_at.elapsed();
        while index.is_full() {
            thread::sleep(IDLE_INTERVAL);
        }
        let oldest = vec![*oldest_digest.get_or_insert(digests[0])];
        if height.0.is_multiple_of(report_block_count) {
            let used_ids =
                index.finish_search(&mut IdSearch::new(oldest.clone(), height + 1, Day::MIN))?;
            ensure!(
                used_ids.is_some_and(|entries| entries.len() == 1),
                "the oldest id counts as new"
            );
            let (id_count, usage) = (
                (report_block_count * u64::from(BLOCK_ID_COUNT)) as f64,
                read_usage()?,
            );
            let [cpu_ns, read_count, written_bytes] =
                [0, 1, 2].map(|index| (usage[index] - start_usage[index]) / id_count);
            println!(
                "{} ids, {:.0} a second. Per id: search {:.0} ns, executor {:.0} ns, all threads {cpu_ns:.0} ns of CPU, {read_count:.4} reads, {written_bytes:.0} bytes written. {} MiB resident",
                index.get_report().id_count,
                id_count / started_at.elapsed().as_secs_f64(),
                std::mem::take(&mut search_time).as_nanos() as f64 / id_count,
                busy_time.as_nanos() as f64 / id_count,
                process.status()?.vmrss.unwrap_or(0) >> 10,
            );
            (busy_time, started_at, start_usage) = (Duration::ZERO, Instant::now(), usage);
        }
    }
    Ok(())
}
