//! Decrypts a verified page in parts. A payload can expand a thousandfold, so the size of a page does not bound
//! the memory of its decoded entries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use vatrena_payload::{Keyring, MAX_EXPANSION_FACTOR};
use vatrena_types::{
    Genesis, Outcome, SavedCursor, SettlementProof, SettlementReceipt, Transaction,
};

use super::FeedPage;
use crate::ClientGroup;

/// A part ends once its entries take this much. Each task can exceed it by one entry.
const MAX_DECODED_BYTES: usize = 2 << 20;
const MAX_TASK_COUNT: usize = 4;
/// Fewer entries are not worth a further task.
const MIN_TASK_ENTRY_COUNT: usize = 128;

/// The entries of a verified page that the reader has not returned.
pub(super) struct UndecodedPage {
    pub start: SavedCursor,
    pub page: FeedPage,
}

/// Tasks take the transactions in order, so the decoded ones are a prefix.
struct DecodingQueue {
    transactions: Vec<Transaction>,
    next_index: AtomicUsize,
    decoded_bytes: AtomicUsize,
}

impl DecodingQueue {
    fn decode_transactions(&self, keyring: &Keyring) {
        while self.decoded_bytes.load(Relaxed) < MAX_DECODED_BYTES
            && let Some(transaction) = self.transactions.get(self.next_index.fetch_add(1, Relaxed))
        {
            keyring.try_decrypt(transaction);
            (self.decoded_bytes).fetch_add(transaction.measure_decoded_bytes(), Relaxed);
        }
    }
}

/// Returns the factors by which the payloads of `entry` and of its original may expand, each by the rules of its
/// own block.
fn select_max_factors(entry: &SettlementReceipt, genesis: &Genesis) -> [usize; 2] {
    // The ledger has confirmed an original's height only if the follow-up has settled.
    let original_proof = (entry.transaction.get_original())
        .filter(|_| entry.proof.outcome == Outcome::Settled)
        .map_or(&entry.proof, |original| &original.proof);
    [&entry.proof, original_proof].map(|proof: &SettlementProof| {
        match (genesis.find_epoch(proof.header.height).get_rules()).has_version_3() {
            true => MAX_EXPANSION_FACTOR,
            false => usize::MAX,
        }
    })
}

impl ClientGroup {
    /// Decrypts `entry` and its original, but no payload of protocol version 3 that its sender has not padded to the
    /// expansion limit. A few such payments can take a millisecond each, and keep a reader behind.
    pub fn decrypt_entry(&self, entry: &SettlementReceipt) {
        let max_factors = select_max_factors(entry, self.get_genesis());
        (self.get_keyring()).try_decrypt_within_factors(&entry.transaction, max_factors);
    }
}

impl UndecodedPage {
    /// Decodes the first entries, at least one if there is any, and returns their number. It is cancel-safe.
    pub async fn decode_prefix(&self, keyring: &Arc<Keyring>) -> usize {
        let entries = &self.page.entries;
        if (entries.iter()).all(|entry| entry.transaction.get_payment_header().is_none()) {
            return entries.len();
        }
        let queue = Arc::new(DecodingQueue {
            transactions: Vec::from_iter(entries.iter().map(|entry| entry.transaction.clone())),
            next_index: 0.into(),
            decoded_bytes: 0.into(),
        });
        let task_count = (entries.len() / MIN_TASK_ENTRY_COUNT).min(MAX_TASK_COUNT);
        let tasks = Vec::from_iter((1..task_count).map(|_| {
            let (queue, keyring) = (queue.clone(), keyring.clone());
            tokio::spawn(async move { queue.decode_transactions(&keyring) })
        }));
        queue.decode_transactions(keyring);
        for task in tasks {
            // A task that the runtime has cancelled has taken no transaction.
            if let Some(panic) = task
                .await
                .err()
                .and_then(|error| error.try_into_panic().ok())
            {
                std::panic::resume_unwind(panic);
            }
        }
        queue.next_index.load(Relaxed).min(entries.len())
    }

