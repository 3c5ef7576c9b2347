//! Measures the batch store under the load of one validator in a committee of 64.
//!
//! `cargo run --release -p vatrena-storage --example group_commit -- DIRECTORY MEGABYTES_PER_SECOND`

use std::error::Error;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use vatrena_storage::BatchStore;
use vatrena_types::testing::TestNetwork;
use vatrena_types::{Batch, Digest, Height};

const LANE_COUNT: usize = 64;
const BATCHES_PER_SECOND: u64 = 3200;
const BATCHES_PER_GROUP: u64 = 16;
const DURATION_S: u64 = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, parent, rate] = &arguments[..] else {
        return Err("usage: group_commit DIRECTORY MEGABYTES_PER_SECOND".into());
    };
    let temporary = tempfile::tempdir_in(PathBuf::from(parent))?;
    let directory = temporary.path().join("batches");
    let network = TestNetwork::new(LANE_COUNT);
    let payment = network.sign_payment("alice", 1, "bob", 1);
    let batch_bytes = rate.parse::<usize>()? * 1_000_000 / BATCHES_PER_SECOND as usize;
    let payments = vec![payment.clone(); batch_bytes / Batch::get_encoded_length(&payment)];
    // The store does not examine contents, so each lane repeats one batch under new index entries.
    let seal_batch =
        |signer| Batch::seal_transactions(signer, 1, Digest::default(), payments.clone());
    let batches: Vec<Batch> = network.signers.iter().map(seal_batch).collect();

    let (mut writer, ..) = BatchStore::open(&directory, LANE_COUNT)?;
    let (start, mut latencies) = (Instant::now(), Vec::new());
    for first in (0..DURATION_S * BATCHES_PER_SECOND).step_by(BATCHES_PER_GROUP as usize) {
        let due_at = start + Duration::from_micros(first * 1_000_000 / BATCHES_PER_SECOND);
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        if first % BATCHES_PER_SECOND == 0 {
            writer.write_checkpoint(Height(first), &[first / LANE_COUNT as u64; LANE_COUNT])?;
        }
        let group = &batches[first as usize % LANE_COUNT..][..BATCHES_PER_GROUP as usize];
        for ((batch, location), index) in
            group.iter().zip(writer.append_batches(group)?).zip(first..)
        {
            writer.mark_ordered(batch.get_id().lane, index / LANE_COUNT as u64 + 1, location);
        }
        writer.sync_batches()?;
        latencies.push(due_at.elapsed());
    }
    drop(writer);
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("group commit: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");

    let start = Instant::now();
    let (_writer, reader, _) = BatchStore::open(&directory, LANE_COUNT)?;
    println!("reopen: {:.2?}", start.elapsed());
    let (start, mut read_bytes) = (Instant::now(), 0);
    for height in 1..=2 * BATCHES_PER_SECOND / LANE_COUNT as u64 {
        for lane in network.committee.iter_validators() {
            read_bytes += reader
                .read_ordered(lane, height)?
                .ok_or("a batch is missing")?
                .len();
        }
    }
    println!(
        "read of the oldest batches: {:.0} MB/s",
        read_bytes as f64 / 1e6 / start.elapsed().as_secs_f64()
    );
    Ok(())
}
