//! The incoming instant payments that await an answer, so that checking an answer needs no read.

use foldhash::HashMap;
use parking_lot::Mutex;
use vatrena_client::Keyring;
use vatrena_payments::Agent;
use vatrena_types::{Outcome, ReservationKey, SettlementReceipt, Transaction};

/// A payment beyond this is looked up when it is answered.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// The decoded fields of a transaction, and its entries in the table.
const PAYMENT_OVERHEAD_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct OpenPayments(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Under the key of each id of a payment, with the timestamp of its block. The payloads are encrypted.
    payments: HashMap<ReservationKey, (Transaction, u64)>,
    size_bytes: usize,
}

fn estimate_size_bytes(transaction: &Transaction) -> usize {
    PAYMENT_OVERHEAD_BYTES + transaction.get_bytes().len()
}

impl OpenPayments {
    /// Applies the next `entries` of the feed of `agent`.
    pub fn record_entries(&self, agent: Agent, entries: &[SettlementReceipt]) {
        for entry in entries.iter().filter(|entry| {
            entry.transaction.is_instant_payment() && agent.is_payee(&entry.transaction)
        }) {
            let (transaction, table) = (&entry.transaction, &mut *self.0.lock());
            let keys = transaction
                .get_id_digests()
                .iter()
                .map(|&digest| ReservationKey::from(digest));
            let size_bytes = estimate_size_bytes(transaction);
            if entry.proof.outcome == Outcome::Reserved
                && table.size_bytes + size_bytes <= MAX_CACHED_BYTES
            {
                table.size_bytes += size_bytes;
                let payment = (
                    transaction.copy_undecoded(),
                    entry.proof.header.timestamp_ms,
                );
                table
                    .payments
                    .extend(keys.map(|key| (key, payment.clone())));
            } else if entry.is_resolution()
                && let Some((removed, _)) =
                    keys.fold(None, |removed, key| table.payments.remove(&key).or(removed))
            {
                table.size_bytes -= estimate_size_bytes(&removed);
            }
        }
    }

    /// The payment may have ended meanwhile.
    pub fn find_payment(
        &self,
        key: ReservationKey,
        keyring: &Keyring,
    ) -> Option<(Transaction, u64)> {
        let (transaction, timestamp_ms) = self.0.lock().payments.get(&key).cloned()?;
        Some((keyring.decrypt_copy(&transaction), timestamp_ms))
    }
}