    /// Returns a page with the first `entry_count` entries, and the others if there are any.
    pub fn split_page(mut self, entry_count: usize, genesis: &Genesis) -> (FeedPage, Option<Self>) {
        let Some(first_remaining) = self.page.entries.get(entry_count) else {
            return (self.page, None);
        };
        self.start = genesis.save_cursor(first_remaining.get_position());
        let page = FeedPage {
            entries: self.page.entries.drain(..entry_count).collect(),
            next_cursor: self.start,
            certificates: self.page.certificates.clone(),
            ..self.page
        };
        // A later call returns the rest, and must include what has settled until then.
        self.page.is_superseded = true;
        (page, Some(self))
    }
}

#[cfg(test)]
mod tests {
    use vatrena_payload::Payload;
    use vatrena_types::merkle::MerkleTree;
    use vatrena_types::testing::{TestNetwork, derive_key, parse_account};
    use vatrena_types::{
        Digest, Height, IdNamespace, Operation, Original, PaymentDetails, ProtocolVersion,
        ReasonCode, ResultHeader, TransactionBody, ValidatorIndex, VersionedAction,
    };

    use super::*;

    #[test]
    fn the_original_of_a_settled_follow_up_has_the_expansion_limit_of_its_own_block() {
        let (mut genesis, mut keyring) = (
            TestNetwork::with_payment_ids(3, None).genesis,
            Keyring::default(),
        );
        // A network that release 0.6.0 has launched.
        genesis.version = 5;
        for validator in &mut genesis.validators {
            validator.encryption_key = Some(keyring.generate_key(validator.name));
        }
        let mut network = TestNetwork::from_genesis(genesis);
        let activation = VersionedAction::SetProtocolVersion {
            version: ProtocolVersion::VERSION_3,
            min_ready_count: 2,
        };
        network.apply_change(vec![activation.into()], Height(10), 0);
        let create_receipt = |transaction, height, outcome| {
            let path = MerkleTree::new([Digest::ZERO]).get_path(0);
            let header = ResultHeader {
                height: Height(height),
                block_hash: Digest::ZERO,
                timestamp_ms: 0,
                results_root: Digest::ZERO,
            };
            SettlementReceipt {
                transaction,
                proof: SettlementProof {
                    outcome,
                    reason: None,
                    result_path: path.clone(),
                    batch_path: path,
                    header,
                },
                certificate: network.certify_statement(header).into(),
            }
        };
        let details = PaymentDetails {
            reference: "TX-1".parse().ok(),
            ..PaymentDetails::default()
        };
        let payload = Payload {
            details: &details,
            remittance: b"",
            document: &"x".repeat(100_000),
        };
        let encryptor = keyring.create_encryptor(&network.genesis, [0, 1].map(ValidatorIndex));
        let unpadded = (encryptor.unwrap()).seal_stream(
            parse_account("alice"),
            payload,
            payload.compress_fields(),
        );
        let key = derive_key("alice");
        let body = *network.sign_payment("alice", 0, "bob", 1).get_body();
        let payment = Transaction::sign_with_ids(body, &unpadded, [1; 16], b"", &key).unwrap();
        for (original_height, outcome, is_readable) in [
            (5, Outcome::Settled, true),
            (5, Outcome::Expired, false),
            (15, Outcome::Settled, false),
        ] {
            let original =
                create_receipt(payment.copy_undecoded(), original_height, Outcome::Settled);
            let details = PaymentDetails {
                namespace: IdNamespace::Recall,
                original: Some(Original::from_receipt(&original)),
                ..details.clone()
            };
            let body = TransactionBody {
                operation: Operation::Recall {
                    payee: parse_account("bob"),
                    reason: ReasonCode::from_bytes(b"DUPL").unwrap(),
                },
                ..body
            };
            let recall = Transaction::sign_with_ids(body, &details, [1; 16], b"", &key).unwrap();
            let entry = create_receipt(recall, 20, outcome);
            let max_factors = select_max_factors(&entry, &network.genesis);
            assert_eq!(max_factors[0], MAX_EXPANSION_FACTOR);
            keyring.try_decrypt_within_factors(&entry.transaction, max_factors);
            let original = &entry.transaction.get_original().unwrap().transaction;
            assert_eq!(
                !original.has_unreadable_payload(),
                is_readable,
                "original at height {original_height}, outcome {outcome:?}"
            );
        }
    }
}
