//! Measures what payment ids cost the executor as their number grows.
//!
//! `cargo run --release -p vatrena-execution --example payment_ids -- DIRECTORY MILLIONS`

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use vatrena_storage::sequence_index::{Entry, Key, Position, SequenceIndex};
use vatrena_types::testing::TestNetwork;
use vatrena_types::{Height, PaymentDetails, Transaction, Uetr, encode};

const BLOCK_PAYMENT_COUNT: u64 = 5_000;
const REPORT_BLOCK_COUNT: u64 = 2_000;
const IDLE_INTERVAL: Duration = Duration::from_millis(10);

fn main() -> Result<()> {
    let (directory, millions) = env::args()
        .nth(1)
        .zip(env::args().nth(2))
        .context("expected DIRECTORY MILLIONS")?;
    let block_count = millions.parse::<u64>()? * 1_000_000 / BLOCK_PAYMENT_COUNT;
    let directory = tempfile::tempdir_in(directory)?;
    let (index, is_done) = (
        SequenceIndex::open(directory.path().to_owned(), Height(1))?,
        AtomicBool::new(false),
    );
    let is_done = |value: bool| is_done.fetch_or(value, Ordering::Relaxed);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done(false) {
                index
                    .flush_frozen_table(IDLE_INTERVAL)
                    .expect("the directory is writable");
            }
        });
        scope.spawn(|| {
            while !is_done(false) {
                if !index
                    .merge_runs(|| is_done(false))
                    .expect("the directory is writable")
                {
                    thread::sleep(IDLE_INTERVAL);
                }
            }
        });
        let result = insert_blocks(&index, block_count);
        is_done(true);
        result
    })?;
    let sizes = fs::read_dir(&directory)?.map(|entry| Ok(entry?.metadata()?.len()));
    println!("{} bytes on disk", sizes.sum::<Result<u64>>()?);
    Ok(())
}

fn insert_blocks(index: &SequenceIndex, block_count: u64) -> Result<()> {
    let body = *TestNetwork::new(1)
        .sign_payment("alice", 0, "bob", 1)
        .get_body();
    // The index verifies no signature.
    let create_payment = |number: u64| {
        let details = PaymentDetails {
            uetr: Some(Uetr(u128::from(number).to_le_bytes())),
            ..PaymentDetails::default()
        };
        Transaction::decode(encode(&(2_u8, body, details, [0_u8; 64])).into())
    };
    let mut busy_time = Duration::ZERO;
    for height in 1..=block_count {
        let numbers = height * BLOCK_PAYMENT_COUNT..(height + 1) * BLOCK_PAYMENT_COUNT;
        let payments = numbers.map(create_payment).collect::<Result<Vec<_>, _>>()?;
        let started_at = Instant::now();
        ensure!(
            index.find_used_ids(&payments, Height(height))? == Some(Vec::new()),
            "a new id counts as used"
        );
        let keys = payments
            .iter()
            .flat_map(|payment| Key::iter_consumed(payment, 0));
        let entries = keys.zip(0..).map(|(key, ordinal)| Entry {
            key,
            position: Position {
                height: Height(height),
                ordinal,
            },
        });
        index.insert_block(Height(height), &entries.collect::<Vec<_>>());
        while index.is_full() {
            thread::sleep(IDLE_INTERVAL);
        }
        busy_time += started_at.elapsed();
        if height % REPORT_BLOCK_COUNT == 0 {
            let oldest = create_payment(BLOCK_PAYMENT_COUNT)?;
            let used_ids = index.find_used_ids(&[oldest], Height(height + 1))?;
            ensure!(
                used_ids.is_some_and(|ids| ids.len() == 1),
                "the oldest id counts as new"
            );
            let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
            println!(
                "{} ids: {} ns per id, {}",
                height * BLOCK_PAYMENT_COUNT,
                std::mem::take(&mut busy_time).as_nanos()
                    / u128::from(REPORT_BLOCK_COUNT * BLOCK_PAYMENT_COUNT),
                status
                    .lines()
                    .find(|line| line.starts_with("VmRSS"))
                    .unwrap_or_default(),
            );
        }
    }
    Ok(())
}
