//! Decrypts a verified page in parts. A payload can expand a thousandfold, so the size of a page does not bound
//! the memory of its decoded entries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use vatrena_payload::{Keyring, MAX_EXPANSION_FACTOR};
use vatrena_types::{Genesis, SavedCursor, SettlementReceipt, Transaction};

use super::FeedPage;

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
    /// Each with the factor by which its payload may expand.
    transactions: Vec<(Transaction, usize)>,
    next_index: AtomicUsize,
    decoded_bytes: AtomicUsize,
}

impl DecodingQueue {
    fn decode_transactions(&self, keyring: &Keyring) {
        while self.decoded_bytes.load(Relaxed) < MAX_DECODED_BYTES
            && let Some((transaction, max_factor)) =
                self.transactions.get(self.next_index.fetch_add(1, Relaxed))
        {
            keyring.try_decrypt_within_factor(transaction, *max_factor);
            (self.decoded_bytes).fetch_add(transaction.measure_decoded_bytes(), Relaxed);
        }
    }
}

impl UndecodedPage {
    /// Decodes the first entries, at least one if there is any, and returns their number. It is cancel-safe.
    /// With `limiting_genesis`, it applies the expansion limit to the blocks of protocol version 3.
    pub async fn decode_prefix(
        &self,
        keyring: &Arc<Keyring>,
        limiting_genesis: Option<&Genesis>,
    ) -> usize {
        let entries = &self.page.entries;
        if (entries.iter()).all(|entry| entry.transaction.get_payment_header().is_none()) {
            return entries.len();
        }
        let select_max_factor = |entry: &SettlementReceipt| {
            let epoch =
                limiting_genesis.map(|genesis| genesis.find_epoch(entry.proof.header.height));
            match epoch.is_some_and(|epoch| epoch.get_rules().has_version_3()) {
                true => MAX_EXPANSION_FACTOR,
                false => usize::MAX,
            }
        };
        let queue = Arc::new(DecodingQueue {
            transactions: Vec::from_iter(
                entries
                    .iter()
                    .map(|entry| (entry.transaction.clone(), select_max_factor(entry))),
            ),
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
