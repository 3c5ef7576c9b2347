//! Prints the CPU time per payment of decoding and of signature verification, by batch size.
//!
//! `cargo run --release -p vatrena-types --example payment_costs [decode|verify|invalid]`

use std::{
    collections::VecDeque,
    hint::black_box,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use vatrena_types::{
    Batch, BatchBackend, Digest, Operation, PaymentDetails, Signature, SignatureCheck, Transaction,
    TransactionBody, Uetr, find_invalid_signatures,
    testing::{TestNetwork, derive_key, get_euro, parse_account},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYMENT_COUNT: usize = 1 << 16;
const CACHED_PAYMENT_COUNT: usize = 1 << 17;
const ACCOUNT_COUNT: f64 = 1e6;
const MEASUREMENT_TIME: Duration = Duration::from_millis(500);

type DrawLength = fn(&mut StdRng) -> usize;

/// Signs payments whose payers have a Zipf distribution.
fn sign_payments(draw_length: DrawLength, has_ids: bool) -> Vec<Transaction> {
    let mut random = StdRng::seed_from_u64(rand::random());
    let sign_payment = |sequence| {
        let [payer, payee] =
            [(); 2].map(|()| format!("a{}", ACCOUNT_COUNT.powf(random.random()) as u32));
        let key = derive_key(&payer);
        let body = TransactionBody {
            chain_id: Digest::ZERO,
            key: key.get_public_key(),
            payer: parse_account(&payer),
            sequence,
            expires_at_ms: u64::MAX,
            operation: Operation::Pay {
                payee: parse_account(&payee),
                currency: get_euro(),
                amount: 1,
            },
        };
        let details = has_ids.then(|| PaymentDetails {
            uetr: Some(Uetr::from_random_bytes(random.random())),
            reference: format!("{sequence:014}").parse().ok(),
            ..PaymentDetails::default()
        });
        let length =
            draw_length(&mut random) - Transaction::compute_length(&body, details.as_ref());
        Transaction::sign_with_details(body, details.as_ref(), &vec![7; length], &key).unwrap()
    };
    (0..PAYMENT_COUNT as u64).map(sign_payment).collect()
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Returns the µs of CPU time per payment. Each chunk has `size` payments.
fn measure_chunks<T>(chunks: &[T], size: usize, run: impl FnMut(&T)) -> f64 {
    let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
    let chunks = chunks.iter().cycle();
    let run_count = chunks
        .take_while(|_| start.elapsed() < MEASUREMENT_TIME)
        .map(run)
        .count();
    1e6 * (get_thread_cpu_time() - start_cpu_time).as_secs_f64() / (size * run_count) as f64
}

fn measure_checks(checks: &[SignatureCheck], size: usize, run: impl Fn(&[SignatureCheck])) {
    let chunks = Vec::from_iter(checks.chunks_exact(size));
    print!(
        " {size}: {:.2}",
        measure_chunks(&chunks, size, |chunk| run(chunk))
    );
}

fn measure_decoding() {
    let network = TestNetwork::new(1);
    let distributions: [(&str, DrawLength); 2] = [
        ("three lengths", |random| {
            match random.random_range(0..100) {
                ..60 => 256,
                60..95 => 768,
                _ => 1_800,
            }
        }),
        ("any length", |random| random.random_range(256..768)),
    ];
    for (name, draw_length) in distributions {
        for has_ids in [false, true] {
            let payments = sign_payments(draw_length, has_ids);
            print!("decoding, {name}, ids {has_ids}:");
            for size in [8, 48, 512] {
                let seal_batch = |payments: &[Transaction]| {
                    Batch::seal_transactions(&network.signers[0], 1, Digest::ZERO, payments.into())
                };
                let batches = Vec::from_iter(payments.chunks(size).map(seal_batch));
                // As in a node, the memory for a decoded batch is not in the CPU's cache.
                let mut cache = VecDeque::new();
                let time = measure_chunks(&batches, size, |batch| {
                    cache.push_front(Batch::decode(batch.get_bytes().clone()).unwrap());
                    cache.truncate(CACHED_PAYMENT_COUNT / size);
                });
                print!(" {size}: {time:.3}");
            }
            println!();
        }
    }
}

fn main() {
    let section = std::env::args().nth(1);
    let is_selected = |name| section.as_deref().is_none_or(|section| section == name);
    if is_selected("decode") {
        measure_decoding();
    }
    let payments = sign_payments(|_| 256, false);
    let checks = Vec::from_iter(payments.iter().map(Transaction::get_signature_check));
    if is_selected("verify") {
        for backend in [BatchBackend::Commonware, BatchBackend::Dalek] {
            print!("{backend:?}:");
            for size in [1, 5, 8, 16, 33, 128, 2_000, 8_000] {
                if backend == BatchBackend::Dalek && ![1, 33, 2_000, 8_000].contains(&size) {
                    continue;
                }
                measure_checks(&checks, size, |checks| {
                    assert!(backend.verify_signatures(checks))
                });
            }
            println!();
        }
    }
    if is_selected("invalid") {
        measure_isolation(&checks);
    }
}

fn measure_isolation(valid_checks: &[SignatureCheck]) {
    let invalid = Signature([0; 64]);
    for interval in [8_000, 2_000, 128, 33, 8, 1] {
        let mut checks = valid_checks.to_vec();
        (checks.iter_mut().step_by(interval)).for_each(|check| check.signature = &invalid);
        print!("one invalid signature in {interval}:");
        for size in [33, 128, 2_000, 8_000]
            .into_iter()
            .filter(|&size| size >= interval)
        {
            measure_checks(&checks, size, |checks| {
                black_box(find_invalid_signatures(checks));
            });
        }
        println!();
    }
}
