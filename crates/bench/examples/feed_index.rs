//! Measures what the feed index costs per payment, and the time to list an account's entries.
//!
//! `cargo run --release -p vatrena-bench --example feed_index -- DIRECTORY MILLIONS` executes that many
//! payments among a million accounts of 64 members, with Zipf 1.0 payers and payees. DIRECTORY must be new.

use std::{path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::{
    fs::{Advice, fadvise},
    time::{ClockId, clock_gettime},
};
use vatrena_ledger::{AccountState, Ledger, UsedIds};
use vatrena_storage::feed_index::{BlockPostings, FeedIndex, FeedKey};
use vatrena_types::{
    AccountId, Digest, FeedCursor, FeedPartition, FeedSubject, Height, MAX_FEED_PAGE_ENTRIES,
    Operation, Outcome, Role, SecretKey, Transaction, TransactionBody, ValidatorIndex, encode,
};

const ACCOUNT_COUNT: usize = 1_000_000;
const MEMBER_COUNT: usize = 64;
/// With one batch per member, a block is a twentieth of a second at 150,000 payments a second.
const BATCH_PAYMENT_COUNT: usize = 117;

/// Runs `step`, and adds its CPU time to `total_ns`.
fn measure_step<T>(total_ns: &mut i64, step: impl FnOnce() -> T) -> T {
    let read_clock_ns = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let (start_ns, result) = (read_clock_ns(), step());
    *total_ns += read_clock_ns() - start_ns;
    result
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let usage = "usage: feed_index DIRECTORY MILLIONS";
    let directory = PathBuf::from(arguments.next().context(usage)?);
    let million_count: usize = arguments.next().context(usage)?.parse()?;
    ensure!(!directory.exists(), "{} exists", directory.display());

    let (key, currency) = (
        SecretKey::from_seed([1; 32]).get_public_key(),
        "EUR".parse()?,
    );
    let names = (0..ACCOUNT_COUNT).map(|index| format!("a{index}").parse());
    let names: Vec<AccountId> = names.collect::<Result<_, _>>()?;
    let members = ValidatorIndex::iter_below(MEMBER_COUNT);
    let member_accounts = members.clone().map(|member| {
        let name = format!("m{member}").parse().expect("a valid name");
        AccountState::new(name, Role::Member { member }, key)
    });
    let customers = (names.iter().zip(members.cycle())).map(|(&name, member)| AccountState {
        credit_limit: 1 << 40,
        ..AccountState::new(name, Role::Customer { member, currency }, key)
    });
    let mut ledger = Ledger::from_accounts(member_accounts.chain(customers).collect())?;

    let (mut random, mut sequences) = (StdRng::seed_from_u64(1), vec![0; ACCOUNT_COUNT]);
    let mut create_payment = || {
        let [payer, payee] =
            [(); 2].map(|()| (ACCOUNT_COUNT as f64).powf(random.random()) as usize - 1);
        sequences[payer] += 1;
        let body = TransactionBody {
            chain_id: Digest::ZERO,
            key,
            payer: names[payer],
            sequence: sequences[payer],
            expires_at_ms: u64::MAX,
            operation: Operation::Pay {
                payee: names[payee],
                currency,
                amount: 1,
            },
        };
        // Execution checks no signature.
        Transaction::decode(encode(&(1_u8, body, [0_u8; 64])).into()).expect("a valid encoding")
    };
    let index = FeedIndex::open(directory.clone(), Height(1))?;
    let block_count = million_count * 1_000_000 / (MEMBER_COUNT * BATCH_PAYMENT_COUNT);
    let [
        mut execution_ns,
        mut insertion_ns,
        mut flush_ns,
        mut merge_ns,
    ] = [0; 4];
    for height in (1..=block_count as u64).map(Height) {
        let mut postings = BlockPostings::default();
        for _ in 0..MEMBER_COUNT {
            let batch: Vec<_> = (0..BATCH_PAYMENT_COUNT).map(|_| create_payment()).collect();
            let executions = measure_step(&mut execution_ns, || {
                ledger.execute_batch(&batch, 1, &mut UsedIds::default())
            });
            let outcomes: Vec<_> = executions.iter().map(|result| result.outcome).collect();
            ensure!(outcomes.iter().all(|&outcome| outcome == Outcome::Settled));
            measure_step(&mut insertion_ns, || {
                postings.add_batch(&ledger, &batch, &outcomes)
            });
        }
        index.insert_block(height, postings);
        if measure_step(&mut flush_ns, || index.flush_blocks())? {
            while measure_step(&mut merge_ns, || index.merge_runs(|| false))? {}
        }
    }

    let payment_count = (block_count * MEMBER_COUNT * BATCH_PAYMENT_COUNT) as f64;
    let files = std::fs::read_dir(&directory)?.map(|entry| std::fs::File::open(entry?.path()));
    let files: Vec<_> = files.collect::<Result<_, _>>()?;
    let sizes = files.iter().map(|file| Ok(file.metadata()?.len()));
    let file_bytes = sizes.sum::<Result<u64>>()?;
    let [execution, insertion, flush, merge] =
        [execution_ns, insertion_ns, flush_ns, merge_ns].map(|ns| ns as f64 / payment_count);
    println!(
        "{payment_count} payments in {} runs. Per payment: {:.1} bytes; CPU time: ledger {execution:.0} ns, \
         postings {insertion:.0} ns, flush {flush:.0} ns, merge {merge:.0} ns",
        files.len(),
        file_bytes as f64 / payment_count,
    );
    for name in [999_000, 100_000, 10_000, 0].map(|index| names[index]) {
        for file in &files {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
        let key =
            FeedKey::find_subject(&ledger, FeedSubject::Account(name)).context("no account")?;
        let range = FeedCursor::default()..FeedCursor::from_height(Height(block_count as u64 + 1));
        for cache_state in ["evicted", "cached"] {
            let started_at = Instant::now();
            let listing = index.list_positions(
                key,
                FeedPartition::WHOLE,
                range.clone(),
                MAX_FEED_PAGE_ENTRIES,
            )?;
            let positions = listing.map(|listing| listing.positions);
            let (entry_count, elapsed) = (positions.context("a gap")?.len(), started_at.elapsed());
            println!("{name}, {cache_state}: {entry_count} entries in {elapsed:.1?}");
        }
    }
    Ok(())
}
