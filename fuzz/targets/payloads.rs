//! The input is the compressed payload in a correctly encrypted envelope.

#![no_main]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::{NETWORK, write_seeds};
use vatrena_payload::{Keyring, MAX_ATTRIBUTE_COUNT, MAX_PLAINTEXT_BYTES, Payload};
use vatrena_types::testing::{derive_key, parse_account};
use vatrena_types::{Genesis, PaymentDetails, Transaction, ValidatorIndex};

const MAX_ALLOCATED_BYTES: usize = 2 << 20;
/// The fixed parts of the details, and a growth of the session cache.
const UNMEASURED_BYTES: usize = 8 << 10;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size_bytes = ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size();
        PEAK_BYTES.fetch_max(size_bytes, Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

static KEYS: LazyLock<(Genesis, Keyring)> = LazyLock::new(|| {
    let (mut genesis, mut keyring) = (NETWORK.genesis.clone(), Keyring::default());
    let validator = &mut genesis.validators[0];
    validator.encryption_key = Some(keyring.add_key(validator.name, [1; 32], [2; 32]));
    (genesis, keyring)
});

fn create_details(attribute_count: usize) -> PaymentDetails {
    PaymentDetails {
        reference: "TX-1".parse().ok(),
        attributes: vec![("a".to_owned(), String::new()); attribute_count],
        ..PaymentDetails::default()
    }
}

fn create_payload<'a>(details: &'a PaymentDetails, document: &'a str) -> Payload<'a> {
    Payload {
        details,
        remittance: b"Invoice 17",
        document,
    }
}

/// Returns a transaction whose envelope has `stream`, unless that is too large.
fn seal_transaction(stream: &[u8]) -> Option<Transaction> {
    let ((genesis, keyring), header) = (&*KEYS, create_details(0));
    let encryptor = keyring
        .create_encryptor(genesis, [ValidatorIndex(0); 2])
        .unwrap();
    let payload = create_payload(&header, "");
    let sealed = encryptor.seal_stream(parse_account("alice"), payload, stream.to_vec());
    let body = *NETWORK.sign_payment("alice", 0, "bob", 1).get_body();
    Transaction::sign_with_details(body, Some(&sealed), &[], &derive_key("alice")).ok()
}

fuzz_target!(
    init: {
        // A thread's first decryption allocates its decompressor, which no transaction keeps.
        KEYS.1.try_decrypt(&seal_transaction(&[]).unwrap());
        write_seeds(
            [
                (2, 100),
                (MAX_ATTRIBUTE_COUNT, 200 << 10),
                (80_000, 0),
                (0, MAX_PLAINTEXT_BYTES - 100),
                (0, 8 << 20),
            ]
            .map(|(attribute_count, document_bytes)| {
                create_payload(&create_details(attribute_count), &"x".repeat(document_bytes))
                    .compress_fields()
            }),
        )
    },
    |stream: &[u8]| {
        let Some(transaction) = seal_transaction(stream) else {
            return;
        };
        let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
        PEAK_BYTES.store(initial_bytes, Relaxed);
        KEYS.1.try_decrypt(&transaction);
        let [peak_bytes, kept_bytes] = [&PEAK_BYTES, &ALLOCATED_BYTES]
            .map(|counter| counter.load(Relaxed).saturating_sub(initial_bytes));
        assert!(peak_bytes <= MAX_ALLOCATED_BYTES, "{peak_bytes} bytes");
        let expected_bytes = transaction.measure_decoded_bytes() + stream.len() + UNMEASURED_BYTES;
        assert!(kept_bytes <= expected_bytes, "{kept_bytes} bytes, expected {expected_bytes}");
    }
);
